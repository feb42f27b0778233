use crate::context::Context;
use crate::report::{Report, print_notice};
use crate::stored_history::{StoredHistory, parse_time};
use anyhow::Result;
use qcx_archive::{Disposal, PruneSummary, StorageLocation};
use qcx_node::NodeConfig;
use qcx_protocol::Timestamp;
use serde_json::json;
use std::path::PathBuf;

/// Move or delete the history below the height that the administrators have approved
///
/// It takes the files from the data directory and the archive. The node may be running. It first
/// replays to that height, and retains the checkpoint from which audits and new disks start. Without an
/// option, it only does that, and counts the files.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  qcx prune --height-at 2030-01-01
  qcx prune --move-to s3://cold-bucket/qcx")]
pub struct Arguments {
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    config_path: PathBuf,
    /// Move the files to this directory or s3://bucket/prefix, and verify each copy
    #[arg(long = "move-to", value_name = "LOCATION", group = "step")]
    destination: Option<StorageLocation>,
    /// Delete the files
    #[arg(long = "delete", group = "step")]
    is_deleting: bool,
    /// Print each group's last height before this UTC time, for `qcx admin prune-history`
    #[arg(long = "height-at", value_name = "TIME", value_parser = parse_time, group = "step")]
    time: Option<Timestamp>,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let config = NodeConfig::load(&arguments.config_path)?;
    if let Some(time) = arguments.time {
        let stored = StoredHistory::open(context, &arguments.config_path.into())?;
        let rows = stored.disks.keys().map(|&group| {
            // Only that batch proves to an export from `time` that no later one is pruned.
            let height = stored.open_group(group)?.find_height_before(time)?.max(1);
            Ok(json!({"group": group, "height": height}))
        });
        return Ok(Report::from_rows("groups", &["group", "height"], rows.collect::<Result<_>>()?));
    }
    let disposal = match arguments.destination {
        Some(location) => Disposal::MoveTo(location),
        None if arguments.is_deleting => Disposal::Delete,
        None => Disposal::Keep,
    };
    let summaries = qcx_node::maintenance::prune_history(&config, &disposal)?.into_iter();
    let rows = summaries.map(|(group, summary)| {
        let PruneSummary { retention_height, file_count, byte_count, conflict_count } = summary;
        if conflict_count > 0 {
            print_notice(format_args!(
                "warning: the destination had other contents for {conflict_count} files of group {group}; it keeps the damaged or older version of each as <file>.<hash>"
            ));
        }
        json!({"group": group, "retention_height": retention_height, "file_count": file_count, "byte_count": byte_count})
    });
    let columns = ["group", "retention_height", "file_count", "byte_count"];
    Ok(Report::from_rows("groups", &columns, rows.collect()))
}
