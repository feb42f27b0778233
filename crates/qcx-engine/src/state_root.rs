//! The incremental state root. `docs/matching.md` defines the hashed bytes.
//!
//! A batch changes few records of each shard, so `StateHasher` hashes one tree level of all shards
//! at a time, which fills the SIMD lanes.

use crate::ShardEngine;
use crate::collections::{PagedVec, prefetch};
use qcx_protocol::Digest;
use qcx_protocol::hash::HashDomain;
use smallvec::SmallVec;

const LEAF_DOMAIN: HashDomain = HashDomain::new("qcx/1/state-leaf");
const NODE_DOMAIN: HashDomain = HashDomain::new("qcx/1/state-node");
const ROOT_DOMAIN: HashDomain = HashDomain::new("qcx/1/state-root");
const RECORDS_PER_LEAF: u32 = 2;
const ARITY: u32 = 4;
const NODES_PER_PAGE: usize = 512;
/// Digests that are computed before they are stored. More would evict their prefetched parents.
const DIGESTS_PER_WINDOW: usize = 128;
/// Leaves per tree. More would be evicted before they are used.
const MAX_PREFETCH_COUNT: usize = 1024;
const LANE_COUNT: usize = 16;

pub(crate) type RecordVec<T> = PagedVec<T, 63>;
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

/// The nodes of one height. Snapshots do not hold them, so the pages are not shared.
#[derive(Default)]
struct TreeLevel {
    /// Most levels have one page, whose address then costs no cache miss.
    pages: SmallVec<[Vec<Node>; 1]>,
}

impl TreeLevel {
    /// Grows the level with zeroed nodes as needed.
    #[inline]
    fn get_mut(&mut self, index: u32) -> &mut Node {
        let (page, offset) = (index as usize / NODES_PER_PAGE, index as usize % NODES_PER_PAGE);
        if page >= self.pages.len() {
            self.pages.resize(page + 1, Vec::new());
        }
        let page = &mut self.pages[page];
        if offset >= page.len() {
            page.resize(offset + 1, Node::default());
        }
        &mut page[offset]
    }

    #[inline]
    fn get(&self, index: u32) -> Option<&Node> {
        self.pages.get(index as usize / NODES_PER_PAGE)?.get(index as usize % NODES_PER_PAGE)
    }
}

#[derive(Default)]
struct Tree {
    /// The digests at each height below the root, leaves first, grouped by parent.
    levels: Vec<TreeLevel>,
    /// Indexes of the leaves to recompute.
    dirty_indexes: Vec<u32>,
    root: [u8; 32],
}

impl Tree {
    fn add_levels(&mut self, leaf_count: u32) {
        while u64::from(ARITY).pow(self.levels.len() as u32) < u64::from(leaf_count) {
            // The previous root becomes the first child of a new node. On any further new level,
            // the first child has a new descendant, so it is recomputed.
            let mut level = TreeLevel::default();
            level.get_mut(0).0[..32].copy_from_slice(&self.root);
            self.levels.push(level);
        }
    }

    #[inline]
    fn get_node(&self, height: usize, index: u32) -> Option<&Node> {
        self.levels.get(height)?.get(index)
    }

