//! The requests that committed logs hold and that are not settled, in buckets by expiry time.
//!
//! Requests that arrive together expire together, so a block changes few buckets, and a summary spares
//! it the others. A copy shares the buckets, so a preview or a snapshot copies only pointers. A backlog
//! thus costs a block one step per bucket. journal/merge-during-a-backlog.md has the argument.

use super::{ABSENT, PerOperator, select_second_smallest};
use crate::{ArrivalMap, Cursor, Entry, RequestKey};
use foldhash::HashSet;
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A bucket spans 2^24 ns, about 17 ms.
const BUCKET_SHIFT: u32 = 24;

/// What each log has claimed.
pub(super) type Predecessors = [Option<RequestKey>; OPERATOR_COUNT];

/// The default describes a bucket that has changed. Its minimums are 0, so the block's end visits it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Summary {
    /// The smallest fair time, if no link raised one.
    pub min_logged_time: Timestamp,
    pub min_expiry: Timestamp,
    /// By log: the smallest timestamp of the requests that it lacks.
    pub min_incomplete_times: PerOperator,
    /// See `Sequencer::get_clock_floor`.
    pub max_awaited_time: Timestamp,
}

impl Summary {
    const EMPTY: Self = Self {
        min_logged_time: ABSENT,
        min_expiry: Timestamp::MAX,
        min_incomplete_times: [ABSENT; _],
        max_awaited_time: Timestamp::ZERO,
    };

    fn add_request(&mut self, key: &RequestKey, times: PerOperator) {
        let logged_time = select_second_smallest(times);
        self.min_logged_time = self.min_logged_time.min(logged_time);
        self.min_expiry = self.min_expiry.min(key.expires_at);
        let first_time = times.into_iter().fold(ABSENT, Ord::min);
        let mut absent_count = 0;
        for (min_time, time) in self.min_incomplete_times.iter_mut().zip(times) {
            if time == ABSENT {
                (*min_time, absent_count) = (first_time.min(*min_time), absent_count + 1);
            }
        }
        if absent_count <= 1 {
            // With the raised time, a client could advance the clocks by withholding a predecessor.
            let awaited_time = logged_time.min(compute_end(key.expires_at));
            self.max_awaited_time = self.max_awaited_time.max(awaited_time);
        }
    }
}

/// The smallest horizon at which a request has expired.
pub(super) fn compute_end(expires_at: Timestamp) -> Timestamp {
    Timestamp(expires_at.0.saturating_add(1))
}

/// The order of its maps differs after a restore, so no result may depend on that.
#[derive(Clone, Debug, Default)]
pub(super) struct Bucket {
    pub times: ArrivalMap<RequestKey, PerOperator>,
    /// A claim stays after its predecessor is settled; see `PendingRequests::is_claim_active`.
    pub links: ArrivalMap<RequestKey, Predecessors>,
    /// The claimed predecessors that have not been pending yet.
    missing_predecessors: HashSet<RequestKey>,
    /// The earliest and the latest expiry of a claimed predecessor.
    predecessor_expiries: Option<(Timestamp, Timestamp)>,
    pub summary: Summary,
    times_cursor: Cursor,
    links_cursor: Cursor,
}

impl Bucket {
    pub fn is_missing(&self, predecessor: &RequestKey, horizon: Timestamp) -> bool {
        predecessor.expires_at >= horizon && self.missing_predecessors.contains(predecessor)
    }

    pub fn may_name(&self, predecessor: &RequestKey) -> bool {
        self.predecessor_expiries
            .is_some_and(|(first, last)| (first..=last).contains(&predecessor.expires_at))
    }

