//! A `Disk` that shows the local files and the archived ones as one directory.

use crate::catalog::{Catalog, is_archive_imported, is_marker};
use crate::mover::Mover;
use crate::read_cache::{Access, ArchivedFile, ReadCache};
use crate::{ArchiveRecoveries, ObjectDirectory, StorageLocation};
use qcx_storage::disk::{Disk, FileReader, FileWriter, SegmentChange};
use qcx_storage::listing::Listing;
use qcx_storage::names::FileName;
use serde::{Deserialize, Serialize};
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::Instant;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    pub location: StorageLocation,
    /// How much of each group's newest sealed history stays on the local disk.
    #[serde(default = "get_default_retained_bytes")]
    pub retained_local_bytes: u64,
    /// The limit for each group.
    #[serde(default = "get_default_upload_rate")]
    pub upload_bytes_per_second: NonZeroU64,
    /// Replaces the size of a final index file. It is not a setting: a node copies that of its history.
    #[serde(skip)]
    pub final_index_page_count: Option<NonZeroU64>,
}

fn get_default_retained_bytes() -> u64 {
    16 << 30
}

fn get_default_upload_rate() -> NonZeroU64 {
    const { NonZeroU64::new(256 << 20).unwrap() }
}

#[derive(Debug)]
pub struct ArchivedDisk {
    local: Arc<dyn Disk>,
    catalog: Arc<Catalog>,
    cache: Arc<ReadCache>,
    /// `None` if the disk is only read.
    mover: Option<(CancellationToken, JoinHandle<()>)>,
    /// Whether the catalog has all files from a listing of the archive.
    is_fully_listed: bool,
    /// Archived files that reach this height are not listed.
    end_height: u64,
}

impl ArchivedDisk {
    /// Starts to move old history to `archive`. No later call waits for the archive: a read of an
    /// archived range fails with `WouldBlock` until a background fetch has completed.
    /// `report_failure` is called after each failed attempt to move files.
    pub fn start(
        local: Arc<dyn Disk>,
        archive: ObjectDirectory,
        config: ArchiveConfig,
        recoveries: ArchiveRecoveries,
        report_failure: impl Fn() + Send + 'static,
    ) -> io::Result<Self> {
        let catalog = Arc::new(Catalog::read_markers(local.clone())?);
        if !is_archive_imported(&*local)
            && let Err(error) = (archive.check_responsive())
                .and_then(|()| recoveries.discard_abandoned_files(&local, &archive))
                .and_then(|()| catalog.import_files(&archive))
        {
            tracing::warn!(%error, "cannot list the archive; missing history comes from peers");
        }
        let cache = Arc::new(ReadCache::new(archive.clone(), false));
        let cancellation = CancellationToken::new();
        let mover = Mover {
            local: local.clone(),
            archive: archive.with_cancellation(cancellation.clone()),
            catalog: catalog.clone(),
            cache: cache.clone(),
            config,
            recoveries,
            report_failure: Box::new(report_failure),
            damaged_names: Default::default(),
            mount_deadline: None,
            next_part_at: Instant::now(),
        };
        let thread =
            thread::Builder::new().name("archive".into()).spawn(|| mover.run_until_stopped())?;
        Ok(Self {
            local,
            catalog,
            cache,
            mover: Some((cancellation, thread)),
            is_fully_listed: false,
            end_height: u64::MAX,
        })
    }

    /// Changes no file, so a node may be running. Reads wait for the archive.
    pub fn open_read_only(local: Arc<dyn Disk>, archive: ObjectDirectory) -> io::Result<Self> {
        let catalog = Arc::new(Catalog::read_markers(local.clone())?);
        catalog.load_files(&archive)?;
        Ok(Self::create_read_only(local, catalog, archive, true))
    }

    /// Like `open_read_only`, but takes the names of a large archive from the node's own listings.
    pub fn open_with_node_listings(
        local: Arc<dyn Disk>,
        archive: ObjectDirectory,
    ) -> io::Result<Self> {
        let catalog = Arc::new(Catalog::read_markers(local.clone())?);
        if !catalog.verify_sample(&archive) {
            return Self::open_read_only(local, archive);
        }
        Ok(Self::create_read_only(local, catalog, archive, false))
    }

