//! Keyed BLAKE3 with one key per kind of hashed value.

use crate::codec::{self, define_byte_array};
use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN};
use serde::Serialize;
use smallvec::SmallVec;
use std::cell::Cell;

// Flag values from table 3 of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END_AND_ROOT: u8 = 2 | 8;
const KEYED_HASH: u8 = 16;
/// `hash_slices` groups this many inputs by size at a time.
const BATCH_SIZE: usize = 64;
const MIN_LANE_COUNT: usize = 4;
const MAX_REUSED_BYTES: usize = 1 << 20;

thread_local! {
    /// A new buffer would be copied each time that it doubles, and would not be in the cache.
    static ENCODING_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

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

/// Inputs of one class have equally many whole blocks, and either all or none have a partial one.
fn select_size_class(size: usize) -> usize {
    size / BLOCK_LEN + size.div_ceil(BLOCK_LEN)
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
        let mut encoding = ENCODING_BUFFER.take();
        codec::encode_into(value, &mut encoding);
        let digest = self.hash_bytes(&encoding);
        if encoding.capacity() <= MAX_REUSED_BYTES {
            encoding.clear();
            ENCODING_BUFFER.set(encoding);
        }
        digest
    }

    /// Sets `outputs[i]` to `hash_bytes(inputs[i])`, using all SIMD lanes. `SIZE` is a multiple of
    /// 64 and at most 1,024.
    pub fn hash_many<const SIZE: usize>(&self, inputs: &[&[u8; SIZE]], outputs: &mut [[u8; 32]]) {
        self.compress_blocks(inputs, CHUNK_END_AND_ROOT, outputs);
    }

    /// Returns `hash_bytes` of each input. The whole blocks of inputs up to one chunk use SIMD lanes.
    pub fn hash_slices(&self, inputs: &[&[u8]]) -> Vec<Digest> {
        if inputs.len() < MIN_LANE_COUNT {
            return inputs.iter().map(|input| self.hash_bytes(input)).collect();
        }
        let hash_unbatched = |input: &&[u8]| match input.len() {
            BLOCK_LEN..=CHUNK_LEN => Digest::ZERO,
            _ => self.hash_bytes(input),
        };
        let mut digests = Vec::from_iter(inputs.iter().map(hash_unbatched));
        for (inputs, digests) in inputs.chunks(BATCH_SIZE).zip(digests.chunks_mut(BATCH_SIZE)) {
            let sizes = inputs.iter().map(|input| input.len()).filter(|&size| size <= CHUNK_LEN);
            let classes = sizes.fold(0_u64, |bits, size| bits | 1 << select_size_class(size));
            macro_rules! hash_size_classes {
                ($($block_count:literal)*) => {$(
                    for size in [$block_count * BLOCK_LEN, $block_count * BLOCK_LEN + 1] {
                        let class = select_size_class(size);
                        if classes >> class & 1 == 1 {
                            self.hash_size_class::<{ $block_count * BLOCK_LEN }>(class, inputs, digests);
                        }
                    }
                )*};
            }
            hash_size_classes!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
        }
        digests
    }

    /// Returns `hash_bytes` of each input followed by 0x80 and zeros up to a multiple of 64 bytes. A
    /// partial block cannot use the SIMD lanes, and takes six times as long.
    pub(crate) fn hash_padded_slices(&self, inputs: &[&[u8]]) -> Vec<Digest> {
        let get_size = |input: &&[u8]| (input.len() + 1).next_multiple_of(BLOCK_LEN);
        let (mut digests, mut bytes) = (Vec::with_capacity(inputs.len()), Vec::new());
        for inputs in inputs.chunks(BATCH_SIZE) {
            bytes.clear();
            bytes.resize(inputs.iter().map(get_size).sum(), 0);
            let mut remainder = &mut bytes[..];
            let padded = inputs.iter().map(|input| {
                let output = remainder.split_off_mut(..get_size(input)).expect("the sizes add up");
                output[..input.len()].copy_from_slice(input);
                output[input.len()] = 0x80;
                &*output
            });
            digests.extend(self.hash_slices(&SmallVec::<[_; BATCH_SIZE]>::from_iter(padded)));
        }
        digests
    }

    pub(crate) fn hash_padded_bytes(&self, bytes: &[u8]) -> Digest {
        self.hash_padded_slices(&[bytes])[0]
    }

    /// Hashes the inputs of `class`, whose whole blocks have `SIZE` bytes.
    fn hash_size_class<const SIZE: usize>(
        &self,
        class: usize,
        inputs: &[&[u8]],
        digests: &mut [Digest],
    ) {
        let members = inputs.iter().enumerate().filter_map(|(index, input)| {
            let (prefix, suffix) = input.split_first_chunk::<SIZE>()?;
            (select_size_class(input.len()) == class).then_some((index, prefix, suffix))
        });
        let prefixes: SmallVec<[_; BATCH_SIZE]> = members.clone().map(|member| member.1).collect();
        let mut states = SmallVec::<[_; BATCH_SIZE]>::from_elem([0; 32], prefixes.len());
        if class == select_size_class(SIZE) {
            self.hash_many(&prefixes, &mut states);
            return members
                .zip(states)
                .for_each(|((index, ..), hash)| digests[index] = Digest(hash));
        }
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
    fn padded_hash_is_that_of_the_padded_bytes() {
        let (domain, bytes) = (HashDomain::new("qcx/1/test"), [7; 1100]);
        let inputs = Vec::from_iter((0..bytes.len()).map(|size| &bytes[..size]));
        let expected = inputs.iter().map(|input| {
            let zeros = vec![0; 63 - input.len() % 64];
            domain.hash_bytes(&[input, &[0x80][..], &zeros].concat())
        });
        assert_eq!(domain.hash_padded_slices(&inputs), Vec::from_iter(expected));
    }

    #[test]
    fn hash_many_matches_hash_bytes() {
        assert_lanes_match::<64>();
        assert_lanes_match::<128>();
        assert_lanes_match::<256>();
        assert_lanes_match::<1024>();
    }
}
