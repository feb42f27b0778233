//! The leader's side of a view.

use super::{Ordering, OrderingMessage, Proposal};
use qcx_consensus::{Block, ProposalStatement};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, QUORUM};
use qcx_sequencer::{Cut, RequestKey, SignedSegment, TipStatement};
use std::sync::Arc;
use std::time::Duration;

/// How long an otherwise idle leader waits for a quorum of logs. Fewer logs release nothing.
const QUORUM_WAIT: Duration = Duration::from_millis(1);
/// With fewer pending events, blocks are cheap and `block_interval_us` shrinks in proportion.
const BUSY_EVENT_COUNT: u32 = 1024;

impl Ordering {
    /// Proposes if this replica leads the view and there is work. Returns whether it did.
    pub(super) fn try_propose(&mut self) -> bool {
        let (view, parent) = (self.pacemaker.view(), self.pacemaker.high_qc().block());
        if self.pacemaker.leader() != self.context.operator || view <= self.last_proposed_view {
            return false;
        }
        let Some(parent_cut) = self.tree.compute_cut(parent) else { return false };
        // After a restart, no known QC may commit the root. Peers that lack it need further views.
        let is_root_proven = self.pacemaker.commit_target().view >= self.tree.root().view;
        if is_root_proven
            && !self.has_uncommitted_segments()
            && !self.is_new_work_ready(&parent_cut)
        {
            return false;
        }
        let event_count = self.pool.event_count().min(BUSY_EVENT_COUNT.into()) as u32;
        let max_interval = Duration::from_micros(self.config.block_interval_us);
        if !self
            .check_deadline(self.last_proposal_at + max_interval * event_count / BUSY_EVENT_COUNT)
        {
            return false;
        }
        if !self.reserve_proposal_view(view) {
            return false;
        }
        self.last_proposed_view = view;
        self.flush_arrival_log();
        let mut block =
            Block { view, author: self.context.operator, parent, extensions: Default::default() };
        let mut tip_signatures = [None; OPERATOR_COUNT];
        for author in OperatorId::ALL {
            let extension = self.select_extension(author, &parent_cut);
            let Some(&last) = extension.last() else { continue };
            let (tip, signature) = (last.compute_tip(), last.signature);
            let segments = extension.iter().map(|signed| signed.segment.clone()).collect();
            let statement = TipStatement { group: self.context.group, tip };
            if author != self.context.operator
                && let Err(error) =
                    self.committees.latest().verify_signature(author, &statement, &signature)
            {
                self.penalize_peer(author, &error.into());
                continue;
            }
            block.extensions[author.index()] = segments;
            tip_signatures[author.index()] = Some(signature);
        }
        let statement = ProposalStatement { group: self.context.group, block: block.compute_id() };
        self.publish_message(OrderingMessage::Proposal(Box::new(Proposal {
            block: Arc::new(block),
            signature: self.context.sign(&statement),
            tip_signatures,
            parent_qc: self.pacemaker.high_qc().clone(),
            tc: self.pacemaker.high_tc().cloned(),
        })));
        true
    }

    fn is_new_work_ready(&mut self, parent_cut: &Cut) -> bool {
        let extended_count = (OperatorId::ALL.into_iter())
            .filter(|&author| !self.select_extension(author, parent_cut).is_empty())
            .count();
        if extended_count == 0 && !self.is_view_requested() {
            return false;
        }
        let deadline = *self.view_state.propose_at.get_or_insert(self.now + QUORUM_WAIT);
        extended_count >= QUORUM || self.check_deadline(deadline)
    }

    /// A leader includes only segments whose requests it can serve to the voters.
    fn select_extension(&mut self, author: OperatorId, parent_cut: &Cut) -> Vec<&SignedSegment> {
        let Self { arrival, chain, pool, context, .. } = self;
        let tip = &parent_cut[author.index()];
        if author == context.operator {
            return arrival.own_log.select_extension(tip);
        }
        let is_available = |key: &RequestKey| chain.is_available(pool, key);
        arrival.peer_logs[author.index()].select_extension(tip, is_available)
    }
}
