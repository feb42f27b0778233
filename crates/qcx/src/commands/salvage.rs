use crate::context::Context;
use crate::report::{Report, print_notice};
use anyhow::Result;
use qcx_node::NodeConfig;
use serde_json::json;
use std::path::PathBuf;

/// Recover the batches that damage has made unreadable in a stopped node's history
///
/// Run it before `qcx disaster-recovery join` if no other operator has an intact disk. Otherwise just
/// start the node, which repairs its history from its peers. Only batches with valid certificates are
/// stored, only index files are deleted, and the command can be repeated.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    config_path: PathBuf,
    /// Also take batches from this group-N directory of any operator's data directory, backup or
    /// archive. Repeat for several
    #[arg(long = "from", value_name = "DIRECTORY")]
    source_directories: Vec<PathBuf>,
}

pub fn run(_: &Context, arguments: Arguments) -> Result<Report> {
    let config = NodeConfig::load(&arguments.config_path)?;
    let summaries = qcx_node::salvage::salvage_history(&config, &arguments.source_directories)?;
    for summary in summaries.iter().filter(|summary| summary.unusable_batch_count > 0) {
        print_notice(format_args!(
            "warning: group {} lacks the batch at height {}, so {} later batches are unusable; if any copy has it, repeat with --from",
            summary.group,
            summary.height + 1,
            summary.unusable_batch_count
        ));
    }
    let columns =
        ["group", "height", "salvaged_batch_count", "missing_batch_count", "unusable_batch_count"];
    Ok(Report::from_rows("groups", &columns, summaries.iter().map(|row| json!(row)).collect()))
}
