//! The file that the operators pass to each other during a disaster recovery.

use super::RecoveryError;
use super::debit_report::DebitReport;
use super::merged_logs::MergedLogs;
use super::{AnchorProposal, may_vote_for_anchor, propose_anchor, summarize_disk};
use crate::signing_record::SigningRound;
use qcx_consensus::{QuorumCertificate, TimeoutCertificate, VoteStatement};
use qcx_protocol::committee::{
    CertifiedCommitteeChange, CommitteeChange, Operator, OperatorSignature,
};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::topology::Topology;
use qcx_protocol::{
    CommitteeChain, Digest, Epoch, Genesis, GroupId, OperatorId, QUORUM, Signature,
};
use qcx_replica::disaster_recovery::{ChainTip, create_anchor_tc};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

pub(super) const FORMAT_VERSION: u32 = 4;

/// A plan from a file is untrusted until `Recovery::new` has verified it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub(super) format_version: u32,
    pub cluster_id: Digest,
    /// Distinguishes the local files of this plan from those of another one.
    pub id: u64,
    /// The epoch before the participants' key rotations.
    pub previous_epoch: Epoch,
    /// The groups that continue from a proven block, and so may lose receipts.
    pub lost_groups: BTreeSet<GroupId>,
    /// The headers of clients' receipts. Each proves that its block has committed.
    pub receipt_headers: Vec<SignedHeader>,
    pub participants: BTreeMap<OperatorId, Participant>,
    /// One for each of `list_changes`. A signer need not be a participant.
    pub change_signatures: BTreeMap<OperatorId, Vec<Signature>>,
    pub round: SigningRound,
    /// The newest surviving blocks, for the approvers that lack them.
    pub(super) blocks: BTreeMap<GroupId, EncodedBlocks>,
    /// Of each group for which `needs_merged_logs` has held.
    pub merged_logs: BTreeMap<GroupId, MergedLogs>,
}

