//! Keeps the files of an abandoned chain out of an archive.
//!
//! Any volume can appear at an archive's location, so the archive itself records each disaster
//! recovery, as an object `<epoch>-<first abandoned height>.recovered`. Without that marker, each
//! segment is judged by the epoch of its own last batch. An import also judges the segments that an
//! operator may have copied in since.

use crate::catalog::{FileSizes, list_archived_files, parse_names, read_known_files};
use crate::{ArchivedDisk, ObjectDirectory, Recoveries};
use bytes::Bytes;
use qcx_storage::disk::FileReader;
use qcx_storage::names::FileName;
use qcx_storage::truncation::truncate_history;
use qcx_storage::{Disk, HistoryStore, MemoryDisk, RecordReader, is_data_loss};
use std::io;
use std::sync::Arc;

/// The disaster recoveries that an archive must have applied.
#[derive(Clone)]
pub struct ArchiveRecoveries {
    pub recoveries: Recoveries,
    /// Returns the epoch of the chain that a record belongs to. The store may hold its successors.
    pub read_epoch: fn(&[u8], &HistoryStore, &Recoveries) -> io::Result<u64>,
}

impl Default for ArchiveRecoveries {
    fn default() -> Self {
        Self { recoveries: Recoveries::new(), read_epoch: |_, _, _| Ok(0) }
    }
}

fn write_marker(archive: &ObjectDirectory, epoch: u64, end_height: u64) -> io::Result<()> {
    let contents = Bytes::from("No file of this directory holds what the recovery abandoned.\n");
    archive.upload_file(&format_marker_name(epoch, end_height), &contents, |_| Ok(()))
}

fn has_marker(archive: &ObjectDirectory, epoch: u64, end_height: u64) -> io::Result<bool> {
    Ok(archive.find_file_size(&format_marker_name(epoch, end_height))?.is_some())
}

fn format_marker_name(epoch: u64, end_height: u64) -> String {
    format!("{epoch:014}-{end_height:014}.recovered")
}

impl ArchiveRecoveries {
    /// Moves the abandoned files of `archive` to `abandoned-<epoch>/`. `local` must hold none. It
    /// writes nothing to an empty archive, which may be a mount point.
    pub fn discard_abandoned_files(
        &self,
        local: &Arc<dyn Disk>,
        archive: &ObjectDirectory,
    ) -> io::Result<()> {
        self.apply_recoveries(local, archive, &self.recoveries)
    }

    /// Like `discard_abandoned_files`, but does not list an archive that has every marker.
    pub(crate) fn check_volume(
        &self,
        local: &Arc<dyn Disk>,
        archive: &ObjectDirectory,
    ) -> io::Result<()> {
        self.apply_recoveries(local, archive, &self.list_unmarked(archive)?)
    }

    /// Like `check_volume`, but also marks an empty archive. No file of the current chain is then
    /// judged without the anchor that follows it.
    pub(crate) fn prepare_upload(
        &self,
        local: &Arc<dyn Disk>,
        archive: &ObjectDirectory,
    ) -> io::Result<()> {
        let unmarked = self.list_unmarked(archive)?;
        self.apply_recoveries(local, archive, &unmarked)?;
        unmarked.into_iter().try_for_each(|(epoch, height)| write_marker(archive, epoch, height))
    }

    /// Fails if `discard_abandoned_files` would move a segment. It changes nothing.
    pub fn check_segments(
        &self,
        local: &Arc<dyn Disk>,
        archive: &ObjectDirectory,
    ) -> io::Result<()> {
        for (&epoch, &end_height) in &self.recoveries {
            let sizes = list_archived_files(archive)?;
            let files = self.list_abandoned_files(local, archive, &sizes, epoch, end_height)?;
            if let Some(file @ FileName::SealedSegment { .. }) = files.last() {
                return Err(io::Error::other(format!(
                    "the disaster recovery of epoch {epoch} has abandoned the archived {file}; stop \
                     the node, delete the group's archive.imported, and start it, which moves the file away"
                )));
            }
        }
        Ok(())
    }

    fn apply_recoveries(
        &self,
        local: &Arc<dyn Disk>,
        archive: &ObjectDirectory,
        recoveries: &Recoveries,
    ) -> io::Result<()> {
        for (&epoch, &end_height) in recoveries {
            let sizes = list_archived_files(archive)?;
            if sizes.is_empty() {
                break;
            }
            for file in self.list_abandoned_files(local, archive, &sizes, epoch, end_height)? {
                move_abandoned_file(archive, &file, sizes[&file.to_string()], epoch, end_height)?;
            }
            if !has_marker(archive, epoch, end_height)? {
                write_marker(archive, epoch, end_height)?;
            }
        }
        Ok(())
    }

