//! What the execution stage exchanges with the other stages.

use super::{ExecutionSnapshot, JobResult};
use crate::ConnectionId;
use crate::frontend::KeyChange;
use crate::ordering::{CertifiedBlock, CommittedBlock};
use crate::shard_move::{DestinationInput, SourceInput};
use crate::verification::{JobNotice, Verdicts};
use bytes::Bytes;
use qcx_engine::{AccountWork, OutcomeLocation};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::merkle::MerkleTree;
use qcx_protocol::message::{CallId, Lookup};
use qcx_protocol::query::Read;
use qcx_protocol::{AccountId, Digest, Height, OPERATOR_COUNT, OperatorId, PublicKey, ShardId};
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
    /// From a frontend: a connection that sent reads or lookups has closed.
    Disconnected(ConnectionId),
    /// From this stage, through a frontend.
    Written(crate::Acknowledgement),
    /// From checkpoints. Ignored unless it is above the executed height.
    Install(Box<ExecutionSnapshot>),
    /// From history, at start: the newest header that it stores. Blocks up to that height are
    /// replayed without being certified or appended again.
    Stored(Header),
    /// From history, before it hands blocks to ordering for replay: their heights, each with the
    /// indexes of the block's invalid requests.
    StoredVerdicts(Vec<(Height, Vec<u32>)>),
    /// In a follower, before each `Execute`: the block's header with its certificate, and the indexes
    /// of its invalid requests.
    Certified(Box<(SignedHeader, Vec<u32>)>),
    /// From ordering.
    JobQueued(JobNotice),
    /// From a frontend or the verification stage.
    Verdicts(Verdicts),
    /// From this stage's job. The valid ones are attested to the peers.
    LateVerdicts(Verdicts),
    JobResult(JobResult),
    Source(SourceInput),
    Destination(DestinationInput),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ExecutionMessage {
    /// Up to `MAX_HEADERS_PER_MESSAGE` headers, each with the sender's signature or a quorum.
    Headers(Vec<SignedHeader>),
    /// Asks for `Headers` in this inclusive range, which the sender has executed.
    RequestHeaders { first_height: Height, last_height: Height },
    /// Digests of requests whose signatures the sender knows to be valid.
    Attestations(Vec<Digest>),
}

/// The results of one block. Honest replicas compute equal values.
#[derive(Debug)]
pub struct ExecutedBatch {
    pub header: Header,
    /// The tree over `leaves`, whose root is `header.outcomes_root`.
    pub tree: MerkleTree,
    /// Encoded `Leaf` values and salt leaves, in shard order. Those of one feed are in feed order.
    pub leaves: Vec<Bytes>,
    /// Each key that receives an account leaf, with the index of that leaf, in leaf order.
    pub recipients: Vec<(PublicKey, u32)>,
    /// The shard and the index of each market leaf, in leaf order.
    pub market_leaves: Vec<(ShardId, u32)>,
    /// In leaf order.
    pub outcomes: Vec<OutcomeLocation>,
    pub key_changes: Vec<KeyChange>,
    /// The accounts that sent expensive events, once for each shard.
    pub account_work: Vec<(AccountId, AccountWork)>,
    /// The shards that are noticeably behind the latest queued block, in consensus time.
    pub shard_delays: Vec<(ShardId, std::time::Duration)>,
    /// The accounts and keys whose sealed requests have been queued for those shards since an earlier list.
    pub delayed_senders: Vec<((AccountId, PublicKey), ShardId)>,
    /// Number of events in the block's requests.
    pub event_count: u64,
}

/// A block with its results and a quorum of header signatures: the unit of history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertifiedBatch {
    pub certificate: SignedHeader,
    pub block: Arc<CertifiedBlock>,
    /// The encoded leaves under `outcomes_root`, in tree order. `skip_salts` selects the `Leaf` values.
    pub leaves: Vec<Bytes>,
    /// The indexes of the block's requests with invalid signatures, in ascending order.
    pub invalid_indexes: Vec<u32>,
    /// Present if the batch comes from execution, so that history hashes and decodes no leaf.
    #[serde(skip)]
    pub derived: Option<DerivedFromLeaves>,
}

#[derive(Clone, Debug)]
pub struct DerivedFromLeaves {
    pub tree: MerkleTree,
    pub outcomes: Vec<OutcomeLocation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExecutionConfig {
    /// A block uses one thread for this many events, because a wake-up has a fixed cost.
    pub min_events_per_thread: usize,
    pub max_waiting_reads: usize,
    pub max_waiting_reads_per_connection: usize,
    /// Per signature. It sizes the verification jobs and the wait for attestations. A node sets it for
    /// its processor, and a simulation does not depend on its host's.
    #[serde(skip)]
    pub verification_time: std::time::Duration,
    /// The shortest interval between two broadcasts of signatures, and between two verifications of
    /// the peers' signatures. Only history waits for certificates, so both are batched across blocks.
    /// A node lengthens it with its number of groups, whose blocks are further apart.
    #[serde(skip)]
    pub certification_interval: std::time::Duration,
    /// Whether the replica is a follower that will take a seat.
    #[serde(skip)]
    pub is_successor: bool,
    /// The highest retention height that another group can pass on. Its approval names no chain, so
    /// it must not release batches at heights that a disaster recovery has used again.
    #[serde(skip)]
    pub max_relayed_retention_height: Height,
}

impl Default for ExecutionConfig {
    fn default() -> Self {
        Self {
            min_events_per_thread: 96,
            max_waiting_reads: 65_536,
            max_waiting_reads_per_connection: 4_096,
            verification_time: qcx_protocol::signature::MIN_VERIFICATION_TIME,
            certification_interval: std::time::Duration::from_millis(8),
            is_successor: false,
            max_relayed_retention_height: Height::MAX,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutionStatus {
    /// Whether the replica has caught up and answers clients.
    pub is_ready: bool,
    /// Alarm: two other operators signed a header that differs from this replica's.
    pub has_diverged: bool,
    /// Whether an added group's replica has not stored the states from which its history starts.
    #[serde(default)]
    pub is_final_state_missing: bool,
    pub executed_height: Height,
    pub certified_height: Height,
    /// The group's state root at `executed_height`.
    pub state_root: Option<Digest>,
    pub executed_event_count: u64,
    /// Requests that two peers attested, or covered with a signed header.
    pub attested_request_count: u64,
    /// Requests that execution had to verify, because they had no verdict at commit.
    pub late_verification_count: u64,
    pub answered_read_count: u64,
    /// Gauge.
    pub waiting_read_count: u64,
    /// Gauge: peers' signatures for heights that have not executed.
    pub early_header_count: u64,
    /// Invalid header signatures, by the operator that sent them.
    pub invalid_signature_counts: [u64; OPERATOR_COUNT],
    /// Headers that differ from this replica's, by the operator that sent them.
    pub conflicting_header_counts: [u64; OPERATOR_COUNT],
}
