//! Order entry for all protocols.
//!
//! 1. `admission` binds a request's client order ID to an event number.
//! 2. `writer` fsyncs that binding and only then sends the event. The venue executes a number at
//!    most once, so a repeated request executes at most once, whenever the gateway is killed.
//! 3. `feed` receives the account's certified updates, and `tracker` turns them into reports.
//!    Every answer comes from those reports, so none precedes its receipt.

mod admission;
mod changes;
mod command;
mod database;
mod feed;
mod keys;
mod pruning;
mod receipts;
mod recovery;
mod report;
mod state;
mod store;
mod tracker;
mod writer;

pub use command::*;
pub use feed::ReportStream;
pub use keys::Key;
pub use receipts::Receipts;
pub use report::*;

use crate::GatewayConfig;
use crate::clients::{Clients, Principal, Protocol};
use crate::error::{ApiError, ApiResult, ErrorCode, GatewayError, StoreError};
use crate::gateway::{Tasks, iter_shards};
use crate::values::{OrderId, ReceiptId};
use admission::Admission;
use database::{BatchMarker, Database};
use feed::ShardFeed;
use parking_lot::{Condvar, Mutex, MutexGuard};
use pruning::Retention;
use qcx_client::{Account, CertifiedUpdate, Client, ClientError};
use qcx_protocol::event::Order;
use qcx_protocol::query::{AccountSummary, QueryError};
use qcx_protocol::{AccountId, ShardId};
use qcx_storage::{DirectoryDisk, WriteAheadLog};
use recovery::{RecoveredStore, recover_store};
use serde::Serialize;
use serde::de::DeserializeOwned;
use state::{PendingEvent, State, describe_unknown_order};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{broadcast, watch};
use writer::LogQueue;

/// Exceeds the SDK's `expiry_check_timeout`, so that its more precise result normally comes first.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(4);
const UPDATE_QUEUE_CAPACITY: usize = 256;

struct AccountEntry {
    account: Account,
    state: Mutex<State>,
    updates: broadcast::Sender<Arc<FeedUpdate>>,
    shards: Vec<ShardFeed>,
}

pub struct OrderEntry {
    sdk: Client,
    accounts: BTreeMap<AccountId, AccountEntry>,
    database: Arc<Database>,
    log_queue: Mutex<LogQueue>,
    writer_signal: Condvar,
    /// The last durable log record.
    logged_sequence: watch::Sender<u64>,
    retention: Retention,
    timeout: Duration,
    /// Holds the lock on the data directory. A second gateway would erase a log write in progress.
    _disk: Arc<DirectoryDisk>,
}

/// Stops the log writer when dropped. The runtime waits for that thread when it is dropped.
pub struct OrderEntryGuard(pub Arc<OrderEntry>);

impl Drop for OrderEntryGuard {
    fn drop(&mut self) {
        self.0.log_queue.lock().is_stopped = true;
        self.0.writer_signal.notify_one();
    }
}

impl OrderEntry {
    pub fn start(
        config: &GatewayConfig,
        sdk: &Client,
        clients: &Clients,
        tasks: &mut Tasks,
    ) -> Result<OrderEntryGuard, GatewayError> {
        let path = config.data_directory.clone();
        let disk = Arc::new(DirectoryDisk::open(&path)?);
        let RecoveredStore { log, database, marker } =
            recover_store(disk.clone(), &path, sdk.cluster_id())
                .map_err(|cause| GatewayError::OpenStore { path, cause })?;
        let mut accounts = BTreeMap::new();
        for (&id, key) in &clients.account_keys {
            let mut state = State::load(&database, id)?;
            let mut shards = Vec::new();
            for shard in iter_shards(sdk) {
                let index = state.store.get(Key::FeedIndex(id, shard))?;
                shards.push(ShardFeed::new(index.unwrap_or(0)));
            }
            let account = sdk.open_account(id, key.clone());
            let updates = broadcast::Sender::new(UPDATE_QUEUE_CAPACITY);
            accounts.insert(id, AccountEntry { account, state: state.into(), updates, shards });
        }
        let entry = Arc::new(Self {
            sdk: sdk.clone(),
            accounts,
            database,
            log_queue: Mutex::new(LogQueue::new(marker.log_sequence)),
            writer_signal: Condvar::new(),
            logged_sequence: watch::Sender::new(0),
            retention: Retention::new(config),
            timeout: Duration::from_millis(config.request_timeout_ms.into()),
            _disk: disk,
        });
        entry.spawn_tasks(log, marker, tasks);
        Ok(OrderEntryGuard(entry))
    }

