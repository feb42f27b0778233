//! The inputs and outputs of `ClientCore`.

use super::certificate::{Certificate, CertifiedUpdate};
use qcx_protocol::event::{Authorizer, Event};
use qcx_protocol::market_data::MarketUpdate;
use qcx_protocol::message::{ClientMessage, RefusalCause};
use qcx_protocol::outcome::{Outcome, Record, SkipCause};
use qcx_protocol::query::ReadAnswer;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::*;
use serde::Serialize;
use std::num::NonZeroU8;
use std::sync::Arc;

/// An index into `Topology::nodes`. A core has one connection per node.
pub type NodeIndex = usize;

/// A key that was passed to `ClientCore::add_key`. Valid only for that core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyId(pub(super) u32);

/// Numbers a core's accepted submissions from 0, without gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubmissionId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OperatorSet(u8);

impl OperatorSet {
    pub const EMPTY: Self = Self(0);
    pub const ALL: Self = Self((1 << OPERATOR_COUNT) - 1);

    pub fn contains(self, operator: OperatorId) -> bool {
        self.0 & (1 << operator.index()) != 0
    }

    pub fn insert(&mut self, operator: OperatorId) {
        self.0 |= 1 << operator.index();
    }

    pub(super) fn remove(&mut self, operator: OperatorId) {
        self.0 &= !(1 << operator.index());
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = OperatorId> {
        OperatorId::ALL.into_iter().filter(move |&operator| self.contains(operator))
    }
}

impl FromIterator<OperatorId> for OperatorSet {
    fn from_iter<I: IntoIterator<Item = OperatorId>>(operators: I) -> Self {
        Self(operators.into_iter().fold(0, |bits, operator| bits | 1 << operator.index()))
    }
}

/// An account in one shard, and the key that acts for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub shard: ShardId,
    pub account: AccountId,
    pub key: KeyId,
}

