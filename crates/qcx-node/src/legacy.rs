//! Refuses a history in which a disaster recovery by release 0.2.0 would cause wrong answers.
//!
//! That release did not raise the sequence numbers, so clients cannot detect its recovery, and it
//! could keep abandoned batches between the current ones. No later release creates such a history,
//! so a directory is checked once.

use crate::abandoned_history::{
    check_recoveries_are_recorded, create_archive_recoveries, load_recoveries,
};
use crate::identity::NodeIdentity;
use crate::{NodeConfig, NodeError};
use qcx_archive::{ArchivedDisk, ObjectDirectory, Recoveries, find_abandoned_height};
use qcx_protocol::header::Header;
use qcx_protocol::{Epoch, GroupId, Height, QUORUM};
use qcx_replica::execution::CertifiedBatch;
use qcx_replica::history::decode_batch;
use qcx_storage::names::FileName;
use qcx_storage::{Disk, HistoryStore, RecordReader, is_data_loss};
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// In a group's directory, once its history has passed `check_old_recoveries`.
pub(crate) const CHECK_MARKER: &str = "recoveries.checked";
/// A disaster recovery replaces at least this many keys at once.
const MIN_EPOCH_STEP: Epoch = QUORUM as Epoch;

/// An unreachable `archive` is checked at the next start. It prevents this one only if the directory
/// has imported its files, which the node would read as soon as the archive returns.
pub(crate) fn check_old_recoveries(
    config: &NodeConfig,
    identity: &NodeIdentity,
    group: GroupId,
    local_disk: &Arc<dyn Disk>,
    archive: Option<&ObjectDirectory>,
) -> Result<(), NodeError> {
    if config.get_group_directory(group).join(CHECK_MARKER).try_exists()? {
        return Ok(());
    }
    let stored_epoch = FileName::find_committee_epoch(&FileName::list_files(&**local_disk)?);
    if stored_epoch.max(identity.committees.get_epoch().into()) >= MIN_EPOCH_STEP.into() {
        let recoveries = load_recoveries(config, identity.cluster_id, group)?;
        let has_imported_files = qcx_archive::is_archive_imported(&**local_disk)
            && !qcx_archive::list_archived_heights(&**local_disk)?.is_empty();
        let open_archive = |archive: &ObjectDirectory| {
            archive.check_responsive()?;
            if has_imported_files && archive.list_files()?.is_empty() {
                return Err(io::Error::other("it is empty"));
            }
            create_archive_recoveries(&recoveries).discard_abandoned_files(local_disk, archive)?;
            ArchivedDisk::open_read_only(local_disk.clone(), archive.clone())
        };
        match archive.map(open_archive) {
            None => check_history(config, identity, group, local_disk.clone())?,
            Some(Ok(disk)) => check_history(config, identity, group, Arc::new(disk))?,
            Some(Err(error)) if has_imported_files => {
                let cause = io::Error::other(format!(
                    "the first start after an upgrade or a restore must check the archive, but cannot \
                     read it: {error}. Make it reachable or, if it is lost, delete the group's \
                     archive.imported"
                ));
                return Err(NodeError::Group { group, cause });
            }
            Some(Err(_)) => return check_history(config, identity, group, local_disk.clone()),
        }
    }
    Ok(local_disk.open_writer(CHECK_MARKER).map(drop)?)
}

fn check_history(
    config: &NodeConfig,
    identity: &NodeIdentity,
    group: GroupId,
    disk: Arc<dyn Disk>,
) -> Result<(), NodeError> {
    let recoveries = load_recoveries(config, identity.cluster_id, group)?;
    for (before, after) in list_epoch_steps(&HistoryStore::open_read_only(disk.clone())?)? {
        let (header, block) = (after.certificate.header, &after.block.block);
        let is_adjacent = before.height + 1 == header.height;
        let is_linked = before.compute_digest() == header.parent;
        if is_linked && (!block.is_anchor() || block.skips_lost_sequences()) {
            continue;
        }
        let is_old_recovery = is_adjacent || (block.is_anchor() && !block.skips_lost_sequences());
        let refuse = |remedy: String| {
            let cause = io::Error::other(format!(
                "release 0.2.0 made a disaster recovery below height {}. {remedy}. See \"A recovery \
                 by 0.2.0\" in CHANGELOG.md",
                header.height + 1
            ));
            Err(NodeError::Group { group, cause })
        };
        let epochs = u64::from(before.epoch) + 1..=u64::from(header.epoch);
        let mut step_recoveries = recoveries.clone();
        step_recoveries.retain(|epoch, _| epochs.contains(epoch));
        if step_recoveries.is_empty() && is_old_recovery {
            let values = match is_linked {
                true => format!(", with epoch {} and height {}", header.epoch, before.height),
                false => String::new(),
            };
            return refuse(format!("Append its entry to recoveries.toml{values}"));
        }
        if step_recoveries.is_empty() {
            // Across a gap, only the record tells a recovery from key rotations.
            let source = format!("the history of group {group}");
            check_recoveries_are_recorded(config, identity, &source, before.epoch.into())?;
            continue;
        }
        if block.is_anchor() {
            // The blocks between a plan's surviving height and its anchor have the former epoch.
            step_recoveries.values_mut().for_each(|height| *height = header.height.max(*height));
        }
        let names = list_abandoned_files(&*disk, &step_recoveries)?;
        let has_later_recovery = recoveries.keys().any(|epoch| epoch > epochs.end());
        if (is_old_recovery || !names.is_empty()) && !has_later_recovery {
            return refuse(
                "Feeds would skip updates for a cursor from before it. Run `qcx disaster-recovery` \
                 with all disks, which loses no receipt and lets clients detect such cursors"
                    .into(),
            );
        }
        if !names.is_empty() {
            return refuse(format!(
                "These files hold or index batches that it abandoned; move them out of the group's \
                 directory and archive: {}",
                names.join(" ")
            ));
        }
    }
    Ok(())
}

