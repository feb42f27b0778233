//! A copy-on-write vector.

use super::prefetch;
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::{Index, IndexMut};
use std::sync::atomic::{AtomicU64, Ordering};
use triomphe::Arc;

const PAGES_PER_DIRECTORY: usize = u64::BITS as usize;

type Page<T, const PAGE_LEN: usize> = Arc<[T; PAGE_LEN]>;

struct Directory<T, const PAGE_LEN: usize> {
    pages: Arc<[Page<T, PAGE_LEN>; PAGES_PER_DIRECTORY]>,
    /// If bit `i` is set, `pages` and `pages[i]` have no other owner. Reading their reference counts
    /// instead would add two cache misses to each write.
    unique_pages: AtomicU64,
}

impl<T, const PAGE_LEN: usize> Clone for Directory<T, PAGE_LEN> {
    fn clone(&self) -> Self {
        self.unique_pages.store(0, Ordering::Relaxed);
        Self { pages: self.pages.clone(), unique_pages: AtomicU64::new(0) }
    }
}

impl<T: Clone, const PAGE_LEN: usize> Directory<T, PAGE_LEN> {
    #[inline]
    #[allow(unsafe_code)]
    fn get_page_mut(&mut self, index: usize) -> &mut [T; PAGE_LEN] {
        if *self.unique_pages.get_mut() & (1 << index) == 0 {
            self.make_page_unique(index);
        }
        // SAFETY: `make_page_unique` sets the bit after `Arc::make_mut` of both pointers. Only `clone`
        // can share them again, and it clears the bit. So the page is reachable only through `self`,
        // which is borrowed mutably. `Arc::as_ptr` keeps the provenance of the allocation.
        unsafe { &mut *Arc::as_ptr(&self.pages[index]).cast_mut() }
    }

    /// Not inlined, to keep the page-sized stack frame of the copy out of the caller.
    #[cold]
    #[inline(never)]
    fn make_page_unique(&mut self, index: usize) {
        Arc::make_mut(&mut Arc::make_mut(&mut self.pages)[index]);
        *self.unique_pages.get_mut() |= 1 << index;
    }
}

/// A clone shares all pages. The first write to a shared page copies that page and its directory.
/// Choose `PAGE_LEN` so that a page with its reference count just fits a power of two of bytes.
#[derive(Clone, Default)]
pub(crate) struct PagedVec<T, const PAGE_LEN: usize> {
    directories: Vec<Directory<T, PAGE_LEN>>,
    len: u32,
}

impl<T: Clone + Default, const PAGE_LEN: usize> PagedVec<T, PAGE_LEN> {
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Returns the index of the new element.
    pub fn push(&mut self, value: T) -> u32 {
        let index = self.len;
        self.len = index.checked_add(1).expect("a PagedVec has fewer than 2^32 elements");
        if self.split_index(index).0 == self.directories.len() {
            let empty_page = Arc::new(std::array::from_fn(|_| T::default()));
            let pages = Arc::new(std::array::from_fn(|_| empty_page.clone()));
            self.directories.push(Directory { pages, unique_pages: AtomicU64::new(0) });
        }
        self[index] = value;
        index
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &T> {
        (0..self.len).map(|index| &self[index])
    }

    /// Prefetches the page pointer that `prefetch` reads.
    #[inline]
    pub fn prefetch_directory_entry(&self, index: u32) {
        if index < self.len {
            let (directory, page, _) = self.split_index(index);
            prefetch(&self.directories[directory].pages[page]);
        }
    }

    /// Does nothing if `index` is out of bounds.
    #[inline]
    pub fn prefetch(&self, index: u32) {
        if index < self.len {
            let (directory, page, element) = self.split_index(index);
            prefetch(&self.directories[directory].pages[page][element]);
        }
    }

    /// Returns the directory, the page in it, and the element in that.
    #[inline]
    fn split_index(&self, index: u32) -> (usize, usize, usize) {
        assert!(index < self.len, "PagedVec index is out of bounds");
        let page = index as usize / PAGE_LEN;
        (page / PAGES_PER_DIRECTORY, page % PAGES_PER_DIRECTORY, index as usize % PAGE_LEN)
    }
}

impl<T: Clone + Default, const PAGE_LEN: usize> Index<u32> for PagedVec<T, PAGE_LEN> {
    type Output = T;

    #[inline]
    fn index(&self, index: u32) -> &T {
        let (directory, page, element) = self.split_index(index);
        &self.directories[directory].pages[page][element]
    }
}

impl<T: Clone + Default, const PAGE_LEN: usize> IndexMut<u32> for PagedVec<T, PAGE_LEN> {
    #[inline]
    fn index_mut(&mut self, index: u32) -> &mut T {
        let (directory, page, element) = self.split_index(index);
        &mut self.directories[directory].get_page_mut(page)[element]
    }
}

impl<T: Clone + Default + Serialize, const PAGE_LEN: usize> Serialize for PagedVec<T, PAGE_LEN> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de, T, const PAGE_LEN: usize> Deserialize<'de> for PagedVec<T, PAGE_LEN>
where
    T: Clone + Default + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de, T, const PAGE_LEN: usize> Visitor<'de> for PagedVec<T, PAGE_LEN>
where
    T: Clone + Default + Deserialize<'de>,
{
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<Self, A::Error> {
        while let Some(element) = sequence.next_element()? {
            self.push(element);
        }
        Ok(self)
    }
}
