//! Keeps the part of a chain that a disaster recovery has abandoned from being read as current.
//!
//! The list of recoveries is outside the data directory, because it must outlive a lost disk.

use crate::identity::NodeIdentity;
use crate::{NodeConfig, NodeError};
use qcx_archive::{
    ArchiveRecoveries, ArchivedDisk, ObjectDirectory, Recoveries, find_abandoned_height,
};
use qcx_protocol::committee::CommitteeChange;
use qcx_protocol::{CommitteeChain, Digest, Epoch, GroupId, Height, PublicKey, QUORUM};
use qcx_replica::history::decode_batch;
use qcx_storage::names::FileName;
use qcx_storage::truncation::truncate_history;
use qcx_storage::wal::{SAVED_WAL_FILE_NAME, WAL_FILE_NAME};
use qcx_storage::{Disk, HistoryStore, MemoryDisk, RecordReader};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Bounds the search for an anchor. A tip has one uncommitted block, and one more for each failed view.
const MAX_UNCOMMITTED_BLOCK_COUNT: usize = 64;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RecoveryFile {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    recoveries: Vec<Recovery>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rotations: Vec<Rotation>,
}

/// A committee change that is not a part of a recovery.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Rotation {
    signing_key: PublicKey,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Recovery {
    cluster_id: Digest,
    /// The first epoch of the new chain.
    epoch: Epoch,
    /// No batch of any other group survives.
    surviving_heights: Vec<SurvivingHeight>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SurvivingHeight {
    group: GroupId,
    height: Height,
}

fn get_recovery_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_file_name("recoveries.toml")
}

fn load_recovery_file(genesis_path: &Path) -> Result<RecoveryFile, NodeError> {
    let path = get_recovery_path(genesis_path);
    Ok(if path.try_exists()? { qcx_config::load_toml(&path)? } else { RecoveryFile::default() })
}

pub(crate) fn save_recovery(
    config: &NodeConfig,
    cluster_id: Digest,
    epoch: Epoch,
    heights: &BTreeMap<GroupId, Height>,
) -> Result<(), NodeError> {
    let surviving_heights =
        heights.iter().map(|(&group, &height)| SurvivingHeight { group, height }).collect();
    let mut file = load_recovery_file(&config.genesis_file)?;
    file.recoveries.retain(|other| (other.cluster_id, other.epoch) != (cluster_id, epoch));
    file.recoveries.push(Recovery { cluster_id, epoch, surviving_heights });
    Ok(qcx_config::save_toml(&get_recovery_path(&config.genesis_file), &file)?)
}

/// Records beside `genesis_path` that the certified `changes` abandon no batch.
pub fn save_rotations(genesis_path: &Path, changes: &[CommitteeChange]) -> Result<(), NodeError> {
    let mut file = load_recovery_file(genesis_path)?;
    for change in changes {
        let rotation = Rotation { signing_key: change.operator.signing_key };
        file.rotations.retain(|other| *other != rotation);
        file.rotations.push(rotation);
    }
    Ok(qcx_config::save_toml(&get_recovery_path(genesis_path), &file)?)
}

impl RecoveryFile {
    /// A recovery changes the keys, but not the names, of at least `QUORUM` seats in ascending order.
    /// Returns the first such changes after `epoch` that the file does not list.
    fn find_unrecorded_changes<'a>(
        &self,
        chain: &'a CommitteeChain,
        epoch: u64,
    ) -> Option<[&'a CommitteeChange; QUORUM]> {
        let is_unrecorded = |&&CommitteeChange { epoch, seat, ref operator }: &&CommitteeChange| {
            let includes_change = |recovery: &Recovery| {
                recovery.cluster_id == chain.latest().cluster_id
                    && (epoch..epoch + QUORUM as Epoch).contains(&recovery.epoch)
            };
            let previous = chain.get_committee(epoch - 1);
            previous.is_ok_and(|previous| previous.operators[seat.index()].name == operator.name)
                && !self.rotations.contains(&Rotation { signing_key: operator.signing_key })
                && !self.recoveries.iter().any(includes_change)
        };
        let windows = chain.changes().windows(QUORUM).skip(epoch as usize);
        windows.map(|window| std::array::from_fn(|index| &window[index].change)).find(|changes| {
            changes.is_sorted_by(|first, second| first.seat < second.seat)
                && changes.iter().all(is_unrecorded)
        })
    }
}

/// Refuses `source`, which ends in `epoch`, if a recovery without a record may have followed it.
pub(crate) fn check_recoveries_are_recorded(
    config: &NodeConfig,
    identity: &NodeIdentity,
    source: &str,
    epoch: u64,
) -> Result<(), NodeError> {
    let (file, chain) =
        (load_recovery_file(&config.genesis_file)?, identity.committees.get_chain());
    let Some([first, middle, last]) = file.find_unrecorded_changes(&chain, epoch) else {
        return Ok(());
    };
    let cause = format!(
        "{source} may hold abandoned batches, because this file does not say whether the key changes of \
         epochs {} to {} were a disaster recovery. Copy the file from another operator. If none lists them, \
         append this for ordinary rotations:\n[[rotations]]\nsigning_key = \"{}\"\nFor a recovery of cluster {}, \
         see \"A recovery by 0.2.0\" in CHANGELOG.md",
        first.epoch, last.epoch, middle.operator.signing_key, identity.cluster_id
    );
    Err(qcx_config::ConfigError::new_invalid(&get_recovery_path(&config.genesis_file), cause)
        .into())
}

