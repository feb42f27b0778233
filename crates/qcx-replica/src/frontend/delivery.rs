//! Sends each connection its leaves of an executed batch.

use super::sessions::Sessions;
use crate::execution::ExecutedBatch;
use crate::{ConnectionId, Effect, Outbox};
use qcx_protocol::Digest;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::message::{
    DeliveryMode, MAX_NODE_FRAME_BYTES, NodeMessage, ProvenLeaf, ProvenLeaves,
};
use qcx_protocol::multi_proof::{MAX_LEAF_COUNT, encode_multi_proof};
use std::collections::BTreeMap;

/// A connection's leaves are split into several messages above this size.
const MAX_MESSAGE_BYTES: usize = MAX_NODE_FRAME_BYTES / 8;
/// Upper bound of the encoded size of one leaf's Merkle proof.
const MAX_PROOF_BYTES: usize = 1_100;
/// A shard's market leaves of at least this size form messages that all subscribers share. Smaller
/// ones are copied into each connection's own message, which saves it a frame and a header.
const MIN_SHARED_BYTES: usize = 4096;

/// Returns the number of leaves sent or announced.
pub fn deliver_batch(
    batch: &ExecutedBatch,
    signature: OperatorSignature,
    sessions: &mut Sessions,
    outbox: &mut Outbox,
) -> usize {
    let mut deliveries = Vec::with_capacity(batch.recipients.len());
    let mut add_deliveries = |connections: &[ConnectionId], leaf_index: u32| {
        deliveries.extend(connections.iter().map(|&connection| (connection, leaf_index)));
    };
    let mut has_shared_key = false;
    for (connections, leaf_index) in sessions.iter_connections(&batch.recipients) {
        has_shared_key |= connections.len() > 1;
        add_deliveries(connections, leaf_index);
    }
    let mut shared_updates = Vec::new();
    for leaves in batch.market_leaves.chunk_by(|left, right| left.0 == right.0) {
        let subscribers = sessions.find_subscribers(leaves[0].0);
        if subscribers.len() > 1 && is_large(batch, leaves) {
            shared_updates.push((subscribers.to_vec(), leaves));
        } else {
            leaves.iter().for_each(|&(_, leaf_index)| add_deliveries(subscribers, leaf_index));
        }
    }
    // One frontend's connections differ only in their serial. One integer compares without a branch.
    deliveries.sort_unstable_by_key(|&(connection, leaf_index)| {
        u128::from(connection.serial) << u32::BITS | u128::from(leaf_index)
    });
    deliveries.dedup();
    let encoder = BatchEncoder { batch, header_digest: batch.header.compute_digest(), signature };
    // One key can be logged in on many connections, which then share its large messages.
    let mut large_deliveries = BTreeMap::<_, Vec<_>>::new();
    for leaves in deliveries.chunk_by(|left, right| left.0 == right.0) {
        let connection = leaves[0].0;
        let mode = sessions.start_delivery(connection);
        if has_shared_key && is_large(batch, leaves) {
            let leaves = Vec::from_iter(leaves.iter().map(|&(_, leaf_index)| ((), leaf_index)));
            large_deliveries.entry((mode, leaves)).or_default().push(connection);
        } else {
            encoder.send_leaves(&[connection], mode, leaves, outbox);
        }
    }
    for ((mode, leaves), connections) in large_deliveries {
        encoder.send_leaves(&connections, mode, &leaves, outbox);
    }
    let mut leaf_count = deliveries.len();
    for (subscribers, leaves) in shared_updates {
        leaf_count += subscribers.len() * leaves.len();
        let mut subscribers_by_mode = BTreeMap::<_, Vec<_>>::new();
        for connection in subscribers {
            let mode = sessions.start_delivery(connection);
            subscribers_by_mode.entry(mode).or_default().push(connection);
        }
        for (mode, subscribers) in subscribers_by_mode {
            encoder.send_leaves(&subscribers, mode, leaves, outbox);
        }
    }
    leaf_count
}

fn is_large<R>(batch: &ExecutedBatch, leaves: &[(R, u32)]) -> bool {
    let sizes = leaves.iter().map(|&(_, leaf_index)| batch.leaves[leaf_index as usize].len());
    sizes.sum::<usize>() >= MIN_SHARED_BYTES
}

struct BatchEncoder<'a> {
    batch: &'a ExecutedBatch,
    header_digest: Digest,
    signature: OperatorSignature,
}

impl BatchEncoder<'_> {
    fn send_leaves<R>(
        &self,
        connections: &[ConnectionId],
        mode: DeliveryMode,
        leaves: &[(R, u32)],
        outbox: &mut Outbox,
    ) {
        outbox.extend(self.create_messages(mode, leaves).map(|message| match *connections {
            [connection] => Effect::SendToClient(connection, message),
            _ => Effect::SendToClients(connections.to_vec(), message),
        }));
    }

    /// `remaining` holds pairs of a recipient and the index of a leaf, in ascending order.
    fn create_messages<R>(
        &self,
        mode: DeliveryMode,
        mut remaining: &[(R, u32)],
    ) -> impl Iterator<Item = NodeMessage> {
        std::iter::from_fn(move || {
            let mut byte_count = 0;
            let fitting_leaves = remaining.iter().take(MAX_LEAF_COUNT).take_while(|(_, index)| {
                let has_space = byte_count < MAX_MESSAGE_BYTES;
                byte_count += self.batch.leaves[*index as usize].len() + MAX_PROOF_BYTES;
                has_space
            });
            let leaf_count = match mode {
                DeliveryMode::Signatures => remaining.len(),
                _ => fitting_leaves.count(),
            };
            let leaves = remaining.split_off(..leaf_count).filter(|leaves| !leaves.is_empty())?;
            Some(self.create_message(mode, leaves.iter().map(|&(_, index)| index)))
        })
    }

    fn create_message(
        &self,
        mode: DeliveryMode,
        indexes: impl ExactSizeIterator<Item = u32>,
    ) -> NodeMessage {
        let ExecutedBatch { header, ref tree, ref leaves, .. } = *self.batch;
        let signature = self.signature.signature;
        match mode {
            DeliveryMode::Paths => {
                let leaves = indexes.map(|index| ProvenLeaf {
                    bytes: leaves[index as usize].clone(),
                    proof: tree.prove_leaf(index),
                });
                let header = SignedHeader { header, signatures: vec![self.signature] };
                NodeMessage::Batch(ProvenLeaves { header, leaves: leaves.collect() })
            }
            DeliveryMode::Compact => {
                let leaves = encode_multi_proof(tree, leaves, indexes).into();
                NodeMessage::CompactBatch { header, signature, leaves }
            }
            DeliveryMode::Signatures => NodeMessage::BatchSignature {
                group: header.group,
                header_digest: self.header_digest,
                signature,
                leaf_count: indexes.len() as u32,
            },
        }
    }
}
