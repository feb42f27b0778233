//! Bounds the bytes that wait for the disk or for execution.
//!
//! The frontends shed load as they grow, but a replica that admits nothing still follows its peers'
//! chain. So at the limit it is *suspended*: it takes no segment, block or request, and casts no vote,
//! like a paused process. It keeps serving its peers, and catches up once it has stored enough.

use super::committed_chain::CommittedChain;
use super::consensus::Consensus;
use super::environment::Environment;
use super::request_store::RequestStore;

/// The share of the limit below which a suspended replica resumes.
const RESUMPTION_SHARE: f64 = 0.75;

#[derive(Default)]
pub(super) struct MemoryLimit {
    is_suspended: bool,
    /// Of `max_unstored_bytes`, as of the latest `update_state`.
    used_share: f64,
}

impl MemoryLimit {
    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// The used share of this limit or of the pool's, whichever is larger.
    pub fn get_used_share(&self, store: &RequestStore) -> f64 {
        self.used_share.max(store.get_used_share())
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
        self.used_share = byte_count as f64 / env.config.max_unstored_bytes as f64;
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
