//! The queued events and the requests in flight of one account, shard and authorizer.

use super::context::Context;
use super::signing::send_requests;
use super::types::*;
use qcx_protocol::event::Event;
use qcx_protocol::message::{ClientMessage, RefusalCause};
use qcx_protocol::request::{Approval, MAX_REQUEST_BYTES, MAX_SIGNATURE_PATH_BYTES, Request};
use qcx_protocol::*;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// Upper bound on the signature and the fields of a request besides its events and approvals.
pub(super) const REQUEST_OVERHEAD_BYTES: usize = 160 + MAX_SIGNATURE_PATH_BYTES;

pub(super) struct Submission {
    pub id: SubmissionId,
    pub key: KeyId,
    pub event: Event,
    pub event_byte_count: usize,
    pub options: SubmitOptions,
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
            (*key, options.is_chained, options.recipients, approved.as_ref().map(Arc::as_ptr))
        };
        get_properties(self) == get_properties(other)
    }

    fn is_overdue(&self, now: Timestamp) -> bool {
        self.options.deadline.is_some_and(|deadline| deadline <= now)
    }
}

/// A submission that has left its request.
pub(super) struct SentSubmission {
    pub submission: Submission,
    /// The latest expiry of any request that carried it.
    pub expires_at: Timestamp,
    pub last_refusal: Option<RefusalCause>,
    pub was_retried: bool,
}

struct InFlightRequest {
    /// The uncompleted submissions. Never empty.
    submissions: VecDeque<Submission>,
    /// The latest version.
    signed: SignedRequest,
    /// Bounds on the event numbers, to skip the request in a search.
    number_range: std::ops::RangeInclusive<OrderNumber>,
    max_expires_at: Timestamp,
    refusers: OperatorSet,
    last_refusal: Option<RefusalCause>,
    needs_retry: bool,
    was_retried: bool,
}

impl InFlightRequest {
    fn get_options(&self) -> SubmitOptions {
        self.submissions[0].options
    }

    fn to_sent(&self, submission: Submission) -> SentSubmission {
        let Self { max_expires_at: expires_at, last_refusal, was_retried, .. } = *self;
        SentSubmission { submission, expires_at, last_refusal, was_retried }
    }
}

/// The number space of each request's latest version, by digest.
pub(super) type DigestIndex = foldhash::HashMap<Digest, NumberSpace>;

#[derive(Default)]
pub(super) struct Pipeline {
    chained_queue: VecDeque<Submission>,
    unchained_queue: VecDeque<Submission>,
    /// In the order of their first versions.
    requests: VecDeque<InFlightRequest>,
    /// Set during a backoff.
    retry_at: Option<Timestamp>,
    /// Retries since the last result.
    retry_count: u32,
    pub is_flush_scheduled: bool,
}

impl Pipeline {
    pub fn has_queued_events(&self) -> bool {
        !self.chained_queue.is_empty() || !self.unchained_queue.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && !self.has_queued_events()
    }

    pub fn push(&mut self, submission: Submission) {
        if submission.options.is_chained {
            self.chained_queue.push_back(submission);
        } else {
            self.unchained_queue.push_back(submission);
        }
    }

    /// Drafts the next request. The caller signs it and passes it to `add_sent_request`.
    pub fn draft_request(
        &mut self,
        context: &mut Context,
        space: NumberSpace,
    ) -> Option<(Request, VecDeque<Submission>)> {
        let time = context.sessions.estimate_time(context.now, space.shard)?;
        let submissions = self.take_next_batch(context)?;
        let after = self.find_predecessor(&submissions[0], self.requests.len());
        Some((create_request(context, space, time, &submissions, after), submissions))
    }

    pub fn add_sent_request(&mut self, signed: SignedRequest, submissions: VecDeque<Submission>) {
        let numbers = || signed.events.iter().map(|event| event.number);
        let request = InFlightRequest {
            submissions,
            number_range: numbers().min().unwrap_or_default()..=numbers().max().unwrap_or_default(),
            max_expires_at: signed.expires_at,
            signed,
            refusers: OperatorSet::EMPTY,
            last_refusal: None,
            needs_retry: false,
            was_retried: false,
        };
        self.requests.push_back(request);
    }

    /// Until a retry succeeds, further chained requests would only add to the overload.
    fn is_chain_blocked(&self) -> bool {
        (self.retry_at.is_some() || self.retry_count > 0)
            && self.requests.iter().any(|request| request.get_options().is_chained)
    }

