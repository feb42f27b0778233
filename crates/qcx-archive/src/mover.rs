//! The thread that moves the oldest permanent files from the local disk to the archive.

use crate::backup::compute_hash;
use crate::catalog::{Catalog, list_archived_files};
use crate::read_cache::ReadCache;
use crate::scrub::ArchiveScrub;
use crate::{ArchiveConfig, ArchiveRecoveries, ObjectDirectory};
use qcx_storage::disk::FileReader;
use qcx_storage::names::FileName;
use qcx_storage::verification::verify_file;
use qcx_storage::{Disk, RecordReader, is_data_loss};
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

const SCAN_INTERVAL: Duration = Duration::from_secs(5);
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(3600);
/// A listing takes at most about this fraction of the thread's time, since no upload runs meanwhile.
const MIN_IDLE_RATIO: u32 = 200;

pub struct Mover {
    pub local: Arc<dyn Disk>,
    pub archive: ObjectDirectory,
    pub catalog: Arc<Catalog>,
    pub cache: Arc<ReadCache>,
    pub config: ArchiveConfig,
    pub recoveries: ArchiveRecoveries,
    pub report_failure: Box<dyn Fn() + Send>,
    /// These files stay local, so that they never replace an intact copy.
    pub damaged_names: BTreeSet<String>,
    /// Until then, an empty directory archive may be an unmounted volume, and receives no upload.
    pub mount_deadline: Option<Instant>,
    /// Enforces `ArchiveConfig::upload_bytes_per_second`.
    pub next_part_at: Instant,
}

