//! Several leaves of one `MerkleTree` with one proof, which omits every node that they determine.
//!
//! The encoding is the tree's depth as a `u8`, a list of `(leaf_index: u32, bytes)` in ascending
//! order, and then the 32-byte siblings, level by level from the leaves and left to right.

use crate::merkle::{MerkleProof, MerkleTree, NODE_DOMAIN, hash_leaf};
use crate::prefetch::prefetch;
use crate::{Digest, codec};
use bytes::Bytes;
use smallvec::SmallVec;

/// Bounds the memory that the verification of an invalid proof needs.
pub const MAX_LEAF_COUNT: usize = 4096;
const MAX_DEPTH: u8 = 32;
const MAX_PREFETCHED_BYTES: usize = 128;

type InlineVec<T> = SmallVec<[T; 16]>;

/// Encodes `leaves[index]` for each of `indexes`, which ascend and number 1 to `MAX_LEAF_COUNT`.
pub fn encode_multi_proof(
    tree: &MerkleTree,
    leaves: &[Bytes],
    indexes: impl Iterator<Item = u32>,
) -> Vec<u8> {
    let mut indexes: InlineVec<u32> = indexes.collect();
    // Another thread wrote the leaves, so each one is a cache miss.
    for leaf in indexes.iter().map(|&index| &leaves[index as usize]) {
        prefetch(&leaf[..leaf.len().min(MAX_PREFETCHED_BYTES)]);
    }
    let leaf_sizes = indexes.iter().map(|&index| leaves[index as usize].len() + 8);
    let sibling_count = indexes.len() * (tree.depth() + 1 - indexes.len().max(1).ilog2() as usize);
    let mut output = Vec::with_capacity(leaf_sizes.sum::<usize>() + 32 * sibling_count);
    codec::encode_into(&(tree.depth() as u8, indexes.len()), &mut output);
    for &index in &indexes {
        codec::encode_into(&(index, &leaves[index as usize]), &mut output);
    }
    for level in 0..tree.depth() {
        for children in indexes.chunk_by(|left, right| left / 2 == right / 2) {
            if let [index] = children {
                output.extend_from_slice(tree.get_node(level, index ^ 1));
            }
        }
        indexes.iter_mut().for_each(|index| *index /= 2);
        indexes.dedup();
    }
    output
}

/// A parsed and unverified result of `encode_multi_proof`.
pub struct MultiProof<'a> {
    depth: u8,
    leaves: InlineVec<(u32, &'a [u8])>,
    siblings: &'a [[u8; 32]],
}

