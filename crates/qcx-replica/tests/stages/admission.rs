//! Intake limits and rate limits.

use crate::fixture::*;
use crate::frontend_harness::*;
use qcx_protocol::controls::Authorities;
use qcx_protocol::event::Action;
use qcx_protocol::genesis::Authority;
use qcx_protocol::message::ClientMessage;
use qcx_protocol::message::RefusalCause::*;
use qcx_protocol::request::{MAX_REQUEST_LIFETIME, Request};
use qcx_protocol::rules::MarketStatus;
use qcx_protocol::shard_move::*;
use qcx_protocol::*;
use qcx_replica::frontend::*;
use qcx_replica::ordering::{OrderingInput, SenderKind};
use qcx_replica::{Effect, ReplicaInput};
use std::time::Duration;

fn create_limited_harness() -> FrontendHarness {
    FrontendHarness::new(FrontendConfig {
        account_limit: RateLimit { per_second: 100, burst: 20 },
        // Enough for one registration: 3 events and 2 approvals.
        approved_limit: RateLimit { per_second: 1, burst: 50 },
        anonymous_limit: RateLimit { per_second: 1, burst: 5 },
        ..FrontendConfig::default()
    })
}

#[test]
fn expires_at_is_bounded_by_the_horizon_and_the_log_clock() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let (clock_offset, horizon) = (
        qcx_replica::ClockOffset::from(Duration::from_secs(100)),
        START_TIME - Duration::from_secs(50),
    );
    let load = OrderingLoad { is_accepting: true, clock_offset, horizon, ..Default::default() };
    harness.send_notice(0, FrontendNotice::Load(load));
    let connection = harness.connect_registered_account(1);
    let (max_time, step) =
        (START_TIME + clock_offset + MAX_REQUEST_LIFETIME, Duration::from_nanos(1));
    let requests =
        [horizon - step, horizon, max_time, max_time + step, Timestamp::MAX].map(|expires_at| {
            let request = Request { expires_at, ..create_request(0, 1, 1, [create_place()]) };
            harness.venue.sign_request(request, &derive_account_key(1))
        });
    let expected = [Err(Expired), Ok(()), Ok(()), Err(TooFarAhead), Err(TooFarAhead)];
    assert_eq!(harness.submit_requests(connection, &requests), expected);
}

#[test]
fn refusals_name_the_state_of_the_shard() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    harness.send_notice(0, FrontendNotice::Load(OrderingLoad::default()));
    harness.send_notice(1, FrontendNotice::DiskFull(true));
    assert_eq!(harness.submit_action(connection, 4, 1, create_place()), Err(UnknownShard));
    assert_eq!(harness.submit_action(connection, 0, 1, create_place()), Err(Unavailable));
    assert_eq!(harness.submit_action(connection, 1, 1, create_place()), Err(DiskFull));
    assert_eq!(harness.submit_action(connection, 1, 1, create_cancel()), Ok(()));
}

#[test]
fn account_limit_spans_connections_and_refills() {
    let mut harness = create_limited_harness();
    let (first, second) = (harness.connect_registered_account(1), harness.log_in_accounts([1]));
    let other = harness.connect_registered_account(2);
    assert_eq!(harness.submit_orders(first, 1, 30), 20);
    assert_eq!(harness.submit_action(second, 1, 1, create_place()), Err(RateLimited));
    assert_eq!(harness.submit_orders(other, 2, 30), 20);
    harness.now = START_TIME + Duration::from_millis(105);
    assert_eq!(harness.submit_orders(first, 1, 30), 10);
}

#[test]
fn request_above_the_burst_needs_a_full_bucket_and_pays_its_whole_cost() {
    let mut harness = create_limited_harness();
    let connection = harness.connect_registered_account(1);
    for (elapsed_ms, expected) in [(0, Ok(())), (295, Err(RateLimited)), (305, Ok(()))] {
        harness.now = START_TIME + Duration::from_millis(elapsed_ms);
        let request = harness.sign_actions(0, 1, vec![create_place(); 30]);
        assert_eq!(harness.submit_requests(connection, &[request]), [expected]);
    }
}