impl Mover {
    pub fn run_until_stopped(mut self) {
        let mut verify_at = Instant::now();
        if self.catalog.verify_sample(&self.archive) {
            self.catalog.accept_markers();
        }
        let mut scrub = ArchiveScrub::new(&self.catalog);
        for scan_index in 0.. {
            if (scan_index > 0 && scrub.has_lost_segment(&self.catalog, &self.archive))
                || self.catalog.has_returned_file(&self.archive, scan_index)
            {
                verify_at = Instant::now();
            }
            let result = (self.verify_archive(&mut verify_at))
                .and_then(|()| self.move_files())
                .and_then(|()| self.scrub_segment(&mut scrub));
            match result {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    tracing::warn!(%error, "cannot archive history; it stays on the local disk");
                    (self.report_failure)();
                }
                _ => {}
            }
            if self.archive.wait_until(Instant::now() + SCAN_INTERVAL).is_err() {
                return;
            }
        }
    }

    fn verify_archive(&mut self, due_at: &mut Instant) -> io::Result<()> {
        if self.cache.is_listing_due.swap(false, Ordering::Relaxed) {
            *due_at = Instant::now();
            self.set_mount_deadline();
        }
        if Instant::now() >= *due_at {
            let started_at = Instant::now();
            self.recoveries.check_volume(&self.local, &self.archive)?;
            if self.catalog.verify_files(&self.archive)? {
                self.set_mount_deadline();
            }
            self.archive.remove_partial_uploads()?;
            *due_at =
                Instant::now() + VERIFICATION_INTERVAL.max(started_at.elapsed() * MIN_IDLE_RATIO);
        }
        Ok(())
    }

    fn set_mount_deadline(&mut self) {
        self.mount_deadline =
            self.archive.is_local_directory().then(|| Instant::now() + VERIFICATION_INTERVAL);
    }

    fn move_files(&mut self) -> io::Result<()> {
        if self.mount_deadline.is_some_and(|deadline| Instant::now() < deadline)
            && self.catalog.get_last_name().is_none()
        {
            return Err(io::Error::other(
                "the archive has become empty; mount its volume, or restart the node",
            ));
        }
        for file in self.select_files()? {
            if self.copy_file(&file)? {
                self.local.remove_file(&file.to_string())?;
            }
        }
        for file in self.select_requested_files()? {
            self.copy_file(&file)?;
        }
        self.catalog.compact_markers()
    }

    fn scrub_segment(&mut self, scrub: &mut ArchiveScrub) -> io::Result<()> {
        let damaged_file = scrub.read_segment(&self.catalog, &self.archive, &*self.local)?;
        damaged_file.map_or(Ok(()), |file| self.copy_file(&file).map(drop))
    }

    /// Returns false if the local file is damaged. Otherwise the archive has it on return.
    fn copy_file(&mut self, file: &FileName) -> io::Result<bool> {
        let name = file.to_string();
        let reader: Arc<dyn FileReader> = self.local.open_reader(&name)?.into();
        if !verify_file(file, reader.clone())?.is_intact {
            tracing::warn!(name, "a damaged file is not archived");
            self.damaged_names.insert(name);
            return Ok(false);
        }
        // Readers know the archived file's size, and a copy can have another padding.
        if self.is_archived(file, &reader)? {
            return Ok(true);
        }
        self.catalog.check_upload_target(&self.archive, &name).inspect_err(|error| {
            // An archive with other files is no empty mount point, so it has lost its newest file.
            if error.kind() == io::ErrorKind::NotFound
                && list_archived_files(&self.archive).is_ok_and(|files| !files.is_empty())
            {
                self.cache.is_listing_due.store(true, Ordering::Relaxed);
            }
        })?;
        self.recoveries.prepare_upload(&self.local, &self.archive)?;
        self.archive.upload_file(&name, &*reader, |part_size| {
            self.archive.wait_until(self.next_part_at)?;
            let seconds = part_size as f64 / self.config.upload_bytes_per_second.get() as f64;
            self.next_part_at = Instant::now() + Duration::from_secs_f64(seconds);
            Ok(())
        })?;
        self.catalog.insert_file(name, reader.get_size()?).map(|()| true)
    }

    /// Whether the archive has an intact file of this name with the records of `local_file`.
    fn is_archived(&self, file: &FileName, local_file: &Arc<dyn FileReader>) -> io::Result<bool> {
        let name = file.to_string();
        let (FileName::SealedSegment { heights }, Some(size)) =
            (file, self.catalog.get_size(&name))
        else {
            return Ok(false);
        };
        let compare_records = || {
            let archived_file = Arc::new(self.archive.open_reader(&name, size));
            // A hash needs one request for each part, instead of one for each record.
            if size == local_file.get_size()?
                && compute_hash(&*archived_file)? == compute_hash(&**local_file)?
            {
                return Ok(true);
            }
            let local = RecordReader::new(local_file.clone(), heights.clone())?;
            let archived = RecordReader::new(archived_file, heights.clone())?;
            heights.clone().try_fold(true, |is_equal, height| {
                Ok(is_equal && local.read_record(height)? == archived.read_record(height)?)
            })
        };
        match compare_records() {
            Err(error) if is_data_loss(&error) => Ok(false),
            result => result,
        }
    }

    /// Returns the files of `Disk::request_archive_copy` that the archive lacks, oldest first.
    fn select_requested_files(&self) -> io::Result<Vec<FileName>> {
        let copy_height = self.catalog.copy_height.load(Ordering::Relaxed);
        if copy_height == 0 {
            return Ok(Vec::new());
        }
        let mut files = FileName::list_files(&*self.local)?;
        files.retain(|file| {
            let name = file.to_string();
            let is_missing = || self.catalog.get_size(&name).is_none();
            !self.damaged_names.contains(&name)
                && match file {
                    // `get_size` omits the files of an unopened listing.
                    FileName::SealedSegment { heights } => {
                        heights.start <= copy_height
                            && is_missing()
                            && (self.catalog.find_segment(heights.start))
                                .is_none_or(|(archived, _)| archived != *heights)
                    }
                    FileName::RetainedCheckpoint { height, .. } => {
                        *height <= copy_height && is_missing()
                    }
                    _ => false,
                }
        });
        Ok(files)
    }

    /// Returns the files beyond `retained_local_bytes` that no restart replays, oldest first.
    fn select_files(&self) -> io::Result<Vec<FileName>> {
        let checkpoint_heights = FileName::list_checkpoint_heights(&*self.local)?;
        let replay_height = checkpoint_heights.first().copied().unwrap_or(0);
        let (mut selected, mut newer_bytes) = (Vec::new(), 0);
        let files = FileName::list_files(&*self.local)?;
        let (heights, page_count) =
            (self.catalog.list_index_heights(), self.config.final_index_page_count);
        let settled_runs = qcx_storage::index::list_settled_runs(&files, &heights, page_count);
        for file in files.iter().rev() {
            let is_settled =
                !matches!(file, FileName::IndexRun { .. }) || settled_runs.contains(file);
            let Some(end_height) = file.get_end_height().filter(|_| is_settled) else {
                continue;
            };
            let name = file.to_string();
            newer_bytes += self.local.open_reader(&name)?.get_size()?;
            if newer_bytes > self.config.retained_local_bytes
                && end_height <= replay_height
                && !self.damaged_names.contains(&name)
            {
                selected.push(file.clone());
            }
        }
        selected.reverse();
        Ok(selected)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StorageLocation;
    use qcx_storage::{HistoryStore, MemoryDisk};

    fn create_mover(local: Arc<MemoryDisk>, directory: &std::path::Path) -> Mover {
        let location = StorageLocation::Directory(directory.into());
        let archive = ObjectDirectory::open(&location, "group").unwrap();
        let upload_bytes_per_second = std::num::NonZeroU64::MAX;
        Mover {
            local: local.clone(),
            catalog: Arc::new(Catalog::read_markers(local.clone()).unwrap()),
            cache: Arc::new(ReadCache::new(archive.clone(), false)),
            archive,
            config: ArchiveConfig {
                final_index_page_count: None,
                location,
                retained_local_bytes: 0,
                upload_bytes_per_second,
            },
            recoveries: ArchiveRecoveries::default(),
            report_failure: Box::new(|| {}),
            damaged_names: BTreeSet::new(),
            mount_deadline: None,
            next_part_at: Instant::now(),
        }
    }

    #[test]
    fn small_index_files_are_archived_once_no_merge_can_replace_them() {
        const FINAL: u64 = u32::MAX as u64;
        // A page count of 0 stands for a gap.
        for (page_counts, expected_count) in [
            (vec![FINAL, 1, FINAL], 3),
            (vec![1, 1, FINAL, 1], 3),
            (vec![FINAL, 1, 0, 1, FINAL], 2),
            ([&[FINAL][..], &[1; 15], &[FINAL]].concat(), 17),
            ([&[FINAL][..], &[1; 16], &[FINAL]].concat(), 2),
        ] {
            let (local, directory) = (Arc::new(MemoryDisk::new()), tempfile::tempdir().unwrap());
            let runs = (1..).zip(&page_counts).filter(|&(_, &page_count)| page_count > 0);
            let files = runs.map(|(height, &page_count)| FileName::IndexRun {
                heights: height..height + 1,
                page_count,
            });
            for file in files.chain([FileName::Checkpoint { height: 99, record_count: 1 }]) {
                local.replace_file(&file.to_string(), vec![0]);
            }
            let mover = create_mover(local.clone(), directory.path());
            let selected = mover.select_files().unwrap();
            assert_eq!(selected.len(), expected_count, "{page_counts:?}");
            let name = selected[0].to_string();
            mover.catalog.insert_file(name.clone(), 1).unwrap();
            local.remove_file(&name).unwrap();
            assert_eq!(mover.select_files().unwrap(), selected[1..]);
        }
    }

    #[test]
    fn requested_files_are_copied_once_stay_local_and_repair_their_copies() {
        let (local, directory) = (Arc::new(MemoryDisk::new()), tempfile::tempdir().unwrap());
        let mut history = HistoryStore::open(local.clone(), 1).unwrap();
        (1..600).for_each(|height| history.append_record(height, b"record").unwrap());
        let mut checkpoints = qcx_storage::CheckpointStore::open(local.clone()).unwrap();
        for height in [1, 2, 3] {
            let mut writer = checkpoints.create_checkpoint().unwrap();
            writer.append_record(b"state").unwrap();
            checkpoints.publish_checkpoint(writer, height).unwrap();
            if height == 1 {
                checkpoints.retain_checkpoint(height).unwrap();
            }
        }
        let (local_names, archived_path) =
            (local.list_files().unwrap(), directory.path().join("group"));
        let start_mover = || {
            let mut mover = create_mover(local.clone(), directory.path());
            mover.config.retained_local_bytes = u64::MAX;
            assert_eq!(mover.select_requested_files().unwrap(), []);
            mover.catalog.copy_height.store(550, Ordering::Relaxed);
            mover
        };
        start_mover().move_files().unwrap();
        assert_eq!(archived_path.read_dir().unwrap().count(), 551);
        assert!(local_names.iter().all(|name| local.open_reader(name).is_ok()));

        let mut mover = start_mover();
        assert_eq!(mover.catalog.get_listings().len(), 1);
        assert_eq!(mover.select_requested_files().unwrap(), []);
        let name = FileName::SealedSegment { heights: 1..2 }.to_string();
        let mut bytes = local.read_file(&name).unwrap();
        bytes[0] ^= 1;
        std::fs::write(archived_path.join(&name), bytes).unwrap();
        let mut scrub = ArchiveScrub::new(&mover.catalog);
        (0..550).for_each(|_| mover.scrub_segment(&mut scrub).unwrap());
        assert!(
            std::fs::read(archived_path.join(&name)).unwrap() == local.read_file(&name).unwrap()
        );
    }

    /// No read fails first, so only the periodic listing can find the empty mount point.
    #[test]
    fn mount_point_that_the_periodic_listing_finds_empty_receives_no_upload() {
        let (local, directory) = (Arc::new(MemoryDisk::new()), tempfile::tempdir().unwrap());
        let mut history = HistoryStore::open(local.clone(), 1).unwrap();
        (1..5).for_each(|height| history.append_record(height, b"record").unwrap());
        history.sync_data().unwrap();
        let [old_name, new_name] =
            [2, 4].map(|height| FileName::Checkpoint { height, record_count: 1 }.to_string());
        local.open_writer(&old_name).unwrap();
        let mut mover = create_mover(local.clone(), directory.path());
        let mut run_due_scan = || {
            mover.verify_archive(&mut Instant::now()).unwrap();
            mover.move_files()
        };
        let [mounted, unmounted] = ["group", "unmounted"].map(|name| directory.path().join(name));
        run_due_scan().unwrap();
        assert_eq!(mounted.read_dir().unwrap().count(), 1);

        std::fs::rename(&mounted, &unmounted).unwrap();
        local.rename_file(&old_name, &new_name).unwrap();
        let result = run_due_scan();
        assert!(!mounted.exists(), "the empty mount point received an upload");
        assert!(result.unwrap_err().to_string().contains("the archive has become empty"));

        std::fs::rename(unmounted, &mounted).unwrap();
        run_due_scan().unwrap();
        assert_eq!(mounted.read_dir().unwrap().count(), 3);
    }
}