    fn spawn_tasks(self: &Arc<Self>, log: WriteAheadLog, marker: BatchMarker, tasks: &mut Tasks) {
        for &account in self.accounts.keys() {
            for shard in iter_shards(&self.sdk) {
                tasks.spawn(self.clone().follow_feed(account, shard));
            }
        }
        tasks.spawn(self.clone().expire_requests());
        tasks.spawn(self.clone().commit_store(marker));
        tasks.spawn(self.clone().prune_store());
        let entry = self.clone();
        tasks.spawn_blocking(|| entry.run_log_writer(log));
    }

    fn lock_state(&self, account: AccountId) -> MutexGuard<'_, State> {
        self.accounts[&account].state.lock()
    }

    fn get_feed(&self, account: AccountId, shard: ShardId) -> &ShardFeed {
        &self.accounts[&account].shards[usize::from(shard.0)]
    }

    pub fn get_account(&self, account: AccountId) -> &Account {
        &self.accounts[&account].account
    }

    /// Whether a request has used `client_order_id`.
    pub fn is_bound(&self, account: AccountId, client_order_id: &str) -> ApiResult<bool> {
        check_client_order_id(client_order_id)?;
        let key = Key::Request(account, client_order_id);
        Ok(self.lock_state(account).store.read_bytes(key, |_| ())?.is_some())
    }

    pub fn is_registered(&self, account: AccountId, shard: ShardId) -> bool {
        *self.get_feed(account, shard).index.borrow() > 0
    }

    /// Calls `reply` exactly once. New requests of an account execute in call order within a shard.
    pub fn submit_request(
        &self,
        principal: &Principal,
        protocol: Protocol,
        request: Request,
        reply: impl FnOnce(ApiResult<Completion>) + Send + 'static,
    ) {
        if principal.is_read_only {
            let message = format!("client {:?} is read_only", principal.name);
            return reply(Err(ErrorCode::Forbidden.with_message(message)));
        }
        if let Command::Amend { terms, .. } = &request.command
            && let Ok(pair) = self.sdk.get_directory().find_pair(&terms.pair)
            && !self.get_feed(principal.account, pair.shard).has_caught_up()
        {
            let message = "the gateway has restarted and does not know the filled quantity yet";
            return reply(Err(ErrorCode::Unavailable.with_message(message)));
        }
        let mut state = self.lock_state(principal.account);
        let result = match state.admit_request(&self.sdk, principal, protocol, request) {
            Ok(Admission::Unsettled(submission)) => {
                let mut new_submission = None;
                let duplicate = submission.is_duplicate;
                let pending = state.pending.entry(submission.to_event_id()).or_insert_with(|| {
                    let (event, client_order_id) =
                        (submission.event.clone(), submission.client_order_id.clone());
                    let deadline = Instant::now() + self.timeout + TIMEOUT_MARGIN;
                    new_submission = Some(submission);
                    PendingEvent { client_order_id, event, replies: Vec::new(), deadline }
                });
                pending.replies.push(Box::new(move |result| {
                    reply(mark_duplicate(result, duplicate));
                }));
                self.queue_log_record(state, new_submission);
                return;
            }
            Ok(Admission::Executed(original)) => mark_duplicate(*original, true),
            Err(error) => Err(error),
        };
        drop(state);
        reply(result);
    }

    /// Reads the account's summary, and waits until the order states are at least as new.
    /// Returns `None` if the account is not registered in the shard.
    pub async fn synchronize_shard(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> ApiResult<Option<AccountSummary>> {
        let summary = match self.accounts[&account].account.get_summary(shard).await {
            // For a registered account, this error means that its key has been revoked.
            Err(ClientError::Query(QueryError::Unauthorized))
                if !self.is_registered(account, shard) =>
            {
                return Ok(None);
            }
            result => result?.value,
        };
        let feed = self.get_feed(account, shard);
        feed.activity.notify_one();
        let mut index = feed.index.subscribe();
        let catch_up = index.wait_for(|&index| index >= summary.feed_index);
        if tokio::time::timeout(self.timeout, catch_up).await.is_err() {
            let message = format!("the gateway is still reading the account feed of shard {shard}");
            return Err(ErrorCode::Unavailable.with_message(message));
        }
        Ok(Some(summary))
    }

    /// Returns a state that is no older than the call.
    pub async fn get_order(
        &self,
        account: AccountId,
        reference: &OrderReference,
    ) -> ApiResult<OrderState> {
        let (id, _) = self.lock_state(account).resolve_reference(reference)?;
        self.synchronize_shard(account, id.shard).await?;
        self.get_known_order(account, reference)
    }

    /// Returns the state after the last update applied.
    pub fn get_known_order(
        &self,
        account: AccountId,
        reference: &OrderReference,
    ) -> ApiResult<OrderState> {
        let mut state = self.lock_state(account);
        let (id, submitted) = state.resolve_reference(reference)?;
        if let Some(order) = state.find_order(id)? {
            return Ok(order);
        }
        if submitted.is_some() {
            return Err(writer::describe_unknown_outcome("the order has no receipt yet"));
        }
        state.check_not_pruned(reference, id)?;
        Err(describe_unknown_order(id))
    }

    /// Returns the ID and the terms of an order, which may still be in flight.
    pub fn find_target(
        &self,
        account: AccountId,
        reference: &OrderReference,
    ) -> ApiResult<(OrderId, Order)> {
        self.lock_state(account).find_target(&self.sdk.get_directory(), reference)
    }

    /// Call `synchronize_shard` first.
    pub fn list_open_orders(&self, account: AccountId, shard: ShardId) -> Vec<OrderState> {
        self.lock_state(account).iter_open_orders(shard).cloned().collect()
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

    /// Whether an earlier run of the gateway may have reported the update.
    pub fn is_from_earlier_run(&self, account: AccountId, id: ReceiptId) -> bool {
        let start_index = self.get_feed(account, id.shard).start_index.get();
        start_index.is_none_or(|&start_index| id.feed_index <= start_index)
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

    pub fn save_fix_position(&self, Principal { account, name, .. }: &Principal, id: ReceiptId) {
        self.write_record(*account, Key::FixFeedIndex(*account, name, id.shard), &id.feed_index);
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

    /// Also adds the record to the next group commit. Pass the result to `wait_until_logged`.
    pub fn log_record(&self, account: AccountId, key: Key, value: &impl Serialize) -> u64 {
        let mut state = self.lock_state(account);
        state.store.insert_logged(key, value);
        self.queue_log_record(state, None)
    }

    pub async fn wait_until_logged(&self, sequence: u64) {
        let mut logged_sequence = self.logged_sequence.subscribe();
        logged_sequence.wait_for(|&logged| logged >= sequence).await.expect("self has the sender");
    }
}

fn mark_duplicate(result: ApiResult<Completion>, duplicate: bool) -> ApiResult<Completion> {
    match result {
        Ok(completion) => Ok(Completion { duplicate, ..completion }),
        Err(error) => Err(ApiError { duplicate, ..error }),
    }
}
