//! Authorization, recipients, deduplication and `after`.

use crate::harness::*;
use SkipCause::*;

const API_KEY: PublicKey = PublicKey([77; 32]);
const NO_OP: Action = Action::CancelAll { pair: PAIR };
const EXECUTED: Result<Outcome, SkipCause> = Ok(Outcome::CancelledAll { order_count: 0 });

fn create_chained(shard: &TestShard, number: u64, after: Option<u64>) -> Request {
    let events = vec![Event::new(OrderNumber(number), NO_OP)];
    Request { after: after.map(OrderNumber), ..shard.wrap_events(A, events) }
}

fn list_executed_numbers(shard: &TestShard) -> Vec<u64> {
    let numbers = shard.list_records().filter_map(|(_, record)| match record {
        Record::Executed { event, .. } => Some(event.number.0),
        _ => None,
    });
    numbers.collect()
}

fn set_scopes(shard: &mut TestShard, [read, trade, withdraw]: [bool; 3]) {
    shard.assert_applied(
        A,
        Action::SetKey(ApiKey { key: API_KEY, scopes: Scopes { read, trade, withdraw } }),
    );
}

#[test]
fn foreign_key_uses_no_number_and_is_the_only_recipient() {
    let mut shard = TestShard::with_escrow(100);
    let request = create_chained(&shard, 50, None);
    let foreign =
        Request { key: get_owner_key(B), after: Some(OrderNumber(49)), ..request.clone() };
    assert_eq!(shard.execute_block(&[foreign]), [Err(Unauthorized)]);
    assert_eq!(shard.list_recipients(), [[get_owner_key(B)]]);
    let misrouted = Request { shard: ShardId(1), ..request.clone() };
    assert_eq!(shard.execute_block(&[misrouted, request]), [EXECUTED, Err(Unauthorized)]);
    let query = Query::Account { account: A, key: get_owner_key(B), query: AccountQuery::Summary };
    assert_eq!(shard.engine.answer_query(&query), Err(QueryError::Unauthorized));
}

#[test]
fn api_key_has_exactly_its_scopes_until_revoked() {
    let mut shard = TestShard::with_escrow(100);
    let withdrawal = Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "x".into() };
    let transfer = Action::TransferOut { destination: ShardId(1), asset: QUOTE, amount: Amount(1) };
    let escalation = Action::SetKey(ApiKey { key: API_KEY, scopes: Scopes::ALL });
    let mut is_in_directory = false;
    for bits in [1, 2, 4, 1, 7, 0] {
        let scopes @ [read, trade, withdraw] = [1, 2, 4].map(|bit| bits & bit != 0);
        match bits {
            0 => shard.assert_applied(A, Action::RevokeKey { key: API_KEY }),
            _ => set_scopes(&mut shard, scopes),
        }
        let addition = KeyChange::Account { account: A, key: API_KEY, is_added: true };
        for change in shard.leaves.list_key_changes(ShardId(0)) {
            is_in_directory = change == addition;
        }
        assert_eq!(is_in_directory, trade || withdraw);
        assert_eq!(shard.engine.list_keys().any(|entry| entry == addition), is_in_directory);
        assert_eq!(shard.engine.can_read(A, &API_KEY), read);
        for (action, is_allowed) in
            [(&NO_OP, trade), (&withdrawal, withdraw), (&transfer, withdraw), (&escalation, false)]
        {
            assert_eq!(shard.execute_with_key(A, API_KEY, action.clone()).is_ok(), is_allowed);
        }
    }
}

#[test]
fn invalid_key_changes_are_rejected() {
    let mut shard = TestShard::with_escrow(100);
    let create_action = |key| Action::SetKey(ApiKey { key, scopes: Scopes::ALL });
    shard.assert_rejected(A, create_action(get_owner_key(A)), RejectReason::InvalidKey);
    shard.assert_rejected(A, Action::RevokeKey { key: get_owner_key(A) }, RejectReason::InvalidKey);
    shard.assert_rejected(A, Action::RevokeKey { key: API_KEY }, RejectReason::UnknownKey);
    for byte in (100..).take(MAX_API_KEYS) {
        shard.assert_applied(A, create_action(PublicKey([byte; 32])));
    }
    shard.assert_rejected(A, create_action(API_KEY), RejectReason::TooManyKeys);
    let settings = shard.query_account(A, AccountQuery::Settings);
    assert!(
        matches!(settings, Ok(QueryResult::Settings(settings)) if settings.api_keys.len() == 64)
    );
}

