//! Divides a record into parts that can be read and verified separately.
//!
//! A record is `VERSION_MARKER`, the offset of each part and of the end, and the parts. Each part
//! starts with a checksum, which also covers its index and the low 32 bits of the record's size.
//! A record of 4 GiB or more has `WIDE_VERSION_MARKER`, and offsets of 64 bits.

use bytes::{Buf, Bytes};
use qcx_storage::RecordParts;
use std::io;
use std::ops::Range;

/// A record of version 1 starts with a size of at most 2^30.
const VERSION_MARKER: [u8; FIELD_SIZE] = 0x8000_0002_u32.to_le_bytes();
const WIDE_VERSION_MARKER: [u8; FIELD_SIZE] = 0x8000_0003_u32.to_le_bytes();
const FIELD_SIZE: usize = size_of::<u32>();
const WIDE_OFFSET_SIZE: usize = size_of::<u64>();
/// Holds the offsets, the summary and the key table of a typical batch.
const PREFIX_SIZE: usize = 4096;

pub fn has_parts(record: &[u8]) -> bool {
    record.starts_with(&VERSION_MARKER) || record.starts_with(&WIDE_VERSION_MARKER)
}

/// `record` has parts.
fn get_offset_size(record: &[u8]) -> usize {
    if record.starts_with(&WIDE_VERSION_MARKER) { WIDE_OFFSET_SIZE } else { FIELD_SIZE }
}

fn compute_checksum(index: usize, record_size: usize, payload: &[u8]) -> [u8; FIELD_SIZE] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update([index, record_size].map(|field| (field as u32).to_le_bytes()).as_flattened());
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

pub struct PartWriter {
    record: Vec<u8>,
    offsets: Vec<usize>,
}

impl PartWriter {
    pub fn new(part_count: usize, capacity: usize) -> Self {
        let mut record = Vec::with_capacity(capacity);
        record.extend(VERSION_MARKER);
        record.resize((part_count + 2) * FIELD_SIZE, 0);
        Self { offsets: vec![record.len()], record }
    }

    pub fn size(&self) -> usize {
        self.record.len()
    }

    pub fn append_part(&mut self, append_payload: impl FnOnce(&mut Vec<u8>)) {
        self.record.extend([0; FIELD_SIZE]);
        append_payload(&mut self.record);
        self.offsets.push(self.record.len());
    }

    pub fn into_record(mut self) -> Vec<u8> {
        if u32::try_from(self.size()).is_err() {
            self.widen_offsets();
        }
        let (size, Self { mut record, offsets }) = (self.record.len(), self);
        for (index, &[start, end]) in offsets.array_windows().enumerate() {
            let (checksum, payload) = record[start..end].split_at_mut(FIELD_SIZE);
            checksum.copy_from_slice(&compute_checksum(index, size, payload));
        }
        let offset_size = get_offset_size(&record);
        for (field, offset) in record[FIELD_SIZE..].chunks_mut(offset_size).zip(offsets) {
            field.copy_from_slice(&(offset as u64).to_le_bytes()[..offset_size]);
        }
        record
    }

    fn widen_offsets(&mut self) {
        let added_size = self.offsets.len() * (WIDE_OFFSET_SIZE - FIELD_SIZE);
        let prefix = WIDE_VERSION_MARKER.into_iter().chain(std::iter::repeat_n(0, added_size));
        self.record.splice(..FIELD_SIZE, prefix);
        self.offsets.iter_mut().for_each(|offset| *offset += added_size);
    }
}

pub struct PartReader {
    record: RecordParts,
    prefix: Bytes,
}

impl PartReader {
    /// Returns `None` if the record is of version 1.
    pub fn open(record: RecordParts) -> io::Result<Option<Self>> {
        let prefix = record.read_range(0..record.size().min(PREFIX_SIZE))?;
        Ok(has_parts(&prefix).then_some(Self { record, prefix }))
    }

    fn read_range(&self, range: Range<usize>) -> io::Result<Bytes> {
        match self.prefix.get(range.clone()) {
            Some(bytes) => Ok(self.prefix.slice_ref(bytes)),
            None => self.record.read_range(range),
        }
    }

    pub fn read_part(&self, index: usize) -> io::Result<Bytes> {
        let offset_size = get_offset_size(&self.prefix);
        let position = FIELD_SIZE + index * offset_size;
        let offsets = self.read_range(position..position + 2 * offset_size)?;
        let [start, end] = [&offsets[..offset_size], &offsets[offset_size..]]
            .map(|mut field| field.get_uint_le(offset_size) as usize);
        let part = self.read_range(start..end)?;
        let is_intact = part.split_first_chunk().is_some_and(|(checksum, payload)| {
            *checksum == compute_checksum(index, self.record.size(), payload)
        });
        is_intact.then(|| part.slice(FIELD_SIZE..)).ok_or_else(|| {
            let message = format!("part {index} of the record is corrupt");
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYLOADS: [&[u8]; 3] = [b"first", b"", &[7; 2 * PREFIX_SIZE]];

    fn write_record(is_wide: bool) -> Vec<u8> {
        let mut writer = PartWriter::new(PAYLOADS.len(), 0);
        for payload in PAYLOADS {
            writer.append_part(|bytes| bytes.extend(payload));
        }
        if is_wide {
            writer.widen_offsets();
        }
        writer.into_record()
    }

    fn open_record(record: Vec<u8>) -> PartReader {
        PartReader::open(Bytes::from(record).into()).unwrap().unwrap()
    }

    #[test]
    fn parts_are_read_back_with_either_size_of_offsets() {
        for is_wide in [false, true] {
            let record = write_record(is_wide);
            assert_eq!(record.starts_with(&WIDE_VERSION_MARKER), is_wide);
            let reader = open_record(record);
            for (index, payload) in PAYLOADS.into_iter().enumerate() {
                assert_eq!(reader.read_part(index).unwrap(), payload);
            }
        }
    }

    #[test]
    fn every_byte_of_a_wide_offset_counts() {
        for position in FIELD_SIZE..FIELD_SIZE + 2 * WIDE_OFFSET_SIZE {
            let mut record = write_record(true);
            record[position] ^= 1;
            assert!(open_record(record).read_part(0).is_err(), "position {position}");
        }
    }
}
