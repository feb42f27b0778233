mod checks;
mod debit_report;
mod plan;

use crate::context::Context;
use crate::json_file::{PendingFile, read_json};
use crate::report::Report;
use crate::signing_record::Signer;
use anyhow::{Context as _, Result, ensure};
use debit_report::DebitReport;
use plan::{AnchorSignatures, Participant, Plan, SurvivingTips, create_key_claim};
use qcx_config::KeyFile;
use qcx_node::NodeConfig;
use qcx_node::maintenance::{StoppedNode, save_rotations};
use qcx_protocol::committee::Operator;
use qcx_protocol::topology::Topology;
use qcx_protocol::{Committee, CommitteeChain, Genesis, GroupId, OperatorId, QUORUM};
use qcx_replica::disaster_recovery::{StoredChain, create_anchor_timeout};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Only an operator's node of this group signs key rotations, so that one record lists them all.
const SIGNING_GROUP: GroupId = GroupId(0);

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
    /// After `supersede`: the seat whose report is missing or false. It counts as the one faulty operator
    #[arg(long, value_name = "SEAT")]
    faulty_operator: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Step {
    /// Add this node's heights and the operator's new public keys to the plan
    Join,
    /// Sign the surviving heights that the plan shows
    Approve,
    /// Install the approved plan and the new keys
    Apply,
    /// Complete only the key rotation of a plan that has an approval, so that a new plan can follow it
    Abandon,
    /// Report what this operator has signed, so that this plan can replace ones that cannot be certified
    Supersede,
}

struct Recovery {
    config: NodeConfig,
    genesis: Genesis,
    topology: Topology,
    chain: CommitteeChain,
    plan: Plan,
    faulty_operator: Option<OperatorId>,
}

type StoredChains = BTreeMap<GroupId, StoredChain>;

pub fn run(_: &Context, arguments: Arguments) -> Result<Report> {
    let Arguments { step, plan_path, config_path, faulty_operator } = arguments;
    let faulty_operator = faulty_operator.map(OperatorId::try_from).transpose()?;
    let config = NodeConfig::load(&config_path)?;
    check_key_owner(&config.signing_key_file)?;
    let genesis = qcx_config::load_genesis(&config.genesis_file)?;
    let topology = qcx_config::load_topology(&config.topology_file)?;
    let committee_path = qcx_config::get_committee_path(&config.genesis_file);
    let chain = qcx_config::load_committees(&committee_path, &genesis)?;
    let is_new = step == Step::Join && !plan_path.try_exists()?;
    let plan = if is_new { Plan::new(&chain) } else { Plan::load(&plan_path, &chain)? };
    // `abandon` uses no tip.
    if step != Step::Abandon {
        plan.verify_tips(&chain)?;
    }
    let mut recovery = Recovery { config, genesis, topology, chain, plan, faulty_operator };
    // A second use of a plan on a restored disk would make the node forget its later votes.
    let applied_path = config_path.with_extension(format!("recovery-{}.json", recovery.plan.id));
    ensure!(!applied_path.try_exists()?, "this node has already applied {}", plan_path.display());
    let file = PendingFile::create(if step == Step::Apply { &applied_path } else { &plan_path })?;
    let node = StoppedNode::open(&recovery.select_keys(recovery.chain.latest())?)?;
    match step {
        Step::Join => recovery.join_plan(&node)?,
        Step::Approve => recovery.approve_plan(&node)?,
        Step::Apply => recovery.apply_plan(&node)?,
        Step::Abandon => return recovery.abandon_plan(&node, file),
        Step::Supersede => {
            if let Some(mut signer) = recovery.open_signer(&node)? {
                signer.join_round(&recovery.plan.list_changes(), &mut recovery.plan.round)?;
            }
        }
    }
    file.write_json(&recovery.plan)?;
    Ok(recovery.plan.describe(&recovery.genesis))
}

/// New keys and logs belong to the caller, and a node of another user could not read them.
fn check_key_owner(key_path: &Path) -> Result<()> {
    let path = key_path.display();
    let owner = key_path.metadata().with_context(|| format!("cannot read {path}"))?.uid();
    ensure!(
        owner == rustix::process::geteuid().as_raw(),
        "{path} belongs to user {owner}. Make that user the owner of its directory and of all files \
         in the data directory, and run this command as that user"
    );
    Ok(())
}

