//! A flat directory of files that are written in whole pages.

mod directory;
mod memory;
mod page_buffer;
mod reclaimer;

pub use directory::{DirectoryDisk, PRIVATE_FILE_MODE, make_private_directory};
pub use memory::MemoryDisk;
pub use page_buffer::PageBuffer;

use crate::listing::Listing;
use crate::names::FileName;
use std::io;
use std::ops::Range;

/// The unit and the alignment of every write.
pub const PAGE_SIZE: usize = 4096;

/// The heights of an archived segment that has disappeared, returned or been damaged.
#[derive(Debug, PartialEq, Eq)]
pub enum SegmentChange {
    Lost(Range<u64>),
    Found(Range<u64>),
    Damaged { segment: Range<u64>, heights: Range<u64> },
}

/// One replica's directory. Creating, renaming and removing a file are atomic, and durable on
/// return. File contents are durable only after `FileWriter::sync_data`.
pub trait Disk: Send + Sync + std::fmt::Debug {
    /// Returns the file names in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;

    fn open_reader(&self, name: &str) -> io::Result<Box<dyn FileReader>>;

    /// Creates the file if it does not exist, and keeps its contents otherwise.
    fn open_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>>;

    /// Like `open_writer`, for a file that is read soon: its pages stay in the page cache. The caller
    /// follows its writes with `FileWriter::start_writeback`.
    fn open_caching_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>> {
        self.open_writer(name)
    }

    /// Replaces `new_name` if it exists.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    /// Succeeds if the file does not exist. Open readers keep their contents.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    fn get_available_bytes(&self) -> io::Result<u64>;

    /// Returns the listings of the archived files that `list_files` may omit.
    fn get_listings(&self) -> Vec<Listing> {
        Vec::new()
    }

    /// Makes the files of one of `get_listings` readable and returns them: none if it is damaged.
    fn open_listing(&self, _listing: &Listing) -> io::Result<Vec<FileName>> {
        Ok(Vec::new())
    }

    /// Like `list_files`, without the archived files.
    fn list_local_files(&self) -> io::Result<Vec<String>> {
        self.list_files()
    }

    /// Returns the changes that listings of the archive have found since the last call, in order, or
    /// `None` until the archive has been compared with the files that it should hold.
    fn take_segment_changes(&self) -> Option<Vec<SegmentChange>> {
        Some(Vec::new())
    }

    /// Has the sealed segments and retained checkpoints that begin at or below `height` copied to the
    /// archive, now or once they exist, although they stay local. Returns false without an archive.
    fn request_archive_copy(&self, _height: u64) -> bool {
        false
    }

    /// Opens an archived file for reads that the caller will probably need soon. They fail with
    /// `ResourceBusy` instead of delaying other reads. Returns `None` for any other file.
    fn open_speculative_reader(&self, _name: &str) -> Option<Box<dyn FileReader>> {
        None
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let reader = self.open_reader(name)?;
        reader.read_range(0, reader.get_size()? as usize)
    }
}

pub trait FileReader: Send + Sync {
    fn get_size(&self) -> io::Result<u64>;

    /// Fails with `UnexpectedEof` if the range exceeds the file.
    fn read_range(&self, offset: u64, size: usize) -> io::Result<Vec<u8>>;

    /// The Unix time in seconds of the last write, rename or copy, which no program can set back.
    fn get_change_time(&self) -> Option<u64> {
        None
    }

    /// Makes each read transfer only its own range from the device.
    fn disable_readahead(&self) -> io::Result<()> {
        Ok(())
    }
}

impl FileReader for bytes::Bytes {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.len() as u64)
    }

    fn read_range(&self, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        let bytes = self.get(offset as usize..).and_then(|suffix| suffix.get(..size));
        Ok(bytes.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }
}

pub trait FileWriter: Send {
    /// `offset`, and the length and address of `pages`, are multiples of `PAGE_SIZE`; see
    /// `PageBuffer`. A power loss before the next sync may keep any subset of the sectors.
    fn write_pages(&mut self, offset: u64, pages: &[u8]) -> io::Result<()>;

    /// Starts to write the cached pages to the device, so that the next sync has few to wait for.
    fn start_writeback(&mut self) {}

    /// After a failure, the unsynced writes are in an unknown state even if a retry succeeds.
    fn sync_data(&mut self) -> io::Result<()>;

    /// Removes synced pages from the page cache. `offsets` is the range of whole writes, because the
    /// cache can store the pages of one write as a unit.
    fn evict_pages(&mut self, _offsets: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}
