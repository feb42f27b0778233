//! The WebSocket channels. Each subscription is a task that ends with `None` if its queue closes.

use super::encode_json;
use super::websocket::Responder;
use crate::error::ApiError;
use crate::gateway::Services;
use crate::market_data::{BookUpdate, Level, Market};
use crate::orders::FeedUpdate;
use qcx_protocol::{AccountId, ShardId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::{broadcast, mpsc};

const SNAPSHOT_TRADE_COUNT: usize = 100;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Channel {
    Trades,
    Bbo,
    Depth,
    Orders,
    Account,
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

pub async fn stream_account(
    services: Arc<Services>,
    account: AccountId,
    after: BTreeMap<ShardId, u64>,
    skip_pruned: bool,
    responder: Responder,
    queue: mpsc::Sender<String>,
) -> Option<()> {
    let mut stream = services.orders.subscribe_reports(account);
    for (shard, index) in after {
        if let Err(error) = stream.resume_after(shard, index, skip_pruned) {
            responder.send_error(error.into());
            return None;
        }
    }
    let positions: BTreeMap<_, _> = stream.last_indexes.iter().enumerate().collect();
    responder.send_result(Ok(json!({"after": positions})));
    loop {
        let update = match stream.next_update().await {
            Ok(update) => update,
            Err(error) => {
                let message = json!({"type": "error", "id": null, "error": ApiError::from(error)});
                return queue.send(encode_json(&message)).await.ok();
            }
        };
        let (shard, feed_index) = (update.receipt_id.shard, update.receipt_id.feed_index);
        let message =
            AccountMessage { channel: Channel::Account, shard, feed_index, update: &update };
        queue.send(encode_json(&message)).await.ok()?;
    }
}

pub async fn stream_market(
    services: Arc<Services>,
    channel: Channel,
    pair: String,
    responder: Responder,
    queue: mpsc::Sender<String>,
) -> Option<()> {
    let result = services.market_data.get_market(&pair).await;
    responder.send_result(result.clone().map(drop));
    let market = result.ok()?;
    let encode_message = |message_type: &str, sequence: u64, mut message: Value| {
        message["type"] = json!(message_type);
        message["channel"] = json!(channel);
        message["pair"] = json!(pair);
        message["sequence"] = json!(sequence);
        encode_json(&message)
    };
    if channel == Channel::Trades {
        market.history.wait_for_trades(&market.pair, SNAPSHOT_TRADE_COUNT).await;
    }
    loop {
        let (mut cursor, snapshot) = MarketCursor::open(&market, channel).await;
        queue.send(encode_message("snapshot", cursor.sequence, snapshot)).await.ok()?;
        let mut sent_sequence = cursor.sequence;
        // A subscriber that falls behind starts again from a snapshot.
        while let Ok(update) = cursor.updates.recv().await
            && update.previous_sequence == cursor.sequence
        {
            let Some(mut message) = cursor.advance(channel, &update) else { continue };
            message["previous_sequence"] = json!(sent_sequence);
            message["time"] = json!(update.time);
            sent_sequence = update.sequence;
            queue.send(encode_message("update", sent_sequence, message)).await.ok()?;
        }
    }
}

struct MarketCursor {
    updates: broadcast::Receiver<Arc<BookUpdate>>,
    sequence: u64,
    best_levels: [Option<Level>; 2],
}

fn describe_sides([bids, asks]: &[impl Serialize; 2]) -> Value {
    json!({"bids": bids, "asks": asks})
}

fn describe_best_levels([bid, ask]: [Option<Level>; 2]) -> Value {
    json!({"bid": bid, "ask": ask})
}

impl MarketCursor {
    /// Returns the cursor and the snapshot that it continues.
    async fn open(market: &Market, channel: Channel) -> (Self, Value) {
        let (cursor, levels, orders) = {
            let book = market.lock_book();
            let best_levels = book.get_best_levels();
            let cursor =
                Self { updates: market.updates.subscribe(), sequence: book.sequence, best_levels };
            let levels = (channel == Channel::Depth).then(|| book.list_levels(usize::MAX));
            let orders = (channel == Channel::Orders).then(|| book.list_orders());
            (cursor, levels, orders)
        };
        let snapshot = match (levels, orders) {
            (Some(levels), _) => describe_sides(&levels),
            (_, Some(orders)) => describe_sides(&orders),
            _ if channel == Channel::Trades => {
                let trades =
                    market.history.list_trades(&market.pair, cursor.sequence, SNAPSHOT_TRADE_COUNT);
                json!({"trades": trades.await})
            }
            _ => describe_best_levels(cursor.best_levels),
        };
        (cursor, snapshot)
    }

    /// Returns `None` if `update` does not concern the channel.
    fn advance(&mut self, channel: Channel, update: &BookUpdate) -> Option<Value> {
        self.sequence = update.sequence;
        let previous_levels = std::mem::replace(&mut self.best_levels, update.best_levels);
        match channel {
            Channel::Depth => Some(describe_sides(&update.levels)),
            Channel::Orders => Some(json!({"changes": update.changes})),
            Channel::Trades if !update.trades.is_empty() => Some(json!({"trades": update.trades})),
            Channel::Bbo if previous_levels != update.best_levels => {
                Some(describe_best_levels(update.best_levels))
            }
            _ => None,
        }
    }
}
