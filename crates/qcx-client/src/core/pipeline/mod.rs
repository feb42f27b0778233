//! The queued events and the requests in flight of one account, shard and authorizer.

mod deadlines;
mod digests;
mod holds;
mod overtaking;
mod queue;
mod retries;
mod slot;
mod stops;
mod streams;
mod table;
mod window;

use super::context::Context;
use super::seal_plan::must_seal;
use super::signing::SigningJob;
use super::types::*;
pub(super) use digests::DigestIndex;
pub use holds::HoldState;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::{ClientMessage, RefusalCause};
use qcx_protocol::request::{Approval, MAX_REQUEST_BYTES, MAX_REQUEST_LIFETIME, Request};
use qcx_protocol::tag::Tag;
use qcx_protocol::*;
use queue::SubmissionQueue;
use retries::RequestState;
pub(super) use slot::PipelineSlot;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use streams::Predecessor;
pub(super) use table::RequestSerial;
use table::RequestTable;

/// Upper bound on the signature and the fields of a request besides its events and approvals, with
/// the reserve of a sealed request.
pub(super) const REQUEST_OVERHEAD_BYTES: usize =
    MAX_REQUEST_BYTES - sealing::MAX_PLAINTEXT_BYTES + 64;
/// The longest time between two searches of a pipeline for expired requests.
const SCAN_INTERVAL: Duration = Duration::from_millis(200);
/// The largest buffer that is kept for reuse, in submissions or requests.
const MAX_RECYCLED_CAPACITY: usize = 16;

pub(super) struct Submission {
    pub id: SubmissionId,
    pub key: KeyId,
    pub event: Event,
    pub event_byte_count: usize,
    pub options: SubmitOptions,
    /// When its retries stop and its requests expire. No later than `options.deadline`.
    pub send_deadline: Timestamp,
    pub is_held: bool,
    /// See `HoldState::Guarded`.
    pub skip_sender: Option<futures_channel::oneshot::Sender<()>>,
    /// Whether the client's own stream orders it. `Pipeline::push` clears it where `after` suffices.
    pub is_streamed: bool,
    /// Set by `Pipeline::push` for a chained event.
    pub queued_at: Timestamp,
    /// Set by `expire_submissions` and `stop_submissions`. No further request carries it, and it
    /// gets no expiry check.
    pub was_expired_early: bool,
    pub approved: Option<Arc<ApprovedEvents>>,
}

/// Approvals cover a whole list of events, so every version of their request carries all of them.
pub(super) struct ApprovedEvents {
    pub events: Vec<Event>,
    pub approvals: Vec<Approval>,
}

impl Submission {
    fn can_share_request(&self, other: &Self) -> bool {
        let get_properties = |submission: &Self| {
            let Self { key, options, approved, .. } = submission;
            // A request waits as a whole, so it has the events of one caller's stream.
            let stream = submission.event.envelope.stream.map(|position| position.stream);
            (
                *key,
                options.is_chained,
                options.recipients,
                approved.as_ref().map(Arc::as_ptr),
                stream,
                submission.is_guarded(),
            )
        };
        get_properties(self) == get_properties(other)
    }

    fn get_deadline(&self) -> Timestamp {
        self.send_deadline
    }
}

pub(super) fn count_event_bytes(submissions: &VecDeque<Submission>) -> usize {
    submissions.iter().map(|submission| submission.event_byte_count).sum()
}

/// A submission that has left its request.
pub(super) struct SentSubmission {
    pub submission: Submission,
    pub first_sent_at: Timestamp,
    pub sent_at: Timestamp,
    /// The latest expiry of any request that carried it.
    pub expires_at: Timestamp,
    pub last_refusal: Option<RefusalCause>,
    pub was_retried: bool,
    /// Set for the first result of a request that waited for the retry budget.
    pub was_throttled: bool,
    /// Its request, if `Pipeline::take_submission` finds that a later one may have the same number.
    pub repeated_after: Option<RequestSerial>,
}

/// A pipeline's part of a signed request.
pub(super) struct SignedPart {
    pub request: SignedRequest,
    pub shard: ShardId,
    pub after: Option<OrderNumber>,
    /// Whether the next group of the shard has another version.
    pub has_copy: bool,
}

impl std::ops::Deref for SignedPart {
    type Target = SignedRequest;

