//! Where the nodes listen. Addresses are not trusted and not part of the genesis: TLS
//! authenticates each node by its operator's key.

use crate::{GroupId, OperatorId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    pub nodes: Vec<NodeAddress>,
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
    pub fn find_node(&self, group: GroupId, operator: OperatorId) -> Option<&NodeAddress> {
        self.nodes.iter().find(|node| node.operator == operator && node.groups.contains(&group))
    }
}
