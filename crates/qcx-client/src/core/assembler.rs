//! Collects the operators' copies of a batch until three of them certify its header.
//!
//! Each connection has its own quota of uncertified batches, so a node evicts only its own.

use super::certificate::{Certificate, CertifiedUpdate};
use super::context::Context;
use super::leaves::{LeafFormat, LeafPrefix};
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
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const MAX_BATCHES_PER_NODE: usize = 8192;
const MAX_BYTES_PER_NODE: usize = 2 * MAX_NODE_FRAME_BYTES;
/// After this time, a header with two signatures is presumed not to receive a third.
const STALL_TIMEOUT: Duration = Duration::from_millis(400);
/// After this further time, leaves that two operators have announced are presumed not to arrive.
const LOSS_TIMEOUT: Duration = Duration::from_millis(600);
const RETENTION: Duration = Duration::from_secs(5);
/// Certified headers that are remembered, so that the fourth copy needs no verification.
const MAX_CERTIFIED_HEADERS: usize = 256;

pub(super) enum VerifiedLeaf {
    Account(Arc<CertifiedUpdate>),
    Market(Arc<MarketUpdate>, Arc<Certificate>),
    Unsupported(LeafPrefix),
}

impl VerifiedLeaf {
    pub fn new(
        leaf: Result<Leaf, LeafPrefix>,
        proof: merkle::MerkleProof,
        certificate: Arc<Certificate>,
    ) -> Self {
        match leaf {
            Ok(Leaf::Account(update)) => {
                Self::Account(Arc::new(CertifiedUpdate { update, proof, certificate }))
            }
            Ok(Leaf::Market(update)) => Self::Market(Arc::new(update), certificate),
            Err(prefix) => Self::Unsupported(prefix),
        }
    }

    pub fn get_header(&self) -> Option<&Header> {
        match self {
            Self::Account(certified) => Some(certified.header()),
            Self::Market(_, certificate) => Some(certificate.header()),
            Self::Unsupported(_) => None,
        }
    }
}

/// One node's message about a batch.
pub(super) struct BatchMessage<'a> {
    pub group: GroupId,
    pub header_digest: Digest,
    /// `None` with `LeafFormat::Count`.
    pub header: Option<Header>,
    /// `None` if the message has no signature of the node's operator.
    pub signature: Option<Signature>,
    pub format: LeafFormat,
    pub leaves: &'a [u8],
}

struct BufferedBatch {
    node: NodeIndex,
    batch_id: u64,
    share: OperatorSignature,
    format: LeafFormat,
    leaves: Box<[u8]>,
}

impl BufferedBatch {
    fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.leaves.len()
    }
}

/// The leaves that each operator has announced without sending them.
#[derive(Clone, Copy, Default)]
struct AnnouncedCounts([u32; OPERATOR_COUNT]);

impl AnnouncedCounts {
    fn add_message(&mut self, operator: OperatorId, format: LeafFormat) {
        if let LeafFormat::Count(leaf_count) = format {
            self.0[operator.index()] = self.0[operator.index()].saturating_add(leaf_count);
        }
    }

    /// Whether an honest operator has announced more than `leaf_count`.
    fn exceeds_count(&self, leaf_count: usize) -> bool {
        self.0.iter().filter(|&&count| count as usize > leaf_count).count() >= WEAK_QUORUM
    }
}

/// A header's group and digest. The group is part of it so that two signers agree on the group.
type HeaderId = (GroupId, Digest);

/// A header without a quorum.
#[derive(Default)]
struct Candidate {
    header: Option<Header>,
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
    announced_counts: AnnouncedCounts,
}

#[derive(Clone, Default)]
struct Quota {
    /// Arrival time, batch ID and header, oldest first. Includes batches that have been certified.
    arrivals: VecDeque<(Timestamp, u64, HeaderId)>,
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct Assembler {
    candidates: HashMap<HeaderId, Box<Candidate>>,
    /// The latest delivered candidate, emptied and kept for its buffers.
    spare_candidate: Option<Box<Candidate>>,
    certified: HashMap<HeaderId, CertifiedHeader>,
    /// With the time of certification.
    certification_order: VecDeque<(Timestamp, HeaderId)>,
    /// Headers with two shares or with missing leaves, and when they stall.
    stall_deadlines: VecDeque<(Timestamp, HeaderId)>,
    /// Stalled headers with missing leaves, and when those count as lost.
    loss_deadlines: BTreeMap<HeaderId, Timestamp>,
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
        self.candidates.is_empty() && self.stall_deadlines.is_empty() && !self.has_overdue_leaves()
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.quotas.iter().map(|quota| quota.byte_count).sum()
    }

