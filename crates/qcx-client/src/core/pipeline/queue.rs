//! Submissions that have not been sent.

use super::{MAX_RECYCLED_CAPACITY, REQUEST_OVERHEAD_BYTES, Submission, SubmissionId};
use qcx_protocol::Timestamp;
use qcx_protocol::request::MAX_REQUEST_BYTES;
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct SubmissionQueue {
    submissions: VecDeque<Submission>,
    /// Otherwise, as with one timeout for all calls, the overdue submissions are a prefix.
    has_unsorted_deadlines: bool,
}

impl SubmissionQueue {
    /// Takes the empty `buffer` of a completed request if `take_batch` has left this queue none.
    pub fn reuse_buffer(&mut self, mut buffer: VecDeque<Submission>) {
        if self.submissions.capacity() == 0 && buffer.capacity() <= MAX_RECYCLED_CAPACITY {
            buffer.clear();
            self.submissions = buffer;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.submissions.is_empty()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Submission> {
        self.submissions.iter()
    }

    /// The caller may change deadlines.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Submission> {
        self.has_unsorted_deadlines = true;
        self.submissions.iter_mut()
    }

    /// The caller may change its deadline.
    pub fn find_submission(&mut self, id: SubmissionId) -> Option<&mut Submission> {
        self.has_unsorted_deadlines = true;
        let index = self.submissions.binary_search_by_key(&id, |submission| submission.id).ok()?;
        self.submissions.get_mut(index)
    }

    pub fn push(&mut self, submission: Submission) {
        self.has_unsorted_deadlines = self.submissions.back().is_some_and(|last| {
            self.has_unsorted_deadlines || last.get_deadline() > submission.get_deadline()
        });
        // Most requests have one event, and each keeps its buffer while it is in flight.
        self.submissions.reserve_exact(self.is_empty().into());
        self.submissions.push_back(submission);
    }

    /// Returns a sent submission to its position.
    pub fn insert_submission(&mut self, submission: Submission) {
        self.has_unsorted_deadlines = true;
        let index = self.submissions.partition_point(|queued| queued.id < submission.id);
        self.submissions.insert(index, submission);
    }

    /// Removes the longest prefix that fits in one request and precedes `end_id` and any held event.
    pub fn take_batch(
        &mut self,
        max_event_count: usize,
        end_id: Option<SubmissionId>,
    ) -> Option<VecDeque<Submission>> {
        let precedes_end = |submission: &&Submission| {
            !submission.is_held && end_id.is_none_or(|id| submission.id < id)
        };
        let first = self.submissions.front().filter(precedes_end)?;
        let max_count =
            first.approved.as_ref().map_or(max_event_count, |approved| approved.events.len());
        let mut byte_count = REQUEST_OVERHEAD_BYTES;
        let batch = self.iter().take(max_count).take_while(precedes_end).take_while(|submission| {
            byte_count += submission.event_byte_count;
            byte_count <= MAX_REQUEST_BYTES && submission.can_share_request(first)
        });
        let count = batch.count();
        Some(if count == self.submissions.len() {
            std::mem::take(&mut self.submissions)
        } else {
            self.submissions.drain(..count).collect()
        })
    }

    pub fn take_overdue(&mut self, now: Timestamp) -> VecDeque<Submission> {
        if self.has_unsorted_deadlines {
            let is_overdue = |submission: &Submission| submission.get_deadline() <= now;
            let has_overdue = self.iter().any(is_overdue);
            return if has_overdue { self.take_matches(is_overdue) } else { VecDeque::new() };
        }
        let count = self.iter().take_while(|submission| submission.get_deadline() <= now).count();
        self.submissions.drain(..count).collect()
    }

    /// Calls `is_match` once for each submission, in order.
    pub fn take_matches(
        &mut self,
        is_match: impl FnMut(&Submission) -> bool,
    ) -> VecDeque<Submission> {
        let (matches, remaining) = self.submissions.drain(..).partition(is_match);
        self.submissions = remaining;
        matches
    }

    pub fn find_next_deadline(&self) -> Option<Timestamp> {
        let count = if self.has_unsorted_deadlines { usize::MAX } else { 1 };
        self.iter().take(count).map(Submission::get_deadline).min()
    }
}
