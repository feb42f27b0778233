//! An insert-only hash map whose growth rehashes one 64th of its entries at a time.

use foldhash::fast::FixedState;
use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};

const PARTITION_COUNT: usize = 64;

/// It offers no iteration, so hash order cannot reach the replicated state.
pub(crate) struct PartitionedMap<K> {
    partitions: Box<[HashMap<K, u32, FixedState>; PARTITION_COUNT]>,
}

impl<K> Default for PartitionedMap<K> {
    fn default() -> Self {
        Self { partitions: Box::new(std::array::from_fn(|_| HashMap::default())) }
    }
}

impl<K: Copy + Eq + Hash> PartitionedMap<K> {
    pub fn get(&self, key: K) -> Option<u32> {
        self.partitions[Self::select_partition(key)].get(&key).copied()
    }

    pub fn insert(&mut self, key: K, index: u32) {
        self.partitions[Self::select_partition(key)].insert(key, index);
    }

    fn select_partition(key: K) -> usize {
        foldhash::quality::FixedState::with_seed(1).hash_one(key) as usize % PARTITION_COUNT
    }
}
