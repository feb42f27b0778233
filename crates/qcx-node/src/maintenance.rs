//! Backup, restore, recovery and read-only access to a node's data directory.

pub use crate::abandoned_history::save_rotations;
pub use crate::approvals::{load_approval, save_approval};
pub use crate::backup::{create_backup, restore_backup};
pub use crate::pruning::prune_history;

use crate::abandoned_history::{
    check_last_batch_is_current, check_stored_epochs, create_archive_recoveries,
    discard_abandoned_files, has_current_batch, import_archive, list_pending_recoveries,
    load_recoveries, save_recovery,
};
use crate::data_directory::{
    RecoveryAuthorization, TRUNCATION_MARKER, check_group_directory, check_restore_is_complete,
    claim_directory, join_group_directory, lock_data_directory, open_archive,
};
use crate::identity::NodeIdentity;
use crate::{NodeConfig, NodeError};
use qcx_archive::{ArchivedDisk, ObjectDirectory, Recoveries};
use qcx_protocol::{Epoch, Genesis, GroupId, Height, OperatorId};
use qcx_replica::checkpoints::RECOVERY_FILE;
use qcx_storage::names::FileName;
use qcx_storage::{DirectoryDisk, Disk, MemoryDisk};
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
            check_restore_is_complete(&directory)?;
            let disk = DirectoryDisk::open_unlocked(&directory)?;
            // Its objects have other names, so it would pass for an empty history.
            if qcx_archive::holds_backup(&disk)? {
                let cause = "it holds a backup; run `qcx restore`, and pass that data directory";
                return Err(qcx_config::ConfigError::new_invalid(&directory, cause).into());
            }
            disks.insert(group, Arc::new(disk));
        }
    }
    Ok(disks)
}

/// Opens each hosted group's files, including the archived ones. The node may be running.
/// Fails if they may end in an abandoned chain.
pub fn open_groups_read_only(config: &NodeConfig) -> Result<GroupDisks, NodeError> {
    let identity = NodeIdentity::load(config)?;
    let open_group = |&group: &GroupId| {
        if group.is_added() && !config.get_group_directory(group).try_exists()? {
            return Ok((group, Arc::new(MemoryDisk::new()) as Arc<dyn Disk>));
        }
        check_restore_is_complete(&config.get_group_directory(group))?;
        let local: Arc<dyn Disk> =
            Arc::new(DirectoryDisk::open_unlocked(config.get_group_directory(group))?);
        let archive = open_archive(config, &identity, group)?;
        check_stored_epochs(config, &identity, group, &*local, archive.as_ref())?;
        let disk = match archive.clone() {
            Some(archive) => {
                Arc::new(ArchivedDisk::open_with_node_listings(local.clone(), archive)?)
            }
            None => local.clone(),
        };
        let recoveries = load_recoveries(config, identity.cluster_id, group)?;
        let check_archive =
            |archive| create_archive_recoveries(&recoveries).check_segments(&local, &archive);
        check_last_batch_is_current(&disk, &recoveries)
            .and_then(|()| archive.map_or(Ok(()), check_archive))
            .map_err(|cause| NodeError::Group { group, cause })?;
        Ok((group, disk))
    };
    identity.groups.iter().map(open_group).collect()
}

/// Whether `group` is an added one that has neither its shards nor any history on `disk`.
pub fn is_awaiting_state(group: GroupId, disk: &dyn Disk) -> std::io::Result<bool> {
    let has_state = |file: &FileName| *file == FileName::FinalState || !file.is_below(1);
    Ok(group.is_added() && !FileName::list_files(disk)?.iter().any(has_state))
}

/// Returns the hosted groups that have a local state, with their recoveries. It reads no archive.
pub fn list_started_groups(
    config: &NodeConfig,
) -> Result<BTreeMap<GroupId, Recoveries>, NodeError> {
    let (identity, mut groups) = (NodeIdentity::load(config)?, BTreeMap::new());
    for &group in &identity.groups {
        let directory = config.get_group_directory(group);
        if directory.try_exists()?
            && !is_awaiting_state(group, &DirectoryDisk::open_unlocked(directory)?)?
        {
            groups.insert(group, load_recoveries(config, identity.cluster_id, group)?);
        }
    }
    Ok(groups)
}