#[test]
fn forged_replayed_and_foreign_key_requests_leave_the_allowance_intact() {
    let mut harness = create_limited_harness();
    let (victim, other) =
        (harness.connect_registered_account(1), harness.connect_registered_account(2));
    let replayed = harness.sign_orders(1, 30);
    let forged: Vec<_> = replayed.iter().map(corrupt_signature).collect();
    let foreign: Vec<_> = (replayed.iter())
        .map(|request| {
            harness
                .venue
                .sign_request(Request::clone(&request.decode_part(0)), &derive_account_key(2))
        })
        .collect();
    // Requests beyond the anonymous burst are refused without verification.
    let expected = [vec![Err(InvalidSignature); 5], vec![Err(RateLimited); 85]].concat();
    assert_eq!(harness.submit_requests(other, &[forged, replayed, foreign].concat()), expected);
    assert_eq!(harness.submit_orders(victim, 1, 20), 20);
}

#[test]
fn parts_of_a_request_must_be_in_one_group_and_are_all_charged() {
    let mut harness = create_limited_harness();
    let connection = harness.connect_registered_account(1);
    let first = Request::clone(&harness.sign_orders(1, 1)[0].decode_part(0));
    let requests = [1, 4, 2].map(|shard| {
        let parts = [first.clone(), Request { shard: ShardId(shard), ..first.clone() }];
        SignedRequest::sign_parts(
            parts,
            &harness.venue.committee.cluster_id,
            &derive_account_key(1),
        )
        .unwrap()
    });
    let expected = [Err(UnknownShard), Err(UnknownShard), Ok(())];
    assert_eq!(harness.submit_requests(connection, &requests), expected);
    assert_eq!(harness.submit_orders(connection, 1, 30), 18);
}

#[test]
fn unknown_keys_share_one_allowance() {
    let mut harness = create_limited_harness();
    let admitted_counts = (0..20).map(|account| {
        let connection = harness.log_in_accounts([account]);
        harness.submit_orders(connection, account, 2)
    });
    assert_eq!(admitted_counts.sum::<usize>(), 5);
}

#[test]
fn key_is_anonymous_once_every_shard_has_revoked_it() {
    let mut harness = create_limited_harness();
    let connection = harness.connect_registered_account(1);
    harness.change_account_key(1, true);
    harness.change_account_key(1, false);
    assert_eq!(harness.submit_orders(connection, 1, 10), 10);
    harness.change_account_key(1, false);
    assert_eq!(harness.submit_orders(connection, 1, 10), 5);
}

#[test]
fn approved_request_is_admitted_despite_anonymous_and_forged_traffic() {
    let mut harness = create_limited_harness();
    let (custodian, flooder) = (harness.log_in_accounts([]), harness.log_in_accounts([]));
    assert_eq!(harness.submit_orders(flooder, 9, 10), 5);
    let registration = harness.venue.sign_registration(0, 1);
    let mut forged = Request::clone(&registration.decode_part(0));
    forged.approvals[1].signature.0[40] ^= 1;
    let mut repeated = Request::clone(&registration.decode_part(0));
    repeated.approvals[1] = repeated.approvals[0];
    let requests = [forged, repeated]
        .map(|request| harness.venue.sign_request(request, &derive_account_key(9)));
    assert_eq!(
        harness.submit_requests(flooder, &requests),
        [Err(InvalidSignature), Err(RateLimited)]
    );
    let copied = [corrupt_signature(&registration)];
    assert_eq!(harness.submit_requests(flooder, &copied), [Err(InvalidSignature)]);
    let replayed = harness
        .venue
        .sign_request(Request::clone(&registration.decode_part(0)), &derive_account_key(9));
    let requests = [registration, replayed, harness.venue.sign_registration(2, 1)];
    assert_eq!(harness.submit_requests(custodian, &requests), [Ok(()), Err(RateLimited), Ok(())]);
}

/// Returns a certified entry of account 1 into shard 1, with the key of account 2 as a grant.
fn create_entry(harness: &FrontendHarness) -> entry::EntryProof {
    create_grant_entry(harness, 2)
}

