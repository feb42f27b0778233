//! Header certification under message loss, restarts and a Byzantine peer.

use crate::execution_harness::*;
use crate::fixture::*;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::*;
use qcx_replica::Effect;
use qcx_replica::execution::{Execution, ExecutionInput, ExecutionMessage, GroupState};
use qcx_replica::frontend::FrontendNotice;

fn compute_first_header(harness: &ExecutionHarness) -> Header {
    let block = create_block(1, Vec::new());
    execute_block(&harness.venue, &mut GroupState::new(&harness.venue.genesis, GROUP), &block)
        .header
}

fn count_batch_notices(replica: &TestReplica) -> usize {
    let is_batch =
        |effect: &&Effect| matches!(effect, Effect::NotifyFrontends(_, FrontendNotice::Batch(..)));
    replica.effects.iter().filter(is_batch).count()
}

fn corrupt_signatures(mut signed: SignedHeader) -> SignedHeader {
    signed.signatures.iter_mut().for_each(|share| share.signature.0[40] ^= 1);
    signed
}

#[test]
fn three_replicas_certify_in_order_and_become_idle() {
    let mut harness = ExecutionHarness::new();
    harness.replicas[3].is_connected = false;
    harness.execute_empty_blocks(&[0, 1, 2], 1..=300);
    harness.advance_time(50);
    for replica in &harness.replicas[..3] {
        assert_eq!(replica.list_stored_heights(), Vec::from_iter(1..=300));
    }
    harness.advance_time(200);
    assert!(harness.is_idle());
}

#[test]
fn clients_are_notified_at_once_but_storage_waits_for_a_quorum() {
    let mut harness = ExecutionHarness::new();
    let block = create_checkpoint_block(1, vec![harness.venue.sign_registration(0, 1)]);
    harness.execute_block(&[0, 1], &block);
    assert_eq!(count_batch_notices(&harness.replicas[0]), 1);
    harness.advance_time(500);
    assert!(
        harness.replicas[0].history.is_empty() && harness.replicas[0].list_snapshots().is_empty()
    );
    harness.execute_block(&[2], &block);
    harness.advance_time(20);
    assert_eq!(
        (harness.replicas[0].history.len(), harness.replicas[0].list_snapshots().len()),
        (1, 1)
    );
}

#[test]
fn lost_signatures_are_requested() {
    let mut harness = ExecutionHarness::new();
    harness.replicas.iter_mut().for_each(|replica| replica.is_connected = false);
    harness.execute_empty_blocks(&[0, 1, 2], 1..=10);
    harness.advance_time(1_000);
    harness.replicas[..3].iter_mut().for_each(|replica| replica.is_connected = true);
    harness.advance_time(150);
    assert!(harness.replicas[..3].iter().all(|replica| replica.history.len() == 10));
}

#[test]
fn byzantine_replica_that_arrives_first_neither_certifies_nor_blocks() {
    let mut harness = ExecutionHarness::new();
    let header = compute_first_header(&harness);
    let forged = corrupt_signatures(harness.sign_header(header, &[1, 2, 3]));
    harness.send_headers(3, 0, vec![forged.clone()]);
    harness.execute_empty_blocks(&[0], 1..=1);
    harness.advance_time(20);
    harness.send_headers(1, 0, vec![harness.sign_header(header, &[1, 1, 0]); 2]);
    harness.advance_time(20);
    assert!(harness.replicas[0].history.is_empty());

    harness.send_headers(3, 0, vec![forged.clone()]);
    harness.send_headers(2, 0, vec![harness.sign_header(header, &[2])]);
    for _ in 0..10 {
        harness.send_headers(3, 0, vec![forged.clone()]);
        harness.advance_time(1);
    }
    assert_eq!(harness.replicas[0].history, [harness.sign_header(header, &[0, 1, 2])]);
    let invalid_counts = harness.replicas[0].stage.get_status().invalid_signature_counts;
    assert!(matches!(invalid_counts, [0, 0, 0, count] if count > 0));
}