/// Lets `groups` rejoin without `lost_peer`, once. The node must be stopped.
pub fn authorize_recovery(
    config: &NodeConfig,
    groups: &[GroupId],
    lost_peer: OperatorId,
) -> Result<(), NodeError> {
    let identity = NodeIdentity::load_voter(config)?;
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

pub(crate) fn check_groups_are_hosted(
    identity: &NodeIdentity,
    groups: &[GroupId],
) -> Result<(), NodeError> {
    let foreign_group = groups.iter().find(|group| !identity.groups.contains(group));
    foreign_group.map_or(Ok(()), |&group| Err(NodeError::GroupNotHosted(group)))
}

/// The files of a node that cannot start while this value exists.
pub struct StoppedNode {
    pub operator: OperatorId,
    /// The local files, and the archived ones below them.
    pub disks: GroupDisks,
    identity: NodeIdentity,
    stores: BTreeMap<GroupId, (Arc<dyn Disk>, Option<ObjectDirectory>)>,
    _lock: DirectoryDisk,
}

impl StoppedNode {
    pub fn open(config: &NodeConfig) -> Result<Self, NodeError> {
        let identity = NodeIdentity::load_voter(config)?;
        let lock = lock_data_directory(config, &identity)?;
        let (mut disks, mut stores) = (GroupDisks::new(), BTreeMap::new());
        for &group in &identity.groups {
            check_group_directory(config, &identity, group)?;
            let mut disk: Arc<dyn Disk> =
                Arc::new(DirectoryDisk::open(config.get_group_directory(group))?);
            let archive = open_archive(config, &identity, group)?;
            stores.insert(group, (disk.clone(), archive.clone()));
            if let Some(archive) = archive {
                // The archive may have been unmounted during the recoveries that the disk has applied.
                let mut recoveries = load_recoveries(config, identity.cluster_id, group)?;
                let pending = list_pending_recoveries(&*disk, &recoveries)?;
                recoveries.retain(|epoch, _| !pending.contains_key(epoch));
                create_archive_recoveries(&recoveries).discard_abandoned_files(&disk, &archive)?;
                disk = Arc::new(
                    ArchivedDisk::open_read_only(disk, archive)?.limit_to_local_heights()?,
                );
            }
            disks.insert(group, disk);
        }
        Ok(Self { operator: identity.operator, disks, identity, stores, _lock: lock })
    }

    /// Returns the recoveries of `recoveries.toml` that the hosted `group`'s directory has not applied.
    pub fn list_pending_recoveries(
        &self,
        config: &NodeConfig,
        group: GroupId,
    ) -> Result<Recoveries, NodeError> {
        let recoveries = load_recoveries(config, self.identity.cluster_id, group)?;
        Ok(list_pending_recoveries(&*self.stores[&group].0, &recoveries)?)
    }

    /// Whether the hosted `group`'s archive has a current batch at or above `height`, and the operator
    /// has not given up the archived batches by a restore with a height limit.
    pub fn has_restorable_batch(
        &self,
        config: &NodeConfig,
        group: GroupId,
        height: Height,
    ) -> Result<bool, NodeError> {
        let Some(archive) = &self.stores[&group].1 else { return Ok(false) };
        let recoveries = load_recoveries(config, self.identity.cluster_id, group)?;
        Ok(!config.get_group_directory(group).join(TRUNCATION_MARKER).try_exists()?
            && has_current_batch(archive, height, &recoveries)?)
    }

    /// Lets a backup accept the gaps below its checkpoint, until the node's next start. `height` is that of
    /// the last batch in the node's tip of the hosted `group`.
    pub fn write_join_marker(&self, group: GroupId, height: Height) -> std::io::Result<()> {
        qcx_archive::write_join_marker(&*self.stores[&group].0, height)
    }

    /// Refuses a directory or a new archive that a recovery without a record may have abandoned.
    pub fn check_stored_epochs(&self, config: &NodeConfig) -> Result<(), NodeError> {
        self.stores.iter().try_for_each(|(&group, (disk, archive))| {
            check_stored_epochs(config, &self.identity, group, &**disk, archive.as_ref())
        })
    }

    /// Returns the recoveries of `recoveries.toml`, with the heights that they abandoned in `group`.
    pub fn list_recoveries(
        &self,
        config: &NodeConfig,
        group: GroupId,
    ) -> Result<Recoveries, NodeError> {
        load_recoveries(config, self.identity.cluster_id, group)
    }

    /// Records the disaster recovery that begins `epoch`, and takes everything above
    /// `surviving_heights` out of the node's directories and archive, except the write-ahead logs.
    /// A group that is absent or has height 0 also loses its shard's final state. It can be repeated.
    pub fn discard_abandoned_history(
        &self,
        config: &NodeConfig,
        epoch: Epoch,
        surviving_heights: &BTreeMap<GroupId, Height>,
    ) -> Result<(), NodeError> {
        save_recovery(config, self.identity.cluster_id, epoch, surviving_heights)?;
        self.check_stored_epochs(config)?;
        self.stores.iter().try_for_each(|(&group, (disk, archive))| {
            claim_directory(&config.get_group_directory(group), &self.identity)?;
            disk.remove_file(RECOVERY_FILE)?;
            let recoveries = load_recoveries(config, self.identity.cluster_id, group)?;
            let import_files = |archive| import_archive(disk, archive, &recoveries);
            discard_abandoned_files(disk, &recoveries)
                .and_then(|()| archive.as_ref().map_or(Ok(()), import_files))
                .map_err(|cause| NodeError::Group { group, cause })
        })
    }
}
