//! Silent and missing connections.

use crate::venue::*;

fn list_connection_counts(venue: &Venue) -> [usize; OPERATOR_COUNT] {
    venue.replicas.each_ref().map(|replica| replica.connection_count)
}

#[test]
fn order_completes_within_two_seconds_after_connections_fail_silently() {
    for idle_ms in (0..8000).step_by(700) {
        let mut venue = Venue::new();
        venue.update_replicas(|replica| (replica.is_delayed, replica.is_censoring) = (true, true));
        let run_until_reconnected = |venue: &mut Venue, duration_ms| {
            for _ in 0..duration_ms / 5 {
                venue.run_milliseconds(5);
                venue.update_replicas(|replica| {
                    replica.is_delayed = replica.connection_count == 1;
                    replica.is_censoring = replica.is_delayed;
                });
            }
        };
        run_until_reconnected(&mut venue, idle_ms);
        let id = venue.submit_event(create_buy(1));
        run_until_reconnected(&mut venue, 1600);
        assert!(matches!(venue.find_result(id), Some(Ok(_))), "after {idle_ms} ms");
    }
}

#[test]
fn stalled_venue_and_paused_caller_keep_their_connections() {
    let mut venue = Venue::new();
    venue.is_stalled = true;
    venue.submit_event(create_buy(1));
    venue.flush_client();
    venue.time = venue.time + Duration::from_secs(30);
    venue.run_milliseconds(10_000);
    assert_eq!(list_connection_counts(&venue), [1; OPERATOR_COUNT]);
}

#[test]
fn new_client_trades_through_two_nodes_only_if_their_clocks_agree() {
    for (clock_error, is_expected) in [(Duration::ZERO, true), (Duration::from_secs(5), false)] {
        let mut venue = Venue::new();
        (0..OPERATOR_COUNT).for_each(|node| venue.disconnect_node(node));
        venue.replicas[2..].iter_mut().for_each(|replica| replica.is_unreachable = true);
        venue.replicas[1].set_filter(move |mut message| {
            if let NodeMessage::Welcome { time, .. } | NodeMessage::Pong { time, .. } = &mut message
            {
                *time = *time + clock_error;
            }
            Some(message)
        });
        venue.core =
            ClientCore::new(&venue.genesis, &create_topology(), Default::default()).unwrap();
        venue.origin.key = venue.core.add_key(derive_account_key(TRADER));
        let id = venue.submit_event(create_buy(1));
        venue.run_milliseconds(1500);
        assert_eq!(matches!(venue.find_result(id), Some(Ok(_))), is_expected);
        assert_eq!(venue.core.statistics().signed_request_count, u64::from(is_expected));
    }
}

#[test]
fn many_logins_delay_a_session_only_while_three_others_are_open() {
    for (is_quorum_lost, wait_ms, is_expected) in
        [(false, 20, false), (false, 300, true), (true, 20, true)]
    {
        let mut venue = Venue::new();
        for account in 100..200 {
            let key = venue.core.add_key(derive_account_key(AccountId(account)));
            venue.core.log_in(key, SHARD).unwrap();
        }
        venue.run_milliseconds(20);
        venue.disconnect_node(3);
        venue.run_milliseconds(20);
        venue.replicas[0].is_unreachable = is_quorum_lost;
        venue.run_milliseconds(wait_ms);
        let id = venue.submit_event(create_buy(1));
        venue.run_milliseconds(30);
        venue.get_execution(id);
        assert_eq!(venue.replicas[3].received_requests.len(), usize::from(is_expected));
    }
}

#[test]
fn no_step_signs_all_logins_of_a_client_with_many_keys() {
    const KEY_COUNT: usize = 2_500;
    let venue = &mut Venue::new();
    let cluster_id = venue.core.committee().cluster_id;
    for account in 100..100 + KEY_COUNT as u64 {
        let key = venue.core.add_key(derive_account_key(AccountId(account)));
        venue.core.log_in(key, SHARD).unwrap();
    }
    let core = &mut venue.core;
    (0..OPERATOR_COUNT).for_each(|node| core.on_disconnected(node));
    // The fourth node connects while three are open. Each flush is late, as on a busy thread.
    let mut now = Timestamp(1 << 60);
    for (node, max_step_count) in [(0, 1024), (1, 1024), (2, 1024), (3, 64)] {
        let welcome = NodeMessage::Welcome {
            protocol_version: PROTOCOL_VERSION,
            cluster_id,
            challenge: Digest::ZERO,
            time: now,
            committee_changes: Vec::new(),
        };
        core.on_message(now, node, welcome);
        let mut login_count = 0;
        while core.list_connected_operators(SHARD).len() == node || login_count == 0 {
            now = now + std::time::Duration::from_millis(20);
            core.flush(now);
            let outputs = std::iter::from_fn(|| core.pop_output());
            let step_count = outputs
                .filter(|output| {
                    matches!(output, ClientOutput::Send(_, ClientMessage::Login { .. }))
                })
                .count();
            assert!((1..=max_step_count).contains(&step_count), "node {node}: {step_count} logins");
            login_count += step_count;
        }
        assert!(login_count >= KEY_COUNT);
    }
}

