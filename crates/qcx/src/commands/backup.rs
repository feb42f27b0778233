use crate::context::Context;
use crate::report::{Report, print_notice};
use anyhow::Result;
use qcx_archive::{CopySummary, StorageLocation};
use qcx_node::NodeConfig;
use qcx_protocol::GroupId;
use serde_json::json;
use std::path::PathBuf;

/// Copy a node's checkpoints and history to a directory or an S3 bucket
///
/// The node may be running. Only the files that LOCATION lacks are copied. They and their copies are
/// verified, and so is 1 GiB of each group's older files, in rotation. A failed backup leaves the previous one unchanged. Keys, configuration and archived
/// history are not included.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: BackupTarget,
    /// Verify every file and its copy, however old
    #[arg(long = "verify-all")]
    is_verifying_all: bool,
}

const REVERIFIED_BYTES: u64 = 1 << 30;

#[derive(clap::Args)]
pub struct BackupTarget {
    /// A directory, or s3://bucket/prefix with the AWS_* environment variables
    pub location: StorageLocation,
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    pub config_path: PathBuf,
}

pub fn describe_summaries(summaries: Vec<(GroupId, CopySummary)>) -> Report {
    let rows = summaries.into_iter().map(|(group, CopySummary { file_count, byte_count, .. })| {
        json!({"group": group, "copied_files": file_count, "copied_bytes": byte_count})
    });
    Report::from_rows("groups", &["group", "copied_files", "copied_bytes"], rows.collect())
}

pub fn run(_: &Context, Arguments { target, is_verifying_all }: Arguments) -> Result<Report> {
    let config = NodeConfig::load(&target.config_path)?;
    let byte_count = if is_verifying_all { u64::MAX } else { REVERIFIED_BYTES };
    let summaries = qcx_node::maintenance::create_backup(&config, &target.location, byte_count)?;
    for (group, summary) in summaries.iter().filter(|(_, summary)| summary.missing_batch_count > 0)
    {
        print_notice(format_args!(
            "warning: the node lacks {} old batches of group {group}, and no peer can supply them; keep all earlier backups and archives",
            summary.missing_batch_count
        ));
    }
    for (group, summary) in summaries.iter().filter(|(_, summary)| summary.damaged_file_count > 0) {
        print_notice(format_args!(
            "warning: {} files in the backup of group {group} are damaged or absent, and the node has archived or pruned them. The backup keeps what remains; keep your other copies",
            summary.damaged_file_count
        ));
    }
    Ok(describe_summaries(summaries))
}
