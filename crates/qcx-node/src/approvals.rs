//! Keeps a node from starting between its approval of a recovery plan and the application of one.
//!
//! An approval states what the node's disk holds. If the node voted again, the former chain could
//! commit a block that the anchor omits. The record is beside the signing key, because it must
//! outlive the data directory.

use crate::abandoned_history::load_recoveries;
use crate::{NodeConfig, NodeError};
use qcx_protocol::{Digest, Epoch, GroupId};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalFile {
    approvals: Vec<Approval>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Approval {
    cluster_id: Digest,
    /// A plan's ID can exceed TOML's integers.
    plan_id: String,
    /// The epoch before the plan's key rotations.
    previous_epoch: Epoch,
    digest: Digest,
}

fn get_approval_path(config: &NodeConfig) -> PathBuf {
    config.signing_key_file.with_extension("approvals.toml")
}

fn load_approval_file(config: &NodeConfig) -> Result<ApprovalFile, NodeError> {
    let path = get_approval_path(config);
    Ok(if path.try_exists()? { qcx_config::load_toml(&path)? } else { ApprovalFile::default() })
}

/// Returns the digest of the version of the plan `plan_id` that this node has approved.
pub fn load_approval(config: &NodeConfig, plan_id: u64) -> Result<Option<Digest>, NodeError> {
    let mut approvals = load_approval_file(config)?.approvals.into_iter();
    Ok(approvals.find(|other| other.plan_id == plan_id.to_string()).map(|approval| approval.digest))
}

/// The node then refuses to start until `recoveries.toml` lists a recovery after `previous_epoch`.
pub fn save_approval(
    config: &NodeConfig,
    cluster_id: Digest,
    plan_id: u64,
    previous_epoch: Epoch,
    digest: Digest,
) -> Result<(), NodeError> {
    let (mut file, plan_id) = (load_approval_file(config)?, plan_id.to_string());
    file.approvals.retain(|other| other.plan_id != plan_id);
    file.approvals.push(Approval { cluster_id, plan_id, previous_epoch, digest });
    Ok(qcx_config::save_toml(&get_approval_path(config), &file)?)
}

/// Once a later recovery is listed, a group's directory that has not applied it refuses to open.
pub(crate) fn check_approvals_are_applied(
    config: &NodeConfig,
    cluster_id: Digest,
) -> Result<(), NodeError> {
    let recoveries = load_recoveries(config, cluster_id, GroupId(0))?;
    let recovered_epoch = recoveries.into_keys().max().unwrap_or(0);
    let unapplied = load_approval_file(config)?.approvals.into_iter().rfind(|approval| {
        approval.cluster_id == cluster_id && u64::from(approval.previous_epoch) >= recovered_epoch
    });
    unapplied
        .map_or(Ok(()), |Approval { plan_id, .. }| Err(NodeError::UnappliedApproval { plan_id }))
}