#[test]
fn flood_of_future_headers_and_requests_is_bounded() {
    let mut harness = ExecutionHarness::new();
    harness.execute_empty_blocks(&[0, 1, 2], 1..=1);
    harness.advance_time(20);
    harness.replicas[0].sent_message_count = 0;
    let mut signed = harness.sign_header(compute_first_header(&harness), &[3]);
    for height in (0..20_000).chain([Height::MAX]) {
        signed.header.height = height;
        harness.send_headers(3, 0, vec![signed.clone(); 2]);
        let request =
            ExecutionMessage::RequestHeaders { first_height: height, last_height: Height::MAX };
        harness.handle_input(0, ExecutionInput::Peer(OperatorId::ALL[3], request));
    }
    harness.advance_time(20);
    assert_eq!(harness.replicas[0].stage.get_status().early_header_count, 1_024);
    assert_eq!(harness.replicas[0].sent_message_count, 1);
}

#[test]
fn one_byzantine_replica_cannot_fake_a_divergence() {
    let template = ExecutionHarness::new();
    let header = compute_first_header(&template);
    let wrong = Header { state_root: Digest::ZERO, ..header };
    let mut half_forged = template.sign_header(wrong, &[3, 2]);
    half_forged.signatures[1].signature.0[40] ^= 1;
    for message in [
        template.sign_header(wrong, &[3, 3]),
        half_forged,
        template.sign_header(Header { group: GroupId(1), ..header }, &[1, 2, 3]),
        template.sign_header(Header { epoch: 1, ..header }, &[1, 2, 3]),
    ] {
        let mut harness = ExecutionHarness::new();
        harness.execute_empty_blocks(&[0, 1, 2], 1..=1);
        harness.send_headers(3, 0, vec![message]);
        harness.advance_time(20);
        assert_eq!(harness.replicas[0].find_halt_message(), None);
        assert_eq!(harness.replicas[0].list_stored_heights(), [1]);
    }
}

#[test]
fn lost_header_with_the_signature_of_a_remaining_key_is_no_divergence() {
    let mut harness = ExecutionHarness::new();
    let mut chain = CommitteeChain::from_genesis(&harness.venue.genesis);
    [2, 3].iter().for_each(|&seat| testing::append_test_change(&mut chain, OperatorId::ALL[seat]));
    let context = harness.venue.create_replica_context(0);
    context.committees.apply_changes(chain.changes()).unwrap();
    harness.replicas[0].stage = Execution::new(context, Default::default(), None).unwrap();
    harness.execute_empty_blocks(&[0], 1..=1);
    let own = compute_first_header(&harness);
    let lost = Header { block: Digest([1; 32]), ..own };
    for (header, is_divergence) in
        [(lost, false), (Header { state_root: Digest::ZERO, ..own }, true)]
    {
        let signatures = testing::sign_as_test_committee(&chain, &OperatorId::ALL[1..3], &header);
        harness.send_headers(2, 0, vec![SignedHeader { header, signatures }]);
        harness.advance_time(20);
        assert_eq!(harness.replicas[0].stage.get_status().has_diverged, is_divergence);
    }
}

#[test]
fn divergent_replica_halts_and_stores_nothing() {
    let mut harness = ExecutionHarness::new();
    let registration = harness.venue.sign_registration(0, 1);
    harness.execute_block(&[0], &create_checkpoint_block(1, vec![registration.clone()]));
    harness.execute_empty_blocks(&[1, 2], 1..=1);
    harness.advance_time(20);
    harness.execute_block(&[0], &create_block(2, vec![registration]));
    let [divergent, honest, ..] = &harness.replicas;
    assert!(divergent.find_halt_message().unwrap().contains("resynchronize"));
    let status = divergent.stage.get_status();
    assert_eq!((status.has_diverged, status.is_ready, status.executed_height), (true, false, 1));
    assert!(divergent.history.is_empty() && divergent.list_snapshots().is_empty());
    assert_eq!(honest.find_halt_message(), None);
}

