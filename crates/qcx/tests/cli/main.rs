//! Runs the `qcx` executable as users do, against real clusters.

mod administration;
mod approvals;
mod backup;
mod committee;
mod compatibility;
mod controls;
mod disaster_recovery;
mod evidence;
mod funds;
mod harness;
mod history;
mod lifecycle;
mod pair_names;
mod recovered_ids;
mod recovery_plans;
mod recovery_sequences;
mod release_fixtures;
mod repetitions;
mod reports;
mod setup;
mod shard_move;
mod storage;
mod streams;
mod topology;
mod trading;
mod workloads;
