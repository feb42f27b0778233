//! Writes a backup, and removes the previous one once the new one is verified.

use super::manifest::*;
use super::{CopySummary, Recoveries, create_data_error};
use crate::catalog::{list_archived_heights, parse_names};
use crate::{ArchivedDisk, ObjectDirectory};
use bytes::Bytes;
use qcx_storage::disk::{Disk, FileReader};
use qcx_storage::gap_markers::list_marked_gaps;
use qcx_storage::names::FileName;
use qcx_storage::truncation::copy_prefix;
use qcx_storage::verification::verify_file;
use qcx_storage::wal::SAVED_WAL_FILE_NAME;
use qcx_storage::{MemoryDisk, RecordReader, is_data_loss, parse_frame, write_frame_file};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

/// In a group's directory, from `disaster-recovery join` until the node's next start. No peer can
/// repair the directory meanwhile, and its backup may be the only way to continue from its tip.
pub const JOIN_MARKER: &str = "recovery.joined";

/// What `join` has read.
#[derive(Serialize, Deserialize)]
struct JoinRecord {
    /// A backup must reach this height.
    height: u64,
    /// The damage in these segments hides no batch that the plan counts on.
    open_segment_hashes: Vec<String>,
}

/// `height` is that of the last batch that `join` has read.
pub fn write_join_marker(disk: &dyn Disk, height: u64) -> io::Result<()> {
    let mut files = FileName::list_files(disk)?;
    files.retain(|file| matches!(file, FileName::OpenSegment { .. }));
    let hashes = files.iter().map(|file| compute_hash(&*disk.open_reader(&file.to_string())?));
    let record = JoinRecord { height, open_segment_hashes: hashes.collect::<io::Result<_>>()? };
    write_frame_file(disk, JOIN_MARKER, 0, &serde_json::to_vec(&record)?)
}

/// A damaged marker counts as none.
fn read_join_record(disk: &dyn Disk) -> Option<JoinRecord> {
    serde_json::from_slice(parse_frame(&disk.read_file(JOIN_MARKER).ok()?, 0).ok()?).ok()
}

/// Backs up the checkpoints, history, index and committee files of `disk`. `saved_log` is the
/// verified write-ahead log of a stopped node, which holds the blocks that history does not have yet.
/// `epoch` is that of the last batch or recovery on `disk`. Two calls for one `location` must not overlap.
/// It reads `archive` only for the batches that a restore must replay.
/// Of the permanent files that the previous backup has, it verifies about `reverified_bytes`, in rotation.
pub fn create_backup(
    disk: &dyn Disk,
    archive: Option<&ObjectDirectory>,
    saved_log: Option<Bytes>,
    epoch: u64,
    recoveries: &Recoveries,
    location: &ObjectDirectory,
    reverified_bytes: u64,
) -> io::Result<CopySummary> {
    let mut writer = BackupWriter {
        location,
        join_record: read_join_record(disk),
        objects: location.list_files()?,
        manifest: Manifest {
            format_version: FORMAT_VERSION,
            subdirectory: location.subdirectory.clone(),
            epoch,
            end_height: 1,
            files: BTreeMap::new(),
            // File times come from a coarser clock.
            start_time: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().saturating_sub(1),
            next_verified_name: String::new(),
        },
        trusted_hashes: BTreeMap::new(),
        previous_start_time: 0,
        intact_heights: RangeSet::new(),
        missing_heights: RangeSet::new(),
        damaged_files: Vec::new(),
        summary: CopySummary::default(),
    };
    let generations = list_generations(&writer.objects);
    if generations.is_empty() && !parse_names(&writer.objects).is_empty() {
        return Err(io::Error::other(
            "the location holds an archive, or a backup of release 0.1.0 or 0.2.0, which a new backup \
             would hide from `qcx restore`; use a new location",
        ));
    }
    location.remove_partial_uploads()?;
    let previous = generations.last().map(|&last| Manifest::read(location, last)).transpose()?;
    if let Some(previous) = previous.as_ref().filter(|previous| previous.epoch <= epoch) {
        writer.select_trusted_files(previous, reverified_bytes);
    }
    writer.add_replica_files(disk)?;
    writer.check_completeness(disk)?;
    saved_log.map_or(Ok(()), |log| {
        writer.add_file(SAVED_WAL_FILE_NAME.into(), compute_hash(&log)?, &log)
    })?;
    previous.map_or(Ok(()), |previous| writer.extend_previous(previous, recoveries))?;
    writer.add_replayed_segments(archive)?;
    writer.manifest.write(location, generations.last().map_or(1, |last| last + 1))?;
    writer.remove_superseded(&generations, recoveries)?;
    Ok(writer.summary)
}

