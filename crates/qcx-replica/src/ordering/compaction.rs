//! Sends proposals with segment digests instead of segments, which their authors have broadcast.
//!
//! A replica fetches the segments that it lacks from the leader. After repeated fetches for one
//! log, the leader attaches that log for a while, so a liar that feeds only leaders delays few views.

use super::{OrderingInput, OrderingMessage, Proposal};
use crate::execution::ExecutionInput;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use foldhash::HashMap;
use qcx_consensus::{Block, BlockId, View};
use qcx_protocol::{Digest, GroupId, OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_sequencer::{MAX_BUFFERED_ENTRIES, MAX_BUFFERED_SEGMENTS, Segment};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;

/// A larger block takes longer to transfer than the round trip that an attachment saves.
const MAX_ATTACHED_ENTRIES: usize = 12_000;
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

pub(super) fn omit_held_segments(block: &Block, held_counts: HeldCounts) -> Block {
    let extensions = std::array::from_fn(|index| {
        block.extensions[index].iter().skip(held_counts[index]).cloned().collect()
    });
    Block { extensions, ..*block }
}

fn prepend_segments(mut held: Extensions, block: &Block) -> Arc<Block> {
    for (segments, attached) in held.iter_mut().zip(&block.extensions) {
        segments.extend_from_slice(attached);
    }
    Arc::new(Block { extensions: held, ..*block })
}

impl CompactProposal {
    fn new(proposal: &Proposal, held_counts: HeldCounts) -> Self {
        let segment_digests = std::array::from_fn(|index| {
            let held = proposal.block.extensions[index].iter().take(held_counts[index]);
            held.map(|segment| segment.digest()).collect()
        });
        let block = Arc::new(omit_held_segments(&proposal.block, held_counts));
        Self { proposal: Proposal { block, ..proposal.clone() }, segment_digests }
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
        let extensions: [Vec<_>; OPERATOR_COUNT] = std::array::from_fn(|index| {
            (self.segment_digests[index].iter().enumerate())
                .map_while(|(position, digest)| {
                    let pinned =
                        pinned[index].get(position).filter(|segment| segment.digest() == *digest);
                    pinned.or_else(|| caches[index].segments.get(digest))
                })
                .cloned()
                .collect()
        });
        let held_counts = extensions.each_ref().map(Vec::len);
        if held_counts != self.segment_digests.each_ref().map(Vec::len) {
            return Err(extensions);
        }
        Ok(Proposal {
            block: prepend_segments(extensions, &self.proposal.block),
            ..self.proposal.clone()
        })
    }
}

/// The latest uncommitted segments of one author. It holds as many as a stalled group accumulates.
#[derive(Default)]
struct SegmentCache {
    segments: HashMap<Digest, Arc<Segment>>,
    arrival_order: VecDeque<Digest>,
    entry_count: usize,
}

impl SegmentCache {
    fn insert_segment(&mut self, segment: &Arc<Segment>) {
        if self.segments.insert(segment.digest(), segment.clone()).is_none() {
            self.entry_count += segment.entries().len();
            self.arrival_order.push_back(segment.digest());
        }
        while (self.arrival_order.len() > MAX_BUFFERED_SEGMENTS
            || self.entry_count > MAX_BUFFERED_ENTRIES)
            && let Some(oldest) = self.arrival_order.pop_front()
        {
            self.remove_segment(oldest);
        }
    }

    fn remove_segment(&mut self, digest: Digest) {
        self.entry_count -=
            self.segments.remove(&digest).map_or(0, |segment| segment.entries().len());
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
    committed_view: View,
    /// The segments that the latest `FetchBlock` reported as held.
    fetched_block_prefix: Extensions,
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
        let (fetched_block_prefix, caches, peers, effects) = Default::default();
        let ReplicaContext { group, operator, .. } = *context;
        Self {
            stage,
            group,
            operator,
            min_entry_count,
            committed_view: 0,
            fetched_block_prefix,
            caches,
            peers,
            effects,
        }
    }

    fn send_message(&self, peer: OperatorId, message: OrderingMessage, outbox: &mut Outbox) {
        outbox.push(Effect::SendToPeer(self.group, peer, PeerMessage::Ordering(message)));
    }

    fn send_proposal(&mut self, proposal: &Proposal, outbox: &mut Outbox) {
        // After a timeout, attachments could make the next view time out too.
        let may_attach =
            proposal.tc.is_none() && proposal.block.count_entries() <= MAX_ATTACHED_ENTRIES;
        for recipient in self.operator.peers() {
            let peer = &mut self.peers[recipient.index()];
            peer.fetchable = Some(proposal.clone());
            let held_counts = if may_attach {
                peer.logs.each_mut().map(LogState::begin_proposal)
            } else {
                [usize::MAX; OPERATOR_COUNT]
            };
            let compact = CompactProposal::new(proposal, held_counts);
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

    /// The segments of block `id` that this replica holds, if its compact proposal is incomplete.
    fn find_pinned_segments(&self, id: BlockId) -> Option<&Extensions> {
        self.peers.iter().find_map(|peer| {
            let (compact, _) = peer.incomplete.as_ref()?;
            (compact.proposal.block.view == id.view && compact.compute_block_id() == id)
                .then_some(&peer.pinned)
        })
    }

    fn forward_effects(&mut self, outbox: &mut Outbox) {
        for mut effect in std::mem::take(&mut self.effects) {
            match &mut effect {
                Effect::SendToPeer(
                    _,
                    _,
                    PeerMessage::Ordering(OrderingMessage::FetchBlock(id, held_counts)),
                ) => {
                    self.fetched_block_prefix =
                        self.find_pinned_segments(*id).cloned().unwrap_or_default();
                    *held_counts = self.fetched_block_prefix.each_ref().map(Vec::len);
                }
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
                Effect::Deliver(_, ReplicaInput::Execution(ExecutionInput::Execute(committed))) => {
                    let block = &committed.certified.block;
                    self.committed_view = block.view;
                    for (cache, segments) in self.caches.iter_mut().zip(&block.extensions) {
                        segments.iter().for_each(|segment| cache.remove_segment(segment.digest()));
                    }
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
            OrderingInput::Peer(sender, OrderingMessage::Block(block, proposal)) => {
                let block = prepend_segments(self.fetched_block_prefix.clone(), &block);
                let input = OrderingInput::Peer(sender, OrderingMessage::Block(block, proposal));
                self.stage.handle(input, now, &mut self.effects);
            }
            input => self.stage.handle(input, now, &mut self.effects),
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        for author in self.operator.peers() {
            self.expand_proposal(author, now);
            let PeerState { incomplete, pinned, .. } = &mut self.peers[author.index()];
            if let Some((compact, is_fetched)) = incomplete
                && compact.proposal.block.view > self.committed_view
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
