//! Byzantine operators for test clusters and the simulator. `qcx` never links this crate.
//!
//! An adversary runs the real stages with one operator's keys, and edits what enters and leaves
//! them. [`Strategy`] lists the adversaries; `docs/threat-model.md` says what each achieves.

mod adversary;
mod collusion;
mod eavesdropper;
mod experiment;
mod forgery;
mod ordering;
mod race;
mod scenario;
mod strategy;

pub use adversary::Adversary;
pub use eavesdropper::Decryption;
pub use experiment::*;
pub use race::RaceResult;
pub use scenario::run_seed;
pub use strategy::{Strategy, StrategySet};

use qcx_protocol::sealing::testing::FALSE_SUBKEY;
use qcx_protocol::{AccountId, OPERATOR_COUNT, OperatorId, SignedRequest};

/// The honest operator that attacks single out: the next one in the leader rotation.
fn select_victim(adversary: OperatorId) -> OperatorId {
    OperatorId::ALL[(adversary.index() + 1) % OPERATOR_COUNT]
}

/// Whether the operator colludes with `account`, and tries to execute its requests first.
fn is_colluding_account(account: AccountId) -> bool {
    account.0.is_multiple_of(2)
}

/// Changes the lowest byte of the scalar, so that only the verification equation fails.
pub fn corrupt_signature(request: &SignedRequest) -> SignedRequest {
    let mut bytes = request.as_bytes().to_vec();
    bytes[32] ^= 1;
    SignedRequest::from_bytes(&bytes).expect("the body is unchanged")
}

/// The account that is censored and raced. It is the busiest one in generated workloads.
pub const VICTIM_ACCOUNT: AccountId = AccountId(1);
