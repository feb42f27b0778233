//! No choice of event numbers blocks the numbers that clients allocate from their clocks.

use crate::harness::*;

const API_KEY: PublicKey = PublicKey([77; 32]);
const CANCEL_ALL: Action = Action::CancelAll { pair: PAIR };
const ACTIVATION: Action = Action::ActivateRules { version: RulesNumber(2) };
const START_MICROS: u64 = 1_800_000_000_000_000;

fn create_shard(format_version: u32) -> TestShard {
    let mut shard = TestShard::new(&Genesis { format_version, ..GENESIS.clone() }, 0);
    shard.time = Timestamp(1_000 * START_MICROS);
    shard.register_account(A, &[]);
    shard.assert_applied(A, Action::SetKey(ApiKey { key: API_KEY, scopes: Scopes::ALL }));
    shard
}

fn create_requests(
    shard: &TestShard,
    key: PublicKey,
    action: &Action,
    numbers: &[u64],
) -> Vec<Request> {
    let create_event = |&number: &u64| Event::new(OrderNumber(number), action.clone());
    let create_request = |numbers: &[u64]| Request {
        key,
        ..shard.wrap_events(A, numbers.iter().map(create_event).collect())
    };
    numbers.chunks(256).map(create_request).collect()
}

fn list_skip_causes(
    shard: &mut TestShard,
    key: PublicKey,
    action: &Action,
    numbers: &[u64],
) -> Vec<SkipCause> {
    let results = shard.execute_block(&create_requests(shard, key, action, numbers));
    assert_eq!(results.len(), numbers.len());
    results.into_iter().filter_map(Result::err).collect()
}

/// Uses 500 sparse numbers a minute for four minutes, which raises a floor.
fn run_bot(shard: &mut TestShard, key: PublicKey, first: u64) -> Vec<u64> {
    let numbers: Vec<_> = (0..2_000).map(|index| first + 120_000 * index).collect();
    for numbers in numbers.chunks(500) {
        assert_eq!(list_skip_causes(shard, key, &CANCEL_ALL, numbers), []);
        shard.advance_time(Duration::from_secs(60));
    }
    numbers
}

fn get_status(shard: &TestShard, number: u64) -> OrderStatus {
    let query =
        AccountQuery::OrderStatus { authorizer: Authorizer::Account, number: OrderNumber(number) };
    let Ok(QueryResult::OrderStatus(status)) = shard.query_account(A, query) else { panic!() };
    status
}

#[track_caller]
fn assert_duplicates(shard: &mut TestShard, numbers: &[u64]) {
    let causes = list_skip_causes(shard, get_owner_key(A), &CANCEL_ALL, numbers);
    assert_eq!(causes, vec![SkipCause::Duplicate; numbers.len()]);
}

#[test]
fn bot_blocks_clock_numbers_and_counters_only_under_version_1() {
    let firsts = [1_000 * START_MICROS, START_MICROS + 600_000_000, u64::MAX - 240_000_000];
    for (first, key) in itertools::iproduct!(firsts, [get_owner_key(A), API_KEY]) {
        for (format_version, expected) in [(1, vec![SkipCause::Duplicate; 2]), (2, vec![])] {
            let mut shard = create_shard(format_version);
            let used = run_bot(&mut shard, key, first);
            let numbers = [shard.time.0 / 1_000, 7];
            assert_eq!(
                list_skip_causes(&mut shard, get_owner_key(A), &CANCEL_ALL, &numbers),
                expected
            );
            assert_duplicates(&mut shard, &[&used[..], &numbers].concat());
            let Ok(QueryResult::Summary(summary)) = shard.query_account(A, AccountQuery::Summary)
            else {
                panic!()
            };
            assert_eq!(summary.highest_number, Some(OrderNumber(used[1_999])));
        }
    }
}

#[test]
fn floor_rises_in_every_zone() {
    let mut shard = create_shard(2);
    for first in [START_MICROS, 10, 1_000 * START_MICROS] {
        let used = run_bot(&mut shard, API_KEY, first);
        assert_eq!(get_status(&shard, first + 1), OrderStatus::BelowFloor);
        assert_eq!(get_status(&shard, used[1_999] - 1), OrderStatus::Unused);
    }
}

