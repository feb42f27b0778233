//! Sends proposals with segment digests instead of segments, which their authors have broadcast.
//!
//! A replica that lacks a segment fetches the whole proposal. The leader then sends it whole
//! proposals for a while, so a liar that feeds only the leader delays few views.

use super::{OrderingInput, OrderingMessage, Proposal};
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, Stage};
use qcx_consensus::{Block, BlockId, View};
use qcx_protocol::{Digest, GroupId, OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_sequencer::{MAX_EXTENSION_ENTRIES, Segment};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;

const MAX_CACHED_SEGMENTS: usize = 256;
const MIN_FALLBACK_LENGTH: u32 = 4;
const MAX_FALLBACK_LENGTH: u32 = 1024;
/// After this many compact proposals without a fetch, the fallback has its minimum length again.
const RECOVERY_PROPOSAL_COUNT: u32 = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactProposal {
    /// Its block has no segments.
    proposal: Proposal,
    segment_digests: [Vec<Digest>; OPERATOR_COUNT],
}

fn replace_extensions(
    proposal: &Proposal,
    extensions: [Vec<Arc<Segment>>; OPERATOR_COUNT],
) -> Proposal {
    Proposal { block: Arc::new(Block { extensions, ..*proposal.block }), ..proposal.clone() }
}

impl CompactProposal {
    fn new(proposal: &Proposal) -> Self {
        let segment_digests = proposal.block.list_segment_digests();
        Self { proposal: replace_extensions(proposal, Default::default()), segment_digests }
    }

    pub fn compute_block_id(&self) -> BlockId {
        self.proposal.block.compute_id_with(&self.segment_digests)
    }

    fn expand(&self, caches: &[SegmentCache; OPERATOR_COUNT]) -> Option<Proposal> {
        let mut extensions: [Vec<_>; OPERATOR_COUNT] = Default::default();
        for (index, digests) in self.segment_digests.iter().enumerate() {
            let mut cached = caches[index].segments.iter().rev();
            for digest in digests.iter().rev() {
                extensions[index].push(cached.find(|segment| segment.digest() == *digest)?.clone());
            }
            extensions[index].reverse();
        }
        Some(replace_extensions(&self.proposal, extensions))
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
            || self.entry_count > MAX_EXTENSION_ENTRIES)
            && let Some(oldest) = self.segments.pop_front()
        {
            self.entry_count -= oldest.entries().len();
        }
    }
}

#[derive(Default)]
struct PeerState {
    /// The peer's proposal that waits for a segment, and whether it has been fetched.
    incomplete: Option<(CompactProposal, bool)>,
    /// This replica's latest compact proposal, until the peer fetches it.
    fetchable: Option<Proposal>,
    fallback_length: u32,
    proposals_since_fetch: u32,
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
            peer.proposals_since_fetch = peer.proposals_since_fetch.saturating_add(1);
            let message = if peer.proposals_since_fetch > peer.fallback_length {
                peer.fetchable = Some(proposal.clone());
                OrderingMessage::CompactProposal(Box::new(CompactProposal::new(proposal)))
            } else {
                OrderingMessage::Proposal(Box::new(proposal.clone()))
            };
            self.send_message(recipient, message, outbox);
        }
    }

    fn serve_proposal(&mut self, requester: OperatorId, view: View, outbox: &mut Outbox) {
        let peer = &mut self.peers[requester.index()];
        let Some(proposal) = peer.fetchable.take_if(|proposal| proposal.block.view == view) else {
            return;
        };
        if std::mem::take(&mut peer.proposals_since_fetch)
            > peer.fallback_length + RECOVERY_PROPOSAL_COUNT
        {
            peer.fallback_length = 0;
        }
        peer.fallback_length =
            (2 * peer.fallback_length).clamp(MIN_FALLBACK_LENGTH, MAX_FALLBACK_LENGTH);
        self.send_message(requester, OrderingMessage::Proposal(Box::new(proposal)), outbox);
    }

    fn expand_proposal(&mut self, author: OperatorId, now: Timestamp) {
        let incomplete = &mut self.peers[author.index()].incomplete;
        if let Some(proposal) =
            incomplete.as_ref().and_then(|(compact, _)| compact.expand(&self.caches))
        {
            *incomplete = None;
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
            OrderingInput::Peer(requester, OrderingMessage::FetchProposal(view)) => {
                self.serve_proposal(requester, view, outbox);
            }
            input => self.stage.handle(input, now, &mut self.effects),
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        for author in self.operator.peers() {
            self.expand_proposal(author, now);
            if let Some((compact, is_fetched)) = &mut self.peers[author.index()].incomplete
                && !std::mem::replace(is_fetched, true)
            {
                let message = OrderingMessage::FetchProposal(compact.proposal.block.view);
                self.send_message(author, message, outbox);
            }
        }
        let deadline = self.stage.poll(now, &mut self.effects);
        self.forward_effects(outbox);
        deadline
    }
}
