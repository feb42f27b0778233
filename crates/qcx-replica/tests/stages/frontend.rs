//! Logins, calls, signature verification and result delivery.

use crate::fixture::*;
use crate::frontend_harness::*;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::event::{Action, Side};
use qcx_protocol::message::{ClientMessage, Lookup, NodeMessage, RefusalCause};
use qcx_protocol::outcome::Leaf;
use qcx_protocol::query::{AccountQuery, Query, Read};
use qcx_protocol::*;
use qcx_replica::execution::GroupState;
use qcx_replica::frontend::*;
use qcx_replica::ordering::OrderingInput;
use qcx_replica::{ConnectionId, Effect, ReplicaInput};
use std::sync::Arc;
use std::time::Duration;

fn list_disconnections(effects: &[Effect]) -> Vec<ConnectionId> {
    let get_connection = |effect: &Effect| match effect {
        Effect::DisconnectClient(connection) => Some(*connection),
        _ => None,
    };
    effects.iter().filter_map(get_connection).collect()
}

/// Sends a read and a lookup for `account`, and returns whether each is forwarded to execution.
fn send_calls(
    harness: &mut FrontendHarness,
    connection: ConnectionId,
    account: u64,
) -> Vec<Verdict> {
    let (shard, key) = (ShardId(1), derive_account_key(account).public_key());
    let account = AccountId(account);
    let query = Query::Account { account, key, query: AccountQuery::Summary };
    let read = Read { shard, min_height: 0, min_time: Timestamp::ZERO, query };
    harness.send_message(connection, ClientMessage::Read { call: 1, read });
    let lookup = Lookup::AccountFeed { shard, account, key, first_index: 1 };
    harness.send_message(connection, ClientMessage::Lookup { call: 2, lookup });
    let verdicts = harness.poll_effects().into_iter().map(|effect| match effect {
        Effect::Deliver(GroupId(1), ReplicaInput::Execution(_)) => Ok(()),
        Effect::SendToClient(_, NodeMessage::CallRefused { cause, .. }) => Err(cause),
        other => panic!("unexpected effect {other:?}"),
    });
    verdicts.collect()
}

#[test]
fn login_authorizes_later_calls_of_its_own_connection_only() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let (first, second) = (harness.log_in_accounts(0..2_000), harness.log_in_accounts([2_000]));
    assert_eq!(send_calls(&mut harness, first, 1_999), [Ok(()); 2]);
    assert_eq!(send_calls(&mut harness, second, 1_999), [Err(RefusalCause::Unauthorized); 2]);
    harness.handle_input(FrontendInput::Disconnected(first));
    harness.poll_effects();
    assert_eq!(harness.frontend.get_status().login_count, 1);
}

#[test]
fn feed_indexes_need_the_login_of_every_key() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let (connection, _) = (harness.log_in_accounts([1, 2]), harness.log_in_accounts([3]));
    for (accounts, is_forwarded) in [([1, 2], true), ([1, 3], false)] {
        let readers = accounts.map(|account| qcx_protocol::message::FeedReader {
            account: AccountId(account),
            key: derive_account_key(account).public_key(),
        });
        let query = Query::FeedIndexes(readers.into());
        let read = Read { shard: ShardId(1), min_height: 0, min_time: Timestamp::ZERO, query };
        harness.send_message(connection, ClientMessage::Read { call: 1, read });
        assert_eq!(matches!(harness.poll_effects()[..], [Effect::Deliver(..)]), is_forwarded);
    }
}