/// Like `create_entry`, with the key of the account `grantee`.
fn create_grant_entry(harness: &FrontendHarness, grantee: u64) -> entry::EntryProof {
    use qcx_protocol::event::{ApiKey, Event, Scopes};
    use qcx_protocol::outcome::{AccountUpdate, Leaf, Outcome, Record};
    let api_key = ApiKey { key: derive_account_key(grantee).public_key(), scopes: Scopes::ALL };
    let keys = entry::RegistryKeys {
        owner_key: derive_account_key(1).public_key(),
        owner_proposed_at: Timestamp::ZERO,
        owner_replacement: None,
        grants: vec![entry::Grant { api_key, version: 1 }],
    };
    let (number, sequence, feed_index) = (OrderNumber(1), 2, 2);
    let event = Event::new(number, Action::AuthorizeEntry(ShardId(1)));
    let outcome = Outcome::EntryAuthorized(keys.clone().into());
    let leaf = Leaf::Account(AccountUpdate {
        shard: ShardId::REGISTRY,
        account: AccountId(1),
        feed_index: Some(feed_index),
        records: vec![Record::Executed { sequence, event, outcome }],
        time: None,
    });
    let tree = merkle::MerkleTree::new([merkle::hash_leaf(&codec::encode(&leaf))]);
    let header =
        header::Header { outcomes_root: tree.root(), ..testing::create_test_header(0, 0, 1) };
    let chain = CommitteeChain::from_genesis(&harness.venue.genesis);
    let signatures = testing::sign_as_test_committee(&chain, &OperatorId::ALL[..3], &header);
    let (proof, certificate) = (tree.prove_leaf(0), header::SignedHeader { header, signatures });
    entry::EntryProof { keys, number, sequence, feed_index, proof, certificate, signer_epoch: 0 }
}

#[test]
fn entry_is_admitted_despite_anonymous_forged_and_granted_traffic() {
    assert_entry_limits(create_limited_harness());
}

#[test]
fn forged_entry_costs_its_account_nothing_under_rules_without_result_limits() {
    let mut harness = create_limited_harness();
    let changes = [KeyChange::Rules { shard: ShardId(1), version: rules::RulesVersion::V5 }].into();
    harness.send_notice(1, FrontendNotice::Keys { changes, is_complete: false });
    assert_entry_limits(harness);
}

fn assert_entry_limits(mut harness: FrontendHarness) {
    let (proof, mut number) = (create_entry(&harness), 0);
    let mut forged = proof.clone();
    forged.keys.grants[0].api_key.key = derive_account_key(9).public_key();
    let flooder = harness.log_in_accounts([]);
    assert_eq!(harness.submit_orders(flooder, 9, 10), 5);
    // Each case has the account whose key signs.
    for (signer, proof, expected) in [
        (9, &proof, Err(RateLimited)),
        (9, &forged, Err(InvalidSignature)),
        (2, &proof, Ok(())),
        (2, &proof, Err(RateLimited)),
        (1, &proof, Ok(())),
    ] {
        number += 1;
        let request = create_request(1, 1, number, vec![Action::EnterShard(proof.clone().into())]);
        let request = harness.venue.sign_request(request, &derive_account_key(signer));
        let connection = harness.log_in_accounts([signer]);
        assert_eq!(harness.submit_requests(connection, &[request]), [expected], "case {number}");
    }
}

/// Submits `count` entries with the key of the account `signer`, and returns the result of the last.
fn submit_entries(
    harness: &mut FrontendHarness,
    signer: u64,
    numbers: &mut impl Iterator<Item = u64>,
    count: usize,
) -> Result<(), message::RefusalCause> {
    let action = Action::EnterShard(create_grant_entry(harness, signer).into());
    let requests = Vec::from_iter(numbers.take(count).map(|number| {
        let request = create_request(1, 1, number, vec![action.clone()]);
        harness.venue.sign_request(request, &derive_account_key(signer))
    }));
    let connection = harness.log_in_accounts([signer]);
    harness.submit_requests(connection, &requests).pop().unwrap()
}

#[test]
fn replays_of_one_grant_do_not_block_the_entry_of_another() {
    let (harness, numbers) = (&mut FrontendHarness::new(FrontendConfig::default()), &mut (1..));
    assert_eq!(submit_entries(harness, 2, numbers, 130), Err(RateLimited));
    for _ in 0..10 {
        harness.now = harness.now + Duration::from_secs(1);
        assert_eq!(submit_entries(harness, 2, numbers, 5), Err(RateLimited));
        assert_eq!(submit_entries(harness, 3, numbers, 1), Ok(()));
    }
}

