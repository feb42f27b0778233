//! Schedules reads or lookups, with a limit on how many are in flight.

use qcx_protocol::Timestamp;
use qcx_protocol::message::CallId;
use std::collections::{BTreeMap, VecDeque};

pub(super) const MAX_CALLS_IN_FLIGHT: usize = 128;

/// Each call is queued, in flight or in backoff. A call that times out goes to the end of the
/// queue, so a stalled group does not block the calls to other groups.
pub(super) struct CallTable<T> {
    calls: BTreeMap<CallId, T>,
    /// May hold calls that have been removed.
    queue: VecDeque<CallId>,
    timeouts: BTreeMap<CallId, Timestamp>,
    backoffs: BTreeMap<CallId, Timestamp>,
    pub max_calls_in_flight: usize,
}

impl<T> Default for CallTable<T> {
    fn default() -> Self {
        let (calls, queue, timeouts, backoffs) = Default::default();
        Self { calls, queue, timeouts, backoffs, max_calls_in_flight: MAX_CALLS_IN_FLIGHT }
    }
}

impl<T> CallTable<T> {
    pub fn count_calls(&self) -> usize {
        self.calls.len()
    }

    pub fn insert(&mut self, call: CallId, value: T) {
        self.calls.insert(call, value);
        self.queue.push_back(call);
    }

    /// Queues the call ahead of all others.
    pub fn insert_first(&mut self, call: CallId, value: T) {
        self.calls.insert(call, value);
        self.queue.push_front(call);
    }

    pub fn contains(&self, call: CallId) -> bool {
        self.calls.contains_key(&call)
    }

    pub fn get_mut(&mut self, call: CallId) -> Option<&mut T> {
        self.calls.get_mut(&call)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&CallId, &T)> {
        self.calls.iter()
    }

    pub fn remove(&mut self, call: CallId) -> Option<T> {
        self.timeouts.remove(&call);
        self.backoffs.remove(&call);
        self.calls.remove(&call)
    }

    pub fn can_start_attempt(&self) -> bool {
        !self.queue.is_empty() && self.timeouts.len() < self.max_calls_in_flight
    }

    /// Calls `send` for queued calls. It returns the time at which the attempt times out.
    pub fn start_attempts(&mut self, mut send: impl FnMut(CallId, &mut T) -> Timestamp) {
        while self.can_start_attempt() {
            if let Some(call) = self.queue.pop_front()
                && let Some(value) = self.calls.get_mut(&call)
            {
                self.timeouts.insert(call, send(call, value));
            }
        }
    }

    /// Ends the attempt in flight, if any. The next one starts at `retry_at`, or else at once.
    pub fn end_attempt(&mut self, call: CallId, retry_at: Option<Timestamp>) {
        if self.timeouts.remove(&call).is_some() {
            match retry_at {
                Some(time) => drop(self.backoffs.insert(call, time)),
                None => self.queue.push_back(call),
            }
        }
    }

    pub fn requeue_due_calls(&mut self, now: Timestamp) {
        self.queue.retain(|call| self.calls.contains_key(call));
        for deadlines in [&mut self.timeouts, &mut self.backoffs] {
            let due = deadlines.extract_if(.., |_, deadline| *deadline <= now);
            self.queue.extend(due.map(|(call, _)| call));
        }
    }
}
