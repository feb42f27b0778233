//! The steps that one node takes on a plan. A crash can interrupt each, and the node then repeats it.

use super::catch_up::Proposals;
use super::checks::StoredChains;
use super::debit_report::DebitReport;
use super::plan::{AnchorSignatures, create_key_claim};
use super::verification::verify_header;
use super::{Approval, Participant, Plan, RecoveryError, RecoveryNode, may_vote_for_anchor};
use crate::signing_record::Signer;
use qcx_consensus::VoteStatement;
use qcx_protocol::committee::Operator;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::topology::Topology;
use qcx_protocol::{CommitteeChain, Genesis, GroupId, Height, OperatorId, QUORUM, SecretKey};
use qcx_replica::disaster_recovery::{ChainTip, create_anchor_timeout, read_live_log_rank};
use std::collections::{BTreeMap, BTreeSet};

/// Only an operator's node of this group signs key rotations, so that one record lists them all.
const SIGNING_GROUP: GroupId = GroupId(0);
const APPROVAL_DOMAIN: HashDomain = HashDomain::new("qcx/1/recovery-approval");

/// What the operator states itself. No other operator can alter it.
#[derive(Clone, Debug, Default)]
pub struct RecoveryOptions {
    /// The groups in which the operator accepts a loss of receipts.
    pub lost_groups: BTreeSet<GroupId>,
    /// The headers of receipts that the plan must keep if a disk can execute their blocks.
    pub receipt_headers: Vec<SignedHeader>,
    /// The seat whose report in the plan's signing round is missing or false.
    pub faulty_operator: Option<OperatorId>,
}

/// One step of one node. The caller passes `plan` on only after the step has succeeded.
pub struct Recovery<'a> {
    pub(super) genesis: &'a Genesis,
    pub(super) topology: &'a Topology,
    pub(super) chain: CommitteeChain,
    pub(super) node: &'a dyn RecoveryNode,
    pub(super) options: RecoveryOptions,
    pub plan: Plan,
}

impl<'a> Recovery<'a> {
    /// `chain` has the committees that `node` knows.
    pub fn new(
        genesis: &'a Genesis,
        topology: &'a Topology,
        chain: CommitteeChain,
        node: &'a dyn RecoveryNode,
        options: RecoveryOptions,
        mut plan: Plan,
    ) -> Result<Self, RecoveryError> {
        let groups = genesis.list_possible_groups();
        if let Some(&group) = options.lost_groups.iter().find(|group| !groups.contains(group)) {
            return Err(RecoveryError::UnknownGroup(group));
        }
        options.receipt_headers.iter().try_for_each(|signed| verify_header(&chain, signed))?;
        plan.verify_rotation(&chain)?;
        Ok(Self { genesis, topology, chain, node, options, plan })
    }

    /// Verifies the plan for any step but `abandon`, which uses no tip.
    fn begin_step(&mut self) -> Result<(), RecoveryError> {
        self.plan.verify_anchors(&self.chain)?;
        self.check_plan_is_unapplied()
    }

    /// A second use of a plan on a restored disk would make the node forget its later votes.
    fn check_plan_is_unapplied(&self) -> Result<(), RecoveryError> {
        (!self.node.has_applied_plan()?).then_some(()).ok_or(RecoveryError::AlreadyApplied)
    }

    /// Adds the node's tips, the operator's new keys and the options to the plan. Returns the height
    /// of the last stored batch in each hosted group.
    pub fn join_plan(&mut self) -> Result<BTreeMap<GroupId, Height>, RecoveryError> {
        self.begin_step()?;
        let mut chains = self.read_chains()?;
        let mut new_headers = self.options.receipt_headers.clone();
        new_headers
            .retain(|new| self.plan.receipt_headers.iter().all(|known| known.header != new.header));
        if self.plan.has_approval() {
            let own = self.plan.participants.get(&self.node.get_operator());
            if !own.is_some_and(|own| chains.keys().all(|group| own.tips.contains_key(group))) {
                return Err(RecoveryError::ApprovedPlan);
            }
            if !new_headers.is_empty()
                || !self.options.lost_groups.is_subset(&self.plan.lost_groups)
            {
                return Err(RecoveryError::ApprovedOptions);
            }
            self.check_own_chains(&chains, &self.select_proposals()?)?;
        } else {
            self.plan.lost_groups.extend(&self.options.lost_groups);
            self.plan.receipt_headers.extend(new_headers);
            self.add_participant(&chains)?;
            self.record_own_gaps(&chains)?;
            self.sign_own_tips()?;
            self.merge_logs(&mut chains);
        }
        self.export_blocks(&chains)?;
        Ok(chains.iter().map(|(&group, chain)| (group, chain.tip.get_stored_height())).collect())
    }