/// An encoded `Vec<CertifiedBlock>` or `LogTail`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct EncodedBlocks(#[serde(with = "hex")] pub Vec<u8>);

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Participant {
    /// The operator with its new keys.
    pub operator: Operator,
    /// The former key's signature of `create_key_claim`, so that nobody else can choose the keys.
    pub(super) key_signature: Signature,
    pub tips: BTreeMap<GroupId, ChainTip>,
    pub(super) debits: BTreeMap<GroupId, DebitReport>,
    /// The former key's signatures of `Plan::create_tip_claim`.
    pub tip_signatures: BTreeMap<GroupId, Signature>,
    pub(super) anchor_votes: BTreeMap<GroupId, AnchorSignatures>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AnchorSignatures {
    pub vote: Signature,
    pub timeout: Signature,
    /// Signs `Plan::create_loss_claim`. A vote for a lost group shows nothing about an intact one.
    pub loss: Signature,
}

/// No committee change has epoch 0, so a signature of this one never counts toward a rotation.
pub(super) fn create_key_claim(seat: OperatorId, operator: &Operator) -> CommitteeChange {
    CommitteeChange { epoch: 0, seat, operator: operator.clone() }
}

/// Returns the headers of `group` among `signed_headers`.
pub(super) fn list_group_headers(signed_headers: &[SignedHeader], group: GroupId) -> Vec<Header> {
    let headers = signed_headers.iter().map(|signed| signed.header);
    headers.filter(|header| header.group == group).collect()
}

impl Plan {
    /// `id` must differ from that of every earlier plan of the venue.
    pub fn new(chain: &CommitteeChain, id: u64) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            cluster_id: chain.latest().cluster_id,
            id,
            previous_epoch: chain.epoch(),
            lost_groups: BTreeSet::new(),
            receipt_headers: Vec::new(),
            participants: BTreeMap::new(),
            change_signatures: BTreeMap::new(),
            round: SigningRound::default(),
            blocks: BTreeMap::new(),
            merged_logs: BTreeMap::new(),
        }
    }

    /// Covers all that the participant `seat` reports about `group`. Its name makes it invalid as a key claim.
    pub fn create_tip_claim(&self, seat: OperatorId, group: GroupId) -> CommitteeChange {
        let Participant { operator, tips, debits, .. } = &self.participants[&seat];
        let report = (self.id, self.previous_epoch, group, tips.get(&group), debits.get(&group));
        let report =
            serde_json::to_string(&report).expect("a report has no map with structured keys");
        create_key_claim(seat, &Operator { name: format!("tip {report}"), ..*operator })
    }

    /// States by which rule the participant `seat` has voted for `anchor`.
    pub(super) fn create_loss_claim(
        &self,
        seat: OperatorId,
        anchor: &VoteStatement,
    ) -> CommitteeChange {
        let VoteStatement { epoch, group, block, .. } = anchor;
        let kind = if self.lost_groups.contains(group) { "lost" } else { "intact" };
        let name = format!("anchor {} of the {kind} group {group} in epoch {epoch}", block.digest);
        create_key_claim(seat, &Operator { name, ..self.participants[&seat].operator })
    }

    pub fn get_new_epoch(&self) -> Epoch {
        self.previous_epoch + self.participants.len() as Epoch
    }

    /// Returns the key rotations, in seat order.
    pub fn list_changes(&self) -> Vec<CommitteeChange> {
        let changes = self.participants.iter().zip(self.previous_epoch + 1..);
        let create_change = |((&seat, participant), epoch): ((_, &Participant), _)| {
            CommitteeChange { epoch, seat, operator: participant.operator.clone() }
        };
        changes.map(create_change).collect()
    }

    pub fn list_tips(&self, group: GroupId) -> impl Iterator<Item = &ChainTip> {
        self.participants.values().filter_map(move |participant| participant.tips.get(&group))
    }

    /// Returns `None` until a node of `group` has joined.
    pub fn propose_anchor(&self, group: GroupId) -> Option<AnchorProposal> {
        let merged_tip = self.merged_logs.get(&group).and_then(|logs| logs.tip.as_ref());
        self.propose_anchor_with(group, merged_tip.filter(|_| self.needs_merged_logs(group)))
    }

    /// Whether the intact `group` has enough live logs, but they would not vote for any participant's tip.
    pub(super) fn needs_merged_logs(&self, group: GroupId) -> bool {
        !self.lost_groups.contains(&group)
            && self.count_live_logs(group) >= QUORUM
            && (self.propose_anchor_with(group, None))
                .is_some_and(|proposal| self.count_expected_votes(group, &proposal) < QUORUM)
    }

    fn propose_anchor_with(
        &self,
        group: GroupId,
        merged_tip: Option<&ChainTip>,
    ) -> Option<AnchorProposal> {
        propose_anchor(
            self.lost_groups.contains(&group),
            &Vec::from_iter(merged_tip.into_iter().chain(self.list_tips(group))),
            &list_group_headers(&self.receipt_headers, group),
            self.previous_epoch,
        )
    }

    /// Returns the participants whose tip of `group` satisfies `predicate`.
    pub(super) fn list_seats(
        &self,
        group: GroupId,
        predicate: impl Fn(&ChainTip) -> bool,
    ) -> Vec<OperatorId> {
        let participants = self.participants.iter();
        let matches =
            participants.filter(|(_, other)| other.tips.get(&group).is_some_and(&predicate));
        matches.map(|(&seat, _)| seat).collect()
    }

    /// Returns the participants that can execute `parent`.
    pub fn list_holders(&self, parent: &ChainTip) -> Vec<OperatorId> {
        self.list_seats(parent.certificate.statement.group, |tip| tip.includes_tip(parent))
    }

    pub fn count_live_logs(&self, group: GroupId) -> usize {
        self.list_tips(group).filter(|tip| tip.live_log_rank.is_some()).count()
    }

    /// Returns the tips of the participants that will vote for `proposal` if their reports are true.
    pub(super) fn list_expected_voters(
        &self,
        group: GroupId,
        proposal: &AnchorProposal,
    ) -> impl Iterator<Item = &ChainTip> {
        self.list_tips(group).filter(move |tip| {
            let (summary, _) = summarize_disk(tip, &[], self.previous_epoch);
            may_vote_for_anchor(self.lost_groups.contains(&group), &summary, &proposal.candidate)
        })
    }

    pub fn count_expected_votes(&self, group: GroupId, proposal: &AnchorProposal) -> usize {
        self.list_expected_voters(group, proposal).count()
    }

    pub fn count_votes(&self, group: GroupId) -> usize {
        self.participants.values().filter(|other| other.anchor_votes.contains_key(&group)).count()
    }

    pub fn has_approval(&self) -> bool {
        !self.change_signatures.is_empty()
            || self.participants.values().any(|participant| !participant.anchor_votes.is_empty())
    }

    /// Returns every group that exists or may exist. One that the plan omitted could keep a shard that
    /// its source group hosts again, or repeat a debit.
    pub(super) fn list_groups(&self, genesis: &Genesis, topology: &Topology) -> Vec<GroupId> {
        let mut groups = BTreeSet::from_iter(genesis.list_groups());
        groups.extend(topology.nodes.iter().flat_map(|node| &node.groups));
        for (&group, tip) in self.participants.values().flat_map(|participant| &participant.tips) {
            groups.insert(group);
            groups.extend(tip.moved_shards.values());
        }
        genesis.list_possible_groups().into_iter().filter(|group| groups.contains(group)).collect()
    }

    /// Returns the definition of each added group of the plan that has its shards.
    pub(super) fn define_started_groups(
        &self,
        genesis: &Genesis,
        topology: &Topology,
    ) -> Result<Vec<GroupDefinition>, RecoveryError> {
        let (definitions, groups) =
            (topology.define_groups(genesis)?, self.list_groups(genesis, topology));
        let started =
            groups.into_iter().filter(|&group| group.is_added() && self.has_shard_state(group));
        let define_group = |group| {
            let definition = definitions.iter().find(|definition| definition.group == group);
            (definition.cloned().or_else(|| genesis.define_dedicated_group(group)))
                .ok_or(RecoveryError::UnknownGroup(group))
        };
        started.map(define_group).collect()
    }

    /// Whether a disk of the added `group` holds its shards.
    pub(super) fn has_shard_state(&self, group: GroupId) -> bool {
        self.list_tips(group).any(|tip| !tip.source_heights.is_empty() || tip.last_header.is_some())
    }

    /// An added group's blocks can precede its shards' moves, but their batches depend on it.
    pub(super) fn keeps_batches(&self, group: GroupId) -> bool {
        !group.is_added() || self.has_shard_state(group)
    }

    /// The signatures are not verified.
    pub(super) fn list_signed_changes(&self) -> Vec<CertifiedCommitteeChange> {
        let changes = self.list_changes().into_iter().enumerate().map(|(index, change)| {
            let shares = self.change_signatures.iter().filter_map(|(&operator, signatures)| {
                Some(OperatorSignature { operator, signature: *signatures.get(index)? })
            });
            CertifiedCommitteeChange { change, signatures: shares.collect() }
        });
        changes.collect()
    }

    /// Returns what each voter signs in order to continue from `parent`.
    pub(super) fn create_anchor_statement(&self, parent: &ChainTip) -> VoteStatement {
        let lost_moves = self.list_lost_moves(parent.certificate.statement.group);
        parent.create_anchor_statement(self.get_new_epoch(), &lost_moves)
    }

    /// The signatures are not verified.
    pub(super) fn create_anchor_certificates(
        &self,
        parent: &ChainTip,
    ) -> (QuorumCertificate, TimeoutCertificate) {
        let statement = self.create_anchor_statement(parent);
        let shares = self.participants.iter().filter_map(|(&operator, participant)| {
            let AnchorSignatures { vote, timeout, .. } =
                *participant.anchor_votes.get(&statement.group)?;
            let create_share = |signature| OperatorSignature { operator, signature };
            Some((create_share(vote), create_share(timeout)))
        });
        let (signatures, timeouts): (_, Vec<_>) = shares.unzip();
        (QuorumCertificate { statement, signatures }, create_anchor_tc(&statement, &timeouts))
    }
}
