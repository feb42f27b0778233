//! The first height that a replica must keep. Every reader of its directory finds it in a file name.

use crate::Disk;
use crate::frame::write_frame_file;
use crate::names::FileName;
use std::io;

const TEMPORARY_NAME: &str = "retention.tmp";
const BASE_SUFFIX: &str = ".audit-base";
const COMMON_BASE_SUFFIX: &str = ".common-base";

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

fn read_marker(disk: &dyn Disk, suffix: &str) -> io::Result<Option<u64>> {
    let names = disk.list_local_files()?;
    Ok(names.iter().find_map(|name| name.strip_suffix(suffix)?.parse().ok()))
}

/// Records `height` in the name of an empty file.
fn write_marker(disk: &dyn Disk, suffix: &str, height: Option<u64>) -> io::Result<()> {
    let format_name = |height: u64| format!("{height:014}{suffix}");
    match (read_marker(disk, suffix)?.map(format_name), height.map(format_name)) {
        (Some(old_name), Some(name)) if old_name != name => disk.rename_file(&old_name, &name),
        (Some(old_name), None) => disk.remove_file(&old_name),
        (None, Some(name)) => disk.open_writer(&name).map(drop),
        _ => Ok(()),
    }
}

/// Returns the height of the retained checkpoint from which the replica could last audit its history.
pub fn read_base_height(disk: &dyn Disk) -> io::Result<Option<u64>> {
    read_marker(disk, BASE_SUFFIX)
}

pub fn write_base_height(disk: &dyn Disk, height: Option<u64>) -> io::Result<()> {
    write_marker(disk, BASE_SUFFIX, height)
}

/// Returns the first height from a retention height on at which an audit can start, if `qcx prune`
/// has computed one.
pub fn read_common_base_height(disk: &dyn Disk) -> io::Result<Option<u64>> {
    read_marker(disk, COMMON_BASE_SUFFIX)
}

pub fn write_common_base_height(disk: &dyn Disk, height: u64) -> io::Result<()> {
    write_marker(disk, COMMON_BASE_SUFFIX, Some(height))
}
