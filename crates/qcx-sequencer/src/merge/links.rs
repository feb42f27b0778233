//! Keeps a sealed request from being sequenced, and thus decrypted, before its predecessor.
//!
//! A log's timestamp for a linked request counts as no earlier than the predecessor's fair time. All
//! honest logs have the link, so the second smallest timestamp obeys it, whatever the fourth log claims.
//! journal/chained-sealed-orders.md has the safety argument.

use super::pending::{Bucket, Predecessors, compute_end};
use super::{LATEST, PerOperator, Sequencer, select_second_smallest};
use crate::tombstones::Tombstones;
use crate::{ArrivalMap, Link, RequestKey, Segment};
use foldhash::{HashMap, HashSet};
use qcx_protocol::coverage::RarePath;
use qcx_protocol::{OperatorId, Timestamp};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

/// The most by which a link raises a timestamp. A predecessor that the nodes have refused never arrives.
pub const MAX_PREDECESSOR_WAIT: Duration = Duration::from_millis(250);

/// The unsettled predecessors of pending requests, as a checkpoint holds them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PendingLinks(BTreeMap<RequestKey, Predecessors>);

impl PendingLinks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn compute_timeout(timestamp: Timestamp) -> Timestamp {
    (timestamp + MAX_PREDECESSOR_WAIT).min(LATEST)
}

/// Raises `timestamp` for a predecessor that is settled at `end`.
fn raise_timestamp(timestamp: Timestamp, end: Timestamp) -> Timestamp {
    end.min(compute_timeout(timestamp)).max(timestamp)
}

/// A linked request that a block may sequence.
struct LinkedRequest<'a> {
    bucket: &'a Bucket,
    logged: PerOperator,
    predecessors: &'a Predecessors,
}

impl LinkedRequest<'_> {
    /// Honest logs claim the same one, which this yields once.
    fn iter_predecessors(&self) -> impl Iterator<Item = &RequestKey> {
        self.predecessors.chunk_by(PartialEq::eq).filter_map(|claims| claims[0].as_ref())
    }
}

impl Sequencer {
    pub fn copy_links(&self) -> PendingLinks {
        let links = self.pending.iter_buckets().flat_map(|bucket| {
            bucket.links.iter().map(move |(&key, claims)| {
                (key, self.pending.filter_active_claims(bucket, claims, self.horizon))
            })
        });
        PendingLinks(links.filter(|(_, claims)| *claims != [None; _]).collect())
    }

    /// Completes a decoded sequencer.
    pub fn restore_links(&mut self, PendingLinks(links): PendingLinks) {
        for (key, claims) in links {
            for (log_index, claim) in claims.into_iter().enumerate() {
                if let Some(predecessor) = claim.filter(|_| self.is_pending(&key)) {
                    let is_pending = self.is_pending(&predecessor);
                    self.pending.set_claim(key, log_index, predecessor, is_pending);
                }
            }
        }
    }

    /// The requests that the horizon has passed, and that only their links keep pending.
    pub fn iter_delayed_keys(&self) -> impl Iterator<Item = &RequestKey> {
        self.pending.iter_due_buckets(self.horizon).flat_map(move |bucket| {
            let delayed = bucket.iter_links().filter(move |(_, times, claims)| {
                select_second_smallest(*times) <= self.horizon
                    && self.pending.filter_active_claims(bucket, claims, self.horizon) != [None; _]
            });
            delayed.map(|(key, ..)| key)
        })
    }

    /// Returns those of `keys` that are pending, and that a link of any log names.
    pub fn select_predecessors(
        &self,
        keys: impl Iterator<Item = RequestKey>,
    ) -> HashSet<RequestKey> {
        let keys = HashSet::from_iter(keys.filter(|key| self.is_pending(key)));
        let buckets = self.pending.iter_buckets();
        let buckets = buckets.filter(|bucket| keys.iter().any(|key| bucket.may_name(key)));
        let claims = buckets.flat_map(|bucket| bucket.links.iter()).flat_map(|(_, claims)| claims);
        claims.flatten().filter(|key| keys.contains(key)).copied().collect()
    }

    /// The entries of `segment` must be applied. A log's first unsettled predecessor of a request wins.
    pub(super) fn apply_links(
        &mut self,
        author: OperatorId,
        segment: &Segment,
        other_tombstones: &[&Tombstones],
    ) {
        for &Link { entry_index, predecessor } in segment.links() {
            let Some(entry) = segment.entries().get(entry_index as usize) else { continue };
            if self.pending.try_copy_claim(&entry.key, author.index(), predecessor) {
                continue;
            }
            let Some(bucket) = self.pending.get_bucket(&entry.key) else { continue };
            let is_claimable = match bucket.links.get(&entry.key) {
                Some(claims) => claims[author.index()].is_none_or(|claim| {
                    !self.pending.is_claim_active(bucket, &claim, self.horizon)
                }),
                None => bucket.times.get(&entry.key).is_some(),
            };
            if is_claimable
                && let is_pending = self.is_pending(&predecessor)
                && (is_pending || !self.is_settled_with(&predecessor, other_tombstones))
            {
                self.pending.set_claim(entry.key, author.index(), predecessor, is_pending);
            }
        }
    }

