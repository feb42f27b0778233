//! The incremental state root.
//!
//! An engine only copies its changed records into `StateChanges`. Its `StateTree` is a separate
//! value, so one thread can hash a batch while another executes the next one.
//!
//! A batch changes few records of each shard, so `StateChanges` hashes one tree level of all shards
//! at a time, which fills the SIMD lanes.
//!
//! # Hashed bytes
//!
//! Every hash is keyed BLAKE3 with the label shown. Integers are little-endian, and each value is
//! padded with zeros to its size.
//!
//! - An order record has 64 bytes: number, sequence, price, open quantity, and expiry or 0 (`u64`
//!   each); index of the funding balance, and maker fee or negated rebate (32 bits each); listing
//!   index (`u16`); side, bot or 0, and 1 for a stop or 2 for a bracket (`u8` each). A vacant slot
//!   is zero. A new order takes the most recently vacated slot, or else a new one.
//! - A balance record has 64 bytes: available and reserved (`u128` each); account (`u64`); asset
//!   (`u32`); 1 for an account or 0 for accrued fees (`u8`). Balances are in creation order.
//! - `qcx/1/state-leaf` hashes two consecutive records.
//! - `qcx/1/state-node` hashes four consecutive hashes of the level below, until one remains.
//! - `qcx/1/state-markets` hashes the encoded assets that were listed after genesis, and the
//!   listings with their rules. With `Capability::LeafSalts`, the markets hash is `qcx/1/state-salt`
//!   of the shard's `SaltSecret` and that hash, so that the root confirms no guess of the state.
//! - `qcx/1/state-root` hashes 128 bytes: order root and balance root (zero if empty), and markets
//!   hash; sequence (`u64`); order slot count and balance count (`u32` each); shard (`u16`); rules
//!   version minus 1, 1 after a move, and venue status (`u8` each).
//!
//! Checkpoints cover the remaining state, such as keys, price protection, fee tiers, the terms of
//! stops, used numbers, transfers, feed positions and waiting requests.

use crate::ShardEngine;
use crate::collections::{ChunkedVec, PagedVec, PrefetchQueue};
use crate::engine::CACHED_RECORD_COUNT;
use arrayvec::ArrayVec;
use qcx_protocol::Digest;
use qcx_protocol::hash::HashDomain;

const LEAF_DOMAIN: HashDomain = HashDomain::new("qcx/1/state-leaf");
const NODE_DOMAIN: HashDomain = HashDomain::new("qcx/1/state-node");
const ROOT_DOMAIN: HashDomain = HashDomain::new("qcx/1/state-root");
const RECORDS_PER_LEAF: u32 = 2;
const ARITY: u32 = 4;
/// Per tree and height. More would be evicted before they are used.
const MAX_PREFETCH_COUNT: usize = 2048;
const LANE_COUNT: usize = 16;
const RECENT_LEAF_COUNT: usize = 16;
/// A comparison sort is faster than a bitmap for fewer indexes, and for sparser ones.
const MIN_BITMAP_INDEX_COUNT: usize = 256;
const MAX_BITMAP_WORDS_PER_INDEX: usize = 4;
const NO_LEAF: u32 = u32::MAX;

pub(crate) type RecordVec<T> = PagedVec<T, 254>;
pub(crate) type RecordBytes = [u8; 64];

pub(crate) trait MerkleRecord: Clone + Default {
    /// Writes the hashed fields to `bytes`, which is zeroed.
    fn write_record(&self, bytes: &mut RecordBytes);
}

/// One hash input: two records or four digests.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Node([u8; 128]);

impl Default for Node {
    fn default() -> Self {
        Self([0; _])
    }
}

/// A vector of records that tracks which of them have changed since the last `collect_changes`.
pub(crate) struct MerkleVec<T> {
    records: RecordVec<T>,
    /// It can have duplicates.
    dirty_leaves: Vec<u32>,
    /// The latest of `dirty_leaves` with each remainder. A trade changes the same balances many times.
    recent_leaves: [u32; RECENT_LEAF_COUNT],
}