#[test]
fn signer_without_read_scope_receives_only_its_own_results() {
    let mut shard = TestShard::with_escrow(100);
    let owner_key = get_owner_key(A);
    for (can_read, expected) in [
        (false, vec![vec![owner_key, API_KEY], vec![owner_key]]),
        (true, vec![vec![owner_key, API_KEY]]),
    ] {
        set_scopes(&mut shard, [can_read, true, false]);
        let requests =
            [API_KEY, owner_key].map(|key| Request { key, ..shard.create_request(A, [NO_OP]) });
        shard.execute_block(&requests);
        assert_eq!(shard.list_recipients(), expected);
    }
}

#[test]
fn floor_rises_only_after_the_retention_period_and_never_blocks_withdrawals() {
    let mut shard = TestShard::with_escrow(100);
    let requests: Vec<_> =
        (100..1_100).map(|index| create_chained(&shard, 10 * index, None)).collect();
    shard.execute_block(&requests);
    for (late_number, expected) in [(1_001, EXECUTED), (1_002, Err(Duplicate))] {
        shard.advance_time(Duration::from_secs(60));
        let requests =
            [100 * late_number, late_number].map(|number| create_chained(&shard, number, None));
        assert_eq!(shard.execute_block(&requests), [EXECUTED, expected]);
    }
    assert_eq!(shard.execute_block(&requests), vec![Err(Duplicate); 1_000]);
    for (number, expected) in [
        (1_002, OrderStatus::BelowFloor),
        (9_720, OrderStatus::Closed),
        (9_721, OrderStatus::Unused),
    ] {
        let query = AccountQuery::OrderStatus {
            authorizer: Authorizer::Account,
            number: OrderNumber(number),
        };
        assert_eq!(shard.query_account(A, query), Ok(QueryResult::OrderStatus(expected)));
    }
    shard.assert_applied(
        A,
        Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "x".into() },
    );
}

#[test]
fn long_chain_delivered_in_reverse_executes_in_order() {
    let mut shard = TestShard::with_escrow(100);
    let chain: Vec<_> =
        (2..=20_000).rev().map(|number| create_chained(&shard, number, Some(number - 1))).collect();
    assert_eq!(shard.execute_block(&chain), []);
    assert_eq!(shard.execute_block(&chain[..10]), []);
    let requests = [50_000, 1, 50_001].map(|number| create_chained(&shard, number, None));
    assert_eq!(shard.execute_block(&requests).len(), 20_002);
    assert!(
        list_executed_numbers(&shard)
            .into_iter()
            .eq([50_000].into_iter().chain(1..=20_000).chain([50_001]))
    );
    assert_eq!(shard.engine.next_deadline(), None);
}

#[test]
fn waiting_ends_at_the_timeout_or_expiry_without_using_the_number() {
    let mut shard = TestShard::with_escrow(100);
    let expires_at = shard.time + Duration::from_secs(1);
    let requests = [
        create_chained(&shard, 2, Some(1)),
        Request { expires_at, ..create_chained(&shard, 3, Some(1)) },
    ];
    assert_eq!(shard.execute_block(&requests), []);
    assert_eq!(shard.engine.next_deadline(), Some(expires_at));
    for _ in requests {
        assert_eq!(shard.advance_time(Duration::from_millis(999)), []);
        assert_eq!(shard.advance_time(Duration::from_millis(1)), [Err(PredecessorMissing)]);
    }
    shard.execute_block(&[create_chained(&shard, 1, None), create_chained(&shard, 2, Some(1))]);
    assert_eq!(list_executed_numbers(&shard), [1, 2]);
}

#[test]
fn event_that_executed_while_a_copy_waited_is_a_duplicate() {
    let mut shard = TestShard::with_escrow(100);
    let requests = [Some(1), None, Some(0)].map(|after| create_chained(&shard, 2, after));
    assert_eq!(shard.execute_block(&requests), [EXECUTED, Err(Duplicate)]);
    assert_eq!(shard.advance_time(Duration::from_secs(2)), [Err(Duplicate)]);
}

