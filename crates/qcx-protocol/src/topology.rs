//! Where the nodes listen. Addresses are not trusted and not part of the genesis: TLS
//! authenticates each node by its operator's key.

use crate::{GroupId, OperatorId, PublicKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    pub nodes: Vec<NodeAddress>,
    /// Only clients use these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub followers: Vec<FollowerAddress>,
}

/// A node without a seat, from which a client takes market data and history. It can forge neither.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowerAddress {
    pub groups: Vec<GroupId>,
    pub client_address: String,
    pub tls_key: PublicKey,
}

/// One node. Addresses have the form `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    pub operator: OperatorId,
    pub groups: Vec<GroupId>,
    pub client_address: String,
    pub peer_address: String,
}

impl Topology {
    pub fn new(nodes: Vec<NodeAddress>) -> Self {
        Self { nodes, followers: Vec::new() }
    }

    pub fn find_node(&self, group: GroupId, operator: OperatorId) -> Option<&NodeAddress> {
        self.nodes.iter().find(|node| node.operator == operator && node.groups.contains(&group))
    }
}
