//! The matching rules of `docs/matching.md`, starting with cases that other engines got wrong.

use crate::harness::*;
use RejectReason::*;
use SelfTradePrevention::{CancelBoth, CancelTaker};
use TimeInForce::{Fok, Ioc, PostOnly};

#[test]
fn partial_fill_keeps_priority() {
    let mut shard = TestShard::with_escrow(10_000);
    shard.rest_order(A, create_sell(10, 100));
    shard.rest_order(B, create_sell(10, 100));
    shard.place_order(C, create_buy(4, 100));
    assert_eq!(
        shard.place_order(C, create_buy(8, 100)),
        create_placed(&[(6, 100), (2, 100)], 0, 0)
    );
    assert_eq!(shard.list_maker_fills(), [(A, 6), (B, 2)]);
}

#[test]
fn buy_with_quote_spends_at_most_its_amount() {
    let mut shard = TestShard::with_escrow(10_000);
    let create_action = |amount| Action::BuyWithQuote {
        pair: PAIR,
        amount: Amount(amount),
        self_trade: CancelTaker,
    };
    shard.assert_rejected(C, create_action(500), InsufficientLiquidity);
    shard.rest_order(A, create_sell(2, 100));
    shard.rest_order(B, create_sell(3, 200));
    shard.assert_rejected(C, create_action(99), InvalidQuantity);
    shard.assert_rejected(C, create_action(10_001), InsufficientEscrow);
    let outcome = shard.execute_action(C, create_action(599));
    assert_eq!(outcome, create_placed(&[(2, 100), (1, 200)], 0, 0));
    assert_eq!(shard.execute_action(C, create_action(1_100)), create_placed(&[(2, 200)], 0, 3));
}

#[test]
fn fok_does_not_count_own_orders() {
    let mut shard = TestShard::with_escrow(10_000);
    shard.rest_order(A, create_sell(5, 100));
    shard.rest_order(B, create_sell(5, 100));
    let order = Order { time_in_force: Fok, ..create_buy(8, 100) };
    shard.assert_rejected(A, Action::Place(order), InsufficientLiquidity);
    assert_eq!(shard.list_levels(Side::Sell), [(10, 100)]);
}

#[test]
fn cancel_taker_keeps_earlier_fills_and_the_own_order() {
    let mut shard = TestShard::with_escrow(10_000);
    shard.rest_order(B, create_sell(3, 100));
    shard.rest_order(A, create_sell(3, 100));
    let order = Order { self_trade: CancelTaker, ..create_buy(10, 100) };
    assert_eq!(shard.place_order(A, order), create_placed(&[(3, 100)], 0, 7));
    assert_eq!(shard.list_maker_fills(), [(B, 3)]);
    assert_eq!(shard.list_levels(Side::Sell), [(3, 100)]);
}

#[test]
fn replace_loses_priority_across_a_restore() {
    let mut shard = TestShard::with_escrow(10_000);
    let target = shard.rest_order(A, create_sell(5, 100));
    shard.rest_order(B, create_sell(5, 100));
    let outcome = shard.execute_action(A, Action::Replace { target, order: create_sell(9, 100) });
    assert_eq!(outcome, create_placed(&[], 9, 0));
    shard.engine = shard.restore_engine();
    shard.place_order(C, create_buy(5, 100));
    assert_eq!(shard.list_maker_fills(), [(B, 5)]);
}

#[test]
fn replace_after_a_partial_fill_moves_the_depth() {
    let mut shard = TestShard::with_escrow(10_000);
    let target = shard.rest_order(A, create_sell(10, 100));
    shard.place_order(B, create_buy(4, 100));
    shard.execute_action(A, Action::Replace { target, order: create_sell(6, 101) });
    assert_eq!(shard.list_levels(Side::Sell), [(6, 101)]);
}

#[test]
fn remainder_rests_after_emptying_the_other_side() {
    let mut shard = TestShard::with_escrow(10_000);
    shard.rest_order(A, create_buy(20, 7));
    shard.rest_order(B, create_buy(20, 7));
    assert_eq!(shard.place_order(C, create_sell(55, 7)), create_placed(&[(20, 7), (20, 7)], 15, 0));
    assert_eq!(shard.list_levels(Side::Buy), []);
    assert_eq!(shard.list_levels(Side::Sell), [(15, 7)]);
}

#[test]
fn fok_beyond_escrow_is_rejected() {
    let mut shard = TestShard::with_escrow(500);
    shard.rest_order(A, create_sell(10, 100));
    let order = Order { time_in_force: Fok, ..create_buy(10, 100) };
    shard.assert_rejected(B, Action::Place(order), InsufficientEscrow);
    shard.assert_rejected(B, Action::Place(Order { price: None, ..order }), InsufficientLiquidity);
}

