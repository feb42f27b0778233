//! The incremental state root. `docs/matching.md` defines the hashed bytes.
//!
//! A batch changes few records of each shard, so `StateHasher` hashes one tree level of all shards
//! at a time, which fills the SIMD lanes.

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

pub(crate) type RecordVec<T> = PagedVec<T, 15>;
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

/// The nodes of one height.
type TreeLevel = ChunkedVec<Node, 1024>;

#[derive(Default)]
struct Tree {
    /// The digests at each height below the root, leaves first, grouped by parent.
    levels: Vec<TreeLevel>,
    /// Indexes of the digests to recompute. Between updates, these are leaves.
    dirty_indexes: Vec<u32>,
    /// During an update, the number of digests at the current height.
    width: u32,
    root: [u8; 32],
}

impl Tree {
    /// Stores the `digests` of `dirty_indexes` at `height`, and marks their parents instead.
    fn store_digests(&mut self, height: usize, digests: &[[u8; 32]]) {
        if self.width == 1 {
            self.root = digests[0];
            self.dirty_indexes.clear();
            return;
        }
        if height == self.levels.len() {
            // The tree grows: its previous root becomes the first child of a new node.
            let (mut level, mut node) = (TreeLevel::default(), Node::default());
            node.0[..32].copy_from_slice(&self.root);
            level.push(node);
            self.levels.push(level);
        }
        let parents = &mut self.levels[height];
        self.width = self.width.div_ceil(ARITY);
        while parents.len() < self.width {
            parents.push(Node::default());
        }
        // Deduplicates the parents without a branch, which would often be mispredicted.
        let (indexes, mut parent_count, mut previous) = (&mut self.dirty_indexes[..], 0, u32::MAX);
        for (position, digest) in digests.iter().enumerate() {
            let (parent, child) = (indexes[position] / ARITY, indexes[position] % ARITY);
            parents[parent].0.as_chunks_mut().0[child as usize] = *digest;
            indexes[parent_count] = parent;
            parent_count += usize::from(std::mem::replace(&mut previous, parent) != parent);
        }
        self.dirty_indexes.truncate(parent_count);
    }

    fn prefetch_parents(&self, height: usize, queue: &mut PrefetchQueue) {
        if let Some(parents) = self.levels.get(height) {
            let indexes = self.dirty_indexes.iter().take(MAX_PREFETCH_COUNT);
            indexes.for_each(|index| parents.prefetch(index / ARITY, queue));
        }
    }
}

/// A vector of records that tracks which of them the state root does not cover yet.
pub(crate) struct MerkleVec<T> {
    records: RecordVec<T>,
    tree: Tree,
}

impl<T> std::ops::Deref for MerkleVec<T> {
    type Target = RecordVec<T>;

    fn deref(&self) -> &Self::Target {
        &self.records
    }
}

impl<T: MerkleRecord> MerkleVec<T> {
    pub fn new(records: RecordVec<T>) -> Self {
        let dirty_indexes = (0..records.len().div_ceil(RECORDS_PER_LEAF)).collect();
        Self { records, tree: Tree { dirty_indexes, ..Tree::default() } }
    }

    pub fn push(&mut self, record: T) -> u32 {
        self.mark_dirty(self.records.len());
        self.records.push(record)
    }

    #[inline]
    pub fn get_mut(&mut self, index: u32) -> &mut T {
        self.mark_dirty(index);
        &mut self.records[index]
    }

    pub fn prefetch_tables(&self, queue: &mut PrefetchQueue) {
        self.records.prefetch_table(queue);
        queue.push_end(&self.tree.dirty_indexes, 1);
    }

    /// Like `prefetch`, and also for the other record of the leaf, unless it is in another page.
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
        if self.tree.dirty_indexes.last() != Some(&leaf) {
            self.tree.dirty_indexes.push(leaf);
        }
    }

    fn collect_dirty_leaves(&mut self, inputs: &mut Vec<Node>) {
        let Self { records, tree } = self;
        tree.width = records.len().div_ceil(RECORDS_PER_LEAF);
        tree.dirty_indexes.sort_unstable();
        tree.dirty_indexes.dedup();
        let list_indexes =
            |leaf: &u32| leaf * RECORDS_PER_LEAF..records.len().min((leaf + 1) * RECORDS_PER_LEAF);
        inputs.reserve(tree.dirty_indexes.len());
        for leaves in tree.dirty_indexes.chunks(CACHED_RECORD_COUNT) {
            if tree.dirty_indexes.len() > CACHED_RECORD_COUNT {
                records.prefetch_elements(leaves.iter().flat_map(list_indexes));
            }
            let start = inputs.len();
            inputs.resize(start + leaves.len(), Node::default());
            for (leaf, input) in leaves.iter().zip(&mut inputs[start..]) {
                for (bytes, index) in input.0.as_chunks_mut().0.iter_mut().zip(list_indexes(leaf)) {
                    records[index].write_record(bytes);
                }
            }
        }
    }
}

