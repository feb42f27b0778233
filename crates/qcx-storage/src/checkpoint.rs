//! Checkpoint files: records numbered from 0, which become visible all at once.

use crate::Disk;
use crate::names::FileName;
pub use crate::record_file::RecordReader as CheckpointReader;
use crate::record_file::RecordWriter;
use crate::retention::{read_common_base_height, read_retention_height};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

const TEMPORARY_NAME: &str = "checkpoint.tmp";
const RETAINED_TEMPORARY_NAME: &str = "retained.tmp";
/// The older checkpoint is the fallback if the newer one is corrupt.
pub const RETAINED_CHECKPOINT_COUNT: usize = 2;

pub struct CheckpointStore {
    disk: Arc<dyn Disk>,
    record_counts: BTreeMap<u64, u64>,
}

/// An unpublished checkpoint. A store has at most one at a time.
pub struct CheckpointWriter(RecordWriter);

impl CheckpointWriter {
    pub fn append_record(&mut self, record: &[u8]) -> io::Result<()> {
        self.0.append_record(record)
    }
}

/// The retained checkpoint is durable on return.
pub fn write_retained_file<'a>(
    disk: &dyn Disk,
    temporary_name: &str,
    height: u64,
    mut records: impl Iterator<Item = &'a [u8]>,
) -> io::Result<()> {
    disk.remove_file(temporary_name)?;
    let mut writer = RecordWriter::new(disk, temporary_name, disk.open_writer(temporary_name)?, 0)?;
    records.try_for_each(|record| writer.append_record(record))?;
    let name = FileName::RetainedCheckpoint { height, record_count: writer.numbers().end };
    writer.seal_file(disk, &name.to_string()).map(drop)
}

impl CheckpointStore {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        disk.remove_file(TEMPORARY_NAME)?;
        disk.remove_file(RETAINED_TEMPORARY_NAME)?;
        let mut store = Self { disk, record_counts: BTreeMap::new() };
        for name in FileName::list_files(&*store.disk)? {
            if let FileName::Checkpoint { height, record_count } = name {
                store.record_counts.insert(height, record_count);
            }
        }
        Ok(store)
    }

    /// Returns the heights of the published checkpoints, newest first.
    pub fn list_heights(&self) -> Vec<u64> {
        self.record_counts.keys().rev().copied().collect()
    }

    /// The reader remains usable after the checkpoint is removed.
    pub fn open_checkpoint(&self, height: u64) -> io::Result<CheckpointReader> {
        let &record_count = self.record_counts.get(&height).ok_or(io::ErrorKind::NotFound)?;
        let name = FileName::Checkpoint { height, record_count };
        CheckpointReader::open(&*self.disk, &name.to_string(), 0..record_count)
    }

    /// Opens the lowest published or retained checkpoint from `min_height` and the retention height on.
    /// Fails with `NotFound` if a replay could yield an earlier one, so that a peer which accepts the
    /// checkpoint as its audit base can audit as much as this replica.
    pub fn open_earliest(&self, min_height: u64) -> io::Result<CheckpointReader> {
        let min_height = min_height.max(read_retention_height(&*self.disk)?);
        let names = FileName::list_files(&*self.disk)?;
        let has_earlier_state = names.iter().any(|name| match *name {
            FileName::Checkpoint { height, .. } | FileName::RetainedCheckpoint { height, .. } => {
                height < min_height
            }
            FileName::OpenSegment { first_height } => first_height == 1,
            FileName::SealedSegment { ref heights } => heights.start == 1,
            _ => false,
        });
        let files = names.into_iter().filter_map(|name| match name {
            FileName::Checkpoint { height, record_count }
            | FileName::RetainedCheckpoint { height, record_count } => {
                (height >= min_height).then_some((height, record_count, name))
            }
            _ => None,
        });
        let (height, record_count, name) =
            files.min_by_key(|&(height, ..)| height).ok_or(io::ErrorKind::NotFound)?;
        if has_earlier_state
            && height > min_height
            && read_common_base_height(&*self.disk)? != Some(height)
        {
            return Err(io::ErrorKind::NotFound.into());
        }
        CheckpointReader::open(&*self.disk, &name.to_string(), 0..record_count)
    }

    /// Stores another replica's checkpoint as a retained one. It is durable on return.
    pub fn write_retained<'a>(
        &self,
        height: u64,
        records: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<()> {
        write_retained_file(&*self.disk, RETAINED_TEMPORARY_NAME, height, records)
    }

    pub fn create_checkpoint(&mut self) -> io::Result<CheckpointWriter> {
        self.discard_unpublished()?;
        let file = self.disk.open_writer(TEMPORARY_NAME)?;
        RecordWriter::new(&*self.disk, TEMPORARY_NAME, file, 0).map(CheckpointWriter)
    }

    /// Frees all space that no published checkpoint occupies.
    pub fn discard_unpublished(&mut self) -> io::Result<()> {
        self.disk.remove_file(TEMPORARY_NAME)
    }

    /// Makes the checkpoint durable and visible, then removes all but the newest two.
    pub fn publish_checkpoint(&mut self, writer: CheckpointWriter, height: u64) -> io::Result<()> {
        let record_count = writer.0.numbers().end;
        let name = FileName::Checkpoint { height, record_count };
        writer.0.seal_file(&*self.disk, &name.to_string())?;
        self.record_counts.insert(height, record_count);
        let mut obsolete_heights = self.list_heights().into_iter().skip(RETAINED_CHECKPOINT_COUNT);
        obsolete_heights.try_for_each(|height| self.remove_checkpoint(height))
    }

    /// Takes the checkpoint out of the store, and keeps its file permanently.
    pub fn retain_checkpoint(&mut self, height: u64) -> io::Result<()> {
        let Some(record_count) = self.record_counts.remove(&height) else { return Ok(()) };
        let old_name = FileName::Checkpoint { height, record_count };
        let new_name = FileName::RetainedCheckpoint { height, record_count };
        self.disk.rename_file(&old_name.to_string(), &new_name.to_string())
    }

    pub fn remove_checkpoint(&mut self, height: u64) -> io::Result<()> {
        let Some(record_count) = self.record_counts.remove(&height) else { return Ok(()) };
        let name = FileName::Checkpoint { height, record_count };
        self.disk.remove_file(&name.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;
    use crate::retention::write_common_base_height;

    /// A faulty peer could add its signature to a later checkpoint.
    #[test]
    fn replica_that_can_replay_to_the_retention_height_offers_no_later_audit_base() {
        let first_segment = FileName::SealedSegment { heights: 1..8 };
        let earlier_checkpoint = FileName::RetainedCheckpoint { height: 5, record_count: 1 };
        for earlier_file in [first_segment, earlier_checkpoint].map(|name| name.to_string()) {
            let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
            let store = CheckpointStore::open(disk.clone()).unwrap();
            let retain =
                |height: u8| store.write_retained(height.into(), [&[height][..]].into_iter());
            let find_offer =
                |min_height| Some(store.open_earliest(min_height).ok()?.read_record(0).unwrap()[0]);
            retain(30).unwrap();
            assert_eq!(find_offer(10), Some(30));
            disk.open_writer(&earlier_file).unwrap();
            assert_eq!([10, 30].map(find_offer), [None, Some(30)]);
            // A shard lags at the heights 10 and 11.
            retain(12).unwrap();
            write_common_base_height(&*disk, 12).unwrap();
            assert_eq!([10, 20].map(find_offer), [Some(12), None]);
        }
    }
}
