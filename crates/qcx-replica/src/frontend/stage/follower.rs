//! What a follower's frontend does differently: it delivers market data with certificates, and
//! answers pings only while it is current, so that its clients otherwise turn to the voters.

use super::*;
use crate::execution::ExecutedBatch;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::message::{MAX_LOOKUP_REPLY_LEAF_BYTES, ProvenLeaf, ProvenLeaves};

impl Frontend {
    pub(super) fn create_login_statement(&self, challenge: Digest) -> LoginStatement {
        match &self.context.follower {
            Some(key) => LoginStatement::for_follower(key, challenge),
            None => LoginStatement { operator: self.context.operator, challenge },
        }
    }

    pub(super) fn set_group_current(&mut self, group: GroupId, is_current: bool) {
        self.current_groups.retain(|&other| other != group);
        self.current_groups.extend(is_current.then_some(group));
    }

    pub(super) fn is_stale_follower(&self) -> bool {
        self.context.follower.is_some() && self.current_groups.len() < self.context.groups.len()
    }

    /// Connections with the same leaves share their messages.
    pub(super) fn deliver_market_leaves(
        &mut self,
        batch: &ExecutedBatch,
        signatures: &[OperatorSignature],
        outbox: &mut Outbox,
    ) {
        let mut leaf_indexes = BTreeMap::<_, Vec<_>>::new();
        for &(shard, index) in &batch.market_leaves {
            for &connection in self.sessions.find_subscribers(shard) {
                leaf_indexes.entry(connection).or_default().push(index);
            }
        }
        let mut recipients = BTreeMap::<_, Vec<_>>::new();
        for (connection, indexes) in leaf_indexes {
            self.status.delivered_leaf_count += indexes.len() as u64;
            recipients.entry(indexes).or_default().push(connection);
        }
        let header = SignedHeader { header: batch.header, signatures: signatures.into() };
        for (indexes, connections) in recipients {
            let (mut leaves, mut byte_count) = (Vec::new(), 0);
            for (count, &index) in (1..).zip(&indexes) {
                let bytes = batch.leaves[index as usize].clone();
                byte_count += bytes.len();
                leaves.push(ProvenLeaf { bytes, proof: batch.tree.prove_leaf(index) });
                if byte_count >= MAX_LOOKUP_REPLY_LEAF_BYTES || count == indexes.len() {
                    let (header, leaves) = (header.clone(), std::mem::take(&mut leaves));
                    let message = NodeMessage::Batch(ProvenLeaves { header, leaves });
                    outbox.push(Effect::SendToClients(connections.clone(), message));
                    byte_count = 0;
                }
            }
        }
    }
}
