//! One record for each height, in segment files of consecutive heights.
//!
//! Heights may arrive in any order. A record that fails its checksum becomes a gap, and storing the
//! height again repairs it with a new segment. No segment that holds a record is ever deleted.

use crate::Disk;
use crate::names::FileName;
use crate::record_catalog::RecordCatalog;
use crate::record_file::{RecordReader, RecordWriter};
use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// One for new batches, one for each peer's stream, one for backfill and one for a repair.
const MAX_WRITER_COUNT: usize = 6;
/// A restart scans the open segments, and a light load may run on a slow disk. So a segment that
/// has been synced this often is sealed at an eighth of `segment_bytes`.
const EARLY_SEAL_SYNC_COUNT: u32 = 256;

/// Must not be used after a failed write or sync.
pub struct HistoryStore {
    disk: Arc<dyn Disk>,
    segment_bytes: u64,
    catalog: Arc<Mutex<RecordCatalog>>,
    /// Least recently used first.
    writers: Vec<OpenSegment>,
}

struct OpenSegment {
    file: RecordWriter,
    /// The catalog holds a copy of each record from this height on.
    unwritten_height: u64,
    is_synced: bool,
    sync_count: u32,
}

impl OpenSegment {
    fn release_written_records(&mut self, catalog: &Mutex<RecordCatalog>) -> io::Result<()> {
        let Some(reader) = self.file.get_reader() else { return Ok(()) };
        let end = reader.numbers().end;
        for height in std::mem::replace(&mut self.unwritten_height, end)..end {
            catalog.lock().relocate_record(height, reader.open_record(height)?);
        }
        Ok(())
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
            let name = name.to_string();
            if !heights.is_empty() {
                file.seal_file(&*disk, &FileName::SealedSegment { heights }.to_string())?;
            } else if RecordReader::scan_file(&*disk, &name, first_height)?
                .get_written_numbers()
                .is_empty()
            {
                disk.remove_file(&name)?;
            } else {
                // It may hold the last copy of the records behind its damaged first one.
                disk.rename_file(&name, &format!("{name}.damaged"))?;
            }
        }
        Ok(Self { segment_bytes, ..Self::open_read_only(disk)? })
    }

    /// Changes no file, so a node may be running. The caller must not append. A damaged record of
    /// an open segment is a gap up to which `get_last_height` reaches.
    pub fn open_read_only(disk: Arc<dyn Disk>) -> io::Result<Self> {
        Self::scan_disk(disk, Vec::new())
    }

    /// Makes a read-only store see new records, without scanning the known ones again.
    pub fn refresh_records(&mut self) -> io::Result<()> {
        let old_readers = std::mem::take(&mut self.catalog.lock().scanned_readers);
        *self = Self::scan_disk(self.disk.clone(), old_readers)?;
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
                Ok(reader) if reader.get_written_numbers().is_empty() => {}
                // The node has sealed it, so the next listing has it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => scanned_readers.push(result?),
            }
        }
        let catalog = Arc::new(RecordCatalog::new(disk.clone(), scanned_readers)?.into());
        Ok(Self { disk, segment_bytes: 0, catalog, writers: Vec::new() })
    }

    /// Lets other threads read. The store holds the lock during no write or sync.
    pub fn catalog(&self) -> &Arc<Mutex<RecordCatalog>> {
        &self.catalog
    }

    /// Includes heights that are not durable until the next `sync_data`.
    pub fn stored_heights(&self) -> RangeSet<u64> {
        self.catalog.lock().stored_heights().clone()
    }

    /// Returns 0 if the store is empty.
    pub fn get_last_height(&self) -> u64 {
        let catalog = self.catalog.lock();
        let written = catalog.scanned_readers.iter().map(RecordReader::get_written_numbers);
        let ranges = written.chain(catalog.stored_heights().last().cloned());
        ranges.map(|heights| heights.end - 1).max().unwrap_or(0)
    }

    pub fn contains_height(&self, height: u64) -> bool {
        self.catalog.lock().stored_heights().contains(&height)
    }

    /// Does nothing if `height` is stored.
    pub fn append_record(&mut self, height: u64, record: &[u8]) -> io::Result<()> {
        self.append_partly_cached(height, Bytes::copy_from_slice(record), record.len())
    }

    /// Like `append_record`. Only the first `cached_size` bytes need to stay in the page cache.
    pub fn append_partly_cached(
        &mut self,
        height: u64,
        record: Bytes,
        cached_size: usize,
    ) -> io::Result<()> {
        if self.contains_height(height) {
            return Ok(());
        }
        let index = self.writers.iter().position(|writer| writer.file.numbers().end == height);
        let mut writer = match index {
            Some(index) => self.writers.remove(index),
            None => self.create_segment(height)?,
        };
        self.catalog.lock().insert_record(height, record.clone().into());
        writer.file.append_partly_cached(&record, cached_size)?;
        writer.is_synced = false;
        let divisor = if writer.sync_count < EARLY_SEAL_SYNC_COUNT { 1 } else { 8 };
        if writer.file.size() >= self.segment_bytes / divisor || self.contains_height(height + 1) {
            return self.seal_segment(writer.file);
        }
        writer.release_written_records(&self.catalog)?;
        self.writers.push(writer);
        Ok(())
    }

    pub fn sync_data(&mut self) -> io::Result<()> {
        for writer in self.writers.iter_mut().filter(|writer| !writer.is_synced) {
            writer.file.sync_data()?;
            writer.release_written_records(&self.catalog)?;
            writer.is_synced = true;
            writer.sync_count += 1;
        }
        Ok(())
    }

    /// Returns `None` for a gap, which includes a record that this call finds damaged. After an
    /// error, the record is still considered stored.
    pub fn read_record(&self, height: u64) -> io::Result<Option<Bytes>> {
        RecordCatalog::read_record(&self.catalog, height)
    }

    /// Seals the open segment that holds `height`, if there is one.
    pub fn seal_segment_at(&mut self, height: u64) -> io::Result<()> {
        let index = self.writers.iter().position(|writer| writer.file.numbers().contains(&height));
        let Some(writer) = index.map(|index| self.writers.remove(index)) else { return Ok(()) };
        self.seal_segment(writer.file)
    }

    /// Returns the heights of each segment that is being appended.
    pub fn list_open_heights(&self) -> Vec<Range<u64>> {
        self.writers.iter().map(|writer| writer.file.numbers()).collect()
    }

    /// Closes the files that reads have opened, so that an archived one frees its space.
    pub fn close_files(&mut self) {
        self.catalog.lock().close_files();
    }

    fn create_segment(&mut self, first_height: u64) -> io::Result<OpenSegment> {
        // An open segment with a damaged copy of the height is sealed, so the repair overrides it.
        let damaged_index =
            self.writers.iter().position(|writer| writer.file.numbers().contains(&first_height));
        let evicted_index = (self.writers.len() == MAX_WRITER_COUNT).then_some(0);
        if let Some(index) = damaged_index.or(evicted_index) {
            let writer = self.writers.remove(index);
            self.seal_segment(writer.file)?;
        }
        let file = open_segment(&*self.disk, first_height)?;
        Ok(OpenSegment { file, unwritten_height: first_height, is_synced: true, sync_count: 0 })
    }

    fn seal_segment(&mut self, file: RecordWriter) -> io::Result<()> {
        let heights = file.numbers();
        let name = FileName::SealedSegment { heights: heights.clone() };
        file.seal_file(&*self.disk, &name.to_string())?;
        self.catalog.lock().add_sealed_segment(heights);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn partly_cached_records_are_readable_in_the_buffer_the_file_and_after_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(crate::DirectoryDisk::open(&directory).unwrap());
        let create_record = |height: u64| {
            Bytes::from_iter((0..height * 37_813 % 300_000).map(|index| (index % 251) as u8))
        };
        let records = Vec::from_iter((0..20).map(create_record));
        let check_records = |store: &HistoryStore, last_height| {
            for (height, record) in (0..=last_height).zip(&records) {
                assert!(store.read_record(height).unwrap().as_ref() == Some(record), "{height}");
            }
        };
        let mut store = HistoryStore::open(disk.clone(), 1 << 20).unwrap();
        for (height, record) in (0..).zip(&records) {
            let cached_size = record.len() * (height as usize % 4) / 3;
            store.append_partly_cached(height, record.clone(), cached_size).unwrap();
            if height % 7 == 6 {
                store.sync_data().unwrap();
            }
            check_records(&store, height);
        }
        store.sync_data().unwrap();
        check_records(&HistoryStore::open(disk, 1 << 20).unwrap(), 19);
    }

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
