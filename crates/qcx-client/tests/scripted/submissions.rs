use crate::venue::*;

#[test]
fn queued_events_share_signatures_and_execute_in_order() {
    let mut venue = Venue::new();
    venue.is_number_new = true;
    let ids: Vec<_> = (1..=600).map(|number| venue.submit_event(create_buy(number))).collect();
    venue.run_milliseconds(5);
    let requests = venue.replicas[3].received_requests.iter();
    let shapes: Vec<_> = requests.map(|request| (request.events.len(), request.after)).collect();
    assert_eq!(shapes, [(256, None), (256, Some(OrderNumber(256))), (88, Some(OrderNumber(512)))]);
    assert!(ids.iter().map(|&id| venue.get_execution(id).sequence()).is_sorted());
    let statistics = venue.core.statistics();
    assert_eq!((statistics.verified_header_count, statistics.lookup_count), (1, 0));
    assert_eq!((venue.core.count_pending_submissions(), venue.core.count_buffered_bytes()), (0, 0));
}

#[test]
fn large_events_are_split_at_the_request_size_limit() {
    let mut venue = Venue::new();
    venue.is_number_new = true;
    let create_withdrawal = |number, size| {
        Event::new(
            OrderNumber(number),
            Action::Withdraw { asset: AssetId(0), amount: Amount::ONE, address: "a".repeat(size) },
        )
    };
    let ids: Vec<_> =
        (1..=256).map(|number| venue.submit_event(create_withdrawal(number, 128))).collect();
    let oversized =
        venue.core.submit_event(venue.origin, create_withdrawal(0, 40_000), Default::default());
    assert!(matches!(oversized, Err(InputError::Request(RequestError::InvalidSize(_)))));
    venue.run_milliseconds(5);
    assert_eq!(venue.core.statistics().signed_request_count, 2);
    assert_eq!(*venue.get_execution(ids[255]).outcome(), Outcome::Applied);
}

#[test]
fn standalone_tag_completes_with_its_feed_index() {
    use qcx_protocol::tag::{EventTag, Tag};
    let (tag, action) = (Tag { id: "id".into(), metadata: "".into() }, Action::NoOperation);
    let action = action.with_tag(EventTag { tag, known_tag_count: 0 });
    let mut venue = Venue::new();
    let id = venue.submit_event(Event::new(OrderNumber(1), action));
    venue.run_milliseconds(5);
    assert!(matches!(venue.get_failure(id), SubmissionFailure::TagRecorded { feed_index: 1.. }));
}

#[test]
fn invalid_calls_name_their_cause() {
    let mut venue = Venue::with_config(ClientConfig { max_pending_count: 1, ..Default::default() });
    let (origin, options) = (venue.origin, SubmitOptions::default());
    let result =
        venue.core.submit_event(Origin { shard: ShardId(9), ..origin }, create_buy(1), options);
    assert_eq!(result, Err(InputError::UnknownShard(ShardId(9))));
    let result = venue.core.submit_approved(origin, Vec::new(), Vec::new(), options);
    assert_eq!(result, Err(RequestError::InvalidEventCount(0).into()));
    venue.submit_event(create_buy(1));
    assert_eq!(
        venue.core.submit_event(origin, create_buy(2), options),
        Err(InputError::TooManyPending(1))
    );
    let core =
        ClientCore::new(&create_test_genesis(2, 2), &create_topology(), ClientConfig::default());
    assert_eq!(core.err(), Some(InputError::TooFewNodes { group: GroupId(1), node_count: 0 }));
}

#[test]
fn on_demand_client_needs_only_the_nodes_of_used_groups() {
    let mut topology = create_topology();
    let mut second_cell = topology.nodes.clone();
    second_cell.iter_mut().for_each(|node| node.groups = vec![GroupId(1)]);
    topology.nodes.extend(second_cell);
    let config = ClientConfig { connects_on_demand: true, ..Default::default() };
    let mut core = ClientCore::new(&create_test_genesis(2, 2), &topology, config).unwrap();
    let list_needed =
        |core: &ClientCore| (0..8).filter(|&node| core.is_node_needed(node)).collect::<Vec<_>>();
    assert!(list_needed(&core).is_empty() && core.is_ready());
    core.subscribe_market(ShardId(1), FeedStart::Upcoming(1)).unwrap();
    assert_eq!(list_needed(&core), [4, 5, 6, 7]);
    assert!(!core.is_ready());

    // Only the other group can serve the new addresses of an unreachable one.
    for (node, expected_count) in [(4, 4), (5, 4), (6, 8)] {
        core.on_disconnected(node);
        core.flush(Timestamp::ZERO + std::time::Duration::from_secs(node as u64));
        assert_eq!(list_needed(&core).len(), expected_count);
    }
}