#[test]
fn fok_market_buy_pays_one_rounded_fee_per_fill_from_rules_version_5() {
    let mut shard = TestShard::new(&Genesis { format_version: 4, ..GENESIS.clone() }, 0);
    shard.register_account(A, &[(BASE, 2)]);
    shard.register_account(B, &[(QUOTE, 190)]);
    shard.register_account(C, &[(QUOTE, 189)]);
    let rules = Box::new(MarketRules { taker_fee_ppm: 73_171, ..MarketRules::default() });
    shard.assert_applied(A, Action::SetRules { pair: PAIR, rules, expected_rules: None });
    shard.rest_order(A, create_sell(1, 89));
    shard.rest_order(A, create_sell(1, 89));
    // Each fill has a fee of 6, and one fill of both lots would have a fee of 13.
    let order = Order { price: None, time_in_force: Fok, ..create_buy(2, 0) };
    shard.assert_rejected(B, Action::Place(order), InsufficientLiquidity);
    shard.assert_applied(A, Action::ActivateRules { version: RulesVersion::V5.into() });
    shard.assert_rejected(C, Action::Place(order), InsufficientLiquidity);
    shard.place_order(B, order);
    assert_eq!([QUOTE, BASE].map(|asset| shard.get_balance(B, asset)), [(0, 0), (2, 0)]);
}

#[test]
fn buy_with_quote_beyond_the_largest_quantity_is_rejected_from_rules_version_5() {
    let mut shard = TestShard::new(&Genesis { format_version: 4, ..GENESIS.clone() }, 0);
    shard.register_account(A, &[(BASE, 1 << 70)]);
    shard.register_account(B, &[(QUOTE, 1 << 70)]);
    for _ in 0..3 {
        shard.rest_order(A, create_sell(u64::MAX, 3));
    }
    let create_action = |amount| Action::BuyWithQuote {
        pair: PAIR,
        amount: Amount(amount),
        self_trade: CancelTaker,
    };
    let largest_fill = create_placed(&[(u64::MAX, 3)], 0, 0);
    assert_eq!(shard.execute_action(B, create_action(3 << 64)), largest_fill);
    shard.assert_applied(A, Action::ActivateRules { version: RulesVersion::V5.into() });
    shard.assert_rejected(B, create_action(3 << 64), Overflow);
    assert_eq!(shard.execute_action(B, create_action((3 << 64) - 1)), largest_fill);
}

#[test]
fn filled_order_leaves_the_book() {
    let mut shard = TestShard::with_escrow(10_000);
    shard.rest_order(A, create_sell(5, 100));
    assert_eq!(shard.place_order(B, create_buy(5, 100)), create_placed(&[(5, 100)], 0, 0));
    shard.rest_order(B, create_buy(1, 100));
}

#[test]
fn resubmission_changes_nothing_even_with_other_content() {
    let mut shard = TestShard::with_escrow(10_000);
    shard.rest_order(A, create_sell(20, 100));
    let request = shard.create_request(B, [Action::Place(create_buy(5, 100))]);
    let mut altered = request.clone();
    altered.events[0].action = Action::Place(create_buy(7, 100));
    let results = shard.execute_block(&[request.clone(), request.clone()]);
    assert_eq!(results, [Ok(create_placed(&[(5, 100)], 0, 0)), Err(SkipCause::Duplicate)]);
    assert_eq!(shard.execute_block(&[request, altered]), vec![Err(SkipCause::Duplicate); 2]);
    assert_eq!(shard.list_levels(Side::Sell), [(15, 100)]);
}

#[test]
fn equal_decimals_give_equal_signed_bytes() {
    let market =
        genesis::Market { tick_size: "0.01".parse().unwrap(), ..GENESIS.markets[0].clone() };
    let encode_order = |text| codec::encode(&create_buy(1, market.parse_price(text).unwrap().0));
    assert_eq!(encode_order("42.50"), encode_order("42.5"));
}

#[test]
fn price_improvement_is_released_and_proceeds_fund_the_next_event() {
    let mut shard = TestShard::with_escrow(1_000);
    shard.rest_order(A, create_sell(5, 90));
    let request =
        shard.create_request(B, [create_buy(10, 100), create_sell(1_005, 200)].map(Action::Place));
    let expected = [create_placed(&[(5, 90)], 5, 0), create_placed(&[], 1_005, 0)];
    assert_eq!(shard.execute_block(&[request]), expected.map(Ok));
    assert_eq!(shard.get_balance(B, QUOTE), (50, 500));
    assert_eq!(shard.get_balance(A, QUOTE), (1_450, 0));
}