#[test]
fn only_the_own_operator_may_fetch_a_final_state() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let [own_key, other_key] = [0, 1].map(|index| testing::derive_test_key("operator", index));
    for (key, is_allowed) in [(own_key, true), (other_key, false), (derive_account_key(1), false)] {
        let (connection, challenge) = harness.open_connection();
        harness.send_message(connection, harness.venue.sign_login(&key, challenge));
        let request = shard_move::SourceRequest::Snapshot { shard: ShardId(0), offset: 0 };
        harness.send_message(
            connection,
            ClientMessage::CallSource { call: 1, group: GroupId(0), request },
        );
        let refusal = NodeMessage::CallRefused { call: 1, cause: RefusalCause::Unauthorized };
        match &harness.poll_effects()[..] {
            [Effect::Deliver(_, ReplicaInput::Execution(_))] if is_allowed => {}
            [Effect::SendToClient(_, message)] if !is_allowed => assert_eq!(*message, refusal),
            effects => panic!("unexpected effects {effects:?}"),
        }
    }
}

#[test]
fn replayed_login_closes_only_the_replaying_connection() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let ((owner, challenge), (replayer, _)) =
        (harness.open_connection(), harness.open_connection());
    let login = harness.venue.sign_login(&derive_account_key(1), challenge);
    harness.send_message(replayer, login.clone());
    harness.send_message(owner, login);
    assert_eq!(list_disconnections(&harness.poll_effects()), [replayer]);
    assert_eq!(send_calls(&mut harness, owner, 1), [Ok(()); 2]);
    assert_eq!(send_calls(&mut harness, replayer, 1), []);
}

#[test]
fn shared_login_needs_the_challenge_of_its_connection_at_the_index_of_the_operator() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let ((owner, challenge), (replayer, other_challenge)) =
        (harness.open_connection(), harness.open_connection());
    // Operator 1 has passed the challenge of its own connection to this node on to the owner.
    let challenges = [challenge, other_challenge, Digest::ZERO, Digest::ZERO];
    let (key, statement) = (
        derive_account_key(1),
        Box::new(qcx_protocol::message::SharedLoginStatement { challenges }),
    );
    let signature = key.sign(&harness.venue.committee.cluster_id, &*statement);
    let login = ClientMessage::SharedLogin { key: key.public_key(), statement, signature };
    harness.send_message(replayer, login.clone());
    harness.send_message(owner, login);
    assert_eq!(list_disconnections(&harness.poll_effects()), [replayer]);
    assert_eq!(send_calls(&mut harness, owner, 1), [Ok(()); 2]);
}

#[test]
fn excess_logins_evict_a_connection_without_an_account() {
    let mut harness = FrontendHarness::new(FrontendConfig { max_logins: 10, ..Default::default() });
    harness.change_account_key(0, true);
    let broker = harness.log_in_accounts(0..8);
    assert_eq!(harness.submit_orders(broker, 0, 1), 1);
    let unregistered = harness.log_in_accounts(100..103);
    assert_eq!(list_disconnections(&harness.poll_effects()), [unregistered]);
}

#[test]
fn calls_are_rate_limited_per_connection() {
    let call_limit = RateLimit { per_second: 1, burst: 3 };
    let mut harness = FrontendHarness::new(FrontendConfig { call_limit, ..Default::default() });
    let (first, second) = (harness.log_in_accounts([1]), harness.log_in_accounts([1]));
    assert_eq!(send_calls(&mut harness, first, 1), [Ok(()); 2]);
    assert_eq!(send_calls(&mut harness, first, 1), [Ok(()), Err(RefusalCause::RateLimited)]);
    assert_eq!(send_calls(&mut harness, second, 1), [Ok(()); 2]);
}

#[test]
#[should_panic(expected = "each connection adds to the key's limit")]
fn call_limit_multiplies_with_the_connections() {
    let call_limit = RateLimit { per_second: 1, burst: 2 };
    let mut harness = FrontendHarness::new(FrontendConfig { call_limit, ..Default::default() });
    let verdicts = (0..100).flat_map(|_| {
        let connection = harness.log_in_accounts([1]);
        send_calls(&mut harness, connection, 1)
    });
    assert!(verdicts.flatten().count() < 100, "each connection adds to the key's limit");
}

