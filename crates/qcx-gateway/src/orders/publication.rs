//! Writes imported client order IDs into the venue's history, so that every gateway learns them.

use super::entry::OrderEntry;
use super::keys::{Key, UNPUBLISHED_ID_TAG, encode_account_prefix};
use super::label::{CARRIER_ACTION, ImportedEvent, Label};
use super::state::Binding;
use crate::error::StoreError;
use futures_util::future::join_all;
use qcx_protocol::AccountId;
use std::sync::Arc;
use std::time::Duration;

const CHUNK_ID_COUNT: usize = 1024;
/// Each chunk is read after the previous one's removals have been committed.
const CHUNK_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Exceeds the 3 s for which a signed request of release 0.1.0 is valid.
const IMPORTED_REQUEST_LIFETIME: Duration = Duration::from_secs(4);

impl OrderEntry {
    pub(super) fn list_unpublished_labels(
        &self,
        account: AccountId,
    ) -> Result<Vec<Label>, StoreError> {
        self.database
            .list_values(&encode_account_prefix(UNPUBLISHED_ID_TAG, account), CHUNK_ID_COUNT)
    }

    pub(super) async fn publish_imported_ids(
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
        let (number, order_id, receipt_id) =
            match self.read_record(account, Key::Request(account, &id))? {
                Some(Binding::Active(request)) => {
                    (Some(request.number), request.order_id, Some(request.receipt_id))
                }
                Some(Binding::Expired { order_id, receipt_id }) => (None, order_id, receipt_id),
                None => (None, None, None),
            };
        if let Some(receipt_id) = receipt_id {
            let action = {
                let mut state = self.lock_state(account);
                let order = order_id.map(|id| state.find_order(id)).transpose()?.flatten();
                let placed = order.filter(|order| order.client_order_id.as_ref() == Some(&id));
                let import = Some(ImportedEvent {
                    number: number.or(placed.map(|order| order.order_id.number)),
                    order: order_id.map(|id| id.number),
                    feed_index: receipt_id.feed_index,
                });
                state.add_tag(receipt_id.shard, Label { import, ..label }, CARRIER_ACTION)?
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
