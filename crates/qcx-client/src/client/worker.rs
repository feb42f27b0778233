//! The background thread of a `Client`.

use super::ReadMode;
use crate::core::UpdateFailure;
use crate::*;
use foldhash::HashMap;
use futures_channel::{mpsc, oneshot};
use qcx_protocol::event::Event;
use qcx_protocol::query::{Query, QueryError, ReadAnswer};
use qcx_protocol::request::Approval;
use qcx_protocol::{AccountId, Epoch, OrderNumber, ShardId, Timestamp};
use qcx_transport::Clock;
use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// Commands between two polls, so that a busy caller does not starve the sockets.
const MAX_COMMANDS_PER_POLL: usize = 4096;
/// The worker calls the application's wakers and `tracing` subscriber, which can wait for a lock
/// that the dropping thread holds. After this timeout the thread is detached.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the core reads a feed with one of its subscribers' keys.
const KEY_ROTATION_INTERVAL: Duration = Duration::from_secs(5);

type Command = Box<dyn FnOnce(&mut Worker) + Send>;
pub(super) type Reply<T> = oneshot::Sender<Result<T, ClientError>>;

/// Dropping the handle stops and joins the thread. AWS-LC aborts the process if a thread begins its
/// first handshake while the process exits.
pub(super) struct WorkerHandle {
    /// Callers fix their deadlines with it, so the time in `commands` counts towards them.
    pub clock: Clock,
    commands: Sender<Command>,
    waker: Arc<mio::Waker>,
    /// Set by the first command after the worker last emptied the queue. Saves system calls.
    is_notified: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl WorkerHandle {
    pub fn spawn(core: ClientCore) -> io::Result<Self> {
        let clock = Clock::start();
        let mut driver = Driver::with_clock(clock)?;
        let core_index = driver.add_core(core);
        let (commands, receiver) = channel();
        let is_notified = Arc::new(AtomicBool::new(false));
        let mut handle = Self {
            clock,
            commands,
            waker: driver.waker(),
            is_notified: is_notified.clone(),
            thread: None,
        };
        let (submissions, reads, updates, subscribers, feed_watchers) = Default::default();
        let worker = Worker {
            driver,
            core_index,
            submissions,
            reads,
            updates,
            subscribers,
            feed_watchers,
            timers: BTreeMap::new(),
            stop_sender: None,
        };
        let thread = thread::Builder::new().name("qcx-client".to_owned()).spawn(move || {
            if let Err(error) = worker.run_loop(&receiver, &is_notified) {
                tracing::error!(%error, "the client's event loop failed");
            }
        })?;
        handle.thread = Some(thread);
        Ok(handle)
    }

    /// If the worker has stopped, `command` is dropped, which closes the channels that it holds.
    pub fn send_command(&self, command: impl FnOnce(&mut Worker) + Send + 'static) {
        if self.commands.send(Box::new(command)).is_ok()
            && !self.is_notified.swap(true, Ordering::AcqRel)
            && let Err(error) = self.waker.wake()
        {
            tracing::error!(%error, "cannot wake the client's thread");
        }
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        let (sender, receiver) = channel();
        self.send_command(|worker| worker.stop_sender = Some(sender));
        // A waker can own the last clone of the client, and a thread cannot join itself.
        if let Some(thread) =
            self.thread.take_if(|thread| thread.thread().id() != thread::current().id())
            && receiver.recv_timeout(STOP_TIMEOUT) != Err(RecvTimeoutError::Timeout)
            && thread.join().is_err()
        {
            tracing::error!("the client's thread panicked");
        }
    }
}

pub(super) struct Subscriber {
    /// `None` for a market feed.
    pub origin: Option<Origin>,
    pub next_index: u64,
    pub sender: mpsc::Sender<Result<ClientEvent, ClientError>>,
}

impl Subscriber {
    fn announce_epoch(&self, epoch: Epoch) {
        // Each clone of a sender has a slot of its own, so a full queue accepts this too.
        let _ = self.sender.clone().try_send(Ok(ClientEvent::CommitteeChanged(epoch)));
    }
}

pub(super) struct Worker {
    pub driver: Driver,
    pub core_index: CoreIndex,
    submissions: HashMap<SubmissionId, (OrderNumber, Reply<Execution>)>,
    reads: HashMap<ReadId, Reply<Box<ReadAnswer>>>,
    updates: HashMap<UpdateId, Vec<Reply<Arc<CertifiedUpdate>>>>,
    subscribers: HashMap<FeedId, Vec<Subscriber>>,
    feed_watchers: HashMap<AccountId, Vec<mpsc::Sender<ShardId>>>,
    /// Each is dropped at its time.
    timers: BTreeMap<Timestamp, Vec<oneshot::Sender<()>>>,
    /// Makes the loop return. Its channel closes when the worker has been dropped.
    stop_sender: Option<Sender<()>>,
}

/// The caller may have dropped its future, which is not an error.
pub(super) fn send_reply<T>(reply: Reply<T>, result: Result<T, impl Into<ClientError>>) {
    let _ = reply.send(result.map_err(Into::into));
}

impl Worker {
    fn run_loop(
        mut self,
        commands: &Receiver<Command>,
        is_notified: &AtomicBool,
    ) -> io::Result<()> {
        let (mut events, mut rotated_at) = (Vec::new(), Instant::now());
        loop {
            is_notified.swap(false, Ordering::AcqRel);
            let mut command_count = 0;
            for command in commands.try_iter().take(MAX_COMMANDS_PER_POLL) {
                command(&mut self);
                command_count += 1;
            }
            let can_sleep = self.stop_sender.is_none() && command_count < MAX_COMMANDS_PER_POLL;
            let timeout = if can_sleep { KEY_ROTATION_INTERVAL } else { Duration::ZERO };
            let mut timeout = self.fire_timers().map_or(timeout, |delay| delay.min(timeout));
            // Callers get their results while a burst is being signed.
            let mut is_sent = false;
            while !is_sent {
                is_sent =
                    self.driver.poll_step(take(&mut timeout), |_, event| events.push(event))?;
                events.drain(..).for_each(|event| self.dispatch_event(event));
            }
            self.publish_announced_feeds();
            self.dispatch_update_results();
            if rotated_at.elapsed() >= KEY_ROTATION_INTERVAL {
                rotated_at = Instant::now();
                self.rotate_feed_keys();
            }
            if self.stop_sender.is_some() {
                return Ok(());
            }
        }
    }

