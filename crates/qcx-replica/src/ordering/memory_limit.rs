//! Bounds the bytes that wait for the disk or for execution.
//!
//! The frontends shed load as they grow, but a replica that admits nothing still follows its peers'
//! chain. So at the limit it is *suspended*: it takes no segment, block or request, and casts no vote,
//! like a paused process. It keeps serving its peers, and catches up once it has stored enough.

use super::committed_chain::CommittedChain;
use super::consensus::Consensus;
use super::environment::Environment;
use super::request_store::RequestStore;
use qcx_protocol::Timestamp;
use std::time::Duration;

/// The share of the limit below which a suspended replica resumes.
const RESUMPTION_SHARE: f64 = 0.75;
/// A replica whose log has synced nothing for this long casts no vote either, so it gains nothing from
/// holding many blocks. Its limit is then divided by `HUNG_DISK_DIVISOR`.
const HUNG_DISK_TIMEOUT: Duration = Duration::from_secs(1);
const HUNG_DISK_DIVISOR: u64 = 8;

#[derive(Default)]
pub(super) struct MemoryLimit {
    is_suspended: bool,
    /// Of the limit, as of the latest `update_state`.
    used_share: f64,
    /// The oldest record of the log that is not durable, and since when it is the oldest.
    unsynced_record: (Option<u64>, Timestamp),
}

impl MemoryLimit {
    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// The used share of this limit or of the pool's, whichever is larger.
    pub fn get_used_share(&self, store: &RequestStore) -> f64 {
        self.used_share.max(store.get_used_share())
    }

    fn is_disk_hung(&mut self, unsynced_sequence: Option<u64>, now: Timestamp) -> bool {
        if unsynced_sequence.is_none() || unsynced_sequence != self.unsynced_record.0 {
            self.unsynced_record = (unsynced_sequence, now);
        }
        now >= self.unsynced_record.1 + HUNG_DISK_TIMEOUT
    }

    pub fn update_state(
        &mut self,
        env: &Environment,
        chain: &CommittedChain,
        store: &RequestStore,
        consensus: &Consensus,
        has_replayed_history: bool,
    ) {
        // A block that only order votes commit may need this replica's vote before the peers sign it.
        // Until its move, an added group stores nothing, and the move needs its commits.
        let committed_view = consensus.pacemaker().commit_target().view;
        let is_exempt = !has_replayed_history || chain.is_awaiting_final_state(env);
        let unstored_bytes = if is_exempt { 0 } else { chain.count_unstored_bytes(committed_view) };
        let byte_count = unstored_bytes.max(store.count_unsynced_bytes());
        let is_disk_hung = self.is_disk_hung(store.find_unsynced_sequence(), env.now);
        let divisor = if is_disk_hung { HUNG_DISK_DIVISOR } else { 1 };
        self.used_share = (byte_count * divisor) as f64 / env.config.max_unstored_bytes as f64;
        let is_suspended =
            self.used_share >= if self.is_suspended { RESUMPTION_SHARE } else { 1.0 };
        let (group, height) = (env.group, chain.height());
        match (std::mem::replace(&mut self.is_suspended, is_suspended), is_suspended) {
            (false, true) => tracing::warn!(
                %group, height, byte_count,
                "the disk or execution is too far behind; the replica stops following the chain"
            ),
            (true, false) => tracing::info!(%group, height, "the replica follows the chain again"),
            _ => {}
        }
    }
}
