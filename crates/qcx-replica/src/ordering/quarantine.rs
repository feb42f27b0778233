//! Decides when a fetched request enters this replica's log; see journal/relayed-forgeries.md.
//!
//! A fetched request is pooled at once, so no vote waits for its verification. It is logged only if
//! its signature is valid, so a forger cannot make an honest log repeat a forgery.

use super::Ordering;
use super::pool::PoolState;
use crate::ReplicaInput;
use crate::verification::{RelayedRequest, VerificationInput};
use foldhash::HashSet;
use qcx_consensus::Block;
use qcx_protocol::{Height, OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use qcx_sequencer::{MAX_SEGMENT_ENTRIES, RequestKey};
use std::collections::VecDeque;
use std::time::Duration;

const MAX_UNVERIFIED_PER_AUTHOR: usize = 2 * MAX_SEGMENT_ENTRIES;
/// Lets the peers reach their own verdicts, so that their execution stages need not verify.
const INVALID_RELEASE_DELAY: Duration = Duration::from_millis(400);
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
    /// With the times of their verdicts.
    invalid_keys: Vec<(RequestKey, Timestamp)>,
}

impl Quarantine {
    pub fn is_full(&self, author: OperatorId) -> bool {
        self.unverified_counts[author.index()] >= MAX_UNVERIFIED_PER_AUTHOR
    }

    fn push_arrival(&mut self, author: OperatorId, request: SignedRequest, now: Timestamp) {
        self.unverified_counts[author.index()] += 1;
        self.arrivals.push_back((RelayedRequest { author, request }, now));
    }
}

impl Ordering {
    pub(super) fn quarantine_request(
        &mut self,
        author: OperatorId,
        request: SignedRequest,
        needs_commit: bool,
    ) {
        let sequence = self.persistence.next_sequence;
        let state = if needs_commit { PoolState::Uncommitted } else { PoolState::Quarantined };
        if self.chain.sequencer.is_settled(&RequestKey::from(&request)) {
            self.chain.supply_request(&request);
        } else if request.expires_at <= self.arrival.expiry_limit.get_limit(self.now)
            && self.pool.insert(&request, state, sequence).is_none()
        {
            self.queue_for_persistence(request.clone());
            if needs_commit {
                self.quarantine.uncommitted_keys.push((
                    RequestKey::from(&request),
                    author,
                    self.now,
                ));
            } else {
                self.quarantine.push_arrival(author, request, self.now);
            }
        }
    }

    /// The write-ahead log holds no verdicts, so a restarted replica verifies what it logs again.
    pub(super) fn quarantine_restored_requests(&mut self) {
        self.pool.remove_matching(|key| self.chain.sequencer.is_settled(key));
        let max_expiry = self.arrival.expiry_limit.get_limit(self.now);
        for request in self.pool.quarantine_unverified_requests(max_expiry) {
            self.quarantine.push_arrival(self.context.operator, request, self.now);
        }
    }

    fn release_committed_arrivals(&mut self) {
        let Self { quarantine, chain, pool, now, .. } = self;
        if std::mem::replace(&mut quarantine.searched_height, chain.height) == chain.height {
            return;
        }
        for (key, author, arrived_at) in std::mem::take(&mut quarantine.uncommitted_keys) {
            let Some(request) = pool.get(&key) else { continue };
            if chain.sequencer.is_pending(&key) {
                quarantine.push_arrival(author, request.clone(), *now);
                pool.set_state(&key, PoolState::Quarantined);
            } else {
                quarantine.uncommitted_keys.push((key, author, arrived_at));
            }
        }
    }

    /// A late frontend may hold the client's own copy, whose earlier timestamp must be the logged one.
    pub(super) fn poll_quarantine(&mut self) {
        self.release_committed_arrivals();
        let mut requests = Vec::new();
        while let Some(&(_, arrived_at)) = self.quarantine.arrivals.front()
            && self.check_intake_deadline(arrived_at)
            && let Some((relayed, _)) = self.quarantine.arrivals.pop_front()
        {
            if self.pool.has_state(&RequestKey::from(&relayed.request), PoolState::Quarantined) {
                requests.push(relayed);
            } else {
                self.quarantine.unverified_counts[relayed.author.index()] -= 1;
            }
        }
        if !requests.is_empty() {
            self.deliver_input(ReplicaInput::Verification(VerificationInput::Relayed(requests)));
        }
    }

    pub(super) fn handle_verified_requests(&mut self, requests: Vec<RelayedRequest>) {
        for (index, RelayedRequest { author, request }) in (0..).zip(requests) {
            self.quarantine.unverified_counts[author.index()] -= 1;
            let key = RequestKey::from(&request);
            if request.verdict() == Some(true) {
                let received_at = self.arrival.intake_watermark + Duration::from_nanos(index);
                self.log_request(request, received_at);
            } else {
                self.relay.charge_invalid_signature(author, self.now);
                self.pool.set_state(&key, PoolState::Invalid);
                self.quarantine.invalid_keys.push((key, self.now));
            }
        }
    }

    /// Logs the invalid requests that a committed log holds. Their release has no effect, and
    /// removes them from the sequencer, which would otherwise scan them in every block.
    pub(super) fn release_invalid_requests(&mut self) {
        for (key, verified_at) in std::mem::take(&mut self.quarantine.invalid_keys) {
            let Some(request) = self.pool.get(&key) else { continue };
            if verified_at + INVALID_RELEASE_DELAY <= self.now
                && self.chain.sequencer.is_pending(&key)
                && self.is_accepting()
            {
                self.log_request(request.clone(), self.now);
            } else {
                self.quarantine.invalid_keys.push((key, verified_at));
            }
        }
    }

    /// Drops the old unlogged requests that no block names. Until its expiry, each would retain
    /// memory outside the pool's limit, and all later records of the write-ahead log.
    pub(super) fn drop_unlogged_requests(&mut self) {
        let Self { quarantine, chain, tree, pool, arrival, .. } = self;
        let time = self.now.min(chain.sequencer.horizon() - arrival.clock_offset);
        let invalid =
            quarantine.invalid_keys.iter().map(|&(key, since)| (key, PoolState::Invalid, since));
        let uncommitted = (quarantine.uncommitted_keys.iter())
            .map(|&(key, _, since)| (key, PoolState::Uncommitted, since));
        let old_keys = invalid.chain(uncommitted).filter(|(key, state, since)| {
            *since + UNLOGGED_RETENTION <= time
                && pool.has_state(key, *state)
                && !chain.sequencer.is_pending(key)
        });
        let mut keys: HashSet<_> = old_keys.map(|(key, ..)| key).collect();
        if keys.is_empty() {
            return;
        }
        for segment in tree.iter_blocks().flat_map(Block::segments) {
            segment.entries().iter().for_each(|entry| _ = keys.remove(&entry.key));
        }
        quarantine.invalid_keys.retain(|(key, _)| !keys.contains(key));
        quarantine.uncommitted_keys.retain(|(key, ..)| !keys.contains(key));
        pool.remove_matching(|key| keys.contains(key));
        arrival.peer_logs.iter_mut().for_each(|log| log.rewind_checks(|key| keys.contains(key)));
        self.schedule_fetch();
    }
}
