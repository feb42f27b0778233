//! Signatures that are verified after intake.

use crate::execution_harness::*;
use crate::fixture::*;
use crate::frontend_harness::*;
use qcx_protocol::message::RefusalCause;
use qcx_protocol::signature::MIN_VERIFICATION_TIME;
use qcx_protocol::*;
use qcx_replica::execution::{
    Execution, ExecutionConfig, ExecutionInput, ExecutionMessage, GroupState,
};
use qcx_replica::frontend::{FrontendConfig, FrontendInput, FrontendNotice};
use qcx_replica::ordering::OrderingInput;
use qcx_replica::verification::{
    QueuedBatch, RelayedRequest, SharedBatch, Verdicts, Verification, VerificationInput,
    VerifiedBlock, select_verifiers,
};
use qcx_replica::{ConnectionId, Effect, Outbox, PeerMessage, ReplicaInput, Stage};

/// Returns the digests of those `requests` whose verification is deferred. All must be admitted.
fn list_deferred(
    harness: &mut FrontendHarness,
    connection: ConnectionId,
    requests: &[SignedRequest],
) -> Vec<Digest> {
    harness.queue_requests(connection, requests);
    let admitted =
        Vec::from_iter(harness.poll_effects().into_iter().flat_map(|effect| match effect {
            Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Admit(requests))) => requests,
            _ => Vec::new(),
        }));
    assert_eq!(admitted.len(), requests.len());
    let deferred = admitted.iter().filter(|admitted| !admitted.is_verified);
    deferred.map(|admitted| admitted.request.digest()).collect()
}

fn run_verification(harness: &FrontendHarness, input: VerificationInput) -> Outbox {
    let mut stage = Verification::new(&harness.venue.create_replica_context(0));
    let mut outbox = Outbox::new();
    stage.handle(input, START_TIME, &mut outbox);
    let deadline = poll_until_idle(&mut stage, START_TIME, &mut outbox, |input| {
        let ReplicaInput::Verification(input) = input else { panic!("{input:?}") };
        input
    });
    assert_eq!(deadline, None);
    outbox
}

#[test]
fn deferral_is_earned_limited_and_ended_by_an_invalid_signature() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    let submit_orders = |harness: &mut FrontendHarness, request_count| {
        let requests = harness.sign_orders(1, request_count);
        list_deferred(harness, connection, &requests)
    };
    let deferred = submit_orders(&mut harness, 100);
    assert_eq!(deferred.len(), 16);
    assert_eq!(submit_orders(&mut harness, 100).len(), 84);

    let verdicts = Verdicts { valid: deferred[..3].to_vec(), invalid: vec![deferred[3]] };
    let (notice, mut outbox) = (FrontendNotice::Verdicts(verdicts.into()), Outbox::new());
    harness.frontend.handle(FrontendInput::Notice(GROUP, notice), harness.now, &mut outbox);
    let refusals = collect_verdicts(&outbox);
    assert_eq!(refusals, [(deferred[3], Err(RefusalCause::InvalidSignature))].into());
    assert_eq!(submit_orders(&mut harness, 1), []);
}

/// Any deferred signature can be invalid, and peers skip a leader that logs over 128 invalid ones; see
/// `honest_peer_that_two_accounts_flood_is_in_deficit_for_100_seconds`.
#[test]
#[should_panic(expected = "unverified signatures exceed the peers' allowance")]
fn known_issue_two_accounts_can_get_an_honest_leader_skipped() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let mut deferred_count = 0;
    for account in [1, 2] {
        let connection = harness.connect_registered_account(account);
        // The first round earns the deferral of the second.
        for _ in 0..2 {
            let requests = harness.sign_orders(account, 100);
            deferred_count += list_deferred(&mut harness, connection, &requests).len();
        }
    }
    assert!(
        deferred_count <= 128,
        "{deferred_count} unverified signatures exceed the peers' allowance"
    );
}

#[test]
fn deferral_limit_of_a_busy_account_grows_to_its_bound_and_expired_requests_free_it() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    let requests = harness.sign_orders(1, 2100);
    // Ten requests with a verdict at a time stay below every limit.
    for _ in 0..3200 {
        let valid = list_deferred(&mut harness, connection, &requests[..10]);
        assert_eq!(valid.len(), 10);
        harness
            .send_notice(0, FrontendNotice::Verdicts(Verdicts { valid, invalid: vec![] }.into()));
    }
    assert_eq!(list_deferred(&mut harness, connection, &requests).len(), 2048);
    for _ in 0..11 {
        harness.now = harness.now + std::time::Duration::from_secs(1);
        harness.poll_effects();
    }
    let requests = harness.sign_orders(1, 1);
    assert_eq!(list_deferred(&mut harness, connection, &requests).len(), 1);
}

#[test]
fn dropped_request_frees_its_accounts_limit_but_a_dropped_copy_does_not() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    let requests = harness.sign_orders(1, 32);
    let deferred = list_deferred(&mut harness, connection, &requests[..16]);
    let dropped = [(deferred[0], harness.now), (deferred[1], Timestamp(harness.now.0 + 1))];
    harness.send_notice(0, FrontendNotice::Dropped(dropped.into()));
    assert_eq!(list_deferred(&mut harness, connection, &requests[16..]).len(), 1);
}

