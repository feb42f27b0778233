//! Containers whose growth never takes time in proportion to a shard's size, and whose elements
//! can be prefetched.

mod number_set;
mod paged_vec;
mod slot_index;
mod sorted_map;
#[cfg(test)]
mod tests;

pub(crate) use number_set::NumberSet;
pub(crate) use paged_vec::PagedVec;
pub(crate) use qcx_protocol::prefetch::{prefetch, prefetch_line};
pub(crate) use slot_index::SlotIndex;
pub(crate) use sorted_map::{Descent, SortedMap};
