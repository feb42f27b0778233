//! All that `Dispatcher` needs from outside. The dispatcher has no socket, task or clock of its
//! own, so a test can run it deterministically.

use super::command::Request;
use super::dispatch::Dispatcher;
use super::entry::{OrderEntry, ShardFeed};
use super::gaps::UntrackedAction;
use super::report::Completion;
use super::results::get_feed_index;
use super::synchronization::ReadTarget;
use crate::error::{ApiError, ApiResult};
use crate::values::ReceiptId;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use qcx_client::ClientError;
use qcx_protocol::event::Event;
use qcx_protocol::{AccountId, Genesis, OrderNumber, ShardId};
use std::sync::{Arc, Weak};
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// Gives the index of the update that has the event's number or its standalone tag.
pub type PendingResult = BoxFuture<'static, Result<u64, ClientError>>;

/// One account's view of the gateway and the venue.
pub trait Environment {
    fn read_clock(&self) -> Instant;
    fn get_request_timeout(&self) -> Duration;
    fn get_genesis(&self) -> &Genesis;
    fn get_feed(&self, shard: ShardId) -> &ShardFeed;
    /// Whether the feeds of the reachable shards have been read once.
    fn is_started(&self) -> bool;
    fn allocate_number(&self) -> OrderNumber;
    /// None of `events` executes after `deadline`. See also `SubmitOptions::is_chained`.
    fn submit_events(
        &self,
        shard: ShardId,
        events: Vec<Event>,
        deadline: Instant,
        is_chained: bool,
    ) -> Vec<PendingResult>;
    /// Executes `action` in a shard whose feed has a gap.
    fn execute_untracked(
        &self,
        shard: ShardId,
        action: UntrackedAction,
        deadline: Instant,
    ) -> BoxFuture<'static, ApiResult<Completion>>;
    /// See `OrderEntry::fetch_old_outcome`.
    fn fetch_old_outcome(
        &self,
        request: Request,
        receipt_id: ReceiptId,
        expiry: ApiError,
    ) -> BoxFuture<'static, ApiResult<Completion>>;
    /// Stops the retries of each event whose `PendingResult` was dropped.
    fn abandon_dropped_events(&self);
    /// Ensures that the updates of `shard` arrive.
    fn activate_feed(&self, shard: ShardId);
    /// Passes the result to `Dispatcher::finish_read`.
    fn start_read(&self, target: ReadTarget);
    /// Runs `task`, and then advances the queues.
    fn start_task(&self, task: BoxFuture<'static, ()>);
    /// Returns a waker that advances the queues.
    fn create_waker(&self) -> Waker;
}

struct LiveEnvironment<'a> {
    entry: &'a Arc<OrderEntry>,
    account: AccountId,
    feeds: &'a [ShardFeed],
}

impl Environment for LiveEnvironment<'_> {
    fn read_clock(&self) -> Instant {
        Instant::now()
    }

    fn get_request_timeout(&self) -> Duration {
        self.entry.timeout
    }

    fn get_genesis(&self) -> &Genesis {
        self.entry.sdk.genesis()
    }

    fn get_feed(&self, shard: ShardId) -> &ShardFeed {
        &self.feeds[usize::from(shard.0)]
    }

    fn is_started(&self) -> bool {
        *self.entry.accounts[&self.account].is_started.borrow()
    }

    fn allocate_number(&self) -> OrderNumber {
        self.entry.sdk.allocate_number()
    }

    fn submit_events(
        &self,
        shard: ShardId,
        events: Vec<Event>,
        deadline: Instant,
        is_chained: bool,
    ) -> Vec<PendingResult> {
        let sender = self.entry.create_sender(self.account, deadline);
        let sender = if is_chained { sender } else { sender.without_chaining() };
        let pending_events = sender.submit_events(shard, events).into_iter();
        pending_events.map(|pending| pending.map(get_feed_index).boxed()).collect()
    }

    fn execute_untracked(
        &self,
        shard: ShardId,
        action: UntrackedAction,
        deadline: Instant,
    ) -> BoxFuture<'static, ApiResult<Completion>> {
        self.entry.execute_untracked(
            self.entry.create_sender(self.account, deadline),
            shard,
            action,
        )
    }

    fn fetch_old_outcome(
        &self,
        request: Request,
        receipt_id: ReceiptId,
        expiry: ApiError,
    ) -> BoxFuture<'static, ApiResult<Completion>> {
        self.entry.clone().fetch_old_outcome(self.account, request, receipt_id, expiry).boxed()
    }

    fn abandon_dropped_events(&self) {
        self.entry.sdk.expire_dropped_events();
    }

    fn activate_feed(&self, shard: ShardId) {
        self.entry.activate_feed(self.account, shard);
    }

    fn start_read(&self, target: ReadTarget) {
        tokio::spawn(self.entry.clone().run_shared_read(self.account, target));
    }

    fn start_task(&self, task: BoxFuture<'static, ()>) {
        let waker = self.create_waker();
        tokio::spawn(task.map(|()| waker.wake()));
    }

    fn create_waker(&self) -> Waker {
        let (entry, runtime) = (Arc::downgrade(self.entry), Handle::current());
        Waker::from(Arc::new(DispatchWaker { entry, account: self.account, runtime }))
    }
}

/// The SDK's thread calls it, and must not wait for the account's lock.
struct DispatchWaker {
    entry: Weak<OrderEntry>,
    account: AccountId,
    runtime: Handle,
}

impl Wake for DispatchWaker {
    fn wake(self: Arc<Self>) {
        if let Some(entry) = self.entry.upgrade() {
            let account = self.account;
            self.runtime.spawn(async move { entry.dispatch_calls(account, |_| ()) });
        }
    }
}

impl OrderEntry {
    /// Applies `update`, and then advances every queue of the account.
    pub(super) fn dispatch_calls(
        self: &Arc<Self>,
        account: AccountId,
        update: impl FnOnce(&mut Dispatcher),
    ) {
        let account_entry = &self.accounts[&account];
        let environment = LiveEnvironment { entry: self, account, feeds: &account_entry.shards };
        let mut state = account_entry.state.lock();
        let answers =
            Dispatcher::run_step(&environment, &mut state, self.sdk.get_directory(), update);
        drop(state);
        answers.into_iter().for_each(|(reply, result)| reply(result));
    }

    /// Returns a handle whose events expire at `deadline`.
    pub(super) fn create_sender(&self, id: AccountId, deadline: Instant) -> qcx_client::Account {
        self.get_account(id).with_deadline(deadline)
    }
}
