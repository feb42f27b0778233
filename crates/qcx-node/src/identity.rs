//! The venue, seat and keys of this node, checked against each other.

use crate::{FollowerConfig, NodeConfig, NodeError};
use qcx_config::{ConfigError, KeyFile};
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::topology::Topology;
use qcx_protocol::{CommitteeChain, Digest, Genesis, GroupId, OperatorId, PublicKey, SecretKey};
use qcx_replica::frontend::FrontendContext;
use qcx_replica::{ReplicaContext, SharedCommittees};
use qcx_transport::TlsIdentity;
use std::path::Path;
use std::sync::Arc;

pub(crate) struct NodeIdentity {
    pub genesis: Arc<Genesis>,
    pub cluster_id: Digest,
    pub committees: SharedCommittees,
    pub peer_rules: qcx_replica::frontend::PeerRules,
    /// In a follower, a seat that it does not follow.
    pub operator: OperatorId,
    pub follower: Option<FollowerIdentity>,
    /// The hosted groups, in ascending order.
    pub groups: Vec<GroupId>,
    /// Of the hosted added groups, once `define_groups` has run.
    definitions: Vec<Arc<GroupDefinition>>,
    pub signing_key: SecretKey,
    pub tls: TlsIdentity,
}

pub(crate) struct FollowerIdentity {
    pub tls_key: PublicKey,
    pub sources: Vec<OperatorId>,
    /// Whether its files are those of `NodeIdentity::operator`, whose seat it will take.
    pub is_successor: bool,
}

/// Returns the seat that the node's keys hold in the latest committee of `chain`.
fn find_seat(
    config: &NodeConfig,
    chain: &CommitteeChain,
    signing_key: &SecretKey,
    tls_key: PublicKey,
) -> Result<OperatorId, ConfigError> {
    let committee_path = qcx_config::get_committee_path(&config.genesis_file);
    let source = match chain.epoch() {
        0 => config.genesis_file.display().to_string(),
        epoch => format!("epoch {epoch} of {}", committee_path.display()),
    };
    let public_key = signing_key.public_key();
    let mut seats = OperatorId::ALL.into_iter().zip(&chain.latest().operators);
    let Some((operator, seat)) = seats.find(|(_, seat)| seat.signing_key == public_key) else {
        let cause = format!("key {public_key} is no operator's signing_key in {source}");
        return Err(ConfigError::new_invalid(&config.signing_key_file, cause));
    };
    if seat.tls_key != tls_key {
        let cause = format!("the key is not the tls_key of {} in {source}", seat.name);
        return Err(ConfigError::new_invalid(&config.tls_key_file, cause));
    }
    let own_sealing_key = || signing_key.derive_sealing_key().public_key();
    if let Some(invalid) = (chain.latest().operators.iter())
        .find(|member| member.has_invalid_sealing_key())
        .or(seat.sealing_key.filter(|key| *key != own_sealing_key()).map(|_| seat))
    {
        let cause = format!("the sealing_key of {} in {source} is not valid", invalid.name);
        return Err(ConfigError::new_invalid(&config.genesis_file, cause));
    }
    Ok(operator)
}

fn create_follower_identity(
    config: &NodeConfig,
    follower: &FollowerConfig,
    chain: &CommitteeChain,
    tls_key: PublicKey,
) -> Result<(OperatorId, FollowerIdentity), NodeError> {
    let (operator, sources) = follower.select_seats().map_err(NodeError::InvalidFollower)?;
    if let Some(seat) = chain.latest().operators.iter().find(|seat| seat.tls_key == tls_key) {
        let cause = format!(
            "the key is the tls_key of the operator {}; remove [follower] to take that seat, or \
             give the follower its own key",
            seat.name
        );
        return Err(ConfigError::new_invalid(&config.tls_key_file, cause).into());
    }
    Ok((operator, FollowerIdentity { tls_key, sources, is_successor: follower.seat.is_some() }))
}

impl NodeIdentity {
    /// Like `load`, for a step that only an operator takes.
    pub fn load_voter(config: &NodeConfig) -> Result<Self, NodeError> {
        config.follower.as_ref().map_or_else(|| Self::load(config), |_| Err(NodeError::NoSeat))
    }

