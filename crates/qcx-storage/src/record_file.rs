//! An append-only file of consecutively numbered records, completed by a table of their locations.
//!
//! Each write is padded to a page boundary, so a torn write cannot damage a synced record.

use crate::disk::{Disk, FileReader, FileWriter, PAGE_SIZE, PageBuffer};
use crate::frame::{self, FRAME_HEADER_SIZE};
use crate::names::FileName;
use bytes::Bytes;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// A buffer is written once it has this size.
pub const BUFFER_SIZE: usize = 256 * 1024;
/// Half of a full buffer with a frame header. An fsync of the write-ahead log waits for the direct
/// writes that the device is executing; see journal/history-cost.md.
const MAX_WRITE_SIZE: usize = BUFFER_SIZE / 2 + PAGE_SIZE;
/// Evicting less saves less than its three system calls cost.
const MIN_EVICTED_BYTES: u64 = 3 * PAGE_SIZE as u64;

/// Needs no checksum: a wrong location yields a frame that does not verify.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Location {
    offset: U64,
    size: U64,
}

fn read_frame(file: &dyn FileReader, location: Location, number: u64) -> io::Result<Bytes> {
    if location.offset.get().saturating_add(location.size.get()) > file.get_size()? {
        let message = format!("record {number} extends beyond the end of its file");
        return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
    }
    let bytes = Bytes::from(file.read_range(location.offset.get(), location.size.get() as usize)?);
    Ok(bytes.slice_ref(frame::parse_frame(&bytes, number)?))
}

/// Returns the location of record `number` if it is intact at `offset` or after the padding there.
fn find_frame(file: &dyn FileReader, offset: u64, number: u64) -> io::Result<Option<Location>> {
    for offset in [offset, offset.next_multiple_of(PAGE_SIZE as u64)] {
        let result = file.read_range(offset, FRAME_HEADER_SIZE).and_then(|header| {
            let size = frame::get_frame_size(&header).ok_or(io::ErrorKind::InvalidData)?;
            let location = Location { offset: offset.into(), size: size.into() };
            read_frame(file, location, number).map(|_| location)
        });
        if !result.as_ref().is_err_and(frame::is_data_loss) {
            return result.map(Some);
        }
    }
    Ok(None)
}

/// One record, of which any thread can read any range.
#[derive(Clone)]
pub struct RecordParts(Source);

#[derive(Clone)]
enum Source {
    Memory(Bytes),
    File { file: Arc<dyn FileReader>, location: Location, number: u64 },
}

impl From<Bytes> for RecordParts {
    fn from(record: Bytes) -> Self {
        Self(Source::Memory(record))
    }
}

impl RecordParts {
    pub fn size(&self) -> usize {
        match &self.0 {
            Source::Memory(record) => record.len(),
            Source::File { location, .. } => {
                (location.size.get() as usize).saturating_sub(FRAME_HEADER_SIZE)
            }
        }
    }

    /// Verifies the record's checksum.
    pub fn read_whole(&self) -> io::Result<Bytes> {
        match &self.0 {
            Source::Memory(record) => Ok(record.clone()),
            Source::File { file, location, number } => read_frame(&**file, *location, *number),
        }
    }

    /// Verifies nothing: after damage, the bytes may even be those of another record.
    pub fn read_range(&self, range: Range<usize>) -> io::Result<Bytes> {
        if range.start > range.end || range.end > self.size() {
            let message = format!("range {range:?} is outside a record of {} bytes", self.size());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        match &self.0 {
            Source::Memory(record) => Ok(record.slice(range)),
            Source::File { file, location, .. } => {
                let offset = location.offset.get() + (FRAME_HEADER_SIZE + range.start) as u64;
                file.read_range(offset, range.len()).map(Bytes::from)
            }
        }
    }
}

/// Reads a complete file through its table, or an incomplete one through a scan.
pub struct RecordReader {
    file: Arc<dyn FileReader>,
    /// The size when the file was opened.
    file_size: u64,
    numbers: Range<u64>,
    scanned_locations: Vec<Location>,
    /// Whether the scan has ended at a damaged record, and not at the end of the written ones.
    has_damaged_record: bool,
}

impl RecordReader {
    pub fn open(disk: &dyn Disk, name: &str, numbers: Range<u64>) -> io::Result<Self> {
        Self::new(disk.open_reader(name)?.into(), numbers)
    }

