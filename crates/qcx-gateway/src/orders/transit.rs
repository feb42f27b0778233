//! Completes, in the background, the transfers that a crash or an outage has left in transit.

use super::entry::OrderEntry;
use crate::values::iter_shards;
use qcx_protocol::{AccountId, ShardId};
use std::sync::Arc;
use std::time::Duration;

/// Limits the reads with which the accounts of a large gateway compete with its orders.
pub const MAX_CONCURRENT_COMPLETIONS: usize = 16;
/// The delays between the attempts to complete an interrupted move double from this one.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_COUNT: u32 = 12;

impl OrderEntry {
    /// Returns whether the attempt succeeded.
    async fn complete_transfers(&self, account: AccountId, shards: &[ShardId]) -> bool {
        let _permit = self.completion_permits.acquire().await;
        let result = self.get_account(account).complete_transfers_between(shards).await;
        result
            .inspect_err(|error| tracing::debug!(%account, %error, "cannot complete transfers"))
            .is_ok()
    }

    /// The attempts end after about an hour, because each one makes an idle venue commit blocks.
    pub(super) async fn retry_transfers(&self, account: AccountId, shards: &[ShardId]) {
        for attempt in 0..MAX_RETRY_COUNT {
            tokio::time::sleep(FIRST_RETRY_DELAY * (1 << attempt)).await;
            if self.complete_transfers(account, shards).await {
                return;
            }
        }
        tracing::warn!(%account, "transfers may remain in transit; see `qcx balance`");
    }

    async fn complete_with_retries(&self, account: AccountId, shards: &[ShardId]) {
        if shards.len() > 1 && !self.complete_transfers(account, shards).await {
            self.retry_transfers(account, shards).await;
        }
    }

    /// Completes what was in transit when this process started. An account in a single shard
    /// causes no read, and a shard that has not answered yet delays only its own transfers.
    pub(super) async fn complete_earlier_transfers(self: Arc<Self>, account: AccountId) {
        let get_start_index = |shard| self.get_feed(account, shard).start_index.get().copied();
        let list_readable_shards = || {
            Vec::from_iter(iter_shards(&self.sdk).filter(|&shard| get_start_index(shard) > Some(0)))
        };
        let first_shards = list_readable_shards();
        let complete_late_shards = async {
            for feed in &self.accounts[&account].shards {
                feed.wait_until(|_| feed.start_index.get().is_some()).await;
            }
            let all_shards = list_readable_shards();
            if all_shards != first_shards {
                self.complete_with_retries(account, &all_shards).await;
            }
        };
        tokio::join!(self.complete_with_retries(account, &first_shards), complete_late_shards);
    }
}
