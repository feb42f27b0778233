//! Stores certified batches, answers lookups, serves old blocks to peers and backfills gaps.

mod interface;

pub use interface::*;
