//! Keeps the hashes in proofs and headers from confirming a guess about another account.
//!
//! With `Capability::LeafSalts`, each leaf has an even index and is followed by its *salt leaf*, which
//! no client receives. `journal/leaf-salts.md` has the argument.

use crate::Digest;
use crate::hash::HashDomain;
use serde::{Deserialize, Serialize};

const LEAF_SALT_DOMAIN: HashDomain = HashDomain::new("qcx/1/leaf-salt");
const STATE_SALT_DOMAIN: HashDomain = HashDomain::new("qcx/1/state-salt");
/// The first byte of a salt leaf. No variant of `Leaf` may have this index.
const SALT_LEAF_TAG: u8 = 0x7f;
const SALT_BYTES: usize = 16;

pub type SaltLeaf = [u8; 1 + SALT_BYTES];

/// Precedes a salted leaf that would otherwise have an odd index.
pub const PADDING_LEAF: SaltLeaf = {
    let mut leaf = [0; _];
    leaf[0] = SALT_LEAF_TAG;
    leaf
};

/// Whether `leaf` is a salt leaf, and not an encoded `Leaf`.
pub fn is_salt_leaf(leaf: &[u8]) -> bool {
    leaf.first() == Some(&SALT_LEAF_TAG)
}

/// Yields the encoded `Leaf` values among all `leaves` of a batch.
pub fn skip_salts<T: AsRef<[u8]>>(leaves: &[T]) -> impl Iterator<Item = &T> {
    leaves.iter().filter(|leaf| !is_salt_leaf(leaf.as_ref()))
}

/// The sum of the digests of the requests that a shard has executed. A digest covers a signature,
/// so only someone who has every one of those requests knows it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SaltSecret([u64; 4]);

pub struct Salt {
    pub leaf: SaltLeaf,
    /// A pseudorandom key by which to order leaves.
    pub sort_key: u64,
}

impl SaltSecret {
    #[inline]
    pub fn add_request(&mut self, digest: &Digest) {
        for (sum, &word) in self.0.iter_mut().zip(digest.0.as_chunks().0) {
            *sum = sum.wrapping_add(u64::from_le_bytes(word));
        }
    }

    fn create_input(&self, digest: &Digest) -> [u8; 64] {
        let secret: [u8; 32] = zerocopy::transmute!(self.0.map(u64::to_le_bytes));
        zerocopy::transmute!([secret, digest.0])
    }

    /// Returns what a state root has in the position of `digest`.
    pub fn salt_state_digest(&self, digest: &Digest) -> Digest {
        STATE_SALT_DOMAIN.hash_bytes(&self.create_input(digest))
    }
}

/// Yields the salt for each pair of a shard's secret and the hash of a leaf, using all SIMD lanes.
pub fn derive_salts<'a>(
    leaves: impl Iterator<Item = (&'a SaltSecret, &'a Digest)>,
) -> impl Iterator<Item = Salt> {
    let inputs = Vec::from_iter(leaves.map(|(secret, hash)| secret.create_input(hash)));
    let mut outputs = vec![[0; 32]; inputs.len()];
    LEAF_SALT_DOMAIN.hash_many(&Vec::from_iter(&inputs), &mut outputs);
    outputs.into_iter().map(|output| {
        let (salt, remainder) = output.split_at(SALT_BYTES);
        let mut leaf = PADDING_LEAF;
        leaf[1..].copy_from_slice(salt);
        Salt { leaf, sort_key: u64::from_le_bytes(remainder.as_chunks().0[0]) }
    })
}
