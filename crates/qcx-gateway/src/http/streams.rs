//! The WebSocket channels. Each subscription is a task that ends with `None` if its queue closes.

use super::extractors::encode_json;
use super::responder::SubscriptionResponder;
use crate::clients::Reader;
use crate::error::ApiError;
use crate::market_data::{Book, BookUpdate, Level, Market};
use crate::orders::FeedUpdate;
use crate::quota::Output;
use crate::services::Services;
use crate::values::{FeedCursor, Time};
use qcx_protocol::{AccountId, ShardId};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, broadcast, mpsc, watch};

const SNAPSHOT_TRADE_COUNT: usize = 100;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Channel {
    Trades,
    Bbo,
    Depth,
    Orders,
    Account,
    Status,
}

#[derive(Serialize)]
#[serde(tag = "type", rename = "update")]
struct AccountMessage<'a> {
    channel: Channel,
    shard: ShardId,
    feed_index: u64,
    #[serde(flatten)]
    update: &'a FeedUpdate,
}

#[derive(Serialize)]
struct MarketMessage<'a, T> {
    #[serde(flatten)]
    kind: MessageKind,
    channel: Channel,
    pair: &'a str,
    sequence: u64,
    #[serde(flatten)]
    fields: BTreeMap<&'a str, T>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum MessageKind {
    Snapshot,
    Update { previous_sequence: u64, time: Time, header_time: Time },
}

#[derive(Default, PartialEq, Serialize)]
#[serde(tag = "type", rename = "status")]
struct StatusMessage {
    unavailable_shards: BTreeSet<ShardId>,
    forbidden_shards: BTreeSet<ShardId>,
}

pub struct Subscriber {
    pub services: Arc<Services>,
    pub reader: Reader,
    pub queue: mpsc::Sender<Output>,
    pub _permit: OwnedSemaphorePermit,
}

impl Subscriber {
    async fn send_update(&self, encode: impl FnOnce() -> String) -> Option<()> {
        self.queue.reserve().await.ok()?.send(self.reader.quota.encode_update(encode).await);
        Some(())
    }

    pub async fn stream_account(
        self,
        account: AccountId,
        after: BTreeMap<ShardId, FeedCursor>,
        skip_pruned: bool,
        responder: SubscriptionResponder,
    ) -> Option<()> {
        self.services.orders.wait_until_started(account).await;
        let mut stream = self.services.orders.subscribe_reports(account);
        for (shard, cursor) in after {
            if let Err(error) = stream.resume_at_cursor(shard, &cursor, skip_pruned) {
                responder.into_inner().send_error(error);
                return None;
            }
        }
        let positions: BTreeMap<_, _> = stream.last_indexes.iter().enumerate().collect();
        responder.into_inner().send_result(Ok(json!({"after": positions})));
        let quota = &self.reader.quota;
        loop {
            let slot = self.queue.reserve().await.ok()?;
            let _guard =
                if stream.is_replaying() { Some(quota.replay_lock.lock().await) } else { None };
            let update = match stream.next_update().await {
                Ok(update) => update,
                Err(error) => {
                    let message =
                        json!({"type": "error", "id": null, "error": ApiError::from(error)});
                    slot.send(quota.encode_update(|| encode_json(&message)).await);
                    return Some(());
                }
            };
            let (shard, feed_index) = (update.receipt_id.shard, update.receipt_id.feed_index);
            let message =
                AccountMessage { channel: Channel::Account, shard, feed_index, update: &update };
            slot.send(quota.encode_update(|| encode_json(&message)).await);
        }
    }

    pub async fn stream_market(
        self,
        channel: Channel,
        pair: String,
        responder: SubscriptionResponder,
    ) -> Option<()> {
        let result = self.services.market_data.get_market(&pair, (&self.reader).into()).await;
        responder.into_inner().send_result(result.clone().map(drop));
        let market = result.ok()?;
        if channel == Channel::Trades {
            market.history.wait_for_trades(&market.name, SNAPSHOT_TRADE_COUNT).await;
        }
        loop {
            let mut cursor = self.send_snapshot(market.clone(), channel).await?;
            let mut sent_sequence = cursor.sequence;
            // A subscriber that falls behind starts again from a snapshot.
            while let Ok(Some(update)) = cursor.updates.recv().await {
                if cursor.apply_update(&update) {
                    self.send_update(|| cursor.encode_update(&update, sent_sequence)).await?;
                    sent_sequence = update.sequence;
                }
            }
        }
    }

