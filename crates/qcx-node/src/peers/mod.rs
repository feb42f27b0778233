//! Connections between the replicas of a group: one per peer and lane. The operator with the lower
//! index connects. Its first frame is a `Hello`; every later frame is a `PeerMessage` or, if empty,
//! a heartbeat.

mod bulk_thread;
mod handshake;
mod link;
mod links;
mod quota;

pub(crate) use bulk_thread::run_bulk_thread;
pub(crate) use handshake::{get_max_peer_handshake_count, run_peer_acceptor};
pub(crate) use links::{LinkCommand, PeerLinks, Recipients};
pub(crate) use quota::QuotaPermit;

use crate::lifecycle::Priority;
use qcx_replica::stage::MAX_PEER_FRAME_BYTES;
use serde::{Deserialize, Serialize};

/// Each lane has its own connections and thread, so a large transfer never delays a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lane {
    Consensus,
    Bulk,
}

impl Lane {
    pub fn name(self) -> &'static str {
        match self {
            Self::Consensus => "consensus",
            Self::Bulk => "bulk",
        }
    }

    /// The consensus limit bounds the time for which decoding one frame blocks the ordering thread.
    pub fn max_frame_bytes(self) -> usize {
        match self {
            Self::Consensus => 4 << 20,
            Self::Bulk => MAX_PEER_FRAME_BYTES,
        }
    }

    /// The size of one peer's messages that may wait in the mailboxes of other threads.
    fn max_queued_bytes(self) -> usize {
        match self {
            Self::Consensus => 8 << 20,
            Self::Bulk => 64 << 20,
        }
    }

    /// The priority of the threads that send on this lane.
    pub fn priority(self) -> Priority {
        match self {
            Self::Consensus => Priority::CommitPath,
            Self::Bulk => Priority::Background,
        }
    }
}
