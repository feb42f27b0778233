//! The shards that have moved in the lost part of a source group's chain, and that its anchor freezes.

use super::{CheckpointTransfers, TransferRange};
use crate::shard_move::{FinalState, UNCONFIRMED_MARKER};
use qcx_consensus::Block;
use qcx_engine::{ShardSnapshot, Venue};
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::{Digest, Genesis, GroupId, ShardId};
use qcx_sequencer::Segment;
use qcx_storage::Disk;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

/// Each shard with the added group that has its final state.
pub type LostMoves = BTreeMap<ShardId, GroupId>;

/// Returns the anchor segments that precede `last` in the first log. The incarnation of each has the
/// group in its bits 16 to 31, and the shard in the lower ones.
pub(super) fn encode_lost_moves(moves: &LostMoves, last: &Segment) -> Vec<Arc<Segment>> {
    let encode_move = |(shard, group): (&ShardId, &GroupId)| {
        let incarnation = u64::from(group.0) << 16 | u64::from(shard.0);
        Arc::new(Segment::new(incarnation, Vec::new(), last.watermark(), None))
    };
    moves.iter().map(encode_move).collect()
}

/// The result is empty unless `block` is an anchor.
pub fn decode_lost_moves(block: &Block) -> LostMoves {
    let segments = block.extensions[0].split_last().filter(|_| block.skips_lost_sequences());
    let incarnations = segments.into_iter().flat_map(|(_, moves)| moves).map(|it| it.incarnation());
    incarnations.map(|bits| (ShardId(bits as u16), GroupId((bits >> 16) as u16))).collect()
}

/// What a plan needs from the final states of an added group. Honest operators report equal values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FinalStateSummary {
    pub definition: GroupDefinition,
    /// Of the snapshots.
    pub digest: Digest,
    /// The transfers that the shards had credited before their moves.
    pub credits: Vec<TransferRange>,
}

impl FinalStateSummary {
    /// Adds the debits and custodians of `states` to `transfers`.
    /// Returns `None` unless a voter would start from them.
    pub(super) fn new(
        genesis: &Genesis,
        disk: &dyn Disk,
        states: &[FinalState],
        transfers: &mut CheckpointTransfers,
    ) -> io::Result<Option<Self>> {
        if disk.list_files()?.iter().any(|name| name == UNCONFIRMED_MARKER) {
            return Ok(None);
        }
        let (venue, mut definition, mut credits) = (Venue::new(genesis), None, Vec::new());
        for state in states {
            let snapshot =
                ShardSnapshot::decode(&venue, &state.snapshot).map_err(io::Error::other)?;
            transfers.debits.insert_debits(&snapshot);
            if let Some(authorities) = snapshot.get_changed_authorities() {
                transfers.approvers.insert_authority(&authorities.custodians);
            }
            credits.extend(TransferRange::iter_credits(&snapshot));
            definition = snapshot.get_destination().cloned();
        }
        let digest = FinalState::hash_snapshots(states);
        Ok(definition.map(|definition| Self { definition, digest, credits }))
    }
}