#[test]
fn request_that_ordering_refuses_is_refused_to_its_connection() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    let other_frontend = ConnectionId { frontend_index: 1, ..connection };
    let requests = [(connection, Digest([1; 32])), (other_frontend, Digest([2; 32]))];
    harness.send_notice(0, FrontendNotice::Refused(RefusalCause::Overloaded, requests.into()));
    let verdicts = Vec::from_iter(collect_verdicts(&harness.poll_effects()));
    assert_eq!(verdicts, [(Digest([1; 32]), Err(RefusalCause::Overloaded))]);
}

#[test]
fn forgery_from_another_connection_does_not_end_an_accounts_deferral() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let (owner, (forger, _)) = (harness.connect_registered_account(1), harness.open_connection());
    let requests = harness.sign_orders(1, 2);
    harness.submit_requests(owner, &requests[..1]);
    let verdicts = harness.submit_requests(forger, &[corrupt_signature(&requests[1])]);
    assert_eq!(verdicts, [Err(RefusalCause::InvalidSignature)]);
    assert_eq!(list_deferred(&mut harness, owner, &requests[1..]), [requests[1].digest()]);
}

#[test]
fn shared_batch_gives_each_group_its_own_verdicts() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let mut requests = harness.sign_orders(1, 4);
    requests[3] = corrupt_signature(&requests[3]);
    let digests = Vec::from_iter(requests.iter().map(SignedRequest::digest));
    let (mut batch, mut notices) = (SharedBatch::default(), Vec::new());
    for (group, requests) in [0, 7].map(GroupId).into_iter().zip(requests.chunks(2)) {
        let (queued, notice) = QueuedBatch::create_with_notice(requests.into(), START_TIME);
        notices.push(notice);
        let input = ReplicaInput::Verification(VerificationInput::Attest(queued));
        assert!(batch.filter_effect(Effect::Deliver(group, input)).is_none());
    }
    let Some(Effect::Deliver(_, ReplicaInput::Verification(input))) = batch.take_effect() else {
        panic!("the batch has no input")
    };
    assert!(batch.take_effect().is_none());
    let (mut attested, mut verdicts) = (Vec::new(), Vec::new());
    for effect in run_verification(&harness, input) {
        match effect {
            Effect::Broadcast(
                group,
                PeerMessage::Execution(ExecutionMessage::Attestations(digests)),
            ) => attested.push((group.0, digests)),
            Effect::Deliver(group, ReplicaInput::Execution(ExecutionInput::Verdicts(own))) => {
                verdicts.push((group.0, own.valid, own.invalid))
            }
            _ => {}
        }
    }
    assert_eq!(attested, [(0, digests[..2].to_vec()), (7, vec![digests[2]])]);
    let expected = [(0, digests[..2].to_vec(), vec![]), (7, vec![digests[2]], vec![digests[3]])];
    assert_eq!(verdicts, expected);
}

#[test]
fn only_valid_signatures_are_attested() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let mut requests = harness.sign_orders(1, 600);
    let expected: Vec<_> = requests.iter().map(SignedRequest::digest).collect();
    for index in [0, 299, 601] {
        requests.insert(index, corrupt_signature(&requests[index]));
    }
    let (batch, _notice) = QueuedBatch::create_with_notice(requests, START_TIME);
    let outbox = run_verification(&harness, VerificationInput::Attest(batch));
    let attested = outbox.into_iter().flat_map(|effect| match effect {
        Effect::Broadcast(_, PeerMessage::Execution(ExecutionMessage::Attestations(digests))) => {
            digests
        }
        _ => Vec::new(),
    });
    assert_eq!(Vec::from_iter(attested), expected);
}

#[test]
fn relayed_forgeries_are_verified_in_small_steps_and_delay_no_other_author() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let valid = harness.sign_orders(1, 100);
    let [_, forger, honest_author, _] = OperatorId::ALL;
    let forged = valid.iter().map(|request| (forger, corrupt_signature(request)));
    let requests = forged.chain(valid.iter().map(|request| (honest_author, request.clone())));
    let requests = requests.map(|(author, request)| RelayedRequest { author, request }).collect();
    let outbox = run_verification(&harness, VerificationInput::Relayed(requests));
    let steps = outbox.iter().filter_map(|effect| match effect {
        Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Verified(step))) => {
            Some(Vec::from_iter(step.iter().map(|&(_, is_valid)| is_valid)))
        }
        _ => None,
    });
    let expected = [&[true; 100][..]].into_iter().chain([false; 100].chunks(8));
    assert_eq!(Vec::from_iter(steps), Vec::from_iter(expected));
}

