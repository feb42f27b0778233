//! When a request is signed again. One that was shed also waits for its group's `RetryBudget`.

use super::*;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestState {
    Sent,
    /// Waits for the pipeline's `retry_at`.
    BackingOff,
    /// Waits for `resume_request`.
    Throttled,
}

impl InFlightRequest {
    pub(super) fn mark_for_retry(&mut self) {
        if self.state == RequestState::Sent {
            self.state = RequestState::BackingOff;
        }
    }

    /// Cancellations lower the venue's load and the trader's risk, so they are never throttled.
    fn needs_budget(&self) -> bool {
        let is_cancellation = |submission: &Submission| {
            matches!(submission.event.action, Action::Cancel { .. } | Action::CancelAll { .. })
        };
        self.was_shed && !self.submissions.iter().all(is_cancellation)
    }
}

impl Pipeline {
    /// Schedules a retry of the requests that wait for `number`, which will not execute.
    pub fn release_successors(&mut self, number: OrderNumber) {
        let successors =
            self.requests.iter_mut().filter(|request| request.signed.after == Some(number));
        successors.for_each(InFlightRequest::mark_for_retry);
        self.next_scan_at = Timestamp::ZERO;
    }

    pub fn schedule_retry(&mut self, context: &Context, digest: Digest) {
        if let Some(request) = self.find_request(digest) {
            request.mark_for_retry();
            self.start_backoff(context, digest);
        }
    }

    fn find_request(&mut self, digest: Digest) -> Option<&mut InFlightRequest> {
        self.requests.iter_mut().find(|request| request.digest == digest)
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
        if holders.count() < WEAK_QUORUM && request.state != RequestState::Throttled {
            request.was_shed |= cause == RefusalCause::Overloaded;
            request.mark_for_retry();
            self.start_backoff(context, digest);
        }
    }

    /// Sends the same bytes again to an operator that has opened a new session.
    pub fn retransmit_requests(&mut self, context: &mut Context, operator: OperatorId) {
        for request in self.requests.iter().filter(|request| request.state == RequestState::Sent) {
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
            request.mark_for_retry();
            self.retry_at = Some(now);
        }
    }

    /// Signs the refused, skipped and expired requests again, once the backoff has passed.
    /// Returns whether it has throttled a request instead.
    pub fn retry_requests(
        &mut self,
        context: &mut Context,
        space: NumberSpace,
        digests: &mut DigestIndex,
    ) -> bool {
        let Some(time) = context.sessions.estimate_time(context.now, space.shard) else {
            return false;
        };
        let expired = self.requests.iter_mut().filter(|request| request.signed.expires_at < time);
        expired.for_each(InFlightRequest::mark_for_retry);
        let mut requests = self.requests.iter();
        if let Some(request) = requests.find(|request| request.state == RequestState::BackingOff) {
            self.start_backoff(context, request.digest);
        }
        if self.retry_at.take_if(|retry_at| *retry_at <= context.now).is_none() {
            return false;
        }
        self.retry_count += 1;
        let (mut has_throttled, mut is_chain_throttled) = (false, false);
        for index in 0..self.requests.len() {
            let request = &mut self.requests[index];
            let is_chained = request.get_options().is_chained;
            let must_wait = request.needs_budget() || (is_chained && is_chain_throttled);
            match request.state {
                RequestState::Sent => {}
                RequestState::BackingOff if !must_wait => {
                    self.resend_request(context, space, time, index, digests);
                }
                _ => {
                    request.state = RequestState::Throttled;
                    has_throttled = true;
                    is_chain_throttled |= is_chained;
                }
            }
        }
        has_throttled
    }

    /// Sends the first throttled request. Returns whether another one remains.
    pub fn resume_request(
        &mut self,
        context: &mut Context,
        space: NumberSpace,
        digests: &mut DigestIndex,
    ) -> bool {
        let is_throttled = |request: &InFlightRequest| request.state == RequestState::Throttled;
        if let Some(index) = self.requests.iter().position(is_throttled)
            && let Some(time) = context.sessions.estimate_time(context.now, space.shard)
        {
            self.merge_successors(index, context.config.max_events_per_request, digests);
            self.resend_request(context, space, time, index, digests);
            self.requests[index].was_throttled = true;
        }
        self.requests.iter().any(is_throttled)
    }

    /// Moves the following throttled requests into the one at `index`, so they share a signature.
    fn merge_successors(
        &mut self,
        index: usize,
        max_event_count: usize,
        digests: &mut DigestIndex,
    ) {
        let mut byte_count = REQUEST_OVERHEAD_BYTES + self.requests[index].count_event_bytes();
        while let (request, Some(next)) = (&self.requests[index], self.requests.get(index + 1))
            && next.state == RequestState::Throttled
            && next.submissions[0].can_share_request(&request.submissions[0])
            && request.submissions.len() + next.submissions.len() <= max_event_count
            && byte_count + next.count_event_bytes() <= MAX_REQUEST_BYTES
            && let Some(next) = self.requests.remove(index + 1)
        {
            byte_count += next.count_event_bytes();
            digests.remove(&next.digest);
            let request = &mut self.requests[index];
            request.max_expires_at = request.max_expires_at.max(next.max_expires_at);
            request.submissions.extend(next.submissions);
        }
    }

    fn resend_request(
        &mut self,
        context: &mut Context,
        space: NumberSpace,
        shard_time: Timestamp,
        index: usize,
        digests: &mut DigestIndex,
    ) {
        let after = self.find_predecessor(&self.requests[index].submissions[0], index);
        let request = &mut self.requests[index];
        let draft = create_request(context, space, shard_time, &request.submissions, after);
        let signed = send_requests(context, vec![draft], &request.submissions[0]).remove(0);
        digests.remove(&request.digest);
        digests.insert(signed.digest(), space);
        *request = InFlightRequest {
            max_expires_at: request.max_expires_at.max(signed.expires_at),
            last_refusal: request.last_refusal,
            was_retried: true,
            ..InFlightRequest::new(std::mem::take(&mut request.submissions), signed)
        };
        context.statistics.retry_count += 1;
    }
}
