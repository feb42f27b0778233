//! Caches ranges of archived files, and fetches them without blocking the reader.

use crate::ObjectDirectory;
use bytes::Bytes;
use parking_lot::Mutex;
use qcx_storage::disk::{FileReader, PAGE_SIZE};
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

const MAX_CACHED_BYTES: u64 = 64 << 20;
const MAX_EXTENT_COUNT: usize = 1024;
/// A reader that has received `WouldBlock` has this long to come back for the fetched bytes.
const MIN_RETENTION: Duration = Duration::from_millis(250);
/// A speculative read starts no fetch while this many extents cannot be evicted.
const MAX_SPECULATIVE_EXTENT_COUNT: usize = MAX_EXTENT_COUNT / 2;
const MAX_SCAN_COUNT: usize = 32;
/// Read-ahead starts with the read that continues a scan of this size.
const MIN_SCAN_BYTES: u64 = 128 << 10;
/// The size of the read-ahead relative to that of its scan.
const READ_AHEAD_FACTOR: u64 = 8;
const MAX_READ_AHEAD_BYTES: u64 = 8 << 20;
const READ_AHEAD_EXTENT_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Nearby bytes are fetched too, and consecutive reads start a read-ahead.
    Records,
    /// Little more than the range is fetched.
    Pages,
    /// Like `Pages`; see `Disk::open_speculative_reader`.
    Speculative,
}

#[derive(Debug)]
struct Extent {
    name: String,
    range: Range<u64>,
    /// Unset while the fetch is in progress.
    result: OnceLock<io::Result<Bytes>>,
    evictable_at: OnceLock<Instant>,
    is_read_ahead: bool,
}

impl Extent {
    fn is_evictable(&self, now: Instant) -> bool {
        self.evictable_at.get().is_some_and(|&time| time <= now)
    }

    /// A failed read-ahead contains nothing, so that no later read receives its error.
    fn contains_offset(&self, name: &str, offset: u64) -> bool {
        self.range.contains(&offset)
            && self.name == name
            && !(self.is_read_ahead && self.result.get().is_some_and(Result::is_err))
    }
}

#[derive(Debug)]
pub struct ReadCache {
    pub archive: ObjectDirectory,
    is_blocking: bool,
    /// The archive has denied that an object exists. Only a listing shows whether it is lost.
    pub is_listing_due: AtomicBool,
    /// Least recently used first.
    extents: Mutex<VecDeque<Arc<Extent>>>,
    /// The file name and offsets of each recent series of consecutive reads, newest first.
    scans: Mutex<VecDeque<(String, Range<u64>)>>,
}

impl ReadCache {
    /// Unless `is_blocking`, a read fails with `WouldBlock` until its range has been fetched.
    pub fn new(archive: ObjectDirectory, is_blocking: bool) -> Self {
        Self {
            archive,
            is_blocking,
            is_listing_due: false.into(),
            extents: Mutex::default(),
            scans: Mutex::default(),
        }
    }

    /// `range` must be within `file_size`.
    pub fn read_range(
        &self,
        name: &str,
        file_size: u64,
        range: Range<u64>,
        access: Access,
    ) -> io::Result<Vec<u8>> {
        let extents = self.get_extents(name, file_size, &range, access)?;
        let (mut parts, mut offset) = (Vec::new(), range.start);
        for extent in &extents {
            let result =
                if self.is_blocking { Some(extent.result.wait()) } else { extent.result.get() };
            let bytes = result.ok_or(io::ErrorKind::WouldBlock)?.as_ref().map_err(|error| {
                self.extents.lock().retain(|other| !Arc::ptr_eq(other, extent));
                let mut kind = error.kind();
                if kind == io::ErrorKind::NotFound && !self.is_blocking {
                    self.is_listing_due.store(true, Ordering::Relaxed);
                    kind = io::ErrorKind::Other;
                }
                io::Error::new(kind, format!("cannot read archived {name}: {error}"))
            })?;
            let end = range.end.min(extent.range.end);
            parts.push(&bytes[(offset - extent.range.start) as usize..][..(end - offset) as usize]);
            offset = end;
        }
        if !self.is_blocking && access == Access::Records {
            let size = self.record_read(name, &range);
            self.start_read_ahead(name, file_size, range.end..range.end + size);
        }
        Ok(parts.concat())
    }