/// The scope in which an event number is unique and `after` is resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct NumberSpace {
    pub shard: ShardId,
    pub account: AccountId,
    pub authorizer: Authorizer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EventId {
    pub space: NumberSpace,
    pub number: OrderNumber,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubmitOptions {
    /// Local time by which retries stop and the request expires. `None` retries without limit.
    pub deadline: Option<Timestamp>,
    /// Chained events of one account, shard and authorizer execute in submission order.
    pub is_chained: bool,
    /// The caller guarantees that nobody has submitted this number before. Its successors then need
    /// no stream, and before rules version 5 they need not wait for its result.
    pub is_number_new: bool,
    /// Lets a chained `Action::Cancel` execute before earlier events while the nodes refuse them,
    /// unless one of them creates or changes its target. Later events still follow it.
    pub can_overtake: bool,
    /// The operators that receive the request. Results come from all four.
    pub recipients: OperatorSet,
}

impl Default for SubmitOptions {
    fn default() -> Self {
        Self {
            deadline: None,
            is_chained: true,
            is_number_new: false,
            can_overtake: false,
            recipients: OperatorSet::ALL,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FeedId {
    Account(ShardId, AccountId),
    Market(ShardId),
}

impl FeedId {
    pub fn shard(self) -> ShardId {
        let (Self::Account(shard, _) | Self::Market(shard)) = self;
        shard
    }
}

/// The first update of a subscription. Feed indexes start at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedStart {
    /// This index. History is searched at once.
    Resume(u64),
    /// This index, which the caller knows not to exist yet. This saves the search.
    /// With index 1, the account need not be registered yet.
    Upcoming(u64),
    /// The first update that arrives.
    Live,
}

/// What the driver must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientOutput {
    Send(NodeIndex, ClientMessage),
    /// Close the connection and open a new one.
    Reconnect(NodeIndex),
}

#[derive(Clone, Debug)]
pub enum ClientEvent {
    /// The one and only result of a submission.
    Completed(SubmissionId, Result<Execution, SubmissionFailure>),
    /// One operator did not admit a request. This is not an outcome; the core retries.
    Refused { submissions: Vec<SubmissionId>, operator: OperatorId, cause: RefusalCause },
    /// The one and only result of a read: an answer that two operators signed.
    ReadCompleted(ReadId, Result<Box<ReadAnswer>, ReadTimeout>),
    /// The next update of a subscribed account feed.
    AccountUpdate(Arc<CertifiedUpdate>),
    /// The next update of a subscribed market feed.
    MarketUpdate(Arc<MarketUpdate>, Arc<Certificate>),
    /// Three operators deny that the key may read the feed. The subscription has ended.
    FeedUnauthorized(FeedId),
    /// No node has the update at this index any more. The subscription has ended.
    FeedPruned(FeedId, u64),
    /// The feed's next update, with this index, needs a later release. The subscription has ended.
    UnsupportedUpdate(FeedId, u64),
    /// `ClientCore::committee` has a new epoch, and one seat has a new TLS key.
    CommitteeChanged(Epoch),
    /// The first fault on a connection. The core continues with the other nodes.
    NodeFault(NodeIndex, NodeFault),
}

/// The certified outcome of an event number.
#[derive(Clone, Debug)]
pub struct Execution {
    pub(super) update: Arc<CertifiedUpdate>,
    pub(super) record_index: usize,
    /// `true` if the number is proven to have executed for another submission. `false` means not
    /// known: equal events under one number are one order, and its record names no request.
    pub is_resubmission: bool,
    /// Local time at which the event was last signed and sent. `None` for an outcome from history.
    pub sent_at: Option<Timestamp>,
    /// Like `sent_at`, but before any retry.
    pub first_sent_at: Option<Timestamp>,
}

impl Execution {
    fn get_fields(&self) -> (Sequence, &Event, &Outcome) {
        match &self.update.update.records[self.record_index] {
            Record::Executed { sequence, event, outcome } => (*sequence, event, outcome),
            _ => unreachable!("record_index refers to a Record::Executed"),
        }
    }

    pub fn sequence(&self) -> Sequence {
        self.get_fields().0
    }

    /// The event that executed, without its tag. For a resubmission, this is the original event.
    pub fn event(&self) -> &Event {
        self.get_fields().1
    }

    pub fn outcome(&self) -> &Outcome {
        self.get_fields().2
    }

    /// See `find_bot`.
    pub(crate) fn find_bot(&self) -> Option<Option<NonZeroU8>> {
        find_bot(&self.update.update.records[..self.record_index])
    }

    /// Returns the feed index before `certified`, if that update can hold records of this event.
    /// The records of one event are in consecutive leaves of one batch.
    pub(crate) fn find_previous_update(&self, certified: &CertifiedUpdate) -> Option<u64> {
        let has_previous_leaf = certified.header().height == self.update.header().height
            && certified.proof.leaf_index > 0;
        certified
            .update
            .feed_index
            .filter(|&index| has_previous_leaf && index > 1)
            .map(|index| index - 1)
    }

    /// Whether this update shows other content or another bot than `submitted` has.
    pub(super) fn differs_from(&self, submitted: &Event) -> bool {
        let bot = submitted.get_bot();
        !submitted.executes_as(self.event())
            || self.find_bot().is_some_and(|executed_bot| executed_bot != bot)
    }

    /// The consensus time at which the event executed and its trades matched.
    pub fn time(&self) -> Timestamp {
        self.update.time()
    }

    /// The event's trades.
    pub fn iter_fills(&self) -> impl Iterator<Item = (trade::TradeId, outcome::Fill)> {
        self.outcome().iter_fills(self.update.update.shard, self.sequence())
    }

    /// Why the shard cancelled the order's remainder, unless the order's own terms explain that.
    pub fn get_remainder_cause(&self) -> Option<outcome::RemovalCause> {
        self.update.update.records.get(self.record_index + 1)?.get_remainder_cause()
    }

    /// The update that holds the outcome.
    pub fn update(&self) -> &Arc<CertifiedUpdate> {
        &self.update
    }

    /// The index of the outcome in the update's records.
    pub fn record_index(&self) -> usize {
        self.record_index
    }

    pub fn to_receipt(&self) -> Receipt {
        self.update.to_receipt()
    }
}

/// Finds the bot of the event whose outcome follows `records`. Its record precedes the removals that
/// the event causes. The outer `None` means that the search must continue in the previous update.
pub(crate) fn find_bot(records: &[Record]) -> Option<Option<NonZeroU8>> {
    records.iter().rev().find_map(|record| match *record {
        Record::Bot { bot, .. } => Some(NonZeroU8::new(bot)),
        Record::Executed { .. } => Some(None),
        _ => None,
    })
}

/// Why a submission has no outcome. Resubmitting the same number is always safe.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmissionFailure {
    #[error(
        "the outcome is unknown: no receipt arrived before the deadline{}; \
         resubmit the same number to obtain it",
        describe_refusal(.last_refusal)
    )]
    Unknown { last_refusal: Option<RefusalCause> },
    /// `answer` shows the number unused after the last request that carried it expired.
    #[error("the request expired and will never execute{}", describe_refusal(.last_refusal))]
    Expired { answer: Box<ReadAnswer>, last_refusal: Option<RefusalCause> },
    #[error(
        "the event was not sent before the deadline: fewer than 3 of the shard's nodes were \
         reachable, or earlier requests were still in flight"
    )]
    NotSent,
    #[error(
        "the key or the approvals do not authorize this event for the account in this shard, or an approval has expired"
    )]
    Unauthorized,
    #[error("the number is below the account's deduplication floor and never executed")]
    BelowFloor,
    /// The number is used or below the floor, so this event has not executed now and never will.
    #[error("the number is too old to execute again, and the history with its outcome is pruned")]
    Pruned,
    #[error(
        "the outcome is unknown: the key is not authorized for the account, so it may not read it"
    )]
    OutcomeInaccessible,
    /// The shard skipped the event because of its envelope, or because it does not support it.
    #[error(transparent)]
    TagRefused(SkipCause),
    /// Whoever holds the approvals can submit them again until `expires_at`.
    #[error(
        "the approvals do not authorize this event now, but it can still execute until they \
         expire, if approvals are added or the authority changes; use no other number for it"
    )]
    InsufficientApprovals { expires_at: Timestamp },
    /// The success of an `Action::NoOperation`. After any other result, only the feed shows whether
    /// its tag was recorded.
    #[error("the tag was recorded at feed index {feed_index}, and has no event to execute")]
    TagRecorded { feed_index: u64 },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, thiserror::Error)]