#[test]
fn node_that_needs_many_ping_intervals_for_the_logins_keeps_its_connection() {
    let mut venue = Venue::new();
    venue.run_milliseconds(20);
    let (mut now, core) = (venue.get_client_time(), &mut venue.core);
    for account in 100..1_600 {
        let key = core.add_key(derive_account_key(AccountId(account)));
        core.log_in(key, SHARD).unwrap();
    }
    // Each node handles one message in 10 ms.
    let mut backlogs: [std::collections::VecDeque<_>; OPERATOR_COUNT] = Default::default();
    for _ in 0..1_500 {
        now = now + std::time::Duration::from_millis(10);
        core.flush(now);
        while let Some(output) = core.pop_output() {
            let ClientOutput::Send(node, message) = output else { panic!("the client reconnects") };
            backlogs[node].push_back(message);
        }
        for (node, backlog) in backlogs.iter_mut().enumerate() {
            if let Some(ClientMessage::Ping { call }) = backlog.pop_front() {
                core.on_message(now, node, NodeMessage::Pong { call, time: now });
            }
        }
    }
    assert!(backlogs.iter().all(|backlog| !backlog.is_empty()), "the logins took under 15 s");
}

/// A node delivers nothing for a key whose login it has not read. Nodes 2 and 3 read it after 600 ms. Node 1
/// is Byzantine, and node 0 is either honest and prompt, or also too late for the batch.
#[test]
fn order_that_executes_before_the_nodes_read_its_login_gets_its_receipt_within_2_s() {
    for (delivery_count, is_connected) in [(1, true), (0, true), (1, false)] {
        let mut venue = Venue::new();
        let key = venue.core.add_key(derive_account_key(COUNTERPARTY));
        venue.origin = Origin { account: COUNTERPARTY, key, ..venue.origin };
        venue.replicas[delivery_count..].iter_mut().for_each(Replica::withhold_batches);
        let id = venue.submit_event(create_buy(1));
        if !is_connected {
            (0..OPERATOR_COUNT).for_each(|node| venue.disconnect_node(node));
            venue.run_milliseconds(5);
        }
        venue.replicas[2..].iter_mut().for_each(|replica| replica.is_delayed = true);
        venue.run_milliseconds(600);
        venue.update_replicas(|replica| replica.is_delayed = false);
        venue.run_milliseconds(5);
        // A retry would only have joined the nodes' backlog.
        assert_eq!(venue.replicas[2].received_requests.len(), 1);
        [0, 2, 3].into_iter().for_each(|node| venue.replicas[node].set_filter(Some));
        venue.run_milliseconds(600);
        assert!(!venue.get_execution(id).is_resubmission);
    }
}

#[test]
fn key_logs_in_with_one_signature_at_the_nodes_that_have_reported_their_versions() {
    let mut venue = Venue::new();
    venue.run_milliseconds(20);
    let (now, cluster_id) = (venue.get_client_time(), venue.core.committee().cluster_id);
    let core = &mut venue.core;
    core.on_disconnected(3);
    let welcome = NodeMessage::Welcome {
        protocol_version: 1,
        cluster_id,
        challenge: Digest([9; 32]),
        time: now,
        committee_changes: Vec::new(),
    };
    core.on_message(now, 3, welcome);
    while core.pop_output().is_some() {}
    let key = core.add_key(derive_account_key(AccountId(100)));
    core.log_in(key, SHARD).unwrap();
    let logins =
        Vec::from_iter(std::iter::from_fn(|| core.pop_output()).filter_map(
            |output| match output {
                ClientOutput::Send(node, ClientMessage::SharedLogin { signature, .. }) => {
                    Some((node, Some(signature)))
                }
                ClientOutput::Send(node, ClientMessage::Login { .. }) => Some((node, None)),
                ClientOutput::Send(_, ClientMessage::GetSubkeys { .. }) if crate::IS_SEALED => None,
                _ => panic!("expected only logins"),
            },
        ));
    let signature = Some(logins[0].1.unwrap());
    assert_eq!(logins, [(0, signature), (1, signature), (2, signature), (3, None)]);
}

