//! Prunes all groups of a node, and keeps the state from which the remaining batches replay.

use crate::data_directory::{OWNER_FILE, check_group_directory, open_archive, open_objects};
use crate::identity::NodeIdentity;
use crate::maintenance::open_groups_read_only;
use crate::{NodeConfig, NodeError};
use qcx_archive::{Disposal, PruneSummary, StorageLocation};
use qcx_protocol::GroupId;
use qcx_replica::audit::{AuditError, CertifiedHistory};
use qcx_replica::checkpoints::CommonBase;
use qcx_storage::names::FileName;
use qcx_storage::retention::write_common_base_height;
use qcx_storage::verification::verify_file;
use qcx_storage::{DirectoryDisk, Disk, HistoryStore};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

/// Disposes of each hosted group's files below its retention height. The node may be running.
pub fn prune_history(
    config: &NodeConfig,
    disposal: &Disposal<StorageLocation>,
) -> Result<Vec<(GroupId, PruneSummary)>, NodeError> {
    let identity = NodeIdentity::load(config)?;
    if let Disposal::MoveTo(StorageLocation::Directory(path)) = disposal {
        std::fs::create_dir_all(path)?;
    }
    let lock = std::fs::File::open(config.data_directory.join(OWNER_FILE))?;
    lock.lock()?;
    let prune_group = |(group, history_disk): (GroupId, Arc<dyn Disk>)| {
        check_group_directory(config, &identity, group)?;
        let disposal = match disposal {
            Disposal::Keep => Disposal::Keep,
            Disposal::MoveTo(location) => {
                Disposal::MoveTo(open_objects(location, &identity, group)?)
            }
            Disposal::Delete => Disposal::Delete,
        };
        let directory = config.get_group_directory(group);
        let disk = DirectoryDisk::open_unlocked(&directory)?;
        let archive = open_archive(config, &identity, group)?;
        let prune_files = || qcx_archive::prune_files(&disk, archive.as_ref(), &disposal);
        let write_base = |base: &CommonBase| {
            base.write_file(&disk)?;
            // The node must be able to read a file that root has written.
            let path = directory.join(base.get_file_name().to_string());
            match std::os::unix::fs::chown(path, Some(directory.metadata()?.uid()), None) {
                // The node has archived it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                result => result,
            }
        };
        let result = compute_base(&identity, group, history_disk.clone()).and_then(|base| {
            let Some(base) = base else { return prune_files() };
            let is_stored = has_intact_file(&*history_disk, &base.get_file_name());
            let store_base = || {
                if !is_stored {
                    write_base(&base)?;
                }
                write_common_base_height(&disk, base.height())
            };
            match store_base() {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                    prune_files().and_then(|summary| store_base().map(|()| summary))
                }
                result => result.and_then(|()| prune_files()),
            }
        });
        Ok((group, result.map_err(|cause| NodeError::Group { group, cause })?))
    };
    open_groups_read_only(config)?.into_iter().map(prune_group).collect()
}

fn has_intact_file(disk: &dyn Disk, file: &FileName) -> bool {
    let reader = disk.open_reader(&file.to_string());
    let verification = reader.and_then(|reader| verify_file(file, reader.into()));
    verification.is_ok_and(|verification| verification.is_intact)
}

/// Returns `None` if `disk` has no file of a batch that the base needs.
fn compute_base(
    identity: &NodeIdentity,
    group: GroupId,
    disk: Arc<dyn Disk>,
) -> io::Result<Option<CommonBase>> {
    let result =
        CertifiedHistory::open(&identity.genesis, group, disk.clone()).and_then(|mut history| {
            history.add_committees(&identity.committees.get_chain());
            CommonBase::compute(&mut history)
        });
    match result {
        // An audit also reports an unreadable released batch as pruned.
        Err(AuditError::PrunedBatch { height, .. }) => {
            if !HistoryStore::open_read_only(disk.clone())?.contains_height(height) {
                return Ok(None);
            }
            Err(format!(
                "the batch at height {height} is unreadable. If it is damaged, repair it with `qcx \
                 salvage --from`, or delete its segment to give up the audit up to the next retained \
                 checkpoint"
            ))
        }
        result => result.map_err(|error| error.to_string()),
    }
    .map_err(|cause| io::Error::other(format!("cannot replay to the retention height: {cause}")))
}
