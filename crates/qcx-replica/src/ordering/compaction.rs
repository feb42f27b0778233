//! Sends proposals with segment digests instead of segments, which their authors have broadcast.
//!
//! A replica fetches the segments that it lacks from the leader. After repeated fetches for one
//! log, the leader attaches that log for a while, so a liar that feeds only leaders delays few views.

use super::{OrderingInput, OrderingMessage, Proposal};
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, Stage};
use qcx_consensus::{Block, BlockId, View};
use qcx_protocol::{Digest, GroupId, OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_sequencer::{MAX_EXTENSION_ENTRIES, Segment};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;

const MAX_CACHED_SEGMENTS: usize = 1024;
/// A fetch raises a log's penalty by this, and each proposal that omits the log lowers it by 1.
const FETCH_PENALTY: u32 = 3;
/// After a fetch, the log is attached to `2^(penalty - MIN_PENALTY)` proposals, rounded down.
const MIN_PENALTY: u32 = 6;
const MAX_PENALTY: u32 = 14;

/// For each log, how many of a proposal's segments the recipient holds.
pub type HeldCounts = [usize; OPERATOR_COUNT];
type Extensions = [Vec<Arc<Segment>>; OPERATOR_COUNT];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactProposal {
    /// Its block has only the segments that follow those of `segment_digests`.
    proposal: Proposal,
    segment_digests: [Vec<Digest>; OPERATOR_COUNT],
}

fn replace_extensions(proposal: &Proposal, extensions: Extensions) -> Proposal {
    Proposal { block: Arc::new(Block { extensions, ..*proposal.block }), ..proposal.clone() }
}

impl CompactProposal {
    fn new(proposal: &Proposal, held_counts: HeldCounts) -> Self {
        let mut extensions = proposal.block.extensions.clone();
        let segment_digests = std::array::from_fn(|index| {
            let held_count = held_counts[index].min(extensions[index].len());
            extensions[index].drain(..held_count).map(|segment| segment.digest()).collect()
        });
        Self { proposal: replace_extensions(proposal, extensions), segment_digests }
    }

    pub fn compute_block_id(&self) -> BlockId {
        let attached = self.proposal.block.list_segment_digests();
        let digests = std::array::from_fn(|index| {
            [&self.segment_digests[index][..], &attached[index]].concat()
        });
        self.proposal.block.compute_id_with(&digests)
    }

    /// The error holds the segments of each log that precede its first missing one.
    fn expand(
        &self,
        pinned: &Extensions,
        caches: &[SegmentCache; OPERATOR_COUNT],
    ) -> Result<Proposal, Extensions> {
        let mut extensions: [Vec<_>; OPERATOR_COUNT] = std::array::from_fn(|index| {
            let mut cached = pinned[index].iter().chain(&caches[index].segments);
            let digests = self.segment_digests[index].iter();
            digests
                .map_while(|digest| cached.find(|segment| segment.digest() == *digest))
                .cloned()
                .collect()
        });
        let held_counts = extensions.each_ref().map(Vec::len);
        if held_counts != self.segment_digests.each_ref().map(Vec::len) {
            return Err(extensions);
        }
        for (segments, attached) in extensions.iter_mut().zip(&self.proposal.block.extensions) {
            segments.extend_from_slice(attached);
        }
        Ok(replace_extensions(&self.proposal, extensions))
    }
}

/// The latest segments of one author, in the order of their arrival.
#[derive(Default)]
struct SegmentCache {
    segments: VecDeque<Arc<Segment>>,
    entry_count: usize,
}

impl SegmentCache {
    fn insert_segment(&mut self, segment: &Arc<Segment>) {
        self.entry_count += segment.entries().len();
        self.segments.push_back(segment.clone());
        while (self.segments.len() > MAX_CACHED_SEGMENTS
            || self.entry_count > 3 * MAX_EXTENSION_ENTRIES)
            && let Some(oldest) = self.segments.pop_front()
        {
            self.entry_count -= oldest.entries().len();
        }
    }
}

/// How reliably one peer holds one log.
#[derive(Default)]
struct LogState {
    penalty: u32,
    remaining_attachment_count: u32,
}

impl LogState {
    /// Returns the held count for the next proposal.
    fn begin_proposal(&mut self) -> usize {
        if self.remaining_attachment_count > 0 {
            self.remaining_attachment_count -= 1;
            return 0;
        }
        self.penalty = self.penalty.saturating_sub(1);
        usize::MAX
    }

    fn record_fetch(&mut self) {
        self.penalty = MAX_PENALTY.min(self.penalty + FETCH_PENALTY);
        self.remaining_attachment_count = (1 << self.penalty) >> MIN_PENALTY;
    }
}

#[derive(Default)]
struct PeerState {
    /// The peer's proposal that waits for a segment, and whether it has been fetched.
    incomplete: Option<(CompactProposal, bool)>,
    /// The segments that the fetch reported as held. Their author could evict them from its cache.
    pinned: Extensions,
    /// This replica's latest compact proposal, until the peer fetches it.
    fetchable: Option<Proposal>,
    logs: [LogState; OPERATOR_COUNT],
}

/// Wraps the ordering stage, which sends and receives only whole proposals.
pub struct ProposalCompactor {
    stage: Box<dyn Stage<Input = OrderingInput>>,
    group: GroupId,
    operator: OperatorId,
    min_entry_count: usize,
    caches: [SegmentCache; OPERATOR_COUNT],
    peers: [PeerState; OPERATOR_COUNT],
    effects: Outbox,
}

impl ProposalCompactor {
    /// A block with fewer than `min_entry_count` log entries is sent whole.
    pub fn new(
        stage: Box<dyn Stage<Input = OrderingInput>>,
        context: &ReplicaContext,
        min_entry_count: usize,
    ) -> Self {
        let (caches, peers, effects) = Default::default();
        let ReplicaContext { group, operator, .. } = *context;
        Self { stage, group, operator, min_entry_count, caches, peers, effects }
    }

    fn send_message(&self, peer: OperatorId, message: OrderingMessage, outbox: &mut Outbox) {
        outbox.push(Effect::SendToPeer(self.group, peer, PeerMessage::Ordering(message)));
    }

    fn send_proposal(&mut self, proposal: &Proposal, outbox: &mut Outbox) {
        for recipient in self.operator.peers() {
            let peer = &mut self.peers[recipient.index()];
            peer.fetchable = Some(proposal.clone());
            let compact =
                CompactProposal::new(proposal, peer.logs.each_mut().map(LogState::begin_proposal));
            self.send_message(recipient, OrderingMessage::CompactProposal(compact.into()), outbox);
        }
    }

    fn serve_proposal(
        &mut self,
        requester: OperatorId,
        view: View,
        held_counts: HeldCounts,
        outbox: &mut Outbox,
    ) {
        let peer = &mut self.peers[requester.index()];
        let Some(proposal) = peer.fetchable.take_if(|proposal| proposal.block.view == view) else {
            return;
        };
        let compact = CompactProposal::new(&proposal, held_counts);
        for (log, attached) in peer.logs.iter_mut().zip(&compact.proposal.block.extensions) {
            if !attached.is_empty() && log.remaining_attachment_count == 0 {
                log.record_fetch();
            }
        }
        self.send_message(requester, OrderingMessage::CompactProposal(compact.into()), outbox);
    }

    fn expand_proposal(&mut self, author: OperatorId, now: Timestamp) {
        let PeerState { incomplete, pinned, .. } = &mut self.peers[author.index()];
        if let Some(proposal) =
            incomplete.as_ref().and_then(|(compact, _)| compact.expand(pinned, &self.caches).ok())
        {
            (*incomplete, *pinned) = Default::default();
            let input = OrderingInput::Peer(author, OrderingMessage::Proposal(Box::new(proposal)));
            self.stage.handle(input, now, &mut self.effects);
        }
    }

    fn forward_effects(&mut self, outbox: &mut Outbox) {
        for effect in std::mem::take(&mut self.effects) {
            match &effect {
                Effect::Broadcast(_, PeerMessage::Ordering(OrderingMessage::Segment(signed))) => {
                    self.caches[self.operator.index()].insert_segment(&signed.segment);
                }
                Effect::Broadcast(
                    _,
                    PeerMessage::Ordering(OrderingMessage::Proposal(proposal)),
                ) if proposal.block.count_entries() >= self.min_entry_count => {
                    self.send_proposal(proposal, outbox);
                    continue;
                }
                _ => {}
            }
            outbox.push(effect);
        }
    }
}

impl Stage for ProposalCompactor {
    type Input = OrderingInput;

    fn handle(&mut self, input: OrderingInput, now: Timestamp, outbox: &mut Outbox) {
        match &input {
            OrderingInput::Peer(author, OrderingMessage::Segment(signed)) => {
                self.caches[author.index()].insert_segment(&signed.segment);
            }
            OrderingInput::Peer(author, OrderingMessage::Proposal(proposal)) => {
                let incomplete = &mut self.peers[author.index()].incomplete;
                incomplete
                    .take_if(|(compact, _)| compact.proposal.block.view <= proposal.block.view);
            }
            _ => {}
        }
        match input {
            OrderingInput::Peer(author, OrderingMessage::CompactProposal(compact)) => {
                self.peers[author.index()].incomplete = Some((*compact, false));
                self.expand_proposal(author, now);
            }
            OrderingInput::Peer(
                requester,
                OrderingMessage::FetchProposal { view, held_counts },
            ) => {
                self.serve_proposal(requester, view, held_counts, outbox);
            }
            input => self.stage.handle(input, now, &mut self.effects),
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        for author in self.operator.peers() {
            self.expand_proposal(author, now);
            let PeerState { incomplete, pinned, .. } = &mut self.peers[author.index()];
            if let Some((compact, is_fetched)) = incomplete
                && !std::mem::replace(is_fetched, true)
                && let Err(held) = compact.expand(pinned, &self.caches)
            {
                *pinned = held;
                let held_counts = pinned.each_ref().map(Vec::len);
                let message = OrderingMessage::FetchProposal {
                    view: compact.proposal.block.view,
                    held_counts,
                };
                self.send_message(author, message, outbox);
            }
        }
        let deadline = self.stage.poll(now, &mut self.effects);
        self.forward_effects(outbox);
        deadline
    }
}
