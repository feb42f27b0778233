//! Restarts a venue in which a group has no quorum of disks. `docs/recovery.md` has the procedure,
//! and `journal/anchor-votes.md` has the safety argument.
//!
//! The operators pass a [`Plan`] around, which names one parent block for each group. Each operator
//! votes for an anchor on that block if [`may_vote_for_anchor`] holds for its own disk. The other
//! operators' reports only propose the parent and find plans that could not start.

mod anchor_rule;
mod catch_up;
mod checks;
mod commit_proofs;
mod debit_report;
mod error;
mod merged_logs;
mod moves;
mod node;
mod plan;
mod proposal;
mod steps;
mod verification;

pub use anchor_rule::{Candidate, DiskSummary, may_vote_for_anchor};
pub use commit_proofs::CommitProofs;
pub use error::{CopyRemedy, NodeFailure, PlanError, RecoveryError};
pub use node::{Approval, NewKeys, Recoveries, RecoveryNode};
pub use plan::{Participant, Plan};
pub use proposal::{AnchorProposal, propose_anchor, summarize_disk};
pub use steps::{Recovery, RecoveryOptions};
