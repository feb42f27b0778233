//! The file that the operators pass to each other during a disaster recovery.

use crate::describe::format_time;
use crate::json_file::read_json;
use crate::report::{Report, join_values};
use anyhow::{Context as _, Result, ensure};
use qcx_consensus::QuorumCertificate;
use qcx_protocol::committee::{
    CertifiedCommitteeChange, CommitteeChange, Operator, OperatorSignature,
};
use qcx_protocol::{
    CommitteeChain, Digest, Epoch, Genesis, GroupId, OperatorId, QUORUM, Signature,
};
use qcx_replica::disaster_recovery::ChainTip;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::UNIX_EPOCH;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    format_version: u32,
    pub cluster_id: Digest,
    /// Distinguishes the local files of this plan from those of another one.
    pub id: u64,
    /// The epoch before the participants' key rotations.
    previous_epoch: Epoch,
    pub participants: BTreeMap<OperatorId, Participant>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Participant {
    /// The operator with its new keys.
    pub operator: Operator,
    /// The former key's signature of `create_key_claim`, so that nobody else can choose the keys.
    pub key_signature: Signature,
    pub tips: BTreeMap<GroupId, ChainTip>,
    /// One for each of `Plan::list_changes`, or none before the operator approves.
    pub change_signatures: Vec<Signature>,
    pub anchor_votes: BTreeMap<GroupId, Signature>,
}

/// No committee change has epoch 0, so a signature of this one never counts toward a rotation.
pub fn create_key_claim(seat: OperatorId, operator: &Operator) -> CommitteeChange {
    CommitteeChange { epoch: 0, seat, operator: operator.clone() }
}

impl Plan {
    pub fn new(chain: &CommitteeChain) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            cluster_id: chain.latest().cluster_id,
            id: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            previous_epoch: chain.epoch(),
            participants: BTreeMap::new(),
        }
    }

    pub fn load(path: &Path, chain: &CommitteeChain) -> Result<Self> {
        let describe_error = || format!("{} is not a valid recovery plan", path.display());
        let plan: Self = read_json(path)?.with_context(describe_error)?;
        plan.validate(chain).with_context(describe_error)?;
        Ok(plan)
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
        }
        let mut later = chain.changes()[self.previous_epoch as usize..].iter();
        let mut changes = self.list_changes().into_iter();
        ensure!(
            later.all(|known| changes.next().as_ref() == Some(&known.change)),
            "committee.toml has other changes after epoch {}",
            self.previous_epoch
        );
        for (&group, tip) in self.participants.values().flat_map(|participant| &participant.tips) {
            tip.certificate.verify(chain, group)?;
            if let Some(signed) = &tip.last_header {
                chain.find_signers(signed.header.epoch, |signers| signed.verify_quorum(signers))?;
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

    fn list_tips(&self, group: GroupId) -> impl Iterator<Item = &ChainTip> {
        self.participants.values().filter_map(move |participant| participant.tips.get(&group))
    }

    fn find_surviving_tip(&self, group: GroupId) -> Option<&ChainTip> {
        self.list_tips(group).max_by_key(|tip| (tip.get_rank(), tip.get_time()))
    }

    pub fn select_surviving_tips(&self, genesis: &Genesis) -> Result<BTreeMap<GroupId, &ChainTip>> {
        let select_tip = |group| {
            let count = self.list_tips(group).count();
            let tip = self.find_surviving_tip(group).filter(|_| count >= QUORUM);
            tip.map(|tip| (group, tip)).with_context(|| {
                format!("{count} operators have joined for group {group}; {QUORUM} are required")
            })
        };
        let has_joined = |&group: &GroupId| {
            group.get_dedicated_shard().is_none() || self.find_surviving_tip(group).is_some()
        };
        let groups = genesis.list_possible_groups().into_iter().filter(has_joined);
        let tips = groups.map(select_tip).collect::<Result<_>>()?;
        self.check_moves(genesis, &tips).map(|()| tips)
    }

    /// A shard whose move is lost would trade in two groups.
    fn check_moves(&self, genesis: &Genesis, tips: &BTreeMap<GroupId, &ChainTip>) -> Result<()> {
        for (&group, tip) in tips {
            let Some(shard) = group.get_dedicated_shard() else { continue };
            let source = genesis.shard_groups[usize::from(shard.0)];
            let move_height = self.list_tips(group).filter_map(|tip| tip.source_height).min();
            ensure!(
                move_height
                    .map_or(tip.last_header.is_none(), |height| height <= tips[&source].height),
                "group {source} may have lost the move of shard {shard} to group {group}. Restore a \
                 newer backup of group {source}, or empty the directories of group {group} on all \
                 nodes, and start a new plan"
            );
        }
        Ok(())
    }

    fn collect_signatures(
        &self,
        find_signature: impl Fn(&Participant) -> Option<&Signature>,
    ) -> Vec<OperatorSignature> {
        let shares = self.participants.iter().filter_map(|(&operator, participant)| {
            Some(OperatorSignature { operator, signature: *find_signature(participant)? })
        });
        shares.collect()
    }

    /// The signatures are not verified.
    pub fn list_signed_changes(&self) -> Vec<CertifiedCommitteeChange> {
        let changes = self.list_changes().into_iter().enumerate().map(|(index, change)| {
            let signatures = self.collect_signatures(|signer| signer.change_signatures.get(index));
            CertifiedCommitteeChange { change, signatures }
        });
        changes.collect()
    }

    /// The signatures are not verified.
    pub fn create_anchor_qc(&self, group: GroupId, tip: &ChainTip) -> QuorumCertificate {
        QuorumCertificate {
            statement: tip.create_anchor_statement(self.get_new_epoch()),
            signatures: self.collect_signatures(|signer| signer.anchor_votes.get(&group)),
        }
    }

    pub fn describe(&self, genesis: &Genesis) -> Report {
        let rows = genesis.list_possible_groups().into_iter().filter_map(|group| {
            let tip = self.find_surviving_tip(group)?;
            Some(json!({
                "group": group,
                "surviving_height": tip.height,
                "last_header_time": format_time(tip.get_time()),
                "stopped_disks": self.list_tips(group).filter(|tip| tip.has_log).count(),
                "approvals": self.create_anchor_qc(group, tip).signatures.len(),
            }))
        });
        let columns =
            ["group", "surviving_height", "last_header_time", "stopped_disks", "approvals"];
        let seats = Vec::from_iter(self.participants.keys());
        let text = format!(
            "Seats that joined: {}. Each group needs {QUORUM} approvals.\n\
             Any receipt above its group's surviving height is lost. None is above it if 3 disks \
             are those of stopped nodes that did not run again.",
            join_values(&seats)
        );
        Report::from_rows("groups", &columns, rows.collect())
            .merge("\n", Report::new(text, json!({"seats": seats})))
    }
}
