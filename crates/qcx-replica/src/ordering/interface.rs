//! What the ordering stage exchanges with the other stages.

use super::{CheckpointSchedule, ClockStatus, OrderingMessage};
use crate::ClockOffset;
use crate::verification::RelayedRequest;
use crate::wal_writer::SyncedSequence;
use qcx_consensus::{Block, BlockId, Evidence, QuorumCertificate, View};
use qcx_protocol::codec::{self, DecodeError};
use qcx_protocol::{Epoch, Height, OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use qcx_sequencer::{Cut, LogTip, Sequencer};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Debug)]
pub enum OrderingInput {
    /// From a frontend: requests whose signatures it has verified or deferred.
    Admit(Vec<AdmittedRequest>),
    /// From the driver, before each `poll`: every admitted request with a `received_at` up to this
    /// time has been delivered. With idle frontends, it is the current time.
    IntakeWatermark(Timestamp),
    /// From a frontend: it has shed a request since the previous load.
    Shedding,
    /// From the driver: how many groups of this node have recently received a request.
    ActiveGroupCount(usize),
    /// From execution: the consensus time at which the shard left its source group.
    MoveTime(Timestamp),
    /// From execution: seal a segment, so that even an idle group commits a block.
    RequestSegment,
    /// From a frontend: the log clock of another group of this node, minus the local clock.
    NodeClockOffset(ClockOffset),
    /// From the driver, after a step of the wall clock: that clock minus the local clock.
    WallClockOffset(ClockOffset),
    /// From verification: fetched requests, each with whether its signature is valid.
    Verified(Vec<(RelayedRequest, bool)>),
    /// From this stage's jobs.
    Unsealing(Box<super::UnsealingResult>),
    Peer(OperatorId, OrderingMessage),
    /// From the driver: the connection to a peer opened or closed. Only a hint.
    PeerLink {
        peer: OperatorId,
        is_connected: bool,
    },
    /// From the WAL writer: the records up to `sequence` are durable.
    Durable {
        sequence: SyncedSequence,
    },
    /// From execution, at start and after each run of blocks. `deadline` is the earliest consensus
    /// time for which the engines or a read are waiting.
    Executed {
        height: Height,
        certified_height: Height,
        deadline: Option<Timestamp>,
    },
    /// From history: the blocks from the latest local checkpoint up to `height` are durable there.
    Stored {
        height: Height,
    },
    /// From history: it has every batch that a peer has up to `height`, that of a checkpoint or
    /// of `HistoryInput::AwaitBackfill`.
    Backfilled {
        height: Height,
    },
    /// From history: whether it has a gap, or has yet to list its archive or to read its local batches.
    SetHistoryInDoubt(bool),
    /// From history, in answer to `HistoryInput::ReadChain` by this replica. Empty if absent.
    LocalChain(Vec<Arc<CertifiedBlock>>),
    /// From checkpoints: whether a download is in progress, until a few seconds after the first.
    SetDownloading(bool),
    /// From checkpoints: a verified checkpoint is durable locally, and execution has been sent its
    /// part. Ignored unless it is above the height delivered to execution.
    Install(Box<OrderingSnapshot>),
    /// From checkpoints: a follower looks for a checkpoint that two operators have.
    CheckpointRequested,
    /// Only a follower's stage uses these.
    Follower(crate::follower::FollowerInput),
}

#[derive(Clone, Debug)]
pub struct AdmittedRequest {
    pub request: SignedRequest,
    /// When the request's last byte was read, by the local clock.
    pub received_at: Timestamp,
    /// Whether the frontend has verified the signature.
    pub is_verified: bool,
    /// The recipient of a refusal, unless the node has created the request itself.
    pub connection: Option<crate::ConnectionId>,
    pub sender: SenderKind,
}

/// Who has sent an admitted request. Anyone can name any account in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SenderKind {
    /// A logged-in key of the account.
    Account,
    /// A holder of approvals or of an entry proof for the account.
    Approved,
    Anonymous,
}

