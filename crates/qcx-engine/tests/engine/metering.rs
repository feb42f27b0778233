//! The work of large and repeated orders, and its limits.

use crate::harness::*;
use RejectReason::*;
use qcx_reference::ReferenceShard;
use std::time::Duration;

/// Returns the outcomes and the work of one block.
fn place_orders(
    shard: &mut TestShard,
    account: AccountId,
    orders: &[Order],
) -> (Vec<Outcome>, WorkUnits) {
    let create_request =
        |orders: &[Order]| shard.create_request(account, orders.iter().copied().map(Action::Place));
    let requests = Vec::from_iter(orders.chunks(256).map(create_request));
    let outcomes = shard.execute_block(&requests).into_iter().flatten().collect();
    (outcomes, shard.engine.last_batch_work().total())
}

fn create_version_2_genesis() -> Genesis {
    Genesis { format_version: 2, ..GENESIS.clone() }
}

fn create_fok_buy(quantity: u64, price: u64) -> Order {
    Order { time_in_force: TimeInForce::Fok, ..create_buy(quantity, price) }
}

#[test]
fn rejected_scans_are_bounded_and_leave_other_accounts_their_sweeps() {
    let mut shard = TestShard::new(&create_version_2_genesis(), 0);
    for account in [A, B, C] {
        shard.register_account(account, &[(QUOTE, 1 << 60), (BASE, 1 << 60)]);
    }
    place_orders(&mut shard, A, &vec![create_sell(1, 100); 30_000]);
    let (outcomes, work) = place_orders(&mut shard, A, &vec![create_fok_buy(1, 100); 10_000]);
    assert!(work < 2_000_000, "{work}");
    assert_eq!(outcomes[0], Outcome::Rejected(InsufficientLiquidity));
    assert_eq!(outcomes[9_999], Outcome::Rejected(ScanLimitExceeded));
    let charges = Vec::from_iter(shard.leaves.list_account_work(ShardId(0)));
    assert!(
        matches!(charges[..], [(A, charge)] if charge.rejected_scans == work - 10_000 * EVENT_WORK)
    );
    assert_eq!(place_orders(&mut shard, A, &[create_fok_buy(1, 100)]).1, EVENT_WORK + 64);

    let (outcomes, _) = place_orders(&mut shard, B, &[create_fok_buy(20_000, 100)]);
    assert!(outcomes == [create_placed(&vec![(1, 100); 20_000], 0, 0)]);
    shard.rest_order(B, create_sell(1, 99));
    assert_eq!(shard.place_order(A, create_fok_buy(1, 100)), create_placed(&[(1, 99)], 0, 0));
}

#[test]
fn fok_above_the_side_or_the_escrow_reads_no_level() {
    let mut shard = TestShard::with_escrow(1 << 60);
    shard.register_account(AccountId(4), &[(QUOTE, 1)]);
    place_orders(&mut shard, A, &Vec::from_iter((1..=27_000).map(|price| create_sell(1, price))));
    for (account, quantity) in [(B, 27_001), (AccountId(4), 27_000)] {
        let order = Order { price: None, ..create_fok_buy(quantity, 1) };
        let expected = (vec![Outcome::Rejected(InsufficientLiquidity); 256], 256 * EVENT_WORK);
        assert_eq!(place_orders(&mut shard, account, &[order; 256]), expected);
    }
}

#[test]
fn open_orders_have_a_default_limit() {
    let mut shard = TestShard::with_escrow(1 << 60);
    for _ in 0..=DEFAULT_MAX_OPEN_ORDERS / 250 {
        let request = shard.create_request(A, vec![Action::Place(create_sell(1, 100)); 250]);
        shard.engine.execute_request(&encode_request(&request), shard.time);
        shard.engine.finish_batch(shard.time, &mut LeafBuffer::default());
    }
    let Ok(QueryResult::Summary(summary)) = shard.query_account(A, AccountQuery::Summary) else {
        panic!("expected QueryResult::Summary")
    };
    assert_eq!(summary.open_order_count, 1_000_000);
}

#[test]
fn scan_budget_matches_the_reference_matcher() {
    let mut shard = TestShard::new(&create_version_2_genesis(), 0);
    let mut actions = Vec::new();
    for account in [A, B] {
        actions.push((account, Action::Register { owner_key: get_owner_key(account) }));
        actions.extend(
            [QUOTE, BASE]
                .map(|asset| (account, Action::Deposit { asset, amount: Amount(1 << 60) })),
        );
    }
    actions.extend((1..=3000).map(|price| (B, Action::Place(create_sell(1, price)))));
    actions.extend(vec![(A, Action::Place(create_fok_buy(3000, 2999))); 400]);
    for index in 0..600 {
        let order = create_fok_buy(1 + index * 37 % 70, 1 + index * 2);
        actions.push((A, Action::Place(order)));
        actions.extend((index % 7 == 0).then(|| (A, Action::Place(create_sell(9, 5 + index)))));
    }
    let mut reference = ReferenceShard::new(&create_version_2_genesis(), ShardId(0));
    let (mut requests, mut expected) = (Vec::new(), Vec::new());
    for (account, action) in actions {
        let request = shard.create_request(account, [action]);
        expected.push(Ok(reference.execute_event(account, &request.events[0]).unwrap().outcome));
        requests.push(request);
    }
    assert!(expected.contains(&Ok(Outcome::Rejected(ScanLimitExceeded))));
    assert!(shard.execute_block(&requests) == expected);
}

