//! The uncommitted segments received from one peer, and which of their request bodies are held.

use crate::*;
use foldhash::HashSet;
use qcx_protocol::Timestamp;
use std::collections::BTreeMap;
use std::sync::Arc;

pub const MAX_BUFFERED_SEGMENTS: usize = 2 * MAX_UNCOMMITTED_SEGMENTS;
pub const MAX_BUFFERED_ENTRIES: usize = 512 * 1024;
/// Bounds a search of one log from one of its ends. It is a quarter of a second at peak.
pub const MAX_SEARCHED_ENTRIES: usize = 64 * 1024;

/// Incremental check that every request of a segment is available: held, sequenced or expired.
#[derive(Clone, Debug)]
pub struct AvailabilityCheck {
    segment: Arc<Segment>,
    request_sizes: Vec<RequestSize>,
    available_count: usize,
    /// When to ask for the missing bodies.
    pub fetch_at: Timestamp,
}

impl AvailabilityCheck {
    pub fn new(segment: Arc<Segment>, fetch_at: Timestamp) -> Self {
        Self { segment, request_sizes: Vec::new(), available_count: 0, fetch_at }
    }

    /// The sizes that the author declared for `unchecked_entries`, and then `RequestSize::MIN`.
    pub fn iter_unchecked_sizes(&self) -> impl Iterator<Item = RequestSize> {
        let declared = self.request_sizes.iter().skip(self.available_count).copied();
        declared.chain(std::iter::repeat(RequestSize::MIN))
    }

    /// The entries from the first one that was not available.
    pub fn unchecked_entries(&self) -> &[Entry] {
        &self.segment.entries()[self.available_count..]
    }

    pub fn is_complete(&self) -> bool {
        self.unchecked_entries().is_empty()
    }

    /// Resumes the check and returns whether it is complete.
    pub fn resume(&mut self, is_available: impl Fn(&RequestKey) -> bool) -> bool {
        let entries = self.unchecked_entries().iter();
        self.available_count += entries.take_while(|entry| is_available(&entry.key)).count();
        self.is_complete()
    }
}

#[derive(Debug)]
struct BufferedSegment {
    signed: SignedSegment,
    tip: LogTip,
    check: AvailabilityCheck,
}

/// The transport authenticates the author, so signatures are verified only before forwarding.
#[derive(Debug, Default)]
pub struct PeerLog {
    /// Keyed by the `segment_count` of the segment's tip.
    segments: BTreeMap<u64, BufferedSegment>,
    entry_count: usize,
    /// The checks of all segments with a smaller key are complete.
    first_incomplete: u64,
}

impl PeerLog {
    /// Buffers a segment, and returns the different one that it replaces at the same position.
    pub fn insert_segment(
        &mut self,
        mut signed: SignedSegment,
        fetch_at: Timestamp,
    ) -> Option<SignedSegment> {
        let tip = signed.compute_tip();
        if self.find_tip(&tip).is_some() {
            return None;
        }
        let replaced = self.remove_segment(tip.segment_count);
        if let Some(replaced) = &replaced {
            self.remove_abandoned_segments(replaced, tip.incarnation);
        }
        self.entry_count += signed.segment.entries().len();
        self.first_incomplete = self.first_incomplete.min(tip.segment_count);
        let mut check = AvailabilityCheck::new(signed.segment.clone(), fetch_at);
        check.request_sizes = std::mem::take(&mut signed.request_sizes);
        self.segments.insert(tip.segment_count, BufferedSegment { signed, tip, check });
        while (self.segments.len() > MAX_BUFFERED_SEGMENTS
            || self.entry_count > MAX_BUFFERED_ENTRIES)
            && let Some(&oldest) = self.segments.keys().next()
        {
            self.remove_segment(oldest);
        }
        replaced
    }

    /// Removes the successors of `replaced` if its author has opened the other `incarnation`, so that
    /// their requests are not fetched.
    fn remove_abandoned_segments(&mut self, replaced: &SignedSegment, incarnation: u64) {
        let mut tip = replaced.compute_tip();
        while tip.incarnation != incarnation
            && let Some(next) = self.segments.get(&tip.segment_count.saturating_add(1))
            && next.signed.parent == tip
            && next.tip.incarnation == tip.incarnation
        {
            tip = next.tip;
            self.remove_segment(tip.segment_count);
        }
    }

