//! An arrival log is a hash chain of segments. A signature on a tip covers the whole chain.

use crate::packed_records::PackedRecords;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::signature::{SignatureDomain, Statement};
use qcx_protocol::{
    Digest, Epoch, GroupId, OPERATOR_COUNT, OperatorId, RequestKey, Signature, SignedRequest,
    Timestamp,
};
use serde::{Deserialize, Serialize};

use std::num::NonZeroU16;
use std::sync::{Arc, OnceLock};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const MAX_SEGMENT_ENTRIES: usize = 4096;
/// The most entries by which one block extends one log.
pub const MAX_EXTENSION_ENTRIES: usize = 4 * MAX_SEGMENT_ENTRIES;
/// The most uncommitted segments of an honest log, and so the most in one block.
pub const MAX_UNCOMMITTED_SEGMENTS: usize = 2048;

const ANCHOR_WATERMARK: Timestamp = Timestamp(2);
/// Marks the anchors of release 0.2.0, after which sequence numbers continue without a gap.
const GAPLESS_ANCHOR_WATERMARK: Timestamp = Timestamp(1);
const BYTES_PER_UNIT: usize = 256;
/// The tags, commitment and salt, which would make a sealed request of one event cost two units.
const SEAL_BYTES: usize = 112;
const SEGMENT_DOMAIN: HashDomain = HashDomain::new("qcx/1/segment");
const LOG_DOMAIN: HashDomain = HashDomain::new("qcx/1/arrival-log");

/// A request's size in units. A unit is one event, or `BYTES_PER_UNIT` of a large request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestSize(NonZeroU16);

impl RequestSize {
    pub const MIN: Self = Self(NonZeroU16::MIN);

    pub fn unit_count(self) -> u16 {
        self.0.get()
    }
}

impl From<&SignedRequest> for RequestSize {
    fn from(request: &SignedRequest) -> Self {
        let seal_size = if request.seal_state().is_some() { SEAL_BYTES } else { 0 };
        let content_size = request.as_bytes().len() - seal_size;
        let unit_count = request.event_count().max(1 + content_size / BYTES_PER_UNIT);
        Self(u16::try_from(unit_count).ok().and_then(NonZeroU16::new).unwrap_or(NonZeroU16::MAX))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Entry {
    pub key: RequestKey,
    /// When the log's author received the request, by its log clock.
    pub timestamp: Timestamp,
}

/// The author's claim that the request of an entry names `predecessor`. Nothing verifies it, because
/// it affects only that entry's timestamp, which its author chooses anyway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Link {
    pub entry_index: u64,
    pub predecessor: RequestKey,
}

/// The last field of a segment. The first two variants have the encoding of `Option<OperatorId>`, so a
/// segment without links is one of release 0.3.0, which cannot decode the third.
#[derive(Debug, Serialize, Deserialize)]
pub enum SegmentTrailer<Links> {
    Empty,
    /// The operator that the author currently asks to exclude from the leader rotation.
    Complaint(OperatorId),
    Linked(Option<OperatorId>, Links),
}

impl<Links> SegmentTrailer<Links> {
    pub fn new(complaint: Option<OperatorId>, links: Option<Links>) -> Self {
        match links {
            Some(links) => Self::Linked(complaint, links),
            None => complaint.map_or(Self::Empty, Self::Complaint),
        }
    }

    pub fn complaint(&self) -> Option<OperatorId> {
        match *self {
            Self::Empty => None,
            Self::Complaint(operator) => Some(operator),
            Self::Linked(complaint, _) => complaint,
        }
    }

    pub fn links(&self) -> Option<&Links> {
        if let Self::Linked(_, links) = self { Some(links) } else { None }
    }
}

/// Immutable, so that its digest can be cached.
#[derive(Debug, Serialize, Deserialize)]
pub struct Segment {
    incarnation: u64,
    entries: PackedRecords<Entry>,
    watermark: Timestamp,
    trailer: SegmentTrailer<PackedRecords<Link>>,
    #[serde(skip)]
    digest: OnceLock<Digest>,
}

impl Segment {
    pub fn new(
        incarnation: u64,
        entries: Vec<Entry>,
        watermark: Timestamp,
        complaint: Option<OperatorId>,
    ) -> Self {
        let (entries, trailer) = (PackedRecords(entries), SegmentTrailer::new(complaint, None));
        Self { incarnation, entries, watermark, trailer, digest: OnceLock::new() }
    }

