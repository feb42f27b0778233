use crate::context::Context;
use crate::failure::{Failure, FailureKind};
use crate::json_file::{PendingFile, read_json};
use crate::report::Report;
use anyhow::{Context as _, Result, ensure};
use qcx_consensus::{Conflict, Evidence};
use qcx_node::NodeStatus;
use qcx_protocol::committee::CertifiedCommitteeChange;
use qcx_protocol::{Committee, CommitteeChain};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::path::{Path, PathBuf};

const FORMAT_VERSION: u32 = 1;

/// Export or verify proof that an operator signed two conflicting statements
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Collect the proofs that running nodes hold, and save them
    Export {
        /// The file to write. It is not written if there is no proof
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// Ask this status address instead of the local cluster's. Repeat for several nodes
        #[arg(long = "node", value_name = "HOST:PORT")]
        status_addresses: Vec<String>,
    },
    /// Verify exported proofs offline, from the genesis file alone. Exit code 5 if one is invalid
    Verify {
        /// A file written by `qcx evidence export`
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// The trusted genesis file [default: <cluster>/genesis.toml]
        #[arg(long = "genesis", value_name = "FILE")]
        genesis_path: Option<PathBuf>,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EvidenceFile {
    format_version: u32,
    /// Prove the keys that joined after genesis.
    committee_changes: Vec<CertifiedCommitteeChange>,
    proofs: Vec<Evidence>,
}

pub fn run(context: &Context, Arguments { command }: Arguments) -> Result<Report> {
    let mut chain = CommitteeChain::from_genesis(&match &command {
        Command::Verify { genesis_path: Some(path), .. } => qcx_config::load_genesis(path)?,
        _ => context.load_genesis()?,
    });
    match command {
        Command::Export { path, mut status_addresses } => {
            if status_addresses.is_empty() {
                let cluster = context.open_local_cluster().context("no --node was given")?;
                let addresses =
                    cluster.nodes.iter().map(|node| node.info.status_address.to_string());
                status_addresses.extend(addresses);
            }
            export_proofs(&mut chain, &status_addresses, &path)
        }
        Command::Verify { path, .. } => {
            let proofs = verify_file(&mut chain, read_json(&path)?).map_err(|error| {
                let (path, cluster_id) = (path.display(), chain.latest().cluster_id);
                let message = format!("{path} is not evidence for cluster {cluster_id}: {error:#}");
                Failure::new(FailureKind::InvalidReceipt, message)
            })?;
            let report = Report::new("Valid evidence", json!({"is_valid": true}));
            Ok(report.merge("\n", describe_proofs(&chain, &proofs)))
        }
    }
}

fn export_proofs(chain: &mut CommitteeChain, addresses: &[String], path: &Path) -> Result<Report> {
    let (file, mut proofs, mut errors) = (PendingFile::create(path)?, Vec::new(), Vec::new());
    for address in addresses {
        let received = fetch_proofs(chain, address)
            .inspect_err(|error| errors.push(format!("Cannot use node {address}: {error:#}\n")));
        for proof in received.into_iter().flatten() {
            if !proofs.contains(&proof) {
                proofs.push(proof);
            }
        }
    }
    let (warnings, json) =
        (errors.concat(), json!({"failed_node_count": errors.len(), "proofs": []}));
    if errors.len() == addresses.len() {
        return Err(Failure::new(FailureKind::Unavailable, warnings.trim_end()).into());
    }
    if proofs.is_empty() {
        return Ok(Report::new(format!("{warnings}No evidence was found."), json));
    }
    let table = describe_proofs(chain, &proofs);
    let committee_changes = chain.changes().to_vec();
    file.write_json(&EvidenceFile { format_version: FORMAT_VERSION, committee_changes, proofs })?;
    Ok(Report::new(format!("{warnings}Saved {}", path.display()), json).merge("\n", table))
}

fn fetch_proofs(chain: &mut CommitteeChain, address: &str) -> Result<Vec<Evidence>> {
    let status: NodeStatus =
        serde_json::from_str(&qcx_cluster::fetch_endpoint(address, "/status")?)?;
    ensure!(
        status.cluster_id == chain.latest().cluster_id,
        "it serves cluster {}",
        status.cluster_id
    );
    chain.apply_changes(&status.committee_changes).context("committee_changes")?;
    let proofs = status.groups.into_iter().flat_map(|group| group.ordering.evidence);
    verify_proofs(chain, proofs.collect())
}

fn verify_file(
    chain: &mut CommitteeChain,
    file: serde_json::Result<EvidenceFile>,
) -> Result<Vec<Evidence>> {
    let EvidenceFile { format_version, committee_changes, proofs } = file?;
    ensure!(
        format_version == FORMAT_VERSION,
        "format_version is {format_version}; expected {FORMAT_VERSION}"
    );
    ensure!(!proofs.is_empty(), "proofs is empty");
    chain.apply_changes(&committee_changes).context("committee_changes")?;
    verify_proofs(chain, proofs)
}

/// The committee whose key signed `proof`, or else the latest.
fn select_committee<'a>(chain: &'a CommitteeChain, proof: &Evidence) -> &'a Committee {
    let mut former_committees = (0..chain.epoch()).flat_map(|epoch| chain.get_committee(epoch));
    former_committees.find(|committee| proof.verify(committee).is_ok()).unwrap_or(chain.latest())
}

fn verify_proofs(chain: &CommitteeChain, proofs: Vec<Evidence>) -> Result<Vec<Evidence>> {
    for (index, proof) in proofs.iter().enumerate() {
        proof.verify(select_committee(chain, proof)).with_context(|| format!("proofs[{index}]"))?;
    }
    Ok(proofs)
}

fn describe_proofs(chain: &CommitteeChain, proofs: &[Evidence]) -> Report {
    let rows = proofs.iter().map(|proof| {
        let (conflict, group, view) = match &proof.conflict {
            Conflict::Proposals([first, _]) => {
                ("proposals", first.statement.group, Some(first.statement.block.view))
            }
            Conflict::Votes([first, _]) => {
                ("votes", first.statement.group, Some(first.statement.block.view))
            }
            Conflict::Segments([first, _]) => ("segments", first.statement.group, None),
        };
        let operator = &select_committee(chain, proof).operators[proof.operator.index()];
        json!({
            "operator": operator.name,
            "conflict": conflict,
            "group": group,
            "view": view,
            "signing_key": operator.signing_key,
        })
    });
    let columns = ["operator", "conflict", "group", "view", "signing_key"];
    Report::from_rows("proofs", &columns, rows.collect())
}
