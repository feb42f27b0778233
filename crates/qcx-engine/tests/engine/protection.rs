//! Trading modes, the dynamic band, and statuses in the market feed.

use crate::harness::*;
use RejectReason::*;

const STEP: Duration = Duration::from_secs(30);

fn set_mode(mode: TradingMode) -> Action {
    Action::SetProtection(Box::new(ProtectionChange { mode: Some(mode), ..Default::default() }))
}

fn create_market_order(side: Side, quantity: u64) -> Order {
    Order { price: None, time_in_force: TimeInForce::Ioc, ..create_order(side, quantity, 1) }
}

fn execute_trade(shard: &mut TestShard, price: u64) {
    shard.rest_order(A, create_sell(1, price));
    assert_eq!(shard.place_order(B, create_buy(1, price)), create_placed(&[(1, price)], 0, 0));
}

/// The pair has a band of 10%, and has traded at 100.
fn create_banded_shard() -> TestShard {
    create_banded_shard_of_version(GENESIS.format_version)
}

fn create_banded_shard_of_version(format_version: u32) -> TestShard {
    let dynamic_bands = Some(InitialBands { default_ppm: 100_000, exceptions: Vec::new() });
    let mut shard =
        TestShard::new(&Genesis { format_version, dynamic_bands, ..GENESIS.clone() }, 0);
    for account in [A, B, C] {
        shard.register_account(account, &[(QUOTE, 10_000_000), (BASE, 10_000_000)]);
    }
    execute_trade(&mut shard, 100);
    shard
}

fn get_band(shard: &TestShard, index: usize) -> Option<(u64, u64)> {
    shard.get_catalog().protections[index].band.map(|band| (band.min.0, band.max.0))
}

fn is_cancelled_by_band(shard: &TestShard) -> bool {
    shard.list_records().any(|(_, record)| record.get_remainder_cause().is_some())
}

#[test]
fn market_order_stops_at_the_band() {
    let mut shard = create_banded_shard();
    for price in [100, 90, 1] {
        shard.rest_order(A, create_buy(1, price));
    }
    let order = create_market_order(Side::Sell, 5);
    assert_eq!(shard.place_order(B, order), create_placed(&[(1, 100), (1, 90)], 0, 3));
    assert!(is_cancelled_by_band(&shard));
    shard.assert_rejected(B, Action::Place(order), OutsideDynamicBand);
    // An idle pair still protects a market order.
    shard.advance_time(100 * STEP);
    shard.assert_rejected(B, Action::Place(order), OutsideDynamicBand);
}

#[test]
fn limit_order_neither_trades_nor_rests_beyond_the_band() {
    let mut shard = create_banded_shard();
    shard.assert_rejected(A, Action::Place(create_buy(1, 111)), OutsideDynamicBand);
    let target = shard.rest_order(A, create_buy(1, 95));
    let replace = Action::Replace { target, order: create_buy(1, 150) };
    shard.assert_rejected(A, replace, OutsideDynamicBand);
    shard.rest_order(B, create_sell(1, 110));
    shard.rest_order(B, create_sell(1, 111));
    let order = Order { time_in_force: TimeInForce::Fok, ..create_buy(2, 150) };
    shard.assert_rejected(A, Action::Place(order), InsufficientLiquidity);
    assert_eq!(shard.place_order(A, create_buy(3, 150)), create_placed(&[(1, 110)], 0, 2));
    assert!(is_cancelled_by_band(&shard));
}

#[test]
fn replace_that_changes_sides_is_checked_without_its_target_from_rules_version_6() {
    let rejected = Outcome::Rejected(OutsideDynamicBand);
    for (format_version, other_ask, expected) in [
        (5, None, create_placed(&[], 0, 1)),
        (6, None, rejected.clone()),
        (6, Some(111), rejected.clone()),
        (6, Some(105), create_placed(&[(1, 105)], 0, 0)),
        (6, Some(110), create_placed(&[(1, 110)], 0, 0)),
    ] {
        let mut shard = create_banded_shard_of_version(format_version);
        let target = shard.rest_order(A, create_sell(1, 105));
        other_ask.map(|price| shard.rest_order(B, create_sell(1, price)));
        let replace = Action::Replace { target, order: create_buy(1, 120) };
        assert_eq!(shard.execute_action(A, replace), expected);
        let best_ask = shard.list_levels(Side::Sell).first().copied();
        assert_eq!(best_ask, (expected == rejected).then_some((1, 105)));
    }
}

