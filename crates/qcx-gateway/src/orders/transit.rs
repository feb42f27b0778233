//! Completes, in the background, the transfers that a crash or an outage has left in transit.

use super::entry::OrderEntry;
use super::report::{FeedUpdate, FundsKind, Report};
use crate::values::iter_shards;
use qcx_protocol::{AccountId, ShardId};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Limits the reads with which the accounts of a large gateway compete with its orders.
pub const MAX_CONCURRENT_COMPLETIONS: usize = 16;
/// The delays between the attempts to complete an interrupted move double from this one.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_COUNT: u32 = 12;
/// The sender of a debit has this long to credit it.
const CHECK_DELAY: Duration = Duration::from_secs(2);

/// The transfers that the feeds have shown since the last check, whose sender may have stopped.
#[derive(Default)]
pub struct UncheckedTransfers {
    /// Their sources and destinations.
    shards: BTreeSet<ShardId>,
    is_check_due: bool,
}

impl OrderEntry {
    /// Notes the debits of `update`. Those of another gateway's clients are checked without a request.
    pub(super) fn record_debits(self: &Arc<Self>, account: AccountId, update: &FeedUpdate) {
        let source = update.receipt_id.shard;
        for Report { funds, request, .. } in &update.reports {
            let debit = funds.as_ref().filter(|funds| funds.kind == FundsKind::TransferOut);
            let Some(destination) = debit.and_then(|debit| debit.other_shard) else { continue };
            let mut state = self.lock_state(account);
            state.unchecked_transfers.shards.extend([source, destination]);
            let is_foreign = request.as_ref().is_some_and(|request| {
                request.source.is_some()
                    && state.last_own_events.get(&source) != Some(&request.event_id.number)
            });
            drop(state);
            if is_foreign {
                self.schedule_transfer_check(account);
            }
        }
    }

    /// Completes the unchecked transfers after `CHECK_DELAY`.
    pub(super) fn schedule_transfer_check(self: &Arc<Self>, account: AccountId) {
        let transfers = &mut self.lock_state(account).unchecked_transfers;
        if transfers.shards.is_empty() || std::mem::replace(&mut transfers.is_check_due, true) {
            return;
        }
        let entry = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(CHECK_DELAY).await;
            let shards = std::mem::take(&mut entry.lock_state(account).unchecked_transfers).shards;
            entry.complete_with_retries(account, &Vec::from_iter(shards)).await;
        });
    }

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
