//! A queue into one thread's event loop. A wake-up costs its sender about 12 µs, so only the first
//! push after the receiver has gone to sleep causes one.
//!
//! A mailbox has no capacity of its own: stages bound their traffic with progress reports, and
//! peers are bounded by `QueueQuota`.

use crate::monitoring::metrics::ThreadMetrics;
use crate::pool::{Pool, StageIndex};
use mio::Waker;
use qcx_protocol::Timestamp;
use qcx_transport::{Clock, Poller};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

pub(crate) struct Mailbox<T> {
    state: Mutex<MailboxState<T>>,
    metrics: ThreadMetrics,
}

struct MailboxState<T> {
    items: Vec<T>,
    /// When the receiver was first notified since it last drained the mailbox.
    notified_at: Option<Instant>,
    sleeper: Option<Sleeper>,
    /// When `sleeper` wakes by itself.
    wakes_at: Timestamp,
}

enum Sleeper {
    Polling(Arc<Waker>),
    Parked(Thread),
    Suspended(Arc<Pool>, StageIndex),
}

/// Wake-ups that are deferred until a whole batch has been pushed. Dropping performs them.
#[derive(Default)]
pub(crate) struct WakeList(Vec<Sleeper>);

impl Drop for WakeList {
    fn drop(&mut self) {
        for sleeper in &self.0 {
            match sleeper {
                Sleeper::Polling(waker) => {
                    waker.wake().expect("writing to an open eventfd succeeds")
                }
                Sleeper::Parked(thread) => thread.unpark(),
                Sleeper::Suspended(pool, index) => pool.schedule_stage(*index),
            }
        }
    }
}

impl<T> Mailbox<T> {
    pub fn new(metrics: ThreadMetrics) -> Arc<Self> {
        let state = MailboxState {
            items: Vec::new(),
            notified_at: None,
            sleeper: None,
            wakes_at: Timestamp::MAX,
        };
        Arc::new(Self { state: state.into(), metrics })
    }

    /// Moves every queued item to the empty `items`, in order.
    pub fn take_items(&self, items: &mut Vec<T>) {
        let mut state = self.lock_state();
        std::mem::swap(&mut state.items, items);
        self.metrics.queue_depth.set(0);
        let notified_at = state.notified_at.take();
        drop(state);
        if let Some(notified_at) = notified_at {
            self.metrics.queue_delay_seconds.observe(notified_at.elapsed().as_secs_f64());
        }
    }

    /// Makes the next notification schedule the stage on `pool`. Fails if one is pending.
    pub fn try_suspend(
        &self,
        pool: &Arc<Pool>,
        index: StageIndex,
        deadline: Option<Timestamp>,
    ) -> bool {
        self.set_sleeper(Some(Sleeper::Suspended(pool.clone(), index)), deadline)
    }

    fn set_sleeper(&self, sleeper: Option<Sleeper>, deadline: Option<Timestamp>) -> bool {
        let mut state = self.lock_state();
        state.wakes_at = deadline.unwrap_or(Timestamp::MAX);
        state.sleeper = sleeper.filter(|_| state.notified_at.is_none());
        state.sleeper.is_some()
    }

    pub fn record_iteration(&self, duration: Duration) {
        self.metrics.iteration_seconds.observe(duration.as_secs_f64());
    }

    pub fn push(&self, item: T, wake_list: &mut WakeList) {
        self.notify_locked(self.append_item(item), wake_list);
    }

    /// Like `push`, but does not wake a receiver that wakes by itself up to `deadline`.
    pub fn push_with_deadline(&self, item: T, deadline: Timestamp, wake_list: &mut WakeList) {
        let state = self.append_item(item);
        if state.sleeper.is_none() || state.wakes_at > deadline {
            self.notify_locked(state, wake_list);
        }
    }

    /// Queues an item that can wait until the receiver wakes for another reason.
    pub fn push_deferred(&self, item: T) {
        drop(self.append_item(item));
    }

    /// Makes the receiver run one more iteration.
    pub fn notify(&self, wake_list: &mut WakeList) {
        self.notify_locked(self.lock_state(), wake_list);
    }

    fn append_item(&self, item: T) -> MutexGuard<'_, MailboxState<T>> {
        let mut state = self.lock_state();
        state.items.push(item);
        self.metrics.queue_depth.set(state.items.len() as i64);
        state
    }

    fn notify_locked(&self, mut state: MutexGuard<MailboxState<T>>, wake_list: &mut WakeList) {
        state.notified_at.get_or_insert_with(Instant::now);
        wake_list.0.extend(state.sleeper.take());
    }

    fn lock_state(&self) -> MutexGuard<'_, MailboxState<T>> {
        self.state.lock().expect("no code panics while it holds a mailbox lock")
    }
}

