//! Ends a stopped replica's history at an exact height.

use crate::names::FileName;
use crate::record_file::{RecordReader, RecordWriter};
use crate::retention::{read_base_height, write_base_height};
use crate::{Disk, is_data_loss};
use std::io;

const TEMPORARY_NAME: &str = "truncation.tmp";

/// Calls `remove_file` for each segment, index run and checkpoint that reaches `end_height`. A
/// segment's earlier records are first copied to a new one. An interrupted call can be repeated.
pub fn truncate_history(
    disk: &dyn Disk,
    end_height: u64,
    remove_file: impl Fn(&str) -> io::Result<()>,
) -> io::Result<()> {
    write_base_height(disk, read_base_height(disk)?.filter(|&height| height < end_height))?;
    for file in FileName::list_files(disk)?.iter().filter(|file| !file.is_below(end_height)) {
        if let Some(segment) = RecordReader::open_segment(disk, file)? {
            copy_prefix(disk, &segment, end_height)?;
        }
        remove_file(&file.to_string())?;
    }
    Ok(())
}

/// Writes one sealed segment for each range of intact records below `end_height`.
pub fn copy_prefix(disk: &dyn Disk, segment: &RecordReader, end_height: u64) -> io::Result<()> {
    let mut remaining = segment.numbers().start..segment.numbers().end.min(end_height);
    while !remaining.is_empty() {
        disk.remove_file(TEMPORARY_NAME)?;
        let file = disk.open_writer(TEMPORARY_NAME)?;
        let mut writer = RecordWriter::new(disk, TEMPORARY_NAME, file, remaining.start)?;
        for height in remaining.by_ref() {
            match segment.read_record(height) {
                Err(error) if is_data_loss(&error) => break,
                record => writer.append_record(&record?)?,
            }
        }
        let heights = writer.numbers();
        if !heights.is_empty() {
            writer.seal_file(disk, &FileName::SealedSegment { heights }.to_string())?;
        }
    }
    disk.remove_file(TEMPORARY_NAME)
}
