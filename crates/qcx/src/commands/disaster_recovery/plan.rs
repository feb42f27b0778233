//! The file that the operators pass to each other during a disaster recovery.

use super::debit_report::DebitReport;
use crate::describe::format_time;
use crate::json_file::read_json;
use crate::report::{Report, join_values};
use crate::signing_record::SigningRound;
use anyhow::{Context as _, Result, bail, ensure};
use qcx_consensus::{QuorumCertificate, TimeoutCertificate};
use qcx_protocol::committee::{
    CertificateError, CertifiedCommitteeChange, CommitteeChange, Operator, OperatorSignature,
};
use qcx_protocol::topology::Topology;
use qcx_protocol::{
    CommitteeChain, Digest, Epoch, Genesis, GroupId, Height, OperatorId, QUORUM, ShardId,
    Signature, WEAK_QUORUM,
};
use qcx_replica::disaster_recovery::{
    ChainTip, count_stopped_disks, create_anchor_tc, create_anchor_timeout,
};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::UNIX_EPOCH;

const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    format_version: u32,
    pub cluster_id: Digest,
    /// Distinguishes the local files of this plan from those of another one.
    pub id: u64,
    /// The epoch before the participants' key rotations.
    pub previous_epoch: Epoch,
    pub participants: BTreeMap<OperatorId, Participant>,
    /// One for each of `list_changes`. A signer need not be a participant.
    pub change_signatures: BTreeMap<OperatorId, Vec<Signature>>,
    pub round: SigningRound,
    /// The newest surviving blocks, for the approvers that lack them.
    pub blocks: BTreeMap<GroupId, EncodedBlocks>,
}

