//! The venue-wide event rate over time, in slots of 10 ms.

use super::Profile;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const SLOTS_PER_SECOND: usize = 100;
pub const SLOT_MICROSECONDS: i64 = 1_000_000 / SLOTS_PER_SECOND as i64;
const BURST_PROBABILITY: f64 = 0.02;
/// After twice its capacity, a venue drains the clients' queues in two thirds of this period.
const RECOVERY_DURATION_FACTOR: usize = 2;
const RECOVERY_RATE_FACTOR: f64 = 0.125;

/// Returns the number of events in each slot.
pub fn create_slot_rates(profile: &Profile, seed: u64) -> Vec<f64> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let slot_count = profile.seconds as usize * SLOTS_PER_SECOND;
    let mut multipliers: Vec<f64> = (0..slot_count)
        .map(|_| match random.random_bool(BURST_PROBABILITY) {
            true => random.random_range(2.0..4.0),
            false => random.random_range(0.7..1.2),
        })
        .collect();
    let mean = multipliers.iter().sum::<f64>() / slot_count as f64;
    multipliers.iter_mut().for_each(|multiplier| *multiplier /= mean);
    if profile.has_extreme_bursts {
        let doubled_slots = multipliers.iter_mut().skip(slot_count * 2 / 3).take(SLOTS_PER_SECOND);
        doubled_slots.for_each(|multiplier| *multiplier = 2.0);
        let spikes =
            multipliers.iter_mut().skip(SLOTS_PER_SECOND / 2).step_by(5 * SLOTS_PER_SECOND);
        spikes.for_each(|multiplier| *multiplier = 8.0);
    }
    if profile.has_recovery_period {
        let recovery = multipliers.repeat(RECOVERY_DURATION_FACTOR);
        multipliers.extend(recovery.iter().map(|multiplier| multiplier * RECOVERY_RATE_FACTOR));
    }
    let mean_rate = profile.rate as f64 / SLOTS_PER_SECOND as f64;
    multipliers.into_iter().map(|multiplier| multiplier * mean_rate).collect()
}
