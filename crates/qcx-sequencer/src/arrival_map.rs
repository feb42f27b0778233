//! A hash map that stores its entries in insertion order, and can prefetch a batch of lookups.
//!
//! Every stage sees requests in almost the same order. So a walk through a list of them carries a
//! `Cursor`, and finds most entries directly after the previous one, without hashing.

use foldhash::quality::RandomState;
use qcx_protocol::prefetch::prefetch;
use std::hash::{BuildHasher, Hash};

const MIN_BUCKET_COUNT: usize = 64;
/// Fewer buckets stay in the level 2 cache.
const MIN_PREFETCHED_BYTES: usize = 64 << 10;
/// About as many cache misses as a core can overlap.
pub(crate) const PREFETCH_BATCH_SIZE: usize = 32;

/// The bits of the bucket mask hold a slot's index plus 1, and the others a part of its key's hash.
type Bucket = u32;
const EMPTY: Bucket = 0;

/// Where a lookup tries first. Any value gives the same result.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor(usize);

#[derive(Clone, Debug)]
pub struct ArrivalMap<K, V> {
    /// A removed entry leaves `None`, and keeps its bucket, until the next `retain`.
    slots: Vec<Option<(K, V)>>,
    /// A power of two of them, at most half of which are occupied, with linear probing.
    buckets: Vec<Bucket>,
    hasher: RandomState,
    entry_count: usize,
}

/// Leaves room for as many insertions as there are entries.
fn compute_bucket_count(entry_count: usize) -> usize {
    let bucket_count = MIN_BUCKET_COUNT.max(4 * entry_count).next_power_of_two();
    assert!(Bucket::try_from(bucket_count).is_ok(), "{bucket_count} buckets exceed 32 bits");
    bucket_count
}

impl<K, V> Default for ArrivalMap<K, V> {
    fn default() -> Self {
        Self::with_hasher(RandomState::default())
    }
}

impl<K, V> ArrivalMap<K, V> {
    pub(crate) fn with_hasher(hasher: RandomState) -> Self {
        Self { slots: Vec::new(), buckets: vec![EMPTY; MIN_BUCKET_COUNT], hasher, entry_count: 0 }
    }
}

impl<K: Eq + Hash, V> FromIterator<(K, V)> for ArrivalMap<K, V> {
    /// A key's first value wins.
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let entries = entries.into_iter();
        let entry_count = entries.size_hint().0;
        let (slots, bucket_count) =
            (Vec::with_capacity(2 * entry_count), compute_bucket_count(entry_count));
        let mut map = Self { slots, buckets: vec![EMPTY; bucket_count], ..Self::default() };
        entries.for_each(|(key, value)| _ = map.get_or_insert_with(key, || value));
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

