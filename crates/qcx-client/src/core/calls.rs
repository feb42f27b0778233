//! Schedules reads or lookups, with a limit on how many are in flight to each group.

use qcx_protocol::message::CallId;
use qcx_protocol::{GroupId, Timestamp};
use std::collections::{BTreeMap, VecDeque};

pub(super) const MAX_CALLS_IN_FLIGHT: usize = 128;

/// Each call is queued, in flight or in backoff. One that times out goes to the end of the queue.
#[derive(Default)]
struct Schedule {
    call_count: usize,
    /// May hold calls that have been removed.
    queue: VecDeque<CallId>,
    timeouts: BTreeMap<CallId, Timestamp>,
    backoffs: BTreeMap<CallId, Timestamp>,
}

impl Schedule {
    fn can_start_attempt(&self, max_calls_in_flight: usize) -> bool {
        !self.queue.is_empty() && self.timeouts.len() < max_calls_in_flight
    }
}

pub(super) struct CallTable<T> {
    calls: BTreeMap<CallId, (GroupId, T)>,
    /// One for each group with a call, so that a stalled group delays no other.
    schedules: BTreeMap<GroupId, Schedule>,
    pub max_calls_in_flight: usize,
}

impl<T> Default for CallTable<T> {
    fn default() -> Self {
        let (calls, schedules) = Default::default();
        Self { calls, schedules, max_calls_in_flight: MAX_CALLS_IN_FLIGHT }
    }
}

impl<T> CallTable<T> {
    pub fn count_calls(&self) -> usize {
        self.calls.len()
    }

    pub fn count_group_calls(&self, group: GroupId) -> usize {
        self.schedules.get(&group).map_or(0, |schedule| schedule.call_count)
    }

    fn add_call(&mut self, group: GroupId, call: CallId, value: T) -> &mut VecDeque<CallId> {
        self.calls.insert(call, (group, value));
        let schedule = self.schedules.entry(group).or_default();
        schedule.call_count += 1;
        &mut schedule.queue
    }

    pub fn insert(&mut self, group: GroupId, call: CallId, value: T) {
        self.add_call(group, call, value).push_back(call);
    }

    /// Queues the call ahead of all others of its group.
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
                if let Some(call) = schedule.queue.pop_front()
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
        if let Some((group, _)) = self.calls.get(&call)
            && let Some(schedule) = self.schedules.get_mut(group)
            && schedule.timeouts.remove(&call).is_some()
        {
            match retry_at {
                Some(time) => drop(schedule.backoffs.insert(call, time)),
                None => schedule.queue.push_back(call),
            }
        }
    }

    pub fn requeue_due_calls(&mut self, now: Timestamp) {
        for Schedule { queue, timeouts, backoffs, .. } in self.schedules.values_mut() {
            queue.retain(|call| self.calls.contains_key(call));
            for deadlines in [timeouts, backoffs] {
                let due = deadlines.extract_if(.., |_, deadline| *deadline <= now);
                queue.extend(due.map(|(call, _)| call));
            }
        }
    }
}