    pub fn evict_file(&self, name: &str) {
        self.extents.lock().retain(|extent| extent.name != name);
    }

    /// Returns the number of bytes to read ahead after `range`.
    fn record_read(&self, name: &str, range: &Range<u64>) -> u64 {
        let mut scans = self.scans.lock();
        // Up to a page of padding separates two records.
        let index = scans.iter().position(|(scan_name, scan)| {
            (scan.end..=scan.end + PAGE_SIZE as u64).contains(&range.start) && scan_name == name
        });
        let (name, scan) = (index.and_then(|index| scans.remove(index)))
            .unwrap_or_else(|| (name.to_owned(), range.start..range.start));
        scans.truncate(MAX_SCAN_COUNT - 1);
        scans.push_front((name, scan.start..range.end));
        match scan.end - scan.start {
            ..MIN_SCAN_BYTES => 0,
            size => (size * READ_AHEAD_FACTOR).min(MAX_READ_AHEAD_BYTES),
        }
    }

    fn start_read_ahead(&self, name: &str, file_size: u64, range: Range<u64>) {
        let mut extents = self.extents.lock();
        let mut offset = range.start;
        while offset < range.end.min(file_size) {
            if let Some(extent) =
                extents.iter().rfind(|extent| extent.contains_offset(name, offset))
            {
                offset = extent.range.end;
            } else if evict_extents(&mut extents).is_ok() {
                let end = (offset + READ_AHEAD_EXTENT_BYTES).min(file_size);
                extents.push_back(self.start_fetch(name, offset..end, true));
                offset = end;
            } else {
                break;
            }
        }
    }

    /// Returns extents that together contain `range`, in ascending order.
    fn get_extents(
        &self,
        name: &str,
        file_size: u64,
        range: &Range<u64>,
        access: Access,
    ) -> io::Result<Vec<Arc<Extent>>> {
        let mut extents = self.extents.lock();
        let (mut parts, mut offset) = (Vec::new(), range.start);
        while let Some(index) =
            extents.iter().rposition(|extent| extent.contains_offset(name, offset))
            && let Some(extent) = extents.remove(index)
        {
            offset = extent.range.end;
            extents.push_back(extent.clone());
            parts.push(extent);
            if offset >= range.end {
                return Ok(parts);
            }
        }
        let now = Instant::now();
        if access == Access::Speculative
            && extents.iter().filter(|extent| !extent.is_evictable(now)).count()
                >= MAX_SPECULATIVE_EXTENT_COUNT
        {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        evict_extents(&mut extents)?;
        // An audit reads whole files in order. A node mostly reads single records.
        let alignment: u64 = match access {
            _ if self.is_blocking => 8 << 20,
            Access::Records => 256 << 10,
            Access::Pages | Access::Speculative => 32 << 10,
        };
        let range = range.start / alignment * alignment
            ..range.end.next_multiple_of(alignment).min(file_size);
        let extent = self.start_fetch(name, range, false);
        extents.push_back(extent.clone());
        // The result of a miss must not depend on how soon the fetch is scheduled.
        if self.is_blocking { Ok(vec![extent]) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    fn start_fetch(&self, name: &str, range: Range<u64>, is_read_ahead: bool) -> Arc<Extent> {
        let extent = Arc::new(Extent {
            name: name.to_owned(),
            range: range.clone(),
            result: OnceLock::new(),
            evictable_at: OnceLock::new(),
            is_read_ahead,
        });
        let target = extent.clone();
        let retention = if self.is_blocking { Duration::ZERO } else { MIN_RETENTION };
        self.archive.start_read(name.to_owned(), range, move |result| {
            target.evictable_at.get_or_init(|| Instant::now() + retention);
            target.result.get_or_init(|| result);
        });
        extent
    }
}

/// Frees capacity for one extent. Fetches in progress are never evicted, which bounds their number.
fn evict_extents(extents: &mut VecDeque<Arc<Extent>>) -> io::Result<()> {
    let get_size = |extent: &Arc<Extent>| extent.range.end - extent.range.start;
    let now = Instant::now();
    while extents.len() >= MAX_EXTENT_COUNT
        || extents.iter().map(get_size).sum::<u64>() > MAX_CACHED_BYTES
    {
        let index = extents.iter().position(|extent| extent.is_evictable(now));
        extents.remove(index.ok_or(io::ErrorKind::WouldBlock)?);
    }
    Ok(())
}

pub struct ArchivedFile {
    cache: Arc<ReadCache>,
    name: String,
    size: u64,
    access: Mutex<Access>,
}

impl ArchivedFile {
    pub fn new(cache: Arc<ReadCache>, name: &str, size: u64, access: Access) -> Self {
        Self { cache, name: name.to_owned(), size, access: access.into() }
    }
}

impl FileReader for ArchivedFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.size)
    }

