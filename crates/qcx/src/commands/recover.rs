use crate::context::Context;
use crate::report::Report;
use anyhow::Result;
use qcx_node::NodeConfig;
use qcx_protocol::GroupId;
use serde_json::json;
use std::path::PathBuf;

/// Let a stopped node rejoin after it and one other operator have both lost their disks
///
/// At its next start only, the node trusts the two surviving operators. If either of them is
/// Byzantine or runs from an old copy of its disk, final fills can be lost. Follow
/// docs/recovery.md.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    config_path: PathBuf,
    /// A group that has lost two disks. Repeat for several
    #[arg(long = "group", value_name = "NUMBER", required = true)]
    groups: Vec<GroupId>,
    /// The seat, from 0 to 3, of the other operator that has lost its disk
    #[arg(long, value_name = "SEAT")]
    lost_operator: u8,
}

pub fn run(
    _: &Context,
    Arguments { config_path, groups, lost_operator }: Arguments,
) -> Result<Report> {
    let config = NodeConfig::load(&config_path)?;
    qcx_node::maintenance::authorize_recovery(&config, &groups, lost_operator.try_into()?)?;
    let text = format!(
        "The next start rejoins without operator {lost_operator}\nNext: qcx node --config {}",
        config_path.display()
    );
    Ok(Report::new(text, json!({"groups": groups, "lost_operator": lost_operator})))
}
