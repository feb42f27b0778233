//! The state that the parts of order entry share.

use super::database::Database;
use super::keys::Key;
use super::report::FeedUpdate;
use super::state::State;
use crate::error::{ApiResult, StoreError};
use parking_lot::{Mutex, MutexGuard};
use qcx_client::{Account, CertifiedUpdate, Client};
use qcx_protocol::query::AccountSummary;
use qcx_protocol::{AccountId, ShardId};
use qcx_storage::DirectoryDisk;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::sync::{Notify, broadcast, watch};

/// One account's feed in one shard.
#[derive(Default)]
pub(super) struct ShardFeed {
    /// The index of the last update applied.
    pub index: watch::Sender<u64>,
    /// The venue's index when this process first read it. No earlier process saw a later update.
    pub start_index: OnceLock<u64>,
    /// Ends the wait between two attempts to subscribe.
    pub activity: Notify,
    pub recent_receipts: Mutex<VecDeque<Arc<CertifiedUpdate>>>,
    /// The start time and result of the latest read of the summary. Concurrent callers share it.
    pub summary_read: tokio::sync::Mutex<Option<(Instant, ApiResult<Option<AccountSummary>>)>>,
}

impl ShardFeed {
    pub fn has_caught_up(&self) -> bool {
        self.start_index.get().is_some_and(|&start_index| *self.index.borrow() >= start_index)
    }

    pub fn set_start_index(&self, start_index: u64) {
        if self.start_index.set(start_index).is_ok() {
            self.index.send_modify(|_| ());
        }
    }

    /// `predicate` is evaluated again when `index` or `start_index` changes.
    pub async fn wait_until(&self, predicate: impl Fn(u64) -> bool) {
        let mut index = self.index.subscribe();
        index.wait_for(|&index| predicate(index)).await.expect("self has the sender");
    }
}

pub(super) struct AccountEntry {
    pub account: Account,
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

pub struct OrderEntry {
    pub(super) sdk: Client,
    pub(super) accounts: BTreeMap<AccountId, AccountEntry>,
    pub(super) database: Arc<Database>,
    pub(super) commits: CommitRounds,
    pub(super) timeout: Duration,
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

    pub fn get_account(&self, account: AccountId) -> &Account {
        &self.accounts[&account].account
    }

    pub fn is_registered(&self, account: AccountId, shard: ShardId) -> bool {
        *self.get_feed(account, shard).index.borrow() > 0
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
