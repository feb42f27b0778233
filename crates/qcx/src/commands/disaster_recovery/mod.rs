mod plan;

use super::committee::sign_change;
use crate::context::Context;
use crate::json_file::PendingFile;
use crate::report::Report;
use anyhow::{Context as _, Result, bail, ensure};
use plan::{Participant, Plan, create_key_claim};
use qcx_config::KeyFile;
use qcx_node::NodeConfig;
use qcx_node::maintenance::StoppedNode;
use qcx_protocol::committee::Operator;
use qcx_protocol::{CommitteeChain, Genesis};
use qcx_replica::disaster_recovery::{ChainTip, UnbackedCredit, find_unbacked_credit};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Restart a venue after three or four operators have lost their disks
///
/// Stop all nodes and run `qcx restore` first. The operators pass one plan file around. Each step
/// runs on every node of at least three operators before the next step begins. The recovery
/// replaces their keys. Follow docs/operations.md.
#[derive(clap::Args)]
pub struct Arguments {
    step: Step,
    /// The plan file, which the first `join` creates
    #[arg(value_name = "FILE")]
    plan_path: PathBuf,
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    config_path: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Step {
    /// Add this node's heights and the operator's new public keys to the plan
    Join,
    /// Sign the surviving heights that the plan shows
    Approve,
    /// Install the approved plan and the new keys
    Apply,
}

struct Recovery {
    config: NodeConfig,
    genesis: Genesis,
    chain: CommitteeChain,
    plan: Plan,
}

pub fn run(_: &Context, Arguments { step, plan_path, config_path }: Arguments) -> Result<Report> {
    let config = NodeConfig::load(&config_path)?;
    let genesis = qcx_config::load_genesis(&config.genesis_file)?;
    let committee_path = qcx_config::get_committee_path(&config.genesis_file);
    let chain = qcx_config::load_committees(&committee_path, &genesis)?;
    let is_new = step == Step::Join && !plan_path.try_exists()?;
    let plan = if is_new { Plan::new(&chain) } else { Plan::load(&plan_path, &chain)? };
    let mut recovery = Recovery { config, genesis, chain, plan };
    // A second use of a plan on a restored disk would make the node forget its later votes.
    let applied_path = config_path.with_extension(format!("recovery-{}.json", recovery.plan.id));
    ensure!(!applied_path.try_exists()?, "this node has already applied {}", plan_path.display());
    let file = PendingFile::create(if step == Step::Apply { &applied_path } else { &plan_path })?;
    match step {
        Step::Join => recovery.join_plan()?,
        Step::Approve => recovery.approve_plan()?,
        Step::Apply => recovery.apply_plan(&committee_path)?,
    }
    file.write_json(&recovery.plan)?;
    Ok(recovery.plan.describe(&recovery.genesis))
}

fn read_tips(
    genesis: &Genesis,
    node: &StoppedNode,
) -> Result<BTreeMap<qcx_protocol::GroupId, ChainTip>> {
    let tips = node.disks.iter().map(|(&group, disk)| {
        Ok((group, ChainTip::read(genesis, group, disk).with_context(|| format!("group {group}"))?))
    });
    tips.collect()
}

impl Recovery {
    fn get_new_key_path(&self, key_path: &Path) -> PathBuf {
        key_path.with_extension(format!("recovery-{}.key", self.plan.id))
    }

    fn join_plan(&mut self) -> Result<()> {
        let node = StoppedNode::open(&self.config)?;
        let previous = self.plan.participants.get(&node.operator);
        let prepare_key = |key_path| -> Result<_> {
            let path = self.get_new_key_path(key_path);
            if previous.is_none() && !path.try_exists()? {
                KeyFile::generate().save(&path)?;
            }
            let hint = "copy the new keys from the operator's node that joined first";
            Ok(KeyFile::load(&path).context(hint)?.public_key())
        };
        let operator = Operator {
            name: self.chain.latest().operators[node.operator.index()].name.clone(),
            signing_key: prepare_key(&self.config.signing_key_file)?,
            tls_key: prepare_key(&self.config.tls_key_file)?,
        };
        let mut tips = previous.map(|previous| previous.tips.clone()).unwrap_or_default();
        tips.extend(read_tips(&self.genesis, &node)?);
        if previous.is_some_and(|previous| previous.operator == operator && previous.tips == tips) {
            return Ok(());
        }
        ensure!(
            self.plan.participants.values().all(|other| other.change_signatures.is_empty()),
            "the plan has an approval, so it cannot change; start this node on an empty data \
             directory after the others have applied the plan"
        );
        let (change_signatures, anchor_votes) = Default::default();
        let former_key = KeyFile::load(&self.config.signing_key_file)?.to_secret_key();
        let key_signature =
            former_key.sign(&self.plan.cluster_id, &create_key_claim(node.operator, &operator));
        let participant =
            Participant { operator, key_signature, tips, change_signatures, anchor_votes };
        self.plan.participants.insert(node.operator, participant);
        Ok(())
    }

