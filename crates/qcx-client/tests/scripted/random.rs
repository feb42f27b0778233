//! Seeded faults on all four connections, followed by a healthy period with one silent operator.

use crate::venue::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const EVENT_COUNT: u64 = 60;

/// Returns the venue, and whether each submission had a deadline.
fn run_scenario(seed: u64) -> (Venue, Vec<bool>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let config = ClientConfig {
        seed,
        max_requests_in_flight: rng.random_range(1..20),
        ..Default::default()
    };
    let mut venue = Venue::with_config(config);
    venue.core.subscribe_account(venue.origin, FeedStart::Resume(1)).unwrap();
    venue.core.subscribe_market(SHARD, FeedStart::Resume(1)).unwrap();
    let has_deadlines: Vec<bool> = (0..EVENT_COUNT).map(|_| rng.random_bool(0.3)).collect();
    for (number, &has_deadline) in (0..).zip(&has_deadlines) {
        if has_deadline {
            venue.submit_with_timeout(create_buy(number), rng.random_range(0..2000));
        } else {
            venue.submit_event(create_buy(number));
        }
        if rng.random_bool(0.3) {
            venue.inject_event(COUNTERPARTY, create_order(number, Side::Sell, 10, 1));
            venue.is_stalled = rng.random_bool(0.2);
            venue.update_replicas(|replica| {
                replica.is_unreachable = rng.random_bool(0.2);
                replica.is_delayed = rng.random_bool(0.2);
                replica.is_censoring = rng.random_bool(0.4);
                replica.refusal = rng.random_bool(0.4).then_some(RefusalCause::Overloaded);
            });
        }
        venue.run_milliseconds([0, 5, 50, 700][rng.random_range(0..4)]);
    }
    venue.is_stalled = false;
    venue.update_replicas(|replica| {
        (replica.is_unreachable, replica.is_delayed, replica.is_censoring, replica.refusal) =
            Default::default();
    });
    venue.replicas[rng.random_range(0..OPERATOR_COUNT)].is_delayed = true;
    venue.run_milliseconds(15_000);
    (venue, has_deadlines)
}

#[test]
fn every_result_matches_the_engine() {
    for seed in 0..150 {
        let (venue, has_deadlines) = run_scenario(seed);
        let key = derive_account_key(TRADER).public_key();
        for (number, has_deadline) in (0..).zip(has_deadlines) {
            let query = AccountQuery::OrderStatus {
                authorizer: Authorizer::Account,
                number: OrderNumber(number),
            };
            let status = venue.engine.answer_query(&Query::Account { account: TRADER, key, query });
            let is_unused = status == Ok(QueryResult::OrderStatus(OrderStatus::Unused));
            let result = venue.find_result(SubmissionId(number));
            let is_correct = match result {
                Some(Ok(execution)) => {
                    *execution.event() == create_buy(number) && !execution.is_resubmission
                }
                Some(Err(SubmissionFailure::Expired { .. } | SubmissionFailure::NotSent)) => {
                    has_deadline && is_unused
                }
                Some(Err(SubmissionFailure::Unknown { .. })) => has_deadline,
                _ => false,
            };
            assert!(is_correct, "seed {seed}, number {number}: {result:?} with {status:?}");
        }
        let records = venue.history.iter().flat_map(|(leaf, _)| match leaf {
            Leaf::Account(update) if update.account == TRADER => &update.records[..],
            _ => &[],
        });
        let numbers = records.filter_map(|record| match record {
            Record::Executed { event: Event { number, action: Action::Place(_), .. }, .. } => {
                Some(number.0)
            }
            _ => None,
        });
        let numbers: Vec<_> = numbers.collect();
        assert!(numbers.is_sorted(), "seed {seed}: execution order {numbers:?}");
        venue.assert_feed_complete(FeedId::Account(SHARD, TRADER), 1);
        venue.assert_feed_complete(FeedId::Market(SHARD), 1);
        assert_eq!((venue.core.count_buffered_bytes(), venue.list_faults()), (0, Vec::new()));
    }
}

#[test]
fn equal_inputs_give_equal_outputs() {
    let [first, second] = [7, 7].map(|seed| run_scenario(seed).0);
    assert_eq!(first.replicas[0].received_requests, second.replicas[0].received_requests);
    assert_eq!(format!("{:?}", first.events), format!("{:?}", second.events));
}
