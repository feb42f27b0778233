//! Verifies requests' signatures while consensus orders them, each at two of the four replicas.
//!
//! A sequenced request executes only if its signature is valid. A replica learns that from its own
//! verification, or from the attestations of two peers, of which one is honest. Execution verifies
//! whatever is still unknown, so a late, dead or Byzantine verifier costs only time.

mod batch;
mod relayed;
mod stage;
mod verdict_table;
mod verified_block;

pub use batch::Verdicts;
pub(crate) use batch::{split_into_batches, verify_requests};
pub use relayed::RelayedRequest;
pub use stage::{Verification, VerificationInput};
pub(crate) use verdict_table::VerdictTable;
pub use verified_block::VerifiedBlock;
pub(crate) use verified_block::pair_with_verdicts;

use qcx_protocol::{OperatorId, SignedRequest, WEAK_QUORUM};

/// The two operators that verify and attest `request`, of those for which `is_available` holds.
pub(crate) fn select_verifiers(
    request: &SignedRequest,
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
    let pair_index = usize::from(request.first_signature_byte()) % PAIRS.len();
    // The adjacent pair holds the other two operators.
    let indexes = PAIRS[pair_index].into_iter().chain(PAIRS[pair_index ^ 1]);
    indexes.map(|index| OperatorId::ALL[index]).filter(is_available).take(WEAK_QUORUM)
}
