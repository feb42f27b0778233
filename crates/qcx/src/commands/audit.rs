use crate::context::Context;
use crate::report::{Report, format_table};
use anyhow::{Context as _, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish};
use qcx_node::NodeConfig;
use qcx_node::maintenance::{GroupDisks, open_directory_read_only, open_groups_read_only};
use qcx_protocol::{Genesis, GroupId};
use qcx_replica::audit::audit_group;
use serde_json::json;
use std::path::PathBuf;

/// Replay stored history and check every signature, result, the fair order and conservation
///
/// The audit changes no file, so the node may be running. It fails at the first violation or gap.
#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file of the node whose history and archive to audit
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    config_path: PathBuf,
    /// Audit this copy of a data directory instead, which needs no private key
    #[arg(
        long,
        value_name = "DIRECTORY",
        requires = "genesis_path",
        conflicts_with = "config_path"
    )]
    data_directory: Option<PathBuf>,
    /// The genesis file for --data-directory
    #[arg(long = "genesis", value_name = "FILE", requires = "data_directory")]
    genesis_path: Option<PathBuf>,
    /// Audit only this group
    #[arg(long, value_name = "ID")]
    group: Option<GroupId>,
}

fn open_disks(arguments: &Arguments) -> Result<(Genesis, GroupDisks)> {
    if let (Some(directory), Some(genesis_path)) =
        (&arguments.data_directory, &arguments.genesis_path)
    {
        let genesis = qcx_config::load_genesis(genesis_path)?;
        let disks = open_directory_read_only(directory, &genesis)?;
        ensure!(!disks.is_empty(), "{} holds no group-<N> directory", directory.display());
        return Ok((genesis, disks));
    }
    let config = NodeConfig::load(&arguments.config_path)?;
    Ok((qcx_config::load_genesis(&config.genesis_file)?, open_groups_read_only(&config)?))
}

pub fn run(_: &Context, arguments: Arguments) -> Result<Report> {
    let (genesis, mut disks) = open_disks(&arguments)?;
    if let Some(selected) = arguments.group {
        disks.retain(|&group, _| group == selected);
        ensure!(!disks.is_empty(), "the data directory does not hold group {selected}");
    }
    let mut rows = Vec::new();
    for (group, disk) in disks {
        let bar = ProgressBar::new(0).with_finish(ProgressFinish::AndClear);
        let report = audit_group(&genesis, group, disk, |height, last_height| {
            bar.set_length(last_height);
            bar.set_position(height);
        });
        rows.push(json!(report.with_context(|| format!("the audit of group {group} failed"))?));
    }
    let table =
        format_table(&["group", "height", "request_count", "event_count", "fill_count"], &rows);
    Ok(Report::new(format!("{table}\nThe audit found no violation."), json!({"groups": rows})))
}
