//! Call order around numbers that are used already.

use crate::venue::*;

#[test]
fn resubmission_does_not_release_its_successor_before_a_lost_request() {
    for shares_request in [false, true] {
        let mut venue = Venue::new();
        venue.submit_event(create_buy(9));
        venue.run_milliseconds(20);
        venue.update_replicas(|replica| replica.is_censoring = true);
        let lost = venue.submit_event(create_buy(1));
        venue.run_milliseconds(if shares_request { 0 } else { 5 });
        let resubmission = venue.resubmit_event(create_buy(9));
        venue.flush_client();
        venue.update_replicas(|replica| replica.is_censoring = false);
        let successor = venue.submit_event(create_buy(10));
        venue.run_milliseconds(4000);
        assert!(venue.get_execution(lost).sequence() < venue.get_execution(successor).sequence());
        assert_eq!(venue.get_execution(resubmission).sequence(), 7);
    }
}

#[test]
fn unchained_resubmission_of_an_expired_event_does_not_release_its_former_successor() {
    let mut venue = Venue::new();
    venue.is_number_new = true;
    venue.update_replicas(|replica| replica.is_censoring = true);
    let lost = venue.submit_event(create_buy(1));
    venue.flush_client();
    venue.update_replicas(|replica| replica.is_censoring = false);
    let expired = venue.submit_with_timeout(create_buy(2), 100);
    venue.flush_client();
    let successor = venue.submit_event(create_buy(3));
    venue.run_milliseconds(200);
    assert!(matches!(venue.get_failure(expired), SubmissionFailure::Expired { .. }));
    let options = SubmitOptions { is_chained: false, ..Default::default() };
    venue.core.submit_event(venue.origin, create_buy(2), options).unwrap();
    venue.run_milliseconds(5000);
    assert!(venue.get_execution(lost).sequence() < venue.get_execution(successor).sequence());
}

#[test]
fn chain_across_authorizers_keeps_call_order_after_a_lost_request() {
    for timeout_ms in [100, 10_000] {
        let config = ClientConfig { chains_across_authorizers: true, ..Default::default() };
        let mut venue = Venue::with_config(config);
        venue.update_replicas(|replica| replica.is_censoring = true);
        let lost = venue.submit_with_timeout(create_buy(1), timeout_ms);
        venue.flush_client();
        venue.update_replicas(|replica| replica.is_censoring = false);
        let action = Action::RevokeKey { key: derive_test_key("api", 0).public_key() };
        let key_change = venue.submit_event(Event::new(OrderNumber(2), action));
        let successor = venue.submit_event(create_buy(3));
        venue.run_milliseconds(4000);
        let ids = [lost, key_change, successor].into_iter().skip(usize::from(timeout_ms == 100));
        assert!(ids.map(|id| venue.get_execution(id).sequence()).is_sorted());
    }
}

#[test]
fn events_of_one_flush_keep_call_order_across_authorizers() {
    let action = Action::RevokeKey { key: derive_test_key("api", 0).public_key() };
    let key_change = Event::new(OrderNumber(2), action);
    for events in [[create_buy(1), key_change.clone()], [key_change, create_buy(1)]] {
        let config = ClientConfig { chains_across_authorizers: true, ..Default::default() };
        let mut venue = Venue::with_config(config);
        venue.update_replicas(|replica| replica.is_censoring = true);
        let ids = events.map(|event| venue.submit_event(event));
        venue.run_milliseconds(100);
        assert_eq!(venue.core.statistics().signed_request_count, 1);
        venue.update_replicas(|replica| replica.is_censoring = false);
        venue.run_milliseconds(4000);
        assert!(ids.map(|id| venue.get_execution(id).sequence()).is_sorted());
    }
}

/// Another program's equal event has the same bytes as a repetition, so it releases the successor.
#[test]
fn false_claim_of_new_numbers_loses_call_order_but_no_event() {
    let mut venue = Venue::new();
    venue.is_number_new = true;
    venue.update_replicas(|replica| replica.is_censoring = true);
    let [lost, taken] = [1, 2].map(|number| venue.submit_event(create_buy(number)));
    venue.flush_client();
    venue.update_replicas(|replica| replica.is_censoring = false);
    venue.inject_event(TRADER, create_buy(2));
    let successor = venue.submit_event(create_buy(3));
    venue.run_milliseconds(4000);
    let sequences = [taken, successor, lost].map(|id| venue.get_execution(id).sequence());
    let last_sequence = venue.engine.sequence();
    assert_eq!(sequences, [last_sequence - 2, last_sequence - 1, last_sequence]);
}

