//! Follows the certified market feed of each pair that clients use.

mod book;
mod history;
mod trades;

pub use book::{Book, BookUpdate, Level};

use crate::error::{ApiResult, ErrorCode};
use crate::values::Time;
use history::{FeedReader, RETRY_INTERVAL, ShardHistory};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use qcx_client::{Client, ClientConfig, ClientError, Pair};
use qcx_protocol::ShardId;
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::{broadcast, watch};

/// Pairs that are followed from the start, so that their candles do not depend on the backfill.
const PRELOADED_PAIR_COUNT: usize = 16;
const UPDATE_QUEUE_CAPACITY: usize = 1024;

pub struct Market {
    pub pair: Pair,
    /// Sent while `book` is locked, so a receiver created under that lock continues a snapshot.
    pub updates: broadcast::Sender<Arc<BookUpdate>>,
    pub history: Arc<ShardHistory>,
    book: Mutex<Option<Book>>,
    /// The shard's feed index that `book` has reached.
    feed_index: watch::Sender<Option<u64>>,
}

pub struct MarketData {
    reader: Arc<FeedReader>,
    runtime: Handle,
    histories: Mutex<HashMap<ShardId, Arc<ShardHistory>>>,
    markets: Mutex<HashMap<String, Arc<Market>>>,
}

impl MarketData {
    pub fn start(
        sdk: &Client,
        sdk_config: ClientConfig,
        runtime: Handle,
        timeout: Duration,
    ) -> Self {
        let reader = Arc::new(FeedReader::new(sdk.clone(), sdk_config, timeout));
        let (histories, markets) = Default::default();
        let market_data = Self { reader, runtime, histories, markets };
        for pair in sdk.get_directory().iter_pairs().take(PRELOADED_PAIR_COUNT) {
            market_data.follow_pair(pair);
        }
        market_data
    }

    fn follow_history(&self, pair: &Pair) -> Arc<ShardHistory> {
        let _runtime_guard = self.runtime.enter();
        let start_history = || ShardHistory::start(self.reader.clone(), pair.clone());
        self.histories.lock().entry(pair.shard).or_insert_with(start_history).clone()
    }

    fn follow_pair(&self, pair: &Pair) -> Arc<Market> {
        let create_market = || {
            let (book, feed_index) = Default::default();
            let updates = broadcast::Sender::new(UPDATE_QUEUE_CAPACITY);
            let history = self.follow_history(pair);
            let market =
                Arc::new(Market { pair: pair.clone(), updates, history, book, feed_index });
            let (sdk, follower) = (self.reader.sdk.clone(), market.clone());
            self.runtime.spawn(async move {
                loop {
                    let Err(error) = follower.apply_updates(&sdk).await;
                    tracing::warn!(pair = follower.pair.name, %error, "cannot follow the book");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            });
            market
        };
        self.markets.lock().entry(pair.name.clone()).or_insert_with(create_market).clone()
    }

    /// Returns the market once its book and history are no older than the call.
    pub async fn get_market(&self, name: &str) -> ApiResult<Arc<Market>> {
        let market = self.follow_pair(self.reader.sdk.get_directory().find_pair(name)?);
        let min_index = self.reader.sdk.get_depth(&market.pair, 0).await?.value.feed_index;
        let mut feed_index = market.feed_index.subscribe();
        let catch_up = async {
            market.history.wait_for_update(min_index).await;
            feed_index.wait_for(|&index| index >= Some(min_index)).await.map(drop)
        };
        if tokio::time::timeout(self.reader.timeout, catch_up).await.is_err() {
            let message = format!("the gateway is still reading the book of {name}");
            return Err(ErrorCode::Unavailable.with_message(message));
        }
        Ok(market)
    }
}

impl Market {
    pub fn lock_book(&self) -> MappedMutexGuard<'_, Book> {
        MutexGuard::map(self.book.lock(), |book| {
            book.as_mut().expect("get_market returns only a market with a book")
        })
    }

    async fn apply_updates(&self, sdk: &Client) -> Result<Infallible, ClientError> {
        let orders = sdk.subscribe_book(&self.pair).await?.book().clone();
        let mut feed = sdk.subscribe_market(self.pair.shard, orders.feed_index() + 1);
        *self.book.lock() = Some(Book::new(self.pair.clone(), orders));
        loop {
            self.feed_index.send_replace(Some(feed.next_index() - 1));
            tokio::task::coop::consume_budget().await;
            let update = feed.next_update().await?;
            let mut book = self.lock_book();
            if let Some(update) = book.apply_update(&update, Time(feed.time()))? {
                // This fails only if the market has no subscriber.
                let _ = self.updates.send(Arc::new(update));
            }
        }
    }
}
