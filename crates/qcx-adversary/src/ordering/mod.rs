//! Attacks on arrival logs and consensus. Each wraps the ordering stage, and they can be nested.

mod equivocation;
mod false_attestation;
mod false_log;
mod flood;
mod injection;
mod omission;
mod partial_delivery;
mod sealing;
mod slow_leader;
mod stage;
mod tail_fork;

pub use equivocation::Equivocation;
pub use false_attestation::FalseAttestation;
pub use false_log::*;
pub use flood::MessageFlood;
pub use injection::Injection;
pub use omission::{Censorship, OmittedLogs};
pub use partial_delivery::{PartialDelivery, Withheld};
pub use sealing::{DelayUntilExpiry, FalseShares, ForwardedRequests, SealCopies};
pub use slow_leader::SlowLeader;
pub use stage::{Attack, AttackContext, AttackStage};
pub use tail_fork::TailFork;
