//! What each sampled topic reads.

use super::book_channels::{BookChannel, SnapshotHeader, name_sides};
use super::sampling::{LatestSample, ListEncoder, Sample, Topic};
use super::{Freshness, Market, MarketData};
use crate::error::ApiResult;
use crate::values::iter_shards;
use qcx_client::Pair;
use qcx_protocol::ShardId;
use serde::Serialize;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

/// A list of tickers omits a shard whose answer follows the first shard's by more than this.
const MAX_TICKER_READ_LAG: Duration = Duration::from_secs(2);

const STATISTICS_INTERVAL: Duration = Duration::from_secs(1);
/// The health probes read the listings less often, and this interval adds little to their delay.
const LISTINGS_INTERVAL: Duration = Duration::from_millis(100);
const CANDLE_COUNT: usize = 100;

#[derive(Serialize)]
struct PairListHeader<'a> {
    pair: &'a Option<String>,
    unavailable_shards: BTreeSet<ShardId>,
}

fn create_depth_sampler(market: Arc<Market>, level_count: usize) -> impl FnMut() -> Option<Sample> {
    let mut sampled_version = None;
    move || {
        let book = market.lock_book();
        if sampled_version.replace(book.changed_sequence) == Some(book.changed_sequence) {
            return None;
        }
        let (sides, sequence, time) =
            (book.list_levels(level_count), book.sequence, book.changed_at);
        drop(book);
        let (channel, pair) = (BookChannel::Depth, &market.name);
        let header = SnapshotHeader {
            channel,
            pair,
            sequence,
            gap_after_sequence: None,
            complete_since: None,
            time,
        };
        Some(Sample { snapshot: header.encode_snapshot(name_sides(sides)), update: None })
    }
}

impl MarketData {
    /// Fails if the topic's pair is unknown or unavailable.
    pub async fn subscribe_topic(
        self: &Arc<Self>,
        topic: Topic,
        freshness: Freshness,
    ) -> ApiResult<watch::Receiver<LatestSample>> {
        let (sampler, data) = (&self.sampler, self.clone());
        Ok(match topic.clone() {
            Topic::Depth { pair, level_count, interval } => {
                let market = self.get_market(&pair, freshness).await?;
                sampler.subscribe(topic, interval, create_depth_sampler(market, level_count))
            }
            Topic::Candles { pair, interval_seconds } => {
                let history = self.get_market(&pair, freshness).await?.history.clone();
                history.wait_for_candles(&pair, interval_seconds, CANDLE_COUNT).await;
                let mut encoder = ListEncoder::new("candles");
                sampler.subscribe(topic, STATISTICS_INTERVAL, move || {
                    let list = history.list_candles(&pair, interval_seconds, CANDLE_COUNT);
                    let header = serde_json::json!({
                        "pair": pair, "interval_seconds": interval_seconds, "complete_since": list.complete_since,
                    });
                    encoder.encode_sample(header, list.candles)
                })
            }
            Topic::Tickers { pair } => {
                if let Some(name) = &pair {
                    self.get_market(name, freshness).await?;
                }
                self.load_tickers(pair.as_deref(), freshness).await;
                let mut encoder = ListEncoder::new("tickers");
                sampler.subscribe(topic, STATISTICS_INTERVAL, move || {
                    let (markets, unavailable_shards) = data.list_current_markets(pair.as_deref());
                    let header = PairListHeader { pair: &pair, unavailable_shards };
                    encoder.encode_sample(header, markets.iter().map(|market| market.get_ticker()))
                })
            }
            Topic::Markets { pair } => {
                let shards = match &pair {
                    Some(name) => vec![self.find_pair(name, freshness).await?.shard],
                    None => iter_shards(&self.reader.sdk).collect(),
                };
                self.health.list_unread_shards().await;
                let mut encoder = ListEncoder::new("markets");
                sampler.subscribe(topic, LISTINGS_INTERVAL, move || {
                    let (mut markets, mut unavailable_shards) = (Vec::new(), BTreeSet::new());
                    for &shard in &shards {
                        match &data.health.get_probe(shard).borrow().listings {
                            Some(listings) => markets.extend_from_slice(listings),
                            None => _ = unavailable_shards.insert(shard),
                        }
                    }
                    markets.retain(|market| matches_pair(pair.as_deref(), &market.pair));
                    encoder
                        .encode_sample(PairListHeader { pair: &pair, unavailable_shards }, markets)
                })
            }
        })
    }

