//! Accounts that each trade one pair, rarely, and mostly when news wakes many of them at once.

use super::scenario::Slot;
use super::traders::Trader;
use crate::generator::schedule::SLOTS_PER_SECOND;
use crate::generator::{MARKET_MAKER_COUNT, Profile, compute_zipf_weights};
use qcx_protocol::{AccountId, PairId};
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

const ACCOUNT_FRACTION: f64 = 0.97;
const RESTING_ORDER_FRACTION: f64 = 0.25;
/// The rate of their events between surges, relative to that of the active accounts.
const BACKGROUND_RATE: f64 = 0.1;
/// What a surge adds to that at its peak.
const SURGE_RATES: Range<f64> = 0.6..1.4;
const SURGE_INTERVAL_SECONDS: Range<f64> = 2.5..5.5;
const SURGE_RISE_SECONDS: f64 = 0.05;
const SURGE_DECAY_SECONDS: f64 = 0.8;
/// The fraction of the dormant accounts that one surge can wake.
const COHORT_SIZES: Range<f64> = 0.1..0.4;
/// Separates the random numbers of this module from those of the shards.
const RANDOM_STREAM: u64 = 1 << 32;

/// The dormant accounts that one surge can wake, in fractions of each shard's list of them.
#[derive(Clone, Copy, Default)]
pub struct Cohort {
    start: f64,
    size: f64,
    /// The probability that an event belongs to the surge, and not to the background.
    surge_probability: f64,
}

impl Cohort {
    /// Returns an index below `account_count`. The cohort's first members react most often.
    pub fn sample_member(self, account_count: usize, random: &mut ChaCha8Rng) -> usize {
        let mut position: f64 = random.random();
        if random.random_bool(self.surge_probability) {
            position = self.start + self.size * position.powi(2);
        }
        (position * account_count as f64) as usize % account_count
    }
}

/// Gives a part of the events of `slots` to dormant accounts. The sum of the events is unchanged.
pub fn add_surges(slots: &mut [Slot], seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(RANDOM_STREAM);
    let sum_events = |slots: &[Slot]| slots.iter().map(|slot| slot.event_count).sum::<f64>();
    let total_count = sum_events(slots);
    let active_count = total_count / slots.len() as f64;
    let (mut cohort, mut peak_rate, mut started_at, mut next_start) =
        (Cohort::default(), 0.0, 0.0, 1.0);
    for (index, slot) in slots.iter_mut().enumerate() {
        let time = index as f64 / SLOTS_PER_SECOND as f64;
        if time >= next_start {
            (cohort.start, cohort.size) = (random.random(), random.random_range(COHORT_SIZES));
            (peak_rate, started_at) = (random.random_range(SURGE_RATES), time);
            next_start = time + random.random_range(SURGE_INTERVAL_SECONDS);
        }
        let age = time - started_at;
        let envelope = ((SURGE_RISE_SECONDS - age) / SURGE_DECAY_SECONDS).exp();
        let surge_rate = peak_rate * envelope.min(age / SURGE_RISE_SECONDS);
        let dormant_rate = BACKGROUND_RATE + surge_rate;
        slot.event_count += dormant_rate * active_count;
        slot.dormant_share = dormant_rate * active_count / slot.event_count;
        slot.cohort = Cohort { surge_probability: surge_rate / dormant_rate, ..cohort };
    }
    let scale = total_count / sum_events(slots);
    slots.iter_mut().for_each(|slot| slot.event_count *= scale);
}

/// Each account with its pair and its number of resting orders. A busier pair has more accounts.
#[derive(Default)]
pub struct DormantAccounts(Vec<(AccountId, PairId, usize)>);

impl DormantAccounts {
    /// Also returns the profile of the remaining accounts and resting orders.
    pub fn split_profile(profile: &Profile, seed: u64) -> (Self, Profile) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(RANDOM_STREAM + 1);
        let account_count = ((profile.account_count as f64 * ACCOUNT_FRACTION) as u64)
            .min(profile.account_count.saturating_sub(MARKET_MAKER_COUNT));
        let active_count = profile.account_count - account_count;
        let pairs = WeightedIndex::new(compute_zipf_weights(profile.pair_count as usize, 1.0))
            .expect("a profile has a pair");
        let mut accounts = Vec::from_iter(
            (active_count + 1..=profile.account_count)
                .map(|account| (AccountId(account), PairId(random.sample(&pairs) as u32), 0)),
        );
        let order_count = match account_count {
            0 => 0,
            _ => (profile.resting_order_count as f64 * RESTING_ORDER_FRACTION) as u64,
        };
        // Three quarters of the accounts have no order.
        for _ in 0..order_count {
            accounts[4 * random.random_range(0..account_count.div_ceil(4)) as usize].2 += 1;
        }
        let resting_order_count = profile.resting_order_count - order_count;
        let remainder = Profile { account_count: active_count, resting_order_count, ..*profile };
        (Self(accounts), remainder)
    }

    pub fn create_traders(&self, pairs: &[PairId]) -> Vec<Trader> {
        let traders = self.0.iter().filter_map(|&(account, pair, order_count)| {
            Some(Trader::new_dormant(account, pairs.binary_search(&pair).ok()?, order_count))
        });
        traders.collect()
    }
}
