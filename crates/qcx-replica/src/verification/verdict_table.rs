//! What this replica and its peers have found about the signatures of unexecuted requests.

use super::Verdicts;
use super::queued_batch::{JobNotice, JobToken};
use qcx_protocol::{Digest, Epoch, OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use qcx_sequencer::{ArrivalMap, Cursor};
use std::time::Duration;

/// How far a peer's attestations may be ahead of the executed requests. An honest peer attests each
/// request at most once, so a Byzantine peer can neither displace its attestations nor cost more time.
const MAX_UNMATCHED_COUNT: usize = 1 << 17;
/// Covers attestations of requests that expire.
const CREDIT_PER_SWEEP: usize = 4096;
/// An attestation that arrives after its block is removed by the second sweep. The interval is in
/// consensus time too, so that the requests of a backlog or a stall keep their verdicts.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the memory while no block executes, or while the local clock is ahead of consensus time.
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Entry {
    has_attested: [bool; OPERATOR_COUNT],
    own_state: OwnState,
    is_marked: bool,
}

#[derive(Default)]
enum OwnState {
    #[default]
    Unverified,
    Queued(JobToken),
    Late,
    Verified {
        is_valid: bool,
        finished_at: Timestamp,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VerdictState {
    /// By this replica. `finished_at` is zero unless the verdict is from a `QueuedBatch`.
    Verified {
        is_valid: bool,
        finished_at: Timestamp,
    },
    /// Two peers have found it valid.
    Attested,
    /// A `QueuedBatch` holds it.
    Queued,
    /// A job of the execution stage holds it.
    Late,
    Missing {
        has_attestation: bool,
    },
}

#[derive(Default)]
pub struct VerdictTable {
    epoch: Epoch,
    entries: ArrivalMap<Digest, Entry>,
    /// Every method is called for lists of digests in about their order of arrival.
    cursor: Cursor,
    unmatched_counts: [usize; OPERATOR_COUNT],
    swept_at: Timestamp,
    /// Of the latest removed block.
    consensus_time: Timestamp,
    job_latency: Duration,
}

impl VerdictTable {
    /// Discards an earlier committee's attestations, so that a retired operator's do not count.
    pub fn set_epoch(&mut self, epoch: Epoch) {
        if epoch != self.epoch {
            (self.epoch, self.unmatched_counts) = (epoch, Default::default());
            self.entries.retain(|_, entry| {
                entry.has_attested = Default::default();
                !matches!(entry.own_state, OwnState::Unverified)
            });
        }
    }

    /// The time from the queueing of the latest finished `QueuedBatch` to its verdicts.
    pub fn get_job_latency(&self) -> Duration {
        self.job_latency
    }

    fn get_entry(&mut self, digest: Digest) -> &mut Entry {
        self.entries.get_next_or_insert_with(digest, &mut self.cursor, Entry::default)
    }

    pub fn mark_queued(&mut self, JobNotice { digests, token }: JobNotice, now: Timestamp) {
        self.remove_stale_entries(now);
        self.entries.prefetch_keys(digests.iter().copied());
        for digest in digests {
            let entry = self.get_entry(digest);
            if matches!(entry.own_state, OwnState::Unverified) {
                (entry.own_state, entry.is_marked) = (OwnState::Queued(token.clone()), false);
            }
        }
    }

    pub fn mark_late(&mut self, digest: Digest) {
        *self.get_entry(digest) = Entry { own_state: OwnState::Late, ..Entry::default() };
    }

    pub fn insert_own_verdicts(&mut self, verdicts: &Verdicts, now: Timestamp) {
        self.remove_stale_entries(now);
        self.entries.prefetch_keys(verdicts.iter().map(|(digest, _)| digest));
        let mut job_queued_at = None;
        for (digest, is_valid) in verdicts.iter() {
            let (entry, mut finished_at) = (self.get_entry(digest), Timestamp::ZERO);
            if let OwnState::Queued(queued_at) = &entry.own_state {
                (job_queued_at, finished_at) = (Some(**queued_at), now);
            }
            let own_state = OwnState::Verified { is_valid, finished_at };
            *entry = Entry { own_state, ..Entry::default() };
        }
        self.job_latency = job_queued_at.map_or(self.job_latency, |queued_at| now - queued_at);
    }

    pub fn insert_attestations(&mut self, peer: OperatorId, digests: &[Digest], now: Timestamp) {
        self.remove_stale_entries(now);
        let count = &mut self.unmatched_counts[peer.index()];
        let digests = digests.iter().take(MAX_UNMATCHED_COUNT - *count).copied();
        self.entries.prefetch_keys(digests.clone());
        for digest in digests {
            let entry =
                self.entries.get_next_or_insert_with(digest, &mut self.cursor, Entry::default);
            entry.has_attested[peer.index()] = true;
            *count += 1;
        }
    }

    fn credit_peers(&mut self, attestation_count: usize) {
        self.unmatched_counts =
            self.unmatched_counts.map(|count| count.saturating_sub(attestation_count));
    }

    fn remove_stale_entries(&mut self, now: Timestamp) {
        if now.min(self.consensus_time) < self.swept_at + SWEEP_INTERVAL
            && now < self.swept_at + MAX_SWEEP_INTERVAL
        {
            return;
        }
        self.swept_at = now;
        self.credit_peers(CREDIT_PER_SWEEP);
        self.entries.retain(|_, entry| !std::mem::replace(&mut entry.is_marked, true));
    }

    /// Two attestations suffice, because one of them is honest.
    pub fn find_state(&mut self, digest: &Digest) -> VerdictState {
        let Some(entry) = self.entries.get_next(digest, &mut self.cursor) else {
            return VerdictState::Missing { has_attestation: false };
        };
        let attester_count =
            entry.has_attested.iter().filter(|&&has_attested| has_attested).count();
        match entry.own_state {
            OwnState::Verified { is_valid, finished_at } => {
                VerdictState::Verified { is_valid, finished_at }
            }
            _ if attester_count >= WEAK_QUORUM => VerdictState::Attested,
            OwnState::Queued(_) => VerdictState::Queued,
            OwnState::Late => VerdictState::Late,
            OwnState::Unverified => VerdictState::Missing { has_attestation: attester_count > 0 },
        }
    }

    /// Called with the `digests` and the consensus `time` of each executed block.
    pub fn remove_block(&mut self, digests: &[Digest], time: Timestamp) {
        digests.iter().for_each(|digest| _ = self.entries.remove_next(digest, &mut self.cursor));
        self.credit_peers(digests.len());
        self.consensus_time = time;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_that_repeats_attestations_is_limited_to_one_per_executed_request() {
        let (mut attestations, now) = (VerdictTable::default(), Timestamp(1));
        let [honest_peer, flooding_peer, ..] = OperatorId::ALL;
        let digests = [Digest([1; 32]), Digest([2; 32])];
        attestations.insert_attestations(
            flooding_peer,
            &vec![Digest::ZERO; MAX_UNMATCHED_COUNT],
            now,
        );
        attestations.remove_block(&[Digest::ZERO], now);
        attestations.insert_attestations(honest_peer, &digests, now);
        attestations.insert_attestations(flooding_peer, &digests, now);
        assert_eq!(
            digests.map(|digest| attestations.find_state(&digest) == VerdictState::Attested),
            [true, false]
        );
    }
}