    fn add_participant(&mut self, chains: &StoredChains) -> Result<(), RecoveryError> {
        let (seat, former_key) = (self.node.get_operator(), self.node.load_former_key()?);
        let committee = self.chain.get_committee(self.plan.previous_epoch)?;
        let previous = self.plan.participants.remove(&seat);
        let new_keys = self.node.load_new_keys(previous.is_none())?;
        let former = &committee.operators[seat.index()];
        let operator = Operator {
            name: former.name.clone(),
            signing_key: new_keys.signing_key.public_key(),
            tls_key: new_keys.tls_key,
            sealing_key: (former.sealing_key)
                .map(|_| new_keys.signing_key.derive_sealing_key().public_key()),
        };
        // The entries of the operator's other nodes remain.
        let (mut tips, mut debits, tip_signatures) =
            previous.map(|own| (own.tips, own.debits, own.tip_signatures)).unwrap_or_default();
        for (&group, chain) in chains {
            tips.insert(group, chain.tip.clone());
            debits.insert(group, DebitReport::new(committee, seat, &former_key, group, chain));
        }
        let key_signature =
            former_key.sign(&self.plan.cluster_id, &create_key_claim(seat, &operator));
        let anchor_votes = BTreeMap::new();
        let participant =
            Participant { operator, key_signature, tips, debits, tip_signatures, anchor_votes };
        self.plan.participants.insert(seat, participant);
        Ok(())
    }

    /// The node's operator must be a participant.
    fn sign_own_tips(&mut self) -> Result<(), RecoveryError> {
        let (seat, former_key) = (self.node.get_operator(), self.node.load_former_key()?);
        for &group in self.node.get_disks().keys() {
            let signature =
                former_key.sign(&self.plan.cluster_id, &self.plan.create_tip_claim(seat, group));
            self.plan.participants.entry(seat).and_modify(|own| {
                own.tip_signatures.insert(group, signature);
            });
        }
        Ok(())
    }

    /// Signs the key rotation, and the anchor of each hosted group for which `may_vote_for_anchor`
    /// holds. Returns the other hosted groups. The node then cannot start until it has applied a plan.
    pub fn approve_plan(&mut self) -> Result<Vec<GroupId>, RecoveryError> {
        self.begin_step()?;
        if self.options.lost_groups != self.plan.lost_groups {
            let [planned, given] = [&self.plan.lost_groups, &self.options.lost_groups]
                .map(|groups| groups.iter().copied().collect());
            return Err(RecoveryError::LostGroupsDiffer { planned, given });
        }
        let chains = self.read_chains()?;
        self.record_own_gaps(&chains)?;
        let proposals = self.select_proposals()?;
        self.check_own_chains(&chains, &proposals)?;
        self.check_own_receipts(&proposals)?;
        self.check_own_archive(&proposals)?;
        self.check_dependencies(&chains, &proposals)?;
        self.check_new_epoch()?;
        self.check_own_entries(&chains)?;
        let mut omitted_groups = Vec::new();
        for (&group, chain) in &chains {
            let ((own, _), proposal) =
                (self.summarize_own_disk(group, &chain.tip), &proposals[&group]);
            let holder_count = self.plan.list_holders(&proposal.parent).len();
            if !may_vote_for_anchor(
                self.options.lost_groups.contains(&group),
                &own,
                &proposal.candidate,
            ) {
                omitted_groups.push(group);
            } else if self.list_blocks_to_store(chain, &proposal.parent, holder_count).is_none() {
                return Err(self.describe_missing_blocks(chain, &proposal.parent));
            }
        }
        self.export_blocks(&chains)?;
        if !self.plan.has_approval() {
            self.check_blocks_of_voters(&proposals)?;
        }
        let new_key = self.load_new_key()?.ok_or(RecoveryError::NotJoined)?;
        self.sign_own_tips()?;
        let anchors = BTreeMap::from_iter(proposals.iter().map(|(&group, proposal)| {
            (group, self.plan.create_anchor_statement(&proposal.parent))
        }));
        let digest = APPROVAL_DOMAIN.hash_value(&(
            self.plan.list_changes(),
            &anchors,
            &self.plan.lost_groups,
        ));
        if self.node.load_approval()?.is_some_and(|approved| approved != digest) {
            return Err(RecoveryError::OtherVersionApproved);
        }
        self.sign_rotation()?;
        let Plan { id: plan_id, previous_epoch, .. } = self.plan;
        self.node.save_approval(Approval { plan_id, previous_epoch, digest })?;
        for group in chains.keys().filter(|group| !omitted_groups.contains(group)) {
            self.add_vote(&new_key, &anchors[group]);
        }
        Ok(omitted_groups)
    }