#[test]
fn request_to_one_operator_completes() {
    let mut venue = Venue::new();
    let options = SubmitOptions {
        recipients: OperatorSet::from_iter([OperatorId::ALL[2]]),
        ..Default::default()
    };
    let id = venue.core.submit_event(venue.origin, create_buy(1), options).unwrap();
    venue.run_milliseconds(5);
    assert_eq!(
        venue.replicas.each_ref().map(|replica| replica.received_requests.len()),
        [0, 0, 1, 0]
    );
    assert!(!venue.get_execution(id).is_resubmission);
}

#[test]
fn same_number_with_other_content_yields_the_original_outcome() {
    let mut venue = Venue::new();
    let mut ids = vec![
        venue.submit_event(create_buy(1)),
        venue.submit_event(create_order(1, Side::Sell, 9, 9)),
    ];
    venue.flush_client();
    ids.push(venue.submit_event(create_order(1, Side::Sell, 8, 8)));
    venue.run_milliseconds(60_000);
    ids.push(venue.submit_event(create_buy(1)));
    venue.run_milliseconds(50);
    for (index, &id) in ids.iter().enumerate() {
        let execution = venue.get_execution(id);
        assert_eq!(
            (execution.event(), execution.sequence()),
            (&create_buy(1), venue.engine.sequence())
        );
        assert_eq!(execution.is_resubmission, index > 0);
    }
}

#[test]
fn record_of_the_second_submission_of_a_number_completes_both() {
    for (second_price, is_number_used) in [(9, false), (8, false), (8, true)] {
        let mut venue = Venue::new();
        if is_number_used {
            venue.inject_event(venue.origin.account, create_order(1, Side::Buy, 7, 1));
        }
        venue.run_milliseconds(50);
        let ids = [(9, true), (second_price, false)].map(|(price, is_lost)| {
            venue.update_replicas(|replica| replica.is_censoring = is_lost);
            let options = SubmitOptions { is_chained: false, ..Default::default() };
            let event = create_order(1, Side::Buy, price, 1);
            let id = venue.core.submit_event(venue.origin, event, options).unwrap();
            venue.run_milliseconds(20);
            id
        });
        let expected =
            if is_number_used { [true; 2] } else { [second_price != 9, second_price == 9] };
        assert_eq!(ids.map(|id| venue.get_execution(id).is_resubmission), expected);
    }
}

#[test]
fn resubmission_is_flagged_when_another_lookup_returns_its_leaf_first() {
    let mut venue = Venue::new();
    let originals = [1, 2].map(|number| venue.submit_event(create_buy(number)));
    venue.run_milliseconds(5);
    venue.is_stalled = true;
    let resubmissions = [1, 2].map(|number| {
        let id = venue.submit_event(create_buy(number));
        venue.run_milliseconds(5);
        id
    });
    let is_second = |request: &mut RequestPart| request.events[0] == create_buy(2);
    let delayed_requests: Vec<_> = venue.admitted_requests.extract_if(.., is_second).collect();
    venue.is_stalled = false;
    venue.run_milliseconds(20);
    assert!(venue.get_execution(resubmissions[0]).is_resubmission);
    venue.admitted_requests.extend(delayed_requests);
    venue.run_milliseconds(20);
    for (original, resubmission) in originals.into_iter().zip(resubmissions) {
        let execution = venue.get_execution(resubmission);
        assert!(execution.is_resubmission);
        assert_eq!(execution.sequence(), venue.get_execution(original).sequence());
    }
}

#[test]
fn unused_number_below_the_floor_is_reported() {
    let mut venue = Venue::new();
    for number in 1..=600 {
        venue.submit_event(create_buy(2 * number));
        venue.run_milliseconds(500);
    }
    let (unused, used) = (venue.submit_event(create_buy(3)), venue.submit_event(create_buy(4)));
    venue.run_milliseconds(100);
    assert_eq!(venue.get_failure(unused), SubmissionFailure::BelowFloor);
    assert!(venue.get_execution(used).is_resubmission);
    let [unused, used] = [3, 4].map(OrderNumber).map(|number| {
        venue
            .core
            .look_up_outcome(venue.origin, Authorizer::Account, number, Timestamp::MAX)
            .unwrap()
    });
    venue.run_milliseconds(100);
    assert_eq!(venue.get_failure(unused), SubmissionFailure::BelowFloor);
    assert_eq!(*venue.get_execution(used).event(), create_buy(4));
}

