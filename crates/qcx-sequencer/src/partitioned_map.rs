//! A hash map for an entry per account or key, of which an insertion rehashes only a small part.
//! One table of 1,000,000 entries would stop its thread for tens of milliseconds, and on all four
//! replicas at the same insertion. See journal/many-accounts.md.

use crate::arrival_map::{ArrivalMap, PREFETCH_BATCH_SIZE};
use foldhash::quality::RandomState;
use std::hash::{BuildHasher, Hash};

const PARTITION_COUNT: usize = 128;

pub struct PartitionedMap<K, V> {
    partitions: Box<[ArrivalMap<K, V>]>,
    /// Equal to that of each partition.
    hasher: RandomState,
}

impl<K, V> Default for PartitionedMap<K, V> {
    fn default() -> Self {
        let hasher = RandomState::default();
        let partitions = (0..PARTITION_COUNT).map(|_| ArrivalMap::with_hasher(hasher.clone()));
        Self { partitions: partitions.collect(), hasher }
    }
}

/// The partitions' sizes range over a factor of two, so that they do not all grow at the same time.
/// A partition uses these bits of the hash only once it has over a million buckets.
fn select_partition(hash: u64) -> usize {
    let position = (hash >> 20) as usize % 4096;
    (2 * 4096 + position) * position * PARTITION_COUNT / (3 * 4096 * 4096)
}

impl<K: Eq + Hash, V> PartitionedMap<K, V> {
    fn get_partition_mut(&mut self, key: &K) -> &mut ArrivalMap<K, V> {
        &mut self.partitions[select_partition(self.hasher.hash_one(key))]
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.partitions[select_partition(self.hasher.hash_one(key))].get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.get_partition_mut(key).get_mut(key)
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        self.get_partition_mut(&key).get_or_insert_with(key, create_value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.get_partition_mut(key).remove(key)
    }

    /// See `ArrivalMap::prefetch_keys`.
    pub fn prefetch_keys(&self, keys: impl IntoIterator<Item = K>) {
        let (mut keys, mut hashes) = (keys.into_iter().peekable(), [0; PREFETCH_BATCH_SIZE]);
        while keys.peek().is_some() {
            let batch = hashes.iter_mut().zip(&mut keys);
            let hash_count = batch.map(|(hash, key)| *hash = self.hasher.hash_one(key)).count();
            let targets = hashes[..hash_count]
                .iter()
                .map(|&hash| (&self.partitions[select_partition(hash)], hash));
            targets.clone().for_each(|(partition, hash)| partition.prefetch_bucket(hash));
            targets.for_each(|(partition, hash)| partition.prefetch_slot(hash));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    thread_local!(static HASH_COUNT: Cell<usize> = const { Cell::new(0) });

    #[derive(PartialEq, Eq)]
    struct CountedKey(usize);

    impl Hash for CountedKey {
        fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
            HASH_COUNT.set(HASH_COUNT.get() + 1);
            self.0.hash(hasher);
        }
    }

    #[test]
    fn growth_is_spread_over_the_insertions() {
        const KEY_COUNT: usize = 200_000;
        let mut map = PartitionedMap::default();
        for first_key in (0..KEY_COUNT).step_by(1_000) {
            (first_key..first_key + 1_000)
                .for_each(|key| _ = map.get_or_insert_with(CountedKey(key), || key));
            let hash_count = HASH_COUNT.take();
            assert!(hash_count < 20_000, "{hash_count} hashes from key {first_key} on");
        }
        map.prefetch_keys((0..100).map(CountedKey));
        assert!((0..KEY_COUNT).step_by(2).all(|key| map.remove(&CountedKey(key)) == Some(key)));
        assert!(
            (0..KEY_COUNT).all(|key| map.get(&CountedKey(key)) == (key % 2 == 1).then_some(&key))
        );
    }
}
