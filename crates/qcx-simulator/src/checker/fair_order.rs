//! Checks the order of sequenced requests against the timestamps that honest replicas published.
//!
//! The invariant must hold whichever operator is the faulty one. So A must precede B if three honest
//! logs hold A with timestamps below all of theirs for B. A log that restarts while A is in flight
//! is not one of the three, unless its entry had committed or it logs A again.
//!
//! If A names a predecessor, each of its timestamps counts as at least the predecessor's fair time, within
//! `MAX_PREDECESSOR_WAIT`.

use super::{Violation, require};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_replica::ordering::CertifiedBlock;
use qcx_sequencer::{MAX_PREDECESSOR_WAIT, RequestKey, Segment};
use std::collections::BTreeMap;

#[derive(Debug, Default)]
struct RequestRecord {
    /// Each operator's smallest timestamp over all incarnations of its log.
    earliest: [Option<Timestamp>; OPERATOR_COUNT],
    /// The timestamps in logs that were not abandoned before sequencing.
    retained: [Option<Timestamp>; OPERATOR_COUNT],
    /// Each log's first committed timestamp, which no restart withdraws.
    committed: [Option<Timestamp>; OPERATOR_COUNT],
    sequence_index: Option<usize>,
    /// The horizon after the block that sequenced it, which bounds its fair time.
    horizon: Option<Timestamp>,
    /// According to an honest log.
    predecessor: Option<RequestKey>,
}

impl RequestRecord {
    /// The largest timestamp that the log at `index` has published and not abandoned.
    fn get_upper_bound(&self, index: usize) -> Timestamp {
        self.retained[index]
            .unwrap_or(Timestamp::MAX)
            .max(self.committed[index].unwrap_or_default())
    }
}

#[derive(Default)]
struct LogState {
    incarnation: Option<u64>,
    /// Until its new incarnation commits, a restarted log is represented by its old watermark.
    is_restarting: bool,
    watermark: Timestamp,
}

#[derive(Default)]
pub(crate) struct FairOrder {
    requests: BTreeMap<RequestKey, RequestRecord>,
    sequenced: Vec<RequestKey>,
    logs: [LogState; OPERATOR_COUNT],
    /// After the clocks step back, a replica that lags can log a request that this has expired.
    committed_horizon: Timestamp,
}

impl FairOrder {
    pub fn abandon_log(&mut self, operator: OperatorId) {
        for record in self.requests.values_mut().filter(|record| record.sequence_index.is_none()) {
            let committed = record.committed[operator.index()];
            record.retained[operator.index()].take_if(|retained| Some(*retained) != committed);
        }
    }

    pub fn record_segment(
        &mut self,
        operator: OperatorId,
        segment: &Segment,
    ) -> Result<(), Violation> {
        let (index, incarnation) = (operator.index(), Some(segment.incarnation()));
        if self.logs[index].incarnation != incarnation {
            self.abandon_log(operator);
            let is_restarting = self.logs[index].incarnation.is_some();
            self.logs[index] = LogState { incarnation, is_restarting, watermark: Timestamp::ZERO };
        }
        let log = &mut self.logs[index];
        for entry in segment.entries() {
            require!(
                entry.timestamp > log.watermark,
                FairOrder,
                "{entry:?} follows watermark {:?}",
                log.watermark
            );
            let record = self.requests.entry(entry.key).or_default();
            record.earliest[index] =
                Some(record.earliest[index].unwrap_or(Timestamp::MAX).min(entry.timestamp));
            let is_live = entry.key.expires_at >= self.committed_horizon;
            if is_live && !log.is_restarting && record.sequence_index.is_none() {
                record.retained[index].get_or_insert(entry.timestamp);
            }
        }
        log.watermark = segment.watermark();
        for link in segment.links() {
            let key = segment.entries()[link.entry_index as usize].key;
            self.requests.entry(key).or_default().predecessor = Some(link.predecessor);
        }
        Ok(())
    }

    pub fn record_commit(&mut self, certified: &CertifiedBlock, horizon: Timestamp) {
        self.committed_horizon = horizon;
        for (operator, segments) in OperatorId::ALL.into_iter().zip(&certified.block.extensions) {
            segments.iter().for_each(|segment| self.record_committed_segment(operator, segment));
        }
        certified.requests.iter().for_each(|request| self.record_sequenced_key(request.into()));
    }

    fn record_committed_segment(&mut self, operator: OperatorId, segment: &Segment) {
        let log = &mut self.logs[operator.index()];
        log.is_restarting = log.incarnation != Some(segment.incarnation());
        for entry in segment.entries() {
            let record = self.requests.entry(entry.key).or_default();
            record.committed[operator.index()].get_or_insert(entry.timestamp);
        }
    }

    fn record_sequenced_key(&mut self, key: RequestKey) {
        let record = self.requests.entry(key).or_default();
        record.sequence_index.get_or_insert(self.sequenced.len());
        record.horizon.get_or_insert(self.committed_horizon);
        self.sequenced.push(key);
    }

