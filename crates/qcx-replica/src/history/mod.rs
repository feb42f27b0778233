//! Stores certified batches, answers lookups, serves old blocks to peers and backfills gaps.

mod backfill;
mod batch;
mod follower_server;
mod header_chain;
mod index_maintenance;
mod interface;
mod keys;
mod leaf_copy;
mod lookup;
mod lookup_queue;
mod lookup_stage;
mod peer_server;
pub(crate) mod read_ahead;
mod record;
mod replay_reader;
mod scrub;
mod stage;
mod store;
mod stream_copy;
mod stream_server;

pub(crate) use batch::verify_partial_batch;
pub use batch::{BatchError, verify_batch};
pub use interface::*;
pub use keys::list_outcomes;
pub use lookup_queue::{MAX_LOOKUP_JOB_COUNT, SearchedLookups};
pub use lookup_stage::LookupStage;
pub use record::{decode_batch, encode_batch};
pub use stage::HistoryStage;
pub(crate) use store::StoredHistory;
pub use stream_copy::VerifiedResponse;
pub(crate) use stream_server::WINDOW_RESPONSE_COUNT;
