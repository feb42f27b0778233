//! Shards move by forming an *added group*, whose shards are fixed like those of a group of the
//! genesis. Each comes from its *source group*, which has a lower ID and keeps its earlier history.
//!
//! A *dedicated group* is an added group whose ID implies its only shard, which comes from the
//! genesis. Releases up to 0.3.0 had no others.

use crate::committee::OperatorSignature;
use crate::event::{Action, HistoryPrefix};
use crate::message::Lookup;
use crate::signature::{SignatureDomain, Statement};
use crate::{
    Committee, Epoch, Genesis, GroupId, Height, ShardId, Signature, SignedRequest, Timestamp,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

/// Above every group of a genesis.
const FIRST_DEDICATED_GROUP: u16 = 10_000;
/// The IDs of the added groups that need a definition.
pub const DEFINED_GROUP_IDS: Range<u16> = 20_000..21_000;
/// How long an added group admits copies of requests after an administrator has announced its plan.
pub const MOVE_NOTICE_DURATION: Duration = Duration::from_secs(3);

impl ShardId {
    pub fn to_dedicated_group(self) -> GroupId {
        GroupId(self.0.saturating_add(FIRST_DEDICATED_GROUP))
    }
}

impl GroupId {
    /// Whether the group starts from its shards' final states, and not from the genesis.
    pub fn is_added(self) -> bool {
        self.0 >= FIRST_DEDICATED_GROUP
    }

    /// Returns `None` unless this is a dedicated group.
    pub fn get_dedicated_shard(self) -> Option<ShardId> {
        (FIRST_DEDICATED_GROUP..DEFINED_GROUP_IDS.start)
            .contains(&self.0)
            .then(|| ShardId(self.0 - FIRST_DEDICATED_GROUP))
    }
}

impl Genesis {
    /// Whether `shard` can ever be in `group`, by the genesis alone.
    pub fn can_host_shard(&self, group: GroupId, shard: ShardId) -> bool {
        self.get_group(shard).is_some_and(|first| {
            group == first
                || group == shard.to_dedicated_group()
                || DEFINED_GROUP_IDS.contains(&group.0)
        })
    }

    /// Returns `list_groups` and every ID that an added group can have, in ascending order.
    pub fn list_possible_groups(&self) -> Vec<GroupId> {
        let shards = (0..self.shard_groups.len() as u16).map(ShardId);
        let added = shards.map(ShardId::to_dedicated_group).chain(DEFINED_GROUP_IDS.map(GroupId));
        self.list_groups().into_iter().chain(added).collect()
    }

    /// Returns `None` unless `group` is the dedicated group of one of the shards.
    pub fn define_dedicated_group(&self, group: GroupId) -> Option<GroupDefinition> {
        let shard = group.get_dedicated_shard()?;
        let shards = vec![MovedShard { shard, source: self.get_group(shard)? }];
        Some(GroupDefinition { group, shards })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MovedShard {
    pub shard: ShardId,
    pub source: GroupId,
}

/// An added group. An operator signs it to certify that its replica could run those shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupDefinition {
    pub group: GroupId,
    /// In ascending order.
    pub shards: Vec<MovedShard>,
}

impl Statement for GroupDefinition {
    const DOMAIN: SignatureDomain = SignatureDomain::GroupReadiness;
}

impl GroupDefinition {
    /// Returns `None` unless `shard` belongs to the group.
    pub fn find_source(&self, shard: ShardId) -> Option<GroupId> {
        self.shards.iter().find(|moved| moved.shard == shard).map(|moved| moved.source)
    }

    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().map(|moved| moved.shard)
    }

    pub fn iter_shards_of_source(&self, source: GroupId) -> impl Iterator<Item = ShardId> {
        self.shards.iter().filter(move |moved| moved.source == source).map(|moved| moved.shard)
    }

    pub fn list_sources(&self) -> BTreeSet<GroupId> {
        self.shards.iter().map(|moved| moved.source).collect()
    }
}

/// Three operators' signatures of `definition`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadinessCertificate {
    pub definition: GroupDefinition,
    pub signer_epoch: Epoch,
    pub signatures: Vec<OperatorSignature>,
}

impl ReadinessCertificate {
    /// `committees` start at genesis. An earlier one counts, because the source groups of one plan
    /// change their epoch at different times, and must all accept it.
    pub fn is_valid(&self, committees: &[Committee]) -> bool {
        (committees.get(self.signer_epoch as usize)).is_some_and(|signers| {
            signers.verify_quorum(&self.definition, &self.signatures).is_ok()
        })
    }
}

/// The groups that one approval creates. Each of their shards executes the same plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MovePlan {
    pub groups: Vec<ReadinessCertificate>,
}

impl MovePlan {
    /// Returns the group to which the plan moves `shard` out of `source`.
    pub fn find_destination(
        &self,
        shard: ShardId,
        source: GroupId,
    ) -> Option<&ReadinessCertificate> {
        self.groups.iter().find(|ready| ready.definition.find_source(shard) == Some(source))
    }
}

impl Action {
    /// Returns the group to which this action asks `shard` to move out of `source`.
    pub fn find_move_destination(&self, shard: ShardId, source: GroupId) -> Option<GroupId> {
        match self {
            Self::MoveShard => (!source.is_added()).then(|| shard.to_dedicated_group()),
            Self::MoveShards(plan) => Some(plan.find_destination(shard, source)?.definition.group),
            _ => None,
        }
    }
}

/// One operator's part of a `ReadinessCertificate`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadinessReport {
    pub definition: GroupDefinition,
    pub signature: Signature,
}

/// A report, and the source group that has received it and could supply its shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceReport {
    pub source: GroupId,
    pub report: ReadinessReport,
}

/// What an operator's replica of an added group asks of its replica of a source group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceRequest {
    /// A chunk of the shard's current state, with its height. It follows `StreamBlocks`.
    Snapshot { shard: ShardId, offset: u64 },
    /// A lookup that the added group has authorized.
    Lookup(Lookup),
    /// The added group could run its shards now, so the source replica may admit their move. It has no reply.
    ReportReadiness(Box<ReadinessReport>),
    /// Ends the connection's earlier transfer. Each block above the shards' states gets a reply.
    StreamBlocks(Vec<ShardId>),
    /// The certificate and the proof of the shard's final state. The reply waits for its move.
    FinalProof(ShardId),
    /// The approvals that the added group's shards have executed for the source group and the groups
    /// before it. It has no reply.
    PruneHistory(Vec<HistoryPrefix>),
}

/// What some shards execute of one committed block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceBlock {
    pub height: Height,
    pub epoch: Epoch,
    pub time: Timestamp,
    pub skips_lost_sequences: bool,
    /// The valid requests that have a part for any of the shards, in order.
    pub requests: Vec<SignedRequest>,
}