    /// Returns the index of the parent, unless `digest` is the root.
    #[inline]
    fn store_digest(&mut self, height: usize, index: u32, digest: &[u8; 32]) -> Option<u32> {
        let Some(parents) = self.levels.get_mut(height) else {
            self.root = *digest;
            return None;
        };
        parents.get_mut(index / ARITY).0.as_chunks_mut().0[(index % ARITY) as usize] = *digest;
        Some(index / ARITY)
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

    fn prepare_dirty_leaves(&mut self) {
        prefetch(&self.tree.levels[..]);
        self.tree.dirty_indexes.sort_unstable();
        self.tree.dirty_indexes.dedup();
        for leaf in self.tree.dirty_indexes.iter().take(MAX_PREFETCH_COUNT) {
            self.records.prefetch(leaf * RECORDS_PER_LEAF);
            self.records.prefetch(leaf * RECORDS_PER_LEAF + 1);
        }
    }

    fn collect_dirty_leaves(&mut self, inputs: &mut Vec<Node>) -> &mut Tree {
        let Self { records, tree } = self;
        tree.add_levels(records.len().div_ceil(RECORDS_PER_LEAF));
        let start = inputs.len();
        inputs.resize(start + tree.dirty_indexes.len(), Node::default());
        for (leaf, input) in tree.dirty_indexes.iter().zip(&mut inputs[start..]) {
            let indexes = leaf * RECORDS_PER_LEAF..records.len();
            for (bytes, index) in input.0.as_chunks_mut().0.iter_mut().zip(indexes) {
                records[index].write_record(bytes);
            }
        }
        tree
    }
}

/// Reusable buffers for updating state roots. It holds no replicated state.
#[derive(Default)]
pub struct StateHasher {
    inputs: Vec<Node>,
    /// The digests to recompute at the current height, as sorted `(tree, index)` pairs.
    positions: Vec<(usize, u32)>,
    parent_positions: Vec<(usize, u32)>,
}

impl StateHasher {
    /// Brings `ShardEngine::state_root` of every engine up to date. A root does not depend on how
    /// often this is called, or on which engines share a call.
    pub fn update_roots<'a>(&mut self, engines: impl IntoIterator<Item = &'a mut ShardEngine>) {
        let mut engines: Vec<_> =
            engines.into_iter().filter(|engine| engine.root.is_none()).collect();
        for engine in &mut engines {
            engine.books.slots.prepare_dirty_leaves();
            engine.ledger.entries.prepare_dirty_leaves();
        }
        let mut trees = Vec::with_capacity(2 * engines.len());
        for engine in &mut engines {
            trees.push(engine.books.slots.collect_dirty_leaves(&mut self.inputs));
            trees.push(engine.ledger.entries.collect_dirty_leaves(&mut self.inputs));
        }
        self.update_trees(trees);

        self.inputs.extend(engines.iter_mut().map(|engine| encode_root_input(engine)));
        let mut digests = [[0; _]; LANE_COUNT];
        for (engines, inputs) in engines.chunks_mut(LANE_COUNT).zip(self.inputs.chunks(LANE_COUNT))
        {
            hash_nodes(&ROOT_DOMAIN, inputs.iter(), &mut digests);
            for (engine, digest) in engines.iter_mut().zip(digests) {
                engine.root = Some(Digest(digest));
            }
        }
        self.inputs.clear();
    }

    /// Consumes `inputs`, which holds the dirty leaves of `trees`.
    fn update_trees(&mut self, mut trees: Vec<&mut Tree>) {
        for (tree_index, tree) in trees.iter_mut().enumerate() {
            self.positions.extend(tree.dirty_indexes.drain(..).map(|index| (tree_index, index)));
        }
        let mut height = 0;
        while !self.positions.is_empty() {
            self.update_level(&mut trees, height);
            std::mem::swap(&mut self.positions, &mut self.parent_positions);
            self.parent_positions.clear();
            height += 1;
        }
        self.inputs.clear();
    }

    /// Recomputes the digests at `positions` and fills `parent_positions`. Each parent loads while
    /// its child is hashed.
    fn update_level(&mut self, trees: &mut [&mut Tree], height: usize) {
        let domain = if height == 0 { &LEAF_DOMAIN } else { &NODE_DOMAIN };
        let mut leaves = self.inputs.iter();
        let mut digests = [[[0; _]; LANE_COUNT]; DIGESTS_PER_WINDOW / LANE_COUNT];
        for window in self.positions.chunks(DIGESTS_PER_WINDOW) {
            for (positions, digests) in window.chunks(LANE_COUNT).zip(&mut digests) {
                let nodes = positions.iter().map(|&(tree_index, index)| {
                    let tree = &*trees[tree_index];
                    tree.get_node(height, index / ARITY).inspect(|&parent| prefetch(parent));
                    let node =
                        if height == 0 { leaves.next() } else { tree.get_node(height - 1, index) };
                    node.expect("each dirty position has an input")
                });
                hash_nodes(domain, nodes, digests);
            }
            for (&(tree_index, index), digest) in window.iter().zip(digests.as_flattened()) {
                if let Some(parent) = trees[tree_index].store_digest(height, index, digest)
                    && self.parent_positions.last() != Some(&(tree_index, parent))
                {
                    self.parent_positions.push((tree_index, parent));
                }
            }
        }
    }
}

/// Hashes up to `LANE_COUNT` nodes into the first elements of `digests`.
#[inline]
fn hash_nodes<'a>(
    domain: &HashDomain,
    nodes: impl ExactSizeIterator<Item = &'a Node>,
    digests: &mut [[u8; 32]; LANE_COUNT],
) {
    // One padded call is faster than the calls for 8, 4, 2 and 1 lanes of a remainder.
    let lane_count = nodes.len().next_power_of_two();
    let mut lanes = [&[0; _]; LANE_COUNT];
    lanes.iter_mut().zip(nodes).for_each(|(lane, node)| *lane = &node.0);
    domain.hash_many(&lanes[..lane_count], &mut digests[..lane_count]);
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
    Node(bytes)
}
