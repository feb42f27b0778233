//! Subkeys, and what a sealed request shows.

use crate::venue::*;
use qcx_protocol::sealing::{SealState, Subkey};
use qcx_protocol::tag::{EventTag, Tag};

/// The client has not logged in yet.
fn start_sealed_venue() -> Venue {
    Venue::with_sealing(ClientConfig::default(), true)
}

/// Makes `byzantine` answer with a false subkey for `seat`.
fn falsify_subkey(venue: &mut Venue, byzantine: NodeIndex, seat: NodeIndex) {
    venue.replicas[byzantine].set_filter(move |mut message| {
        if let NodeMessage::Subkeys { subkeys, .. } = &mut message {
            subkeys[seat - usize::from(seat > byzantine)] = Subkey([9; 32]);
        }
        Some(message)
    });
}

fn withhold_subkeys(venue: &mut Venue, node: NodeIndex) {
    let is_subkeys = |message: &NodeMessage| matches!(message, NodeMessage::Subkeys { .. });
    venue.replicas[node].set_filter(move |message| (!is_subkeys(&message)).then_some(message));
}

/// Returns the milliseconds until the order has its receipt.
fn trade_once(venue: &mut Venue, number: u64) -> u64 {
    let id = venue.submit_event(create_buy(number));
    let step_count = (1..1000).find(|_| {
        venue.run_milliseconds(5);
        venue.find_result(id).is_some()
    });
    assert!(!venue.get_execution(id).is_resubmission);
    5 * step_count.unwrap()
}

fn has_key_checks(request: &SignedRequest) -> bool {
    request.as_bytes()[64] & 0x20 != 0
}

fn take_sent_requests(venue: &mut Venue, node: NodeIndex) -> Vec<SignedRequest> {
    std::mem::take(&mut venue.replicas[node].received_originals)
}

#[test]
fn only_the_first_order_waits_a_round_trip_whatever_one_operator_answers() {
    for case in 0..3 {
        let mut venue = start_sealed_venue();
        match case {
            0 => falsify_subkey(&mut venue, 0, 1),
            1 => withhold_subkeys(&mut venue, 0),
            _ => venue.replicas[0].is_unreachable = true,
        }
        assert_eq!([1, 2].map(|number| trade_once(&mut venue, number)), [10, 5], "case {case}");
        let requests = take_sent_requests(&mut venue, 1);
        assert_eq!(requests.len(), 2);
        for request in requests {
            assert_eq!(request.seal_state(), Some(SealState::Sealed));
            assert!(!has_key_checks(&request));
        }
    }
}

#[test]
fn two_honest_operators_suffice_beside_a_byzantine_one() {
    for seat in 1..OPERATOR_COUNT {
        let mut venue = start_sealed_venue();
        falsify_subkey(&mut venue, 0, seat);
        venue.replicas[3].is_unreachable = true;
        assert_eq!([1, 2].map(|number| trade_once(&mut venue, number)), [10, 5], "seat {seat}");
        // Two operators have confirmed the subkey of the unreachable seat.
        let requests = take_sent_requests(&mut venue, 1);
        assert_eq!(requests.len(), if seat == 3 { 2 } else { 4 });
        assert!(requests.iter().all(|request| has_key_checks(request) == (seat != 3)));
    }
}

#[test]
fn request_under_false_subkeys_is_sealed_again_when_a_late_answer_arrives() {
    let mut venue = start_sealed_venue();
    falsify_subkey(&mut venue, 0, 1);
    (2..OPERATOR_COUNT).for_each(|node| withhold_subkeys(&mut venue, node));
    let id = venue.submit_event(create_buy(1));
    venue.run_milliseconds(600);
    let requests = take_sent_requests(&mut venue, 1);
    assert!(matches!(&requests[..], [request] if has_key_checks(request)));
    assert!(venue.find_result(id).is_none());
    venue.replicas[2].set_filter(Some);
    venue.run_milliseconds(300);
    venue.get_execution(id);
}

#[test]
fn no_answer_causes_an_unsealed_order() {
    let mut venue = start_sealed_venue();
    (1..OPERATOR_COUNT).for_each(|node| withhold_subkeys(&mut venue, node));
    let id = venue.submit_with_timeout(create_buy(1), 2000);
    venue.run_milliseconds(6000);
    assert!(venue.find_result(id).unwrap().is_err());
    assert_eq!(venue.core.statistics().signed_request_count, 0);
}