impl<T> std::ops::Deref for MerkleVec<T> {
    type Target = RecordVec<T>;

    fn deref(&self) -> &Self::Target {
        &self.records
    }
}

impl<T: MerkleRecord> MerkleVec<T> {
    pub fn new(records: RecordVec<T>) -> Self {
        Self { records, dirty_leaves: Vec::new(), recent_leaves: [NO_LEAF; _] }
    }

    pub fn push(&mut self, record: T) -> u32 {
        self.mark_dirty(self.records.len());
        self.records.push(record)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, index: u32) -> &mut T {
        self.mark_dirty(index);
        &mut self.records[index]
    }

    pub fn share_pages(&mut self) {
        self.records.share_pages();
    }

    pub fn prefetch_tables(&self, event_count: usize, queue: &mut PrefetchQueue) {
        self.records.prefetch_table(event_count, queue);
        queue.push_end(&self.dirty_leaves, 1);
    }

    /// Like `prefetch`, and also for the other record of the leaf, which is in the same page.
    #[inline]
    pub fn prefetch_leaf(&self, index: u32, queue: &mut PrefetchQueue) -> &T {
        let record = self.records.prefetch(index, queue);
        let offset = if index.is_multiple_of(RECORDS_PER_LEAF) { 1 } else { -1 };
        queue.push_line(std::ptr::from_ref(record).wrapping_offset(offset).cast());
        record
    }

    /// For changes to fields that `MerkleRecord::write_record` ignores.
    #[inline]
    pub fn get_unhashed_mut(&mut self, index: u32) -> &mut T {
        &mut self.records[index]
    }

    #[inline]
    fn mark_dirty(&mut self, index: u32) {
        let leaf = index / RECORDS_PER_LEAF;
        let recent = &mut self.recent_leaves[leaf as usize % RECENT_LEAF_COUNT];
        if std::mem::replace(recent, leaf) != leaf {
            self.dirty_leaves.push(leaf);
        }
    }

    fn copy_dirty_leaves(&mut self, changes: &mut StateChanges) -> TreeChange {
        let start = changes.leaf_indexes.len();
        self.recent_leaves = [NO_LEAF; _];
        let width = self.records.len().div_ceil(RECORDS_PER_LEAF);
        append_distinct(&mut self.dirty_leaves, width, &mut changes.leaf_indexes);
        self.copy_leaves(start, changes)
    }

    fn copy_all_leaves(&self, changes: &mut StateChanges) -> TreeChange {
        let start = changes.leaf_indexes.len();
        changes.leaf_indexes.extend(0..self.len().div_ceil(RECORDS_PER_LEAF));
        self.copy_leaves(start, changes)
    }

    /// Copies the leaves of `changes.leaf_indexes[start..]`.
    fn copy_leaves(&self, start: usize, changes: &mut StateChanges) -> TreeChange {
        let (indexes, inputs) = (&changes.leaf_indexes[start..], &mut changes.leaves);
        let list_records =
            |leaf: &u32| leaf * RECORDS_PER_LEAF..self.len().min((leaf + 1) * RECORDS_PER_LEAF);
        inputs.reserve(indexes.len());
        for leaves in indexes.chunks(CACHED_RECORD_COUNT) {
            if indexes.len() > CACHED_RECORD_COUNT {
                self.prefetch_elements(leaves.iter().flat_map(list_records));
            }
            let start = inputs.len();
            inputs.resize(start + leaves.len(), Node::default());
            for (leaf, input) in leaves.iter().zip(&mut inputs[start..]) {
                for (bytes, index) in input.0.as_chunks_mut().0.iter_mut().zip(list_records(leaf)) {
                    self[index].write_record(bytes);
                }
            }
        }
        TreeChange { dirty_count: indexes.len(), width: self.len().div_ceil(RECORDS_PER_LEAF) }
    }
}