/// Applies `check_recoveries_are_recorded` to the local `disk`, and to an `archive` that is new to it.
pub(crate) fn check_stored_epochs(
    config: &NodeConfig,
    identity: &NodeIdentity,
    group: GroupId,
    disk: &dyn Disk,
    archive: Option<&ObjectDirectory>,
) -> Result<(), NodeError> {
    let check_epoch = |kind, epoch| {
        check_recoveries_are_recorded(
            config,
            identity,
            &format!("the {kind} of group {group}"),
            epoch,
        )
    };
    if check_epoch("directory", 0).is_ok() {
        return Ok(());
    }
    let files = FileName::list_files(disk)?;
    if files.iter().any(|file| !file.is_below(1)) {
        check_epoch("directory", FileName::find_committee_epoch(&files))?;
    }
    if let Some(archive) = archive.filter(|archive| is_import_due(disk, archive)) {
        let objects = open_archived_files(archive)?;
        let height = HistoryStore::open_read_only(objects.clone())?.get_last_height();
        if height > 0 && !qcx_archive::list_archived_heights(disk)?.contains(&height) {
            check_epoch("archive", read_last_epoch(objects)?)?;
        }
    }
    Ok(())
}

pub(crate) fn load_recoveries(
    config: &NodeConfig,
    cluster_id: Digest,
    group: GroupId,
) -> Result<Recoveries, NodeError> {
    let recoveries = load_recovery_file(&config.genesis_file)?.recoveries.into_iter();
    let entries = recoveries.filter(|recovery| recovery.cluster_id == cluster_id).map(|recovery| {
        let surviving = recovery.surviving_heights.iter().find(|entry| entry.group == group);
        (recovery.epoch.into(), surviving.map_or(0, |entry| entry.height).saturating_add(1))
    });
    Ok(entries.collect())
}

/// An empty file in a group's directory: neither it nor its record of the archive has what the
/// recovery abandoned.
fn format_marker_name(epoch: u64) -> String {
    format!("{epoch:014}.recovered")
}

pub(crate) fn list_pending_recoveries(
    disk: &dyn Disk,
    recoveries: &Recoveries,
) -> io::Result<Recoveries> {
    let (names, mut pending) = (disk.list_files()?, recoveries.clone());
    pending.retain(|&epoch, _| !names.contains(&format_marker_name(epoch)));
    Ok(pending)
}

/// Returns the epoch of the last batch or recovery on `disk`, which identifies the chain that it holds.
pub(crate) fn read_chain_epoch(disk: &Arc<dyn Disk>, recoveries: &Recoveries) -> io::Result<u64> {
    let pending = list_pending_recoveries(&**disk, recoveries)?;
    let applied_epochs = recoveries.keys().filter(|epoch| !pending.contains_key(epoch));
    Ok(applied_epochs.copied().fold(read_last_epoch(disk.clone())?, u64::max))
}

pub(crate) fn read_batch_epoch(record: &[u8]) -> io::Result<u64> {
    Ok(decode_batch(record)?.block.certificate.statement.epoch.into())
}

/// Like `read_batch_epoch`, but a batch between a surviving height and its anchor has the anchor's
/// epoch if `location` holds the headers that lead from it to the anchor.
pub(crate) fn find_surviving_epoch(
    record: &[u8],
    location: &HistoryStore,
    recoveries: &Recoveries,
) -> io::Result<u64> {
    let mut header = decode_batch(record)?.certificate.header;
    for _ in 0..MAX_UNCOMMITTED_BLOCK_COUNT {
        let abandoned_height = find_abandoned_height(recoveries, header.epoch.into());
        if abandoned_height.is_none_or(|height| header.height < height) {
            return Ok(header.epoch.into());
        }
        let Some(next) = location.read_record(header.height + 1)? else { break };
        let next = decode_batch(&next)?.certificate.header;
        if next.parent != header.compute_digest() {
            break;
        }
        header = next;
    }
    read_batch_epoch(record)
}

/// Returns the epoch of the last intact batch, or 0.
fn read_last_epoch(disk: Arc<dyn Disk>) -> io::Result<u64> {
    let store = HistoryStore::open_read_only(disk)?;
    for height in store.stored_heights().into_iter().flatten().rev() {
        if let Some(record) = store.read_record(height)? {
            return read_batch_epoch(&record);
        }
    }
    Ok(0)
}