    pub fn core_mut(&mut self) -> &mut ClientCore {
        self.driver.core_mut(self.core_index)
    }

    pub fn submit_event(
        &mut self,
        origin: Origin,
        event: Event,
        options: SubmitOptions,
        reply: Reply<Execution>,
    ) {
        let number = event.number;
        let result = self.core_mut().submit_event(origin, event, options);
        self.register_reply(result, number, reply);
    }

    pub fn expire_dropped_events(&mut self) {
        self.submissions.retain(|_, (_, reply)| !reply.is_canceled());
        let core = self.driver.core_mut(self.core_index);
        core.expire_submissions(|id| !self.submissions.contains_key(&id));
    }

    pub fn stop_dropped_events(&mut self) {
        self.submissions.retain(|_, (_, reply)| !reply.is_canceled());
        let core = self.driver.core_mut(self.core_index);
        core.stop_submissions(|id| !self.submissions.contains_key(&id));
    }

    pub fn add_timer(&mut self, time: Timestamp, sender: oneshot::Sender<()>) {
        self.timers.entry(time).or_default().push(sender);
    }

    /// Returns the time until the next timer.
    fn fire_timers(&mut self) -> Option<Duration> {
        loop {
            let first = self.timers.first_entry()?;
            let delay = *first.key() - self.driver.now();
            if !delay.is_zero() && !first.get().iter().all(oneshot::Sender::is_canceled) {
                return Some(delay);
            }
            first.remove();
        }
    }

    pub fn register_reply(
        &mut self,
        submission: Result<SubmissionId, InputError>,
        number: OrderNumber,
        reply: Reply<Execution>,
    ) {
        match submission {
            Ok(id) => drop(self.submissions.insert(id, (number, reply))),
            Err(error) => send_reply(reply, Err(error)),
        }
    }