    /// Returns the cursor that continues the snapshot.
    async fn send_snapshot(&self, market: Arc<Market>, channel: Channel) -> Option<MarketCursor> {
        let (slot, quota) = (self.queue.reserve().await.ok()?, &self.reader.quota);
        let kind = MessageKind::Snapshot;
        let (output, cursor) = match channel {
            Channel::Depth => {
                let list_levels = |book: &Book| book.list_levels(usize::MAX);
                quota.run_bulk_job(move || encode_book(market, channel, list_levels)).await
            }
            Channel::Orders => {
                quota.run_bulk_job(move || encode_book(market, channel, Book::list_orders)).await
            }
            _ => {
                let (cursor, ()) = MarketCursor::open(&market, channel, |_| ());
                let text = if channel == Channel::Trades {
                    let Market { history, name, .. } = &*market;
                    history.wait_for_update(cursor.sequence).await;
                    let trades = history.list_trades(name, cursor.sequence, SNAPSHOT_TRADE_COUNT);
                    cursor.encode_message(kind, [("trades", trades)])
                } else {
                    cursor.encode_message(kind, ["bid", "ask"].into_iter().zip(cursor.best_levels))
                };
                (quota.reserve_output(text).await, cursor)
            }
        };
        slot.send(output);
        Some(cursor)
    }
}

/// Tells a connection each time that the set of shards that deliver no updates changes.
pub async fn stream_outages(subscriber: Subscriber, account: Option<AccountId>) -> Option<()> {
    let Subscriber { services, reader, queue, .. } = &subscriber;
    let (mut unavailable, no_shards) =
        (services.health.unavailable_shards.subscribe(), watch::Sender::default());
    let mut forbidden =
        account.map_or(no_shards.subscribe(), |id| services.orders.watch_forbidden_shards(id));
    let mut sent_status = StatusMessage::default();
    loop {
        let status = StatusMessage {
            unavailable_shards: unavailable.borrow_and_update().clone(),
            forbidden_shards: forbidden.borrow_and_update().clone(),
        };
        if status != sent_status {
            queue.send(reader.quota.encode_update(|| encode_json(&status)).await).await.ok()?;
            sent_status = status;
        }
        tokio::select! {
            result = unavailable.changed() => result.ok()?,
            result = forbidden.changed() => result.ok()?,
        }
    }
}

fn encode_book<T: Serialize>(
    market: Arc<Market>,
    channel: Channel,
    list_sides: impl FnOnce(&Book) -> [T; 2],
) -> (String, MarketCursor) {
    let (cursor, sides) = MarketCursor::open(&market, channel, list_sides);
    (cursor.encode_message(MessageKind::Snapshot, ["bids", "asks"].into_iter().zip(sides)), cursor)
}

struct MarketCursor {
    market: Arc<Market>,
    channel: Channel,
    updates: broadcast::Receiver<Option<Arc<BookUpdate>>>,
    sequence: u64,
    best_levels: [Option<Level>; 2],
}

impl MarketCursor {
    /// Also passes the book at the cursor's position to `read_book`.
    fn open<T>(
        market: &Arc<Market>,
        channel: Channel,
        read_book: impl FnOnce(&Book) -> T,
    ) -> (Self, T) {
        let book = market.lock_book();
        let (updates, best_levels) = (market.updates.subscribe(), book.get_best_levels());
        let (market, sequence) = (market.clone(), book.sequence);
        (Self { market, channel, updates, sequence, best_levels }, read_book(&book))
    }

    /// Returns whether `update` concerns the channel.
    fn apply_update(&mut self, update: &BookUpdate) -> bool {
        self.sequence = update.sequence;
        let previous_levels = std::mem::replace(&mut self.best_levels, update.best_levels);
        match self.channel {
            Channel::Trades => !update.trades.is_empty(),
            Channel::Bbo => previous_levels != update.best_levels,
            _ => true,
        }
    }

    fn encode_update(&self, update: &BookUpdate, previous_sequence: u64) -> String {
        let BookUpdate { time, header_time, .. } = *update;
        let kind = MessageKind::Update { previous_sequence, time, header_time };
        match self.channel {
            Channel::Depth => {
                self.encode_message(kind, ["bids", "asks"].into_iter().zip(&update.levels))
            }
            Channel::Orders => self.encode_message(kind, [("changes", &update.changes)]),
            Channel::Trades => self.encode_message(kind, [("trades", &update.trades)]),
            _ => self.encode_message(kind, ["bid", "ask"].into_iter().zip(update.best_levels)),
        }
    }

    fn encode_message(
        &self,
        kind: MessageKind,
        fields: impl IntoIterator<Item = (&'static str, impl Serialize)>,
    ) -> String {
        let Self { channel, sequence, ref market, .. } = *self;
        let (pair, fields) = (&market.name, fields.into_iter().collect());
        encode_json(&MarketMessage { kind, channel, pair, sequence, fields })
    }
}