/// Returns the stored batches before and after each rise of the epoch by `MIN_EPOCH_STEP` or more.
fn list_epoch_steps(store: &HistoryStore) -> io::Result<Vec<(Header, CertifiedBatch)>> {
    let (mut steps, all_heights) = (Vec::new(), 1..store.get_last_height() + 1);
    let mut later_batch = find_batch(store, list_stored_heights(store, all_heights).rev())?;
    while let Some(mut after) = later_batch.take() {
        // Bisects for the first batch of `epoch`. The result is a step even if epochs are out of order.
        let (epoch, mut first_height) = (after.certificate.header.epoch, 1);
        if epoch < MIN_EPOCH_STEP {
            break;
        }
        let mut end_height = after.certificate.header.height;
        while first_height < end_height {
            let middle = first_height.midpoint(end_height);
            match find_batch(store, list_stored_heights(store, middle..end_height))? {
                Some(batch) if batch.certificate.header.epoch < epoch => {
                    first_height = batch.certificate.header.height + 1;
                    later_batch = Some(batch);
                }
                batch => (after, end_height) = (batch.unwrap_or(after), middle),
            }
        }
        let before = later_batch.as_ref().map(|batch| batch.certificate.header);
        let before = before.filter(|before| before.epoch + MIN_EPOCH_STEP <= epoch);
        steps.extend(before.map(|before| (before, after)));
    }
    Ok(steps)
}

fn list_stored_heights(
    store: &HistoryStore,
    heights: Range<Height>,
) -> impl DoubleEndedIterator<Item = Height> {
    let clip_range =
        move |run: Range<Height>| run.start.max(heights.start)..run.end.min(heights.end);
    store.stored_heights().into_iter().flat_map(clip_range)
}

/// Returns the first intact batch among `heights`.
fn find_batch(
    store: &HistoryStore,
    mut heights: impl Iterator<Item = Height>,
) -> io::Result<Option<CertifiedBatch>> {
    let record = heights.find_map(|height| store.read_record(height).transpose()).transpose()?;
    record.map(|record| Ok(decode_batch(&record)?)).transpose()
}

/// Returns the segments with an abandoned batch, and the index files and checkpoints of their heights.
fn list_abandoned_files(disk: &dyn Disk, recoveries: &Recoveries) -> io::Result<Vec<String>> {
    let first_height = find_abandoned_height(recoveries, 0).unwrap_or(Height::MAX);
    let (mut files, mut names, mut ranges) = (FileName::list_files(disk)?, Vec::new(), Vec::new());
    files.retain(|file| !file.is_below(first_height));
    for file in &files {
        let Some(segment) = RecordReader::open_segment(disk, file)? else { continue };
        let heights = segment.numbers().start.max(first_height)..segment.numbers().end;
        for height in heights.clone().take(1).chain(heights.clone().next_back()) {
            let epoch = match segment.read_record(height) {
                Err(error) if is_data_loss(&error) => continue,
                record => decode_batch(&record?)?.certificate.header.epoch,
            };
            if find_abandoned_height(recoveries, epoch.into()).is_some_and(|first| first <= height)
            {
                names.push(file.to_string());
                ranges.push(heights);
                break;
            }
        }
    }
    let is_affected = |file: &&FileName| match file {
        FileName::IndexRun { heights, .. } | FileName::IndexPartition { heights, .. } => {
            ranges.iter().any(|range| range.start < heights.end && heights.start < range.end)
        }
        FileName::RetainedCheckpoint { height, .. } => {
            ranges.iter().any(|range| range.contains(height))
        }
        _ => false,
    };
    names.extend(files.iter().filter(is_affected).map(FileName::to_string));
    Ok(names)
}
