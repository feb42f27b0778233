//! The unexecuted requests whose signatures the peers have declared valid.

use foldhash::HashMap;
use qcx_protocol::{Digest, Epoch, OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use std::time::Duration;

/// Each peer has its own limit, so a liar displaces no honest attestation.
const MAX_ATTESTATIONS_PER_PEER: usize = 1 << 17;
/// An attestation that arrives after its block is removed by the second sweep.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Entry {
    has_attested: [bool; OPERATOR_COUNT],
    is_marked: bool,
}

impl Entry {
    fn subtract_from(&self, counts: &mut [usize; OPERATOR_COUNT]) {
        for (count, has_attested) in counts.iter_mut().zip(self.has_attested) {
            *count -= usize::from(has_attested);
        }
    }
}

#[derive(Default)]
pub struct Attestations {
    epoch: Epoch,
    entries: HashMap<Digest, Entry>,
    counts: [usize; OPERATOR_COUNT],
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
        let count = &mut self.counts[peer.index()];
        for &digest in digests.iter().take(MAX_ATTESTATIONS_PER_PEER - *count) {
            let has_attested =
                &mut self.entries.entry(digest).or_default().has_attested[peer.index()];
            *count += usize::from(!std::mem::replace(has_attested, true));
        }
    }

    fn remove_stale_entries(&mut self) {
        let stale =
            self.entries.extract_if(|_, entry| std::mem::replace(&mut entry.is_marked, true));
        stale.for_each(|(_, entry)| entry.subtract_from(&mut self.counts));
        self.entries.shrink_to(4 * self.entries.len().max(1024));
    }

    /// Whether two peers, and so an honest one, have attested `digest`.
    pub fn is_attested(&self, digest: &Digest) -> bool {
        let attesters = self.entries.get(digest).into_iter().flat_map(|entry| entry.has_attested);
        attesters.filter(|&has_attested| has_attested).count() >= WEAK_QUORUM
    }

    pub fn remove_digest(&mut self, digest: &Digest) {
        if let Some(entry) = self.entries.remove(digest) {
            entry.subtract_from(&mut self.counts);
        }
    }
}
