//! The file in which an added group keeps the final states of its shards.

use crate::disk::Disk;
use crate::frame::{is_data_loss, parse_frame, write_frame_file};
use crate::names::FileName;
use std::io;

const TEMPORARY_NAME: &str = "final-state.tmp";
pub(crate) const FRAME_NUMBER: u64 = 0;

/// The file is durable on return.
pub fn write_final_state_file(disk: &dyn Disk, payload: &[u8]) -> io::Result<()> {
    write_frame_file(disk, TEMPORARY_NAME, FRAME_NUMBER, payload)?;
    disk.rename_file(TEMPORARY_NAME, &FileName::FinalState.to_string())
}

/// Returns `None` if the file is missing or corrupt.
pub fn read_final_state_file(disk: &dyn Disk) -> io::Result<Option<Vec<u8>>> {
    let bytes = disk.read_file(&FileName::FinalState.to_string());
    match bytes.and_then(|bytes| Ok(parse_frame(&bytes, FRAME_NUMBER)?.to_vec())) {
        Err(error) if is_data_loss(&error) => Ok(None),
        result => result.map(Some),
    }
}