    fn deref(&self) -> &SignedRequest {
        &self.request
    }
}

struct InFlightRequest {
    /// The uncompleted submissions. Never empty.
    submissions: VecDeque<Submission>,
    /// The latest version.
    signed: SignedPart,
    first_sent_at: Timestamp,
    sent_at: Timestamp,
    max_expires_at: Timestamp,
    /// The latest expiry of an earlier version.
    earlier_expires_at: Option<Timestamp>,
    refusers: OperatorSet,
    /// Those `refusers` that might admit it as a cancellation, or as a request for another shard.
    shedders: OperatorSet,
    last_refusal: Option<RefusalCause>,
    state: RequestState,
    was_retried: bool,
    /// Whether the latest version was refused, and not only by a rate limit.
    was_shed: bool,
    /// Whether the latest version cost a credit of the retry budget, and has no result yet.
    was_throttled: bool,
}

impl InFlightRequest {
    fn new(submissions: VecDeque<Submission>, signed: SignedPart, sent_at: Timestamp) -> Self {
        Self {
            submissions,
            max_expires_at: signed.request.expires_at,
            earlier_expires_at: None,
            signed,
            first_sent_at: sent_at,
            sent_at,
            refusers: OperatorSet::EMPTY,
            shedders: OperatorSet::EMPTY,
            last_refusal: None,
            state: RequestState::Sent,
            was_retried: false,
            was_shed: false,
            was_throttled: false,
        }
    }

    fn find_submission(&self, number: OrderNumber) -> Option<usize> {
        self.submissions.iter().position(|submission| submission.event.number == number)
    }

    fn get_options(&self) -> SubmitOptions {
        self.submissions[0].options
    }

    fn to_sent(&self, submission: Submission) -> SentSubmission {
        let Self { max_expires_at: expires_at, last_refusal, was_retried, was_throttled, .. } =
            *self;
        SentSubmission {
            submission,
            first_sent_at: self.first_sent_at,
            sent_at: self.sent_at,
            expires_at,
            last_refusal,
            was_retried: was_retried || self.signed.has_copy,
            was_throttled,
            repeated_after: None,
        }
    }
}

#[derive(Default)]
pub(super) struct Pipeline {
    chained_queue: SubmissionQueue,
    unchained_queue: SubmissionQueue,
    requests: RequestTable,
    /// Numbers that will not execute. The next scan retries the requests that wait for them.
    failed_numbers: Vec<OrderNumber>,
    /// Failed numbers for which a request may still wait in the shard, and until when.
    awaited_numbers: foldhash::HashMap<OrderNumber, Timestamp>,
    /// Set during a backoff.
    retry_at: Option<Timestamp>,
    /// Retries since the last result.
    retry_count: u32,
    /// Scans in which sent, chained submissions have timed out since the last result.
    timeout_count: u32,
    /// No later than any submission's deadline.
    next_scan_at: Timestamp,
    /// The latest deadline of a chained submission.
    max_chained_deadline: Timestamp,
    /// Whether a chained submission can expire before its predecessor. Its request may then still
    /// wait in the shard, and would execute after successors that were merged with the predecessor.
    has_deadline_inversion: bool,
    shared_deadlines: deadlines::SharedDeadlines,
    overtaking: overtaking::Overtaking,
    window: window::CongestionWindow,
    /// Whether a chained submission has had a number that may be used.
    needs_stream: bool,
    highest_number: Option<OrderNumber>,
    /// Whether a number that may be used has failed to exceed all earlier ones.
    may_repeat_number: bool,
    /// Whether the last flush left chained events queued.
    has_deferred_chain: bool,
    pub is_flush_scheduled: bool,
    pub is_in_budget_queue: bool,
}

impl Pipeline {
    /// Makes this empty pipeline a new one that keeps its buffers.
    pub fn reset(&mut self, now: Timestamp) {
        *self = Self {
            chained_queue: std::mem::take(&mut self.chained_queue),
            requests: self.requests.recycle(),
            next_scan_at: now + SCAN_INTERVAL,
            ..Self::default()
        };
    }

    pub fn iter_digests(&self) -> impl Iterator<Item = (RequestSerial, Digest)> {
        self.requests.range(..).map(|(serial, request)| (serial, request.signed.digest()))
    }