    fn take_next_batch(&mut self, context: &Context) -> Option<VecDeque<Submission>> {
        let limit = context.config.max_requests_in_flight;
        // Unchained requests have a reserve, so that a blocked chain does not block cancellations.
        let queue = if !self.chained_queue.is_empty()
            && !self.is_chain_blocked()
            && self.requests.len() < limit
        {
            &mut self.chained_queue
        } else if self.requests.len() < limit.saturating_mul(2) {
            &mut self.unchained_queue
        } else {
            return None;
        };
        let first = queue.front()?;
        let max_count = (first.approved.as_ref())
            .map_or(context.config.max_events_per_request, |approved| approved.events.len());
        let mut byte_count = REQUEST_OVERHEAD_BYTES;
        let batch = queue.iter().take(max_count).take_while(|submission| {
            byte_count += submission.event_byte_count;
            byte_count <= MAX_REQUEST_BYTES && submission.can_share_request(first)
        });
        let count = batch.count();
        Some(if count == queue.len() {
            std::mem::take(queue)
        } else {
            queue.drain(..count).collect()
        })
    }

    /// Returns `after` for the request at `index`: the largest pending number of the preceding
    /// chained request, because that number is the least likely to have been used before.
    fn find_predecessor(&self, first: &Submission, index: usize) -> Option<OrderNumber> {
        if !first.options.is_chained {
            return None;
        }
        let request =
            self.requests.range(..index).rfind(|request| request.get_options().is_chained)?;
        request.submissions.iter().map(|submission| submission.event.number).max()
    }

    /// Removes the oldest sent submission with `number`, from the request `digest` if one is given.
    pub fn take_submission(
        &mut self,
        number: OrderNumber,
        digest: Option<Digest>,
        digests: &mut DigestIndex,
    ) -> Option<SentSubmission> {
        let (index, sent) = self.requests.iter_mut().enumerate().find_map(|(index, request)| {
            if !request.number_range.contains(&number)
                || digest.is_some_and(|digest| digest != request.signed.digest())
            {
                return None;
            }
            let position =
                request.submissions.iter().position(|item| item.event.number == number)?;
            let submission = request.submissions.remove(position)?;
            Some((index, request.to_sent(submission)))
        })?;
        if self.requests[index].submissions.is_empty() {
            digests.remove(&self.requests[index].signed.digest());
            self.requests.remove(index);
        }
        self.retry_count = 0;
        Some(sent)
    }

    /// Schedules a retry of the requests that wait for `number`, which will not execute.
    pub fn release_successors(&mut self, number: OrderNumber) {
        for request in &mut self.requests {
            request.needs_retry |= request.signed.after == Some(number);
        }
    }

    pub fn schedule_retry(&mut self, context: &Context, digest: Digest) {
        if let Some(request) = self.find_request(digest) {
            request.needs_retry = true;
            self.start_backoff(context, digest);
        }
    }

    fn find_request(&mut self, digest: Digest) -> Option<&mut InFlightRequest> {
        self.requests.iter_mut().find(|request| request.signed.digest() == digest)
    }

    fn start_backoff(&mut self, context: &Context, digest: Digest) {
        let backoff = context.config.compute_backoff(self.retry_count, digest.0[0].into());
        self.retry_at.get_or_insert(context.now + backoff);
    }

    pub fn on_refusal(
        &mut self,
        context: &mut Context,
        operator: OperatorId,
        digest: Digest,
        cause: RefusalCause,
    ) {
        let Some(request) = self.find_request(digest) else { return };
        let recipients = request.get_options().recipients;
        if request.refusers.contains(operator) || !recipients.contains(operator) {
            return;
        }
        request.refusers.insert(operator);
        request.last_refusal = Some(cause);
        context.statistics.refusal_count += 1;
        let submissions = request.submissions.iter().map(|submission| submission.id).collect();
        context.events.push_back(ClientEvent::Refused { submissions, operator, cause });
        // One honest replica relays a request to the others, so two that hold it suffice.
        let connected = context.sessions.list_connected(request.signed.shard);
        let holders = (recipients.iter())
            .filter(|&holder| connected.contains(holder) && !request.refusers.contains(holder));
        if holders.count() < WEAK_QUORUM {
            self.schedule_retry(context, digest);
        }
    }

