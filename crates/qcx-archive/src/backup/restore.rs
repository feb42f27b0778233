//! Fills an empty directory from the newest backup, and from the archive above it.

use super::manifest::*;
use super::{CopySummary, Recoveries, create_data_error};
use crate::ObjectDirectory;
use crate::catalog::{list_archived_files, parse_names};
use crate::object_directory::read_parts;
use crate::recoveries::read_last_record;
use bytes::Bytes;
use qcx_storage::RecordReader;
use qcx_storage::disk::{Disk, FileReader, PageBuffer};
use qcx_storage::names::FileName;
use qcx_storage::retention::{read_retention_height, remove_retention_height};
use qcx_storage::truncation::{copy_prefix, truncate_history};
use qcx_storage::verification::verify_file;
use qcx_storage::wal::SAVED_WAL_FILE_NAME;
use rangemap::RangeSet;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

/// The newest complete backup of a location.
pub struct Backup {
    location: ObjectDirectory,
    objects: BTreeMap<String, u64>,
    /// Releases 0.1.0 and 0.2.0 wrote none, and stored each file under its own name.
    manifest: Option<Manifest>,
    /// The epoch that the backup's chain had reached.
    chain_epoch: u64,
}

impl Backup {
    /// Returns `None` if `location` holds no complete backup.
    pub fn open(location: ObjectDirectory) -> io::Result<Option<Self>> {
        let objects = location.list_files()?;
        let generation = list_generations(&objects).pop();
        let manifest = generation.map(|number| Manifest::read(&location, number)).transpose()?;
        let mut backup = Self { location, objects, manifest, chain_epoch: 0 };
        backup.chain_epoch = backup
            .manifest
            .as_ref()
            .map_or(backup.get_committee_epoch(), |manifest| manifest.epoch);
        Ok((backup.manifest.is_some() || !backup.list_files().is_empty()).then_some(backup))
    }

    /// The location can be the replica's archive, in which `ArchiveRecoveries` replaces objects.
    pub fn refresh_objects(&mut self) -> io::Result<()> {
        if self.manifest.is_none() {
            self.objects = self.location.list_files()?;
        }
        Ok(())
    }

    /// Returns the latest epoch that the backup's replica knew.
    pub fn get_committee_epoch(&self) -> u64 {
        let files = self.list_files().into_iter().filter_map(|(name, _)| FileName::parse(name));
        FileName::find_committee_epoch(&Vec::from_iter(files))
    }