    /// The unsequenced requests that two honest logs hold and that do not expire before `horizon`.
    pub fn list_pending(&self, horizon: Timestamp) -> Vec<RequestKey> {
        let pending = self.requests.iter().filter(|(key, record)| {
            record.sequence_index.is_none()
                && key.expires_at >= horizon
                && record.retained.iter().flatten().count() >= 2
        });
        pending.map(|(&key, _)| key).collect()
    }

    /// The latest fair time that the logs at the indexes `honest` allow for the request of `record`.
    fn compute_upper_bound(&self, record: &RequestRecord, honest: [usize; 3]) -> Timestamp {
        let get_latest = |record: &RequestRecord| {
            honest
                .map(|index| record.get_upper_bound(index))
                .into_iter()
                .fold(Timestamp::ZERO, Ord::max)
        };
        let (mut bound, mut next_key) = (get_latest(record), record.predecessor);
        let mut limit = bound + MAX_PREDECESSOR_WAIT;
        while let Some(key) = next_key.filter(|_| bound < limit) {
            let Some(predecessor) = self.requests.get(&key) else { return limit };
            limit = limit.min(predecessor.horizon.unwrap_or(Timestamp::MAX));
            bound = bound.max(get_latest(predecessor).min(limit));
            next_key = predecessor.predecessor;
        }
        bound
    }

    /// Checks the order for the three operators other than `faulty`. Returns the number of requests
    /// that all three hold.
    pub fn check_order(&self, faulty: OperatorId) -> Result<u64, Violation> {
        let honest = faulty.peers().map(OperatorId::index);
        // Element `i` is the request with the largest lower bound among the first `i` releases.
        let mut prefix_maxima = vec![None];
        for (index, key) in self.sequenced.iter().enumerate() {
            let lower_bound =
                honest.iter().filter_map(|&index| self.requests[key].earliest[index]).min();
            prefix_maxima.push(lower_bound.map(|time| (time, key)).max(prefix_maxima[index]));
        }
        let mut checked_count = 0;
        for (key, record) in &self.requests {
            let upper_bound = self.compute_upper_bound(record, honest);
            if upper_bound <= key.expires_at
                && let Some((lower_bound, other)) =
                    prefix_maxima[record.sequence_index.unwrap_or(self.sequenced.len())]
            {
                checked_count += 1;
                let other_record = &self.requests[other];
                require!(
                    lower_bound <= upper_bound,
                    FairOrder,
                    "{other:?} {other_record:?} overtook {key:?} {record:?}"
                );
            }
        }
        Ok(checked_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::Digest;
    use qcx_sequencer::Entry;

    /// When an entry commits, relative to its log's restart.
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Commit {
        Before,
        After,
        Never,
    }

    fn create_segment(incarnation: u64, entries: &[(RequestKey, u64)]) -> Segment {
        let entries = entries.iter().map(|&(key, time)| Entry { key, timestamp: Timestamp(time) });
        Segment::new(incarnation, entries.collect(), Timestamp::ZERO, None)
    }

    /// Log 0 holds A with `first_time`, and restarts. Then three logs hold B at 20, and A at 10
    /// unless log 0 omits it. Returns whether B may be sequenced before A.
    fn is_overtake_accepted(first_time: u64, commit: Commit, is_logged_again: bool) -> bool {
        let [key_a, key_b] = [100, 101]
            .map(|expiry| RequestKey { digest: Digest::ZERO, expires_at: Timestamp(expiry) });
        let (mut checker, [restarted, .., faulty]) = (FairOrder::default(), OperatorId::ALL);
        let first_segment = create_segment(0, &[(key_a, first_time)]);
        checker.record_segment(restarted, &first_segment).unwrap();
        if commit == Commit::After {
            checker.abandon_log(restarted);
        }
        if commit != Commit::Never {
            checker.record_committed_segment(restarted, &first_segment);
        }
        for operator in faulty.peers() {
            let skipped_count = usize::from(operator == restarted && !is_logged_again);
            for entries in [&[], &[(key_a, 10), (key_b, 20)][skipped_count..]] {
                let segment = create_segment(1, entries);
                checker.record_segment(operator, &segment).unwrap();
                checker.record_committed_segment(operator, &segment);
            }
        }
        [key_b, key_a].into_iter().for_each(|key| checker.record_sequenced_key(key));
        checker.check_order(faulty).is_ok()
    }

    #[test]
    fn restart_withdraws_only_uncommitted_timestamps() {
        for case @ (first_time, commit, is_logged_again, expected) in [
            (30, Commit::Before, true, true),
            (30, Commit::After, true, true),
            (30, Commit::Never, true, false),
            (15, Commit::After, true, false),
            (15, Commit::Before, false, false),
            (15, Commit::Never, false, true),
        ] {
            assert_eq!(
                is_overtake_accepted(first_time, commit, is_logged_again),
                expected,
                "{case:?}"
            );
        }
    }
}