#[test]
fn approved_events_survive_retries_and_resubmission() {
    let mut venue =
        Venue::with_config(ClientConfig { max_events_per_request: 1, ..Default::default() });
    let origin =
        Origin { key: venue.core.add_key(derive_test_key("custodian", 0)), ..venue.origin };
    let action = Action::Deposit { asset: AssetId(0), amount: Amount::ONE };
    let events = [10, 11].map(|number| Event::new(OrderNumber(number), action.clone()));
    for _ in 0..2 {
        venue.update_replicas(|replica| replica.refusal = Some(RefusalCause::Unavailable));
        let approvals = venue.approve_events(TRADER, &events);
        let ids = venue
            .core
            .submit_approved(origin, events.to_vec(), approvals, Default::default())
            .unwrap();
        venue.run_milliseconds(100);
        venue.update_replicas(|replica| replica.refusal = None);
        venue.run_milliseconds(500);
        assert_eq!(
            ids.iter().map(|&id| venue.get_execution(id).sequence()).collect::<Vec<_>>(),
            [7, 8]
        );
    }
}

#[test]
fn invalid_approval_with_the_latest_expiry_does_not_deny_the_valid_ones() {
    let mut venue = Venue::new();
    let origin =
        Origin { key: venue.core.add_key(derive_test_key("custodian", 0)), ..venue.origin };
    let action = Action::Deposit { asset: AssetId(0), amount: Amount::ONE };
    let events = vec![Event::new(OrderNumber(10), action)];
    let expires_at = venue.time + Duration::from_secs(3600);
    let statement =
        ApprovalStatement { shard: SHARD, account: TRADER, events: &events, expires_at };
    let cluster_id = venue.core.committee().cluster_id;
    let [first, second] =
        [0, 1].map(|index| statement.sign(&cluster_id, &derive_test_key("custodian", index)));
    let approvals = vec![Approval { expires_at: Timestamp::MAX, ..first }, first, second];
    let ids = venue.core.submit_approved(origin, events, approvals, Default::default()).unwrap();
    venue.run_milliseconds(10_000);
    assert_eq!(venue.get_failure(ids[0]), SubmissionFailure::InsufficientApprovals { expires_at });
}

#[test]
fn approval_of_a_future_authority_is_denied_only_after_its_expiry() {
    let (mut venue, successor) = (Venue::new(), derive_test_key("successor", 0));
    let cluster_id = venue.core.committee().cluster_id;
    let submit_deposit = |venue: &mut Venue, expires_at| {
        let action = Action::Deposit { asset: AssetId(0), amount: Amount::ONE };
        let events = vec![Event::new(OrderNumber(10), action)];
        let statement =
            ApprovalStatement { shard: SHARD, account: TRADER, events: &events, expires_at };
        let approvals = vec![statement.sign(&cluster_id, &successor)];
        let ids = venue.core.submit_approved(venue.origin, events, approvals, Default::default());
        venue.run_milliseconds(100);
        ids.unwrap()[0]
    };
    let expired = submit_deposit(&mut venue, Timestamp(1));
    assert_eq!(venue.get_failure(expired), SubmissionFailure::Unauthorized);
    let expires_at = Timestamp::MAX;
    let early = submit_deposit(&mut venue, expires_at);
    assert_eq!(venue.get_failure(early), SubmissionFailure::InsufficientApprovals { expires_at });

    let authority =
        Box::new(genesis::Authority { threshold: 1, keys: vec![successor.public_key()] });
    let action = Action::SetCustodians { authority, proposed_at: venue.time };
    let events = vec![Event::new(OrderNumber(11), action)];
    venue.inject_request(TRADER, &successor, venue.approve_events(TRADER, &events), events);
    venue.run_milliseconds(5);
    let replayed = submit_deposit(&mut venue, expires_at);
    assert_eq!(*venue.get_execution(replayed).outcome(), outcome::Outcome::Applied);
}

