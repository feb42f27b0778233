//! Divides a block among the shards of a group.

use crate::disaster_recovery::LostMoves;
use crate::verification::VerifiedBlock;
use qcx_protocol::prefetch::PrefetchQueue;
use qcx_protocol::{Committee, Digest, Genesis, Height, PartBuffer, ShardId, Timestamp};
use std::sync::Arc;

/// A shard's position among the shards of its group.
pub type LaneIndex = usize;

/// An index into a block's requests, and one into that request's parts.
pub type PartIndex = (u32, u32);

pub struct ShardRouter {
    /// For each shard of the venue.
    lane_indexes: Vec<Option<LaneIndex>>,
    lane_count: usize,
}

/// The parts of a block's validly signed requests, grouped by lane and in execution order.
pub struct Routes {
    parts: Vec<PartIndex>,
    /// For each lane, the end of its range in `parts`.
    ends: Vec<u32>,
    pub event_counts: Vec<u32>,
}

/// A block with everything that a shard needs in order to execute it.
pub struct RoutedBlock {
    pub height: Height,
    pub time: Timestamp,
    pub block: VerifiedBlock,
    /// From genesis to the one that formed the block's QC.
    pub committees: Arc<[Committee]>,
    /// Whether every shard takes a snapshot after this block.
    pub is_checkpoint: bool,
    /// See `Block::skips_lost_sequences`.
    pub skips_lost_sequences: bool,
    pub lost_moves: LostMoves,
    pub routes: Routes,
    /// A running total of the blocks' events, which includes this block.
    pub total_event_count: u64,
    /// It is computed with `routes`, while the requests are in the cache.
    pub requests_digest: Digest,
}

impl ShardRouter {
    /// `shards` are those of the group, in order.
    pub fn new(genesis: &Genesis, shards: &[ShardId]) -> Self {
        let venue_shards = (0..genesis.shard_groups.len() as u16).map(ShardId);
        let lane_indexes = venue_shards.map(|shard| shards.binary_search(&shard).ok()).collect();
        Self { lane_indexes, lane_count: shards.len() }
    }

    pub fn find_lane(&self, shard: ShardId) -> Option<LaneIndex> {
        *self.lane_indexes.get(usize::from(shard.0))?
    }

    /// A request that is void, has an invalid signature, or is for a shard of another group, has no effect.
    pub fn route_block(&self, block: &VerifiedBlock) -> Routes {
        let (mut ends, mut event_counts) = (vec![0; self.lane_count], vec![0; self.lane_count]);
        let mut unsorted = Vec::with_capacity(2 * block.certified().requests.len());
        for ((request, is_valid), request_index) in block.iter_requests().zip(0..) {
            let is_valid = is_valid && request.is_readable();
            for (part, part_index) in request.iter_part_summaries().zip(0..) {
                let Some(lane) = self.find_lane(part.shard).filter(|_| is_valid) else { continue };
                unsorted.push((lane, (request_index, part_index)));
                ends[lane] += 1;
                event_counts[lane] += u32::from(part.event_count);
            }
        }
        // A counting sort: each count becomes the start of its range, and then advances to the end.
        ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let mut parts = vec![(0, 0); unsorted.len()];
        for (lane, indexes) in unsorted {
            parts[ends[lane] as usize] = indexes;
            ends[lane] += 1;
        }
        Routes { parts, ends, event_counts }
    }
}

impl Routes {
    pub fn count_events(&self) -> u64 {
        self.event_counts.iter().map(|&count| u64::from(count)).sum()
    }
}

impl RoutedBlock {
    pub fn list_parts(&self, lane: LaneIndex) -> &[PartIndex] {
        let Routes { parts, ends, .. } = &self.routes;
        let start = lane.checked_sub(1).map_or(0, |previous| ends[previous]);
        &parts[start as usize..ends[lane] as usize]
    }

    /// Replaces the content of `buffer`.
    pub fn decode_parts<'a>(
        &self,
        indexes: impl Iterator<Item = &'a PartIndex> + Clone,
        buffer: &mut PartBuffer,
    ) {
        let requests = &self.block.certified().requests;
        let parts = indexes.map(|&(request, part)| (&requests[request as usize], part as usize));
        let queue = &mut PrefetchQueue::default();
        parts.clone().for_each(|(request, _)| queue.push_value(request));
        buffer.prefetch_events(parts.clone().count(), queue);
        queue.flush();
        parts.clone().for_each(|(request, _)| request.prefetch_descriptor(queue));
        queue.flush();
        parts.clone().for_each(|(request, part)| request.prefetch_part(part, queue));
        queue.flush();
        buffer.clear();
        parts.for_each(|(request, part)| buffer.push_part(request, part));
    }
}
