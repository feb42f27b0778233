//! Checkpoint files: records numbered from 0, which become visible all at once.

use crate::Disk;
use crate::names::FileName;
pub use crate::record_file::RecordReader as CheckpointReader;
use crate::record_file::RecordWriter;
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
    pub fn open_earliest(&self, min_height: u64) -> io::Result<CheckpointReader> {
        let min_height = min_height.max(crate::retention::read_retention_height(&*self.disk)?);
        let files = FileName::list_files(&*self.disk)?.into_iter().filter_map(|name| match name {
            FileName::Checkpoint { height, record_count }
            | FileName::RetainedCheckpoint { height, record_count } => {
                (height >= min_height).then_some((height, record_count, name))
            }
            _ => None,
        });
        let (_, record_count, name) =
            files.min_by_key(|&(height, ..)| height).ok_or(io::ErrorKind::NotFound)?;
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
