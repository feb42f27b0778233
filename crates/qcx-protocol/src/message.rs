//! Frames between a client and a node. A frame is a 4-byte little-endian length and one encoded
//! message, inside TLS 1.3. Variants are encoded by position: only append. A client ignores a
//! message of a kind that it does not know.

use crate::capability::Capability;
use crate::committee::CertifiedCommitteeChange;
use crate::event::Authorizer;
use crate::header::{Header, SignedHeader};
use crate::merkle::MerkleProof;
use crate::open_enum::impl_open_unit_enum;
use crate::query::{Read, ReadAnswer};
use crate::rules::{RulesNumber, RulesVersion};
use crate::sealing::Subkey;
use crate::shard_move::{SourceBlock, SourceReport, SourceRequest};
use crate::signature::{SignatureDomain, Statement};
use crate::topology::ServedTopology;
use crate::*;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The latest client protocol of this release. Version 1 is that of releases up to 0.3.0.
pub const PROTOCOL_VERSION: u32 = 2;
pub const MAX_CLIENT_FRAME_BYTES: usize = 64 * 1024;
pub const MAX_NODE_FRAME_BYTES: usize = 64 * 1024 * 1024;
/// A `LookupReply` ends with the batch that reaches either limit. Clients ignore any further ones.
pub const MAX_LOOKUP_REPLY_BATCHES: usize = 256;
pub const MAX_LOOKUP_REPLY_LEAF_BYTES: usize = 1 << 20;
/// Nodes ignore further ranges of a `Lookup::Feeds`.
pub const MAX_FEED_RANGES: usize = 512;

const FOLLOWER_LOGIN_DOMAIN: hash::HashDomain = hash::HashDomain::new("qcx/1/follower-login");

/// Chosen by the client and echoed in the reply.
pub type CallId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientMessage {
    Submit(SignedRequest),
    /// Proves possession of `key`. The connection then receives the results of the requests that
    /// `key` signs, and the feed of every account that `key` may read.
    Login {
        key: PublicKey,
        signature: Signature,
    },
    Ping {
        call: CallId,
    },
    Read {
        call: CallId,
        read: Read,
    },
    Lookup {
        call: CallId,
        lookup: Lookup,
    },
    /// Starts or stops the delivery of the shard's `Leaf::Market` values.
    SubscribeMarket {
        shard: ShardId,
        is_enabled: bool,
    },
    /// Selects the message that delivers the connection's leaves of each later batch.
    SetDelivery(DeliveryMode),
    /// Needs a login of the signing key of the node's own operator.
    CallSource {
        call: CallId,
        group: GroupId,
        request: SourceRequest,
    },
    /// States the client's latest protocol. The node answers with `NodeMessage::Versions`.
    Hello {
        protocol_version: u32,
    },
    /// A node answers with `NodeMessage::Subkeys` if `key` is logged in and its committee seals.
    GetSubkeys {
        key: PublicKey,
    },
    /// Like `Login`, with one signature for a connection to each operator. It needs protocol 2.
    SharedLogin {
        key: PublicKey,
        statement: Box<SharedLoginStatement>,
        signature: Signature,
    },
    /// The node answers with `NodeMessage::Readiness`.
    RequestReadiness,
    /// From a connection with an administrator's login: the plan of this added group follows.
    AnnounceMove(GroupId),
    /// A second version of a request, for the added group to which its shards are about to move.
    SubmitCopy {
        group: GroupId,
        request: SignedRequest,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DeliveryMode {
    /// `NodeMessage::Batch`.
    #[default]
    Paths,
    /// `NodeMessage::CompactBatch`.
    Compact,
    /// `NodeMessage::BatchSignature`, except shortly after a login or subscription.
    Signatures,
}

/// Binds a login to one connection to one operator, so that no operator can replay it to another.
#[derive(Serialize)]
pub struct LoginStatement {
    pub operator: OperatorId,
    pub challenge: Digest,
}

impl LoginStatement {
    /// Binds a login to one connection to the follower with `tls_key`. The follower cannot choose a
    /// `challenge` that gives the statement of another node's connection.
    pub fn for_follower(tls_key: &PublicKey, challenge: Digest) -> Self {
        let challenge = FOLLOWER_LOGIN_DOMAIN.hash_value(&(tls_key, challenge));
        Self { operator: OperatorId::ALL[0], challenge }
    }
}

impl Statement for LoginStatement {
    const DOMAIN: SignatureDomain = SignatureDomain::Login;
}

/// An operator chooses only its own challenge, so it cannot replay this to another one either.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedLoginStatement {
    /// Indexed by operator. `Digest::ZERO` stands for no connection.
    pub challenges: [Digest; OPERATOR_COUNT],
}

/// Its encoding is longer than that of any `LoginStatement`.
impl Statement for SharedLoginStatement {
    const DOMAIN: SignatureDomain = SignatureDomain::Login;
}

/// A search of certified history. `key` must be logged in and authorized for `account`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lookup {
    /// The update that holds the outcome of one event.
    Outcome {
        shard: ShardId,
        account: AccountId,
        key: PublicKey,
        authorizer: Authorizer,
        number: OrderNumber,
    },
    /// Consecutive account updates from `first_index`, as many as fit in one reply.
    AccountFeed { shard: ShardId, account: AccountId, key: PublicKey, first_index: u64 },
    /// Consecutive market updates from `first_index`, as many as fit in one reply.
    MarketFeed { shard: ShardId, first_index: u64 },
    /// A prefix of each range, in one pass over the batches of the first range's group. A range of
    /// another group, or one that its key may not read, is ignored.
    Feeds(Vec<FeedRange>),
}