#[test]
fn replays_of_successive_grants_do_not_block_the_entry_of_another() {
    let (harness, numbers) = (&mut FrontendHarness::new(FrontendConfig::default()), &mut (1..));
    assert_eq!(submit_entries(harness, 2, numbers, 130), Err(RateLimited));
    for signer in 3..6 {
        harness.now = harness.now + Duration::from_secs(1);
        assert_eq!(submit_entries(harness, signer, numbers, 20), Err(RateLimited));
        assert_eq!(submit_entries(harness, 10 + signer, numbers, 1), Ok(()));
    }
}

#[test]
fn key_whose_entries_were_signed_again_continues_at_the_rate_of_its_account() {
    let (harness, numbers) = (&mut FrontendHarness::new(FrontendConfig::default()), &mut (1..));
    assert_eq!(submit_entries(harness, 2, numbers, 3 * 64), Err(RateLimited));
    harness.now = harness.now + Duration::from_secs(3);
    for _ in 0..5 {
        harness.now = harness.now + Duration::from_secs(1);
        assert_eq!(submit_entries(harness, 2, numbers, 2), Ok(()));
    }
}

#[test]
fn only_the_current_authority_of_a_shard_bypasses_the_anonymous_limit() {
    let mut harness = create_limited_harness();
    let connection = harness.log_in_accounts([]);
    assert_eq!(harness.submit_orders(connection, 9, 10), 5);
    let registration = [harness.venue.sign_registration(0, 1)];
    let approvers =
        registration[0].decode_part(0).approvals.iter().map(|approval| approval.key).collect();
    let others = [7, 8].map(|index| derive_account_key(index).public_key()).into();
    for (keys, expected) in [(others, Err(RateLimited)), (approvers, Ok(()))] {
        let custodians = Authority { threshold: 2, keys };
        let authorities = Authorities { administrators: custodians.clone(), custodians }.into();
        let changes = [KeyChange::Authorities { shard: ShardId(0), authorities }].into();
        harness.send_notice(0, FrontendNotice::Keys { changes, is_complete: false });
        assert_eq!(harness.submit_requests(connection, &registration), [expected]);
    }
}

#[test]
fn forged_approvals_do_not_shed_the_orders_of_the_same_poll() {
    let mut harness = FrontendHarness::new(FrontendConfig {
        shedding_backlog_events: 10,
        max_backlog_events: 12,
        ..FrontendConfig::default()
    });
    let (trader, flooder) = (harness.connect_registered_account(1), harness.log_in_accounts([]));
    let forged = [2, 3, 4, 5].map(|account| {
        let mut request =
            Request::clone(&harness.venue.sign_registration(0, account).decode_part(0));
        request.approvals[1].signature.0[40] ^= 1;
        harness.venue.sign_request(request, &derive_account_key(9))
    });
    harness.queue_requests(flooder, &forged);
    assert_eq!(harness.submit_orders(trader, 1, 5), 5);
}

#[test]
fn ordering_learns_whether_a_key_of_the_named_account_has_sent_a_request() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    let requests = [1, 9].map(|signer| {
        let request = create_request(0, 1, signer, [create_place()]);
        harness.venue.sign_request(request, &derive_account_key(signer))
    });
    harness.queue_requests(connection, &requests);
    let senders = harness.poll_effects().into_iter().flat_map(|effect| match effect {
        Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Admit(requests))) => requests,
        _ => Vec::new(),
    });
    let senders = Vec::from_iter(senders.map(|admitted| admitted.sender));
    assert_eq!(senders, [SenderKind::Account, SenderKind::Anonymous]);
}

#[test]
fn a_restarted_replica_sheds_at_a_smaller_backlog() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    let load =
        OrderingLoad { is_accepting: true, backlog_event_count: 50_000, ..Default::default() };
    for (limit_halving_count, expected) in [(4, Err(Overloaded)), (0, Ok(()))] {
        harness.send_notice(0, FrontendNotice::Load(OrderingLoad { limit_halving_count, ..load }));
        assert_eq!(harness.submit_action(connection, 0, 1, create_place()), expected);
    }
}

