//! Serves an added group's replica: its shards' states, the blocks that follow them, and the proofs
//! of their final states.

use super::SourceInput;
use crate::execution::{ExecutionInput, GroupState};
use crate::ordering::OrderingInput;
use crate::{ConnectionId, Effect, Job, Outbox, ReplicaInput};
use bytes::Bytes;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::message::{CallId, NodeMessage};
use qcx_protocol::{GroupId, Height, ShardId, Timestamp, codec};
use std::collections::BTreeMap;
use std::time::Duration;

const CHUNK_SIZE: usize = 1 << 20;
const SEGMENT_REQUEST_INTERVAL: Duration = Duration::from_millis(200);

enum Phase {
    /// A job owns the engine.
    AwaitingEngine,
    Encoding,
    Serving(Bytes),
    /// Waits for a new header that covers the move.
    AwaitingMove,
    Certifying(Height, MerkleProof),
}

struct Export {
    phase: Phase,
    call: CallId,
}

/// One connection's state.
struct Transfer {
    stream_call: CallId,
    shards: Vec<ShardId>,
    streamed_height: Height,
    exports: BTreeMap<ShardId, Export>,
}

#[derive(Default)]
pub struct Exports {
    transfers: BTreeMap<ConnectionId, Transfer>,
    next_segment_request_at: Timestamp,
}

fn send_chunk(connection: ConnectionId, call: CallId, chunk: Bytes, is_last: bool) -> Effect {
    Effect::SendToClient(connection, NodeMessage::FinalStateChunk { call, chunk, is_last })
}

impl Exports {
    pub fn start_transfer(&mut self, connection: ConnectionId, call: CallId, shards: Vec<ShardId>) {
        let exports = BTreeMap::new();
        let transfer = Transfer { stream_call: call, shards, streamed_height: 0, exports };
        self.transfers.insert(connection, transfer);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.transfers.remove(&connection);
    }

    pub fn request_snapshot(
        &mut self,
        (connection, call): (ConnectionId, CallId),
        shard: ShardId,
        offset: u64,
        outbox: &mut Outbox,
    ) {
        let Some(transfer) = self.transfers.get_mut(&connection) else { return };
        let export = transfer.exports.entry(shard);
        let export = export.or_insert(Export { phase: Phase::AwaitingEngine, call });
        if let Phase::Serving(encoding) = &export.phase {
            let start = encoding.len().min(offset as usize);
            let end = encoding.len().min(start + CHUNK_SIZE);
            let is_last = end == encoding.len();
            outbox.push(send_chunk(connection, call, encoding.slice(start..end), is_last));
            if is_last {
                transfer.exports.remove(&shard);
            }
        }
    }

    pub fn request_proof(&mut self, (connection, call): (ConnectionId, CallId), shard: ShardId) {
        if let Some(transfer) = self.transfers.get_mut(&connection) {
            transfer.exports.insert(shard, Export { phase: Phase::AwaitingMove, call });
        }
    }

    /// Call after `state` has queued blocks, and before it can drop them.
    pub fn send_blocks(&mut self, group: GroupId, state: &mut GroupState, outbox: &mut Outbox) {
        for (&connection, transfer) in &mut self.transfers {
            for block in state.list_source_blocks(transfer.streamed_height, &transfer.shards) {
                transfer.streamed_height = block.height;
                let (call, block) = (transfer.stream_call, Box::new(block));
                outbox.push(Effect::SendToClient(
                    connection,
                    NodeMessage::SourceBlock { call, block },
                ));
            }
            for (&shard, &mut Export { ref mut phase, call }) in &mut transfer.exports {
                if let Phase::AwaitingEngine = phase
                    && let Some((height, snapshot)) = state.share_latest_snapshot(shard)
                {
                    *phase = Phase::Encoding;
                    let job = Job::new_blocking(move || {
                        let bytes = codec::encode(&(height, Bytes::from(snapshot.encode()))).into();
                        let input = SourceInput::Encoded { connection, call, shard, bytes };
                        ReplicaInput::Execution(ExecutionInput::Source(input))
                    });
                    outbox.push(Effect::Spawn(group, job));
                }
            }
        }
    }

    pub fn add_encoding(
        &mut self,
        (connection, call): (ConnectionId, CallId),
        shard: ShardId,
        bytes: Bytes,
        outbox: &mut Outbox,
    ) {
        let transfer = self.transfers.get_mut(&connection);
        let export = transfer.and_then(|transfer| transfer.exports.get_mut(&shard));
        if let Some(export) = export.filter(|export| export.call == call) {
            export.phase = Phase::Serving(bytes);
            self.request_snapshot((connection, call), shard, 0, outbox);
        }
    }

    fn iter_phases(&mut self) -> impl Iterator<Item = (ShardId, &mut Phase)> {
        let exports = self.transfers.values_mut().flat_map(|transfer| &mut transfer.exports);
        exports.map(|(&shard, export)| (shard, &mut export.phase))
    }

    /// Makes an idle `group` commit the block whose header a proof waits for. Returns when to call
    /// again, because a replica that does not vote yet seals no segment.
    pub fn request_header(
        &mut self,
        group: GroupId,
        state: &GroupState,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        self.iter_phases().find(|(shard, phase)| {
            matches!(phase, Phase::AwaitingMove) && state.is_shard_frozen(*shard)
        })?;
        if self.next_segment_request_at <= now {
            self.next_segment_request_at = now + SEGMENT_REQUEST_INTERVAL;
            let input = ReplicaInput::Ordering(OrderingInput::RequestSegment);
            outbox.push(Effect::Deliver(group, input));
        }
        Some(self.next_segment_request_at)
    }

    /// Call when `state` has a new header, which `add_certificate` will receive.
    pub fn prove_states(&mut self, state: &GroupState) {
        for (shard, phase) in self.iter_phases() {
            if let Phase::AwaitingMove = phase
                && let Some(proof) = state.prove_final_state(shard)
            {
                *phase = Phase::Certifying(state.height(), proof);
            }
        }
    }

    /// Call when the pending headers will get no certificate.
    pub fn discard_proofs(&mut self) {
        for (_, phase) in self.iter_phases() {
            if let Phase::Certifying(..) = phase {
                *phase = Phase::AwaitingMove;
            }
        }
    }

    pub fn add_certificate(&mut self, certificate: &SignedHeader, outbox: &mut Outbox) {
        for (&connection, transfer) in &mut self.transfers {
            transfer.exports.retain(|_, Export { phase, call }| match phase {
                Phase::Certifying(height, proof) if *height == certificate.header.height => {
                    let chunk = codec::encode(&(certificate, proof)).into();
                    outbox.push(send_chunk(connection, *call, chunk, true));
                    false
                }
                _ => true,
            });
        }
    }
}