/// Reusable buffers for updating state roots. It holds no replicated state.
#[derive(Default)]
pub struct StateHasher {
    inputs: Vec<Node>,
    digests: Vec<[u8; 32]>,
}

impl StateHasher {
    /// Brings `ShardEngine::state_root` of every engine up to date. A root does not depend on how
    /// often this is called, or on which engines share a call.
    pub fn update_roots<'a>(&mut self, engines: impl IntoIterator<Item = &'a mut ShardEngine>) {
        let mut engines = Vec::from_iter(engines);
        engines.iter_mut().for_each(|engine| self.collect_changes(engine));
        self.hash_changes(engines);
    }

    /// The first half of `update_roots`: copies the changed records, which is fastest directly
    /// after the engine's batch. The engine must not change until `hash_changes`.
    pub fn collect_changes(&mut self, engine: &mut ShardEngine) {
        if engine.root.is_none() {
            engine.books.slots.collect_dirty_leaves(&mut self.inputs);
            engine.ledger.entries.collect_dirty_leaves(&mut self.inputs);
        }
    }

    /// `engines` are the arguments of the preceding calls of `collect_changes`, in that order.
    pub fn hash_changes<'a>(&mut self, engines: impl IntoIterator<Item = &'a mut ShardEngine>) {
        let mut engines = Vec::from_iter(engines);
        engines.retain(|engine| engine.root.is_none());
        let mut trees = Vec::with_capacity(2 * engines.len());
        for engine in &mut engines {
            trees.extend([&mut engine.books.slots.tree, &mut engine.ledger.entries.tree]);
        }
        self.update_trees(trees);

        self.inputs.extend(engines.iter_mut().map(|engine| encode_root_input(engine)));
        self.hash_inputs(&ROOT_DOMAIN);
        for (engine, &digest) in engines.into_iter().zip(&self.digests) {
            engine.root = Some(Digest(digest));
        }
    }

    /// `inputs` holds the dirty leaves of `trees`.
    fn update_trees(&mut self, mut trees: Vec<&mut Tree>) {
        let leaf_count: usize = trees.iter().map(|tree| tree.dirty_indexes.len()).sum();
        assert_eq!(
            leaf_count,
            self.inputs.len(),
            "the engines differ from those of collect_changes"
        );
        let queue = &mut PrefetchQueue::default();
        for tree in &trees {
            queue.push_prefix(&tree.levels);
            queue.push_prefix(&tree.dirty_indexes);
        }
        queue.flush();
        trees.iter().flat_map(|tree| &tree.levels).for_each(|level| level.prefetch_table(queue));
        queue.flush();
        for height in 0.. {
            trees.retain(|tree| !tree.dirty_indexes.is_empty());
            if trees.is_empty() {
                return;
            }
            trees.iter().for_each(|tree| tree.prefetch_parents(height, queue));
            queue.flush();
            if height == 0 {
                self.hash_inputs(&LEAF_DOMAIN);
            } else {
                let nodes = trees.iter().flat_map(|tree| {
                    let level = &tree.levels[height - 1];
                    tree.dirty_indexes.iter().map(|&index| &level[index])
                });
                hash_nodes(&NODE_DOMAIN, nodes, &mut self.digests);
            }
            let mut remaining = &self.digests[..];
            for tree in &mut trees {
                let digests;
                (digests, remaining) = remaining.split_at(tree.dirty_indexes.len());
                tree.store_digests(height, digests);
            }
        }
    }

    /// Writes the hashes of `inputs` to the start of `digests`, and clears `inputs`.
    fn hash_inputs(&mut self, domain: &HashDomain) {
        hash_nodes(domain, self.inputs.iter(), &mut self.digests);
        self.inputs.clear();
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

fn encode_root_input(engine: &mut ShardEngine) -> Node {
    let (orders, balances) = (&engine.books.slots, &engine.ledger.entries);
    let mut bytes = [0; _];
    bytes[..32].copy_from_slice(&orders.tree.root);
    bytes[32..64].copy_from_slice(&balances.tree.root);
    bytes[64..96].copy_from_slice(&engine.markets.compute_digest().0);
    bytes[96..104].copy_from_slice(&engine.sequence().to_le_bytes());
    bytes[104..108].copy_from_slice(&orders.len().to_le_bytes());
    bytes[108..112].copy_from_slice(&balances.len().to_le_bytes());
    bytes[112..114].copy_from_slice(&engine.shard().0.to_le_bytes());
    bytes[114] = (engine.rules_version().to_number() - 1) as u8;
    bytes[115] = engine.has_moved.into();
    bytes[116] = engine.controls.venue_status as u8;
    Node(bytes)
}
