//! Sends a copy of each message on a request's path over the bulk lane, if the peers are distant.
//!
//! A lost packet stalls its TCP connection for more than a round trip. At peak and 0.1% loss, a
//! connection with a round trip of 30 ms is stalled a sixth of the time, but two rarely are at once.

use super::arrival_logs::ArrivalLogs;
use super::environment::Environment;
use super::peer_health::PeerHealth;
use super::{CompactProposal, OrderingMessage, Proposal};
use qcx_consensus::{BlockId, Signed, VoteStatement};
use qcx_protocol::Epoch;
use qcx_protocol::sealing::BlockShares;
use qcx_sequencer::SignedSegment;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A segment commits within three round trips. After this many, the links may be congested.
const CONGESTED_ROUND_TRIP_COUNT: u32 = 6;

/// The variants of `OrderingMessage` that are copied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HedgedMessage {
    Segment(Box<SignedSegment>),
    Proposal(Box<Proposal>),
    CompactProposal(Box<CompactProposal>),
    Vote(Signed<VoteStatement>),
    OrderVote { epoch: Epoch, block: BlockId },
    Shares(BlockId, BlockShares),
}

impl HedgedMessage {
    pub(super) fn copy_message(message: &OrderingMessage) -> Option<Self> {
        Some(match message {
            OrderingMessage::Segment(signed) => Self::Segment(signed.clone()),
            OrderingMessage::Proposal(proposal) => Self::Proposal(proposal.clone()),
            OrderingMessage::Vote(vote) => Self::Vote(*vote),
            &OrderingMessage::OrderVote { epoch, block, .. } => Self::OrderVote { epoch, block },
            OrderingMessage::Shares(block, shares) => Self::Shares(*block, shares.clone()),
            _ => return None,
        })
    }

    pub fn into_original(self, nonce: u64) -> OrderingMessage {
        match self {
            Self::Segment(signed) => OrderingMessage::Segment(signed),
            Self::Proposal(proposal) => OrderingMessage::Proposal(proposal),
            Self::CompactProposal(compact) => OrderingMessage::CompactProposal(compact),
            Self::Vote(vote) => OrderingMessage::Vote(vote),
            Self::OrderVote { epoch, block } => OrderingMessage::OrderVote { epoch, block, nonce },
            Self::Shares(block, shares) => OrderingMessage::Shares(block, shares),
        }
    }
}

pub(super) fn should_hedge(env: &Environment, health: &PeerHealth, logs: &ArrivalLogs) -> bool {
    let round_trip = health.get_round_trip(env);
    round_trip >= Duration::from_micros(env.config.min_hedged_round_trip_us)
        && logs.get_uncommitted_age(env.now) < CONGESTED_ROUND_TRIP_COUNT * round_trip
}
