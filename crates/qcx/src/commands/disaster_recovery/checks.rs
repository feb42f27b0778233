//! Compares a plan with the chains on this node's disks, and supplies the blocks that other nodes
//! need for the same comparison.

use super::debit_report::list_reported_debits;
use super::plan::{EncodedBlocks, describe_lost_move};
use super::{Recovery, StoredChains};
use anyhow::{Context as _, Result, bail, ensure};
use qcx_node::maintenance::StoppedNode;
use qcx_protocol::{QUORUM, codec};
use qcx_replica::disaster_recovery::{ChainTip, UnbackedCredit};
use std::collections::BTreeMap;

/// For all groups together. The hexadecimal form must fit in a JSON file.
const MAX_BLOCK_BYTES: usize = 96 << 20;

impl Recovery {
    /// The only group of a venue depends on no other.
    fn has_several_groups(&self) -> bool {
        self.plan.list_groups(&self.genesis, &self.topology).len() > 1
    }

    /// For each surviving tip that this node holds, adds the blocks that a participant lacks.
    pub(super) fn export_blocks(&mut self, chains: &StoredChains) -> Result<()> {
        if !self.has_several_groups() {
            return Ok(());
        }
        for (&group, chain) in chains {
            if self.plan.find_surviving_tip(group).map(ChainTip::get_rank)
                != Some(chain.tip.get_rank())
            {
                continue;
            }
            self.plan.blocks.remove(&group);
            let used_bytes: usize = self.plan.blocks.values().map(|blocks| blocks.0.len()).sum();
            let height = self.plan.list_tips(group).map(ChainTip::get_stored_height).min();
            let blocks = chain
                .export_blocks(height.unwrap_or(0), MAX_BLOCK_BYTES.saturating_sub(used_bytes))?;
            self.plan.blocks.insert(group, EncodedBlocks(codec::encode(&blocks)));
        }
        Ok(())
    }

    /// Only a read finds a damaged batch among those that a quorum needs in order to catch up.
    pub(super) fn record_own_gaps(
        &mut self,
        node: &StoppedNode,
        chains: &StoredChains,
    ) -> Result<()> {
        for (group, chain) in chains {
            if let Some(&height) = self.plan.list_catch_up_heights(*group).get(QUORUM - 1)
                && let Some(own) = self.plan.participants.get_mut(&node.operator)
                && let Some(tip) = own.tips.get_mut(group)
                && let Some(missing_height) = chain.find_last_missing_height(height)?
            {
                tip.last_missing_height = missing_height;
            }
        }
        Ok(())
    }

    /// Whoever passes the plan on could have removed this node's higher block from it.
    pub(super) fn check_own_tips(&self, chains: &StoredChains) -> Result<()> {
        let tips = self.select_surviving_tips()?;
        for (group, chain) in chains {
            let tip = tips
                .get(group)
                .with_context(|| format!("no node of group {group} has joined the plan"))?;
            let height = self.plan.find_anchor_parent(*group).map_or(0, |parent| parent.height);
            ensure!(
                chain.tip.get_rank() <= tip.get_rank()
                    && chain.tip.get_committed_height() <= height,
                "this node holds height {} of group {group}, but the plan continues from height {height}. \
                 Start a new plan that this node joins",
                chain.tip.height
            );
            ensure!(
                chain.tip.last_header.is_none() || self.plan.keeps_batches(*group),
                "this node holds batches of group {group}, but the plan has none. Start a new plan that this node joins"
            );
        }
        Ok(())
    }

    /// A signature does not show that an entry was removed, or replaced with that of an earlier `join`.
    pub(super) fn check_own_entries(
        &self,
        node: &StoppedNode,
        chains: &StoredChains,
    ) -> Result<()> {
        let get_state = |tip: &ChainTip| (tip.get_rank(), tip.has_log, tip.stopped_rank);
        let own = self.plan.participants.get(&node.operator);
        for (group, chain) in chains {
            ensure!(
                own.and_then(|own| own.tips.get(group)).map(get_state)
                    == Some(get_state(&chain.tip)),
                "the plan does not list the tip that this node's directory of group {group} holds now. \
                 Let no node apply it. Join again, or start a new plan if this one has an approval"
            );
        }
        Ok(())
    }

