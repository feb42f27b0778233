//! Messages between the ordering stages of a group's replicas.

use super::compaction::HeldCounts;
use super::{
    CertifiedBlock, CompactProposal, HedgedMessage, HeldRequests, VerdictProof, WallClockReport,
};
use crate::stage::Lane;
use qcx_consensus::*;
use qcx_protocol::committee::{CertificateError, CertifiedCommitteeChange};
use qcx_protocol::sealing::{BlockShares, PairKey, RequestKeys};
use qcx_protocol::{
    Epoch, Height, OPERATOR_COUNT, OperatorId, Signature, SignedRequest, Timestamp,
};
use qcx_sequencer::{LogTip, RequestKey, SignedSegment};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OrderingMessage {
    Segment(Box<SignedSegment>),
    Proposal(Box<Proposal>),
    Vote(Signed<VoteStatement>),
    Timeout(Signed<TimeoutStatement>, Box<Certificates>),
    Heartbeat(Box<Heartbeat>),
    /// Asks for the recipient's segments after `held_tip`, up to number `last_segment_count`.
    FetchSegments {
        held_tip: LogTip,
        last_segment_count: u64,
    },
    FetchRequests(Vec<RequestKey>),
    Requests(Vec<SignedRequest>),
    FetchChain {
        first_height: Height,
        /// The sender expects to hold the blocks' requests.
        omits_requests: bool,
    },
    /// Consecutive certified blocks from `first_height`. Empty if the sender does not hold them.
    Chain {
        first_height: Height,
        blocks: Vec<Arc<CertifiedBlock>>,
    },
    /// A QC that the recipient may have too few votes to form.
    Certificate(QuorumCertificate),
    /// The reply omits the segments that the sender holds.
    FetchBlock(BlockId, HeldCounts),
    /// With its author's latest proposal to the sender, which may prove an equivocation.
    Block(Arc<Block>, Option<Signed<ProposalStatement>>),
    CompactProposal(Box<CompactProposal>),
    /// Asks for the segments of a `CompactProposal` that the sender lacks.
    FetchProposal {
        view: View,
        held_counts: HeldCounts,
    },
    OrderVote {
        epoch: Epoch,
        block: BlockId,
        /// The sender's `Heartbeat::nonce`.
        nonce: u64,
    },
    /// Asks for a `ProbeReply` with the same fields on `lane`.
    Probe {
        lane: Lane,
        sent_at: Timestamp,
    },
    ProbeReply {
        lane: Lane,
        sent_at: Timestamp,
    },
    /// A copy on the bulk lane, with the sender's `Heartbeat::nonce`.
    Hedged(u64, HedgedMessage),
    /// What an equivocating leader proposed to the sender.
    ConflictingProposal(OperatorId, Signed<ProposalStatement>),
    /// Asks for a watermark of at least this time, for which a read at the sender waits.
    FetchWatermark(Timestamp),
    /// The sender's decryption shares of a block, which differ for each recipient.
    Shares(BlockId, BlockShares),
    /// From a seat's new holder: asks for the `PairKey` of that seat and the recipient's.
    FetchPairKey(Epoch),
    PairKey(Epoch, PairKey),
    VerdictProof(Box<VerdictProof>),
    /// Asks for `RequestKeys` and `Shares` from this height. It goes to all peers, because a verdict needs two of them.
    FetchVerdicts(Height),
    /// Answers `FetchVerdicts` for a height that is no longer in memory.
    VerdictsInHistory(Height),
    /// Of blocks that the sender has opened.
    RequestKeys(Vec<(BlockId, RequestKeys)>),
    /// Applies to the sender's next `FetchChain`. Version 6 of the peer protocol ignores it.
    HeldRequests(HeldRequests),
}

impl OrderingMessage {
    /// Returns `None` if the opened `blocks` have no sealed request.
    pub(crate) fn create_request_keys<'a>(
        blocks: impl Iterator<Item = &'a Arc<CertifiedBlock>>,
    ) -> Option<Self> {
        let lists = blocks.map(|certified| {
            (certified.certificate.block(), RequestKeys::from_requests(&certified.requests))
        });
        let lists = Vec::from_iter(lists.filter(|(_, keys)| !keys.0.is_empty()));
        (!lists.is_empty()).then_some(Self::RequestKeys(lists))
    }

    pub(crate) fn create_chain_reply(
        first_height: Height,
        mut blocks: Vec<Arc<CertifiedBlock>>,
        omits_requests: bool,
        held_requests: &HeldRequests,
    ) -> Self {
        if omits_requests {
            blocks.iter_mut().for_each(|certified| Arc::make_mut(certified).requests.clear());
        }
        held_requests.remove_from_blocks(&mut blocks);
        Self::Chain { first_height, blocks }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub block: Arc<Block>,
    /// The author's signature on the block's `ProposalStatement`.
    pub signature: Signature,
    /// For each extended log, its author's signature on the new tip.
    pub tip_signatures: [Option<Signature>; OPERATOR_COUNT],
    /// Has no signatures in an optimistic proposal.
    pub parent_qc: QuorumCertificate,
    pub tc: Option<TimeoutCertificate>,
}

