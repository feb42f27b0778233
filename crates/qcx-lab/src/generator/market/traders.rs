//! The accounts of one shard: how busy each is, how many orders it keeps, and its order IDs.

use super::scenario::OrderMix;
use crate::generator::{MARKET_MAKER_COUNT, Profile, QUOTE_FRACTION, compute_zipf_weights};
use qcx_protocol::*;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// The market makers' fraction of the deep orders, which their mass cancels remove.
const MAKER_DEPTH_SHARE: f64 = 0.3;
/// The Unix time of the start of the timed phase, for the accounts whose IDs are timestamps.
const START_TIME_NS: i64 = 1_800_000_000_000_000_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PoolKind {
    /// Short-lived orders near the best price.
    Quotes,
    Deep,
    /// The orders of the focus pair's own flow.
    Focus,
}

impl PoolKind {
    pub const ALL: [Self; 3] = [Self::Quotes, Self::Deep, Self::Focus];

    pub fn get_pool_index(self, trader_index: usize) -> usize {
        trader_index * Self::ALL.len() + self as usize
    }
}

pub struct Trader {
    pub account: AccountId,
    /// Relative event rates. `weight` is 0 if the account trades only the focus pair in this shard.
    pub weight: f64,
    pub focus_weight: f64,
    /// Indexed by `PoolKind`.
    pub target_order_counts: [usize; 3],
    /// The only pair that a dormant account trades.
    pub home_pair_index: Option<usize>,
    latest_number: u64,
}

impl Trader {
    pub fn new_dormant(account: AccountId, pair_index: usize, order_count: usize) -> Self {
        Self {
            account,
            weight: 0.0,
            focus_weight: 0.0,
            target_order_counts: [0, order_count, 0],
            home_pair_index: Some(pair_index),
            latest_number: 0,
        }
    }

    /// A third of the accounts each use a counter, a timestamp and sparse values.
    pub fn allocate_number(&mut self, time_us: i64, random: &mut ChaCha8Rng) -> OrderNumber {
        self.latest_number = match self.account.0 % 3 {
            0 => self.latest_number + 1,
            1 => (self.latest_number + 1).max((START_TIME_NS + time_us * 1000) as u64),
            _ => self.latest_number + random.random_range(1..1 << 32),
        };
        OrderNumber(self.latest_number)
    }
}

/// Returns `count` weights that sum to 1. The market makers have `maker_share` of it. The others
/// follow a Zipf distribution for half of the remainder and share the other half equally.
fn compute_weights(count: usize, maker_share: Option<f64>) -> Vec<f64> {
    let maker_count = MARKET_MAKER_COUNT as usize;
    let Some(maker_share) = maker_share.filter(|_| count > maker_count) else {
        return vec![1.0 / count as f64; count];
    };
    let (other_count, half) = (count - maker_count, (1.0 - maker_share) / 2.0);
    let others = compute_zipf_weights(other_count, half);
    compute_zipf_weights(maker_count, maker_share)
        .chain(others.map(|weight| weight + half / other_count as f64))
        .collect()
}

/// Lists the market makers first. With `has_all_accounts`, every account trades the focus pair.
pub fn create_traders(
    profile: &Profile,
    mix: &OrderMix,
    shard: ShardId,
    order_count: f64,
    has_all_accounts: bool,
) -> Vec<Trader> {
    let shard_count = u64::from(profile.shard_count);
    let (mut accounts, other_accounts): (Vec<_>, Vec<_>) =
        (1..=profile.account_count).partition(|&account| {
            let rounding = (account % 101) as f64 / 101.0;
            let rank = (account + u64::from(shard.0)) % shard_count;
            account <= MARKET_MAKER_COUNT || rank < (mix.shards_per_account + rounding) as u64
        });
    let weights = compute_weights(accounts.len(), mix.maker_event_share);
    let depth_weights =
        compute_weights(accounts.len(), mix.maker_event_share.and(Some(MAKER_DEPTH_SHARE)));
    if has_all_accounts {
        accounts.extend(other_accounts);
    }
    let focus_weights = compute_weights(accounts.len(), mix.maker_event_share);
    let mut remainders = [0.5; 3];
    let create_trader = |(index, account): (usize, u64)| {
        let [weight, depth_weight, focus_weight] = [&weights, &depth_weights, &focus_weights]
            .map(|weights| weights.get(index).copied().unwrap_or(0.0));
        let counts = [
            order_count * QUOTE_FRACTION * weight,
            order_count * (1.0 - QUOTE_FRACTION) * depth_weight,
            profile.resting_order_count as f64 * mix.focus_order_fraction * focus_weight,
        ];
        let target_order_counts = std::array::from_fn(|kind| {
            let count: f64 = counts[kind] + remainders[kind];
            remainders[kind] = count.fract();
            count as usize
        });
        let account = AccountId(account);
        Trader {
            account,
            weight,
            focus_weight,
            target_order_counts,
            home_pair_index: None,
            latest_number: 0,
        }
    };
    accounts.into_iter().enumerate().map(create_trader).collect()
}
