//! Where the nodes listen, and which groups were added to the genesis. Neither is trusted: TLS
//! authenticates each node by its operator's key, and a shard moves only with a certificate.

use crate::shard_move::{DEFINED_GROUP_IDS, GroupDefinition, MovedShard};
use crate::{Genesis, GroupId, OperatorId, PublicKey, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// A client replaces its topology with one of a higher version that two operators serve.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub version: u64,
    pub nodes: Vec<NodeAddress>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added_groups: Vec<AddedGroup>,
    /// Only clients use these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub followers: Vec<FollowerAddress>,
}

/// Earlier releases refuse a file that has the key.
fn is_zero(version: &u64) -> bool {
    *version == 0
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

/// Each shard comes from the group with the next lower ID that has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddedGroup {
    pub group: GroupId,
    pub shards: Vec<ShardId>,
}

/// The part of a `Topology` that a node sends to its clients. It has no peer addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServedTopology {
    pub version: u64,
    pub nodes: Vec<NodeAddress>,
    pub added_groups: Vec<AddedGroup>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TopologyError {
    #[error(
        "added_groups has group {0}; expected an ID from {first} to {last}",
        first = DEFINED_GROUP_IDS.start,
        last = DEFINED_GROUP_IDS.end - 1
    )]
    InvalidGroupId(GroupId),
    #[error("added_groups has group {0} more than once")]
    RepeatedGroup(GroupId),
    #[error("added group {0} must have at least one shard, and none twice")]
    InvalidShards(GroupId),
    #[error("added group {group} has shard {shard}, which is not in the genesis")]
    UnknownShard { group: GroupId, shard: ShardId },
}

impl Topology {
    pub fn new(nodes: Vec<NodeAddress>) -> Self {
        Self { nodes, ..Self::default() }
    }

    pub fn find_node(&self, group: GroupId, operator: OperatorId) -> Option<&NodeAddress> {
        self.nodes.iter().find(|node| node.operator == operator && node.groups.contains(&group))
    }

    /// Returns `added_groups` and the dedicated groups of `nodes`, in ascending order.
    pub fn define_groups(&self, genesis: &Genesis) -> Result<Vec<GroupDefinition>, TopologyError> {
        let hosted = self.nodes.iter().flat_map(|node| node.groups.iter().copied());
        let dedicated = hosted.filter_map(|group| genesis.define_dedicated_group(group));
        let mut group_shards = BTreeMap::from_iter(
            dedicated.map(|group| (group.group, BTreeSet::from_iter(group.iter_shards()))),
        );
        for &AddedGroup { group, ref shards } in &self.added_groups {
            let distinct = BTreeSet::from_iter(shards.iter().copied());
            if !DEFINED_GROUP_IDS.contains(&group.0) {
                return Err(TopologyError::InvalidGroupId(group));
            } else if shards.is_empty() || distinct.len() != shards.len() {
                return Err(TopologyError::InvalidShards(group));
            } else if group_shards.insert(group, distinct).is_some() {
                return Err(TopologyError::RepeatedGroup(group));
            }
        }
        let mut latest_groups = genesis.shard_groups.clone();
        let define_group = |(group, shards): (GroupId, BTreeSet<ShardId>)| {
            let shards = shards.into_iter().map(|shard| {
                let latest = (latest_groups.get_mut(usize::from(shard.0)))
                    .ok_or(TopologyError::UnknownShard { group, shard })?;
                Ok(MovedShard { shard, source: std::mem::replace(latest, group) })
            });
            Ok(GroupDefinition { group, shards: shards.collect::<Result<_, _>>()? })
        };
        group_shards.into_iter().map(define_group).collect()
    }

    /// Returns every group that has or will have any of `shards`.
    pub fn list_shard_groups(
        &self,
        genesis: &Genesis,
        shards: &[ShardId],
    ) -> Result<BTreeSet<GroupId>, TopologyError> {
        let mut added = self.define_groups(genesis)?;
        added.retain(|definition| definition.iter_shards().any(|shard| shards.contains(&shard)));
        let first_groups = shards.iter().filter_map(|&shard| genesis.get_group(shard));
        Ok(first_groups.chain(added.iter().map(|definition| definition.group)).collect())
    }

    /// Operators serve equal values even if their files differ in order or in peer addresses.
    pub fn to_served(&self) -> ServedTopology {
        let (mut nodes, mut added_groups) = (self.nodes.clone(), self.added_groups.clone());
        for node in &mut nodes {
            node.peer_address.clear();
            node.groups.sort_unstable();
        }
        nodes.sort_by_key(|node| (node.groups.first().copied(), node.operator));
        added_groups.iter_mut().for_each(|added| added.shards.sort_unstable());
        added_groups.sort_by_key(|added| added.group);
        ServedTopology { version: self.version, nodes, added_groups }
    }
}
