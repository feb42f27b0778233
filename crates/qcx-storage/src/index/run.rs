//! A run: an immutable file of sorted entries for a range of heights, one frame to a page. A
//! partition has the same format, and only some of the fingerprints.

use super::summary::RunSummary;
use crate::disk::{Disk, FileReader, FileWriter, PAGE_SIZE, PageBuffer};
use crate::frame::{self, FRAME_HEADER_SIZE};
use crate::names::{FileName, Partition};
use crate::record_file::BUFFER_SIZE;
use std::io;
use std::ops::Range;

const ENTRY_SIZE: usize = 12;
const HEIGHT_BITS: u32 = 44;
pub const FINGERPRINT_BITS: u32 = 8 * ENTRY_SIZE as u32 - HEIGHT_BITS;
pub const ENTRIES_PER_PAGE: usize = (PAGE_SIZE - FRAME_HEADER_SIZE) / ENTRY_SIZE;
/// Bisection follows, so that keys chosen to skew the distribution cost only a logarithmic search.
const MAX_INTERPOLATION_COUNT: u32 = 4;

/// The high bits of a key's hash, followed by a height.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry(u128);

pub fn compute_fingerprint(key_hash: u64) -> u64 {
    key_hash >> (u64::BITS - FINGERPRINT_BITS)
}

/// Returns the smallest partition that has `fingerprint`.
pub fn select_partition(fingerprint: u64) -> Partition {
    Partition { level: 0, bit_count: FINGERPRINT_BITS, index: fingerprint }
}

pub fn list_fingerprints(Partition { bit_count, index, .. }: Partition) -> Range<u64> {
    index << (FINGERPRINT_BITS - bit_count)..(index + 1) << (FINGERPRINT_BITS - bit_count)
}

impl Entry {
    pub fn new(fingerprint: u64, height: u64) -> Self {
        assert!(height >> HEIGHT_BITS == 0, "height {height} exceeds {HEIGHT_BITS} bits");
        Self(u128::from(fingerprint) << HEIGHT_BITS | u128::from(height))
    }

    fn decode(encoded: &[u8; ENTRY_SIZE]) -> Self {
        let mut bytes = [0; size_of::<u128>()];
        bytes[..ENTRY_SIZE].copy_from_slice(encoded);
        Self(u128::from_le_bytes(bytes))
    }

    pub fn height(self) -> u64 {
        self.0 as u64 & ((1 << HEIGHT_BITS) - 1)
    }

    pub fn fingerprint(self) -> u64 {
        (self.0 >> HEIGHT_BITS) as u64
    }
}

fn search_page(entries: &[[u8; ENTRY_SIZE]], fingerprint: u64) -> impl Iterator<Item = u64> {
    let start = entries.partition_point(|entry| Entry::decode(entry).fingerprint() < fingerprint);
    let successors = entries[start..].iter().map(Entry::decode);
    successors.take_while(move |entry| entry.fingerprint() == fingerprint).map(Entry::height)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub heights: Range<u64>,
    pub page_count: u64,
    pub partition: Partition,
}

impl Run {
    pub fn from_file_name(name: FileName) -> Option<Self> {
        match name {
            FileName::IndexRun { heights, page_count } => {
                Some(Self { heights, page_count, partition: Partition::WHOLE })
            }
            FileName::IndexPartition { heights, partition, page_count } => {
                Some(Self { heights, page_count, partition })
            }
            _ => None,
        }
    }

    pub fn is_partition(&self) -> bool {
        self.partition != Partition::WHOLE
    }

    /// Readahead on all inputs of a merge would occupy the device for tens of milliseconds.
    pub fn open_file(&self, disk: &dyn Disk) -> io::Result<Box<dyn FileReader>> {
        let file = disk.open_reader(&self.to_file_name())?;
        file.disable_readahead()?;
        Ok(file)
    }

    pub fn to_file_name(&self) -> String {
        let Self { heights, page_count, partition } = self.clone();
        if self.is_partition() {
            return FileName::IndexPartition { heights, partition, page_count }.to_string();
        }
        FileName::IndexRun { heights, page_count }.to_string()
    }

    /// Returns the first page that can hold `fingerprint` or a higher one, which must be within the
    /// run's partition. Fingerprints are uniform, so interpolation finds it in a few reads.
    pub fn find_first_page(&self, file: &dyn FileReader, fingerprint: u64) -> io::Result<u64> {
        let mut pages = 0..self.page_count;
        let (mut bounds, mut probe_count) = (list_fingerprints(self.partition), 0);
        while !pages.is_empty() {
            let page_count = u128::from(pages.end - pages.start);
            let distance = if probe_count < MAX_INTERPOLATION_COUNT {
                page_count * u128::from(fingerprint - bounds.start)
                    / u128::from(bounds.end - bounds.start)
            } else {
                page_count / 2
            };
            probe_count += 1;
            let index = pages.start + distance as u64;
            let page = file.read_range(index * PAGE_SIZE as u64, PAGE_SIZE)?;
            let entries = self.parse_page(&page, index)?;
            let (first, last) = (
                Entry::decode(&entries[0]).fingerprint(),
                Entry::decode(&entries[entries.len() - 1]).fingerprint(),
            );
            if last < fingerprint {
                (pages.start, bounds.start) = (index + 1, last);
            } else if first >= fingerprint {
                (pages.end, bounds.end) = (index, first + 1);
            } else {
                return Ok(index);
            }
        }
        Ok(pages.start)
    }

