//! Applies the changes that the operator makes to `committee.toml` and `followers.toml` while the node runs.

use crate::NodeError;
use crate::peers::reload_followers;
use crate::shared::Shared;
use qcx_config::{ConfigError, FileWatcher};
use std::path::Path;

pub(crate) fn run_committee_watcher(shared: &Shared) -> Result<(), NodeError> {
    let mut watcher = FileWatcher::new(qcx_config::get_committee_path(&shared.config.genesis_file));
    let thread = std::thread::current();
    shared.lifecycle.call_on_stop(move || thread.unpark());
    let mut follower_error = None;
    while !shared.lifecycle.is_stopped() {
        if let Some(path) = watcher.poll_change()
            && let Err(error) = apply_committee_file(shared, path)
        {
            tracing::error!(%error, "keeping the previous committee");
        }
        let error = reload_followers(shared).err().map(|error| error.to_string());
        if error.is_some() && error != follower_error {
            tracing::error!(error, "keeping the previous followers");
        }
        follower_error = error;
        std::thread::park_timeout(FileWatcher::POLL_INTERVAL);
    }
    Ok(())
}

fn apply_committee_file(shared: &Shared, path: &Path) -> Result<(), ConfigError> {
    let chain = qcx_config::load_committees(path, &shared.identity.genesis)?;
    let result = shared.identity.committees.apply_changes(chain.changes());
    result.map_err(|error| ConfigError::new_invalid(path, error))
}
