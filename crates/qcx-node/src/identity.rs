//! The venue, seat and keys of this node, checked against each other.

use crate::{NodeConfig, NodeError};
use qcx_config::{ConfigError, KeyFile};
use qcx_protocol::topology::Topology;
use qcx_protocol::{Committee, Genesis, GroupId, OperatorId, PublicKey, SecretKey};
use qcx_replica::ReplicaContext;
use qcx_replica::frontend::FrontendContext;
use qcx_transport::TlsIdentity;
use std::path::Path;
use std::sync::Arc;

pub(crate) struct NodeIdentity {
    pub genesis: Arc<Genesis>,
    pub committee: Committee,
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
        let (public_key, genesis_file) = (signing_key.public_key(), config.genesis_file.display());
        let mut seats = OperatorId::ALL.into_iter().zip(&genesis.operators);
        let Some((operator, seat)) = seats.find(|(_, seat)| seat.signing_key == public_key) else {
            let cause = format!("key {public_key} is no operator's signing_key in {genesis_file}");
            return Err(ConfigError::new_invalid(&config.signing_key_file, cause).into());
        };
        if seat.tls_key != tls_key.public_key() {
            let cause = format!("the key is not the tls_key of {} in {genesis_file}", seat.name);
            return Err(ConfigError::new_invalid(&config.tls_key_file, cause).into());
        }
        let mut groups = genesis.list_groups();
        if let Some(&group) = config.groups.iter().find(|group| !groups.contains(group)) {
            return Err(NodeError::UnknownGroup(group));
        }
        groups.retain(|group| config.groups.is_empty() || config.groups.contains(group));
        let committee = Committee::from_genesis(&genesis);
        let tls = TlsIdentity::from_seed(tls_key.seed());
        Ok(Self { genesis, committee, operator, groups, signing_key, tls })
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
        Ok(topology)
    }

    pub fn get_tls_key(&self, operator: OperatorId) -> PublicKey {
        self.committee.operators[operator.index()].tls_key
    }

    pub fn create_replica_context(&self, group: GroupId) -> ReplicaContext {
        ReplicaContext {
            genesis: self.genesis.clone(),
            committee: self.committee.clone(),
            group,
            operator: self.operator,
            signing_key: self.signing_key.clone(),
        }
    }

    pub fn create_frontend_context(&self) -> FrontendContext {
        FrontendContext {
            genesis: self.genesis.clone(),
            cluster_id: self.committee.cluster_id,
            operator: self.operator,
            groups: self.groups.clone(),
            committee_changes: Vec::new(),
        }
    }
}
