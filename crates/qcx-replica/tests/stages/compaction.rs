//! Proposals that name their segments by digest.

use crate::fixture::*;
use qcx_consensus::{Block, BlockId, Certificates, ProposalStatement};
use qcx_protocol::{Digest, OperatorId, Signature, Timestamp};
use qcx_replica::ordering::{
    CompactProposal, HedgedMessage, OrderingInput, OrderingMessage, Proposal, ProposalCompactor,
};
use qcx_replica::{Effect, Outbox, PeerMessage, Stage};
use qcx_sequencer::{Link, LogTip, MAX_UNCOMMITTED_SEGMENTS, RequestKey, Segment, SignedSegment};
use std::sync::Arc;

/// Broadcasts every proposal that it receives.
struct EchoStage;

impl Stage for EchoStage {
    type Input = OrderingInput;

    fn handle(&mut self, input: OrderingInput, _: Timestamp, outbox: &mut Outbox) {
        if let OrderingInput::Peer(_, message @ OrderingMessage::Proposal(_)) = input {
            outbox.push(Effect::Broadcast(GROUP, PeerMessage::Ordering(message)));
        }
    }

    fn poll(&mut self, _: Timestamp, _: &mut Outbox) -> Option<Timestamp> {
        None
    }
}

/// Returns the first message that `compactor` sends in response.
fn deliver_message(
    compactor: &mut ProposalCompactor,
    sender: usize,
    message: OrderingMessage,
) -> Option<OrderingMessage> {
    let mut outbox = Outbox::new();
    compactor.handle(
        OrderingInput::Peer(OperatorId::ALL[sender], message),
        START_TIME,
        &mut outbox,
    );
    compactor.poll(START_TIME, &mut outbox);
    outbox.into_iter().find_map(|effect| match effect {
        Effect::Broadcast(_, PeerMessage::Ordering(message))
        | Effect::SendToPeer(_, _, PeerMessage::Ordering(message)) => Some(message),
        _ => None,
    })
}

#[test]
fn byzantine_replica_cannot_evict_the_segments_that_a_fetch_reported_as_held() {
    let venue = TestVenue::new(4, 2);
    let [mut leader, mut voter] = [(0, 0), (1, usize::MAX)].map(|(index, min_entry_count)| {
        ProposalCompactor::new(
            Box::new(EchoStage),
            &venue.create_replica_context(index),
            min_entry_count,
        )
    });
    let create_segment = |index| Arc::new(Segment::new(1, Vec::new(), Timestamp(index), None));
    let extensions = [vec![], vec![], vec![], vec![create_segment(0), create_segment(1)]];
    let block = Block { view: 1, author: OperatorId::ALL[0], parent: BlockId::GENESIS, extensions };
    let id = block.compute_id();
    let signature =
        venue.create_replica_context(0).sign(&ProposalStatement { group: GROUP, block: id });
    let deliver_segment = |voter: &mut ProposalCompactor, index| {
        let signed = SignedSegment {
            parent: LogTip::EMPTY,
            segment: create_segment(index),
            signature,
            request_sizes: Vec::new(),
        };
        deliver_message(voter, 3, OrderingMessage::Segment(signed.into()));
    };
    let parent_qc = Certificates::genesis(GROUP).high_qc;
    let proposal =
        Proposal { block: block.into(), signature, tip_signatures: [None; 4], parent_qc, tc: None };

    deliver_segment(&mut voter, 0);
    let compact = deliver_message(&mut leader, 0, OrderingMessage::Proposal(proposal.into()));
    let fetch = deliver_message(&mut voter, 0, compact.unwrap());
    (2..5000).for_each(|index| deliver_segment(&mut voter, index));
    let reply = deliver_message(&mut leader, 1, fetch.unwrap());
    let result = deliver_message(&mut voter, 0, reply.unwrap());
    let Some(OrderingMessage::Proposal(expanded)) = result else { panic!("{result:?}") };
    assert_eq!(expanded.block.compute_id(), id);
}

#[test]
fn compact_proposal_with_too_many_digests_or_another_author_is_not_kept() {
    let context = TestVenue::new(4, 2).create_replica_context(1);
    for (sender, digest_count, is_fetch_expected) in [
        (0, MAX_UNCOMMITTED_SEGMENTS, true),
        (0, MAX_UNCOMMITTED_SEGMENTS + 1, false),
        (2, 1, false),
    ] {
        let (author, extensions) = (OperatorId::ALL[0], Default::default());
        let proposal = Proposal {
            block: Block { view: 1, author, parent: BlockId::GENESIS, extensions }.into(),
            signature: Signature([0; 64]),
            tip_signatures: [None; 4],
            parent_qc: Certificates::genesis(GROUP).high_qc,
            tc: None,
        };
        let segment_digests = [vec![Digest::ZERO; digest_count], vec![], vec![], vec![]];
        let message =
            OrderingMessage::CompactProposal(CompactProposal { proposal, segment_digests }.into());
        let mut voter = ProposalCompactor::new(Box::new(EchoStage), &context, 0);
        assert_eq!(deliver_message(&mut voter, sender, message).is_some(), is_fetch_expected);
    }
}

/// The cache limits its entries, and so only the links that belong to one.
#[test]
fn hedged_segment_with_more_links_than_entries_is_not_kept() {
    let context = TestVenue::new(4, 2).create_replica_context(1);
    let mut voter = ProposalCompactor::new(Box::new(EchoStage), &context, 0);
    let predecessor = RequestKey { digest: Digest::ZERO, expires_at: Timestamp::MAX };
    for (link_count, expected_reference_count) in [(0, 2), (1, 1)] {
        let links = vec![Link { entry_index: 0, predecessor }; link_count];
        let segment = Arc::new(Segment::new(1, Vec::new(), START_TIME, None).with_links(links));
        let signed = SignedSegment {
            parent: LogTip::EMPTY,
            segment: segment.clone(),
            signature: Signature([0; 64]),
            request_sizes: Vec::new(),
        };
        deliver_message(
            &mut voter,
            3,
            OrderingMessage::Hedged(0, HedgedMessage::Segment(signed.into())),
        );
        assert_eq!(Arc::strong_count(&segment), expected_reference_count);
    }
}
