//! Schedules lookups round-robin across connections, with a bound on the work between appends.

use super::lookup::{Progress, READ_COST, Search};
use super::store::BatchStore;
use crate::{ConnectionId, Effect, Outbox};
use qcx_protocol::message::{CallId, NodeMessage, RefusalCause};
use qcx_protocol::{Height, Timestamp};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// For both limits, a lookup counts once for each of its feeds.
const MAX_LOOKUP_COUNT: usize = 65_536;
const MAX_LOOKUPS_PER_CONNECTION: usize = 4096;
/// Connections whose first lookup is in progress. Each may hold a partial reply in memory.
const MAX_ACTIVE_CONNECTION_COUNT: usize = 128;
/// A few milliseconds of work.
const MAX_COST_PER_POLL: usize = 100 * READ_COST;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
const BLOCKED_RETRY_INTERVAL: Duration = Duration::from_millis(2);
const RUNNING_RETRY_INTERVAL: Duration = Duration::from_micros(500);

struct QueuedLookup {
    call: CallId,
    search: Search,
    weight: usize,
    expires_at: Timestamp,
}

#[derive(Default)]
struct ConnectionQueue {
    lookups: VecDeque<QueuedLookup>,
    calls: BTreeSet<CallId>,
    total_weight: usize,
}

#[derive(Default)]
pub struct LookupQueue {
    /// No queue is empty.
    queues: BTreeMap<ConnectionId, ConnectionQueue>,
    /// The keys of `queues`. The first `MAX_ACTIVE_CONNECTION_COUNT` are active.
    schedule: VecDeque<ConnectionId>,
    lookup_count: usize,
}

impl LookupQueue {
    pub fn lookup_count(&self) -> usize {
        self.lookup_count
    }

    pub fn push_lookup(
        &mut self,
        connection: ConnectionId,
        call: CallId,
        search: Search,
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        // A client that timed out repeats its call, and still accepts the reply to the first copy.
        if self.queues.get(&connection).is_some_and(|queue| queue.calls.contains(&call)) {
            return;
        }
        let queued_count = self.queues.get(&connection).map_or(0, |queue| queue.total_weight);
        let weight = search.target_count().max(1);
        // The limit shrinks as the queue fills, so a few connections cannot exclude the others.
        let limit = MAX_LOOKUPS_PER_CONNECTION.min((MAX_LOOKUP_COUNT - self.lookup_count) / 4);
        if queued_count + weight > limit {
            let refusal = NodeMessage::CallRefused { call, cause: RefusalCause::Overloaded };
            return outbox.push(Effect::SendToClient(connection, refusal));
        }
        if queued_count == 0 {
            self.schedule.push_back(connection);
        }
        let lookup = QueuedLookup { call, search, weight, expires_at: now + LOOKUP_TIMEOUT };
        let queue = self.queues.entry(connection).or_default();
        queue.lookups.push_back(lookup);
        queue.calls.insert(call);
        queue.total_weight += weight;
        self.lookup_count += weight;
    }

    /// Returns when to call it again.
    pub fn run_lookups(
        &mut self,
        store: &mut BatchStore,
        certified_height: Height,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        let (mut cost, mut blocked_count) = (0, 0);
        while cost < MAX_COST_PER_POLL {
            let active_count = self.schedule.len().min(MAX_ACTIVE_CONNECTION_COUNT);
            store.cache.set_connection_count(active_count);
            let connection = self.schedule.pop_front()?;
            let lookup = &mut self.queues.get_mut(&connection).expect("it is scheduled").lookups[0];
            let (call, search) = (lookup.call, &mut lookup.search);
            let progress = if now < lookup.expires_at {
                search.run_step(store, certified_height, &mut cost)
            } else {
                search.abort_search()
            };
            blocked_count =
                if matches!(progress, Progress::Blocked) { blocked_count + 1 } else { 0 };
            let reply = match progress {
                Progress::Finished(batches) => NodeMessage::LookupReply { call, batches },
                Progress::Unavailable => {
                    NodeMessage::CallRefused { call, cause: RefusalCause::Unavailable }
                }
                Progress::Running | Progress::Blocked => {
                    self.schedule.insert(active_count - 1, connection);
                    if blocked_count == active_count {
                        return Some(now + BLOCKED_RETRY_INTERVAL);
                    }
                    continue;
                }
            };
            outbox.push(Effect::SendToClient(connection, reply));
            self.remove_first_lookup(connection);
        }
        Some(now + RUNNING_RETRY_INTERVAL)
    }

    fn remove_first_lookup(&mut self, connection: ConnectionId) {
        let queue = self.queues.get_mut(&connection).expect("it was scheduled");
        let QueuedLookup { call, weight, .. } =
            queue.lookups.pop_front().expect("no queue is empty");
        queue.calls.remove(&call);
        queue.total_weight -= weight;
        self.lookup_count -= weight;
        if queue.lookups.is_empty() {
            self.queues.remove(&connection);
        } else {
            self.schedule.push_back(connection);
        }
    }
}
