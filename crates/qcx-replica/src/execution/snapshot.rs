//! The execution stage's part of a checkpoint.

use super::lane::LaggingShard;
use bytes::Bytes;
use qcx_engine::{ShardSnapshot, Venue};
use qcx_protocol::codec::{self, DecodeError};
use qcx_protocol::header::Header;
use qcx_protocol::{Digest, Genesis, GroupId, Height, ShardId};
use rayon::prelude::*;
use std::collections::BTreeMap;

/// All replicated state of the execution stage, as a copy-on-write view that is cheap to clone.
///
/// Its encoding has independent parts, equal on all replicas: the header with any lagging shards' results,
/// then each shard.
#[derive(Clone, Debug)]
pub struct ExecutionSnapshot {
    pub height: Height,
    /// The header at `height`.
    pub header: Header,
    pub(super) shards: Vec<ShardSnapshot>,
    pub(super) lagging_shards: BTreeMap<ShardId, LaggingShard>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("execution snapshot header: {0}")]
    Header(#[from] DecodeError),
    #[error(transparent)]
    Shard(#[from] qcx_engine::SnapshotError),
    #[error("the execution snapshot does not hold exactly the shards of group {0}, in order")]
    WrongShards(GroupId),
    #[error("the execution snapshot has state root {actual}; its header has {expected}")]
    WrongStateRoot { expected: Digest, actual: Digest },
}

impl ExecutionSnapshot {
    pub fn part_count(&self) -> usize {
        1 + self.shards.len()
    }

    /// The highest `Action::PruneHistory` for this group, or 0.
    pub fn find_retention_height(&self) -> Height {
        let heights = self.shards.iter().map(|shard| shard.get_retention_height(self.header.group));
        heights.max().unwrap_or(0)
    }

    /// The header's `state_root` does not cover the state of a lagging shard.
    pub fn has_lagging_shard(&self) -> bool {
        self.lagging_shards.values().any(LaggingShard::has_outputs)
    }

    /// `part_index` must be less than `part_count`.
    pub fn encode_part(&self, part_index: usize) -> Vec<u8> {
        match part_index.checked_sub(1) {
            None if self.lagging_shards.is_empty() => codec::encode(&self.header),
            None => codec::encode(&(self.header, &self.lagging_shards)),
            Some(shard_index) => self.shards[shard_index].encode(),
        }
    }

    /// Returns the results of `encode_part`. Each shard is freed once it is encoded, so that
    /// execution stops copying its pages.
    pub fn into_encoded_parts(self) -> impl Iterator<Item = Vec<u8>> {
        std::iter::once(self.encode_part(0))
            .chain(self.shards.into_iter().map(|shard| shard.encode()))
    }

    /// Decodes and validates the results of `encode_part`, which the caller has authenticated.
    /// Each of `parts` is split into chunks.
    pub fn decode(
        genesis: &Genesis,
        group: GroupId,
        mut parts: impl Iterator<Item = Vec<Bytes>>,
    ) -> Result<Self, SnapshotError> {
        let header = parts.next().ok_or(SnapshotError::WrongShards(group))?;
        let header = header.concat();
        let (header, lagging_shards): (Header, _) = match codec::decode(&header) {
            Err(DecodeError::TrailingBytes(_)) => codec::decode(&header)?,
            result => (result?, BTreeMap::new()),
        };
        let venue = Venue::new(genesis);
        let shards = (Vec::from_iter(parts).into_par_iter().with_max_len(1))
            .map(|chunks| ShardSnapshot::decode(&venue, &chunks.concat()));
        let snapshot = Self {
            height: header.height,
            header,
            lagging_shards,
            shards: shards.collect::<Result<_, _>>()?,
        };
        snapshot.check_possible_shards(genesis, group)?;
        Ok(snapshot)
    }

    /// The genesis does not list the shards of an added group. The state root proves them.
    pub(super) fn check_possible_shards(
        &self,
        genesis: &Genesis,
        group: GroupId,
    ) -> Result<(), SnapshotError> {
        let mut expected = genesis.list_shards(group);
        if group.is_added() && !self.shards.is_empty() {
            expected.retain(|&shard| self.shards.iter().any(|stored| stored.shard() == shard));
        }
        self.check_shards(group, expected)
    }

    pub(super) fn check_shards(
        &self,
        group: GroupId,
        expected: impl IntoIterator<Item = ShardId>,
    ) -> Result<(), SnapshotError> {
        let is_match =
            self.header.group == group && self.shards.iter().map(ShardSnapshot::shard).eq(expected);
        is_match.then_some(()).ok_or(SnapshotError::WrongShards(group))
    }
}
