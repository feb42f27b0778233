//! What this replica and its peers have found about the signatures of unexecuted requests.

use super::Verdicts;
use qcx_protocol::{Digest, Epoch, OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use qcx_sequencer::{ArrivalMap, Cursor};
use std::time::Duration;

/// How far a peer's attestations may be ahead of the executed requests. An honest peer attests each
/// request at most once, so a Byzantine peer can neither displace its attestations nor cost more time.
const MAX_UNMATCHED_COUNT: usize = 1 << 17;
/// Covers attestations of requests that expire.
const CREDIT_PER_SWEEP: usize = 4096;
/// An attestation that arrives after its block is removed by the second sweep.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Entry {
    has_attested: [bool; OPERATOR_COUNT],
    own_verdict: Option<bool>,
    is_marked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KnownVerdict {
    pub is_valid: bool,
    /// Whether it comes from the peers.
    pub is_attested: bool,
}

#[derive(Default)]
pub struct VerdictTable {
    epoch: Epoch,
    entries: ArrivalMap<Digest, Entry>,
    /// Every method is called for lists of digests in about their order of arrival.
    cursor: Cursor,
    unmatched_counts: [usize; OPERATOR_COUNT],
    next_sweep_at: Timestamp,
}

impl VerdictTable {
    /// Discards an earlier committee's attestations, so that a retired operator's do not count.
    pub fn set_epoch(&mut self, epoch: Epoch) {
        if epoch != self.epoch {
            (self.epoch, self.unmatched_counts) = (epoch, Default::default());
            self.entries.retain(|_, entry| entry.own_verdict.is_some());
        }
    }

    pub fn insert_own_verdicts(&mut self, verdicts: &Verdicts, now: Timestamp) {
        self.remove_stale_entries(now);
        self.entries.prefetch_keys(verdicts.iter().map(|(digest, _)| digest));
        for (digest, is_valid) in verdicts.iter() {
            *self.entries.get_next_or_insert_with(digest, &mut self.cursor, Entry::default) =
                Entry { own_verdict: Some(is_valid), ..Entry::default() };
        }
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
        if now < self.next_sweep_at {
            return;
        }
        self.next_sweep_at = now + SWEEP_INTERVAL;
        self.credit_peers(CREDIT_PER_SWEEP);
        self.entries.retain(|_, entry| !std::mem::replace(&mut entry.is_marked, true));
    }

    /// Two attestations suffice, because one of them is honest.
    pub fn find_verdict(&mut self, digest: &Digest) -> Option<KnownVerdict> {
        let entry = self.entries.get_next(digest, &mut self.cursor)?;
        let attester_count =
            entry.has_attested.iter().filter(|&&has_attested| has_attested).count();
        let is_valid = entry.own_verdict.or((attester_count >= WEAK_QUORUM).then_some(true))?;
        Some(KnownVerdict { is_valid, is_attested: entry.own_verdict.is_none() })
    }

    /// Called for each executed request.
    pub fn remove_digest(&mut self, digest: &Digest) {
        self.entries.remove_next(digest, &mut self.cursor);
        self.credit_peers(1);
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
        attestations.remove_digest(&Digest::ZERO);
        attestations.insert_attestations(honest_peer, &digests, now);
        attestations.insert_attestations(flooding_peer, &digests, now);
        assert_eq!(
            digests.map(|digest| attestations.find_verdict(&digest).is_some()),
            [true, false]
        );
    }
}
