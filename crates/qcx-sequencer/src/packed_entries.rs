//! Encodes a segment's entries as one byte string of fixed-size records, which are their memory:
//! `digest ‖ expires_at ‖ timestamp`, with little-endian times. A replica encodes or decodes an entry
//! for each request about twelve times.

use crate::Entry;
use serde::{Deserialize, Deserializer, Serializer};
use zerocopy::IntoBytes;

const RECORD_BYTES: usize = 48;
const _: () = assert!(cfg!(target_endian = "little"), "entries are encoded as their memory");

pub fn serialize<S: Serializer>(entries: &[Entry], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(entries.as_bytes())
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Entry>, D::Error> {
    match <&[u8]>::deserialize(deserializer)?.as_chunks::<RECORD_BYTES>() {
        (records, []) => Ok(records.iter().map(|&record| zerocopy::transmute!(record)).collect()),
        _ => Err(serde::de::Error::custom("segment entries are not a multiple of 48 bytes")),
    }
}