#[test]
fn orders_continue_across_committee_changes_and_use_the_new_epoch() {
    let mut venue = start_sealed_venue();
    trade_once(&mut venue, 1);
    let list_epochs = |venue: &mut Venue| {
        let requests = take_sent_requests(venue, 3);
        Vec::from_iter(requests.iter().map(|request| request.get_seal().unwrap().epoch))
    };
    venue.rotate_key(0, true);
    assert_eq!([2, 3].map(|number| trade_once(&mut venue, number)), [5, 5]);
    assert_eq!(list_epochs(&mut venue), [0, 0, 1]);
    (0..2).for_each(|_| venue.rotate_key(0, true));
    assert_eq!(trade_once(&mut venue, 4), 10);
    assert_eq!(list_epochs(&mut venue), [3]);
}

#[test]
fn existing_venue_seals_once_three_nodes_know_the_fourth_sealing_key() {
    let mut venue = Venue::with_sealing(ClientConfig::default(), false);
    let is_next_order_sealed = |venue: &mut Venue, number| {
        trade_once(venue, number);
        take_sent_requests(venue, 3).pop().unwrap().seal_state().is_some()
    };
    (0..3).for_each(|seat| venue.rotate_key(seat, true));
    assert!(!is_next_order_sealed(&mut venue, 1));
    let withhold_change = |message| match message {
        NodeMessage::CommitteeChanged(_) => None,
        _ => Some(message),
    };
    (0..2).for_each(|node| venue.replicas[node].set_filter(withhold_change));
    venue.rotate_key(3, true);
    assert!(!is_next_order_sealed(&mut venue, 2));
    venue.disconnect_node(1);
    venue.run_milliseconds(5);
    assert!(is_next_order_sealed(&mut venue, 3));
}

#[test]
fn class_is_shown_only_for_a_while_after_two_operators_have_shed_a_request() {
    let mut venue = start_sealed_venue();
    let mut number = 0;
    let mut cancel_under = |venue: &mut Venue, refusals: [Option<RefusalCause>; OPERATOR_COUNT]| {
        number += 1;
        venue
            .replicas
            .iter_mut()
            .zip(refusals)
            .for_each(|(replica, cause)| replica.refusal = cause);
        let id =
            venue.submit_event(Event::new(OrderNumber(number), Action::CancelAll { pair: PAIR }));
        venue.run_milliseconds(15);
        venue.update_replicas(|replica| replica.refusal = None);
        venue.run_milliseconds(200);
        venue.get_execution(id);
        let request = take_sent_requests(venue, 3).pop().unwrap();
        assert_eq!(request.lowers_risk(), request.class() == RequestClass::Cancellation);
        assert!(!request.get_seal().unwrap().is_shard_declared);
        request.class()
    };
    let [overloaded, unavailable] = [RefusalCause::Overloaded, RefusalCause::Unavailable].map(Some);
    for refusals in
        [[overloaded, overloaded, None, None], [overloaded, unavailable, unavailable, unavailable]]
    {
        assert_eq!(cancel_under(&mut venue, refusals), RequestClass::Ordinary);
    }
    assert_eq!(cancel_under(&mut venue, [overloaded; _]), RequestClass::Cancellation);
    let own_origin = venue.origin;
    let key = venue.core.add_key(derive_account_key(COUNTERPARTY));
    venue.origin = Origin { account: COUNTERPARTY, key, ..own_origin };
    assert_eq!(cancel_under(&mut venue, [None; _]), RequestClass::Ordinary);
    venue.origin = own_origin;
    assert_eq!(cancel_under(&mut venue, [None; _]), RequestClass::Cancellation);
    venue.run_milliseconds(5000);
    assert_eq!(cancel_under(&mut venue, [None; _]), RequestClass::Ordinary);
}

