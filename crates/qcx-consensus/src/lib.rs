//! Two-chain HotStuff (Jolteon) for four replicas. No I/O, clock or thread.
//!
//! `safety` alone decides what may be signed. The other modules only affect progress.

mod block;
mod block_tree;
mod certificate;
mod evidence;
mod pacemaker;
mod reputation;
mod safety;
mod schedule;

pub use block::{Block, BlockId, ProposalStatement, View};
pub use block_tree::{BlockTree, StoredBlock};
pub use certificate::*;
pub use evidence::{Conflict, Evidence, EvidenceError};
pub use pacemaker::{Certificates, Pacemaker};
pub use reputation::{Reputation, compute_tolerated_delay};
pub use safety::{SafetyError, SafetyState};
pub use schedule::{count_complaints, select_excluded, select_leader};
