//! Stop orders and brackets.

use crate::harness::*;
use RejectReason::*;

const ESCROW: u128 = 10_000_000;

fn create_stop(order: Order, stop_price: u64, take_profit_price: Option<u64>) -> Action {
    Action::new_placement(order, Some((Price(stop_price), take_profit_price.map(Price))), None)
}

fn create_stop_market(side: Side, quantity: u64, stop_price: u64) -> Action {
    create_stop(Order { price: None, ..create_order(side, quantity, 1) }, stop_price, None)
}

fn rest_stop(shard: &mut TestShard, account: AccountId, action: Action) -> OrderNumber {
    let quantity = action.get_stop_order().unwrap().order.quantity.0;
    assert_eq!(shard.execute_action(account, action), create_placed(&[], quantity, 0));
    shard.last_number
}

fn execute_trade(shard: &mut TestShard, price: u64) {
    shard.rest_order(A, create_buy(1, price));
    assert_eq!(shard.place_order(B, create_sell(1, price)), create_placed(&[(1, price)], 0, 0));
}

/// Returns the triggered orders of the latest block in execution order.
fn list_triggers(shard: &TestShard) -> Vec<(OrderNumber, Outcome)> {
    let mut orders = Vec::from_iter(shard.list_records().filter_map(|(_, record)| match record {
        Record::Triggered(order) => Some(order),
        _ => None,
    }));
    orders.sort_by_key(|order| order.sequence);
    orders.into_iter().map(|order| (order.number, order.outcome.clone())).collect()
}

#[test]
fn stop_reserves_escrow_and_is_hidden_until_a_trade_reaches_it() {
    let mut shard = TestShard::with_escrow(ESCROW);
    let number = rest_stop(&mut shard, C, create_stop(create_sell(5, 89), 90, None));
    assert_eq!(shard.get_balance(C, BASE), (ESCROW - 5, 5));
    assert_eq!(shard.list_levels(Side::Sell), []);
    execute_trade(&mut shard, 91);
    assert_eq!(list_triggers(&shard), []);
    shard.rest_order(A, create_buy(2, 89));
    execute_trade(&mut shard, 90);
    assert_eq!(list_triggers(&shard), [(number, create_placed(&[(2, 89)], 3, 0))]);
    assert_eq!(shard.list_levels(Side::Sell), [(3, 89)]);
    shard.execute_action(C, Action::Cancel { pair: PAIR, target: number });
    assert_eq!(shard.get_balance(C, BASE), (ESCROW - 2, 0));
}

#[test]
fn stop_does_not_replace_its_triggered_predecessor() {
    let mut shard = TestShard::with_escrow(ESCROW);
    let number = rest_stop(&mut shard, C, create_stop(create_sell(1, 105), 90, None));
    execute_trade(&mut shard, 90);
    execute_trade(&mut shard, 100);
    let target = Some(qcx_protocol::stop::ReplaceTarget { number, open_quantity: None });
    let replace = Action::new_placement(create_sell(1, 104), Some((Price(90), None)), target);
    shard.assert_rejected(C, replace, TargetWithoutStop);
    assert_eq!(shard.list_levels(Side::Sell), [(1, 105)]);
}

#[test]
fn invalid_stops_change_nothing() {
    let mut shard = TestShard::with_escrow(1_099);
    execute_trade(&mut shard, 95);
    for (action, reason) in [
        (create_stop_market(Side::Sell, 1, 95), WouldTrigger),
        (create_stop_market(Side::Buy, 1, 95), WouldTrigger),
        (create_stop_market(Side::Sell, 1, 0), InvalidPrice),
        (create_stop_market(Side::Sell, 0, 90), InvalidQuantity),
        (create_stop_market(Side::Buy, 10, 100), InsufficientEscrow),
        (create_stop(create_sell(1, 89), 90, Some(90)), InvalidTakeProfit),
        (create_stop(create_buy(1, 99), 98, Some(99)), InvalidTakeProfit),
    ] {
        shard.assert_rejected(C, action, reason);
    }
}

