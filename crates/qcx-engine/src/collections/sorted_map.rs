//! An ordered map that stores its entries in sorted arrays, so that a small map is one allocation
//! and a lookup's memory is known before it is read.

use super::prefetch;
use std::collections::BTreeMap;

const MAX_CHUNK_LEN: usize = 32;

#[derive(Clone)]
pub(crate) struct SortedMap<K, V> {
    /// Non-empty chunks, by an inclusive upper bound of their keys.
    lower_chunks: BTreeMap<K, Vec<(K, V)>>,
    /// The entries above every bound.
    last_chunk: Vec<(K, V)>,
    len: usize,
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self { lower_chunks: BTreeMap::new(), last_chunk: Vec::new(), len: 0 }
    }
}

/// Returns the index of `key` in `chunk`, or the index at which to insert it.
fn search_chunk<K: Ord, V>(chunk: &[(K, V)], key: K) -> Result<usize, usize> {
    chunk.binary_search_by(|entry| entry.0.cmp(&key))
}

impl<K: Copy + Ord, V: Copy> SortedMap<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    fn get_chunk(&self, key: K) -> &[(K, V)] {
        self.lower_chunks.range(key..).next().map_or(&self.last_chunk, |(_, chunk)| chunk)
    }

    /// Returns the chunk for `key`, and its bound unless it is the last chunk.
    fn get_chunk_mut(&mut self, key: K) -> (Option<K>, &mut Vec<(K, V)>) {
        match self.lower_chunks.range_mut(key..).next() {
            Some((&bound, chunk)) => (Some(bound), chunk),
            None => (None, &mut self.last_chunk),
        }
    }

    pub fn prefetch(&self, key: K) {
        prefetch(self.get_chunk(key));
    }

    pub fn get(&self, key: K) -> Option<V> {
        let chunk = self.get_chunk(key);
        search_chunk(chunk, key).ok().map(|index| chunk[index].1)
    }

    /// The map must not contain `key`.
    pub fn insert(&mut self, key: K, value: V) {
        let (_, chunk) = self.get_chunk_mut(key);
        if chunk.len() == MAX_CHUNK_LEN {
            let lower_half: Vec<_> = chunk.drain(..MAX_CHUNK_LEN / 2).collect();
            self.lower_chunks.insert(lower_half[MAX_CHUNK_LEN / 2 - 1].0, lower_half);
            return self.insert(key, value);
        }
        chunk.insert(
            search_chunk(chunk, key).expect_err("the key is already present"),
            (key, value),
        );
        self.len += 1;
    }

    /// The map must contain `key`.
    pub fn remove(&mut self, key: K) {
        let (bound, chunk) = self.get_chunk_mut(key);
        chunk.remove(search_chunk(chunk, key).expect("the removed key is present"));
        match bound {
            Some(bound) if chunk.is_empty() => drop(self.lower_chunks.remove(&bound)),
            Some(_) if chunk.len() <= chunk.capacity() / 4 => chunk.shrink_to_fit(),
            _ => {}
        }
        self.len -= 1;
    }

    /// Iterates in key order over the entries with a key of at least `first`.
    pub fn iter_from(&self, first: K) -> impl Iterator<Item = (K, V)> {
        let lower_entries = self.lower_chunks.range(first..).flat_map(|(_, chunk)| chunk);
        lower_entries.chain(&self.last_chunk).copied().skip_while(move |&(key, _)| key < first)
    }
}