    /// Appends the leaves that become final to `output`.
    pub fn add_batch(
        &mut self,
        context: &mut Context,
        node: NodeIndex,
        BatchMessage { group, header_digest, header, signature, format, leaves }: BatchMessage,
        output: &mut Vec<VerifiedLeaf>,
    ) {
        let id = (group, header_digest);
        if let Some(certified) = self.certified.get_mut(&id) {
            let had_missing_leaves = certified.has_missing_leaves();
            certified.verify_new_leaves(context, node, format, leaves, output);
            if !certified.has_missing_leaves() {
                self.loss_deadlines.remove(&id);
            } else if !had_missing_leaves {
                self.stall_deadlines.push_back((context.now + STALL_TIMEOUT, id));
            }
            return;
        }
        let operator = context.sessions.get_operator(node);
        let Some(signature) = signature.filter(|_| context.sessions.hosts_group(node, group))
        else {
            return context.report_fault(node, NodeFault::InvalidSignature);
        };
        let (batch_id, share) = (self.next_batch_id, OperatorSignature { operator, signature });
        self.next_batch_id += 1;
        let batch = BufferedBatch { node, batch_id, share, format, leaves: leaves.into() };
        let quota = &mut self.quotas[node];
        if quota.byte_count == 0 {
            quota.arrivals.clear();
        }
        quota.byte_count += batch.count_bytes();
        quota.arrivals.push_back((context.now, batch_id, id));
        let candidate = (self.candidates.entry(id))
            .or_insert_with(|| self.spare_candidate.take().unwrap_or_default());
        candidate.header = header.or(candidate.header);
        let batches = &mut candidate.batches[operator.index()];
        batches.push_back(batch);
        let is_new_share = batches.len() == 1;
        match (candidate.iter_shares().count(), candidate.header) {
            (QUORUM.., Some(header)) => self.certify_candidate(context, id, header, output),
            (WEAK_QUORUM, _) if is_new_share => {
                self.stall_deadlines.push_back((context.now + STALL_TIMEOUT, id));
            }
            _ => {}
        }
        self.enforce_quota(context, node);
    }

    fn certify_candidate(
        &mut self,
        context: &mut Context,
        id: HeaderId,
        header: Header,
        output: &mut Vec<VerifiedLeaf>,
    ) {
        let Some(mut candidate) = self.candidates.remove(&id) else { return };
        // There are four shares if the header came with the last one.
        while candidate.iter_shares().count() >= QUORUM {
            let signatures = candidate.iter_shares().take(QUORUM).collect();
            let signed_header = SignedHeader { header, signatures };
            match context.verifier.certify_header(signed_header, &mut context.statistics) {
                Ok(certificate) => {
                    return self.deliver_candidate(context, id, candidate, certificate, output);
                }
                Err(CertificateError::InvalidSignature(operator)) => {
                    for batch in candidate.batches[operator.index()].drain(..) {
                        self.quotas[batch.node].byte_count -= batch.count_bytes();
                        context.report_fault(batch.node, NodeFault::InvalidSignature);
                    }
                }
                Err(_) => break,
            }
        }
        self.candidates.insert(id, candidate);
    }

    /// Appends the buffered leaves that a certificate from history makes final to `output`.
    pub fn apply_certificate(
        &mut self,
        context: &mut Context,
        certificate: Arc<Certificate>,
        output: &mut Vec<VerifiedLeaf>,
    ) {
        let id = (certificate.header().group, certificate.header().compute_digest());
        if let Some(candidate) = self.candidates.remove(&id) {
            self.deliver_candidate(context, id, candidate, certificate, output);
        }
    }

    fn deliver_candidate(
        &mut self,
        context: &mut Context,
        id: HeaderId,
        mut candidate: Box<Candidate>,
        certificate: Arc<Certificate>,
        output: &mut Vec<VerifiedLeaf>,
    ) {
        let mut certified = CertifiedHeader::new(certificate);
        for batch in candidate.batches.iter().flatten() {
            self.quotas[batch.node].byte_count -= batch.count_bytes();
            certified.verify_new_leaves(context, batch.node, batch.format, &batch.leaves, output);
        }
        candidate.header = None;
        for batches in &mut candidate.batches {
            batches.clear();
            batches.shrink_to(1);
        }
        self.spare_candidate = Some(candidate);
        if !certified.has_missing_leaves() {
            self.stall_deadlines.pop_front_if(|(_, stalled)| *stalled == id);
            self.loss_deadlines.remove(&id);
        }
        self.certified.insert(id, certified);
        self.certification_order.push_back((context.now, id));
        while let Some(&(certified_at, oldest)) = self.certification_order.front()
            && (self.certification_order.len() > MAX_CERTIFIED_HEADERS
                || certified_at + RETENTION <= context.now)
        {
            self.certification_order.pop_front();
            if self.certified.remove(&oldest).is_some_and(|header| header.has_missing_leaves()) {
                self.loss_deadlines.entry(oldest).or_insert(context.now + LOSS_TIMEOUT);
            }
        }
    }

    fn enforce_quota(&mut self, context: &Context, node: NodeIndex) {
        let operator_index = context.sessions.get_operator(node).index();
        let quota = &mut self.quotas[node];
        while let Some((arrived_at, batch_id, id)) = quota.arrivals.front() {
            if let Some(candidate) = self.candidates.get_mut(id)
                && let Some(batch) = candidate.batches[operator_index].front()
                && batch.batch_id == *batch_id
            {
                if quota.arrivals.len() <= MAX_BATCHES_PER_NODE
                    && quota.byte_count <= MAX_BYTES_PER_NODE
                    && context.now < *arrived_at + RETENTION
                {
                    return;
                }
                quota.byte_count -= batch.count_bytes();
                candidate.batches[operator_index].pop_front();
                if candidate.iter_shares().next().is_none() {
                    self.candidates.remove(id);
                }
            }
            quota.arrivals.pop_front();
        }
    }