/// The bytes that a growing file had when it was opened.
struct FilePrefix {
    file: Box<dyn FileReader>,
    size: u64,
}

impl FileReader for FilePrefix {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.size)
    }

    fn read_range(&self, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        self.file.read_range(offset, size)
    }
}

struct BackupWriter<'a> {
    location: &'a ObjectDirectory,
    join_record: Option<JoinRecord>,
    /// The sizes of the objects that `location` had before this backup.
    objects: BTreeMap<String, u64>,
    manifest: Manifest,
    /// By name: the previous backup's files whose objects this one does not read.
    trusted_hashes: BTreeMap<String, String>,
    previous_start_time: u64,
    /// Of the local segments.
    intact_heights: RangeSet<u64>,
    /// Neither local nor archived.
    missing_heights: RangeSet<u64>,
    /// Those of the manifest whose objects are damaged.
    damaged_files: Vec<FileName>,
    summary: CopySummary,
}

impl BackupWriter<'_> {
    fn select_trusted_files(&mut self, previous: &Manifest, mut reverified_bytes: u64) {
        if previous.start_time <= self.manifest.start_time {
            self.previous_start_time = previous.start_time;
        }
        let first_name = &previous.next_verified_name;
        let files = (previous.files.range::<String, _>(first_name..))
            .chain(previous.files.range::<String, _>(..first_name));
        for (name, hash) in files {
            let is_permanent = FileName::parse(name).is_some_and(|file| file.is_permanent());
            match self.objects.get(&format_object_name(name, hash)).filter(|_| is_permanent) {
                Some(_) if reverified_bytes == 0 => {
                    if self.trusted_hashes.is_empty() {
                        self.manifest.next_verified_name = name.clone();
                    }
                    self.trusted_hashes.insert(name.clone(), hash.clone());
                }
                size => reverified_bytes = reverified_bytes.saturating_sub(*size.unwrap_or(&0)),
            }
        }
    }

    /// Returns false if the file must be read.
    fn add_unchanged_file(&mut self, file: &FileName, reader: &dyn FileReader) -> io::Result<bool> {
        let name = file.to_string();
        let Some(hash) = self.trusted_hashes.get(&name) else { return Ok(false) };
        if reader.get_change_time().is_none_or(|time| time >= self.previous_start_time)
            || self.objects[&format_object_name(&name, hash)] != reader.get_size()?
        {
            self.trusted_hashes.remove(&name);
            return Ok(false);
        }
        if let FileName::SealedSegment { heights } = file {
            self.manifest.end_height = self.manifest.end_height.max(heights.end);
            self.intact_heights.insert(heights.clone());
        }
        self.manifest.files.insert(name, hash.clone());
        Ok(true)
    }

    fn add_replica_files(&mut self, disk: &dyn Disk) -> io::Result<()> {
        // Each phase lists the disk again. So the history reaches at least the copied checkpoints, and
        // a segment that the node seals meanwhile is copied under one of its two names.
        let phases: [fn(&FileName) -> bool; 5] = [
            |file| matches!(file, FileName::Checkpoint { .. }),
            |file| matches!(file, FileName::OpenSegment { .. }),
            |file| matches!(file, FileName::SealedSegment { .. }),
            |file| {
                matches!(
                    file,
                    FileName::IndexRun { .. }
                        | FileName::IndexPartition { .. }
                        | FileName::RetainedCheckpoint { .. }
                )
            },
            |file| {
                matches!(
                    file,
                    FileName::CommitteeChain { .. }
                        | FileName::FinalState
                        | FileName::RetentionHeight { .. }
                )
            },
        ];
        let mut has_committee_file = false;
        for is_in_phase in phases {
            for file in FileName::list_files(disk)?.into_iter().rev().filter(is_in_phase) {
                let is_needed = match file {
                    FileName::IndexRun { .. }
                    | FileName::IndexPartition { .. }
                    | FileName::RetainedCheckpoint { .. } => {
                        file.is_below(self.manifest.end_height)
                    }
                    // The newest one includes the others.
                    FileName::CommitteeChain { .. } => {
                        !std::mem::replace(&mut has_committee_file, true)
                    }
                    _ => true,
                };
                if is_needed {
                    self.add_replica_file(disk, &file)?;
                }
            }
        }
        Ok(())
    }

    fn add_replica_file(&mut self, disk: &dyn Disk, name: &FileName) -> io::Result<()> {
        let file = match disk.open_reader(&name.to_string()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        if self.add_unchanged_file(name, &*file)? {
            return Ok(());
        }
        let file = Arc::new(FilePrefix { size: file.get_size()?, file });
        // The hash precedes the verification, so that later damage fails the upload's check.
        let hash = compute_hash(&*file)?;
        let verification = verify_file(name, file.clone())?;
        // The segment then ends before its damaged record. `check_completeness` requires the joined height.
        if let &FileName::OpenSegment { first_height } = name
            && !verification.is_intact
            && self
                .join_record
                .as_ref()
                .is_some_and(|join| join.open_segment_hashes.contains(&hash))
        {
            let mut segment = RecordReader::new(file, first_height..first_height)?;
            segment.continue_scan()?;
            return self.add_intact_records(&segment);
        }
        self.manifest.end_height = self.manifest.end_height.max(verification.end_height);
        match name {
            _ if verification.is_intact => {}
            // Another segment may hold the repair.
            FileName::SealedSegment { heights } => {
                return self.add_intact_records(&RecordReader::new(file, heights.clone())?);
            }
            _ if name.is_derived() => return Ok(()),
            _ => return Err(describe_incomplete_source(format!("the node's {name} is damaged"))),
        }
        self.intact_heights.extend(verification.intact_heights);
        if file.size == 0 { Ok(()) } else { self.add_file(name.to_string(), hash, &*file) }
    }

    /// Adds one segment for each range of intact records, so that no backup holds a damaged file.
    fn add_intact_records(&mut self, segment: &RecordReader) -> io::Result<()> {
        let copies = MemoryDisk::new();
        copy_prefix(&copies, segment, u64::MAX)?;
        FileName::list_files(&copies)?
            .iter()
            .try_for_each(|name| self.add_replica_file(&copies, name))
    }

    fn add_file(&mut self, name: String, hash: String, file: &dyn FileReader) -> io::Result<()> {
        if !self.has_intact_object(&name, &hash)? {
            let (object_name, size) = (format_object_name(&name, &hash), file.get_size()?);
            self.location.upload_file(&object_name, file, |_| Ok(()))?;
            if compute_hash(&self.location.open_reader(&object_name, size))? != hash {
                return Err(create_data_error(format!("the copy of {name} differs from the file")));
            }
            self.summary.count_file(size);
        }
        self.manifest.files.insert(name, hash);
        Ok(())
    }

    fn has_intact_object(&self, name: &str, hash: &str) -> io::Result<bool> {
        let object_name = format_object_name(name, hash);
        let Some(&size) = self.objects.get(&object_name) else { return Ok(false) };
        if self.trusted_hashes.get(name).is_some_and(|trusted| trusted == hash) {
            return Ok(true);
        }
        match compute_hash(&self.location.open_reader(&object_name, size)) {
            Err(error) if is_data_loss(&error) => Ok(false),
            actual => Ok(actual? == hash),
        }
    }

    /// Accepts only a gap that no peer can fill and that no replay needs.
    fn check_completeness(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let mut heights = list_archived_heights(disk)?;
        heights.extend(self.intact_heights.clone());
        let replay_height =
            self.manifest.files.keys().rev().find_map(|name| match FileName::parse(name) {
                Some(FileName::Checkpoint { height, .. }) => Some(height),
                _ => None,
            });
        let joined_end_height =
            self.join_record.as_ref().map_or(0, |join| join.height.saturating_add(1));
        let expected_heights = qcx_storage::retention::read_retention_height(disk)?
            ..self.manifest.end_height.max(joined_end_height);
        self.missing_heights = heights.gaps(&expected_heights).collect();
        self.summary.missing_batch_count =
            self.missing_heights.iter().map(|gap| gap.end - gap.start).sum();
        let permanent_gaps = match self.join_record.is_some() {
            true => Vec::from_iter(self.missing_heights.clone()),
            false => list_marked_gaps(disk)?,
        };
        // A replay starts above the checkpoint, and needs only some batch as the chain's tip.
        let replay_start =
            replay_height.map_or(0, |height| (height + 1).min(expected_heights.end - 1));
        heights.extend(permanent_gaps.into_iter().filter(|gap| gap.end <= replay_start));
        heights.gaps(&expected_heights).next().map_or(Ok(()), |gap| {
            let cause = format!("the node's batch at height {} is missing or corrupt", gap.start);
            Err(describe_incomplete_source(cause))
        })
    }

    /// Makes the backup restorable without the archive. The node may have archived the batches above
    /// the backup's checkpoint while that was copied.
    fn add_replayed_segments(&mut self, archive: Option<&ObjectDirectory>) -> io::Result<()> {
        let mut files =
            Vec::from_iter(self.manifest.files.keys().filter_map(|name| FileName::parse(name)));
        files.retain(|file| !self.damaged_files.contains(file));
        let checkpoint_heights = files.iter().filter_map(|file| match *file {
            FileName::Checkpoint { height, .. } | FileName::RetainedCheckpoint { height, .. } => {
                Some(height)
            }
            _ => None,
        });
        let (checkpoint_height, end_height) = (checkpoint_heights.max(), self.manifest.end_height);
        let replayed_heights = (checkpoint_height.unwrap_or(0) + 1).min(end_height)..end_height;
        self.intact_heights.extend(FileName::collect_segment_heights(&files));
        let gaps = RangeSet::from_iter(self.intact_heights.gaps(&replayed_heights));
        if let Some(archive) = archive.filter(|_| checkpoint_height.is_some() && !gaps.is_empty()) {
            let disk = ArchivedDisk::open_read_only(Arc::new(MemoryDisk::new()), archive.clone())?;
            for file in FileName::list_files(&disk)? {
                if matches!(&file, FileName::SealedSegment { heights } if gaps.overlaps(heights)) {
                    self.add_replica_file(&disk, &file)?;
                }
            }
        }
        self.intact_heights.gaps(&replayed_heights).next().map_or(Ok(()), |gap| {
            let cause = format!(
                "no intact checkpoint follows the batch at height {}, which the backup lacks",
                gap.start
            );
            Err(describe_incomplete_source(cause))
        })
    }

    fn holds_missing_batch(&self, file: &FileName, object_name: &str) -> io::Result<bool> {
        let size = self.objects.get(object_name).filter(|_| !self.missing_heights.is_empty());
        let Some(&size) = size else { return Ok(false) };
        let verification =
            verify_file(file, Arc::new(self.location.open_reader(object_name, size)))?;
        Ok(verification.intact_heights.intersection(&self.missing_heights).next().is_some())
    }

    /// Requires every batch of the previous backup that no recovery has abandoned.
    fn check_end_height(
        &self,
        previous_end_height: u64,
        previous_epoch: u64,
        recoveries: &Recoveries,
    ) -> io::Result<()> {
        let limit = find_abandoned_height(recoveries, previous_epoch).unwrap_or(u64::MAX);
        let cause = if previous_epoch > self.manifest.epoch {
            format!("is of epoch {previous_epoch}, which this node has not reached")
        } else if previous_end_height.min(limit) > self.manifest.end_height {
            let [previous, own] =
                [previous_end_height, self.manifest.end_height].map(|end| end - 1);
            format!("reaches height {previous}, and this node only height {own}")
        } else {
            return Ok(());
        };
        Err(io::Error::other(format!(
            "the previous backup {cause}; bring the node up to date, or use another location"
        )))
    }

    /// Keeps the files of the current chain that the node no longer has.
    fn extend_previous(&mut self, previous: Manifest, recoveries: &Recoveries) -> io::Result<()> {
        self.check_end_height(previous.end_height, previous.epoch, recoveries)?;
        let limit = find_abandoned_height(recoveries, previous.epoch);
        let has_checkpoint = (self.manifest.files.keys())
            .any(|name| matches!(FileName::parse(name), Some(FileName::Checkpoint { .. })));
        for (name, hash) in previous.files {
            let file = FileName::parse(&name);
            // A damaged segment still has its other batches, and a restore skips a damaged checkpoint.
            let is_irreplaceable = matches!(
                file,
                Some(FileName::SealedSegment { .. } | FileName::RetainedCheckpoint { .. })
            );
            let is_needed = match file {
                None | Some(FileName::FinalState) => limit.is_none(),
                Some(file) if limit.is_some_and(|limit| !file.is_below(limit)) => false,
                Some(FileName::Checkpoint { .. }) => !has_checkpoint,
                Some(FileName::SealedSegment { heights }) => {
                    self.intact_heights.gaps(&heights).next().is_some()
                }
                Some(file) => {
                    file.is_permanent()
                        || self.holds_missing_batch(&file, &format_object_name(&name, &hash))?
                }
            };
            if !is_needed || self.manifest.files.contains_key(&name) {
                continue;
            }
            let is_intact = self.has_intact_object(&name, &hash)?;
            self.damaged_files.extend(FileName::parse(&name).filter(|_| !is_intact));
            self.summary.damaged_file_count += u64::from(!is_intact && is_irreplaceable);
            if is_intact
                || (is_irreplaceable
                    && self.objects.contains_key(&format_object_name(&name, &hash)))
            {
                self.manifest.files.insert(name, hash);
            }
        }
        Ok(())
    }

    /// The last backup of an abandoned chain stays: it may be the only record of the lost receipts.
    fn remove_superseded(&self, generations: &[u64], recoveries: &Recoveries) -> io::Result<()> {
        let mut listed_names = BTreeSet::from_iter(self.manifest.list_object_names());
        for &generation in generations {
            let manifest = Manifest::read(self.location, generation)?;
            let epochs = manifest.epoch + 1..=self.manifest.epoch;
            if !recoveries.keys().any(|epoch| epochs.contains(epoch)) {
                self.location.remove_file(&format_manifest_name(generation))?;
            } else {
                listed_names.extend(manifest.list_object_names());
            }
        }
        (self.objects.keys())
            .filter(|name| is_object_name(name) && !listed_names.contains(*name))
            .try_for_each(|name| self.location.remove_file(name))
    }
}

fn describe_incomplete_source(cause: String) -> io::Error {
    create_data_error(format!(
        "{cause}; the previous backup is unchanged. Repeat the backup once the running node has \
         fetched the data from its peers. If none has it, run `qcx salvage` and \
         `qcx disaster-recovery join` first"
    ))
}
