//! The fair merge of committed arrival logs.
//!
//! A request's fair time is its second smallest timestamp, which lies in the honest replicas'
//! range. The horizon is the third largest watermark. When B is sequenced, three logs reach its
//! fair time. Two of them are honest, and so already hold every A that all honest replicas
//! received before B, which gives A the smaller fair time.
//!
//! A leader that omits a prompt log could still give A a stalled replica's timestamp. So the horizon
//! waits one block for the fourth log, if that log can lower a fair time by `MIN_AWAITED_DECREASE`.
//!
//! `links` raises the timestamps of a sealed request to the fair time of its predecessor.

mod links;
mod pending;
mod preview;

pub use links::{MAX_PREDECESSOR_WAIT, PendingLinks};
pub use preview::Preview;

use crate::tombstones::Tombstones;
use crate::{RequestKey, Segment};
use pending::{Bucket, PendingRequests, compute_end};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use serde::{Deserialize, Serialize};
use std::time::Duration;

type PerOperator = [Timestamp; OPERATOR_COUNT];

/// Marks a log that does not hold the request. Logged times are capped below it.
const ABSENT: Timestamp = Timestamp::MAX;
const LATEST: Timestamp = Timestamp(ABSENT.0 - 1);
const MIN_AWAITED_DECREASE: Duration = Duration::from_millis(1);
/// A log that is further below the horizon is absent, not omitted.
const MAX_AWAITED_LAG: Duration = Duration::from_millis(250);

/// Replicated state: equal committed logs give an equal order and an equal encoding. The encoding omits
/// the links, which a checkpoint has after the fields of release 0.3.0; see `copy_links`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sequencer {
    watermarks: PerOperator,
    horizon: Timestamp,
    /// The third largest watermark before the current block's segments. `None` between blocks.
    #[serde(skip)]
    previous_complete_until: Option<Timestamp>,
    /// See `get_clock_floor`. Each block recomputes it, and no order depends on it.
    #[serde(skip)]
    max_awaited_time: Timestamp,
    next_deadline: Option<Timestamp>,
    pending: PendingRequests,
    tombstones: Tombstones,
}

/// Of four values, the second smallest is also the third largest.
fn select_second_smallest([a, b, c, d]: PerOperator) -> Timestamp {
    a.min(b).max(c.min(d)).min(a.max(b).min(c.max(d)))
}

impl Sequencer {
    pub fn horizon(&self) -> Timestamp {
        self.horizon
    }

    /// The time that every log clock must reach: the horizon, and the fair time or earlier expiry of
    /// each request that three logs hold. After the clocks step back, such a request would wait for
    /// the whole step. Two of its timestamps reach its fair time, so one log cannot raise the floor.
    pub fn get_clock_floor(&self) -> Timestamp {
        self.horizon.max(self.max_awaited_time)
    }

    pub fn get_watermark(&self, author: OperatorId) -> Timestamp {
        self.watermarks[author.index()]
    }

    /// Whether the next block advances the horizon even if it is empty.
    pub fn is_awaiting_block(&self) -> bool {
        self.horizon < self.get_complete_until()
    }

