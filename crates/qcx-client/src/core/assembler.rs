//! Collects the operators' copies of a batch until three of them certify its header.
//!
//! Each connection has its own quota of uncertified batches, so a node evicts only its own.

use super::certificate::{Certificate, CertifiedUpdate};
use super::context::Context;
use super::leaves::verify_leaves;
use super::types::{NodeFault, NodeIndex};
use foldhash::{HashMap, HashSet};
use qcx_protocol::committee::{CertificateError, OperatorSignature};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::market_data::MarketUpdate;
use qcx_protocol::message::{
    MAX_LOOKUP_REPLY_BATCHES, MAX_LOOKUP_REPLY_LEAF_BYTES, MAX_NODE_FRAME_BYTES, ProvenLeaves,
};
use qcx_protocol::outcome::Leaf;
use qcx_protocol::*;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const MAX_BATCHES_PER_NODE: usize = 8192;
const MAX_BYTES_PER_NODE: usize = 2 * MAX_NODE_FRAME_BYTES;
/// After this time, a header with two signatures is presumed not to receive a third.
const STALL_TIMEOUT: Duration = Duration::from_millis(400);
const RETENTION: Duration = Duration::from_secs(5);
/// Certified headers that are remembered, so that the fourth copy needs no verification.
const MAX_CERTIFIED_HEADERS: usize = 256;

pub(super) enum VerifiedLeaf {
    Account(Arc<CertifiedUpdate>),
    Market(Arc<MarketUpdate>, Arc<Certificate>),
}

/// The leaves of one `Batch` message.
struct BufferedBatch {
    node: NodeIndex,
    batch_id: u64,
    share: OperatorSignature,
    /// An encoded `Vec<ProvenLeaf>`.
    leaves: Box<[u8]>,
    byte_count: usize,
}

/// A header without a quorum.
#[derive(Default)]
struct Candidate {
    /// Indexed by operator, in arrival order. A node splits a large batch into several messages.
    batches: [VecDeque<BufferedBatch>; OPERATOR_COUNT],
}

impl Candidate {
    fn iter_shares(&self) -> impl Iterator<Item = OperatorSignature> {
        self.batches.iter().filter_map(|batches| Some(batches.front()?.share))
    }
}

struct CertifiedHeader {
    certificate: Arc<Certificate>,
    verified_leaf_indexes: HashSet<u32>,
}

#[derive(Clone, Default)]
struct Quota {
    /// Arrival time, batch ID and header, oldest first. Includes batches that have been released.
    arrivals: VecDeque<(Timestamp, u64, Header)>,
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct Assembler {
    candidates: HashMap<Header, Candidate>,
    certified: HashMap<Header, CertifiedHeader>,
    certification_order: VecDeque<Header>,
    /// Headers with two shares, and when they stall.
    stall_deadlines: VecDeque<(Timestamp, Header)>,
    quotas: Vec<Quota>,
    next_batch_id: u64,
}

impl Assembler {
    pub fn new(node_count: usize) -> Self {
        Self { quotas: vec![Quota::default(); node_count], ..Self::default() }
    }

    /// `node_count` never decreases.
    pub fn set_node_count(&mut self, node_count: usize) {
        self.quotas.resize_with(node_count, Quota::default);
    }

    pub fn is_idle(&self) -> bool {
        self.candidates.is_empty()
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.quotas.iter().map(|quota| quota.byte_count).sum()
    }

