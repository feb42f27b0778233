//! Seeded synthetic workloads. `docs/benchmark.md` describes their traffic.

mod market;
mod profile;
mod schedule;
mod shard;

pub use profile::{Profile, ProfileName};

use qcx_protocol::genesis::Market;
use qcx_protocol::*;
use qcx_workload::{Deposit, Listing, Row, Workload};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use schedule::{SLOTS_PER_SECOND, create_slot_rates};
use shard::ShardGenerator;

const QUOTE_ASSET: AssetId = AssetId(0);
/// Each account's deposit of each asset that it trades.
const DEPOSIT_UNITS: u64 = 1_000_000_000;
/// Accounts 1 to `MARKET_MAKER_COUNT` trade in every shard.
const MARKET_MAKER_COUNT: u64 = 16;
const MID_PRICE: u64 = 100_000;
const MAX_QUOTE_DISTANCE: u64 = 20;
const MAX_DEEP_DISTANCE: u64 = 5_000;
/// The fraction of resting orders that are quotes.
const QUOTE_FRACTION: f64 = 0.05;
const SWEEP_FILL_COUNT: u64 = 20_000;

#[cfg(test)]
pub fn generate_workload(profile: &Profile, seed: u64) -> Workload {
    generate_shards(profile, seed, |_| true)
}

/// Generates the selected shards' deposits and rows, which depend only on `profile` and `seed`.
pub fn generate_shards(
    profile: &Profile,
    seed: u64,
    is_selected: impl Fn(ShardId) -> bool,
) -> Workload {
    let listing = create_listing(profile);
    let shards =
        Vec::from_iter((0..profile.shard_count).map(ShardId).filter(|&shard| is_selected(shard)));
    let (deposits, mut rows) = match profile.scenario {
        Some(scenario) => market::generate_traffic(profile, scenario, &listing, &shards, seed),
        None => generate_fixed_price_traffic(profile, &listing, &shards, seed),
    };
    insert_old_ids(&mut rows, profile, seed);
    let mut workload = Workload { listing, deposits, rows };
    workload.update_expected_loads();
    workload
}

fn insert_old_ids(rows: &mut Vec<Row>, profile: &Profile, seed: u64) {
    let time_us = i64::from(profile.seconds - 1) * 1_000_000;
    let older_count = rows.partition_point(|row| row.time_us < time_us);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let originals =
        (0..profile.old_id_count).filter_map(|_| rows[..older_count].choose(&mut random));
    let copies = Vec::from_iter(originals.map(|&row| Row { time_us, ..row }));
    rows.splice(older_count..older_count, copies);
}

fn generate_fixed_price_traffic(
    profile: &Profile,
    listing: &Listing,
    shards: &[ShardId],
    seed: u64,
) -> (Vec<Deposit>, Vec<Row>) {
    let mut generators: Vec<_> =
        (shards.iter()).map(|&shard| ShardGenerator::new(profile, listing, shard, seed)).collect();
    let deposits = generators.iter().flat_map(ShardGenerator::list_deposits).collect();
    let slot_rates = create_slot_rates(profile, seed);
    let expected_row_count = profile.resting_order_count as f64 + slot_rates.iter().sum::<f64>();
    let mut rows = Vec::with_capacity((expected_row_count * 1.1) as usize);
    rows.par_extend(generators.par_iter_mut().flat_map_iter(ShardGenerator::generate_preload));
    for (second, rates) in slot_rates.chunks(SLOTS_PER_SECOND).enumerate() {
        let first_row = rows.len();
        rows.par_extend(
            generators.par_iter_mut().with_max_len(1).flat_map_iter(|generator| {
                generator.generate_slots(second * SLOTS_PER_SECOND, rates)
            }),
        );
        rows[first_row..].par_sort_by_key(|row| row.time_us);
    }
    (deposits, rows)
}

/// Returns `count` weights proportional to `1 / rank` that sum to `total`.
fn compute_zipf_weights(count: usize, total: f64) -> impl Iterator<Item = f64> {
    let sum: f64 = (1..=count).map(|rank| 1.0 / rank as f64).sum();
    (1..=count).map(move |rank| total / sum / rank as f64)
}

/// Returns the number of events that an account schedules at one instant.
fn sample_batch_size(random: &mut ChaCha8Rng, batch_probability: f64) -> i32 {
    if random.random_bool(batch_probability) { random.random_range(2..=8) } else { 1 }
}