    /// A backup without a manifest can have files from before and after one of `recoveries`, so only
    /// its batches show its chain. Fails if it has batches of both chains, unless `end_height` omits them.
    pub fn identify_chain(
        &mut self,
        recoveries: &Recoveries,
        end_height: Option<u64>,
        read_epoch: impl Fn(&[u8]) -> io::Result<u64>,
    ) -> io::Result<()> {
        if self.manifest.is_some() || recoveries.is_empty() {
            return Ok(());
        }
        let mut last_batches = Vec::new();
        for file in parse_names(&self.objects) {
            if let Some((height, record)) = self.read_last_record(&file)? {
                last_batches.push((read_epoch(&record)?, height));
            }
        }
        self.chain_epoch = last_batches.iter().map(|&(epoch, _)| epoch).max().unwrap_or(0);
        let limit = self.find_limit(recoveries, end_height);
        let abandoned_heights = last_batches.into_iter().filter_map(|(epoch, last_height)| {
            find_abandoned_height(recoveries, epoch).filter(|&height| height <= last_height)
        });
        match abandoned_heights.min() {
            Some(height) if height < limit => Err(create_data_error(format!(
                "the backup has two chains from height {height} on, from before and after a disaster \
                 recovery; use another backup, or --group and --below-height {height}"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the last intact record of a segment, with its height.
    fn read_last_record(&self, file: &FileName) -> io::Result<Option<(u64, Bytes)>> {
        let name = file.to_string();
        let object = Arc::new(self.location.open_reader(&name, self.objects[&name]));
        let reader = match *file {
            FileName::SealedSegment { ref heights } => RecordReader::new(object, heights.clone())?,
            FileName::OpenSegment { first_height } => {
                let mut reader = RecordReader::new(object, first_height..first_height)?;
                reader.continue_scan()?;
                reader
            }
            _ => return Ok(None),
        };
        read_last_record(&reader)
    }

    /// Returns the first height that a restore does not take from the backup.
    fn find_limit(&self, recoveries: &Recoveries, end_height: Option<u64>) -> u64 {
        let abandoned_height = find_abandoned_height(recoveries, self.chain_epoch);
        end_height.into_iter().chain(abandoned_height).min().unwrap_or(u64::MAX).max(1)
    }

    /// Returns each file's name and hash.
    fn list_files(&self) -> Vec<(&String, Option<&String>)> {
        match &self.manifest {
            Some(manifest) => {
                manifest.files.iter().map(|(name, hash)| (name, Some(hash))).collect()
            }
            None => (self.objects.keys())
                .filter(|name| is_replica_file(name))
                .map(|name| (name, None))
                .collect(),
        }
    }

    /// Writes the heights below `end_height` that `recoveries` have not abandoned. `disk` must hold
    /// no file of a replica, and is unusable after an error. On success, it has a checkpoint or the
    /// first batch, and all later history, so a replay does not need `archive`, which must hold no
    /// abandoned batch. A damaged earlier batch becomes a gap.
    pub fn restore_files(
        &self,
        disk: &dyn Disk,
        archive: Option<&ObjectDirectory>,
        recoveries: &Recoveries,
        end_height: Option<u64>,
    ) -> io::Result<CopySummary> {
        let missing_height = match self.try_restore(disk, archive, recoveries, end_height)? {
            Attempt::Complete(summary) => return Ok(summary),
            Attempt::MissingBatch(height) => height,
        };
        // A lower limit can omit a checkpoint, and then needs older batches, so only a trial proves it.
        let mut limit = missing_height;
        while limit > 1 {
            let mut names = disk.list_files()?.into_iter().filter(|name| is_replica_file(name));
            names.try_for_each(|name| disk.remove_file(&name))?;
            match self.try_restore(disk, archive, recoveries, Some(limit))? {
                Attempt::Complete(_) => break,
                Attempt::MissingBatch(height) => limit = height.min(limit - 1),
            }
        }
        let remedy = match limit {
            ..=1 => "No earlier height can be restored".to_owned(),
            _ => format!(
                "To restore only the earlier batches, use --group and pass --below-height {limit}"
            ),
        };
        Err(create_data_error(format!(
            "the batch at height {missing_height} is missing or corrupt in the backup and the archive, \
             and no intact checkpoint follows it. Use another backup, or take one of the node's \
             former directory. {remedy}"
        )))
    }

    fn try_restore(
        &self,
        disk: &dyn Disk,
        archive: Option<&ObjectDirectory>,
        recoveries: &Recoveries,
        end_height: Option<u64>,
    ) -> io::Result<Attempt> {
        let mut restore = Restore {
            disk,
            limit: self.find_limit(recoveries, end_height),
            intact_heights: RangeSet::new(),
            segment_heights: RangeSet::new(),
            end_height: self.manifest.as_ref().map_or(1, |manifest| manifest.end_height),
            summary: CopySummary::default(),
        };
        // A backup can hold more of the archived files than the local disk has space for.
        let archived_sizes = archive.map(list_archived_files).transpose()?.unwrap_or_default();
        let mut omitted_files = Vec::new();
        for (name, hash) in self.list_files() {
            let object_name = hash.map_or(name.clone(), |hash| format_object_name(name, hash));
            let size = self.objects.get(&object_name).copied().unwrap_or(0);
            if !restore.is_selected(name) {
                continue;
            }
            let object = Arc::new(self.location.open_reader(&object_name, size));
            if let Some((archive, &archived_size)) = archive.zip(archived_sizes.get(name))
                && let Some(file) = FileName::parse(name)
                && (size == archived_size || !verify_file(&file, object.clone())?.is_intact)
                && verify_file(&file, Arc::new(archive.open_reader(name, archived_size)))?.is_intact
            {
                omitted_files.push(file);
                continue;
            }
            restore.copy_file(name, &*object, hash)?;
        }
        // The approval may be in the abandoned part.
        if self.find_limit(recoveries, None) < self.manifest.as_ref().map_or(0, |it| it.end_height)
        {
            remove_retention_height(disk)?;
        }
        // The archive holds only the current chain, which may continue above an abandoned height.
        restore.truncate_files()?;
        restore.limit = end_height.unwrap_or(u64::MAX).max(1);
        let archived_heights = match archive {
            Some(archive) => Some(restore.add_archived_files(archive, &archived_sizes)?),
            None => restore.add_replay_start(None).map(|()| None)?,
        };
        let missing_height = restore
            .find_missing_height(archived_heights, self.manifest.is_some())?
            .or((end_height > Some(restore.end_height)).then_some(restore.end_height));
        if let Some(height) = missing_height {
            return Ok(Attempt::MissingBatch(height));
        }
        restore.truncate_files()?;
        // A backup without a manifest can have index runs that are newer than its history.
        for file in FileName::list_files(disk)? {
            if file.is_derived() && !file.is_below(restore.end_height) {
                disk.remove_file(&file.to_string())?;
            }
        }
        restore.intact_heights.extend(FileName::collect_segment_heights(&omitted_files));
        restore.segment_heights.remove(0..read_retention_height(disk)?);
        let gaps =
            restore.segment_heights.iter().flat_map(|heights| restore.intact_heights.gaps(heights));
        restore.summary.missing_batch_count = gaps.map(|gap| gap.end - gap.start).sum();
        Ok(Attempt::Complete(restore.summary))
    }
}

enum Attempt {
    Complete(CopySummary),
    MissingBatch(u64),
}

fn is_replica_file(name: &str) -> bool {
    FileName::parse(name).is_some() || name == SAVED_WAL_FILE_NAME
}

struct Restore<'a> {
    disk: &'a dyn Disk,
    /// The first height to omit.
    limit: u64,
    intact_heights: RangeSet<u64>,
    /// The heights of the copied sealed segments, intact or not.
    segment_heights: RangeSet<u64>,
    /// The height after the last one that a file or the manifest names.
    end_height: u64,
    summary: CopySummary,
}

impl Restore<'_> {
    fn is_selected(&self, name: &str) -> bool {
        match FileName::parse(name) {
            None => self.limit == u64::MAX,
            // Without a batch, the shard's move may be lost too.
            Some(FileName::FinalState) => self.limit > 1,
            Some(file) => file
                .get_first_batch_height()
                .map_or(file.is_below(self.limit), |height| height < self.limit),
        }
    }

    /// Removes the copied batches from `limit` on.
    fn truncate_files(&mut self) -> io::Result<()> {
        if self.limit < self.end_height {
            truncate_history(self.disk, self.limit, |name| self.disk.remove_file(name))?;
            self.intact_heights.remove(self.limit..u64::MAX);
            self.segment_heights.remove(self.limit..u64::MAX);
            self.end_height = self.limit;
        }
        Ok(())
    }

    /// Returns the hash of `source`.
    fn write_file(&self, name: &str, source: &dyn FileReader) -> io::Result<String> {
        self.disk.remove_file(name)?;
        let (mut file, mut buffer) = (self.disk.open_writer(name)?, PageBuffer::default());
        let mut hasher = blake3::Hasher::new();
        for part in read_parts(source)? {
            let (offset, part) = (hasher.count(), part?);
            hasher.update(&part);
            buffer.clear();
            buffer.append_bytes(&part);
            buffer.pad_to_page();
            file.write_pages(offset, &buffer)?;
        }
        file.sync_data()?;
        Ok(hasher.finalize().to_string())
    }

    /// Omits a damaged file that can be derived from history, and a sealed segment's damaged records.
    fn copy_file(
        &mut self,
        name: &str,
        source: &dyn FileReader,
        expected_hash: Option<&String>,
    ) -> io::Result<()> {
        let hash = self.write_file(name, source)?;
        let mut is_intact = expected_hash.is_none_or(|expected| *expected == hash);
        let file = FileName::parse(name);
        if let Some(file) = &file {
            let verification = verify_file(file, self.disk.open_reader(name)?.into())?;
            self.end_height = self.end_height.max(verification.end_height);
            self.intact_heights.extend(verification.intact_heights);
            if let FileName::SealedSegment { heights } = file {
                self.segment_heights.insert(heights.clone());
                if !verification.is_intact {
                    let segment = RecordReader::open(self.disk, name, heights.clone())?;
                    copy_prefix(self.disk, &segment, u64::MAX)?;
                    self.disk.remove_file(name)?;
                }
            }
            is_intact &= verification.is_intact;
        }
        match file {
            _ if is_intact => {}
            // It fails the restore if it leaves a gap that the replay needs.
            Some(file) if file.get_first_batch_height().is_some() => {}
            Some(file) if file.is_derived() => return self.disk.remove_file(name),
            _ => {
                let message =
                    format!("the backup's {name} is missing or damaged; use another backup");
                return Err(create_data_error(message));
            }
        }
        self.summary.count_file(source.get_size()?);
        Ok(())
    }

    /// Adds the archived batches that follow the backup, and what a replay needs up to the last
    /// height. Returns the heights below the replay that are archived or follow the backup.
    fn add_archived_files(
        &mut self,
        archive: &ObjectDirectory,
        sizes: &BTreeMap<String, u64>,
    ) -> io::Result<RangeSet<u64>> {
        let files = parse_names(sizes);
        let open_file = |name: String| archive.open_reader(&name, sizes[&name]);
        let mut heights = FileName::collect_segment_heights(&files);
        let gap_start = heights.get(&self.end_height).map_or(self.end_height, |next| next.end);
        // Above a gap, a replay can start only at a retained checkpoint.
        let replayable_ends = files.iter().filter_map(|file| match file {
            FileName::RetainedCheckpoint { height, .. } if *height < self.limit => {
                heights.get(height).map(|range| range.end)
            }
            _ => None,
        });
        self.end_height = replayable_ends.fold(gap_start, u64::max);
        let end_height = self.end_height.min(self.limit);
        self.add_replay_start(Some((archive, sizes)))?;

        let replay_height = self.find_replay_height()?;
        for file in &files {
            let FileName::SealedSegment { heights } = file else { continue };
            let needed = heights.start.max(replay_height)..heights.end.min(end_height);
            if !needed.is_empty() && self.intact_heights.gaps(&needed).next().is_some() {
                self.copy_file(&file.to_string(), &open_file(file.to_string()), None)?;
            }
        }
        heights.insert(gap_start..u64::MAX);
        heights.remove(replay_height..u64::MAX);
        Ok(heights)
    }

    /// Makes a checkpoint of the newest intact retained one, local or archived, unless the disk has a
    /// newer checkpoint.
    fn add_replay_start(
        &mut self,
        archive: Option<(&ObjectDirectory, &BTreeMap<String, u64>)>,
    ) -> io::Result<()> {
        let archived_files = archive.map(|(_, sizes)| parse_names(sizes)).unwrap_or_default();
        let local_files = FileName::list_files(self.disk)?;
        let mut files = Vec::from_iter(archived_files.iter().chain(&local_files));
        files.retain(|file| file.is_below(self.end_height.min(self.limit)));
        files.sort_by_key(|file| file.get_end_height());
        for file in files.into_iter().rev() {
            let FileName::RetainedCheckpoint { height, record_count } = *file else { continue };
            if FileName::list_checkpoint_heights(self.disk)?.pop() >= Some(height) {
                break;
            }
            let name = file.to_string();
            let source = match archive.filter(|_| !local_files.contains(file)) {
                Some((archive, sizes)) => Box::new(archive.open_reader(&name, sizes[&name])),
                None => self.disk.open_reader(&name)?,
            };
            let name = FileName::Checkpoint { height, record_count }.to_string();
            self.copy_file(&name, &*source, None)?;
        }
        Ok(())
    }

    fn find_replay_height(&self) -> io::Result<u64> {
        Ok(FileName::list_checkpoint_heights(self.disk)?.pop().unwrap_or(1))
    }

    /// Only the batches of the replay are required. Without a manifest, only a gap between the
    /// segments' names shows that a backup was interrupted.
    fn find_missing_height(
        &self,
        archived_heights: Option<RangeSet<u64>>,
        has_manifest: bool,
    ) -> io::Result<Option<u64>> {
        let end_height = self.end_height.min(self.limit);
        // The checkpoint's own batch is needed only as the chain's tip.
        let checkpoint_height = FileName::list_checkpoint_heights(self.disk)?.pop().unwrap_or(0);
        let replay_start = (checkpoint_height + 1).min((end_height - 1).max(1));
        let mut present = &self.segment_heights | &self.intact_heights;
        present.extend(archived_heights.iter().flat_map(RangeSet::iter).cloned());
        let first_height = match archived_heights {
            _ if has_manifest => replay_start,
            Some(_) => present.first().map_or(1, |oldest| oldest.start),
            None => 1,
        };
        present.remove(replay_start..u64::MAX);
        present.extend(self.intact_heights.clone());
        let required = first_height.min(replay_start)..end_height;
        Ok(present.gaps(&required).next().map(|gap| gap.start))
    }
}
