//! The files of a cluster directory.

use crate::*;
use qcx_config::KeyFile;
use qcx_protocol::committee::Operator;
use qcx_protocol::genesis::{
    Authority, DEFAULT_CHECKPOINT_INTERVAL, GENESIS_FORMAT_VERSION, Market,
};
use qcx_protocol::protection::InitialBands;
use qcx_protocol::topology::Topology;
use qcx_protocol::{Genesis, OPERATOR_COUNT, OperatorId};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

pub(crate) const MANIFEST_FILE: &str = "cluster.toml";
const AUTHORITY_KEY_COUNT: usize = 3;
pub(crate) const AUTHORITY_THRESHOLD: u8 = 2;

/// What `Cluster::create` writes.
#[derive(Clone, Debug)]
pub struct ClusterSpec {
    pub name: String,
    pub assets: Vec<String>,
    pub markets: Vec<Market>,
    pub dynamic_bands: Option<InitialBands>,
    /// The expected relative load of each shard. Its length is the shard count.
    pub shard_loads: Vec<u64>,
    /// Limited to the shard count.
    pub group_count: u16,
    /// Nodes per operator, limited to the group count. With 1, four nodes host all groups; with
    /// the group count, each replica is a process.
    pub cell_count: u16,
    pub checkpoint_interval: u64,
    /// It selects the rules version under which the venue begins.
    pub genesis_format_version: u32,
    /// Whether the operators get sealing keys.
    pub is_sealed: bool,
    /// Merged into every node's configuration file.
    pub config_overrides: toml::Table,
}

