use super::backup::{BackupTarget, describe_summaries};
use crate::context::Context;
use crate::report::{Report, print_notice};
use anyhow::Result;
use qcx_node::NodeConfig;
use qcx_protocol::{GroupId, Height};

/// Fill a stopped node's empty data directory from a backup
///
/// Then run `qcx node`, without `qcx init`. The node catches up from the other three operators
/// before it votes. If they have lost their disks too, run `qcx disaster-recovery` first.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: BackupTarget,
    /// Restore only this group. Repeat for several
    #[arg(long = "group", value_name = "NUMBER")]
    groups: Vec<GroupId>,
    /// Omit the history from this height on, when `qcx disaster-recovery` asks for it
    #[arg(long, value_name = "HEIGHT", requires = "groups")]
    below_height: Option<Height>,
}

pub fn run(_: &Context, Arguments { target, groups, below_height }: Arguments) -> Result<Report> {
    let config = NodeConfig::load(&target.config_path)?;
    let summaries =
        qcx_node::maintenance::restore_backup(&config, &target.location, &groups, below_height)?;
    for (group, summary) in summaries.iter().filter(|(_, summary)| summary.missing_batch_count > 0)
    {
        print_notice(format_args!(
            "warning: {} old batches of group {group} are damaged in the backup; the node fetches them from its peers, or else `qcx salvage --from` adds another copy",
            summary.missing_batch_count
        ));
    }
    Ok(describe_summaries(summaries))
}
