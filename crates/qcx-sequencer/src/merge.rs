//! The fair merge of committed arrival logs.
//!
//! A request's fair time is its second smallest timestamp, which lies in the honest replicas'
//! range. The horizon is the third largest watermark. When B is sequenced, three logs reach its
//! fair time. Two of them are honest, and so already hold every A that all honest replicas
//! received before B, which gives A the smaller fair time.
//!
//! A leader that omits a prompt log could still give A a stalled replica's timestamp. So the horizon
//! waits one block for the fourth log, if that log can lower a fair time by `MIN_AWAITED_DECREASE`.

use crate::tombstones::Tombstones;
use crate::{RequestKey, Segment};
use foldhash::{HashMap, HashMapExt};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use serde::{Deserialize, Serialize, Serializer};
use std::collections::BTreeMap;
use std::time::Duration;

type PerOperator = [Timestamp; OPERATOR_COUNT];

/// Marks a log that does not hold the request. Logged times are capped below it.
const ABSENT: Timestamp = Timestamp::MAX;
const LATEST: Timestamp = Timestamp(ABSENT.0 - 1);
const MIN_AWAITED_DECREASE: Duration = Duration::from_millis(1);
/// A log that is further below the horizon is absent, not omitted.
const MAX_AWAITED_LAG: Duration = Duration::from_millis(250);

/// Replicated state: equal committed logs give an equal order and an equal encoding.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sequencer {
    merge: MergeState,
    tombstones: Tombstones,
}

/// The effect of one block on the sequencer that prepared it.
#[derive(Debug)]
pub struct PreparedMerge {
    merge: MergeState,
    sequenced: Vec<RequestKey>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct MergeState {
    watermarks: PerOperator,
    horizon: Timestamp,
    /// The third largest watermark before the current block's segments. `None` between blocks.
    #[serde(skip)]
    previous_complete_until: Option<Timestamp>,
    next_deadline: Option<Timestamp>,
    #[serde(serialize_with = "serialize_sorted")]
    pending: HashMap<RequestKey, PerOperator>,
}

fn serialize_sorted<S: Serializer>(
    pending: &HashMap<RequestKey, PerOperator>,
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
        self.merge.horizon
    }

    /// Whether the next block advances the horizon even if it is empty.
    pub fn is_awaiting_block(&self) -> bool {
        self.merge.horizon < self.merge.get_complete_until()
    }

    /// The smallest horizon at which a pending request is sequenced or expires.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.merge.next_deadline
    }

    /// Whether the request was sequenced or has expired, so that further entries have no effect.
    /// A settled key stays settled.
    pub fn is_settled(&self, key: &RequestKey) -> bool {
        self.merge.is_settled(key, &self.tombstones)
    }

    /// Whether a committed log holds the request and it is not settled.
    pub fn is_pending(&self, key: &RequestKey) -> bool {
        self.merge.pending.contains_key(key)
    }

    /// The requests that two committed logs hold, and whose fair time is above the horizon.
    pub fn iter_scheduled_keys(&self) -> impl Iterator<Item = RequestKey> {
        self.iter_due_keys(LATEST)
    }

    /// The requests that a horizon of `time` would sequence.
    pub fn iter_due_keys(&self, time: Timestamp) -> impl Iterator<Item = RequestKey> {
        let pending = self.merge.pending.iter();
        pending
            .filter(move |(_, times)| select_second_smallest(**times) <= time)
            .map(|(&key, _)| key)
    }

    /// Applies one segment of a committed block. A log's first timestamp for a request wins.
    pub fn apply_segment(&mut self, author: OperatorId, segment: &Segment) {
        self.merge.apply_segment(author, segment, &self.tombstones);
    }

    /// Ends a block: advances the horizon and returns the sequenced requests in execution order.
    pub fn sequence_requests(&mut self) -> Vec<RequestKey> {
        let sequenced = self.merge.sequence_requests();
        self.add_tombstones(&sequenced);
        sequenced
    }

    /// Does the work of `apply_segment` and `sequence_requests` for a block that may never commit.
    pub fn prepare_merge<'a>(
        &self,
        segments: impl Iterator<Item = (OperatorId, &'a Segment)> + Clone,
    ) -> PreparedMerge {
        let entry_count: usize = segments.clone().map(|(_, segment)| segment.entries().len()).sum();
        let mut pending = HashMap::with_capacity(self.merge.pending.len() + entry_count / 3);
        pending.extend(&self.merge.pending);
        let mut merge = MergeState { pending, ..self.merge };
        segments
            .for_each(|(author, segment)| merge.apply_segment(author, segment, &self.tombstones));
        PreparedMerge { sequenced: merge.sequence_requests(), merge }
    }

    /// Returns the sequenced requests. The sequencer must be unchanged since `prepare_merge`.
    pub fn commit_merge(&mut self, prepared: PreparedMerge) -> Vec<RequestKey> {
        self.merge = prepared.merge;
        self.add_tombstones(&prepared.sequenced);
        prepared.sequenced
    }

    fn add_tombstones(&mut self, sequenced: &[RequestKey]) {
        let horizon = self.horizon();
        self.tombstones.remove_expired(horizon);
        self.tombstones.insert_keys(sequenced.iter().filter(|key| key.expires_at >= horizon));
    }
}

