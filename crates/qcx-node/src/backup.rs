//! Backs up and restores all groups of a node.

use crate::abandoned_history::{
    check_recoveries_are_recorded, check_segments_agree, check_stored_epochs,
    discard_abandoned_files, find_surviving_epoch, import_archive, load_recoveries,
    open_archived_files, read_chain_epoch,
};
use crate::data_directory::{
    OWNER_FILE, RESTORE_MARKER, TRUNCATION_MARKER, check_group_directory, claim_directory,
    lock_data_directory, open_archive, open_objects,
};
use crate::identity::NodeIdentity;
use crate::maintenance::check_groups_are_hosted;
use crate::shared_log::read_shared_log;
use crate::{NodeConfig, NodeError};
use qcx_archive::{Backup, CopySummary, StorageLocation};
use qcx_protocol::{GroupId, Height, codec};
use qcx_replica::wal_writer::WalRecord;
use qcx_storage::names::FileName;
use qcx_storage::wal::{SAVED_WAL_FILE_NAME, WAL_FILE_NAME};
use qcx_storage::{DirectoryDisk, Disk, HistoryStore, MemoryDisk, WriteAheadLog};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

/// Copies each hosted group's local files to `location`. The node may be running.
pub fn create_backup(
    config: &NodeConfig,
    location: &StorageLocation,
    reverified_bytes: u64,
) -> Result<Vec<(GroupId, CopySummary)>, NodeError> {
    let identity = NodeIdentity::load(config)?;
    let mut disks = BTreeMap::new();
    for &group in &identity.groups {
        check_group_directory(config, &identity, group)?;
        disks.insert(group, DirectoryDisk::open_unlocked(config.get_group_directory(group))?);
    }
    if let StorageLocation::Directory(path) = location {
        std::fs::create_dir_all(path)?;
    }
    // A backup removes the objects that no manifest lists, so a node's backups run one at a time.
    let backup_lock = std::fs::File::open(config.data_directory.join(OWNER_FILE))?;
    backup_lock.lock()?;
    let mut logs = BTreeMap::new();
    // The lock is free only if the node is stopped. A starting node waits for it.
    if let Ok(_lock) = DirectoryDisk::open(&config.data_directory) {
        for (&group, disk) in &disks {
            let shared = read_shared_log(&config.data_directory, group, disk)?;
            logs.insert(group, read_voting_log(&shared, disk).map_err(describe_failure(group))?);
        }
    }
    let copy_group = |(group, disk)| {
        let recoveries = load_recoveries(config, identity.cluster_id, group)?;
        let disk: Arc<dyn Disk> = Arc::new(disk);
        let epoch = read_chain_epoch(&disk, &recoveries)?;
        let log = logs.remove(&group).flatten().map(Into::into);
        let objects = open_objects(location, &identity, group)?;
        let archive = open_archive(config, &identity, group)?;
        let result = qcx_archive::create_backup(
            &*disk,
            archive.as_ref(),
            log,
            epoch,
            &recoveries,
            &objects,
            reverified_bytes,
        );
        Ok((group, result.map_err(describe_failure(group))?))
    };
    // One damaged group does not prevent the backup of the others.
    Vec::from_iter(disks.into_iter().map(copy_group)).into_iter().collect()
}

fn describe_failure(group: GroupId) -> impl FnOnce(io::Error) -> NodeError {
    move |cause| NodeError::Group { group, cause }
}

