//! What the history and lookup stages receive and report.

use crate::ConnectionId;
use crate::execution::CertifiedBatch;
use crate::transfer::convert_mebibytes;
use bytes::Bytes;
use qcx_protocol::header::Header;
use qcx_protocol::message::{CallId, Lookup};
use qcx_protocol::{Height, OperatorId};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;

#[derive(Debug)]
pub enum HistoryInput {
    /// From execution, in height order. Heights repeat after a restart and skip after an install.
    Append(Box<CertifiedBatch>),
    /// From the lookup stage, for `HistoryStatus`.
    LookupCounts {
        received_count: u64,
        queued_count: u64,
    },
    /// From ordering. The answer, a few MiB at most, is `OrderingMessage::Chain` to a peer or
    /// `OrderingInput::LocalChain` if `requester` is this replica.
    ReadChain {
        requester: OperatorId,
        first_height: Height,
        omits_requests: bool,
        held_requests: crate::ordering::HeldRequests,
    },
    /// From execution, for a peer. The answer is `ExecutionMessage::Headers` with consecutive
    /// certificates from `first_height`, up to `last_height` at most.
    ReadCertificates {
        requester: OperatorId,
        first_height: Height,
        last_height: Height,
    },
    /// From checkpoints: a peer's checkpoint is durable locally, so a restart needs no batch up to
    /// its header. The missing ones are backfilled.
    Installed(Box<Header>),
    /// From checkpoints: the batches below this height need not be kept. A lower one is ignored.
    SetRetentionHeight(Height),
    /// From execution: the header of this height covers a shard's move out of the group. A disaster
    /// recovery of the added group needs that batch, so it is archived however little follows it.
    ArchiveMove(Height),
    /// From checkpoints: see `HistoryStatus::is_audit_base_missing`.
    SetAuditBaseMissing(bool),
    /// From ordering, in a rejoin. The answer is `OrderingInput::Backfilled` for at least `height`.
    /// It does not wait for the answers of `lost_peer`, which is `OrderingConfig::lost_peer`.
    AwaitBackfill {
        height: Height,
        lost_peer: Option<OperatorId>,
    },
    /// From ordering: archived blocks to deallocate, which takes milliseconds under load.
    Free(Vec<std::sync::Arc<crate::ordering::CertifiedBlock>>),
    /// From this stage's job.
    Verified(Box<super::VerifiedResponse>),
    Peer(OperatorId, HistoryMessage),
    Follower(Box<(crate::follower::FollowerId, crate::PeerMessage)>),
}

