//! The uncommitted part of this replica's arrival log.

use crate::*;
use qcx_protocol::{OperatorId, Signature, Timestamp};
use std::collections::VecDeque;
use std::sync::Arc;

#[derive(Debug)]
struct SealedSegment {
    signed: SignedSegment,
    tip: LogTip,
    sealed_at: Timestamp,
}

/// What a log publishes about a request, besides its timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoggedRequest {
    pub key: RequestKey,
    pub size: RequestSize,
    pub predecessor: Option<RequestKey>,
}

impl From<RequestKey> for LoggedRequest {
    fn from(key: RequestKey) -> Self {
        Self { key, size: RequestSize::MIN, predecessor: None }
    }
}

#[derive(Debug)]
pub struct OwnLog {
    incarnation: u64,
    /// Precedes `segments`. It is committed, or was certified when the incarnation was opened.
    base_tip: LogTip,
    segments: VecDeque<SealedSegment>,
    unsealed: Vec<(LoggedRequest, Timestamp)>,
    complete_until: Timestamp,
    /// While set, a log that may exceed one block publishes a watermark of 0, which is always true.
    pub is_stalled: bool,
    watermark: Timestamp,
}

impl OwnLog {
    /// Opens an incarnation on top of `base_tip`. `incarnation` must not have been used.
    pub fn new(incarnation: u64, base_tip: LogTip) -> Self {
        let (segments, unsealed) = (VecDeque::new(), Vec::new());
        Self {
            incarnation,
            base_tip,
            segments,
            unsealed,
            complete_until: Timestamp::ZERO,
            is_stalled: false,
            watermark: Timestamp::ZERO,
        }
    }

    /// That of the latest segment.
    pub fn watermark(&self) -> Timestamp {
        self.watermark
    }

    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    pub fn base_tip(&self) -> &LogTip {
        &self.base_tip
    }

    pub fn tip(&self) -> LogTip {
        self.segments.back().map_or(self.base_tip, |sealed| sealed.tip)
    }

    pub fn has_unsealed_entries(&self) -> bool {
        !self.unsealed.is_empty()
    }

    pub fn count_unsealed_entries(&self) -> usize {
        self.unsealed.len()
    }

    pub fn can_seal(&self) -> bool {
        self.segments.len() < MAX_UNCOMMITTED_SEGMENTS
    }

    pub fn append_entry(&mut self, request: LoggedRequest, timestamp: Timestamp) {
        let timestamp = timestamp.max(Timestamp(self.complete_until.0.saturating_add(1)));
        self.unsealed.push((request, timestamp));
    }

    /// Removes the unsealed entries whose requests expire before `min_expiry`.
    pub fn remove_expired_entries(&mut self, min_expiry: Timestamp) {
        self.unsealed.retain(|(request, _)| request.key.expires_at >= min_expiry);
    }

    /// The segments up to the last of `tips` that is on this log. The first one always counts, because
    /// its age is that of the stall.
    fn count_retained_segments(&self, tips: &[LogTip]) -> usize {
        let counts = tips.iter().filter_map(|tip| self.count_segments_until(tip));
        counts.fold(1, usize::max).min(self.segments.len())
    }

    /// Counts those that expire before `min_expiry`, of the entries that `unseal_segments` would unseal.
    pub fn count_expired_entries(&self, retained_tips: &[LogTip], min_expiry: Timestamp) -> usize {
        let segments = self.segments.range(self.count_retained_segments(retained_tips)..);
        let entries = segments.flat_map(|sealed| sealed.signed.segment.entries());
        entries.filter(|entry| entry.key.expires_at < min_expiry).count()
    }

    /// Abandons the segments after `retained_tips`. Their entries keep their timestamps and links, and are
    /// sealed again under `incarnation`, which must not have been used.
    pub fn unseal_segments(&mut self, retained_tips: &[LogTip], incarnation: u64) {
        let mut unsealed = Vec::new();
        for sealed in self.segments.drain(self.count_retained_segments(retained_tips)..) {
            let SignedSegment { segment, request_sizes, .. } = sealed.signed;
            let start = unsealed.len();
            unsealed.extend(segment.entries().iter().zip(request_sizes).map(|(entry, size)| {
                (LoggedRequest { key: entry.key, size, predecessor: None }, entry.timestamp)
            }));
            for &Link { entry_index, predecessor } in segment.links() {
                unsealed[start + entry_index as usize].0.predecessor = Some(predecessor);
            }
        }
        let limits = unsealed.iter().map(|(_, timestamp)| Timestamp(timestamp.0 - 1));
        self.complete_until = limits.fold(self.complete_until, Timestamp::min);
        self.watermark = self.watermark.min(self.complete_until);
        self.unsealed.splice(..0, unsealed);
        self.incarnation = incarnation;
    }