#[test]
fn refusals_back_off_and_are_never_outcomes() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.refusal = Some(RefusalCause::Overloaded));
    let mut ids = Vec::new();
    for number in 1..=100 {
        ids.push(venue.submit_event(create_buy(number)));
        venue.run_milliseconds(100);
    }
    assert!(venue.events.iter().all(|event| matches!(event, ClientEvent::Refused { .. })));
    assert!((10..=20).contains(&venue.core.statistics().signed_request_count));
    venue.update_replicas(|replica| replica.refusal = None);
    venue.run_milliseconds(1100);
    assert!(ids.iter().map(|&id| venue.get_execution(id).sequence()).is_sorted());
}

#[test]
fn unchained_event_overtakes_a_refused_one() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.refusal = Some(RefusalCause::Overloaded));
    let refused = venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    venue.update_replicas(|replica| replica.refusal = None);
    let cancellation = Event::new(OrderNumber(2), Action::CancelAll { pair: PAIR });
    let options = SubmitOptions { is_chained: false, ..Default::default() };
    let id = venue.core.submit_event(venue.origin, cancellation, options).unwrap();
    venue.run_milliseconds(200);
    assert!(venue.get_execution(id).sequence() < venue.get_execution(refused).sequence());
}

#[test]
fn slow_venue_receives_one_request_per_lifetime() {
    let mut venue = Venue::new();
    venue.replicas[0].refusal = Some(RefusalCause::RateLimited);
    venue.is_stalled = true;
    let id = venue.submit_event(create_buy(1));
    venue.run_milliseconds(8000);
    assert_eq!(venue.replicas[1].received_requests.len(), 3);
    venue.is_stalled = false;
    venue.run_milliseconds(5);
    assert!(!venue.get_execution(id).is_resubmission);
}

#[test]
fn successor_of_a_lost_request_keeps_its_order() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.is_censoring = true);
    let first = venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    venue.update_replicas(|replica| replica.is_censoring = false);
    let second = venue.submit_event(create_buy(2));
    venue.run_milliseconds(3500);
    assert!(venue.get_execution(first).sequence() < venue.get_execution(second).sequence());
}

#[test]
fn expired_predecessor_is_certified_and_unblocks_its_successor() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.is_censoring = true);
    let first = venue.submit_with_timeout(create_buy(1), 200);
    venue.run_milliseconds(5);
    venue.update_replicas(|replica| replica.is_censoring = false);
    let second = venue.submit_event(create_buy(2));
    venue.run_milliseconds(400);
    let SubmissionFailure::Expired { answer, .. } = venue.get_failure(first) else {
        panic!("expected an expiry")
    };
    assert!(answer.time > venue.replicas[0].received_requests[0].expires_at);
    assert_eq!(venue.get_execution(second).sequence(), 7);
}

#[test]
fn expired_submissions_are_not_retried_and_unblock_their_successor() {
    let mut venue =
        Venue::with_config(ClientConfig { max_requests_in_flight: 1, ..Default::default() });
    venue.update_replicas(|replica| replica.is_censoring = true);
    let sent = venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    venue.update_replicas(|replica| replica.is_censoring = false);
    let [successor, queued] = [2, 3].map(|number| venue.submit_event(create_buy(number)));
    venue.core.expire_submissions(|id| id != successor);
    venue.run_milliseconds(50);
    assert_eq!(venue.get_failure(queued), SubmissionFailure::NotSent);
    assert_eq!(venue.get_execution(successor).sequence(), venue.engine.sequence());
    assert_eq!(venue.get_failure(sent), SubmissionFailure::Unknown { last_refusal: None });
    let sequence = venue.engine.sequence();
    venue.run_milliseconds(4000);
    assert_eq!(
        (venue.engine.sequence(), venue.core.statistics().read_attempt_count),
        (sequence, 0)
    );
}

#[test]
fn deadline_in_a_stalled_venue_ends_as_unknown() {
    let mut venue = Venue::new();
    venue.is_stalled = true;
    let id = venue.submit_with_timeout(create_buy(1), 500);
    venue.run_milliseconds(3600);
    assert_eq!(venue.get_failure(id), SubmissionFailure::Unknown { last_refusal: None });
}

