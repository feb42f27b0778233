//! Sends each connection its leaves of an executed batch.

use super::sessions::Sessions;
use crate::execution::ExecutedBatch;
use crate::{ConnectionId, Effect, Outbox};
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::message::{MAX_NODE_FRAME_BYTES, NodeMessage, ProvenLeaf, ProvenLeaves};

/// A connection's leaves are split into several messages above this size.
const MAX_MESSAGE_BYTES: usize = MAX_NODE_FRAME_BYTES / 8;
/// Upper bound of the encoded size of one leaf's Merkle proof.
const MAX_PROOF_BYTES: usize = 1_100;

/// Returns the number of leaves sent.
pub fn deliver_batch(
    batch: &ExecutedBatch,
    signature: OperatorSignature,
    sessions: &Sessions,
    outbox: &mut Outbox,
) -> usize {
    let deliveries = list_deliveries(batch, sessions);
    for mut remaining in deliveries.chunk_by(|left, right| left.0 == right.0) {
        while let Some(&(connection, _)) = remaining.first() {
            let mut byte_count = 0;
            let last_index = remaining.iter().position(|&(_, leaf_index)| {
                byte_count += batch.leaves[leaf_index as usize].len() + MAX_PROOF_BYTES;
                byte_count >= MAX_MESSAGE_BYTES
            });
            let (selected, rest) =
                remaining.split_at(last_index.map_or(remaining.len(), |index| index + 1));
            remaining = rest;
            let leaves = selected.iter().map(|&(_, leaf_index)| ProvenLeaf {
                bytes: batch.leaves[leaf_index as usize].clone(),
                proof: batch.tree.prove_leaf(leaf_index),
            });
            let header = SignedHeader { header: batch.header, signatures: vec![signature] };
            let message = NodeMessage::Batch(ProvenLeaves { header, leaves: leaves.collect() });
            outbox.push(Effect::SendToClient(connection, message));
        }
    }
    deliveries.len()
}

/// Returns the sorted, distinct pairs of a connection and the index of a leaf that it receives.
fn list_deliveries(batch: &ExecutedBatch, sessions: &Sessions) -> Vec<(ConnectionId, u32)> {
    let accounts =
        batch.recipients.iter().map(|(key, leaf)| (sessions.find_connections(key), leaf));
    let markets =
        batch.market_leaves.iter().map(|(shard, leaf)| (sessions.find_subscribers(*shard), leaf));
    let mut deliveries = Vec::new();
    for (connections, &leaf_index) in accounts.chain(markets) {
        deliveries.extend(connections.iter().map(|&connection| (connection, leaf_index)));
    }
    deliveries.sort_unstable();
    deliveries.dedup();
    deliveries
}