    /// The linked requests with their logged timestamps.
    pub fn iter_links(&self) -> impl Iterator<Item = (&RequestKey, PerOperator, &Predecessors)> {
        let mut cursor = Cursor::default();
        self.links.iter().filter_map(move |(key, predecessors)| {
            Some((key, *self.times.get_next(key, &mut cursor)?, predecessors))
        })
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct PendingRequests {
    /// None is empty.
    buckets: BTreeMap<u64, Arc<Bucket>>,
}

fn get_bucket_number(key: &RequestKey) -> u64 {
    key.expires_at.0 >> BUCKET_SHIFT
}

fn modify_bucket(bucket: &mut Arc<Bucket>) -> &mut Bucket {
    let bucket = Arc::make_mut(bucket);
    bucket.summary = Summary::default();
    bucket
}

/// A log's first timestamp for a request wins.
fn record_time(times: &mut PerOperator, author: OperatorId, entry: &Entry) {
    if times[author.index()] == ABSENT {
        times[author.index()] = entry.timestamp.min(super::LATEST);
    }
}

impl PendingRequests {
    pub fn is_empty(&self) -> bool {
        self.buckets.is_empty()
    }

    pub fn get_bucket(&self, key: &RequestKey) -> Option<&Bucket> {
        self.buckets.get(&get_bucket_number(key)).map(Arc::as_ref)
    }

    pub fn get_times(&self, key: &RequestKey) -> Option<PerOperator> {
        self.get_bucket(key)?.times.get(key).copied()
    }

    /// In order of expiry.
    pub fn iter_buckets(&self) -> impl DoubleEndedIterator<Item = &Bucket> {
        self.buckets.values().map(Arc::as_ref)
    }

    /// Starts with the bucket of the requests that expire at `expiry`.
    pub fn iter_buckets_from(&self, expiry: Timestamp) -> impl Iterator<Item = &Bucket> {
        self.buckets.range(expiry.0 >> BUCKET_SHIFT..).map(|(_, bucket)| &**bucket)
    }

    /// The buckets that may hold a request whose second smallest timestamp is at most `time`.
    pub fn iter_due_buckets(&self, time: Timestamp) -> impl DoubleEndedIterator<Item = &Bucket> {
        self.iter_buckets().filter(move |bucket| bucket.summary.min_logged_time <= time)
    }

    /// Records the timestamps of the pending requests among `entries`, and returns the other entries.
    pub fn update_entries<'a>(
        &mut self,
        author: OperatorId,
        entries: &'a [Entry],
    ) -> Vec<&'a Entry> {
        let mut new_entries = Vec::new();
        for run in entries.chunk_by(|a, b| get_bucket_number(&a.key) == get_bucket_number(&b.key)) {
            let Some(bucket) = self.buckets.get_mut(&get_bucket_number(&run[0].key)) else {
                new_entries.extend(run);
                continue;
            };
            let Bucket { times, times_cursor, .. } = modify_bucket(bucket);
            for entry in run {
                match times.get_next_mut(&entry.key, times_cursor) {
                    Some(times) => record_time(times, author, entry),
                    None => new_entries.push(entry),
                }
            }
        }
        new_entries
    }

    pub fn insert_entries(&mut self, author: OperatorId, entries: &[&Entry]) {
        for run in entries.chunk_by(|a, b| get_bucket_number(&a.key) == get_bucket_number(&b.key)) {
            let bucket =
                modify_bucket(self.buckets.entry(get_bucket_number(&run[0].key)).or_default());
            for entry in run {
                let times = bucket.times.get_or_insert_with(entry.key, || [ABSENT; _]);
                record_time(times, author, entry);
            }
        }
    }

    /// Whether `predecessor`, which a link of `bucket` claims, has not been settled since. The
    /// tombstones cannot tell, because a false link can name a key with the fingerprint of another.
    pub fn is_claim_active(
        &self,
        bucket: &Bucket,
        predecessor: &RequestKey,
        horizon: Timestamp,
    ) -> bool {
        self.get_times(predecessor).is_some() || bucket.is_missing(predecessor, horizon)
    }

    pub fn filter_active_claims(
        &self,
        bucket: &Bucket,
        predecessors: &Predecessors,
        horizon: Timestamp,
    ) -> Predecessors {
        let mut claims = *predecessors;
        for equal_claims in claims.chunk_by_mut(PartialEq::eq) {
            if equal_claims[0].is_some_and(|key| !self.is_claim_active(bucket, &key, horizon)) {
                equal_claims.fill(None);
            }
        }
        claims
    }

