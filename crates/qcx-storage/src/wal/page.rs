//! The page format. Every page has a header, so record contents are never parsed as one.

use crate::disk::{PAGE_SIZE, PageBuffer};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const FORMAT_VERSION: u32 = 1;
const HEADER_SIZE: usize = size_of::<PageHeader>();
pub const PAYLOAD_CAPACITY: usize = PAGE_SIZE - HEADER_SIZE;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct PageHeader {
    /// Covers the other header fields, so a page with a damaged payload still proves its group.
    pub header_checksum: U32,
    pub format_version: U32,
    pub group_number: U64,
    /// The oldest group that recovery needs if this group is the last.
    pub first_retained_group: U64,
    /// Position of the page in its group.
    pub page_index: U32,
    pub page_count: U32,
    /// The size of the file before this group, in pages.
    pub durable_slot_count: U32,
    pub payload_size: U32,
    pub payload_checksum: U32,
}

/// Precedes each record in the concatenated payloads of a group.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct RecordHeader {
    pub sequence: U64,
    pub size: U64,
}

impl PageHeader {
    fn compute_checksum(&self) -> u32 {
        crc32fast::hash(&self.as_bytes()[size_of::<U32>()..])
    }
}

/// Returns the header if it is intact, with the payload if that is intact too.
pub fn parse_page(page: &[u8]) -> Option<(PageHeader, Option<&[u8]>)> {
    let (header, remainder) = PageHeader::read_from_prefix(page).ok()?;
    if header.header_checksum != header.compute_checksum() {
        return None;
    }
    let payload = remainder.get(..header.payload_size.get() as usize);
    Some((header, payload.filter(|payload| header.payload_checksum == crc32fast::hash(payload))))
}

/// Appends one page to `buffer`, taking its payload from the front of `source`.
pub fn append_page(buffer: &mut PageBuffer, mut header: PageHeader, source: &mut &mut [&[u8]]) {
    let start = buffer.len();
    buffer.append_bytes(&[0; HEADER_SIZE]);
    while let Some(slice) = source.first_mut() {
        let (head, tail) = slice.split_at(slice.len().min(start + PAGE_SIZE - buffer.len()));
        buffer.append_bytes(head);
        *slice = tail;
        if !tail.is_empty() {
            break;
        }
        source.split_off_first_mut();
    }
    let (header_bytes, payload) = buffer[start..].split_at_mut(HEADER_SIZE);
    header.payload_size.set(payload.len() as u32);
    header.payload_checksum.set(crc32fast::hash(payload));
    header.header_checksum.set(header.compute_checksum());
    header_bytes.copy_from_slice(header.as_bytes());
    buffer.pad_to_page();
}
