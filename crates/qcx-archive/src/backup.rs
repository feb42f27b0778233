//! Incremental backups of a running replica.
//!
//! A restored directory has no write-ahead log. An old log would let a replica contradict its later votes,
//! whereas a replica without a log rejoins as one that may have forgotten them.

use crate::ObjectDirectory;
use crate::object_directory::PART_SIZE;
use qcx_storage::checkpoint::RETAINED_CHECKPOINT_COUNT;
use qcx_storage::disk::{Disk, PageBuffer};
use qcx_storage::names::FileName;
use qcx_storage::wal::{SAVED_WAL_FILE_NAME, WAL_FILE_NAME};
use serde::Serialize;
use std::collections::BTreeMap;
use std::io;

const TEMPORARY_NAME: &str = "restore.tmp";

/// The files that were copied. Those that the destination already had are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CopySummary {
    pub file_count: u64,
    pub byte_count: u64,
}

impl CopySummary {
    fn count_file(&mut self, size: u64) {
        self.file_count += 1;
        self.byte_count += size;
    }
}

/// Copies the checkpoints, history, index and committee files of `disk` that `backup` lacks.
pub fn create_backup(disk: &dyn Disk, backup: &ObjectDirectory) -> io::Result<CopySummary> {
    // Each phase lists the disk again. So the history reaches at least the copied checkpoints, and
    // a segment that the node seals meanwhile is copied under one of its two names.
    let phases: [fn(&FileName) -> bool; 4] = [
        |file| matches!(file, FileName::Checkpoint { .. }),
        |file| matches!(file, FileName::OpenSegment { .. }),
        |file| file.get_end_height().is_some(),
        |file| matches!(file, FileName::CommitteeChain { .. } | FileName::FinalState),
    ];
    let (mut sizes, mut summary) = (backup.list_files()?, CopySummary::default());
    for is_in_phase in phases {
        for file in FileName::list_files(disk)?.into_iter().rev().filter(is_in_phase) {
            let name = file.to_string();
            let reader = match disk.open_reader(&name) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result?,
            };
            let size = reader.get_size()?;
            if size > sizes.get(&name).copied().unwrap_or(0) {
                backup.upload_file(&name, &*reader, size, |_| Ok(()))?;
                sizes.insert(name, size);
                summary.count_file(size);
            }
        }
    }
    let files: Vec<_> = sizes.keys().filter_map(|name| FileName::parse(name)).collect();
    for file in files.iter().filter(|file| is_superseded(file, &files, &sizes)) {
        backup.remove_file(&file.to_string())?;
    }
    Ok(summary)
}

/// Like `create_backup`, but also saves the write-ahead log, which holds the blocks that history
/// does not have yet. The node must be stopped.
pub fn create_offline_backup(disk: &dyn Disk, backup: &ObjectDirectory) -> io::Result<CopySummary> {
    let mut summary = create_backup(disk, backup)?;
    let reader = match disk.open_reader(WAL_FILE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(summary),
        result => result?,
    };
    if let size @ 1.. = reader.get_size()? {
        backup.upload_file(SAVED_WAL_FILE_NAME, &*reader, size, |_| Ok(()))?;
        summary.count_file(size);
    }
    Ok(summary)
}

/// Only other files of the backup supersede `file`, so a backup of a wiped disk deletes nothing.
fn is_superseded(file: &FileName, files: &[FileName], sizes: &BTreeMap<String, u64>) -> bool {
    let successors = files.iter().filter(|&other| match (file, other) {
        (FileName::Checkpoint { height, .. }, FileName::Checkpoint { height: newer, .. }) => {
            newer > height
        }
        (FileName::OpenSegment { first_height }, FileName::SealedSegment { heights }) => {
            heights.start == *first_height && sizes[&other.to_string()] >= sizes[&file.to_string()]
        }
        (FileName::IndexRun { heights, .. }, FileName::IndexRun { heights: outer, .. }) => {
            outer != heights && outer.start <= heights.start && heights.end <= outer.end
        }
        _ => false,
    });
    match file {
        FileName::SealedSegment { .. }
        | FileName::RetainedCheckpoint { .. }
        | FileName::CommitteeChain { .. }
        | FileName::FinalState => false,
        FileName::Checkpoint { .. } => successors.count() >= RETAINED_CHECKPOINT_COUNT,
        FileName::OpenSegment { .. } | FileName::IndexRun { .. } => successors.count() > 0,
    }
}

/// Copies the files of `backup` that `disk` lacks, so it also resumes an interrupted restore.
/// With `end_height`, it copies only the whole history segments below that height.
pub fn restore_backup(
    backup: &ObjectDirectory,
    disk: &dyn Disk,
    end_height: Option<u64>,
) -> io::Result<CopySummary> {
    let local_names = disk.list_files()?;
    if local_names.iter().any(|name| name == WAL_FILE_NAME) {
        let message = format!("the directory has a {WAL_FILE_NAME}; restore into an empty one");
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
    }
    let mut sizes = backup.list_files()?;
    let end_height = end_height.map(|limit| {
        let segment_ends = sizes.keys().filter_map(|name| match FileName::parse(name)? {
            FileName::SealedSegment { heights } if heights.end <= limit => Some(heights.end),
            _ => None,
        });
        segment_ends.max().unwrap_or(0)
    });
    sizes.retain(|name, _| match (FileName::parse(name), end_height) {
        (None, _) => name == SAVED_WAL_FILE_NAME && end_height.is_none(),
        (Some(FileName::CommitteeChain { .. } | FileName::FinalState), _) | (_, None) => true,
        (Some(FileName::Checkpoint { height, .. }), Some(end)) => height < end,
        (Some(file), Some(end)) => file.get_end_height().is_some_and(|height| height <= end),
    });
    let mut summary = CopySummary::default();
    for (name, &size) in sizes.iter().filter(|(name, _)| local_names.binary_search(name).is_err()) {
        disk.remove_file(TEMPORARY_NAME)?;
        let (mut file, mut buffer) = (disk.open_writer(TEMPORARY_NAME)?, PageBuffer::default());
        for offset in (0..size).step_by(PART_SIZE as usize) {
            buffer.clear();
            buffer.append_bytes(&backup.read_range(name, offset..size.min(offset + PART_SIZE))?);
            buffer.pad_to_page();
            file.write_pages(offset, &buffer)?;
        }
        file.sync_data()?;
        disk.rename_file(TEMPORARY_NAME, name)?;
        summary.count_file(size);
    }
    Ok(summary)
}
