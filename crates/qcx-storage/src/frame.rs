//! The checksummed unit of history, index and checkpoint files.

use crate::disk::{Disk, PAGE_SIZE, PageBuffer};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const FORMAT_VERSION: u32 = 1;
/// Bounds the search for a damaged `payload_size`. A history record ends with fewer zeros.
const MAX_TRAILING_ZERO_COUNT: usize = 32;
const CRC_POLYNOMIAL: u32 = 0xedb8_8320;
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

    /// Whether this can be an intact header with more than `byte_count` bytes of payload. A record's
    /// size fits in a `u32`.
    fn extends_beyond(&self, byte_count: usize) -> bool {
        self.format_version == FORMAT_VERSION
            && (byte_count as u64 + 1..=u32::MAX.into()).contains(&self.payload_size.get())
    }

    /// Whether the checksum matches a size that leaves only padding of `bytes`.
    fn matches_other_size(&self, number: u64, bytes: &[u8]) -> bool {
        let min_size = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
        (min_size..=bytes.len()).take(MAX_TRAILING_ZERO_COUNT).any(|size| {
            let repaired = Self { payload_size: (size as u64).into(), ..*self };
            self.checksum == repaired.compute_checksum(number, &bytes[..size])
        })
    }

    /// Runs the CRC backward. Returns the number for which the checksum matches, among those that
    /// have the high 32 bits of `base_number`.
    fn compute_number(&self, base_number: u64, payload: &[u8]) -> u64 {
        let high_bits = base_number >> 32 << 32;
        let parts = [&high_bits.to_le_bytes(), &self.as_bytes()[size_of::<U32>()..], payload];
        let reverse_bit = |state: u32, _| match state >> 31 {
            0 => state << 1,
            _ => (state ^ CRC_POLYNOMIAL) << 1 | 1,
        };
        let state = parts.into_iter().flatten().rfold(!self.checksum.get(), |state, &byte| {
            (0..8).fold(state, reverse_bit) ^ u32::from(byte)
        });
        high_bits | u64::from(!state)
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
    if !header.extends_beyond(payload.len()) {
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
    !has_successor && !header.matches_other_size(number, payload)
}

/// Searches `bytes`, which are a file's last bytes from `file_offset` on, for the first intact frame
/// after the damaged frame `damaged_number`. Returns its offset in the file and its number.
///
/// A client can put the bytes of a frame into a request. So a frame counts only if the sizes of
/// consecutive frames lead from it to the end of the file, and if it is not inside the damaged one.
pub fn find_final_frames(
    bytes: &[u8],
    file_offset: u64,
    damaged_number: u64,
) -> Option<(u64, u64)> {
    let find_page_end = |offset: usize| {
        ((file_offset + offset as u64).next_multiple_of(PAGE_SIZE as u64) - file_offset) as usize
    };
    let mut successors = BTreeMap::from([(bytes.len(), None)]);
    for offset in (0..bytes.len()).rev() {
        let Some((_, payload)) = split_frame(&bytes[offset..]) else { continue };
        let end = offset + FRAME_HEADER_SIZE + payload.len();
        let successor = [end, find_page_end(end)].into_iter().find(|next| {
            successors.contains_key(next) && bytes[end..*next].iter().all(|&byte| byte == 0)
        });
        successors.extend(successor.map(|successor| (offset, Some(successor))));
    }
    let (offset, number) = successors.into_iter().find_map(|(offset, successor)| {
        let (header, payload) = split_frame(&bytes[offset..])?;
        let number = header.compute_number(damaged_number, payload);
        let lost_count = number.checked_sub(damaged_number)?;
        // Every checksum matches some number, so a second frame must confirm an unexpected one.
        let is_confirmed = lost_count == 1 || parse_frame(&bytes[successor?..], number + 1).is_ok();
        let is_plausible = (1..=(offset / FRAME_HEADER_SIZE) as u64).contains(&lost_count);
        (is_confirmed && is_plausible).then_some((offset, number))
    })?;
    let is_inside = [0, find_page_end(0)].into_iter().any(|start| {
        let prefix = bytes.get(start..offset).unwrap_or_default();
        FrameHeader::read_from_prefix(prefix).is_ok_and(|(header, payload)| {
            header.extends_beyond(payload.len())
                && !header.matches_other_size(damaged_number, payload)
        })
    });
    (!is_inside).then_some((file_offset + offset as u64, number))
}

/// Returns the header and the payload of the frame at the start of `bytes`, both unverified.
fn split_frame(bytes: &[u8]) -> Option<(FrameHeader, &[u8])> {
    let (header, remainder) = FrameHeader::read_from_prefix(bytes).ok()?;
    let payload = remainder.get(..header.payload_size.get() as usize)?;
    (header.format_version == FORMAT_VERSION).then_some((header, payload))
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
