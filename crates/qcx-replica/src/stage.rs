//! The contract between the stages and their driver.
//!
//! - `now` is the local clock: wall time at process start plus monotonic time.
//! - Inputs from one stage to another arrive in order and are never dropped. Their senders bound
//!   the queues with progress reports.
//! - Peer and client messages may be lost, duplicated or reordered. The transport authenticates
//!   the sending operator, and nothing else about a peer message is trusted.

use crate::checkpoints::{CheckpointInput, CheckpointMessage};
use crate::execution::{ExecutionInput, ExecutionMessage};
use crate::follower::{FollowerId, FollowerInput, FollowerMessage};
use crate::frontend::FrontendNotice;
use crate::history::{HistoryInput, HistoryMessage, LookupInput};
use crate::ordering::{OrderingInput, OrderingMessage};
use crate::shard_move::{DestinationInput, FinalStateMessage};
use crate::verification::VerificationInput;
use crate::wal_writer::WalInput;
use qcx_protocol::message::NodeMessage;
use qcx_protocol::{GroupId, OperatorId, Timestamp};
use serde::{Deserialize, Serialize};

pub const MAX_PEER_FRAME_BYTES: usize = 256 * 1024 * 1024;
/// No stage uses more items of one message. Freeing this many takes a few milliseconds.
pub(crate) const MAX_PEER_MESSAGE_ITEMS: usize = 1 << 17;

/// Each lane has its own connections and thread, so a large transfer never delays a vote. The
/// history and checkpoint stages send on `Bulk`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    Consensus,
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Consensus, Self::Bulk];

    pub fn name(self) -> &'static str {
        match self {
            Self::Consensus => "consensus",
            Self::Bulk => "bulk",
        }
    }

    /// The consensus limit bounds the time for which decoding one frame blocks the ordering thread.
    pub fn max_frame_bytes(self) -> usize {
        match self {
            Self::Consensus => 4 << 20,
            Self::Bulk => MAX_PEER_FRAME_BYTES,
        }
    }

    /// A frame that is too large for the consensus lane takes the bulk lane.
    pub fn select_for_size(self, frame_bytes: usize) -> Self {
        if frame_bytes > self.max_frame_bytes() { Self::Bulk } else { self }
    }
}

pub trait Stage: Send {
    type Input;

    fn handle(&mut self, input: Self::Input, now: Timestamp, outbox: &mut Outbox);

    /// Does batched and timed work. The driver calls it at start, after each run of `handle` calls
    /// and at the returned deadline, and dispatches the outbox after each call.
    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp>;
}

pub type Outbox = Vec<Effect>;

/// A computation that owns its data, so that its stage stays responsive while it runs.
pub struct Job {
    compute_input: Box<dyn FnOnce(DeliverEarly) -> ReplicaInput + Send>,
    kind: JobKind,
}

/// Delivers an input while its job continues. All inputs of one job arrive in order.
pub type DeliverEarly<'a> = &'a mut dyn FnMut(ReplicaInput);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    /// A step of a busy shard. Its steps run one after another, so no later step can make up for a
    /// wait, and it precedes the queued `Urgent` jobs.
    Critical,
    /// A committed block waits for it, so it precedes the queued `Normal` jobs.
    Urgent,
    Normal,
    /// It waits for the disk or is background work, so it must not occupy a thread that orders depend on.
    Blocking,
}

impl Job {
    pub fn new(compute_input: impl FnOnce() -> ReplicaInput + Send + 'static) -> Self {
        Self { compute_input: Box::new(|_| compute_input()), kind: JobKind::Normal }
    }

    pub fn new_urgent(
        compute_input: impl FnOnce(DeliverEarly) -> ReplicaInput + Send + 'static,
    ) -> Self {
        Self { compute_input: Box::new(compute_input), kind: JobKind::Urgent }
    }