#[test]
fn chosen_numbers_are_sent_without_a_receipt_and_keep_call_order() {
    let mut venue = Venue::new();
    venue.inject_event(TRADER, create_buy(5));
    venue.run_milliseconds(20);
    venue.is_stalled = true;
    let ids = [9, 5, 7, 1].map(|number| {
        let id = venue.resubmit_event(create_buy(number));
        venue.run_milliseconds(5);
        id
    });
    assert_eq!(venue.core.statistics().signed_request_count, 4);
    venue.admitted_requests.reverse();
    venue.is_stalled = false;
    venue.run_milliseconds(100);
    let [first, repeated, third, last] = ids.map(|id| venue.get_execution(id).sequence());
    assert!([repeated, first, third, last].is_sorted());
    assert_eq!(venue.core.statistics().retry_count, 0);
}

#[test]
fn cancellation_follows_its_order_but_not_a_stalled_key_change() {
    let config = ClientConfig { chains_across_authorizers: true, ..Default::default() };
    let mut venue = Venue::with_config(config);
    venue.is_stalled = true;
    let order = venue.submit_event(create_buy(1));
    let action = Action::RevokeKey { key: derive_test_key("api", 0).public_key() };
    let key_change = venue.submit_event(Event::new(OrderNumber(2), action));
    let event = Event::new(OrderNumber(3), Action::Cancel { pair: PAIR, target: OrderNumber(1) });
    let options = SubmitOptions { can_overtake: true, ..Default::default() };
    let cancellation = venue.core.submit_event(venue.origin, event, options).unwrap();
    let later = venue.submit_event(create_buy(4));
    venue.run_milliseconds(5);
    venue.is_stalled = false;
    venue.run_milliseconds(100);
    let ids = [order, cancellation, key_change, later];
    assert!(ids.map(|id| venue.get_execution(id).sequence()).is_sorted());
}

#[test]
fn resubmission_that_arrives_does_not_release_its_successor_before_a_lost_request() {
    let mut venue = Venue::new();
    venue.submit_event(create_buy(9));
    venue.run_milliseconds(20);
    venue.update_replicas(|replica| replica.is_censoring = true);
    let lost = venue.submit_event(create_buy(1));
    venue.flush_client();
    venue.update_replicas(|replica| replica.is_censoring = false);
    venue.resubmit_event(create_buy(9));
    venue.flush_client();
    let successor = venue.submit_event(create_buy(10));
    venue.run_milliseconds(5000);
    assert!(venue.get_execution(lost).sequence() < venue.get_execution(successor).sequence());
}

#[test]
fn stopped_event_executes_before_later_calls_or_never() {
    for delay_ms in [10, 1000, 2800, 3300] {
        let mut venue = Venue::new();
        venue.run_milliseconds(20);
        venue.update_replicas(|replica| replica.is_censoring = true);
        let stopped = venue.submit_with_timeout(create_buy(1), 10_000);
        venue.flush_client();
        venue.update_replicas(|replica| replica.is_censoring = false);
        let delayed = venue.replicas[0].received_requests.last().unwrap().clone();
        venue.core.stop_submissions(|id| id == stopped);
        venue.run_milliseconds(50);
        let cancellation = Action::Cancel { pair: PAIR, target: OrderNumber(1) };
        let later = venue.submit_with_timeout(Event::new(OrderNumber(2), cancellation), 10_000);
        venue.run_milliseconds(delay_ms);
        if venue.time <= delayed.expires_at {
            venue.admitted_requests.push(delayed);
        }
        venue.run_milliseconds(8000);
        let sequence = venue.get_execution(later).sequence();
        let execution = venue.find_result(stopped).unwrap().as_ref().ok();
        assert_eq!(execution.is_some(), delay_ms < 3000, "delay of {delay_ms} ms");
        assert!(execution.is_none_or(|execution| execution.sequence() < sequence));
    }
}
