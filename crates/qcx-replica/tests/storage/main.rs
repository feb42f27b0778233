//! Tests of the history and checkpoint stages and of the audit, on chains that real engines execute.

mod archived_backfill;
mod audit;
mod chain;
mod checkpoints;
mod disaster_recovery;
mod driver;
mod follower;
mod history;
mod history_records;
mod large_batches;
mod recovered_history;
mod stream_copy;