#[test]
fn pong_carries_the_log_clock_that_every_group_follows() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let clock_offset = qcx_replica::ClockOffset::from(Duration::from_secs(60));
    harness.send_notice(
        0,
        FrontendNotice::Load(OrderingLoad {
            clock_offset,
            is_clock_synchronized: true,
            ..Default::default()
        }),
    );
    assert!(matches!(
        harness.poll_effects()[..],
        [Effect::Deliver(GroupId(1), ReplicaInput::Ordering(OrderingInput::NodeClockOffset(offset)))]
            if offset == clock_offset
    ));
    let (connection, _) = harness.open_connection();
    harness.send_message(connection, ClientMessage::Ping { call: 9 });
    let expected = NodeMessage::Pong { call: 9, time: START_TIME + clock_offset };
    assert!(
        matches!(&harness.poll_effects()[..], [Effect::SendToClient(_, pong)] if *pong == expected)
    );
}

#[test]
fn request_keeps_its_arrival_time_and_survives_a_disconnection() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    let request = harness.sign_actions(3, 1, vec![create_cancel()]);
    harness.queue_requests(connection, &[request]);
    harness.now = START_TIME + Duration::from_millis(3);
    harness.handle_input(FrontendInput::Disconnected(connection));
    let effects = harness.poll_effects();
    let [
        Effect::MarkAccountClient(_),
        Effect::Deliver(GroupId(1), ReplicaInput::Ordering(OrderingInput::Admit(admitted))),
    ] = &effects[..]
    else {
        panic!("unexpected effects {effects:?}");
    };
    assert_eq!(admitted[0].received_at, START_TIME);
}

#[test]
fn invalid_signature_at_any_position_costs_only_its_request() {
    let mut harness =
        FrontendHarness::new(FrontendConfig { max_deferred_requests: 0, ..Default::default() });
    harness.change_account_key(1, true);
    for invalid_index in 0..20 {
        let connection = harness.log_in_accounts([1]);
        let (mut requests, mut expected) = (harness.sign_orders(1, 20), [Ok(()); 20]);
        requests[invalid_index] = corrupt_signature(&requests[invalid_index]);
        expected[invalid_index] = Err(RefusalCause::InvalidSignature);
        assert_eq!(harness.submit_requests(connection, &requests), expected);
        assert_eq!(harness.submit_orders(connection, 1, 5), 5);
    }
}

#[test]
fn flood_of_invalid_signatures_disconnects_its_sender_only() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let (honest, flooder) = (harness.connect_registered_account(1), harness.log_in_accounts([]));
    let requests = harness.sign_orders(1, 300);
    for request in &requests {
        harness.queue_requests(flooder, &[corrupt_signature(request)]);
        harness.queue_requests(honest, std::slice::from_ref(request));
    }
    let effects = harness.poll_effects();
    let verdicts = collect_verdicts(&effects);
    assert!(requests.iter().all(|request| verdicts[&request.digest()].is_ok()));
    assert_eq!(harness.frontend.get_status().admitted_request_count, 300);
    assert_eq!(list_disconnections(&effects), [flooder]);
}

