//! Retries while the venue sheds load.

use crate::venue::*;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

fn set_refusal(venue: &mut Venue, refusal: Option<RefusalCause>) {
    venue.update_replicas(|replica| replica.refusal = refusal);
}

fn submit_cancellation(venue: &mut Venue, number: u64, target: u64) -> SubmissionId {
    let action = Action::Cancel { pair: PAIR, target: OrderNumber(target) };
    let options = SubmitOptions { can_overtake: true, ..Default::default() };
    venue.core.submit_event(venue.origin, Event::new(OrderNumber(number), action), options).unwrap()
}

#[test]
fn retries_of_many_accounts_add_little_load_and_drain_quickly() {
    for (cause, drain_ms) in [
        (RefusalCause::Overloaded, 1200),
        (RefusalCause::Unavailable, 200),
        (RefusalCause::DiskFull, 200),
        (RefusalCause::Expired, 1200),
        (RefusalCause::TooFarAhead, 200),
        (RefusalCause::UnknownShard, 200),
        (RefusalCause::InvalidSeal, 200),
        (RefusalCause::InvalidSignature, 1200),
    ] {
        let mut venue = Venue::new();
        set_refusal(&mut venue, Some(cause));
        for account in (100..2100).map(AccountId) {
            let origin = Origin { account, ..venue.origin };
            venue.core.submit_event(origin, create_buy(1), Default::default()).unwrap();
        }
        venue.run_milliseconds(5000);
        let retry_count = venue.core.statistics().retry_count;
        assert!(retry_count < 400, "{retry_count} retries after {cause:?}");
        set_refusal(&mut venue, None);
        venue.run_milliseconds(drain_ms);
        assert_eq!(venue.history.len(), 2 + 2000, "{cause:?}");
    }
}

/// The longer stall outlasts the client's buffer, so that a certificate alone completes nothing.
#[test]
fn lookups_for_a_header_with_two_signatures_do_not_grow_with_its_events() {
    for (event_count, stall_ms) in [(20, 1500), (2000, 1500), (2000, 7000)] {
        let mut venue = Venue::new();
        venue.is_number_new = true;
        let has_certificate = Rc::new(std::cell::Cell::new(false));
        for (index, replica) in venue.replicas.iter_mut().enumerate() {
            let has_certificate = has_certificate.clone();
            replica.set_filter(move |message| match message {
                NodeMessage::LookupReply { call, .. } if !has_certificate.get() => {
                    Some(NodeMessage::LookupReply { call, batches: Vec::new() })
                }
                message => (index < 2 || !is_batch(&message)).then_some(message),
            });
        }
        let ids =
            Vec::from_iter((1..=event_count).map(|number| venue.submit_event(create_buy(number))));
        venue.run_milliseconds(stall_ms);
        let lookup_count = venue.core.statistics().lookup_count;
        assert!(lookup_count < stall_ms / 10, "{lookup_count} lookups for {event_count} events");
        has_certificate.set(true);
        venue.run_milliseconds(1100);
        assert!(ids.iter().all(|&id| !venue.get_execution(id).is_resubmission));
    }
}

/// Sends one order of each of `origins` every 20 ms.
fn trade_for_many_accounts(venue: &mut Venue, origins: &[Origin], numbers: Range<u64>) {
    for number in numbers {
        for &origin in origins {
            let options = SubmitOptions { is_number_new: true, ..Default::default() };
            venue.core.submit_event(origin, create_buy(number), options).unwrap();
        }
        venue.run_milliseconds(20);
    }
}

fn subscribe_to_new_accounts(venue: &mut Venue, account_count: u64) -> Vec<Origin> {
    let origins = Vec::from_iter((100..100 + account_count).map(AccountId).map(|account| {
        venue.fund_account(account);
        Origin { account, key: venue.core.add_key(derive_account_key(account)), ..venue.origin }
    }));
    venue.run_milliseconds(5);
    for &origin in &origins {
        venue.core.subscribe_account(origin, FeedStart::Upcoming(2)).unwrap();
    }
    venue.run_milliseconds(50);
    origins
}