    /// Only a restore adds archived batches to a directory, and so to the plan.
    pub(super) fn check_own_archive(&self, node: &StoppedNode) -> Result<()> {
        let Some(archive) = &self.config.archive else { return Ok(()) };
        let tips = self.select_surviving_tips()?;
        for &group in node.disks.keys() {
            // The batches of a dedicated group cannot survive without its shard's move.
            let has_move = group
                .get_dedicated_shard()
                .is_some_and(|shard| tips.values().any(|tip| tip.moved_shards.contains(&shard)));
            let height = match self.plan.keeps_batches(group) {
                true => self.plan.get_surviving_height(group).saturating_add(1),
                false if has_move => 1,
                false => continue,
            };
            ensure!(
                !node.has_restorable_batch(&self.config, group, height)?,
                "the plan would abandon the archived batches of group {group} from height {height} on. \
                 On every node, move that group's directory away, run `qcx restore {} --group {group}`, \
                 and start a new plan. To give up those batches, add --below-height {height}. If \
                 no checkpoint lets a restore reach them, restore a backup with that option instead",
                archive.location
            );
        }
        Ok(())
    }

    /// Before rules version 4, a moved shard skips sequence numbers again at each earlier recovery's
    /// anchor, and so uses those of later epochs. The new epoch must be above all of them. A lost move
    /// may have left no trace, so this holds for a venue without a dedicated group too.
    pub(super) fn check_new_epoch(&self, recovery_epochs: &[u64]) -> Result<()> {
        if self.genesis.format_version >= 4 {
            return Ok(());
        }
        let previous_epoch = u64::from(self.plan.previous_epoch);
        let epochs = recovery_epochs.iter().filter(|&&epoch| epoch <= previous_epoch);
        let used_epoch = epochs.clone().max().unwrap_or(&0) + epochs.count() as u64;
        let new_epoch = u64::from(self.plan.get_new_epoch());
        ensure!(
            new_epoch > used_epoch,
            "the plan begins epoch {new_epoch}, but a moved shard may have used the sequence numbers of \
             all epochs up to {used_epoch}. Abandon this plan, which raises the epoch, and start a new one"
        );
        Ok(())
    }

    /// Checks each hosted group up to its surviving tip, whoever holds that tip.
    pub(super) fn check_dependencies(&self, chains: &StoredChains) -> Result<()> {
        if !self.has_several_groups() {
            return Ok(());
        }
        let tips = self.select_surviving_tips()?;
        let parents = self.plan.list_anchor_parents(&tips);
        let parents = BTreeMap::from_iter(parents.iter().map(|(&group, parent)| (group, parent)));
        let committee = self.chain.get_committee(self.plan.previous_epoch)?;
        let reported_debits = list_reported_debits(&self.plan, committee);
        for (&group, chain) in chains {
            let (tip, blocks) = (tips[&group], self.plan.blocks.get(&group));
            let blocks: Option<Vec<_>> = blocks.and_then(|blocks| codec::decode(&blocks.0).ok());
            let describe_group = || format!("group {group}");
            let surviving = chain.extend_to_tip(parents[&group], &blocks.unwrap_or_default());
            let Some(surviving) = surviving.with_context(describe_group)? else {
                bail!(
                    "this node cannot check group {group}, because the plan lacks the blocks from its \
                     height {} to height {}. Let {} join again. If this error remains, {}",
                    chain.tip.get_stored_height(),
                    tip.height,
                    self.plan.describe_holders(group, tip),
                    self.plan.describe_copy_procedure(group, tip)
                );
            };
            // Such a refund shows that the group ran again. The anchor's step would not skip its number.
            let stored_height = chain.tip.get_stored_height();
            // Until a shard moves, this check of its source group covers it.
            if (self.plan.keeps_batches(group) || self.plan.has_move(group))
                && parents[&group].height > self.plan.get_surviving_height(group)
                && self.plan.list_tips(group).all(|tip| tip.get_stored_height() <= stored_height)
                && let Some((shard, sequence)) = reported_debits
                    .iter()
                    .find_map(|debits| chain.transfers.find_later_refund(debits))
            {
                bail!(
                    "a refund survives for sequence number {sequence} of shard {shard}, which an uncommitted \
                     block could use again. Restore a newer backup, or restore group {group} on all nodes \
                     with --below-height {}, and start a new plan. Back up each intact directory first",
                    stored_height + 1
                );
            }
            for &other in tips.keys().filter(|&&other| self.plan.has_shard_state(other)) {
                if let Some(shard) = other.get_dedicated_shard()
                    && self.genesis.get_group(shard) == Some(group)
                {
                    ensure!(surviving.may_include_move(shard), describe_lost_move(group, shard));
                }
            }
            if let Some(UnbackedCredit { height, source, source_height }) = surviving
                .find_unbacked_credit(&parents, &reported_debits, &self.chain)
                .with_context(describe_group)?
            {
                bail!(
                    "group {group} credited a transfer at height {height}, but its debit at height \
                     {source_height} of group {source} is lost. Restore a newer backup of group \
                     {source}, or restore group {group} on all nodes with --below-height {height}, \
                     and start a new plan. Back up each intact directory first"
                );
            }
        }
        Ok(())
    }
}