impl<'a> MultiProof<'a> {
    pub fn parse(encoded: &'a [u8]) -> Option<Self> {
        let ((depth, leaf_count), mut input) = postcard::take_from_bytes(encoded).ok()?;
        if depth > MAX_DEPTH || !(1..=MAX_LEAF_COUNT).contains(&leaf_count) {
            return None;
        }
        let mut leaves = InlineVec::<(u32, &[u8])>::with_capacity(leaf_count);
        for _ in 0..leaf_count {
            let (leaf, remainder) = postcard::take_from_bytes(input).ok()?;
            leaves.push(leaf);
            input = remainder;
        }
        let (siblings, []) = input.as_chunks() else { return None };
        let is_valid = leaves.is_sorted_by(|left, right| left.0 < right.0)
            && u64::from(leaves.last()?.0) >> depth == 0;
        is_valid.then_some(Self { depth, leaves, siblings })
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = u32> {
        self.leaves.iter().map(|&(index, _)| index)
    }

    /// Returns each leaf with its own proof, or `None` unless the leaves lead to `root`.
    pub fn verify(&self, root: &Digest) -> Option<impl Iterator<Item = (&'a [u8], MerkleProof)>> {
        let mut indexes: InlineVec<u32> = self.iter_indexes().collect();
        let mut nodes: InlineVec<_> = self.leaves.iter().map(|leaf| hash_leaf(leaf.1).0).collect();
        let mut siblings = self.siblings.iter();
        // Nodes are numbered level by level. Each has its sibling and the number of its parent.
        let mut links: Vec<(Digest, usize)> = Vec::with_capacity(2 * nodes.len() + siblings.len());
        let mut pairs = InlineVec::<[[u8; 32]; 2]>::new();
        for _ in 0..self.depth {
            let (first_parent, mut position) = (links.len() + nodes.len(), 0);
            pairs.clear();
            for children in indexes.chunk_by(|left, right| left / 2 == right / 2) {
                let pair = match children {
                    [index] if index % 2 == 0 => [nodes[position], *siblings.next()?],
                    [_] => [*siblings.next()?, nodes[position]],
                    _ => [nodes[position], nodes[position + 1]],
                };
                for index in children {
                    links.push((Digest(pair[1 - *index as usize % 2]), first_parent + pairs.len()));
                }
                position += children.len();
                pairs.push(pair);
            }
            hash_pairs(&pairs, &mut nodes);
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
        }
        let proofs = self.leaves.iter().enumerate().map(move |(mut node, &(leaf_index, bytes))| {
            let path = (0..self.depth).map(|_| {
                let (sibling, parent) = links[node];
                node = parent;
                sibling
            });
            (bytes, MerkleProof { leaf_index, siblings: path.collect() })
        });
        (siblings.len() == 0 && nodes[..] == [root.0]).then_some(proofs)
    }
}

fn hash_pairs(pairs: &[[[u8; 32]; 2]], parents: &mut InlineVec<[u8; 32]>) {
    let blocks = pairs.as_flattened().as_flattened().as_chunks::<64>().0;
    // BLAKE3 hashes a remainder of fewer than 4 inputs serially, which is slower than padding it.
    let lane_count = if pairs.len() == 1 { 1 } else { pairs.len().next_multiple_of(4) };
    let inputs: InlineVec<_> = blocks.iter().cycle().take(lane_count).collect();
    parents.resize(lane_count, [0; 32]);
    NODE_DOMAIN.hash_many(&inputs, parents);
    parents.truncate(pairs.len());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_tree(leaf_count: u8) -> (MerkleTree, Vec<Bytes>) {
        let leaves: Vec<Bytes> = (0..leaf_count).map(|index| vec![index; 3].into()).collect();
        (MerkleTree::new(leaves.iter().map(|leaf| hash_leaf(leaf))), leaves)
    }

    #[test]
    fn every_subset_yields_the_proofs_of_the_tree() {
        for leaf_count in 1..=11 {
            let (tree, leaves) = create_tree(leaf_count);
            for mask in 1..1 << leaf_count {
                let indexes = (0..leaf_count.into()).filter(|index| mask >> index & 1 == 1);
                let encoded = encode_multi_proof(&tree, &leaves, indexes.clone());
                let expected =
                    indexes.map(|index| (&leaves[index as usize][..], tree.prove_leaf(index)));
                let proof = MultiProof::parse(&encoded).unwrap();
                assert!(proof.verify(&tree.root()).unwrap().eq(expected));
            }
        }
    }

    #[test]
    fn every_corruption_and_truncation_is_rejected() {
        let (tree, leaves) = create_tree(70);
        let encoded = encode_multi_proof(&tree, &leaves, (3..22).chain([40, 69]));
        let is_valid = |encoded: &[u8]| {
            MultiProof::parse(encoded).is_some_and(|proof| proof.verify(&tree.root()).is_some())
        };
        assert!(is_valid(&encoded));
        for bit_index in 0..8 * encoded.len() {
            let mut corrupted = encoded.clone();
            corrupted[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!is_valid(&corrupted), "bit {bit_index}");
        }
        assert!((0..encoded.len()).all(|size| !is_valid(&encoded[..size])));
    }
}
