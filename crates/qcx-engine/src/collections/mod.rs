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