/// A block with its QC, as history stores it and catch-up transfers it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertifiedBlock {
    pub block: Arc<Block>,
    pub certificate: QuorumCertificate,
    /// The requests that committing the block sequences, in execution order.
    pub requests: Vec<SignedRequest>,
}

/// The output of ordering: one for each height, in order.
#[derive(Clone, Debug)]
pub struct CommittedBlock {
    pub height: Height,
    /// The sequencer's horizon after this block.
    pub time: Timestamp,
    pub certified: Arc<CertifiedBlock>,
    /// Present at this replica's checkpoint heights.
    pub snapshot: Option<Box<OrderingSnapshot>>,
}

/// All replicated state of the ordering stage. Its encoding is equal on all replicas.
#[derive(Clone, Debug)]
pub struct OrderingSnapshot {
    pub height: Height,
    pub block: BlockId,
    /// The epoch of the QC of `block`.
    pub epoch: Epoch,
    pub cut: Cut,
    pub sequencer: Sequencer,
    pub schedule: CheckpointSchedule,
}

impl OrderingSnapshot {
    /// Omits empty links, and then a schedule that the other fields imply, as the checkpoints of release 0.3.0 and earlier do.
    pub fn encode(&self) -> Vec<u8> {
        let Self { height, block, epoch, cut, sequencer, schedule } = self;
        let mut bytes = codec::encode(&(height, block, epoch, cut, sequencer));
        let links = sequencer.copy_links();
        if !links.is_empty() {
            codec::encode_into(&(schedule, links), &mut bytes);
        } else if *schedule != CheckpointSchedule::new(sequencer.horizon(), *epoch) {
            codec::encode_into(schedule, &mut bytes);
        }
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = codec::Reader(bytes);
        let (height, block, epoch, cut, mut sequencer): (_, _, _, _, Sequencer) =
            reader.read_value()?;
        let schedule = match reader.0 {
            [] => CheckpointSchedule::new(sequencer.horizon(), epoch),
            _ => reader.read_value()?,
        };
        if !reader.0.is_empty() {
            sequencer.restore_links(codec::decode(reader.0)?);
        }
        Ok(Self { height, block, epoch, cut, sequencer, schedule })
    }
}

impl Default for OrderingSnapshot {
    fn default() -> Self {
        let cut = [LogTip::EMPTY; OPERATOR_COUNT];
        let (sequencer, schedule) = Default::default();
        Self { height: 0, block: BlockId::GENESIS, epoch: 0, cut, sequencer, schedule }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderingStatus {
    /// Whether the replica has caught up and votes.
    pub is_voting: bool,
    /// Whether the replica is a follower, and has executed what its sources had a second ago.
    #[serde(default)]
    pub is_following: bool,
    pub view: View,
    /// The epoch of the last committed block.
    pub epoch: Epoch,
    pub committed_height: Height,
    pub view_timeout_count: u64,
    /// The adaptive view timeout, before backoff.
    pub base_timeout_us: u64,
    pub pending_request_count: u64,
    pub relayed_request_count: u64,
    /// The operator that is out of the leader rotation.
    pub excluded: Option<OperatorId>,
    pub operators: [OperatorStatus; OPERATOR_COUNT],
    #[serde(default)]
    pub clock: ClockStatus,
    /// The first proof of each kind of equivocation by each operator. It survives restarts.
    pub evidence: Vec<Evidence>,
}

/// One operator as this replica sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorStatus {
    pub is_responsive: bool,
    /// Whether it signs results over a second late, or not at all.
    #[serde(default)]
    pub is_lagging: bool,
    /// Whether it last reported that it holds all history, verified. It may have stopped since.
    #[serde(default)]
    pub has_complete_history: bool,
    /// By operator: whether this peer last reported that it does not hear from that one.
    #[serde(default)]
    pub silent_peers: [bool; OPERATOR_COUNT],
    pub committed_height: Height,
    /// Smoothed duration of the views that it leads, including the age of its cuts.
    pub leader_delay_us: u64,
    /// Number of committed logs that currently complain about it.
    pub complaint_count: u8,
}
