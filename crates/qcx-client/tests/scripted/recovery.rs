//! How soon calls complete while a node is silent, and after an outage or a step of the clocks.

use crate::venue::*;

const CLOCK_ERROR: Duration = Duration::from_secs(600);

/// Reconnects `node` with `convert_time` applied to its clock samples.
fn restart_with_clock(
    venue: &mut Venue,
    node: NodeIndex,
    convert_time: fn(Timestamp) -> Timestamp,
) {
    venue.disconnect_node(node);
    venue.replicas[node].set_filter(move |mut message| {
        if let NodeMessage::Welcome { time, .. } | NodeMessage::Pong { time, .. } = &mut message {
            *time = convert_time(*time);
        }
        Some(message)
    });
}

#[test]
fn order_executes_promptly_however_long_the_group_was_unavailable() {
    for outage_ms in (500..4000).step_by(250) {
        let mut venue = Venue::new();
        venue.update_replicas(|replica| replica.refusal = Some(RefusalCause::Unavailable));
        let id = venue.submit_event(create_buy(1));
        venue.run_milliseconds(outage_ms);
        venue.update_replicas(|replica| replica.refusal = None);
        venue.run_milliseconds(140);
        assert!(matches!(venue.find_result(id), Some(Ok(_))), "outage_ms {outage_ms}");
        assert!(venue.core.statistics().retry_count <= 1 + outage_ms / 50);
    }
}

#[test]
fn many_requests_lengthen_the_backoff_of_an_unavailable_group() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.refusal = Some(RefusalCause::Unavailable));
    for account in (100..3100).map(AccountId) {
        let origin = Origin { account, ..venue.origin };
        venue.core.submit_event(origin, create_buy(1), Default::default()).unwrap();
    }
    venue.run_milliseconds(500);
    let initial_count = venue.core.statistics().retry_count;
    venue.run_milliseconds(1000);
    let retry_count = venue.core.statistics().retry_count - initial_count;
    assert!(retry_count < 15_000, "{retry_count} retries");
}

#[test]
fn resubmission_does_not_wait_for_a_silent_node() {
    for silent_node in 0..OPERATOR_COUNT {
        for lagging_node in 0..OPERATOR_COUNT {
            let mut venue = Venue::new();
            venue.submit_event(create_buy(1));
            venue.run_milliseconds(20);
            venue.replicas[silent_node].is_delayed = true;
            venue.replicas[lagging_node].set_filter(|mut message| {
                if let NodeMessage::LookupReply { batches, .. } = &mut message {
                    batches.clear();
                }
                Some(message)
            });
            let id = venue.submit_event(create_buy(1));
            venue.run_milliseconds(15);
            assert!(venue.get_execution(id).is_resubmission);
        }
    }
}

#[test]
fn clock_sample_of_a_disconnected_node_does_not_move_shard_time() {
    let mut venue = Venue::new();
    restart_with_clock(&mut venue, 0, |time| time - CLOCK_ERROR);
    venue.run_milliseconds(20);
    venue.replicas[0].is_unreachable = true;
    restart_with_clock(&mut venue, 1, |time| time - CLOCK_ERROR);
    venue.run_milliseconds(2500);
    assert_eq!(venue.core.estimate_shard_time(venue.get_client_time(), SHARD), Some(venue.time));
}

/// Submits an event whose second version is skipped as unauthorized, which starts an expiry check.
fn start_expiry_check(venue: &mut Venue) -> SubmissionId {
    venue.origin.key = venue.core.add_key(derive_test_key("api", 0));
    venue.update_replicas(|replica| replica.refusal = Some(RefusalCause::RateLimited));
    let id = venue.submit_with_timeout(create_buy(1), 60_000);
    venue.run_milliseconds(10);
    venue.update_replicas(|replica| replica.refusal = None);
    venue.run_milliseconds(100);
    assert_eq!(venue.core.statistics().read_attempt_count, 1);
    id
}

#[test]
fn expiry_check_of_an_unauthorized_retry_lasts_until_the_deadline() {
    let mut venue = Venue::new();
    let id = start_expiry_check(&mut venue);
    venue.is_stalled = true;
    venue.run_milliseconds(30_000);
    assert!(venue.find_result(id).is_none());
    venue.is_stalled = false;
    venue.run_milliseconds(20);
    assert_eq!(venue.get_failure(id), SubmissionFailure::OutcomeInaccessible);
}

#[test]
fn expiry_check_that_was_sent_with_a_low_clock_estimate_is_repeated() {
    let mut venue = Venue::new();
    let id = start_expiry_check(&mut venue);
    venue.is_stalled = true;
    (0..OPERATOR_COUNT)
        .for_each(|node| restart_with_clock(&mut venue, node, |time| time - CLOCK_ERROR));
    venue.run_milliseconds(5000);
    (0..OPERATOR_COUNT).for_each(|node| restart_with_clock(&mut venue, node, |time| time));
    venue.is_stalled = false;
    venue.run_milliseconds(5000);
    assert_eq!(venue.get_failure(id), SubmissionFailure::OutcomeInaccessible);
}