#[test]
fn rejected_scans_of_many_accounts_share_the_budget_of_the_shard() {
    let mut shard = TestShard::new(&create_version_2_genesis(), 0);
    let mut reference = ReferenceShard::new(&create_version_2_genesis(), ShardId(0));
    let (mut requests, mut expected) = (Vec::new(), Vec::new());
    for account in (1..=9).map(AccountId) {
        let mut actions = vec![Action::Register { owner_key: get_owner_key(account) }];
        actions
            .extend([QUOTE, BASE].map(|asset| Action::Deposit { asset, amount: Amount(1 << 60) }));
        if account.0 == 1 {
            actions.extend((1..=20_000).map(|price| Action::Place(create_sell(1, price))));
        } else {
            actions.extend(vec![Action::Place(create_fok_buy(20_000, 19_999)); 50]);
        }
        for action in actions {
            let request = shard.create_request(account, [action]);
            expected
                .push(Ok(reference.execute_event(account, &request.events[0]).unwrap().outcome));
            requests.push(request);
        }
    }
    assert!(shard.execute_block(&requests) == expected);
    let work = shard.engine.last_batch_work().total();
    assert!(work < 5_000_000, "{work}");
    shard.engine = shard.restore_engine();
    let (outcomes, work) = place_orders(&mut shard, B, &[create_fok_buy(20_000, 19_999)]);
    assert_eq!((outcomes, work), (vec![Outcome::Rejected(ScanLimitExceeded)], EVENT_WORK + 256));
    assert_eq!(shard.place_order(B, create_fok_buy(1, 1)), create_placed(&[(1, 1)], 0, 0));
}

#[test]
fn expiry_and_dead_man_switch_are_charged_to_the_owner_of_the_orders() {
    let mut shard = TestShard::with_escrow(1 << 60);
    let time_in_force = TimeInForce::GoodTillTime(shard.time + Duration::from_secs(1));
    place_orders(&mut shard, A, &[Order { time_in_force, ..create_sell(1, 100) }; 1000]);
    place_orders(&mut shard, B, &[create_sell(1, 100); 500]);
    shard.assert_applied(B, Action::SetDeadManSwitch { timeout_ms: Some(1000) });
    shard.advance_time(Duration::from_secs(2));
    let charges = shard.leaves.list_account_work(ShardId(0));
    let charges = Vec::from_iter(charges.map(|(account, work)| (account, work.total)));
    assert_eq!(charges, [(A, 8000), (B, 4000)]);

    place_orders(&mut shard, B, &[create_sell(1, 100); 500]);
    shard.assert_applied(B, Action::SetDeadManSwitch { timeout_ms: Some(0) });
    assert!(shard.leaves.list_account_work(ShardId(0)).map(|(_, work)| work.total).eq([4000]));
}

#[test]
fn rejected_scans_of_many_accounts_are_bounded_and_refuse_no_other_order() {
    let mut shard = TestShard::new(&GENESIS, 0);
    let mut reference = ReferenceShard::new(&GENESIS, ShardId(0));
    let (mut requests, mut expected) = (Vec::new(), Vec::new());
    for account in (1..=9).map(AccountId) {
        let mut actions = vec![Action::Register { owner_key: get_owner_key(account) }];
        actions
            .extend([QUOTE, BASE].map(|asset| Action::Deposit { asset, amount: Amount(1 << 60) }));
        if account.0 == 1 {
            actions.extend((1..=20_000).map(|price| Action::Place(create_sell(1, price))));
        } else {
            actions.extend(vec![Action::Place(create_fok_buy(20_000, 19_999)); 50]);
        }
        for action in actions {
            let request = shard.create_request(account, [action]);
            expected
                .push(Ok(reference.execute_event(account, &request.events[0]).unwrap().outcome));
            requests.push(request);
        }
    }
    assert!(shard.execute_block(&requests) == expected);
    let work = shard.engine.last_batch_work().total();
    assert!(work < 1_000_000, "{work}");
    shard.engine = shard.restore_engine();
    let (outcomes, work) = place_orders(&mut shard, B, &[create_fok_buy(20_000, 19_999)]);
    assert_eq!(
        (outcomes, work),
        (vec![Outcome::Rejected(InsufficientLiquidity)], EVENT_WORK + 128)
    );
    let fills = Vec::from_iter((1..=20_000).map(|price| (1, price)));
    assert!(shard.place_order(B, create_fok_buy(20_000, 20_000)) == create_placed(&fills, 0, 0));
}
