//! Streams of certified updates, in order and without gaps or duplicates.
//!
//! A slow consumer costs bounded memory and loses nothing: when its queue overflows, it continues
//! from history. Every `next_update` future may be dropped without losing an update.

use super::worker::Subscriber;
use super::{Account, Client, PairFeed, Verified, extract_result};
use crate::{CertifiedUpdate, ClientError, ClientEvent, FeedId, LocalBook, Pair};
use futures_channel::mpsc;
use futures_util::{Stream, StreamExt};
use qcx_protocol::event::Side;
use qcx_protocol::market_data::{BookChange, BookOrders, MarketUpdate};
use qcx_protocol::query::{MAX_QUERY_ROWS, Query, QueryResult};
use qcx_protocol::trade::TradeId;
use qcx_protocol::{ShardId, Timestamp};
use std::sync::Arc;

const WATCHER_QUEUE_CAPACITY: usize = 64;

type EventReceiver = mpsc::Receiver<Result<ClientEvent, ClientError>>;

enum FeedSource {
    Account(Account, ShardId),
    Market(Client, ShardId),
}

impl FeedSource {
    fn open_queue(&self, next_index: u64) -> EventReceiver {
        let (Self::Account(Account { client, .. }, _) | Self::Market(client, _)) = self;
        let (sender, receiver) = mpsc::channel(client.shared.subscription_queue_capacity);
        match *self {
            Self::Account(ref account, shard) => {
                account.send_command(shard, move |worker, origin, _| {
                    let subscriber = Subscriber { origin: Some(origin), next_index, sender };
                    worker.add_subscriber(FeedId::Account(shard, origin.account), subscriber);
                })
            }
            Self::Market(ref client, shard) => client.shared.worker.send_command(move |worker| {
                let subscriber = Subscriber { origin: None, next_index, sender };
                worker.add_subscriber(FeedId::Market(shard), subscriber);
            }),
        }
        receiver
    }
}

struct Subscription {
    source: FeedSource,
    receiver: EventReceiver,
    /// The index at which `receiver` was opened.
    first_index: u64,
    next_index: u64,
}

impl Subscription {
    fn new(source: FeedSource, first_index: u64) -> Self {
        let first_index = first_index.max(1);
        Self {
            receiver: source.open_queue(first_index),
            source,
            first_index,
            next_index: first_index,
        }
    }

    async fn receive_event(&mut self) -> Result<ClientEvent, ClientError> {
        loop {
            match self.receiver.next().await {
                Some(result) => return result.inspect(|_| self.next_index += 1),
                // A queue that closes without any update has not overflowed.
                None if self.first_index == self.next_index => return Err(ClientError::Stopped),
                None => {
                    self.first_index = self.next_index;
                    self.receiver = self.source.open_queue(self.next_index);
                }
            }
        }
    }
}

/// An account's outcomes, maker fills and order removals in one shard.
pub struct AccountFeed(Subscription);

impl AccountFeed {
    pub async fn next_update(&mut self) -> Result<Arc<CertifiedUpdate>, ClientError> {
        match self.0.receive_event().await? {
            ClientEvent::AccountUpdate(update) => Ok(update),
            _ => unreachable!("an account feed carries only account updates"),
        }
    }

    /// The `first_index` with which a later subscription resumes this one.
    pub fn next_index(&self) -> u64 {
        self.0.next_index
    }
}

/// The book changes of all pairs of one shard.
pub struct MarketFeed {
    subscription: Subscription,
    time: Timestamp,
}

impl MarketFeed {
    pub async fn next_update(&mut self) -> Result<Arc<MarketUpdate>, ClientError> {
        match self.subscription.receive_event().await? {
            ClientEvent::MarketUpdate(update, certificate) => {
                self.time = certificate.header().time;
                Ok(update)
            }
            _ => unreachable!("a market feed carries only market updates"),
        }
    }

    /// The `first_index` with which a later subscription resumes this one.
    pub fn next_index(&self) -> u64 {
        self.subscription.next_index
    }

    /// The consensus time of the latest update, or `Timestamp::ZERO` before the first.
    pub fn time(&self) -> Timestamp {
        self.time
    }
}

/// A local book of one pair that follows the market feed.
pub struct BookFeed {
    book: LocalBook,
    feed: PairFeed,
    is_replaced: bool,
}

impl BookFeed {
    pub fn book(&self) -> &LocalBook {
        &self.book
    }

    /// The feed's next update is the next one for `LocalBook::apply_update`.
    pub fn into_parts(self) -> (LocalBook, MarketFeed) {
        (self.book, self.feed.market_feed)
    }

    /// See `MarketFeed::time`.
    pub fn time(&self) -> Timestamp {
        self.feed.time()
    }