    fn approve_plan(&mut self) -> Result<()> {
        let node = StoppedNode::open(&self.config)?;
        let tips = self.plan.select_surviving_tips(&self.genesis)?;
        self.check_own_tips(&node)?;
        for (group, disk) in node.disks.clone() {
            if let Some(UnbackedCredit { height, source, source_height }) =
                find_unbacked_credit(disk, &tips, &self.chain)?
            {
                bail!(
                    "group {group} credited a transfer at height {height}, but its debit at height \
                     {source_height} of group {source} is lost. Restore a newer backup of group \
                     {source}, or restore group {group} on all nodes with --below-height {height}, \
                     and start a new plan"
                );
            }
        }
        let old_key_path = &self.config.signing_key_file;
        let new_key_path = self.get_new_key_path(old_key_path);
        let new_key = KeyFile::load(&new_key_path)?.to_secret_key();
        let tls_key = KeyFile::load(&self.get_new_key_path(&self.config.tls_key_file))?;
        let (cluster_id, changes) = (self.plan.cluster_id, self.plan.list_changes());
        let votes = Vec::from_iter(node.disks.keys().map(|group| {
            let statement = tips[group].create_anchor_statement(self.plan.get_new_epoch());
            (*group, new_key.sign(&cluster_id, &statement))
        }));
        let own = self.plan.participants.get_mut(&node.operator).filter(|own| {
            let Operator { signing_key, tls_key: listed_tls_key, .. } = own.operator;
            (signing_key, listed_tls_key) == (new_key.public_key(), tls_key.public_key())
        });
        let own = own.context("the plan does not list this operator's new keys")?;
        let signatures = changes.iter().map(|change| {
            let key_path = if change.seat > node.operator { &new_key_path } else { old_key_path };
            sign_change(key_path, &cluster_id, change)
        });
        own.change_signatures = signatures.collect::<Result<_>>()?;
        own.anchor_votes.extend(votes);
        Ok(())
    }

    /// Whoever passes the plan on could have removed this node's higher block from it, or changed
    /// a height, which no QC covers. Each view adds at most one block.
    fn check_own_tips(&self, node: &StoppedNode) -> Result<()> {
        let tips = self.plan.select_surviving_tips(&self.genesis)?;
        for (group, own) in read_tips(&self.genesis, node)? {
            let ((own_epoch, own_view), (epoch, view)) = (own.get_rank(), tips[&group].get_rank());
            let is_extension = own_epoch == epoch
                && own_view <= view
                && tips[&group].height <= own.height + (view - own_view);
            ensure!(
                is_extension || own_epoch < epoch || own_epoch >= self.plan.get_new_epoch(),
                "this node holds height {} of group {group}, but the plan continues from height {}",
                own.height,
                tips[&group].height
            );
        }
        Ok(())
    }

    fn apply_plan(&mut self, committee_path: &Path) -> Result<()> {
        self.chain.apply_changes(&self.plan.list_signed_changes()).context("too few approvals")?;
        let tips = self.plan.select_surviving_tips(&self.genesis)?;
        for (&group, tip) in &tips {
            (self.plan.create_anchor_qc(group, tip).verify(&self.chain, group))
                .with_context(|| format!("group {group} has too few approvals"))?;
        }
        qcx_config::save_committees(committee_path, &self.chain)?;
        for key_path in [&self.config.signing_key_file, &self.config.tls_key_file] {
            let new_path = self.get_new_key_path(key_path);
            if new_path.try_exists()? {
                std::fs::rename(&new_path, key_path)
                    .with_context(|| format!("cannot replace {}", key_path.display()))?;
            }
        }
        let node = StoppedNode::open(&self.config)?;
        self.check_own_tips(&node)?;
        let heights = tips.iter().map(|(&group, tip)| (group, tip.height)).collect();
        node.discard_abandoned_history(&self.config, self.plan.get_new_epoch(), &heights)?;
        for (group, disk) in &node.disks {
            let anchor_qc = self.plan.create_anchor_qc(*group, tips[group]);
            tips[group].install_anchor(disk.clone(), anchor_qc)?;
        }
        Ok(())
    }
}
