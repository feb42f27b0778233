//! A write-ahead log of opaque records, with one write and one fsync for each group of records.
//!
//! The log is one file of page-sized slots that are reused in ring order. Every page names its
//! group, so no superblock is updated, and a group normally overwrites allocated blocks: its fsync
//! writes no file system metadata. The file grows only when the ring is full.
//!
//! Each group ends with a parity page, from which recovery rebuilds any one of its pages. A last
//! group that lacks more counts as torn, unless an end marker proves that it was synced.

mod page;
mod recovery;
mod shared;

pub use shared::{LogPartition, PartitionId, PartitionRecords, SharedLog};

use crate::disk::{Disk, FileWriter, PAGE_SIZE, PageBuffer};
use bytes::Bytes;
use page::{FORMAT_VERSION, PAYLOAD_CAPACITY, PageHeader, Parity, RecordHeader};
use recovery::RebuiltPage;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use zerocopy::IntoBytes;

pub const WAL_FILE_NAME: &str = "write-ahead.log";
/// A stopped node's log in a backup. Only a disaster recovery reads it: as the live log, it would
/// let a replica contradict its later votes.
pub const SAVED_WAL_FILE_NAME: &str = "write-ahead.saved";
/// The file doubles, but by at most this many slots, which bounds the delay of one group.
const MAX_GROWTH_SLOT_COUNT: Slot = 512;
const MAX_PAGES_PER_WRITE: usize = 1024;

/// The index of a page in the file.
type Slot = u32;

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// Durable records are lost. The caller may `WriteAheadLog::reset` and recover from its peers.
    #[error("the write-ahead log is corrupt: {0}")]
    Corrupt(String),
    #[error(
        "write-ahead log format version {0} is not supported; expected at most {FORMAT_VERSION}"
    )]
    UnsupportedVersion(u32),
    #[error("record sequence {sequence} is not above the previous sequence {previous}")]
    SequenceNotIncreasing { sequence: u64, previous: u64 },
    #[error("the write-ahead log refuses writes after a failed write or fsync")]
    Poisoned,
    #[error("write-ahead log I/O failed: {0}")]
    Io(#[from] io::Error),
}

/// A `WriteAheadLog`, or a partition of a `SharedLog`.
pub trait RecordLog: Send {
    /// `sequence` is above that of every earlier record.
    fn queue_record(&mut self, sequence: u64, record: Vec<u8>);

    /// Makes the queued records durable. After an I/O error, every later call fails.
    fn sync_records(&mut self) -> Result<(), LogError>;

    /// Records durably that the last `sync_records` has completed, unless a later group proves it.
    /// Recovery then reports any damage to those records that it cannot repair.
    fn mark_end(&mut self) -> Result<(), LogError>;

    /// Allows the log to drop the records below `end_sequence`, except the latest record.
    fn discard_records(&mut self, end_sequence: u64);
}

struct Group {
    last_sequence: u64,
    slots: Vec<Slot>,
}

pub struct WriteAheadLog {
    file: Box<dyn FileWriter>,
    buffer: PageBuffer,
    slot_count: Slot,
    free_slots: VecDeque<Slot>,
    /// The groups that recovery needs, oldest first.
    groups: VecDeque<Group>,
    /// How many of `groups` the next group will declare obsolete.
    discarded_group_count: usize,
    next_group_number: u64,
    is_end_marked: bool,
    is_poisoned: bool,
    queued: Vec<(u64, Bytes)>,
}

impl RecordLog for WriteAheadLog {
    fn queue_record(&mut self, sequence: u64, record: Vec<u8>) {
        self.queued.push((sequence, record.into()));
    }

    fn sync_records(&mut self) -> Result<(), LogError> {
        let queued = std::mem::take(&mut self.queued);
        self.sync_group(&Vec::from_iter(
            queued.iter().map(|(sequence, record)| (*sequence, &record[..])),
        ))
    }

    /// The marker needs its own fsync: in the group's, it could become durable without the group.
    /// The next group overwrites it.
    fn mark_end(&mut self) -> Result<(), LogError> {
        self.check_health()?;
        if !self.is_end_marked {
            self.is_poisoned = true;
            self.write_end_markers(self.free_slots.front().copied().as_slice())?;
            self.sync_file()?;
            (self.is_poisoned, self.is_end_marked) = (false, true);
        }
        Ok(())
    }

    fn discard_records(&mut self, end_sequence: u64) {
        self.discard_before(end_sequence);
    }
}

