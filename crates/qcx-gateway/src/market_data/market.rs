//! Keeps one pair's book current, also across changes of its tick size.

use super::book::{Book, BookUpdate, Level};
use super::candles::Statistics;
use super::feed_reader::FeedReader;
use super::history::{RETRY_INTERVAL, ShardHistory};
use crate::health::Probe;
use crate::values::Time;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use qcx_client::{Client, ClientError, Pair};
use qcx_protocol::PairId;
use serde::Serialize;
use std::convert::Infallible;
use std::sync::Arc;
use tokio::sync::{broadcast, watch};

const UPDATE_QUEUE_CAPACITY: usize = 1024;

#[derive(Serialize)]
pub struct Ticker<'a> {
    pair: &'a str,
    bid: Option<Level>,
    ask: Option<Level>,
    #[serde(flatten)]
    statistics: Statistics,
}

pub struct Market {
    pub name: String,
    /// Sent while `book` is locked, so a receiver created under that lock continues a snapshot.
    /// `None` means that the book has been replaced.
    pub updates: broadcast::Sender<Option<Arc<BookUpdate>>>,
    pub history: Arc<ShardHistory>,
    book: Mutex<Option<Book>>,
    /// The listing of `book`, and the shard's feed index that it has reached.
    pub(super) position: watch::Sender<Option<(PairId, u64)>>,
}

impl Market {
    pub(super) fn new(name: String, history: Arc<ShardHistory>) -> Self {
        let (book, position) = Default::default();
        let updates = broadcast::Sender::new(UPDATE_QUEUE_CAPACITY);
        Self { name, updates, history, book, position }
    }

    pub fn lock_book(&self) -> MappedMutexGuard<'_, Book> {
        MutexGuard::map(self.book.lock(), |book| {
            book.as_mut().expect("get_market returns only a market with a book")
        })
    }

    pub fn get_ticker(&self) -> Ticker<'_> {
        let [bid, ask] = self.lock_book().get_best_levels();
        let statistics = self.history.compute_statistics(&self.name);
        Ticker { pair: &self.name, bid, ask, statistics }
    }

    /// Each of `probes` may have added a new listing of the pair to the directory.
    pub(super) async fn follow_book(
        self: Arc<Self>,
        reader: Arc<FeedReader>,
        mut probes: watch::Receiver<Probe>,
    ) {
        let find_listing = || reader.sdk.get_directory().find_pair(&self.name).ok().cloned();
        while let Some(pair) = find_listing() {
            let is_replaced =
                |_: &Probe| find_listing().is_some_and(|other| other.pair != pair.pair);
            let Err(error) = tokio::select! {
                result = self.apply_updates(&reader.live_sdk, &pair) => result,
                Ok(_) = probes.wait_for(is_replaced) => continue,
            };
            tracing::warn!(pair = self.name, %error, "cannot follow the book");
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn apply_updates(&self, sdk: &Client, pair: &Pair) -> Result<Infallible, ClientError> {
        let orders = sdk.subscribe_book(pair).await?.book().clone();
        let mut feed = sdk.subscribe_market(pair.shard, orders.feed_index() + 1);
        *self.book.lock() = Some(Book::new(pair.clone(), orders));
        // Sending fails only if the market has no subscriber.
        let _ = self.updates.send(None);
        loop {
            self.position.send_replace(Some((pair.pair, feed.next_index() - 1)));
            tokio::task::coop::consume_budget().await;
            let update = feed.next_update().await?;
            let mut book = self.lock_book();
            if let Some(update) = book.apply_update(&update, Time(feed.time()))? {
                let _ = self.updates.send(Some(Arc::new(update)));
            }
        }
    }
}
