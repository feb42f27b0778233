//! Caches ranges of archived files, and fetches them without blocking the reader.

use crate::ObjectDirectory;
use bytes::Bytes;
use parking_lot::Mutex;
use qcx_storage::disk::FileReader;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

const MAX_CACHED_BYTES: u64 = 64 << 20;
const MAX_EXTENT_COUNT: usize = 1024;
/// A reader that has received `WouldBlock` has this long to come back for the fetched bytes.
const MIN_RETENTION: Duration = Duration::from_millis(250);

#[derive(Debug)]
struct Extent {
    name: String,
    range: Range<u64>,
    /// Unset while the fetch is in progress.
    result: OnceLock<io::Result<Bytes>>,
    evictable_at: OnceLock<Instant>,
}

#[derive(Debug)]
pub struct ReadCache {
    pub archive: ObjectDirectory,
    is_blocking: bool,
    /// Least recently used first.
    extents: Mutex<VecDeque<Arc<Extent>>>,
}

impl ReadCache {
    /// Unless `is_blocking`, a read fails with `WouldBlock` until its range has been fetched.
    pub fn new(archive: ObjectDirectory, is_blocking: bool) -> Self {
        Self { archive, is_blocking, extents: Mutex::default() }
    }

    /// `range` must be within `file_size`.
    pub fn read_range(&self, name: &str, file_size: u64, range: Range<u64>) -> io::Result<Vec<u8>> {
        let extent = self.get_extent(name, file_size, &range)?;
        let result =
            if self.is_blocking { Some(extent.result.wait()) } else { extent.result.get() };
        match result.ok_or(io::ErrorKind::WouldBlock)? {
            Ok(bytes) => {
                let start = (range.start - extent.range.start) as usize;
                Ok(bytes[start..][..(range.end - range.start) as usize].to_vec())
            }
            Err(error) => {
                self.extents.lock().retain(|other| !Arc::ptr_eq(other, &extent));
                Err(io::Error::new(error.kind(), format!("cannot read archived {name}: {error}")))
            }
        }
    }

    pub fn evict_file(&self, name: &str) {
        self.extents.lock().retain(|extent| extent.name != name);
    }

    fn get_extent(
        &self,
        name: &str,
        file_size: u64,
        range: &Range<u64>,
    ) -> io::Result<Arc<Extent>> {
        let mut extents = self.extents.lock();
        let index = extents.iter().rposition(|extent| {
            extent.range.start <= range.start
                && range.end <= extent.range.end
                && extent.name == name
        });
        let extent = match index.and_then(|index| extents.remove(index)) {
            Some(extent) => extent,
            None => {
                evict_extents(&mut extents)?;
                self.start_fetch(name, file_size, range)
            }
        };
        extents.push_back(extent.clone());
        // The result of a miss must not depend on how soon the fetch is scheduled.
        if index.is_none() && !self.is_blocking {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        Ok(extent)
    }

    fn start_fetch(&self, name: &str, file_size: u64, range: &Range<u64>) -> Arc<Extent> {
        // An audit reads whole files in order. A node mostly reads single records.
        let alignment: u64 = if self.is_blocking { 8 << 20 } else { 256 << 10 };
        let range = range.start / alignment * alignment
            ..range.end.next_multiple_of(alignment).min(file_size);
        let extent = Arc::new(Extent {
            name: name.to_owned(),
            range: range.clone(),
            result: OnceLock::new(),
            evictable_at: OnceLock::new(),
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
        let index = extents
            .iter()
            .position(|extent| extent.evictable_at.get().is_some_and(|&time| time <= now));
        extents.remove(index.ok_or(io::ErrorKind::WouldBlock)?);
    }
    Ok(())
}

pub struct ArchivedFile {
    pub cache: Arc<ReadCache>,
    pub name: String,
    pub size: u64,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fetched_extent_is_not_evicted_before_its_reader_can_return() {
        for (retention, expected_count) in [(Duration::from_secs(3600), 1), (Duration::ZERO, 0)] {
            let mut extents = VecDeque::from([Arc::new(Extent {
                name: String::new(),
                range: 0..MAX_CACHED_BYTES + 1,
                result: Ok(Bytes::new()).into(),
                evictable_at: (Instant::now() + retention).into(),
            })]);
            assert_eq!(evict_extents(&mut extents).is_ok(), expected_count == 0);
            assert_eq!(extents.len(), expected_count);
        }
    }
}