    /// Appends the leaves that become final to `output`. `leaves` is an encoded `Vec<ProvenLeaf>`.
    pub fn add_batch(
        &mut self,
        context: &mut Context,
        node: NodeIndex,
        SignedHeader { header, signatures }: SignedHeader,
        leaves: &[u8],
        output: &mut Vec<VerifiedLeaf>,
    ) {
        if let Some(certified) = self.certified.get_mut(&header) {
            return certified.verify_new_leaves(context, node, leaves, output);
        }
        let operator = context.sessions.get_operator(node);
        let share = signatures.into_iter().find(|share| share.operator == operator);
        let Some(share) = share.filter(|_| context.sessions.hosts_group(node, header.group)) else {
            return context.report_fault(node, NodeFault::InvalidSignature);
        };
        let byte_count = size_of::<BufferedBatch>() + leaves.len();
        let batch_id = self.next_batch_id;
        self.next_batch_id += 1;
        self.quotas[node].byte_count += byte_count;
        self.quotas[node].arrivals.push_back((context.now, batch_id, header));
        let candidate = self.candidates.entry(header).or_default();
        let batches = &mut candidate.batches[operator.index()];
        batches.push_back(BufferedBatch {
            node,
            batch_id,
            share,
            leaves: leaves.into(),
            byte_count,
        });
        let is_new_share = batches.len() == 1;
        match candidate.iter_shares().count() {
            QUORUM.. => self.certify_candidate(context, header, output),
            WEAK_QUORUM if is_new_share => {
                self.stall_deadlines.push_back((context.now + STALL_TIMEOUT, header));
            }
            _ => {}
        }
        self.enforce_quota(context, node);
    }

    fn certify_candidate(
        &mut self,
        context: &mut Context,
        header: Header,
        output: &mut Vec<VerifiedLeaf>,
    ) {
        let Some(mut candidate) = self.candidates.remove(&header) else { return };
        let signed_header = SignedHeader { header, signatures: candidate.iter_shares().collect() };
        match context.verifier.certify_header(signed_header, &mut context.statistics) {
            Ok(certificate) => self.release_candidate(context, candidate, certificate, output),
            Err(error) => {
                if let CertificateError::InvalidSignature(operator) = error {
                    for batch in candidate.batches[operator.index()].drain(..) {
                        self.quotas[batch.node].byte_count -= batch.byte_count;
                        context.report_fault(batch.node, NodeFault::InvalidSignature);
                    }
                }
                self.candidates.insert(header, candidate);
            }
        }
    }

    /// Appends the buffered leaves that a certificate from history makes final to `output`.
    pub fn apply_certificate(
        &mut self,
        context: &mut Context,
        certificate: Arc<Certificate>,
        output: &mut Vec<VerifiedLeaf>,
    ) {
        if let Some(candidate) = self.candidates.remove(certificate.header()) {
            self.release_candidate(context, candidate, certificate, output);
        }
    }

    fn release_candidate(
        &mut self,
        context: &mut Context,
        candidate: Candidate,
        certificate: Arc<Certificate>,
        output: &mut Vec<VerifiedLeaf>,
    ) {
        let header = *certificate.header();
        let mut certified = CertifiedHeader::new(certificate);
        for batch in candidate.batches.into_iter().flatten() {
            self.quotas[batch.node].byte_count -= batch.byte_count;
            certified.verify_new_leaves(context, batch.node, &batch.leaves, output);
        }
        self.certified.insert(header, certified);
        self.certification_order.push_back(header);
        if self.certification_order.len() > MAX_CERTIFIED_HEADERS
            && let Some(oldest) = self.certification_order.pop_front()
        {
            self.certified.remove(&oldest);
        }
        self.stall_deadlines.pop_front_if(|(_, stalled)| *stalled == header);
    }

    fn enforce_quota(&mut self, context: &Context, node: NodeIndex) {
        let operator_index = context.sessions.get_operator(node).index();
        let quota = &mut self.quotas[node];
        while let Some((arrived_at, batch_id, header)) = quota.arrivals.front() {
            if let Some(candidate) = self.candidates.get_mut(header)
                && let Some(batch) = candidate.batches[operator_index].front()
                && batch.batch_id == *batch_id
            {
                if quota.arrivals.len() <= MAX_BATCHES_PER_NODE
                    && quota.byte_count <= MAX_BYTES_PER_NODE
                    && context.now < *arrived_at + RETENTION
                {
                    return;
                }
                quota.byte_count -= batch.byte_count;
                candidate.batches[operator_index].pop_front();
                if candidate.iter_shares().next().is_none() {
                    self.candidates.remove(header);
                }
            }
            quota.arrivals.pop_front();
        }
    }