#[test]
fn lookups_for_a_late_third_signature_grow_with_neither_headers_nor_feeds() {
    const LAG_STEP_COUNT: usize = 50;
    let mut venue = Venue::with_config(ClientConfig { max_polled_feeds: 0, ..Default::default() });
    let origins = subscribe_to_new_accounts(&mut venue, 20);
    venue.replicas[3].is_unreachable = true;
    venue.run_milliseconds(50);
    let late_batches = Rc::new(RefCell::new(VecDeque::new()));
    for (index, replica) in venue.replicas.iter_mut().enumerate() {
        let late_batches = late_batches.clone();
        replica.set_filter(move |message| match message {
            NodeMessage::LookupReply { call, .. } => {
                Some(NodeMessage::LookupReply { call, batches: Vec::new() })
            }
            message if index == 2 && is_batch(&message) => {
                late_batches.borrow_mut().push_back(message);
                None
            }
            message => Some(message),
        });
    }
    let deliver_batches = |venue: &mut Venue, retained_count: usize| {
        let count = late_batches.borrow().len().saturating_sub(retained_count);
        for message in late_batches.borrow_mut().drain(..count) {
            venue.core.on_message(venue.get_client_time(), 2, message);
        }
    };
    for number in 1..=200 {
        trade_for_many_accounts(&mut venue, &origins, number..number + 1);
        deliver_batches(&mut venue, LAG_STEP_COUNT);
    }
    let statistics = venue.core.statistics();
    assert!(statistics.lookup_count < 200, "{} lookups in 4 s", statistics.lookup_count);
    assert_eq!(statistics.retry_count, 0);
    deliver_batches(&mut venue, 0);
    venue.run_milliseconds(5);
    assert_eq!(venue.core.count_pending_submissions(), 0);
    for origin in origins {
        venue.assert_feed_complete(FeedId::Account(SHARD, origin.account), 2);
    }
}

#[test]
fn withheld_third_signatures_delay_each_result_by_one_timeout() {
    let mut venue = Venue::new();
    let origins = subscribe_to_new_accounts(&mut venue, 3);
    venue.replicas[2..].iter_mut().for_each(Replica::withhold_batches);
    trade_for_many_accounts(&mut venue, &origins, 1..100);
    venue.run_milliseconds(450);
    assert_eq!(venue.core.count_pending_submissions(), 0);
    for origin in origins {
        venue.assert_feed_complete(FeedId::Account(SHARD, origin.account), 2);
    }
}

#[test]
fn refused_requests_of_one_account_are_retried_under_one_signature() {
    let mut venue = Venue::new();
    set_refusal(&mut venue, Some(RefusalCause::Overloaded));
    let mut ids = Vec::new();
    for number in 1..=200 {
        ids.push(venue.submit_event(create_buy(number)));
        venue.flush_client();
    }
    venue.run_milliseconds(2000);
    set_refusal(&mut venue, None);
    venue.run_milliseconds(1100);
    assert!(ids.iter().map(|&id| venue.get_execution(id).sequence()).is_sorted());
    let retry_count = venue.core.statistics().retry_count;
    assert!(retry_count < 10, "{retry_count} retries");
}

#[test]
fn queued_events_fail_at_their_own_deadlines_in_any_order() {
    let mut venue = Venue::new();
    set_refusal(&mut venue, Some(RefusalCause::Overloaded));
    venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    let timeouts_ms = [100, 300, 200, 400];
    let ids = timeouts_ms.map(|timeout| venue.submit_with_timeout(create_buy(timeout), timeout));
    venue.run_milliseconds(25);
    for elapsed_ms in [100, 200, 300, 400] {
        venue.run_milliseconds(100);
        let has_failed = ids.map(|id| venue.find_result(id).is_some());
        assert_eq!(has_failed, timeouts_ms.map(|timeout| timeout <= elapsed_ms));
    }
}

#[test]
fn cancellation_overtakes_only_the_refused_orders_that_it_does_not_depend_on() {
    let mut venue = Venue::new();
    venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    set_refusal(&mut venue, Some(RefusalCause::Overloaded));
    let refused = venue.submit_event(create_buy(2));
    venue.run_milliseconds(5);
    set_refusal(&mut venue, None);
    let [independent, dependent] =
        [(3, 1), (4, 2)].map(|(number, target)| submit_cancellation(&mut venue, number, target));
    let later = venue.submit_event(create_buy(5));
    venue.run_milliseconds(200);
    let ids = [independent, refused, dependent, later];
    assert!(ids.map(|id| venue.get_execution(id).sequence()).is_sorted());
}

