//! Follows each account's certified feeds, and streams the resulting reports without gaps.

use super::entry::{OrderEntry, ShardFeed};
use super::expiry_notices::Notice;
use super::keys::Key;
use super::label::CARRIER_ACTION;
use super::large_updates::LargeUpdate;
use super::queue::Reply;
use super::report::{FeedUpdate, iter_event_reports, summarize_reports};
use super::state::{State, find_terms};
use super::tracker::Tracker;
use crate::clients::Principal;
use crate::error::{ApiResult, ErrorCode, GatewayError, StoreError};
use crate::values::{FeedCursor, OrderId, ReceiptId, Time, iter_shards};
use qcx_client::{CertifiedUpdate, ClientError, MarketDirectory};
use qcx_protocol::capability::Capability;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::{Outcome, Record, RejectReason, RemovalCause};
use qcx_protocol::query::QueryError;
use qcx_protocol::{AccountId, Sequence, ShardId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::broadcast;

/// Applies after a failure, such as a revoked key.
const SUBSCRIBE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_RECENT_RECEIPTS: usize = 256;

/// Whether `record` names a pair or an asset that `directory` lacks, or a replaced listing.
/// The listings were last read at `read_sequence`, so one read covers a whole backlog.
fn needs_listings(
    record: &Record,
    shard: ShardId,
    directory: &MarketDirectory,
    read_sequence: Option<Sequence>,
) -> bool {
    let pair = match record {
        _ if record.get_sequence() <= read_sequence => None,
        Record::Executed { outcome: Outcome::Rejected(RejectReason::PairDelisted), .. }
        | Record::OrderRemoved { cause: RemovalCause::PairDelisted, .. } => return true,
        // Its pair is listed in at most one shard.
        Record::Executed { event, .. } if event.action == CARRIER_ACTION => None,
        Record::Executed { event, .. } => match event.action {
            Action::Reduce { pair, .. } | Action::CancelAll { pair } => Some(pair),
            Action::Deposit { asset, .. }
            | Action::Withdraw { asset, .. }
            | Action::TransferOut { asset, .. } => {
                return directory.find_asset(shard, &directory.format_asset(shard, asset)).is_err();
            }
            ref action => find_terms(action).map(|order| order.pair),
        },
        Record::MakerFill { pair, .. } => Some(*pair),
        Record::Triggered(triggered) => Some(triggered.order.pair),
        _ => None,
    };
    pair.is_some_and(|pair| directory.get_pair(shard, pair).is_none())
}

/// An update, and the calls that it settles in record order.
pub struct AppliedUpdate {
    update: Arc<FeedUpdate>,
    completed: VecDeque<(OrderId, Reply)>,
}

impl AppliedUpdate {
    pub fn send_answers(mut self) {
        for (event_id, reports) in iter_event_reports(&self.update) {
            if let Some((_, reply)) = self.completed.pop_front_if(|(id, _)| *id == event_id) {
                reply(summarize_reports(self.update.receipt_id, reports));
            }
        }
    }
}

impl State {
    /// Applies the next update of `feed`, which has its own time and its header's.
    pub(super) fn apply_records(
        &mut self,
        directory: &MarketDirectory,
        feed: &ShardFeed,
        id: ReceiptId,
        (time, header_time): (Time, Time),
        records: &[Record],
    ) -> Result<AppliedUpdate, StoreError> {
        let account = self.account;
        let mut tracker = Tracker::new(self, directory, id, time, header_time);
        let result = tracker.apply_records(records);
        let (update, completed) = (Arc::new(tracker.update), tracker.completed);
        self.is_poisoned |= result.is_err();
        result?;
        self.store.insert(Key::Update(account, id), &update);
        self.index_update(&update);
        self.store.insert(Key::FeedIndex(account, id.shard), &id.feed_index);
        if let Some(start_index) = feed.start_index.get().filter(|&&start| start > id.feed_index) {
            self.store.insert(Key::CatchUpIndex(account, id.shard), start_index);
        }
        if id.feed_index == 1 {
            self.queues.shard_entries.insert(id.shard, (self.queues.last_serial, None));
            self.queues.unapplied_notices.push(Notice::Entry(id.shard, time));
        }
        // Under the lock, so that no order state is visible before the reports that led to it.
        feed.set_index(id.feed_index);
        Ok(AppliedUpdate { update, completed })
    }
}

impl OrderEntry {
    pub(super) async fn follow_feed(
        self: &Arc<Self>,
        account: AccountId,
        shard: ShardId,
    ) -> Result<(), GatewayError> {
        let feed = self.get_feed(account, shard);
        loop {
            match self.apply_updates(account, shard).await {
                Err(GatewayError::Client(ClientError::Query(QueryError::Unauthorized))) => {
                    let forbidden_shards = &self.accounts[&account].forbidden_shards;
                    if forbidden_shards.send_if_modified(|shards| shards.insert(shard)) {
                        tracing::warn!(%account, %shard, "the key may not read the account feed");
                    }
                }
                Err(GatewayError::Client(ClientError::PrunedUpdate(index))) => {
                    if feed.set_pruned_index(index) {
                        tracing::error!(%account, %shard, index, "the account feed is pruned");
                        self.accounts[&account]
                            .pruned_shards
                            .send_modify(|shards| _ = shards.insert(shard));
                        self.dispatch_calls(account, |_| ());
                    }
                    // Each refused call would otherwise start another round of lookups.
                    tokio::time::sleep(SUBSCRIBE_RETRY_INTERVAL).await;
                    continue;
                }
                Err(GatewayError::Client(ClientError::ReadTimeout(_))) => continue,
                Err(GatewayError::Client(error)) => {
                    tracing::warn!(%account, %shard, %error, "cannot read the account feed");
                }
                result => return result,
            }
            let _ = tokio::time::timeout(SUBSCRIBE_RETRY_INTERVAL, feed.activity.notified()).await;
        }
    }

    async fn apply_updates(
        self: &Arc<Self>,
        id: AccountId,
        shard: ShardId,
    ) -> Result<(), GatewayError> {
        let (account, feed) = (self.get_account(id), self.get_feed(id, shard));
        let first_index = feed.get_index() + 1;
        let mut subscription =
            account.resume_feed(shard, qcx_client::FeedCursor::new_unchecked(first_index)).await?;
        self.accounts[&id].forbidden_shards.send_if_modified(|shards| shards.remove(&shard));
        let mut read_sequence = None;
        loop {
            let certified = subscription.next_update().await?;
            let directory = self.sdk.get_directory();
            let mut records = certified.update.records.iter();
            if records.any(|record| needs_listings(record, shard, &directory, read_sequence)) {
                read_sequence = Some(self.sdk.get_markets(shard).await?.sequence);
            }
            let feed_index = certified.update.feed_index.ok_or(ClientError::UnexpectedAnswer)?;
            let had_gap = feed.has_gap();
            self.apply_update(id, feed_index, certified).await?;
            if had_gap {
                self.accounts[&id].pruned_shards.send_modify(|shards| _ = shards.remove(&shard));
            }
            // The SDK's queue does not yield to other tasks while it has updates.
            tokio::task::coop::consume_budget().await;
        }
    }

    async fn apply_update(
        self: &Arc<Self>,
        account: AccountId,
        feed_index: u64,
        certified: Arc<CertifiedUpdate>,
    ) -> Result<(), StoreError> {
        let feed = self.get_feed(account, certified.update.shard);
        {
            let mut receipts = feed.recent_receipts.lock();
            receipts.push_front(certified.clone());
            receipts.truncate(MAX_RECENT_RECEIPTS);
        }
        let (header, records) = (certified.header(), &certified.update.records);
        let id = self.lock_state(account).identify_update(
            &certified.update,
            feed_index,
            header.epoch,
        )?;
        let times = (Time(certified.time()), Time(header.time));
        let parts = match LargeUpdate::from_records(id, times.0, records) {
            Some(update) => Some(self.apply_parts(account, &update).await?),
            None => None,
        };
        let (directory, mut state) = (self.sdk.get_directory(), self.lock_state(account));
        if certified.proves_streams() {
            feed.enable_streams();
        }
        let applied = state.apply_records(&directory, feed, id, times, records)?;
        drop(state);
        if self.is_live_update(account, id) {
            self.record_debits(account, &applied.update);
        }

        let update = match parts {
            Some(parts) => applied.update.run_job(|| applied.update.merge_parts(parts).into()),
            None => applied.update.clone(),
        };
        // This fails only if the account has no subscriber.
        let _ = self.accounts[&account].updates.send(update);
        applied.send_answers();
        self.dispatch_calls(account, |_| ());
        Ok(())
    }

    /// Continues after the last update passed to `save_fix_position`.
    pub fn resume_fix_reports(
        self: &Arc<Self>,
        Principal { account, name, .. }: &Principal,
    ) -> Result<ReportStream, StoreError> {
        let mut stream = self.subscribe_reports(*account);
        for shard in iter_shards(&self.sdk) {
            let index = self.read_record(*account, Key::FixFeedIndex(*account, name, shard))?;
            stream.resume_after(shard, index.unwrap_or(0), true)?;
        }
        Ok(stream)
    }

    /// An imported client order ID follows its order's updates in the feed. An update with an
    /// unlabelled order is therefore loaded again once the feed has been read. An earlier process's
    /// complete read suffices, because the wait for a stalled shard delays all of a session's reports.
    pub async fn complete_labels(
        &self,
        account: AccountId,
        update: &Arc<FeedUpdate>,
    ) -> Result<Arc<FeedUpdate>, StoreError> {
        let (id, feed) = (update.receipt_id, self.get_feed(account, update.receipt_id.shard));
        let mut orders = update.reports.iter().flat_map(|report| &report.order);
        if orders.all(|order| order.client_order_id.is_some())
            || self.sdk.genesis().get_initial_rules().has_capability(Capability::Tags)
            || self.is_live_update(account, id)
        {
            return Ok(update.clone());
        }
        let end_index = self.read_record(account, Key::CatchUpIndex(account, id.shard))?;
        feed.wait_until(|index| Some(index) >= end_index).await;
        self.load_update(account, id).map(Arc::new)
    }

    pub fn save_fix_position(&self, Principal { account, name, .. }: &Principal, id: ReceiptId) {
        self.write_record(*account, Key::FixFeedIndex(*account, name, id.shard), &id.feed_index);
    }

    /// Returns the shards whose history this process has not yet read completely.
    pub fn list_unread_shards(&self, account: AccountId) -> BTreeSet<ShardId> {
        let is_unread = |&shard: &ShardId| !self.get_feed(account, shard).has_caught_up();
        iter_shards(&self.sdk).filter(is_unread).collect()
    }

    /// Whether the update `id` is known to follow this process's first read of its shard.
    pub fn is_live_update(&self, account: AccountId, id: ReceiptId) -> bool {
        let start_index = self.get_feed(account, id.shard).start_index.get();
        start_index.is_some_and(|&start_index| id.feed_index > start_index)
    }

    /// Delivers the updates after the latest ones. See also `ReportStream::resume_after`.
    pub fn subscribe_reports(self: &Arc<Self>, account: AccountId) -> ReportStream {
        let (entry, receiver) = (self.clone(), self.accounts[&account].updates.subscribe());
        let stream = ReportStream {
            entry,
            account,
            receiver,
            last_indexes: vec![],
            is_behind: true,
            cursors: BTreeMap::new(),
        };
        ReportStream { last_indexes: stream.list_latest_indexes(), ..stream }
    }
}

/// An account's updates, in index order within each shard. A slow consumer reads from the store.
pub struct ReportStream {
    entry: Arc<OrderEntry>,
    account: AccountId,
    receiver: broadcast::Receiver<Arc<FeedUpdate>>,
    /// The last index delivered, by shard.
    pub last_indexes: Vec<u64>,
    is_behind: bool,
    /// The updates after which a client has resumed, until this gateway has read that far.
    cursors: BTreeMap<ShardId, ReceiptId>,
}

impl ReportStream {
    /// The index of the last update applied, by shard.
    pub fn list_latest_indexes(&self) -> Vec<u64> {
        self.entry.list_feed_indexes(self.account)
    }

    /// Whether `next_update` loads a stored update without waiting.
    pub fn is_replaying(&self) -> bool {
        self.is_behind
            && std::iter::zip(&self.last_indexes, self.list_latest_indexes())
                .any(|(&last, latest)| last < latest)
    }

    /// Continues `shard` after `last_index`. With `skip_pruned`, pruned updates are not an error.
    pub fn resume_after(
        &mut self,
        shard: ShardId,
        last_index: u64,
        skip_pruned: bool,
    ) -> Result<(), StoreError> {
        let key = Key::PrunedFeedIndex(self.account, shard);
        let feed_index = self.entry.read_record(self.account, key)?.unwrap_or(0);
        if last_index < feed_index && !skip_pruned {
            return Err(StoreError::Pruned(ReceiptId::new(shard, feed_index)));
        }
        self.last_indexes[usize::from(shard.0)] = last_index.max(feed_index);
        Ok(())
    }

    /// Like `resume_after`, but the stream fails if a disaster recovery has lost the cursor's update.
    /// A bare index counts as one from before all recoveries, unless the client accepts gaps.
    pub fn resume_at_cursor(
        &mut self,
        shard: ShardId,
        cursor: &FeedCursor,
        skip_pruned: bool,
    ) -> ApiResult<()> {
        let id = match cursor {
            &FeedCursor::FeedIndex(index) if skip_pruned => {
                return Ok(self.resume_after(shard, index, skip_pruned)?);
            }
            &FeedCursor::FeedIndex(index) => ReceiptId::new(shard, index),
            FeedCursor::ReceiptId(text) => {
                ReceiptId::parse(text).filter(|id| id.shard == shard).ok_or_else(|| {
                    let message = format!("after: {text:?} is not a receipt_id of shard {shard}");
                    ErrorCode::InvalidRequest.with_message(message)
                })?
            }
        };
        self.resume_after(shard, id.feed_index, skip_pruned)?;
        self.cursors.insert(shard, id);
        Ok(self.check_cursors()?)
    }

    /// Continues `shard` after the last applied update that precedes `time`.
    pub fn resume_at_time(
        &mut self,
        shard: ShardId,
        time: jiff::Timestamp,
        skip_pruned: bool,
    ) -> Result<(), StoreError> {
        let mut state = self.entry.lock_state(self.account);
        let pruned_index = state.store.get(Key::PrunedFeedIndex(self.account, shard))?.unwrap_or(0);
        let (mut low, mut high) =
            (pruned_index, self.entry.get_feed(self.account, shard).get_index());
        while low < high {
            let middle = (low + high).div_ceil(2);
            if state.load_stored_update(ReceiptId::new(shard, middle))?.time.to_utc() < time {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        drop(state);
        // A pruned update is older than the retention period, and older than each stored one.
        let may_have_gap =
            low == pruned_index && time < jiff::Timestamp::now() - self.entry.history_retention;
        self.resume_after(shard, if may_have_gap { 0 } else { low }, skip_pruned)
    }

    /// Returns, by shard, the update after which the stream continues, unless it starts at the first.
    pub fn list_positions(&self) -> Result<BTreeMap<ShardId, ReceiptId>, StoreError> {
        let mut state = self.entry.lock_state(self.account);
        let indexes = (0..).map(ShardId).zip(&self.last_indexes).filter(|&(_, &index)| index > 0);
        let find_position = |(shard, &index)| match self.cursors.get(&shard) {
            Some(&cursor) if cursor.feed_index == index => Ok((shard, cursor)),
            _ => Ok((shard, state.find_receipt_id(shard, index)?)),
        };
        indexes.map(find_position).collect()
    }

    /// A cursor can be ahead of this gateway, so each new update can invalidate it.
    fn check_cursors(&mut self) -> Result<(), StoreError> {
        for id in self.cursors.values().copied().collect::<Vec<_>>() {
            let mut state = self.entry.lock_state(self.account);
            let applied_index = self.entry.get_feed(self.account, id.shard).get_index();
            state.check_not_lost(id, applied_index)?;
            if applied_index >= id.feed_index {
                self.cursors.remove(&id.shard);
            }
        }
        Ok(())
    }

    /// The future may be dropped without losing an update.
    pub async fn next_update(&mut self) -> Result<Arc<FeedUpdate>, StoreError> {
        tokio::task::coop::consume_budget().await;
        loop {
            if self.is_behind {
                let update = self.load_missed_update()?;
                self.check_cursors()?;
                if let Some(update) = update {
                    return Ok(Arc::new(update));
                }
            }
            self.is_behind = false;
            let Ok(update) = self.receiver.recv().await else {
                self.is_behind = true;
                continue;
            };
            self.check_cursors()?;
            let ReceiptId { shard, feed_index, .. } = update.receipt_id;
            let last_index = &mut self.last_indexes[usize::from(shard.0)];
            if feed_index - 1 == *last_index {
                *last_index = feed_index;
                return Ok(update);
            }
            self.is_behind = feed_index > *last_index;
        }
    }

    fn load_missed_update(&mut self) -> Result<Option<FeedUpdate>, StoreError> {
        for (shard, last_index) in (0..).map(ShardId).zip(&mut self.last_indexes) {
            let latest_index = self.entry.get_feed(self.account, shard).get_index();
            if *last_index < latest_index {
                *last_index += 1;
                let id = ReceiptId::new(shard, *last_index);
                return self.entry.load_update(self.account, id).map(Some);
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use qcx_protocol::event::Event;
    use qcx_protocol::{OrderNumber, PairId};

    pub fn create_market_directory() -> MarketDirectory {
        let vectors = include_str!("../../../qcx-protocol/tests/vectors/protocol.json");
        let vectors: serde_json::Value = serde_json::from_str(vectors).unwrap();
        let genesis = vectors.pointer("/genesis").unwrap().to_string();
        MarketDirectory::from_genesis(&serde_json::from_str(&genesis).unwrap())
    }

    #[test]
    fn carrier_needs_no_listing() {
        let directory = create_market_directory();
        for (action, expected) in
            [(CARRIER_ACTION, false), (Action::CancelAll { pair: PairId(0) }, true)]
        {
            let event = Event::new(OrderNumber(1), action);
            let outcome = Outcome::Rejected(RejectReason::UnknownPair);
            let record = Record::Executed { sequence: 1, event, outcome };
            assert_eq!(needs_listings(&record, ShardId(9), &directory, None), expected);
        }
    }

    #[test]
    fn one_read_of_the_listings_covers_all_earlier_records() {
        let directory = create_market_directory();
        for reason in [RejectReason::PairDelisted, RejectReason::UnknownPair] {
            let event = Event::new(OrderNumber(1), Action::CancelAll { pair: PairId(0) });
            let record =
                Record::Executed { sequence: 5, event, outcome: Outcome::Rejected(reason) };
            assert!(needs_listings(&record, ShardId(9), &directory, Some(4)));
            assert!(!needs_listings(&record, ShardId(9), &directory, Some(5)));
        }
    }
}
