//! A small subtree of a batch's Merkle tree, with the path from its root to the batch's root.
//!
//! Hashing its leaves again takes a few microseconds. Storing their nodes would double history.

use crate::history::BatchError;
use crate::history::batch::build_outcome_tree;
use bytes::Bytes;
use qcx_protocol::decode_limit::decode_with_limit;
use qcx_protocol::merkle::{MerkleProof, MerkleTree};
use qcx_protocol::salt::is_salt_leaf;
use qcx_protocol::{Digest, codec};
use serde::Deserialize;
use std::ops::Range;

/// Salt leaves do not count.
const MAX_LEAF_COUNT: usize = 16;
/// Only a group of one leaf is larger.
const MAX_GROUP_BYTES: usize = 4096;
/// Covers the siblings and the references to the leaves.
const MAX_DECODED_GROUP_BYTES: usize = 16 << 10;

#[derive(Deserialize)]
pub struct LeafGroup<'a> {
    pub path: GroupPath,
    #[serde(borrow)]
    pub leaves: Vec<&'a [u8]>,
}

#[derive(Deserialize)]
pub struct GroupPath {
    pub first_leaf_index: u32,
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

/// Consecutive leaves of a certified batch.
pub struct VerifiedGroup {
    pub first_leaf_index: usize,
    pub leaves: Vec<Bytes>,
    /// Whether the batch has no later leaf.
    pub is_last: bool,
}

/// Decodes a `LeafGroup` from an untrusted source, and checks its leaves and their indexes.
pub fn verify_group(part: &Bytes, outcomes_root: &Digest) -> Result<VerifiedGroup, BatchError> {
    let (LeafGroup { path, leaves }, _) = decode_with_limit(part, MAX_DECODED_GROUP_BYTES)?;
    let leaves = Vec::from_iter(leaves.into_iter().map(|leaf| part.slice_ref(leaf)));
    let first_leaf_index = path.first_leaf_index as usize;
    let is_subtree = first_leaf_index.is_multiple_of(leaves.len().next_power_of_two());
    let last_leaf =
        leaves.last().filter(|_| is_subtree).ok_or(BatchError::Mismatch("leaf index"))?;
    // Every leaf of the group contributes to this proof.
    let proof = path.extend_proof(build_outcome_tree(&leaves).prove_leaf(leaves.len() as u32 - 1));
    if !proof.verify(last_leaf, outcomes_root) {
        return Err(BatchError::Mismatch("outcomes_root"));
    }
    let is_last = (proof.siblings.iter().enumerate())
        .all(|(depth, sibling)| proof.leaf_index >> depth & 1 == 1 || *sibling == Digest::ZERO);
    Ok(VerifiedGroup { first_leaf_index, leaves, is_last })
}

/// Returns the leaf indexes of each group.
pub fn split_leaves(leaves: &[Bytes]) -> Vec<Range<usize>> {
    let (mut groups, mut start) = (Vec::new(), 0);
    let has_salts = leaves.last().is_some_and(|leaf| is_salt_leaf(leaf));
    let max_width = if has_salts { 2 * MAX_LEAF_COUNT } else { MAX_LEAF_COUNT };
    while start < leaves.len() {
        // The width of a subtree divides the index of its first leaf.
        let max_count = 1 << (start | max_width).trailing_zeros();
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