impl MergeState {
    fn is_settled(&self, key: &RequestKey, tombstones: &Tombstones) -> bool {
        key.expires_at < self.horizon || tombstones.contains(key)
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
        let incomplete = self.pending.values().filter(|times| times[slowest_index] == ABSENT);
        let limits = incomplete.filter_map(|&times| {
            let min_fair_time = times.into_iter().fold(ABSENT, Ord::min).max(watermark);
            Some(min_fair_time + MIN_AWAITED_DECREASE)
                .filter(|&limit| limit < select_second_smallest(times))
        });
        limits.fold(Timestamp::MAX, Ord::min)
    }

    fn apply_segment(&mut self, author: OperatorId, segment: &Segment, tombstones: &Tombstones) {
        self.previous_complete_until.get_or_insert(self.get_complete_until());
        for entry in segment.entries() {
            let timestamp = entry.timestamp.min(LATEST);
            if let Some(timestamps) = self.pending.get_mut(&entry.key) {
                if timestamps[author.index()] == ABSENT {
                    timestamps[author.index()] = timestamp;
                }
            } else if !self.is_settled(&entry.key, tombstones) {
                let mut timestamps = [ABSENT; OPERATOR_COUNT];
                timestamps[author.index()] = timestamp;
                self.pending.insert(entry.key, timestamps);
            }
        }
        // A watermark may decrease, so that a seat recovers from a Byzantine replica's far-future value.
        self.watermarks[author.index()] = segment.watermark().min(LATEST);
    }

    fn sequence_requests(&mut self) -> Vec<RequestKey> {
        let floor = self.previous_complete_until.take().unwrap_or(Timestamp::MAX).max(self.horizon);
        // After the clocks step back, the logs are incomplete between this time and the horizon.
        let complete_until = self.get_complete_until().min(self.compute_horizon_limit().max(floor));
        let horizon = self.horizon.max(complete_until);
        self.horizon = horizon;
        let mut sequenced = Vec::new();
        let mut next_deadline = Timestamp::MAX;
        self.pending.retain(|key, timestamps| {
            let fair_time = select_second_smallest(*timestamps);
            if fair_time <= complete_until {
                sequenced.push((fair_time, *key));
                return false;
            }
            let is_live = key.expires_at >= horizon;
            if is_live {
                let expiry = Timestamp(key.expires_at.0.saturating_add(1));
                next_deadline = next_deadline.min(fair_time).min(expiry);
            }
            is_live
        });
        self.next_deadline = (!self.pending.is_empty()).then_some(next_deadline);
        sequenced.sort_unstable();
        sequenced.into_iter().map(|(_, key)| key).collect()
    }
}