#[test]
fn bytes_cause_shedding_before_ordering_is_full_whatever_the_event_count() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    for (memory_use_per_mille, is_accepting, expected) in
        [(490, true, Ok(())), (880, true, Err(Overloaded)), (1000, false, Err(Overloaded))]
    {
        let load = OrderingLoad { is_accepting, memory_use_per_mille, ..Default::default() };
        harness.send_notice(0, FrontendNotice::Load(load));
        assert_eq!(harness.submit_action(connection, 0, 1, create_place()), expected);
    }
}

fn sign_control(harness: &FrontendHarness, role: &str, action: Action) -> SignedRequest {
    let mut request = create_request(0, 0, 1, [action]);
    request.expires_at = request.expires_at + (harness.now - START_TIME);
    harness.venue.sign_approved_request(request, role, &derive_account_key(9))
}

#[test]
fn full_disk_admits_controls_and_revocations_but_no_deposit() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    harness.send_notice(0, FrontendNotice::DiskFull(true));
    let proposed_at = START_TIME;
    let halt = Action::SetVenueStatus { status: MarketStatus::Halted, proposed_at };
    let halt = sign_control(&harness, "administrator", halt);
    // Copies with an invalid signature must not use up the tokens of the real request.
    for _ in 0..100 {
        let flooder = harness.log_in_accounts([]);
        let verdicts = harness.submit_requests(flooder, &[corrupt_signature(&halt)]);
        assert_eq!(verdicts, [Err(InvalidSignature)]);
    }
    let requests = [
        halt.clone(),
        sign_control(&harness, "custodian", Action::SetFrozen { is_frozen: true, proposed_at }),
        harness.sign_actions(0, 1, vec![Action::RevokeKey { key: halt.key }]),
        harness.venue.sign_registration(0, 2),
    ];
    let verdicts = harness.submit_requests(connection, &requests);
    assert_eq!(verdicts, [Ok(()), Ok(()), Ok(()), Err(DiskFull)]);
    let replay = |_| harness.submit_requests(connection, std::slice::from_ref(&halt))[0];
    let admitted_count = (0..100).map(replay).filter(Result::is_ok).count();
    assert!(admitted_count < 30, "{admitted_count} replays were admitted");
}

#[test]
fn exhausted_account_limits_leave_each_key_its_own_limit_for_revocations() {
    for (is_disk_full, cause) in [(false, RateLimited), (true, DiskFull)] {
        let config = FrontendConfig::default();
        let account_limit = RateLimit { per_second: 1, burst: 2_000 };
        let mut harness = FrontendHarness::new(FrontendConfig { account_limit, ..config });
        let connection = harness.connect_registered_account(1);
        let [owner_key, api_key] = [1, 2].map(derive_account_key);
        let key = api_key.public_key();
        let changes = [KeyChange::Account { account: AccountId(1), key, is_added: true }].into();
        harness.send_notice(0, FrontendNotice::Keys { changes, is_complete: false });
        harness.send_notice(0, FrontendNotice::DiskFull(is_disk_full));
        let (api_connection, mut number) = (harness.log_in_accounts([2]), 0);
        let mut submit_actions = |connection, signer, actions: Vec<Action>| {
            number += 1000;
            let request = harness.venue.sign_request(create_request(0, 1, number, actions), signer);
            harness.submit_requests(connection, &[request])[0]
        };
        let revocation = Action::RevokeKey { key };
        for count in [250, 1] {
            let actions = vec![revocation.clone(); count];
            let is_refused = |_| submit_actions(api_connection, &api_key, actions.clone()).is_err();
            assert!((0..1000).any(is_refused));
        }
        let mixed = vec![revocation.clone(), Action::CancelAll { pair: PairId(0) }];
        assert_eq!(submit_actions(connection, &owner_key, mixed), Err(cause));
        assert_eq!(submit_actions(connection, &owner_key, vec![revocation]), Ok(()));
    }
}