    pub fn submit_approved(
        &mut self,
        origin: Origin,
        events: Vec<Event>,
        approvals: Vec<Approval>,
        options: SubmitOptions,
        replies: Vec<Reply<Execution>>,
    ) {
        let entries: Vec<_> = events.iter().map(|event| event.number).zip(replies).collect();
        match self.core_mut().submit_approved(origin, events, approvals, options) {
            Ok(ids) => self.submissions.extend(ids.into_iter().zip(entries)),
            Err(error) => {
                entries.into_iter().for_each(|(_, reply)| send_reply(reply, Err(error.clone())));
            }
        }
    }

    pub fn start_read(
        &mut self,
        shard: ShardId,
        query: Query,
        deadline: Timestamp,
        mode: ReadMode,
        reply: Reply<Box<ReadAnswer>>,
    ) {
        let start_read = match mode {
            ReadMode::Current => ClientCore::start_read,
            ReadMode::Passive => ClientCore::start_passive_read,
            ReadMode::Concealed => ClientCore::start_concealed_read,
        };
        match start_read(self.core_mut(), shard, query, Some(deadline)) {
            Ok(id) => drop(self.reads.insert(id, reply)),
            Err(error) => send_reply(reply, Err(error)),
        }
    }

    pub fn start_chain_read(
        &mut self,
        shard: ShardId,
        query: Query,
        reply: Reply<Box<ReadAnswer>>,
    ) {
        match self.core_mut().start_chain_read(shard, query) {
            Ok(id) => drop(self.reads.insert(id, reply)),
            Err(error) => send_reply(reply, Err(error)),
        }
    }

    pub fn look_up_update(
        &mut self,
        origin: Origin,
        index: u64,
        deadline: Timestamp,
        reply: Reply<Arc<CertifiedUpdate>>,
    ) {
        match self.core_mut().look_up_update(origin, index, deadline) {
            Ok(id) => self.updates.entry(id).or_default().push(reply),
            Err(error) => send_reply(reply, Err(error)),
        }
    }

    fn dispatch_update_results(&mut self) {
        if !self.driver.core(self.core_index).has_update_results() {
            return;
        }
        for (id, update) in self.core_mut().take_update_results() {
            for reply in self.updates.remove(&id).into_iter().flatten() {
                send_reply(
                    reply,
                    update.clone().map_err(|failure| match failure {
                        UpdateFailure::Timeout => ReadTimeout::default().into(),
                        UpdateFailure::Pruned => ClientError::PrunedUpdate(id.1),
                    }),
                );
            }
        }
    }

    pub fn add_feed_watcher(&mut self, account: AccountId, sender: mpsc::Sender<ShardId>) {
        self.core_mut().watch_account(account);
        let senders = self.feed_watchers.entry(account).or_default();
        senders.retain(|sender| !sender.is_closed());
        senders.push(sender);
    }

    /// A watcher that may miss a feed is dropped, which ends its stream.
    fn publish_announced_feeds(&mut self) {
        // `core_mut` would make the next poll flush the core.
        if !self.driver.core(self.core_index).has_announcements() {
            return;
        }
        let Some(feeds) = self.core_mut().take_announced_feeds() else {
            return self.feed_watchers.clear();
        };
        for (account, shard) in feeds {
            if let Some(senders) = self.feed_watchers.get_mut(&account) {
                senders.retain_mut(|sender| sender.try_send(shard).is_ok());
            }
        }
    }

    pub fn add_subscriber(&mut self, feed: FeedId, subscriber: Subscriber) {
        subscriber.announce_epoch(self.driver.core(self.core_index).committee().epoch);
        self.subscribers.entry(feed).or_default().push(subscriber);
        self.update_subscription(feed);
    }

    /// The core checks only the first subscriber's key, so each key must be first in turn.
    fn rotate_feed_keys(&mut self) {
        let get_key = |subscriber: &Subscriber| subscriber.origin.map(|origin| origin.key);
        let feeds = self.subscribers.iter_mut().filter_map(|(&feed, subscribers)| {
            // A new subscription would discard the reply, which can take longer than the interval.
            if self.driver.core(self.core_index).has_feed_lookup(feed) {
                return None;
            }
            let key = get_key(subscribers.first()?);
            subscribers
                .sort_by_key(|subscriber| (subscriber.next_index, get_key(subscriber) == key));
            (get_key(&subscribers[0]) != key).then_some(feed)
        });
        for feed in Vec::from_iter(feeds) {
            self.update_subscription(feed);
        }
    }

