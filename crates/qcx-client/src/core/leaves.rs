//! Verifies the leaves of a batch directly in their wire encoding.
//!
//! Each leaf arrives several times, so a copy is only scanned until it is known to be needed.

use super::types::FeedId;
use qcx_protocol::merkle::{MerkleProof, NODE_DOMAIN, hash_leaf};
use qcx_protocol::multi_proof::MultiProof;
use qcx_protocol::outcome::Leaf;
use qcx_protocol::{AccountId, Digest, ShardId, codec};
use serde::Deserialize;

const MAX_PROOF_DEPTH: usize = 32;
/// A length byte and a digest.
const ENCODED_DIGEST_BYTES: usize = 1 + size_of::<Digest>();
/// Paths that are hashed together, one level at a time, in SIMD lanes.
const LANE_COUNT: usize = 16;

/// The leading fields of a `Leaf`, which every release encodes alike.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(super) enum LeafPrefix {
    UntimedAccount(ShardId, AccountId, Option<u64>),
    UntimedMarket(ShardId, u64),
    Account(ShardId, AccountId, Option<u64>),
    Market(ShardId, u64),
    /// A leaf of a later release that belongs to neither kind of feed.
    #[serde(other)]
    Other,
}

impl LeafPrefix {
    /// Returns the leaf's feed and its index there.
    pub fn get_update_id(self) -> Option<(FeedId, u64)> {
        match self {
            Self::Account(shard, account, index) | Self::UntimedAccount(shard, account, index) => {
                Some((FeedId::Account(shard, account), index?))
            }
            Self::Market(shard, index) | Self::UntimedMarket(shard, index) => {
                Some((FeedId::Market(shard), index))
            }
            Self::Other => None,
        }
    }
}

/// A leaf with a valid proof. If it cannot be decoded, a later release has changed its layout.
pub(super) type DecodedLeaf = Result<Leaf, LeafPrefix>;

fn decode_leaf(bytes: &[u8]) -> Option<DecodedLeaf> {
    match codec::decode(bytes) {
        Ok(leaf) => Some(Ok(leaf)),
        Err(_) => postcard::take_from_bytes(bytes).ok().map(|(prefix, _)| Err(prefix)),
    }
}

/// What a message holds of the connection's leaves.
#[derive(Clone, Copy)]
pub(super) enum LeafFormat {
    /// An encoded `Vec<ProvenLeaf>`.
    Paths,
    MultiProof,
    /// Only their number.
    Count(u32),
}

impl LeafFormat {
    /// Verifies and decodes the leaves whose index `is_needed`. A repeated leaf is decoded once.
    /// Returns `None` if `encoded` is malformed or such a leaf does not lead to `root`.
    pub fn verify_leaves(
        self,
        encoded: &[u8],
        root: &Digest,
        is_needed: impl Fn(u32) -> bool,
    ) -> Option<Vec<(DecodedLeaf, MerkleProof)>> {
        let proof = match self {
            Self::Paths => return verify_leaves(encoded, root, is_needed),
            Self::MultiProof => MultiProof::parse(encoded)?,
            Self::Count(_) => return Some(Vec::new()),
        };
        let needed_count = proof.iter_indexes().filter(|&index| is_needed(index)).count();
        let mut leaves = Vec::with_capacity(needed_count);
        if needed_count > 0 {
            for (bytes, path) in proof.verify(root)?.filter(|leaf| is_needed(leaf.1.leaf_index)) {
                leaves.push((decode_leaf(bytes)?, path));
            }
        }
        Some(leaves)
    }
}

/// An encoded `ProvenLeaf`.
#[derive(Clone, Copy, Default)]
struct LeafView<'a> {
    bytes: &'a [u8],
    leaf_index: u32,
    siblings: &'a [[u8; ENCODED_DIGEST_BYTES]],
}

impl<'a> LeafView<'a> {
    fn parse_next(input: &mut &'a [u8]) -> Option<Self> {
        let ((bytes, leaf_index, depth), remainder) =
            postcard::take_from_bytes::<(&[u8], u32, usize)>(input).ok()?;
        if depth > MAX_PROOF_DEPTH || u64::from(leaf_index) >> depth != 0 {
            return None;
        }
        let (siblings, remainder) = remainder.split_at_checked(depth * ENCODED_DIGEST_BYTES)?;
        *input = remainder;
        Some(Self { bytes, leaf_index, siblings: siblings.as_chunks().0 })
    }

    fn to_proof(self) -> MerkleProof {
        let siblings = self.siblings.iter().map(|&[_, digest @ ..]| Digest(digest)).collect();
        MerkleProof { leaf_index: self.leaf_index, siblings }
    }
}