impl Lookup {
    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        let (shard, ranges) = match self {
            Self::Outcome { shard, .. }
            | Self::AccountFeed { shard, .. }
            | Self::MarketFeed { shard, .. } => (Some(*shard), &[][..]),
            Self::Feeds(ranges) => (None, &ranges[..]),
        };
        shard.into_iter().chain(ranges.iter().map(|range| range.shard))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedRange {
    pub shard: ShardId,
    /// `None` selects the market feed.
    pub reader: Option<FeedReader>,
    pub first_index: u64,
    pub last_index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedReader {
    pub account: AccountId,
    pub key: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeMessage {
    /// The first frame of every connection.
    Welcome {
        /// The earliest protocol that the node serves.
        protocol_version: u32,
        cluster_id: Digest,
        challenge: Digest,
        time: Timestamp,
        committee_changes: Vec<CertifiedCommitteeChange>,
    },
    /// The connection's leaves of a batch that was just executed, with this operator's signature.
    Batch(ProvenLeaves),
    /// This node did not admit the request. Another node may have, so this is not an outcome.
    Refused {
        request: Digest,
        cause: RefusalCause,
    },
    /// `time` is the node's arrival-log clock, from which clients derive `expires_at`.
    Pong {
        call: CallId,
        time: Timestamp,
    },
    ReadReply {
        call: CallId,
        answer: Box<ReadAnswer>,
        signature: Signature,
    },
    /// Each header has a quorum of signatures. An empty list means that this replica's history is
    /// complete and holds no match.
    LookupReply {
        call: CallId,
        batches: Vec<ProvenLeaves>,
    },
    CallRefused {
        call: CallId,
        cause: RefusalCause,
    },
    /// The last frame before the node closes the connection.
    Error {
        description: String,
    },
    /// The node has learned of a change since `Welcome`. Lists all changes from genesis.
    CommitteeChanged(Vec<CertifiedCommitteeChange>),
    /// Like `Batch`. `leaves` is an encoded `MultiProof`.
    CompactBatch {
        header: Header,
        signature: Signature,
        leaves: Bytes,
    },
    /// This operator's signature on a header under which the connection has `leaf_count` leaves.
    /// The counts of several messages for one header add up.
    BatchSignature {
        group: GroupId,
        header_digest: Digest,
        signature: Signature,
        leaf_count: u32,
    },
    /// Stands for the `GroupStarted` of the shard's dedicated group.
    ShardMoved {
        shard: ShardId,
    },
    /// Answers `SourceRequest::Snapshot` and `SourceRequest::FinalProof`.
    FinalStateChunk {
        call: CallId,
        chunk: Bytes,
        is_last: bool,
    },
    /// Answers `ClientMessage::Hello`.
    Versions(NodeVersions),
    /// The subkeys of `key` in the node's latest epoch, in the order of its operator's `peers`.
    Subkeys {
        key: PublicKey,
        epoch: Epoch,
        subkeys: Box<[Subkey; OPERATOR_COUNT - 1]>,
    },
    /// From a node of this added group: its shards' moves are final, and the node has their states.
    GroupStarted(GroupId),
    /// Follows the `Welcome`, and each change, unless its version is 0.
    Topology(ServedTopology),
    /// The added groups that this operator could start now with shards of this node.
    Readiness(Vec<SourceReport>),
    /// Answers `SourceRequest::StreamBlocks`.
    SourceBlock {
        call: CallId,
        block: Box<SourceBlock>,
    },
    /// From a node of this added group: it admits copies for `MOVE_NOTICE_DURATION`.
    MoveAnnounced(GroupId),
}

/// What a node's release supports. The node does not sign it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVersions {
    pub latest_protocol_version: u32,
    pub latest_rules_version: RulesNumber,
}

impl NodeVersions {
    pub const OWN: Self = Self {
        latest_protocol_version: PROTOCOL_VERSION,
        latest_rules_version: RulesNumber(RulesVersion::LATEST.to_number()),
    };
}

/// Returns the earliest client protocol that can read the results of `rules`.
pub fn get_min_protocol_version(rules: RulesVersion) -> u32 {
    if rules.has_capability(Capability::ExecutionTime) { 2 } else { 1 }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvenLeaves {
    pub header: SignedHeader,
    pub leaves: Vec<ProvenLeaf>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvenLeaf {
    /// An encoded `Leaf`.
    pub bytes: Bytes,
    pub proof: MerkleProof,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum RefusalCause {
    #[error("the signature is invalid")]
    InvalidSignature,
    #[error("this node does not host the shard")]
    UnknownShard,
    #[error("expires_at is in the past")]
    Expired,
    #[error("expires_at or min_time is more than 10 s ahead")]
    TooFarAhead,
    #[error("the rate limit is exceeded")]
    RateLimited,
    #[error("the replica is overloaded")]
    Overloaded,
    #[error("the replica is catching up, or its history has a gap")]
    Unavailable,
    #[error("the replica's disk is nearly full")]
    DiskFull,
    #[error("the key is not logged in, or not authorized for the account")]
    Unauthorized,
    #[error("the request is sealed for an epoch that this node does not accept")]
    InvalidSeal,
    #[error("the retained history has no match, and the older history is pruned")]
    Pruned,
    #[error("refusal cause {0} of a later release")]
    #[serde(skip)]
    Unrecognized(u32),
}

impl_open_unit_enum!(RefusalCause);