    pub fn new(file: Arc<dyn FileReader>, numbers: Range<u64>) -> io::Result<Self> {
        let file_size = file.get_size()?;
        Ok(Self {
            file,
            file_size,
            numbers,
            scanned_locations: Vec::new(),
            has_damaged_record: false,
        })
    }

    /// Returns `None` if `file` is not a history segment.
    pub fn open_segment(disk: &dyn Disk, file: &FileName) -> io::Result<Option<Self>> {
        let name = file.to_string();
        Ok(match file {
            FileName::OpenSegment { first_height } => {
                Some(Self::scan_file(disk, &name, *first_height)?)
            }
            FileName::SealedSegment { heights } => Some(Self::open(disk, &name, heights.clone())?),
            _ => None,
        })
    }

    /// Finds the intact prefix of a file that has no table.
    pub fn scan_file(disk: &dyn Disk, name: &str, first_number: u64) -> io::Result<Self> {
        let mut reader = Self::open(disk, name, first_number..first_number)?;
        reader.continue_scan().map(|()| reader)
    }

    /// Finds the records that were appended since `scan_file`.
    pub fn continue_scan(&mut self) -> io::Result<()> {
        loop {
            let last = self.scanned_locations.last();
            let offset = last.map_or(0, |last| last.offset.get() + last.size.get());
            // A running node may complete the record after `find_frame` has failed.
            let file_size = self.file.get_size()?;
            let Some(location) = find_frame(&*self.file, offset, self.numbers.end)? else {
                self.has_damaged_record = match self.is_end_of_records(offset, file_size) {
                    Err(error) if frame::is_data_loss(&error) => true,
                    is_end => !is_end?,
                };
                return Ok(());
            };
            self.scanned_locations.push(location);
            self.numbers.end += 1;
        }
    }

    /// Whether the bytes from `offset` to `file_size` are padding, an unfinished write or the table.
    fn is_end_of_records(&self, offset: u64, file_size: u64) -> io::Result<bool> {
        let bytes = self.file.read_range(offset, file_size.saturating_sub(offset) as usize)?;
        let padding_size = (offset.next_multiple_of(PAGE_SIZE as u64) - offset) as usize;
        let (padding, pages) = bytes.split_at(padding_size.min(bytes.len()));
        let is_padded = padding.iter().take(FRAME_HEADER_SIZE).all(|&byte| byte == 0);
        let is_table = (self.scanned_locations.first())
            .is_some_and(|first| pages.starts_with(first.as_bytes()));
        let is_unfinished = |bytes| frame::is_frame_prefix(bytes, self.numbers.end);
        Ok(is_unfinished(&bytes) || (is_padded && (is_table || is_unfinished(pages))))
    }

    pub fn numbers(&self) -> Range<u64> {
        self.numbers.clone()
    }

    /// Like `numbers`, but includes the damaged record at which the scan has ended.
    pub(crate) fn get_written_numbers(&self) -> Range<u64> {
        self.numbers.start..self.numbers.end + u64::from(self.has_damaged_record)
    }

    pub fn read_record(&self, number: u64) -> io::Result<Bytes> {
        self.open_record(number)?.read_whole()
    }

    pub(crate) fn open_record(&self, number: u64) -> io::Result<RecordParts> {
        if !self.numbers.contains(&number) {
            let message = format!("record {number} is outside the file's range {:?}", self.numbers);
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        let index = (number - self.numbers.start) as usize;
        let location = match self.scanned_locations.get(index) {
            Some(&location) => location,
            None => self.read_location(index)?,
        };
        Ok(RecordParts(Source::File { file: self.file.clone(), location, number }))
    }

    fn read_location(&self, index: usize) -> io::Result<Location> {
        let table_size = (self.numbers.end - self.numbers.start) as usize * size_of::<Location>();
        let distance = table_size.next_multiple_of(PAGE_SIZE) - index * size_of::<Location>();
        let offset = self.file_size.saturating_sub(distance as u64);
        let bytes = self.file.read_range(offset, size_of::<Location>())?;
        let is_in_file = |location: &Location| {
            location.offset.get().saturating_add(location.size.get()) <= self.file_size
        };
        let location = Location::read_from_bytes(&bytes).ok().filter(is_in_file);
        location.ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, format!("table entry {index} is corrupt"))
        })
    }
}

