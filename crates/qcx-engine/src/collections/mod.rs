//! Containers whose cloning and growth never take time in proportion to a shard's size.

mod number_set;
mod paged_vec;
mod partitioned_map;

pub(crate) use number_set::NumberSet;
pub(crate) use paged_vec::PagedVec;
pub(crate) use partitioned_map::PartitionedMap;
