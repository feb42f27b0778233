//! A hash index from keys to the slots of records that are stored elsewhere.
//!
//! A bucket holds 32 bits of the key's hash and the slot, so the caller compares the key in the
//! record. Growth rehashes one partition at a time. The seed differs between processes because
//! clients choose keys; there is no iteration, so it cannot reach the replicated state.

use super::PrefetchQueue;
use foldhash::quality::RandomState;
use smallvec::{SmallVec, smallvec};
use std::hash::{BuildHasher, Hash};
use std::marker::PhantomData;

/// An index has one partition, which needs no table on the heap, until it reaches this many keys.
const MAX_UNPARTITIONED_COUNT: usize = 20_000;
const PARTITION_COUNT: usize = 32;
/// Most searches and removals end within this many buckets.
const USUAL_PROBE_DISTANCE: usize = 6;

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(align(8))]
struct Bucket {
    hash: u32,
    slot: u32,
}

/// A `PagedVec` has no index `u32::MAX`.
const EMPTY: Bucket = Bucket { hash: 0, slot: u32::MAX };

/// Linear probing in a power-of-two number of buckets, of which at most 5/8 are occupied.
#[derive(Clone)]
struct Partition {
    buckets: Box<[Bucket]>,
    occupied_count: usize,
}

impl Partition {
    fn with_capacity(bucket_count: usize) -> Self {
        Self { buckets: vec![EMPTY; bucket_count].into(), occupied_count: 0 }
    }

    #[inline]
    fn wrap_index(&self, index: usize) -> usize {
        index & (self.buckets.len() - 1)
    }

    /// Returns the index of the first bucket for `hash` that is empty or satisfies `is_match`.
    #[inline]
    fn probe_buckets(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> usize {
        let mut index = self.wrap_index(hash as usize);
        loop {
            let bucket = self.buckets[index];
            if bucket == EMPTY || (bucket.hash == hash && is_match(bucket.slot)) {
                return index;
            }
            index = self.wrap_index(index + 1);
        }
    }

    #[inline]
    fn find(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let bucket = self.buckets[self.probe_buckets(hash, is_match)];
        (bucket != EMPTY).then_some(bucket.slot)
    }

    fn insert(&mut self, bucket: Bucket) {
        if 8 * (self.occupied_count + 1) > 5 * self.buckets.len() {
            let previous = std::mem::replace(self, Self::with_capacity(2 * self.buckets.len()));
            let occupied = previous.buckets.into_iter().filter(|&bucket| bucket != EMPTY);
            occupied.for_each(|bucket| self.insert(bucket));
        }
        self.buckets[self.probe_buckets(bucket.hash, |_| false)] = bucket;
        self.occupied_count += 1;
    }

    /// Shifts later buckets back, so that no probe sequence has a gap.
    fn remove(&mut self, bucket: Bucket) {
        let mut vacant = self.probe_buckets(bucket.hash, |slot| slot == bucket.slot);
        assert!(self.buckets[vacant] == bucket, "the removed slot is not in the index");
        let mut index = self.wrap_index(vacant + 1);
        while self.buckets[index] != EMPTY {
            let measure_distance = |start: usize| self.wrap_index(index.wrapping_sub(start));
            if measure_distance(self.buckets[index].hash as usize) >= measure_distance(vacant) {
                self.buckets[vacant] = self.buckets[index];
                vacant = index;
            }
            index = self.wrap_index(index + 1);
        }
        self.buckets[vacant] = EMPTY;
        self.occupied_count -= 1;
    }
}

/// A search whose first buckets have been prefetched but not read.
#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
pub(crate) struct Probe<'a> {
    partition: &'a Partition,
    hash: u32,
}

impl Probe<'_> {
    /// Reads no record, so it can return the slot of another key. For prefetching only.
    #[inline]
    pub fn find_candidate(self) -> Option<u32> {
        self.partition.find(self.hash, |_| true)
    }
}

#[derive(Clone)]
pub(crate) struct SlotIndex<K> {
    partitions: SmallVec<[Partition; 1]>,
    hasher: RandomState,
    key_type: PhantomData<K>,
}

impl<K> Default for SlotIndex<K> {
    fn default() -> Self {
        let partitions = smallvec![Partition::with_capacity(2)];
        Self { partitions, hasher: RandomState::default(), key_type: PhantomData }
    }
}

impl<K: Hash> SlotIndex<K> {
    /// Returns the partition of `key` and its hash.
    #[inline]
    fn hash_key(&self, key: K) -> (usize, u32) {
        let hash = self.hasher.hash_one(key) as u32;
        (self.select_partition(hash), hash)
    }

    /// Uses the high bits of `hash`, because the low ones select the bucket.
    #[inline]
    fn select_partition(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.partitions.len() as u64) >> 32) as usize
    }

    #[cold]
    fn split_partition(&mut self) {
        let bucket_count = 2 * self.partitions[0].buckets.len() / PARTITION_COUNT;
        let partitions = (0..PARTITION_COUNT).map(|_| Partition::with_capacity(bucket_count));
        let previous = std::mem::replace(&mut self.partitions, partitions.collect());
        for &bucket in previous[0].buckets.iter().filter(|&&bucket| bucket != EMPTY) {
            let partition = self.select_partition(bucket.hash);
            self.partitions[partition].insert(bucket);
        }
    }

    /// Prefetches the partitions' pointers, which `start_probe` reads.
    pub fn prefetch_table(&self, queue: &mut PrefetchQueue) {
        queue.push_value(&self.partitions[..]);
    }

    /// `has_key` tells whether the record in a slot has `key`.
    #[inline]
    pub fn find(&self, key: K, has_key: impl Fn(u32) -> bool) -> Option<u32> {
        let (partition, hash) = self.hash_key(key);
        self.partitions[partition].find(hash, has_key)
    }

    #[inline]
    pub fn start_probe(&self, key: K, queue: &mut PrefetchQueue) -> Probe<'_> {
        let (partition, hash) = self.hash_key(key);
        let partition = &self.partitions[partition];
        let index = partition.wrap_index(hash as usize);
        queue.push_value(&partition.buckets[index]);
        queue.push_value(&partition.buckets[partition.wrap_index(index + USUAL_PROBE_DISTANCE)]);
        Probe { partition, hash }
    }

    /// The index must not contain `key`.
    pub fn insert(&mut self, key: K, slot: u32) {
        if let [Partition { occupied_count: MAX_UNPARTITIONED_COUNT, .. }] = self.partitions[..] {
            self.split_partition();
        }
        let (partition, hash) = self.hash_key(key);
        self.partitions[partition].insert(Bucket { hash, slot });
    }

    pub fn remove(&mut self, key: K, slot: u32) {
        let (partition, hash) = self.hash_key(key);
        self.partitions[partition].remove(Bucket { hash, slot });
    }
}