    /// Returns whether it has given log `log_index` the claim that another log has for `key`. That needs
    /// no lookup of `predecessor`: unless it is missing, it is pending, or both claims are inactive.
    pub fn try_copy_claim(
        &mut self,
        key: &RequestKey,
        log_index: usize,
        predecessor: RequestKey,
    ) -> bool {
        let Some(bucket) = self.buckets.get_mut(&get_bucket_number(key)) else { return false };
        let Bucket { links, links_cursor, missing_predecessors, .. } = modify_bucket(bucket);
        let claims = links.get_next_mut(key, links_cursor).filter(|claims| {
            claims[log_index].is_none()
                && claims.contains(&Some(predecessor))
                && !missing_predecessors.contains(&predecessor)
        });
        claims.map(|claims| claims[log_index] = Some(predecessor)).is_some()
    }

    /// Replaces the claim of log `log_index` for `key`, if that request is pending.
    pub fn set_claim(
        &mut self,
        key: RequestKey,
        log_index: usize,
        predecessor: RequestKey,
        is_predecessor_pending: bool,
    ) {
        let Some(bucket) = self.buckets.get_mut(&get_bucket_number(&key)) else { return };
        let bucket = modify_bucket(bucket);
        let claims =
            bucket.links.get_next_or_insert_with(key, &mut bucket.links_cursor, || [None; _]);
        claims[log_index] = Some(predecessor);
        let expiry = predecessor.expires_at;
        let (first, last) = bucket.predecessor_expiries.unwrap_or((expiry, expiry));
        bucket.predecessor_expiries = Some((first.min(expiry), last.max(expiry)));
        if !is_predecessor_pending {
            bucket.missing_predecessors.insert(predecessor);
        }
    }

    /// Forgets the missing predecessors that have become pending, or expired before `horizon`.
    fn update_missing_predecessors(&mut self, horizon: Timestamp) {
        let mut resolved = Vec::new();
        for (&number, bucket) in &self.buckets {
            let keys = bucket.missing_predecessors.iter();
            let keys = keys.filter(|key| key.expires_at < horizon || self.get_times(key).is_some());
            resolved.extend(keys.map(|&key| (number, key)));
        }
        for (number, key) in resolved {
            if let Some(bucket) = self.buckets.get_mut(&number) {
                Arc::make_mut(bucket).missing_predecessors.remove(&key);
            }
        }
    }

    /// Ends a block. Removes the requests that expire before `horizon` or for which `try_sequence`
    /// returns true. That gets at least those whose second smallest timestamp is at most `complete_until`.
    pub fn remove_settled_requests(
        &mut self,
        complete_until: Timestamp,
        horizon: Timestamp,
        mut try_sequence: impl FnMut(&RequestKey, &PerOperator) -> bool,
    ) {
        self.update_missing_predecessors(horizon);
        self.buckets.retain(|_, bucket| {
            let Summary { min_logged_time, min_expiry, .. } = bucket.summary;
            if min_logged_time > complete_until && min_expiry >= horizon {
                return true;
            }
            let Bucket { times, links, summary, .. } = Arc::make_mut(bucket);
            let cursor = &mut Cursor::default();
            *summary = Summary::EMPTY;
            times.retain(|key, times| {
                let is_pending = !try_sequence(key, times) && key.expires_at >= horizon;
                if is_pending {
                    summary.add_request(key, *times);
                } else if !links.is_empty() {
                    links.remove_next(key, cursor);
                }
                is_pending
            });
            // A preview copies the slots of removed links too.
            if !times.is_empty() && !links.is_empty() {
                links.retain(|_, _| true);
            }
            !times.is_empty()
        });
    }
}

/// The encoding is a sorted map of the timestamps. A checkpoint has the links in a later field.
impl Serialize for PendingRequests {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let requests = self.iter_buckets().flat_map(|bucket| bucket.times.iter());
        BTreeMap::from_iter(requests).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PendingRequests {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut pending = Self::default();
        for (key, times) in BTreeMap::<RequestKey, PerOperator>::deserialize(deserializer)? {
            let bucket = modify_bucket(pending.buckets.entry(get_bucket_number(&key)).or_default());
            bucket.times.get_or_insert_with(key, || times);
        }
        Ok(pending)
    }
}