    pub fn new_critical(
        compute_input: impl FnOnce(DeliverEarly) -> ReplicaInput + Send + 'static,
    ) -> Self {
        Self { kind: JobKind::Critical, ..Self::new_urgent(compute_input) }
    }

    pub fn new_blocking(compute_input: impl FnOnce() -> ReplicaInput + Send + 'static) -> Self {
        Self { kind: JobKind::Blocking, ..Self::new(compute_input) }
    }

    pub fn kind(&self) -> JobKind {
        self.kind
    }

    /// Returns the job's last input.
    pub fn run(self, mut deliver_early: impl FnMut(ReplicaInput)) -> ReplicaInput {
        (self.compute_input)(&mut deliver_early)
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Job")
    }
}

#[derive(Debug)]
pub enum Effect {
    /// Delivers an input to a stage of this node's replica of the group.
    Deliver(GroupId, ReplicaInput),
    /// Like `Deliver`, once the connection's socket has accepted all earlier messages. The input is
    /// dropped if the connection closes first.
    DeliverAfterWrite(ConnectionId, GroupId, Box<ReplicaInput>),
    /// Runs the job on any thread, and delivers its result to this node's replica of the group.
    /// Jobs finish in any order.
    Spawn(GroupId, Job),
    /// Delivers a notice to every frontend of this node.
    NotifyFrontends(GroupId, FrontendNotice),
    /// A paced group has sealed its segment. The driver may time its socket reads by this.
    StartRound {
        next_seal_at: Timestamp,
    },
    SendToPeer(GroupId, OperatorId, PeerMessage),
    /// Sends a message to the three other replicas of the group.
    Broadcast(GroupId, PeerMessage),
    SendToFollower(GroupId, Box<(FollowerId, PeerMessage)>),
    SendToClient(ConnectionId, NodeMessage),
    /// From a frontend to its own connections, which share one encoding of the message.
    SendToClients(Vec<ConnectionId>, NodeMessage),
    /// Sends a message from the added `group` to this operator's node of the group `source`.
    SendToSource {
        group: GroupId,
        source: GroupId,
        message: Box<qcx_protocol::message::ClientMessage>,
    },
    /// Closes the connection after its queued frames.
    DisconnectClient(ConnectionId),
    /// A registered account uses the connection, so its requests are read as fast as they arrive.
    MarkAccountClient(ConnectionId),
    /// Stops the node with this error message, as after a failed fsync.
    Halt(String),
    /// Replaces the stage's previous report, for metrics and status pages.
    Report(GroupId, StageReport),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StageReport {
    History(Box<crate::history::HistoryStatus>),
    Checkpoint(Box<crate::checkpoints::CheckpointStatus>),
    Ordering(Box<crate::ordering::OrderingStatus>),
    /// Each frontend reports under the first group of its node.
    Frontend(Box<crate::frontend::FrontendStatus>),
    Execution(Box<crate::execution::ExecutionStatus>),
    /// From an added group's execution: whether all its shards are known to be in their source groups.
    AwaitingMove(bool),
}

#[derive(Debug)]
pub enum ReplicaInput {
    Ordering(OrderingInput),
    Wal(WalInput),
    Verification(VerificationInput),
    Execution(ExecutionInput),
    History(HistoryInput),
    Lookup(LookupInput),
    Checkpoint(CheckpointInput),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Ordering(OrderingMessage),
    Execution(ExecutionMessage),
    History(HistoryMessage),
    Checkpoint(CheckpointMessage),
    Follower(FollowerMessage),
    FinalState(FinalStateMessage),
}

impl PeerMessage {
    /// Whether `bytes` start like a message that a later release has added to one of the enums. A
    /// node ignores such a message, so that operators can upgrade one at a time.
    pub fn has_unknown_kind(bytes: &[u8]) -> bool {
        use qcx_protocol::codec::has_unknown_variant;
        match bytes {
            [0, message @ ..] => has_unknown_variant::<OrderingMessage>(message),
            [1, message @ ..] => has_unknown_variant::<ExecutionMessage>(message),
            [2, message @ ..] => has_unknown_variant::<HistoryMessage>(message),
            [3, message @ ..] => has_unknown_variant::<CheckpointMessage>(message),
            [4, message @ ..] => has_unknown_variant::<FollowerMessage>(message),
            [5, message @ ..] => has_unknown_variant::<FinalStateMessage>(message),
            _ => has_unknown_variant::<Self>(bytes),
        }
    }