/// The receiving side: waits for the mailbox, sockets and a deadline, and measures its thread.
pub(crate) struct Inbox<T> {
    pub poller: Poller,
    pub mailbox: Arc<Mailbox<T>>,
    drained_items: Vec<T>,
    woken_at: Option<Instant>,
}

impl<T> Inbox<T> {
    pub fn new(clock: Clock, metrics: ThreadMetrics) -> io::Result<Self> {
        let (poller, mailbox) = (Poller::new(clock)?, Mailbox::new(metrics));
        Ok(Self { poller, mailbox, drained_items: Vec::new(), woken_at: None })
    }

    pub fn get_thread_name(&self) -> String {
        self.mailbox.metrics.thread_name.clone()
    }

    pub fn wait(&mut self, deadline: Option<Timestamp>) -> io::Result<()> {
        let sleeper =
            (deadline != Some(Timestamp::ZERO)).then(|| Sleeper::Polling(self.poller.waker()));
        let may_sleep = self.begin_wait(sleeper, deadline);
        self.poller.wait(if may_sleep { deadline } else { Some(Timestamp::ZERO) })?;
        self.end_wait();
        Ok(())
    }

    /// Like `wait`, and calls `on_wake` before it consumes any socket event.
    pub fn wait_and_notify(
        &mut self,
        deadline: Timestamp,
        on_wake: impl FnOnce(),
    ) -> io::Result<()> {
        let sleeper = (deadline != Timestamp::ZERO).then(|| Sleeper::Polling(self.poller.waker()));
        if self.begin_wait(sleeper, Some(deadline)) {
            self.poller.wait_for_readiness(deadline)?;
        }
        on_wake();
        self.poller.wait(Some(Timestamp::ZERO))?;
        self.end_wait();
        Ok(())
    }

    /// Waits for the mailbox only, so that socket events wake nobody.
    pub fn wait_for_items(&mut self, now: Timestamp, deadline: Timestamp) {
        if self.begin_wait(Some(Sleeper::Parked(thread::current())), Some(deadline)) {
            thread::park_timeout(deadline - now);
        }
        self.end_wait();
    }

    /// Returns whether the thread may sleep.
    fn begin_wait(&mut self, sleeper: Option<Sleeper>, deadline: Option<Timestamp>) -> bool {
        if let Some(woken_at) = self.woken_at {
            self.mailbox.record_iteration(woken_at.elapsed());
        }
        self.mailbox.set_sleeper(sleeper, deadline)
    }

    fn end_wait(&mut self) {
        self.mailbox.lock_state().sleeper = None;
        self.woken_at = Some(Instant::now());
    }

    /// Removes every queued item, in order.
    pub fn drain(&mut self) -> std::vec::Drain<'_, T> {
        self.mailbox.take_items(&mut self.drained_items);
        self.drained_items.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitoring::metrics::Metrics;

    fn create_inbox() -> Inbox<u32> {
        Inbox::new(Clock::start(), Metrics::default().register_thread("test", 0)).unwrap()
    }

    fn receive_item(inbox: &mut Inbox<u32>) -> u32 {
        loop {
            inbox.wait(None).unwrap();
            if let Some(item) = inbox.drain().next() {
                return item;
            }
        }
    }

    /// A lost wake-up deadlocks the two threads.
    #[test]
    fn round_trips_lose_no_wake_up() {
        let (mut first, mut second) = (create_inbox(), create_inbox());
        let (first_mailbox, second_mailbox) = (first.mailbox.clone(), second.mailbox.clone());
        std::thread::spawn(move || {
            for _ in 0..2_000 {
                first_mailbox.push(receive_item(&mut second), &mut WakeList::default());
            }
        });
        for item in 0..2_000 {
            second_mailbox.push(item, &mut WakeList::default());
            assert_eq!(receive_item(&mut first), item);
        }
    }

    #[test]
    fn receiver_is_woken_only_if_its_timer_would_miss_the_deadline() {
        let (mut inbox, mut wake_list) = (create_inbox(), WakeList::default());
        assert!(inbox.begin_wait(Some(Sleeper::Parked(thread::current())), Some(Timestamp(10))));
        inbox.mailbox.push_with_deadline(1, Timestamp(10), &mut wake_list);
        assert!(wake_list.0.is_empty());
        inbox.mailbox.push_with_deadline(2, Timestamp(9), &mut wake_list);
        assert_eq!(wake_list.0.len(), 1);
    }

    #[test]
    fn running_receiver_is_not_woken_and_does_not_sleep() {
        let (mut inbox, mut wake_list) = (create_inbox(), WakeList::default());
        inbox.mailbox.push_deferred(1);
        inbox.mailbox.push(2, &mut wake_list);
        assert!(wake_list.0.is_empty());
        inbox.wait(None).unwrap();
        assert_eq!(inbox.drain().collect::<Vec<_>>(), [1, 2]);
    }
}