impl WriteAheadLog {
    /// Returns the log and its records in sequence order, all of them durable. They may start with
    /// discarded records. A missing log is created and has no records.
    ///
    /// One damaged page in each group is repaired, and a torn last group is removed. Other damage to
    /// a retained group is `LogError::Corrupt`.
    pub fn open(disk: Arc<dyn Disk>) -> Result<(Self, Vec<(u64, Bytes)>), LogError> {
        let file = disk.open_writer(WAL_FILE_NAME)?;
        let contents = disk.read_file(WAL_FILE_NAME)?;
        let recovery = recovery::recover_log(&contents)?;
        let slot_count = (contents.len() / PAGE_SIZE) as Slot;
        let mut is_free = vec![true; slot_count as usize];
        for &slot in recovery.groups.iter().flat_map(|group| &group.slots) {
            is_free[slot as usize] = false;
        }
        let mut log = Self {
            file,
            buffer: PageBuffer::default(),
            slot_count,
            free_slots: (0..slot_count).filter(|&slot| is_free[slot as usize]).collect(),
            groups: recovery.groups,
            discarded_group_count: 0,
            next_group_number: recovery.next_group_number,
            is_end_marked: false,
            is_poisoned: false,
            queued: Vec::new(),
        };
        // The previous process may have exited between its last write and the fsync.
        log.sync_file()?;
        // Zeros would erase the proof that the torn pages give: that the preceding group was synced.
        log.write_end_markers(&recovery.torn_slots)?;
        log.write_rebuilt_pages(&recovery.rebuilt_pages)?;
        log.mark_end()?;
        Ok((log, recovery.records))
    }

    /// Like `open`, for the file `name`, but changes nothing.
    pub fn read_records(disk: &dyn Disk, name: &str) -> Result<Vec<(u64, Bytes)>, LogError> {
        match disk.read_file(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            contents => Self::parse_records(&contents?),
        }
    }

    /// Like `read_records`, for the `contents` of a log file.
    pub fn parse_records(contents: &[u8]) -> Result<Vec<(u64, Bytes)>, LogError> {
        Ok(recovery::recover_log(contents)?.records)
    }

    /// Deletes all records and returns an empty log.
    pub fn reset(disk: Arc<dyn Disk>) -> Result<Self, LogError> {
        disk.remove_file(WAL_FILE_NAME)?;
        Ok(Self::open(disk)?.0)
    }

    /// Makes the `(sequence, record)` pairs durable, atomically, and marks the end of the log.
    pub fn write_group(&mut self, records: &[(u64, &[u8])]) -> Result<(), LogError> {
        self.sync_group(records)?;
        self.mark_end()
    }

    fn sync_group(&mut self, records: &[(u64, &[u8])]) -> Result<(), LogError> {
        self.check_health()?;
        let Some(&(last_sequence, _)) = records.last() else { return Ok(()) };
        self.check_sequences(records)?;
        self.is_poisoned = true;
        let slots = self.write_records(records)?;
        self.sync_file()?;
        // The discarded groups were needed for recovery until this group became durable.
        let obsolete_groups = self.groups.drain(..std::mem::take(&mut self.discarded_group_count));
        self.free_slots.extend(obsolete_groups.flat_map(|group| group.slots));
        self.groups.push_back(Group { last_sequence, slots });
        self.next_group_number += 1;
        (self.is_poisoned, self.is_end_marked) = (false, false);
        Ok(())
    }

    /// After an I/O error, every later call fails, because a repeated fsync can report success for
    /// data that it lost.
    fn check_health(&self) -> Result<(), LogError> {
        if self.is_poisoned { Err(LogError::Poisoned) } else { Ok(()) }
    }

