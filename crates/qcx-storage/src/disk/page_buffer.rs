//! Memory with the alignment that direct I/O requires.

use super::PAGE_SIZE;
use zerocopy::{FromBytes, Immutable, IntoBytes};

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; PAGE_SIZE]);

/// A growable byte string that starts at a page boundary.
#[derive(Default)]
pub struct PageBuffer {
    pages: Vec<Page>,
    size: usize,
}

impl PageBuffer {
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        let end = self.size + bytes.len();
        if end > self.pages.len() * PAGE_SIZE {
            self.pages.resize(end.div_ceil(PAGE_SIZE), Page([0; PAGE_SIZE]));
        }
        self.pages.as_mut_bytes()[self.size..end].copy_from_slice(bytes);
        self.size = end;
    }

    /// Appends zeros up to the next page boundary.
    pub fn pad_to_page(&mut self) {
        self.append_bytes(&[0; PAGE_SIZE][..self.size.next_multiple_of(PAGE_SIZE) - self.size]);
    }

    /// Keeps the allocation.
    pub fn clear(&mut self) {
        self.size = 0;
    }
}

impl std::ops::Deref for PageBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.pages.as_bytes()[..self.size]
    }
}

impl std::ops::DerefMut for PageBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.pages.as_mut_bytes()[..self.size]
    }
}
