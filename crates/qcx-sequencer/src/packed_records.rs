//! Encodes a segment's entries or links as one byte string of fixed-size records, which are their
//! memory, with little-endian integers. A replica encodes or decodes an entry for each request about
//! twelve times.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const _: () = assert!(cfg!(target_endian = "little"), "records are encoded as their memory");

#[derive(Debug)]
pub(crate) struct PackedRecords<T>(pub Vec<T>);

impl<T: IntoBytes + Immutable> Serialize for PackedRecords<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0.as_bytes())
    }
}

impl<'de, T: FromBytes> Deserialize<'de> for PackedRecords<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let chunks = <&[u8]>::deserialize(deserializer)?.chunks_exact(size_of::<T>());
        if !chunks.remainder().is_empty() {
            return Err(serde::de::Error::custom("a segment's last record is incomplete"));
        }
        let read_record = |chunk| T::read_from_bytes(chunk).expect("the chunk has the size of T");
        Ok(Self(chunks.map(read_record).collect()))
    }
}