/// Releases 0.1.0 and 0.2.0 added a recovered chain to the backup of the abandoned one. Two segments
/// then have different blocks at one height.
pub(crate) fn check_segments_agree(disk: &dyn Disk) -> io::Result<()> {
    let mut overlapping = Vec::<RecordReader>::new();
    for file in FileName::list_files(disk)? {
        let Some(segment) = RecordReader::open_segment(disk, &file)? else { continue };
        overlapping.retain(|other| other.numbers().end > segment.numbers().start);
        for other in &overlapping {
            let height = segment.numbers().end.min(other.numbers().end) - 1;
            let blocks = [&segment, other].map(|segment| {
                Some(
                    decode_batch(&segment.read_record(height).ok()?).ok()?.certificate.header.block,
                )
            });
            if matches!(blocks, [Some(first), Some(second)] if first != second) {
                return Err(io::Error::other(format!(
                    "the backup has two chains at height {height}, from before and after a disaster \
                     recovery; use another backup, or --group and --below-height with a height that both share"
                )));
            }
        }
        overlapping.push(segment);
    }
    Ok(())
}

/// A write-ahead log from before a recovery can hold abandoned blocks.
pub(crate) fn check_log_is_current(
    disk: &Arc<dyn Disk>,
    group: GroupId,
    recoveries: &Recoveries,
) -> Result<(), NodeError> {
    let has_log = disk.list_files()?.iter().any(|name| name == WAL_FILE_NAME);
    for epoch in list_pending_recoveries(&**disk, recoveries)?.into_keys() {
        if read_last_epoch(disk.clone())? < epoch {
            if has_log {
                return Err(NodeError::MissedRecovery { group, epoch });
            }
            rename_abandoned_file(&**disk, SAVED_WAL_FILE_NAME, epoch)?;
        }
    }
    Ok(())
}

fn rename_abandoned_file(disk: &dyn Disk, name: &str, epoch: u64) -> io::Result<()> {
    match disk.rename_file(name, &format!("{name}.abandoned-{epoch}")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(crate) fn open_archived_files(archive: &ObjectDirectory) -> io::Result<Arc<dyn Disk>> {
    Ok(Arc::new(ArchivedDisk::open_read_only(Arc::new(MemoryDisk::new()), archive.clone())?))
}

/// Whether `archive` has a batch at or above `height` that `recoveries` have not abandoned.
pub(crate) fn has_current_batch(
    archive: &ObjectDirectory,
    height: Height,
    recoveries: &Recoveries,
) -> io::Result<bool> {
    let files = open_archived_files(archive)?;
    Ok(HistoryStore::open_read_only(files.clone())?.get_last_height() >= height
        && find_abandoned_height(recoveries, read_last_epoch(files)?)
            .is_none_or(|abandoned| height < abandoned))
}

/// Fails if one of `recoveries` has abandoned the last batch of `disk`.
pub(crate) fn check_last_batch_is_current(
    disk: &Arc<dyn Disk>,
    recoveries: &Recoveries,
) -> io::Result<()> {
    let pending = list_pending_recoveries(&**disk, recoveries)?;
    if !pending.is_empty()
        && let Some(height) = find_abandoned_height(&pending, read_last_epoch(disk.clone())?)
        && height <= HistoryStore::open_read_only(disk.clone())?.get_last_height()
    {
        return Err(io::Error::other(format!(
            "a disaster recovery has abandoned this node's batches from height {height} on; to read \
             them anyway, pass --data-directory and --genesis"
        )));
    }
    Ok(())
}

/// An unreachable archive is not imported, and does not prevent a start.
fn is_import_due(disk: &dyn Disk, archive: &ObjectDirectory) -> bool {
    !qcx_archive::is_archive_imported(disk)
        && archive.check_responsive().and_then(|()| archive.list_files()).is_ok()
}

pub(crate) fn create_archive_recoveries(recoveries: &Recoveries) -> ArchiveRecoveries {
    ArchiveRecoveries { recoveries: recoveries.clone(), read_epoch: find_surviving_epoch }
}

/// Takes the abandoned files out of `archive`, and makes the stopped replica's `disk` list the others.
pub(crate) fn import_archive(
    disk: &Arc<dyn Disk>,
    archive: &ObjectDirectory,
    recoveries: &Recoveries,
) -> io::Result<()> {
    create_archive_recoveries(recoveries).discard_abandoned_files(disk, archive)?;
    qcx_archive::replace_markers(disk.clone(), archive)
}

/// Renames the abandoned files of the local `disk`, whose archive must then be imported again. It
/// deletes none, because they are the record of the lost receipts.
pub(crate) fn discard_abandoned_files(
    disk: &Arc<dyn Disk>,
    recoveries: &Recoveries,
) -> io::Result<()> {
    for (epoch, end_height) in list_pending_recoveries(&**disk, recoveries)? {
        if read_last_epoch(disk.clone())? < epoch {
            let rename_file = |name: &str| rename_abandoned_file(&**disk, name, epoch);
            truncate_history(&**disk, end_height, rename_file)?;
            // Without a batch, the shard's move may be lost too.
            if end_height == 1 {
                rename_file(&FileName::FinalState.to_string())?;
            }
        }
        qcx_archive::remove_markers(&**disk)?;
        disk.open_writer(&format_marker_name(epoch))?;
    }
    Ok(())
}
