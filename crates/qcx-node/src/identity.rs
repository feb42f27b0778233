//! The venue, seat and keys of this node, checked against each other.

use crate::{NodeConfig, NodeError};
use qcx_config::{ConfigError, KeyFile};
use qcx_protocol::topology::Topology;
use qcx_protocol::{Digest, Genesis, GroupId, OperatorId, PublicKey, SecretKey};
use qcx_replica::frontend::FrontendContext;
use qcx_replica::{ReplicaContext, SharedCommittees};
use qcx_transport::TlsIdentity;
use std::path::Path;
use std::sync::Arc;

pub(crate) struct NodeIdentity {
    pub genesis: Arc<Genesis>,
    pub cluster_id: Digest,
    pub committees: SharedCommittees,
    pub operator: OperatorId,
    /// The hosted groups, in ascending order.
    pub groups: Vec<GroupId>,
    pub signing_key: SecretKey,
    pub tls: TlsIdentity,
}

impl NodeIdentity {
    pub fn load(config: &NodeConfig) -> Result<Self, NodeError> {
        let genesis = Arc::new(qcx_config::load_genesis(&config.genesis_file)?);
        let signing_key = KeyFile::load(&config.signing_key_file)?.to_secret_key();
        let tls_key = KeyFile::load(&config.tls_key_file)?;
        let committee_path = qcx_config::get_committee_path(&config.genesis_file);
        let chain = qcx_config::load_committees(&committee_path, &genesis)?;
        let source = match chain.epoch() {
            0 => config.genesis_file.display().to_string(),
            epoch => format!("epoch {epoch} of {}", committee_path.display()),
        };
        let public_key = signing_key.public_key();
        let mut seats = OperatorId::ALL.into_iter().zip(&chain.latest().operators);
        let Some((operator, seat)) = seats.find(|(_, seat)| seat.signing_key == public_key) else {
            let cause = format!("key {public_key} is no operator's signing_key in {source}");
            return Err(ConfigError::new_invalid(&config.signing_key_file, cause).into());
        };
        if seat.tls_key != tls_key.public_key() {
            let cause = format!("the key is not the tls_key of {} in {source}", seat.name);
            return Err(ConfigError::new_invalid(&config.tls_key_file, cause).into());
        }
        let own_sealing_key = || signing_key.derive_sealing_key().public_key();
        if let Some(invalid) = (chain.latest().operators.iter())
            .find(|member| member.has_invalid_sealing_key())
            .or(seat.sealing_key.filter(|key| *key != own_sealing_key()).map(|_| seat))
        {
            let cause = format!("the sealing_key of {} in {source} is not valid", invalid.name);
            return Err(ConfigError::new_invalid(&config.genesis_file, cause).into());
        }
        let mut groups = if config.groups.is_empty() {
            genesis.list_groups()
        } else {
            genesis.list_possible_groups()
        };
        if let Some(&group) = config.groups.iter().find(|group| !groups.contains(group)) {
            return Err(NodeError::UnknownGroup(group));
        }
        groups.retain(|group| config.groups.is_empty() || config.groups.contains(group));
        let cluster_id = chain.latest().cluster_id;
        let committees = SharedCommittees::new(chain, operator);
        let tls = TlsIdentity::from_seed(tls_key.seed());
        let identity = Self { genesis, cluster_id, committees, operator, groups, signing_key, tls };
        match identity
            .list_source_groups()
            .into_iter()
            .find(|(_, source)| identity.groups.contains(source))
        {
            Some((group, source_group)) => {
                Err(NodeError::HostedSourceGroup { group, source_group })
            }
            None => Ok(identity),
        }
    }

    /// Returns each hosted dedicated group with its source group.
    pub fn list_source_groups(&self) -> Vec<(GroupId, GroupId)> {
        let find_source =
            |&group: &GroupId| Some((group, self.genesis.get_group(group.get_dedicated_shard()?)?));
        self.groups.iter().filter_map(find_source).collect()
    }

    /// Requires an address for every peer of every hosted group.
    pub fn load_topology(&self, path: &Path) -> Result<Topology, ConfigError> {
        let topology = qcx_config::load_topology(path)?;
        for &group in &self.groups {
            let mut peers = self.operator.peers().into_iter();
            if let Some(peer) = peers.find(|&peer| topology.find_node(group, peer).is_none()) {
                let cause = format!("no node of operator {peer} hosts group {group}");
                return Err(ConfigError::new_invalid(path, cause));
            }
        }
        for (group, source) in self.list_source_groups() {
            if topology.find_node(source, self.operator).is_none() {
                let cause = format!(
                    "no node of operator {} hosts group {source}, the source of group {group}",
                    self.operator
                );
                return Err(ConfigError::new_invalid(path, cause));
            }
        }
        Ok(topology)
    }

    /// Without `groups`, each node of the operator would host every group, and so equivocate.
    pub fn check_group_selection(
        &self,
        config: &NodeConfig,
        topology: &Topology,
    ) -> Result<(), ConfigError> {
        let operator = self.operator;
        let node_count = topology.nodes.iter().filter(|node| node.operator == operator).count();
        if config.groups.is_empty() && node_count > 1 {
            let cause = format!(
                "operator {operator} has {node_count} nodes, so each node's configuration must set groups"
            );
            return Err(ConfigError::new_invalid(&config.topology_file, cause));
        }
        Ok(())
    }

    pub fn get_tls_key(&self, operator: OperatorId) -> PublicKey {
        self.committees.get_chain().latest().operators[operator.index()].tls_key
    }

    pub fn create_replica_context(&self, group: GroupId) -> ReplicaContext {
        ReplicaContext {
            genesis: self.genesis.clone(),
            cluster_id: self.cluster_id,
            committees: self.committees.clone(),
            group,
            operator: self.operator,
            signing_key: self.signing_key.clone(),
        }
    }

    pub fn create_frontend_context(&self) -> FrontendContext {
        FrontendContext {
            genesis: self.genesis.clone(),
            cluster_id: self.cluster_id,
            operator: self.operator,
            groups: self.groups.clone(),
            committees: self.committees.clone(),
        }
    }
}
