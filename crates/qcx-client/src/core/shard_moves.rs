//! Follows shards to an added group.
//!
//! The client connects and logs in there as soon as its topology lists the group. It switches when
//! two of those nodes have announced the group's start, because one of them is honest.

use super::{ClientCore, InputError, KeyId, NodeIndex, OperatorSet};
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::message::ClientMessage;
use qcx_protocol::shard_move::{
    GroupDefinition, ReadinessCertificate, ReadinessReport, SourceReport,
};
use qcx_protocol::{GroupId, OperatorId, QUORUM};
use std::collections::BTreeMap;

impl ClientCore {
    /// The group to which the client sends each shard's requests, indexed by `ShardId`.
    pub fn list_shard_groups(&self) -> Vec<GroupId> {
        let sessions = &self.context.sessions;
        sessions.iter_shards().map(|shard| sessions.get_group(shard)).collect()
    }

    pub(super) fn on_group_started(&mut self, node: NodeIndex, group: GroupId) {
        let shards = self.context.sessions.record_group_start(self.context.now, node, group);
        if shards.is_empty() {
            return;
        }
        self.context.sealing.inherit_subkeys(&self.context.sessions, group);
        self.submissions.remove_moved_chain_ends(&self.context);
        // The deduplication state has moved too, so no event executes twice.
        self.submissions.retry_group(&self.context, group);
        for &shard in &shards {
            self.submissions.reset_backoffs(shard);
            self.reads.restart_reads(shard, group);
        }
        self.feeds.on_shards_moved(&mut self.context, &mut self.lookups, &shards, group);
        self.context.sessions.resample_clocks(self.context.now);
        self.next_tick_at = self.context.now;
    }

    /// Makes the nodes of the added group tell their clients to send it a copy of each request for
    /// its shards. `key` is an administrator's. The plan should follow one round trip later.
    pub fn announce_move(&mut self, key: KeyId, group: GroupId) -> Result<(), InputError> {
        let sessions = &mut self.context.sessions;
        if let Some(shard) = sessions.find_first_arriving_shard(group) {
            sessions.log_in(key, shard)?;
            sessions.send_to_group(group, OperatorSet::ALL, &ClientMessage::AnnounceMove(group));
        }
        Ok(())
    }

    /// Asks the connected nodes for the reports that `find_readiness_certificate` uses.
    pub fn request_readiness(&mut self) {
        self.context.sessions.send_to_all_nodes(ClientMessage::RequestReadiness);
    }

    pub(super) fn on_readiness(&mut self, node: NodeIndex, reports: Vec<SourceReport>) {
        if let Some(claims) = self.context.sessions.get_claims_mut(node) {
            claims.readiness_reports = reports;
        }
    }

    /// Returns the certificate if three operators' nodes of every source group have reported the
    /// added group as ready. Otherwise it returns the source groups and operators without a report.
    ///
    /// A node that lacks the latest committee does not count. Its group would reject the certificate
    /// for good, while the plan freezes the shards of the other source groups.
    pub fn find_readiness_certificate(
        &self,
        definition: &GroupDefinition,
    ) -> Result<ReadinessCertificate, Vec<(GroupId, OperatorId)>> {
        let (sessions, committee) = (&self.context.sessions, self.committee());
        let (mut signatures, mut missing) = (BTreeMap::new(), Vec::new());
        for source in definition.list_sources() {
            let mut operators = OperatorId::ALL.to_vec();
            for (node, claims) in sessions.iter_claims().filter(|&(node, _)| {
                sessions.hosts_group(node, source) && self.context.sealing.has_latest_epoch(node)
            }) {
                let operator = sessions.get_operator(node);
                let reports =
                    claims.readiness_reports.iter().filter(|other| other.source == source);
                let mut reports = reports.map(|other| &other.report);
                if let Some(ReadinessReport { signature, .. }) =
                    reports.find(|report| report.definition == *definition)
                    && committee.verify_signature(operator, definition, signature).is_ok()
                {
                    signatures.insert(operator, *signature);
                    operators.retain(|&other| other != operator);
                }
            }
            if OperatorId::ALL.len() - operators.len() < QUORUM {
                missing.extend(operators.into_iter().map(|operator| (source, operator)));
            }
        }
        if !missing.is_empty() {
            return Err(missing);
        }
        let signatures = signatures.into_iter().take(QUORUM);
        Ok(ReadinessCertificate {
            definition: definition.clone(),
            signer_epoch: committee.epoch,
            signatures: (signatures)
                .map(|(operator, signature)| OperatorSignature { operator, signature })
                .collect(),
        })
    }
}
