//! A vector for derived state, which no snapshot shares. Growth copies at most one chunk.

use super::PrefetchQueue;
use smallvec::SmallVec;
use std::ops::{Index, IndexMut};

#[derive(Default)]
pub(crate) struct ChunkedVec<T, const CHUNK_LEN: usize> {
    /// All but the last have `CHUNK_LEN` elements. A single chunk needs no table on the heap.
    chunks: SmallVec<[Vec<T>; 1]>,
    len: u32,
}

impl<T, const CHUNK_LEN: usize> ChunkedVec<T, CHUNK_LEN> {
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Returns the index of the new element.
    pub fn push(&mut self, value: T) -> u32 {
        let index = self.len;
        self.len = index.checked_add(1).expect("a ChunkedVec has fewer than 2^32 elements");
        self.chunks.resize_with((self.len as usize).div_ceil(CHUNK_LEN), Vec::new);
        self.chunks[index as usize / CHUNK_LEN].push(value);
        index
    }

    /// Prefetches the chunk pointers that `prefetch` reads.
    pub fn prefetch_table(&self, queue: &mut PrefetchQueue) {
        if self.chunks.spilled() {
            queue.push_prefix(&self.chunks);
        }
    }

    /// Does nothing if `index` is out of bounds.
    #[inline]
    pub fn prefetch(&self, index: u32, queue: &mut PrefetchQueue) {
        if index < self.len {
            queue.push_value(&self[index]);
        }
    }
}

impl<T, const CHUNK_LEN: usize> Index<u32> for ChunkedVec<T, CHUNK_LEN> {
    type Output = T;

    #[inline]
    fn index(&self, index: u32) -> &T {
        &self.chunks[index as usize / CHUNK_LEN][index as usize % CHUNK_LEN]
    }
}

impl<T, const CHUNK_LEN: usize> IndexMut<u32> for ChunkedVec<T, CHUNK_LEN> {
    #[inline]
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.chunks[index as usize / CHUNK_LEN][index as usize % CHUNK_LEN]
    }
}
