//! Moves a shard from its source group to its dedicated group.
//!
//! The source group freezes the shard and keeps its final state forever. Each operator's replica of
//! the dedicated group connects to the same operator's replica of the source group as a client. It
//! fetches that state with a certificate, and forwards the lookups of the earlier history.

mod dedicated_execution;
mod exports;
mod final_state;
mod source_link;

pub use dedicated_execution::DedicatedExecution;
pub(crate) use exports::Exports;
pub use final_state::{FinalState, FinalStateError};

use crate::ConnectionId;
use bytes::Bytes;
use qcx_engine::ShardEngine;
use qcx_protocol::ShardId;
use qcx_protocol::message::{CallId, NodeMessage};
use qcx_protocol::shard_move::SourceRequest;

/// For the execution stage of a source group.
#[derive(Debug)]
pub enum SourceInput {
    /// From a frontend, which has checked the operator's login.
    Call { connection: ConnectionId, call: CallId, shard: ShardId, request: SourceRequest },
    /// From this stage's job: an encoded `FinalState`.
    Encoded { connection: ConnectionId, shard: ShardId, bytes: Bytes },
}

/// For the execution stage of a dedicated group.
#[derive(Debug)]
pub enum DedicatedInput {
    /// From the driver's connection to the source node. It starts with a `Welcome`.
    Message(Box<NodeMessage>),
    Disconnected,
    /// From the link to the source node, through a frontend.
    Written(crate::Acknowledgement),
    /// From this stage's job.
    Loaded(Result<Box<LoadedState>, FinalStateError>),
    /// From this stage's job.
    Stored(std::io::Result<()>),
}

/// A verified `FinalState`.
pub struct LoadedState {
    engine: ShardEngine,
    /// `None` if it was read from the disk.
    unstored_bytes: Option<Vec<u8>>,
}

impl std::fmt::Debug for LoadedState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("LoadedState").field(&self.engine.sequence()).finish()
    }
}