    /// Makes the core follow the subscriber that is furthest behind.
    pub fn update_subscription(&mut self, feed: FeedId) {
        let Some(subscribers) = self.subscribers.get_mut(&feed) else { return };
        subscribers.retain(|subscriber| !subscriber.sender.is_closed());
        subscribers.sort_by_key(|subscriber| subscriber.next_index);
        let core = self.driver.core_mut(self.core_index);
        let result = match subscribers.first() {
            Some(Subscriber { origin: Some(origin), next_index, .. }) => {
                core.subscribe_account(*origin, FeedStart::Resume(*next_index))
            }
            Some(first) => core.subscribe_market(feed.shard(), FeedStart::Resume(first.next_index)),
            None => {
                self.subscribers.remove(&feed);
                core.unsubscribe_feed(feed)
            }
        };
        if let Err(error) = result {
            self.fail_first_subscriber(feed, error.into());
        }
    }

    /// The core's subscription uses the key of the first subscriber.
    fn fail_first_subscriber(&mut self, feed: FeedId, error: ClientError) {
        if let Some(first) = self.subscribers.get_mut(&feed).and_then(|list| list.first_mut()) {
            // If its queue is full, the subscriber resubscribes later and gets the error then.
            let _ = first.sender.try_send(Err(error));
            first.sender.disconnect();
            self.update_subscription(feed);
        }
    }

