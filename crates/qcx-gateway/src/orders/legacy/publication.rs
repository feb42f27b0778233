//! Writes imported client order IDs into the venue's history, so that every gateway learns them.

use crate::error::StoreError;
use crate::orders::entry::OrderEntry;
use crate::orders::ids::{IdRecord, IdUsage, StoredRequest};
use crate::orders::keys::{Key, UNPUBLISHED_ID_TAG, encode_account_prefix};
use crate::orders::label::{CARRIER_ACTION, ImportedEvent, Label, Purpose};
use crate::orders::report::FeedUpdate;
use crate::orders::state::State;
use crate::orders::tracker::describe_request;
use crate::values::{OrderId, ReceiptId};
use futures_util::future::join_all;
use qcx_protocol::{AccountId, ShardId};
use std::sync::Arc;
use std::time::Duration;

const CHUNK_ID_COUNT: usize = 1024;
/// Each chunk is read after the previous one's removals have been committed.
const CHUNK_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Exceeds the 3 s for which a signed request of release 0.1.0 is valid.
const IMPORTED_REQUEST_LIFETIME: Duration = Duration::from_secs(4);

impl State {
    /// Whether release 0.1.0 has sent an event for the unused `id`, whose outcome is not known yet.
    pub fn is_import_pending(&mut self, id: &str) -> Result<bool, StoreError> {
        let key = Key::UnpublishedId(self.account, id);
        Ok(!self.are_imports_final && self.store.read_bytes(key, |_| ())?.is_some())
    }

    /// Applies a published label to its event, unless this gateway has imported the label itself.
    pub fn import_label(
        &mut self,
        shard: ShardId,
        label: Label,
        ImportedEvent { number, order, feed_index }: ImportedEvent,
    ) -> Result<(), StoreError> {
        if self.find_id_record(&label.client_order_id, shard)?.is_some() {
            return Ok(());
        }
        let to_id = |number| OrderId { shard, number };
        let (receipt_id, order_id) = (ReceiptId::new(shard, feed_index), order.map(to_id));
        let usage = match label.fingerprint.zip(number) {
            Some((fingerprint, number)) => {
                IdUsage::Executed(StoredRequest { fingerprint, number, order_id, receipt_id })
            }
            None => IdUsage::Pruned { order_id, receipt_id: Some(receipt_id) },
        };
        self.save_id_record(&label.client_order_id, IdRecord { shard, usage })?;
        let Some(event_id) = number.map(to_id) else { return Ok(()) };
        let info = describe_request(event_id, Some(label));
        if order_id == Some(event_id) {
            let key = Key::ImportedOrder(self.account, event_id);
            self.store.insert(key, &(&info.client_order_id, &info.source));
        }
        if let Some(mut order) = self.find_order(event_id)?
            && order.client_order_id.is_none()
        {
            order.client_order_id.clone_from(&info.client_order_id);
            order.source.clone_from(&info.source);
            self.save_order(&order);
        }
        let key = Key::Update(self.account, receipt_id);
        if let Some(mut update) = self.store.get::<FeedUpdate>(key)? {
            for report in &mut update.reports {
                if report.request.as_ref().is_some_and(|request| request.event_id == event_id) {
                    report.request = Some(info.clone());
                }
            }
            self.store.insert(key, &update);
        }
        Ok(())
    }
}

impl OrderEntry {
    pub(in crate::orders) fn list_unpublished_labels(
        &self,
        account: AccountId,
    ) -> Result<Vec<Label>, StoreError> {
        self.database
            .list_values(&encode_account_prefix(UNPUBLISHED_ID_TAG, account), CHUNK_ID_COUNT)
    }

    pub(in crate::orders) async fn publish_imported_ids(
        self: &Arc<Self>,
        account: AccountId,
    ) -> Result<(), StoreError> {
        let list_labels = || self.list_unpublished_labels(account);
        if list_labels()?.is_empty() {
            return Ok(());
        }
        // That release's events have no tags, so no shard would recognize their repetitions.
        tokio::time::sleep(IMPORTED_REQUEST_LIFETIME).await;
        while let Err(error) = self.read_all_feeds(account).await {
            tracing::warn!(%account, error.message, "cannot read the outcomes of imported requests");
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        self.dispatch_calls(account, |dispatcher| dispatcher.state.are_imports_final = true);
        while let labels = list_labels()?
            && !labels.is_empty()
        {
            let results = join_all(labels.into_iter().map(|label| self.publish_id(account, label)));
            let errors = results.await.into_iter().collect::<Result<Vec<_>, _>>()?;
            let mut interval = CHUNK_INTERVAL;
            if let Some(error) = errors.into_iter().flatten().next() {
                tracing::warn!(%account, %error, "an imported client order ID is not published yet");
                interval = RETRY_INTERVAL;
            }
            tokio::time::sleep(interval).await;
        }
        tracing::info!(%account, "published all imported client order IDs");
        Ok(())
    }

    /// Returns the venue's refusal, if there is one. A request that never executed is dropped.
    async fn publish_id(
        &self,
        account: AccountId,
        label: Label,
    ) -> Result<Option<qcx_client::ClientError>, StoreError> {
        let id = label.client_order_id.clone();
        // That release's IDs were unique across shards.
        let record = self.lock_state(account).list_id_records(&id)?.into_iter().next();
        if let Some(record) = record
            && let Some(receipt_id) = record.get_receipt_id()
        {
            let (order_id, number) = match record.usage {
                IdUsage::Executed(request) => (request.order_id, Some(request.number)),
                _ => (record.get_order_id(), None),
            };
            let action = {
                let mut state = self.lock_state(account);
                let order = order_id.map(|id| state.find_order(id)).transpose()?.flatten();
                let placed = order.filter(|order| order.client_order_id.as_ref() == Some(&id));
                let purpose = Some(Purpose::Import(ImportedEvent {
                    number: number.or(placed.map(|order| order.order_id.number)),
                    order: order_id.map(|id| id.number),
                    feed_index: receipt_id.feed_index,
                }));
                state.add_tag(receipt_id.shard, Label { purpose, ..label }, CARRIER_ACTION)?
            };
            let sender = self.get_account(account).without_chaining();
            if let Err(error) = sender.submit_action(receipt_id.shard, action).await {
                return Ok(Some(error));
            }
        }
        self.lock_state(account).store.remove(Key::UnpublishedId(account, &id));
        Ok(None)
    }
}
