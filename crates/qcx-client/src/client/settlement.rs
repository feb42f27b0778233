//! Keeps every uncredited debit in its source's list, from which the totals count it.
//!
//! Before rules version 6, a source drops its oldest debit, so the client credits it in time. From
//! then on, the source drops only the debits that the client settles after reading their credits.

use super::Account;
use super::snapshot::Debit;
use super::totals::{COMPLETION_TIMEOUT, FAST_READ_TIMEOUT};
use futures_util::future::join_all;
use qcx_protocol::event::Action;
use qcx_protocol::funds::{DebitRange, MAX_LISTED_DEBITS, RECENT_TRANSFER_COUNT};
use qcx_protocol::{AccountId, Sequence, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

/// How many debits beyond `RECENT_TRANSFER_COUNT` start a settlement.
const SETTLEMENT_THRESHOLD: usize = 64;

/// Lets only one of a burst of transfers settle its source.
#[derive(Default)]
pub(super) struct RunningSettlements(Mutex<BTreeMap<(AccountId, ShardId), Weak<()>>>);

impl RunningSettlements {
    /// Returns `None` while an earlier result for `account` and `source` exists.
    fn try_start(&self, account: AccountId, source: ShardId) -> Option<Arc<()>> {
        let mut settlements = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        settlements.retain(|_, token| token.strong_count() > 0);
        (!settlements.contains_key(&(account, source))).then(|| {
            let token = Arc::new(());
            settlements.insert((account, source), Arc::downgrade(&token));
            token
        })
    }
}

fn list_destinations(debits: &[Debit]) -> BTreeSet<ShardId> {
    debits.iter().map(|(_, debit)| debit.destination).collect()
}

/// Returns the longest ranges of `debits` that have only `credited` sequence numbers.
fn list_credited_ranges(debits: &[Debit], credited: &BTreeSet<Sequence>) -> Vec<DebitRange> {
    let to_range = |run: &[Debit]| {
        let (first_sequence, last_sequence) = (run.first()?.1.sequence, run.last()?.1.sequence);
        Some(DebitRange { first_sequence, last_sequence })
    };
    debits.split(|(_, debit)| !credited.contains(&debit.sequence)).filter_map(to_range).collect()
}

impl Account {
    /// Precedes a debit in `source`. A failure is ignored, because only a full list stops that debit.
    pub(super) async fn maintain_debit_list(&self, source: ShardId) {
        let Ok(funds) = self.read_funds(source, Vec::new()).await else { return };
        let debits = Vec::from_iter(funds.value.transfers.debits.iter().map(|&it| (source, it)));
        // A longer list shows that the source has rules version 6.
        let old_count = debits.len().saturating_sub(RECENT_TRANSFER_COUNT);
        if old_count == 0 {
            let end = debits.len().saturating_sub(RECENT_TRANSFER_COUNT / 2);
            self.try_complete_debits(&debits[..end]).await;
        } else if old_count >= SETTLEMENT_THRESHOLD
            && let Some(_token) = self.client.shared.settlements.try_start(self.id(), source)
        {
            self.settle_debits(source, &debits[..old_count]).await;
        }
    }

    async fn try_complete_debits(&self, debits: &[Debit]) {
        let destinations = list_destinations(debits).into_iter();
        join_all(destinations.map(|shard| self.try_complete_incoming(shard, debits))).await;
    }

    /// Settles those of `debits` whose destination shows their credit in time, and completes the
    /// uncredited ones for the next settlement. `debits` are consecutive in the list of `source`.
    async fn settle_debits(&self, source: ShardId, debits: &[Debit]) {
        // Near the limit, the debit depends on this, so it also waits for distant shards.
        let min_timeout = match debits.len() >= MAX_LISTED_DEBITS / 2 {
            true => self.client.get_remaining_timeout() / 3,
            false => Duration::ZERO,
        };
        let reader = self.limit_timeout(FAST_READ_TIMEOUT.max(min_timeout));
        let reads = list_destinations(debits).into_iter().map(async |destination| {
            Some((destination, reader.list_incoming_debits(destination, debits).await.ok()?))
        });
        let uncredited = BTreeMap::from_iter(join_all(reads).await.into_iter().flatten());
        let credited = debits.iter().filter(|(_, debit)| {
            uncredited.get(&debit.destination).is_some_and(|list| {
                list.binary_search_by_key(&debit.sequence, |(_, it)| it.sequence).is_err()
            })
        });
        let credited = credited.map(|(_, debit)| debit.sequence).collect();
        let sender = self.limit_timeout(COMPLETION_TIMEOUT.max(min_timeout)).without_chaining();
        let settlements = Vec::from_iter(
            (list_credited_ranges(debits, &credited).into_iter())
                .map(|range| sender.submit_action(source, Action::SettleDebits(range))),
        );
        _ = sender.complete_debits(uncredited.into_values().flatten().collect()).await;
        join_all(settlements).await;
    }
}
