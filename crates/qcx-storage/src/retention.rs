//! The first height that a replica must keep. Every reader of its directory finds it in a file name.

use crate::Disk;
use crate::frame::write_frame_file;
use crate::names::FileName;
use std::io;

const TEMPORARY_NAME: &str = "retention.tmp";

fn list_heights(disk: &dyn Disk) -> io::Result<impl Iterator<Item = u64>> {
    Ok(disk.list_local_files()?.into_iter().filter_map(|name| match FileName::parse(&name)? {
        FileName::RetentionHeight { height } => Some(height),
        _ => None,
    }))
}

/// Returns 1 if nothing may be pruned.
pub fn read_retention_height(disk: &dyn Disk) -> io::Result<u64> {
    Ok(list_heights(disk)?.fold(1, u64::max))
}

/// The replica adopts the approved height again when it starts.
pub fn remove_retention_height(disk: &dyn Disk) -> io::Result<()> {
    list_heights(disk)?
        .try_for_each(|height| disk.remove_file(&FileName::RetentionHeight { height }.to_string()))
}

/// `height` must exceed the stored one.
pub fn write_retention_height(disk: &dyn Disk, height: u64) -> io::Result<()> {
    let format_name = |height| FileName::RetentionHeight { height }.to_string();
    write_frame_file(disk, TEMPORARY_NAME, height, &[])?;
    disk.rename_file(TEMPORARY_NAME, &format_name(height))?;
    let mut old_heights = list_heights(disk)?.filter(|&other| other < height);
    old_heights.try_for_each(|height| disk.remove_file(&format_name(height)))
}
