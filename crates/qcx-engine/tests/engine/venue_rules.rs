//! Fees, risk limits, listings and the deadlines in consensus time.

use crate::harness::*;
use RejectReason::*;
use qcx_protocol::genesis::Market;

const VENUE: AccountId = AccountId(0);

fn set_rules(shard: &mut TestShard, modify: impl FnOnce(&mut MarketRules)) {
    let mut rules = Box::default();
    modify(&mut rules);
    shard.assert_applied(VENUE, Action::SetRules { pair: PAIR, rules, expected_rules: None });
}

#[test]
fn fees_round_down_stay_within_escrow_and_are_collectable() {
    let mut shard = TestShard::with_escrow(1_018);
    set_rules(&mut shard, |rules| (rules.maker_fee_ppm, rules.taker_fee_ppm) = (10_000, 20_000));
    shard.assert_rejected(A, Action::Place(create_buy(10, 100)), InsufficientEscrow);
    shard.rest_order(A, create_buy(9, 111));
    assert_eq!(shard.get_balance(A, QUOTE), (10, 999 + 9));

    // The resting order keeps the maker rate of 1%.
    set_rules(&mut shard, |rules| (rules.maker_fee_ppm, rules.taker_fee_ppm) = (100_000, 20_000));
    let outcome = shard.place_order(B, create_sell(9, 111));
    assert!(matches!(outcome, Outcome::Placed { fills, .. } if fills[0].fee == Amount(19)));
    assert_eq!(shard.get_balance(A, QUOTE), (10, 0));
    assert_eq!(shard.get_balance(B, QUOTE), (1_018 + 999 - 19, 0));

    let collect = Action::CollectFees { asset: QUOTE };
    shard.assert_rejected(VENUE, collect.clone(), UnknownAccount);
    let unapproved =
        Request { approvals: Vec::new(), ..shard.create_request(C, [collect.clone()]) };
    assert_eq!(shard.execute_block(&[unapproved]), [Err(SkipCause::Unauthorized)]);
    for amount in [28, 0].map(Amount) {
        assert_eq!(shard.execute_action(C, collect.clone()), Outcome::FeesCollected { amount });
    }
    assert_eq!(shard.get_balance(C, QUOTE), (1_046, 0));
}

#[test]
fn market_buy_leaves_enough_quote_for_its_fee() {
    let mut shard = TestShard::with_escrow(1_000);
    set_rules(&mut shard, |rules| rules.taker_fee_ppm = 10_000);
    shard.rest_order(A, create_sell(10, 100));
    shard.place_order(B, Order { price: None, ..create_buy(10, 0) });
    assert_eq!(shard.get_balance(B, QUOTE), (1_000 - 909, 0));
}

#[test]
fn price_band_limits_limit_and_market_orders() {
    let mut shard = TestShard::with_escrow(10_000);
    shard.rest_order(A, create_sell(1, 111));
    set_rules(&mut shard, |rules| {
        rules.price_band = Some(PriceBand { min: Price(90), max: Price(110) })
    });
    shard.rest_order(A, create_sell(1, 110));
    shard.rest_order(A, create_buy(1, 90));
    for price in [89, 111] {
        shard.assert_rejected(B, Action::Place(create_buy(1, price)), OutsidePriceBand);
    }
    let order = Order { price: None, ..create_buy(2, 0) };
    assert_eq!(shard.place_order(B, order), create_placed(&[(1, 110)], 0, 1));
}

#[test]
fn minimum_notional_and_open_order_limit_apply() {
    let mut shard = TestShard::with_escrow(10_000);
    set_rules(&mut shard, |rules| {
        (rules.min_notional, rules.max_open_orders) = (Amount(100), Some(1))
    });
    shard.assert_rejected(A, Action::Place(create_buy(9, 11)), BelowMinNotional);
    let order = create_buy(10, 10);
    let target = shard.rest_order(A, order);
    shard.assert_rejected(A, Action::Place(order), TooManyOpenOrders);
    assert_eq!(
        shard.execute_action(A, Action::Replace { target, order }),
        create_placed(&[], 10, 0)
    );
    assert_eq!(
        shard.place_order(A, Order { time_in_force: TimeInForce::Ioc, ..order }),
        create_placed(&[], 0, 10)
    );
}

#[test]
fn halt_rejects_everything_and_cancel_only_accepts_cancels() {
    let mut shard = TestShard::with_escrow(10_000);
    let order = create_buy(1, 100);
    let target = shard.rest_order(A, order);
    set_rules(&mut shard, |rules| rules.status = MarketStatus::Halted);
    for action in [
        Action::Place(order),
        Action::Cancel { pair: PAIR, target },
        Action::CancelAll { pair: PAIR },
    ] {
        shard.assert_rejected(A, action, MarketHalted);
    }
    set_rules(&mut shard, |rules| rules.status = MarketStatus::CancelOnly);
    for action in [Action::Place(order), Action::Replace { target, order }] {
        shard.assert_rejected(A, action, CancelOnly);
    }
    assert_eq!(
        shard.execute_action(A, Action::CancelAll { pair: PAIR }),
        Outcome::CancelledAll { order_count: 1 }
    );
}

