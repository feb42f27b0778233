//! The results of recently appended or read batches. Lookups cluster: a resubmitted request asks
//! for up to 256 outcomes of one batch, and a polled feed asks for the newest batches.

use super::batch::{BatchResults, build_outcome_tree};
use super::keys::LeafOwner;
use qcx_protocol::Height;
use qcx_protocol::merkle::{MerkleProof, MerkleTree};
use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};

/// The limits are exceeded only by a single larger batch.
const MAX_IDLE_BYTES: usize = 16 << 20;
/// After an outage, all clients ask for the same few seconds of history.
const MAX_BUSY_BYTES: usize = 384 << 20;
const BATCH_OVERHEAD_BYTES: usize = 32 << 10;
/// The handle of a leaf, its two nodes of the tree and its entry in `owners`.
const LEAF_OVERHEAD_BYTES: usize = 120;

pub struct CachedResults {
    pub results: BatchResults,
    tree: OnceCell<MerkleTree>,
    /// The owner and the index of each leaf, sorted.
    owners: OnceCell<Vec<(Option<LeafOwner>, u32)>>,
    byte_count: usize,
}

impl CachedResults {
    pub fn prove_leaf(&self, leaf_index: u32) -> MerkleProof {
        self.tree.get_or_init(|| build_outcome_tree(&self.results.leaves)).prove_leaf(leaf_index)
    }

    /// Whether `find_leaves` has been called. Its first call reads every leaf.
    pub fn was_searched(&self) -> bool {
        self.owners.get().is_some()
    }

    /// Returns the indexes of the leaves of `owner`.
    pub fn find_leaves(&self, owner: LeafOwner) -> impl Iterator<Item = u32> {
        let owners = self.owners.get_or_init(|| {
            let owners = self.results.leaves.iter().map(|leaf| LeafOwner::from_leaf(leaf));
            let mut owners = Vec::from_iter(owners.zip(0..));
            owners.sort_unstable();
            owners
        });
        let successors = owners[owners.partition_point(|entry| entry.0 < Some(owner))..].iter();
        successors.map_while(move |&(other, index)| (other == Some(owner)).then_some(index))
    }
}

#[derive(Default)]
pub struct ResultsCache {
    /// Whether lookups are queued.
    pub is_busy: bool,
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
        let byte_count = BATCH_OVERHEAD_BYTES + shared_byte_count + leaf_sizes.sum::<usize>();
        self.byte_count += byte_count;
        while self.byte_count > if self.is_busy { MAX_BUSY_BYTES } else { MAX_IDLE_BYTES }
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.byte_count -= self.entries.remove(&oldest).expect("it was inserted").byte_count;
        }
        self.insertion_order.push_back(height);
        self.entries.insert(
            height,
            CachedResults { results, tree: OnceCell::new(), owners: OnceCell::new(), byte_count },
        );
    }
}