    fn read_range(&self, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        match offset.saturating_add(size as u64) {
            end if end > self.size => Err(io::ErrorKind::UnexpectedEof.into()),
            end if end == offset => Ok(Vec::new()),
            end => {
                let access = *self.access.lock();
                self.cache.read_range(&self.name, self.size, offset..end, access)
            }
        }
    }

    fn disable_readahead(&self) -> io::Result<()> {
        *self.access.lock() = Access::Pages;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_consecutive_reads_are_fetched_ahead() {
        const FILE_SIZE: u64 = 12_000_000;
        const RECORD_SIZE: u64 = 50_000;
        let directory = tempfile::tempdir().unwrap();
        let contents = Vec::from_iter((0..FILE_SIZE / 8).flat_map(u64::to_le_bytes));
        std::fs::create_dir(directory.path().join("group")).unwrap();
        std::fs::write(directory.path().join("group/file"), &contents).unwrap();
        let location = crate::StorageLocation::Directory(directory.path().into());
        for (stride, expected_miss_count) in [(RECORD_SIZE as usize, 1), (1_000_000, 12)] {
            let cache = ReadCache::new(ObjectDirectory::open(&location, "group").unwrap(), false);
            let mut miss_count = 0;
            for offset in (0..FILE_SIZE).step_by(stride) {
                let read_record = || {
                    cache.extents.lock().iter().for_each(|extent| _ = extent.result.wait());
                    cache.read_range(
                        "file",
                        FILE_SIZE,
                        offset..offset + RECORD_SIZE,
                        Access::Records,
                    )
                };
                let record =
                    read_record().inspect_err(|_| miss_count += 1).or_else(|_| read_record());
                assert!(record.unwrap() == contents[offset as usize..][..RECORD_SIZE as usize]);
            }
            assert_eq!(miss_count, expected_miss_count);
        }
    }

    #[test]
    fn fetched_extent_is_not_evicted_before_its_reader_can_return() {
        for (retention, expected_count) in [(Duration::from_secs(3600), 1), (Duration::ZERO, 0)] {
            let mut extents = VecDeque::from([Arc::new(Extent {
                name: String::new(),
                range: 0..MAX_CACHED_BYTES + 1,
                result: Ok(Bytes::new()).into(),
                evictable_at: (Instant::now() + retention).into(),
                is_read_ahead: false,
            })]);
            assert_eq!(evict_extents(&mut extents).is_ok(), expected_count == 0);
            assert_eq!(extents.len(), expected_count);
        }
    }
}
