//! The requests whose signatures the peers have recently declared valid.

use foldhash::HashSet;
use qcx_protocol::{Digest, OPERATOR_COUNT, OperatorId, WEAK_QUORUM};

/// A peer's attestation is kept until it has sent between one and two times this many more.
const GENERATION_SIZE: usize = 14_000;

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

    /// Whether two peers, and so an honest one, have attested `digest`.
    pub fn is_attested(&self, digest: &Digest) -> bool {
        let count_attesters = |generation_count| {
            self.0
                .iter()
                .filter(|sets| sets[..generation_count].iter().any(|set| set.contains(digest)))
                .count()
        };
        count_attesters(1) >= WEAK_QUORUM || count_attesters(2) >= WEAK_QUORUM
    }
}
