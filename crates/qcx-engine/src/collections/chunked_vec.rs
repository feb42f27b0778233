//! A vector for derived state, which no snapshot shares. Growth moves no element.

use super::{PrefetchQueue, prefetch_pointers};
use std::ops::{Index, IndexMut};

#[derive(Default)]
pub(crate) struct ChunkedVec<T, const CHUNK_LEN: usize> {
    /// The elements from `len` on have their default value.
    chunks: Vec<Box<[T; CHUNK_LEN]>>,
    len: u32,
}

impl<T: Default, const CHUNK_LEN: usize> ChunkedVec<T, CHUNK_LEN> {
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Returns the index of the new element.
    pub fn push(&mut self, value: T) -> u32 {
        let index = self.len;
        self.len = index.checked_add(1).expect("a ChunkedVec has fewer than 2^32 elements");
        if (index as usize).is_multiple_of(CHUNK_LEN) {
            let chunk = Box::from_iter(std::iter::repeat_with(T::default).take(CHUNK_LEN));
            self.chunks.push(chunk.try_into().ok().expect("the chunk has CHUNK_LEN elements"));
        }
        self[index] = value;
        index
    }

    pub fn prefetch_table(&self, lookup_count: usize, queue: &mut PrefetchQueue) {
        prefetch_pointers(&self.chunks, lookup_count, queue);
    }

    /// Returns the element without reading it.
    #[inline]
    pub fn prefetch(&self, index: u32, queue: &mut PrefetchQueue) -> &T {
        let element = &self[index];
        queue.push_value(element);
        element
    }
}

impl<T, const CHUNK_LEN: usize> Index<u32> for ChunkedVec<T, CHUNK_LEN> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        debug_assert!(index < self.len, "ChunkedVec index is out of bounds");
        &self.chunks[index as usize / CHUNK_LEN][index as usize % CHUNK_LEN]
    }
}

impl<T, const CHUNK_LEN: usize> IndexMut<u32> for ChunkedVec<T, CHUNK_LEN> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        debug_assert!(index < self.len, "ChunkedVec index is out of bounds");
        &mut self.chunks[index as usize / CHUNK_LEN][index as usize % CHUNK_LEN]
    }
}
