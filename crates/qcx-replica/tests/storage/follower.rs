//! A follower executes only certified batches of the current chain, whatever a source sends.

use crate::chain::*;
use qcx_protocol::testing::append_test_change;
use qcx_protocol::*;
use qcx_replica::execution::CertifiedBatch;
use qcx_replica::follower::FollowerMessage;
use qcx_replica::history::encode_batch;
use qcx_replica::{Effect, PeerMessage, Replica, ReplicaContext, ReplicaInput, SharedCommittees};
use qcx_storage::MemoryDisk;
use std::sync::Arc;

/// Runs the ordering and execution stages of a follower of seats 1 and 2.
struct Follower {
    replica: Replica,
    stored_heights: Vec<Height>,
    halt_cause: Option<String>,
}

impl Follower {
    fn new() -> Self {
        let context = ReplicaContext {
            committees: SharedCommittees::new(
                CommitteeChain::from_genesis(&CONTEXTS[0].genesis),
                None,
            ),
            follower_sources: Some(OperatorId::ALL[1..3].into()),
            ..CONTEXTS[0].clone()
        };
        let replica =
            Replica::open(context, Default::default(), Arc::new(MemoryDisk::new()), [0; 32]);
        let mut follower =
            Self { replica: replica.unwrap(), stored_heights: Vec::new(), halt_cause: None };
        follower.run_stages(Vec::new());
        follower
    }

    fn run_stages(&mut self, mut inputs: Vec<ReplicaInput>) {
        let (now, Replica { ordering, execution, .. }) = (Timestamp(1 << 60), &mut self.replica);
        for _ in 0..100 {
            let mut outbox = Vec::new();
            for input in std::mem::take(&mut inputs) {
                match input {
                    ReplicaInput::Ordering(input) => ordering.handle(input, now, &mut outbox),
                    ReplicaInput::Execution(input) => execution.handle(input, now, &mut outbox),
                    ReplicaInput::History(qcx_replica::history::HistoryInput::Append(batch)) => {
                        self.stored_heights.push(batch.certificate.header.height);
                    }
                    _ => {}
                }
            }
            ordering.poll(now, &mut outbox);
            execution.poll(now, &mut outbox);
            for effect in outbox {
                match effect {
                    Effect::Deliver(_, input) => inputs.push(input),
                    Effect::Spawn(_, job) => {
                        let last_input = job.run(|input| inputs.push(input));
                        inputs.push(last_input);
                    }
                    Effect::Halt(cause) => self.halt_cause = Some(cause),
                    Effect::Broadcast(_, message) | Effect::SendToPeer(_, _, message) => {
                        assert!(matches!(message, PeerMessage::Follower(_)), "it sent {message:?}");
                    }
                    _ => {}
                }
            }
        }
    }

    fn receive_message(&mut self, source: usize, message: FollowerMessage) {
        self.run_stages(vec![PeerMessage::Follower(message).into_input(OperatorId::ALL[source])]);
    }

    fn receive_batches(&mut self, source: usize, batches: &[CertifiedBatch]) {
        let first_height = batches[0].certificate.header.height;
        let records = batches.iter().map(|batch| encode_batch(batch).into()).collect();
        self.receive_message(source, FollowerMessage::Batches { first_height, records });
    }
}

#[test]
fn overlapping_streams_store_each_batch_once_and_a_forgery_delays_nothing() {
    let (chain, mut follower) = (Chain::new(9), Follower::new());
    follower.receive_batches(1, &chain.batches[..3]);
    follower.receive_batches(2, &chain.batches[..5]);
    follower.receive_batches(1, &chain.batches[7..]);
    follower.receive_batches(3, &chain.batches[5..]);
    let mut forged = chain.batches[5..].to_vec();
    forged[0].certificate.signatures.pop();
    follower.receive_batches(1, &forged);
    assert_eq!(follower.stored_heights, Vec::from_iter(1..=5));
    follower.receive_batches(2, &chain.batches[5..]);
    assert_eq!((follower.stored_heights, follower.halt_cause), (Vec::from_iter(1..=9), None));
}

#[test]
fn batch_above_the_frame_limit_needs_no_leaves() {
    let (mut chain, mut follower) = (Chain::new(3), Follower::new());
    chain.batches[1].leaves.clear();
    follower.receive_batches(1, &chain.batches);
    assert_eq!((follower.stored_heights, follower.halt_cause), (vec![1, 2, 3], None));
}

#[test]
fn certified_batch_with_a_wrong_state_or_order_halts_the_follower() {
    let (mut wrong_state, mut unfair) = (Chain::new(3), Chain::new(2));
    let certificate = &mut wrong_state.batches[2].certificate;
    certificate.header.state_root = Digest::ZERO;
    certificate.signatures = sign_by_quorum(&certificate.header);
    let arrivals = unfair.create_trade();
    unfair.append_block_with_arrivals(&arrivals, arrivals.iter().rev().cloned().collect());
    for (chain, expected) in [(wrong_state, "diverged"), (unfair, "does not continue")] {
        let mut follower = Follower::new();
        follower.receive_batches(1, &chain.batches[..2]);
        follower.receive_batches(1, &chain.batches[2..]);
        assert_eq!(follower.stored_heights, [1, 2]);
        assert!(follower.halt_cause.unwrap().contains(expected));
    }
}

#[test]
fn three_committee_changes_after_its_last_batch_halt_the_follower() {
    let (chain, mut follower) = (Chain::new(2), Follower::new());
    follower.receive_batches(1, &chain.batches);
    let mut committees = CommitteeChain::from_genesis(&CONTEXTS[0].genesis);
    for seat in &OperatorId::ALL[..QUORUM] {
        assert_eq!(follower.halt_cause, None);
        append_test_change(&mut committees, *seat);
        let committee_changes = committees.changes().to_vec();
        follower.receive_message(2, FollowerMessage::Progress { height: 2, committee_changes });
    }
    assert!(follower.halt_cause.unwrap().contains("recoveries.toml"));
}