    pub fn prefetch_first_request(&self) {
        self.requests.first().into_iter().for_each(prefetch::prefetch);
    }

    pub fn prefetch_first_submission(&self) {
        if let Some(request) = self.requests.first() {
            prefetch::prefetch(&request.submissions[0]);
            request.signed.prefetch();
        }
    }

    pub fn get_next_submission(&self) -> Option<&Submission> {
        self.chained_queue.iter().next().or(self.unchained_queue.iter().next())
    }

    pub fn has_queued_events(&self) -> bool {
        !self.chained_queue.is_empty() || !self.unchained_queue.is_empty()
    }

    /// Returns whether the caller must add this pipeline to the flush queue.
    pub fn schedule_flush(&mut self) -> bool {
        self.has_queued_events() && !std::mem::replace(&mut self.is_flush_scheduled, true)
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && !self.has_queued_events()
    }

    /// From when `take_overdue` or `retry_requests` may have work.
    fn get_scan_time(&self) -> Timestamp {
        self.next_scan_at.min(self.retry_at.unwrap_or(Timestamp::MAX))
    }

    /// `is_delayed_by_link` says whether the other authorizer has an uncompleted chained event.
    pub fn push(&mut self, now: Timestamp, mut submission: Submission, is_delayed_by_link: bool) {
        submission.options.can_overtake &=
            submission.options.is_chained && submission.event.envelope.stream.is_none();
        let number = Some(submission.event.number);
        self.may_repeat_number |=
            number <= self.highest_number && !submission.options.is_number_new;
        self.highest_number = self.highest_number.max(number);
        // Outside the chain, this event would release such a request before its predecessors.
        if self.awaited_numbers.contains_key(&submission.event.number) {
            (submission.options.is_chained, submission.options.can_overtake) = (true, false);
        }
        self.unchain_if_independent(&mut submission, is_delayed_by_link);
        self.join_stream(&mut submission);
        if let SubmitOptions { is_chained: true, deadline: Some(deadline), .. } = submission.options
        {
            submission.send_deadline = self.shared_deadlines.round_deadline(now, deadline);
        }
        self.next_scan_at = self.next_scan_at.min(submission.get_deadline());
        if submission.options.is_chained {
            self.has_deadline_inversion |= submission.get_deadline() < self.max_chained_deadline;
            self.max_chained_deadline = self.max_chained_deadline.max(submission.get_deadline());
            submission.queued_at = now;
            if self.is_held() && overtaking::can_pass_hold(&submission) {
                self.next_scan_at = Timestamp::ZERO;
            }
            self.chained_queue.push(submission);
        } else {
            self.unchained_queue.push(submission);
        }
    }

    /// Makes the matching submissions overdue.
    pub fn expire_submissions(&mut self, now: Timestamp, is_match: impl Fn(SubmissionId) -> bool) {
        // A retransmission of such a request would still carry the matching events.
        let has_match = |request: &InFlightRequest| {
            request.submissions.iter().any(|submission| is_match(submission.id))
        };
        for serial in self.requests.list_serials(has_match) {
            self.mark_for_retry(serial);
        }
        let submissions = (self.requests.iter_submissions_mut())
            .chain(self.chained_queue.iter_mut())
            .chain(self.unchained_queue.iter_mut());
        for submission in submissions.filter(|submission| is_match(submission.id)) {
            submission.was_expired_early = true;
            (submission.options.deadline, submission.send_deadline) = (Some(now), now);
            self.next_scan_at = Timestamp::ZERO;
        }
    }

    /// Returns the first uncompleted submission that later chained ones must follow.
    pub fn find_first_ordered_id(&self) -> Option<SubmissionId> {
        let sent = self.requests.range(..).map(|(_, request)| &request.submissions[0]);
        let first = sent.chain(self.chained_queue.iter()).find(|item| item.options.is_chained);
        first.map(|item| item.id).into_iter().chain(self.overtaking.get_first_pending_id()).min()
    }