/// Moves `indexes`, which are below `width`, to `output` in ascending order without duplicates.
fn append_distinct(indexes: &mut Vec<u32>, width: u32, output: &mut Vec<u32>) {
    let word_count = width.div_ceil(u64::BITS) as usize;
    if indexes.len() < MIN_BITMAP_INDEX_COUNT.max(word_count / MAX_BITMAP_WORDS_PER_INDEX) {
        indexes.sort_unstable();
        indexes.dedup();
        return output.append(indexes);
    }
    let mut words = vec![0u64; word_count];
    output.reserve(indexes.len());
    for index in indexes.drain(..) {
        words[(index / u64::BITS) as usize] |= 1 << (index % u64::BITS);
    }
    for (word_index, mut word) in (0..).zip(words) {
        while word != 0 {
            output.push(word_index * u64::BITS + word.trailing_zeros());
            word &= word - 1;
        }
    }
}

/// The nodes of one height.
type TreeLevel = ChunkedVec<Node, 64>;

#[derive(Default)]
struct RecordTree {
    /// The digests at each height below the root, leaves first, grouped by parent.
    levels: Vec<TreeLevel>,
    root: [u8; 32],
}

/// The hashes of one shard's state.
#[derive(Default)]
pub struct StateTree {
    /// Those of the orders and of the balances.
    record_trees: [RecordTree; 2],
    root: [u8; 32],
}

impl StateTree {
    /// Hashes all records of `engine`.
    pub fn new(engine: &ShardEngine) -> Self {
        let (mut tree, mut changes) = (Self::default(), StateChanges::default());
        let trees = [
            engine.books.slots.copy_all_leaves(&mut changes),
            engine.ledger.entries.copy_all_leaves(&mut changes),
        ];
        changes.shards.push(ShardChange { trees, root_input: encode_root_input(engine) });
        changes.update_trees([&mut tree]);
        tree
    }

    pub fn root(&self) -> Digest {
        Digest(self.root)
    }
}

impl ShardEngine {
    /// Takes time in proportion to the shard's size. A `StateTree` is incremental.
    pub fn compute_state_root(&self) -> Digest {
        StateTree::new(self).root()
    }
}

#[derive(Clone, Copy)]
struct TreeChange {
    dirty_count: usize,
    /// The number of leaves in the tree.
    width: u32,
}

struct ShardChange {
    trees: [TreeChange; 2],
    /// It lacks the roots of `trees`.
    root_input: Node,
}

/// The records that one batch has changed in some shards.
#[derive(Default)]
pub struct StateChanges {
    shards: Vec<ShardChange>,
    /// For each tree of each of `shards`, in ascending order.
    leaf_indexes: Vec<u32>,
    /// One for each of `leaf_indexes`.
    leaves: Vec<Node>,
}

impl StateChanges {
    /// Has room for the changes of `event_count` usual events.
    pub fn with_capacity(shard_count: usize, event_count: usize) -> Self {
        Self {
            shards: Vec::with_capacity(shard_count),
            leaf_indexes: Vec::with_capacity(2 * event_count),
            leaves: Vec::with_capacity(2 * event_count),
        }
    }

    /// Copies the records that `engine` has changed since the last call for it. That is fastest
    /// directly after its batch. A root does not depend on how often this is called.
    pub fn collect_changes(&mut self, engine: &mut ShardEngine) {
        let trees = [
            engine.books.slots.copy_dirty_leaves(self),
            engine.ledger.entries.copy_dirty_leaves(self),
        ];
        self.shards.push(ShardChange { trees, root_input: encode_root_input(engine) });
    }

