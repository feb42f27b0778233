//! Byzantine operators for test clusters and the simulator. `qcx` never links this crate.
//!
//! An adversary runs the real stages with one operator's keys, and edits what enters and leaves
//! them. [`Strategy`] lists the adversaries; `docs/threat-model.md` says what each achieves.

mod adversary;
mod forgery;
mod ordering;
mod strategy;

pub use adversary::Adversary;
pub use strategy::Strategy;

use qcx_protocol::AccountId;

/// Whether the operator colludes with `account`, and tries to execute its requests first.
fn is_accomplice(account: AccountId) -> bool {
    account.0.is_multiple_of(2)
}

/// The account that is censored and raced. It is the busiest one in generated workloads.
const VICTIM_ACCOUNT: AccountId = AccountId(1);