#[error("{}", self.describe_cause())]
pub struct ReadTimeout {
    pub last_refusal: Option<RefusalCause>,
    /// Whether at least two of the shard's nodes have an earlier release than the client.
    pub has_outdated_nodes: bool,
}

impl ReadTimeout {
    fn describe_cause(&self) -> String {
        if self.has_outdated_nodes {
            return "the shard's nodes have an earlier release than this client; upgrade the nodes first".to_owned();
        }
        let refusal = describe_refusal(&self.last_refusal);
        format!("no two replicas gave the same answer before the deadline{refusal}")
    }
}

fn describe_refusal(cause: &Option<RefusalCause>) -> String {
    cause.map(|cause| format!(" (last refusal: {cause})")).unwrap_or_default()
}

/// A call that the core rejects without sending anything.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputError {
    #[error("shard {0} is not in the genesis file")]
    UnknownShard(ShardId),
    #[error("the topology lists {node_count} operators for group {group}; 3 are required")]
    TooFewNodes { group: GroupId, node_count: usize },
    #[error("the topology is invalid: {0}")]
    Topology(#[from] topology::TopologyError),
    #[error("the key was not added to this client")]
    UnknownKey,
    #[error("max_pending_count ({0}) submissions or reads are pending in the shard's group")]
    TooManyPending(usize),
    #[error("events that share approvals must have the same authorizer")]
    MixedAuthorizers,
    #[error("invalid client configuration: {0}")]
    InvalidConfig(&'static str),
    #[error(transparent)]
    Request(#[from] RequestError),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeFault {
    #[error(
        "the venue's rules need client protocol {0}, which this release lacks; upgrade the client"
    )]
    WrongProtocolVersion(u32),
    #[error("the node has an earlier release than this client; upgrade the nodes first")]
    OutdatedRelease,
    #[error("the node has another genesis file, with cluster_id {0}")]
    WrongCluster(Digest),
    #[error("the node sent a committee change that does not verify")]
    InvalidCommitteeChange,
    #[error("the node sent an invalid signature")]
    InvalidSignature,
    #[error("the node sent a leaf with an invalid Merkle proof")]
    InvalidProof,
    #[error("the node sent an answer that does not satisfy the read")]
    InvalidAnswer,
    #[error("the node closed the connection: {0:?}")]
    Closed(String),
}

/// Counters since the core was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ClientStatistics {
    /// Requests signed, including those signed again.
    pub signed_request_count: u64,
    /// Events in those requests.
    pub signed_event_count: u64,
    /// Those of the requests that were sealed.
    pub sealed_request_count: u64,
    /// Requests signed again with a later `expires_at`.
    pub retry_count: u64,
    pub refusal_count: u64,
    pub lookup_count: u64,
    pub read_attempt_count: u64,
    /// Headers whose signatures this core verified.
    pub verified_header_count: u64,
    /// Headers that this core found in the `VerificationCache`.
    pub cached_header_count: u64,
    pub verified_leaf_count: u64,
    /// Those of them that came from followers.
    pub follower_leaf_count: u64,
    pub node_fault_count: u64,
}
