//! Keyed BLAKE3 with one key per kind of hashed value.

use crate::codec::{self, define_byte_array};
use serde::Serialize;

define_byte_array!(
    /// A BLAKE3 hash.
    Digest,
    32
);

impl Digest {
    pub const ZERO: Self = Self([0; 32]);

    #[inline]
    pub fn get_prefix(&self) -> u64 {
        u64::from_le_bytes(self.0.as_chunks().0[0])
    }
}

/// A domain tag: an ASCII label, zero-padded to the 32 bytes of a BLAKE3 key.
#[derive(Clone, Copy)]
pub struct HashDomain([u8; 32]);

impl HashDomain {
    /// `label` has at most 32 bytes and is unique in the project, such as `qcx/1/request`.
    pub const fn new(label: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(label.len()).0.copy_from_slice(label.as_bytes());
        Self(key)
    }

    pub fn hash_bytes(&self, bytes: &[u8]) -> Digest {
        Digest(blake3::keyed_hash(&self.0, bytes).into())
    }

    pub fn hash_value<T: Serialize + ?Sized>(&self, value: &T) -> Digest {
        self.hash_bytes(&codec::encode(value))
    }

    /// Sets `outputs[i]` to `hash_bytes(inputs[i])`, using all SIMD lanes. `SIZE` is a multiple of
    /// 64 and at most 1,024.
    pub fn hash_many<const SIZE: usize>(&self, inputs: &[&[u8; SIZE]], outputs: &mut [[u8; 32]]) {
        // Flag values from table 3 of the BLAKE3 specification.
        const CHUNK_START: u8 = 1;
        const CHUNK_END_AND_ROOT: u8 = 2 | 8;
        const KEYED_HASH: u8 = 16;
        const { assert!(SIZE > 0 && SIZE <= 1024 && SIZE.is_multiple_of(64)) };
        assert_eq!(inputs.len(), outputs.len());
        let key_words = self.0.as_chunks::<4>().0;
        blake3::platform::Platform::detect().hash_many(
            inputs,
            &std::array::from_fn(|index| u32::from_le_bytes(key_words[index])),
            0,
            blake3::IncrementCounter::No,
            KEYED_HASH,
            CHUNK_START,
            CHUNK_END_AND_ROOT,
            outputs.as_flattened_mut(),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_lanes_match<const SIZE: usize>() {
        let domain = HashDomain::new("qcx/1/test");
        for input_count in 0..40 {
            let inputs: Vec<_> = (0..input_count).map(|byte| [byte; SIZE]).collect();
            let mut outputs = vec![[0; 32]; inputs.len()];
            domain.hash_many(&inputs.iter().collect::<Vec<_>>(), &mut outputs);
            let expected: Vec<_> = inputs.iter().map(|input| domain.hash_bytes(input).0).collect();
            assert_eq!(outputs, expected);
        }
    }

    #[test]
    fn hash_many_matches_hash_bytes() {
        assert_lanes_match::<64>();
        assert_lanes_match::<128>();
        assert_lanes_match::<256>();
        assert_lanes_match::<1024>();
    }
}
