use crate::context::Context;
use crate::report::Report;
use anyhow::{Context as _, Result, bail, ensure};
use qcx_config::KeyFile;
use qcx_node::NodeConfig;
use qcx_protocol::Digest;
use serde_json::json;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

/// Create the data directory of a node of a new venue, once
///
/// If the configuration file does not exist, it is written from the genesis.toml, topology.toml and
/// signing.key beside it.
///
/// Never run this to replace a lost disk: the node would vote as if it had never voted. Start `qcx
/// node` on the empty directory instead; it recovers from its peers.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    config_path: PathBuf,
    /// Fail unless the genesis file has this cluster ID, on which the operators agreed
    #[arg(long = "cluster-id", value_name = "HASH")]
    expected_cluster_id: Option<Digest>,
    /// Create added groups that have never run, in a venue that already trades: all groups of a
    /// new node, or the one that you have added to a stopped node
    #[arg(long = "new-group", alias = "new-dedicated-group")]
    is_new_group: bool,
    /// For a new configuration file: which of the operator's nodes this is, from 0
    #[arg(long, value_name = "INDEX")]
    node_index: Option<usize>,
    /// For a new configuration file: the address of the HTTP health and metrics endpoints [default:
    /// 127.0.0.1, on the port after the client and peer ports]
    #[arg(long, value_name = "ADDRESS")]
    status_address: Option<SocketAddr>,
}

pub fn run(_: &Context, arguments: Arguments) -> Result<Report> {
    let config_path = arguments.config_path.display();
    if !arguments.config_path.exists() {
        let config = create_config(&arguments)
            .with_context(|| format!("{config_path} does not exist and cannot be generated"))?;
        // The tuning sections are omitted, so that a later release's defaults apply.
        let mut table = toml::Table::try_from(config)?;
        table.retain(|_, value| !value.is_table());
        qcx_config::save_toml(&arguments.config_path, &table)?;
    }
    let config = NodeConfig::load(&arguments.config_path)?;
    let cluster_id = qcx_config::load_genesis(&config.genesis_file)?.compute_cluster_id();
    if let Some(expected) = arguments.expected_cluster_id {
        ensure!(
            cluster_id == expected,
            "{} has cluster ID {cluster_id}; expected {expected}",
            config.genesis_file.display()
        );
    }
    if arguments.is_new_group {
        qcx_node::initialize_added_groups(&config)?;
    } else {
        qcx_node::initialize(&config)?;
    }
    let data_directory = config.data_directory.display().to_string();
    Ok(Report::new(
        format!(
            "Initialized {data_directory} for cluster {cluster_id}\nNext: qcx node --config {config_path}"
        ),
        json!({"data_directory": data_directory, "cluster_id": cluster_id}),
    ))
}

fn create_config(arguments: &Arguments) -> Result<NodeConfig> {
    let directory = arguments.config_path.parent().unwrap_or(Path::new("."));
    let genesis_path = directory.join("genesis.toml");
    let genesis = qcx_config::load_genesis(&genesis_path)?;
    let chain =
        qcx_config::load_committees(&qcx_config::get_committee_path(&genesis_path), &genesis)?;
    let key = KeyFile::load(&directory.join("signing.key"))?.public_key();
    let seat = chain.latest().operators.iter().position(|operator| operator.signing_key == key);
    let seat =
        seat.with_context(|| format!("genesis.toml has no operator with the signing key {key}"))?;
    let mut nodes = qcx_config::load_topology(&directory.join("topology.toml"))?.nodes;
    nodes.retain(|node| node.operator.index() == seat);
    let node_index = arguments.node_index.or((nodes.len() == 1).then_some(0));
    let Some(node) = node_index.and_then(|index| nodes.get(index)) else {
        bail!(
            "topology.toml lists {} nodes of operator {seat}; select one with --node-index, from 0",
            nodes.len()
        );
    };
    let (client_address, peer_address) =
        (to_listen_address(&node.client_address)?, to_listen_address(&node.peer_address)?);
    let status_port = client_address.port().max(peer_address.port()).checked_add(1);
    let status_address = (arguments.status_address)
        .or(status_port.map(|port| (Ipv4Addr::LOCALHOST, port).into()))
        .context("no port follows 65535; pass --status-address")?;
    Ok(NodeConfig {
        groups: node.groups.clone(),
        ..NodeConfig::new(client_address, peer_address, status_address)
    })
}

/// A public address may belong to a NAT or a load balancer, so the node listens on all interfaces,
/// unless the public address is a loopback address.
fn to_listen_address(public_address: &str) -> Result<SocketAddr> {
    let (host, port) = qcx_config::split_address(public_address).context("expected HOST:PORT")?;
    let port = port.get();
    Ok(match public_address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
        _ if host == "localhost" => (Ipv4Addr::LOCALHOST, port).into(),
        _ => (Ipv4Addr::UNSPECIFIED, port).into(),
    })
}