    /// Drafts the next request. The caller signs it and passes it to `add_sent_request`.
    /// Chained submissions from `end_id` on stay queued.
    pub fn draft_request(
        &mut self,
        context: &mut Context,
        space: NumberSpace,
        end_id: Option<SubmissionId>,
    ) -> Option<(Request, VecDeque<Submission>)> {
        let queues = [&self.chained_queue, &self.unchained_queue];
        let keys = queues.into_iter().filter_map(|queue| Some(queue.iter().next()?.key));
        let Some(time) = context.prepare_signing(space, keys) else {
            // The scan of the next tick schedules the pipeline again.
            self.next_scan_at = context.now;
            return None;
        };
        let submissions = self.take_next_batch(context, end_id)?;
        let after = self.find_predecessor(&submissions[0], RequestSerial::MAX);
        Some((create_request(context, space, time, &submissions, after), submissions))
    }

    pub fn add_sent_request(
        &mut self,
        signed: SignedPart,
        submissions: VecDeque<Submission>,
        now: Timestamp,
    ) -> RequestSerial {
        self.requests.push(InFlightRequest::new(submissions, signed, now))
    }

    /// The first chained request that needs or had a retry, from a backoff until the next result.
    fn find_blocking_request(&self) -> Option<&InFlightRequest> {
        if self.retry_at.is_none() && self.retry_count == 0 && !self.is_in_budget_queue {
            return None;
        }
        self.requests.get_first_blocking()
    }

    fn take_next_batch(
        &mut self,
        context: &Context,
        end_id: Option<SubmissionId>,
    ) -> Option<VecDeque<Submission>> {
        let (limit, max_event_count) =
            (context.config.max_requests_in_flight, context.config.max_events_per_request);
        // Until a retry succeeds, further chained requests would only add to the overload.
        let can_extend_chain = !self.chained_queue.is_empty()
            && self.requests.len() < self.window.get_size(limit)
            && self.find_blocking_request().is_none()
            && !self.has_guarded_request()
            && !self.must_await_last_result();
        let end_id = end_id.and_then(|id| self.skip_leading_cancellations(id));
        let end_id = end_id.into_iter().chain(self.overtaking.get_first_pending_id()).min();
        let batch = can_extend_chain
            .then(|| self.chained_queue.take_batch(max_event_count, end_id))
            .flatten();
        self.has_deferred_chain = !self.chained_queue.is_empty();
        // Unchained requests have a reserve, so that a blocked chain does not block cancellations.
        if batch.is_none() && self.requests.len() < limit.saturating_mul(2) {
            return self.unchained_queue.take_batch(max_event_count, None);
        }
        batch
    }

    /// Removes the oldest sent submission of `event`, from the request `digest` if one is given.
    /// If that request has the number twice, `action`, from the shard's record, selects the event.
    pub fn take_submission(
        &mut self,
        event: EventId,
        action: Option<&Action>,
        digest: Option<Digest>,
        digests: &mut DigestIndex,
    ) -> Option<SentSubmission> {
        let serial = match digest {
            Some(digest) => digests.find_serial(digest, event.space)?,
            None => self.requests.find_number(event.number)?,
        };
        let request = &self.requests[serial];
        let is_recorded = |sent: &Submission| {
            sent.event.number == event.number && Some(&sent.event.action) == action
        };
        let index = (request.submissions.iter().position(is_recorded))
            .or_else(|| request.find_submission(event.number))?;
        (self.retry_count, self.timeout_count) = (0, 0);
        let mut sent = self.remove_submission(serial, index, digests);
        sent.repeated_after = self.may_repeat_number.then_some(serial);
        Some(sent)
    }

    /// Removes the submissions with the number and the key of `first` from the requests after `serial`.
    pub fn take_repetitions(
        &mut self,
        serial: RequestSerial,
        first: &Submission,
        digests: &mut DigestIndex,
    ) -> Vec<SentSubmission> {
        let repetitions = self.requests.list_later_submissions(first.event.number, serial);
        let take_repetition = |(serial, id)| {
            let mut submissions = self.requests[serial].submissions.iter();
            let index = submissions.position(|it| it.id == id && it.key == first.key)?;
            Some(self.remove_submission(serial, index, digests))
        };
        repetitions.into_iter().filter_map(take_repetition).collect()
    }

    pub fn find_standalone_tag(&mut self, event: EventId, tag: &Tag) -> Option<Digest> {
        let serial = self.requests.find_number(event.number)?;
        let request = &self.requests[serial];
        let sent = &request.submissions[request.find_submission(event.number)?].event;
        (sent.get_standalone_tag()?.tag == *tag).then(|| request.signed.digest())
    }