#[derive(Debug)]
pub enum LookupInput {
    /// From execution, authorized. The answer covers the batches up to `executed_height`.
    Lookup { connection: ConnectionId, call: CallId, lookup: Lookup, executed_height: Height },
    /// Like `Lookup`, but the state that authorized it is ahead of `executed_height`. So a miss does
    /// not show that the result is pruned.
    UnpublishedLookup {
        connection: ConnectionId,
        call: CallId,
        lookup: Lookup,
        executed_height: Height,
    },
    /// From a frontend, through execution: a connection that sent lookups has closed.
    Disconnected(ConnectionId),
    /// From this stage, through a frontend.
    Written(crate::Acknowledgement),
    /// From this stage's job.
    Searched(super::SearchedLookups),
    /// From history, while a lookup waits for a batch: it has appended another one.
    Appended,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HistoryMessage {
    /// Asks for the batches from `first_height` up to, but excluding, `end_height`.
    BatchRequest { first_height: Height, end_height: Height },
    /// A prefix of the requested batches, from `encode_batch`. Empty if the sender lacks the first.
    /// A record above `HistoryConfig::max_sent_record_bytes` has no leaves.
    Batches { first_height: Height, records: Vec<Bytes> },
    /// Asks for the headers from `last_height` down to `first_height`.
    HeaderRequest { first_height: Height, last_height: Height },
    /// A prefix of the requested headers, in descending order. An empty one also precedes an empty
    /// `Batches` if the sender has later batches. Its `first_height` is then the lowest of those.
    Headers { first_height: Height, headers: Vec<Header> },
    /// The sender has less than its `min_free_bytes`. It repeats this for as long as that holds.
    DiskFull,
    /// Asks for the batches of a range as consecutive `StreamBatches`, and ends any earlier stream.
    StreamRequest { first_height: Height, end_height: Height },
    /// Allows one more `StreamBatches`, and may lower the stream's end.
    StreamCredit { end_height: Height },
    /// Like `Batches`. An empty one ends the stream, and proves nothing.
    StreamBatches { first_height: Height, records: Vec<Bytes> },
    /// Asks a peer that has sent a batch without its leaves for those from `leaf_index` on.
    LeafRequest { height: Height, leaf_index: u32 },
    /// The groups of the batch's record from the one with `leaf_index`, with at least 1 MiB unless
    /// they include the last one. Empty if the sender lacks the batch.
    Leaves { height: Height, leaf_index: u32, groups: Vec<Bytes> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryConfig {
    /// A history file is sealed at this size, or at an eighth of it under a light load.
    pub segment_bytes: u64,
    /// Index entries are written in runs of this many. An event has about two.
    pub memtable_entry_count: usize,
    /// Replaces the size of a final index file, so that a test gets many of them.
    pub final_index_page_count: Option<NonZeroU64>,
    /// Half limits the filters of the newest index files, and half the cached records of version 1.
    /// A node divides it among its groups.
    pub lookup_cache_bytes: usize,
    /// The replica refuses requests while the disk has less space available.
    pub min_free_bytes: u64,
    /// Limits the old blocks that one peer receives while it catches up.
    pub chain_bytes_per_second: NonZeroU64,
    /// Limits the batches for gaps that one peer sends, and those that one peer receives.
    pub backfill_bytes_per_second: NonZeroU64,
    /// A shorter gap is fetched one request at a time. It is not a setting: the simulator lowers it.
    #[serde(skip)]
    pub min_stream_batch_count: u64,
    /// A larger record is sent in several messages. It is not a setting: tests lower it.
    #[serde(skip)]
    pub max_sent_record_bytes: usize,
    /// From an append to its fsync. It is not a setting: a node scales it by its group count.
    #[serde(skip)]
    pub sync_delay_ms: u64,
    /// Replaces `sync_delay_ms` while small batches keep arriving. It is not a setting.
    #[serde(skip)]
    pub max_sync_delay_ms: u64,
    /// Between two steps of the scrub. It is not a setting: a node sets it from its group count.
    /// The scrub never ends, so a stage in simulated time has none unless it sets this.
    #[serde(skip)]
    pub scrub_step_interval: Option<std::time::Duration>,
}

impl Default for HistoryConfig {
    fn default() -> Self {
        Self {
            segment_bytes: 256 << 20,
            memtable_entry_count: 1 << 18,
            lookup_cache_bytes: 128 << 20,
            min_free_bytes: 1 << 30,
            chain_bytes_per_second: convert_mebibytes(400),
            backfill_bytes_per_second: convert_mebibytes(48),
            min_stream_batch_count: 256,
            // Its response can already have `MAX_READ_BYTES`, and needs as much at most for framing.
            max_sent_record_bytes: crate::stage::MAX_PEER_FRAME_BYTES
                - 2 * super::store::MAX_READ_BYTES,
            sync_delay_ms: 50,
            max_sync_delay_ms: 500,
            final_index_page_count: None,
            scrub_step_interval: None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// The batches from the latest local checkpoint up to this height are durable.
    #[serde(rename = "archived_height")]
    pub stored_height: Height,
    /// The first batch that the replica must keep. Earlier ones do not count as missing.
    #[serde(default)]
    pub retention_height: Height,
    pub missing_batch_count: u64,
    pub backfilled_batch_count: u64,
    /// Backfill responses that failed verification.
    pub invalid_response_count: u64,
    pub appended_bytes: u64,
    pub index_run_count: u64,
    pub lookup_count: u64,
    pub queued_lookup_count: u64,
    pub is_disk_full: bool,
    /// Two peers report a full disk, so this replica refuses orders too.
    pub are_peer_disks_full: bool,
    #[serde(default)]
    pub full_disk_peers: Vec<OperatorId>,
    /// The archive has not been listed since the start, so it may lack batches that count as stored.
    #[serde(default)]
    pub is_archive_unverified: bool,
    /// Some local batches have not been read since the start or a failed read, so they may be damaged.
    #[serde(default)]
    pub is_first_scrub_pending: bool,
    /// No state precedes the downloaded checkpoint, and the batches from genesis are not kept.
    #[serde(default)]
    pub is_audit_base_missing: bool,
    /// The index lacks stored batches, so lookups cannot find them yet.
    #[serde(default)]
    pub is_reindexing: bool,
}

impl HistoryStatus {
    pub fn is_refusing_orders(&self) -> bool {
        self.is_disk_full || self.are_peer_disks_full
    }
}

impl LookupInput {
    /// Returns the client's call, if this is one. An added group must not search its own history for
    /// what precedes a move, so this match has no wildcard.
    pub fn get_call(&self) -> Option<(ConnectionId, CallId, &Lookup)> {
        match self {
            Self::Lookup { connection, call, lookup, .. }
            | Self::UnpublishedLookup { connection, call, lookup, .. } => {
                Some((*connection, *call, lookup))
            }
            Self::Disconnected(_) | Self::Written(_) | Self::Searched(_) | Self::Appended => None,
        }
    }
}