/// An encoded `Vec<CertifiedBlock>`.
#[derive(Serialize, Deserialize)]
pub struct EncodedBlocks(#[serde(with = "hex")] pub Vec<u8>);

pub type SurvivingTips<'a> = BTreeMap<GroupId, &'a ChainTip>;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Participant {
    /// The operator with its new keys.
    pub operator: Operator,
    /// The former key's signature of `create_key_claim`, so that nobody else can choose the keys.
    pub key_signature: Signature,
    pub tips: BTreeMap<GroupId, ChainTip>,
    #[serde(default)]
    pub debits: BTreeMap<GroupId, DebitReport>,
    /// The former key's signatures of `Plan::create_tip_claim`. A plan of 0.3.0 lacks them.
    #[serde(default)]
    pub tip_signatures: BTreeMap<GroupId, Signature>,
    pub anchor_votes: BTreeMap<GroupId, AnchorSignatures>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnchorSignatures {
    pub vote: Signature,
    pub timeout: Signature,
}

/// No committee change has epoch 0, so a signature of this one never counts toward a rotation.
pub fn create_key_claim(seat: OperatorId, operator: &Operator) -> CommitteeChange {
    CommitteeChange { epoch: 0, seat, operator: operator.clone() }
}

pub fn describe_lost_move(source: GroupId, shard: ShardId) -> String {
    let group = shard.to_dedicated_group();
    format!(
        "group {source} may have lost the move of shard {shard} to group {group}. Restore a newer \
         backup of group {source} on the nodes of two operators, or empty the directories of group \
         {group} on all nodes, and start a new plan"
    )
}

impl Plan {
    pub fn new(chain: &CommitteeChain) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            cluster_id: chain.latest().cluster_id,
            id: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            previous_epoch: chain.epoch(),
            participants: BTreeMap::new(),
            change_signatures: BTreeMap::new(),
            round: SigningRound::default(),
            blocks: BTreeMap::new(),
        }
    }

    pub fn load(path: &Path, chain: &CommitteeChain) -> Result<Self> {
        let describe_error = || format!("{} is not a valid recovery plan", path.display());
        let mut plan: Self = read_json(path)?.with_context(describe_error)?;
        plan.validate(chain).with_context(describe_error)?;
        plan.check_rotation(chain).with_context(describe_error)?;
        plan.remove_invalid_anchor_votes();
        Ok(plan)
    }

    /// Refuses new keys that no signatures could certify, and removes each signer with an invalid
    /// signature, which would invalidate the certificate of the others.
    fn check_rotation(&mut self, chain: &CommitteeChain) -> Result<()> {
        let mut committee = chain.get_committee(self.previous_epoch)?.clone();
        for (index, change) in self.list_changes().into_iter().enumerate() {
            let unsigned =
                CertifiedCommitteeChange { change: change.clone(), signatures: Vec::new() };
            if let Err(error @ (CertificateError::ReusedKey | CertificateError::SmallOrderKey(_))) =
                committee.apply_change(&unsigned)
            {
                bail!(
                    "the new keys of operator {} are invalid: {error}; start a new plan",
                    change.seat
                );
            }
            self.change_signatures.retain(|&signer, signatures| {
                signatures.get(index).is_some_and(|signature| {
                    committee.verify_signature(signer, &change, signature).is_ok()
                })
            });
            committee.epoch = change.epoch;
            committee.operators[change.seat.index()] = change.operator;
        }
        Ok(())
    }

    fn remove_invalid_anchor_votes(&mut self) {
        let groups =
            self.participants.values().flat_map(|participant| participant.anchor_votes.keys());
        let anchors = BTreeMap::from_iter(groups.filter_map(|&group| {
            Some((
                group,
                self.find_anchor_parent(group)?.create_anchor_statement(self.get_new_epoch()),
            ))
        }));
        for Participant { operator, anchor_votes, .. } in self.participants.values_mut() {
            let (key, cluster_id) = (operator.signing_key, &self.cluster_id);
            anchor_votes.retain(|group, AnchorSignatures { vote, timeout }| {
                anchors.get(group).is_some_and(|anchor| {
                    key.verify(cluster_id, anchor, vote)
                        && key.verify(cluster_id, &create_anchor_timeout(anchor), timeout)
                })
            });
        }
    }

    fn validate(&self, chain: &CommitteeChain) -> Result<()> {
        let (version, expected_id) = (self.format_version, chain.latest().cluster_id);
        ensure!(
            version == FORMAT_VERSION,
            "format_version is {version}; expected {FORMAT_VERSION}"
        );
        let cluster_id = self.cluster_id;
        ensure!(cluster_id == expected_id, "cluster_id is {cluster_id}; expected {expected_id}");
        let committee = chain.get_committee(self.previous_epoch)?;
        for (&seat, Participant { operator, key_signature, .. }) in &self.participants {
            committee.verify_signature(seat, &create_key_claim(seat, operator), key_signature)?;
            let expected_name = &committee.operators[seat.index()].name;
            ensure!(
                operator.name == *expected_name,
                "operator {seat} is not named {expected_name:?}"
            );
        }
        let mut later = chain.changes()[self.previous_epoch as usize..].iter();
        let mut changes = self.list_changes().into_iter();
        ensure!(
            later.all(|known| changes.next().as_ref() == Some(&known.change)),
            "committee.toml has other changes after epoch {}",
            self.previous_epoch
        );
        for (&group, tip) in self.participants.values().flat_map(|participant| &participant.tips) {
            for certificate in
                tip.log_blocks.iter().chain([&tip.certificate]).chain(&tip.stored_certificate)
            {
                certificate.verify(chain, group)?;
            }
            ensure!(
                tip.is_height_proven(),
                "the plan continues from height {} of group {group}, but its certificates do not \
                 prove that height",
                tip.height
            );
            if let Some(signed) = &tip.last_header {
                chain.find_signers(signed.header.epoch, |signers| signed.verify_quorum(signers))?;
            }
        }
        Ok(())
    }

    /// Covers all that the participant `seat` reports about `group`. Its name makes it invalid as a key claim.
    pub fn create_tip_claim(&self, seat: OperatorId, group: GroupId) -> Result<CommitteeChange> {
        let Participant { operator, tips, debits, .. } = &self.participants[&seat];
        let (tip, debits) = (tips.get(&group), debits.get(&group));
        let report = serde_json::to_string(&(self.id, self.previous_epoch, group, tip, debits))?;
        Ok(create_key_claim(seat, &Operator { name: format!("tip {report}"), ..*operator }))
    }

    /// The anchor and the reported loss depend on each tip, and tolerate only one operator's false ones.
    pub fn verify_tips(&self, chain: &CommitteeChain) -> Result<()> {
        let committee = chain.get_committee(self.previous_epoch)?;
        for (&seat, Participant { tips, tip_signatures, .. }) in &self.participants {
            for (&group, tip) in tips {
                let claim = self.create_tip_claim(seat, group)?;
                let is_signed = tip_signatures.get(&group).is_some_and(|signature| {
                    committee.verify_signature(seat, &claim, signature).is_ok()
                });
                ensure!(
                    is_signed && tip.stored_certificate.is_some(),
                    "the entry of operator {seat} for group {group} is incomplete or lacks that operator's \
                     signature, so the plan was altered or is from an earlier build. Use an unaltered copy, \
                     or start a new plan. If this one has an approval, abandon it first"
                );
            }
        }
        Ok(())
    }

    pub fn get_new_epoch(&self) -> Epoch {
        self.previous_epoch + self.participants.len() as Epoch
    }

    /// The key rotations, in seat order.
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

    pub fn find_surviving_tip(&self, group: GroupId) -> Option<&ChainTip> {
        self.list_tips(group).max_by_key(|tip| (tip.get_rank(), tip.get_stored_height()))
    }

    /// Returns the block from which the group continues.
    pub fn find_anchor_parent(&self, group: GroupId) -> Option<ChainTip> {
        let tips = Vec::from_iter(self.list_tips(group));
        Some(self.find_surviving_tip(group)?.select_anchor_parent(&tips))
    }

    /// Returns `find_anchor_parent` for each group of `tips`.
    pub fn list_anchor_parents(&self, tips: &SurvivingTips) -> BTreeMap<GroupId, ChainTip> {
        tips.keys().filter_map(|&group| Some((group, self.find_anchor_parent(group)?))).collect()
    }

    /// Every batch of the lost chain up to this height is also one of the new chain, because the
    /// anchor's parent extends every committed block.
    pub fn get_surviving_height(&self, group: GroupId) -> Height {
        let committed_height = self.list_tips(group).map(ChainTip::get_committed_height).max();
        committed_height.min(self.find_anchor_parent(group).map(|tip| tip.height)).unwrap_or(0)
    }

    pub fn has_approval(&self) -> bool {
        !self.change_signatures.is_empty()
            || self.participants.values().any(|participant| !participant.anchor_votes.is_empty())
    }

    /// Every group that exists or may exist. One that the plan omitted could keep a shard that its
    /// source group hosts again, or repeat a debit.
    pub fn list_groups(&self, genesis: &Genesis, topology: &Topology) -> Vec<GroupId> {
        let mut groups = BTreeSet::from_iter(genesis.list_groups());
        groups.extend(topology.nodes.iter().flat_map(|node| &node.groups));
        for (&group, tip) in self.participants.values().flat_map(|participant| &participant.tips) {
            groups.insert(group);
            groups.extend(tip.moved_shards.iter().map(|shard| shard.to_dedicated_group()));
        }
        genesis.list_possible_groups().into_iter().filter(|group| groups.contains(group)).collect()
    }

    /// Makes the checks that need no disk.
    pub fn select_surviving_tips(
        &self,
        genesis: &Genesis,
        topology: &Topology,
        chain: &CommitteeChain,
    ) -> Result<SurvivingTips<'_>> {
        let select_tip = |group| {
            let count = self.list_tips(group).count();
            let tip = self.find_surviving_tip(group).filter(|_| count >= QUORUM);
            tip.map(|tip| (group, tip)).with_context(|| {
                format!(
                    "{count} operators have joined for group {group}; {QUORUM} are required. A node \
                     without a backup joins with an empty data directory"
                )
            })
        };
        let groups = self.list_groups(genesis, topology);
        let tips: SurvivingTips = groups.into_iter().map(select_tip).collect::<Result<_>>()?;
        tips.iter().try_for_each(|(&group, tip)| self.check_forks(group, tip))?;
        tips.iter().try_for_each(|(&group, tip)| self.check_catch_up(chain, group, tip))?;
        tips.iter().try_for_each(|(&group, tip)| self.check_gaps(group, tip))?;
        self.check_moves(genesis, &tips).map(|()| tips)
    }

    /// The anchor of a plan that only some operators applied outranks the chain that the others kept.
    fn check_forks(&self, group: GroupId, tip: &ChainTip) -> Result<()> {
        let (epoch, view) = tip.get_rank();
        for (seat, participant) in &self.participants {
            let Some(other) = participant.tips.get(&group) else { continue };
            let (other_epoch, other_view) = other.get_rank();
            ensure!(
                other_epoch == epoch
                    || (other_view < view && other.get_stored_height() < tip.height),
                "operator {seat} holds height {} of group {group}, which an earlier plan abandoned. Keep \
                 that disk. To continue from it, start a new plan without {}, which applied that plan. \
                 Otherwise, move it away and join again",
                other.height,
                self.describe_holders(group, tip)
            );
        }
        Ok(())
    }

    /// A replica refuses the blocks of a committee that is two seats old. It passes them only with
    /// a checkpoint that two peers hold.
    fn check_catch_up(&self, chain: &CommitteeChain, group: GroupId, tip: &ChainTip) -> Result<()> {
        let min_epoch = chain.find_oldest_trusted_epoch(tip.get_rank().0);
        let current =
            Vec::from_iter(self.list_tips(group).filter(|tip| tip.get_rank().0 >= min_epoch));
        let mut checkpoints = current.iter().flat_map(|tip| &tip.checkpoints);
        let has_common_checkpoint = checkpoints.any(|checkpoint @ &(_, epoch)| {
            let holders = current.iter().filter(|tip| tip.checkpoints.contains(checkpoint));
            epoch >= min_epoch && holders.count() >= WEAK_QUORUM
        });
        ensure!(
            current.len() >= QUORUM || has_common_checkpoint,
            "only {} of the operators can catch up to height {} of group {group}, because the other \
             disks end before epoch {min_epoch}. On those nodes, {}",
            current.len(),
            tip.height,
            self.describe_copy_procedure(group, tip)
        );
        Ok(())
    }

    /// Returns, in descending order, the height from which each participant needs its peers' blocks:
    /// that of its own history, or of a checkpoint that two participants hold.
    pub fn list_catch_up_heights(&self, group: GroupId) -> Vec<Height> {
        let is_common = |checkpoint: &&(Height, Epoch)| {
            let holders = self.list_tips(group).filter(|tip| tip.checkpoints.contains(checkpoint));
            holders.count() >= WEAK_QUORUM
        };
        let checkpoints = self.list_tips(group).flat_map(|tip| &tip.checkpoints);
        let common_height = checkpoints.filter(is_common).max().map_or(0, |&(height, _)| height);
        let heights = self.list_tips(group).map(|tip| tip.get_stored_height().max(common_height));
        let mut heights = Vec::from_iter(heights);
        heights.sort_by(|left, right| right.cmp(left));
        heights
    }

    fn check_gaps(&self, group: GroupId, tip: &ChainTip) -> Result<()> {
        let mut sources = Vec::from_iter(self.list_tips(group));
        sources.sort_by_key(|source| source.last_missing_height);
        let can_catch_up = |&(mut height): &Height| {
            for source in &sources {
                if source.last_missing_height <= height {
                    height = height.max(source.get_stored_height());
                }
            }
            height >= tip.get_stored_height()
        };
        let count = self.list_catch_up_heights(group).into_iter().filter(can_catch_up).count();
        ensure!(
            count >= QUORUM,
            "only {count} of the operators can catch up to height {} of group {group}, because the other \
             disks end before a gap in its history. On those nodes, {}",
            tip.height,
            self.describe_copy_procedure(group, tip)
        );
        Ok(())
    }

    pub fn describe_holders(&self, group: GroupId, tip: &ChainTip) -> String {
        let holders = self.participants.iter().filter(|(_, participant)| {
            participant.tips.get(&group).is_some_and(|own| own.get_rank() == tip.get_rank())
        });
        Vec::from_iter(holders.map(|(seat, _)| format!("operator {seat}"))).join(" or ")
    }

    pub fn describe_copy_procedure(&self, group: GroupId, tip: &ChainTip) -> String {
        let holders = self.describe_holders(group, tip);
        // Without a limit, the restore would add the archived batches above the tip.
        let limit =
            tip.log_blocks.is_empty().then(|| format!(" with --below-height {}", tip.height + 1));
        let limit = limit.unwrap_or_default();
        let next_step = if self.has_approval() {
            "abandon this plan, and start a new one"
        } else {
            "and join again"
        };
        format!("restore group {group} from a backup of {holders}{limit}, {next_step}")
    }

    /// Whether a disk of the dedicated `group` holds its shard.
    pub fn has_shard_state(&self, group: GroupId) -> bool {
        self.list_tips(group).any(|tip| tip.source_height.is_some() || tip.last_header.is_some())
    }

    /// Whether a participant reports the move of a shard to `group`.
    pub fn has_move(&self, group: GroupId) -> bool {
        let tips = self.participants.values().flat_map(|participant| participant.tips.values());
        tips.flat_map(|tip| &tip.moved_shards).any(|shard| shard.to_dedicated_group() == group)
    }

    /// A dedicated group's blocks can precede its shard's move, but their batches depend on it.
    pub fn keeps_batches(&self, group: GroupId) -> bool {
        group.get_dedicated_shard().is_none() || self.has_shard_state(group)
    }

    /// A shard whose move is lost would trade in two groups.
    fn check_moves(&self, genesis: &Genesis, tips: &SurvivingTips) -> Result<()> {
        for (&group, tip) in tips {
            let Some(shard) = group.get_dedicated_shard() else { continue };
            let source = genesis.shard_groups[usize::from(shard.0)];
            let move_height = self.list_tips(group).filter_map(|tip| tip.source_height).min();
            // A replica that fetched the final state later holds a later header. One of two claims is honest.
            let claims = self.list_tips(source).filter(|tip| tip.moved_shards.contains(&shard));
            ensure!(
                claims.count() >= WEAK_QUORUM
                    || move_height.map_or(tip.last_header.is_none(), |height| height
                        <= self.get_surviving_height(source)),
                describe_lost_move(source, shard)
            );
        }
        Ok(())
    }

    /// The signatures are not verified.
    pub fn list_signed_changes(&self) -> Vec<CertifiedCommitteeChange> {
        let changes = self.list_changes().into_iter().enumerate().map(|(index, change)| {
            let shares = self.change_signatures.iter().filter_map(|(&operator, signatures)| {
                Some(OperatorSignature { operator, signature: *signatures.get(index)? })
            });
            CertifiedCommitteeChange { change, signatures: shares.collect() }
        });
        changes.collect()
    }

    /// The signatures are not verified.
    pub fn create_anchor_certificates(
        &self,
        group: GroupId,
        tip: &ChainTip,
    ) -> (QuorumCertificate, TimeoutCertificate) {
        let shares = self.participants.iter().filter_map(|(&operator, participant)| {
            let AnchorSignatures { vote, timeout } = *participant.anchor_votes.get(&group)?;
            let create_share = |signature| OperatorSignature { operator, signature };
            Some((create_share(vote), create_share(timeout)))
        });
        let (signatures, timeouts): (_, Vec<_>) = shares.unzip();
        let statement = tip.create_anchor_statement(self.get_new_epoch());
        (QuorumCertificate { statement, signatures }, create_anchor_tc(&statement, &timeouts))
    }

    pub fn describe(&self, genesis: &Genesis) -> Report {
        let rows = genesis.list_possible_groups().into_iter().filter_map(|group| {
            let tip = &self.find_anchor_parent(group)?;
            Some(json!({
                "group": group,
                "surviving_height": self.get_surviving_height(group),
                "last_header_time": format_time(tip.get_time()),
                "stopped_disks": count_stopped_disks(&Vec::from_iter(self.list_tips(group))),
                "approvals": self.create_anchor_certificates(group, tip).0.signatures.len(),
            }))
        });
        let columns =
            ["group", "surviving_height", "last_header_time", "stopped_disks", "approvals"];
        let seats = Vec::from_iter(self.participants.keys());
        let text = format!(
            "Seats that joined: {}. Each group needs {QUORUM} approvals.\n\
             Any receipt above its group's surviving height may be lost. None is lost if STOPPED DISKS \
             is at least 3, and those nodes did not run again.",
            join_values(&seats)
        );
        let table = Report::from_rows("groups", &columns, rows.collect());
        self.round.extend_report(table.merge("\n", Report::new(text, json!({"seats": seats}))))
    }
}