    /// `trees` belong to the engines of the calls of `collect_changes`, in that order. Each has
    /// received all earlier changes of its engine.
    pub fn update_trees<'a>(mut self, trees: impl IntoIterator<Item = &'a mut StateTree>) {
        let mut trees = Vec::from_iter(trees);
        assert_eq!(trees.len(), self.shards.len(), "each collect_changes needs one tree");
        let mut later_indexes = &mut self.leaf_indexes[..];
        let record_trees = trees.iter_mut().flat_map(|tree| &mut tree.record_trees);
        let changes = self.shards.iter().flat_map(|shard| shard.trees);
        let mut updates = Vec::with_capacity(2 * self.shards.len());
        for (tree, TreeChange { dirty_count, width }) in record_trees.zip(changes) {
            let dirty_indexes = later_indexes.split_off_mut(..dirty_count);
            let dirty_indexes = dirty_indexes.expect("leaf_indexes has those of every tree");
            updates.push(TreeUpdate { tree, dirty_indexes, width });
        }
        let mut digests = Vec::with_capacity(self.leaves.len() + LANE_COUNT);
        hash_record_trees(updates, &self.leaves, &mut digests);

        for (shard, tree) in self.shards.iter_mut().zip(&trees) {
            let roots = tree.record_trees.each_ref().map(|tree| tree.root);
            shard.root_input.0[..64].copy_from_slice(roots.as_flattened());
        }
        hash_nodes(&ROOT_DOMAIN, self.shards.iter().map(|shard| &shard.root_input), &mut digests);
        trees.into_iter().zip(digests).for_each(|(tree, digest)| tree.root = digest);
    }
}

/// The progress of an update from the leaves of a tree to its root.
struct TreeUpdate<'a> {
    tree: &'a mut RecordTree,
    /// The indexes of the digests to recompute at the current height.
    dirty_indexes: &'a mut [u32],
    /// The number of digests at the current height.
    width: u32,
}

impl TreeUpdate<'_> {
    /// Stores the `digests` of `dirty_indexes` at `height`, and marks their parents instead.
    fn store_digests(&mut self, height: usize, digests: &[[u8; 32]]) {
        let (RecordTree { levels, root }, indexes) =
            (&mut *self.tree, std::mem::take(&mut self.dirty_indexes));
        if self.width == 1 {
            *root = digests[0];
            return;
        }
        if height == levels.len() {
            // The tree grows: its previous root becomes the first child of a new node.
            let (mut level, mut node) = (TreeLevel::default(), Node::default());
            node.0[..32].copy_from_slice(root);
            level.push(node);
            levels.push(level);
        }
        let parents = &mut levels[height];
        self.width = self.width.div_ceil(ARITY);
        while parents.len() < self.width {
            parents.push(Node::default());
        }
        // Deduplicates the parents without a branch, which would often be mispredicted.
        let (mut parent_count, mut previous) = (0, u32::MAX);
        for (position, digest) in digests.iter().enumerate() {
            let (parent, child) = (indexes[position] / ARITY, indexes[position] % ARITY);
            parents[parent].0.as_chunks_mut().0[child as usize] = *digest;
            indexes[parent_count] = parent;
            parent_count += usize::from(std::mem::replace(&mut previous, parent) != parent);
        }
        self.dirty_indexes = &mut indexes[..parent_count];
    }

    fn prefetch_parents(&self, height: usize, queue: &mut PrefetchQueue) {
        if let Some(parents) = self.tree.levels.get(height) {
            let indexes = self.dirty_indexes.iter().take(MAX_PREFETCH_COUNT);
            let indexes = indexes.map(|index| index / ARITY).filter(|&index| index < parents.len());
            indexes.for_each(|index| _ = parents.prefetch(index, queue));
        }
    }
}

