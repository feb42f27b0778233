//! One small file per known epoch, which holds the committee changes from genesis to that epoch.

use crate::disk::Disk;
use crate::frame::{is_data_loss, parse_frame, write_frame_file};
use crate::names::FileName;
use std::io;

/// The file is durable on return. Concurrent callers need different values of `temporary_name`.
pub fn write_committee_file(
    disk: &dyn Disk,
    temporary_name: &str,
    epoch: u64,
    payload: &[u8],
) -> io::Result<()> {
    write_frame_file(disk, temporary_name, epoch, payload)?;
    disk.rename_file(temporary_name, &FileName::CommitteeChain { epoch }.to_string())
}

/// Returns the payload of the intact file with the highest epoch.
pub fn read_committee_file(disk: &dyn Disk) -> io::Result<Option<Vec<u8>>> {
    for name in FileName::list_files(disk)?.into_iter().rev() {
        let FileName::CommitteeChain { epoch } = name else { continue };
        let bytes = disk.read_file(&name.to_string());
        match bytes.and_then(|bytes| Ok(parse_frame(&bytes, epoch)?.to_vec())) {
            Err(error) if is_data_loss(&error) => {}
            result => return result.map(Some),
        }
    }
    Ok(None)
}
