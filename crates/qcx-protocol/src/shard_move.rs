//! A shard leaves its *source group*, which the genesis assigns, at most once. It continues in its
//! *dedicated group*, whose ID follows from the shard's, so no replica needs a routing table.

use crate::message::Lookup;
use crate::{Genesis, GroupId, ShardId};
use serde::{Deserialize, Serialize};

/// Above every group of a genesis.
const FIRST_DEDICATED_GROUP: u16 = 10_000;

impl ShardId {
    pub fn to_dedicated_group(self) -> GroupId {
        GroupId(self.0.saturating_add(FIRST_DEDICATED_GROUP))
    }
}

impl GroupId {
    /// Returns `None` unless this is a dedicated group.
    pub fn get_dedicated_shard(self) -> Option<ShardId> {
        self.0.checked_sub(FIRST_DEDICATED_GROUP).map(ShardId)
    }
}

impl Genesis {
    /// Whether `group` is the source group or the dedicated group of `shard`.
    pub fn is_group_of_shard(&self, group: GroupId, shard: ShardId) -> bool {
        self.get_group(shard)
            .is_some_and(|source| group == source || group == shard.to_dedicated_group())
    }

    /// Returns `list_groups` and every shard's dedicated group, in ascending order.
    pub fn list_possible_groups(&self) -> Vec<GroupId> {
        let shards = (0..self.shard_groups.len() as u16).map(ShardId);
        self.list_groups().into_iter().chain(shards.map(ShardId::to_dedicated_group)).collect()
    }
}

/// What an operator's replica of a dedicated group asks of its replica of the source group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceRequest {
    /// A chunk of the shard's final state. The reply waits until the move is certified.
    FinalState { offset: u64 },
    /// A lookup that the dedicated group has authorized.
    Lookup(Lookup),
    /// The dedicated group could run the shard now, so the source replica may admit its move. It has no reply.
    ReportReadiness,
}
