//! Certifies, encodes and serves the final states of a source group's moved shards.

use super::{FinalState, SourceInput};
use crate::execution::{ExecutionInput, GroupState};
use crate::ordering::OrderingInput;
use crate::{ConnectionId, Effect, Job, Outbox, ReplicaInput};
use bytes::Bytes;
use qcx_engine::ShardSnapshot;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::message::{CallId, NodeMessage};
use qcx_protocol::{GroupId, Height, ShardId, Timestamp, codec};
use std::collections::BTreeMap;
use std::time::Duration;

const CHUNK_SIZE: usize = 1 << 20;
const SEGMENT_REQUEST_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
enum Phase {
    /// Waits for a new header that covers the move.
    #[default]
    Waiting,
    Certifying(Height, Box<(ShardSnapshot, MerkleProof)>),
    Encoding,
    Serving(Bytes),
}

#[derive(Default)]
struct Export {
    phase: Phase,
    next_request_at: Timestamp,
    /// With its offset.
    unanswered_call: Option<(CallId, u64)>,
}

#[derive(Default)]
pub struct Exports(BTreeMap<(ConnectionId, ShardId), Export>);

impl Exports {
    pub fn add_call(
        &mut self,
        key: (ConnectionId, ShardId),
        call: CallId,
        offset: u64,
        outbox: &mut Outbox,
    ) {
        self.0.entry(key).or_default().unanswered_call = Some((call, offset));
        self.answer_call(key, outbox);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.0.retain(|&(other, _), _| other != connection);
    }

    /// Makes an idle `group` commit the block whose header an export waits for. Returns when to call
    /// again, because a replica that does not vote yet seals no segment.
    pub fn request_header(
        &mut self,
        group: GroupId,
        state: &GroupState,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        let waiting = self.0.iter_mut().filter(|((_, shard), export)| {
            matches!(export.phase, Phase::Waiting) && state.is_shard_frozen(*shard)
        });
        let deadlines = waiting.map(|(_, export)| {
            if export.next_request_at <= now {
                export.next_request_at = now + SEGMENT_REQUEST_INTERVAL;
                let input = ReplicaInput::Ordering(OrderingInput::RequestSegment);
                outbox.push(Effect::Deliver(group, input));
            }
            export.next_request_at
        });
        deadlines.min()
    }

    /// Call when `state` has a new header, which `add_certificate` will receive.
    pub fn prove_states(&mut self, state: &GroupState) {
        for (&(_, shard), Export { phase, .. }) in &mut self.0 {
            if let Phase::Waiting = phase
                && let Some(proven) = state.prove_final_state(shard)
            {
                *phase = Phase::Certifying(state.height(), Box::new(proven));
            }
        }
    }

    /// Call when the pending headers will get no certificate.
    pub fn discard_proofs(&mut self) {
        for Export { phase, .. } in self.0.values_mut() {
            if let Phase::Certifying(..) = phase {
                *phase = Phase::Waiting;
            }
        }
    }

    pub fn add_certificate(&mut self, certificate: &SignedHeader, outbox: &mut Outbox) {
        for (&(connection, shard), Export { phase, .. }) in &mut self.0 {
            if let Phase::Certifying(height, proven) = phase
                && *height == certificate.header.height
            {
                let (group, certificate, (snapshot, proof)) =
                    (certificate.header.group, certificate.clone(), (**proven).clone());
                let job = Job::new_blocking(move || {
                    let state =
                        FinalState { certificate, proof, snapshot: snapshot.encode().into() };
                    let input = SourceInput::Encoded {
                        connection,
                        shard,
                        bytes: codec::encode(&state).into(),
                    };
                    ReplicaInput::Execution(ExecutionInput::Source(input))
                });
                outbox.push(Effect::Spawn(group, job));
                *phase = Phase::Encoding;
            }
        }
    }

    pub fn add_encoding(
        &mut self,
        key: (ConnectionId, ShardId),
        bytes: Bytes,
        outbox: &mut Outbox,
    ) {
        if let Some(export) = self.0.get_mut(&key) {
            export.phase = Phase::Serving(bytes);
            self.answer_call(key, outbox);
        }
    }

    fn answer_call(&mut self, key: (ConnectionId, ShardId), outbox: &mut Outbox) {
        if let Some(Export { phase: Phase::Serving(encoding), unanswered_call, .. }) =
            self.0.get_mut(&key)
            && let Some((call, offset)) = unanswered_call.take()
        {
            let start = encoding.len().min(offset as usize);
            let end = encoding.len().min(start + CHUNK_SIZE);
            let (chunk, is_last) = (encoding.slice(start..end), end == encoding.len());
            outbox.push(Effect::SendToClient(
                key.0,
                NodeMessage::FinalStateChunk { call, chunk, is_last },
            ));
            if is_last {
                self.0.remove(&key);
            }
        }
    }
}