#[test]
fn node_reports_its_versions_for_as_long_as_its_connection_lasts() {
    let mut venue = Venue::new();
    venue.run_milliseconds(5);
    assert_eq!(venue.core.get_node_versions(0), Some(NodeVersions::OWN));
    venue.disconnect_node(0);
    assert_eq!(venue.core.get_node_versions(0), None);
}

#[test]
fn unknown_kind_of_message_is_ignored_and_an_unknown_refusal_is_retried() {
    let mut venue = Venue::new();
    let now = venue.get_client_time();
    assert_eq!(venue.core.on_frame(now, 0, &[0x7f, 1, 2, 3]), Ok(()));
    assert!(venue.core.on_frame(now, 0, &[3]).is_err(), "a truncated Pong is malformed");
    venue.update_replicas(|replica| replica.refusal = Some(codec::decode(&[99]).unwrap()));
    let id = venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    venue.update_replicas(|replica| replica.refusal = None);
    venue.run_milliseconds(500);
    assert_eq!(venue.get_execution(id).event().number, OrderNumber(1));
}

#[test]
fn unsupported_event_fails_with_its_cause_and_does_not_delay_its_successor() {
    let mut venue = Venue::new();
    let later_event = Event::new(OrderNumber(1), qcx_protocol::testing::create_echo_action(5));
    let unsupported = venue.submit_event(later_event);
    venue.flush_client();
    let successor = venue.submit_event(create_buy(2));
    venue.run_milliseconds(100);
    let expected = SubmissionFailure::TagRefused(SkipCause::UnsupportedEvent);
    assert_eq!(venue.get_failure(unsupported), expected);
    assert_eq!(venue.get_execution(successor).event().number, OrderNumber(2));
}

#[test]
fn order_that_shares_its_number_and_request_with_a_skipped_event_gets_its_execution() {
    let mut venue = Venue::new();
    let later_event = Event::new(OrderNumber(1), qcx_protocol::testing::create_echo_action(5));
    let [unsupported, order] = [later_event, create_buy(1)].map(|event| venue.submit_event(event));
    venue.run_milliseconds(100);
    assert_eq!(venue.get_execution(order).event(), &create_buy(1));
    let expected = SubmissionFailure::TagRefused(SkipCause::UnsupportedEvent);
    assert_eq!(venue.get_failure(unsupported), expected);
}

/// Returns a venue whose client has lost all its connections. The key of `origin` is between many idle ones.
fn disconnect_many_keys(idle_key_count: u64) -> Venue {
    let mut venue = Venue::new();
    venue.core.subscribe_account(venue.origin, FeedStart::Upcoming(2)).unwrap();
    venue.submit_event(create_order(1, Side::Buy, 10, 1000));
    venue.replicas[3].is_unreachable = true;
    venue.run_milliseconds(50);
    for index in 0..idle_key_count {
        let key = venue.core.add_key(derive_account_key(AccountId(1000 + index)));
        venue.core.log_in(key, SHARD).unwrap();
        if index == idle_key_count / 2 {
            venue.origin.key = venue.core.add_key(derive_account_key(COUNTERPARTY));
            venue.origin.account = COUNTERPARTY;
            venue.core.log_in(venue.origin.key, SHARD).unwrap();
        }
    }
    venue.run_milliseconds(1000);
    (0..OPERATOR_COUNT).for_each(|node| venue.disconnect_node(node));
    venue
}

#[test]
fn order_after_an_outage_does_not_wait_for_the_logins_of_idle_keys() {
    let mut venue = disconnect_many_keys(5500);
    let id = venue.submit_event(create_order(1, Side::Sell, 10, 1));
    venue.run_milliseconds(40);
    venue.get_execution(id);
    assert!(venue.replicas[0].count_logins() < 2000, "{}", venue.replicas[0].count_logins());
    venue.assert_feed_complete(FeedId::Account(SHARD, TRADER), 2);

    venue.replicas[0].is_delayed = true;
    venue.run_milliseconds(500);
    let counts = venue.replicas.each_ref().map(Replica::count_logins);
    assert!(counts[0] < 2600 && counts[1..] == [5502, 5502, 0], "{counts:?}");
    venue.replicas[0].is_delayed = false;
    venue.run_milliseconds(500);
    assert_eq!(venue.replicas[0].count_logins(), 5502);
}