    /// Applies the next update that changes this pair, and returns those changes. The trades are
    /// the changes of kind `Traded`; their `side` is the maker's.
    ///
    /// Fails with `PairReplaced` once a later listing of the name has an order.
    pub async fn next_update(&mut self) -> Result<Vec<BookChange>, ClientError> {
        Ok(self.next_update_with_trade_ids().await?.into_iter().map(|(change, _)| change).collect())
    }

    /// Like `next_update`; see `MarketUpdate::iter_changes`.
    pub async fn next_update_with_trade_ids(
        &mut self,
    ) -> Result<Vec<(BookChange, Option<TradeId>)>, ClientError> {
        while !self.is_replaced {
            let (update, mut changes) = self.feed.receive_update().await?;
            self.book.apply_update(&update)?;
            let others = changes.extract_if(.., |(change, _)| change.pair != self.book.pair());
            self.is_replaced = others.count() > 0;
            if !changes.is_empty() {
                return Ok(changes);
            }
        }
        Err(ClientError::PairReplaced(self.feed.name.clone()))
    }
}

impl Account {
    /// Yields each shard in which the account gets an update without a subscription, such as a
    /// registration. It sends nothing, and covers a shard from the key's first read there on.
    /// A node can cause a false item. The stream ends if it may have missed one.
    pub fn watch_new_feeds(&self) -> impl Stream<Item = ShardId> + use<> {
        let (account, (sender, receiver)) = (self.id(), mpsc::channel(WATCHER_QUEUE_CAPACITY));
        self.client
            .shared
            .worker
            .send_command(move |worker| worker.add_feed_watcher(account, sender));
        receiver
    }

    /// Subscribes from `first_index`, which starts at 1, or with `None` from the current state.
    pub async fn subscribe_feed(
        &self,
        shard: ShardId,
        first_index: Option<u64>,
    ) -> Result<AccountFeed, ClientError> {
        // This also checks the key, which must not see updates that arrive for the client's others.
        let latest_index = self.get_summary(shard).await?.value.feed_index;
        let source = FeedSource::Account(self.clone(), shard);
        Ok(AccountFeed(Subscription::new(source, first_index.unwrap_or(latest_index + 1))))
    }
}

impl Client {
    /// Subscribes from `first_index`. To continue from a `Depth`, pass its `feed_index + 1`.
    pub fn subscribe_market(&self, shard: ShardId, first_index: u64) -> MarketFeed {
        let subscription = Subscription::new(FeedSource::Market(self.clone(), shard), first_index);
        MarketFeed { subscription, time: Timestamp::ZERO }
    }

    /// Reads the pair's whole book and follows it from there.
    pub async fn subscribe_book(&self, pair: &Pair) -> Result<BookFeed, ClientError> {
        let client = self.start_timeout();
        let bid_pages = client.read_book_pages(pair, Side::Buy).await?;
        let ask_pages = client.read_book_pages(pair, Side::Sell).await?;
        let mut book = LocalBook::from_pages(pair.pair, &bid_pages, &ask_pages);
        let mut feed = self.subscribe_pair(pair, book.feed_index() + 1);
        while !book.is_consistent() {
            book.apply_update(&*feed.market_feed.next_update().await?)?;
        }
        // A listing that has been replaced has no orders.
        if bid_pages.iter().chain(&ask_pages).all(|page| page.orders.is_empty()) {
            let listings = client.get_markets(pair.shard).await?.value.listings;
            let latest = listings.iter().rfind(|listing| listing.market.name == pair.name);
            if latest.is_some_and(|listing| listing.market.pair != pair.pair) {
                return Err(ClientError::PairReplaced(pair.name.clone()));
            }
        }
        Ok(BookFeed { book, feed, is_replaced: false })
    }

    /// Like `subscribe_book`, for the listing that has the name of `pair` now, which it also returns.
    pub async fn subscribe_current_book(
        &self,
        pair: &Pair,
    ) -> Result<(Pair, BookFeed), ClientError> {
        let mut pair = pair.clone();
        loop {
            match self.subscribe_book(&pair).await {
                Err(ClientError::PairReplaced(name)) => pair = self.find_pair(&name).await?,
                result => return Ok((pair, result?)),
            }
        }
    }

    async fn read_book_pages(
        &self,
        pair: &Pair,
        side: Side,
    ) -> Result<Vec<BookOrders>, ClientError> {
        let (mut pages, mut after) = (Vec::new(), None);
        while pages.is_empty() || after.is_some() {
            let query =
                Query::BookOrders { pair: pair.pair, side, after, max_count: MAX_QUERY_ROWS };
            let page =
                extract_result!(self.read_state(pair.shard, query).await?, BookOrders)?.value;
            let last_order = page.orders.get(MAX_QUERY_ROWS as usize - 1);
            after = last_order.map(|order| (order.price, order.order_sequence));
            pages.push(page);
        }
        Ok(pages)
    }
}
