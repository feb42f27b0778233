//! What a node does at an activation of rules: with its clients, and if it lacks those rules.

use crate::execution_harness::*;
use crate::fixture::*;
use crate::frontend_harness::*;
use qcx_protocol::event::Action;
use qcx_protocol::message::{ClientMessage, NodeMessage, NodeVersions, PROTOCOL_VERSION};
use qcx_protocol::request::Request;
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::*;
use qcx_replica::execution::GroupState;
use qcx_replica::frontend::*;
use qcx_replica::{ConnectionId, Effect, ReplicaInput};
use std::sync::Arc;
use std::time::Duration;

#[test]
fn replica_stops_before_it_signs_a_block_that_activates_rules_that_it_lacks() {
    let mut harness = ExecutionHarness::new();
    harness.execute_empty_blocks(&[0, 1, 2, 3], 1..=1);
    harness.advance_time(100);
    let version = RulesNumber(RulesVersion::LATEST.to_number() + 1);
    let request = create_request(2, 0, 1, [Action::ActivateRules { version }]);
    let request =
        harness.venue.sign_approved_request(request, "administrator", &derive_account_key(0));
    let signed_count = harness.replicas[0].sent_message_count;
    harness.replicas[0].effects.clear();
    harness.execute_block(&[0, 1, 2, 3], &create_block(2, vec![request]));
    harness.execute_empty_blocks(&[0, 1, 2, 3], 3..=3);
    harness.advance_time(100);
    let replica = &harness.replicas[0];
    let expected = format!("activated rules version {version} in shard 2 at height 2");
    assert!(replica.find_halt_message().unwrap().contains(&expected));
    assert_eq!((replica.history.len(), replica.sent_message_count), (1, signed_count));
    let is_batch =
        |effect| matches!(effect, &Effect::NotifyFrontends(_, FrontendNotice::Batch(..)));
    assert!(!replica.effects.iter().any(is_batch));
}

fn notify_rules(harness: &mut FrontendHarness, version: RulesVersion) {
    let changes = [KeyChange::Rules { shard: ShardId(0), version }].into();
    harness.send_notice(0, FrontendNotice::Keys { changes, is_complete: false });
}

fn create_earlier_frontend() -> FrontendHarness {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let genesis = Genesis { format_version: 4, ..Genesis::clone(&harness.venue.genesis) }.into();
    let context = FrontendContext { genesis, ..harness.venue.create_frontend_context() };
    harness.frontend = Frontend::new(context, FrontendConfig::default(), [1; 32]);
    harness.set_backlog(0, 0);
    harness
}

fn sign_legacy_order(harness: &mut FrontendHarness) -> SignedRequest {
    let request = Request::clone(&harness.sign_orders(1, 1)[0].decode_part(0));
    let (message, cluster_id) = (codec::encode(&request), &harness.venue.committee.cluster_id);
    let domain = signature::SignatureDomain::Request;
    let signature = derive_account_key(1).sign_bytes(domain, cluster_id, &message);
    SignedRequest::from_bytes(&[&signature.0[..], &message].concat()).unwrap()
}

fn read_welcome_version(harness: &mut FrontendHarness, serial: u64) -> u32 {
    harness.handle_input(FrontendInput::Connected(ConnectionId { frontend_index: 0, serial }));
    match harness.poll_effects()[..] {
        [Effect::SendToClient(_, NodeMessage::Welcome { protocol_version, .. })] => {
            protocol_version
        }
        ref effects => panic!("{effects:?}"),
    }
}

#[track_caller]
fn assert_told_to_upgrade(effects: &[Effect], connection: ConnectionId) {
    let [Effect::SendToClient(_, NodeMessage::Error { description }), Effect::DisconnectClient(id)] =
        effects
    else {
        panic!("{effects:?}")
    };
    assert!(*id == connection && description.ends_with("has protocol 1; upgrade the client"));
}

#[test]
fn client_of_protocol_1_trades_until_the_activation_and_is_then_told_to_upgrade() {
    let mut harness = create_earlier_frontend();
    let [earlier, current] = [1, 2].map(|account| harness.connect_registered_account(account));
    harness.send_message(current, ClientMessage::Hello { protocol_version: PROTOCOL_VERSION });
    assert!(matches!(
        harness.poll_effects()[..],
        [Effect::SendToClient(_, NodeMessage::Versions(NodeVersions::OWN))]
    ));
    notify_rules(&mut harness, RulesVersion::V4);
    let legacy_order = sign_legacy_order(&mut harness);
    assert_eq!(harness.submit_requests(earlier, &[legacy_order]), [Ok(())]);
    assert_eq!(read_welcome_version(&mut harness, 100), 1);
    harness.handle_input(FrontendInput::Disconnected(ConnectionId { serial: 100, ..earlier }));
    harness.poll_effects();

    let in_flight = harness.sign_orders(2, 1);
    harness.queue_requests(current, &in_flight);
    notify_rules(&mut harness, RulesVersion::V5);
    let effects = harness.poll_effects();
    assert_told_to_upgrade(&effects[..2], earlier);
    assert!(matches!(effects.last(), Some(Effect::Deliver(_, ReplicaInput::Ordering(_)))));
    assert_eq!(read_welcome_version(&mut harness, 101), 2);

    let (connection, _) = harness.open_connection();
    let legacy_order = sign_legacy_order(&mut harness);
    harness.queue_requests(connection, &[legacy_order]);
    assert_told_to_upgrade(&harness.poll_effects(), connection);
}