    /// Drops old batches, and returns the leaves of each header that stalled with two signatures. One
    /// signer is honest, so these leaves are committed and history will have their certificates.
    pub fn collect_stalled_leaves(&mut self, context: &mut Context) -> Vec<(Header, Vec<Leaf>)> {
        let mut header_leaves = Vec::new();
        while let Some((_, id)) =
            self.stall_deadlines.pop_front_if(|(deadline, _)| *deadline <= context.now)
        {
            let mut leaves = Vec::new();
            let candidate = self.candidates.get(&id);
            let has_missing_leaves = match candidate {
                Some(candidate) => candidate.collect_leaves(context, &mut leaves),
                None => self.certified.get(&id).is_some_and(CertifiedHeader::has_missing_leaves),
            };
            let header = candidate.and_then(|candidate| candidate.header);
            header_leaves.extend(header.zip((!leaves.is_empty()).then_some(leaves)));
            if has_missing_leaves {
                self.loss_deadlines.entry(id).or_insert(context.now + LOSS_TIMEOUT);
            }
        }
        (0..self.quotas.len()).for_each(|node| self.enforce_quota(context, node));
        header_leaves
    }

    /// Whether announced leaves are overdue.
    pub fn has_overdue_leaves(&self) -> bool {
        !self.loss_deadlines.is_empty()
    }

    /// Returns a group of which the client has lost leaves, and forgets all its overdue ones.
    pub fn take_group_with_losses(&mut self, now: Timestamp) -> Option<GroupId> {
        let (&(group, _), _) =
            self.loss_deadlines.iter().find(|(_, deadline)| **deadline <= now)?;
        self.loss_deadlines.retain(|id, _| id.0 != group);
        Some(group)
    }
}

impl Candidate {
    /// Appends the leaves under two valid signatures, and returns whether announced ones are missing.
    fn collect_leaves(&self, context: &mut Context, leaves: &mut Vec<Leaf>) -> bool {
        let committee = context.verifier.committees.latest();
        let header = self.header.filter(|header| {
            let valid_shares = self.iter_shares().filter(|share| {
                committee.verify_signature(share.operator, header, &share.signature).is_ok()
            });
            valid_shares.count() >= WEAK_QUORUM
        });
        let (mut leaf_indexes, mut counts) = (HashSet::default(), AnnouncedCounts::default());
        for batch in self.batches.iter().flatten() {
            counts.add_message(batch.share.operator, batch.format);
            let Some(Header { outcomes_root, .. }) = &header else { continue };
            if context.sessions.has_sent_invalid_proof(batch.node) {
                continue;
            }
            let is_new = |index| !leaf_indexes.contains(&index);
            let verified = batch.format.verify_leaves(&batch.leaves, outcomes_root, is_new);
            if verified.is_none() {
                context.report_fault(batch.node, NodeFault::InvalidProof);
            }
            for (leaf, proof) in verified.into_iter().flatten() {
                leaves.extend(
                    leaf_indexes.insert(proof.leaf_index).then_some(leaf).and_then(Result::ok),
                );
            }
        }
        counts.exceeds_count(leaf_indexes.len())
    }
}

impl CertifiedHeader {
    fn new(certificate: Arc<Certificate>) -> Self {
        let (verified_leaf_indexes, announced_counts) = Default::default();
        Self { certificate, verified_leaf_indexes, announced_counts }
    }

    fn has_missing_leaves(&self) -> bool {
        self.announced_counts.exceeds_count(self.verified_leaf_indexes.len())
    }

    fn verify_new_leaves(
        &mut self,
        context: &mut Context,
        node: NodeIndex,
        format: LeafFormat,
        encoded: &[u8],
        output: &mut Vec<VerifiedLeaf>,
    ) {
        self.announced_counts.add_message(context.sessions.get_operator(node), format);
        // Each invalid message would be hashed in full, and thousands can be buffered.
        if context.sessions.has_sent_invalid_proof(node) {
            return;
        }
        let is_new = |index| !self.verified_leaf_indexes.contains(&index);
        let root = &self.certificate.header().outcomes_root;
        let Some(leaves) = format.verify_leaves(encoded, root, is_new) else {
            return context.report_fault(node, NodeFault::InvalidProof);
        };
        context.statistics.verified_leaf_count += leaves.len() as u64;
        self.verified_leaf_indexes.reserve(leaves.len());
        for (leaf, proof) in leaves {
            if self.verified_leaf_indexes.insert(proof.leaf_index) {
                output.push(VerifiedLeaf::new(leaf, proof, self.certificate.clone()));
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
            LeafFormat::Paths,
            &codec::encode(&leaves),
            output,
        );
    }
    certificates
}
