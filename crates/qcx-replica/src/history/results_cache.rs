//! The results of recently appended or read batches. Lookups cluster: a resubmitted request asks
//! for up to 256 outcomes of one batch, and a polled feed asks for the newest batches.

use super::batch::{BatchResults, build_outcome_tree};
use qcx_protocol::Height;
use qcx_protocol::merkle::{MerkleProof, MerkleTree};
use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};

/// Exceeded only by a single larger batch.
const MAX_CACHED_BYTES: usize = 16 << 20;
const MAX_CACHED_BATCH_COUNT: usize = 512;
/// The handle of a leaf and its two nodes of the tree.
const LEAF_OVERHEAD_BYTES: usize = 96;

pub struct CachedResults {
    pub results: BatchResults,
    tree: OnceCell<MerkleTree>,
    byte_count: usize,
}

impl CachedResults {
    pub fn prove_leaf(&self, leaf_index: u32) -> MerkleProof {
        self.tree.get_or_init(|| build_outcome_tree(&self.results.leaves)).prove_leaf(leaf_index)
    }
}

#[derive(Default)]
pub struct ResultsCache {
    entries: BTreeMap<Height, CachedResults>,
    insertion_order: VecDeque<Height>,
    byte_count: usize,
}

impl ResultsCache {
    pub fn get_results(&self, height: Height) -> Option<&CachedResults> {
        self.entries.get(&height)
    }

    /// `shared_byte_count` is the size of other data in the allocation that holds the leaves.
    pub fn insert_results(&mut self, results: BatchResults, shared_byte_count: usize) {
        let height = results.certificate.header.height;
        if self.entries.contains_key(&height) {
            return;
        }
        let leaf_sizes = results.leaves.iter().map(|leaf| leaf.len() + LEAF_OVERHEAD_BYTES);
        let byte_count = shared_byte_count + leaf_sizes.sum::<usize>();
        self.byte_count += byte_count;
        while (self.byte_count > MAX_CACHED_BYTES || self.entries.len() >= MAX_CACHED_BATCH_COUNT)
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.byte_count -= self.entries.remove(&oldest).expect("it was inserted").byte_count;
        }
        self.insertion_order.push_back(height);
        self.entries.insert(height, CachedResults { results, tree: OnceCell::new(), byte_count });
    }
}