impl ClusterSpec {
    /// Returns the default four-node layout, with an equal load expected of each market.
    pub fn new(assets: Vec<String>, markets: Vec<Market>) -> Self {
        let mut shard_loads = Vec::new();
        for shard_index in markets.iter().map(|market| usize::from(market.shard.0)) {
            shard_loads.resize(shard_loads.len().max(shard_index + 1), 0);
            shard_loads[shard_index] += 1;
        }
        Self {
            name: "local".to_owned(),
            assets,
            markets,
            dynamic_bands: None,
            shard_loads,
            group_count: DEFAULT_GROUP_COUNT,
            cell_count: 1,
            genesis_format_version: GENESIS_FORMAT_VERSION,
            checkpoint_interval: DEFAULT_CHECKPOINT_INTERVAL,
            is_sealed: true,
            config_overrides: toml::Table::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuthorityRole {
    Custodian,
    Administrator,
}

pub fn list_authority_key_paths(directory: &Path, role: AuthorityRole) -> Vec<PathBuf> {
    let prefix = match role {
        AuthorityRole::Custodian => "custodian",
        AuthorityRole::Administrator => "administrator",
    };
    (0..AUTHORITY_KEY_COUNT)
        .map(|index| directory.join(format!("keys/{prefix}-{index}.key")))
        .collect()
}

/// Returns whether `Cluster::create` has completed in `directory`.
pub fn is_local_cluster(directory: &Path) -> bool {
    directory.join(MANIFEST_FILE).is_file()
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Manifest {
    pub nodes: Vec<NodeInfo>,
}

pub(crate) fn get_node_directory(directory: &Path, node_index: usize) -> PathBuf {
    directory.join(format!("nodes/node-{node_index}"))
}

pub(crate) fn create_files(
    directory: &Path,
    spec: &ClusterSpec,
) -> Result<(Manifest, Vec<PortReservation>), ClusterError> {
    if directory.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(ClusterError::DirectoryNotEmpty(directory.to_owned()));
    }
    let (genesis, keys) = create_genesis(directory, spec);
    genesis.validate()?;
    let (nodes, ports) = place_nodes(&genesis, spec.cell_count)?;

    keys.iter().try_for_each(|(path, key)| key.save(path))?;
    qcx_config::save_genesis(&directory.join("genesis.toml"), &genesis)?;
    let topology = Topology::new(nodes.iter().map(NodeInfo::to_address).collect());
    qcx_config::save_topology(&directory.join("topology.toml"), &topology)?;
    // The clients run on the same machine, and need about a quarter of it.
    let core_count = std::thread::available_parallelism().map_or(1, usize::from) * 3 / 4;
    for (index, node) in nodes.iter().enumerate() {
        let mut config = create_node_config(node, (core_count / nodes.len()).max(1));
        merge_tables(&mut config, &spec.config_overrides);
        qcx_config::save_toml(&get_node_directory(directory, index).join("node.toml"), &config)?;
    }
    // The directory is often inside a checkout, and its private keys must stay out of commits.
    let ignore_path = directory.join(".gitignore");
    std::fs::write(&ignore_path, "*\n").map_err(ClusterError::from_io("write", &ignore_path))?;
    Ok((Manifest { nodes }, ports))
}

fn create_genesis(directory: &Path, spec: &ClusterSpec) -> (Genesis, Vec<(PathBuf, KeyFile)>) {
    let mut keys = Vec::new();
    let mut generate_key = |path| {
        let key = KeyFile::generate();
        keys.push((path, key.clone()));
        key.to_secret_key()
    };
    let operators = OperatorId::ALL.map(|operator| {
        let signing_key = generate_key(directory.join(format_key_path(operator, "signing")));
        Operator {
            name: format!("operator-{operator}"),
            signing_key: signing_key.public_key(),
            tls_key: generate_key(directory.join(format_key_path(operator, "tls"))).public_key(),
            sealing_key: spec.is_sealed.then(|| signing_key.derive_sealing_key().public_key()),
        }
    });
    let mut create_authority = |role| Authority {
        threshold: AUTHORITY_THRESHOLD,
        keys: list_authority_key_paths(directory, role)
            .into_iter()
            .map(|path| generate_key(path).public_key())
            .collect(),
    };
    let genesis = Genesis {
        format_version: spec.genesis_format_version,
        name: spec.name.clone(),
        checkpoint_interval: spec.checkpoint_interval,
        shard_groups: balance_shards(&spec.shard_loads, spec.group_count),
        assets: spec.assets.clone(),
        operators,
        custodians: create_authority(AuthorityRole::Custodian),
        administrators: create_authority(AuthorityRole::Administrator),
        markets: spec.markets.clone(),
        dynamic_bands: spec.dynamic_bands.clone(),
    };
    (genesis, keys)
}

fn format_key_path(operator: OperatorId, purpose: &str) -> String {
    format!("keys/operator-{operator}-{purpose}.key")
}

/// Node `4 × cell + operator` hosts the groups whose number is `cell` modulo the cell count.
fn place_nodes(
    genesis: &Genesis,
    cell_count: u16,
) -> Result<(Vec<NodeInfo>, Vec<PortReservation>), ClusterError> {
    let groups = genesis.list_groups();
    let cell_count = usize::from(cell_count).clamp(1, groups.len());
    let ports = reserve_ports(3 * OPERATOR_COUNT * cell_count)?;
    let nodes = ports.chunks(3).enumerate().map(|(index, ports)| NodeInfo {
        operator: OperatorId::ALL[index % OPERATOR_COUNT],
        groups: groups.iter().copied().skip(index / OPERATOR_COUNT).step_by(cell_count).collect(),
        client_address: ports[0].address,
        peer_address: ports[1].address,
        status_address: ports[2].address,
    });
    Ok((nodes.collect(), ports))
}

fn create_node_config(node: &NodeInfo, core_count: usize) -> toml::Table {
    let groups: Vec<_> = node.groups.iter().map(|group| i64::from(group.0)).collect();
    toml::toml! {
        genesis_file = "../../genesis.toml"
        topology_file = "../../topology.toml"
        signing_key_file = (format!("../../{}", format_key_path(node.operator, "signing")))
        tls_key_file = (format!("../../{}", format_key_path(node.operator, "tls")))
        data_directory = "data"
        groups = groups
        client_listen_address = (node.client_address.to_string())
        peer_listen_address = (node.peer_address.to_string())
        status_listen_address = (node.status_address.to_string())

        [threads]
        core_count = (core_count as i64)
    }
}

pub(crate) fn merge_tables(table: &mut toml::Table, overrides: &toml::Table) {
    for (key, value) in overrides {
        match (table.get_mut(key), value) {
            (Some(toml::Value::Table(nested)), toml::Value::Table(value)) => {
                merge_tables(nested, value)
            }
            _ => drop(table.insert(key.clone(), value.clone())),
        }
    }
}