    #[must_use]
    pub fn with_links(self, links: Vec<Link>) -> Self {
        let links = (!links.is_empty()).then_some(PackedRecords(links));
        let trailer = SegmentTrailer::new(self.complaint(), links);
        Self { trailer, digest: OnceLock::new(), ..self }
    }

    /// The unsigned segment that cancels the watermark and the complaint of a retired key.
    pub fn create_retirement() -> Self {
        Self::new(0, Vec::new(), Timestamp::ZERO, None)
    }

    /// The unsigned segment by which a disaster recovery extends every log. No honest author signs
    /// one with this watermark. The recovery's `epoch` gives each plan's anchor its own block ID.
    pub fn create_anchor(epoch: Epoch) -> Self {
        Self::new(epoch.into(), Vec::new(), ANCHOR_WATERMARK, None)
    }

    pub fn is_anchor(&self) -> bool {
        matches!(self.watermark, ANCHOR_WATERMARK | GAPLESS_ANCHOR_WATERMARK)
    }

    pub fn skips_lost_sequences(&self) -> bool {
        self.watermark == ANCHOR_WATERMARK
    }

    /// Changes whenever the author abandons its uncommitted segments, as after a restart.
    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries.0
    }

    pub fn links(&self) -> &[Link] {
        self.trailer.links().map_or(&[], |links| &links.0)
    }

    /// Whether each link has an entry of its own, in order, and `with_links` gives this encoding.
    pub fn has_valid_links(&self) -> bool {
        self.trailer.links().is_none_or(|PackedRecords(links)| {
            links.is_sorted_by(|first, second| first.entry_index < second.entry_index)
                && links.last().is_some_and(|link| link.entry_index < self.entries().len() as u64)
        })
    }

    /// The bytes of the entries and the links.
    pub fn count_record_bytes(&self) -> usize {
        size_of_val(self.entries()) + size_of_val(self.links())
    }

    /// Every entry of a later segment has a larger timestamp.
    pub fn watermark(&self) -> Timestamp {
        self.watermark
    }

    pub fn complaint(&self) -> Option<OperatorId> {
        self.trailer.complaint()
    }

    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| SEGMENT_DOMAIN.hash_value(self))
    }
}

/// The end of a log's prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogTip {
    pub segment_count: u64,
    pub digest: Digest,
    pub incarnation: u64,
    pub complaint: Option<OperatorId>,
}

/// How far each operator's log reaches, indexed by operator.
pub type Cut = [LogTip; OPERATOR_COUNT];

impl LogTip {
    pub const EMPTY: Self =
        Self { segment_count: 0, digest: Digest::ZERO, incarnation: 0, complaint: None };

    #[must_use]
    pub fn append_segment(&self, segment: &Segment) -> Self {
        Self {
            segment_count: self.segment_count.saturating_add(1),
            digest: LOG_DOMAIN.hash_bytes([self.digest.0, segment.digest().0].as_flattened()),
            incarnation: segment.incarnation,
            complaint: segment.complaint(),
        }
    }
}

/// What a log's author signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TipStatement {
    pub group: GroupId,
    pub tip: LogTip,
}

impl Statement for TipStatement {
    const DOMAIN: SignatureDomain = SignatureDomain::Segment;
}

/// A segment as its author broadcasts it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedSegment {
    pub parent: LogTip,
    pub segment: Arc<Segment>,
    /// Covers the `TipStatement` of `compute_tip`.
    pub signature: Signature,
    /// The size of each entry's request, for which its author is charged when a peer fetches it.
    pub request_sizes: Vec<RequestSize>,
}

impl SignedSegment {
    pub fn compute_tip(&self) -> LogTip {
        self.parent.append_segment(&self.segment)
    }
}

/// The longest prefix of `segments` that fits in one block.
pub(crate) fn limit_extension<'a>(
    segments: impl Iterator<Item = &'a SignedSegment>,
) -> Vec<&'a SignedSegment> {
    let mut entry_count = 0;
    let within_limit = segments.take(MAX_UNCOMMITTED_SEGMENTS).take_while(|signed| {
        entry_count += signed.segment.entries().len();
        entry_count <= MAX_EXTENSION_ENTRIES
    });
    within_limit.collect()
}
