//! Hands lookups to jobs. Connections take turns.
//!
//! An answer covers every executed batch, and history lacks the newest until they are certified.
//! A match needs no later batch, so an outcome is first sought among the certified ones.

use super::LookupInput;
use super::lookup::{Progress, Search};
use super::store::{AppendProgress, StoredHistory};
use crate::reply_window::ReplyWindows;
use crate::{Acknowledgement, ConnectionId, Effect, Job, Outbox, ReplicaInput};
use qcx_protocol::message::{CallId, Lookup, NodeMessage, RefusalCause};
use qcx_protocol::{GroupId, Height, Timestamp};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// The jobs of one group that run at once. Each waits for one read at a time.
pub const MAX_LOOKUP_JOB_COUNT: usize = 8;
/// Shares one wake-up among this many outcomes. A search of feeds has a job of its own.
const JOB_COST: usize = 32;
/// One connection leaves half of the jobs to the others.
const MAX_COST_PER_CONNECTION: usize = JOB_COST * MAX_LOOKUP_JOB_COUNT / 2;
/// For both limits, a lookup counts once for each of its feeds.
const MAX_LOOKUP_COUNT: usize = 65_536;
const MAX_LOOKUPS_PER_CONNECTION: usize = 4096;
/// Limits the partial replies of the lookups that wait for another turn.
const MAX_SUSPENDED_BYTES: usize = 64 << 20;
/// A few milliseconds of reads from the page cache. The search then waits for another turn.
const MAX_STEPS_PER_TURN: usize = 512;
/// Bounds the work that is wasted if the outcome is in an uncertified batch.
const MAX_EARLY_STEP_COUNT: usize = 32;
/// A search for an outcome has no partial reply, so each of its completed steps restarts this time.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
const BLOCKED_RETRY_INTERVAL: Duration = Duration::from_millis(5);

struct QueuedLookup {
    connection: ConnectionId,
    call: CallId,
    search: Search,
    /// The lookup and its executed height, while `search` covers only the certified batches.
    complete_search: Option<(Lookup, Height)>,
    weight: usize,
    cost: usize,
    expires_at: Timestamp,
}

/// The result of one job.
pub struct SearchedLookups(Vec<(QueuedLookup, Progress)>);

impl std::fmt::Debug for SearchedLookups {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.0.iter().map(|(lookup, _)| lookup.call)).finish()
    }
}

#[derive(Default)]
struct ConnectionQueue {
    waiting: VecDeque<QueuedLookup>,
    /// Those of the waiting and the running lookups, as is `total_weight`.
    calls: BTreeSet<CallId>,
    total_weight: usize,
    running_cost: usize,
    /// Set while a lookup waits for the archive.
    retry_at: Option<Timestamp>,
}

impl ConnectionQueue {
    /// Returns when the first lookup can start or must time out, unless it waits for a job.
    fn get_due_time(&self, windows: &ReplyWindows) -> Option<Timestamp> {
        let first = self.waiting.front()?;
        if windows.is_full(first.connection) {
            return Some(first.expires_at);
        }
        let can_start = self.running_cost < MAX_COST_PER_CONNECTION;
        can_start.then_some(self.retry_at.unwrap_or(Timestamp::ZERO))
    }
}

pub struct LookupQueue {
    group: GroupId,
    windows: ReplyWindows,
    /// Each has a call.
    queues: BTreeMap<ConnectionId, ConnectionQueue>,
    /// The connections that have waiting lookups, in the order of their turns.
    schedule: VecDeque<ConnectionId>,
    /// The lookups that wait for the certificate of an executed batch.
    uncertified: Vec<QueuedLookup>,
    lookup_count: usize,
    job_count: usize,
    suspended_bytes: usize,
}

impl LookupQueue {
    pub fn new(group: GroupId) -> Self {
        let (windows, queues, schedule, uncertified) = Default::default();
        Self {
            group,
            windows,
            queues,
            schedule,
            uncertified,
            lookup_count: 0,
            job_count: 0,
            suspended_bytes: 0,
        }
    }

    pub fn open_window(&mut self, acknowledgement: &Acknowledgement) {
        self.windows.apply_acknowledgement(acknowledgement);
    }

    pub fn lookup_count(&self) -> usize {
        self.lookup_count
    }