#[test]
fn pair_listed_at_run_time_trades_and_shares_escrow() {
    let mut shard = TestShard::with_escrow(1_000);
    let (asset, pair) = (AssetId(50), PairId(60));
    let market = Market { pair, name: "NEW-USD".into(), base: asset, ..GENESIS.markets[0].clone() };
    let create_listing =
        |market| Action::ListPair { market: Box::new(market), rules: Box::default() };
    shard.assert_rejected(VENUE, create_listing(market.clone()), InvalidListing);
    shard.assert_rejected(VENUE, Action::ListAsset { asset, name: "usd".into() }, AlreadyListed);
    shard.assert_applied(VENUE, Action::ListAsset { asset, name: "NEW".into() });
    for (invalid, reason) in [
        (Market { pair: PairId(1), ..market.clone() }, AlreadyListed),
        (Market { shard: ShardId(9), ..market.clone() }, InvalidListing),
        (Market { base: QUOTE, ..market.clone() }, InvalidListing),
        (Market { tick_size: Amount(1), ..market.clone() }, InvalidListing),
    ] {
        shard.assert_rejected(VENUE, create_listing(invalid), reason);
    }
    shard.assert_applied(VENUE, create_listing(market.clone()));
    shard.assert_rejected(VENUE, create_listing(market), AlreadyListed);
    let rules = Box::new(MarketRules { taker_fee_ppm: MAX_FEE_PPM + 1, ..MarketRules::default() });
    shard.assert_rejected(
        VENUE,
        Action::SetRules { pair, rules, expected_rules: None },
        InvalidRules,
    );

    shard.assert_applied(B, Action::Deposit { asset, amount: Amount(5) });
    let target = shard.rest_order(A, Order { pair, ..create_buy(10, 100) });
    shard.assert_rejected(A, Action::Place(create_buy(1, 1)), InsufficientEscrow);
    shard.assert_rejected(A, Action::Cancel { pair: PAIR, target }, UnknownTarget);
    assert_eq!(
        shard.place_order(B, Order { pair, ..create_sell(5, 100) }),
        create_placed(&[(5, 100)], 0, 0)
    );
}

#[test]
fn good_till_time_expires_before_a_simultaneous_taker_and_on_an_idle_shard() {
    let mut shard = TestShard::with_escrow(1_000);
    let [start, first_expiry, second_expiry] =
        [0, 1, 2].map(|seconds| shard.time + Duration::from_secs(seconds));
    let create_expiring =
        |expiry| Order { time_in_force: TimeInForce::GoodTillTime(expiry), ..create_sell(1, 100) };
    shard.assert_rejected(A, Action::Place(create_expiring(start)), AlreadyExpired);
    let second = shard.rest_order(A, create_expiring(second_expiry));
    let first =
        shard.rest_order(A, Order { price: Some(Price(99)), ..create_expiring(first_expiry) });
    assert_eq!(shard.engine.next_deadline(), Some(first_expiry));
    shard.time = first_expiry;
    shard.rest_order(B, create_buy(1, 99));
    assert_eq!(shard.list_removals(), [(first, RemovalCause::Expired)]);
    shard.advance_time(Duration::from_secs(1));
    assert_eq!(shard.list_removals(), [(second, RemovalCause::Expired)]);
    assert_eq!((shard.engine.next_deadline(), shard.get_balance(A, BASE)), (None, (1_000, 0)));
}

#[test]
fn dead_man_switch_fires_unless_renewed_or_disarmed() {
    let mut shard = TestShard::with_escrow(1_000);
    let arm = Action::SetDeadManSwitch { timeout_ms: Some(1_000) };
    let [first, second, _] = [A, B, C].map(|account| {
        shard.assert_applied(account, arm.clone());
        shard.rest_order(account, create_sell(1, 100))
    });
    shard.advance_time(Duration::from_millis(999));
    shard.assert_applied(B, arm);
    shard.assert_applied(C, Action::SetDeadManSwitch { timeout_ms: None });
    for (delay_ms, order) in [(1, first), (999, second)] {
        shard.advance_time(Duration::from_millis(delay_ms));
        assert_eq!(shard.list_removals(), [(order, RemovalCause::DeadManSwitch)]);
    }
    assert_eq!(shard.engine.next_deadline(), None);
}

#[test]
fn dead_man_switch_of_0_ms_spares_a_later_order_of_the_same_request() {
    let mut shard = TestShard::with_escrow(1_000);
    let [earlier, later] = [1, 2].map(|quantity| Action::Place(create_buy(quantity, 100)));
    let switch = Action::SetDeadManSwitch { timeout_ms: Some(0) };
    let request = shard.create_request(A, [earlier, switch, later]);
    shard.execute_block(&[request]);
    assert_eq!(shard.get_balance(A, QUOTE), (800, 200));
}
