//! Sends proposals with segment digests instead of segments, which their authors have broadcast.
//!
//! A replica fetches the segments that it lacks from the leader. After repeated fetches for one
//! log, the leader attaches that log for a while, so a Byzantine replica that feeds only leaders
//! delays few views.

use super::{HedgedMessage, OrderingInput, OrderingMessage, Proposal};
use crate::execution::ExecutionInput;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use foldhash::HashMap;
use qcx_consensus::{Block, BlockId, View};
use qcx_protocol::{Digest, GroupId, OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_sequencer::{MAX_BUFFERED_ENTRIES, MAX_BUFFERED_SEGMENTS, MAX_SEGMENT_ENTRIES, Segment};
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
    pub proposal: Proposal,
    pub segment_digests: [Vec<Digest>; OPERATOR_COUNT],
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
}

/// A peer's compact proposal that waits for a segment.
struct IncompleteProposal {
    compact: CompactProposal,
    /// The segments of each log that precede its first missing one. Their author could evict them
    /// from its cache after a fetch has reported them as held.
    held: Extensions,
    is_fetched: bool,
}

impl IncompleteProposal {
    /// Takes over the segments that `previous` holds at the same indexes.
    fn new(compact: CompactProposal, previous: Option<Self>) -> Self {
        let mut held = previous.map(|previous| previous.held).unwrap_or_default();
        for (segments, digests) in held.iter_mut().zip(&compact.segment_digests) {
            let pairs = segments.iter().zip(digests);
            let match_count =
                pairs.take_while(|(segment, digest)| segment.digest() == **digest).count();
            segments.truncate(match_count);
        }
        Self { compact, held, is_fetched: false }
    }

    /// Continues at each log's first missing segment, so that a call without progress costs one
    /// lookup for each log. Returns whether all segments are held.
    fn resume_expansion(&mut self, caches: &[SegmentCache; OPERATOR_COUNT]) -> bool {
        let mut is_complete = true;
        for ((held, digests), cache) in
            self.held.iter_mut().zip(&self.compact.segment_digests).zip(caches)
        {
            let missing = digests[held.len()..].iter();
            held.extend(missing.map_while(|digest| cache.segments.get(digest).cloned()));
            is_complete &= held.len() == digests.len();
        }
        is_complete
    }

    fn view(&self) -> View {
        self.compact.proposal.block.view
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
    /// The view of the peer's latest compact proposal.
    latest_view: View,
    incomplete: Option<IncompleteProposal>,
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
        let incomplete = &mut self.peers[author.index()].incomplete;
        if let Some(IncompleteProposal { compact, held, .. }) =
            incomplete.take_if(|incomplete| incomplete.resume_expansion(&self.caches))
        {
            let proposal = Proposal {
                block: prepend_segments(held, &compact.proposal.block),
                ..compact.proposal
            };
            let input = OrderingInput::Peer(author, OrderingMessage::Proposal(Box::new(proposal)));
            self.stage.handle(input, now, &mut self.effects);
        }
    }

    /// The segments of block `id` that this replica holds, if its compact proposal is incomplete.
    fn find_held_segments(&self, id: BlockId) -> Option<&Extensions> {
        self.peers.iter().find_map(|peer| {
            let IncompleteProposal { compact, held, .. } = peer.incomplete.as_ref()?;
            (compact.proposal.block.view == id.view && compact.compute_block_id() == id)
                .then_some(held)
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
                        self.find_held_segments(*id).cloned().unwrap_or_default();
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
                Effect::Broadcast(_, PeerMessage::Ordering(OrderingMessage::Hedged(_, copy))) => {
                    if let HedgedMessage::Proposal(proposal) = copy
                        && proposal.block.count_entries() >= self.min_entry_count
                    {
                        let compact = CompactProposal::new(proposal, [usize::MAX; OPERATOR_COUNT]);
                        *copy = HedgedMessage::CompactProposal(compact.into());
                    }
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
        let input = match input {
            OrderingInput::Peer(
                author,
                OrderingMessage::Hedged(_, HedgedMessage::CompactProposal(compact)),
            ) => {
                if compact.proposal.block.view <= self.peers[author.index()].latest_view {
                    return;
                }
                OrderingInput::Peer(author, OrderingMessage::CompactProposal(compact))
            }
            input => input,
        };
        match &input {
            // The wrapped stage penalizes the sender.
            OrderingInput::Peer(sender, message) if message.validate(*sender).is_err() => {
                return self.stage.handle(input, now, &mut self.effects);
            }
            OrderingInput::Peer(author, OrderingMessage::Segment(signed)) => {
                self.caches[author.index()].insert_segment(&signed.segment);
            }
            OrderingInput::Peer(
                author,
                OrderingMessage::Hedged(_, HedgedMessage::Segment(signed)),
            ) if signed.segment.entries().len() <= MAX_SEGMENT_ENTRIES
                && signed.segment.has_valid_links() =>
            {
                self.caches[author.index()].insert_segment(&signed.segment);
            }
            OrderingInput::Peer(author, OrderingMessage::Proposal(proposal)) => {
                let incomplete = &mut self.peers[author.index()].incomplete;
                incomplete.take_if(|incomplete| incomplete.view() <= proposal.block.view);
            }
            _ => {}
        }
        match input {
            OrderingInput::Peer(author, OrderingMessage::CompactProposal(compact)) => {
                self.peers[author.index()].latest_view = compact.proposal.block.view;
                let incomplete = &mut self.peers[author.index()].incomplete;
                *incomplete = Some(IncompleteProposal::new(*compact, incomplete.take()));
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
            if let Some(incomplete) = &mut self.peers[author.index()].incomplete
                && incomplete.view() > self.committed_view
                && !std::mem::replace(&mut incomplete.is_fetched, true)
            {
                let held_counts = incomplete.held.each_ref().map(Vec::len);
                let message =
                    OrderingMessage::FetchProposal { view: incomplete.view(), held_counts };
                self.send_message(author, message, outbox);
            }
        }
        let deadline = self.stage.poll(now, &mut self.effects);
        self.forward_effects(outbox);
        deadline
    }
}
