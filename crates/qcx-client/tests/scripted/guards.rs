//! A guarded event that the shard skips keeps its position in call order.

use crate::venue::*;
use futures_channel::oneshot::{self, Receiver};
use qcx_protocol::funds::FundsGuard;

/// The shard skips the event unless `is_covered`.
fn release_event(venue: &mut Venue, id: SubmissionId, is_covered: bool) -> Receiver<()> {
    let min_escrow = Amount(if is_covered { 0 } else { u128::MAX });
    let (sender, skip) = oneshot::channel();
    let state = HoldState::Guarded(FundsGuard::Order { min_escrow, other_funds: None }, sender);
    venue.core.set_hold_state(venue.origin, Authorizer::Account, id, state);
    skip
}

fn assert_call_order(venue: &Venue, ids: &[SubmissionId]) {
    assert!(ids.iter().map(|&id| venue.get_execution(id).sequence()).is_sorted());
}

#[test]
fn no_later_call_passes_a_skipped_event() {
    let mut venue = Venue::new();
    let ids = [1, 2, 3, 4, 5].map(|number| venue.resubmit_event(create_buy(number)));
    let mut skips = [(1, true), (2, false), (3, true)]
        .map(|(index, is_covered)| release_event(&mut venue, ids[index], is_covered));
    venue.run_milliseconds(100);
    assert_eq!(skips.each_mut().map(|skip| skip.try_recv() == Ok(Some(()))), [false, true, true]);
    assert_eq!(ids.map(|id| venue.find_result(id).is_some()), [true, true, false, false, false]);
    let _skips = [3, 2].map(|index| release_event(&mut venue, ids[index], true));
    venue.run_milliseconds(100);
    assert_call_order(&venue, &ids);
}

#[test]
fn skip_is_ignored_while_an_earlier_version_can_execute() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.refusal = Some(RefusalCause::Unavailable));
    let id = venue.resubmit_event(create_buy(1));
    let mut skip = release_event(&mut venue, id, false);
    venue.run_milliseconds(10);
    venue.update_replicas(|replica| replica.refusal = None);
    venue.run_milliseconds(2500);
    assert_eq!(skip.try_recv(), Ok(None));
    venue.run_milliseconds(1500);
    assert_eq!(skip.try_recv(), Ok(Some(())));
}

#[test]
fn skipped_event_without_a_caller_releases_its_successor() {
    let mut venue = Venue::new();
    let [skipped, successor] = [1, 2].map(|number| venue.resubmit_event(create_buy(number)));
    drop(release_event(&mut venue, skipped, false));
    venue.run_milliseconds(300);
    assert_eq!(venue.get_failure(skipped), SubmissionFailure::NotSent);
    venue.get_execution(successor);
}

#[test]
fn cancellation_of_another_order_passes_a_guarded_request() {
    let mut venue = Venue::new();
    venue.submit_event(create_buy(1));
    venue.run_milliseconds(20);
    venue.update_replicas(|replica| replica.is_censoring = true);
    let order = venue.resubmit_event(create_buy(2));
    let _skip = release_event(&mut venue, order, true);
    venue.flush_client();
    venue.update_replicas(|replica| replica.is_censoring = false);
    let options = SubmitOptions { can_overtake: true, ..Default::default() };
    let [other, own] = [(3, 1), (4, 2)].map(|(number, target)| {
        let action = Action::Cancel { pair: PAIR, target: OrderNumber(target) };
        let event = Event::new(OrderNumber(number), action);
        venue.core.submit_event(venue.origin, event, options).unwrap()
    });
    venue.run_milliseconds(4000);
    assert_call_order(&venue, &[other, order, own]);
}

#[test]
fn abandoned_successor_does_not_end_a_hold() {
    let mut venue = Venue::new();
    let [held, abandoned] =
        [1, 2].map(|number| venue.submit_with_timeout(create_buy(number), 9000));
    venue.core.set_hold_state(venue.origin, Authorizer::Account, held, HoldState::Held);
    venue.run_milliseconds(100);
    venue.core.expire_submissions(|id| id == abandoned);
    venue.run_milliseconds(100);
    let _skip = release_event(&mut venue, held, true);
    venue.run_milliseconds(100);
    venue.get_execution(held);
}

fn submit_call(venue: &mut Venue, number: u64, action: Action) -> SubmissionId {
    let deadline = Some(venue.get_client_time() + Duration::from_secs(10));
    let options = SubmitOptions { can_overtake: true, deadline, ..Default::default() };
    venue.core.submit_event(venue.origin, Event::new(OrderNumber(number), action), options).unwrap()
}

fn submit_held_order(venue: &mut Venue, number: u64) -> SubmissionId {
    let id = submit_call(venue, number, create_buy(number).action);
    venue.core.set_hold_state(venue.origin, Authorizer::Account, id, HoldState::Held);
    id
}

#[test]
fn reductions_and_renewals_pass_a_held_order_in_their_own_order() {
    let mut venue = Venue::new();
    venue.submit_event(create_buy(1));
    venue.run_milliseconds(20);
    let held = submit_held_order(&mut venue, 2);
    let reduction = Action::Reduce { pair: PAIR, target: OrderNumber(1), quantity: Quantity(1) };
    let renewal = Action::SetDeadManSwitch { timeout_ms: Some(60_000) };
    let calls = [(3, &reduction), (4, &renewal), (5, &reduction), (6, &renewal)];
    let ids = calls.map(|(number, action)| submit_call(&mut venue, number, action.clone()));
    venue.run_milliseconds(2000);
    assert_call_order(&venue, &[ids[0], ids[2]]);
    assert_call_order(&venue, &[ids[1], ids[3]]);
    let _skip = release_event(&mut venue, held, true);
    venue.run_milliseconds(100);
    venue.get_execution(held);
}

#[test]
fn cancellation_of_an_unsent_order_ends_no_other_hold() {
    let mut venue = Venue::new();
    let [other, target] = [1, 2].map(|number| submit_held_order(&mut venue, number));
    let action = Action::Cancel { pair: PAIR, target: OrderNumber(2) };
    let cancellation = submit_call(&mut venue, 3, action);
    venue.run_milliseconds(2000);
    assert_eq!(venue.get_failure(target), SubmissionFailure::NotSent);
    venue.get_execution(cancellation);
    let _skip = release_event(&mut venue, other, true);
    venue.run_milliseconds(100);
    venue.get_execution(other);
}

#[test]
fn mass_cancellation_ends_the_hold_of_an_order_that_it_covers() {
    let mut venue = Venue::new();
    let held = submit_held_order(&mut venue, 1);
    let cancellation = submit_call(&mut venue, 2, Action::CancelAll { pair: PAIR });
    venue.run_milliseconds(1500);
    assert_eq!(venue.get_failure(held), SubmissionFailure::NotSent);
    venue.get_execution(cancellation);
}
