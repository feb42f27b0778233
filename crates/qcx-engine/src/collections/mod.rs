//! Containers whose growth never takes time in proportion to a shard's size, and whose elements
//! can be prefetched.

mod chunked_vec;
mod number_set;
mod paged_vec;
mod slot_index;
mod sorted_map;
mod sum_tree;
#[cfg(test)]
mod tests;

pub(crate) use chunked_vec::ChunkedVec;
pub(crate) use number_set::NumberSet;
pub(crate) use paged_vec::PagedVec;
pub(crate) use qcx_protocol::prefetch::{PrefetchQueue, prefetch};
pub(crate) use slot_index::{Probe, SlotIndex};
pub(crate) use sorted_map::{Descent, SortedMap, SortedMaps};
pub(crate) use sum_tree::{SumTree, Summand};

/// A sequential cache line costs a small fraction of a cache miss.
const TABLE_BYTES_PER_LOOKUP: usize = 512;

/// Prefetches the page pointers in `table`, unless `lookup_count` lookups would use few of them.
fn prefetch_pointers<T>(table: &[T], lookup_count: usize, queue: &mut PrefetchQueue) {
    if size_of_val(table) <= TABLE_BYTES_PER_LOOKUP * lookup_count.max(1) {
        queue.push_value(table);
    }
}
