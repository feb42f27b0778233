//! Derives a shard's trades and candles from its certified market feed: live updates extend the
//! range forwards, and the backfill extends it backwards from the nodes' history.

use super::candles::{CandleList, SECONDS_PER_DAY, Statistics};
use super::feed_reader::FeedReader;
use super::trades::{MAX_TRADE_COUNT, PairView, TradeHistory, TradeList};
use crate::error::{ErrorCode, GatewayError};
use crate::tasks::spawn_supervised_task;
use parking_lot::Mutex;
use qcx_client::{FeedCursor, Pair};
use qcx_protocol::{ShardId, Timestamp, compute_recovery_epoch};
use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::task::{JoinError, spawn_blocking};
use tokio::time::{sleep, timeout};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// The number of updates per shard that the backfill reads, unless a file's range ends earlier.
const MAX_BACKFILL_UPDATES: u64 = 100_000;
const UPDATES_PER_RANGE: u64 = 2048;

fn compute_statistics_start_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().saturating_sub(SECONDS_PER_DAY)
}

/// Evaluates `predicate` again after each `signal`. It holds no lock meanwhile, so `predicate` may
/// take any, and `signal` may be sent under any.
async fn wait_until(signal: &Notify, predicate: impl Fn() -> bool) {
    while let change = signal.notified()
        && !predicate()
    {
        change.await;
    }
}

#[derive(Default)]
struct HistoryState {
    /// `None` until the first read of the shard.
    recovery_epoch: Option<u64>,
    /// The range that live updates extend.
    trades: TradeHistory,
    /// What the gateway had before that range began, until the backfill has joined the two.
    earlier_trades: Option<TradeHistory>,
    is_following: bool,
    is_backfilled: bool,
}

impl HistoryState {
    /// Starts a live range, and keeps the previous one. `stored` replaces that in a new epoch.
    fn start_range(&mut self, first_index: u64, time: Timestamp, stored: Option<StoredRange>) {
        self.join_ranges();
        let previous = std::mem::replace(&mut self.trades, TradeHistory::new(first_index, time));
        self.earlier_trades = match stored {
            Some((recovery_epoch, trades)) => {
                self.recovery_epoch = Some(recovery_epoch);
                trades
            }
            None => Some(previous),
        };
        self.earlier_trades.take_if(|earlier| earlier.indexes.end > first_index);
        (self.is_following, self.is_backfilled) = (true, false);
    }

    fn join_ranges(&mut self) {
        if let Some(earlier) = self.earlier_trades.take() {
            self.trades.prepend_range(earlier);
        }
    }
}

/// A recovery epoch, and the file's trades if they belong to it.
type StoredRange = (u64, Option<TradeHistory>);

pub struct ShardHistory {
    shard: ShardId,
    reader: Arc<FeedReader>,
    state: Mutex<HistoryState>,
    /// Signals each live update.
    update_signal: Notify,
    /// Signals each range of the backfill, and its end.
    backfill_signal: Notify,
    is_backfill_requested: watch::Sender<bool>,
}

impl ShardHistory {
    /// Follows the shard of `pair`.
    pub fn start(runtime: &Handle, reader: Arc<FeedReader>, pair: Pair) -> Arc<Self> {
        let (state, update_signal, backfill_signal, is_backfill_requested) = Default::default();
        let shard = pair.shard;
        let history = Arc::new(Self {
            shard,
            reader,
            state,
            update_signal,
            backfill_signal,
            is_backfill_requested,
        });
        let follower = history.clone();
        spawn_supervised_task(runtime, format!("trades of shard {shard}"), move || {
            follower.clone().follow_feed(pair.clone())
        });
        history
    }

