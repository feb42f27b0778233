//! One operator's replica of a shard group, as a pipeline of sans-IO stages.
//!
//! ```text
//!                   verification → peers' execution
//!                        ↑
//! client → frontend → ordering → execution → frontend → client
//!                        ↕           ↓    ↘
//!                   wal_writer    history  checkpoints
//! ```
//!
//! A stage has no socket, clock or thread of its own. The node runs the stages on its threads, and
//! the simulator runs the same stages in one event loop. See `stage` for the contract.

pub mod audit;
pub mod channel;
pub mod checkpoints;
mod clock_offset;
mod committees;
pub mod context;
pub mod disaster_recovery;
pub mod execution;
pub mod follower;
pub mod frontend;
pub mod history;
mod keyring;
pub mod ordering;
pub mod replica;
mod reply_window;
pub mod shard_move;
pub mod stage;
mod status_reporter;
mod transfer;
pub mod verification;
pub mod wal_writer;

pub use clock_offset::ClockOffset;
pub use committees::SharedCommittees;
pub use context::ReplicaContext;
pub use replica::{Replica, ReplicaConfig, ReplicaError};
pub use reply_window::Acknowledgement;
pub use stage::{
    ConnectionId, DeliverEarly, Effect, Job, JobKind, Outbox, PeerMessage, ReplicaInput, Stage,
};
