//! Derives a shard's trades and candles from its certified market feed: live updates extend the
//! range forwards, and the backfill extends it backwards from the nodes' history.

use super::candles::{CandleList, SECONDS_PER_DAY, Statistics};
use super::feed_reader::FeedReader;
use super::trades::{MAX_TRADE_COUNT, PairView, Trade, TradeHistory};
use crate::error::ErrorCode;
use crate::values::Time;
use parking_lot::Mutex;
use qcx_client::{ClientError, Pair};
use qcx_protocol::{ShardId, compute_recovery_epoch};
use std::io::ErrorKind;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::sync::{Notify, watch};
use tokio::task::{JoinError, spawn_blocking};
use tokio::time::{sleep, timeout};

pub const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// The number of updates per shard that the backfill reads, unless a file's range ends earlier.
const MAX_BACKFILL_UPDATES: u64 = 100_000;
const UPDATES_PER_RANGE: u64 = 2048;

fn compute_statistics_start_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().saturating_sub(SECONDS_PER_DAY)
}

pub struct ShardHistory {
    shard: ShardId,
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
        let history = Arc::new(Self {
            shard: pair.shard,
            reader,
            trades,
            feed_index,
            backfill_request,
            is_backfilled,
        });
        tokio::spawn(history.clone().follow_feed(pair));
        history
    }

    /// Returns only if the SDK has stopped.
    async fn follow_feed(self: Arc<Self>, pair: Pair) -> Result<(), ClientError> {
        let depth = loop {
            match self.reader.live_sdk.get_depth(&pair, 0).await {
                Ok(depth) => break depth,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        };
        let first_index = depth.value.feed_index + 1;
        *self.trades.lock() = TradeHistory::new(first_index, depth.time);
        let recovery_epoch = compute_recovery_epoch(depth.sequence);
        tokio::spawn(self.clone().maintain_history(first_index, recovery_epoch));
        let cursor = qcx_client::FeedCursor::new_unchecked(first_index);
        let mut feed = self.reader.live_sdk.subscribe_market(pair.shard, cursor);
        loop {
            self.feed_index.send_replace(Some(feed.next_index() - 1));
            tokio::task::coop::consume_budget().await;
            let update = feed.next_update().await?;
            self.trades.lock().append_update(&update, feed.time(), feed.header_time());
        }
    }

    async fn maintain_history(
        self: Arc<Self>,
        first_live_index: u64,
        recovery_epoch: u64,
    ) -> Result<(), JoinError> {
        let (reader, shard) = (self.reader.clone(), self.shard);
        match spawn_blocking(move || reader.files.load_history(shard, recovery_epoch)).await? {
            Ok(stored) if stored.indexes.end <= first_live_index => {
                self.read_earlier_updates(stored.indexes.end).await;
                let mut trades = self.trades.lock();
                // Pruned updates can leave a gap.
                if trades.indexes.start == stored.indexes.end {
                    trades.prepend_range(stored);
                }
                self.is_backfilled.send_replace(false);
            }
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!(%shard, %error, "ignoring the stored trades and candles");
            }
            _ => {}
        }
        let backfill = async {
            self.backfill_request.notified().await;
            self.read_earlier_updates(first_live_index.saturating_sub(MAX_BACKFILL_UPDATES).max(1))
                .await;
            self.is_backfilled.send_replace(true);
        };
        tokio::join!(self.save_changes(recovery_epoch), backfill).0
    }

    async fn save_changes(&self, recovery_epoch: u64) -> Result<(), JoinError> {
        let (mut backfill, mut saved_indexes) = (self.is_backfilled.subscribe(), None);
        loop {
            if saved_indexes.as_ref() != Some(&self.trades.lock().indexes) {
                let (reader, shard, trades) =
                    (self.reader.clone(), self.shard, self.trades.lock().clone());
                let save = move || {
                    reader
                        .files
                        .save_history(shard, recovery_epoch, &trades)
                        .map(|()| trades.indexes)
                };
                match spawn_blocking(save).await? {
                    Ok(indexes) => saved_indexes = Some(indexes),
                    Err(error) => tracing::warn!(%shard, %error, "cannot store trades and candles"),
                }
            }
            let _ = timeout(SAVE_INTERVAL, backfill.changed()).await;
        }
    }

    async fn read_earlier_updates(&self, min_index: u64) {
        let (shard, mut end_index) = (self.shard, self.trades.lock().indexes.start);
        while end_index > min_index {
            let start_index = end_index.saturating_sub(UPDATES_PER_RANGE).max(min_index);
            match self.reader.read_range(shard, start_index..end_index).await {
                Ok(older) => {
                    self.trades.lock().prepend_range(older);
                    end_index = start_index;
                    self.is_backfilled.send_replace(false);
                }
                // The rows of a period say from when they are complete.
                Err(error) if error.code == ErrorCode::Pruned => return,
                Err(error) => {
                    tracing::warn!(%shard, error = error.message, "cannot read earlier trades");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.feed_index.borrow().is_some()
    }

    pub async fn wait_for_update(&self, feed_index: u64) {
        // The sender is in `self`, so the channel cannot close.
        let _ = self.feed_index.subscribe().wait_for(|&index| index >= Some(feed_index)).await;
    }

    /// Returns when `is_sufficient` holds, the backfill has ended, or the timeout has passed.
    async fn wait_for_backfill(&self, is_sufficient: impl Fn() -> bool) {
        self.backfill_request.notify_one();
        let mut receiver = self.is_backfilled.subscribe();
        let is_ready = |&is_backfilled: &bool| is_backfilled || is_sufficient();
        let _ = timeout(self.reader.timeout, receiver.wait_for(is_ready)).await;
    }

    /// Reads the listings of `name` that have the assets of its latest one. The prices and
    /// quantities of the others are in other units.
    fn read_pair<T>(&self, name: &str, read: impl FnOnce(PairView) -> T) -> T {
        let directory = self.reader.sdk.get_directory();
        let assets = directory.find_listing(self.shard, name).map(|pair| (pair.base, pair.quote));
        let is_selected =
            |pair: &&Pair| pair.name == name && Some((pair.base, pair.quote)) == assets;
        let find_listing = |id| directory.get_pair(self.shard, id).filter(is_selected);
        read(self.trades.lock().select_pair(find_listing))
    }

    pub async fn wait_for_trades(&self, name: &str, trade_count: usize) {
        let count = trade_count.min(MAX_TRADE_COUNT);
        self.wait_for_backfill(|| self.read_pair(name, |pair| pair.count_trades() >= count)).await;
    }

    /// Returns the latest known trades up to the update `last_index`, newest first.
    pub fn list_trades(&self, name: &str, last_index: u64, max_count: usize) -> Vec<Trade> {
        self.read_pair(name, |pair| pair.list_trades(last_index, max_count))
    }

    /// Also returns the time from which the gateway has every trade, if it lacks earlier ones.
    pub fn list_latest_trades(&self, name: &str, max_count: usize) -> (Vec<Trade>, Option<Time>) {
        self.read_pair(name, |pair| {
            (pair.list_trades(u64::MAX, max_count), pair.find_complete_time())
        })
    }

    pub async fn wait_for_candles(&self, name: &str, interval_s: NonZeroU32, count: usize) {
        self.wait_for_backfill(|| {
            self.list_candles(name, interval_s, count).candles.len() == count
        })
        .await;
    }

    pub fn list_candles(&self, name: &str, interval_s: NonZeroU32, max_count: usize) -> CandleList {
        self.read_pair(name, |pair| pair.list_candles(interval_s, max_count))
    }

    pub async fn wait_for_statistics(&self) {
        let start_s = Some(compute_statistics_start_s());
        self.wait_for_backfill(|| self.trades.lock().complete_since_s <= start_s).await;
    }

    /// Covers the last 24 hours, as far as they are known.
    pub fn compute_statistics(&self, name: &str) -> Statistics {
        self.read_pair(name, |pair| pair.compute_statistics(compute_statistics_start_s()))
    }
}