    pub fn push_lookup(
        &mut self,
        (connection, call): (ConnectionId, CallId),
        (lookup, is_state_ahead): (&Lookup, bool),
        [certified_height, executed_height]: [Height; 2],
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        // A client that timed out repeats its call, and still accepts the reply to the first copy.
        if self.queues.get(&connection).is_some_and(|queue| queue.calls.contains(&call)) {
            return;
        }
        let queued_count = self.queues.get(&connection).map_or(0, |queue| queue.total_weight);
        let is_early =
            executed_height > certified_height && matches!(lookup, Lookup::Outcome { .. });
        let mut search =
            Search::new(lookup, if is_early { certified_height } else { executed_height });
        search.is_state_ahead = is_state_ahead;
        let weight = search.target_count().max(1);
        // The limit shrinks as the queue fills, so a few connections cannot exclude the others.
        let limit = MAX_LOOKUPS_PER_CONNECTION.min((MAX_LOOKUP_COUNT - self.lookup_count) / 4);
        if queued_count + weight > limit {
            let refusal = NodeMessage::CallRefused { call, cause: RefusalCause::Overloaded };
            return outbox.push(Effect::SendToClient(connection, refusal));
        }
        let queue = self.queues.entry(connection).or_default();
        queue.calls.insert(call);
        queue.total_weight += weight;
        self.lookup_count += weight;
        let complete_search = is_early.then(|| (lookup.clone(), executed_height));
        let cost = if search.has_feed() { JOB_COST } else { 1 };
        let expires_at = now + LOOKUP_TIMEOUT;
        let lookup =
            QueuedLookup { connection, call, search, complete_search, weight, cost, expires_at };
        if lookup.search.executed_height() > certified_height {
            self.uncertified.push(lookup);
        } else {
            self.schedule_lookup(lookup);
        }
    }

    fn schedule_lookup(&mut self, lookup: QueuedLookup) {
        let queue = self.queues.get_mut(&lookup.connection).expect("it has a call");
        if queue.waiting.is_empty() {
            self.schedule.push_back(lookup.connection);
        }
        self.suspended_bytes += lookup.search.reply_bytes();
        queue.waiting.push_back(lookup);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.windows.remove_connection(connection);
        let Some(queue) = self.queues.remove(&connection) else { return };
        self.lookup_count -= queue.total_weight;
        self.schedule.retain(|&other| other != connection);
        self.uncertified.retain(|lookup| lookup.connection != connection);
        for lookup in queue.waiting {
            self.suspended_bytes -= lookup.search.reply_bytes();
        }
    }

    /// Schedules the lookups that no longer wait for a batch. Returns when the next one expires.
    pub fn schedule_certified(
        &mut self,
        progress: &mut AppendProgress,
        now: Timestamp,
    ) -> Option<Timestamp> {
        let is_ready = |lookup: &mut QueuedLookup| {
            lookup.search.executed_height() <= progress.certified_height || lookup.expires_at <= now
        };
        for lookup in Vec::from_iter(self.uncertified.extract_if(.., is_ready)) {
            self.schedule_lookup(lookup);
        }
        progress.is_awaited = !self.uncertified.is_empty();
        self.uncertified.iter().map(|lookup| lookup.expires_at).min()
    }

    /// Returns when to call it again, besides after the end of a job.
    pub fn start_jobs(
        &mut self,
        history: &Arc<StoredHistory>,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        while self.job_count < MAX_LOOKUP_JOB_COUNT {
            let lookups = self.take_job_lookups(now, outbox);
            if lookups.is_empty() {
                return self
                    .queues
                    .values()
                    .filter_map(|queue| queue.get_due_time(&self.windows))
                    .min();
            }
            let history = history.clone();
            let job = Job::new_blocking(move || {
                let results = lookups.into_iter().map(|mut lookup| {
                    let is_early = lookup.complete_search.is_some();
                    let step_count =
                        if is_early { MAX_EARLY_STEP_COUNT } else { MAX_STEPS_PER_TURN };
                    let progress = lookup.search.run_steps(&history, step_count);
                    (lookup, progress)
                });
                ReplicaInput::Lookup(LookupInput::Searched(SearchedLookups(results.collect())))
            });
            outbox.push(Effect::Spawn(self.group, job));
            self.job_count += 1;
        }
        None
    }

