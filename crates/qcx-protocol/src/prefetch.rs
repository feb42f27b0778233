//! Cache prefetching.

const CACHE_LINE_BYTES: usize = 64;
/// The processor's own prefetcher continues a longer sequential access.
const MAX_PREFIX_BYTES: usize = 512;
const QUEUE_CAPACITY: usize = 512;

/// Collects addresses, so that `flush` can prefetch them without other instructions in between.
///
/// A prefetch that misses the TLB cannot retire before its page walk ends, so it overlaps only with
/// the others in the reorder buffer. See journal/execution-memory-stalls.md.
pub struct PrefetchQueue {
    addresses: [*const i8; QUEUE_CAPACITY],
    len: usize,
}

impl Default for PrefetchQueue {
    #[inline]
    fn default() -> Self {
        Self { addresses: [std::ptr::null(); _], len: 0 }
    }
}

impl PrefetchQueue {
    /// Ignores the addresses beyond `QUEUE_CAPACITY`.
    #[inline(always)]
    fn push_lines(&mut self, addresses: impl ExactSizeIterator<Item = *const i8>) {
        let (mut start, count) = (self.len, addresses.len().min(QUEUE_CAPACITY));
        if start > QUEUE_CAPACITY - count {
            self.flush();
            start = 0;
        }
        self.len = start + count;
        for (entry, address) in self.addresses[start..][..count].iter_mut().zip(addresses) {
            *entry = address;
        }
    }

    /// `address` need not be valid.
    #[inline]
    pub fn push_line(&mut self, address: *const i8) {
        self.push_lines(std::iter::once(address));
    }

    /// Adds every cache line of `value`.
    #[inline]
    pub fn push_value<T: ?Sized>(&mut self, value: &T) {
        self.push_lines(iter_lines(value));
    }

    /// Adds the beginning of `values`.
    #[inline]
    pub fn push_prefix<T>(&mut self, values: &[T]) {
        self.push_value(&values[..values.len().min(MAX_PREFIX_BYTES / size_of::<T>())]);
    }

    /// Adds the memory of the next `count` elements that will be appended to `values`.
    #[inline]
    pub fn push_end<T>(&mut self, values: &[T], count: usize) {
        let end = values.as_ptr_range().end.cast::<i8>();
        let lines = 0..(count * size_of::<T>()).div_ceil(CACHE_LINE_BYTES);
        self.push_lines(lines.map(|line| end.wrapping_add(line * CACHE_LINE_BYTES)));
    }

    /// Prefetches the addresses and empties the queue.
    #[inline(never)]
    pub fn flush(&mut self) {
        self.addresses[..std::mem::take(&mut self.len)].iter().copied().for_each(prefetch_line);
    }
}

/// Asks the processor to load every cache line of `value`, without waiting for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    iter_lines(value).for_each(prefetch_line);
}

/// Yields at least one address in each cache line of `value`.
#[inline(always)]
fn iter_lines<T: ?Sized>(value: &T) -> impl ExactSizeIterator<Item = *const i8> {
    let (start, size) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value));
    let max_offset =
        if size == 0 { 0 } else { CACHE_LINE_BYTES.saturating_sub(align_of_val(value)) };
    let lines = 0..(max_offset + size).div_ceil(CACHE_LINE_BYTES);
    lines.map(move |line| start.wrapping_add((line * CACHE_LINE_BYTES).min(size - 1)))
}

/// `address` need not be valid.
#[inline]
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, clippy::not_unsafe_ptr_arg_deref)]
pub fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address has no visible effect.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch_line(_address: *const i8) {}