/// Returns the verified write-ahead log, or the restored one if the replica has not voted since.
fn read_voting_log(shared: &dyn Disk, disk: &dyn Disk) -> io::Result<Option<Vec<u8>>> {
    for (disk, name) in
        [(shared, WAL_FILE_NAME), (disk, WAL_FILE_NAME), (disk, SAVED_WAL_FILE_NAME)]
    {
        let contents = match disk.read_file(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        for (_, record) in WriteAheadLog::parse_records(&contents).map_err(io::Error::other)? {
            if codec::decode::<WalRecord>(&record).map_err(io::Error::other)?.voting.is_some() {
                return Ok(Some(contents));
            }
        }
    }
    Ok(None)
}

/// Fills the empty directories of `groups`, or of all groups if it is empty, from `location`. The
/// node must be stopped. After a failure, only another restore accepts those directories.
pub fn restore_backup(
    config: &NodeConfig,
    location: &StorageLocation,
    groups: &[GroupId],
    end_height: Option<Height>,
) -> Result<Vec<(GroupId, CopySummary)>, NodeError> {
    let identity = NodeIdentity::load(config)?;
    check_groups_are_hosted(&identity, groups)?;
    let mut backups = BTreeMap::new();
    for &group in if groups.is_empty() { &identity.groups } else { groups } {
        let objects = open_objects(location, &identity, group)?;
        let mut backup = Backup::open(objects.clone())
            .map_err(describe_failure(group))?
            .ok_or_else(|| NodeError::MissingBackup { location: location.clone(), group })?;
        let source = format!("the backup of group {group}");
        check_recoveries_are_recorded(config, &identity, &source, backup.get_committee_epoch())?;
        let recoveries = load_recoveries(config, identity.cluster_id, group)?;
        let batches = HistoryStore::open_read_only(open_archived_files(&objects)?)?;
        let read_epoch = |record: &[u8]| find_surviving_epoch(record, &batches, &recoveries);
        backup
            .identify_chain(&recoveries, end_height, read_epoch)
            .map_err(describe_failure(group))?;
        backups.insert(group, backup);
    }
    let _lock = lock_data_directory(config, &identity)?;
    let mut disks = BTreeMap::<_, Arc<dyn Disk>>::new();
    for &group in backups.keys() {
        let directory = config.get_group_directory(group);
        let disk = DirectoryDisk::open(&directory)?;
        if !list_replica_files(&disk)?.is_empty() && !directory.join(RESTORE_MARKER).try_exists()? {
            return Err(NodeError::RestoreTargetNotEmpty(directory));
        }
        claim_directory(&directory, &identity)?;
        disks.insert(group, Arc::new(disk));
    }
    disks.values().try_for_each(|disk| disk.open_writer(RESTORE_MARKER).map(drop))?;
    let mut summaries = Vec::new();
    for ((&group, disk), backup) in disks.iter().zip(backups.values_mut()) {
        list_replica_files(&**disk)?.iter().try_for_each(|name| disk.remove_file(name))?;
        let recoveries = load_recoveries(config, identity.cluster_id, group)?;
        let archive = open_archive(config, &identity, group)?;
        check_stored_epochs(config, &identity, group, &MemoryDisk::new(), archive.as_ref())?;
        let mut restore_group = || {
            let archive = archive.as_ref();
            discard_abandoned_files(disk, &recoveries)?;
            archive.map_or(Ok(()), |archive| import_archive(disk, archive, &recoveries))?;
            match end_height {
                Some(_) => drop(disk.open_writer(TRUNCATION_MARKER)?),
                None => disk.remove_file(TRUNCATION_MARKER)?,
            }
            disk.remove_file(qcx_archive::JOIN_MARKER)?;
            disk.remove_file(crate::legacy::CHECK_MARKER)?;
            backup.refresh_objects()?;
            let summary = backup.restore_files(&**disk, archive, &recoveries, end_height)?;
            // The archive can add batches of later epochs than the backup knows.
            identity.committees.store_changes(&**disk)?;
            check_segments_agree(&**disk).map(|()| summary)
        };
        summaries.push((group, restore_group().map_err(describe_failure(group))?));
    }
    disks.values().try_for_each(|disk| disk.remove_file(RESTORE_MARKER))?;
    Ok(summaries)
}

fn list_replica_files(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let mut names = disk.list_files()?;
    names.retain(|name| {
        FileName::parse(name).is_some() || name == WAL_FILE_NAME || name == SAVED_WAL_FILE_NAME
    });
    Ok(names)
}
