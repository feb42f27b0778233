//! One log file that holds the logs of several directories, so that they share each fsync.
//!
//! While its records are in the shared log, a directory has a marker file instead of its own log.
//! A copy of the directory thus has no log, and never an outdated one. The marker's name is unique
//! to one shared log, so no other can supply outdated records either.

use super::{LogError, RecordLog, WAL_FILE_NAME, WriteAheadLog};
use crate::disk::{Disk, PAGE_SIZE};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// An idle partition's records are written again once this many bytes follow them, or they would
/// keep every later slot from being reused.
const MIN_RELOCATION_DISTANCE: u64 = 4 << 20;
/// The distance is also this multiple of all retained bytes, which bounds the share of rewrites.
const RELOCATION_FACTOR: u64 = 4;

pub type PartitionId = u16;
/// By sequence.
pub type PartitionRecords = BTreeMap<u64, Bytes>;

/// Follows each record.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Trailer {
    partition: U16,
    sequence: U64,
}

pub struct SharedLog {
    marker_name: String,
    state: Arc<Mutex<SharedState>>,
}

/// One directory's records in a shared log.
pub struct LogPartition {
    id: PartitionId,
    state: Arc<Mutex<SharedState>>,
    /// The log's next group number after this partition's last sync.
    next_group_number: u64,
}

struct SharedState {
    /// Its sequence numbers are positions: the approximate count of bytes written before.
    log: WriteAheadLog,
    next_position: u64,
    /// The records that each partition has not discarded, oldest first.
    retained: BTreeMap<PartitionId, VecDeque<RetainedRecord>>,
    retained_size: u64,
}

struct RetainedRecord {
    sequence: u64,
    position: u64,
    bytes: Bytes,
}

impl SharedLog {
    /// No other shared log may ever have `marker_name`.
    pub fn create(disk: Arc<dyn Disk>, marker_name: String) -> Result<Self, LogError> {
        let log = WriteAheadLog::reset(disk)?;
        let (next_position, retained, retained_size) = Default::default();
        let state = SharedState { log, next_position, retained, retained_size };
        Ok(Self { marker_name, state: Arc::new(state.into()) })
    }

    /// Replaces the log of `disk`, which holds `records`, with a partition and the marker.
    pub fn import_log(
        &self,
        id: PartitionId,
        disk: &dyn Disk,
        records: &[(u64, Bytes)],
    ) -> Result<LogPartition, LogError> {
        let mut partition = LogPartition { id, state: self.state.clone(), next_group_number: 0 };
        for (sequence, record) in records {
            partition.queue_record(*sequence, record.to_vec());
        }
        partition.sync_records()?;
        partition.mark_end()?;
        disk.open_writer(&self.marker_name)?;
        disk.remove_file(WAL_FILE_NAME)?;
        Ok(partition)
    }

    /// Reads the shared log on `disk`. Each partition has a suffix of its records, without gaps.
    pub fn read_partitions(
        disk: &dyn Disk,
    ) -> Result<BTreeMap<PartitionId, PartitionRecords>, LogError> {
        let mut partitions = BTreeMap::<_, PartitionRecords>::new();
        for (position, bytes) in WriteAheadLog::read_records(disk, WAL_FILE_NAME)? {
            let (record, trailer) = Trailer::read_from_suffix(&bytes)
                .map_err(|_| LogError::Corrupt(format!("record {position} has no trailer")))?;
            let records = partitions.entry(trailer.partition.get()).or_default();
            records.insert(trailer.sequence.get(), bytes.slice_ref(record));
        }
        Ok(partitions)
    }

    /// Reverses `import_log`. After an interruption, the marker remains and the call can be repeated.
    pub fn export_log(
        disk: Arc<dyn Disk>,
        marker_name: &str,
        records: &PartitionRecords,
    ) -> Result<(), LogError> {
        if !records.is_empty() {
            let records = records.iter().map(|(&sequence, record)| (sequence, &record[..]));
            WriteAheadLog::reset(disk.clone())?.write_group(&Vec::from_iter(records))?;
        }
        Ok(disk.remove_file(marker_name)?)
    }
}

impl SharedState {
    fn append_record(&mut self, id: PartitionId, sequence: u64, bytes: Bytes) {
        let position = self.next_position;
        self.next_position += bytes.len() as u64;
        self.log.queued.push((position, bytes.clone()));
        self.retained.entry(id).or_default().push_back(RetainedRecord {
            sequence,
            position,
            bytes,
        });
    }

    fn find_oldest_record(&self) -> Option<(u64, PartitionId)> {
        self.retained
            .iter()
            .filter_map(|(&id, records)| Some((records.front()?.position, id)))
            .min()
    }

    /// Relocates all records of a partition together, so that recovery finds no gap.
    fn free_old_slots(&mut self) {
        let distance = MIN_RELOCATION_DISTANCE.max(RELOCATION_FACTOR * self.retained_size);
        let min_position = self.next_position.saturating_sub(distance);
        while let Some((position, id)) = self.find_oldest_record() {
            if position >= min_position {
                return self.log.discard_before(position);
            }
            for record in self.retained.remove(&id).unwrap_or_default() {
                self.append_record(id, record.sequence, record.bytes);
            }
        }
    }
}

impl LogPartition {
    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().expect("no code panics while it holds the shared log's lock")
    }
}

impl RecordLog for LogPartition {
    fn queue_record(&mut self, sequence: u64, mut record: Vec<u8>) {
        let trailer = Trailer { partition: self.id.into(), sequence: sequence.into() };
        record.extend_from_slice(trailer.as_bytes());
        let mut state = self.lock_state();
        state.retained_size += record.len() as u64;
        state.append_record(self.id, sequence, record.into());
    }

    /// Also syncs the queued records of every other partition.
    fn sync_records(&mut self) -> Result<(), LogError> {
        let mut state = self.lock_state();
        if !state.log.queued.is_empty() {
            state.free_old_slots();
            // This accounts for the padding and the parity page.
            state.next_position += 2 * PAGE_SIZE as u64;
        }
        state.log.sync_records()?;
        let next_group_number = state.log.next_group_number;
        drop(state);
        self.next_group_number = next_group_number;
        Ok(())
    }

    fn mark_end(&mut self) -> Result<(), LogError> {
        let log = &mut self.lock_state().log;
        if log.next_group_number == self.next_group_number { log.mark_end() } else { Ok(()) }
    }

    fn discard_records(&mut self, end_sequence: u64) {
        let SharedState { retained, retained_size, .. } = &mut *self.lock_state();
        let records = retained.entry(self.id).or_default();
        let obsolete_count = records.partition_point(|record| record.sequence < end_sequence);
        for record in records.drain(..obsolete_count.min(records.len().saturating_sub(1))) {
            *retained_size -= record.bytes.len() as u64;
        }
    }
}
