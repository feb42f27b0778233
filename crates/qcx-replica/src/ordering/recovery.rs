//! Decides when a started replica has caught up enough to vote, to answer clients and to lead.
//!
//! `SafetyRules` decides when voting is safe.

use super::committed_chain::CommittedChain;
use super::consensus::{Consensus, Dependencies};
use super::environment::Environment;
use super::peer_health::PeerHealth;
use super::safety_rules::Resumption;
use crate::ReplicaInput;
use crate::execution::ExecutionInput;
use qcx_consensus::View;
use qcx_protocol::{Timestamp, WEAK_QUORUM};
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
}

impl Recovery {
    pub fn is_leadership_delayed(&self) -> bool {
        self.leads_at.is_some()
    }

    /// Returns whether the peers have no quorum after `qcx recover`. Only then does the replica vote
    /// before the end of its backfill: both survivors have audited their history.
    pub fn poll_quorum_loss(
        &self,
        env: &Environment,
        health: &PeerHealth,
        consensus: &Consensus,
    ) -> bool {
        let is_stalled = consensus.pacemaker().list_timed_out().count() >= WEAK_QUORUM
            || env.operator.peers().into_iter().any(|peer| !health[peer].is_responsive(env.now));
        env.config.lost_peer.is_some() && is_stalled
    }

    /// Returns whether the replica has begun to vote.
    pub fn try_resume_voting(
        &mut self,
        dependencies: &mut Dependencies,
        consensus: &mut Consensus,
        has_replayed_history: bool,
    ) -> bool {
        let high_block = consensus.pacemaker().high_qc().block();
        let is_caught_up = has_replayed_history
            && consensus.get_view_lag() <= CAUGHT_UP_VIEW_LAG
            && consensus.tree().find_path(high_block).is_some();
        let Some(resumption) = consensus.try_resume_voting(dependencies, is_caught_up) else {
            return false;
        };
        if resumption == Resumption::Rejoined {
            self.leads_at = Some(dependencies.env.now + LEADERSHIP_DELAY);
        }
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