/// `leaves` are the dirty leaves of `updates`, and `digests` is a buffer.
fn hash_record_trees(mut updates: Vec<TreeUpdate>, leaves: &[Node], digests: &mut Vec<[u8; 32]>) {
    let queue = &mut PrefetchQueue::default();
    updates.iter().for_each(|update| queue.push_value(update.tree));
    queue.flush();
    updates.iter().for_each(|update| queue.push_prefix(&update.tree.levels));
    queue.flush();
    for TreeUpdate { tree, dirty_indexes, .. } in &updates {
        tree.levels.iter().for_each(|level| level.prefetch_table(dirty_indexes.len(), queue));
    }
    queue.flush();
    for height in 0.. {
        updates.retain(|update| !update.dirty_indexes.is_empty());
        if updates.is_empty() {
            return;
        }
        updates.iter().for_each(|update| update.prefetch_parents(height, queue));
        queue.flush();
        if height == 0 {
            hash_nodes(&LEAF_DOMAIN, leaves.iter(), digests);
        } else {
            let nodes = updates.iter().flat_map(|update| {
                let level = &update.tree.levels[height - 1];
                update.dirty_indexes.iter().map(|&index| &level[index])
            });
            hash_nodes(&NODE_DOMAIN, nodes, digests);
        }
        let mut later_digests = &digests[..];
        for update in &mut updates {
            let digests;
            (digests, later_digests) = later_digests.split_at(update.dirty_indexes.len());
            update.store_digests(height, digests);
        }
    }
}

/// Writes the hashes of `nodes` to the start of `digests`, which grows as needed.
fn hash_nodes<'a>(
    domain: &HashDomain,
    nodes: impl Iterator<Item = &'a Node>,
    digests: &mut Vec<[u8; 32]>,
) {
    let mut start = 0;
    let mut hash_lanes = |lanes: &[&[u8; 128]]| {
        digests.resize(digests.len().max(start + LANE_COUNT), [0; _]);
        domain.hash_many(lanes, &mut digests[start..][..lanes.len()]);
        start += LANE_COUNT;
    };
    let mut lanes = ArrayVec::<_, LANE_COUNT>::new();
    nodes.for_each(|node| {
        lanes.push(&node.0);
        if lanes.is_full() {
            hash_lanes(&lanes);
            lanes.clear();
        }
    });
    if let Some(&padding) = lanes.first() {
        // One padded call is faster than the calls for 8, 4, 2 and 1 lanes of a remainder.
        lanes.extend(std::iter::repeat_n(padding, lanes.len().next_power_of_two() - lanes.len()));
        hash_lanes(&lanes);
    }
}

fn encode_root_input(engine: &ShardEngine) -> Node {
    let (orders, balances) = (&engine.books.slots, &engine.ledger.entries);
    let mut bytes = [0; _];
    let markets = engine.markets.compute_digest();
    let markets = engine.get_salt_secret().map_or(markets, |it| it.salt_state_digest(&markets));
    bytes[64..96].copy_from_slice(&markets.0);
    bytes[96..104].copy_from_slice(&engine.sequence().to_le_bytes());
    bytes[104..108].copy_from_slice(&orders.len().to_le_bytes());
    bytes[108..112].copy_from_slice(&balances.len().to_le_bytes());
    bytes[112..114].copy_from_slice(&engine.shard().0.to_le_bytes());
    bytes[114] = (engine.rules_version().to_number() - 1) as u8;
    let destination = engine.get_destination().map(|definition| definition.group);
    bytes[115] = destination.is_some().into();
    bytes[116] = engine.controls.venue_status as u8;
    // The shard's ID implies its dedicated group.
    if let Some(group) = destination.filter(|group| group.get_dedicated_shard().is_none()) {
        bytes[117..119].copy_from_slice(&group.0.to_le_bytes());
    }
    Node(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn append_distinct_sorts_few_and_many_indexes() {
        for (count, width) in itertools::iproduct!([0, 255, 256, 5_000], [1, 64, 1_000, 1 << 20]) {
            let mut indexes = Vec::from_iter((0..count).map(|index| index * 7_919 % width));
            indexes.push(width - 1);
            let expected = [u32::MAX].into_iter().chain(BTreeSet::from_iter(indexes.clone()));
            let mut output = vec![u32::MAX];
            append_distinct(&mut indexes, width, &mut output);
            assert_eq!((output, indexes.len()), (Vec::from_iter(expected), 0));
        }
    }
}
