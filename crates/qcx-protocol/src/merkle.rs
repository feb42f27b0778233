//! The binary Merkle tree over the leaves of one batch.
//!
//! Leaves and inner nodes have different hash domains. A level of odd length is padded with
//! `Digest::ZERO`, which has no known preimage. The root of no leaves is `Digest::ZERO`.

use crate::hash::{Digest, HashDomain};
use serde::{Deserialize, Serialize};

const LEAF_DOMAIN: HashDomain = HashDomain::new("qcx/1/merkle-leaf");
/// Hashes the 64 bytes of two children.
pub const NODE_DOMAIN: HashDomain = HashDomain::new("qcx/1/merkle-node");

pub fn hash_leaf(bytes: &[u8]) -> Digest {
    LEAF_DOMAIN.hash_bytes(bytes)
}

/// Returns `hash_leaf` of each leaf, using all SIMD lanes.
pub fn hash_leaves<'a>(leaves: impl Iterator<Item = &'a [u8]>) -> Vec<Digest> {
    LEAF_DOMAIN.hash_slices(&Vec::from_iter(leaves))
}

#[derive(Clone, Debug)]
pub struct MerkleTree {
    /// Every level below the root, leaves first, each padded to an even length.
    levels: Vec<Vec<[u8; 32]>>,
    root: Digest,
}

impl MerkleTree {
    /// Builds the tree over results of `hash_leaf`.
    pub fn new(leaf_hashes: impl IntoIterator<Item = Digest>) -> Self {
        let mut levels = Vec::new();
        let mut level: Vec<[u8; 32]> = leaf_hashes.into_iter().map(|digest| digest.0).collect();
        while level.len() > 1 {
            level.resize(level.len().next_multiple_of(2), Digest::ZERO.0);
            let pairs: Vec<&[u8; 64]> = level.as_flattened().as_chunks().0.iter().collect();
            let mut parents = vec![[0; 32]; pairs.len()];
            NODE_DOMAIN.hash_many(&pairs, &mut parents);
            levels.push(std::mem::replace(&mut level, parents));
        }
        Self { levels, root: level.first().copied().map_or(Digest::ZERO, Digest) }
    }

    pub fn root(&self) -> Digest {
        self.root
    }

    /// The number of levels below the root.
    pub fn depth(&self) -> usize {
        self.levels.len()
    }

    pub(crate) fn get_node(&self, level: usize, index: u32) -> &[u8; 32] {
        &self.levels[level][index as usize]
    }

    /// `leaf_index` must be less than the number of leaves.
    pub fn prove_leaf(&self, leaf_index: u32) -> MerkleProof {
        let levels = self.levels.iter().enumerate();
        let siblings = levels.map(|(depth, level)| level[(leaf_index as usize >> depth) ^ 1]);
        MerkleProof { leaf_index, siblings: siblings.map(Digest).collect() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MerkleProof {
    pub leaf_index: u32,
    /// The sibling at each level, from the leaf upwards.
    pub siblings: Vec<Digest>,
}

impl MerkleProof {
    #[must_use]
    pub fn verify(&self, leaf_bytes: &[u8], root: &Digest) -> bool {
        self.compute_root(leaf_bytes) == Some(*root)
    }

    /// Returns `None` if `leaf_index` is outside a tree of this depth.
    pub fn compute_root(&self, leaf_bytes: &[u8]) -> Option<Digest> {
        self.compute_root_from_hash(hash_leaf(leaf_bytes))
    }

    pub fn compute_root_from_hash(&self, mut node: Digest) -> Option<Digest> {
        if self.siblings.len() > 32 || u64::from(self.leaf_index) >> self.siblings.len() != 0 {
            return None;
        }
        for (depth, sibling) in self.siblings.iter().enumerate() {
            let is_left = (self.leaf_index >> depth) & 1 == 0;
            let pair = if is_left { [node.0, sibling.0] } else { [sibling.0, node.0] };
            node = NODE_DOMAIN.hash_bytes(pair.as_flattened());
        }
        Some(node)
    }
}