#[test]
fn each_connection_receives_one_message_with_exactly_its_leaves() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let venue = &harness.venue;
    let sign_order = |account, side| {
        let request = create_request(0, account, 1, [Action::Place(create_order(0, side, 100))]);
        venue.sign_request(request, &derive_account_key(account))
    };
    let (maker, taker) = (1, 2);
    let mut state = GroupState::new(&venue.genesis, GROUP);
    let mut setup = [maker, taker].map(|account| venue.sign_registration(0, account)).to_vec();
    setup.push(sign_order(maker, Side::Sell));
    execute_block(venue, &mut state, &create_block(1, setup));
    let trade = create_block(2, vec![sign_order(taker, Side::Buy)]);
    let batch = Arc::new(execute_block(venue, &mut state, &trade));
    let context = venue.create_replica_context(0);
    let signature =
        OperatorSignature { operator: context.operator, signature: context.sign(&batch.header) };

    let [broker, maker_only, subscriber, unrelated] =
        [vec![maker, taker], vec![maker], vec![], vec![3]]
            .map(|accounts| harness.log_in_accounts(accounts));
    for (connection, shard, is_enabled) in [
        (subscriber, 0, true),
        (subscriber, 0, true),
        (unrelated, 2, true),
        (unrelated, 0, true),
        (unrelated, 0, false),
    ] {
        harness.send_message(
            connection,
            ClientMessage::SubscribeMarket { shard: ShardId(shard), is_enabled },
        );
    }
    harness.send_notice(0, FrontendNotice::Batch(batch.clone(), signature));

    let deliveries = harness.poll_effects().into_iter().map(|effect| {
        let Effect::SendToClient(connection, NodeMessage::Batch(proven)) = effect else {
            panic!("unexpected effect {effect:?}");
        };
        assert_eq!(
            (proven.header.header, proven.header.signatures),
            (batch.header, vec![signature])
        );
        let accounts = proven.leaves.iter().map(|leaf| {
            assert!(leaf.proof.verify(&leaf.bytes, &batch.header.outcomes_root));
            match codec::decode(&leaf.bytes).unwrap() {
                Leaf::Account(update) => Some(update.account.0),
                Leaf::Market(_) => None,
            }
        });
        let mut accounts = Vec::from_iter(accounts);
        accounts.sort();
        (connection, accounts)
    });
    let expected = [
        (broker, vec![Some(maker), Some(taker)]),
        (maker_only, vec![Some(maker)]),
        (subscriber, vec![None]),
    ];
    assert_eq!(deliveries.collect::<Vec<_>>(), expected);
}

/// Account 1 rests 2,560 sells and sends `fok_count` buys, each of which reads them all and fails.
fn send_scanning_batch(harness: &mut FrontendHarness, fok_count: usize) {
    let venue = &harness.venue;
    let mut state = GroupState::new(&venue.genesis, GROUP);
    let sell = create_order(0, Side::Sell, 100);
    let fok = event::Order { side: Side::Buy, time_in_force: event::TimeInForce::Fok, ..sell };
    let orders = [vec![sell; 2560], vec![fok; fok_count]].concat();
    let mut requests = vec![venue.sign_registration(0, 1)];
    for (orders, index) in orders.chunks(256).zip(1..) {
        let request = create_request(0, 1, 256 * index, orders.iter().copied().map(Action::Place));
        requests.push(venue.sign_request(request, &derive_account_key(1)));
    }
    let first_batch = execute_block(venue, &mut state, &create_block(1, requests));
    // The scans make the shard lag, so a later header covers them.
    let mut later_block = create_block(2, Vec::new());
    later_block.time = compute_block_time(1000);
    let later_batch = execute_block(venue, &mut state, &later_block);
    let batch = Arc::new(if first_batch.leaves.is_empty() { later_batch } else { first_batch });
    let context = venue.create_replica_context(0);
    let signature =
        OperatorSignature { operator: context.operator, signature: context.sign(&batch.header) };
    harness.send_notice(0, FrontendNotice::Batch(batch, signature));
}

/// With a depth index, each scan after the first 262,144 work units costs 64.
#[test]
fn rejected_scans_suspend_only_their_senders_orders() {
    check_scan_suspension(|harness| send_scanning_batch(harness, 12_000));
}

#[test]
fn rejected_scans_of_rules_version_2_suspend_only_their_senders_orders() {
    check_scan_suspension(|harness| {
        let mut venue = TestVenue::new(1, 1);
        Arc::make_mut(&mut venue.genesis).format_version = 2;
        venue.committee = Committee::from_genesis(&venue.genesis);
        let original_venue = std::mem::replace(&mut harness.venue, venue);
        send_scanning_batch(harness, 400);
        harness.venue = original_venue;
    });
}