    fn dispatch_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::Completed(id, result) => {
                if let Some((number, reply)) = self.submissions.remove(&id) {
                    send_reply(
                        reply,
                        result.map_err(|failure| ClientError::Submission { number, failure }),
                    );
                }
            }
            ClientEvent::ReadCompleted(id, result) => {
                if let Some(reply) = self.reads.remove(&id) {
                    send_reply(reply, result);
                }
            }
            ClientEvent::AccountUpdate(ref certified) => {
                let feed = FeedId::Account(certified.update.shard, certified.update.account);
                self.publish_update(feed, certified.update.feed_index, &event);
            }
            ClientEvent::MarketUpdate(ref update, _) => {
                self.publish_update(FeedId::Market(update.shard), Some(update.feed_index), &event);
            }
            ClientEvent::FeedUnauthorized(feed) => {
                self.fail_first_subscriber(feed, QueryError::Unauthorized.into());
            }
            ClientEvent::FeedPruned(feed, index) => {
                self.fail_first_subscriber(feed, ClientError::PrunedUpdate(index));
            }
            ClientEvent::UnsupportedUpdate(feed, index) => {
                self.fail_first_subscriber(feed, ClientError::UnsupportedUpdate(index));
            }
            ClientEvent::Refused { operator, cause, .. } => {
                tracing::debug!(%operator, %cause, "an operator refused a request");
            }
            ClientEvent::CommitteeChanged(epoch) => {
                tracing::info!(epoch, "the committee changed");
                let subscribers = self.subscribers.values().flatten();
                subscribers.for_each(|subscriber| subscriber.announce_epoch(epoch));
            }
            ClientEvent::NodeFault(node, fault) => tracing::warn!(node, %fault, "node fault"),
        }
    }

    /// A subscriber with a full queue is removed. It resubscribes when it has drained the queue.
    fn publish_update(&mut self, feed: FeedId, index: Option<u64>, event: &ClientEvent) {
        let mut has_removed = false;
        for subscriber in self.subscribers.get_mut(&feed).into_iter().flatten() {
            if Some(subscriber.next_index) == index {
                subscriber.next_index += 1;
                if subscriber.sender.try_send(Ok(event.clone())).is_err() {
                    subscriber.sender.disconnect();
                    has_removed = true;
                }
            }
        }
        if has_removed {
            self.update_subscription(feed);
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use qcx_protocol::testing::{create_test_genesis, derive_test_key};
    use qcx_protocol::topology::{NodeAddress, Topology};
    use qcx_protocol::{Genesis, GroupId, OperatorId};
    use std::cell::Cell;
    use std::sync::mpsc::TryRecvError;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// No node has an address.
    pub fn create_offline_venue() -> (Genesis, Topology) {
        let nodes = OperatorId::ALL.map(|operator| NodeAddress {
            operator,
            groups: vec![GroupId(0)],
            client_address: String::new(),
            peer_address: String::new(),
        });
        (create_test_genesis(1, 1), Topology::new(nodes.into()))
    }

    /// The receiver disconnects when the thread exits.
    fn spawn_worker() -> (WorkerHandle, Receiver<()>) {
        thread_local!(static EXIT_SENDER: Cell<Option<Sender<()>>> = const { Cell::new(None) });
        let (genesis, topology) = create_offline_venue();
        let core = ClientCore::new(&genesis, &topology, ClientConfig::default()).unwrap();
        let (handle, (sender, receiver)) = (WorkerHandle::spawn(core).unwrap(), channel());
        handle.send_command(|_| EXIT_SENDER.set(Some(sender)));
        (handle, receiver)
    }

    /// On a slow link, the reply to a lookup takes longer than `KEY_ROTATION_INTERVAL`.
    #[test]
    fn shared_feed_keeps_its_key_until_it_has_caught_up() {
        let ((handle, _exit), (sender, receiver)) = (spawn_worker(), channel());
        handle.send_command(move |worker| {
            let (shard, account) = (ShardId(0), AccountId(1));
            let feed = FeedId::Account(shard, account);
            let [(first, _first_updates), (second, _second_updates)] = [0, 1].map(|index| {
                let key = worker.core_mut().add_key(derive_test_key("api", index));
                let (origin, (sender, updates)) =
                    (Origin { shard, account, key }, mpsc::channel(1));
                worker.add_subscriber(
                    feed,
                    Subscriber { origin: Some(origin), next_index: 1, sender },
                );
                (origin, updates)
            });
            // No node answers, so the lookup of the feed's history stays pending.
            worker.rotate_feed_keys();
            assert_eq!(worker.subscribers[&feed][0].origin, Some(first));

            // Like a subscription that has caught up, this one has no lookup.
            worker.core_mut().subscribe_account(first, FeedStart::Upcoming(1)).unwrap();
            worker.rotate_feed_keys();
            assert_eq!(worker.subscribers[&feed][0].origin, Some(second));
            sender.send(()).unwrap();
        });
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(()));
    }

    #[test]
    fn drop_inside_a_future_joins_the_thread_and_cancels_pending_calls() {
        let ((handle, exit), (reply, answer)) = (spawn_worker(), oneshot::channel());
        handle.send_command(|worker| {
            worker.start_read(ShardId(0), Query::Markets, Timestamp::MAX, ReadMode::Current, reply)
        });
        let task = async {
            drop(handle);
            (exit.try_recv(), answer.await.err())
        };
        assert_eq!(task.wait(), (Err(TryRecvError::Disconnected), Some(oneshot::Canceled)));
    }

    #[test]
    fn drop_on_the_worker_thread_stops_it() {
        let ((handle, exit), (sender, receiver)) = (spawn_worker(), channel());
        let (commands, waker) = (handle.commands.clone(), handle.waker.clone());
        let drop_handle = move |_: &mut Worker| {
            drop(handle);
            sender.send(()).unwrap();
        };
        commands.send(Box::new(drop_handle)).unwrap();
        waker.wake().unwrap();
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(()));
        assert_eq!(exit.recv_timeout(TIMEOUT), Err(RecvTimeoutError::Disconnected));
    }

    #[test]
    fn drop_returns_while_the_worker_waits_for_the_dropping_thread() {
        let ((handle, exit), (sender, receiver)) = (spawn_worker(), channel());
        handle.send_command(move |_| receiver.recv_timeout(TIMEOUT).unwrap());
        drop(handle);
        sender.send(()).expect("the worker is still blocked");
        assert_eq!(exit.recv_timeout(TIMEOUT), Err(RecvTimeoutError::Disconnected));
    }
}
