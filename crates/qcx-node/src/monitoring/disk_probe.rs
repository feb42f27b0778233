//! Proves that the node's file systems complete writes. A replica whose fsync hangs sends no vote,
//! but reports no error, and an idle one writes nothing that could show the hang.

use crate::NodeError;
use crate::shared::Shared;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_AGE: Duration = Duration::from_secs(5);

pub(crate) fn run_disk_probe(shared: &Shared) -> Result<(), NodeError> {
    let (thread, mut has_failed) = (std::thread::current(), false);
    shared.lifecycle.call_on_stop(move || thread.unpark());
    while !shared.lifecycle.is_stopped() {
        let result = probe_file_systems(shared);
        match &result {
            Ok(()) => shared.disk_probed_at.store(Some(Instant::now())),
            Err(_) if has_failed => {}
            Err(error) => tracing::error!(%error, "cannot write to data_directory"),
        }
        has_failed = result.is_err();
        std::thread::park_timeout(PROBE_INTERVAL);
    }
    Ok(())
}

pub(super) fn is_disk_responsive(shared: &Shared) -> bool {
    shared.disk_probed_at.load().is_some_and(|time| time.elapsed() < MAX_PROBE_AGE)
}

fn probe_file_systems(Shared { config, identity, .. }: &Shared) -> io::Result<()> {
    let group_directories = identity.groups.iter().map(|&group| config.get_group_directory(group));
    let mut devices = BTreeSet::new();
    for directory in std::iter::once(config.data_directory.clone()).chain(group_directories) {
        if devices.insert(directory.metadata()?.dev()) {
            let mut file = tempfile::tempfile_in(directory)?;
            file.write_all(&[0])?;
            file.sync_data()?;
        }
    }
    Ok(())
}
