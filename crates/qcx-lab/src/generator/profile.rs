//! The parameters of the named workloads.

use super::market::Scenario;
use qcx_protocol::request::MAX_EVENTS_PER_REQUEST;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ProfileName {
    /// 250,000 events/s, 400 pairs, 64 shards, 30,000 accounts, 2,000,000 resting orders
    Peak,
    /// The peak's size, with market-wide price shocks, sweeps and mass cancels
    Crash,
    /// The peak's size, with a new pair that draws all accounts and 70% of the events
    Listing,
    /// The peak's size, with equally busy accounts, unfunded orders and 9% resubmissions
    Retail,
    /// The peak's size, with bots on shared 100 ms and 1 s timers and one long queue
    Timers,
    /// The peak's size, with 1,000,000 accounts that are mostly dormant and wake in surges
    Dormant,
    /// The peak, with one signature per event
    SingleSignature,
    /// 500,000 events/s on one shard
    HotShard,
    /// The peak, with 8× and 2× bursts, a 20,000-fill sweep and a 100,000-order cancel_all
    Bursts,
    /// The peak's size, with stop orders and one trade that triggers a cascade of 100,000
    Stops,
    /// 1,000,000 events/s at about 4 events per signature
    Capacity,
    /// Twice the rate of `capacity` for 10 s, then an eighth of that rate for twice as long
    Overload,
    /// 40,000 events/s on one shard of 2,000,000 resting orders
    CatchUp,
    /// The peak until history has 20,000,000 events, then 20,000 resubmissions at once
    OldIds,
    /// 2,000 events/s on 4 shards for 3 s, for tests
    Small,
}

#[derive(Clone, Debug)]
pub struct Profile {
    /// Mean events per second, before `has_extreme_bursts` adds to it.
    pub rate: u64,
    pub seconds: u32,
    pub shard_count: u16,
    pub pair_count: u32,
    pub account_count: u64,
    pub resting_order_count: u64,
    /// The probability that an account schedules 2 to 8 events at one instant instead of 1.
    pub batch_probability: f64,
    pub max_events_per_request: usize,
    /// `None` selects the traffic around a fixed price.
    pub scenario: Option<Scenario>,
    pub has_extreme_bursts: bool,
    pub has_stops: bool,
    /// Whether a period of light load follows `seconds`.
    pub has_recovery_period: bool,
    /// This many random events are resubmitted together, one second before the end.
    pub old_id_count: usize,
    /// See `LoadOptions::new_accounts_per_second`.
    pub new_accounts_per_second: u32,
}

impl From<ProfileName> for Profile {
    fn from(name: ProfileName) -> Self {
        let peak = Self {
            rate: 250_000,
            seconds: 60,
            shard_count: 64,
            pair_count: 400,
            account_count: 30_000,
            resting_order_count: 2_000_000,
            batch_probability: 0.15,
            max_events_per_request: MAX_EVENTS_PER_REQUEST,
            scenario: None,
            has_extreme_bursts: false,
            has_stops: false,
            has_recovery_period: false,
            old_id_count: 0,
            new_accounts_per_second: 0,
        };
        let capacity =
            Self { rate: 1_000_000, batch_probability: 0.72, max_events_per_request: 7, ..peak };
        let create_market = |scenario, batch_probability| Self {
            scenario: Some(scenario),
            batch_probability,
            ..peak
        };
        match name {
            ProfileName::Peak => create_market(Scenario::Requoting, 0.75),
            ProfileName::Crash => create_market(Scenario::Crash, 0.9),
            ProfileName::Listing => create_market(Scenario::Listing, 0.15),
            ProfileName::Retail => create_market(Scenario::Retail, 0.0),
            ProfileName::Timers => create_market(Scenario::Timers, 1.0),
            ProfileName::Dormant => Self {
                account_count: 1_000_000,
                new_accounts_per_second: 200,
                ..create_market(Scenario::Dormant, 0.75)
            },
            ProfileName::SingleSignature => Self { max_events_per_request: 1, ..peak },
            ProfileName::HotShard => Self {
                rate: 500_000,
                shard_count: 1,
                pair_count: 6,
                resting_order_count: 300_000,
                max_events_per_request: MAX_EVENTS_PER_REQUEST,
                ..capacity
            },
            ProfileName::Bursts => Self { has_extreme_bursts: true, ..peak },
            ProfileName::Stops => Self { has_stops: true, ..peak },
            ProfileName::Capacity => capacity,
            ProfileName::Overload => {
                Self { rate: 2_000_000, seconds: 10, has_recovery_period: true, ..capacity }
            }
            ProfileName::CatchUp => Self { rate: 40_000, shard_count: 1, pair_count: 6, ..peak },
            ProfileName::OldIds => {
                Self { seconds: 73, old_id_count: 20_000, ..ProfileName::Peak.into() }
            }
            ProfileName::Small => Self {
                rate: 2_000,
                seconds: 3,
                shard_count: 4,
                pair_count: 8,
                account_count: 100,
                resting_order_count: 5_000,
                ..peak
            },
        }
    }
}
