//! A `Disk` that shows the local files and the archived ones as one directory.

use crate::catalog::{Catalog, is_marker};
use crate::mover::Mover;
use crate::read_cache::ReadCache;
use crate::{ObjectDirectory, StorageLocation};
use qcx_storage::disk::{Disk, FileReader, FileWriter};
use qcx_storage::listing::Listing;
use qcx_storage::names::FileName;
use serde::{Deserialize, Serialize};
use std::io;
use std::num::NonZeroU64;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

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
    /// `None` if the disk is only read. Dropping the sender stops the thread.
    mover: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl ArchivedDisk {
    /// Starts to move old history to `archive`. No later call waits for the archive: a read of an
    /// archived range fails with `WouldBlock` until a background fetch has completed.
    /// `report_failure` is called after each failed attempt to move files.
    pub fn start(
        local: Arc<dyn Disk>,
        archive: ObjectDirectory,
        config: ArchiveConfig,
        report_failure: impl Fn() + Send + 'static,
    ) -> io::Result<Self> {
        let catalog = Arc::new(Catalog::read_markers(local.clone())?);
        if let Err(error) = catalog.import_files(&archive) {
            tracing::warn!(%error, "cannot list the archive; missing history comes from peers");
        }
        let cache = Arc::new(ReadCache::new(archive.clone(), false));
        let (stop_sender, stop_receiver) = mpsc::channel();
        let mover = Mover {
            local: local.clone(),
            archive,
            catalog: catalog.clone(),
            config,
            report_failure: Box::new(report_failure),
            stop_receiver,
        };
        let thread =
            thread::Builder::new().name("archive".into()).spawn(|| mover.run_until_stopped())?;
        Ok(Self { local, catalog, cache, mover: Some((stop_sender, thread)) })
    }

    /// Changes no file, so a node may be running. Reads wait for the archive.
    pub fn open_read_only(local: Arc<dyn Disk>, archive: ObjectDirectory) -> io::Result<Self> {
        let catalog = Arc::new(Catalog::read_markers(local.clone())?);
        catalog.load_files(&archive)?;
        Ok(Self { local, catalog, cache: Arc::new(ReadCache::new(archive, true)), mover: None })
    }

    /// A read-only disk must observe the files that a running node moves.
    fn reload_if_read_only(&self) -> io::Result<()> {
        if self.mover.is_none() { self.catalog.load_new_markers() } else { Ok(()) }
    }
}

impl Drop for ArchivedDisk {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.mover.take() {
            drop(stop_sender);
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
        names.extend(self.catalog.list_names());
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
        Ok(Box::new(ArchivedFile { cache: self.cache.clone(), name: name.to_owned(), size }))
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

    /// A read-only disk lists the whole archive instead.
    fn get_listings(&self) -> Vec<Listing> {
        if self.mover.is_some() { self.catalog.get_listings() } else { Vec::new() }
    }

    fn open_listing(&self, listing: &Listing) -> io::Result<Vec<FileName>> {
        self.catalog.open_listing(listing)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.local.get_available_bytes()
    }
}

struct ArchivedFile {
    cache: Arc<ReadCache>,
    name: String,
    size: u64,
}

impl FileReader for ArchivedFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.size)
    }

    fn read_range(&self, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        match offset.saturating_add(size as u64) {
            end if end > self.size => Err(io::ErrorKind::UnexpectedEof.into()),
            end if end == offset => Ok(Vec::new()),
            end => self.cache.read_range(&self.name, self.size, offset..end),
        }
    }
}
