//! The location of each history record, which the appending thread shares with the reading ones.

use crate::disk::SegmentChange;
use crate::listing::{ListingKind, UnreadListings};
use crate::names::FileName;
use crate::open_files::OpenFiles;
use crate::record_file::{RecordParts, RecordReader};
use crate::{Disk, is_data_loss};
use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::{RangeMap, RangeSet};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

pub struct RecordCatalog {
    disk: Arc<dyn Disk>,
    stored_heights: RangeSet<u64>,
    /// Maps a height to the full range of the sealed segment that holds it.
    sealed_segments: RangeMap<u64, Range<u64>>,
    /// The segments that overlapped another at the start, so they may have a second copy of a record.
    overlapping_segments: Vec<Range<u64>>,
    unread_listings: UnreadListings,
    /// The records of the segments that are being appended.
    open_records: BTreeMap<u64, RecordParts>,
    sealed_readers: OpenFiles<Arc<RecordReader>>,
    /// The open segments of a read-only store.
    pub(crate) scanned_readers: Vec<RecordReader>,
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

/// A repair is usually shorter than the segment that it overlaps, so the shorter one is read first.
fn get_read_order(heights: &Range<u64>) -> (u64, u64) {
    (heights.end - heights.start, heights.start)
}

impl RecordCatalog {
    pub(crate) fn new(disk: Arc<dyn Disk>, scanned_readers: Vec<RecordReader>) -> io::Result<Self> {
        let mut ranges = Vec::new();
        for name in FileName::list_files(&*disk)? {
            if let FileName::SealedSegment { heights } = name {
                ranges.push(heights);
            }
        }
        ranges.sort_by_key(|heights| std::cmp::Reverse(get_read_order(heights)));
        let (mut sealed_segments, mut overlapping_segments) = (RangeMap::new(), Vec::new());
        for heights in &ranges {
            let overlapped = sealed_segments.overlapping(heights).map(|(_, other)| other);
            overlapping_segments.extend(overlapped.cloned());
            sealed_segments.insert(heights.clone(), heights.clone());
        }
        let scanned_ranges =
            scanned_readers.iter().map(RecordReader::numbers).filter(|heights| !heights.is_empty());
        let unread_listings = UnreadListings::new(&*disk, ListingKind::Segments);
        Ok(Self {
            disk,
            stored_heights: ranges
                .iter()
                .cloned()
                .chain(scanned_ranges)
                .chain(unread_listings.iter_heights())
                .collect(),
            unread_listings,
            sealed_segments,
            overlapping_segments,
            open_records: BTreeMap::new(),
            sealed_readers: OpenFiles::new(),
            scanned_readers,
        })
    }

    pub fn stored_heights(&self) -> &RangeSet<u64> {
        &self.stored_heights
    }

    pub(crate) fn insert_record(&mut self, height: u64, record: RecordParts) {
        self.stored_heights.insert(height..height + 1);
        self.relocate_record(height, record);
    }

    pub(crate) fn relocate_record(&mut self, height: u64, record: RecordParts) {
        self.open_records.insert(height, record);
    }

    pub(crate) fn add_sealed_segment(&mut self, heights: Range<u64>) {
        self.close_files();
        self.open_records.retain(|height, _| !heights.contains(height));
        self.sealed_segments.insert(heights.clone(), heights);
    }

    /// Returns `None` for a gap, and reads no record. Errors of later reads go to `handle_read_error`.
    pub fn locate_record(&mut self, height: u64) -> io::Result<Option<RecordLocation>> {
        self.load_listing(height)?;
        if !self.stored_heights.contains(&height) {
            return Ok(None);
        }
        let result = self.locate_stored_record(height);
        result.map(Some).or_else(|error| self.handle_read_error(height, error).map(|()| None))
    }

    /// Like `HistoryStore::read_record`. It does not hold the lock while it reads.
    pub fn read_record(catalog: &Mutex<Self>, height: u64) -> io::Result<Option<Bytes>> {
        Self::read_parts(catalog, height, |record| record.read_whole())
    }

    /// Calls `read` with each copy of the record, until it finds one intact.
    pub fn read_parts(
        catalog: &Mutex<Self>,
        height: u64,
        read: impl Fn(RecordParts) -> io::Result<Bytes>,
    ) -> io::Result<Option<Bytes>> {
        loop {
            let Some(location) = catalog.lock().locate_record(height)? else { return Ok(None) };
            match location.open_record().and_then(&read) {
                Ok(record) => return Ok(Some(record)),
                Err(error) => catalog.lock().handle_read_error(height, error)?,
            }
        }
    }

    /// Selects another copy of the record, or makes `height` a gap, if `error` shows that the record
    /// is lost. Returns any other error.
    pub fn handle_read_error(&mut self, height: u64, error: io::Error) -> io::Result<()> {
        if !is_data_loss(&error) {
            return Err(error);
        }
        if let Some(heights) = self.find_next_copy(height) {
            self.sealed_segments.insert(height..height + 1, heights);
            return Ok(());
        }
        tracing::warn!(height, %error, "history record is lost");
        let is_file_missing = error.kind() == io::ErrorKind::NotFound;
        self.stored_heights.remove(match self.sealed_segments.get_key_value(&height) {
            Some((heights, _)) if is_file_missing => heights.clone(),
            _ => height..height + 1,
        });
        Ok(())
    }

    fn find_next_copy(&self, height: u64) -> Option<Range<u64>> {
        let failed_order = get_read_order(self.sealed_segments.get(&height)?);
        let copies = (self.overlapping_segments.iter())
            .filter(|heights| heights.contains(&height) && get_read_order(heights) > failed_order);
        copies.min_by_key(|heights| get_read_order(heights)).cloned()
    }

    pub fn apply_change(&mut self, change: &SegmentChange) -> io::Result<()> {
        match change {
            SegmentChange::Lost(heights) => self.remove_records(heights, heights),
            SegmentChange::Damaged { segment, heights } => self.remove_records(segment, heights),
            SegmentChange::Found(heights) => self.restore_segment(heights),
        }
    }

    /// Fills the gaps within `heights` from the sealed segment of those heights.
    fn restore_segment(&mut self, heights: &Range<u64>) -> io::Result<()> {
        self.load_listing(heights.start)?;
        for gap in self.stored_heights.gaps(heights) {
            self.sealed_segments.insert(gap, heights.clone());
        }
        self.stored_heights.insert(heights.clone());
        Ok(())
    }

    /// Makes a gap of those `heights` that are read from the sealed `segment`.
    fn remove_records(&mut self, segment: &Range<u64>, heights: &Range<u64>) -> io::Result<()> {
        self.load_listing(heights.start)?;
        let parts = self.sealed_segments.overlapping(heights);
        for (part, _) in parts.filter(|(_, other)| *other == segment) {
            self.stored_heights.remove(part.start.max(heights.start)..part.end.min(heights.end));
        }
        let repaired = self.open_records.range(heights.clone());
        self.stored_heights.extend(repaired.map(|(&height, _)| height..height + 1));
        Ok(())
    }

    pub(crate) fn close_files(&mut self) {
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
        if let Some(record) = self.open_records.get(&height) {
            return Ok(RecordLocation::Known(record.clone()));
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
}