    /// The lane of a message that the ordering or the execution stage sends.
    pub fn select_lane(&self) -> Lane {
        match self {
            Self::Ordering(OrderingMessage::ProbeReply { lane, .. }) => *lane,
            Self::Ordering(OrderingMessage::Hedged(..))
            | Self::Follower(_)
            | Self::FinalState(_) => Lane::Bulk,
            _ => Lane::Consensus,
        }
    }

    /// Such a message always fits in the consensus lane.
    pub fn has_clock_sample(&self) -> bool {
        matches!(self, Self::Ordering(OrderingMessage::Heartbeat(_) | OrderingMessage::Segment(_)))
    }

    /// Whether a stage can use the message. The driver checks a large one on a background thread,
    /// so that no stage spends its time on freeing it.
    pub fn is_within_limits(&self, sender: OperatorId) -> bool {
        let item_count = match self {
            Self::Ordering(message) => return message.is_within_limits(sender),
            Self::Execution(ExecutionMessage::Headers(headers)) => headers.len(),
            Self::Execution(ExecutionMessage::Attestations(digests)) => digests.len(),
            Self::History(
                HistoryMessage::Batches { records, .. }
                | HistoryMessage::StreamBatches { records, .. },
            )
            | Self::Follower(FollowerMessage::Batches { records, .. }) => records.len(),
            Self::Follower(FollowerMessage::Progress { committee_changes, .. }) => {
                committee_changes.len()
            }
            Self::History(HistoryMessage::Headers { headers, .. }) => headers.len(),
            Self::Checkpoint(CheckpointMessage::Offers(offers)) => offers.len(),
            Self::Execution(_)
            | Self::History(_)
            | Self::Checkpoint(_)
            | Self::Follower(_)
            | Self::FinalState(_) => 1,
        };
        item_count <= MAX_PEER_MESSAGE_ITEMS
    }

    pub fn into_input(self, sender: OperatorId) -> ReplicaInput {
        match self {
            Self::Ordering(message) => ReplicaInput::Ordering(OrderingInput::Peer(sender, message)),
            Self::Execution(message) => {
                ReplicaInput::Execution(ExecutionInput::Peer(sender, message))
            }
            Self::History(message) => ReplicaInput::History(HistoryInput::Peer(sender, message)),
            Self::Checkpoint(message) => {
                ReplicaInput::Checkpoint(CheckpointInput::Peer(sender, message))
            }
            Self::Follower(FollowerMessage::FinalStateDigest(digest)) => {
                DestinationInput::SourceDigest(sender, digest).into()
            }
            Self::Follower(message) => ReplicaInput::Ordering(OrderingInput::Follower(
                FollowerInput::Message(sender, message),
            )),
            Self::FinalState(message) => DestinationInput::Peer(sender, message).into(),
        }
    }

    /// Like `into_input` for a follower's message, which reaches only the code that serves requests.
    pub fn into_follower_request(self, follower: FollowerId) -> ReplicaInput {
        match self {
            Self::Checkpoint(message) => {
                ReplicaInput::Checkpoint(CheckpointInput::Follower(follower, message))
            }
            Self::Follower(FollowerMessage::RequestFinalStateDigest) => {
                DestinationInput::DigestRequested(follower).into()
            }
            message => ReplicaInput::History(HistoryInput::Follower(Box::new((follower, message)))),
        }
    }
}

/// A client connection. Never reused while the node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    pub frontend_index: u16,
    pub serial: u64,
}