    fn sync_file(&mut self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// An end marker is a page of the next group that holds nothing.
    fn write_end_markers(&mut self, slots: &[Slot]) -> io::Result<()> {
        let header =
            PageHeader { group_number: self.next_group_number.into(), ..PageHeader::default() };
        self.write_slots(slots, |buffer| {
            page::append_page(buffer, header, &mut &mut [][..]);
        })
    }

    /// Lets each group survive the loss of a page again. A torn write cannot harm the intact pages,
    /// because the rebuilt ones go to free slots.
    fn write_rebuilt_pages(&mut self, pages: &[(usize, RebuiltPage)]) -> io::Result<()> {
        let slots = self.allocate_slots(pages.len())?;
        for ((group_index, _), &slot) in pages.iter().zip(&slots) {
            self.groups[*group_index].slots.push(slot);
        }
        let mut pages = pages.iter();
        self.write_slots(&slots, |buffer| {
            if let Some((_, RebuiltPage { header, payload })) = pages.next() {
                page::append_page(buffer, *header, &mut &mut [&payload[..]][..]);
            }
        })
    }

    /// Allows later groups to overwrite the records below `sequence`, except the latest record.
    pub fn discard_before(&mut self, sequence: u64) {
        let obsolete_count = self.groups.partition_point(|group| group.last_sequence < sequence);
        let obsolete_count = obsolete_count.min(self.groups.len().saturating_sub(1));
        self.discarded_group_count = self.discarded_group_count.max(obsolete_count);
    }

    pub fn get_file_size(&self) -> u64 {
        u64::from(self.slot_count) * PAGE_SIZE as u64
    }

    fn check_sequences(&self, records: &[(u64, &[u8])]) -> Result<(), LogError> {
        let mut latest = self.groups.back().map(|group| group.last_sequence);
        for &(sequence, _) in records {
            if let Some(previous) = latest.replace(sequence).filter(|&value| value >= sequence) {
                return Err(LogError::SequenceNotIncreasing { sequence, previous });
            }
        }
        Ok(())
    }

    fn write_records(&mut self, records: &[(u64, &[u8])]) -> io::Result<Vec<Slot>> {
        let record_headers: Vec<_> = (records.iter())
            .map(|&(sequence, bytes)| RecordHeader {
                sequence: sequence.into(),
                size: (bytes.len() as u64).into(),
            })
            .collect();
        let mut slices: Vec<&[u8]> = (record_headers.iter().zip(records))
            .flat_map(|(header, &(_, bytes))| [header.as_bytes(), bytes])
            .collect();
        let payload_size: usize = slices.iter().map(|slice| slice.len()).sum();
        let page_count = payload_size.div_ceil(PAYLOAD_CAPACITY);
        let retained_count = (self.groups.len() - self.discarded_group_count) as u64;
        let mut header = PageHeader {
            group_number: self.next_group_number.into(),
            first_retained_group: (self.next_group_number - retained_count).into(),
            page_count: (page_count as u32).into(),
            durable_slot_count: self.slot_count.into(),
            ..PageHeader::default()
        };
        let slots = self.allocate_slots(page_count + 1)?;
        let (mut source, mut parity) = (&mut slices[..], Parity::new());
        self.write_slots(&slots, |buffer| {
            if header.page_index < header.page_count {
                let offset = header.page_index.get() as usize * PAYLOAD_CAPACITY;
                header.payload_size.set((payload_size - offset).min(PAYLOAD_CAPACITY) as u32);
                parity.add_payload(page::append_page(buffer, header, &mut source));
            } else {
                page::append_page(buffer, header, &mut &mut [&parity.0[..]][..]);
            }
            header.page_index += 1;
        })?;
        Ok(slots)
    }

    /// If the file must grow, also prewrites spare slots for later groups.
    fn allocate_slots(&mut self, page_count: usize) -> io::Result<Vec<Slot>> {
        // The end marker needs a free slot.
        if page_count >= self.free_slots.len() {
            let required_end = self.slot_count + (page_count - self.free_slots.len()) as Slot;
            let new_end = required_end + required_end.min(MAX_GROWTH_SLOT_COUNT);
            self.erase_slots(&Vec::from_iter(required_end..new_end))?;
            self.free_slots.extend(self.slot_count..new_end);
            self.slot_count = new_end;
        }
        Ok(self.free_slots.drain(..page_count).collect())
    }

    fn erase_slots(&mut self, slots: &[Slot]) -> io::Result<()> {
        self.write_slots(slots, |buffer| buffer.append_bytes(&[0; PAGE_SIZE]))
    }

    /// Calls `append_page` for each slot, and issues one write for each run of adjacent slots.
    fn write_slots(
        &mut self,
        slots: &[Slot],
        mut append_page: impl FnMut(&mut PageBuffer),
    ) -> io::Result<()> {
        let runs = slots.chunk_by(|slot, next| slot + 1 == *next);
        for run in runs.flat_map(|run| run.chunks(MAX_PAGES_PER_WRITE)) {
            self.buffer.clear();
            run.iter().for_each(|_| append_page(&mut self.buffer));
            self.file.write_pages(u64::from(run[0]) * PAGE_SIZE as u64, &self.buffer)?;
        }
        Ok(())
    }
}
