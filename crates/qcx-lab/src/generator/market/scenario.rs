//! What distinguishes the kinds of market traffic: their order mix and their course over time.

use super::dormant::{Cohort, add_surges};
use crate::generator::Profile;
use crate::generator::schedule::{SLOTS_PER_SECOND, create_slot_rates};

/// A crash or a listing's surge recurs at this interval, so a short run resembles a long one.
const CYCLE_SECONDS: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    Requoting,
    Crash,
    Listing,
    Retail,
    Timers,
    Dormant,
}

#[derive(Clone, Copy)]
pub struct OrderMix {
    /// The market makers' fraction of the events. With `None`, all accounts are equally busy.
    pub maker_event_share: Option<f64>,
    /// The mean number of shards of an account that is not a market maker.
    pub shards_per_account: f64,
    pub taker_probability: f64,
    pub resubmission_probability: f64,
    /// The probability that an event is an order that exceeds its account's escrow.
    pub unfunded_probability: f64,
    /// The number of resting orders towards which the focus pair's own flow tends. The focus pair
    /// is the one that crashes hardest, is listed, or has the long queue.
    pub focus_order_fraction: f64,
}

/// The venue's traffic during 10 ms.
#[derive(Clone, Copy, Default)]
pub struct Slot {
    pub event_count: f64,
    /// The fraction of `event_count` that goes to the focus pair.
    pub focus_share: f64,
    /// Every pair's bids are swept, and market makers cancel their orders.
    pub has_price_shock: bool,
    /// Many accounts react at once, so nearly every event has its own signature.
    pub is_surge: bool,
    /// The fraction of `event_count` that dormant accounts send, and which of them do.
    pub dormant_share: f64,
    pub cohort: Cohort,
}

impl Scenario {
    pub fn get_order_mix(self) -> OrderMix {
        let (taker_probability, resubmission_probability, focus_order_fraction) = match self {
            Self::Requoting | Self::Dormant => (0.016, 0.0, 0.0),
            Self::Crash => (0.02, 0.015, 0.01),
            Self::Listing => (0.098, 0.01, 0.05),
            Self::Retail => (0.052, 0.09, 0.0),
            Self::Timers => (0.016, 0.001, 0.04),
        };
        let is_retail = self == Self::Retail;
        OrderMix {
            maker_event_share: match self {
                Self::Requoting | Self::Dormant => Some(0.67),
                Self::Crash | Self::Listing | Self::Timers => Some(0.3),
                Self::Retail => None,
            },
            shards_per_account: if is_retail { 3.22 } else { 2.0 },
            taker_probability,
            resubmission_probability,
            unfunded_probability: if is_retail { 0.117 } else { 0.0 },
            focus_order_fraction,
        }
    }

    /// The event counts sum to `profile.rate × profile.seconds`.
    pub fn create_slots(self, profile: &Profile, seed: u64) -> Vec<Slot> {
        let mean_count = profile.rate as f64 / SLOTS_PER_SECOND as f64;
        let cycle_length = profile.seconds.min(CYCLE_SECONDS) as usize * SLOTS_PER_SECOND;
        let tenth = cycle_length / 10;
        // A listing's surge fills the second second of every run of at least 3 s.
        let surge_start = SLOTS_PER_SECOND.min(cycle_length / 3);
        let mut slots = Vec::new();
        // The slots whose rate the scenario does not prescribe absorb the difference from the mean.
        let (mut free_slots, mut free_count, mut fixed_count) = (Vec::new(), 0.0, 0.0);
        for (index, random_count) in create_slot_rates(profile, seed).into_iter().enumerate() {
            let offset = index % cycle_length;
            let has_price_shock = self == Self::Crash && [3 * tenth, 4 * tenth].contains(&offset);
            let (multiplier, focus_share) = match (self, offset / tenth) {
                (Self::Crash, 3 | 4) => (Some(if has_price_shock { 7.0 } else { 2.0 }), 0.28),
                (Self::Listing, _) if index < surge_start => (Some(0.4), 0.0),
                (Self::Listing, _) if offset / surge_start == 1 => {
                    (Some(if offset == surge_start { 4.0 } else { 1.35 }), 0.84)
                }
                (Self::Listing, _) => (None, 0.7),
                (Self::Timers, _) if index % SLOTS_PER_SECOND == 50 => (Some(8.0), 0.1),
                (Self::Timers, _) => ((index % 10 == 0).then_some(4.0), 0.1),
                _ => (None, 0.0),
            };
            let event_count = multiplier.map_or(random_count, |factor| factor * mean_count);
            if multiplier.is_some() {
                fixed_count += event_count;
            } else {
                free_count += event_count;
                free_slots.push(index);
            }
            let is_surge = multiplier.is_some_and(|factor| factor > 1.0);
            slots.push(Slot {
                event_count,
                focus_share,
                has_price_shock,
                is_surge,
                ..Slot::default()
            });
        }
        let scale = (mean_count * slots.len() as f64 - fixed_count) / free_count;
        free_slots.into_iter().for_each(|index| slots[index].event_count *= scale);
        if self == Self::Dormant {
            add_surges(&mut slots, seed);
        }
        slots
    }
}
