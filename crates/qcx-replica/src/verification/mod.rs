//! Verifies requests' signatures while consensus orders them, each at two of the four replicas.
//!
//! A sequenced request executes only if its signature is valid. A replica learns that from its own
//! verification, or from the attestations of two peers, of which one is honest. Execution verifies
//! whatever is still unknown, so a late, dead or Byzantine verifier costs only time.

mod batch;
mod relayed;
mod shared_batch;
mod stage;
mod verdict_table;
mod verified_block;

pub(crate) use batch::{
    MAX_JOB_DURATION, MIN_JOB_DURATION, compute_batch_size, split_into_batches, verify_requests,
};
pub use batch::{VERIFICATION_COUNT, Verdicts};
pub use relayed::RelayedRequest;
pub use shared_batch::SharedBatch;
pub use stage::{Verification, VerificationInput};
pub(crate) use verdict_table::VerdictTable;
pub use verified_block::VerifiedBlock;
pub(crate) use verified_block::pair_with_verdicts;

use qcx_protocol::{OperatorId, Timestamp, WEAK_QUORUM};

/// One pair of operators verifies all requests whose `expires_at` is in one period of 2^25 ns, about
/// 34 ms. Requests that arrive together usually expire together, so the pair's batches are twice as
/// large as those of a random selection. See journal/verification-batches.md.
const PERIOD_SHIFT: u32 = 25;

/// The two operators that verify and attest a request, of those for which `is_available` holds.
pub(crate) fn select_verifiers(
    expires_at: Timestamp,
    is_available: impl Fn(&OperatorId) -> bool,
) -> impl Iterator<Item = OperatorId> {
    const PAIRS: [[usize; 2]; 12] = [
        [0, 1],
        [2, 3],
        [0, 2],
        [1, 3],
        [0, 3],
        [1, 2],
        [1, 0],
        [3, 2],
        [2, 0],
        [3, 1],
        [3, 0],
        [2, 1],
    ];
    let pair_index = ((expires_at.0 >> PERIOD_SHIFT) % PAIRS.len() as u64) as usize;
    // The adjacent pair holds the other two operators.
    let indexes = PAIRS[pair_index].into_iter().chain(PAIRS[pair_index ^ 1]);
    indexes.map(|index| OperatorId::ALL[index]).filter(is_available).take(WEAK_QUORUM)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_period_has_one_pair_and_the_available_operators_share_the_periods_equally() {
        for absent in [None].into_iter().chain(OperatorId::ALL.map(Some)) {
            let list_verifiers =
                |time| Vec::from_iter(select_verifiers(Timestamp(time), |&id| Some(id) != absent));
            let mut period_counts = [0; 4];
            for start in (0..12).map(|period| period << PERIOD_SHIFT) {
                let verifiers = list_verifiers(start);
                assert_eq!(verifiers, list_verifiers(start + (1 << PERIOD_SHIFT) - 1));
                verifiers.iter().for_each(|verifier| period_counts[verifier.index()] += 1);
            }
            let expected = OperatorId::ALL.map(|id| match absent {
                None => 6,
                Some(absent) => 8 * u32::from(id != absent),
            });
            assert_eq!(period_counts, expected);
        }
    }
}