#[test]
fn overdue_event_gets_no_new_lifetime() {
    let mut venue = Venue::new();
    let (deadline, max_expires_at) = (Some(venue.get_client_time()), venue.time);
    venue.run_milliseconds(1000);
    // This flush runs the tick, so the next one signs before it looks for overdue events.
    venue.flush_client();
    let options = SubmitOptions { deadline, ..Default::default() };
    venue.core.submit_event(venue.origin, create_buy(1), options).unwrap();
    venue.flush_client();
    let requests = &venue.replicas[0].received_originals;
    assert!(requests.iter().all(|request| request.expires_at <= max_expires_at));
}

#[test]
fn event_behind_a_full_window_is_not_sent() {
    let mut venue =
        Venue::with_config(ClientConfig { max_requests_in_flight: 1, ..Default::default() });
    venue.is_stalled = true;
    venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    let id = venue.submit_with_timeout(create_buy(2), 100);
    venue.run_milliseconds(200);
    assert_eq!(venue.get_failure(id), SubmissionFailure::NotSent);
}

#[test]
fn executed_event_with_lost_results_is_not_reported_as_expired() {
    let mut venue = Venue::new();
    venue.update_replicas(Replica::withhold_batches);
    let id = venue.submit_with_timeout(create_buy(1), 200);
    venue.run_milliseconds(400);
    assert!(!venue.get_execution(id).is_resubmission);
}

#[test]
fn results_lost_with_all_connections_are_recovered_after_reconnecting() {
    let mut venue = Venue::new();
    let id = venue.submit_event(create_buy(1));
    venue.flush_client();
    (0..OPERATOR_COUNT).for_each(|node| venue.disconnect_node(node));
    venue.run_milliseconds(100);
    let execution = venue.get_execution(id);
    assert_eq!((execution.sequence(), execution.is_resubmission), (venue.engine.sequence(), false));
}

#[test]
fn unauthorized_key_fails_without_stranding_the_owner() {
    let mut venue = Venue::new();
    let origin = Origin { key: venue.core.add_key(derive_test_key("unknown", 0)), ..venue.origin };
    let first = venue.core.submit_event(origin, create_buy(1), Default::default()).unwrap();
    let second = venue.submit_event(create_buy(2));
    venue.run_milliseconds(200);
    assert_eq!(venue.get_failure(first), SubmissionFailure::Unauthorized);
    assert_eq!(venue.get_execution(second).sequence(), 7);
}

#[test]
fn revocation_between_two_versions_is_not_reported_as_unauthorized() {
    let mut venue = Venue::new();
    let api_key = derive_test_key("api", 0);
    let key = api_key.public_key();
    let action = Action::SetKey(ApiKey { key, scopes: Scopes::ALL });
    venue.inject_event(TRADER, Event::new(OrderNumber(1), action));
    venue.run_milliseconds(5);
    venue.update_replicas(Replica::withhold_batches);
    venue.select_key(api_key);
    let id = venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    venue.inject_event(TRADER, Event::new(OrderNumber(2), Action::RevokeKey { key }));
    venue.update_replicas(|replica| replica.set_filter(Some));
    venue.run_milliseconds(7000);
    assert_eq!(venue.get_failure(id), SubmissionFailure::OutcomeInaccessible);
}

#[test]
fn outcome_lookup_submits_nothing() {
    let mut venue = Venue::new();
    venue.inject_event(TRADER, create_buy(1));
    let [used, unused] = [1, 2].map(OrderNumber).map(|number| {
        venue
            .core
            .look_up_outcome(venue.origin, Authorizer::Account, number, Timestamp::MAX)
            .unwrap()
    });
    venue.run_milliseconds(50);
    assert_eq!(*venue.get_execution(used).event(), create_buy(1));
    assert!(matches!(venue.get_failure(unused), SubmissionFailure::Expired { .. }));
    assert_eq!(venue.core.statistics().signed_request_count, 0);
}

#[test]
fn equal_number_in_another_number_space_completes_nothing() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.is_censoring = true);
    let order = venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    venue.update_replicas(|replica| replica.is_censoring = false);
    let action = Action::Withdraw { asset: AssetId(0), amount: Amount::ONE, address: "a".into() };
    let withdrawal = venue.submit_event(Event::new(OrderNumber(1), action));
    venue.run_milliseconds(5);
    assert_eq!(*venue.get_execution(withdrawal).outcome(), Outcome::Applied);
    assert!(venue.find_result(order).is_none());
    venue.run_milliseconds(4000);
    assert_eq!(*venue.get_execution(order).event(), create_buy(1));
}

