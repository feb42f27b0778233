//! Streams of certified updates, in order and without gaps or duplicates.
//!
//! A slow consumer costs bounded memory and loses nothing: when its queue overflows, it continues
//! from history. Every `next_update` future may be dropped without losing an update.

use super::feed_source::{EventReceiver, FeedCursor, FeedSource};
use super::{Account, Client, DEFAULT_TIMEOUT, PairFeed, Verified, extract_result};
use crate::{CertifiedUpdate, ClientError, ClientEvent, LocalBook, Pair};
use futures_channel::mpsc;
use futures_util::{Stream, StreamExt};
use qcx_protocol::event::{Action, ApiKey, Side};
use qcx_protocol::market_data::{BookChange, BookOrders, MarketUpdate};
use qcx_protocol::outcome::{Outcome, Record};
use qcx_protocol::query::{MAX_QUERY_ROWS, Query, QueryResult};
use qcx_protocol::trade::TradeId;
use qcx_protocol::{Epoch, Sequence, ShardId, Timestamp};
use std::pin::Pin;
use std::sync::Arc;

const WATCHER_QUEUE_CAPACITY: usize = 64;

type Check = Pin<Box<dyn Future<Output = Result<FeedCursor, ClientError>> + Send + Sync>>;

struct Subscription {
    source: FeedSource,
    receiver: EventReceiver,
    /// The index at which `receiver` was opened.
    first_index: u64,
    cursor: FeedCursor,
    /// The committee epoch up to which `cursor` is valid. A disaster recovery begins a new one.
    validated_epoch: Epoch,
    /// The key could read the account after this update.
    authorized_index: u64,
    /// An event that waits for its check. Both are stored, so that a dropped future loses neither.
    deferred: Option<ClientEvent>,
    check: Option<Check>,
}

impl Subscription {
    fn new(source: FeedSource, cursor: FeedCursor, authorized_index: u64) -> Self {
        let first_index = cursor.next_index.max(1);
        Self {
            receiver: source.open_queue(first_index),
            source,
            first_index,
            cursor: FeedCursor { next_index: first_index, ..cursor },
            validated_epoch: 0,
            authorized_index,
            deferred: None,
            check: None,
        }
    }

    async fn receive_event(&mut self) -> Result<ClientEvent, ClientError> {
        loop {
            let Some(event) = self.receive_checked_event().await? else { continue };
            if let ClientEvent::CommitteeChanged(epoch) = event {
                self.validated_epoch = epoch;
            } else {
                self.cursor.next_index += 1;
                return Ok(event);
            }
        }
    }

    /// Returns `None` if the check has timed out, because a feed outlasts an outage.
    async fn receive_checked_event(&mut self) -> Result<Option<ClientEvent>, ClientError> {
        if self.deferred.is_none() {
            self.deferred = Some(self.read_queue().await?);
        }
        if self.check.is_none() {
            self.check = self.create_check();
        }
        if let Some(check) = &mut self.check {
            let result = check.await;
            self.check = None;
            match result {
                Err(ClientError::ReadTimeout(_)) => return Ok(None),
                Ok(cursor) if cursor == self.cursor => {}
                // The queue may hold updates that the recovery has lost.
                Ok(cursor) => {
                    self.cursor = cursor;
                    self.reopen_queue();
                }
                Err(error) => return Err(error),
            }
        }
        Ok(self.deferred.take())
    }

    fn reopen_queue(&mut self) {
        self.receiver.close();
        self.first_index = self.cursor.next_index;
        self.receiver = self.source.open_queue(self.first_index);
    }

    fn create_check(&self) -> Option<Check> {
        let cursor = self.cursor;
        match (self.deferred.as_ref()?, &self.source) {
            (&ClientEvent::CommitteeChanged(epoch), source) if epoch > self.validated_epoch => {
                Some(Box::pin(source.clone().validate_cursor(cursor)))
            }
            // The update may have arrived only for another key of the client.
            (ClientEvent::AccountUpdate(certified), &FeedSource::Account(ref account, shard))
                if cursor.next_index > self.authorized_index
                    && certified
                        .update
                        .records
                        .iter()
                        .any(|record| can_revoke(record, account)) =>
            {
                let account = account.with_timeout(DEFAULT_TIMEOUT);
                Some(Box::pin(async move { account.get_settings(shard).await.map(|_| cursor) }))
            }
            _ => None,
        }
    }

    async fn read_queue(&mut self) -> Result<ClientEvent, ClientError> {
        let next_index = self.cursor.next_index;
        loop {
            match self.receiver.next().await {
                Some(result) => return result,
                // A queue that closes without any update has not overflowed.
                None if self.first_index == next_index => return Err(ClientError::Stopped),
                None => self.reopen_queue(),
            }
        }
    }
}

