//! Stores certified batches, answers lookups, serves old blocks to peers and backfills gaps.

mod backfill;
mod batch;
mod header_chain;
mod index_maintenance;
mod interface;
mod keys;
mod lookup;
mod lookup_queue;
mod peer_server;
pub(crate) mod read_ahead;
mod replay_reader;
mod results_cache;
mod stage;
mod store;

pub use batch::{BatchError, decode_batch, encode_batch, verify_batch};
pub use interface::*;
pub use stage::HistoryStage;
