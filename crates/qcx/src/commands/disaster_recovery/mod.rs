mod node_files;
mod output;

use crate::context::Context;
use crate::json_file::{PendingFile, read_json, read_text_bytes};
use crate::report::Report;
use anyhow::{Context as _, Result};
use node_files::{NodeFiles, check_key_owner};
use output::describe_plan;
use qcx_node::NodeConfig;
use qcx_operations::recovery::{Plan, Recovery, RecoveryOptions};
use qcx_protocol::header::SignedHeader;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::{Committee, Genesis, GroupId, OperatorId, QUORUM};
use serde::Deserialize;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// A plan has about 200 bytes for each refund since genesis.
const MAX_PLAN_BYTES: u64 = 16 << 30;

/// Restart a venue after three or four operators have lost their disks
///
/// Stop all nodes and run `qcx restore` first. The operators pass one plan file around. Each step
/// runs on every node of at least three operators before the next step begins. The recovery
/// replaces their keys. Follow docs/recovery.md.
#[derive(clap::Args)]
pub struct Arguments {
    step: Step,
    /// The plan file, which the first `join` creates
    #[arg(value_name = "FILE")]
    plan_path: PathBuf,
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    config_path: PathBuf,
    /// For `join` and `approve`: the groups with fewer than three intact disks, which may lose receipts
    #[arg(long = "lost-group", value_name = "NUMBER,...", value_delimiter = ',')]
    lost_groups: Vec<GroupId>,
    /// For `join` and `approve`: a client's receipt, which keeps the last blocks of a lost group. Repeat for several
    #[arg(long = "receipt", value_name = "FILE")]
    receipt_paths: Vec<PathBuf>,
    /// After `supersede`: the seat whose report is missing or false. It counts as the one faulty operator
    #[arg(long, value_name = "SEAT")]
    faulty_operator: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Step {
    /// Add this node's heights and the operator's new public keys to the plan
    Join,
    /// Sign the surviving heights that the plan shows. The node then starts only after `apply`
    Approve,
    /// Install the approved plan and the new keys
    Apply,
    /// Complete only the key rotation of a plan that has an approval, so that a new plan can follow it
    Abandon,
    /// Report what this operator has signed, so that this plan can replace ones that cannot be certified
    Supersede,
}

pub fn run(_: &Context, arguments: Arguments) -> Result<Report> {
    let Arguments { step, plan_path, config_path, lost_groups, receipt_paths, faulty_operator } =
        arguments;
    let config = NodeConfig::load(&config_path)?;
    check_key_owner(&config.signing_key_file)?;
    let genesis = qcx_config::load_genesis(&config.genesis_file)?;
    let topology = qcx_config::load_topology(&config.topology_file)?;
    let committee_path = qcx_config::get_committee_path(&config.genesis_file);
    let chain = qcx_config::load_committees(&committee_path, &genesis)?;
    let options = RecoveryOptions {
        lost_groups: lost_groups.into_iter().collect(),
        receipt_headers: receipt_paths
            .iter()
            .map(|path| load_header(path, &genesis))
            .collect::<Result<_>>()?,
        faulty_operator: faulty_operator.map(OperatorId::try_from).transpose()?,
    };
    let plan = match step == Step::Join && !plan_path.try_exists()? {
        true => Plan::new(&chain, UNIX_EPOCH.elapsed()?.as_millis() as u64),
        false => load_plan(&plan_path)?,
    };
    // `apply` leaves the plan unchanged, and saves a copy beside the configuration.
    let file = PendingFile::create(if step == Step::Apply { &config_path } else { &plan_path })?;
    let files = NodeFiles::open(&config_path, &config, chain.latest(), &plan)?;
    let mut recovery = Recovery::new(&genesis, &topology, chain, &files, options, plan)?;
    let mut omitted_groups = Vec::new();
    match step {
        Step::Join => {
            files.node.check_stored_epochs(&config)?;
            for (group, height) in recovery.join_plan()? {
                files.node.write_join_marker(group, height)?;
            }
        }
        Step::Approve => omitted_groups = recovery.approve_plan()?,
        Step::Apply => recovery.apply_plan()?,
        Step::Abandon => return abandon_plan(recovery, file),
        Step::Supersede => recovery.supersede_plans()?,
    }
    if step != Step::Apply {
        file.write_json(&recovery.plan)?;
    }
    Ok(describe_plan(&recovery.plan, &genesis, &omitted_groups))
}

fn load_plan(path: &Path) -> Result<Plan> {
    #[derive(Deserialize)]
    struct Format {
        format_version: u32,
    }
    let describe_error = || format!("{} is not a valid recovery plan", path.display());
    let bytes = read_text_bytes(path, MAX_PLAN_BYTES)?;
    let plan = serde_json::from_slice(&bytes);
    if plan.is_err()
        && let Ok(Format { format_version }) = serde_json::from_slice(&bytes)
    {
        Plan::check_format_version(format_version).with_context(describe_error)?;
    }
    plan.with_context(describe_error)
}

fn load_header(path: &Path, genesis: &Genesis) -> Result<SignedHeader> {
    let describe_error = || format!("{} is not a valid receipt of this venue", path.display());
    let receipt: Receipt = read_json(path)?.with_context(describe_error)?;
    receipt.verify(&Committee::from_genesis(genesis)).with_context(describe_error)?;
    Ok(receipt.certificate)
}

fn abandon_plan(mut recovery: Recovery, file: PendingFile) -> Result<Report> {
    let is_abandoned = recovery.sign_abandonment()?;
    file.write_json(&recovery.plan)?;
    let signature_count = recovery.plan.change_signatures.len();
    let text = if is_abandoned {
        recovery.abandon_plan()?;
        "This node has abandoned the plan. When all have, start a new plan. Start no node before it is applied".to_owned()
    } else {
        format!(
            "Signatures: {signature_count} of {QUORUM} required. Then repeat this step on this node"
        )
    };
    Ok(Report::new(text, json!({"signature_count": signature_count, "is_abandoned": is_abandoned})))
}
