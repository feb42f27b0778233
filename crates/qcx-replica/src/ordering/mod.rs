//! Turns admitted requests into committed blocks: arrival log, consensus and the fair merge.
//!
//! `Ordering` only routes. Each component keeps its state private, and may call only the components
//! above it in this table. It reaches the others by returning a value or queuing an event.
//!
//! | component | job |
//! | --- | --- |
//! | `Environment` | identity, committees, time and the outbox |
//! | `SafetyRules` | every safety rule, and the signing key |
//! | `PeerHealth` | the peers' liveness, faults and reputation |
//! | `CommittedChain` | the fair merge of committed blocks, and their delivery to execution |
//! | `RequestStore` | the requests that are not sequenced yet |
//! | `Unsealer` | decryption shares, and the verdicts of sealed requests |
//! | `ArrivalLogs` | the uncommitted part of the four logs, and the log clock |
//! | `Consensus` | proposals, votes and view changes |
//! | `RequestFetcher` | requests that only peers received |
//! | `Forwarder` | requests that only this replica received, while the peers distrust its log |
//! | `ChainSync` | missing blocks, from history or from peers |
//! | `Recovery` | when a started replica votes, answers and leads |
//! | `MemoryLimit` | when a replica that cannot store its blocks stops taking more |
//! | `Heartbeats`, `Reporter` | this replica's state, for peers, frontends and the node |

mod arrival_logs;
mod attachments;
mod chain_sync;
mod committed_chain;
mod compaction;
mod config;
mod consensus;
mod environment;
#[cfg(test)]
mod fixture;
mod heartbeats;
mod hedging;
mod interface;
mod memory_limit;
mod message;
mod pacing;
mod peer_health;
mod recovery;
mod reporter;
mod request_fetcher;
mod request_store;
mod safety_rules;
mod stage;
mod unsealing;
mod validation;

pub use arrival_logs::{ClockStatus, MAX_CLOCK_SKEW_MS, WallClockReport};
pub use chain_sync::HeldRequests;
pub use committed_chain::CheckpointSchedule;
pub(crate) use committed_chain::{BlockSummary, CheckpointPlanner};
pub use compaction::{CompactProposal, ProposalCompactor};
pub use config::{Defence, OrderingConfig};
#[cfg(test)]
pub(crate) use fixture::{START_TIME, create_context};
pub use hedging::HedgedMessage;
pub use interface::*;
pub use message::{HealthFlags, Heartbeat, LatestStatements, OrderingMessage, Proposal};
pub use stage::Ordering;
pub use unsealing::{UnsealingResult, VerdictProof};