#[test]
fn backlog_of_an_outage_is_sent_once_and_under_one_signature() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.is_unreachable = true);
    let ids = Vec::from_iter((1..=200).map(|number| {
        venue.run_milliseconds(5);
        venue.submit_event(create_buy(number))
    }));
    for node in 0..OPERATOR_COUNT {
        venue.replicas[node].is_unreachable = false;
        venue.run_milliseconds(100);
    }
    assert!(ids.iter().map(|&id| venue.get_execution(id).sequence()).is_sorted());
    assert_eq!(
        venue.replicas.each_ref().map(|replica| replica.received_requests.len()),
        [1, 1, 1, 0]
    );
}

#[test]
fn request_is_retransmitted_if_only_two_sessions_reopen() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.is_unreachable = true);
    let id = venue.submit_event(create_buy(1));
    venue.run_milliseconds(100);
    venue.replicas[..2].iter_mut().for_each(|replica| replica.is_unreachable = false);
    venue.run_milliseconds(1000);
    assert!(!venue.get_execution(id).is_resubmission);
    assert_eq!(venue.core.statistics().signed_request_count, 1);
}

/// The client overestimates shard time, so event 2 still waits in the shard after its deadline.
#[test]
fn retry_does_not_overtake_a_waiting_event_with_an_earlier_deadline() {
    let mut venue = Venue::new();
    venue.is_number_new = true;
    for node in 0..OPERATOR_COUNT {
        restart_with_clock(&mut venue, node, |time| time + Duration::from_secs(1));
    }
    venue.run_milliseconds(100);
    venue.update_replicas(|replica| replica.refusal = Some(RefusalCause::Overloaded));
    let first = venue.submit_event(create_buy(1));
    venue.flush_client();
    venue.update_replicas(|replica| replica.refusal = None);
    let second = venue.submit_with_timeout(create_buy(2), 10);
    venue.flush_client();
    let third = venue.submit_event(create_buy(3));
    venue.run_milliseconds(500);
    assert!([first, second, third].map(|id| venue.get_execution(id).sequence()).is_sorted());
}

#[test]
fn only_the_first_of_consecutive_resubmissions_asks_two_nodes() {
    let mut venue = Venue::new();
    venue.submit_event(create_buy(1));
    venue.run_milliseconds(20);
    for _ in 0..5 {
        let id = venue.submit_event(create_buy(1));
        venue.run_milliseconds(10);
        assert!(venue.get_execution(id).is_resubmission);
    }
    assert_eq!(venue.core.statistics().lookup_count, 6);
}

#[test]
fn resubmission_of_a_recent_number_needs_no_lookup_and_that_of_an_old_one_does() {
    let mut venue = Venue::new();
    let execute_orders = |venue: &mut Venue, numbers: std::ops::RangeInclusive<u64>| {
        let previous_count = venue.core.statistics().lookup_count;
        let ids = Vec::from_iter(numbers.map(|number| venue.submit_event(create_buy(number))));
        venue.run_milliseconds(200);
        let execution = venue.get_execution(ids[0]);
        let has_looked_up = venue.core.statistics().lookup_count > previous_count;
        (execution.sequence(), execution.is_resubmission, has_looked_up)
    };
    let (first_sequence, ..) = execute_orders(&mut venue, 1..=1);
    assert_eq!(execute_orders(&mut venue, 1..=1), (first_sequence, true, true));
    let (sequence, ..) = execute_orders(&mut venue, 2..=3);
    assert_eq!(execute_orders(&mut venue, 3..=3), (sequence + 1, true, false));
    for start in [10, 610] {
        execute_orders(&mut venue, start..=start + 599);
    }
    assert_eq!(execute_orders(&mut venue, 3..=3), (sequence + 1, true, true));
}

#[test]
fn concurrent_resubmissions_are_hedged_only_after_a_delay() {
    for has_silent_node in [false, true] {
        let mut venue = Venue::new();
        for number in 1..=8 {
            venue.submit_event(create_buy(number));
            venue.run_milliseconds(5);
        }
        venue.run_milliseconds(20);
        venue.replicas[0].is_delayed = has_silent_node;
        let ids = Vec::from_iter((1..=8).map(|number| venue.submit_event(create_buy(number))));
        venue.run_milliseconds(60);
        assert!(ids.into_iter().all(|id| venue.get_execution(id).is_resubmission));
        assert_eq!(venue.core.statistics().lookup_count, if has_silent_node { 10 } else { 8 });
    }
}

