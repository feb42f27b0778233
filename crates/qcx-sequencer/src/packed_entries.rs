//! Encodes a segment's entries as one byte string of fixed-size records. A replica encodes or
//! decodes each entry about six times, and two 9-byte varints would dominate that cost.

use crate::{Entry, RequestKey};
use qcx_protocol::{Digest, Timestamp};
use serde::{Deserialize, Deserializer, Serializer};

/// `digest ‖ expires_at ‖ timestamp`, with little-endian times.
type Record = [u8; 48];

fn pack_entry(entry: &Entry) -> Record {
    let mut record = [0; _];
    record[..32].copy_from_slice(&entry.key.digest.0);
    record[32..40].copy_from_slice(&entry.key.expires_at.0.to_le_bytes());
    record[40..].copy_from_slice(&entry.timestamp.0.to_le_bytes());
    record
}

fn unpack_entry(record: &Record) -> Entry {
    let read_time = |index: usize| Timestamp(u64::from_le_bytes(record.as_chunks().0[index]));
    let key = RequestKey { digest: Digest(record.as_chunks().0[0]), expires_at: read_time(4) };
    Entry { key, timestamp: read_time(5) }
}

pub fn serialize<S: Serializer>(entries: &[Entry], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(entries.iter().map(pack_entry).collect::<Vec<_>>().as_flattened())
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Entry>, D::Error> {
    match <&[u8]>::deserialize(deserializer)?.as_chunks() {
        (records, []) => Ok(records.iter().map(unpack_entry).collect()),
        _ => Err(serde::de::Error::custom("segment entries are not a multiple of 48 bytes")),
    }
}
