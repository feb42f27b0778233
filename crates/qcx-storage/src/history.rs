//! One record for each height, in segment files of consecutive heights.
//!
//! Heights may arrive in any order. A record that fails its checksum becomes a gap, and storing the
//! height again repairs it with a new segment. No segment that holds a record is ever deleted.

use crate::listing::{ListingKind, UnreadListings};
use crate::names::FileName;
use crate::open_files::OpenFiles;
use crate::record_file::{RecordParts, RecordReader, RecordWriter};
use crate::{Disk, is_data_loss};
use bytes::Bytes;
use rangemap::{RangeMap, RangeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// One for new batches, one for backfill and one for a repair.
const MAX_WRITER_COUNT: usize = 3;
/// A restart scans the open segments, and a light load may run on a slow disk. So a segment that
/// has been synced this often is sealed at an eighth of `segment_bytes`.
const EARLY_SEAL_SYNC_COUNT: u32 = 256;

/// Must not be used after a failed write or sync.
pub struct HistoryStore {
    disk: Arc<dyn Disk>,
    segment_bytes: u64,
    stored_heights: RangeSet<u64>,
    /// Maps a height to the full range of the sealed segment that holds it.
    sealed_segments: RangeMap<u64, Range<u64>>,
    unread_listings: UnreadListings,
    /// Least recently used first.
    writers: Vec<OpenSegment>,
    sealed_readers: OpenFiles<Arc<RecordReader>>,
    /// The open segments of a read-only store.
    scanned_readers: Vec<RecordReader>,
}

struct OpenSegment {
    file: RecordWriter,
    is_synced: bool,
    sync_count: u32,
}

/// Where a record is stored. Reading it needs no access to the store.
pub enum RecordLocation {
    Known(RecordParts),
    InTable(Arc<RecordReader>, u64),
}

impl RecordLocation {
    pub fn open_record(self) -> io::Result<RecordParts> {
        match self {
            Self::Known(record) => Ok(record),
            Self::InTable(reader, height) => reader.open_record(height),
        }
    }
}

fn open_segment(disk: &dyn Disk, first_height: u64) -> io::Result<RecordWriter> {
    let name = FileName::OpenSegment { first_height }.to_string();
    RecordWriter::new(disk, &name, disk.open_caching_writer(&name)?, first_height)
}

impl HistoryStore {
    /// Seals the segments that were open, so that every stored record is durable. A new segment is
    /// sealed once it has `segment_bytes`.
    pub fn open(disk: Arc<dyn Disk>, segment_bytes: u64) -> io::Result<Self> {
        for name in FileName::list_files(&*disk)? {
            let FileName::OpenSegment { first_height } = name else { continue };
            let file = open_segment(&*disk, first_height)?;
            let heights = file.numbers();
            if heights.is_empty() {
                disk.remove_file(&name.to_string())?;
            } else {
                file.seal_file(&*disk, &FileName::SealedSegment { heights }.to_string())?;
            }
        }
        Ok(Self { segment_bytes, ..Self::open_read_only(disk)? })
    }

    /// Changes no file, so a node may be running. The caller must not append.
    pub fn open_read_only(disk: Arc<dyn Disk>) -> io::Result<Self> {
        Self::scan_disk(disk, Vec::new())
    }

    /// Makes a read-only store see new records, without scanning the known ones again.
    pub fn refresh_records(&mut self) -> io::Result<()> {
        *self = Self::scan_disk(self.disk.clone(), std::mem::take(&mut self.scanned_readers))?;
        Ok(())
    }

    fn scan_disk(disk: Arc<dyn Disk>, mut old_readers: Vec<RecordReader>) -> io::Result<Self> {
        let mut scanned_readers = Vec::new();
        for name in FileName::list_files(&*disk)? {
            let FileName::OpenSegment { first_height } = name else { continue };
            let is_same_file = |reader: &mut RecordReader| reader.numbers().start == first_height;
            let result = match old_readers.extract_if(.., is_same_file).next() {
                Some(mut reader) => reader.continue_scan().map(|()| reader),
                None => RecordReader::scan_file(&*disk, &name.to_string(), first_height),
            };
            match result {
                Ok(reader) if reader.numbers().is_empty() => {}
                // The node has sealed it, so the next listing has it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => scanned_readers.push(result?),
            }
        }
        let mut ranges = Vec::new();
        for name in FileName::list_files(&*disk)? {
            if let FileName::SealedSegment { heights } = name {
                ranges.push(heights);
            }
        }
        // A repair is shorter than the segment that it overlaps, and must replace its mapping.
        ranges.sort_by_key(|heights| std::cmp::Reverse(heights.end - heights.start));
        let scanned_ranges = scanned_readers.iter().map(RecordReader::numbers);
        let unread_listings = UnreadListings::new(&*disk, ListingKind::Segments);
        Ok(Self {
            disk,
            segment_bytes: 0,
            stored_heights: ranges
                .iter()
                .cloned()
                .chain(scanned_ranges)
                .chain(unread_listings.iter_heights())
                .collect(),
            unread_listings,
            sealed_segments: ranges.into_iter().map(|heights| (heights.clone(), heights)).collect(),
            writers: Vec::new(),
            sealed_readers: OpenFiles::new(),
            scanned_readers,
        })
    }

    /// Includes heights that are not durable until the next `sync_data`.
    pub fn stored_heights(&self) -> &RangeSet<u64> {
        &self.stored_heights
    }

    /// Returns 0 if the store is empty.
    pub fn get_last_height(&self) -> u64 {
        self.stored_heights.last().map_or(0, |heights| heights.end - 1)
    }

    /// Does nothing if `height` is stored.
    pub fn append_record(&mut self, height: u64, record: &[u8]) -> io::Result<()> {
        if self.stored_heights.contains(&height) {
            return Ok(());
        }
        let index = self.writers.iter().position(|writer| writer.file.numbers().end == height);
        let OpenSegment { mut file, sync_count, .. } = match index {
            Some(index) => self.writers.remove(index),
            None => {
                OpenSegment { file: self.create_segment(height)?, is_synced: true, sync_count: 0 }
            }
        };
        file.append_record(record)?;
        self.stored_heights.insert(height..height + 1);
        let max_bytes = self.segment_bytes / if sync_count < EARLY_SEAL_SYNC_COUNT { 1 } else { 8 };
        if file.size() >= max_bytes || self.stored_heights.contains(&(height + 1)) {
            return self.seal_segment(file);
        }
        self.writers.push(OpenSegment { file, is_synced: false, sync_count });
        Ok(())
    }

    pub fn sync_data(&mut self) -> io::Result<()> {
        for writer in self.writers.iter_mut().filter(|writer| !writer.is_synced) {
            writer.file.sync_data()?;
            writer.is_synced = true;
            writer.sync_count += 1;
        }
        Ok(())
    }

    /// Returns `None` for a gap, which includes a record that this call finds damaged. After an
    /// error, the record is still considered stored.
    pub fn read_record(&mut self, height: u64) -> io::Result<Option<Bytes>> {
        let Some(location) = self.locate_record(height)? else { return Ok(None) };
        let result = location.open_record().and_then(|record| record.read_whole());
        result.map(Some).or_else(|error| self.handle_read_error(height, error).map(|()| None))
    }

    /// Like `read_record`, but reads no record. Errors of later reads go to `handle_read_error`.
    pub fn locate_record(&mut self, height: u64) -> io::Result<Option<RecordLocation>> {
        self.load_listing(height)?;
        if !self.stored_heights.contains(&height) {
            return Ok(None);
        }
        let result = self.locate_stored_record(height);
        result.map(Some).or_else(|error| self.handle_read_error(height, error).map(|()| None))
    }

    /// Makes `height` a gap if `error` shows that its record is lost, and returns any other error.
    pub fn handle_read_error(&mut self, height: u64, error: io::Error) -> io::Result<()> {
        if !is_data_loss(&error) {
            return Err(error);
        }
        tracing::warn!(height, %error, "history record is lost");
        let is_file_missing = error.kind() == io::ErrorKind::NotFound;
        self.stored_heights.remove(match self.sealed_segments.get_key_value(&height) {
            Some((heights, _)) if is_file_missing => heights.clone(),
            _ => height..height + 1,
        });
        Ok(())
    }

    /// Closes the files that reads have opened, so that an archived one frees its space.
    pub fn close_files(&mut self) {
        self.sealed_readers.close_all();
    }

    fn load_listing(&mut self, height: u64) -> io::Result<()> {
        if let Some((listed_heights, files)) =
            self.unread_listings.take_listing(&*self.disk, height)?
        {
            for heights in files.iter().filter_map(FileName::get_heights) {
                // A repair keeps its precedence.
                for gap in Vec::from_iter(self.sealed_segments.gaps(heights)) {
                    self.sealed_segments.insert(gap, heights.clone());
                }
            }
            let lost_heights = self.sealed_segments.gaps(&listed_heights);
            lost_heights.for_each(|heights| self.stored_heights.remove(heights));
        }
        Ok(())
    }

    fn locate_stored_record(&mut self, height: u64) -> io::Result<RecordLocation> {
        let mut open_files = self.writers.iter().map(|writer| &writer.file);
        if let Some(file) = open_files.find(|file| file.numbers().contains(&height)) {
            return file.open_record(height).map(RecordLocation::Known);
        }
        let mut scanned_readers = self.scanned_readers.iter();
        if let Some(reader) = scanned_readers.find(|reader| reader.numbers().contains(&height)) {
            return reader.open_record(height).map(RecordLocation::Known);
        }
        let heights = self.sealed_segments.get(&height).ok_or(io::ErrorKind::NotFound)?;
        let reader = self.sealed_readers.get_or_open(heights, || {
            let name = FileName::SealedSegment { heights: heights.clone() };
            RecordReader::open(&*self.disk, &name.to_string(), heights.clone()).map(Arc::new)
        })?;
        Ok(RecordLocation::InTable(reader, height))
    }

    fn create_segment(&mut self, first_height: u64) -> io::Result<RecordWriter> {
        // An open segment with a damaged copy of the height is sealed, so the repair overrides it.
        let damaged_index =
            self.writers.iter().position(|writer| writer.file.numbers().contains(&first_height));
        let evicted_index = (self.writers.len() == MAX_WRITER_COUNT).then_some(0);
        if let Some(index) = damaged_index.or(evicted_index) {
            let writer = self.writers.remove(index);
            self.seal_segment(writer.file)?;
        }
        open_segment(&*self.disk, first_height)
    }

    fn seal_segment(&mut self, file: RecordWriter) -> io::Result<()> {
        let heights = file.numbers();
        self.close_files();
        self.sealed_segments.insert(heights.clone(), heights.clone());
        file.seal_file(&*self.disk, &FileName::SealedSegment { heights }.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn a_slowly_growing_segment_is_sealed_early() {
        for (records_per_sync, expected_file_count) in [(1, 2), (10, 1)] {
            let disk = Arc::new(MemoryDisk::new());
            let mut store = HistoryStore::open(disk.clone(), 8 << 20).unwrap();
            for height in 1..=300 {
                store.append_record(height, &[1; 4000]).unwrap();
                if height % records_per_sync == 0 {
                    store.sync_data().unwrap();
                }
            }
            assert_eq!(disk.list_files().unwrap().len(), expected_file_count);
        }
    }
}
