//! Verifies the replies to lookups. Their certificates dominate the cost, so many are verified at once.

use super::ClientCore;
use super::assembler::verify_history;
use super::lookups::LookupMiss;
use super::messages::LeafSource;
use super::types::NodeIndex;
use qcx_protocol::OPERATOR_COUNT;
use qcx_protocol::message::{CallId, MAX_LOOKUP_REPLY_BATCHES, ProvenLeaves};

const MAX_QUEUED_REPLIES: usize = 256;
const MAX_QUEUED_LEAF_BYTES: usize = 16 << 10;

pub(super) struct LookupReply {
    pub node: NodeIndex,
    pub call: CallId,
    pub batches: Vec<ProvenLeaves>,
}

impl LookupReply {
    fn has_one_small_leaf(&self) -> bool {
        let [ProvenLeaves { header, leaves }] = &self.batches[..] else { return false };
        let [leaf] = &leaves[..] else { return false };
        header.signatures.len() <= OPERATOR_COUNT
            && leaf.bytes.len() + size_of_val(&leaf.proof.siblings[..]) <= MAX_QUEUED_LEAF_BYTES
    }
}

impl ClientCore {
    /// A small reply may wait for `flush`.
    pub(super) fn on_lookup_reply(&mut self, reply: LookupReply) {
        if !self.lookups.is_pending(reply.call) {
            return;
        }
        let can_wait = self.lookups.is_busy() && reply.has_one_small_leaf();
        self.lookup_replies.push(reply);
        if !can_wait || self.lookup_replies.len() == MAX_QUEUED_REPLIES {
            self.verify_lookup_replies();
        }
    }

    pub(super) fn verify_lookup_replies(&mut self) {
        if self.lookup_replies.is_empty() {
            return;
        }
        let replies = std::mem::take(&mut self.lookup_replies);
        let batches =
            replies.iter().flat_map(|reply| reply.batches.iter().take(MAX_LOOKUP_REPLY_BATCHES));
        self.context.verifier.verify_together(batches.map(|batch| &batch.header));
        for reply in replies {
            if self.lookups.is_pending(reply.call) {
                self.apply_lookup_reply(reply);
            }
        }
    }

    fn apply_lookup_reply(&mut self, LookupReply { node, call, batches }: LookupReply) {
        let miss = if batches.is_empty() { LookupMiss::Absent } else { LookupMiss::Inconclusive };
        let (batch_count, delivered_count) = (batches.len(), self.feeds.delivered_count());
        let leaves = batches.iter().flat_map(|batch| &batch.leaves);
        self.lookups.record_reply_size(leaves.map(|leaf| leaf.bytes.len()).sum());
        let certificates = verify_history(&mut self.context, node, batches, &mut self.leaf_buffer);
        let source = self.lookups.get_leaf_source(call);
        self.detect_withheld_updates();
        self.dispatch_leaves(source);
        for certificate in certificates {
            self.stalled_headers.record_certificate(certificate.header(), true);
            self.assembler.apply_certificate(&mut self.context, certificate, &mut self.leaf_buffer);
        }
        self.dispatch_leaves(LeafSource::History);
        let has_progressed = self.feeds.delivered_count() > delivered_count;
        self.on_lookup_response(node, call, miss, has_progressed.then_some(batch_count));
    }
}
