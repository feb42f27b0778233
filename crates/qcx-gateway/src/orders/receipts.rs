//! Serves receipts: recent ones from memory, and older ones from the venue's history.

use super::entry::OrderEntry;
use crate::error::{ApiResult, ErrorCode};
use crate::values::ReceiptId;
use qcx_client::{CertifiedUpdate, Client, ClientConfig};
use qcx_protocol::AccountId;
use qcx_protocol::receipt::Receipt;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;

const MAX_CONCURRENT_LOOKUPS: usize = 4;

pub struct Receipts {
    sdk_config: ClientConfig,
    timeout: Duration,
    lookup_permits: Semaphore,
}

impl Receipts {
    pub fn new(sdk_config: ClientConfig, timeout: Duration) -> Self {
        let lookup_permits = Semaphore::new(MAX_CONCURRENT_LOOKUPS);
        Self { sdk_config, timeout, lookup_permits }
    }

    async fn fetch_receipt(
        &self,
        orders: &OrderEntry,
        account: AccountId,
        id: ReceiptId,
    ) -> ApiResult<Receipt> {
        let fetch_receipt = async {
            let _permit = self.lookup_permits.acquire().await;
            let topology = orders.sdk.get_topology().await?;
            // The keys that have retired since the start must not authenticate a node.
            let committee_changes = orders.sdk.get_status().await?.committee_changes;
            let config = ClientConfig { committee_changes, ..self.sdk_config.clone() };
            // A subscription on the shared client would rewind the account's live feed.
            let sdk = Client::new(orders.sdk.genesis(), &topology, config)?;
            let key = orders.get_key(account);
            let account = sdk.with_timeout(self.timeout).open_account(account, key);
            let mut feed = account
                .resume_feed(id.shard, qcx_client::FeedCursor::new_unchecked(id.feed_index))
                .await?;
            Ok(feed.next_update().await?.to_receipt())
        };
        tokio::time::timeout(self.timeout, fetch_receipt).await.unwrap_or_else(|_| {
            Err(ErrorCode::Unavailable.with_message(format!("no node delivered receipt {id}")))
        })
    }
}

impl OrderEntry {
    /// Like `get_receipt`, for an ID that a client may have kept from before a disaster recovery.
    pub async fn get_exact_receipt(&self, account: AccountId, id: ReceiptId) -> ApiResult<Receipt> {
        let receipt = self.get_receipt(account, id).await?;
        let header_epoch = receipt.certificate.header.epoch;
        let actual = match self.get_feed(account, id.shard).check_no_gap(id.shard) {
            // The epoch of an update without a sequence number depends on the updates before it.
            Err(error) if id.feed_index > self.get_feed(account, id.shard).get_index() => {
                ReceiptId::from_update(&receipt.update).ok_or(error)?
            }
            _ => self.lock_state(account).identify_update(
                &receipt.update,
                id.feed_index,
                header_epoch,
            )?,
        };
        if actual != id {
            return Err(ErrorCode::NotFound.with_message(format!(
                "receipt {id} does not exist; {actual} has its feed_index, which a disaster recovery may have reused"
            )));
        }
        Ok(receipt)
    }

    pub async fn get_receipt(&self, account: AccountId, id: ReceiptId) -> ApiResult<Receipt> {
        if let Some(certified) = self.find_recent_receipt(account, id) {
            return Ok(certified.to_receipt());
        }
        let summary = self.get_summary(account, id.shard).await?;
        if !summary.is_some_and(|summary| (1..=summary.feed_index).contains(&id.feed_index)) {
            return Err(ErrorCode::NotFound.with_message(format!("receipt {id} does not exist")));
        }
        self.receipts.fetch_receipt(self, account, id).await
    }

    fn find_recent_receipt(
        &self,
        account: AccountId,
        id: ReceiptId,
    ) -> Option<Arc<CertifiedUpdate>> {
        let feed = self.accounts[&account].shards.get(usize::from(id.shard.0))?;
        let receipts = feed.recent_receipts.lock();
        receipts.iter().find(|receipt| receipt.update.feed_index == Some(id.feed_index)).cloned()
    }
}