    /// The uncommitted entries, sealed or not.
    pub fn iter_entries(&self) -> impl Iterator<Item = Entry> {
        let sealed = self.segments.iter().flat_map(|sealed| sealed.signed.segment.entries());
        let unsealed = self.unsealed.iter();
        sealed
            .copied()
            .chain(unsealed.map(|&(request, timestamp)| Entry { key: request.key, timestamp }))
    }

    /// Seals the next segment. Every request received up to `complete_until` has been appended.
    pub fn seal_segment(
        &mut self,
        complete_until: Timestamp,
        complaint: Option<OperatorId>,
        now: Timestamp,
        sign_tip: impl FnOnce(LogTip) -> Signature,
    ) -> SignedSegment {
        let entry_count = self.unsealed.len().min(MAX_SEGMENT_ENTRIES);
        let mut links = Vec::new();
        let records = self.unsealed.drain(..entry_count).zip(0..).map(|(unsealed, entry_index)| {
            let (LoggedRequest { key, size, predecessor }, timestamp) = unsealed;
            links.extend(predecessor.map(|predecessor| Link { entry_index, predecessor }));
            (Entry { key, timestamp }, size)
        });
        let (entries, request_sizes) = records.collect();
        let limits = self.unsealed.iter().map(|(_, timestamp)| Timestamp(timestamp.0 - 1));
        self.complete_until = self.complete_until.max(limits.fold(complete_until, Timestamp::min));
        let entry_counts = self.segments.iter().map(|sealed| sealed.signed.segment.entries().len());
        let is_withheld = self.is_stalled
            && entry_counts.sum::<usize>() > MAX_EXTENSION_ENTRIES - 2 * MAX_SEGMENT_ENTRIES;
        self.watermark = if is_withheld { Timestamp::ZERO } else { self.complete_until };
        let segment = Segment::new(self.incarnation, entries, self.watermark, complaint);
        let segment = Arc::new(segment.with_links(links));
        let parent = self.tip();
        let tip = parent.append_segment(&segment);
        let signed = SignedSegment { parent, segment, signature: sign_tip(tip), request_sizes };
        self.segments.push_back(SealedSegment { signed: signed.clone(), tip, sealed_at: now });
        signed
    }

    /// The number of uncommitted segments up to `tip`, or `None` if `tip` is not on this log.
    fn count_segments_until(&self, tip: &LogTip) -> Option<usize> {
        if *tip == self.base_tip {
            return Some(0);
        }
        let count = tip.segment_count.checked_sub(self.base_tip.segment_count)? as usize;
        (self.segments.get(count.checked_sub(1)?)?.tip == *tip).then_some(count)
    }

    pub fn contains_tip(&self, tip: &LogTip) -> bool {
        self.count_segments_until(tip).is_some()
    }

    /// When the first segment after `tip` was sealed, if there is one.
    pub fn get_successor_time(&self, tip: &LogTip) -> Option<Timestamp> {
        Some(self.segments.get(self.count_segments_until(tip)?)?.sealed_at)
    }

    pub fn list_successors(
        &self,
        tip: &LogTip,
    ) -> impl DoubleEndedIterator<Item = &SignedSegment> + use<'_> {
        let first_index = self.count_segments_until(tip).unwrap_or(self.segments.len());
        self.segments.range(first_index..).map(|sealed| &sealed.signed)
    }

    /// The segments after `tip` that fit in one block.
    pub fn select_extension(&self, tip: &LogTip) -> Vec<&SignedSegment> {
        limit_extension(self.list_successors(tip))
    }

    /// Drops the segments up to `tip`. Returns false if another incarnation's fork was committed.
    #[must_use]
    pub fn commit_tip(&mut self, tip: &LogTip) -> bool {
        let Some(count) = self.count_segments_until(tip) else {
            return tip.segment_count < self.base_tip.segment_count;
        };
        self.segments.drain(..count);
        self.base_tip = *tip;
        true
    }
}
