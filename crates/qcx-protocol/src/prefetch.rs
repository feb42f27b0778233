//! Cache prefetching.

/// Asks the processor to load every cache line of `value`, without waiting for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    const CACHE_LINE_BYTES: usize = 64;
    let (start, size) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value));
    for line in 0..size.div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
    if align_of_val(value) < size.min(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(size - 1));
    }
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
