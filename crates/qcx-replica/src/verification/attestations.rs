//! The unexecuted requests whose signatures the peers have declared valid.

use foldhash::HashMap;
use qcx_protocol::{Digest, Epoch, OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use std::time::Duration;

/// How far a peer's attestations may be ahead of the executed requests. An honest peer attests each
/// request at most once, so a liar can neither displace its attestations nor cost more time.
const MAX_DEBT: usize = 1 << 17;
/// Covers attestations of requests that expire.
const CREDIT_PER_SWEEP: usize = 4096;
/// An attestation that arrives after its block is removed by the second sweep.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Entry {
    has_attested: [bool; OPERATOR_COUNT],
    is_marked: bool,
}

#[derive(Default)]
pub struct Attestations {
    epoch: Epoch,
    entries: HashMap<Digest, Entry>,
    debts: [usize; OPERATOR_COUNT],
    next_sweep_at: Timestamp,
}

impl Attestations {
    /// Discards an earlier committee's attestations, so that a replaced liar cannot second a new one.
    pub fn set_epoch(&mut self, epoch: Epoch) {
        if epoch != self.epoch {
            *self = Self { epoch, ..Self::default() };
        }
    }

    pub fn insert_digests(&mut self, peer: OperatorId, digests: &[Digest], now: Timestamp) {
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_INTERVAL;
            self.remove_stale_entries();
        }
        let debt = &mut self.debts[peer.index()];
        for &digest in digests.iter().take(MAX_DEBT - *debt) {
            self.entries.entry(digest).or_default().has_attested[peer.index()] = true;
            *debt += 1;
        }
    }

    fn credit_peers(&mut self, attestation_count: usize) {
        self.debts = self.debts.map(|debt| debt.saturating_sub(attestation_count));
    }

    fn remove_stale_entries(&mut self) {
        self.credit_peers(CREDIT_PER_SWEEP);
        self.entries.retain(|_, entry| !std::mem::replace(&mut entry.is_marked, true));
        self.entries.shrink_to(4 * self.entries.len().max(1024));
    }

    /// Whether two peers, and so an honest one, have attested `digest`.
    pub fn is_attested(&self, digest: &Digest) -> bool {
        let attesters = self.entries.get(digest).into_iter().flat_map(|entry| entry.has_attested);
        attesters.filter(|&has_attested| has_attested).count() >= WEAK_QUORUM
    }

    /// Called for each executed request.
    pub fn remove_digest(&mut self, digest: &Digest) {
        self.entries.remove(digest);
        self.credit_peers(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_that_repeats_attestations_is_limited_to_one_per_executed_request() {
        let (mut attestations, now) = (Attestations::default(), Timestamp(1));
        let [honest_peer, flooding_peer, ..] = OperatorId::ALL;
        let digests = [Digest([1; 32]), Digest([2; 32])];
        attestations.insert_digests(flooding_peer, &vec![Digest::ZERO; MAX_DEBT], now);
        attestations.remove_digest(&Digest::ZERO);
        attestations.insert_digests(honest_peer, &digests, now);
        attestations.insert_digests(flooding_peer, &digests, now);
        assert_eq!(digests.map(|digest| attestations.is_attested(&digest)), [true, false]);
    }
}
