//! Follows the certified market feed of each pair that clients use.

mod book;
mod book_channels;
mod candles;
mod feed_reader;
mod history;
mod history_files;
mod market;
mod message_log;
mod sampling;
mod status;
mod topics;
mod trades;

pub use book::Book;
pub use book_channels::{BookChannel, SnapshotHeader, name_best_levels, name_sides};
pub use candles::SECONDS_PER_DAY;
pub use feed_reader::FeedReader;
pub use market::Market;
pub use message_log::{LogCursor, MessageLog};
pub use sampling::Topic;
pub use topics::matches_pair;
pub use trades::TradeList;

use crate::clients::Reader;
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::health::HealthMonitor;
use crate::tasks::spawn_supervised_task;
use history::ShardHistory;
use parking_lot::Mutex;
use qcx_client::Pair;
use qcx_protocol::ShardId;
use sampling::Sampler;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;

/// Pairs that are followed from the start, so that their candles do not depend on the backfill.
const PRELOADED_PAIR_COUNT: usize = 16;
const LISTING_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum Freshness {
    /// No older than the request, which costs a read at the venue.
    Current,
    /// What the gateway has received, unless the shard is unavailable.
    Cached,
}

impl From<&Reader> for Freshness {
    fn from(reader: &Reader) -> Self {
        if reader.is_anonymous { Self::Cached } else { Self::Current }
    }
}

fn describe_outage(shard: ShardId) -> ApiError {
    ErrorCode::Unavailable.with_message(format!("shard {shard} does not answer"))
}

pub struct MarketData {
    pub reader: Arc<FeedReader>,
    health: Arc<HealthMonitor>,
    runtime: Handle,
    sampler: Sampler,
    histories: Mutex<HashMap<ShardId, Arc<ShardHistory>>>,
    markets: Mutex<HashMap<String, Arc<Market>>>,
    /// The shards whose pairs have all been loaded at some time. An unloaded pair of these is new.
    loaded_shards: Mutex<BTreeSet<ShardId>>,
}

impl MarketData {
    /// Follows the feeds on `runtime`, and encodes samples on `sampling_runtime`.
    pub fn start(
        reader: FeedReader,
        health: Arc<HealthMonitor>,
        runtime: Handle,
        sampling_runtime: Handle,
    ) -> Arc<Self> {
        let sampler = Sampler::new(sampling_runtime);
        let (directory, reader) = (reader.sdk.get_directory(), Arc::new(reader));
        let (histories, markets, loaded_shards) = Default::default();
        let market_data =
            Self { reader, health, runtime, sampler, histories, markets, loaded_shards };
        for (index, pair) in directory.iter_pairs().enumerate() {
            if index < PRELOADED_PAIR_COUNT {
                market_data.follow_pair(pair);
            } else if market_data.reader.files.get_path(pair.shard).exists() {
                market_data.follow_history(pair);
            }
        }
        Arc::new(market_data)
    }

    fn follow_history(&self, pair: &Pair) -> Arc<ShardHistory> {
        let start_history =
            || ShardHistory::start(&self.runtime, self.reader.clone(), pair.clone());
        self.histories.lock().entry(pair.shard).or_insert_with(start_history).clone()
    }

    fn follow_pair(&self, pair: &Pair) -> Arc<Market> {
        let create_market = || {
            let market = Arc::new(Market::new(pair.name.clone(), self.follow_history(pair)));
            let (follower, reader) = (market.clone(), self.reader.clone());
            spawn_supervised_task(&self.runtime, format!("book of {}", pair.name), move || {
                follower.clone().follow_book(reader.clone())
            });
            market
        };
        self.markets.lock().entry(pair.name.clone()).or_insert_with(create_market).clone()
    }

    /// Returns the feed index that an answer must include.
    async fn find_min_index(&self, pair: &Pair, freshness: Freshness) -> ApiResult<u64> {
        if let Freshness::Cached = freshness {
            if self.health.unavailable_shards.borrow().contains(&pair.shard) {
                return Err(describe_outage(pair.shard));
            }
            return Ok(0);
        }
        self.reader.read_latest_index(pair).await
    }

    /// Fails with `UnknownPair` only if every shard has answered. It relies on the health probes,
    /// because a read of all shards for each request would delay the other clients.
    pub async fn find_pair(&self, name: &str, freshness: Freshness) -> ApiResult<Pair> {
        let find_listing = || self.reader.sdk.get_directory().find_pair(name).cloned();
        match (find_listing(), freshness) {
            (Ok(pair), _) => Ok(pair),
            (_, Freshness::Current) => {
                let received_at = self.health.request_current_listings();
                loop {
                    tokio::time::sleep(LISTING_POLL_INTERVAL).await;
                    let unread_shard = self.health.iter_unread_shards(Some(received_at)).next();
                    match (find_listing(), unread_shard) {
                        (Err(_), Some(_)) if received_at.elapsed() < self.reader.timeout => {}
                        (Err(_), Some(shard)) => return Err(describe_outage(shard)),
                        (result, _) => return Ok(result?),
                    }
                }
            }
            (_, Freshness::Cached) => {
                let unread_shard = self.health.list_unread_shards().await.pop();
                find_listing().map_err(|error| unread_shard.map_or(error.into(), describe_outage))
            }
        }
    }

    pub async fn get_market(&self, name: &str, freshness: Freshness) -> ApiResult<Arc<Market>> {
        let pair = &self.find_pair(name, freshness).await?;
        let market = self.follow_pair(pair);
        let min_index = self.find_min_index(pair, freshness).await?;
        self.wait_for_update(&market, min_index).await.map(|()| market)
    }

    /// Like `Market::wait_for_update`, with the request timeout.
    pub async fn wait_for_update(&self, market: &Market, feed_index: u64) -> ApiResult<()> {
        let catch_up = market.wait_for_update(feed_index);
        tokio::time::timeout(self.reader.timeout, catch_up).await.map_err(|_| {
            let message = format!("the gateway is still reading the book of {}", market.name);
            ErrorCode::Unavailable.with_message(message)
        })
    }
}
