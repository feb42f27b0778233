//! Moves shards from their source groups to an added group.
//!
//! A source group freezes a shard and keeps its final state forever. Each operator's replica of the
//! added group connects as a client to the same operator's replica of each source group. It mirrors
//! the shards until their final states are certified, and forwards the lookups of the earlier history.

mod confirmation;
mod destination;
mod download;
mod exports;
mod final_state;
mod mirror;
mod source_link;
mod transfer;

pub(crate) use confirmation::UNCONFIRMED_MARKER;
pub use destination::DestinationExecution;
pub use download::FinalStateMessage;
pub(crate) use exports::Exports;
pub use final_state::{FinalState, FinalStateError, restore_stored_engines};

use crate::execution::ExecutionInput;
use crate::follower::FollowerId;
use crate::{ConnectionId, ReplicaInput};
use bytes::Bytes;
use qcx_engine::{HistoryExtent, ShardEngine, StateTree};
use qcx_protocol::message::{CallId, NodeMessage};
use qcx_protocol::shard_move::SourceRequest;
use qcx_protocol::{Digest, GroupId, OperatorId, ShardId};

/// For the execution stage of a source group.
#[derive(Debug)]
pub enum SourceInput {
    /// From a frontend, which has checked the operator's login.
    Call { connection: ConnectionId, call: CallId, request: SourceRequest },
    /// From an added group of the same follower, in place of `SourceRequest::PruneHistory`.
    Approved(Vec<qcx_protocol::event::HistoryPrefix>),
    /// From this stage's job: the reply to a `SourceRequest::Snapshot`.
    Encoded { connection: ConnectionId, call: CallId, shard: ShardId, bytes: Bytes },
}

/// For the execution stage of an added group. A `GroupId` names the source group of a link.
#[derive(Debug)]
pub enum DestinationInput {
    /// From the driver's connection to the source node. It starts with a `Welcome`.
    Message(GroupId, Box<NodeMessage>),
    Disconnected(GroupId),
    /// From the link to the source node, through a frontend.
    Written(GroupId, crate::Acknowledgement),
    /// From this stage's job, with the digest of the snapshots.
    Read(Result<(Vec<LoadedShard>, Digest), FinalStateError>),
    /// From a job of the mirror whose `SourceRequest::StreamBlocks` had this call.
    Mirrored(GroupId, CallId, Result<mirror::MirrorProgress, FinalStateError>),
    /// From the driver, four times a second while the group has a quorum and awaits its shards.
    Awaiting(GroupId),
    /// From this stage's job, with the digest of the snapshots.
    Stored(std::io::Result<Digest>),
    DigestRequested(FollowerId),
    /// From a follower's source.
    SourceDigest(OperatorId, Digest),
    Peer(OperatorId, FinalStateMessage),
    /// From this stage's job, for a peer.
    Reply(OperatorId, std::io::Result<FinalStateMessage>),
    /// From this stage's job: the result of storing a peer's file, or why that file is invalid.
    Downloaded(Result<std::io::Result<()>, FinalStateError>),
}

impl From<DestinationInput> for ReplicaInput {
    fn from(input: DestinationInput) -> Self {
        Self::Execution(ExecutionInput::Destination(input))
    }
}

/// A verified `FinalState`.
pub struct LoadedShard {
    engine: ShardEngine,
    tree: StateTree,
    extent: HistoryExtent,
}

impl std::fmt::Debug for LoadedShard {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "LoadedShard({}, {})", self.engine.shard(), self.engine.sequence())
    }
}
