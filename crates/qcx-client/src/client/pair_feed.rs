//! Follows a pair's name, which a change of the tick size gives to a new listing.

use super::{Client, FeedCursor, MarketFeed};
use crate::{ClientError, Pair};
use qcx_protocol::market_data::{BookChange, MarketUpdate};
use qcx_protocol::protection::PairStatus;
use qcx_protocol::trade::TradeId;
use qcx_protocol::{PairId, Timestamp};
use std::pin::Pin;
use std::sync::Arc;

type PairChanges = Vec<(BookChange, Option<TradeId>)>;
type ListingRead = Pin<Box<dyn Future<Output = Result<(), ClientError>> + Send + Sync>>;

/// The book changes of all listings of one name.
pub struct PairFeed {
    pub(super) market_feed: MarketFeed,
    client: Client,
    pub(super) name: String,
    /// An update with an unknown pair, and the read of its shard's listings. Both are stored, so
    /// that a dropped future loses neither.
    deferred: Option<Arc<MarketUpdate>>,
    listing_read: Option<ListingRead>,
}

impl Client {
    /// Subscribes from `start` in the shard's market feed.
    pub fn subscribe_pair(&self, pair: &Pair, start: impl Into<FeedCursor>) -> PairFeed {
        let market_feed = self.subscribe_market(pair.shard, start);
        PairFeed {
            market_feed,
            client: self.clone(),
            name: pair.name.clone(),
            deferred: None,
            listing_read: None,
        }
    }
}

impl PairFeed {
    /// Returns the changes of the next update that has any. Each price is in ticks of the change's
    /// own `pair`, which `Client::get_directory` then holds.
    pub async fn next_update(&mut self) -> Result<PairChanges, ClientError> {
        loop {
            let (_, changes) = self.receive_update().await?;
            if !changes.is_empty() {
                return Ok(changes);
            }
        }
    }

    /// Returns the changes of status or mode of the next update that has any, and skips the book
    /// changes. Under a new tick size, the old listing is halted before the new one appears.
    pub async fn next_statuses(&mut self) -> Result<Vec<PairStatus>, ClientError> {
        loop {
            let (update, _) = self.receive_update().await?;
            let directory = self.client.get_directory();
            let has_name = |status: &PairStatus| {
                directory
                    .get_pair(update.shard, status.pair)
                    .is_some_and(|pair| pair.name.eq_ignore_ascii_case(&self.name))
            };
            let statuses = Vec::from_iter(update.statuses.iter().copied().filter(has_name));
            if !statuses.is_empty() {
                return Ok(statuses);
            }
        }
    }

    /// See `MarketFeed::cursor`.
    pub fn cursor(&self) -> FeedCursor {
        FeedCursor { next_index: self.next_index(), ..self.market_feed.cursor() }
    }

    pub fn next_index(&self) -> u64 {
        self.market_feed.next_index() - u64::from(self.deferred.is_some())
    }

    /// See `MarketFeed::time`.
    pub fn time(&self) -> Timestamp {
        self.market_feed.time()
    }

    /// See `MarketFeed::header_time`.
    pub fn header_time(&self) -> Timestamp {
        self.market_feed.header_time()
    }

    /// Returns the shard's next update, and its changes under the name.
    pub(super) async fn receive_update(
        &mut self,
    ) -> Result<(Arc<MarketUpdate>, PairChanges), ClientError> {
        loop {
            let update = match self.deferred.take() {
                Some(update) => update,
                None => self.market_feed.next_update().await?,
            };
            if let Some(changes) = self.select_changes(&update) {
                self.listing_read = None;
                return Ok((update, changes));
            }
            let (client, shard) = (self.client.clone(), self.deferred.insert(update).shard);
            let read = async move { client.get_markets(shard).await.map(drop) };
            let result = self.listing_read.get_or_insert_with(|| Box::pin(read)).await;
            self.listing_read = None;
            // A feed outlasts an outage.
            if !matches!(result, Err(ClientError::ReadTimeout(_))) {
                result?;
            }
        }
    }

    /// Returns `None` if the directory lacks one of the update's pairs.
    fn select_changes(&self, update: &MarketUpdate) -> Option<PairChanges> {
        let directory = self.client.get_directory();
        let has_name = |pair: PairId| {
            Some(directory.get_pair(update.shard, pair)?.name.eq_ignore_ascii_case(&self.name))
        };
        update.statuses.iter().try_for_each(|status| has_name(status.pair).map(drop))?;
        let mut changes = Vec::new();
        for (change, trade_id) in update.iter_changes() {
            changes.extend(has_name(change.pair)?.then_some((change, trade_id)));
        }
        Some(changes)
    }
}
