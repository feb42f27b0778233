//! A hash map that stores its entries in insertion order, and can prefetch a batch of lookups.
//!
//! Every stage sees requests in almost the same order, so it reads the entries almost sequentially.
//! A cache miss costs 20 times as much alone as among the prefetches of a batch.

use foldhash::quality::RandomState;
use qcx_protocol::prefetch::PrefetchQueue;
use std::hash::{BuildHasher, Hash};

const MIN_BUCKET_COUNT: usize = 64;

/// The bits of the bucket mask hold a slot's index plus 1, and the others a part of its key's hash.
type Bucket = u32;
const EMPTY: Bucket = 0;

#[derive(Clone, Debug)]
pub struct ArrivalMap<K, V> {
    /// A removed entry leaves `None`, and keeps its bucket, until the next `retain`.
    slots: Vec<Option<(K, V)>>,
    /// A power of two of them, at most half of which are occupied, with linear probing.
    buckets: Vec<Bucket>,
    hasher: RandomState,
    entry_count: usize,
}

impl<K, V> Default for ArrivalMap<K, V> {
    fn default() -> Self {
        let (slots, hasher, entry_count) = Default::default();
        Self { slots, buckets: vec![EMPTY; MIN_BUCKET_COUNT], hasher, entry_count }
    }
}

impl<K: Eq + Hash, V> FromIterator<(K, V)> for ArrivalMap<K, V> {
    /// A key's first value wins.
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        entries.into_iter().for_each(|(key, value)| _ = map.get_or_insert_with(key, || value));
        map
    }
}

impl<K: Eq + Hash, V> ArrivalMap<K, V> {
    pub fn len(&self) -> usize {
        self.entry_count
    }

    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    /// Returns the indexes of the first bucket for `hash` that is empty or whose slot satisfies
    /// `is_match`, and of that slot.
    #[inline]
    fn probe_buckets(&self, hash: u64, is_match: impl Fn(usize) -> bool) -> (usize, Option<usize>) {
        let mask = self.buckets.len() - 1;
        let mut bucket_index = hash as usize & mask;
        while self.buckets[bucket_index] != EMPTY {
            let bucket = self.buckets[bucket_index];
            let slot_index = (bucket as usize & mask) - 1;
            if bucket == self.create_bucket(hash, slot_index) && is_match(slot_index) {
                return (bucket_index, Some(slot_index));
            }
            bucket_index = (bucket_index + 1) & mask;
        }
        (bucket_index, None)
    }

    #[inline]
    fn create_bucket(&self, hash: u64, slot_index: usize) -> Bucket {
        ((hash >> 32) as usize & !(self.buckets.len() - 1) | (slot_index + 1)) as Bucket
    }

    #[inline]
    fn find_slot(&self, key: &K) -> Option<usize> {
        let has_key =
            |index: usize| self.slots[index].as_ref().is_some_and(|entry| entry.0 == *key);
        self.probe_buckets(self.hasher.hash_one(key), has_key).1
    }

    /// Loads what the lookups, insertions or removals of `keys` will read.
    pub fn prefetch_keys(&self, keys: impl IntoIterator<Item = K>) {
        let hashes = Vec::from_iter(keys.into_iter().map(|key| self.hasher.hash_one(key)));
        let mut queue = PrefetchQueue::default();
        for &hash in &hashes {
            queue.push_value(&self.buckets[hash as usize & (self.buckets.len() - 1)]);
        }
        queue.flush();
        for index in hashes.into_iter().flat_map(|hash| self.probe_buckets(hash, |_| true).1) {
            queue.push_value(&self.slots[index]);
        }
        queue.flush();
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.slots[self.find_slot(key)?].as_ref().map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let index = self.find_slot(key)?;
        self.slots[index].as_mut().map(|(_, value)| value)
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        if 2 * self.slots.len() == self.buckets.len() {
            self.retain(|_, _| true);
        }
        let index = self.find_slot(&key).unwrap_or_else(|| {
            let (hash, index) = (self.hasher.hash_one(&key), self.slots.len());
            // Reusing a removed key's bucket keeps its replays from lengthening the probe sequence.
            let (bucket_index, _) = self.probe_buckets(hash, |index| self.slots[index].is_none());
            self.buckets[bucket_index] = self.create_bucket(hash, index);
            self.slots.push(None);
            self.entry_count += 1;
            index
        });
        &mut self.slots[index].get_or_insert_with(|| (key, create_value())).1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let index = self.find_slot(key)?;
        self.entry_count -= 1;
        self.slots[index].take().map(|(_, value)| value)
    }

    /// In insertion order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.slots.iter().flatten().map(|(key, value)| (key, value))
    }

    /// Visits the entries in insertion order. Also frees the capacity that a burst has left.
    pub fn retain(&mut self, mut is_retained: impl FnMut(&K, &mut V) -> bool) {
        let bucket_count = MIN_BUCKET_COUNT.max(4 * self.entry_count).next_power_of_two();
        assert!(Bucket::try_from(bucket_count).is_ok(), "{bucket_count} buckets exceed 32 bits");
        self.slots
            .retain_mut(|slot| slot.as_mut().is_some_and(|(key, value)| is_retained(key, value)));
        self.slots.shrink_to(2 * bucket_count);
        (self.entry_count, self.buckets) = (self.slots.len(), vec![EMPTY; bucket_count]);
        let hashes = Vec::from_iter(self.iter().map(|(key, _)| self.hasher.hash_one(key)));
        for (index, hash) in hashes.into_iter().enumerate() {
            let (bucket_index, _) = self.probe_buckets(hash, |_| false);
            self.buckets[bucket_index] = self.create_bucket(hash, index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn key_that_is_inserted_again_reuses_its_bucket() {
        let mut map = ArrivalMap::default();
        for value in 0..20 {
            map.get_or_insert_with(7, || value);
            assert_eq!(map.remove(&7), Some(value));
        }
        assert_eq!(map.buckets.iter().filter(|&&bucket| bucket != EMPTY).count(), 1);
    }

    proptest! {
        #[test]
        fn map_matches_a_list_across_compactions(
            operations in prop::collection::vec((0..1000u16, 0..40u8), 0..4000),
        ) {
            let (mut map, mut expected) = (ArrivalMap::default(), Vec::<(u8, usize)>::new());
            for (value, (choice, key)) in operations.into_iter().enumerate() {
                let index = expected.iter().position(|&(other, _)| other == key);
                prop_assert_eq!(map.get(&key).copied(), index.map(|index| expected[index].1));
                match choice {
                    0 => {
                        map.retain(|&other, _| other < key);
                        expected.retain(|&(other, _)| other < key);
                    }
                    1..500 => {
                        map.get_or_insert_with(key, || value);
                        expected.extend(index.is_none().then_some((key, value)));
                    }
                    _ => prop_assert_eq!(map.remove(&key), index.map(|index| expected.remove(index).1)),
                }
            }
            prop_assert_eq!(map.len(), expected.len());
            prop_assert_eq!(Vec::from_iter(map.iter().map(|(&key, &value)| (key, value))), expected);
        }
    }
}
