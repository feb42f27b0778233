//! Blocks. A block says only how far each arrival log reaches; it never names a request's position.

use qcx_protocol::hash::HashDomain;
use qcx_protocol::signature::{SignatureDomain, Statement};
use qcx_protocol::{Digest, GroupId, OPERATOR_COUNT, OperatorId};
use qcx_sequencer::{
    Cut, MAX_EXTENSION_ENTRIES, MAX_UNCOMMITTED_SEGMENTS, Preview, RequestKey, Segment, Sequencer,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const BLOCK_DOMAIN: HashDomain = HashDomain::new("qcx/1/block");

pub type View = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub view: View,
    pub digest: Digest,
}

impl BlockId {
    pub const GENESIS: Self = Self { view: 0, digest: Digest::ZERO };
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub view: View,
    pub author: OperatorId,
    pub parent: BlockId,
    /// For each operator's log, the segments that follow the parent's cut.
    pub extensions: [Vec<Arc<Segment>>; OPERATOR_COUNT],
}

impl Block {
    pub fn compute_id(&self) -> BlockId {
        self.compute_id_with(&self.list_segment_digests())
    }

    pub fn list_segment_digests(&self) -> [Vec<Digest>; OPERATOR_COUNT] {
        (self.extensions.each_ref())
            .map(|segments| segments.iter().map(|segment| segment.digest()).collect())
    }

    /// The ID that this block would have with the segments of `segment_digests`.
    pub fn compute_id_with(&self, segment_digests: &[Vec<Digest>; OPERATOR_COUNT]) -> BlockId {
        let content = (self.view, self.author, self.parent, segment_digests);
        BlockId { view: self.view, digest: BLOCK_DOMAIN.hash_value(&content) }
    }

    pub fn compute_cut(&self, parent_cut: &Cut) -> Cut {
        std::array::from_fn(|index| {
            let segments = self.extensions[index].iter();
            segments.fold(parent_cut[index], |tip, segment| tip.append_segment(segment))
        })
    }

    /// Commits the block to `sequencer`, and returns the sequenced requests in execution order.
    pub fn apply_to_sequencer(&self, sequencer: &mut Sequencer) -> Vec<RequestKey> {
        for (author, segment) in self.iter_authored_segments() {
            sequencer.apply_segment(author, segment);
        }
        if self.is_anchor() {
            sequencer.discard_pending_requests();
        }
        sequencer.sequence_requests()
    }

    /// Returns what committing the block would sequence. `ancestors` are the previews of the blocks
    /// between the last one of `sequencer` and this one, oldest first.
    pub fn create_preview(&self, sequencer: &Sequencer, ancestors: &[&Preview]) -> Preview {
        sequencer.create_preview(ancestors, self.iter_authored_segments(), self.is_anchor())
    }

    fn iter_authored_segments(&self) -> impl Iterator<Item = (OperatorId, &Segment)> {
        let extensions = OperatorId::ALL.into_iter().zip(&self.extensions);
        extensions.flat_map(|(author, segments)| segments.iter().map(move |item| (author, &**item)))
    }

    /// Whether a disaster recovery created the block. The pending requests were only in
    /// write-ahead logs, so no replica may hold them any more.
    pub fn is_anchor(&self) -> bool {
        self.extensions.iter().all(|segments| !segments.is_empty())
            && self.segments().all(|segment| segment.is_anchor())
    }

    /// Whether the block is an anchor at which every shard raises its sequence number.
    pub fn skips_lost_sequences(&self) -> bool {
        self.is_anchor() && self.segments().all(|segment| segment.skips_lost_sequences())
    }

    pub fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.extensions.iter().flatten()
    }

    pub fn count_entries(&self) -> usize {
        self.segments().map(|segment| segment.entries().len()).sum()
    }

    pub fn is_within_limits(&self) -> bool {
        self.extensions.iter().all(|segments| {
            let entry_count: usize = segments.iter().map(|segment| segment.entries().len()).sum();
            segments.len() <= MAX_UNCOMMITTED_SEGMENTS && entry_count <= MAX_EXTENSION_ENTRIES
        })
    }

    pub fn is_empty(&self) -> bool {
        self.segments().next().is_none()
    }
}

/// What a leader signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposalStatement {
    pub group: GroupId,
    pub block: BlockId,
}

impl Statement for ProposalStatement {
    const DOMAIN: SignatureDomain = SignatureDomain::Proposal;
}
