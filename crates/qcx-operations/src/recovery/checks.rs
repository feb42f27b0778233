//! Compares a plan with the chains on this node's disks, and supplies the blocks that other nodes
//! need for the same comparison, and in order to store them.

use super::catch_up::Proposals;
use super::debit_report::list_reported_debits;
use super::plan::{EncodedBlocks, list_group_headers};
use super::{DiskSummary, Recovery, RecoveryError, summarize_disk};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::{Digest, GroupId, QUORUM, ShardId, WEAK_QUORUM, codec};
use qcx_replica::disaster_recovery::{ChainTip, StoredChain, UnbackedCredit, compute_rank};
use qcx_replica::ordering::CertifiedBlock;
use std::collections::BTreeMap;
use std::sync::Arc;

/// For all groups together. The hexadecimal form must fit in a JSON file.
const MAX_BLOCK_BYTES: usize = 96 << 20;

pub(super) type StoredChains = BTreeMap<GroupId, StoredChain>;

impl Recovery<'_> {
    /// Refuses a disk whose chain an earlier recovery has abandoned.
    pub(super) fn read_chains(&self) -> Result<StoredChains, RecoveryError> {
        let mut chains = StoredChains::new();
        for (&group, disk) in self.node.get_disks() {
            let chain = StoredChain::read(self.genesis, group, disk)
                .map_err(RecoveryError::from_disk(group))?;
            let (tip, pending) = (&chain.tip, self.node.list_pending_recoveries(group)?);
            let has_log = tip.live_log_rank.is_some() || !tip.log_blocks.is_empty();
            for (&epoch, &end_height) in pending.range(..=u64::from(self.plan.previous_epoch)) {
                if u64::from(tip.get_rank().0) < epoch && (tip.height >= end_height || has_log) {
                    return Err(RecoveryError::AbandonedDisk { group, epoch });
                }
            }
            chains.insert(group, chain);
        }
        Ok(chains)
    }

    pub(super) fn select_proposals(&self) -> Result<Proposals, RecoveryError> {
        self.plan.select_proposals(self.genesis, self.topology, &self.chain)
    }

    /// The only group of a venue depends on no other.
    fn has_several_groups(&self) -> bool {
        self.plan.list_groups(self.genesis, self.topology).len() > 1
    }

    /// For each anchor's parent that this node holds, adds the blocks that a participant lacks.
    pub(super) fn export_blocks(&mut self, chains: &StoredChains) -> Result<(), RecoveryError> {
        for (&group, chain) in chains {
            let proposal = self.plan.propose_anchor(group);
            if !proposal.is_some_and(|proposal| chain.tip.includes_tip(&proposal.parent)) {
                continue;
            }
            let exported = self.decode_blocks(group);
            self.plan.blocks.remove(&group);
            let used_bytes: usize = self.plan.blocks.values().map(|blocks| blocks.0.len()).sum();
            let height = self.plan.list_tips(group).map(ChainTip::get_stored_height).min();
            let blocks = chain
                .export_blocks(
                    height.unwrap_or(0),
                    MAX_BLOCK_BYTES.saturating_sub(used_bytes),
                    &exported,
                )
                .map_err(RecoveryError::from_disk(group))?;
            self.plan.blocks.insert(group, EncodedBlocks(codec::encode(&blocks)));
        }
        Ok(())
    }

    fn decode_blocks(&self, group: GroupId) -> Vec<Arc<CertifiedBlock>> {
        let blocks = self.plan.blocks.get(&group);
        blocks.and_then(|blocks| codec::decode(&blocks.0).ok()).unwrap_or_default()
    }

    pub(super) fn describe_missing_blocks(
        &self,
        chain: &StoredChain,
        parent: &ChainTip,
    ) -> RecoveryError {
        let (stored_height, remedy) =
            (chain.tip.get_stored_height(), self.plan.create_copy_remedy(parent));
        RecoveryError::MissingBlocks { stored_height, height: parent.height, remedy }
    }

    /// Returns the plan's blocks that `chain` must store so that `parent` outlasts one faulty operator,
    /// or `None` if the plan lacks one. If `holder_count` operators hold `parent`, one of two is honest.
    pub(super) fn list_blocks_to_store(
        &self,
        chain: &StoredChain,
        parent: &ChainTip,
        holder_count: usize,
    ) -> Option<Vec<Arc<CertifiedBlock>>> {
        if holder_count >= WEAK_QUORUM {
            return Some(Vec::new());
        }
        let group = parent.certificate.statement.group;
        let mut path = chain.find_path_to_tip(parent, &self.decode_blocks(group))?;
        let certificates = path.iter().map(|certified| &certified.certificate);
        let certificates = [&chain.tip.stored_certificate]
            .into_iter()
            .chain(certificates)
            .chain([&parent.certificate]);
        if !certificates.map(compute_rank).is_sorted() {
            return None;
        }
        let own_count = path
            .iter()
            .zip(&chain.tip.log_blocks)
            .take_while(|(certified, own)| certified.block.compute_id() == own.block())
            .count();
        let blocks = path.split_off(own_count);
        let is_certified = |certified: &Arc<CertifiedBlock>| {
            let CertifiedBlock { block, certificate, .. } = &**certified;
            certificate.block() == block.compute_id()
                && certificate.verify(&self.chain, group).is_ok()
        };
        blocks.iter().all(is_certified).then_some(blocks)
    }

    /// An approval keeps its node from starting, so the first one needs the blocks of a quorum of voters.
    pub(super) fn check_blocks_of_voters(
        &self,
        proposals: &Proposals,
    ) -> Result<(), RecoveryError> {
        for (&group, proposal) in proposals {
            let parent = &proposal.parent;
            if !self.has_several_groups() && self.plan.list_holders(parent).len() >= WEAK_QUORUM {
                continue;
            }
            let blocks = self.decode_blocks(group);
            let links =
                blocks.iter().map(|it| (it.block.compute_id().digest, it.block.parent.digest));
            let links = BTreeMap::from_iter(links);
            let has_path = |tip: &&ChainTip| {
                let find_parent = |digest: &Digest| {
                    let own = tip.log_blocks.iter().find(|qc| qc.block().digest == *digest);
                    links.get(digest).copied().or(own.map(|qc| qc.statement.parent.digest))
                };
                std::iter::successors(Some(parent.certificate.block().digest), find_parent)
                    .take(links.len() + tip.log_blocks.len() + 1)
                    .any(|digest| digest == tip.stored_certificate.block().digest)
            };
            let (complete, lacking): (Vec<_>, Vec<_>) =
                self.plan.list_expected_voters(group, proposal).partition(has_path);
            if let Some(tip) = lacking.first().filter(|_| complete.len() < QUORUM) {
                let remedy = self.plan.create_copy_remedy(parent);
                let (stored_height, height) = (tip.get_stored_height(), parent.height);
                return Err(RecoveryError::MissingBlocks { stored_height, height, remedy });
            }
        }
        Ok(())
    }

    /// Only a read finds a damaged batch among those that a quorum needs in order to catch up.
    pub(super) fn record_own_gaps(&mut self, chains: &StoredChains) -> Result<(), RecoveryError> {
        for (&group, chain) in chains {
            if let Some(&height) = self.plan.list_catch_up_heights(group).get(QUORUM - 1)
                && let Some(own) = self.plan.participants.get_mut(&self.node.get_operator())
                && let Some(tip) = own.tips.get_mut(&group)
                && let Some(missing_height) = chain
                    .find_last_missing_height(height)
                    .map_err(RecoveryError::from_disk(group))?
            {
                tip.last_missing_height = missing_height;
            }
        }
        Ok(())
    }

    /// Returns the summary of this node's `tip`, and that tip up to its last proven block.
    pub(super) fn summarize_own_disk(
        &self,
        group: GroupId,
        tip: &ChainTip,
    ) -> (DiskSummary, ChainTip) {
        let headers = list_group_headers(&self.options.receipt_headers, group);
        summarize_disk(tip, &headers, self.plan.previous_epoch)
    }

    /// Refuses a plan that gives up a block which this node proves, or revives one that it knows to be
    /// abandoned. Whoever passes the plan on could have removed or added an entry.
    pub(super) fn check_own_chains(
        &self,
        chains: &StoredChains,
        proposals: &Proposals,
    ) -> Result<(), RecoveryError> {
        for (&group, StoredChain { tip, .. }) in chains {
            let proposal = proposals.get(&group).ok_or(RecoveryError::AbsentGroup(group))?;
            let parent = &proposal.parent;
            let ((_, proven), height) = (self.summarize_own_disk(group, tip), parent.height);
            if !parent.includes_tip(&proven) {
                return Err(RecoveryError::OwnBlockOmitted {
                    group,
                    own_height: proven.height,
                    height,
                });
            }
            if tip.last_header.is_some() && !self.plan.keeps_batches(group) {
                return Err(RecoveryError::OwnBatchesOmitted(group));
            }
            let recoveries = self.node.list_recoveries(group)?;
            if let Some(epoch) =
                proposal.find_abandoning_epoch(&recoveries, self.plan.previous_epoch)
            {
                let holders = self.plan.list_holders(parent);
                return Err(RecoveryError::AbandonedParent { group, height, epoch, holders });
            }
        }
        Ok(())
    }

    /// Refuses a plan that omits a receipt of the operator outside the lost groups. The plan's own
    /// receipts do not count, because a faulty operator could add one that an earlier plan has lost.
    pub(super) fn check_own_receipts(&self, proposals: &Proposals) -> Result<(), RecoveryError> {
        for SignedHeader { header, .. } in &self.options.receipt_headers {
            let Header { group, height, .. } = *header;
            if !self.options.lost_groups.contains(&group)
                && !proposals.get(&group).is_some_and(|other| other.parent.includes_header(header))
            {
                return Err(RecoveryError::UndeclaredLoss { group, height });
            }
        }
        Ok(())
    }

    /// With an outdated entry, the others could wait for a block or a vote that this node lacks.
    pub(super) fn check_own_entries(&self, chains: &StoredChains) -> Result<(), RecoveryError> {
        let get_ranks = |tip: &ChainTip| (tip.get_rank(), tip.live_log_rank);
        let own = self
            .plan
            .participants
            .get(&self.node.get_operator())
            .ok_or(RecoveryError::NotJoined)?;
        let outdated = chains.iter().find(|(group, chain)| {
            own.tips.get(group).map(get_ranks) != Some(get_ranks(&chain.tip))
        });
        outdated.map_or(Ok(()), |(&group, _)| Err(RecoveryError::OutdatedEntry(group)))
    }

    /// Only a restore adds archived batches to a directory, and so to the plan.
    pub(super) fn check_own_archive(&self, proposals: &Proposals) -> Result<(), RecoveryError> {
        for &group in self.node.get_disks().keys() {
            // The batches of an added group cannot survive without its shards' moves.
            let mut moves = proposals.values().flat_map(|other| other.parent.moved_shards.values());
            let has_move = moves.any(|&destination| destination == group);
            let height = match self.plan.keeps_batches(group) {
                true => proposals[&group].surviving_height.saturating_add(1),
                false if has_move => 1,
                false => continue,
            };
            if let Some(location) = self.node.find_archive(group, height)? {
                return Err(RecoveryError::NewerArchive { group, height, location });
            }
        }
        Ok(())
    }

    /// Before rules version 4, a moved shard skips sequence numbers again at each earlier recovery's
    /// anchor, and so uses those of later epochs. The new epoch must be above all of them. A lost move
    /// may have left no trace, so this holds for a venue without an added group too.
    pub(super) fn check_new_epoch(&self) -> Result<(), RecoveryError> {
        let recoveries = self.node.list_recoveries(GroupId(0))?;
        let epochs =
            recoveries.range(..=u64::from(self.plan.previous_epoch)).map(|(&epoch, _)| epoch);
        let used_epoch = epochs.clone().max().unwrap_or(0) + epochs.count() as u64;
        let new_epoch = self.plan.get_new_epoch();
        if self.genesis.format_version < 4 && u64::from(new_epoch) <= used_epoch {
            return Err(RecoveryError::UsedEpoch { new_epoch, used_epoch });
        }
        Ok(())
    }

    /// Checks the credits and moves of each hosted group up to its anchor's parent, whoever holds that.
    pub(super) fn check_dependencies(
        &self,
        chains: &StoredChains,
        proposals: &Proposals,
    ) -> Result<(), RecoveryError> {
        if !self.has_several_groups() {
            return Ok(());
        }
        let parents =
            BTreeMap::from_iter(proposals.iter().map(|(&group, other)| (group, &other.parent)));
        let committee = self.chain.get_committee(self.plan.previous_epoch)?;
        let definitions = self.plan.define_started_groups(self.genesis, self.topology)?;
        let reported_debits = list_reported_debits(&self.plan, committee);
        let moved_shards = self.plan.list_moved_shards();
        for (&group, chain) in chains {
            let surviving = chain
                .extend_to_tip(parents[&group], &self.decode_blocks(group))
                .map_err(RecoveryError::from_disk(group))?
                .ok_or_else(|| self.describe_missing_blocks(chain, parents[&group]))?;
            self.plan.check_own_moves(group, &surviving, &definitions, &reported_debits)?;
            let credit = surviving.find_unbacked_credit(
                &parents,
                &reported_debits,
                &moved_shards,
                &self.chain,
            );
            match credit.map_err(RecoveryError::from_disk(group))? {
                None => {}
                Some(UnbackedCredit::Lost { height, source: source_group, source_height }) => {
                    return Err(RecoveryError::UnbackedCredit {
                        group,
                        height,
                        source_group,
                        source_height,
                    });
                }
                Some(UnbackedCredit::Unreported { height, source_shard }) => {
                    let source_group = self.find_shard_group(source_shard, &parents);
                    return Err(RecoveryError::UnreportedDebit { group, height, source_group });
                }
                Some(UnbackedCredit::Unconfirmed { source_shard, missing_height }) => {
                    let source_group = self.find_shard_group(source_shard, &parents);
                    return Err(RecoveryError::UnconfirmedDebit {
                        group,
                        source_group,
                        missing_height,
                    });
                }
            }
        }
        Ok(())
    }

    /// Follows the moves of `shard` that `parents` cover.
    fn find_shard_group(&self, shard: ShardId, parents: &BTreeMap<GroupId, &ChainTip>) -> GroupId {
        let first_group = self.genesis.shard_groups[usize::from(shard.0)];
        let get_destination =
            |group: &GroupId| parents.get(group)?.moved_shards.get(&shard).copied();
        let groups = std::iter::successors(Some(first_group), get_destination);
        // A false report could form a cycle.
        groups.take(parents.len()).last().unwrap_or(first_group)
    }
}
