//! A small subtree of a batch's Merkle tree, with the path from its root to the batch's root.
//!
//! Hashing its leaves again takes a few microseconds. Storing their nodes would double history.

use bytes::Bytes;
use qcx_protocol::merkle::{MerkleProof, MerkleTree};
use qcx_protocol::{Digest, codec};
use serde::Deserialize;
use std::ops::Range;

const MAX_LEAF_COUNT: usize = 16;
/// Only a group of one leaf is larger.
const MAX_GROUP_BYTES: usize = 4096;

#[derive(Deserialize)]
pub struct LeafGroup<'a> {
    pub path: GroupPath,
    #[serde(borrow)]
    pub leaves: Vec<&'a [u8]>,
}

#[derive(Deserialize)]
pub struct GroupPath {
    first_leaf_index: u32,
    siblings: Vec<Digest>,
}

impl GroupPath {
    /// Extends a proof within the group to the batch's root.
    pub fn extend_proof(&self, mut proof: MerkleProof) -> MerkleProof {
        proof.leaf_index += self.first_leaf_index;
        proof.siblings.extend(&self.siblings);
        proof
    }
}

/// Returns the leaf indexes of each group.
pub fn split_leaves(leaves: &[Bytes]) -> Vec<Range<usize>> {
    let (mut groups, mut start) = (Vec::new(), 0);
    while start < leaves.len() {
        // The width of a subtree divides the index of its first leaf.
        let max_count = 1 << (start | MAX_LEAF_COUNT).trailing_zeros();
        let mut size = 0;
        let fitting_leaves = leaves[start..].iter().take(max_count).take_while(|leaf| {
            size += leaf.len();
            size <= MAX_GROUP_BYTES
        });
        let count = fitting_leaves.count().max(1);
        let end = start + if start + count == leaves.len() { count } else { 1 << count.ilog2() };
        groups.push(start..end);
        start = end;
    }
    groups
}

/// Appends the encoding of a `LeafGroup` to `output`.
pub fn encode_group(
    leaves: &[Bytes],
    group: Range<usize>,
    tree: &MerkleTree,
    output: &mut Vec<u8>,
) {
    let MerkleProof { leaf_index, siblings } = tree.prove_leaf(group.start as u32);
    let depth = group.len().next_power_of_two().ilog2() as usize;
    codec::encode_into(&(leaf_index, &siblings[depth..], &leaves[group]), output);
}
