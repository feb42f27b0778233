//! A hash map for an entry per account or key, of which an insertion rehashes only a small part.
//! One table of 1,000,000 entries would stop its thread for tens of milliseconds, and on all four
//! replicas at the same insertion. See journal/many-accounts.md.

use crate::arrival_map::{ArrivalMap, PREFETCH_BATCH_SIZE};
use foldhash::quality::RandomState;
use std::hash::{BuildHasher, Hash};

const PARTITION_COUNT: usize = 128;
/// The items from the prefetch of a bucket to that of its slot, and from there to the lookup.
const PREFETCH_DISTANCE: usize = 8;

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
        let hash = self.hasher.hash_one(key);
        self.partitions[select_partition(hash)].get_by_hash(hash, key)
    }

    /// Yields each item with the value of its key. The lookups of later items are already in
    /// progress, so their cache misses overlap with each other and with the caller's work.
    pub fn iter_values<'a, T>(
        &'a self,
        items: &'a [T],
        get_key: impl Fn(&T) -> &K,
    ) -> impl Iterator<Item = (&'a T, Option<&'a V>)> {
        let hashes = Vec::from_iter(items.iter().map(|item| self.hasher.hash_one(get_key(item))));
        let get_partition = |hash| &self.partitions[select_partition(hash)];
        (0..items.len() + 2 * PREFETCH_DISTANCE).filter_map(move |step| {
            let get_hash = |distance| hashes.get(step.checked_sub(distance)?).copied();
            if let Some(hash) = get_hash(0) {
                get_partition(hash).prefetch_bucket(hash);
            }
            if let Some(hash) = get_hash(PREFETCH_DISTANCE) {
                get_partition(hash).prefetch_slot(hash);
            }
            let hash = get_hash(2 * PREFETCH_DISTANCE)?;
            let item = &items[step - 2 * PREFETCH_DISTANCE];
            Some((item, get_partition(hash).get_by_hash(hash, get_key(item))))
        })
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
        for key_count in [0, 1, 100] {
            let keys = Vec::from_iter((KEY_COUNT - 50..).take(key_count).map(CountedKey));
            let values = map.iter_values(&keys, |key| key).map(|(key, value)| (key.0, value));
            assert!(values.eq(keys.iter().map(|key| (key.0, map.get(key)))));
        }
        assert!((0..KEY_COUNT).step_by(2).all(|key| map.remove(&CountedKey(key)) == Some(key)));
        assert!(
            (0..KEY_COUNT).all(|key| map.get(&CountedKey(key)) == (key % 2 == 1).then_some(&key))
        );
    }
}
