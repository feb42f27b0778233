//! All nodes of a cluster directory.

use crate::directory::{
    AUTHORITY_THRESHOLD, MANIFEST_FILE, Manifest, create_files, get_node_directory,
};
use crate::*;
use qcx_config::KeyFile;
use qcx_protocol::ShardId;
use qcx_protocol::shard_move::DEFINED_GROUP_IDS;
use qcx_protocol::topology::{AddedGroup, Topology};
use qcx_protocol::{Genesis, GroupId, OPERATOR_COUNT, OperatorId, SecretKey};
use std::path::{Path, PathBuf};
use std::time::Duration;

const READY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug)]
pub struct Cluster {
    pub directory: PathBuf,
    pub genesis: Genesis,
    pub topology: Topology,
    /// Indexed by `4 × cell + operator`, followed by the nodes of `add_node`.
    pub nodes: Vec<Node>,
    port_reservations: Vec<PortReservation>,
}

impl Cluster {
    /// Writes a new venue into an empty or missing `directory` and runs `executable init` for each
    /// node. It starts nothing, so callers can first override commands and configurations.
    pub fn create(
        directory: &Path,
        spec: &ClusterSpec,
        executable: &Path,
        mode: ProcessMode,
    ) -> Result<Self, ClusterError> {
        let (manifest, ports) = create_files(directory, spec)?;
        let cluster = Self {
            port_reservations: ports,
            ..Self::from_manifest(directory, &manifest, executable, mode)?
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (cluster.nodes.chunks(cluster.nodes.len() / OPERATOR_COUNT))
                .map(|nodes| scope.spawn(|| nodes.iter().try_for_each(Node::initialize)))
                .collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("initialize does not panic"))
        })?;
        // Written last, so that a directory with an uninitialized node never opens as a cluster.
        qcx_config::save_toml(&directory.join(MANIFEST_FILE), &manifest)?;
        Ok(cluster)
    }

    /// Opens an existing directory, whose nodes may be running. `mode` applies to later starts.
    pub fn open(
        directory: &Path,
        executable: &Path,
        mode: ProcessMode,
    ) -> Result<Self, ClusterError> {
        let manifest = qcx_config::load_toml(&directory.join(MANIFEST_FILE))?;
        Self::from_manifest(directory, &manifest, executable, mode)
    }

    fn from_manifest(
        directory: &Path,
        manifest: &Manifest,
        executable: &Path,
        mode: ProcessMode,
    ) -> Result<Self, ClusterError> {
        let directory =
            std::path::absolute(directory).map_err(ClusterError::from_io("open", directory))?;
        let create_node = |(index, info)| {
            Node::new(info, get_node_directory(&directory, index), executable, mode)
        };
        Ok(Self {
            genesis: qcx_config::load_genesis(&directory.join("genesis.toml"))?,
            topology: qcx_config::load_topology(&directory.join("topology.toml"))?,
            nodes: manifest.nodes.iter().cloned().enumerate().map(create_node).collect(),
            directory,
            port_reservations: Vec::new(),
        })
    }

    /// Starts every node that is not running, and waits until all nodes are ready.
    pub fn start(&mut self) -> Result<(), ClusterError> {
        for node in &mut self.nodes {
            if node.find_pid()?.is_none() {
                node.start()?;
            }
        }
        self.nodes.iter_mut().try_for_each(|node| node.wait_until_ready(READY_TIMEOUT))
    }

    /// Shuts all nodes down gracefully, and kills those that do not exit in time.
    pub fn stop(&mut self) -> Result<(), ClusterError> {
        self.nodes.iter_mut().try_for_each(Node::request_stop)?;
        if self.nodes.iter_mut().try_for_each(Node::wait_for_exit).is_err() {
            self.nodes.iter_mut().try_for_each(Node::kill)?;
        }
        Ok(())
    }

    /// Configures a new, stopped node with an empty disk in place of node `source_index` as the
    /// host of `group`, and rewrites the topology file. The source must host another group too.
    pub fn move_replica(
        &mut self,
        source_index: usize,
        group: GroupId,
    ) -> Result<&mut Node, ClusterError> {
        let source = &mut self.nodes[source_index];
        source.info.groups.retain(|&hosted| hosted != group);
        let remaining_groups: Vec<_> =
            source.info.groups.iter().map(|group| i64::from(group.0)).collect();
        source.override_config(&toml::toml!(groups = remaining_groups))?;
        self.add_node(source_index, group)
    }

    /// Configures a new, stopped node with an empty disk for `group`, like node `source_index` of
    /// the same operator, and rewrites the topology file.
    pub fn add_node(
        &mut self,
        source_index: usize,
        group: GroupId,
    ) -> Result<&mut Node, ClusterError> {
        let ports = reserve_ports(3)?;
        let [client_address, peer_address, status_address] =
            [0, 1, 2].map(|index| ports[index].address);
        self.port_reservations.extend(ports);
        let directory = get_node_directory(&self.directory, self.nodes.len());
        let source = &self.nodes[source_index];
        let info = NodeInfo {
            operator: source.info.operator,
            groups: vec![group],
            client_address,
            peer_address,
            status_address,
        };
        let node = Node::new(info, directory, &source.command.executable, source.mode);
        let config: toml::Table = qcx_config::load_toml(&source.config_path())?;
        qcx_config::save_toml(&node.config_path(), &config)?;
        node.override_config(&toml::toml! {
            groups = [(i64::from(group.0))]
            client_listen_address = (client_address.to_string())
            peer_listen_address = (peer_address.to_string())
            status_listen_address = (status_address.to_string())
        })?;
        self.nodes.push(node);
        self.save_topology()?;
        Ok(self.nodes.last_mut().expect("a node was added"))
    }

    /// Adds the next added group to the topology, and raises its version.
    pub fn define_group(&mut self, shards: Vec<ShardId>) -> Result<GroupId, ClusterError> {
        let group = GroupId(DEFINED_GROUP_IDS.start + self.topology.added_groups.len() as u16);
        self.topology.added_groups.push(AddedGroup { group, shards });
        self.topology.version += 1;
        self.save_topology().map(|()| group)
    }

    /// Makes an existing node host `group` from its next start.
    pub fn add_replica(&mut self, node_index: usize, group: GroupId) -> Result<(), ClusterError> {
        let node = &mut self.nodes[node_index];
        node.info.groups.push(group);
        let groups = Vec::from_iter(node.info.groups.iter().map(|group| i64::from(group.0)));
        node.override_config(&toml::toml!(groups = groups))?;
        self.save_topology()
    }

    fn save_topology(&mut self) -> Result<(), ClusterError> {
        let nodes = Vec::from_iter(self.nodes.iter().map(|node| node.info.clone()));
        self.topology.nodes = nodes.iter().map(NodeInfo::to_address).collect();
        qcx_config::save_topology(&self.directory.join("topology.toml"), &self.topology)?;
        Ok(qcx_config::save_toml(&self.directory.join(MANIFEST_FILE), &Manifest { nodes })?)
    }

    /// Configures a stopped follower of all groups, with the settings of node 0. It is not one of
    /// `nodes`, and no operator has authorized `tls_key_file` yet.
    pub fn create_follower(
        &mut self,
        name: &str,
        tls_key_file: &Path,
        follower: toml::Table,
    ) -> Result<Node, ClusterError> {
        let ports = reserve_ports(3)?;
        let [client_address, peer_address, status_address] =
            [0, 1, 2].map(|index| ports[index].address);
        self.port_reservations.extend(ports);
        let (source, groups) = (&self.nodes[0], self.genesis.list_groups());
        let info = NodeInfo { groups, client_address, peer_address, status_address, ..source.info };
        let directory = source.directory.with_file_name(name);
        let node = Node::new(info, directory, &source.command.executable, source.mode);
        let mut config: toml::Table = qcx_config::load_toml(&source.config_path())?;
        config.retain(|key, _| key != "signing_key_file" && key != "groups");
        config.extend(toml::toml! {
            tls_key_file = (tls_key_file.display().to_string())
            client_listen_address = (client_address.to_string())
            peer_listen_address = (peer_address.to_string())
            status_listen_address = (status_address.to_string())
            follower = (follower)
        });
        qcx_config::save_toml(&node.config_path(), &config)?;
        Ok(node)
    }

    /// For example, `cluster.iter_operator_nodes(operator).try_for_each(Node::kill)`.
    pub fn iter_operator_nodes(&mut self, operator: OperatorId) -> impl Iterator<Item = &mut Node> {
        self.nodes.iter_mut().filter(move |node| node.info.operator == operator)
    }

    /// Returns as many keys of the authority as its threshold requires.
    pub fn load_authority_keys(&self, role: AuthorityRole) -> Result<Vec<SecretKey>, ClusterError> {
        let paths = list_authority_key_paths(&self.directory, role);
        (paths.iter().take(AUTHORITY_THRESHOLD.into()))
            .map(|path| Ok(KeyFile::load(path)?.to_secret_key()))
            .collect()
    }
}
