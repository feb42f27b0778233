//! The results of a batch stay in proportion to its events, whatever their actions and fates.

use crate::harness::*;
use SkipCause::*;
use qcx_protocol::stream::StreamPosition;

const ENTRY: Action = Action::AuthorizeEntry(ShardId(1));
/// The events of an account with `MAX_API_KEYS` keys that one quota admits.
const QUOTA_EVENT_COUNT: usize = (MAX_MANAGEMENT_COST as usize).div_ceil(1 + MAX_API_KEYS);

fn derive_api_key(index: usize) -> PublicKey {
    derive_test_key("api", index as u64).public_key()
}

/// Account A has `MAX_API_KEYS` grants with all scopes.
fn create_shard(format_version: u32) -> TestShard {
    let mut shard = TestShard::new(&Genesis { format_version, ..GENESIS.clone() }, 0);
    shard.register_account(A, &[(QUOTE, 1 << 40), (BASE, 1 << 40)]);
    let grants = (0..MAX_API_KEYS)
        .map(|index| Action::GrantKey(ApiKey { key: derive_api_key(index), scopes: Scopes::ALL }));
    let request = shard.create_request(A, grants);
    assert_eq!(shard.execute_block(&[request]), vec![Ok(Outcome::Applied); MAX_API_KEYS]);
    shard
}

fn create_requests(shard: &mut TestShard, action: &Action, request_count: usize) -> Vec<Request> {
    Vec::from_iter((0..request_count).map(|_| shard.create_request(A, vec![action.clone(); 256])))
}

/// Includes the recipients, which a replica holds in memory.
fn compute_result_size(shard: &TestShard) -> usize {
    shard.leaves.as_bytes().len()
        + shard.list_recipients().into_iter().map(size_of_val).sum::<usize>()
}

/// The actions that need neither an approval nor a proof, which admission charges as signatures.
fn list_account_actions() -> Vec<Action> {
    let (pair, asset, amount, target) = (PAIR, QUOTE, Amount(1), OrderNumber(1));
    let (order, quantity) = (create_buy(1, 1), Quantity(1));
    let api_key = ApiKey { key: derive_api_key(0), scopes: Scopes::ALL };
    let stop_order = StopOrder { order, stop_price: Price(1), take_profit_price: None };
    vec![
        Action::Place(order),
        Action::Replace { target, order },
        Action::ConditionalReplace { target, order, open_quantity: quantity },
        Action::PlaceStop(StopPlacement { stop_order, target: None }.into()),
        Action::BuyWithQuote { pair, amount, self_trade: Default::default() },
        Action::Cancel { pair, target },
        Action::Reduce { pair, target, quantity },
        Action::CancelAll { pair },
        Action::SetDeadManSwitch { timeout_ms: None },
        Action::NoOperation,
        Action::Withdraw { asset, amount, address: "x".into() },
        Action::TransferOut { destination: ShardId(1), asset, amount },
        Action::TransferBack { source: ShardId(1), asset, amount },
        Action::SetKey(api_key),
        Action::GrantKey(api_key),
        Action::RevokeKey { key: get_owner_key(B) },
        ENTRY,
        Action::AuthorizeEntry(ShardId(0)),
    ]
}

#[test]
fn results_of_every_action_are_linear_in_the_events_whether_executed_released_or_expired() {
    const REQUEST_COUNT: usize = 8;
    const MAX_SIZE: usize = 128 * 256 * REQUEST_COUNT + (1 << 20);
    let mut shard = create_shard(6);
    for action in list_account_actions() {
        let requests = create_requests(&mut shard, &action, REQUEST_COUNT);
        shard.execute_block(&requests);
        assert!(compute_result_size(&shard) < MAX_SIZE, "executed {action:?}");
        for is_released in [true, false] {
            let predecessor = shard.create_request(A, [action.clone()]);
            let mut requests = create_requests(&mut shard, &action, REQUEST_COUNT);
            requests
                .iter_mut()
                .for_each(|request| request.after = Some(predecessor.events[0].number));
            shard.execute_block(&requests);
            shard.time = shard.time + WAIT_TIMEOUT;
            shard.execute_block(&Vec::from_iter(is_released.then_some(predecessor)));
            assert!(compute_result_size(&shard) < MAX_SIZE, "waiting {action:?}");
        }
    }
}

#[test]
fn management_events_beyond_the_quota_are_skipped_and_execute_in_the_next_batch() {
    for (format_version, expected_count) in [(5, 256), (6, QUOTA_EVENT_COUNT)] {
        let mut shard = create_shard(format_version);
        let mut request = shard.create_request(A, vec![ENTRY; 256]);
        let results = shard.execute_block(std::slice::from_ref(&request));
        assert_eq!(results.iter().flatten().count(), expected_count);
        assert!(results[expected_count..].iter().all(|result| *result == Err(TooManyWaiting)));
        let (_, work) = shard.leaves.list_account_work(ShardId(0)).next().unwrap();
        assert_eq!(work.total, expected_count as u64 * 65 * EVENT_WORK);
        request.events.truncate(2 * QUOTA_EVENT_COUNT);
        let results = shard.execute_block(&[request]);
        assert!(results.iter().all(|result| matches!(result, Ok(_) | Err(Duplicate))));
    }
}

#[test]
fn api_key_that_exhausts_its_quota_delays_neither_its_revocation_nor_an_order() {
    let (mut shard, key) = (create_shard(6), derive_api_key(0));
    let requests = [
        Request { key, ..shard.create_request(A, vec![ENTRY; 256]) },
        Request { key, ..shard.create_request(A, [Action::Place(create_buy(1, 1))]) },
        shard.create_request(A, [Action::RevokeKey { key }]),
    ];
    let results = shard.execute_block(&requests);
    let expected = [Ok(create_placed(&[], 1, 0)), Ok(Outcome::Applied), Err(TooManyWaiting)];
    assert_eq!(results[QUOTA_EVENT_COUNT..][..3], expected);
}

#[test]
fn event_beyond_the_quota_holds_back_its_stream() {
    let mut shard = create_shard(6);
    let [first, second] = [(1, None), (2, Some(1))].map(|(index, after)| {
        let action = Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "x".into() };
        shard.create_request(A, [action.with_stream(StreamPosition { stream: 1, index, after })])
    });
    let burst = shard.create_request(A, vec![ENTRY; QUOTA_EVENT_COUNT]);
    assert_eq!(shard.execute_block(&[burst, first.clone()]).pop(), Some(Err(TooManyWaiting)));
    assert_eq!(shard.execute_block(&[second]), []);
    assert_eq!(shard.execute_block(&[first]), [Ok(Outcome::Applied), Ok(Outcome::Applied)]);
}

#[test]
fn waiting_event_counts_as_at_least_128_bytes_from_rules_version_6() {
    for (format_version, expected_count) in [(5, 0), (6, 256)] {
        let mut shard = create_shard(format_version);
        let mut requests = create_requests(&mut shard, &ENTRY, (4 << 20) / 128 / 256 + 1);
        requests.iter_mut().for_each(|request| request.after = Some(OrderNumber(0)));
        assert_eq!(shard.execute_block(&requests), vec![Err(TooManyWaiting); expected_count]);
    }
}