impl Recovery {
    fn get_new_key_path(&self, key_path: &Path) -> PathBuf {
        key_path.with_extension(format!("recovery-{}.key", self.plan.id))
    }

    /// Returns the configuration with the key files that belong to `committee`. Those are the new
    /// ones after an interrupted `apply` or `abandon`.
    fn select_keys(&self, committee: &Committee) -> Result<NodeConfig> {
        let mut config = self.config.clone();
        let keys =
            committee.operators.each_ref().map(|member| [member.signing_key, member.tls_key]);
        let is_member = |path: &Path| -> Result<bool> {
            Ok(keys.as_flattened().contains(&KeyFile::load(path)?.public_key()))
        };
        for path in [&mut config.signing_key_file, &mut config.tls_key_file] {
            let new_path = self.get_new_key_path(path);
            if new_path.try_exists()? && is_member(&new_path)? {
                *path = new_path;
            } else {
                ensure!(
                    is_member(path)?,
                    "neither {} nor {} holds an operator's key of epoch {}",
                    path.display(),
                    new_path.display(),
                    committee.epoch
                );
            }
        }
        Ok(config)
    }

    fn read_chains(&self, node: &StoppedNode) -> Result<StoredChains> {
        let chains = node.disks.iter().map(|(&group, disk)| {
            let chain = StoredChain::read(&self.genesis, group, disk);
            let chain = chain.with_context(|| format!("group {group}"))?;
            let (tip, pending) = (&chain.tip, node.list_pending_recoveries(&self.config, group)?);
            for (&epoch, &end_height) in pending.range(..=u64::from(self.plan.previous_epoch)) {
                ensure!(
                    u64::from(tip.get_rank().0) >= epoch || (tip.height < end_height && !tip.has_log && tip.log_blocks.is_empty()),
                    "the directory of group {group} holds the chain from before the recovery of epoch \
                     {epoch}. Move it away, and restore a backup or join with an empty directory"
                );
            }
            Ok((group, chain))
        });
        chains.collect()
    }