    fn add_vote(&mut self, new_key: &SecretKey, anchor: &VoteStatement) {
        let (seat, cluster_id) = (self.node.get_operator(), &self.plan.cluster_id);
        let signatures = AnchorSignatures {
            vote: new_key.sign(cluster_id, anchor),
            timeout: new_key.sign(cluster_id, &create_anchor_timeout(anchor)),
            loss: new_key.sign(cluster_id, &self.plan.create_loss_claim(seat, anchor)),
        };
        self.plan.participants.entry(seat).and_modify(|own| {
            own.anchor_votes.insert(anchor.group, signatures);
        });
    }

    /// Returns the operator's new signing key, or `None` if the operator has not joined.
    fn load_new_key(&self) -> Result<Option<SecretKey>, RecoveryError> {
        let Some(own) = self.plan.participants.get(&self.node.get_operator()) else {
            return Ok(None);
        };
        let keys = self.node.load_new_keys(false)?;
        if (own.operator.signing_key, own.operator.tls_key)
            != (keys.signing_key.public_key(), keys.tls_key)
        {
            return Err(RecoveryError::OtherKeys);
        }
        Ok(Some(keys.signing_key))
    }

    fn open_signer(&self) -> Result<Option<Signer>, RecoveryError> {
        let committee = self.chain.get_committee(self.plan.previous_epoch)?;
        let is_signer = self.node.get_disks().contains_key(&SIGNING_GROUP);
        Ok(is_signer.then(|| self.node.open_signer(committee)).transpose()?)
    }

    fn sign_rotation(&mut self) -> Result<(), RecoveryError> {
        let Some(mut signer) = self.open_signer()? else { return Ok(()) };
        let (seat, changes, new_key) =
            (self.node.get_operator(), self.plan.list_changes(), self.load_new_key()?);
        let mut signatures =
            signer.sign_changes(&changes, &self.plan.round, self.options.faulty_operator)?;
        for (change, signature) in changes.iter().zip(&mut signatures) {
            if let Some(new_key) = new_key.as_ref().filter(|_| change.seat > seat) {
                *signature = new_key.sign(&self.plan.cluster_id, change);
            }
        }
        self.plan.change_signatures.insert(seat, signatures);
        Ok(())
    }

    /// Reports what the operator has signed, so that this plan can replace ones that cannot be certified.
    pub fn supersede_plans(&mut self) -> Result<(), RecoveryError> {
        self.begin_step()?;
        let Some(mut signer) = self.open_signer()? else { return Ok(()) };
        Ok(signer.join_round(&self.plan.list_changes(), &mut self.plan.round)?)
    }

    /// A signature cannot be withdrawn, and an operator may have certified the rotation privately. So
    /// the next plan follows the rotation instead of competing with it. Returns whether three have signed.
    pub fn sign_abandonment(&mut self) -> Result<bool, RecoveryError> {
        self.check_plan_is_unapplied()?;
        let epoch = self.plan.get_new_epoch();
        for (&group, disk) in self.node.get_disks() {
            // With new keys, such a node would start and vote in the chain that it has truncated.
            if self.node.list_recoveries(group)?.contains_key(&epoch.into())
                && !self.node.list_pending_recoveries(group)?.contains_key(&epoch.into())
                && read_live_log_rank(&**disk)
                    .map_err(RecoveryError::from_disk(group))?
                    .is_some_and(|rank| rank.0 < epoch)
            {
                return Err(RecoveryError::InterruptedApplication(group));
            }
        }
        if self.plan.change_signatures.len() < QUORUM {
            self.sign_rotation()?;
        }
        Ok(self.plan.change_signatures.len() >= QUORUM)
    }

    /// Installs only the key rotation. It destroys the key that signed, so the caller first saves the
    /// plan that `sign_abandonment` has left.
    pub fn abandon_plan(&mut self) -> Result<(), RecoveryError> {
        self.certify_rotation()?;
        self.node.save_committees(&self.chain)?;
        self.node.save_rotations(&self.plan.list_changes())?;
        self.install_keys()
    }

