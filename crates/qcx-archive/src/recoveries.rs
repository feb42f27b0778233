//! Keeps the files of an abandoned chain out of an archive.
//!
//! Any volume can appear at an archive's location, so the archive itself records each disaster
//! recovery, as an object `<epoch>-<first abandoned height>.recovered`. Without that marker, each
//! segment is judged by the epoch of its own last batch.

use crate::catalog::{list_archived_files, parse_names};
use crate::{ArchivedDisk, ObjectDirectory, Recoveries};
use bytes::Bytes;
use qcx_storage::disk::FileReader;
use qcx_storage::names::FileName;
use qcx_storage::truncation::truncate_history;
use qcx_storage::{Disk, HistoryStore, MemoryDisk, RecordReader, is_data_loss};
use std::io;
use std::sync::Arc;
use std::time::Instant;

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
        for (epoch, end_height) in self.list_unmarked(archive)? {
            if list_archived_files(archive)?.is_empty() {
                break;
            }
            for (file, size) in self.list_abandoned_files(local, archive, epoch, end_height)? {
                move_abandoned_file(archive, &file, size, epoch, end_height)?;
            }
            write_marker(archive, epoch, end_height)?;
        }
        Ok(())
    }

    /// Like `discard_abandoned_files`, but also marks an empty archive. No file of the current chain
    /// is then judged without the anchor that follows it.
    pub(crate) fn prepare_upload(
        &self,
        local: &Arc<dyn Disk>,
        archive: &ObjectDirectory,
    ) -> io::Result<()> {
        self.discard_abandoned_files(local, archive)?;
        let mut unmarked = self.list_unmarked(archive)?.into_iter();
        unmarked.try_for_each(|(epoch, end_height)| write_marker(archive, epoch, end_height))
    }

    /// Fails if `discard_abandoned_files` would move a segment. It changes nothing.
    pub fn check_segments(
        &self,
        local: &Arc<dyn Disk>,
        archive: &ObjectDirectory,
    ) -> io::Result<()> {
        for (epoch, end_height) in self.list_unmarked(archive)? {
            let files = self.list_abandoned_files(local, archive, epoch, end_height)?;
            if let Some((file @ FileName::SealedSegment { .. }, _)) = files.last() {
                return Err(io::Error::other(format!(
                    "the disaster recovery of epoch {epoch} has abandoned the archived {file}; \
                     start the node, which moves it away"
                )));
            }
        }
        Ok(())
    }

    fn list_unmarked(&self, archive: &ObjectDirectory) -> io::Result<Recoveries> {
        let mut unmarked = Recoveries::new();
        for (&epoch, &end_height) in &self.recoveries {
            if archive.find_file_size(&format_marker_name(epoch, end_height))?.is_none() {
                unmarked.insert(epoch, end_height);
            }
        }
        Ok(unmarked)
    }

    /// Index files and checkpoints do not show their chain, so they stay only if the archive has
    /// continued with the current chain alone. The segments come last, so that the repetition of an
    /// interrupted move has the same result.
    fn list_abandoned_files(
        &self,
        local: &Arc<dyn Disk>,
        archive: &ObjectDirectory,
        epoch: u64,
        end_height: u64,
    ) -> io::Result<Vec<(FileName, u64)>> {
        let disk = ArchivedDisk::open_read_only(local.clone(), archive.clone())?;
        let store = HistoryStore::open_read_only(Arc::new(disk))?;
        let (mut files, mut segments, mut has_current_segment) = (Vec::new(), Vec::new(), false);
        let sizes = list_archived_files(archive)?;
        for file in parse_names(&sizes).into_iter().filter(|file| !file.is_below(end_height)) {
            let (name, size) = (file.to_string(), sizes[&file.to_string()]);
            let FileName::SealedSegment { heights } = &file else {
                files.push((file, size));
                continue;
            };
            // A node that stops cancels this call.
            archive.wait_until(Instant::now())?;
            let segment =
                RecordReader::new(Arc::new(archive.open_reader(&name, size)), heights.clone())?;
            match read_last_record(&segment)? {
                Some((_, record))
                    if (self.read_epoch)(&record, &store, &self.recoveries)? >= epoch =>
                {
                    has_current_segment = true
                }
                _ => segments.push((file, size)),
            }
        }
        if has_current_segment && segments.is_empty() {
            files.clear();
        }
        Ok([files, segments].concat())
    }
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
