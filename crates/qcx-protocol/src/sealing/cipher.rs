//! The uses of keyed BLAKE3. Each hashes 64-byte blocks, many at once, so that it fills the SIMD lanes.

use super::{MasterKeys, Subkey};
use crate::hash::HashDomain;
use crate::*;

pub(super) const COMMITMENT_DOMAIN: HashDomain = HashDomain::new("qcx/1/seal-commitment");
pub(super) const BODY_DOMAIN: HashDomain = HashDomain::new("qcx/1/seal-body");
const PARTIAL_KEY_DOMAIN: HashDomain = HashDomain::new("qcx/1/seal-partial-key");
const TAG_DOMAIN: HashDomain = HashDomain::new("qcx/1/seal-tag");
const KEYSTREAM_DOMAIN: HashDomain = HashDomain::new("qcx/1/seal-keystream");
/// These two separate the uses of a master key.
const SUBKEY_LABEL: &[u8; 32] = b"qcx/1/seal-subkey\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
const MASK_LABEL: &[u8] = b"qcx/1/seal-mask";

/// The size of a partial key, request key, tag, key check, mask and share.
pub(super) const WORD_BYTES: usize = size_of::<Word>();
pub(super) type Word = u128;
/// A ciphertext's size is a multiple of this.
pub(super) const KEYSTREAM_BLOCK_BYTES: usize = 32;

type Block = [[u8; 32]; 2];

fn hash_blocks(domain: &HashDomain, blocks: impl Iterator<Item = Block>) -> Vec<[u8; 32]> {
    let blocks = Vec::from_iter(blocks.map(|block| -> [u8; 64] { zerocopy::transmute!(block) }));
    let mut outputs = vec![[0; 32]; blocks.len()];
    domain.hash_many(&Vec::from_iter(&blocks), &mut outputs);
    outputs
}

fn hash_to_words(domain: &HashDomain, blocks: impl Iterator<Item = Block>) -> Vec<Word> {
    let outputs = hash_blocks(domain, blocks);
    outputs.iter().map(|output| Word::from_le_bytes(output.as_chunks().0[0])).collect()
}

fn join_words(first: Word, second: Word) -> [u8; 32] {
    zerocopy::transmute!([first.to_le_bytes(), second.to_le_bytes()])
}

impl MasterKeys {
    /// Returns the subkeys of a client's `key`, in the order of `seat().peers()`.
    pub fn derive_subkeys(&self, key: &PublicKey) -> [Subkey; OPERATOR_COUNT - 1] {
        self.seat().peers().map(|peer| self.derive_peer_subkeys(peer, std::iter::once(key))[0])
    }

    /// Returns each key's subkey under the master key that `peer` lacks.
    pub(super) fn derive_peer_subkeys<'a>(
        &self,
        peer: OperatorId,
        keys: impl Iterator<Item = &'a PublicKey>,
    ) -> Vec<Subkey> {
        let domain = HashDomain::from_key(*self.get_key(peer));
        hash_blocks(&domain, keys.map(|key| [*SUBKEY_LABEL, key.0]))
            .into_iter()
            .map(Subkey)
            .collect()
    }

    /// Returns the masks of the shares at `indexes` that `peer` gets for a block's sealed requests.
    pub(super) fn derive_masks(
        &self,
        peer: OperatorId,
        (group, block): (GroupId, &Digest),
        indexes: std::ops::Range<usize>,
    ) -> Vec<Word> {
        let mut hasher = blake3::Hasher::new_keyed(self.get_key(peer));
        hasher.update(MASK_LABEL).update(&group.0.to_le_bytes()).update(&block.0);
        let mut bytes = vec![[0; WORD_BYTES]; indexes.len()];
        let mut reader = hasher.finalize_xof();
        reader.set_position((indexes.start * WORD_BYTES) as u64);
        reader.fill(bytes.as_flattened_mut());
        bytes.into_iter().map(Word::from_le_bytes).collect()
    }
}

/// Each input is a subkey and a commitment.
pub(super) fn derive_partial_keys<'a>(
    inputs: impl Iterator<Item = (&'a Subkey, &'a [u8; 32])>,
) -> Vec<Word> {
    hash_to_words(&PARTIAL_KEY_DOMAIN, inputs.map(|(subkey, commitment)| [subkey.0, *commitment]))
}

/// Each input is a partial key and the hash of a body. A key check is the tag of `Digest::ZERO`.
pub(super) fn compute_tags(inputs: impl Iterator<Item = (Word, Digest)>) -> Vec<Word> {
    hash_to_words(&TAG_DOMAIN, inputs.map(|(key, body_hash)| [join_words(key, 0), body_hash.0]))
}

/// Encrypts or decrypts `texts`, which is the concatenation of one text for each of `inputs`. An
/// input is a request key, a commitment, and a size that is a multiple of `KEYSTREAM_BLOCK_BYTES`.
pub(super) fn apply_keystreams<'a>(
    inputs: impl Iterator<Item = (Word, &'a [u8; 32], usize)>,
    texts: &mut [u8],
) {
    let mut blocks = Vec::with_capacity(texts.len() / KEYSTREAM_BLOCK_BYTES);
    for (key, commitment, size) in inputs {
        let counters = 0..(size / KEYSTREAM_BLOCK_BYTES) as Word;
        blocks.extend(counters.map(|counter| [join_words(key, counter), *commitment]));
    }
    let keystream = hash_blocks(&KEYSTREAM_DOMAIN, blocks.into_iter());
    assert_eq!(keystream.as_flattened().len(), texts.len(), "the sizes must add up to texts.len()");
    texts.iter_mut().zip(keystream.as_flattened()).for_each(|(byte, key_byte)| *byte ^= key_byte);
}