#[test]
fn revocation_applies_to_waiting_requests() {
    let mut shard = TestShard::with_escrow(100);
    set_scopes(&mut shard, [true; 3]);
    shard.execute_block(&[Request { key: API_KEY, ..create_chained(&shard, 2, Some(1)) }]);
    shard.assert_applied(A, Action::RevokeKey { key: API_KEY });
    assert_eq!(
        shard.execute_block(&[create_chained(&shard, 1, None)]),
        [EXECUTED, Err(Unauthorized)]
    );
}

#[test]
fn waiting_limits_leave_other_accounts_a_minimum() {
    let mut shard = TestShard::new(&GENESIS, 0);
    let mut requests = Vec::new();
    for account in (0..20).map(AccountId) {
        shard.register_account(account, &[]);
        let (request_count, size) = if account.0 < 5 { (130, 32_600) } else { (1, 3_900) };
        let action =
            Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "x".repeat(size) };
        let after = Some(OrderNumber(0));
        requests.extend(
            (0..request_count)
                .map(|_| Request { after, ..shard.create_request(account, [action.clone()]) }),
        );
    }
    assert!(shard.execute_block(&requests).iter().all(|result| *result == Err(TooManyWaiting)));
    let refused: Vec<_> = shard.list_records().map(|(account, _)| account.0).collect();
    assert_eq!(refused, [&[0, 0, 1, 1, 2, 2, 3, 3], &[4; 130][..]].concat());
}

#[test]
fn batch_after_a_stall_executes_successors_that_precede_their_predecessor() {
    // Genesis format 1 starts at rules version 1, under which an expired request executes too.
    for (format_version, lifetime_s) in [(1, 3), (2, 6)] {
        let mut shard = TestShard::new(&Genesis { format_version, ..GENESIS.clone() }, 0);
        shard.register_account(A, &[]);
        assert_eq!(shard.execute_block(&[create_chained(&shard, 3, Some(2))]), []);
        let expires_at = shard.time + Duration::from_secs(lifetime_s);
        let requests = [(2, Some(1)), (1, None)]
            .map(|(number, after)| Request { expires_at, ..create_chained(&shard, number, after) });
        shard.time = shard.time + Duration::from_secs(6);
        assert_eq!(shard.execute_block(&requests), [EXECUTED; 3]);
        assert_eq!(list_executed_numbers(&shard), [1, 2, 3]);
    }
}

#[test]
fn expired_request_uses_no_number_whether_it_is_new_or_waiting() {
    let mut shard = TestShard::with_escrow(100);
    let expires_at = shard.time + Duration::from_secs(1);
    let requests = [create_chained(&shard, 2, Some(1)), create_chained(&shard, 3, None)];
    let [waiting, late] = requests.clone().map(|request| Request { expires_at, ..request });
    assert_eq!(shard.execute_block(&[waiting]), []);
    shard.time = expires_at + Duration::from_nanos(1);
    let predecessor = create_chained(&shard, 1, None);
    assert_eq!(shard.execute_block(&[late, predecessor]), [EXECUTED, Err(PredecessorMissing)]);
    assert_eq!(shard.execute_block(&requests), [EXECUTED; 2]);
}

#[test]
fn dependent_event_executes_only_directly_after_its_predecessor() {
    let mut shard = TestShard::with_escrow(1);
    let action = Action::CancelAll { pair: PAIR };
    let create_dependent = |number, predecessor| {
        Event::new(OrderNumber(number), action.clone().with_predecessor(OrderNumber(predecessor)))
    };
    let create_plain = |number| Event::new(OrderNumber(number), action.clone());
    let mut execute_events =
        |events: &[Event]| shard.execute_block(&[shard.wrap_events(A, events.into())]);
    const SKIPPED: Result<Outcome, SkipCause> = Err(SkipCause::PredecessorSkipped);
    assert_eq!(execute_events(&[create_plain(1)]), [EXECUTED]);
    let [second, third] = [create_dependent(2, 1), create_dependent(3, 2)];
    assert_eq!(
        execute_events(&[create_plain(1), second, third.clone()]),
        [Err(Duplicate), SKIPPED, SKIPPED]
    );
    let chain = [create_plain(4), create_dependent(2, 4), third, create_dependent(5, 2)];
    assert_eq!(execute_events(&chain), [EXECUTED, EXECUTED, EXECUTED, SKIPPED]);
    assert_eq!(execute_events(&chain[1..2]), [Err(Duplicate)]);
}