#[test]
fn resubmission_is_flagged_after_a_retry_and_with_two_signatures() {
    for is_retried in [false, true] {
        let mut venue = Venue::new();
        venue.inject_event(TRADER, create_buy(1));
        venue.run_milliseconds(1000);
        venue.replicas[..2].iter_mut().for_each(|replica| replica.is_unreachable = !is_retried);
        venue.update_replicas(|replica| {
            replica.refusal = is_retried.then_some(RefusalCause::Unavailable)
        });
        let ids = [1, 2].map(|number| venue.resubmit_event(create_buy(number)));
        venue.run_milliseconds(100);
        venue.update_replicas(|replica| replica.refusal = None);
        venue.run_milliseconds(1000);
        assert_eq!(ids.map(|id| venue.get_execution(id).is_resubmission), [true, false]);
    }
}

#[test]
fn concurrent_event_of_another_bot_is_flagged() {
    let mut venue = Venue::new();
    let [first, second] = [1u8, 2].map(|bot| {
        let action = Action::SetDeadManSwitch { timeout_ms: Some(5000) };
        Event::new(OrderNumber(7), action.with_bot(bot.try_into().unwrap()))
    });
    let id = venue.submit_event(second);
    venue.flush_client();
    venue.inject_event(TRADER, first);
    venue.run_milliseconds(20);
    assert!(venue.get_execution(id).is_resubmission);
}

/// The client receives equal leaves whichever request executes, so it must claim no repetition.
#[test]
fn equal_events_in_flight_are_one_order_and_only_a_proven_repeat_is_flagged() {
    for is_own_request_lost in [false, true] {
        let mut venue = Venue::new();
        venue.update_replicas(|replica| replica.is_censoring = is_own_request_lost);
        let (first_sequence, id) =
            (venue.engine.sequence() + 1, venue.resubmit_event(create_buy(1)));
        venue.flush_client();
        if is_own_request_lost {
            venue.inject_event(TRADER, create_buy(1));
        }
        venue.run_milliseconds(20);
        let execution = venue.get_execution(id).clone();
        assert_eq!((execution.sequence(), execution.is_resubmission), (first_sequence, false));

        venue.update_replicas(|replica| replica.is_censoring = false);
        let repeat_id = venue.resubmit_event(create_buy(1));
        venue.run_milliseconds(4000);
        let repeat = venue.get_execution(repeat_id);
        assert!(repeat.is_resubmission);
        assert_eq!(repeat.to_receipt().update, execution.to_receipt().update);
        assert_eq!(venue.engine.sequence(), first_sequence);
    }
}

#[test]
fn equal_event_of_a_bot_in_flight_is_the_same_order() {
    let mut venue = Venue::new();
    let Action::Place(order) = create_buy(1).action else { unreachable!() };
    let crossed_order = Action::Place(Order { side: Side::Sell, ..order });
    venue.inject_event(TRADER, Event::new(OrderNumber(1), crossed_order));
    let [key, bot_key] = [1, 2].map(|index| {
        let key = derive_test_key("api", index);
        let scopes = Scopes { trade: true, read: index == 1, ..Scopes::default() };
        let action = Action::SetKey(ApiKey { key: key.public_key(), scopes });
        venue.inject_event(TRADER, Event::new(OrderNumber(index), action));
        key
    });
    venue.run_milliseconds(5);
    venue.select_key(key);
    let sequence = venue.engine.sequence() + 1;
    venue.update_replicas(|replica| replica.is_censoring = true);
    let id = venue.submit_event(create_buy(2));
    venue.flush_client();
    // The removal of the crossed order separates the bot's record from the outcome's leaf.
    let bot_order = Action::Place(order).with_bot(2.try_into().unwrap());
    venue.inject_request(TRADER, &bot_key, Vec::new(), vec![Event::new(OrderNumber(2), bot_order)]);
    venue.run_milliseconds(50);
    let execution = venue.get_execution(id);
    assert_eq!((execution.sequence(), execution.is_resubmission), (sequence, false));
    assert_eq!(execution.event().action, Action::Place(order));
    venue.update_replicas(|replica| replica.is_censoring = false);
    venue.run_milliseconds(4000);
    assert_eq!(venue.engine.sequence(), sequence);
}

