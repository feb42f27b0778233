use super::backup::{BackupTarget, describe_summaries};
use crate::context::Context;
use crate::report::Report;
use anyhow::Result;
use qcx_node::NodeConfig;

/// Fill a stopped node's empty data directory from a backup
///
/// Then run `qcx node`, without `qcx init`. The node catches up from the other three operators
/// before it votes.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: BackupTarget,
}

pub fn run(_: &Context, Arguments { target }: Arguments) -> Result<Report> {
    let config = NodeConfig::load(&target.config_path)?;
    Ok(describe_summaries(qcx_node::maintenance::restore_backup(&config, &target.location)?))
}