#[test]
fn band_follows_the_mean_of_ten_steps() {
    let mut shard = create_banded_shard();
    execute_trade(&mut shard, 110);
    assert_eq!(get_band(&shard, 0), Some((90, 110)));
    shard.advance_time(STEP);
    assert_eq!(get_band(&shard, 0), Some((91, 111)));
    shard.advance_time(4 * STEP);
    execute_trade(&mut shard, 115);
    assert_eq!(get_band(&shard, 0), Some((95, 115)));
    shard.advance_time(10 * STEP);
    assert_eq!(get_band(&shard, 0), Some((104, 126)));
}

#[test]
fn limit_orders_restart_a_pair_after_one_window() {
    let mut shard = create_banded_shard();
    shard.rest_order(A, create_sell(1, 200));
    shard.rest_order(A, create_sell(1, 221));
    shard.advance_time(9 * STEP);
    shard.assert_rejected(B, Action::Place(create_buy(2, 300)), OutsideDynamicBand);
    shard.advance_time(STEP);
    assert_eq!(shard.place_order(B, create_buy(2, 300)), create_placed(&[(1, 200)], 0, 1));
    assert_eq!(get_band(&shard, 0), Some((180, 220)));
}

#[test]
fn trade_at_any_point_of_a_step_binds_limit_orders_for_one_window_from_rules_version_6() {
    let instant = Duration::from_nanos(1);
    for offset in [Duration::ZERO, STEP / 2, STEP - instant] {
        for format_version in [5, 6] {
            let mut shard = create_banded_shard_of_version(format_version);
            shard.time = Timestamp::ZERO + STEP + offset;
            execute_trade(&mut shard, 100);
            shard.rest_order(A, create_buy(2, 1));
            shard.advance_time(10 * STEP - instant);
            let (bound, filled) =
                (Outcome::Rejected(OutsideDynamicBand), create_placed(&[(1, 1)], 0, 0));
            let is_bound = format_version == 6 || offset.is_zero();
            assert_eq!(
                shard.place_order(B, create_sell(1, 1)),
                if is_bound { bound } else { filled.clone() }
            );
            shard.advance_time(instant);
            assert_eq!(shard.place_order(B, create_sell(1, 1)), filled);
        }
    }
}

#[test]
fn cause_stays_in_the_leaf_of_a_large_outcome() {
    let mut shard = create_banded_shard();
    for _ in 0..90 {
        let request = shard.create_request(A, vec![Action::Place(create_sell(1, 100)); 256]);
        shard.execute_block(&[request]);
    }
    shard.place_order(B, create_buy(30_000, 111));
    let update = shard.updates.iter().find(|update| update.account == B).unwrap();
    assert!(codec::encode(&update.records[0]).len() > 65_536);
    assert_eq!(update.records[1].get_remainder_cause(), Some(RemovalCause::DynamicBand));
}

#[test]
fn modes_restrict_new_orders() {
    let mut shard = TestShard::with_escrow(1_000);
    let target = shard.rest_order(A, create_sell(5, 10));
    let quote_buy =
        Action::BuyWithQuote { pair: PAIR, amount: Amount(10), self_trade: Default::default() };
    shard.assert_applied(A, set_mode(TradingMode::LimitOnly));
    shard.assert_rejected(B, Action::Place(create_market_order(Side::Buy, 1)), LimitOnlyMode);
    shard.assert_rejected(B, quote_buy.clone(), LimitOnlyMode);
    assert_eq!(shard.place_order(B, create_buy(1, 10)), create_placed(&[(1, 10)], 0, 0));

    shard.assert_applied(A, set_mode(TradingMode::PostOnly));
    shard.assert_rejected(B, quote_buy, PostOnlyMode);
    let order = Order { time_in_force: TimeInForce::Ioc, ..create_buy(1, 9) };
    shard.assert_rejected(B, Action::Place(order), PostOnlyMode);
    shard.assert_rejected(B, Action::Place(create_buy(1, 10)), WouldCross);
    shard.rest_order(B, create_buy(1, 9));
    shard.assert_rejected(A, Action::Replace { target, order: create_sell(1, 9) }, WouldCross);
}

