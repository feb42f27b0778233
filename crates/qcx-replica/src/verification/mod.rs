//! Verifies requests' signatures while consensus orders them, each at two of the four replicas.
//!
//! A sequenced request executes only if its signature is valid. A replica learns that from its own
//! verification, or from the attestations of two peers, of which one is honest. Execution verifies
//! whatever is still unknown, so a late, dead or Byzantine verifier costs only time.

mod batch;
mod queued_batch;
mod relayed;
mod selection;
mod shared_batch;
mod stage;
mod verdict_table;
mod verified_block;

pub(crate) use batch::{
    MAX_JOB_DURATION, MIN_JOB_DURATION, compute_batch_size, split_into_batches, verify_requests,
};
pub use batch::{VERIFICATION_COUNT, Verdicts};
pub use queued_batch::{JobNotice, QueuedBatch};
pub use relayed::RelayedRequest;
pub use selection::{find_verifier_rank, select_verifiers};
pub use shared_batch::SharedBatch;
pub use stage::{Verification, VerificationInput};
pub(crate) use verdict_table::{VerdictState, VerdictTable};
pub use verified_block::VerifiedBlock;
pub(crate) use verified_block::pair_with_verdicts;