#[test]
fn two_attestations_replace_verification_and_one_does_not() {
    let mut harness = ExecutionHarness::new();
    let valid = harness.venue.sign_registration(0, 1);
    let forged = corrupt_signature(&harness.venue.sign_registration(0, 2));
    for (sender, request) in [(1, &valid), (2, &valid), (3, &forged), (3, &forged)] {
        let message = ExecutionMessage::Attestations(vec![request.digest(); 2]);
        harness.handle_input(0, ExecutionInput::Peer(OperatorId::ALL[sender], message));
    }
    harness.execute_block(&[0], &create_block(1, vec![valid.clone(), forged]));
    let status = harness.replicas[0].stage.get_status();
    assert_eq!((status.attested_request_count, status.late_verification_count), (1, 1));
    assert_eq!(status.executed_event_count, valid.event_count() as u64);
}

#[test]
fn slower_processor_waits_longer_before_it_repeats_a_peers_verification() {
    for (factor, expected_late_count) in [(1, 200), (4, 0)] {
        let mut harness = ExecutionHarness::new();
        let config = ExecutionConfig {
            verification_time: MIN_VERIFICATION_TIME * factor,
            ..Default::default()
        };
        let context = harness.venue.create_replica_context(0);
        harness.replicas[0].stage = Execution::new(context, config, None).unwrap();
        harness.handle_input(0, ExecutionInput::SetReady(true));
        let requests = (1..).map(|id| harness.venue.sign_registration(0, id));
        let is_peers_share =
            |request: &_| select_verifiers(request, |_| true).all(|id| id.index() != 0);
        let requests = Vec::from_iter(requests.filter(is_peers_share).take(200));
        let digests = Vec::from_iter(requests.iter().map(SignedRequest::digest));
        harness.execute_block(&[0], &create_block(1, requests));
        harness.advance_time(5);
        for sender in [1, 2] {
            let message = ExecutionMessage::Attestations(digests.clone());
            harness.handle_input(0, ExecutionInput::Peer(OperatorId::ALL[sender], message));
        }
        let status = harness.replicas[0].stage.get_status();
        assert_eq!(
            (status.executed_height, status.late_verification_count),
            (1, expected_late_count)
        );
    }
}

#[test]
fn attestation_of_a_retired_operator_does_not_count() {
    let mut harness = ExecutionHarness::new();
    let context = harness.venue.create_replica_context(0);
    let committees = context.committees.clone();
    harness.replicas[0].stage = Execution::new(context, Default::default(), None).unwrap();
    let forged = corrupt_signature(&harness.venue.sign_registration(0, 1));
    let create_attestation = |sender: usize| {
        let message = ExecutionMessage::Attestations(vec![forged.digest()]);
        ExecutionInput::Peer(OperatorId::ALL[sender], message)
    };
    harness.handle_input(0, create_attestation(1));
    let mut chain = CommitteeChain::from_genesis(&harness.venue.genesis);
    testing::append_test_change(&mut chain, OperatorId::ALL[1]);
    committees.apply_changes(chain.changes()).unwrap();
    harness.handle_input(0, create_attestation(2));
    harness.execute_block(&[0], &create_block(1, vec![forged]));
    let status = harness.replicas[0].stage.get_status();
    assert_eq!((status.executed_height, status.executed_event_count), (1, 0));
}

/// Returns six registrations, without verdicts, of which the first `forged_count` are forged.
fn create_registrations(harness: &mut ExecutionHarness, forged_count: usize) -> Vec<SignedRequest> {
    let mut requests = Vec::from_iter((1..=6).map(|id| harness.venue.sign_registration(0, id)));
    requests[..forged_count].iter_mut().for_each(|request| *request = corrupt_signature(request));
    requests
}

#[test]
fn a_header_replaces_verification_only_if_two_operators_declare_all_requests_valid() {
    // The number of forgeries, whether the header declares them, its signers, and how many of
    // their signatures are valid.
    for (forged_count, declares_forgeries, signers, valid_count, expected_late_count) in [
        (0, true, [1, 2], 2, 0),
        (1, true, [1, 2], 2, 6),
        (1, false, [3, 3], 2, 6),
        (1, false, [3, 2], 1, 6),
    ] {
        let mut harness = ExecutionHarness::new();
        let requests = create_registrations(&mut harness, forged_count);
        let block = create_block(1, requests.clone());
        let invalid_indexes = (0..forged_count as u32).filter(|_| declares_forgeries).collect();
        let verified = VerifiedBlock::from_verdicts(block.certified, invalid_indexes);
        let committees = [harness.venue.committee.clone()];
        let mut state = GroupState::new(&harness.venue.genesis, GROUP);
        let header = state.execute_block(verified, &committees, block.time).header;
        let mut signed = harness.sign_header(header, &signers);
        signed.signatures[valid_count..].iter_mut().for_each(|share| share.signature.0[0] ^= 1);
        harness.send_headers(3, 0, vec![signed]);
        harness.execute_block(&[0], &create_block(1, requests.clone()));
        let status = harness.replicas[0].stage.get_status();
        let event_count = requests[0].event_count() * (6 - forged_count);
        assert_eq!(status.late_verification_count, expected_late_count);
        assert_eq!(status.executed_event_count, event_count as u64);
    }
}
