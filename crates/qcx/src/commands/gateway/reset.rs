use crate::context::Context;
use crate::report::Report;
use anyhow::{Result, ensure};
use qcx_gateway::{GatewayConfig, reset_store};
use qcx_protocol::{Committee, ShardId};
use serde_json::json;
use std::path::Path;

/// Empty a stopped gateway's data directory after a disaster recovery, except for some shards
#[derive(clap::Args)]
pub struct Arguments {
    /// A shard that "stays in" an added group, as the recovery's output says; repeat it for each
    #[arg(long = "keep-shard", value_name = "SHARD", required = true)]
    kept_shards: Vec<ShardId>,
}

pub fn run(context: &Context, config_path: &Path, arguments: Arguments) -> Result<Report> {
    let (genesis, Arguments { kept_shards }) = (context.load_genesis()?, arguments);
    for shard in &kept_shards {
        ensure!(genesis.get_group(*shard).is_some(), "--keep-shard {shard}: no such shard");
    }
    let directory = GatewayConfig::load(config_path)?.data_directory;
    ensure!(directory.is_dir(), "data_directory {} does not exist", directory.display());
    reset_store(&directory, Committee::from_genesis(&genesis).cluster_id, &kept_shards)?;
    let text = "The gateway reads the other shards again. FIX clients must log on with a reset.";
    Ok(Report::new(text.to_owned(), json!({"kept_shards": kept_shards})))
}
