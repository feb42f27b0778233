//! A replica without a seat: it verifies and executes the certified batches of its sources, and
//! signs nothing. See journal/followers.md.
//!
//! `Following` takes the role of the ordering stage. Execution, history and checkpoints are a voter's.

mod interface;
mod sources;
mod stage;
mod verification;

pub use interface::*;
pub(crate) use stage::Following;
pub use verification::VerifiedRecords;
