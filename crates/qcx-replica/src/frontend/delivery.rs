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
/// A shard's market leaves of at least this size form messages that all subscribers share. Smaller
/// ones are copied into each connection's own message, which saves it a frame and a header.
const MIN_SHARED_BYTES: usize = 4096;

/// Returns the number of leaves sent.
pub fn deliver_batch(
    batch: &ExecutedBatch,
    signature: OperatorSignature,
    sessions: &Sessions,
    outbox: &mut Outbox,
) -> usize {
    let mut deliveries = Vec::new();
    let mut add_deliveries = |connections: &[ConnectionId], leaf_index: u32| {
        deliveries.extend(connections.iter().map(|&connection| (connection, leaf_index)));
    };
    for (key, leaf_index) in &batch.recipients {
        add_deliveries(sessions.find_connections(key), *leaf_index);
    }
    let mut shared_updates = Vec::new();
    for leaves in batch.market_leaves.chunk_by(|left, right| left.0 == right.0) {
        let subscribers = sessions.find_subscribers(leaves[0].0);
        let sizes = leaves.iter().map(|&(_, leaf_index)| batch.leaves[leaf_index as usize].len());
        if subscribers.len() > 1 && sizes.sum::<usize>() >= MIN_SHARED_BYTES {
            shared_updates.push((subscribers, leaves));
        } else {
            leaves.iter().for_each(|&(_, leaf_index)| add_deliveries(subscribers, leaf_index));
        }
    }
    deliveries.sort_unstable();
    deliveries.dedup();
    for leaves in deliveries.chunk_by(|left, right| left.0 == right.0) {
        let messages = create_messages(batch, signature, leaves);
        outbox.extend(messages.map(|message| Effect::SendToClient(leaves[0].0, message)));
    }
    let mut leaf_count = deliveries.len();
    for (subscribers, leaves) in shared_updates {
        leaf_count += subscribers.len() * leaves.len();
        let messages = create_messages(batch, signature, leaves);
        outbox.extend(messages.map(|message| Effect::SendToClients(subscribers.to_vec(), message)));
    }
    leaf_count
}

/// `remaining` holds pairs of a recipient and the index of a leaf.
fn create_messages<R>(
    batch: &ExecutedBatch,
    signature: OperatorSignature,
    mut remaining: &[(R, u32)],
) -> impl Iterator<Item = NodeMessage> {
    std::iter::from_fn(move || {
        let (mut leaves, mut byte_count) = (Vec::with_capacity(remaining.len()), 0);
        while byte_count < MAX_MESSAGE_BYTES
            && let Some(&(_, leaf_index)) = remaining.split_off_first()
        {
            let bytes = batch.leaves[leaf_index as usize].clone();
            byte_count += bytes.len() + MAX_PROOF_BYTES;
            leaves.push(ProvenLeaf { bytes, proof: batch.tree.prove_leaf(leaf_index) });
        }
        (!leaves.is_empty()).then(|| {
            let header = SignedHeader { header: batch.header, signatures: vec![signature] };
            NodeMessage::Batch(ProvenLeaves { header, leaves })
        })
    })
}
