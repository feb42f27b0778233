//! The state that all parts of the core share.

use super::certificate::Verifier;
use super::config::ClientConfig;
use super::pipeline::ApprovedEvents;
use super::sealing::Sealing;
use super::sessions::Sessions;
use super::types::*;
use qcx_protocol::event::Authorizer;
use qcx_protocol::{Epoch, GroupId, Height, ShardId, Timestamp};
use std::collections::VecDeque;

pub(super) struct Context {
    pub config: ClientConfig,
    /// Local time of the current call into the core.
    pub now: Timestamp,
    pub sessions: Sessions,
    pub followers: super::followers::Followers,
    pub sealing: Sealing,
    pub verifier: Verifier,
    pub events: VecDeque<ClientEvent>,
    pub statistics: ClientStatistics,
    pub pending_submission_count: usize,
    /// Its parts, indexed by `ShardId`.
    pub shard_submission_counts: Vec<usize>,
    /// Whether each shard is known to have `Capability::Streams`.
    pub has_streams: Vec<bool>,
    /// Chosen at its first use, when shard time can separate it from those of other processes.
    pub stream: std::sync::OnceLock<u64>,
}

impl Context {
    pub fn complete_submission(
        &mut self,
        shard: ShardId,
        id: SubmissionId,
        result: Result<Execution, SubmissionFailure>,
    ) {
        self.pending_submission_count -= 1;
        self.shard_submission_counts[usize::from(shard.0)] -= 1;
        self.events.push_back(ClientEvent::Completed(id, result));
    }

    /// Returns shard time if each of `keys` can sign a request for `space` now.
    pub fn prepare_signing(
        &mut self,
        space: NumberSpace,
        keys: impl IntoIterator<Item = KeyId>,
    ) -> Option<Timestamp> {
        let mut is_ready = true;
        if space.authorizer == Authorizer::Account
            && self.sealing.is_required(&self.sessions, space.shard)
        {
            let mut previous_key = None;
            for key in keys.into_iter().filter(|&key| previous_key.replace(key) != Some(key)) {
                is_ready &= self.sealing.prepare_key(&mut self.sessions, self.now, key, space);
            }
        }
        self.sessions.estimate_signing_time(self.now, space.shard).filter(|_| is_ready)
    }

    /// Whether the group of `shard` has at least `count` pending submissions.
    pub fn has_pending_submissions(&self, shard: ShardId, count: usize) -> bool {
        let group = self.sessions.get_group(shard);
        let counts = self.sessions.iter_shards().zip(&self.shard_submission_counts);
        let group_counts = counts.filter(|&(other, _)| self.sessions.get_group(other) == group);
        self.pending_submission_count >= count
            && group_counts.map(|entry| entry.1).sum::<usize>() >= count
    }

    /// Returns `denial`, unless `approved` can still execute after consensus time `time`.
    pub fn confirm_denial(
        &self,
        denial: SubmissionFailure,
        approved: Option<&ApprovedEvents>,
        space: NumberSpace,
        time: Timestamp,
    ) -> SubmissionFailure {
        let last_expiry = approved
            .and_then(|approved| approved.find_last_expiry(&self.sessions.cluster_id, space));
        match last_expiry.filter(|&expires_at| expires_at >= time) {
            None => denial,
            Some(expires_at) if denial == SubmissionFailure::Unauthorized => {
                SubmissionFailure::InsufficientApprovals { expires_at }
            }
            Some(_) => SubmissionFailure::Unknown { last_refusal: None },
        }
    }

    pub fn report_fault(&mut self, node: NodeIndex, fault: NodeFault) {
        self.statistics.node_fault_count += 1;
        if fault == NodeFault::InvalidProof {
            self.sessions.record_invalid_proof(node);
        }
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