fn check_scan_suspension(send_batch: impl FnOnce(&mut FrontendHarness)) {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let [sender, other] = [1, 2].map(|account| harness.connect_registered_account(account));
    send_batch(&mut harness);
    assert_eq!(
        harness.submit_action(sender, 0, 1, create_place()),
        Err(message::RefusalCause::RateLimited)
    );
    assert_eq!(harness.submit_action(sender, 0, 1, create_cancel()), Ok(()));
    assert_eq!(harness.submit_action(other, 0, 2, create_place()), Ok(()));
    harness.now = harness.now + std::time::Duration::from_secs(2);
    assert_eq!(harness.submit_action(sender, 0, 1, create_place()), Ok(()));
}

#[test]
fn large_market_update_is_one_message_for_all_subscribers() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let subscribers = Vec::from_iter((0..1000).map(|_| harness.open_connection().0));
    for &connection in &subscribers {
        let message = ClientMessage::SubscribeMarket { shard: ShardId(0), is_enabled: true };
        harness.send_message(connection, message);
    }
    send_scanning_batch(&mut harness, 0);
    let effects = harness.poll_effects();
    assert!(matches!(&effects[..], [Effect::SendToClients(actual, _)] if *actual == subscribers));
}

#[test]
fn signature_mode_starts_eight_deliveries_after_a_login() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let venue = &harness.venue;
    let block = create_block(1, vec![venue.sign_registration(0, 1)]);
    let batch = Arc::new(execute_block(venue, &mut GroupState::new(&venue.genesis, GROUP), &block));
    let context = venue.create_replica_context(0);
    let share =
        OperatorSignature { operator: context.operator, signature: context.sign(&batch.header) };
    let connection = harness.log_in_accounts(vec![1]);
    harness.send_message(connection, ClientMessage::SetDelivery(message::DeliveryMode::Signatures));
    (0..9).for_each(|_| harness.send_notice(0, FrontendNotice::Batch(batch.clone(), share)));
    let effects = harness.poll_effects();
    let mut leaf_count = 0;
    for effect in &effects[..8] {
        let Effect::SendToClient(_, NodeMessage::CompactBatch { leaves, .. }) = effect else {
            panic!("unexpected effect {effect:?}");
        };
        let proof = multi_proof::MultiProof::parse(leaves).unwrap();
        leaf_count = proof.verify(&batch.header.outcomes_root).unwrap().count() as u32;
    }
    let (header_digest, signature) = (batch.header.compute_digest(), share.signature);
    let expected =
        NodeMessage::BatchSignature { group: GROUP, header_digest, signature, leaf_count };
    assert!(matches!(&effects[8..], [Effect::SendToClient(_, actual)] if *actual == expected));
}

#[test]
fn large_account_update_is_one_message_for_all_connections_of_its_key() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connections = Vec::from_iter((0..100).map(|_| harness.log_in_accounts([1])));
    send_scanning_batch(&mut harness, 0);
    let effects = harness.poll_effects();
    assert!(matches!(&effects[..], [Effect::SendToClients(actual, _)] if *actual == connections));
}

#[test]
fn admitted_request_does_not_retain_the_buffer_of_refused_ones() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    let valid = harness.sign_orders(1, 1).remove(0);
    let mut distant = (*valid.decode_part(0)).clone();
    distant.expires_at = Timestamp::MAX;
    let refused =
        SignedRequest::sign(distant, &Digest::ZERO, &SecretKey::from_seed(&[1; 32])).unwrap();
    let requests = testing::share_buffer(&[vec![refused; 30], vec![valid.clone()]].concat());
    harness.queue_requests(connection, &requests);
    let admitted = harness.poll_effects().into_iter().flat_map(|effect| match effect {
        Effect::Deliver(
            _,
            ReplicaInput::Ordering(qcx_replica::ordering::OrderingInput::Admit(requests)),
        ) => requests,
        _ => Vec::new(),
    });
    let sizes = Vec::from_iter(admitted.map(|admitted| admitted.request.memory_size()));
    assert_eq!(sizes, [valid.memory_size()]);
}