/// Returns a resting order's distance from the mid price, in ticks.
fn sample_distance(random: &mut ChaCha8Rng, is_deep: bool) -> u64 {
    // The square concentrates orders near the mid price.
    let position = random.random::<f64>().powi(2);
    match is_deep {
        false => 1 + (position * MAX_QUOTE_DISTANCE as f64) as u64,
        true => MAX_QUOTE_DISTANCE + (position * MAX_DEEP_DISTANCE as f64) as u64,
    }
}

/// Lists the pairs from the busiest to the quietest, round-robin over the shards.
pub fn create_listing(profile: &Profile) -> Listing {
    let create_market = |index: u32| Market {
        pair: PairId(index),
        name: format!("A{index}-USD"),
        shard: ShardId((index % u32::from(profile.shard_count)) as u16),
        base: AssetId(index + 1),
        quote: QUOTE_ASSET,
        tick_size: Amount(Amount::ONE.0 / 100),
        lot_size: Amount(Amount::ONE.0 / 1000),
    };
    let base_assets = (0..profile.pair_count).map(|index| format!("A{index}"));
    Listing {
        assets: std::iter::once("USD".to_owned()).chain(base_assets).collect(),
        markets: (0..profile.pair_count).map(create_market).collect(),
        ..Listing::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::event::{Action, Event};
    use qcx_protocol::outcome::{Outcome, RejectReason};
    use qcx_protocol::testing::create_test_genesis;
    use qcx_reference::ReferenceShard;
    use std::collections::BTreeSet;

    /// Returns the outcomes of the timed rows in file order, without the resubmissions, and the
    /// final number of resting orders.
    fn execute_workload(workload: &Workload) -> (Vec<Outcome>, usize) {
        let Listing { assets, markets, .. } = workload.listing.clone();
        let shard_count = workload.listing.count_shards() as u16;
        let genesis = Genesis { assets, markets, ..create_test_genesis(shard_count, 1) };
        let mut shards: Vec<_> =
            (0..shard_count).map(|shard| ReferenceShard::new(&genesis, ShardId(shard))).collect();
        let owner_key = genesis.custodians.keys[0];
        let mut numbers = (0..).map(OrderNumber);
        for &Deposit { account, shard, asset, amount } in &workload.deposits {
            let actions = [Action::Register { owner_key }, Action::Deposit { asset, amount }];
            for (action, number) in actions.into_iter().zip(&mut numbers) {
                shards[usize::from(shard.0)].execute_event(account, &Event::new(number, action));
            }
        }
        let mut outcomes = Vec::new();
        for row in &workload.rows {
            let shard = &mut shards[usize::from(genesis.markets[row.pair.0 as usize].shard.0)];
            let execution = shard.execute_event(row.account, &row.to_event());
            outcomes.extend(execution.filter(|_| !row.is_preload()).map(|result| result.outcome));
        }
        (outcomes, shards.iter().map(ReferenceShard::count_resting_orders).sum())
    }

    fn count_fills(outcome: &Outcome) -> usize {
        if let Outcome::Placed { fills, .. } = outcome { fills.len() } else { 0 }
    }

    #[test]
    fn seed_determines_the_workload() {
        let profile = Profile::from(ProfileName::Small);
        assert!(generate_workload(&profile, 1) == generate_workload(&profile, 1));
        assert!(generate_workload(&profile, 1) != generate_workload(&profile, 2));
    }

    #[test]
    fn selected_shards_have_their_rows_of_the_whole_workload() {
        for name in [ProfileName::Small, ProfileName::Peak] {
            let profile = Profile {
                rate: 2_000,
                seconds: 2,
                shard_count: 4,
                pair_count: 16,
                account_count: 200,
                resting_order_count: 2_000,
                ..name.into()
            };
            let is_selected = |shard: ShardId| shard.0 % 2 == 1;
            let (mut whole, part) =
                (generate_workload(&profile, 1), generate_shards(&profile, 1, is_selected));
            whole.retain_shards(is_selected);
            assert!(!part.rows.is_empty() && part.rows == whole.rows);
            assert_eq!(part.deposits, whole.deposits);
        }
    }

    #[test]
    fn traffic_holds_the_rate_and_the_book_size() {
        let profile = Profile { rate: 20_000, seconds: 20, ..ProfileName::Small.into() };
        let workload = generate_workload(&profile, 1);
        assert!(workload.rows.is_sorted_by_key(|row| row.time_us));
        let (outcomes, resting_order_count) = execute_workload(&workload);
        assert!(outcomes.len().abs_diff(400_000) < 100, "{} events", outcomes.len());
        let preload_count = workload.count_preload_rows();
        let drift = resting_order_count.abs_diff(preload_count);
        assert!(drift < preload_count / 10, "{preload_count} became {resting_order_count}");
        let is_rejected = |outcome: &&Outcome| matches!(outcome, Outcome::Rejected(_));
        let rejection_count = outcomes.iter().filter(is_rejected).count();
        assert!(rejection_count < outcomes.len() / 15, "{rejection_count} rejections");
        assert!(outcomes.iter().any(|outcome| count_fills(outcome) >= 15));
    }

    #[test]
    fn market_profiles_have_their_fills_and_resubmissions_and_target_only_open_orders() {
        use ProfileName::*;
        let cases = [
            (Peak, 3.0, 0.0),
            (Crash, 13.0, 1.5),
            (Listing, 18.0, 1.0),
            (Retail, 8.0, 9.0),
            (Timers, 3.0, 0.1),
            (Dormant, 9.0, 0.0),
        ];
        for (name, fill_percent, resubmitted_percent) in cases {
            let profile = Profile {
                rate: 10_000,
                seconds: 10,
                shard_count: 4,
                pair_count: 16,
                account_count: 1_200,
                resting_order_count: 80_000,
                ..name.into()
            };
            let workload = generate_workload(&profile, 1);
            assert!(workload.rows.is_sorted_by_key(|row| row.time_us));
            let row_count = workload.rows.len() - workload.count_preload_rows();
            assert!(row_count.abs_diff(100_000) < 500, "{name:?}: {row_count} events");
            let (outcomes, _) = execute_workload(&workload);
            let fill_count = outcomes.iter().map(count_fills).sum();
            for (count, expected) in
                [(fill_count, fill_percent), (row_count - outcomes.len(), resubmitted_percent)]
            {
                let percent = 100.0 * count as f64 / row_count as f64;
                // 0.03 is three standard deviations of the rarest count, 0.1% of 100,000 rows.
                assert!(
                    (percent - expected).abs() <= 0.2 * expected + 0.03,
                    "{name:?}: {percent}%"
                );
            }
            for reason in [RejectReason::UnknownTarget, RejectReason::WouldCross] {
                assert!(!outcomes.contains(&Outcome::Rejected(reason)), "{name:?}: {reason}");
            }
            let lacks_escrow =
                outcomes.contains(&Outcome::Rejected(RejectReason::InsufficientEscrow));
            assert_eq!(lacks_escrow, name == Retail);
        }
    }

    #[test]
    fn dormant_accounts_wake_in_surges() {
        let profile = Profile {
            rate: 5_000,
            seconds: 20,
            account_count: 20_000,
            resting_order_count: 40_000,
            ..ProfileName::Dormant.into()
        };
        let workload = generate_workload(&profile, 1);
        let funded = BTreeSet::from_iter(workload.deposits.iter().map(|deposit| deposit.account));
        assert_eq!(funded.len(), 20_000);
        let timed_rows = &workload.rows[workload.count_preload_rows()..];
        let periods =
            timed_rows.chunk_by(|left, right| left.time_us / 500_000 == right.time_us / 500_000);
        let mut counts = Vec::from_iter(periods.map(|rows| {
            let accounts = rows.iter().map(|row| row.account).filter(|account| account.0 > 600);
            BTreeSet::from_iter(accounts).len()
        }));
        counts.sort_unstable();
        assert!(counts[39] > 3 * counts[0] && counts[39] < 2_500, "{counts:?}");
    }

    #[test]
    fn bursts_profile_has_the_large_events() {
        let profile = Profile { has_extreme_bursts: true, ..ProfileName::Small.into() };
        let (outcomes, _) = execute_workload(&generate_workload(&profile, 1));
        assert!(outcomes.iter().any(|outcome| count_fills(outcome) == 20_000));
        assert!(outcomes.contains(&Outcome::CancelledAll { order_count: 100_000 }));
    }
}
