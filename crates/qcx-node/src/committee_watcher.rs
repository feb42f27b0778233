//! Applies the changes that the operator adds to `committee.toml` while the node runs.

use crate::NodeError;
use crate::shared::Shared;
use qcx_config::{ConfigError, FileWatcher};
use std::path::Path;

pub(crate) fn run_committee_watcher(shared: &Shared) -> Result<(), NodeError> {
    let mut watcher = FileWatcher::new(qcx_config::get_committee_path(&shared.config.genesis_file));
    let thread = std::thread::current();
    shared.lifecycle.call_on_stop(move || thread.unpark());
    while !shared.lifecycle.is_stopped() {
        if let Some(path) = watcher.poll_change()
            && let Err(error) = apply_committee_file(shared, path)
        {
            tracing::error!(%error, "keeping the previous committee");
        }
        std::thread::park_timeout(FileWatcher::POLL_INTERVAL);
    }
    Ok(())
}

fn apply_committee_file(shared: &Shared, path: &Path) -> Result<(), ConfigError> {
    let chain = qcx_config::load_committees(path, &shared.identity.genesis)?;
    let result = shared.identity.committees.apply_changes(chain.changes());
    result.map_err(|error| ConfigError::new_invalid(path, error))
}
