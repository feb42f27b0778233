//! Keyed BLAKE3 with one key per kind of hashed value.

use crate::codec::{self, define_byte_array};
use blake3::BLOCK_LEN;
use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use serde::Serialize;
use smallvec::SmallVec;

// Flag values from table 3 of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END_AND_ROOT: u8 = 2 | 8;
const KEYED_HASH: u8 = 16;
/// `hash_slices` groups this many inputs by size at a time.
const BATCH_SIZE: usize = 64;
const MIN_LANE_COUNT: usize = 4;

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

    /// Returns the pseudorandom function of a secret `key`.
    pub(crate) const fn from_key(key: [u8; 32]) -> Self {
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
        self.compress_blocks(inputs, CHUNK_END_AND_ROOT, outputs);
    }

    /// Returns `hash_bytes` of each input. All but the last block of short inputs use SIMD lanes.
    pub fn hash_slices(&self, inputs: &[&[u8]]) -> Vec<Digest> {
        if inputs.len() < MIN_LANE_COUNT {
            return inputs.iter().map(|input| self.hash_bytes(input)).collect();
        }
        let hash_unbatched = |input: &&[u8]| match input.len().div_ceil(BLOCK_LEN) {
            2..=6 => Digest::ZERO,
            _ => self.hash_bytes(input),
        };
        let mut digests = Vec::from_iter(inputs.iter().map(hash_unbatched));
        for (inputs, digests) in inputs.chunks(BATCH_SIZE).zip(digests.chunks_mut(BATCH_SIZE)) {
            self.hash_size_class::<64>(inputs, digests);
            self.hash_size_class::<128>(inputs, digests);
            self.hash_size_class::<192>(inputs, digests);
            self.hash_size_class::<256>(inputs, digests);
            self.hash_size_class::<320>(inputs, digests);
        }
        digests
    }

    /// Hashes the inputs whose last block starts at `OFFSET`.
    fn hash_size_class<const OFFSET: usize>(&self, inputs: &[&[u8]], digests: &mut [Digest]) {
        let members = inputs.iter().enumerate().filter_map(|(index, input)| {
            let (prefix, suffix) = input.split_first_chunk::<OFFSET>()?;
            (1..=BLOCK_LEN).contains(&suffix.len()).then_some((index, prefix, suffix))
        });
        let prefixes: SmallVec<[_; BATCH_SIZE]> = members.clone().map(|member| member.1).collect();
        if prefixes.is_empty() {
            return;
        }
        let mut states = SmallVec::<[_; BATCH_SIZE]>::from_elem([0; 32], prefixes.len());
        self.compress_blocks(&prefixes, 0, &mut states);
        let platform = Platform::detect();
        for ((index, _, suffix), state) in members.zip(&states) {
            let (mut words, mut block) = (words_from_le_bytes_32(state), [0; BLOCK_LEN]);
            block[..suffix.len()].copy_from_slice(suffix);
            platform.compress_in_place(
                &mut words,
                &block,
                suffix.len() as u8,
                0,
                KEYED_HASH | CHUNK_END_AND_ROOT,
            );
            digests[index] = Digest(le_bytes_from_words_32(&words));
        }
    }

    /// Sets `outputs` to the chaining values after the first `SIZE` bytes of a chunk.
    fn compress_blocks<const SIZE: usize>(
        &self,
        inputs: &[&[u8; SIZE]],
        end_flags: u8,
        outputs: &mut [[u8; 32]],
    ) {
        const { assert!(SIZE > 0 && SIZE <= 1024 && SIZE.is_multiple_of(BLOCK_LEN)) };
        assert_eq!(inputs.len(), outputs.len());
        Platform::detect().hash_many(
            inputs,
            &words_from_le_bytes_32(&self.0),
            0,
            blake3::IncrementCounter::No,
            KEYED_HASH,
            CHUNK_START,
            end_flags,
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
    fn hash_slices_matches_hash_bytes_at_every_length() {
        let domain = HashDomain::new("qcx/1/test");
        let bytes = Vec::from_iter((0..2200u32).map(|index| (index % 251) as u8));
        for stride in [1, 37] {
            let inputs =
                Vec::from_iter((0..1100).map(|index| &bytes[index..][..index * stride % 1100]));
            let expected = Vec::from_iter(inputs.iter().map(|input| domain.hash_bytes(input)));
            assert_eq!(domain.hash_slices(&inputs), expected);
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