    pub fn find_heights(
        &self,
        file: &dyn FileReader,
        fingerprint: u64,
        first_page: Option<u64>,
    ) -> io::Result<Vec<u64>> {
        let first_page = first_page.map_or_else(|| self.find_first_page(file, fingerprint), Ok)?;
        let mut heights = Vec::new();
        for index in first_page..self.page_count {
            let page = file.read_range(index * PAGE_SIZE as u64, PAGE_SIZE)?;
            let entries = self.parse_page(&page, index)?;
            heights.extend(search_page(entries, fingerprint));
            if Entry::decode(&entries[entries.len() - 1]).fingerprint() > fingerprint {
                break;
            }
        }
        Ok(heights)
    }

    /// Every page has at least one entry.
    fn parse_page<'a>(&self, page: &'a [u8], index: u64) -> io::Result<&'a [[u8; ENTRY_SIZE]]> {
        Ok(frame::parse_frame(page, self.get_frame_number(index))?.as_chunks().0)
    }

    pub fn read_pages(&self, file: &dyn FileReader, pages: Range<u64>) -> io::Result<Vec<Entry>> {
        let page_count = (pages.end - pages.start) as usize;
        let bytes = file.read_range(pages.start * PAGE_SIZE as u64, page_count * PAGE_SIZE)?;
        let mut entries = Vec::with_capacity(page_count * ENTRIES_PER_PAGE);
        for (index, page) in pages.zip(bytes.chunks(PAGE_SIZE)) {
            entries.extend(self.parse_page(page, index)?.iter().map(Entry::decode));
        }
        Ok(entries)
    }

    /// Differs between files, so that a page of another one does not verify.
    fn get_frame_number(&self, page_index: u64) -> u64 {
        let Partition { level, index, .. } = self.partition;
        (self.heights.end ^ index).rotate_left(32) ^ u64::from(level) << 28 ^ page_index
    }
}

pub struct RunWriter {
    temporary_name: &'static str,
    file: Box<dyn FileWriter>,
    /// With the pages so far.
    pub run: Run,
    summary: Option<RunSummary>,
    payload: Vec<u8>,
    buffer: PageBuffer,
}

impl RunWriter {
    pub fn create(
        disk: &dyn Disk,
        temporary_name: &'static str,
        heights: Range<u64>,
        partition: Partition,
        summary: Option<RunSummary>,
    ) -> io::Result<Self> {
        disk.remove_file(temporary_name)?;
        let file = disk.open_caching_writer(temporary_name)?;
        let (payload, buffer) = Default::default();
        let run = Run { heights, page_count: 0, partition };
        Ok(Self { temporary_name, file, run, summary, payload, buffer })
    }

    /// The entries of all calls must be in ascending order.
    pub fn append_entries(&mut self, entries: &[Entry]) -> io::Result<()> {
        for entry in entries {
            if let Some(summary) = &mut self.summary {
                summary.insert_fingerprint(entry.fingerprint());
            }
            self.payload.extend_from_slice(&entry.0.to_le_bytes()[..ENTRY_SIZE]);
            if self.payload.len() == ENTRIES_PER_PAGE * ENTRY_SIZE {
                self.finish_page();
                if self.buffer.len() == BUFFER_SIZE {
                    self.write_buffer()?;
                }
            }
        }
        Ok(())
    }

    pub fn publish_run(mut self, disk: &dyn Disk) -> io::Result<(Run, Option<RunSummary>)> {
        if !self.payload.is_empty() {
            self.finish_page();
        }
        self.write_buffer()?;
        self.file.sync_data()?;
        disk.rename_file(self.temporary_name, &self.run.to_file_name())?;
        Ok((self.run, self.summary))
    }

    fn finish_page(&mut self) {
        if let (Some(summary), Some(last)) = (&mut self.summary, self.payload.last_chunk()) {
            summary.finish_page(Entry::decode(last).fingerprint());
        }
        let number = self.run.get_frame_number(self.run.page_count);
        frame::append_frame(&mut self.buffer, number, &self.payload);
        self.buffer.pad_to_page();
        self.payload.clear();
        self.run.page_count += 1;
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        let offset = self.run.page_count * PAGE_SIZE as u64 - self.buffer.len() as u64;
        self.file.write_pages(offset, &self.buffer)?;
        self.file.start_writeback();
        self.buffer.clear();
        Ok(())
    }
}