    /// Follows the selected pairs, and waits for their books and statistics. Returns the shards of
    /// the pairs that are unavailable.
    pub async fn load_tickers(
        &self,
        filter: Option<&str>,
        freshness: Freshness,
    ) -> BTreeSet<ShardId> {
        self.health.list_unread_shards().await;
        let directory = self.reader.sdk.get_directory();
        let has_answer = &watch::Sender::new(false);
        let mut loads = Vec::new();
        for pair in directory.iter_pairs().filter(|pair| matches_pair(filter, &pair.name)) {
            loads.push(async move {
                self.load_ticker(pair, freshness, has_answer).await.err().map(|_| pair.shard)
            });
        }
        futures_util::future::join_all(loads).await.into_iter().flatten().collect()
    }

    /// `has_answer` says whether any shard has answered its read for this request.
    async fn load_ticker(
        &self,
        pair: &Pair,
        freshness: Freshness,
        has_answer: &watch::Sender<bool>,
    ) -> ApiResult<()> {
        self.follow_pair(pair);
        // An outage must not delay the other shards' tickers by a timeout.
        self.find_min_index(pair, Freshness::Cached).await?;
        let pair = &self.find_pair(&pair.name, freshness).await?;
        let wait_for_lag = async {
            _ = has_answer.subscribe().wait_for(|&value| value).await;
            tokio::time::sleep(MAX_TICKER_READ_LAG).await;
        };
        let min_index = tokio::select! {
            biased;
            result = self.find_min_index(pair, freshness) => result?,
            () = wait_for_lag => return Err(super::describe_outage(pair.shard)),
        };
        has_answer.send_if_modified(|value| !std::mem::replace(value, true));
        let market = self.follow_pair(pair);
        self.wait_for_update(&market, min_index).await?;
        market.history.wait_for_statistics().await;
        Ok(())
    }

    /// Returns the selected markets whose books the gateway has, and the shards of the others.
    /// The list of all pairs omits a new one until its book is loaded or the timeout has passed.
    pub fn list_current_markets(
        &self,
        filter: Option<&str>,
    ) -> (Vec<Arc<Market>>, BTreeSet<ShardId>) {
        let outages = self.health.unavailable_shards.borrow().clone();
        // A shard that has never answered may have pairs that the directory lacks.
        let unread_shards = self.health.iter_unread_shards(None).filter(|_| filter.is_none());
        let (mut markets, mut unavailable_shards) =
            (Vec::new(), BTreeSet::from_iter(unread_shards));
        let directory = self.reader.sdk.get_directory();
        let loaded_shards = self.loaded_shards.lock().clone();
        for pair in directory.iter_pairs().filter(|pair| matches_pair(filter, &pair.name)) {
            let market = self.follow_pair(pair);
            let is_available = !outages.contains(&pair.shard);
            let may_omit = filter.is_none()
                && loaded_shards.contains(&pair.shard)
                && market.created_at.elapsed() < self.reader.timeout;
            if is_available && market.is_loaded() {
                markets.push(market);
            } else if !is_available || !may_omit {
                unavailable_shards.insert(pair.shard);
            }
        }
        if filter.is_none() {
            let shards = iter_shards(&self.reader.sdk);
            self.loaded_shards
                .lock()
                .extend(shards.filter(|shard| !unavailable_shards.contains(shard)));
        }
        (markets, unavailable_shards)
    }
}

pub fn matches_pair(filter: Option<&str>, name: &str) -> bool {
    filter.is_none_or(|pair| pair.eq_ignore_ascii_case(name))
}