    /// Drops old batches, and returns the leaves of headers that stalled with two signatures. One
    /// signer is honest, so these leaves are committed and history will have their certificates.
    pub fn collect_stalled_leaves(&mut self, context: &Context) -> Vec<Leaf> {
        let mut leaves = Vec::new();
        while let Some((_, header)) =
            self.stall_deadlines.pop_front_if(|(deadline, _)| *deadline <= context.now)
        {
            let Some(candidate) = self.candidates.get(&header) else { continue };
            let committee = context.verifier.committees.latest();
            let valid_shares = candidate.iter_shares().filter(|share| {
                committee.verify_signature(share.operator, &header, &share.signature).is_ok()
            });
            if valid_shares.count() < WEAK_QUORUM {
                continue;
            }
            let mut leaf_indexes = HashSet::default();
            for batch in candidate.batches.iter().flatten() {
                let verified = verify_leaves(&batch.leaves, &header.outcomes_root, |_| true);
                for (leaf, proof) in verified.into_iter().flatten() {
                    leaves.extend(leaf_indexes.insert(proof.leaf_index).then_some(leaf));
                }
            }
        }
        (0..self.quotas.len()).for_each(|node| self.enforce_quota(context, node));
        leaves
    }
}

impl CertifiedHeader {
    fn new(certificate: Arc<Certificate>) -> Self {
        Self { certificate, verified_leaf_indexes: HashSet::default() }
    }

    fn verify_new_leaves(
        &mut self,
        context: &mut Context,
        node: NodeIndex,
        encoded: &[u8],
        output: &mut Vec<VerifiedLeaf>,
    ) {
        let is_new = |index| !self.verified_leaf_indexes.contains(&index);
        let Some(leaves) = verify_leaves(encoded, &self.certificate.header().outcomes_root, is_new)
        else {
            return context.report_fault(node, NodeFault::InvalidProof);
        };
        context.statistics.verified_leaf_count += leaves.len() as u64;
        self.verified_leaf_indexes.reserve(leaves.len());
        for (leaf, proof) in leaves {
            if self.verified_leaf_indexes.insert(proof.leaf_index) {
                let certificate = self.certificate.clone();
                output.push(match leaf {
                    Leaf::Account(update) => VerifiedLeaf::Account(Arc::new(CertifiedUpdate {
                        update,
                        proof,
                        certificate,
                    })),
                    Leaf::Market(update) => VerifiedLeaf::Market(Arc::new(update), certificate),
                });
            }
        }
    }
}

/// Verifies the batches of a lookup reply, up to the first invalid header. Returns their certificates.
pub(super) fn verify_history(
    context: &mut Context,
    node: NodeIndex,
    batches: Vec<ProvenLeaves>,
    output: &mut Vec<VerifiedLeaf>,
) -> Vec<Arc<Certificate>> {
    let (mut certificates, mut byte_count) = (Vec::new(), 0);
    for ProvenLeaves { header, leaves } in batches.into_iter().take(MAX_LOOKUP_REPLY_BATCHES) {
        if byte_count >= MAX_LOOKUP_REPLY_LEAF_BYTES
            || !context.check_epoch(node, header.header.epoch)
        {
            break;
        }
        byte_count += leaves.iter().map(|leaf| leaf.bytes.len()).sum::<usize>();
        if !context.verifier.confirm_header(context.sessions.get_operator(node), &header.header) {
            continue;
        }
        let Ok(certificate) = context.verifier.certify_header(header, &mut context.statistics)
        else {
            context.report_fault(node, NodeFault::InvalidSignature);
            break;
        };
        certificates.push(certificate.clone());
        CertifiedHeader::new(certificate).verify_new_leaves(
            context,
            node,
            &codec::encode(&leaves),
            output,
        );
    }
    certificates
}