    /// The logs' last blocks are still sealed, and no other key of their epoch may remain to open them.
    fn install_keys(&self) -> Result<(), RecoveryError> {
        let (former_key, committee) = (self.node.load_former_key()?, self.chain.latest());
        let own = &committee.operators[self.node.get_operator().index()];
        if own.sealing_key.is_some() && own.signing_key != former_key.public_key() {
            self.node
                .save_sealing_seed(former_key.public_key(), former_key.derive_sealing_seed())?;
        }
        Ok(self.node.install_keys(committee)?)
    }

    fn certify_rotation(&mut self) -> Result<(), RecoveryError> {
        (self.chain.apply_changes(&self.plan.list_signed_changes()))
            .map_err(RecoveryError::UncertifiedRotation)?;
        // This fails before any file changes if the node lacks its new keys.
        Ok(self.node.has_installed_keys(self.chain.latest()).map(drop)?)
    }

    /// Installs the committees first and the keys last, so that a participant cannot start in between.
    pub fn apply_plan(&mut self) -> Result<(), RecoveryError> {
        self.plan.verify_anchors(&self.chain)?;
        self.certify_rotation()?;
        if !self.node.has_applied_plan()? {
            self.install_anchors()?;
            self.node.save_application(&self.plan)?;
        } else if self.node.has_installed_keys(self.chain.latest())? {
            return Err(RecoveryError::AlreadyApplied);
        }
        self.install_keys()
    }

    fn install_anchors(&self) -> Result<(), RecoveryError> {
        let (proposals, epoch) = (self.select_proposals()?, self.plan.get_new_epoch());
        self.check_approvals(&proposals)?;
        let mut chains = self.read_chains()?;
        chains.retain(|_, chain| chain.tip.get_rank().0 < epoch);
        self.check_own_chains(&chains, &proposals)?;
        let with_batches = proposals.iter().filter(|(group, _)| self.plan.keeps_batches(**group));
        let heights = BTreeMap::from_iter(with_batches.map(|(&group, proposal)| {
            // Whoever passes the plan on could omit a header whose batch only this node holds.
            let own_height = chains.get(&group).map_or(0, |chain| chain.tip.get_stored_height());
            (group, proposal.surviving_height.max(own_height))
        }));
        let mut unapproved_groups = Vec::from_iter(chains.keys().copied());
        unapproved_groups.retain(|group| {
            chains[group].has_unapproved_retention && !self.plan.lost_groups.is_empty()
        });
        // The approvals of two groups can come from different versions of the plan.
        let own = self.plan.participants.get(&self.node.get_operator());
        chains.retain(|group, _| own.is_some_and(|own| own.anchor_votes.contains_key(group)));
        self.check_dependencies(&chains, &proposals)?;
        let mut added_blocks = BTreeMap::new();
        for (&group, chain) in &chains {
            let parent = &proposals[&group].parent;
            let blocks =
                self.list_blocks_to_store(chain, parent, self.count_approving_holders(parent));
            added_blocks
                .insert(group, blocks.ok_or_else(|| self.describe_missing_blocks(chain, parent))?);
        }
        self.node.save_committees(&self.chain)?;
        self.node.discard_abandoned_history(epoch, &heights)?;
        // A new disk would find no approval in the state, and wait for the pruned batches.
        for group in unapproved_groups {
            qcx_storage::retention::remove_retention_height(&*self.node.get_disks()[&group])
                .map_err(RecoveryError::from_disk(group))?;
        }
        for (&group, disk) in self.node.get_disks() {
            let parent = &proposals.get(&group).ok_or(RecoveryError::AbsentGroup(group))?.parent;
            let (qc, tc) = self.plan.create_anchor_certificates(parent);
            let blocks = added_blocks.remove(&group).unwrap_or_default();
            parent
                .install_anchor(disk.clone(), qc, tc, &self.plan.list_lost_moves(group), &blocks)
                .map_err(RecoveryError::from_disk(group))?;
        }
        Ok(())
    }

    fn check_approvals(&self, proposals: &Proposals) -> Result<(), RecoveryError> {
        for (&group, proposal) in proposals {
            let (qc, tc) = self.plan.create_anchor_certificates(&proposal.parent);
            (qc.verify(&self.chain, group).and(tc.verify(&self.chain, group, qc.statement.epoch)))
                .map_err(|cause| RecoveryError::UncertifiedAnchor { group, cause })?;
        }
        Ok(())
    }

    /// An entry can be older than its disk's loss. Only an approval confirms it.
    fn count_approving_holders(&self, parent: &ChainTip) -> usize {
        let has_voted = |seat: &OperatorId| {
            self.plan.participants[seat]
                .anchor_votes
                .contains_key(&parent.certificate.statement.group)
        };
        self.plan.list_holders(parent).into_iter().filter(has_voted).count()
    }
}