#[test]
fn size_does_not_depend_on_the_action() {
    let target = OrderNumber(1_800_000_000_000_000);
    let Action::Place(order) = create_order(0, Side::Sell, 9_000_000, 1_000_000).action else {
        panic!()
    };
    let time_in_force = qcx_protocol::event::TimeInForce::GoodTillTime(Timestamp(1 << 61));
    let timed_order = qcx_protocol::event::Order { time_in_force, ..order };
    let open_quantity = Quantity(1_000_000);
    let stop_prices = Some((Price(9_100_000), Some(Price(9_900_000))));
    let stop_target =
        qcx_protocol::stop::ReplaceTarget { number: target, open_quantity: Some(open_quantity) };
    let actions = [
        Action::ConditionalReplace { target, order: timed_order, open_quantity },
        Action::new_placement(timed_order, stop_prices, Some(stop_target)),
        Action::CancelAll { pair: PAIR },
        Action::Cancel { pair: PAIR, target },
        Action::Place(order),
        Action::Replace { target, order },
        Action::ConditionalReplace { target, order, open_quantity: Quantity(1_000_000) },
    ];
    for has_tag in [false, true] {
        let mut venue = start_sealed_venue();
        for (action, index) in actions.iter().zip(0..) {
            let mut event = Event::new(OrderNumber(target.0 + 1 + index), action.clone());
            let target_id = action.get_operands().and_then(|it| it.target).map(|_| "t".repeat(36));
            let tag = Tag { id: format!("{index:036}"), metadata: format!("{target_id:64?}") };
            if has_tag {
                event.envelope.tag = Some(EventTag { tag, known_tag_count: index });
                event.envelope.absent_tag_id = target_id;
            }
            venue.submit_event(event);
            venue.run_milliseconds(20);
        }
        let requests = take_sent_requests(&mut venue, 0);
        let sizes = Vec::from_iter(requests.iter().map(|request| request.as_bytes().len()));
        assert_eq!(sizes, [sizes[0]; 7]);
    }
}

#[test]
fn size_hides_a_missing_tag_if_the_client_pads_for_tags() {
    let config = ClientConfig { pads_for_tags: true, ..ClientConfig::default() };
    let (mut venue, mut tagged) = (Venue::with_sealing(config, true), create_buy(1));
    let tag = Tag { id: "i".repeat(36), metadata: "m".repeat(96) };
    tagged.envelope.tag = Some(EventTag { tag, known_tag_count: 0 });
    for event in [tagged, Event::new(OrderNumber(2), Action::CancelAll { pair: PAIR })] {
        venue.submit_event(event);
        venue.run_milliseconds(20);
    }
    let requests = take_sent_requests(&mut venue, 0);
    let sizes = Vec::from_iter(requests.iter().map(|request| request.as_bytes().len()));
    assert_eq!(sizes, [sizes[0]; 2]);
}

#[test]
fn chained_request_names_the_previous_one_in_flight() {
    let mut venue = start_sealed_venue();
    venue.is_number_new = true;
    trade_once(&mut venue, 1);
    venue.is_stalled = true;
    for (number, is_chained) in [(2, true), (3, false), (4, true)] {
        let options = SubmitOptions { is_chained, is_number_new: true, ..Default::default() };
        venue.core.submit_event(venue.origin, create_buy(number), options).unwrap();
        venue.run_milliseconds(5);
    }
    // The third session causes a retry of every request.
    (0..2).for_each(|node| venue.disconnect_node(node));
    venue.run_milliseconds(100);
    let requests = take_sent_requests(&mut venue, 2);
    let find_index = |key| requests.iter().position(|request| RequestKey::from(request) == key);
    let indexes = requests.iter().map(|request| request.get_predecessor().map(find_index));
    assert_eq!(
        Vec::from_iter(indexes),
        [None, None, None, Some(Some(1)), None, None, Some(Some(4))]
    );
}

#[test]
#[should_panic(expected = "the expiries depend on the second order's shard")]
fn known_issue_expiries_reveal_which_orders_share_a_shard() {
    use qcx_protocol::testing::{add_test_sealing_keys, create_test_genesis};
    let [same_shard, other_shard] = [0, 1].map(|shard| {
        let genesis = add_test_sealing_keys(create_test_genesis(2, 1));
        let mut venue = Venue::with_genesis(ClientConfig::default(), genesis);
        trade_once(&mut venue, 1);
        take_sent_requests(&mut venue, 1);
        venue.is_stalled = true;
        venue.submit_with_timeout(create_buy(2), 2000);
        venue.run_milliseconds(50);
        venue.origin.shard = qcx_protocol::ShardId(shard);
        venue.submit_with_timeout(create_buy(3), 2000);
        venue.run_milliseconds(50);
        let requests = take_sent_requests(&mut venue, 1);
        assert_eq!(requests.len(), 2);
        requests[1].expires_at - requests[0].expires_at
    });
    assert_eq!(same_shard, other_shard, "the expiries depend on the second order's shard");
}