/// Bot 2 and `other_bot` send one event at the same time, the latter with a trade-only key. Returns
/// `is_resubmission` for bot 2, whose request executes second.
fn race_bots_with_api_keys(other_bot: Option<u8>, has_earlier_leaf: bool) -> bool {
    let mut venue = Venue::new();
    let [key, other_key] = [1, 2].map(|index| {
        let key = derive_test_key("api", index);
        let scopes = Scopes { trade: true, read: index == 1, ..Scopes::default() };
        let action = Action::SetKey(ApiKey { key: key.public_key(), scopes });
        venue.inject_event(TRADER, Event::new(OrderNumber(index), action));
        key
    });
    venue.run_milliseconds(5);
    venue.origin.key = venue.core.add_key(key);
    let [event, other_event] = [Some(2), other_bot].map(|bot| {
        let action = Action::SetDeadManSwitch { timeout_ms: Some(5000) };
        let mut event = Event::new(OrderNumber(7), action);
        event.envelope.bot = bot;
        event
    });
    let id =
        if other_bot.is_some() { venue.submit_event(event) } else { venue.resubmit_event(event) };
    venue.flush_client();
    venue.inject_request(TRADER, &other_key, Vec::new(), vec![other_event]);
    if has_earlier_leaf {
        venue.inject_event(TRADER, create_buy(1));
    }
    venue.run_milliseconds(20);
    venue.get_execution(id).is_resubmission
}

#[test]
fn concurrent_event_of_another_bot_with_a_trade_only_key_is_flagged() {
    assert!(race_bots_with_api_keys(Some(1), false));
}

#[test]
fn concurrent_event_without_a_bot_is_flagged() {
    for has_earlier_leaf in [false, true] {
        assert!(race_bots_with_api_keys(None, has_earlier_leaf));
    }
}

#[test]
fn concurrent_event_without_a_bot_is_flagged_if_the_previous_update_is_pruned() {
    let mut venue = Venue::new();
    venue.update_replicas(Replica::prune_history);
    let event = create_buy(7);
    let action = event.action.clone().with_bot(2.try_into().unwrap());
    let id = venue.resubmit_event(Event::new(event.number, action));
    venue.flush_client();
    venue.inject_event(COUNTERPARTY, create_buy(1));
    venue.inject_event(TRADER, event);
    venue.run_milliseconds(100);
    let execution = venue.get_execution(id);
    assert!(execution.is_resubmission && execution.update().proof.leaf_index > 0);
}

#[test]
fn outcome_is_not_pruned_while_a_voter_searches_for_it() {
    for keeper_index in 0..OPERATOR_COUNT {
        let mut venue = Venue::new();
        venue.inject_event(TRADER, create_buy(1));
        venue.run_milliseconds(20);
        venue.inject_event(TRADER, create_buy(2));
        venue.run_milliseconds(20);
        venue.update_replicas(Replica::prune_history);
        let keeper = &mut venue.replicas[keeper_index];
        keeper.set_filter(|message| {
            (!matches!(message, NodeMessage::LookupReply { .. })).then_some(message)
        });
        let id = venue.resubmit_event(create_buy(1));
        venue.run_milliseconds(1000);
        assert!(venue.find_result(id).is_none());
        venue.replicas[keeper_index].set_filter(Some);
        venue.run_milliseconds(2000);
        assert!(venue.get_execution(id).is_resubmission);
    }
}

#[test]
fn own_event_of_a_bot_is_not_flagged_if_a_removal_splits_its_records() {
    let (mut venue, key) = (Venue::new(), derive_test_key("api", 1));
    let scopes = Scopes { trade: true, ..Scopes::default() };
    let action = Action::SetKey(ApiKey { key: key.public_key(), scopes });
    venue.inject_event(TRADER, Event::new(OrderNumber(1), action));
    let Action::Place(order) = create_buy(1).action else { unreachable!() };
    let action = Action::Place(Order { side: Side::Sell, ..order });
    venue.inject_event(TRADER, Event::new(OrderNumber(1), action));
    venue.run_milliseconds(5);
    venue.origin.key = venue.core.add_key(key);
    let action = Action::Place(order).with_bot(2.try_into().unwrap());
    let id = venue.submit_event(Event::new(OrderNumber(2), action));
    venue.run_milliseconds(50);
    let execution = venue.get_execution(id);
    assert_eq!((execution.record_index(), execution.is_resubmission), (0, false));
}