impl Proposal {
    /// Whether it was sent before its parent had a QC.
    pub fn is_optimistic(&self) -> bool {
        self.parent_qc.signatures.is_empty() && self.parent_qc.view() > 0 && self.tc.is_none()
    }
}

/// Sent periodically, so that any lost certificate is repaired without a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub certificates: Certificates,
    /// The sender's latest epoch.
    pub epoch: Epoch,
    /// The changes after the epoch that the recipient last reported.
    pub committee_changes: Vec<CertifiedCommitteeChange>,
    pub can_lead: bool,
    pub health: HealthFlags,
    pub height: Height,
    pub log_clock: Timestamp,
    pub wall_clock: WallClockReport,
    /// The end of the segments that the sender has broadcast.
    pub log_tip: LogTip,
    /// Random for each start of the sender.
    pub nonce: u64,
    /// The recipient's latest nonce, which shows that this heartbeat follows its restart.
    pub recipient_nonce: Option<u64>,
    pub recipient_statements: LatestStatements,
    /// A rejoining sender waits for a QC of at least this view.
    pub rejoin_view: Option<View>,
}

/// What a replica reports about itself, in one byte: a bit for each operator, one for history,
/// two for lags, and one for its load.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HealthFlags(u8);

impl HealthFlags {
    pub fn new(has_complete_history: bool, silent_peers: [bool; OPERATOR_COUNT]) -> Self {
        let flags = silent_peers.into_iter().chain([has_complete_history]);
        Self((0..).zip(flags).map(|(index, flag)| u8::from(flag) << index).sum())
    }

    pub fn with_lags(self, is_execution_lagging: bool, is_recipient_lagging: bool) -> Self {
        let lags = u8::from(is_execution_lagging) | u8::from(is_recipient_lagging) << 1;
        Self(self.0 | lags << (OPERATOR_COUNT + 1))
    }

    pub fn with_spare_capacity(self, has_spare_capacity: bool) -> Self {
        Self(self.0 | u8::from(has_spare_capacity) << (OPERATOR_COUNT + 3))
    }

    /// Whether the sender admits every request, and certifies them without a queue.
    pub fn has_spare_capacity(self) -> bool {
        self.0 >> (OPERATOR_COUNT + 3) & 1 == 1
    }

    /// Whether the sender's execution is over a second behind its commits, or has no state.
    pub fn is_execution_lagging(self) -> bool {
        self.0 >> (OPERATOR_COUNT + 1) & 1 == 1
    }

    /// Whether the recipient's commits are over a second behind the sender's.
    pub fn is_recipient_lagging(self) -> bool {
        self.0 >> (OPERATOR_COUNT + 2) & 1 == 1
    }

    /// Whether the sender holds all history, and has verified that since its start.
    pub fn has_complete_history(self) -> bool {
        self.0 >> OPERATOR_COUNT & 1 == 1
    }

    /// By operator: whether the sender has not heard from it lately. Only the status shows this.
    pub fn list_silent_peers(self) -> [bool; OPERATOR_COUNT] {
        std::array::from_fn(|index| self.0 >> index & 1 == 1)
    }
}

/// The highest vote and timeout received from a replica. They reveal a rollback of its disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LatestStatements {
    pub vote: Option<Signed<VoteStatement>>,
    pub timeout: Option<Signed<TimeoutStatement>>,
}

/// Why a message was not processed.
#[derive(Debug, thiserror::Error)]
pub(super) enum PeerError {
    #[error(transparent)]
    Consensus(#[from] ConsensusError),
    #[error(transparent)]
    Signature(#[from] CertificateError),
    #[error("{0}")]
    Malformed(&'static str),
    #[error("retired keys could have forged a certificate of epoch {0}")]
    RetiredEpoch(Epoch),
    #[error("the leader and this replica differ on whether the key of seat {0} is retired")]
    RetirementMismatch(OperatorId),
}

impl PeerError {
    /// An honest message can overtake the heartbeat that announces its epoch, or be epochs behind.
    pub fn may_be_honest(&self) -> bool {
        matches!(
            self,
            Self::Consensus(ConsensusError::Certificate(CertificateError::UnknownEpoch(_)))
                | Self::RetiredEpoch(_)
                | Self::RetirementMismatch(_)
        )
    }
}
