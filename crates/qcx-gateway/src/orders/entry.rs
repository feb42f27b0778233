//! The state that the parts of order entry share.

use super::accounts::AccountTable;
use super::database::Database;
use super::discovery::IndexRequest;
use super::gaps::describe_gap;
use super::keys::Key;
use super::receipts::Receipts;
use super::report::FeedUpdate;
use super::state::State;
use crate::error::{ApiResult, StoreError};
use crate::metrics::METRICS;
use crate::shared_read::LatestRead;
use parking_lot::{Mutex, MutexGuard};
use qcx_client::{Account, CertifiedUpdate, Client};
use qcx_protocol::query::AccountSummary;
use qcx_protocol::{AccountId, SecretKey, ShardId, Timestamp};
use qcx_storage::DirectoryDisk;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, broadcast, mpsc, watch};

/// The consensus time of a read, and the account's summary if it was registered by then.
pub(super) type TimedSummary = (Timestamp, Option<AccountSummary>);

/// One account's feed in one shard.
#[derive(Default)]
pub struct ShardFeed {
    /// The index of the last update applied.
    index: AtomicU64,
    index_change: Notify,
    /// The venue's index when this process first read it. No earlier process saw a later update.
    pub start_index: OnceLock<u64>,
    pub is_followed: AtomicBool,
    /// The index of the next update, if the venue has reported it as pruned.
    pruned_index: AtomicU64,
    /// Whether the genesis or an update shows `Capability::Streams`.
    has_streams: AtomicBool,
    /// Ends the wait between two attempts to subscribe.
    pub activity: Notify,
    pub recent_receipts: Mutex<VecDeque<Arc<CertifiedUpdate>>>,
    pub summary_read: LatestRead<ApiResult<TimedSummary>>,
}

impl ShardFeed {
    pub fn get_index(&self) -> u64 {
        self.index.load(SeqCst)
    }

    pub fn set_index(&self, index: u64) {
        self.index.store(index, SeqCst);
        self.index_change.notify_waiters();
    }

    /// Returns whether `index` is new.
    pub fn set_pruned_index(&self, index: u64) -> bool {
        let previous_index = self.pruned_index.swap(index, SeqCst);
        self.index_change.notify_waiters();
        previous_index != index
    }

    /// Whether the venue has pruned the next update.
    pub fn has_gap(&self) -> bool {
        self.pruned_index.load(SeqCst) > self.get_index()
    }

    pub fn check_no_gap(&self, shard: ShardId) -> ApiResult<()> {
        if self.has_gap() { Err(describe_gap(shard, self.get_index() + 1)) } else { Ok(()) }
    }

    pub fn has_streams(&self) -> bool {
        self.has_streams.load(SeqCst)
    }

    /// The caller holds the account's lock, so the value does not change within a batch.
    pub fn enable_streams(&self) {
        self.has_streams.store(true, SeqCst);
    }

    pub fn has_caught_up(&self) -> bool {
        self.start_index.get().is_some_and(|&start_index| self.get_index() >= start_index)
    }

    pub fn set_start_index(&self, start_index: u64) {
        if self.start_index.set(start_index).is_ok() {
            self.index_change.notify_waiters();
        }
    }

    /// `predicate` is evaluated again when `index`, `start_index` or `has_gap` changes.
    pub async fn wait_until(&self, predicate: impl Fn(u64) -> bool) {
        while let change = self.index_change.notified()
            && !predicate(self.get_index())
        {
            change.await;
        }
    }
}

pub(super) struct AccountEntry {
    pub key: watch::Sender<SecretKey>,
    pub account: Mutex<Account>,
    /// Whether the feeds of the reachable shards have been read once.
    pub is_started: watch::Sender<bool>,
    /// The shards that have revoked or replaced `key`.
    pub forbidden_shards: watch::Sender<BTreeSet<ShardId>>,
    /// The shards for which `ShardFeed::has_gap` holds.
    pub pruned_shards: watch::Sender<BTreeSet<ShardId>>,
    pub state: Mutex<State>,
    pub updates: broadcast::Sender<Arc<FeedUpdate>>,
    pub shards: Vec<ShardFeed>,
}

