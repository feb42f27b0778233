//! What the execution stage exchanges with the other stages.

use crate::ConnectionId;
use crate::ordering::{CertifiedBlock, CommittedBlock};
use bytes::Bytes;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::merkle::MerkleTree;
use qcx_protocol::message::{CallId, Lookup};
use qcx_protocol::query::Read;
use qcx_protocol::{Height, OperatorId, PublicKey, ShardId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub const MAX_HEADERS_PER_MESSAGE: usize = 1_024;

#[derive(Debug)]
pub enum ExecutionInput {
    /// From ordering. A height that an installed checkpoint covers is ignored.
    Execute(CommittedBlock),
    /// From ordering: whether the replica is caught up once the preceding blocks have executed.
    /// Until then, it does not answer clients.
    SetReady(bool),
    Peer(OperatorId, ExecutionMessage),
    /// From a frontend, which has checked the login.
    Read {
        connection: ConnectionId,
        call: CallId,
        read: Read,
    },
    /// From a frontend, which has checked the login. Forwarded to history if authorized.
    Lookup {
        connection: ConnectionId,
        call: CallId,
        lookup: Lookup,
    },
    /// From checkpoints. Ignored unless it is above the executed height.
    Install(Box<ExecutionSnapshot>),
    /// From history, at start: the newest header that it stores. Blocks up to that height are
    /// replayed without being certified or appended again.
    Archived(Header),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ExecutionMessage {
    /// Up to `MAX_HEADERS_PER_MESSAGE` headers, each with the sender's signature or a quorum.
    Headers(Vec<SignedHeader>),
    /// Asks for `Headers` in this inclusive range, which the sender has executed.
    RequestHeaders { first_height: Height, last_height: Height },
}

/// The results of one block. Honest replicas compute equal values.
#[derive(Debug)]
pub struct ExecutedBatch {
    pub header: Header,
    /// The tree over `leaves`, whose root is `header.outcomes_root`.
    pub tree: MerkleTree,
    /// Encoded `Leaf` values, in shard order and then in execution order.
    pub leaves: Vec<Bytes>,
    /// Each key that receives an account leaf, with the index of that leaf, in leaf order.
    pub recipients: Vec<(PublicKey, u32)>,
    /// The shard and the index of each market leaf, in leaf order.
    pub market_leaves: Vec<(ShardId, u32)>,
    /// Number of events in the block's requests.
    pub event_count: u64,
}

/// A block with its results and a quorum of header signatures: the unit of history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertifiedBatch {
    pub certificate: SignedHeader,
    pub block: Arc<CertifiedBlock>,
    /// The encoded leaves under `outcomes_root`, in tree order.
    pub leaves: Vec<Bytes>,
}

/// All replicated state of the execution stage, as a copy-on-write view.
#[derive(Clone, Debug)]
pub struct ExecutionSnapshot {
    pub height: Height,
}
