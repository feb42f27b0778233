//! Downloads the chunks of a trusted manifest from all peers at once.
//!
//! Each peer has a window of outstanding requests. A missing chunk stays in the rotation, so once
//! all have been requested, the other peers also fetch those that a stalling peer withholds.

use super::{CheckpointMessage, Manifest};
use crate::transfer::MAX_QUEUED_REQUESTS;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext};
use bytes::Bytes;
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const WINDOW_SIZE: usize = MAX_QUEUED_REQUESTS / 2;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a peer gets no request after it sends a missing or invalid chunk.
const FAILURE_BACKOFF: Duration = Duration::from_millis(500);
/// Without progress for this long, the peers have probably replaced the checkpoint.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
struct PeerWindow {
    /// The timeout of each outstanding request, by chunk index.
    deadlines: BTreeMap<u32, Timestamp>,
    backoff_until: Timestamp,
    /// Whether its latest answer lacked the chunk.
    has_failed: bool,
}

pub struct Download {
    pub manifest: Manifest,
    /// Verified chunks. Those in `missing_indexes` are empty.
    pub chunks: Vec<Bytes>,
    missing_indexes: BTreeSet<u32>,
    next_index: u32,
    windows: [PeerWindow; OPERATOR_COUNT],
    expires_at: Timestamp,
}

impl Download {
    pub fn new(manifest: Manifest, now: Timestamp) -> Self {
        let chunk_count = manifest.chunk_digests.len();
        Self {
            manifest,
            chunks: vec![Bytes::new(); chunk_count],
            missing_indexes: (0..chunk_count as u32).collect(),
            next_index: 0,
            windows: Default::default(),
            expires_at: now + PROGRESS_TIMEOUT,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing_indexes.is_empty()
    }

    /// After two peers have failed, the third could be a Byzantine replica that prolongs the
    /// download. `lost_peer` does not count, because the other two are then declared honest.
    pub fn has_failed(&self, now: Timestamp, lost_peer: Option<OperatorId>) -> bool {
        let peers = OperatorId::ALL.into_iter().filter(|&peer| Some(peer) != lost_peer);
        now >= self.expires_at
            || peers.filter(|peer| self.windows[peer.index()].has_failed).count() >= WEAK_QUORUM
    }

    /// Returns false if `bytes` is neither the chunk nor empty.
    pub fn insert_chunk(
        &mut self,
        peer: OperatorId,
        index: u32,
        bytes: Bytes,
        now: Timestamp,
    ) -> bool {
        let window = &mut self.windows[peer.index()];
        window.deadlines.remove(&index);
        if !self.missing_indexes.contains(&index) {
            return true;
        }
        window.has_failed = !self.manifest.verify_chunk(index as usize, &bytes);
        if window.has_failed {
            window.backoff_until = now + FAILURE_BACKOFF;
            return bytes.is_empty();
        }
        self.missing_indexes.remove(&index);
        self.chunks[index as usize] = bytes;
        self.expires_at = now + PROGRESS_TIMEOUT;
        true
    }

    /// Returns when to call it again.
    pub fn request_chunks(
        &mut self,
        context: &ReplicaContext,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Timestamp {
        let (group, height) = (context.group, self.manifest.height);
        for peer in context.list_peers() {
            for index in self.select_chunks(peer, now) {
                let message = CheckpointMessage::ChunkRequest { height, index };
                outbox.push(Effect::SendToPeer(group, peer, PeerMessage::Checkpoint(message)));
            }
        }
        self.get_deadline(now)
    }

    /// Returns the chunks to request from `peer` now.
    fn select_chunks(&mut self, peer: OperatorId, now: Timestamp) -> Vec<u32> {
        let PeerWindow { deadlines, backoff_until, .. } = &mut self.windows[peer.index()];
        deadlines.retain(|_, deadline| *deadline > now);
        let free_count = if now < *backoff_until { 0 } else { WINDOW_SIZE - deadlines.len() };
        let indexes: Vec<u32> = (self.missing_indexes.range(self.next_index..))
            .chain(self.missing_indexes.range(..self.next_index))
            .filter(|index| !deadlines.contains_key(index))
            .take(free_count)
            .copied()
            .collect();
        for &index in &indexes {
            deadlines.insert(index, now + CHUNK_TIMEOUT);
            self.next_index = index + 1;
        }
        indexes
    }

    fn get_deadline(&self, now: Timestamp) -> Timestamp {
        (self.windows.iter())
            .flat_map(|window| window.deadlines.values().chain([&window.backoff_until]))
            .filter(|&&deadline| deadline > now)
            .fold(self.expires_at, |earliest, &deadline| earliest.min(deadline))
    }
}