    fn remove_submission(
        &mut self,
        serial: RequestSerial,
        index: usize,
        digests: &mut DigestIndex,
    ) -> SentSubmission {
        let (sent, emptied_request) = self.requests.remove_submission(serial, index);
        if let Some(request) = emptied_request {
            digests.remove(request.signed.digest(), request.signed.shard);
            if !request.was_retried && self.requests.get_first_blocking().is_none() {
                self.window.record_completion();
            }
            self.chained_queue.reuse_buffer(request.submissions);
        }
        self.overtaking.record_removal(&sent.submission);
        sent
    }

    /// Removes the submissions whose deadline has passed. Returns the unsent and the sent ones.
    pub fn take_overdue(
        &mut self,
        now: Timestamp,
        digests: &mut DigestIndex,
    ) -> (VecDeque<Submission>, Vec<SentSubmission>) {
        let mut unsent = self.chained_queue.take_overdue(now);
        unsent.append(&mut self.unchained_queue.take_overdue(now));
        let is_overdue = |submission: &Submission| submission.get_deadline() <= now;
        let mut sent = Vec::new();
        for serial in
            self.requests.list_serials(|request| request.submissions.iter().any(is_overdue))
        {
            let mut index = 0;
            for _ in 0..self.requests[serial].submissions.len() {
                if is_overdue(&self.requests[serial].submissions[index]) {
                    sent.push(self.remove_submission(serial, index, digests));
                } else {
                    index += 1;
                }
            }
        }
        self.awaited_numbers.retain(|_, awaited_until| now < *awaited_until);
        sent.iter().for_each(|sent| self.schedule_successor_retries(now, &sent.submission));
        self.retry_successors_of_failures();
        if sent.iter().any(|sent| sent.submission.options.is_chained) {
            // A backoff would use up the time until the next shared deadline.
            self.retry_at = Some(now);
            self.timeout_count = self.timeout_count.saturating_add(1);
            unsent.append(&mut self.take_stale_backlog(now));
        }
        unsent.iter().for_each(|submission| self.overtaking.record_removal(submission));
        let in_flight = self.requests.iter_submissions();
        self.next_scan_at = (in_flight.map(Submission::get_deadline))
            .chain(self.chained_queue.find_next_deadline())
            .chain(self.unchained_queue.find_next_deadline())
            .fold(now + SCAN_INTERVAL, Ord::min);
        (unsent, sent)
    }

    /// If a whole chain has timed out, the oldest queued events would expire in transit too, and
    /// the newer ones would become as old behind them.
    fn take_stale_backlog(&mut self, now: Timestamp) -> VecDeque<Submission> {
        let has_chain =
            self.requests.range(..).any(|(_, request)| request.get_options().is_chained);
        if self.timeout_count < 2 || has_chain {
            return VecDeque::new();
        }
        let latest = self.chained_queue.iter().map(Submission::get_deadline).max().unwrap_or(now);
        let min_deadline = latest.min(now + deadlines::MIN_BACKLOG_LIFETIME);
        self.chained_queue.take_overdue(min_deadline - Duration::from_nanos(1))
    }
}

/// Creates one version of a request. It expires no later than any submission's deadline.
fn create_request(
    context: &Context,
    space: NumberSpace,
    shard_time: Timestamp,
    submissions: &VecDeque<Submission>,
    after: Option<Predecessor>,
) -> Request {
    let first = &submissions[0];
    let deadline = (submissions.iter().map(Submission::get_deadline))
        .fold(context.now + context.config.request_lifetime, Ord::min);
    // Overdue submissions are removed only at the next tick, so `deadline` can be in the past.
    let expires_at = shard_time + (deadline - context.now) - (context.now - deadline);
    let (mut events, approvals) = match &first.approved {
        Some(approved) => (approved.events.clone(), approved.approvals.clone()),
        None => {
            (submissions.iter().map(|submission| submission.event.clone()).collect(), Vec::new())
        }
    };
    holds::add_predecessors(submissions, &mut events);
    streams::add_positions(context, shard_time, submissions, after, &mut events);
    let after = after.map(|predecessor| predecessor.number);
    let key = context.sessions.get_key(first.key);
    let NumberSpace { shard, account, .. } = space;
    Request { shard, account, key: key.public_key(), after, expires_at, events, approvals }
}