#[test]
fn activation_preserves_the_status_of_every_number() {
    for first in [10, START_MICROS, 1_000 * START_MICROS] {
        let mut shard = create_shard(1);
        let mut used = run_bot(&mut shard, API_KEY, first);
        let boundaries = [1_700_000_000_000_000, 4_000_000_000_000_000, u64::MAX];
        let boundaries = boundaries.map(|number| [number - 1, number]).concat();
        list_skip_causes(&mut shard, API_KEY, &CANCEL_ALL, &boundaries);
        used.extend(boundaries);
        let list_statuses = |shard: &TestShard| -> Vec<_> {
            let numbers = used.iter().flat_map(|&number| [number - 1, number]);
            numbers.map(|number| get_status(shard, number)).collect()
        };
        let expected = list_statuses(&shard);
        for activation in [ACTIVATION, Action::ActivateRules { version: RulesVersion::V3.into() }] {
            shard.assert_applied(A, activation);
            assert_eq!(list_statuses(&shard), expected);
            assert_duplicates(&mut shard, &used);
        }
        for version in [RulesVersion::V1, RulesVersion::V2, RulesVersion::V3] {
            shard.assert_rejected(
                A,
                Action::ActivateRules { version: version.into() },
                RejectReason::RulesAlreadyActive,
            );
        }
    }
}

#[test]
fn future_numbers_have_a_quota_that_spares_current_numbers() {
    let withdrawal = Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "x".into() };
    for action in [CANCEL_ALL, withdrawal] {
        let mut shard = create_shard(2);
        let first = START_MICROS + 20_000_001;
        let numbers: Vec<_> = (first..).take(1 << 20).collect();
        // `execute_block` executes and decodes each event twice, which is too slow here.
        let execute_numbers = |shard: &mut TestShard, numbers: &[u64]| {
            let sequence = shard.engine.sequence();
            for request in create_requests(shard, API_KEY, &action, numbers) {
                shard.engine.execute_request(&encode_request(&request), shard.time);
                shard.engine.finish_batch(shard.time, &mut LeafBuffer::default());
            }
            shard.engine = shard.restore_engine();
            shard.engine.sequence() - sequence
        };
        assert_eq!(execute_numbers(&mut shard, &numbers), 1 << 20);
        let later: Vec<_> = (2 * START_MICROS..).take(10).collect();
        assert_eq!(
            list_skip_causes(&mut shard, API_KEY, &action, &later),
            [SkipCause::TooManyFutureNumbers; 10]
        );
        assert_eq!(execute_numbers(&mut shard, &[START_MICROS, START_MICROS + 10_000_000, 99]), 3);
        shard.time = shard.time + Duration::from_micros(10_000_004);
        assert_eq!(execute_numbers(&mut shard, &later), 4);
    }
}

#[test]
#[should_panic(expected = "another key has used the number")]
fn known_issue_trade_key_can_use_a_number_that_another_client_will_allocate() {
    let (mut shard, numbers) = (create_shard(3), [START_MICROS + 1_000]);
    assert_eq!(list_skip_causes(&mut shard, API_KEY, &CANCEL_ALL, &numbers), []);
    let causes = list_skip_causes(&mut shard, get_owner_key(A), &CANCEL_ALL, &numbers);
    assert_eq!(causes, [], "another key has used the number");
}

#[test]
fn repetition_under_another_key_is_a_duplicate() {
    let (mut shard, numbers) = (create_shard(3), [START_MICROS + 1_000]);
    assert_eq!(list_skip_causes(&mut shard, API_KEY, &CANCEL_ALL, &numbers), []);
    shard.assert_applied(A, Action::RevokeKey { key: API_KEY });
    let causes = list_skip_causes(&mut shard, get_owner_key(A), &CANCEL_ALL, &numbers);
    assert_eq!(causes, [SkipCause::Duplicate]);
}
