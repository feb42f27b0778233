//! Fee tiers and maker rebates.

use crate::harness::*;

const ESCROW: u128 = 10_000_000;

fn set_tier([maker_fee_ppm, taker_fee_ppm, maker_rebate_ppm]: [u32; 3], time: u64) -> Action {
    let tier = Some(FeeRates { maker_fee_ppm, taker_fee_ppm, maker_rebate_ppm });
    Action::SetFeeTier(FeeTierChange { tier, proposed_at: Timestamp(time) })
}

/// The pair has a maker fee of 100 ppm and a taker fee of 400 ppm.
fn create_shard() -> TestShard {
    let mut shard = TestShard::with_escrow(ESCROW);
    let rules = MarketRules { maker_fee_ppm: 100, taker_fee_ppm: 400, ..Default::default() };
    shard.assert_applied(
        A,
        Action::SetRules { pair: PAIR, rules: rules.into(), expected_rules: None },
    );
    shard
}

/// `B` buys for 1,000,000 from `A`. Returns the fee and the rebate of `A` and of `B`.
fn take_ask(shard: &mut TestShard) -> Vec<(u128, u128)> {
    shard.place_order(B, create_buy(1_000, 1_000));
    let trades = shard.updates.iter().flat_map(|update| update.iter_trades(shard.time));
    trades.map(|trade| (trade.fee.0, trade.rebate.0)).collect()
}

#[test]
fn tier_lowers_rates_and_never_raises_them() {
    let mut shard = create_shard();
    shard.assert_applied(A, set_tier([5_000, 0, 0], 0));
    shard.assert_applied(B, set_tier([0, 250, 0], 0));
    shard.rest_order(A, create_sell(1_000, 1_000));
    assert_eq!(take_ask(&mut shard), [(100, 0), (250, 0)]);
}

#[test]
fn rebate_is_limited_to_the_takers_fee_and_stays_with_a_resting_order() {
    let mut shard = create_shard();
    shard.assert_applied(A, set_tier([0, 400, 150], 0));
    shard.rest_order(A, create_sell(3_000, 1_000));
    shard.assert_applied(
        A,
        Action::SetFeeTier(FeeTierChange { tier: None, proposed_at: Timestamp::ZERO }),
    );
    assert_eq!(take_ask(&mut shard), [(0, 150), (400, 0)]);
    for taker_fee_ppm in [60, 0] {
        shard.assert_applied(B, set_tier([0, taker_fee_ppm, 0], 0));
        assert_eq!(take_ask(&mut shard), [(0, taker_fee_ppm.into()), (taker_fee_ppm.into(), 0)]);
    }
    assert_eq!(shard.get_balance(A, QUOTE), (ESCROW + 3_000_000 + 210, 0));
    assert_eq!(shard.get_markets().assets[0].accrued_fees, Amount(250));
}

#[test]
fn invalid_and_superseded_tiers_are_rejected() {
    let mut shard = create_shard();
    for rates in [[1, 0, 1], [0, 100_001, 0], [0, 0, 100_001]] {
        shard.assert_rejected(A, set_tier(rates, 0), RejectReason::InvalidRules);
    }
    shard.assert_applied(A, set_tier([0; 3], 2));
    shard.assert_rejected(A, set_tier([0, 0, 1], 1), RejectReason::Superseded);
}

#[test]
fn tier_applies_once_the_account_is_registered() {
    let mut shard = TestShard::new(&GENESIS, 0);
    shard.assert_applied(A, set_tier([0, 0, 1], 0));
    shard.register_account(A, &[]);
    let tier = FeeRates { maker_fee_ppm: 0, taker_fee_ppm: 0, maker_rebate_ppm: 1 };
    assert_eq!(shard.query_account(A, AccountQuery::FeeTier), Ok(QueryResult::FeeTier(Some(tier))));
}
