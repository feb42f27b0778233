//! Keeps a sealed request from being sequenced, and thus decrypted, before its predecessor.
//!
//! A log's timestamp for a linked request counts as no earlier than the predecessor's fair time. All
//! honest logs have the link, so the second smallest timestamp obeys it, whatever the fourth log claims.
//! journal/chained-sealed-orders.md has the safety argument.

use super::{ABSENT, LATEST, PendingRequests, PerOperator, Sequencer, select_second_smallest};
use crate::tombstones::Tombstones;
use crate::{ArrivalMap, Cursor, Link, RequestKey, Segment};
use foldhash::HashMap;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

/// The most by which a link raises a timestamp. A predecessor that the nodes have refused never arrives.
pub const MAX_PREDECESSOR_WAIT: Duration = Duration::from_millis(250);

/// What each log has claimed.
type Predecessors = [Option<RequestKey>; OPERATOR_COUNT];
type SortedLinks = BTreeMap<RequestKey, Predecessors>;

/// The unsettled predecessors of pending requests. No result depends on the map's order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "SortedLinks", into = "SortedLinks")]
pub struct PendingLinks(ArrivalMap<RequestKey, Predecessors>);

impl From<SortedLinks> for PendingLinks {
    fn from(links: SortedLinks) -> Self {
        Self(links.into_iter().collect())
    }
}

impl From<PendingLinks> for SortedLinks {
    fn from(links: PendingLinks) -> Self {
        links.0.iter().map(|(&key, &predecessors)| (key, predecessors)).collect()
    }
}

impl Sequencer {
    /// The requests that the horizon has passed, and that only their links keep pending.
    pub fn iter_delayed_keys(&self) -> impl Iterator<Item = &RequestKey> {
        self.links.0.iter().map(|(key, _)| key).filter(|key| {
            self.pending
                .get(key)
                .is_some_and(|&times| select_second_smallest(times) <= self.horizon)
        })
    }

    /// The entries of `segment` must be applied. A log's first unsettled predecessor of a request wins.
    pub(super) fn apply_links(
        &mut self,
        author: OperatorId,
        segment: &Segment,
        other_tombstones: &[&Tombstones],
    ) {
        let cursor = &mut Cursor::default();
        for &Link { entry_index, predecessor } in segment.links() {
            if let Some(entry) = segment.entries().get(entry_index as usize)
                && self.is_pending(&entry.key)
                && (self.is_pending(&predecessor)
                    || !self.is_settled_with(&predecessor, other_tombstones))
            {
                let claims = self.links.0.get_next_or_insert_with(entry.key, cursor, || [None; _]);
                claims[author.index()].get_or_insert(predecessor);
            }
        }
    }
}

fn compute_timeout(timestamp: Timestamp) -> Timestamp {
    (timestamp + MAX_PREDECESSOR_WAIT).min(LATEST)
}

/// The timestamps of a linked request.
struct LinkedTimes {
    logged: PerOperator,
    raised: PerOperator,
}

impl PendingLinks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The fair time of `key`, whose logged timestamps are `times`, if each of its links times out.
    pub(super) fn compute_latest_time(&self, key: &RequestKey, times: PerOperator) -> Timestamp {
        let predecessors = self.0.get(key).unwrap_or(&[None; _]);
        select_second_smallest(std::array::from_fn(|index| {
            predecessors[index].map_or(times[index], |_| compute_timeout(times[index]))
        }))
    }

    /// Iterates over the requests for which any log has a link, with repetitions.
    pub fn iter_predecessors(&self) -> impl Iterator<Item = &RequestKey> {
        self.0.iter().flat_map(|(_, predecessors)| predecessors.iter().flatten())
    }

    /// Ends a block that sequences the fair times up to `complete_until`. Returns the fair times that
    /// links have raised, and removes the links from and to each request that the block settles.
    pub(super) fn resolve(
        &mut self,
        pending: &PendingRequests,
        complete_until: Timestamp,
        horizon: Timestamp,
    ) -> HashMap<RequestKey, Timestamp> {
        let mut delayed_times = HashMap::default();
        if self.is_empty() {
            return delayed_times;
        }
        let times = self.raise_timestamps(pending);
        let stays_unsettled = |key: &RequestKey| {
            let timestamps = self.0.find_slot(key).map(|index| &times[index].raised);
            let timestamps = timestamps.or_else(|| pending.get(key));
            key.expires_at >= horizon
                && timestamps.is_none_or(|&it| select_second_smallest(it) > complete_until)
        };
        let mut retained = Vec::new();
        for ((&key, predecessors), times) in self.0.iter().zip(&times) {
            let fair_time = select_second_smallest(times.raised);
            if fair_time != select_second_smallest(times.logged) {
                RarePath::RequestWaitsForPredecessor.record_if(true);
                delayed_times.insert(key, fair_time);
            }
            if fair_time > complete_until && key.expires_at >= horizon {
                let predecessors = predecessors.map(|claim| claim.filter(stays_unsettled));
                retained.extend((predecessors != [None; _]).then_some((key, predecessors)));
            }
        }
        self.0 = retained.into_iter().collect();
        delayed_times
    }

    /// Returns the timestamps in the map's order. Dijkstra's algorithm makes them independent of that
    /// order, also if a false link closes a cycle, and takes O(n log n) time for chains in any order.
    fn raise_timestamps(&self, pending: &PendingRequests) -> Vec<LinkedTimes> {
        let (mut times, cursor) = (Vec::with_capacity(self.0.len()), &mut Cursor::default());
        // The indexes of a linked predecessor, of its successor, and of the log.
        let mut edges = Vec::new();
        for (index, (key, predecessors)) in self.0.iter().enumerate() {
            let logged = pending.get_next(key, cursor).copied().unwrap_or([ABSENT; _]);
            let mut raised = logged;
            for (log_index, predecessor) in predecessors.iter().enumerate() {
                let Some(predecessor) = predecessor else { continue };
                let mut end = Timestamp(predecessor.expires_at.0.saturating_add(1));
                if let Some(predecessor_index) = self.0.find_slot(predecessor) {
                    edges.push((predecessor_index, index, log_index));
                } else if let Some(&timestamps) = pending.get(predecessor) {
                    end = end.min(select_second_smallest(timestamps));
                }
                raised[log_index] =
                    end.min(compute_timeout(logged[log_index])).max(logged[log_index]);
            }
            times.push(LinkedTimes { logged, raised });
        }
        edges.sort_unstable();
        let mut queue = BinaryHeap::from_iter(
            edges.chunk_by(|first, second| first.0 == second.0).map(|successors| {
                Reverse((select_second_smallest(times[successors[0].0].raised), successors))
            }),
        );
        while let Some(Reverse((fair_time, successors))) = queue.pop() {
            // The queue has had this request again, with an earlier time.
            if fair_time != select_second_smallest(times[successors[0].0].raised) {
                continue;
            }
            for &(_, index, log_index) in successors {
                let LinkedTimes { logged, raised } = &mut times[index];
                let previous_time = select_second_smallest(*raised);
                raised[log_index] = raised[log_index].min(fair_time.max(logged[log_index]));
                let time = select_second_smallest(*raised);
                if time < previous_time {
                    let start = edges.partition_point(|edge| edge.0 < index);
                    let count = edges[start..].iter().take_while(|edge| edge.0 == index).count();
                    queue.extend((count > 0).then(|| Reverse((time, &edges[start..][..count]))));
                }
            }
        }
        times
    }
}
