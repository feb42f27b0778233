//! What a frontend receives.

use crate::execution::ExecutedBatch;
use crate::verification::Verdicts;
use crate::{ClockOffset, ConnectionId, SharedCommittees};
use qcx_engine::KeyChange;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::message::{ClientMessage, RefusalCause};
use qcx_protocol::shard_move::{GroupDefinition, ReadinessReport};
use qcx_protocol::topology::ServedTopology;
use qcx_protocol::{Digest, Genesis, GroupId, OperatorId, Timestamp};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// The identity of the node that a frontend belongs to.
#[derive(Clone, Debug)]
pub struct FrontendContext {
    pub genesis: Arc<Genesis>,
    pub cluster_id: Digest,
    pub operator: OperatorId,
    /// The groups of which the node hosts a replica.
    pub groups: Vec<GroupId>,
    /// Of those that are added groups, in ascending order.
    pub definitions: Vec<Arc<GroupDefinition>>,
    pub committees: SharedCommittees,
    pub peer_rules: super::PeerRules,
    /// Present if the node is a follower.
    pub follower: Option<crate::follower::FollowerId>,
}

#[derive(Debug)]
pub enum FrontendInput {
    Connected(ConnectionId),
    Disconnected(ConnectionId),
    /// The `now` of the `handle` call is when the frame's last byte was read.
    Message(ConnectionId, ClientMessage),
    Notice(GroupId, FrontendNotice),
    /// The node has read its topology file. No shard may move to one of the `retired_groups`.
    Topology {
        served: Arc<ServedTopology>,
        retired_groups: std::collections::BTreeSet<GroupId>,
    },
}

#[derive(Clone, Debug)]
pub enum FrontendNotice {
    /// From ordering, every few milliseconds while it changes.
    Load(OrderingLoad),
    /// From ordering, before the first block of a new epoch.
    CommitteeChanged,
    /// From ordering: the digest and `received_at` of admitted requests that get no verdict, because
    /// they were already ordered or the replica was not accepting any.
    Dropped(Arc<[(Digest, Timestamp)]>),
    /// From ordering: the dropped requests that the replica did not accept, with their senders.
    Refused(qcx_protocol::message::RefusalCause, Arc<[(ConnectionId, Digest)]>),
    /// From history.
    DiskFull(bool),
    /// From execution: this operator's replica of an added group has just reported that its group
    /// could run the shards that this group has for it.
    DestinationReady(Box<ReadinessReport>),
    /// From execution: like `Keys`, for an added group that mirrors its shards.
    MirroredKeys { changes: Arc<[KeyChange]>, is_complete: bool },
    /// From execution: the added group has started with those keys. Complete `Keys` imply that too.
    Started,
    /// From a frontend: an administrator is about to submit the added group's plan.
    MoveAnnounced,
    /// From execution: a batch to deliver, with this operator's signature on its header.
    Batch(Arc<ExecutedBatch>, OperatorSignature),
    /// From a follower's execution: a batch to deliver, with a quorum of signatures.
    CertifiedBatch(Arc<ExecutedBatch>, Arc<[OperatorSignature]>),
    /// From a follower's ordering stage: `OrderingStatus::is_following`.
    FollowerCurrent(bool),
    /// From execution for each block, and earlier from verification for invalid signatures.
    Verdicts(Arc<Verdicts>),
    /// From execution: changes of the group's account keys. If `is_complete`, they replace all
    /// earlier changes.
    Keys { changes: Arc<[KeyChange]>, is_complete: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OrderingLoad {
    /// False while the replica recovers or its queues are full. Ordering then refuses new requests.
    pub is_accepting: bool,
    /// Events that this replica holds and has not yet certified.
    pub backlog_event_count: u64,
    /// Those of them that this node's frontends have admitted. No peer can add to them.
    pub admitted_event_count: u64,
    /// Whether the backlog is only this replica's. It would have to fetch each request that it
    /// refuses, which takes as much memory and more time.
    pub is_only_replica_behind: bool,
    /// The events of the backlog that wait for a predecessor. They take memory, and delay no other request.
    pub delayed_event_count: u64,
    /// How much of ordering's limits in bytes is used. At 1,000 it accepts nothing.
    pub memory_use_per_mille: u16,
    /// The sustained round trip to the peers that a quorum needs.
    pub round_trip: Duration,
    /// How many times the limits on the backlog are halved, because the replica has just restarted.
    pub limit_halving_count: u32,
    /// The arrival-log clock minus the local clock.
    pub clock_offset: ClockOffset,
    /// Until this is set, `clock_offset` follows a wall clock that no peer has confirmed.
    pub is_clock_synchronized: bool,
    /// Committed consensus time. A request that expires before it can never execute.
    pub horizon: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontendStatus {
    /// Gauge.
    pub connection_count: u64,
    /// Gauge: logged-in keys, summed over connections.
    pub login_count: u64,
    pub admitted_request_count: u64,
    pub admitted_event_count: u64,
    /// Requests whose verification could not be deferred.
    pub verified_request_count: u64,
    /// Requests refused for any cause. The next three counters are parts of it.
    pub refused_request_count: u64,
    pub overloaded_request_count: u64,
    pub rate_limited_request_count: u64,
    pub invalid_signature_count: u64,
    pub delivered_leaf_count: u64,
    /// Connections closed for invalid signatures or excess logins.
    pub evicted_connection_count: u64,
}

impl FrontendStatus {
    pub(super) fn count_refusal(&mut self, cause: RefusalCause) {
        self.refused_request_count += 1;
        self.overloaded_request_count += u64::from(cause == RefusalCause::Overloaded);
        self.rate_limited_request_count += u64::from(cause == RefusalCause::RateLimited);
        self.invalid_signature_count += u64::from(cause == RefusalCause::InvalidSignature);
    }
}