    async fn follow_feed(self: Arc<Self>, pair: Pair) -> Result<Infallible, GatewayError> {
        let depth = loop {
            match self.reader.live_sdk.get_depth(&pair, 0).await {
                Ok(depth) => break depth,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        };
        let first_index = depth.value.feed_index + 1;
        let (epoch, mut stored) = (compute_recovery_epoch(depth.sequence), None);
        if self.state.lock().recovery_epoch != Some(epoch) {
            let (reader, shard) = (self.reader.clone(), self.shard);
            let load = move || reader.files.load_or_set_aside(shard, epoch);
            stored = Some((epoch, spawn_blocking(load).await?));
        }
        self.state.lock().start_range(first_index, depth.time, stored);
        let Err(error) = tokio::try_join!(
            self.append_updates(first_index),
            self.maintain_history(first_index, epoch)
        );
        self.state.lock().is_following = false;
        Err(error)
    }

    async fn append_updates(&self, first_index: u64) -> Result<Infallible, GatewayError> {
        let cursor = FeedCursor::new_unchecked(first_index);
        let mut feed = self.reader.live_sdk.subscribe_market(self.shard, cursor);
        loop {
            self.update_signal.notify_waiters();
            tokio::task::coop::consume_budget().await;
            let update = feed.next_update().await?;
            self.state.lock().trades.append_update(&update, feed.time(), feed.header_time());
        }
    }

    async fn maintain_history(
        &self,
        first_live_index: u64,
        recovery_epoch: u64,
    ) -> Result<Infallible, GatewayError> {
        let earlier_end = self.state.lock().earlier_trades.as_ref().map(|range| range.indexes.end);
        if let Some(end_index) = earlier_end {
            self.read_earlier_updates(end_index).await;
            self.state.lock().join_ranges();
            self.backfill_signal.notify_waiters();
        }
        let backfill = async {
            // The sender is in `self`, so the channel cannot close.
            let _ = self.is_backfill_requested.subscribe().wait_for(|&value| value).await;
            self.read_earlier_updates(first_live_index.saturating_sub(MAX_BACKFILL_UPDATES).max(1))
                .await;
            self.state.lock().is_backfilled = true;
            self.backfill_signal.notify_waiters();
            Ok(())
        };
        let Err(error) = tokio::try_join!(self.save_changes(recovery_epoch), backfill);
        Err(error.into())
    }

    async fn save_changes(&self, recovery_epoch: u64) -> Result<Infallible, JoinError> {
        let mut saved_indexes = None;
        loop {
            let backfill_progress = self.backfill_signal.notified();
            if saved_indexes.as_ref() != Some(&self.state.lock().trades.indexes) {
                let (reader, shard, trades) =
                    (self.reader.clone(), self.shard, self.state.lock().trades.clone());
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
            let _ = timeout(SAVE_INTERVAL, backfill_progress).await;
        }
    }

    async fn read_earlier_updates(&self, min_index: u64) {
        let (shard, mut end_index) = (self.shard, self.state.lock().trades.indexes.start);
        while end_index > min_index {
            let start_index = end_index.saturating_sub(UPDATES_PER_RANGE).max(min_index);
            match self.reader.read_range(shard, start_index..end_index).await {
                Ok(older) => {
                    self.state.lock().trades.prepend_range(older);
                    end_index = start_index;
                    self.backfill_signal.notify_waiters();
                }
                // The rows of a period say from when they are complete.
                Err(error) if error.code == ErrorCode::Pruned => {
                    return tracing::info!(%shard, end_index, "earlier market updates are pruned");
                }
                Err(error) => {
                    tracing::warn!(%shard, error = error.message, "cannot read earlier trades");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.state.lock().is_following
    }

    pub async fn wait_for_update(&self, feed_index: u64) {
        wait_until(&self.update_signal, || {
            let state = self.state.lock();
            state.is_following && state.trades.indexes.end > feed_index
        })
        .await;
    }

    /// Returns when `is_sufficient` holds, the backfill has ended, or the timeout has passed.
    async fn wait_for_backfill(&self, is_sufficient: impl Fn() -> bool) {
        self.is_backfill_requested.send_if_modified(|value| !std::mem::replace(value, true));
        let is_ready = || {
            let is_backfilled = self.state.lock().is_backfilled;
            is_backfilled || is_sufficient()
        };
        let _ = timeout(self.reader.timeout, wait_until(&self.backfill_signal, is_ready)).await;
    }

    /// Reads the listings of `name` that have the assets of its latest one. The prices and
    /// quantities of the others are in other units.
    fn read_pair<T>(&self, name: &str, read: impl FnOnce(PairView) -> T) -> T {
        let directory = self.reader.sdk.get_directory();
        let assets = directory.find_listing(self.shard, name).map(|pair| (pair.base, pair.quote));
        let is_selected = |pair: &&Pair| {
            pair.name.eq_ignore_ascii_case(name) && Some((pair.base, pair.quote)) == assets
        };
        let find_listing = |id| directory.get_pair(self.shard, id).filter(is_selected);
        read(self.state.lock().trades.select_pair(find_listing))
    }

    pub async fn wait_for_trades(&self, name: &str, trade_count: usize) {
        let count = trade_count.min(MAX_TRADE_COUNT);
        self.wait_for_backfill(|| self.read_pair(name, |pair| pair.count_trades() >= count)).await;
    }

    /// Returns the latest known trades up to the update `last_index`, newest first.
    pub fn list_trades(&self, name: &str, last_index: u64, max_count: usize) -> TradeList {
        self.read_pair(name, |pair| pair.list_trades(last_index, max_count))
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
        self.wait_for_backfill(|| self.state.lock().trades.complete_since_s <= start_s).await;
    }

    /// Covers the last 24 hours, as far as they are known.
    pub fn compute_statistics(&self, name: &str) -> Statistics {
        self.read_pair(name, |pair| pair.compute_statistics(compute_statistics_start_s()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::sync::Barrier;

    #[test]
    fn signal_may_be_sent_while_a_predicate_waits_for_the_lock() {
        let (signal, value, barrier) = (Notify::new(), Mutex::new(0), Barrier::new(2));
        let mut guard = value.lock();
        let predicate = || {
            barrier.wait();
            *value.lock() == 1
        };
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| wait_until(&signal, predicate).now_or_never());
            barrier.wait();
            *guard = 1;
            signal.notify_waiters();
            drop(guard);
            assert_eq!(reader.join().unwrap(), Some(()));
        });
    }

    #[test]
    fn restarts_keep_every_earlier_range() {
        let mut state = HistoryState::default();
        let stored = TradeHistory::new(3, Timestamp::ZERO);
        state.start_range(7, Timestamp::ZERO, Some((0, Some(stored))));
        // This restart precedes the end of the backfill.
        state.start_range(9, Timestamp::ZERO, None);
        state.join_ranges();
        assert_eq!((state.trades.indexes.clone(), state.trades.gaps.len()), (3..9, 2));
        state.start_range(12, Timestamp::ZERO, Some((1, None)));
        state.join_ranges();
        assert_eq!((state.trades.indexes, state.trades.gaps.len()), (12..12, 0));
    }
}
