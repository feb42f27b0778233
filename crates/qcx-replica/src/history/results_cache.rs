//! The results of recently appended or read batches. Lookups cluster: a resubmitted request asks
//! for up to 256 outcomes of one batch, and a polled feed asks for the newest batches.

use super::batch::{BatchResults, build_outcome_tree};
use super::keys::LeafOwner;
use qcx_protocol::Height;
use qcx_protocol::merkle::{MerkleProof, MerkleTree};
use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};

/// The limits are exceeded only by a single batch that is larger than their unprotected part.
const MAX_IDLE_BYTES: usize = 16 << 20;
/// After an outage, all clients ask for the same few seconds of history. One connection reads each
/// batch once, so it adds only its share of `max_bytes`.
const CONNECTIONS_PER_FULL_CACHE: usize = 32;
/// Lookups of old batches cannot evict this much of the newest ones, which all clients ask for.
const PROTECTED_BYTES: usize = MAX_IDLE_BYTES / 2;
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

pub struct ResultsCache {
    max_bytes: usize,
    /// Connections that have queued lookups.
    connection_count: usize,
    entries: BTreeMap<Height, CachedResults>,
    insertion_order: VecDeque<Height>,
    byte_count: usize,
}

impl ResultsCache {
    pub fn new(max_bytes: usize) -> Self {
        let (entries, insertion_order) = Default::default();
        Self { max_bytes, connection_count: 0, entries, insertion_order, byte_count: 0 }
    }

    pub fn set_connection_count(&mut self, connection_count: usize) {
        self.connection_count = connection_count;
    }

    pub fn get_results(&self, height: Height) -> Option<&CachedResults> {
        self.entries.get(&height)
    }

    fn find_first_protected_height(&self) -> Height {
        let mut byte_count = 0;
        let protected = self.entries.iter().rev().take_while(|(_, entry)| {
            byte_count += entry.byte_count;
            byte_count <= PROTECTED_BYTES
        });
        protected.last().map_or(Height::MAX, |(&height, _)| height)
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
        let share_count = self.connection_count.min(CONNECTIONS_PER_FULL_CACHE);
        let limit = MAX_IDLE_BYTES.max(self.max_bytes / CONNECTIONS_PER_FULL_CACHE * share_count);
        let first_protected = self.find_first_protected_height();
        while self.byte_count > limit
            && let Some(index) =
                self.insertion_order.iter().position(|&other| other < first_protected)
            && let Some(oldest) = self.insertion_order.remove(index)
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

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::header::SignedHeader;
    use qcx_protocol::testing::create_test_header;

    /// Inserts a batch of 1 MiB for each height.
    fn fill_cache(connection_count: usize, heights: impl Iterator<Item = Height>) -> ResultsCache {
        let mut cache = ResultsCache::new(384 << 20);
        cache.set_connection_count(connection_count);
        for height in heights {
            let header = create_test_header(0, 0, height);
            let certificate = SignedHeader { header, signatures: Vec::new() };
            let results = BatchResults { certificate, leaves: Vec::new() };
            cache.insert_results(results, (1 << 20) - BATCH_OVERHEAD_BYTES);
        }
        cache
    }

    #[test]
    fn one_connection_cannot_fill_the_cache() {
        let sizes = [0, 1, 16, 128].map(|count| fill_cache(count, 0..1024).byte_count >> 20);
        assert_eq!(sizes, [16, 16, 192, 384]);
    }

    #[test]
    fn lookups_of_old_batches_do_not_evict_the_newest() {
        let cache = fill_cache(32, (5000..5008).chain(0..1024));
        assert!((5000..5008).all(|height| cache.get_results(height).is_some()));
        assert_eq!(cache.byte_count >> 20, 384);
    }
}
