use crate::commands::genesis::SealingArguments;
use crate::context::Context;
use crate::report::{Report, join_values};
use anyhow::{Result, ensure};
use qcx_cluster::{Cluster, ClusterSpec, DEFAULT_GROUP_COUNT, ProcessMode};
use qcx_protocol::genesis::Market;
use qcx_protocol::{Amount, AssetId, PairId, ShardId};
use qcx_workload::Listing;
use serde_json::json;
use std::path::PathBuf;

const MAX_PRINTED_PAIRS: usize = 6;

/// Create the cluster directory if necessary, and start its nodes in the background
///
/// The directory holds all private keys, so the cluster is for development only. For an existing
/// directory, the command starts the nodes that are not running.
#[derive(Default, PartialEq, clap::Args)]
pub struct Arguments {
    /// A markets.csv file [default: BTC-USD and ETH-USD in shard 0, SOL-USD in shard 1]
    #[arg(long = "markets", value_name = "FILE")]
    markets_path: Option<PathBuf>,
    #[arg(long = "groups", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    #[arg(help = format!("Consensus groups that order the shards [default: {DEFAULT_GROUP_COUNT} per cell]"))]
    group_count: Option<u16>,
    /// Node processes per operator, at most one per group [default: 1]
    #[arg(long = "cells", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    cell_count: Option<u16>,
    /// The genesis file's checkpoint_interval; a small one lets you try archives and pruning
    #[arg(long, value_name = "COST", value_parser = clap::value_parser!(u64).range(1..))]
    checkpoint_interval: Option<u64>,
    #[command(flatten)]
    sealing: SealingArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let directory = context.cluster_directory.display().to_string();
    let mut cluster = if context.is_local_cluster() {
        ensure!(
            arguments == Arguments::default(),
            "{directory} already holds a cluster, whose markets, groups, cells and sealing are fixed; \
             omit those options or choose another --cluster directory"
        );
        context.open_local_cluster()?
    } else {
        Cluster::create(
            &context.cluster_directory,
            &create_spec(&arguments)?,
            &std::env::current_exe()?,
            ProcessMode::Detached,
        )?
    };
    cluster.start().map_err(|error| {
        anyhow::anyhow!("{error}\n`qcx cluster down` stops the nodes that did start")
    })?;

    let (node_count, shard_count) = (cluster.nodes.len(), cluster.genesis.shard_groups.len());
    let pairs: Vec<_> = cluster.genesis.markets.iter().map(|market| &market.name).collect();
    let text = format!(
        "{node_count} nodes are running in {directory}\nPairs: {}{}\nStop them with `qcx cluster down`",
        join_values(pairs.iter().take(MAX_PRINTED_PAIRS)),
        if pairs.len() > MAX_PRINTED_PAIRS { ", ..." } else { "" },
    );
    let json = json!({
        "directory": directory,
        "cluster_id": cluster.genesis.compute_cluster_id(),
        "node_count": node_count,
        "shard_count": shard_count,
        "pairs": pairs,
    });
    Ok(Report::new(text, json))
}

fn create_spec(arguments: &Arguments) -> Result<ClusterSpec> {
    let spec = match arguments.markets_path.as_deref().map(Listing::read).transpose()? {
        Some(listing) => ClusterSpec {
            shard_loads: listing.compute_shard_loads(),
            dynamic_bands: listing.to_initial_bands(0),
            ..ClusterSpec::new(listing.assets, listing.markets)
        },
        None => create_sample_spec(),
    };
    let cell_count = arguments.cell_count.unwrap_or(1);
    let group_count =
        arguments.group_count.unwrap_or(cell_count.saturating_mul(DEFAULT_GROUP_COUNT));
    let checkpoint_interval = arguments.checkpoint_interval.unwrap_or(spec.checkpoint_interval);
    Ok(ClusterSpec {
        group_count,
        cell_count,
        checkpoint_interval,
        is_sealed: arguments.sealing.is_sealed(),
        ..spec
    })
}

pub fn create_sample_spec() -> ClusterSpec {
    let assets = ["USD", "BTC", "ETH", "SOL"];
    let create_market = |base: u32, shard, lots_per_unit: u128| Market {
        pair: PairId(base - 1),
        name: format!("{}-USD", assets[base as usize]),
        shard: ShardId(shard),
        base: AssetId(base),
        quote: AssetId(0),
        tick_size: Amount(Amount::ONE.0 / 100),
        lot_size: Amount(Amount::ONE.0 / lots_per_unit),
    };
    let markets =
        vec![create_market(1, 0, 10_000), create_market(2, 0, 1_000), create_market(3, 1, 100)];
    ClusterSpec::new(assets.map(String::from).into(), markets)
}
