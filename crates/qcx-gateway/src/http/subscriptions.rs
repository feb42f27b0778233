//! The `params` of the WebSocket calls `subscribe` and `unsubscribe`.

use super::extractors::to_invalid_request;
use crate::error::ApiResult;
use crate::market_data::{BookChannel, Topic};
use crate::values::{FeedCursor, format_variant};
use qcx_client::ClientError;
use qcx_protocol::event::MAX_TEXT_BYTES;
use qcx_protocol::{Genesis, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

// Subscribers share a topic only if their values are equal, so the choice is small.
const LEVEL_COUNTS: Choice = Choice { name: "limit", values: &[5, 10, 20, 50, 100], default: 100 };
const DEPTH_INTERVALS: Choice =
    Choice { name: "interval_ms", values: &[20, 100, 250, 1000], default: 100 };
const CANDLE_INTERVALS: Choice = Choice {
    name: "interval_seconds",
    values: &[1, 10, 60, 300, 900, 1800, 3600, 14_400, 86_400],
    default: 60,
};

struct Choice {
    name: &'static str,
    values: &'static [u32],
    default: u32,
}

impl Choice {
    fn check_value(&self, value: Option<u32>) -> ApiResult<NonZeroU32> {
        let (Self { name, values, .. }, value) = (self, value.unwrap_or(self.default));
        (NonZeroU32::new(value).filter(|_| values.contains(&value)))
            .ok_or_else(|| to_invalid_request(format!("{name} {value} is not one of {values:?}")))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Channel {
    Trades,
    Bbo,
    Depth,
    Orders,
    PairStatus,
    Candles,
    Tickers,
    Markets,
    Account,
    Balances,
    Status,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SubscriptionParams {
    channel: Channel,
    pair: Option<String>,
    limit: Option<u32>,
    interval_ms: Option<u32>,
    interval_seconds: Option<u32>,
    #[serde(default)]
    after: BTreeMap<ShardId, FeedCursor>,
    #[serde(default)]
    skip_pruned: bool,
}

/// A connection has one subscription for each channel, pair and candle interval.
#[derive(PartialEq, Eq, Hash)]
pub struct SubscriptionKey(Channel, Option<String>, Option<NonZeroU32>);

pub enum Subscription {
    Book(BookChannel, String),
    Sampled(Topic),
    Account {
        /// The last update that the client has, by shard.
        after: BTreeMap<ShardId, FeedCursor>,
        /// Raises `after` past the pruned updates, instead of failing.
        skip_pruned: bool,
    },
    Balances,
    Status,
}

impl SubscriptionParams {
    fn check_field_names(&self) -> ApiResult<()> {
        let allowed_names: &[&str] = match self.channel {
            Channel::Depth => &["pair", "limit", "interval_ms"],
            Channel::Candles => &["pair", "interval_seconds"],
            Channel::Account => &["after", "skip_pruned"],
            Channel::Balances | Channel::Status => &[],
            _ => &["pair"],
        };
        let fields = [
            ("pair", self.pair.is_some()),
            ("limit", self.limit.is_some()),
            ("interval_ms", self.interval_ms.is_some()),
            ("interval_seconds", self.interval_seconds.is_some()),
            ("after", !self.after.is_empty()),
            ("skip_pruned", self.skip_pruned),
        ];
        match fields.iter().find(|(name, is_present)| *is_present && !allowed_names.contains(name))
        {
            Some((name, _)) => Err(to_invalid_request(format!(
                "the channel {} takes no `{name}`",
                format_variant(self.channel)
            ))),
            None => Ok(()),
        }
    }

    pub fn into_subscription(
        self,
        genesis: &Genesis,
    ) -> ApiResult<(SubscriptionKey, Subscription)> {
        self.check_field_names()?;
        let Self { channel, pair, limit, interval_ms, interval_seconds, after, skip_pruned } = self;
        if let Some(shard) = after.keys().find(|&&shard| genesis.get_group(shard).is_none()) {
            return Err(to_invalid_request(format!("after: shard {shard} does not exist")));
        }
        let pair = match pair {
            Some(name) if name.len() > MAX_TEXT_BYTES => {
                return Err(ClientError::UnknownPair(name).into());
            }
            pair => pair.map(|name| name.to_ascii_uppercase()),
        };
        let require_pair = || {
            let describe = || format!("the channel {} requires `pair`", format_variant(channel));
            pair.clone().ok_or_else(|| to_invalid_request(describe()))
        };
        let mut candle_interval = None;
        let subscription = match channel {
            Channel::Depth if limit.is_some() || interval_ms.is_some() => {
                Subscription::Sampled(Topic::Depth {
                    pair: require_pair()?,
                    level_count: LEVEL_COUNTS.check_value(limit)?.get() as usize,
                    interval: Duration::from_millis(
                        DEPTH_INTERVALS.check_value(interval_ms)?.get().into(),
                    ),
                })
            }
            Channel::Trades => Subscription::Book(BookChannel::Trades, require_pair()?),
            Channel::Bbo => Subscription::Book(BookChannel::Bbo, require_pair()?),
            Channel::Depth => Subscription::Book(BookChannel::Depth, require_pair()?),
            Channel::Orders => Subscription::Book(BookChannel::Orders, require_pair()?),
            Channel::PairStatus => Subscription::Book(BookChannel::PairStatus, require_pair()?),
            Channel::Candles => Subscription::Sampled(Topic::Candles {
                pair: require_pair()?,
                interval_seconds: *candle_interval
                    .insert(CANDLE_INTERVALS.check_value(interval_seconds)?),
            }),
            Channel::Tickers => Subscription::Sampled(Topic::Tickers { pair: pair.clone() }),
            Channel::Markets => Subscription::Sampled(Topic::Markets { pair: pair.clone() }),
            Channel::Account => Subscription::Account { after, skip_pruned },
            Channel::Balances => Subscription::Balances,
            Channel::Status => Subscription::Status,
        };
        Ok((SubscriptionKey(channel, pair, candle_interval), subscription))
    }
}
