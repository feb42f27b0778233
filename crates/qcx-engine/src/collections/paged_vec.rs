//! A copy-on-write vector.

use super::{PrefetchQueue, prefetch_pointers};
use std::ops::{Index, IndexMut};
use triomphe::{Arc, UniqueArc};

/// The variant tells a writer whether it may write, so that it reads no reference count.
enum Page<T, const PAGE_LEN: usize> {
    Unique(UniqueArc<[T; PAGE_LEN]>),
    Shared(Arc<[T; PAGE_LEN]>),
}

impl<T: Clone, const PAGE_LEN: usize> Page<T, PAGE_LEN> {
    #[inline]
    fn elements(&self) -> &[T; PAGE_LEN] {
        match self {
            Self::Unique(elements) => elements,
            Self::Shared(elements) => elements,
        }
    }

    fn into_shared(self) -> Arc<[T; PAGE_LEN]> {
        match self {
            Self::Unique(elements) => elements.shareable(),
            Self::Shared(elements) => elements,
        }
    }
}

impl<T: Clone, const PAGE_LEN: usize> Clone for Page<T, PAGE_LEN> {
    fn clone(&self) -> Self {
        Self::Shared(match self {
            Self::Unique(elements) => Arc::new((**elements).clone()),
            Self::Shared(elements) => elements.clone(),
        })
    }
}

/// A clone copies the pages that were written since the last `share_pages`, and shares the others.
/// The first write to a shared page copies it, unless its other owners have dropped it.
/// Choose `PAGE_LEN` so that a page with its reference count just fits a power of two of bytes.
#[derive(Clone, Default)]
pub(crate) struct PagedVec<T, const PAGE_LEN: usize> {
    pages: Vec<Page<T, PAGE_LEN>>,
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
        if self.split_index(index).0 == self.pages.len() {
            self.add_page();
        }
        self[index] = value;
        index
    }

    /// It is not inlined, which keeps a page-sized stack frame out of its caller.
    #[cold]
    #[inline(never)]
    fn add_page(&mut self) {
        self.pages.push(Page::Unique(UniqueArc::new(std::array::from_fn(|_| T::default()))));
    }

    /// Makes the next clone cheap.
    pub fn share_pages(&mut self) {
        let pages = std::mem::take(&mut self.pages).into_iter();
        self.pages = pages.map(|page| Page::Shared(page.into_shared())).collect();
    }

    #[cold]
    #[inline(never)]
    fn unshare_page(&mut self, index: usize) {
        let mut elements = self.pages.swap_remove(index).into_shared();
        Arc::make_mut(&mut elements);
        let elements = Arc::try_unique(elements).ok().expect("make_mut leaves one owner");
        let last = self.pages.len();
        self.pages.push(Page::Unique(elements));
        self.pages.swap(index, last);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &T> {
        (0..self.len).map(|index| &self[index])
    }

    pub fn prefetch_table(&self, lookup_count: usize, queue: &mut PrefetchQueue) {
        prefetch_pointers(&self.pages, lookup_count, queue);
    }

    /// Returns the element without reading it.
    #[inline]
    pub fn prefetch(&self, index: u32, queue: &mut PrefetchQueue) -> &T {
        let element = &self[index];
        queue.push_value(element);
        element
    }

    #[inline(never)]
    pub fn prefetch_elements(&self, indexes: impl Iterator<Item = u32>) {
        let queue = &mut PrefetchQueue::default();
        indexes.for_each(|index| _ = self.prefetch(index, queue));
        queue.flush();
    }

    /// Returns the page, and the element in it.
    #[inline]
    fn split_index(&self, index: u32) -> (usize, usize) {
        assert!(index < self.len, "PagedVec index is out of bounds");
        ((index / PAGE_LEN as u32) as usize, (index % PAGE_LEN as u32) as usize)
    }
}

impl<T: Clone + Default, const PAGE_LEN: usize> Index<u32> for PagedVec<T, PAGE_LEN> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        let (page, element) = self.split_index(index);
        &self.pages[page].elements()[element]
    }
}

impl<T: Clone + Default, const PAGE_LEN: usize> IndexMut<u32> for PagedVec<T, PAGE_LEN> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        let (page, element) = self.split_index(index);
        if let Page::Shared(_) = self.pages[page] {
            self.unshare_page(page);
        }
        let Page::Unique(elements) = &mut self.pages[page] else { unreachable!() };
        &mut elements[element]
    }
}