#[test]
fn cascade_runs_in_trigger_order_before_the_next_event() {
    let mut shard = TestShard::with_escrow(ESCROW);
    let numbers = [97, 98, 99, 99, 90]
        .map(|stop_price| rest_stop(&mut shard, C, create_stop_market(Side::Sell, 1, stop_price)));
    for price in 94..=99 {
        shard.rest_order(A, create_buy(1, price));
    }
    let request = shard.create_request(B, vec![Action::Place(create_sell(1, 1)); 2]);
    let outcomes = shard.execute_block(&[request]);
    let expected = [(2, 98), (3, 97), (1, 96), (0, 95)]
        .map(|(index, price)| (numbers[index], create_placed(&[(1, price)], 0, 0)));
    assert_eq!(list_triggers(&shard), expected);
    assert_eq!(outcomes[1], Ok(create_placed(&[(1, 94)], 0, 0)));
}

#[test]
fn first_trade_of_a_sweep_triggers_a_stop_of_the_other_direction() {
    let mut shard = TestShard::with_escrow(ESCROW);
    let number = rest_stop(&mut shard, C, create_stop(create_buy(1, 50), 105, None));
    for price in [105, 100] {
        shard.rest_order(A, create_buy(1, price));
    }
    shard.place_order(B, create_sell(2, 100));
    assert_eq!(list_triggers(&shard), [(number, create_placed(&[], 1, 0))]);
}

#[test]
fn bracket_has_one_reservation_and_its_stop_covers_the_remainder() {
    let mut shard = TestShard::with_escrow(ESCROW);
    let number = rest_stop(&mut shard, C, create_stop(create_buy(5, 112), 110, Some(90)));
    assert_eq!(shard.get_balance(C, QUOTE).1, 5 * 112);
    shard.place_order(A, create_sell(2, 90));
    assert_eq!(shard.get_balance(C, QUOTE), (ESCROW - 2 * 90 - 3 * 112, 3 * 112));
    assert_eq!(shard.list_levels(Side::Buy), [(3, 90)]);
    shard.rest_order(A, create_sell(9, 111));
    execute_trade(&mut shard, 110);
    assert_eq!(list_triggers(&shard), [(number, create_placed(&[(3, 111)], 0, 0))]);
    assert_eq!(shard.list_levels(Side::Buy), []);
    assert_eq!(shard.get_balance(C, QUOTE), (ESCROW - 2 * 90 - 3 * 111, 0));
}

#[test]
fn rejection_at_the_trigger_releases_the_escrow() {
    let mut shard = TestShard::with_escrow(ESCROW);
    let order = Order { time_in_force: TimeInForce::Fok, ..create_sell(5, 80) };
    let number = rest_stop(&mut shard, C, create_stop(order, 90, None));
    execute_trade(&mut shard, 90);
    assert_eq!(list_triggers(&shard), [(number, Outcome::Rejected(InsufficientLiquidity))]);
    assert_eq!(shard.get_balance(C, BASE), (ESCROW, 0));
}

#[test]
fn dynamic_band_ends_a_cascade() {
    let mut shard = TestShard::with_escrow(ESCROW);
    let change = ProtectionChange { band_ppm: Some(100_000), ..Default::default() };
    shard.assert_applied(A, Action::SetProtection(change.into()));
    execute_trade(&mut shard, 100);
    let numbers = [2, 1]
        .map(|quantity| rest_stop(&mut shard, C, create_stop_market(Side::Sell, quantity, 95)));
    rest_stop(&mut shard, C, create_stop_market(Side::Sell, 1, 89));
    for price in [90, 89] {
        shard.rest_order(A, create_buy(1, price));
    }
    execute_trade(&mut shard, 95);
    let outcomes = [create_placed(&[(1, 90)], 0, 1), Outcome::Rejected(OutsideDynamicBand)];
    assert_eq!(list_triggers(&shard), Vec::from_iter(numbers.into_iter().zip(outcomes)));
}

#[test]
fn cascade_is_metered_per_stop() {
    const STOP_COUNT: u64 = 2_560;
    let mut shard = TestShard::with_escrow(ESCROW);
    for _ in 0..STOP_COUNT / 256 {
        let request = shard.create_request(C, vec![create_stop_market(Side::Sell, 1, 90); 256]);
        shard.execute_block(&[request]);
    }
    shard.rest_order(A, create_buy(STOP_COUNT + 1, 90));
    shard.place_order(B, create_sell(1, 90));
    let expected = BatchWork {
        book_change_count: 2 * STOP_COUNT + 1,
        trade_count: STOP_COUNT + 1,
        other_work: (STOP_COUNT + 1) * EVENT_WORK,
    };
    assert_eq!(shard.engine.last_batch_work(), expected);
}