#[test]
fn replay_of_local_history_is_silent_and_keeps_the_newest_snapshot() {
    for readable_count in 0..=3 {
        let mut harness = ExecutionHarness::new();
        let blocks = [1, 2, 3].map(|height| {
            create_checkpoint_block(height, vec![harness.venue.sign_registration(0, height)])
        });
        blocks.iter().for_each(|block| harness.execute_block(&[0, 1, 2], block));
        harness.advance_time(50);
        harness.restart_replica(0);
        harness.send_stored_headers(0, readable_count);
        blocks.iter().for_each(|block| harness.execute_block(&[0], block));
        harness.advance_time(500);
        let replica = &harness.replicas[0];
        assert_eq!((replica.sent_message_count, count_batch_notices(replica)), (0, 0));
        assert_eq!(replica.list_stored_heights(), [1, 2, 3]);
        assert_eq!(replica.stage.get_status().certified_height, 3);
        assert!(matches!(&replica.list_snapshots()[..], [snapshot] if snapshot.height == 3));
    }
}

#[test]
fn replay_that_differs_from_history_halts() {
    for readable_count in 0..=3 {
        let mut harness = ExecutionHarness::new();
        harness.execute_empty_blocks(&[0, 1, 2], 1..=3);
        harness.advance_time(50);
        harness.restart_replica(0);
        harness.send_stored_headers(0, readable_count);
        harness.execute_block(
            &[0],
            &create_checkpoint_block(1, vec![harness.venue.sign_registration(0, 1)]),
        );
        harness.execute_empty_blocks(&[0], 2..=3);
        assert!(harness.replicas[0].stage.get_status().has_diverged);
        assert!(harness.replicas[0].list_snapshots().is_empty());
    }
}

#[test]
fn restart_of_all_replicas_completes_histories_of_different_lengths() {
    let mut harness = ExecutionHarness::new();
    harness.execute_empty_blocks(&[0, 1, 2, 3], 1..=3_000);
    harness.advance_time(500);
    harness.replicas[3].is_connected = false;
    for (index, durable_count) in [(0, 2_900), (1, 1_500), (2, 0)] {
        harness.replicas[index].history.truncate(durable_count);
        harness.restart_replica(index);
    }
    harness.execute_empty_blocks(&[0, 1, 2], 1..=3_000);
    harness.advance_time(200);
    for replica in &harness.replicas[..3] {
        assert_eq!(replica.list_stored_heights(), Vec::from_iter(1..=3_000));
        assert!(replica.sent_message_count < 30, "{} messages", replica.sent_message_count);
    }
}

#[test]
fn forged_shares_do_not_suppress_the_request_for_a_lost_signature() {
    let mut harness = ExecutionHarness::new();
    harness.replicas[2].is_connected = false;
    harness.execute_empty_blocks(&[0, 1, 2], 1..=1);
    harness.replicas[2].is_connected = true;
    let forged = corrupt_signatures(harness.sign_header(compute_first_header(&harness), &[2, 3]));
    for _ in 0..150 {
        harness.send_headers(3, 0, vec![forged.clone()]);
        harness.advance_time(1);
    }
    assert_eq!(harness.replicas[0].list_stored_heights(), [1]);
}

#[test]
fn former_byzantine_replica_can_complete_a_quorum() {
    let mut harness = ExecutionHarness::new();
    harness.execute_empty_blocks(&[0, 1], 1..=1);
    let forged = corrupt_signatures(harness.sign_header(compute_first_header(&harness), &[3]));
    harness.send_headers(3, 0, vec![forged]);
    harness.advance_time(20);
    harness.execute_empty_blocks(&[3], 1..=1);
    harness.advance_time(1_200);
    assert_eq!(harness.replicas[0].list_stored_heights(), [1]);
}