/// Whether `record` can take the read scope from the key of `account`.
fn can_revoke(record: &Record, account: &Account) -> bool {
    let Record::Executed { event, outcome: Outcome::Applied, .. } = record else { return false };
    match event.action {
        Action::RevokeKey { key }
        | Action::SetKey(ApiKey { key, .. })
        | Action::GrantKey(ApiKey { key, .. }) => key == account.key.public_key(),
        Action::SetOwnerKey { .. } | Action::EnterShard(_) => true,
        _ => false,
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

    pub fn next_index(&self) -> u64 {
        self.0.cursor.next_index
    }

    /// The position from which `Account::resume_feed` continues this feed.
    pub fn cursor(&self) -> FeedCursor {
        self.0.cursor
    }
}

/// The book changes of all pairs of one shard.
pub struct MarketFeed {
    subscription: Subscription,
    time: Timestamp,
    header_time: Timestamp,
}

impl MarketFeed {
    pub async fn next_update(&mut self) -> Result<Arc<MarketUpdate>, ClientError> {
        match self.subscription.receive_event().await? {
            ClientEvent::MarketUpdate(update, certificate) => {
                let header = certificate.header();
                (self.time, self.header_time) = (update.get_time(header), header.time);
                Ok(update)
            }
            _ => unreachable!("a market feed carries only market updates"),
        }
    }

    pub fn next_index(&self) -> u64 {
        self.subscription.cursor.next_index
    }

    /// The position from which a later subscription continues this one.
    pub fn cursor(&self) -> FeedCursor {
        self.subscription.cursor
    }

    /// The consensus time of the latest update's changes and trades, or `Timestamp::ZERO` before
    /// the first update.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// The time of the header that certifies the latest update. It is up to 1 s after `time`.
    pub fn header_time(&self) -> Timestamp {
        self.header_time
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

    /// See `MarketFeed::cursor`.
    pub fn cursor(&self) -> FeedCursor {
        self.feed.cursor()
    }

    /// See `MarketFeed::time`.
    pub fn time(&self) -> Timestamp {
        self.feed.time()
    }

    /// See `MarketFeed::header_time`.
    pub fn header_time(&self) -> Timestamp {
        self.feed.header_time()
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
    /// An index from after a disaster recovery needs `resume_feed`.
    pub async fn subscribe_feed(
        &self,
        shard: ShardId,
        first_index: Option<u64>,
    ) -> Result<AccountFeed, ClientError> {
        self.open_feed(shard, first_index.map(FeedCursor::from)).await
    }

    /// The feed fails with `StaleFeedCursor` if a disaster recovery may have lost an earlier update.
    pub async fn resume_feed(
        &self,
        shard: ShardId,
        cursor: FeedCursor,
    ) -> Result<AccountFeed, ClientError> {
        self.open_feed(shard, Some(cursor)).await
    }

    async fn open_feed(
        &self,
        shard: ShardId,
        cursor: Option<FeedCursor>,
    ) -> Result<AccountFeed, ClientError> {
        // This also checks the key, which must not see updates that arrive for the client's others.
        let Verified { value: summary, sequence, .. } = self.get_summary(shard).await?;
        let cursor = cursor.unwrap_or(FeedCursor::from_state(summary.feed_index, sequence));
        let source = FeedSource::Account(self.clone(), shard);
        Ok(AccountFeed(Subscription::new(source, cursor, summary.feed_index)))
    }
}

impl Client {
    /// Subscribes from a cursor or an index. To continue from a `Depth`, use `FeedCursor::from_state`.
    /// The feed fails with `StaleFeedCursor` if a disaster recovery may have lost an earlier update.
    pub fn subscribe_market(&self, shard: ShardId, start: impl Into<FeedCursor>) -> MarketFeed {
        let source = FeedSource::Market(self.clone(), shard);
        MarketFeed {
            subscription: Subscription::new(source, start.into(), 0),
            time: Timestamp::ZERO,
            header_time: Timestamp::ZERO,
        }
    }

    /// Reads the pair's whole book and follows it from there.
    pub async fn subscribe_book(&self, pair: &Pair) -> Result<BookFeed, ClientError> {
        let client = self.start_timeout();
        let (bid_pages, sequence) = client.read_book_pages(pair, Side::Buy).await?;
        let (ask_pages, _) = client.read_book_pages(pair, Side::Sell).await?;
        let mut book = LocalBook::from_pages(pair.pair, &bid_pages, &ask_pages);
        let mut feed =
            self.subscribe_pair(pair, FeedCursor::from_state(book.feed_index(), sequence));
        while !book.is_consistent() {
            book.apply_update(&*feed.market_feed.next_update().await?)?;
        }
        // A listing that has been replaced has no orders.
        if bid_pages.iter().chain(&ask_pages).all(|page| page.orders.is_empty()) {
            let listings = client.get_markets(pair.shard).await?.value.listings;
            let latest = listings
                .iter()
                .rfind(|listing| listing.market.name.eq_ignore_ascii_case(&pair.name));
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

    /// Also returns the sequence number of the first page.
    async fn read_book_pages(
        &self,
        pair: &Pair,
        side: Side,
    ) -> Result<(Vec<BookOrders>, Sequence), ClientError> {
        let (mut pages, mut after, mut first_sequence) = (Vec::new(), None, Sequence::MAX);
        while pages.is_empty() || after.is_some() {
            let query =
                Query::BookOrders { pair: pair.pair, side, after, max_count: MAX_QUERY_ROWS };
            let Verified { value: page, sequence, .. } =
                extract_result!(self.read_state(pair.shard, query).await?, BookOrders)?;
            first_sequence = first_sequence.min(sequence);
            let last_order = page.orders.get(MAX_QUERY_ROWS as usize - 1);
            after = last_order.map(|order| (order.price, order.order_sequence));
            pages.push(page);
        }
        Ok((pages, first_sequence))
    }
}
