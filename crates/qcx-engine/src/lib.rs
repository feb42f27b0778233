//! The state machine of one shard: order books, escrow, keys, deduplication and the state root.
//! It is deterministic and has no I/O. `docs/matching.md` specifies its results.
//!
//! For each committed block, a replica calls, in this order:
//! 1. [`execute_requests`] with the released requests,
//! 2. [`ShardEngine::finish_batch`] for each shard, which appends its leaves to a [`LeafBuffer`],
//! 3. [`StateChanges::collect_changes`] for each shard,
//! 4. [`StateChanges::update_trees`] once for all shards, which can overlap with the next block.
//!
//! Between blocks it may answer queries and call [`ShardEngine::create_snapshot`].

mod account;
mod approvals;
mod book;
mod collections;
mod controls;
mod engine;
mod grants;
mod ledger;
mod management_quota;
mod market;
mod matching;
mod metering;
mod number_zones;
mod output;
mod parallel;
mod protection;
mod settlement;
mod snapshot;
mod state;
mod state_root;
mod stops;
mod streams;
mod tags;
mod venue;
mod waiting;

pub use engine::{
    EVENTS_PER_WINDOW, HistoryExtent, ShardEngine, execute_requests, prefetch_engines,
    prefetch_requests, split_into_windows,
};
pub use management_quota::MAX_MANAGEMENT_COST;
pub use metering::{AccountWork, BatchWork, EVENT_WORK, WorkProgress, WorkUnits};
pub use output::{
    BatchOutput, EncodedLeaf, KeyChange, LeafBuffer, LeafKind, OutcomeLocation, Recipients,
};
pub use parallel::run_pair;
pub use snapshot::{ShardSnapshot, SnapshotError};
pub use state_root::{StateChanges, StateTree};
pub use venue::Venue;
pub use waiting::WAIT_TIMEOUT;