    /// The smallest horizon at which a pending request is sequenced or expires.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.next_deadline
    }

    /// Whether the request was sequenced or has expired, so that further entries have no effect.
    /// A settled key stays settled.
    pub fn is_settled(&self, key: &RequestKey) -> bool {
        key.expires_at < self.horizon || self.tombstones.contains(key)
    }

    fn is_settled_with(&self, key: &RequestKey, other_tombstones: &[&Tombstones]) -> bool {
        self.is_settled(key) || other_tombstones.iter().any(|tombstones| tombstones.contains(key))
    }

    /// Loads what `is_settled` will read for `keys`.
    pub fn prefetch_keys(&self, keys: impl Iterator<Item = RequestKey>) {
        self.tombstones.prefetch_keys(keys);
    }

    /// Whether a committed log holds the request and it is not settled.
    pub fn is_pending(&self, key: &RequestKey) -> bool {
        self.pending.get_times(key).is_some()
    }

    /// Lists the requests that two committed logs hold and whose fair time is above the horizon, from
    /// about `min_expiry` on. Once it has examined `max_count` requests, it also returns the `min_expiry`
    /// with which to continue.
    pub fn list_scheduled_keys(
        &self,
        min_expiry: Timestamp,
        max_count: usize,
    ) -> (Vec<RequestKey>, Option<Timestamp>) {
        let (mut keys, mut examined_count) = (Vec::new(), 0);
        for Bucket { times, .. } in self.pending.iter_buckets_from(min_expiry) {
            if examined_count >= max_count {
                return (keys, times.iter().map(|(key, _)| key.expires_at).min());
            }
            examined_count += times.len();
            let scheduled =
                times.iter().filter(|(_, times)| select_second_smallest(**times) != ABSENT);
            keys.extend(scheduled.map(|(&key, _)| key));
        }
        (keys, None)
    }

    /// The requests that a horizon of `time` would sequence, whether or not their predecessors arrive.
    /// The latest expiries come first.
    pub fn iter_due_keys(&self, time: Timestamp) -> impl Iterator<Item = RequestKey> {
        self.pending.iter_due_buckets(time).rev().flat_map(move |bucket| {
            let due =
                bucket.times.iter().filter(move |&request| self.is_due_in(bucket, request, time));
            due.map(|(&key, _)| key)
        })
    }

    /// Whether `iter_due_keys` has `key`.
    pub fn is_due(&self, key: &RequestKey, time: Timestamp) -> bool {
        self.pending.get_bucket(key).is_some_and(|bucket| {
            bucket.times.get(key).is_some_and(|times| self.is_due_in(bucket, (key, times), time))
        })
    }

    fn is_due_in(
        &self,
        bucket: &Bucket,
        request: (&RequestKey, &PerOperator),
        time: Timestamp,
    ) -> bool {
        select_second_smallest(*request.1) <= time
            && self.compute_raised_time(bucket, request, |_| Timestamp::MAX) <= time
    }

    fn get_complete_until(&self) -> Timestamp {
        select_second_smallest(self.watermarks)
    }

    /// The latest horizon, up to `get_complete_until`, at which the slowest log cannot yet correct an overtake.
    fn compute_horizon_limit(&self) -> Timestamp {
        let (watermark, slowest_index) =
            self.watermarks.into_iter().zip(0..).fold((ABSENT, 0), Ord::min);
        let mut limit = self.get_complete_until();
        if watermark + MAX_AWAITED_LAG < self.horizon {
            return limit;
        }
        let compute_limit =
            |first_time: Timestamp| first_time.max(watermark) + MIN_AWAITED_DECREASE;
        for Bucket { times, summary, .. } in self.pending.iter_buckets() {
            if compute_limit(summary.min_incomplete_times[slowest_index]) < limit {
                let incomplete = times.iter().filter(|(_, times)| times[slowest_index] == ABSENT);
                let limits = incomplete.filter_map(|(_, &times)| {
                    Some(compute_limit(times.into_iter().fold(ABSENT, Ord::min)))
                        .filter(|&limit| limit < select_second_smallest(times))
                });
                limit = limits.fold(limit, Ord::min);
            }
        }
        limit
    }

    /// Applies one segment of a committed block. A log's first timestamp for a request wins.
    pub fn apply_segment(&mut self, author: OperatorId, segment: &Segment) {
        self.apply_segment_with(author, segment, &[]);
    }

    /// The keys of `other_tombstones` count as settled too.
    fn apply_segment_with(
        &mut self,
        author: OperatorId,
        segment: &Segment,
        other_tombstones: &[&Tombstones],
    ) {
        self.previous_complete_until.get_or_insert(self.get_complete_until());
        let mut new_entries = self.pending.update_entries(author, segment.entries());
        let largest_tombstones = other_tombstones.first().copied().unwrap_or(&self.tombstones);
        largest_tombstones.prefetch_keys(new_entries.iter().map(|entry| entry.key));
        new_entries.retain(|entry| !self.is_settled_with(&entry.key, other_tombstones));
        self.pending.insert_entries(author, &new_entries);
        self.apply_links(author, segment, other_tombstones);
        // A watermark may decrease, so that a seat recovers from a Byzantine replica's far-future value.
        self.watermarks[author.index()] = segment.watermark().min(LATEST);
    }

    /// Forgets the timestamps of the unsequenced requests. Logs can hold those requests again.
    pub fn discard_pending_requests(&mut self) {
        self.pending = PendingRequests::default();
    }

    /// Ends a block: advances the horizon and returns the sequenced requests in execution order.
    pub fn sequence_requests(&mut self) -> Vec<RequestKey> {
        let keys = self.take_due_requests();
        self.tombstones.record_block(&keys, self.horizon);
        keys
    }

    fn take_due_requests(&mut self) -> Vec<RequestKey> {
        let floor = self.previous_complete_until.take().unwrap_or(Timestamp::MAX).max(self.horizon);
        // After the clocks step back, the logs are incomplete between this time and the horizon.
        let complete_until = self.get_complete_until().min(self.compute_horizon_limit().max(floor));
        let delayed_times = self.compute_delayed_times(complete_until);
        self.horizon = self.horizon.max(complete_until);
        let mut sequenced = Vec::new();
        self.pending.remove_settled_requests(complete_until, self.horizon, |key, timestamps| {
            let logged_time = select_second_smallest(*timestamps);
            let delayed_time = delayed_times.get(key).copied();
            let fair_time = delayed_time.unwrap_or(logged_time);
            if fair_time <= complete_until {
                // The successors of a late predecessor share its fair time, and follow it as they arrived.
                let rank = delayed_time.map_or(Timestamp::ZERO, |_| logged_time);
                sequenced.push((fair_time, rank, *key));
            }
            fair_time <= complete_until
        });
        self.next_deadline = (!self.pending.is_empty()).then(|| self.compute_next_deadline());
        let awaited_times =
            self.pending.iter_buckets().map(|bucket| bucket.summary.max_awaited_time);
        self.max_awaited_time = awaited_times.max().unwrap_or_default();
        sequenced.sort_unstable();
        sequenced.iter().map(|&(.., key)| key).collect()
    }

    /// The smallest fair time depends on no other one, so it suffices to let each predecessor expire.
    fn compute_next_deadline(&self) -> Timestamp {
        let expiries = self.pending.iter_buckets().map(|bucket| bucket.summary.min_expiry);
        let mut deadline = compute_end(expiries.fold(Timestamp::MAX, Ord::min));
        for bucket in self.pending.iter_buckets() {
            if bucket.links.is_empty() {
                deadline = deadline.min(bucket.summary.min_logged_time);
            } else if bucket.summary.min_logged_time < deadline {
                for request @ (_, &times) in bucket.times.iter() {
                    if select_second_smallest(times) < deadline {
                        let get_end =
                            |predecessor: &RequestKey| compute_end(predecessor.expires_at);
                        deadline = deadline.min(self.compute_raised_time(bucket, request, get_end));
                    }
                }
            }
        }
        deadline
    }
}