#[test]
fn move_is_admitted_only_shortly_after_its_destination_was_ready() {
    let config = FrontendConfig { requires_ready_destination: true, ..FrontendConfig::default() };
    let mut harness = FrontendHarness::new(config);
    let connection = harness.log_in_accounts([]);
    let define_group = |shards: &[u16]| GroupDefinition {
        group: GroupId(20_000),
        shards: (shards.iter())
            .map(|&shard| MovedShard { shard: ShardId(shard), source: GroupId(0) })
            .collect(),
    };
    let certificate = ReadinessCertificate {
        definition: define_group(&[0]),
        signer_epoch: 0,
        signatures: vec![],
    };
    let action = Action::MoveShards(Box::new(MovePlan { groups: vec![certificate] }));
    for (ready_shards, delay_ms, expected) in
        [(&[0, 2][..], 0, Err(Unavailable)), (&[0], 1_000, Ok(())), (&[0], 1_001, Err(Unavailable))]
    {
        let definition = define_group(ready_shards);
        let signature = harness.venue.create_replica_context(0).sign(&definition);
        let report = Box::new(ReadinessReport { definition, signature });
        harness.send_notice(0, FrontendNotice::DestinationReady(report));
        harness.now = harness.now + Duration::from_millis(delay_ms);
        let request = sign_control(&harness, "administrator", action.clone());
        assert_eq!(harness.submit_requests(connection, &[request]), [expected]);
    }
}

#[test]
fn added_group_admits_copies_only_after_an_administrator_has_announced_its_plan() {
    let group = GroupId(20_000);
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let shards = vec![MovedShard { shard: ShardId(0), source: GroupId(0) }];
    let mut context = harness.venue.create_frontend_context();
    context.groups.push(group);
    context.definitions.push(GroupDefinition { group, shards }.into());
    harness.frontend = Frontend::new(context, FrontendConfig::default(), [0; 32]);
    let load = OrderingLoad { is_accepting: true, ..Default::default() };
    harness.send_notice(group.0, FrontendNotice::Load(load));
    let (connection, challenge) = harness.open_connection();
    for (key_name, delay_ms, expected) in
        [("custodian", 0, false), ("administrator", 2_999, true), ("administrator", 3_000, false)]
    {
        let key = testing::derive_test_key(key_name, 0);
        harness.send_message(connection, harness.venue.sign_login(&key, challenge));
        harness.send_message(connection, ClientMessage::AnnounceMove(group));
        for effect in harness.poll_effects() {
            if let Effect::NotifyFrontends(group, notice) = effect {
                harness.send_notice(group.0, notice);
            }
        }
        harness.now = harness.now + Duration::from_millis(delay_ms);
        let request =
            sign_control(&harness, "administrator", Action::CollectFees { asset: AssetId(0) });
        harness.send_message(connection, ClientMessage::SubmitCopy { group, request });
        let is_admission = |effect: &Effect| matches!(effect, Effect::Deliver(to, ReplicaInput::Ordering(OrderingInput::Admit(_))) if *to == group);
        assert_eq!(
            harness.poll_effects().iter().any(is_admission),
            expected,
            "{key_name}, {delay_ms} ms"
        );
    }
}

#[test]
fn former_group_of_a_shard_does_not_restore_its_former_authority() {
    let group = GroupId(20_000);
    let anonymous_limit = RateLimit { per_second: 1, burst: 1 };
    let config = FrontendConfig { anonymous_limit, ..FrontendConfig::default() };
    let mut harness = FrontendHarness::new(config.clone());
    let shards = vec![MovedShard { shard: ShardId(0), source: GroupId(0) }];
    let mut context = harness.venue.create_frontend_context();
    context.groups.push(group);
    context.definitions.push(GroupDefinition { group, shards }.into());
    harness.frontend = Frontend::new(context, config, [0; 32]);
    let load = OrderingLoad { is_accepting: true, ..Default::default() };
    harness.send_notice(group.0, FrontendNotice::Load(load));
    harness.send_notice(group.0, FrontendNotice::Started);
    let keys = [7, 8].map(|index| derive_account_key(index).public_key()).into();
    let custodians = Authority { threshold: 2, keys };
    let authorities = Authorities { administrators: custodians.clone(), custodians }.into();
    let changes = [KeyChange::Authorities { shard: ShardId(0), authorities }].into();
    harness.send_notice(0, FrontendNotice::Keys { changes, is_complete: true });
    let connection = qcx_replica::ConnectionId { frontend_index: 0, serial: 100 };
    harness.handle_input(FrontendInput::Connected(connection));
    harness.poll_effects();
    let registrations = [1, 2, 3].map(|account| harness.venue.sign_registration(0, account));
    assert_eq!(harness.submit_requests(connection, &registrations), [Ok(()); 3]);
}
