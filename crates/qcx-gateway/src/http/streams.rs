//! A subscription's access to its connection, and the channels `account` and `status`. Each
//! subscription is a task that ends with `None` if its connection's queue closes.

use super::extractors::encode_json;
use super::framing::Delivery;
use super::responder::SubscriptionResponder;
use super::subscriptions::Channel;
use crate::clients::Reader;
use crate::error::ApiError;
use crate::orders::FeedUpdate;
use crate::quota::{Output, QuotaPermit};
use crate::services::Services;
use crate::values::{FeedCursor, ReceiptId};
use bytes::Bytes;
use qcx_protocol::{AccountId, ShardId};
use serde::Serialize;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

#[derive(Serialize)]
#[serde(tag = "type", rename = "update")]
struct AccountMessage<'a> {
    channel: Channel,
    shard: ShardId,
    feed_index: u64,
    #[serde(flatten)]
    update: &'a FeedUpdate,
}

#[derive(Default, PartialEq, Serialize)]
#[serde(tag = "type", rename = "status")]
struct StatusMessage {
    unavailable_shards: BTreeSet<ShardId>,
    forbidden_shards: BTreeSet<ShardId>,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pruned_shards: BTreeSet<ShardId>,
}

pub struct Subscriber {
    pub services: Arc<Services>,
    pub reader: Reader,
    queue: mpsc::Sender<Delivery>,
    /// Has one permit, which a `Slot` holds until its messages are written.
    slot_permits: Arc<Semaphore>,
    _permit: QuotaPermit,
}

/// The right to put one delivery into a connection's queue.
pub struct Slot<'a> {
    entry: mpsc::Permit<'a, Delivery>,
    permit: OwnedSemaphorePermit,
}

impl Slot<'_> {
    pub fn send_output(self, output: Output) {
        self.entry.send(Delivery { _slot_permit: Some(self.permit), ..output.into() });
    }

    /// Messages that all subscribers share count towards no client's quota.
    pub fn send_shared(self, texts: Vec<Bytes>) {
        self.entry.send(Delivery { texts, _output_permit: None, _slot_permit: Some(self.permit) });
    }
}

impl Subscriber {
    pub fn new(
        services: Arc<Services>,
        reader: Reader,
        queue: mpsc::Sender<Delivery>,
        permit: QuotaPermit,
    ) -> Self {
        Self { services, reader, queue, slot_permits: Semaphore::new(1).into(), _permit: permit }
    }

    /// Waits until the messages of the previous slot are written.
    pub async fn reserve_slot(&self) -> Option<Slot<'_>> {
        let permit = self.slot_permits.clone().acquire_owned().await.ok()?;
        let entry = self.queue.reserve().await.ok()?;
        // The public listener's threads serve no orders.
        if !self.reader.is_anonymous {
            drop(self.reader.quota.wait_for_turn().await);
        }
        Some(Slot { entry, permit })
    }

    pub async fn send_message(&self, message: &(impl Serialize + Sync)) -> Option<()> {
        self.reserve_slot()
            .await?
            .send_output(self.reader.quota.reserve_output(encode_json(message)).await);
        Some(())
    }

    pub async fn stream_account(
        self,
        account: AccountId,
        after: BTreeMap<ShardId, FeedCursor>,
        skip_pruned: bool,
        responder: SubscriptionResponder,
    ) -> Option<()> {
        let start_time = jiff::Timestamp::now();
        self.services.orders.wait_until_started(account).await;
        if !skip_pruned && let Err(error) = self.services.orders.check_no_feed_gap(account) {
            responder.into_inner().send_error(error);
            return None;
        }
        let mut unread_shards = self.services.orders.list_unread_shards(account);
        unread_shards.retain(|shard| !after.contains_key(shard));
        // The gateway can read such a shard's history after the subscription has started.
        let mut start_times =
            BTreeMap::from_iter(unread_shards.iter().map(|&shard| (shard, start_time)));
        let mut stream = self.services.orders.subscribe_reports(account);
        for (shard, cursor) in after {
            let result = match cursor.parse_time() {
                Some(time) => {
                    start_times.insert(shard, time);
                    stream.resume_at_time(shard, time, skip_pruned).map_err(ApiError::from)
                }
                None => stream.resume_at_cursor(shard, &cursor, skip_pruned),
            };
            if let Err(error) = result {
                responder.into_inner().send_error(error);
                return None;
            }
        }
        let positions: BTreeMap<_, _> = stream.last_indexes.iter().enumerate().collect();
        let describe = |ids: BTreeMap<ShardId, ReceiptId>| {
            let ids = ids.into_iter().map(|(shard, id)| (shard, id.to_string()));
            let times = start_times.iter().map(|(&shard, time)| (shard, time.to_string()));
            json!({"after": positions, "receipt_ids": BTreeMap::from_iter(ids.chain(times))})
        };
        let result = stream.list_positions().map(describe).map_err(ApiError::from);
        responder.into_inner().send_result(result.clone());
        result.ok()?;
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
                    slot.send(quota.encode_update(|| encode_json(&message)).await.into());
                    return Some(());
                }
            };
            let (shard, feed_index) = (update.receipt_id.shard, update.receipt_id.feed_index);
            if let Some(&time) = start_times.get(&shard) {
                let is_live = unread_shards.contains(&shard)
                    && self.services.orders.is_live_update(account, update.receipt_id);
                if update.time.to_utc() < time && !is_live {
                    continue;
                }
                start_times.remove(&shard);
            }
            let message =
                AccountMessage { channel: Channel::Account, shard, feed_index, update: &update };
            let encode_message = || update.run_job(|| encode_json(&message));
            slot.send(quota.encode_update(encode_message).await.into());
        }
    }
}

/// Tells a connection each time that the set of shards that deliver no updates changes.
pub async fn stream_outages(subscriber: Subscriber, account: Option<AccountId>) -> Option<()> {
    let Subscriber { services, .. } = &subscriber;
    let (mut unavailable, no_shards) =
        (services.health.unavailable_shards.subscribe(), watch::Sender::default());
    let mut forbidden =
        account.map_or(no_shards.subscribe(), |id| services.orders.watch_forbidden_shards(id));
    let mut pruned =
        account.map_or(no_shards.subscribe(), |id| services.orders.watch_pruned_shards(id));
    let mut sent_status = StatusMessage::default();
    loop {
        let status = StatusMessage {
            unavailable_shards: unavailable.borrow_and_update().clone(),
            forbidden_shards: forbidden.borrow_and_update().clone(),
            pruned_shards: pruned.borrow_and_update().clone(),
        };
        if status != sent_status {
            subscriber.send_message(&status).await?;
            sent_status = status;
        }
        tokio::select! {
            result = unavailable.changed() => result.ok()?,
            result = forbidden.changed() => result.ok()?,
            result = pruned.changed() => result.ok()?,
        }
    }
}
