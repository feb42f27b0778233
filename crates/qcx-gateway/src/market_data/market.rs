//! Keeps one pair's book current, also across changes of its tick size.

use super::book::{Book, BookUpdate, Level};
use super::book_channels::BookChannel;
use super::candles::Statistics;
use super::feed_reader::FeedReader;
use super::history::ShardHistory;
use super::message_log::MessageLog;
use super::status::StatusTracker;
use crate::values::Time;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use qcx_client::ClientError;
use serde::Serialize;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::watch;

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
    pub(super) created_at: Instant,
    /// Indexed by `BookChannel`, and changed only while `book` is locked.
    logs: [watch::Sender<MessageLog>; BookChannel::ALL.len()],
    pub history: Arc<ShardHistory>,
    book: Mutex<Option<Book>>,
    /// The shard's feed index that `book` has reached. `None` while `book` is not being updated.
    pub(super) position: watch::Sender<Option<u64>>,
}

impl Market {
    pub(super) fn new(name: String, history: Arc<ShardHistory>) -> Self {
        let (logs, book, position) = Default::default();
        Self { name, created_at: Instant::now(), logs, history, book, position }
    }

    pub(super) fn is_loaded(&self) -> bool {
        self.position.borrow().is_some() && self.history.is_loaded()
    }

    /// Returns once the book and the trades include the update `feed_index`.
    pub async fn wait_for_update(&self, feed_index: u64) {
        self.history.wait_for_update(feed_index).await;
        // The sender is in `self`, so the channel cannot close.
        let _ = self.position.subscribe().wait_for(|&index| index >= Some(feed_index)).await;
    }

    /// Call it while the book is locked, so that the log continues that state.
    pub fn subscribe_log(&self, channel: BookChannel) -> watch::Receiver<MessageLog> {
        self.logs[channel as usize].subscribe()
    }

    fn publish_update(&self, update: &BookUpdate) {
        for (channel, log) in BookChannel::ALL.into_iter().zip(&self.logs) {
            if log.is_closed() {
                // This frees the entries of a channel that has lost its last subscriber.
                log.send_if_modified(|log| {
                    log.invalidate_cursors();
                    false
                });
            } else if let Some(object) = channel.encode_update(&self.name, update) {
                log.send_modify(|log| {
                    log.append_update(update.sequence, object.as_bytes(), Instant::now())
                });
            }
        }
    }

    fn replace_book(&self, book: Book) {
        let mut current_book = self.book.lock();
        *current_book = Some(book);
        self.logs.iter().for_each(|log| log.send_modify(MessageLog::invalidate_cursors));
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

    pub(super) async fn follow_book(
        self: Arc<Self>,
        reader: Arc<FeedReader>,
    ) -> Result<Infallible, ClientError> {
        let result = self.apply_updates(&reader).await;
        self.position.send_replace(None);
        result
    }

    async fn apply_updates(&self, reader: &FeedReader) -> Result<Infallible, ClientError> {
        let (sdk, mut directory) = (&reader.live_sdk, reader.sdk.get_directory());
        let pair = &directory.find_pair(&self.name)?.clone();
        let orders = sdk.subscribe_book(pair).await?.book().clone();
        let mut feed = sdk.subscribe_market(
            pair.shard,
            qcx_client::FeedCursor::new_unchecked(orders.feed_index() + 1),
        );
        let status = StatusTracker::read(sdk, pair).await?;
        self.replace_book(Book::new(pair.clone(), orders, status));
        loop {
            self.position.send_replace(Some(feed.next_index() - 1));
            tokio::task::coop::consume_budget().await;
            let update = feed.next_update().await?;
            if update.iter_pairs().any(|id| directory.get_pair(pair.shard, id).is_none()) {
                while let Err(ClientError::ReadTimeout(_)) =
                    reader.sdk.get_markets(pair.shard).await
                {}
                directory = reader.sdk.get_directory();
            }
            let mut book = self.lock_book();
            let (time, header_time) = (Time(feed.time()), Time(feed.header_time()));
            if let Some(update) = book.apply_update(&update, time, header_time, &directory)? {
                self.publish_update(&update);
            }
        }
    }
}