#[test]
fn invalid_and_superseded_changes_are_rejected() {
    let mut shard = TestShard::with_escrow(1_000);
    let create_action = |band_ppm, band_window_s, time| {
        let proposed_at = Timestamp(time);
        let change =
            ProtectionChange { band_ppm, band_window_s, proposed_at, ..Default::default() };
        Action::SetProtection(Box::new(change))
    };
    shard.assert_rejected(A, create_action(Some(1_000_001), None, 0), InvalidRules);
    shard.assert_rejected(A, create_action(Some(1), Some(0), 0), InvalidRules);
    shard.assert_applied(A, create_action(Some(5), None, 2));
    shard.assert_rejected(A, create_action(Some(6), None, 1), Superseded);
    let expected = Protection { band_ppm: 5, ..Protection::default() };
    assert_eq!(shard.get_catalog().protections[0].protection, expected);
}

#[test]
fn change_supersedes_only_changes_of_the_same_setting_from_rules_version_6() {
    let changes = [
        ProtectionChange { mode: Some(TradingMode::PostOnly), ..Default::default() },
        ProtectionChange { band_ppm: Some(5), ..Default::default() },
        ProtectionChange { band_window_s: Some(5), ..Default::default() },
    ];
    let create_action = |change, time| {
        Action::SetProtection(Box::new(ProtectionChange { proposed_at: Timestamp(time), ..change }))
    };
    for (later, earlier) in
        changes.into_iter().flat_map(|later| changes.map(|earlier| (later, earlier)))
    {
        for format_version in [5, 6] {
            let mut shard = TestShard::new(&Genesis { format_version, ..GENESIS.clone() }, 0);
            shard.assert_applied(A, create_action(later, 2));
            // A change under version 5 keeps superseding all settings.
            shard.execute_action(A, Action::ActivateRules { version: RulesVersion::V6.into() });
            match format_version == 5 || later == earlier {
                true => shard.assert_rejected(A, create_action(earlier, 1), Superseded),
                false => shard.assert_applied(A, create_action(earlier, 1)),
            }
        }
    }
}

#[test]
fn market_feed_has_each_status_of_one_block() {
    use MarketStatus::{Halted, Open};
    let mut shard = create_banded_shard();
    let set_status = |status| Action::SetVenueStatus { status, proposed_at: Timestamp::ZERO };
    let (successor, tick_size) = (PairId(7), Amount(2 * Amount::ONE.0));
    let actions = [
        set_status(Halted),
        set_mode(TradingMode::PostOnly),
        set_status(Open),
        Action::ChangeTickSize { pair: PAIR, successor, tick_size },
    ];
    let request = shard.create_request(A, actions);
    shard.execute_block(&[request]);
    let expected = [
        (PAIR, Halted, TradingMode::Normal),
        (PAIR, Halted, TradingMode::PostOnly),
        (PAIR, Open, TradingMode::PostOnly),
        (PAIR, Halted, TradingMode::PostOnly),
        (successor, Open, TradingMode::PostOnly),
    ];
    assert_eq!(
        shard.statuses,
        expected.map(|(pair, status, mode)| PairStatus { pair, status, mode })
    );
    assert_eq!(shard.get_catalog().protections[1].protection.band_ppm, 100_000);
    assert_eq!(get_band(&shard, 1), Some((45, 55)));
}

#[test]
fn change_of_the_tick_size_keeps_the_band_from_rules_version_6() {
    let one = Amount::ONE.0;
    for (format_version, tick_size, expected) in [
        (5, 2 * one, None),
        (6, 2 * one, Some((45, 55))),
        (6, 3 * one, Some((30, 36))),
        (6, 1000 * one, Some((1, 2))),
    ] {
        let mut shard = create_banded_shard_of_version(format_version);
        let (successor, tick_size) = (PairId(7), Amount(tick_size));
        shard.assert_applied(A, Action::ChangeTickSize { pair: PAIR, successor, tick_size });
        assert_eq!(get_band(&shard, 1), expected);
        if expected.is_some_and(|(min, _)| min > 1) {
            shard.rest_order(A, Order { pair: successor, ..create_buy(1, 1) });
            let order = Order { pair: successor, ..create_market_order(Side::Sell, 1) };
            shard.assert_rejected(B, Action::Place(order), OutsideDynamicBand);
        }
    }
}