/// The nodes refuse such a request whole, so only its sender can split it.
fn check_mixed_request_on_full_disks(is_cancellation_first: bool) {
    let mut venue = Venue::new();
    venue.submit_event(create_buy(1));
    venue.run_milliseconds(100);
    set_refusal(&mut venue, Some(RefusalCause::DiskFull));
    venue.update_replicas(|replica| replica.refuses_only_orders = true);
    let separate = submit_cancellation(&mut venue, 2, 99);
    venue.run_milliseconds(100);
    venue.get_execution(separate);

    let earlier_order = (!is_cancellation_first).then(|| venue.submit_event(create_buy(3)));
    let cancellation = submit_cancellation(&mut venue, 4, 1);
    let order = earlier_order.unwrap_or_else(|| venue.submit_event(create_buy(5)));
    venue.run_milliseconds(2000);
    let is_executed = venue.find_result(cancellation).is_some_and(Result::is_ok);
    assert!(is_executed, "the cancellation is refused with the order");
    assert!(venue.find_result(order).is_none());
    set_refusal(&mut venue, None);
    venue.run_milliseconds(2000);
    assert!(!venue.get_execution(order).is_resubmission);
}

#[test]
fn full_disks_execute_a_cancellation_that_precedes_an_order_in_its_request() {
    check_mixed_request_on_full_disks(true);
}

#[test]
#[should_panic(expected = "the cancellation is refused with the order")]
fn known_issue_full_disks_refuse_a_cancellation_that_follows_an_order_in_its_request() {
    check_mixed_request_on_full_disks(false);
}

#[test]
fn cancellation_passes_a_refused_event_of_the_other_authorizer() {
    for is_queued_before_refusal in [false, true] {
        let config = ClientConfig { chains_across_authorizers: true, ..Default::default() };
        let mut venue = Venue::with_config(config);
        venue.submit_event(create_buy(1));
        venue.run_milliseconds(5);
        set_refusal(&mut venue, Some(RefusalCause::DiskFull));
        let action = Action::RevokeKey { key: derive_test_key("api", 0).public_key() };
        let refused = venue.submit_event(Event::new(OrderNumber(2), action));
        if !is_queued_before_refusal {
            venue.run_milliseconds(5);
        }
        let order = venue.submit_event(create_buy(3));
        let [dependent, independent] = [(4, 3), (5, 1)]
            .map(|(number, target)| submit_cancellation(&mut venue, number, target));
        let later = venue.submit_event(create_buy(6));
        venue.run_milliseconds(20);
        let is_sent = |number| {
            let events =
                venue.replicas[0].received_requests.iter().flat_map(|request| &request.events);
            events.map(|event| event.number).any(|sent| sent == OrderNumber(number))
        };
        assert_eq!([3, 4, 6].map(is_sent), [false; 3]);
        assert!(is_sent(5), "the cancellation waits behind the refused event");
        set_refusal(&mut venue, None);
        venue.run_milliseconds(4000);
        let get_sequence = |id| venue.get_execution(id).sequence();
        assert!([refused, order, dependent, later].map(get_sequence).is_sorted());
        assert!(get_sequence(independent) < get_sequence(later));
    }
}

#[test]
fn later_order_waits_for_an_overtaking_cancellation_that_is_lost() {
    let mut venue = Venue::new();
    set_refusal(&mut venue, Some(RefusalCause::Overloaded));
    let refused = venue.submit_event(create_buy(2));
    venue.run_milliseconds(5);
    venue.update_replicas(|replica| (replica.refusal, replica.is_censoring) = (None, true));
    let cancellation = submit_cancellation(&mut venue, 3, 1);
    let later = venue.submit_event(create_buy(4));
    venue.run_milliseconds(5);
    venue.update_replicas(|replica| replica.is_censoring = false);
    venue.run_milliseconds(3500);
    let ids = [refused, cancellation, later];
    assert!(ids.map(|id| venue.get_execution(id).sequence()).is_sorted());
}

#[test]
fn retry_keeps_the_first_send_time() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.is_censoring = true);
    let id = venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    venue.update_replicas(|replica| replica.is_censoring = false);
    venue.run_milliseconds(3500);
    let execution = venue.get_execution(id);
    assert!(execution.first_sent_at.unwrap() < execution.sent_at.unwrap());
}

