//! The directory of the write-ahead log that a node's groups share while it runs.

use crate::NodeError;
use qcx_protocol::GroupId;
use qcx_storage::wal::SharedLog;
use qcx_storage::{DirectoryDisk, Disk, LogError, MemoryDisk};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

/// Of the log's directory, and of the marker file of the same name in each group's directory.
const NAME_PREFIX: &str = "shared-log-";

pub(crate) fn create_shared_log(data_directory: &Path) -> Result<SharedLog, NodeError> {
    let name = format!("{NAME_PREFIX}{:016x}", rand::random::<u64>());
    let disk = DirectoryDisk::open(data_directory.join(&name))?;
    Ok(SharedLog::create(Arc::new(disk), name)?)
}

fn list_shared_log_names(disk: &dyn Disk) -> std::io::Result<Vec<String>> {
    Ok(disk.list_files()?.into_iter().filter(|name| name.starts_with(NAME_PREFIX)).collect())
}

/// Returns a disk with the log that `split_shared_log` would give `group`, if that changes its log.
/// It writes no file, so the volume may be read-only.
pub(crate) fn read_shared_log(
    data_directory: &Path,
    group: GroupId,
    disk: &dyn Disk,
) -> Result<MemoryDisk, LogError> {
    let copy = MemoryDisk::new();
    for name in list_shared_log_names(disk)? {
        let directory = data_directory.join(&name);
        if directory.try_exists()? {
            let mut partitions =
                SharedLog::read_partitions(&DirectoryDisk::open_unlocked(directory)?)?;
            let records = partitions.remove(&group.0).unwrap_or_default();
            SharedLog::export_log(Arc::new(copy.clone()), &name, &records)?;
        }
    }
    Ok(copy)
}

/// Gives each group's directory its own log again, and deletes the shared log. The caller holds the
/// lock of `data_directory`, and no WAL writer runs.
pub(crate) fn split_shared_log(data_directory: &Path) -> Result<(), NodeError> {
    let mut logs = BTreeMap::new();
    let root = DirectoryDisk::open_unlocked(data_directory)?;
    for name in list_shared_log_names(&root)? {
        let disk = DirectoryDisk::open_unlocked(data_directory.join(&name))?;
        let partitions = match SharedLog::read_partitions(&disk) {
            Err(error @ LogError::Corrupt(_)) => {
                tracing::error!(name, %error, "discarding the shared write-ahead log");
                BTreeMap::new()
            }
            result => result?,
        };
        logs.insert(name, partitions);
    }
    for directory_name in root.list_files()? {
        let Some(Ok(group)) = directory_name.strip_prefix("group-").map(str::parse) else {
            continue;
        };
        let (group, directory) = (GroupId(group), data_directory.join(directory_name));
        let disk = Arc::new(DirectoryDisk::open_unlocked(directory)?);
        for name in list_shared_log_names(&*disk)? {
            let records = logs.get_mut(&name).and_then(|partitions| partitions.remove(&group.0));
            if records.is_none() {
                tracing::warn!(%group, name, "the shared write-ahead log has no record of the group");
            }
            SharedLog::export_log(disk.clone(), &name, &records.unwrap_or_default())?;
        }
    }
    Ok(logs.keys().try_for_each(|name| std::fs::remove_dir_all(data_directory.join(name)))?)
}
