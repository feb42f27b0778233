//! Derives a shard's trades and candles from its certified market feed: live updates extend the
//! range forwards, and the backfill extends it backwards from the nodes' history.

use super::trades::{CandleList, MAX_TRADE_COUNT, Trade, TradeHistory};
use crate::error::{ApiResult, ErrorCode};
use parking_lot::Mutex;
use qcx_client::{Client, ClientConfig, ClientError, Pair};
use qcx_protocol::ShardId;
use std::num::NonZeroU16;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Notify, OnceCell, Semaphore, watch};
use tokio::time::{sleep, timeout};

pub const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The number of updates per shard that the backfill reads.
const MAX_BACKFILL_UPDATES: u64 = 100_000;
const UPDATES_PER_RANGE: u64 = 2048;
const MAX_CONCURRENT_RANGES: usize = 2;

/// Reads market feeds for all shards' histories.
pub struct FeedReader {
    pub sdk: Client,
    pub timeout: Duration,
    sdk_config: ClientConfig,
    /// On `sdk`, a backfill would rewind the live feed and delay the verification of receipts.
    backfill_sdk: OnceCell<Client>,
    range_permits: Semaphore,
}

impl FeedReader {
    pub fn new(sdk: Client, sdk_config: ClientConfig, timeout: Duration) -> Self {
        let sdk_config = ClientConfig { connects_on_demand: true, ..sdk_config };
        let range_permits = Semaphore::new(MAX_CONCURRENT_RANGES);
        Self { sdk, timeout, sdk_config, backfill_sdk: OnceCell::new(), range_permits }
    }

    async fn read_range(&self, shard: ShardId, indexes: Range<u64>) -> ApiResult<TradeHistory> {
        let _permit = self.range_permits.acquire().await;
        let topology = self.sdk.get_topology().await?;
        let create_sdk =
            async || Client::new(self.sdk.genesis(), &topology, self.sdk_config.clone());
        let sdk = self.backfill_sdk.get_or_try_init(create_sdk).await?;
        sdk.set_topology(topology).await?;
        let started_at = Instant::now();
        let mut feed = sdk.subscribe_market(shard, indexes.start);
        let mut history = None;
        while feed.next_index() < indexes.end {
            let update = timeout(self.timeout, feed.next_update()).await.map_err(|_| {
                let message = format!("no node delivered market update {}", feed.next_index());
                ErrorCode::Unavailable.with_message(message)
            })??;
            let create_history = || TradeHistory::new(indexes.start, feed.time());
            history.get_or_insert_with(create_history).append_update(&update, feed.time());
        }
        drop(feed);
        if indexes.start > 1 {
            // A duty cycle of 50% leaves the nodes' history threads time for other lookups.
            sleep(started_at.elapsed()).await;
        }
        Ok(history.expect("indexes is not empty"))
    }
}

pub struct ShardHistory {
    reader: Arc<FeedReader>,
    trades: Mutex<TradeHistory>,
    /// The last update that `trades` covers.
    feed_index: watch::Sender<Option<u64>>,
    backfill_request: Notify,
    /// Sent after each range of the backfill.
    is_backfilled: watch::Sender<bool>,
}

impl ShardHistory {
    /// Follows the shard of `pair` on the current runtime.
    pub fn start(reader: Arc<FeedReader>, pair: Pair) -> Arc<Self> {
        let (trades, feed_index, backfill_request, is_backfilled) = Default::default();
        let history =
            Arc::new(Self { reader, trades, feed_index, backfill_request, is_backfilled });
        tokio::spawn(history.clone().follow_feed(pair));
        history
    }

    /// Returns only if the SDK has stopped.
    async fn follow_feed(self: Arc<Self>, pair: Pair) -> Result<(), ClientError> {
        let depth = loop {
            match self.reader.sdk.get_depth(&pair, 0).await {
                Ok(depth) => break depth,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        };
        let first_index = depth.value.feed_index + 1;
        *self.trades.lock() = TradeHistory::new(first_index, depth.time);
        tokio::spawn(self.clone().run_backfill(pair.shard, first_index));
        let mut feed = self.reader.sdk.subscribe_market(pair.shard, first_index);
        loop {
            self.feed_index.send_replace(Some(feed.next_index() - 1));
            tokio::task::coop::consume_budget().await;
            let update = feed.next_update().await?;
            self.trades.lock().append_update(&update, feed.time());
        }
    }

    async fn run_backfill(self: Arc<Self>, shard: ShardId, mut end_index: u64) {
        self.backfill_request.notified().await;
        let min_index = end_index.saturating_sub(MAX_BACKFILL_UPDATES).max(1);
        while end_index > min_index {
            let start_index = end_index.saturating_sub(UPDATES_PER_RANGE).max(min_index);
            match self.reader.read_range(shard, start_index..end_index).await {
                Ok(older) => {
                    self.trades.lock().prepend_range(older);
                    end_index = start_index;
                    self.is_backfilled.send_replace(false);
                }
                Err(error) => {
                    tracing::warn!(%shard, error = error.message, "cannot read earlier trades");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
        self.is_backfilled.send_replace(true);
    }

    pub async fn wait_for_update(&self, feed_index: u64) {
        // The sender is in `self`, so the channel cannot close.
        let _ = self.feed_index.subscribe().wait_for(|&index| index >= Some(feed_index)).await;
    }

    /// Returns when `is_sufficient` holds, the backfill has ended, or the timeout has passed.
    async fn wait_for_backfill(&self, is_sufficient: impl Fn(&TradeHistory) -> bool) {
        self.backfill_request.notify_one();
        let mut receiver = self.is_backfilled.subscribe();
        let is_ready = |&is_backfilled: &bool| is_backfilled || is_sufficient(&self.trades.lock());
        let _ = timeout(self.reader.timeout, receiver.wait_for(is_ready)).await;
    }

    pub async fn wait_for_trades(&self, pair: &Pair, trade_count: usize) {
        let count = trade_count.min(MAX_TRADE_COUNT);
        self.wait_for_backfill(|trades| trades.list_trades(pair, u64::MAX, count).len() == count)
            .await;
    }

    /// Returns the latest known trades up to the update `last_index`, newest first.
    pub async fn list_trades(&self, pair: &Pair, last_index: u64, max_count: usize) -> Vec<Trade> {
        self.wait_for_update(last_index).await;
        self.trades.lock().list_trades(pair, last_index, max_count)
    }

    pub async fn list_candles(
        &self,
        pair: &Pair,
        interval_s: NonZeroU16,
        max_count: usize,
    ) -> CandleList {
        let list_candles = |trades: &TradeHistory| trades.list_candles(pair, interval_s, max_count);
        self.wait_for_backfill(|trades| list_candles(trades).candles.len() == max_count).await;
        list_candles(&self.trades.lock())
    }
}
