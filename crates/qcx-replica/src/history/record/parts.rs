//! Divides a record into parts that can be read and verified separately.
//!
//! A record is `VERSION_MARKER`, the offset of each part and of the end, and the parts. Each part
//! starts with a checksum, which also covers its index and the record's size.

use bytes::Bytes;
use qcx_storage::RecordParts;
use std::io;
use std::ops::Range;

/// A record of version 1 starts with a size of at most 2^30.
const VERSION_MARKER: [u8; FIELD_SIZE] = 0x8000_0002_u32.to_le_bytes();
const FIELD_SIZE: usize = size_of::<u32>();
/// Holds the offsets, the summary and the key table of a typical batch.
const PREFIX_SIZE: usize = 4096;

pub fn has_parts(record: &[u8]) -> bool {
    record.starts_with(&VERSION_MARKER)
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

    pub fn into_record(self) -> Vec<u8> {
        let (size, Self { mut record, offsets }) = (self.record.len(), self);
        for (index, &[start, end]) in offsets.array_windows().enumerate() {
            let (checksum, payload) = record[start..end].split_at_mut(FIELD_SIZE);
            checksum.copy_from_slice(&compute_checksum(index, size, payload));
        }
        for (field, offset) in record[FIELD_SIZE..].as_chunks_mut().0.iter_mut().zip(offsets) {
            *field = u32::try_from(offset).expect("a batch is below 4 GiB").to_le_bytes();
        }
        record
    }
}

pub struct PartReader {
    record: RecordParts,
    prefix: Bytes,
}

impl PartReader {
    /// Returns `None` if the record does not start with `VERSION_MARKER`.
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
        let offsets = self.read_range((index + 1) * FIELD_SIZE..(index + 3) * FIELD_SIZE)?;
        let [start, end] = [0, 1].map(|field| u32::from_le_bytes(offsets.as_chunks().0[field]));
        let part = self.read_range(start as usize..end as usize)?;
        let is_intact = part.split_first_chunk().is_some_and(|(checksum, payload)| {
            *checksum == compute_checksum(index, self.record.size(), payload)
        });
        is_intact.then(|| part.slice(FIELD_SIZE..)).ok_or_else(|| {
            let message = format!("part {index} of the record is corrupt");
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    }
}
