//! The state that all parts of the core share.

use super::certificate::Verifier;
use super::config::ClientConfig;
use super::pipeline::ApprovedEvents;
use super::sessions::Sessions;
use super::types::*;
use qcx_protocol::{Epoch, GroupId, Height, Timestamp};
use std::collections::VecDeque;

pub(super) struct Context {
    pub config: ClientConfig,
    /// Local time of the current call into the core.
    pub now: Timestamp,
    pub sessions: Sessions,
    pub verifier: Verifier,
    pub events: VecDeque<ClientEvent>,
    pub statistics: ClientStatistics,
    pub pending_submission_count: usize,
}

impl Context {
    pub fn complete_submission(
        &mut self,
        id: SubmissionId,
        result: Result<Execution, SubmissionFailure>,
    ) {
        self.pending_submission_count -= 1;
        self.events.push_back(ClientEvent::Completed(id, result));
    }

    /// Returns `denial`, or `Unknown` if `approved` can still execute after consensus time `time`.
    pub fn confirm_denial(
        &self,
        denial: SubmissionFailure,
        approved: Option<&ApprovedEvents>,
        space: NumberSpace,
        time: Timestamp,
    ) -> SubmissionFailure {
        let cluster_id = &self.sessions.cluster_id;
        let can_execute = approved.is_some_and(|approved| {
            approved.iter_valid_expiries(cluster_id, space).any(|expires_at| expires_at >= time)
                && (denial != SubmissionFailure::Unauthorized
                    || approved.may_have_sufficient_subset(cluster_id, space))
        });
        if can_execute { SubmissionFailure::Unknown { last_refusal: None } } else { denial }
    }

    pub fn report_fault(&mut self, node: NodeIndex, fault: NodeFault) {
        self.statistics.node_fault_count += 1;
        if self.sessions.mark_faulty(node) {
            self.events.push_back(ClientEvent::NodeFault(node, fault));
        }
    }

    /// Returns whether `epoch` is known. Otherwise it reconnects, to get the node's `Welcome`.
    pub fn check_epoch(&mut self, node: NodeIndex, epoch: Epoch) -> bool {
        let is_known = epoch <= self.verifier.committees.epoch();
        if !is_known {
            self.sessions.reconnect_node(node);
        }
        is_known
    }

    pub fn observe_height(&mut self, group: GroupId, height: Height) {
        self.sessions.observe_height(group, height);
    }
}