    /// The fair time of a request of `bucket` with the logged `times`, if each of its predecessors is
    /// settled at the result of `get_end`.
    pub(super) fn compute_raised_time(
        &self,
        bucket: &Bucket,
        (key, times): (&RequestKey, &PerOperator),
        get_end: impl Fn(&RequestKey) -> Timestamp,
    ) -> Timestamp {
        let claims = bucket.links.get(key).unwrap_or(&[None; _]);
        let claims = self.pending.filter_active_claims(bucket, claims, self.horizon);
        select_second_smallest(std::array::from_fn(|index| {
            claims[index].map_or(times[index], |key| raise_timestamp(times[index], get_end(&key)))
        }))
    }

    /// Returns the fair times that links raise, of the requests that would otherwise be due at
    /// `complete_until`. A time above that is only a lower bound. The horizon must be the parent's.
    pub(super) fn compute_delayed_times(
        &self,
        complete_until: Timestamp,
    ) -> HashMap<RequestKey, Timestamp> {
        let linked = self.select_raisable_requests(complete_until);
        let mut delayed_times = HashMap::default();
        for ((&&key, request), raised) in linked.iter().zip(self.raise_timestamps(&linked)) {
            let fair_time = select_second_smallest(raised);
            if fair_time != select_second_smallest(request.logged) {
                RarePath::RequestWaitsForPredecessor.record_if(true);
                delayed_times.insert(key, fair_time);
            }
        }
        delayed_times
    }

    /// Returns the linked requests that are due at `complete_until`, except those whose predecessors
    /// all have an earlier logged time that no link raises. Most requests are of that kind.
    fn select_raisable_requests(
        &self,
        complete_until: Timestamp,
    ) -> ArrivalMap<&RequestKey, LinkedRequest<'_>> {
        let mut due = Vec::new();
        for bucket in self.pending.iter_due_buckets(complete_until) {
            for (key, logged, predecessors) in bucket.iter_links() {
                let time = select_second_smallest(logged);
                if time <= complete_until {
                    let request = LinkedRequest { bucket, logged, predecessors };
                    let has_late_predecessor = request.iter_predecessors().any(|predecessor| {
                        match self.pending.get_times(predecessor) {
                            Some(times) => select_second_smallest(times) >= time,
                            None => bucket.is_missing(predecessor, self.horizon),
                        }
                    });
                    due.push((time, has_late_predecessor, key, request));
                }
            }
        }
        let mut raisable = ArrivalMap::default();
        if due.iter().any(|&(_, has_late_predecessor, ..)| has_late_predecessor) {
            due.sort_by_key(|&(time, ..)| time);
            for (_, has_late_predecessor, key, request) in due {
                if has_late_predecessor
                    || request.iter_predecessors().any(|key| raisable.get(&key).is_some())
                {
                    raisable.get_or_insert_with(key, || request);
                }
            }
        }
        raisable
    }

    /// Returns the timestamps in the map's order. Dijkstra's algorithm makes them independent of that
    /// order, also if a false link closes a cycle, and takes O(n log n) time for chains in any order.
    fn raise_timestamps(
        &self,
        linked: &ArrivalMap<&RequestKey, LinkedRequest>,
    ) -> Vec<PerOperator> {
        let logged = Vec::from_iter(linked.iter().map(|(_, request)| request.logged));
        let mut raised = logged.clone();
        // The indexes of a linked predecessor and of its successor, and the range of the claiming logs.
        let mut edges = Vec::new();
        for (index, (_, LinkedRequest { bucket, predecessors, .. })) in linked.iter().enumerate() {
            let mut end_index = 0;
            for claims in predecessors.chunk_by(PartialEq::eq) {
                let start_index = end_index;
                end_index += claims.len();
                let Some(predecessor) = &claims[0] else { continue };
                let mut end = compute_end(predecessor.expires_at);
                if let Some(predecessor_index) = linked.find_slot(&predecessor) {
                    edges.push((predecessor_index, index, start_index, end_index));
                } else if let Some(times) = self.pending.get_times(predecessor) {
                    end = end.min(select_second_smallest(times));
                } else if !bucket.is_missing(predecessor, self.horizon) {
                    continue;
                }
                for time in &mut raised[index][start_index..end_index] {
                    *time = raise_timestamp(*time, end);
                }
            }
        }
        edges.sort_unstable();
        let mut queue =
            BinaryHeap::from_iter(edges.chunk_by(|first, second| first.0 == second.0).map(
                |successors| Reverse((select_second_smallest(raised[successors[0].0]), successors)),
            ));
        while let Some(Reverse((fair_time, successors))) = queue.pop() {
            // The queue has had this request again, with an earlier time.
            if fair_time != select_second_smallest(raised[successors[0].0]) {
                continue;
            }
            for &(_, index, start_index, end_index) in successors {
                let (logged, raised) = (&logged[index], &mut raised[index]);
                let previous_time = select_second_smallest(*raised);
                for log_index in start_index..end_index {
                    raised[log_index] = raised[log_index].min(fair_time.max(logged[log_index]));
                }
                let time = select_second_smallest(*raised);
                if time < previous_time {
                    let start = edges.partition_point(|edge| edge.0 < index);
                    let count = edges[start..].iter().take_while(|edge| edge.0 == index).count();
                    queue.extend((count > 0).then(|| Reverse((time, &edges[start..][..count]))));
                }
            }
        }
        raised
    }
}
