use super::operator::{OperatorDescriptor, check_absent};
use super::venue::describe_genesis;
use crate::context::Context;
use crate::report::Report;
use anyhow::{Result, ensure};
use qcx_cluster::balance_shards;
use qcx_protocol::genesis::{Authority, DEFAULT_CHECKPOINT_INTERVAL, GENESIS_FORMAT_VERSION};
use qcx_protocol::protection::DEFAULT_BAND_PPM;
use qcx_protocol::topology::{NodeAddress, Topology};
use qcx_protocol::*;
use qcx_workload::Listing;
use std::path::PathBuf;

/// Combine four operator descriptors, the markets and the authorities' public keys into a venue
///
/// Writes genesis.toml and topology.toml. It needs no private key, and the same arguments always give
/// the same cluster ID, so each operator can repeat it.
#[derive(clap::Args)]
#[command(after_help = "Example:
  qcx genesis alpha.toml beta.toml gamma.toml delta.toml --name production --groups 2 \\
    --markets markets.csv --custodians KEY,KEY,KEY --administrators KEY,KEY,KEY")]
pub struct Arguments {
    /// The four operator.toml files, in seat order
    #[arg(value_name = "DESCRIPTOR", required = true, num_args = OPERATOR_COUNT, action = clap::ArgAction::Set)]
    descriptor_paths: Vec<PathBuf>,
    /// The venue's name
    #[arg(long)]
    name: String,
    /// CSV with the columns pair,base,quote,tick_size,lot_size,shard and optionally expected_load
    /// and band_percent
    ///
    /// band_percent is the pair's dynamic band. It is 10 by default, and 0 disables the band.
    #[arg(long = "markets", value_name = "FILE")]
    markets_path: PathBuf,
    /// Public keys that approve registrations and deposits, separated by commas
    #[arg(long, value_name = "KEYS", required = true, value_delimiter = ',')]
    custodians: Vec<PublicKey>,
    /// Number of custodians that must approve [default: a majority]
    #[arg(long, value_name = "COUNT")]
    custodian_threshold: Option<u8>,
    /// Public keys that approve listings and trading rules, separated by commas
    #[arg(long, value_name = "KEYS", required = true, value_delimiter = ',')]
    administrators: Vec<PublicKey>,
    /// Number of administrators that must approve [default: a majority]
    #[arg(long, value_name = "COUNT")]
    administrator_threshold: Option<u8>,
    /// Number of consensus groups, each of which can run on its own machines
    ///
    /// `qcx admin move-shards` can later move shards to added groups. This number is
    /// at most the number of shards. Each further group on one machine costs CPU time and latency.
    #[arg(long = "groups", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    group_count: u16,
    #[command(flatten)]
    sealing: SealingArguments,
    /// The directory for the two files
    #[arg(long = "output", short, value_name = "DIR", default_value = ".")]
    output_directory: PathBuf,
}

#[derive(Default, PartialEq, clap::Args)]
pub struct SealingArguments {
    /// Seal orders, so that no operator can read one before its position is final [default]
    #[arg(long = "sealed", conflicts_with = "is_unsealed")]
    is_sealed: bool,
    /// Let each operator read every order as it arrives, which costs less CPU time
    #[arg(long = "unsealed")]
    is_unsealed: bool,
}

impl SealingArguments {
    pub fn is_sealed(&self) -> bool {
        self.is_sealed || !self.is_unsealed
    }
}

pub fn run(_: &Context, arguments: Arguments) -> Result<Report> {
    let paths = ["genesis.toml", "topology.toml"]
        .map(|file_name| arguments.output_directory.join(file_name));
    check_absent(&paths)?;
    let descriptors = load_descriptors(&arguments.descriptor_paths, arguments.sealing.is_sealed())?;
    let listing = Listing::read(&arguments.markets_path)?;
    let (shard_loads, group_count) = (listing.compute_shard_loads(), arguments.group_count);
    ensure!(
        usize::from(group_count) <= shard_loads.len(),
        "--groups {group_count} exceeds the {} shards of {}; assign its pairs to more shards",
        shard_loads.len(),
        arguments.markets_path.display()
    );
    let genesis = Genesis {
        format_version: GENESIS_FORMAT_VERSION,
        name: arguments.name,
        checkpoint_interval: DEFAULT_CHECKPOINT_INTERVAL,
        shard_groups: balance_shards(&shard_loads, group_count),
        dynamic_bands: listing.to_initial_bands(DEFAULT_BAND_PPM),
        assets: listing.assets,
        operators: std::array::from_fn(|index| descriptors[index].operator.clone()),
        custodians: create_authority(arguments.custodians, arguments.custodian_threshold),
        administrators: create_authority(
            arguments.administrators,
            arguments.administrator_threshold,
        ),
        markets: listing.markets,
    };
    genesis.validate()?;
    let [genesis_path, topology_path] = paths;
    qcx_config::save_topology(&topology_path, &create_topology(&genesis, &descriptors)?)?;
    qcx_config::save_genesis(&genesis_path, &genesis)?;
    let mut report = describe_genesis(&genesis);
    report.text += &format!(
        "\n\nSend {} and {} to every operator and client",
        genesis_path.display(),
        topology_path.display()
    );
    Ok(report)
}

fn load_descriptors(paths: &[PathBuf], is_sealed: bool) -> Result<Vec<OperatorDescriptor>> {
    let mut descriptors = Vec::<OperatorDescriptor>::new();
    for path in paths {
        let descriptor = OperatorDescriptor::load(path, is_sealed)?;
        let name = &descriptor.operator.name;
        let is_unique = descriptors.iter().all(|other| other.operator.name != *name);
        ensure!(is_unique, "{}: operator name {name:?} occurs more than once", path.display());
        ensure!(!descriptor.nodes.is_empty(), "{}: nodes is empty", path.display());
        for address in
            descriptor.nodes.iter().flat_map(|node| [&node.client_address, &node.peer_address])
        {
            ensure!(
                qcx_config::split_address(address).is_some(),
                "{}: address {address:?} is not HOST:PORT",
                path.display()
            );
        }
        descriptors.push(descriptor);
    }
    Ok(descriptors)
}

fn create_authority(keys: Vec<PublicKey>, threshold: Option<u8>) -> Authority {
    let majority = u8::try_from(keys.len() / 2 + 1).unwrap_or(u8::MAX);
    Authority { threshold: threshold.unwrap_or(majority), keys }
}

/// Assigns the groups to each operator's nodes in round-robin order.
fn create_topology(genesis: &Genesis, descriptors: &[OperatorDescriptor]) -> Result<Topology> {
    let groups = genesis.list_groups();
    let mut topology = Topology::default();
    for (operator, descriptor) in OperatorId::ALL.into_iter().zip(descriptors) {
        let (name, node_count, group_count) =
            (&descriptor.operator.name, descriptor.nodes.len(), groups.len());
        ensure!(
            node_count <= group_count,
            "operator {name:?} has {node_count} nodes for only {group_count} groups; raise --groups"
        );
        topology.nodes.extend(descriptor.nodes.iter().enumerate().map(|(index, node)| {
            NodeAddress {
                operator,
                groups: groups.iter().copied().skip(index).step_by(node_count).collect(),
                client_address: node.client_address.clone(),
                peer_address: node.peer_address.clone(),
            }
        }));
    }
    Ok(topology)
}
