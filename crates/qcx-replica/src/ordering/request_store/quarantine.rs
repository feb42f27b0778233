//! The queues of the fetched requests that are pooled but not logged.

use super::pool::{PoolState, RequestPool};
use crate::ReplicaInput;
use crate::ordering::committed_chain::CommittedChain;
use crate::ordering::environment::Environment;
use crate::verification::{RelayedRequest, VerificationInput};
use foldhash::HashSet;
use qcx_protocol::{Height, OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use qcx_sequencer::{MAX_SEGMENT_ENTRIES, RequestKey, Sequencer};
use std::collections::VecDeque;
use std::time::Duration;

const MAX_UNVERIFIED_PER_AUTHOR: usize = 2 * MAX_SEGMENT_ENTRIES;
/// Lets the peers reach their own verdicts, so that their execution stages need not verify.
const INVALID_LOGGING_DELAY: Duration = Duration::from_millis(400);
/// In consensus time, so that a stall drops nothing.
const UNLOGGED_RETENTION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Quarantine {
    /// Requests that wait for a committed log to hold them, with their authors and arrival times.
    uncommitted_keys: Vec<(RequestKey, OperatorId, Timestamp)>,
    /// The height at which `uncommitted_keys` was last searched.
    searched_height: Height,
    /// Requests that wait for the intake watermark to reach their arrival times.
    arrivals: VecDeque<(RelayedRequest, Timestamp)>,
    unverified_counts: [usize; OPERATOR_COUNT],
    /// How many verdicts must follow before the requests of the write-ahead log have theirs.
    restored_count: usize,
    /// With the times of their verdicts.
    invalid_keys: Vec<(RequestKey, Timestamp)>,
    /// The height whose links were last compared with all of `invalid_keys`.
    compared_height: Option<Height>,
}

impl Quarantine {
    pub fn is_full(&self, author: OperatorId) -> bool {
        self.unverified_counts[author.index()] >= MAX_UNVERIFIED_PER_AUTHOR
    }

    pub fn push_uncommitted(&mut self, author: OperatorId, key: RequestKey, now: Timestamp) {
        self.uncommitted_keys.push((key, author, now));
    }

    pub fn push_arrival(&mut self, author: OperatorId, request: SignedRequest, now: Timestamp) {
        self.unverified_counts[author.index()] += 1;
        self.arrivals.push_back((RelayedRequest { author, request }, now));
    }

    pub fn mark_restored(&mut self) {
        self.restored_count = self.unverified_counts.iter().sum();
    }

    pub fn is_restoring(&self) -> bool {
        self.restored_count > 0
    }

    pub fn finish_verification(&mut self, author: OperatorId) {
        self.restored_count = self.restored_count.saturating_sub(1);
        let count = &mut self.unverified_counts[author.index()];
        *count = count.checked_sub(1).expect("each verdict follows a `push_arrival`");
    }

    pub fn push_invalid(&mut self, key: RequestKey, now: Timestamp) {
        self.invalid_keys.push((key, now));
        self.compared_height = None;
    }

    fn dequeue_committed_keys(
        &mut self,
        pool: &mut RequestPool,
        chain: &CommittedChain,
        now: Timestamp,
    ) {
        if std::mem::replace(&mut self.searched_height, chain.height()) == chain.height() {
            return;
        }
        for (key, author, arrived_at) in std::mem::take(&mut self.uncommitted_keys) {
            let Some(request) = pool.get(&key) else { continue };
            if chain.sequencer().is_pending(&key) {
                self.push_arrival(author, request.clone(), now);
                pool.set_state(&key, PoolState::Quarantined);
            } else {
                self.push_uncommitted(author, key, arrived_at);
            }
        }
    }

    /// A late frontend may hold the client's own copy, whose earlier timestamp must be the logged one.
    pub fn poll(&mut self, env: &mut Environment, pool: &mut RequestPool, chain: &CommittedChain) {
        self.dequeue_committed_keys(pool, chain, env.now);
        let mut requests = Vec::new();
        while let Some((relayed, _)) =
            self.arrivals.pop_front_if(|(_, arrived_at)| env.poll_intake_deadline(*arrived_at))
        {
            if pool.has_state(&RequestKey::from(&relayed.request), PoolState::Quarantined) {
                requests.push(relayed);
            } else {
                self.finish_verification(relayed.author);
            }
        }
        if !requests.is_empty() {
            env.deliver_input(ReplicaInput::Verification(VerificationInput::Relayed(requests)));
        }
    }

    pub fn take_invalid_requests(
        &mut self,
        pool: &RequestPool,
        sequencer: &Sequencer,
        now: Timestamp,
    ) -> Vec<SignedRequest> {
        let due = self.invalid_keys.extract_if(.., |(key, verified_at)| {
            *verified_at + INVALID_LOGGING_DELAY <= now && sequencer.is_pending(key)
        });
        due.filter_map(|(key, _)| pool.get(&key).cloned()).collect()
    }

    pub fn take_invalid_predecessors(
        &mut self,
        pool: &RequestPool,
        chain: &CommittedChain,
    ) -> Vec<SignedRequest> {
        let (sequencer, height) = (chain.sequencer(), chain.height());
        if self.invalid_keys.is_empty() || self.compared_height.replace(height) == Some(height) {
            return Vec::new();
        }
        let predecessors = sequencer.select_predecessors(self.invalid_keys.iter().map(|it| it.0));
        let due = self.invalid_keys.extract_if(.., |(key, _)| predecessors.contains(key));
        due.filter_map(|(key, _)| pool.get(&key).cloned()).collect()
    }

    /// The invalid and uncommitted requests that have waited for `UNLOGGED_RETENTION` at `time`.
    pub fn list_old_keys(
        &self,
        pool: &RequestPool,
        sequencer: &Sequencer,
        time: Timestamp,
    ) -> HashSet<RequestKey> {
        let invalid =
            self.invalid_keys.iter().map(|&(key, since)| (key, PoolState::Invalid, since));
        let uncommitted = (self.uncommitted_keys.iter())
            .map(|&(key, _, since)| (key, PoolState::Uncommitted, since));
        let old_keys = invalid.chain(uncommitted).filter(|(key, state, since)| {
            *since + UNLOGGED_RETENTION <= time
                && pool.has_state(key, *state)
                && !sequencer.is_pending(key)
        });
        old_keys.map(|(key, ..)| key).collect()
    }

    pub fn forget_removed_requests(&mut self, pool: &RequestPool) {
        self.invalid_keys.retain(|(key, _)| pool.get(key).is_some());
        self.uncommitted_keys.retain(|(key, ..)| pool.get(key).is_some());
    }
}
