//! Schedules reads or lookups, with a limit on how many are in flight to each group.

use qcx_protocol::message::CallId;
use qcx_protocol::{GroupId, Timestamp};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

pub(super) const MAX_CALLS_IN_FLIGHT: usize = 128;

/// Calls of different classes take turns, so a class's backlog delays no other.
pub(super) trait Classified {
    type Class: Copy + Ord;

    fn get_class(&self) -> Self::Class;
}

/// Each call is queued, in flight or in backoff. One that times out goes to the end of its queue.
struct Schedule<C> {
    call_count: usize,
    /// No queue is empty, but each may hold calls that have been removed.
    queues: BTreeMap<C, VecDeque<CallId>>,
    last_class: Option<C>,
    timeouts: BTreeMap<CallId, Timestamp>,
    backoffs: BTreeMap<CallId, Timestamp>,
}

impl<C: Copy + Ord> Schedule<C> {
    fn new() -> Self {
        let (call_count, queues, last_class, timeouts, backoffs) = Default::default();
        Self { call_count, queues, last_class, timeouts, backoffs }
    }

    /// Takes the first call of the next class in rotation.
    fn pop_call(&mut self) -> Option<CallId> {
        let start = self.last_class.map_or(Bound::Unbounded, Bound::Excluded);
        let next = self.queues.range((start, Bound::Unbounded)).next();
        let class = *self.last_class.insert(*next.or(self.queues.first_key_value())?.0);
        let queue = self.queues.get_mut(&class)?;
        let call = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&class);
        }
        call
    }

    fn can_start_attempt(&self, max_calls_in_flight: usize) -> bool {
        !self.queues.is_empty() && self.timeouts.len() < max_calls_in_flight
    }
}

pub(super) struct CallTable<T: Classified> {
    calls: BTreeMap<CallId, (GroupId, T)>,
    /// One for each group with a call, so that a stalled group delays no other.
    schedules: BTreeMap<GroupId, Schedule<T::Class>>,
    pub max_calls_in_flight: usize,
}

impl<T: Classified> Default for CallTable<T> {
    fn default() -> Self {
        let (calls, schedules) = Default::default();
        Self { calls, schedules, max_calls_in_flight: MAX_CALLS_IN_FLIGHT }
    }
}

impl<T: Classified> CallTable<T> {
    pub fn count_calls(&self) -> usize {
        self.calls.len()
    }

    pub fn count_group_calls(&self, group: GroupId) -> usize {
        self.schedules.get(&group).map_or(0, |schedule| schedule.call_count)
    }

    fn add_call(&mut self, group: GroupId, call: CallId, value: T) -> &mut VecDeque<CallId> {
        let class = value.get_class();
        self.calls.insert(call, (group, value));
        let schedule = self.schedules.entry(group).or_insert_with(Schedule::new);
        schedule.call_count += 1;
        schedule.queues.entry(class).or_default()
    }

    pub fn insert(&mut self, group: GroupId, call: CallId, value: T) {
        self.add_call(group, call, value).push_back(call);
    }

    /// Queues the call ahead of all others of its group and class.
    pub fn insert_first(&mut self, group: GroupId, call: CallId, value: T) {
        self.add_call(group, call, value).push_front(call);
    }

    pub fn contains(&self, call: CallId) -> bool {
        self.calls.contains_key(&call)
    }

    pub fn get_mut(&mut self, call: CallId) -> Option<&mut T> {
        self.calls.get_mut(&call).map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&CallId, &T)> {
        self.calls.iter().map(|(call, (_, value))| (call, value))
    }

    /// Yields the calls of `group` that are in flight.
    pub fn iter_attempts(&self, group: GroupId) -> impl Iterator<Item = (CallId, &T)> {
        let calls = self.schedules.get(&group).into_iter().flat_map(|it| it.timeouts.keys());
        calls.map(|call| (*call, &self.calls[call].1))
    }

    pub fn remove(&mut self, call: CallId) -> Option<T> {
        let (group, value) = self.calls.remove(&call)?;
        let schedule = self.schedules.get_mut(&group).expect("each call has a schedule");
        schedule.timeouts.remove(&call);
        schedule.backoffs.remove(&call);
        schedule.call_count -= 1;
        if schedule.call_count == 0 {
            self.schedules.remove(&group);
        }
        Some(value)
    }

    pub fn can_start_attempt(&self) -> bool {
        self.schedules.values().any(|schedule| schedule.can_start_attempt(self.max_calls_in_flight))
    }

    /// Calls `send` for queued calls. It returns the time at which the attempt times out.
    pub fn start_attempts(&mut self, mut send: impl FnMut(CallId, &mut T) -> Timestamp) {
        for (group, schedule) in &mut self.schedules {
            while schedule.can_start_attempt(self.max_calls_in_flight) {
                if let Some(call) = schedule.pop_call()
                    && let Some((current_group, value)) = self.calls.get_mut(&call)
                    && current_group == group
                {
                    schedule.timeouts.insert(call, send(call, value));
                }
            }
        }
    }

    /// Ends the attempt in flight, if any. The next one starts at `retry_at`, or else at once.
    pub fn end_attempt(&mut self, call: CallId, retry_at: Option<Timestamp>) {
        if let Some((group, value)) = self.calls.get(&call)
            && let Some(schedule) = self.schedules.get_mut(group)
            && schedule.timeouts.remove(&call).is_some()
        {
            match retry_at {
                Some(time) => drop(schedule.backoffs.insert(call, time)),
                None => schedule.queues.entry(value.get_class()).or_default().push_back(call),
            }
        }
    }

    pub fn requeue_due_calls(&mut self, now: Timestamp) {
        for Schedule { queues, timeouts, backoffs, .. } in self.schedules.values_mut() {
            queues.retain(|_, queue| {
                queue.retain(|call| self.calls.contains_key(call));
                !queue.is_empty()
            });
            for deadlines in [timeouts, backoffs] {
                for (call, _) in deadlines.extract_if(.., |_, deadline| *deadline <= now) {
                    queues.entry(self.calls[&call].1.get_class()).or_default().push_back(call);
                }
            }
        }
    }
}