#[test]
fn retry_of_an_unchained_event_does_not_hold_back_the_chain() {
    let mut venue = Venue::new();
    venue.is_number_new = true;
    venue.is_stalled = true;
    let options = SubmitOptions { is_chained: false, ..Default::default() };
    venue.core.submit_event(venue.origin, create_buy(1), options).unwrap();
    venue.run_milliseconds(3500);
    for number in [2, 3] {
        venue.submit_event(create_buy(number));
        venue.run_milliseconds(5);
        let latest = venue.replicas[0].received_requests.last().unwrap();
        assert_eq!(latest.events, [create_buy(number)]);
    }
}

#[test]
fn large_window_completes_out_of_order_and_after_refusals() {
    const REQUEST_COUNT: usize = 4096;
    let mut venue = Venue::with_config(ClientConfig {
        max_events_per_request: 1,
        max_requests_in_flight: REQUEST_COUNT,
        ..Default::default()
    });
    set_refusal(&mut venue, Some(RefusalCause::RateLimited));
    let options = SubmitOptions { is_chained: false, ..Default::default() };
    for number in 0..REQUEST_COUNT as u64 {
        venue.core.submit_event(venue.origin, create_buy(number), options).unwrap();
    }
    venue.run_milliseconds(5);
    set_refusal(&mut venue, None);
    venue.run_milliseconds(100);
    assert_eq!(venue.core.count_pending_submissions(), 0);
    for event in &venue.events {
        if let ClientEvent::Completed(id, result) = event {
            assert_eq!(result.as_ref().unwrap().event().number, OrderNumber(id.0));
        }
    }
}

/// Refuses order 1, queues the orders up to `last_number` behind it, and stops after its retry.
fn queue_behind_refusal(venue: &mut Venue, last_number: u64) {
    set_refusal(venue, Some(RefusalCause::Overloaded));
    let refused = venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    (2..=last_number).for_each(|number| _ = venue.submit_event(create_buy(number)));
    set_refusal(venue, None);
    while venue.find_result(refused).is_none() {
        venue.run_milliseconds(5);
    }
}

#[test]
fn successful_retry_sends_the_queue_gradually_and_cancellations_pass_it() {
    let mut venue =
        Venue::with_config(ClientConfig { max_events_per_request: 1, ..Default::default() });
    venue.is_number_new = true;
    queue_behind_refusal(&mut venue, 1000);
    venue.run_milliseconds(15);
    let request_count = venue.core.statistics().signed_request_count;
    assert!(request_count < 50, "{request_count} requests");
    let cancellation = submit_cancellation(&mut venue, 1001, 2);
    venue.run_milliseconds(5);
    assert!(venue.get_execution(cancellation).sequence() < 100);
    venue.run_milliseconds(100);
    assert_eq!(venue.core.count_pending_submissions(), 0);
}

#[test]
fn refused_account_leaves_pending_capacity_for_cancellations_and_other_accounts() {
    let mut venue = Venue::with_config(ClientConfig { max_pending_count: 8, ..Default::default() });
    set_refusal(&mut venue, Some(RefusalCause::Overloaded));
    (1..=6).for_each(|number| _ = venue.submit_event(create_buy(number)));
    venue.run_milliseconds(5);
    let result = venue.core.submit_event(venue.origin, create_buy(7), Default::default());
    assert!(matches!(result, Err(InputError::TooManyPending(6))));
    submit_cancellation(&mut venue, 7, 1);
    let origin = Origin { account: COUNTERPARTY, ..venue.origin };
    venue.core.submit_event(origin, create_buy(1), Default::default()).unwrap();
}

#[test]
fn refusal_after_a_long_healthy_period_is_retried_before_the_request_expires() {
    let mut venue = Venue::new();
    for number in 1..=2 {
        set_refusal(&mut venue, Some(RefusalCause::Overloaded));
        let id = venue.submit_event(create_buy(number));
        venue.run_milliseconds(5);
        set_refusal(&mut venue, None);
        venue.run_milliseconds(200);
        assert_eq!(venue.get_execution(id).event().number, OrderNumber(number));
        assert_eq!(venue.core.statistics().retry_count, number);
        venue.run_milliseconds(8000);
    }
}
