//! Backup, restore, recovery and read-only access to a node's data directory.

use crate::data_directory::{
    RECOVERY_FILE, RecoveryAuthorization, join_group_directory, lock_data_directory, open_objects,
};
use crate::identity::NodeIdentity;
use crate::shared_log::split_shared_log;
use crate::{NodeConfig, NodeError};
use qcx_archive::{ArchivedDisk, CopySummary, StorageLocation};
use qcx_protocol::{Genesis, GroupId, Height, OperatorId};
use qcx_storage::{DirectoryDisk, Disk};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

pub type GroupDisks = BTreeMap<GroupId, Arc<dyn Disk>>;

/// Opens the groups that `data_directory` holds, without a node's keys or archive.
pub fn open_directory_read_only(
    data_directory: &Path,
    genesis: &Genesis,
) -> Result<GroupDisks, NodeError> {
    let mut disks = GroupDisks::new();
    for group in genesis.list_possible_groups() {
        let directory = join_group_directory(data_directory, group);
        if directory.try_exists()? {
            disks.insert(group, Arc::new(DirectoryDisk::open_unlocked(directory)?));
        }
    }
    Ok(disks)
}

/// Opens each hosted group's files, including the archived ones. The node may be running.
pub fn open_groups_read_only(config: &NodeConfig) -> Result<GroupDisks, NodeError> {
    let identity = NodeIdentity::load(config)?;
    let open_group = |&group: &GroupId| {
        let mut disk: Arc<dyn Disk> =
            Arc::new(DirectoryDisk::open_unlocked(config.get_group_directory(group))?);
        if let Some(archive) = &config.archive {
            let objects = open_objects(&archive.location, &identity, group)?;
            disk = Arc::new(ArchivedDisk::open_read_only(disk, objects)?);
        }
        Ok((group, disk))
    };
    identity.groups.iter().map(open_group).collect()
}

/// Copies each hosted group's local files to `location`. The node may be running.
pub fn create_backup(
    config: &NodeConfig,
    location: &StorageLocation,
) -> Result<Vec<(GroupId, CopySummary)>, NodeError> {
    let identity = NodeIdentity::load(config)?;
    if let StorageLocation::Directory(path) = location {
        std::fs::create_dir_all(path)?;
    }
    // The lock is free only if the node is stopped, and then keeps it stopped.
    let lock = DirectoryDisk::open(&config.data_directory).ok();
    let copy_files = if lock.is_some() {
        split_shared_log(&config.data_directory)?;
        qcx_archive::create_offline_backup
    } else {
        qcx_archive::create_backup
    };
    let copy_group = |&group: &GroupId| {
        let disk = DirectoryDisk::open_unlocked(config.get_group_directory(group))?;
        Ok((group, copy_files(&disk, &open_objects(location, &identity, group)?)?))
    };
    identity.groups.iter().map(copy_group).collect()
}

/// Fills the empty directories of `groups`, or of all groups if it is empty, from `location`. The
/// node must be stopped.
pub fn restore_backup(
    config: &NodeConfig,
    location: &StorageLocation,
    groups: &[GroupId],
    end_height: Option<Height>,
) -> Result<Vec<(GroupId, CopySummary)>, NodeError> {
    let identity = NodeIdentity::load(config)?;
    check_groups_are_hosted(&identity, groups)?;
    let mut backups = Vec::new();
    for &group in if groups.is_empty() { &identity.groups } else { groups } {
        let backup = open_objects(location, &identity, group)?;
        if !backup.list_files()?.is_empty() {
            backups.push((group, backup));
        }
    }
    if backups.is_empty() {
        return Err(NodeError::MissingBackup(location.clone()));
    }
    let _lock = lock_data_directory(config, &identity)?;
    let copy_group = |(group, backup)| {
        let disk = DirectoryDisk::open(config.get_group_directory(group))?;
        Ok((group, qcx_archive::restore_backup(&backup, &disk, end_height)?))
    };
    backups.into_iter().map(copy_group).collect()
}

/// Lets `groups` rejoin without `lost_peer` at the next start. The node must be stopped.
pub fn authorize_recovery(
    config: &NodeConfig,
    groups: &[GroupId],
    lost_peer: OperatorId,
) -> Result<(), NodeError> {
    let identity = NodeIdentity::load(config)?;
    if lost_peer == identity.operator {
        return Err(NodeError::OwnSeat(lost_peer));
    }
    check_groups_are_hosted(&identity, groups)?;
    let _lock = lock_data_directory(config, &identity)?;
    for &group in groups {
        let path = config.get_group_directory(group).join(RECOVERY_FILE);
        qcx_config::save_toml(&path, &RecoveryAuthorization { lost_peer })?;
    }
    Ok(())
}

fn check_groups_are_hosted(identity: &NodeIdentity, groups: &[GroupId]) -> Result<(), NodeError> {
    let foreign_group = groups.iter().find(|group| !identity.groups.contains(group));
    foreign_group.map_or(Ok(()), |&group| Err(NodeError::GroupNotHosted(group)))
}

/// The local disks of a node that cannot start while this value exists.
pub struct StoppedNode {
    pub operator: OperatorId,
    pub disks: GroupDisks,
    _lock: DirectoryDisk,
}

impl StoppedNode {
    pub fn open(config: &NodeConfig) -> Result<Self, NodeError> {
        let identity = NodeIdentity::load(config)?;
        let lock = lock_data_directory(config, &identity)?;
        let mut disks = GroupDisks::new();
        for group in identity.groups {
            disks.insert(group, Arc::new(DirectoryDisk::open(config.get_group_directory(group))?));
        }
        Ok(Self { operator: identity.operator, disks, _lock: lock })
    }
}