#[test]
fn management_events_cost_their_largest_results_until_the_shard_limits_those() {
    let transfer =
        Action::TransferOut { destination: ShardId(1), asset: AssetId(0), amount: Amount(1) };
    for (version, action, expected_count) in [
        (RulesVersion::V5, Action::AuthorizeEntry(ShardId(1)), 2),
        (RulesVersion::V5, transfer, 2),
        (RulesVersion::V5, create_place(), 10),
        (RulesVersion::V6, Action::AuthorizeEntry(ShardId(1)), 10),
    ] {
        let account_limit = RateLimit { per_second: 1, burst: 2 * 65 * 256 };
        let mut harness =
            FrontendHarness::new(FrontendConfig { account_limit, ..Default::default() });
        notify_rules(&mut harness, version);
        let connection = harness.connect_registered_account(1);
        let requests = [(); 10].map(|()| harness.sign_actions(0, 1, vec![action.clone(); 256]));
        let verdicts = harness.submit_requests(connection, &requests);
        assert_eq!(verdicts.iter().flatten().count(), expected_count, "{version:?}, {action:?}");
    }
}

#[test]
fn activation_is_admitted_only_if_a_quorum_with_this_node_has_its_version() {
    let latest = RulesVersion::LATEST.to_number();
    for (version, peer_versions, is_admitted) in [
        (6, &[6, 6, 5][..], true),
        (6, &[6, 6], true),
        (6, &[6, 5, 5], false),
        (6, &[6], false),
        (latest + 1, &[latest + 1; 3], false),
        (99, &[latest; 3], false),
        // The shard rejects it, which revokes a proposal.
        (1, &[], true),
    ] {
        let mut harness = FrontendHarness::new(FrontendConfig::default());
        let context = harness.venue.create_frontend_context();
        for (peer, &number) in context.operator.peers().into_iter().zip(peer_versions) {
            context.peer_rules.record_report(&[GroupId(0)], peer, RulesNumber(number));
            context.peer_rules.record_report(&[GroupId(1)], peer, RulesNumber(latest));
        }
        harness.frontend = Frontend::new(context, FrontendConfig::default(), [1; 32]);
        harness.set_backlog(0, 0);
        notify_rules(&mut harness, RulesVersion::V5);
        let request =
            create_request(0, 0, 1, [Action::ActivateRules { version: RulesNumber(version) }]);
        let request =
            harness.venue.sign_approved_request(request, "administrator", &derive_account_key(0));
        let (connection, _) = harness.open_connection();
        let expected = if is_admitted { Ok(()) } else { Err(message::RefusalCause::Unavailable) };
        let verdicts = harness.submit_requests(connection, &[request]);
        assert_eq!(verdicts, [expected], "version {version}, peers {peer_versions:?}");
    }
}

/// Shard 0 was frozen 10 s before shard 1, and the group committed its blocks in between.
#[test]
fn added_group_executes_no_request_that_expired_before_its_last_shard_was_frozen() {
    let start_time = START_TIME + Duration::from_secs(10);
    for (format_version, expires_at, is_executed) in [
        (5, start_time - Duration::from_nanos(1), true),
        (6, start_time - Duration::from_nanos(1), false),
        (6, start_time, true),
    ] {
        let mut venue = TestVenue::new(2, 1);
        Arc::make_mut(&mut venue.genesis).format_version = format_version;
        venue.committee = Committee::from_genesis(&venue.genesis);
        let engine_venue = qcx_engine::Venue::new(&venue.genesis);
        let engines = [(0, START_TIME), (1, start_time)].map(|(shard, time)| {
            let mut engine = qcx_engine::ShardEngine::new(&engine_venue, ShardId(shard));
            engine.execute_request(&venue.sign_registration(shard, 1).decode_part(0), START_TIME);
            engine.finish_batch(time, &mut Default::default());
            engine
        });
        let mut state = GroupState::from_engines(&venue.genesis, GROUP, engines.into());
        // The second block follows a restart.
        for height in [1, 2] {
            let request = Request { expires_at, ..create_request(0, 1, height, [create_place()]) };
            let block =
                create_block(height, vec![venue.sign_request(request, &derive_account_key(1))]);
            assert_eq!(
                execute_block(&venue, &mut state, &block).outcomes.len(),
                is_executed.into()
            );
            state = GroupState::restore(&venue.genesis, state.create_snapshot()).unwrap();
        }
    }
}

#[test]
fn topology_goes_only_to_clients_whose_protocol_has_it() {
    let mut harness = create_earlier_frontend();
    let list_recipients = |harness: &mut FrontendHarness, input| {
        harness.handle_input(input);
        Vec::from_iter(harness.poll_effects().into_iter().flat_map(|effect| match effect {
            Effect::SendToClient(connection, NodeMessage::Topology(_)) => vec![connection],
            Effect::SendToClients(connections, NodeMessage::Topology(_)) => connections,
            _ => Vec::new(),
        }))
    };
    let create_input = |version| FrontendInput::Topology {
        served: topology::Topology { version, ..Default::default() }.to_served().into(),
        retired_groups: Default::default(),
    };
    assert_eq!(list_recipients(&mut harness, create_input(1)), []);
    let [earlier, current] = [100, 101].map(|serial| ConnectionId { frontend_index: 0, serial });
    for connection in [earlier, current] {
        assert_eq!(list_recipients(&mut harness, FrontendInput::Connected(connection)), []);
    }
    let hello = ClientMessage::Hello { protocol_version: PROTOCOL_VERSION };
    assert_eq!(list_recipients(&mut harness, FrontendInput::Message(current, hello)), [current]);
    assert_eq!(list_recipients(&mut harness, create_input(2)), [current]);
}
