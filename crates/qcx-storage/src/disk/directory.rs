//! A `Disk` on the local file system.

use super::reclaimer::{lock_contents, reclaim_file};
use super::{Disk, FileReader, FileWriter};
use rustix::io::Errno;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// History holds every account's orders and balances, so only the owner has access.
pub const PRIVATE_FILE_MODE: u32 = 0o600;
const PRIVATE_DIRECTORY_MODE: u32 = 0o700;

/// Writes bypass the page cache or start their writeback at once, so that no file accumulates dirty
/// pages whose flush would delay the write-ahead log.
#[derive(Debug)]
pub struct DirectoryDisk {
    path: PathBuf,
    directory: File,
}

impl DirectoryDisk {
    /// Creates the directory if it is missing, and locks it until the value is dropped.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        create_directory(&path).map_err(add_context("create", &path))?;
        let disk = Self::open_unlocked(&path)?;
        match disk.directory.try_lock() {
            Ok(()) => Ok(disk),
            Err(fs::TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("data directory {} is locked by another process", path.display()),
            )),
            Err(fs::TryLockError::Error(error)) => Err(add_context("lock", &path)(error)),
        }
    }

    /// Opens an existing directory that a running node may be using, in order to read it.
    pub fn open_unlocked(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        let directory = File::open(path).map_err(add_context("open", path))?;
        Ok(Self { path: path.to_owned(), directory })
    }

    fn create_file(&self, name: &str) -> io::Result<OpenFile> {
        let path = self.path.join(name);
        let file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(PRIVATE_FILE_MODE)
            .open(&path);
        let file = file.map_err(add_context("open", &path))?;
        self.sync_directory()?;
        Ok(OpenFile { file, path })
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all().map_err(add_context("fsync", &self.path))
    }
}

/// Creates the directory if it is missing, and denies other users access to it.
pub fn make_private_directory(path: &Path) -> io::Result<()> {
    create_directory(&std::path::absolute(path)?).map_err(add_context("create", path))?;
    let permissions = fs::Permissions::from_mode(PRIVATE_DIRECTORY_MODE);
    fs::set_permissions(path, permissions).map_err(add_context("chmod", path))
}

/// Like `fs::create_dir_all`, but makes each new directory entry durable.
fn create_directory(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.is_dir()).count();
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::DirBuilder::new().recursive(true).mode(PRIVATE_DIRECTORY_MODE).create(path)?;
    let mut parents = path.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

fn add_context(operation: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        io::Error::new(error.kind(), format!("cannot {operation} {}: {error}", path.display()))
    }
}

impl Disk for DirectoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(add_context("list", &self.path))? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort_unstable();
        Ok(names)
    }

    fn open_reader(&self, name: &str) -> io::Result<Box<dyn FileReader>> {
        let path = self.path.join(name);
        let file = File::open(&path).map_err(add_context("open", &path))?;
        lock_contents(&file).map_err(add_context("open", &path))?;
        Ok(Box::new(OpenFile { file, path }))
    }

    fn open_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>> {
        let writer = self.create_file(name)?;
        #[cfg(target_os = "linux")]
        if let Err(error) = rustix::fs::fcntl_setfl(&writer.file, rustix::fs::OFlags::DIRECT) {
            tracing::debug!(?writer.path, %error, "O_DIRECT is not supported; writes are buffered");
        }
        Ok(Box::new(writer))
    }

    fn open_caching_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>> {
        Ok(Box::new(CachingWriter(self.create_file(name)?)))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let path = self.path.join(old_name);
        fs::rename(&path, self.path.join(new_name)).map_err(add_context("rename", &path))?;
        self.sync_directory()
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        let file = OpenOptions::new().write(true).open(&path);
        match fs::remove_file(&path) {
            Ok(()) => self.sync_directory().map(|()| {
                file.into_iter().for_each(reclaim_file);
            }),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(add_context("remove", &path)(error)),
        }
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

struct OpenFile {
    file: File,
    path: PathBuf,
}

impl FileReader for OpenFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(add_context("stat", &self.path))?.len())
    }

    fn read_range(&self, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; size];
        let result = self.file.read_exact_at(&mut bytes, offset).map_err(|error| {
            let is_media_error = Errno::from_io_error(&error) == Some(Errno::IO);
            if is_media_error { io::Error::new(io::ErrorKind::InvalidData, error) } else { error }
        });
        result.map_err(add_context("read", &self.path))?;
        Ok(bytes)
    }

    fn get_change_time(&self) -> Option<u64> {
        std::os::unix::fs::MetadataExt::ctime(&self.file.metadata().ok()?).try_into().ok()
    }

    fn disable_readahead(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random)?)
    }
}

impl FileWriter for OpenFile {
    fn write_pages(&mut self, offset: u64, pages: &[u8]) -> io::Result<()> {
        self.file.write_all_at(pages, offset).map_err(add_context("write", &self.path))
    }

    fn sync_data(&mut self) -> io::Result<()> {
        self.file.sync_data().map_err(add_context("fsync", &self.path))
    }
}

struct CachingWriter(OpenFile);

impl FileWriter for CachingWriter {
    fn write_pages(&mut self, offset: u64, pages: &[u8]) -> io::Result<()> {
        self.0.write_pages(offset, pages)
    }

    #[allow(unsafe_code)]
    fn start_writeback(&mut self) {
        let (descriptor, flags) = (self.0.file.as_raw_fd(), libc::SYNC_FILE_RANGE_WRITE);
        // SAFETY: The call takes no pointer, and `descriptor` is open. Its result is not needed,
        // because `sync_data` writes any remaining page and reports a failed writeback.
        unsafe { libc::sync_file_range(descriptor, 0, 0, flags) };
    }

    fn sync_data(&mut self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn evict_pages(&mut self, offsets: Range<u64>) -> io::Result<()> {
        let size = NonZeroU64::new(offsets.end - offsets.start);
        Ok(rustix::fs::fadvise(&self.0.file, offsets.start, size, rustix::fs::Advice::DontNeed)?)
    }
}