/// Implements `LeafFormat::Paths`.
fn verify_leaves(
    encoded: &[u8],
    root: &Digest,
    is_needed: impl Fn(u32) -> bool,
) -> Option<Vec<(DecodedLeaf, MerkleProof)>> {
    let (leaf_count, mut input) = postcard::take_from_bytes::<usize>(encoded).ok()?;
    let (mut lanes, mut used_lane_count) = ([LeafView::default(); LANE_COUNT], 0);
    let mut leaves: Vec<(DecodedLeaf, MerkleProof)> = Vec::new();
    let mut unordered_indexes = foldhash::HashSet::default();
    for remaining_count in (0..leaf_count).rev() {
        lanes[used_lane_count] = LeafView::parse_next(&mut input)?;
        used_lane_count += usize::from(is_needed(lanes[used_lane_count].leaf_index));
        if used_lane_count == LANE_COUNT || (used_lane_count > 0 && remaining_count == 0) {
            let views = &lanes[..std::mem::take(&mut used_lane_count)];
            if !verify_paths(views, root) {
                return None;
            }
            leaves.reserve(views.len());
            for view in views {
                // Ascending indexes cannot repeat, so the usual list needs no set.
                let is_ascending = unordered_indexes.is_empty()
                    && leaves.last().is_none_or(|(_, last)| last.leaf_index < view.leaf_index);
                if !is_ascending {
                    let unlisted = &leaves[unordered_indexes.len()..];
                    unordered_indexes.extend(unlisted.iter().map(|(_, proof)| proof.leaf_index));
                    if !unordered_indexes.insert(view.leaf_index) {
                        continue;
                    }
                }
                leaves.push((decode_leaf(view.bytes)?, view.to_proof()));
            }
        }
    }
    input.is_empty().then_some(leaves)
}

/// `views` has 1 to `LANE_COUNT` elements. All valid paths of one tree have the same depth.
fn verify_paths(views: &[LeafView<'_>], root: &Digest) -> bool {
    let (view_count, depth) = (views.len(), views[0].siblings.len());
    if views.iter().any(|view| view.siblings.len() != depth) {
        return false;
    }
    let mut nodes = [[0; 32]; LANE_COUNT];
    for (node, view) in nodes.iter_mut().zip(views) {
        *node = hash_leaf(view.bytes).0;
    }
    // BLAKE3 has kernels of 4, 8 and 16 lanes, and hashes any remainder serially.
    let lane_count = if view_count == 1 { 1 } else { view_count.next_power_of_two().max(4) };
    let mut pairs = [[0; 64]; LANE_COUNT];
    for level in 0..depth {
        for ((pair, node), view) in pairs.iter_mut().zip(&nodes).zip(views) {
            let node_offset = 32 * (view.leaf_index as usize >> level & 1);
            pair[node_offset..][..32].copy_from_slice(node);
            pair[32 - node_offset..][..32].copy_from_slice(&view.siblings[level][1..]);
        }
        NODE_DOMAIN.hash_many(&pairs.each_ref()[..lane_count], &mut nodes[..lane_count]);
    }
    nodes[..view_count].iter().all(|node| *node == root.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::market_data::MarketUpdate;
    use qcx_protocol::merkle::MerkleTree;
    use qcx_protocol::message::ProvenLeaf;

    fn encode_leaf(index: u32) -> Vec<u8> {
        let update =
            MarketUpdate { shard: ShardId(0), feed_index: index.into(), ..Default::default() };
        codec::encode(&Leaf::Market(update))
    }

    fn encode_batch(leaf_count: u32) -> (Vec<u8>, Digest) {
        let tree = MerkleTree::new((0..leaf_count).map(|index| hash_leaf(&encode_leaf(index))));
        let prove =
            |index| ProvenLeaf { bytes: encode_leaf(index).into(), proof: tree.prove_leaf(index) };
        (codec::encode(&(0..leaf_count).map(prove).collect::<Vec<_>>()), tree.root())
    }

    fn assert_proven(leaves: &[(DecodedLeaf, MerkleProof)], root: &Digest) {
        assert!(
            leaves
                .iter()
                .all(|(leaf, proof)| proof.verify(&codec::encode(leaf.as_ref().unwrap()), root))
        );
    }

    #[test]
    fn needed_leaves_verify_at_every_lane_count() {
        for leaf_count in 1..70 {
            let (encoded, root) = encode_batch(leaf_count);
            let leaves = verify_leaves(&encoded, &root, |index| index > 0).unwrap();
            assert!(leaves.iter().map(|(_, proof)| proof.leaf_index).eq(1..leaf_count));
            assert_proven(&leaves, &root);
        }
    }

    #[test]
    fn no_corruption_yields_a_leaf_that_the_scalar_verifier_rejects() {
        let (encoded, root) = encode_batch(19);
        for bit_index in 0..8 * encoded.len() {
            let mut corrupted = encoded.clone();
            corrupted[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_proven(&verify_leaves(&corrupted, &root, |_| true).unwrap_or_default(), &root);
        }
        assert!(
            (0..encoded.len())
                .all(|size| verify_leaves(&encoded[..size], &root, |_| true).is_none())
        );
    }
}
