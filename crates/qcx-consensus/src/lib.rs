//! Two-chain HotStuff (Jolteon) for four replicas. No I/O, clock or thread.

mod block;
mod certificate;

pub use block::{Block, BlockId, ProposalStatement, View};
pub use certificate::{QuorumCertificate, VoteStatement};
