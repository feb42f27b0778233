//! A hash map that stores its entries in insertion order.
//!
//! Every stage sees requests in almost the same order. So a lookup first tries the entry after the
//! previous one, and a large backlog does not make each request cost several cache misses.

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use std::cell::Cell;
use std::hash::{BuildHasher, Hash};

const MIN_CAPACITY: usize = 256;

#[derive(Clone, Debug)]
pub struct ArrivalMap<K, V> {
    /// A removed entry leaves `None` until the next `retain`.
    slots: Vec<Option<(K, V)>>,
    /// The index of each slot, by the hash of the key that it holds or held.
    indexes: HashTable<u32>,
    hasher: RandomState,
    entry_count: usize,
    next_index: Cell<usize>,
}

impl<K, V> Default for ArrivalMap<K, V> {
    fn default() -> Self {
        let (slots, indexes, hasher, entry_count, next_index) = Default::default();
        Self { slots, indexes, hasher, entry_count, next_index }
    }
}

fn append_index(indexes: &mut HashTable<u32>, hash: u64) {
    let index = u32::try_from(indexes.len()).expect("a map has fewer than 2^32 slots");
    indexes.insert_unique(hash, index, |_| unreachable!("retain has reserved the capacity"));
}

impl<K: Eq + Hash, V> ArrivalMap<K, V> {
    pub fn len(&self) -> usize {
        self.entry_count
    }

    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    #[inline]
    fn find_index(&self, key: &K) -> Option<usize> {
        let has_key =
            |index: usize| matches!(self.slots.get(index), Some(Some(entry)) if entry.0 == *key);
        let mut index = self.next_index.get();
        if !has_key(index) {
            index =
                *self.indexes.find(self.hasher.hash_one(key), |&index| has_key(index as usize))?
                    as usize;
        }
        self.next_index.set(index + 1);
        Some(index)
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.slots[self.find_index(key)?].as_ref().map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let index = self.find_index(key)?;
        self.slots[index].as_mut().map(|(_, value)| value)
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        let index = self.find_index(&key).unwrap_or_else(|| {
            if self.indexes.len() == self.indexes.capacity() {
                self.retain(|_, _| true);
            }
            append_index(&mut self.indexes, self.hasher.hash_one(&key));
            self.slots.push(None);
            self.entry_count += 1;
            self.slots.len() - 1
        });
        &mut self.slots[index].get_or_insert_with(|| (key, create_value())).1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let index = self.find_index(key)?;
        self.entry_count -= 1;
        self.slots[index].take().map(|(_, value)| value)
    }

    /// In insertion order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.slots.iter().flatten().map(|(key, value)| (key, value))
    }

    /// Visits the entries in insertion order. Also frees the capacity that a burst has left.
    pub fn retain(&mut self, mut is_retained: impl FnMut(&K, &mut V) -> bool) {
        let Self { slots, indexes, hasher, entry_count, .. } = self;
        let capacity = MIN_CAPACITY.max(2 * *entry_count);
        slots.retain_mut(|slot| slot.as_mut().is_some_and(|(key, value)| is_retained(key, value)));
        *entry_count = slots.len();
        if !(capacity..8 * capacity).contains(&indexes.capacity()) {
            *indexes = HashTable::with_capacity(capacity);
            slots.shrink_to(indexes.capacity());
        }
        indexes.clear();
        slots.iter().flatten().for_each(|(key, _)| append_index(indexes, hasher.hash_one(key)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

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