    /// Returns the indexes of the first bucket for `hash` that is empty or matches, and of its slot.
    /// `is_match` gets those two indexes.
    #[inline]
    fn probe_buckets(
        &self,
        hash: u64,
        mut is_match: impl FnMut(usize, usize) -> bool,
    ) -> (usize, Option<usize>) {
        let mask = self.buckets.len() - 1;
        let mut bucket_index = hash as usize & mask;
        while self.buckets[bucket_index] != EMPTY {
            let bucket = self.buckets[bucket_index];
            let slot_index = (bucket as usize & mask) - 1;
            if bucket == self.create_bucket(hash, slot_index) && is_match(bucket_index, slot_index)
            {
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
    fn has_key_at(&self, index: usize, key: &K) -> bool {
        matches!(self.slots.get(index), Some(Some((other, _))) if other == key)
    }

    /// Without a removal since the last `retain`, this is the index in `iter`.
    #[inline]
    pub(crate) fn find_slot(&self, key: &K) -> Option<usize> {
        self.probe_buckets(self.hasher.hash_one(key), |_, index| self.has_key_at(index, key)).1
    }

    #[inline]
    fn find_next_slot(&self, key: &K, cursor: &mut Cursor) -> Option<usize> {
        let index = if self.has_key_at(cursor.0, key) { cursor.0 } else { self.find_slot(key)? };
        cursor.0 = index + 1;
        Some(index)
    }

    /// Loads what the lookups, insertions or removals of `keys` will read, if the map exceeds the
    /// cache. A cache miss costs 20 times as much alone as among the prefetches of a batch.
    pub fn prefetch_keys(&self, keys: impl IntoIterator<Item = K>) {
        if size_of_val(&self.buckets[..]) < MIN_PREFETCHED_BYTES {
            return;
        }
        let (mut keys, mut hashes) = (keys.into_iter(), [0; PREFETCH_BATCH_SIZE]);
        loop {
            let batch = hashes.iter_mut().zip(&mut keys);
            let hash_count = batch.map(|(hash, key)| *hash = self.hasher.hash_one(key)).count();
            let hashes = &hashes[..hash_count];
            hashes.iter().for_each(|&hash| self.prefetch_bucket(hash));
            hashes.iter().for_each(|&hash| self.prefetch_slot(hash));
            if hash_count < PREFETCH_BATCH_SIZE {
                return;
            }
        }
    }

    #[inline]
    pub(crate) fn prefetch_bucket(&self, hash: u64) {
        prefetch(&self.buckets[hash as usize & (self.buckets.len() - 1)]);
    }

    #[inline]
    pub(crate) fn prefetch_slot(&self, hash: u64) {
        if let (_, Some(index)) = self.probe_buckets(hash, |_, _| true) {
            prefetch(&self.slots[index]);
        }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.get_by_hash(self.hasher.hash_one(key), key)
    }

    #[inline]
    pub(crate) fn get_by_hash(&self, hash: u64, key: &K) -> Option<&V> {
        let (_, index) = self.probe_buckets(hash, |_, index| self.has_key_at(index, key));
        self.slots[index?].as_ref().map(|(_, value)| value)
    }

    #[inline]
    pub fn get_next(&self, key: &K, cursor: &mut Cursor) -> Option<&V> {
        self.slots[self.find_next_slot(key, cursor)?].as_ref().map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.get_next_mut(key, &mut Cursor(usize::MAX))
    }

    #[inline]
    pub fn get_next_mut(&mut self, key: &K, cursor: &mut Cursor) -> Option<&mut V> {
        let index = self.find_next_slot(key, cursor)?;
        self.slots[index].as_mut().map(|(_, value)| value)
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        self.get_next_or_insert_with(key, &mut Cursor(usize::MAX), create_value)
    }

    #[inline]
    pub fn get_next_or_insert_with(
        &mut self,
        key: K,
        cursor: &mut Cursor,
        create_value: impl FnOnce() -> V,
    ) -> &mut V {
        let index =
            if self.has_key_at(cursor.0, &key) { cursor.0 } else { self.find_or_add_slot(&key) };
        cursor.0 = index + 1;
        &mut self.slots[index].get_or_insert_with(|| (key, create_value())).1
    }

    /// The caller fills an added slot.
    fn find_or_add_slot(&mut self, key: &K) -> usize {
        if 2 * self.slots.len() == self.buckets.len() {
            self.retain(|_, _| true);
        }
        let hash = self.hasher.hash_one(key);
        // Reusing a removed key's bucket keeps its replays from lengthening the probe sequence.
        let mut reusable_index = None;
        let (empty_index, slot_index) = self.probe_buckets(hash, |bucket_index, index| {
            reusable_index = reusable_index.or(self.slots[index].is_none().then_some(bucket_index));
            self.has_key_at(index, key)
        });
        slot_index.unwrap_or_else(|| {
            let index = self.slots.len();
            self.buckets[reusable_index.unwrap_or(empty_index)] = self.create_bucket(hash, index);
            self.slots.push(None);
            self.entry_count += 1;
            index
        })
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.remove_next(key, &mut Cursor(usize::MAX))
    }

    #[inline]
    pub fn remove_next(&mut self, key: &K, cursor: &mut Cursor) -> Option<V> {
        let index = self.find_next_slot(key, cursor)?;
        self.entry_count -= 1;
        self.slots[index].take().map(|(_, value)| value)
    }

    /// In insertion order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.slots.iter().flatten().map(|(key, value)| (key, value))
    }

    /// Visits the entries in insertion order. Also frees the capacity that a burst has left.
    pub fn retain(&mut self, mut is_retained: impl FnMut(&K, &mut V) -> bool) {
        let bucket_count = compute_bucket_count(self.entry_count);
        self.slots
            .retain_mut(|slot| slot.as_mut().is_some_and(|(key, value)| is_retained(key, value)));
        self.slots.shrink_to(2 * bucket_count);
        (self.entry_count, self.buckets) = (self.slots.len(), vec![EMPTY; bucket_count]);
        let hashes = Vec::from_iter(self.iter().map(|(key, _)| self.hasher.hash_one(key)));
        for (index, hash) in hashes.into_iter().enumerate() {
            let (bucket_index, _) = self.probe_buckets(hash, |_, _| false);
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
            let cursor = &mut Cursor::default();
            for (value, (choice, key)) in operations.into_iter().enumerate() {
                let index = expected.iter().position(|&(other, _)| other == key);
                prop_assert_eq!(map.get(&key).copied(), index.map(|index| expected[index].1));
                prop_assert_eq!(map.get_next(&key, &mut cursor.clone()), map.get(&key));
                match choice {
                    0 => {
                        map.retain(|&other, _| other < key);
                        expected.retain(|&(other, _)| other < key);
                    }
                    1..500 => {
                        map.get_next_or_insert_with(key, cursor, || value);
                        expected.extend(index.is_none().then_some((key, value)));
                    }
                    _ => prop_assert_eq!(map.remove_next(&key, cursor), index.map(|index| expected.remove(index).1)),
                }
            }
            prop_assert_eq!(map.len(), expected.len());
            prop_assert_eq!(Vec::from_iter(map.iter().map(|(&key, &value)| (key, value))), expected);
        }
    }
}
