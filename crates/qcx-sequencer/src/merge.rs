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
mod preview;

pub use links::{MAX_PREDECESSOR_WAIT, PendingLinks};
pub use preview::Preview;

use crate::tombstones::Tombstones;
use crate::{ArrivalMap, Cursor, Entry, RequestKey, Segment};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use std::collections::BTreeMap;
use std::time::Duration;

type PerOperator = [Timestamp; OPERATOR_COUNT];
/// Its order differs after a restore, so no result may depend on that.
type PendingRequests = ArrivalMap<RequestKey, PerOperator>;

/// Marks a log that does not hold the request. Logged times are capped below it.
const ABSENT: Timestamp = Timestamp::MAX;
const LATEST: Timestamp = Timestamp(ABSENT.0 - 1);
const MIN_AWAITED_DECREASE: Duration = Duration::from_millis(1);
/// A log that is further below the horizon is absent, not omitted.
const MAX_AWAITED_LAG: Duration = Duration::from_millis(250);

/// Replicated state: equal committed logs give an equal order and an equal encoding.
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
    #[serde(serialize_with = "serialize_pending", deserialize_with = "deserialize_pending")]
    pending: PendingRequests,
    tombstones: Tombstones,
    /// A checkpoint has them after the fields of release 0.3.0.
    #[serde(skip)]
    pub links: PendingLinks,
}

fn deserialize_pending<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<PendingRequests, D::Error> {
    BTreeMap::deserialize(deserializer).map(PendingRequests::from_iter)
}

fn serialize_pending<S: Serializer>(
    pending: &PendingRequests,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    pending.iter().collect::<BTreeMap<_, _>>().serialize(serializer)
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
        self.pending.get(key).is_some()
    }

    /// The requests that two committed logs hold, and whose fair time is above the horizon.
    pub fn iter_scheduled_keys(&self) -> impl Iterator<Item = RequestKey> {
        self.iter_due_keys(LATEST)
    }

    /// The requests that a horizon of `time` would sequence, whether or not their predecessors arrive.
    pub fn iter_due_keys(&self, time: Timestamp) -> impl Iterator<Item = RequestKey> {
        let pending = self.pending.iter();
        pending
            .filter(move |(key, times)| self.links.compute_latest_time(key, **times) <= time)
            .map(|(&key, _)| key)
    }

    /// Whether `iter_due_keys` has `key`.
    pub fn is_due(&self, key: &RequestKey, time: Timestamp) -> bool {
        let times = self.pending.get(key);
        times.is_some_and(|&times| self.links.compute_latest_time(key, times) <= time)
    }

    fn get_complete_until(&self) -> Timestamp {
        select_second_smallest(self.watermarks)
    }

    /// The latest horizon at which the slowest log cannot yet correct an overtake.
    fn compute_horizon_limit(&self) -> Timestamp {
        let (watermark, slowest_index) =
            self.watermarks.into_iter().zip(0..).fold((ABSENT, 0), Ord::min);
        if watermark + MIN_AWAITED_DECREASE >= self.get_complete_until()
            || watermark + MAX_AWAITED_LAG < self.horizon
        {
            return Timestamp::MAX;
        }
        let incomplete = self.pending.iter().filter(|(_, times)| times[slowest_index] == ABSENT);
        let limits = incomplete.filter_map(|(_, &times)| {
            let min_fair_time = times.into_iter().fold(ABSENT, Ord::min).max(watermark);
            Some(min_fair_time + MIN_AWAITED_DECREASE)
                .filter(|&limit| limit < select_second_smallest(times))
        });
        limits.fold(Timestamp::MAX, Ord::min)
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
        let (cursor, mut new_entries) = (&mut Cursor::default(), Vec::new());
        let record_time = |timestamps: &mut PerOperator, entry: &Entry| {
            if timestamps[author.index()] == ABSENT {
                timestamps[author.index()] = entry.timestamp.min(LATEST);
            }
        };
        for entry in segment.entries() {
            match self.pending.get_next_mut(&entry.key, cursor) {
                Some(timestamps) => record_time(timestamps, entry),
                None => new_entries.push(entry),
            }
        }
        let largest_tombstones = other_tombstones.first().copied().unwrap_or(&self.tombstones);
        largest_tombstones.prefetch_keys(new_entries.iter().map(|entry| entry.key));
        for entry in new_entries {
            if !self.is_settled_with(&entry.key, other_tombstones) {
                record_time(self.pending.get_or_insert_with(entry.key, || [ABSENT; _]), entry);
            }
        }
        self.apply_links(author, segment, other_tombstones);
        // A watermark may decrease, so that a seat recovers from a Byzantine replica's far-future value.
        self.watermarks[author.index()] = segment.watermark().min(LATEST);
    }

    /// Forgets the timestamps of the unsequenced requests. Logs can hold those requests again.
    pub fn discard_pending_requests(&mut self) {
        (self.pending, self.links) = Default::default();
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
        let horizon = self.horizon.max(complete_until);
        self.horizon = horizon;
        let mut sequenced = Vec::new();
        let mut next_deadline = Timestamp::MAX;
        let mut max_awaited_time = Timestamp::ZERO;
        let delayed_times = self.links.resolve(&self.pending, complete_until, horizon);
        self.pending.retain(|key, timestamps| {
            let logged_time = select_second_smallest(*timestamps);
            let delayed_time = delayed_times.get(key).copied();
            let fair_time = delayed_time.unwrap_or(logged_time);
            if fair_time <= complete_until {
                // The successors of a late predecessor share its fair time, and follow it as they arrived.
                let rank = delayed_time.map_or(Timestamp::ZERO, |_| logged_time);
                sequenced.push((fair_time, rank, *key));
                return false;
            }
            let is_live = key.expires_at >= horizon;
            if is_live {
                let expiry = Timestamp(key.expires_at.0.saturating_add(1));
                next_deadline = next_deadline.min(fair_time).min(expiry);
                if timestamps.iter().filter(|&&timestamp| timestamp == ABSENT).count() <= 1 {
                    // With `fair_time`, a client could advance the clocks by withholding a predecessor.
                    max_awaited_time = max_awaited_time.max(logged_time.min(expiry));
                }
            }
            is_live
        });
        self.next_deadline = (!self.pending.is_empty()).then_some(next_deadline);
        self.max_awaited_time = max_awaited_time;
        sequenced.sort_unstable();
        sequenced.iter().map(|&(.., key)| key).collect()
    }
}
