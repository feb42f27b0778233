//! The page format. Every page has a header, so record contents are never parsed as one.

use crate::disk::{PAGE_SIZE, PageBuffer};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const FORMAT_VERSION: u32 = 2;
/// A group of version 1 reads as a group that lacks its parity page.
pub const MIN_FORMAT_VERSION: u32 = 1;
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
    /// The parity page has the index `page_count`.
    pub page_index: U32,
    /// The number of data pages in the group. It is 0 in an end marker.
    pub page_count: U32,
    /// The size of the file before this group, in pages.
    pub durable_slot_count: U32,
    /// The parity page, whose payload always fills it, repeats the size of the last data page.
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

/// The XOR of payloads, each padded with zeros. That of all other pages of a group is the payload of the remaining one.
pub struct Parity(pub [u8; PAYLOAD_CAPACITY]);

impl Parity {
    pub fn new() -> Self {
        Self([0; PAYLOAD_CAPACITY])
    }

    pub fn add_payload(&mut self, payload: &[u8]) {
        self.0.iter_mut().zip(payload).for_each(|(parity, byte)| *parity ^= byte);
    }
}

impl PageHeader {
    pub fn is_end_marker(&self) -> bool {
        self.page_count == 0
    }

    /// Returns how many bytes `payload_checksum` covers.
    pub fn get_stored_size(&self) -> usize {
        let is_parity = !self.is_end_marker() && self.page_index == self.page_count;
        if is_parity { PAYLOAD_CAPACITY } else { self.payload_size.get() as usize }
    }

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
    let payload = remainder.get(..header.get_stored_size());
    Some((header, payload.filter(|payload| header.payload_checksum == crc32fast::hash(payload))))
}

/// Appends one page to `buffer`, taking its payload from the front of `source`, and returns the payload.
pub fn append_page<'a>(
    buffer: &'a mut PageBuffer,
    mut header: PageHeader,
    source: &mut &mut [&[u8]],
) -> &'a [u8] {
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
    let end = buffer.len();
    let (header_bytes, payload) = buffer[start..].split_at_mut(HEADER_SIZE);
    header.format_version.set(FORMAT_VERSION);
    header.payload_checksum.set(crc32fast::hash(payload));
    header.header_checksum.set(header.compute_checksum());
    header_bytes.copy_from_slice(header.as_bytes());
    buffer.pad_to_page();
    &buffer[start + HEADER_SIZE..end]
}
