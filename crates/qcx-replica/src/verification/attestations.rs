//! The requests whose signatures the peers have recently declared valid.

use foldhash::HashSet;
use qcx_protocol::{Digest, OPERATOR_COUNT, OperatorId, WEAK_QUORUM};

/// A peer's attestation is kept until it has sent between one and two times this many more.
const GENERATION_SIZE: usize = 28_000;

/// Each peer has its own two generations, so a liar displaces no honest attestation.
#[derive(Default)]
pub struct Attestations([[HashSet<Digest>; 2]; OPERATOR_COUNT]);

impl Attestations {
    pub fn insert_digests(&mut self, peer: OperatorId, digests: &[Digest]) {
        let digests = &digests[..digests.len().min(GENERATION_SIZE)];
        let [current, previous] = &mut self.0[peer.index()];
        if current.len() + digests.len() > GENERATION_SIZE {
            std::mem::swap(current, previous);
            current.clear();
        }
        current.extend(digests);
    }

    /// Removes the attestations of `digest`, and returns whether one of them is an honest peer's.
    pub fn take_digest(&mut self, digest: &Digest) -> bool {
        let removals = self
            .0
            .iter_mut()
            .map(|sets| sets.iter_mut().any(|set| !set.is_empty() && set.remove(digest)));
        removals.filter(|&is_removed| is_removed).count() >= WEAK_QUORUM
    }
}