/// Connects writers of the store with the task that commits it in rounds.
#[derive(Default)]
pub(super) struct CommitRounds {
    pub started_count: AtomicU64,
    /// The last round whose writes are durable.
    pub durable_round: watch::Sender<u64>,
    /// Starts the next round early.
    pub request: Notify,
}

/// Sent once, for each account and at the first use of a feed.
#[derive(Clone, Copy)]
pub(super) enum Activation {
    Account(AccountId),
    Feed(AccountId, ShardId),
}

pub struct OrderEntry {
    pub sdk: Client,
    pub(super) accounts: AccountTable,
    pub(super) activations: mpsc::UnboundedSender<Activation>,
    /// By shard.
    pub(super) index_requests: Vec<mpsc::UnboundedSender<IndexRequest>>,
    pub(super) database: Arc<Database>,
    pub(super) receipts: Receipts,
    pub(super) commits: CommitRounds,
    /// One for each account whose transfers are being completed in the background.
    pub(super) completion_permits: Semaphore,
    pub timeout: Duration,
    pub(super) history_retention: Duration,
    /// Holds the lock on the data directory.
    pub(super) _disk: Arc<DirectoryDisk>,
}

impl OrderEntry {
    pub(super) fn lock_state(&self, account: AccountId) -> MutexGuard<'_, State> {
        self.accounts[&account].state.lock()
    }

    pub(super) fn get_feed(&self, account: AccountId, shard: ShardId) -> &ShardFeed {
        &self.accounts[&account].shards[usize::from(shard.0)]
    }

    pub fn get_key(&self, id: AccountId) -> SecretKey {
        self.accounts[&id].key.borrow().clone()
    }

    pub fn get_account(&self, id: AccountId) -> Account {
        self.accounts[&id].account.lock().clone()
    }

    /// Returns once the gateway has read the account's feeds in the reachable shards, or times out.
    pub async fn wait_until_started(&self, id: AccountId) {
        let mut is_started = self.accounts[&id].is_started.subscribe();
        let _ = tokio::time::timeout(self.timeout, is_started.wait_for(|&value| value)).await;
    }

    pub fn update_metrics(&self) {
        let counts = self.accounts.iter().map(|(_, entry)| entry.state.lock().queues.count_calls());
        METRICS.followed_account_count.set(self.accounts.iter().count() as i64);
        METRICS.pending_request_count.set(counts.sum::<usize>() as i64);
    }

    pub fn watch_forbidden_shards(&self, id: AccountId) -> watch::Receiver<BTreeSet<ShardId>> {
        self.accounts[&id].forbidden_shards.subscribe()
    }

    pub fn watch_pruned_shards(&self, id: AccountId) -> watch::Receiver<BTreeSet<ShardId>> {
        self.accounts[&id].pruned_shards.subscribe()
    }

    /// The index of the last update applied, by shard.
    pub fn list_feed_indexes(&self, account: AccountId) -> Vec<u64> {
        self.accounts[&account].shards.iter().map(|feed| feed.get_index()).collect()
    }

    pub fn is_registered(&self, account: AccountId, shard: ShardId) -> bool {
        self.get_feed(account, shard).get_index() > 0
    }

    pub fn read_record<T: DeserializeOwned>(
        &self,
        account: AccountId,
        key: Key,
    ) -> Result<Option<T>, StoreError> {
        self.lock_state(account).store.get(key)
    }

    /// The record becomes durable with the next batch, together with all earlier writes.
    pub fn write_record(&self, account: AccountId, key: Key, value: &impl Serialize) {
        self.lock_state(account).store.insert(key, value);
    }
}
