//! The checksummed unit of history, index and checkpoint files.

use crate::disk::{Disk, PageBuffer};
use std::io::{self, ErrorKind};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const FORMAT_VERSION: u32 = 1;
/// Bounds the search for a damaged `payload_size`. A history record ends with fewer zeros.
const MAX_TRAILING_ZERO_COUNT: usize = 32;
pub const FRAME_HEADER_SIZE: usize = size_of::<FrameHeader>();

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct FrameHeader {
    checksum: U32,
    format_version: U32,
    payload_size: U64,
}

impl FrameHeader {
    fn compute_checksum(&self, number: u64, payload: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&number.to_le_bytes());
        hasher.update(&self.as_bytes()[size_of::<U32>()..]);
        hasher.update(payload);
        hasher.finalize()
    }
}

/// `number` is only part of the checksum, so that a frame at a wrong position does not verify.
pub fn append_frame(buffer: &mut PageBuffer, number: u64, payload: &[u8]) {
    let mut header = FrameHeader {
        checksum: U32::ZERO,
        format_version: FORMAT_VERSION.into(),
        payload_size: (payload.len() as u64).into(),
    };
    header.checksum.set(header.compute_checksum(number, payload));
    buffer.append_bytes(header.as_bytes());
    buffer.append_bytes(payload);
}

/// Returns the unverified size of the frame that starts with `header_bytes`.
pub fn get_frame_size(header_bytes: &[u8]) -> Option<u64> {
    let (header, _) = FrameHeader::read_from_prefix(header_bytes).ok()?;
    header.payload_size.get().checked_add(FRAME_HEADER_SIZE as u64)
}

/// Whether `bytes`, which end with their file, can be the start of frame `number` during its write.
pub fn is_frame_prefix(bytes: &[u8], number: u64) -> bool {
    let Ok((header, payload)) = FrameHeader::read_from_prefix(bytes) else { return true };
    if header.format_version != FORMAT_VERSION || header.payload_size <= payload.len() as u64 {
        return false;
    }
    // Only `payload_size` is damaged if the successor follows, or if the checksum matches a size
    // that leaves only padding.
    let has_successor = (0..payload.len()).any(|offset| {
        let suffix = &payload[offset..];
        FrameHeader::read_from_prefix(suffix)
            .is_ok_and(|(next, _)| next.format_version == FORMAT_VERSION)
            && parse_frame(suffix, number + 1).is_ok()
    });
    let min_size = payload.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
    let mut sizes = (min_size..=payload.len()).take(MAX_TRAILING_ZERO_COUNT);
    !has_successor
        && !sizes.any(|size| {
            let repaired = FrameHeader { payload_size: (size as u64).into(), ..header };
            header.checksum == repaired.compute_checksum(number, &payload[..size])
        })
}

/// Returns the payload of the frame at the start of `bytes`.
pub fn parse_frame(bytes: &[u8], number: u64) -> io::Result<&[u8]> {
    let verified = FrameHeader::read_from_prefix(bytes).ok().and_then(|(header, remainder)| {
        let payload = remainder.get(..header.payload_size.get() as usize)?;
        let is_intact = header.checksum == header.compute_checksum(number, payload);
        is_intact.then_some((header.format_version.get(), payload))
    });
    match verified {
        Some((FORMAT_VERSION, payload)) => Ok(payload),
        // Zero padding has a matching checksum for one number in 2^32.
        None | Some((0, _)) => {
            Err(io::Error::new(ErrorKind::InvalidData, format!("frame {number} is corrupt")))
        }
        Some((version, _)) => Err(io::Error::new(
            ErrorKind::Unsupported,
            format!("storage format version {version} is not supported; expected {FORMAT_VERSION}"),
        )),
    }
}

/// Calls `accept` with everything in `bytes` that may be the payload of a frame, at any offset. No
/// checksum is verified, because damage hides the numbers of the later frames. The search continues
/// behind an accepted payload, and inside any other.
pub fn scan_payloads(
    bytes: &[u8],
    mut accept: impl FnMut(&[u8]) -> io::Result<bool>,
) -> io::Result<()> {
    let mut suffix = bytes;
    while let Ok((header, remainder)) = FrameHeader::read_from_prefix(suffix) {
        let payload = remainder.get(..header.payload_size.get() as usize);
        suffix = match payload.filter(|_| header.format_version == FORMAT_VERSION) {
            Some(payload) if accept(payload)? => &remainder[payload.len()..],
            _ => &suffix[1..],
        };
    }
    Ok(())
}

/// Whether a read failed because the data is damaged or missing, so that a retry cannot succeed.
pub fn is_data_loss(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound)
}

/// Writes and syncs a file that starts with one frame.
pub fn write_frame_file(
    disk: &dyn Disk,
    name: &str,
    number: u64,
    payload: &[u8],
) -> io::Result<()> {
    let mut buffer = PageBuffer::default();
    append_frame(&mut buffer, number, payload);
    buffer.pad_to_page();
    let mut file = disk.open_writer(name)?;
    file.write_pages(0, &buffer)?;
    file.sync_data()
}
