//! Decides when a started replica has caught up enough to vote, to answer clients and to lead.
//!
//! `SafetyRules` decides when voting is safe. A rejoining replica votes before it has the batches
//! below its checkpoint only if all three peers hold them, so at most one voter lacks history.

use super::chain_sync::ChainSync;
use super::committed_chain::CommittedChain;
use super::consensus::{Consensus, Dependencies};
use super::environment::Environment;
use super::peer_health::PeerHealth;
use super::safety_rules::Resumption;
use crate::ReplicaInput;
use crate::execution::ExecutionInput;
use crate::history::HistoryInput;
use qcx_consensus::View;
use qcx_protocol::{Height, Timestamp};
use std::time::Duration;

/// Under load the commits never stand still, so this lag counts as caught up.
const CAUGHT_UP_VIEW_LAG: View = 16;
const CAUGHT_UP_EVENT_LAG: u64 = 20_000;
/// A rejoined replica lacks the requests in flight, and its execution backlog takes its CPU time.
/// It would be a slow leader until its execution has kept up for this long.
const LEADERSHIP_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Recovery {
    /// Set while the replica votes but does not answer: the highest view that may have committed.
    ready_view: Option<View>,
    /// Set while a rejoined replica votes but asks not to lead.
    leads_at: Option<Timestamp>,
    /// Set while a rejoining replica waits for history to reach this height.
    rejoin_height: Option<Height>,
    /// Of the initial or the highest downloaded checkpoint.
    checkpoint_height: Height,
    /// Of the latest `OrderingInput::Backfilled`, which can precede its `OrderingInput::Install`.
    backfilled_height: Height,
    /// False until history first reports, which can follow the first heartbeat.
    is_history_verified: bool,
}

impl Recovery {
    pub fn is_leadership_delayed(&self) -> bool {
        self.leads_at.is_some()
    }

    pub fn record_checkpoint(&mut self, height: Height) {
        self.checkpoint_height = self.checkpoint_height.max(height);
    }

    pub fn record_backfill(&mut self, height: Height) {
        self.backfilled_height = height;
    }

    pub fn set_history_in_doubt(&mut self, is_in_doubt: bool) {
        self.is_history_verified = !is_in_doubt;
    }

    /// Whether history has every batch below the checkpoint that a peer has.
    fn has_ended_backfill(&self) -> bool {
        self.backfilled_height >= self.checkpoint_height
    }

    /// Whether the peers may count on this replica's copy of every batch.
    pub fn has_complete_history(&self) -> bool {
        self.has_ended_backfill() && self.is_history_verified
    }

    /// Returns whether history holds the chain up to the height at which the rejoining replica
    /// could first have voted. Blocks that only ordering holds are lost in a restart or a download.
    fn poll_history(
        &mut self,
        env: &mut Environment,
        chain: &CommittedChain,
        consensus: &mut Consensus,
        is_downloading: bool,
    ) -> bool {
        // Until its shards move, an added group executes none of its empty blocks.
        if chain.is_awaiting_final_state(env) && chain.count_unexecuted_events() == 0 {
            return self.has_ended_backfill() && !is_downloading;
        }
        if self.rejoin_height.is_none() && consensus.poll_resumption_safety(env) {
            // Order votes may have committed a later block only here. The peers sign its header only
            // after a QC commits it, and that QC may need this replica's vote.
            let height = chain.find_height_at_view(consensus.pacemaker().commit_target().view);
            let lost_peer = env.config.lost_peer;
            self.rejoin_height = Some(height);
            let input = HistoryInput::AwaitBackfill { height, lost_peer };
            env.deliver_input(ReplicaInput::History(input));
        }
        let mut peers = env.operator.peers().into_iter();
        let may_lack_history = peers.all(|peer| consensus.safety().has_complete_history(peer));
        // The stored height covers only the batches above the checkpoint.
        let stored_height = if may_lack_history { chain.stored_height() } else { 0 };
        let durable_height = stored_height.max(self.backfilled_height);
        let is_durable = |height: Height| height.max(self.checkpoint_height) <= durable_height;
        !is_downloading && self.rejoin_height.is_some_and(is_durable)
    }

    /// Returns whether the replica has begun to vote.
    pub fn try_resume_voting(
        &mut self,
        dependencies: &mut Dependencies,
        consensus: &mut Consensus,
        chain: &CommittedChain,
        sync: &ChainSync,
    ) -> bool {
        let high_block = consensus.pacemaker().high_qc().block();
        // Once the anchor commits, no replica accepts the former committee's blocks from one peer. So
        // a voter must not need them again after a crash. Before its move, an added group logs them.
        let may_lose_former_blocks = || {
            chain.has_unstored_block()
                && !chain.is_awaiting_final_state(dependencies.env)
                && consensus.has_uncommitted_anchor()
        };
        let is_caught_up = sync.has_replayed_history()
            && dependencies.logs.clock().is_synchronized()
            && !may_lose_former_blocks()
            && consensus.get_view_lag() <= CAUGHT_UP_VIEW_LAG
            && consensus.tree().find_path(high_block).is_some()
            && (!consensus.safety().is_rejoining()
                || self.poll_history(
                    dependencies.env,
                    chain,
                    consensus,
                    sync.is_downloading_checkpoint(),
                ));
        let Some(resumption) = consensus.try_resume_voting(dependencies, is_caught_up) else {
            return false;
        };
        if resumption == Resumption::Rejoined {
            self.leads_at = Some(dependencies.env.now + LEADERSHIP_DELAY);
        }
        self.rejoin_height = None;
        self.ready_view = Some(high_block.view);
        true
    }

    /// Returns whether the delay has just ended. Only one operator can be out of the rotation, so
    /// another one's fault ends it early.
    pub fn poll_leadership_delay(
        &mut self,
        env: &mut Environment,
        health: &PeerHealth,
        chain: &CommittedChain,
    ) -> bool {
        let Some(leads_at) = self.leads_at else { return false };
        if health.select_complaint(env).is_some() || env.poll_deadline(leads_at) {
            self.leads_at = None;
        } else if chain.count_unexecuted_events() > CAUGHT_UP_EVENT_LAG {
            self.leads_at = Some(env.now + LEADERSHIP_DELAY);
        }
        self.leads_at.is_none()
    }

    /// The QC that commits a block is not durable until the next vote, so after a restart a block
    /// with receipts can look merely certified. Clients are answered once it has committed again.
    pub fn update_readiness(
        &mut self,
        env: &mut Environment,
        chain: &CommittedChain,
        consensus: &Consensus,
    ) {
        let Some(ready_view) = self.ready_view else { return };
        let is_delivered =
            consensus.tree().root().view >= ready_view && !chain.has_incomplete_block();
        if is_delivered
            || !(consensus.has_gap(chain) || consensus.has_uncommitted_segments(chain.sequencer()))
        {
            self.set_readiness(env, true);
        }
    }

    /// Stops answering clients until the replica has rejoined.
    pub fn revoke_readiness(&mut self, env: &mut Environment) {
        self.set_readiness(env, false);
    }

    fn set_readiness(&mut self, env: &mut Environment, is_ready: bool) {
        self.ready_view = None;
        env.deliver_input(ReplicaInput::Execution(ExecutionInput::SetReady(is_ready)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_without_a_checkpoint_claims_no_history_before_the_first_report() {
        let mut recovery = Recovery::default();
        assert!(!recovery.has_complete_history());
        recovery.set_history_in_doubt(false);
        assert!(recovery.has_complete_history());
    }
}
