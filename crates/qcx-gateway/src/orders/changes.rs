//! The uncommitted writes of one store. Keys and values share one buffer, because thousands of
//! small allocations that the committing thread frees slow the allocator of the request path.

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use std::hash::BuildHasher;
use std::ops::Range;

struct Entry {
    key: Range<usize>,
    /// The value follows the key. `None` deletes the key.
    value_end: Option<usize>,
}

#[derive(Default)]
pub struct Changes {
    bytes: Vec<u8>,
    entries: HashTable<Entry>,
    hasher: RandomState,
}

impl Changes {
    /// Returns an empty set that holds twice the writes of `self` without growing.
    pub fn create_successor(&self) -> Self {
        Self {
            bytes: Vec::with_capacity(2 * self.bytes.len()),
            entries: HashTable::with_capacity(2 * self.entries.len()),
            hasher: RandomState::default(),
        }
    }

    /// Includes overwritten values.
    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    fn get_value(&self, entry: &Entry) -> Option<&[u8]> {
        entry.value_end.map(|end| &self.bytes[entry.key.end..end])
    }

    /// Returns `Some(None)` for a deleted key.
    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let has_key = |entry: &Entry| self.bytes[entry.key.clone()] == *key;
        self.entries.find(self.hasher.hash_one(key), has_key).map(|entry| self.get_value(entry))
    }

    pub fn insert(&mut self, key: &[u8], value: Option<&[u8]>) {
        let Self { bytes, entries, hasher } = self;
        let key_range = bytes.len()..bytes.len() + key.len();
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(value.unwrap_or_default());
        let get_key = |entry: &Entry| &bytes[entry.key.clone()];
        let compute_hash = |entry: &Entry| hasher.hash_one(get_key(entry));
        (entries.entry(hasher.hash_one(key), |entry| get_key(entry) == key, compute_hash))
            .insert(Entry { key: key_range, value_end: value.map(|_| bytes.len()) });
    }

    /// Discards the change to `key`, and returns whether that change was an insertion.
    pub fn revert(&mut self, key: &[u8]) -> bool {
        let has_key = |entry: &Entry| self.bytes[entry.key.clone()] == *key;
        let entry = self.entries.find_entry(self.hasher.hash_one(key), has_key);
        entry.is_ok_and(|entry| entry.remove().0.value_end.is_some())
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.entries.iter().map(|entry| (&self.bytes[entry.key.clone()], self.get_value(entry)))
    }
}
