//! A hash map that stores its entries in insertion order.
//!
//! Every stage sees requests in almost the same order. So lookups in this map read its entries almost
//! sequentially, and only an index of five bytes per entry is read at random.

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use std::hash::{BuildHasher, Hash};

/// Compaction waits for this many vacant slots beyond the number of entries.
const MIN_VACANT_SLOT_COUNT: usize = 256;

type Slot<K, V> = Option<(K, V)>;

#[derive(Clone, Debug)]
pub struct ArrivalMap<K, V> {
    slots: Vec<Slot<K, V>>,
    /// The indexes of the occupied `slots`.
    indexes: HashTable<u32>,
    hasher: RandomState,
}

impl<K, V> Default for ArrivalMap<K, V> {
    fn default() -> Self {
        Self { slots: Vec::new(), indexes: HashTable::new(), hasher: RandomState::default() }
    }
}

fn get_entry<K, V>(slots: &[Slot<K, V>], index: u32) -> &(K, V) {
    slots[index as usize].as_ref().expect("an indexed slot is occupied")
}

impl<K: Eq + Hash, V> ArrivalMap<K, V> {
    pub fn len(&self) -> usize {
        self.indexes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    fn find_index(&self, key: &K) -> Option<u32> {
        let has_key = |&index: &u32| get_entry(&self.slots, index).0 == *key;
        self.indexes.find(self.hasher.hash_one(key), has_key).copied()
    }

    fn get_value_mut(&mut self, index: u32) -> &mut V {
        &mut self.slots[index as usize].as_mut().expect("an indexed slot is occupied").1
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.find_index(key).map(|index| &get_entry(&self.slots, index).1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find_index(key).map(|index| self.get_value_mut(index))
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        if self.slots.len() >= 2 * self.len() + MIN_VACANT_SLOT_COUNT {
            self.retain(|_, _| true);
        }
        let Self { slots, indexes, hasher } = self;
        let entry = indexes.entry(
            hasher.hash_one(&key),
            |&index| get_entry(slots, index).0 == key,
            |&index| hasher.hash_one(&get_entry(slots, index).0),
        );
        let index = match entry {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                let index = u32::try_from(slots.len()).expect("a map has fewer than 2^32 slots");
                slots.push(Some((key, create_value())));
                *entry.insert(index).get()
            }
        };
        self.get_value_mut(index)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let has_key = |&index: &u32| get_entry(&self.slots, index).0 == *key;
        let (index, _) = self.indexes.find_entry(self.hasher.hash_one(key), has_key).ok()?.remove();
        self.slots[index as usize].take().map(|(_, value)| value)
    }

    /// In insertion order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.slots.iter().flatten().map(|(key, value)| (key, value))
    }

    /// Visits the entries in insertion order. Also frees the capacity that a burst has left.
    pub fn retain(&mut self, mut is_retained: impl FnMut(&K, &mut V) -> bool) {
        let Self { slots, indexes, hasher } = self;
        let capacity = 2 * slots.len();
        slots.retain_mut(|slot| slot.as_mut().is_some_and(|(key, value)| is_retained(key, value)));
        if slots.capacity() > 4 * capacity.max(MIN_VACANT_SLOT_COUNT) {
            slots.shrink_to(capacity);
            *indexes = HashTable::with_capacity(capacity);
        }
        indexes.clear();
        let hash_slot = |&index: &u32| hasher.hash_one(&get_entry(slots, index).0);
        for index in 0..slots.len() as u32 {
            indexes.insert_unique(hash_slot(&index), index, hash_slot);
        }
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
