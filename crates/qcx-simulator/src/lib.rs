//! Runs the real replica stages, frontends, storage and client cores of one group in a single
//! thread, on simulated time, network and disks. A run is a pure function of its seed.
//!
//! [`run_seed`] draws a whole scenario from a seed. Scripted tests drive a [`Simulation`] directly.

mod checker;
mod client;
pub mod command;
mod config;
mod connections;
mod control_workload;
mod disaster;
mod dispatch;
mod fault;
mod network;
mod node;
mod operations;
mod phases;
mod scenario;
mod scheduler;
mod sealed_workload;
mod shard_move;
mod simulation;
mod twins;
mod venue_workload;
mod workload;

pub use checker::{Check, Violation};
pub use client::{Submission, SubmissionRecord};
pub use config::{Adversary, SimulationConfig, StageWrapper};
pub use disaster::run_disaster_seed;
pub use fault::{DiskDamage, Fault};
pub use network::{LinkFailure, NetworkConditions, list_links_between};
pub use node::{NodeIndex, NodeStages, NodeStatus, StageKind};
pub use phases::LIVENESS_LIMIT;
pub use qcx_protocol::coverage::RarePath;
pub use scenario::{Scenario, Step, run_seed};
pub use sealed_workload::SealDefect;
pub use shard_move::define_added_groups;
pub use simulation::{GROUP, Simulation, Statistics};
pub use twins::run_twins_seed;
