//! What the checkpoint stage receives and reports.

use super::SignedManifest;
use crate::execution::ExecutionSnapshot;
use crate::ordering::OrderingSnapshot;
use crate::transfer::convert_mebibytes;
use bytes::Bytes;
use qcx_protocol::{Height, OperatorId};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;

#[derive(Debug)]
pub enum CheckpointInput {
    /// From execution, at each checkpoint height.
    Store(Box<Snapshot>),
    /// From ordering, repeated while it is far behind: install a peer's checkpoint above
    /// `committed_height`, if one exists.
    Fetch {
        committed_height: Height,
    },
    /// From ordering, once a replica with `OrderingConfig::lost_peer` votes.
    RevokeSurvivorTrust,
    /// From history, like `OrderingInput::Stored`.
    Stored {
        height: Height,
    },
    /// From execution: the administrators have released the batches below this height.
    SetApprovedHeight(Height),
    Peer(OperatorId, CheckpointMessage),
    Follower(crate::follower::FollowerId, CheckpointMessage),
}

/// All replicated state of a group at one height.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub ordering: OrderingSnapshot,
    pub execution: ExecutionSnapshot,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CheckpointMessage {
    OfferRequest,
    /// The sender's published checkpoints.
    Offers(Vec<SignedManifest>),
    ChunkRequest {
        height: Height,
        index: u32,
    },
    /// `bytes` is empty if the sender does not hold the chunk.
    Chunk {
        height: Height,
        index: u32,
        bytes: Bytes,
    },
    /// Asks for the earliest checkpoint from `min_height` on. A replica that lacks its own audit
    /// base does not answer.
    BaseRequest {
        min_height: Height,
    },
    /// The sender then answers the `ChunkRequest`s for its height, even if it is a retained one.
    BaseOffer(Box<SignedManifest>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CheckpointConfig {
    /// Paces the writing of this replica's own checkpoints.
    pub write_bytes_per_second: NonZeroU64,
    /// Limits the chunks that one peer receives.
    pub serve_bytes_per_second: NonZeroU64,
    /// A checkpoint is abandoned if the disk has less space available.
    pub min_free_bytes: u64,
    /// The last checkpoint of each such interval of consensus time is kept for audits and exports.
    pub retention_interval_ms: NonZeroU64,
}

impl Default for CheckpointConfig {
    fn default() -> Self {
        Self {
            write_bytes_per_second: convert_mebibytes(64),
            serve_bytes_per_second: convert_mebibytes(64),
            min_free_bytes: 512 << 20,
            retention_interval_ms: const { NonZeroU64::new(3_600_000).unwrap() },
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointStatus {
    /// The newest published checkpoint, or 0.
    pub height: Height,
    pub size_bytes: u64,
    pub written_count: u64,
    /// Checkpoints that a newer one superseded or that the disk had no space for.
    pub skipped_count: u64,
    pub installed_count: u64,
    /// Offers and chunks that failed verification.
    pub invalid_response_count: u64,
    pub is_downloading: bool,
}

/// In a group's directory, it names the lost peer without which the replica may rejoin. The replica
/// removes it once it votes, so that it cannot weaken a later rejoin.
pub const RECOVERY_FILE: &str = "recovery.toml";