    fn remove_segment(&mut self, segment_count: u64) -> Option<SignedSegment> {
        let signed = self.segments.remove(&segment_count)?.signed;
        self.entry_count -= signed.segment.entries().len();
        Some(signed)
    }

    pub fn commit_tip(&mut self, tip: &LogTip) {
        while let Some((&oldest, _)) = self.segments.range(..=tip.segment_count).next() {
            self.remove_segment(oldest);
        }
    }

    /// Removes from `keys` those that the log holds. Of a backlog it searches only the oldest entries,
    /// which are about to commit, and the newest ones.
    pub fn remove_logged_keys(&self, keys: &mut HashSet<RequestKey>) {
        let entries = self.segments.values().flat_map(|buffered| buffered.signed.segment.entries());
        let newest_count = self.entry_count.saturating_sub(MAX_EXTENSION_ENTRIES);
        let newest = entries.clone().rev().take(newest_count.min(MAX_SEARCHED_ENTRIES));
        for entry in entries.take(MAX_EXTENSION_ENTRIES).chain(newest) {
            if keys.is_empty() {
                return;
            }
            keys.remove(&entry.key);
        }
    }

    /// The check of the buffered segment that ends at `tip`.
    pub fn find_tip(&self, tip: &LogTip) -> Option<&AvailabilityCheck> {
        let buffered = self.segments.get(&tip.segment_count)?;
        (buffered.tip == *tip).then_some(&buffered.check)
    }

    /// The end of the buffered segments that follow `start` without a gap.
    pub fn find_linked_tip(&self, start: &LogTip) -> LogTip {
        let successors = self.segments.range(start.segment_count.saturating_add(1)..);
        successors
            .fold(*start, |tip, (_, next)| if next.signed.parent == tip { next.tip } else { tip })
    }

    /// The latest tip up to `end` whose segment is not buffered.
    pub fn find_missing_ancestor(&self, end: &LogTip) -> LogTip {
        let ancestors = self.segments.range(..=end.segment_count);
        ancestors.rfold(
            *end,
            |tip, (_, previous)| if previous.tip == tip { previous.signed.parent } else { tip },
        )
    }

    /// Makes each check resume at its first request that is no longer held.
    pub fn rewind_checks(&mut self, is_dropped: impl Fn(&RequestKey) -> bool) {
        for BufferedSegment { check, .. } in self.segments.values_mut() {
            let checked = check.segment.entries()[..check.available_count].iter();
            check.available_count = checked.take_while(|entry| !is_dropped(&entry.key)).count();
        }
        self.first_incomplete = 0;
    }

    /// Resumes the checks in log order, and returns those that are still incomplete.
    pub fn resume_checks(
        &mut self,
        is_available: impl Fn(&RequestKey) -> bool + Copy,
    ) -> impl Iterator<Item = &mut AvailabilityCheck> {
        let first_incomplete = &mut self.first_incomplete;
        let mut is_prefix_complete = true;
        self.segments.range_mut(*first_incomplete..).filter_map(move |(&count, buffered)| {
            let is_complete = buffered.check.resume(is_available);
            is_prefix_complete &= is_complete;
            if is_prefix_complete {
                *first_incomplete = count;
            }
            (!is_complete).then_some(&mut buffered.check)
        })
    }

    /// The consecutive segments after `tip` that fit in one block, and whose requests are available
    /// or in `expected_keys`.
    pub fn select_extension(
        &mut self,
        tip: &LogTip,
        is_available: impl Fn(&RequestKey) -> bool + Copy,
        expected_keys: &HashSet<RequestKey>,
    ) -> Vec<&SignedSegment> {
        let mut parent = *tip;
        let successors = self.segments.range_mut(tip.segment_count.saturating_add(1)..);
        limit_extension(successors.map_while(|(_, buffered)| {
            let is_linked = buffered.signed.parent == std::mem::replace(&mut parent, buffered.tip);
            let is_allowed =
                |entry: &Entry| expected_keys.contains(&entry.key) || is_available(&entry.key);
            let check = &mut buffered.check;
            (is_linked
                && (check.resume(is_available) || check.unchecked_entries().iter().all(is_allowed)))
            .then_some(&buffered.signed)
        }))
    }
}