    /// Also ends the lookups that have timed out.
    fn take_job_lookups(&mut self, now: Timestamp, outbox: &mut Outbox) -> Vec<QueuedLookup> {
        let (mut lookups, mut cost, mut skipped_count) = (Vec::new(), 0, 0);
        while skipped_count < self.schedule.len() {
            let queue = self.queues.get_mut(&self.schedule[0]).expect("it is scheduled");
            if queue.get_due_time(&self.windows).is_none_or(|time| time > now) {
                self.schedule.rotate_left(1);
                skipped_count += 1;
                continue;
            }
            let Some(mut lookup) = queue.waiting.pop_front_if(|next| cost + next.cost <= JOB_COST)
            else {
                break;
            };
            skipped_count = 0;
            self.schedule.pop_front();
            self.schedule.extend(queue.waiting.front().map(|next| next.connection));
            self.suspended_bytes -= lookup.search.reply_bytes();
            if now < lookup.expires_at {
                queue.running_cost += lookup.cost;
                cost += lookup.cost;
                lookups.push(lookup);
            } else {
                let progress = lookup.search.cancel_search();
                self.send_reply(&lookup, progress, outbox);
            }
        }
        lookups
    }

    pub fn finish_job(&mut self, results: SearchedLookups, now: Timestamp, outbox: &mut Outbox) {
        self.job_count -= 1;
        for (mut lookup, mut progress) in results.0 {
            let Some(queue) = self.queues.get_mut(&lookup.connection) else { continue };
            queue.running_cost -= lookup.cost;
            if !matches!(&progress, Progress::Finished(batches) if !batches.is_empty())
                && let Some((request, executed_height)) = lookup.complete_search.take()
            {
                let mut search = Search::new(&request, executed_height);
                search.is_state_ahead = lookup.search.is_state_ahead;
                self.uncertified.push(QueuedLookup { search, ..lookup });
                continue;
            }
            if std::mem::take(&mut lookup.search.has_advanced) && !lookup.search.has_feed() {
                lookup.expires_at = now + LOOKUP_TIMEOUT;
            }
            if matches!(progress, Progress::Blocked) {
                queue.retry_at = Some(now + BLOCKED_RETRY_INTERVAL);
            }
            if matches!(progress, Progress::Blocked | Progress::Running) {
                if self.suspended_bytes + lookup.search.reply_bytes() <= MAX_SUSPENDED_BYTES {
                    self.schedule_lookup(lookup);
                    continue;
                }
                progress = lookup.search.cancel_search();
            }
            self.send_reply(&lookup, progress, outbox);
        }
    }

    fn send_reply(&mut self, lookup: &QueuedLookup, progress: Progress, outbox: &mut Outbox) {
        let &QueuedLookup { connection, call, weight, .. } = lookup;
        let reply = match progress {
            Progress::Finished(batches) => NodeMessage::LookupReply { call, batches },
            Progress::Pruned => NodeMessage::CallRefused { call, cause: RefusalCause::Pruned },
            _ => NodeMessage::CallRefused { call, cause: RefusalCause::Unavailable },
        };
        outbox.push(Effect::SendToClient(connection, reply));
        let create_input = |written| ReplicaInput::Lookup(LookupInput::Written(written));
        let byte_count = lookup.search.reply_bytes();
        self.windows.record_reply(connection, byte_count, self.group, create_input, outbox);
        let queue = self.queues.get_mut(&connection).expect("it has a call");
        queue.calls.remove(&call);
        queue.total_weight -= weight;
        self.lookup_count -= weight;
        if queue.calls.is_empty() {
            self.queues.remove(&connection);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::event::Authorizer;
    use qcx_protocol::{AccountId, OrderNumber, PublicKey, ShardId};

    #[test]
    fn search_for_an_outcome_times_out_only_without_progress() {
        let lookup = Lookup::Outcome {
            shard: ShardId(0),
            account: AccountId(1),
            key: PublicKey([0; 32]),
            authorizer: Authorizer::Account,
            number: OrderNumber(1),
        };
        let (mut queue, outbox, mut now) =
            (LookupQueue::new(GroupId(0)), &mut Vec::new(), Timestamp::ZERO);
        queue.push_lookup(
            (ConnectionId { frontend_index: 0, serial: 0 }, 0),
            (&lookup, false),
            [9; 2],
            now,
            outbox,
        );
        for has_advanced in [true, true, false] {
            let mut running =
                queue.take_job_lookups(now, outbox).pop().expect("the search continues");
            queue.job_count += 1;
            running.search.has_advanced = has_advanced;
            now = now + LOOKUP_TIMEOUT;
            queue.finish_job(SearchedLookups(vec![(running, Progress::Running)]), now, outbox);
        }
        assert!(queue.take_job_lookups(now, outbox).is_empty());
        assert!(matches!(outbox[..], [Effect::SendToClient(_, NodeMessage::CallRefused { .. })]));
    }
}