    /// Sends the same bytes again to an operator that has opened a new session.
    pub fn retransmit_requests(&mut self, context: &mut Context, operator: OperatorId) {
        for request in self.requests.iter().filter(|request| !request.needs_retry) {
            if request.get_options().recipients.contains(operator) {
                let message = ClientMessage::Submit(request.signed.clone());
                let operators = OperatorSet::from_iter([operator]);
                context.sessions.send_message(request.signed.shard, operators, &message);
            }
        }
    }

    /// Schedules a retry of all requests, because their results may have been lost.
    pub fn retry_all(&mut self, now: Timestamp) {
        for request in &mut self.requests {
            request.needs_retry = true;
            self.retry_at = Some(now);
        }
    }

    /// Signs the refused, skipped and expired requests again, once the backoff has passed.
    pub fn retry_requests(
        &mut self,
        context: &mut Context,
        space: NumberSpace,
        digests: &mut DigestIndex,
    ) {
        let Some(time) = context.sessions.estimate_time(context.now, space.shard) else { return };
        let is_due =
            |request: &InFlightRequest| request.needs_retry || request.signed.expires_at < time;
        if let Some(request) = self.requests.iter().find(|request| is_due(request)) {
            self.start_backoff(context, request.signed.digest());
        }
        if self.retry_at.take_if(|retry_at| *retry_at <= context.now).is_none() {
            return;
        }
        self.retry_count += 1;
        for index in 0..self.requests.len() {
            if !is_due(&self.requests[index]) {
                continue;
            }
            let after = self.find_predecessor(&self.requests[index].submissions[0], index);
            let request = &mut self.requests[index];
            digests.remove(&request.signed.digest());
            let draft = create_request(context, space, time, &request.submissions, after);
            request.signed = send_requests(context, vec![draft], &request.submissions[0]).remove(0);
            digests.insert(request.signed.digest(), space);
            request.max_expires_at = request.max_expires_at.max(request.signed.expires_at);
            request.refusers = OperatorSet::EMPTY;
            request.needs_retry = false;
            request.was_retried = true;
            context.statistics.retry_count += 1;
        }
    }

    /// Removes the submissions whose deadline has passed. Returns the unsent and the sent ones.
    pub fn take_overdue(
        &mut self,
        now: Timestamp,
        digests: &mut DigestIndex,
    ) -> (VecDeque<Submission>, Vec<SentSubmission>) {
        let mut unsent = extract_overdue(&mut self.chained_queue, now);
        unsent.append(&mut extract_overdue(&mut self.unchained_queue, now));
        let mut sent = Vec::new();
        let mut numbers = foldhash::HashSet::default();
        self.requests.retain_mut(|request| {
            request.needs_retry |=
                request.signed.after.is_some_and(|after| numbers.contains(&after));
            for submission in extract_overdue(&mut request.submissions, now) {
                numbers.insert(submission.event.number);
                sent.push(request.to_sent(submission));
            }
            if request.submissions.is_empty() {
                digests.remove(&request.signed.digest());
            }
            !request.submissions.is_empty()
        });
        (unsent, sent)
    }
}

fn extract_overdue(submissions: &mut VecDeque<Submission>, now: Timestamp) -> VecDeque<Submission> {
    if !submissions.iter().any(|submission| submission.is_overdue(now)) {
        return VecDeque::new();
    }
    let (overdue, remaining) = submissions.drain(..).partition(|item| item.is_overdue(now));
    *submissions = remaining;
    overdue
}

/// Creates one version of a request. It expires no later than any submission's deadline.
fn create_request(
    context: &mut Context,
    space: NumberSpace,
    shard_time: Timestamp,
    submissions: &VecDeque<Submission>,
    after: Option<OrderNumber>,
) -> Request {
    let first = &submissions[0];
    let lifetime = (submissions.iter().filter_map(|submission| submission.options.deadline))
        .fold(context.config.request_lifetime, |lifetime, deadline| {
            lifetime.min(deadline - context.now)
        });
    // Replicas ignore a digest that they have ordered, so equal requests must differ in their expiry.
    let nonce = Duration::from_nanos(context.statistics.signed_request_count % 1_000_000);
    let expires_at = shard_time + lifetime - nonce;
    let (events, approvals) = match &first.approved {
        Some(approved) => (approved.events.clone(), approved.approvals.clone()),
        None => {
            (submissions.iter().map(|submission| submission.event.clone()).collect(), Vec::new())
        }
    };
    let key = context.sessions.get_key(first.key);
    let NumberSpace { shard, account, .. } = space;
    context.statistics.signed_request_count += 1;
    Request { shard, account, key: key.public_key(), after, expires_at, events, approvals }
}
