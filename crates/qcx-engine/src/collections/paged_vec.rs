//! A copy-on-write vector.

use super::{PrefetchQueue, prefetch_line};
use std::ops::{Index, IndexMut};
use triomphe::Arc;

const PAGES_PER_DIRECTORY: usize = 64;

type Page<T, const PAGE_LEN: usize> = Arc<[T; PAGE_LEN]>;
type Directory<T, const PAGE_LEN: usize> = Arc<[Page<T, PAGE_LEN>; PAGES_PER_DIRECTORY]>;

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
            self.directories.push(Arc::new(std::array::from_fn(|_| empty_page.clone())));
        }
        self[index] = value;
        index
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &T> {
        (0..self.len).map(|index| {
            if let (directory, 0, 0) = self.split_index(index) {
                prefetch_pages(&self.directories[directory]);
            }
            &self[index]
        })
    }

    /// Prefetches the directory pointers that `prefetch_page_pointer` reads.
    pub fn prefetch_table(&self, queue: &mut PrefetchQueue) {
        queue.push_prefix(&self.directories);
    }

    /// Prefetches the page pointer that `prefetch` reads.
    #[inline]
    pub fn prefetch_page_pointer(&self, index: u32, queue: &mut PrefetchQueue) {
        let (directory, page, _) = self.split_index(index);
        let directory = &self.directories[directory];
        queue.push_line(directory.heap_ptr().cast());
        queue.push_value(&directory[page]);
    }

    /// Prefetches what a write to `index` reads, and returns the element without reading it.
    #[inline]
    pub fn prefetch(&self, index: u32, queue: &mut PrefetchQueue) -> &T {
        let (directory, page, element) = self.split_index(index);
        let page = &self.directories[directory][page];
        let element = &page[element];
        queue.push_line(page.heap_ptr().cast());
        queue.push_value(element);
        element
    }

    #[inline(never)]
    pub fn prefetch_elements(&self, indexes: impl Iterator<Item = u32>) {
        let queue = &mut PrefetchQueue::default();
        indexes.for_each(|index| _ = self.prefetch(index, queue));
        queue.flush();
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
        &self.directories[directory][page][element]
    }
}

impl<T: Clone + Default, const PAGE_LEN: usize> IndexMut<u32> for PagedVec<T, PAGE_LEN> {
    #[inline]
    fn index_mut(&mut self, index: u32) -> &mut T {
        let (directory, page, element) = self.split_index(index);
        let directory = make_unique(&mut self.directories[directory], |pages| {
            pages.iter().for_each(|page| prefetch_line(page.heap_ptr().cast()))
        });
        &mut make_unique(&mut directory[page], |_| {})[element]
    }
}

#[inline(never)]
fn prefetch_pages<T, const PAGE_LEN: usize>(directory: &Directory<T, PAGE_LEN>) {
    let queue = &mut PrefetchQueue::default();
    directory.iter().for_each(|page| queue.push_value(&**page));
    queue.flush();
}

/// `Arc::make_mut` with the copy, and its page-sized stack frame, kept out of the caller.
/// `prefetch_children` loads the reference counts that the copy increments.
#[inline]
fn make_unique<T: Clone>(pointer: &mut Arc<T>, prefetch_children: fn(&T)) -> &mut T {
    #[cold]
    #[inline(never)]
    fn copy_shared<T: Clone>(pointer: &mut Arc<T>, prefetch_children: fn(&T)) -> &mut T {
        prefetch_children(pointer);
        Arc::make_mut(pointer)
    }
    if pointer.is_unique() {
        Arc::get_mut(pointer).expect("the pointer is unique")
    } else {
        copy_shared(pointer, prefetch_children)
    }
}