#[test]
fn client_without_a_session_signs_nothing() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.refusal = Some(RefusalCause::Unavailable));
    let refused = venue.submit_event(create_buy(1));
    venue.flush_client();
    venue.update_replicas(|replica| (replica.refusal, replica.is_unreachable) = (None, true));
    venue.run_milliseconds(10);
    let queued = venue.submit_with_timeout(create_buy(2), 1000);
    venue.run_milliseconds(10_000);
    assert_eq!(venue.core.statistics().signed_request_count, 1);
    assert_eq!(venue.get_failure(queued), SubmissionFailure::NotSent);
    venue.update_replicas(|replica| replica.is_unreachable = false);
    venue.run_milliseconds(100);
    assert!(!venue.get_execution(refused).is_resubmission);
}

#[test]
fn busy_account_resumes_after_an_outage_longer_than_its_timeout() {
    let outages: [fn(&mut Venue, bool); 2] = [
        |venue, is_down| venue.update_replicas(|replica| replica.is_unreachable = is_down),
        |venue, is_down| venue.is_stalled = is_down,
    ];
    let cases = [(10_000, 11_950, 1), (10_000, 12_700, 4), (1000, 2500, 1), (3000, 4990, 1)];
    for (outage_index, set_outage) in outages.into_iter().enumerate() {
        for (timeout_ms, outage_ms, orders_per_step) in cases {
            let (mut venue, mut numbers) = (Venue::new(), 1..);
            venue.is_number_new = true;
            venue.request_latency = Duration::from_millis(100);
            let mut send_orders = |venue: &mut Venue, duration_ms: u64| {
                let mut ids = Vec::new();
                for _ in 0..duration_ms / 5 {
                    for number in numbers.by_ref().take(orders_per_step) {
                        ids.push(venue.submit_with_timeout(create_buy(number), timeout_ms));
                    }
                    venue.run_milliseconds(5);
                }
                ids
            };
            set_outage(&mut venue, true);
            send_orders(&mut venue, outage_ms);
            set_outage(&mut venue, false);
            let ids = send_orders(&mut venue, 500);
            send_orders(&mut venue, 1500);
            let case = format!("outage {outage_index} of {outage_ms} ms, timeout_ms {timeout_ms}");
            assert!(ids.iter().all(|&id| matches!(venue.find_result(id), Some(Ok(_)))), "{case}");
            assert!(ids.iter().map(|&id| venue.get_execution(id).sequence()).is_sorted(), "{case}");
        }
    }
}

#[test]
fn event_with_a_shared_deadline_fails_no_earlier_than_its_own() {
    for is_unreachable in [false, true] {
        let mut venue = Venue::new();
        venue.update_replicas(|replica| {
            (replica.is_censoring, replica.is_unreachable) = (true, is_unreachable);
        });
        let [_, second] = [9000, 10_000]
            .map(|timeout_ms| venue.submit_with_timeout(create_buy(timeout_ms), timeout_ms));
        venue.run_milliseconds(9990);
        assert!(venue.find_result(second).is_none());
        venue.run_milliseconds(50);
        match venue.get_failure(second) {
            SubmissionFailure::NotSent => assert!(is_unreachable),
            SubmissionFailure::Expired { .. } => assert!(!is_unreachable),
            failure => panic!("unexpected failure {failure:?}"),
        }
    }
}

#[test]
fn step_back_of_shard_time_does_not_lengthen_the_expiry_check() {
    let mut venue = Venue::new();
    venue.is_stalled = true;
    let id = venue.submit_with_timeout(create_buy(1), 1000);
    venue.run_milliseconds(5);
    venue.update_replicas(|replica| {
        replica.set_filter(|mut message| {
            if let NodeMessage::Pong { time, .. } = &mut message {
                *time = *time - CLOCK_ERROR;
            }
            Some(message)
        })
    });
    venue.run_milliseconds(4050);
    assert_eq!(venue.get_failure(id), SubmissionFailure::Unknown { last_refusal: None });
}

#[test]
fn busy_account_with_a_short_timeout_resumes_after_an_outage() {
    for timeout_ms in [180, 200, 240, 280] {
        for outage_end in [390, 400, 410, 420] {
            assert_resumption_after_outage(timeout_ms, outage_end);
        }
    }
}

/// The outage lasts from event 200 to event `outage_end`.
fn assert_resumption_after_outage(timeout_ms: u64, outage_end: u64) {
    let mut venue = Venue::new();
    venue.is_number_new = true;
    venue.request_latency = Duration::from_millis(100);
    let ids = Vec::from_iter((1..=2000).map(|number| {
        venue.update_replicas(|replica| {
            replica.is_unreachable = (200..outage_end).contains(&number)
        });
        venue.run_milliseconds(5);
        venue.submit_with_timeout(create_buy(number), timeout_ms)
    }));
    venue.run_milliseconds(1000);
    let has_executed = |&id: &SubmissionId| matches!(venue.find_result(id), Some(Ok(_)));
    assert!(ids[..100].iter().all(has_executed));
    assert!(
        ids[1800..1900].iter().all(has_executed),
        "timeout_ms {timeout_ms}, outage_end {outage_end}"
    );
}