#[test]
fn ioc_cancels_its_remainder_and_post_only_never_crosses() {
    let mut shard = TestShard::with_escrow(10_000);
    let target = shard.rest_order(A, create_sell(5, 100));
    let order = Order { time_in_force: PostOnly, ..create_buy(2, 100) };
    shard.assert_rejected(A, Action::Place(order), WouldCross);
    shard.assert_rejected(B, Action::Place(order), WouldCross);
    assert_eq!(
        shard.execute_action(A, Action::Replace { target, order }),
        create_placed(&[], 2, 0)
    );
    let order = Order { time_in_force: Ioc, ..create_sell(5, 99) };
    assert_eq!(shard.place_order(B, order), create_placed(&[(2, 100)], 0, 3));
}

#[test]
fn market_buy_takes_the_whole_lots_that_it_can_pay_for() {
    let mut shard = TestShard::with_escrow(1_000);
    shard.rest_order(A, create_sell(5, 100));
    shard.rest_order(A, create_sell(5, 150));
    let order = Order { price: None, ..create_buy(10, 0) };
    assert_eq!(shard.place_order(B, order), create_placed(&[(5, 100), (3, 150)], 0, 2));
    assert_eq!(shard.place_order(B, order), create_placed(&[], 0, 10));
    assert_eq!(shard.get_balance(B, QUOTE), (50, 0));
}

#[test]
fn cancel_both_stops_and_cancel_maker_continues() {
    let mut shard = TestShard::with_escrow(10_000);
    let [first, second, _] =
        [A, A, B].map(|account| shard.rest_order(account, create_sell(3, 100)));
    let order = create_buy(4, 100);
    assert_eq!(
        shard.place_order(A, Order { self_trade: CancelBoth, ..order }),
        create_placed(&[], 0, 4)
    );
    assert_eq!(shard.list_removals(), [(first, RemovalCause::SelfTrade)]);
    assert_eq!(shard.place_order(A, order), create_placed(&[(3, 100)], 1, 0));
    assert_eq!(shard.list_removals(), [(second, RemovalCause::SelfTrade)]);
}

#[test]
fn reduce_and_rejected_replace_keep_priority() {
    let mut shard = TestShard::with_escrow(1_000);
    let target = shard.rest_order(A, create_buy(10, 100));
    shard.rest_order(B, create_buy(10, 100));
    shard.assert_rejected(
        A,
        Action::Replace { target, order: create_buy(10, 101) },
        InsufficientEscrow,
    );
    shard.assert_rejected(B, Action::Cancel { pair: PAIR, target }, UnknownTarget);
    let reduce = Action::Reduce { pair: PAIR, target, quantity: Quantity(6) };
    shard.execute_action(A, reduce.clone());
    shard.place_order(C, create_sell(1, 100));
    assert_eq!(shard.list_maker_fills(), [(A, 1)]);
    let expected = Outcome::Reduced { cancelled_quantity: Quantity(3), open_quantity: Quantity(0) };
    assert_eq!(shard.execute_action(A, reduce.clone()), expected);
    shard.assert_rejected(A, reduce, UnknownTarget);
}

#[test]
fn invalid_orders_are_rejected_with_their_reason() {
    let mut shard = TestShard::new(&create_test_genesis(2, 1), 0);
    shard.register_account(A, &[]);
    for (order, reason) in [
        (Order { pair: PairId(1), ..create_buy(1, 1) }, UnknownPair),
        (create_buy(0, 0), InvalidQuantity),
        (create_buy(1, 0), InvalidPrice),
        (Order { price: None, time_in_force: PostOnly, ..create_buy(1, 0) }, InvalidPrice),
        (create_buy(u64::MAX, u64::MAX), Overflow),
        (create_sell(u64::MAX, u64::MAX), Overflow),
        (create_sell(1, 1), InsufficientEscrow),
    ] {
        shard.assert_rejected(A, Action::Place(order), reason);
    }
}

#[test]
fn largest_sweep_is_split_into_bounded_leaves_and_a_larger_one_is_rejected() {
    let mut shard = TestShard::with_escrow(1 << 40);
    let requests: Vec<_> = (1..=1_001)
        .map(|price| shard.create_request(A, vec![Action::Place(create_sell(1, price)); 250]))
        .collect();
    shard.execute_block(&requests);
    let sweep = create_buy(250_001, 2_000);
    let request = shard.create_request(
        B,
        [Order { time_in_force: Fok, ..sweep }, sweep, create_buy(250_001, 1_000)]
            .map(Action::Place),
    );
    let fills: Vec<_> = (0..250_000).map(|index| (1, 1 + index / 250)).collect();
    let expected = [
        Outcome::Rejected(TooManyFills),
        Outcome::Rejected(TooManyFills),
        create_placed(&fills, 1, 0),
    ];
    assert!(shard.execute_block(&[request]) == expected.map(Ok));
    assert_eq!(shard.list_maker_fills().len(), 250_000);
    assert_eq!(shard.leaves.iter().filter(|leaf| leaf.bytes.len() > 70_000).count(), 1);
}