    fn create_read_only(
        local: Arc<dyn Disk>,
        catalog: Arc<Catalog>,
        archive: ObjectDirectory,
        is_fully_listed: bool,
    ) -> Self {
        let cache = Arc::new(ReadCache::new(archive, true));
        Self { local, catalog, cache, mover: None, is_fully_listed, end_height: u64::MAX }
    }

    /// Omits the archived files above the local history, which a restore has left out.
    pub fn limit_to_local_heights(self) -> io::Result<Self> {
        let local = self.local.clone();
        self.limit_to_heights_of(&*local)
    }

    /// Like `limit_to_local_heights`, for the history on `local`.
    pub fn limit_to_heights_of(mut self, local: &dyn Disk) -> io::Result<Self> {
        let files = FileName::list_files(local)?;
        let end_heights = files.iter().map(|file| match file {
            FileName::OpenSegment { first_height } => *first_height,
            FileName::SealedSegment { heights } => heights.end,
            FileName::Checkpoint { height, .. } => height + 1,
            _ => 0,
        });
        self.end_height = end_heights.max().unwrap_or(0);
        Ok(self)
    }

    /// A read-only disk must observe the files that a running node moves.
    fn reload_if_read_only(&self) -> io::Result<()> {
        if self.mover.is_none() { self.catalog.load_new_markers() } else { Ok(()) }
    }
}

impl Drop for ArchivedDisk {
    fn drop(&mut self) {
        if let Some((cancellation, thread)) = self.mover.take() {
            cancellation.cancel();
            if thread.join().is_err() {
                tracing::error!("the archive thread panicked");
            }
        }
    }
}

/// A file enters the catalog before it leaves the local disk, so the local disk is consulted first.
impl Disk for ArchivedDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = self.local.list_files()?;
        names.retain(|name| !is_marker(name));
        self.reload_if_read_only()?;
        let is_visible = |name: &String| {
            FileName::parse(name).is_some_and(|file| file.is_below(self.end_height))
        };
        names.extend(self.catalog.list_names().into_iter().filter(is_visible));
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn open_reader(&self, name: &str) -> io::Result<Box<dyn FileReader>> {
        let error = match self.local.open_reader(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => error,
            result => return result,
        };
        if self.catalog.get_size(name).is_none() {
            self.reload_if_read_only()?;
        }
        let size = self.catalog.get_size(name).ok_or(error)?;
        Ok(Box::new(ArchivedFile::new(self.cache.clone(), name, size, Access::Records)))
    }

    fn open_speculative_reader(&self, name: &str) -> Option<Box<dyn FileReader>> {
        let size = self.catalog.get_size(name)?;
        Some(Box::new(ArchivedFile::new(self.cache.clone(), name, size, Access::Speculative)))
    }

    fn open_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>> {
        self.local.open_writer(name)
    }

    fn open_caching_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>> {
        self.local.open_caching_writer(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.cache.evict_file(new_name);
        self.local.rename_file(old_name, new_name)
    }

    /// An archived file is only removed from the catalog. A node deletes nothing in the archive.
    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.local.remove_file(name)?;
        self.catalog.remove_file(name)
    }

    fn get_listings(&self) -> Vec<Listing> {
        if self.is_fully_listed { Vec::new() } else { self.catalog.get_listings() }
    }

    fn open_listing(&self, listing: &Listing) -> io::Result<Vec<FileName>> {
        self.catalog.open_listing(listing)
    }

    fn list_local_files(&self) -> io::Result<Vec<String>> {
        self.local.list_files()
    }

    fn take_segment_changes(&self) -> Option<Vec<SegmentChange>> {
        self.catalog.take_segment_changes()
    }

    fn request_archive_copy(&self, height: u64) -> bool {
        self.catalog.copy_height.fetch_max(height, Ordering::Relaxed);
        self.mover.is_some()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.local.get_available_bytes()
    }
}