/// Must not be used after an error.
pub struct RecordWriter {
    name: String,
    file: Box<dyn FileWriter>,
    reader: RecordReader,
    buffer: PageBuffer,
    buffer_offset: u64,
    /// The pages that leave the page cache after the next sync, in ascending order.
    uncached_ranges: Vec<Range<u64>>,
}

impl RecordWriter {
    /// `file` is the writer of `name`. If it is not empty, its intact records may only be sealed.
    pub fn new(
        disk: &dyn Disk,
        name: &str,
        file: Box<dyn FileWriter>,
        first_number: u64,
    ) -> io::Result<Self> {
        let reader = RecordReader::scan_file(disk, name, first_number)?;
        let buffer_offset = reader.file_size.next_multiple_of(PAGE_SIZE as u64);
        let buffer = PageBuffer::default();
        Ok(Self {
            name: name.to_owned(),
            file,
            reader,
            buffer,
            buffer_offset,
            uncached_ranges: Vec::new(),
        })
    }

    pub fn numbers(&self) -> Range<u64> {
        self.reader.numbers()
    }

    pub fn size(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    pub fn append_record(&mut self, record: &[u8]) -> io::Result<()> {
        self.append_partly_cached(record, record.len())
    }

    /// Only the first `cached_size` bytes of `record` need to stay in the page cache.
    pub fn append_partly_cached(&mut self, record: &[u8], cached_size: usize) -> io::Result<()> {
        let offset = self.size();
        frame::append_frame(&mut self.buffer, self.reader.numbers.end, record);
        let location = Location { offset: offset.into(), size: (self.size() - offset).into() };
        self.reader.scanned_locations.push(location);
        self.reader.numbers.end += 1;
        let cached_end = offset + (FRAME_HEADER_SIZE + cached_size) as u64;
        let start = cached_end.next_multiple_of(PAGE_SIZE as u64);
        let end = self.size() - self.size() % PAGE_SIZE as u64;
        self.uncached_ranges.extend((start + MIN_EVICTED_BYTES <= end).then_some(start..end));
        if self.buffer.len() >= BUFFER_SIZE { self.write_buffer() } else { Ok(()) }
    }

    /// Returns `None` while a record is only in the buffer.
    pub fn get_reader(&self) -> Option<&RecordReader> {
        self.buffer.is_empty().then_some(&self.reader)
    }

    pub fn sync_data(&mut self) -> io::Result<()> {
        self.write_buffer()?;
        self.file.sync_data()?;
        self.uncached_ranges.drain(..).try_for_each(|offsets| self.file.evict_pages(offsets))
    }

    /// Writes the table at the end of the file, makes the file durable and renames it.
    pub fn seal_file(mut self, disk: &dyn Disk, sealed_name: &str) -> io::Result<()> {
        self.write_buffer()?;
        self.buffer.append_bytes(self.reader.scanned_locations.as_bytes());
        self.sync_data()?;
        disk.rename_file(&self.name, sealed_name)
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.buffer.pad_to_page();
        let (start, end) = (self.buffer_offset, self.size());
        let boundaries = self.uncached_ranges.iter().flat_map(|range| [range.start, range.end]);
        for boundary in boundaries.filter(|&boundary| boundary > start).chain([end]) {
            let range = (self.buffer_offset - start) as usize..(boundary - start) as usize;
            for pages in self.buffer[range].chunks(MAX_WRITE_SIZE) {
                self.file.write_pages(self.buffer_offset, pages)?;
                self.buffer_offset += pages.len() as u64;
            }
        }
        self.file.start_writeback();
        self.buffer.clear();
        Ok(())
    }
}