    pub fn load(config: &NodeConfig) -> Result<Self, NodeError> {
        let genesis = Arc::new(qcx_config::load_genesis(&config.genesis_file)?);
        let signing_key = match config.follower {
            Some(_) => KeyFile::generate().to_secret_key(),
            None => KeyFile::load(&config.signing_key_file)?.to_secret_key(),
        };
        let tls_key = KeyFile::load(&config.tls_key_file)?;
        let committee_path = qcx_config::get_committee_path(&config.genesis_file);
        let chain = qcx_config::load_committees(&committee_path, &genesis)?;
        let (operator, follower) = match &config.follower {
            Some(follower) => {
                create_follower_identity(config, follower, &chain, tls_key.public_key())
                    .map(|(operator, follower)| (operator, Some(follower)))?
            }
            None => (find_seat(config, &chain, &signing_key, tls_key.public_key())?, None),
        };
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
        let committees = SharedCommittees::new(chain, follower.is_none().then_some(operator));
        let tls = TlsIdentity::from_seed(tls_key.seed());
        let definitions = Vec::new();
        Ok(Self {
            genesis,
            cluster_id,
            committees,
            peer_rules: Default::default(),
            operator,
            follower,
            groups,
            definitions,
            signing_key,
            tls,
        })
    }

    /// The operators to whose nodes this one has connections.
    pub fn list_peers(&self) -> Vec<OperatorId> {
        let sources = self.follower.as_ref().map(|follower| follower.sources.clone());
        sources.unwrap_or_else(|| self.operator.peers().into())
    }

    /// The key that names the files of a follower that will take no seat.
    pub fn get_seatless_key(&self) -> Option<PublicKey> {
        self.follower
            .as_ref()
            .filter(|follower| !follower.is_successor)
            .map(|follower| follower.tls_key)
    }

    /// Reads the definitions of the hosted added groups from the topology file.
    pub fn define_groups(&mut self, path: &Path) -> Result<(), ConfigError> {
        self.definitions = self.select_definitions(&qcx_config::load_topology(path)?, path)?;
        Ok(())
    }

    fn select_definitions(
        &self,
        topology: &Topology,
        path: &Path,
    ) -> Result<Vec<Arc<GroupDefinition>>, ConfigError> {
        let definitions = (topology.define_groups(&self.genesis))
            .map_err(|error| ConfigError::new_invalid(path, error.to_string()))?;
        let find_definition = |&group: &GroupId| {
            let definition = definitions.iter().find(|definition| definition.group == group);
            let definition =
                definition.cloned().or_else(|| self.genesis.define_dedicated_group(group));
            let cause = || format!("added_groups lacks group {group}, which this node hosts");
            definition.map(Arc::new).ok_or_else(|| ConfigError::new_invalid(path, cause()))
        };
        self.groups.iter().filter(|group| group.is_added()).map(find_definition).collect()
    }

    pub fn find_definition(&self, group: GroupId) -> Option<&Arc<GroupDefinition>> {
        self.definitions.iter().find(|definition| definition.group == group)
    }

    /// Returns each hosted added group with each of its source groups. A follower has no such links.
    pub fn list_source_groups(&self) -> Vec<(GroupId, GroupId)> {
        let definitions = self.definitions.iter().filter(|_| self.follower.is_none());
        let links = definitions.flat_map(|definition| {
            definition.list_sources().into_iter().map(|source| (definition.group, source))
        });
        links.collect()
    }

    /// Requires an address for every peer and source of every hosted group, and unchanged definitions.
    pub fn load_topology(&self, path: &Path) -> Result<Topology, ConfigError> {
        let topology = qcx_config::load_topology(path)?;
        if self.select_definitions(&topology, path)? != self.definitions {
            let cause = "the shards or the sources of a running group have changed".to_owned();
            return Err(ConfigError::new_invalid(path, cause));
        }
        for &group in &self.groups {
            let mut peers = self.list_peers().into_iter();
            if let Some(peer) = peers.find(|&peer| topology.find_node(group, peer).is_none()) {
                let cause = format!("no node of operator {peer} hosts group {group}");
                return Err(ConfigError::new_invalid(path, cause));
            }
        }
        for (group, source) in self.list_source_groups() {
            if topology.find_node(source, self.operator).is_none() {
                let cause = format!(
                    "no node of operator {} hosts group {source}, a source of group {group}",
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
        if config.groups.is_empty() && node_count > 1 && self.follower.is_none() {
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
            definition: self.find_definition(group).cloned(),
            operator: self.operator,
            signing_key: self.signing_key.clone(),
            follower_sources: self.follower.as_ref().map(|follower| follower.sources.clone()),
            followed_groups: self.follower.as_ref().map_or(Vec::new(), |_| self.groups.clone()),
        }
    }

    pub fn create_frontend_context(&self) -> FrontendContext {
        FrontendContext {
            genesis: self.genesis.clone(),
            cluster_id: self.cluster_id,
            operator: self.operator,
            groups: self.groups.clone(),
            follower: self.follower.as_ref().map(|follower| follower.tls_key),
            definitions: self.definitions.clone(),
            committees: self.committees.clone(),
            peer_rules: self.peer_rules.clone(),
        }
    }
}