    fn list_unmarked(&self, archive: &ObjectDirectory) -> io::Result<Recoveries> {
        let mut unmarked = Recoveries::new();
        for (&epoch, &end_height) in &self.recoveries {
            if !has_marker(archive, epoch, end_height)? {
                unmarked.insert(epoch, end_height);
            }
        }
        Ok(unmarked)
    }

    /// Index files and checkpoints do not show their chain, so they stay only if the archive has
    /// continued with the current chain alone, or if the node has put them there after the marker.
    /// The segments come last, so that the repetition of an interrupted move has the same result.
    fn list_abandoned_files(
        &self,
        local: &Arc<dyn Disk>,
        archive: &ObjectDirectory,
        sizes: &FileSizes,
        epoch: u64,
        end_height: u64,
    ) -> io::Result<Vec<FileName>> {
        let is_marked = has_marker(archive, epoch, end_height)?;
        let known_sizes = if is_marked { read_known_files(local)? } else { FileSizes::new() };
        let mut files = parse_names(sizes);
        files.retain(|file| {
            let name = file.to_string();
            !file.is_below(end_height) && known_sizes.get(&name) != sizes.get(&name)
        });
        if files.is_empty() {
            return Ok(files);
        }
        let (segments, mut files): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|file| matches!(file, FileName::SealedSegment { .. }));
        let disk = ArchivedDisk::open_read_only(local.clone(), archive.clone())?;
        let store = HistoryStore::open_read_only(Arc::new(disk))?;
        // Returns `None` for a segment without an intact record.
        let is_abandoned = |file: &FileName| {
            let (name, heights) = (file.to_string(), file.get_heights().expect("it is a segment"));
            let reader = Arc::new(archive.open_reader(&name, sizes[&name]));
            let record = read_last_record(&RecordReader::new(reader, heights.clone())?)?;
            let read_epoch =
                |(_, record): (_, Bytes)| (self.read_epoch)(&record, &store, &self.recoveries);
            io::Result::Ok(record.map(read_epoch).transpose()?.map(|own_epoch| own_epoch < epoch))
        };
        // A new disk knows no file, and must not read all of a large archive.
        if is_marked && known_sizes.is_empty() {
            let verdicts = list_boundary_segments(&segments).map(is_abandoned);
            if !verdicts.collect::<io::Result<Vec<_>>>()?.contains(&Some(true)) {
                return Ok(Vec::new());
            }
        }
        let verdicts = segments.iter().map(is_abandoned).collect::<io::Result<Vec<_>>>()?;
        let has_current_chain = is_marked || verdicts.contains(&Some(false));
        if has_current_chain && !verdicts.contains(&Some(true)) {
            return Ok(Vec::new());
        }
        let segments = segments.into_iter().zip(verdicts);
        files.extend(
            segments.filter_map(|(file, verdict)| (verdict != Some(false)).then_some(file)),
        );
        Ok(files)
    }
}

/// Returns the segments that are not exactly adjacent to both neighbors in `segments`. One chain's
/// files have no such boundaries, except at a repair.
fn list_boundary_segments(segments: &[FileName]) -> impl Iterator<Item = &FileName> {
    let runs =
        segments.chunk_by(|first, next| first.get_end_height() == next.get_first_batch_height());
    runs.flat_map(|run| run.first().into_iter().chain(run[1..].last()))
}

/// Returns the last intact record of `segment`, with its height.
pub(crate) fn read_last_record(segment: &RecordReader) -> io::Result<Option<(u64, Bytes)>> {
    let mut records =
        segment.numbers().rev().map(|height| Ok((height, segment.read_record(height)?)));
    records.find(|result| !result.as_ref().is_err_and(is_data_loss)).transpose()
}

/// A segment's records below `end_height` stay, in a new segment.
fn move_abandoned_file(
    archive: &ObjectDirectory,
    file: &FileName,
    size: u64,
    epoch: u64,
    end_height: u64,
) -> io::Result<()> {
    let (name, copy) = (file.to_string(), MemoryDisk::new());
    if file.get_first_batch_height().is_some_and(|height| height < end_height) {
        copy.replace_file(&name, archive.open_reader(&name, size).read_range(0, size as usize)?);
        truncate_history(&copy, end_height, |name| copy.remove_file(name))?;
    }
    for prefix_name in copy.list_files()? {
        archive.upload_file(&prefix_name, &*copy.open_reader(&prefix_name)?, |_| Ok(()))?;
    }
    archive.move_file(&name, &format!("abandoned-{epoch}"))
}