    fn select_surviving_tips(&self) -> Result<SurvivingTips<'_>> {
        self.plan.select_surviving_tips(&self.genesis, &self.topology, &self.chain)
    }

    fn join_plan(&mut self, node: &StoppedNode) -> Result<()> {
        node.check_stored_epochs(&self.config)?;
        let chains = self.read_chains(node)?;
        if self.plan.has_approval() {
            let own = self.plan.participants.get(&node.operator);
            ensure!(
                own.is_some_and(|own| chains.keys().all(|group| own.tips.contains_key(group))),
                "the plan has an approval, so it cannot change; start this node on an empty data \
                 directory after the others have applied the plan"
            );
            self.check_own_tips(&chains)?;
        } else {
            self.add_participant(node, &chains)?;
            self.record_own_gaps(node, &chains)?;
            self.sign_own_tips(node)?;
        }
        for (&group, chain) in &chains {
            node.write_join_marker(group, chain.tip.get_stored_height())?;
        }
        self.export_blocks(&chains)
    }

    fn add_participant(&mut self, node: &StoppedNode, chains: &StoredChains) -> Result<()> {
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
        tips.extend(chains.iter().map(|(&group, chain)| (group, chain.tip.clone())));
        let former_key = KeyFile::load(&self.config.signing_key_file)?.to_secret_key();
        let key_signature =
            former_key.sign(&self.plan.cluster_id, &create_key_claim(node.operator, &operator));
        let committee = self.chain.get_committee(self.plan.previous_epoch)?;
        let mut debits = previous.map(|previous| previous.debits.clone()).unwrap_or_default();
        for (&group, chain) in chains {
            debits.insert(
                group,
                DebitReport::new(committee, node.operator, &former_key, group, chain),
            );
        }
        let participant = Participant {
            operator,
            key_signature,
            tips,
            debits,
            tip_signatures: previous.map(|own| own.tip_signatures.clone()).unwrap_or_default(),
            anchor_votes: BTreeMap::new(),
        };
        self.plan.participants.insert(node.operator, participant);
        Ok(())
    }

    /// The node's operator must be a participant.
    fn sign_own_tips(&mut self, node: &StoppedNode) -> Result<()> {
        let former_key = KeyFile::load(&self.config.signing_key_file)?.to_secret_key();
        for &group in node.disks.keys() {
            let claim = self.plan.create_tip_claim(node.operator, group)?;
            let signature = former_key.sign(&self.plan.cluster_id, &claim);
            self.plan.participants.entry(node.operator).and_modify(|own| {
                own.tip_signatures.insert(group, signature);
            });
        }
        Ok(())
    }

    fn approve_plan(&mut self, node: &StoppedNode) -> Result<()> {
        let chains = self.read_chains(node)?;
        self.record_own_gaps(node, &chains)?;
        self.check_own_tips(&chains)?;
        self.check_own_archive(node)?;
        self.check_dependencies(&chains)?;
        self.check_new_epoch(&node.list_recovery_epochs(&self.config)?)?;
        self.export_blocks(&chains)?;
        let new_key = self.load_new_key(node)?.context("this operator has not joined the plan")?;
        self.check_own_entries(node, &chains)?;
        self.sign_own_tips(node)?;
        let tips = self.plan.list_anchor_parents(&self.select_surviving_tips()?).into_iter();
        let anchors =
            BTreeMap::from_iter(tips.map(|(group, tip)| {
                (group, tip.create_anchor_statement(self.plan.get_new_epoch()))
            }));
        let record_path =
            self.get_new_key_path(&self.config.signing_key_file).with_extension("json");
        let record = json!({"changes": self.plan.list_changes(), "anchors": anchors});
        ensure!(
            !record_path.try_exists()? || read_json::<Value>(&record_path)?? == record,
            "this node has approved another version of the plan; apply or abandon that version"
        );
        self.sign_rotation(node)?;
        PendingFile::create(&record_path)?.write_json(&record)?;
        let votes = chains.keys().map(|group| {
            let vote = new_key.sign(&self.plan.cluster_id, &anchors[group]);
            let timeout =
                new_key.sign(&self.plan.cluster_id, &create_anchor_timeout(&anchors[group]));
            (*group, AnchorSignatures { vote, timeout })
        });
        self.plan
            .participants
            .entry(node.operator)
            .and_modify(|own| own.anchor_votes.extend(votes));
        Ok(())
    }

    /// Returns the operator's new signing key, or `None` if the operator has not joined.
    fn load_new_key(&self, node: &StoppedNode) -> Result<Option<qcx_protocol::SecretKey>> {
        let Some(own) = self.plan.participants.get(&node.operator) else { return Ok(None) };
        let signing_key = KeyFile::load(&self.get_new_key_path(&self.config.signing_key_file))?;
        let tls_key = KeyFile::load(&self.get_new_key_path(&self.config.tls_key_file))?;
        ensure!(
            (own.operator.signing_key, own.operator.tls_key)
                == (signing_key.public_key(), tls_key.public_key()),
            "the plan does not list this operator's new keys"
        );
        Ok(Some(signing_key.to_secret_key()))
    }

    fn open_signer(&self, node: &StoppedNode) -> Result<Option<Signer>> {
        let committee = self.chain.get_committee(self.plan.previous_epoch)?;
        let is_signer = node.disks.contains_key(&SIGNING_GROUP);
        is_signer.then(|| Signer::open(&self.config.signing_key_file, committee)).transpose()
    }

    fn sign_rotation(&mut self, node: &StoppedNode) -> Result<()> {
        let Some(mut signer) = self.open_signer(node)? else { return Ok(()) };
        let (changes, new_key) = (self.plan.list_changes(), self.load_new_key(node)?);
        let mut signatures =
            signer.sign_changes(&changes, &self.plan.round, self.faulty_operator)?;
        for (change, signature) in changes.iter().zip(&mut signatures) {
            if let Some(new_key) = new_key.as_ref().filter(|_| change.seat > node.operator) {
                *signature = new_key.sign(&self.plan.cluster_id, change);
            }
        }
        self.plan.change_signatures.insert(node.operator, signatures);
        Ok(())
    }

    /// A signature cannot be withdrawn, and an operator may have certified the rotation privately.
    /// So the next plan follows the rotation instead of competing with it.
    fn abandon_plan(&mut self, node: &StoppedNode, file: PendingFile) -> Result<Report> {
        if self.plan.change_signatures.len() < QUORUM {
            self.sign_rotation(node)?;
        }
        // The key that signed is destroyed below.
        file.write_json(&self.plan)?;
        let signature_count = self.plan.change_signatures.len();
        let is_abandoned = signature_count >= QUORUM;
        let text = if is_abandoned {
            self.chain.apply_changes(&self.plan.list_signed_changes())?;
            let changes = self.plan.list_changes();
            self.install_keys(|| Ok(save_rotations(&self.config.genesis_file, &changes)?))?;
            "This node has abandoned the plan. When all have, start a new plan. Start no node before it is applied".to_owned()
        } else {
            format!(
                "Signatures: {signature_count} of {QUORUM} required. Then repeat this step on this node"
            )
        };
        Ok(Report::new(
            text,
            json!({"signature_count": signature_count, "is_abandoned": is_abandoned}),
        ))
    }

    fn apply_plan(&mut self, node: &StoppedNode) -> Result<()> {
        self.chain.apply_changes(&self.plan.list_signed_changes()).context("too few approvals")?;
        let tips = self.plan.list_anchor_parents(&self.select_surviving_tips()?);
        for (&group, tip) in &tips {
            let (qc, tc) = self.plan.create_anchor_certificates(group, tip);
            (qc.verify(&self.chain, group).and(tc.verify(&self.chain, group, qc.statement.epoch)))
                .with_context(|| format!("group {group} has too few approvals"))?;
        }
        let mut chains = self.read_chains(node)?;
        chains.retain(|_, chain| chain.tip.get_rank().0 < self.plan.get_new_epoch());
        self.check_own_tips(&chains)?;
        let tips_with_batches = tips.iter().filter(|(group, _)| self.plan.keeps_batches(**group));
        let heights = BTreeMap::from_iter(tips_with_batches.map(|(&group, tip)| {
            // Whoever passes the plan on could omit a header whose batch only this node holds.
            let own_height = chains.get(&group).map_or(0, |chain| chain.tip.get_stored_height());
            (group, self.plan.get_surviving_height(group).max(own_height.min(tip.height)))
        }));
        // The approvals of two groups can come from different versions of the plan.
        let own = self.plan.participants.get(&node.operator);
        chains.retain(|group, _| own.is_some_and(|own| own.anchor_votes.contains_key(group)));
        self.check_dependencies(&chains)?;
        self.install_keys(|| {
            node.discard_abandoned_history(&self.config, self.plan.get_new_epoch(), &heights)?;
            for (group, disk) in &node.disks {
                let (qc, tc) = self.plan.create_anchor_certificates(*group, &tips[group]);
                tips[group].install_anchor(disk.clone(), qc, tc)?;
            }
            Ok(())
        })
    }

    /// Saves `committee.toml` before `update_disks` and replaces the keys after it, so that a
    /// participant's node cannot start in between.
    fn install_keys(&self, update_disks: impl FnOnce() -> Result<()>) -> Result<()> {
        let new_config = self.select_keys(self.chain.latest())?;
        let committee_path = qcx_config::get_committee_path(&self.config.genesis_file);
        qcx_config::save_committees(&committee_path, &self.chain)?;
        update_disks()?;
        for (new_path, path) in [
            (&new_config.signing_key_file, &self.config.signing_key_file),
            (&new_config.tls_key_file, &self.config.tls_key_file),
        ] {
            replace_file(new_path, path)
                .with_context(|| format!("cannot replace {}", path.display()))?;
        }
        Ok(())
    }
}

/// The rename is durable on return. It does nothing if both paths are equal.
fn replace_file(source_path: &Path, path: &Path) -> std::io::Result<()> {
    std::fs::rename(source_path, path)?;
    std::fs::File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
}
