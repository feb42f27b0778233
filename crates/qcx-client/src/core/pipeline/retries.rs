//! When a request is signed again. One that was shed also waits for its group's `RetryBudget`.

use super::*;

/// While a group is unavailable or its disks are full, the backoff stops at twice `min_backoff` for
/// each this many requests in flight. The client thus notices the recovery soon, and signs even
/// cancellations, which need no budget, at a bounded rate.
const REQUESTS_PER_UNAVAILABLE_BACKOFF: usize = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestState {
    Sent,
    /// Waits for the pipeline's `retry_at`.
    BackingOff,
    /// Waits for `resume_request`.
    Throttled,
}

impl InFlightRequest {
    /// Cancellations lower the venue's load and the trader's risk, so they are never throttled.
    fn needs_budget(&self) -> bool {
        let is_cancellation = |submission: &Submission| {
            matches!(submission.event.action, Action::Cancel { .. } | Action::CancelAll { .. })
        };
        self.was_shed && !self.submissions.iter().all(is_cancellation)
    }
}

impl Pipeline {
    /// Schedules a retry of the requests that wait for `failed`, which will not execute.
    pub fn schedule_successor_retries(&mut self, now: Timestamp, failed: &Submission) {
        if failed.options.is_chained {
            self.awaited_numbers.insert(failed.event.number, now + MAX_REQUEST_LIFETIME);
        }
        self.failed_numbers.push(failed.event.number);
        self.next_scan_at = Timestamp::ZERO;
    }

    pub(super) fn retry_successors_of_failures(&mut self) {
        let numbers = foldhash::HashSet::from_iter(self.failed_numbers.drain(..).map(Some));
        for serial in self.requests.list_serials(|request| numbers.contains(&request.signed.after))
        {
            self.mark_for_retry(serial);
        }
    }

    pub(super) fn mark_for_retry(&mut self, serial: RequestSerial) {
        if self.requests[serial].state == RequestState::Sent {
            self.requests.set_state(serial, RequestState::BackingOff);
        }
    }

    pub fn schedule_retry(&mut self, context: &Context, serial: RequestSerial) {
        self.mark_for_retry(serial);
        let entropy = self.requests[serial].signed.digest().0[0].into();
        let backoff = context.config.compute_backoff(self.retry_count, entropy);
        self.retry_at.get_or_insert(context.now + backoff);
    }

    /// Returns whether the refusal causes a retry. `in_flight_count` covers the whole client.
    pub fn on_refusal(
        &mut self,
        context: &mut Context,
        operator: OperatorId,
        serial: RequestSerial,
        cause: RefusalCause,
        in_flight_count: usize,
    ) -> bool {
        let request = &mut self.requests[serial];
        let recipients = request.get_options().recipients;
        if request.refusers.contains(operator) || !recipients.contains(operator) {
            return false;
        }
        request.refusers.insert(operator);
        if let RefusalCause::Overloaded | RefusalCause::DiskFull | RefusalCause::RateLimited = cause
        {
            request.shedders.insert(operator);
        }
        request.last_refusal = Some(cause);
        context.statistics.refusal_count += 1;
        let submissions = request.submissions.iter().map(|submission| submission.id).collect();
        context.events.push_back(ClientEvent::Refused { submissions, operator, cause });
        // One honest replica relays a request to the others, so two that hold it suffice.
        let connected = context.sessions.list_connected(request.signed.shard);
        let holders = (recipients.iter())
            .filter(|&holder| connected.contains(holder) && !request.refusers.contains(holder));
        let is_lost = holders.count() < WEAK_QUORUM;
        if is_lost && request.shedders.len() >= WEAK_QUORUM {
            let group = context.sessions.get_group(request.signed.shard);
            context.sealing.start_declarations(context.now, group, request.signed.account);
        }
        let needs_retry = is_lost && request.state != RequestState::Throttled;
        if needs_retry {
            // A rate limit concerns one account, which must not spend the credits of the others.
            request.was_shed |= cause != RefusalCause::RateLimited;
            if cause == RefusalCause::Overloaded {
                self.window.record_shedding(self.requests.len());
            } else if matches!(cause, RefusalCause::Unavailable | RefusalCause::DiskFull) {
                let max_factor = 2 * (1 + in_flight_count / REQUESTS_PER_UNAVAILABLE_BACKOFF);
                self.retry_count = self.retry_count.min(max_factor.ilog2());
            }
            self.schedule_retry(context, serial);
        }
        needs_retry
    }

    /// Sends the same bytes again to an operator that has opened a new session. Skips and extends
    /// `sent_digests`, because pipelines share requests.
    pub fn retransmit_requests(
        &mut self,
        context: &mut Context,
        operator: OperatorId,
        sent_digests: &mut foldhash::HashSet<Digest>,
    ) {
        for (_, request) in self.requests.range(..) {
            if request.state == RequestState::Sent
                && request.get_options().recipients.contains(operator)
                && sent_digests.insert(request.signed.digest())
            {
                let message = ClientMessage::Submit(request.signed.request.clone());
                let operators = OperatorSet::from_iter([operator]);
                context.sessions.send_message(request.signed.shard, operators, &message);
            }
        }
    }

    /// Schedules a retry of all requests, because their results may have been lost.
    pub fn retry_all(&mut self, now: Timestamp) {
        self.retry_matching(now, |_, _| true);
    }

    /// `is_match` gets a request's key, and when its latest version was sent.
    pub fn retry_matching(&mut self, now: Timestamp, is_match: impl Fn(KeyId, Timestamp) -> bool) {
        for serial in self.requests.list_serials(|it| is_match(it.submissions[0].key, it.sent_at)) {
            self.mark_for_retry(serial);
            self.retry_at = Some(now);
        }
    }

    pub fn reset_backoff(&mut self) {
        self.retry_count = 0;
    }

    /// Signs the refused, skipped and expired requests again, once the backoff has passed.
    /// Returns whether it has throttled a request instead.
    pub fn retry_requests(
        &mut self,
        context: &mut Context,
        space: NumberSpace,
        digests: &mut DigestIndex,
    ) -> bool {
        let keys = self.requests.range(..).map(|(_, request)| request.submissions[0].key);
        let Some(time) = context.prepare_signing(space, keys) else {
            return false;
        };
        let needs_retry = |request: &InFlightRequest| match request.state {
            RequestState::Sent => request.signed.expires_at < time,
            state => state == RequestState::BackingOff,
        };
        for serial in self.requests.list_serials(needs_retry) {
            self.schedule_retry(context, serial);
        }
        if self.retry_at.take_if(|retry_at| *retry_at <= context.now).is_none() {
            return false;
        }
        self.retry_count += 1;
        self.retry_old_successors(context);
        self.copy_leading_cancellations(context, space, time);
        let (mut has_throttled, mut is_chain_throttled) = (false, false);
        for serial in self.requests.list_serials(|request| request.state != RequestState::Sent) {
            // A predecessor may have absorbed the request.
            let Some((_, request)) = self.requests.range(serial..=serial).next() else { continue };
            let is_chained = request.get_options().is_chained;
            let must_wait = request.needs_budget() || (is_chained && is_chain_throttled);
            if request.state == RequestState::BackingOff && !must_wait {
                if is_chained {
                    self.merge_successors(serial, context.config.max_events_per_request, digests);
                }
                self.resend_request(context, space, time, serial, digests);
            } else {
                self.requests.set_state(serial, RequestState::Throttled);
                has_throttled = true;
                is_chain_throttled |= is_chained;
            }
        }
        has_throttled
    }

    /// Full disks refuse a request whole if it has an order. If that is the first of the chain, this
    /// sends its leading cancellations also alone. Their results complete them in the request.
    fn copy_leading_cancellations(
        &mut self,
        context: &mut Context,
        space: NumberSpace,
        shard_time: Timestamp,
    ) {
        let first = self.requests.range(..).find(|(_, request)| request.get_options().is_chained);
        let Some((serial, request)) = first.filter(|(_, request)| {
            request.state == RequestState::BackingOff
                && request.last_refusal == Some(RefusalCause::DiskFull)
                && !request.has_stopped_submission()
        }) else {
            return;
        };
        let is_cancellation = |submission: &&Submission| {
            submission.options.can_overtake && submission.event.action.is_cancellation()
        };
        let count = request.submissions.iter().take_while(is_cancellation).count();
        let mut draft = create_request(context, space, shard_time, &request.submissions, None);
        // A successor waits for the highest number, so that must stay with the other events.
        let highest = draft.events.iter().map(|event| event.number).max();
        draft.events.truncate(count);
        if count == 0 || draft.events.iter().any(|event| Some(event.number) == highest) {
            return;
        }
        let Submission { key, options, .. } = request.submissions[0];
        let request = &mut self.requests[serial];
        request.max_expires_at = request.max_expires_at.max(draft.expires_at);
        request.was_retried = true;
        let is_sealed = must_seal(context, space, &draft);
        let job = SigningJob::new(context, [draft], key, options.recipients, is_sealed);
        job.set_predecessor(|| None);
        job.send_request(context);
    }

    /// A successor waits in the shard until its predecessor's retry executes. If it expired
    /// meanwhile, the chain would advance only as fast as its requests expire.
    fn retry_old_successors(&mut self, context: &Context) {
        let cutoff = context.now - context.config.request_lifetime / 2;
        let chain = self.requests.range(..).filter(|(_, request)| request.get_options().is_chained);
        let successors = chain.skip_while(|(_, request)| request.state == RequestState::Sent);
        let old = successors.filter(|(_, request)| request.sent_at < cutoff);
        for serial in Vec::from_iter(old.map(|(serial, _)| serial)) {
            self.mark_for_retry(serial);
        }
    }

    /// Sends the first throttled request. Returns whether another one remains.
    pub fn resume_request(
        &mut self,
        context: &mut Context,
        space: NumberSpace,
        digests: &mut DigestIndex,
    ) -> bool {
        if let Some(serial) = self.requests.get_first_throttled()
            && let Some(time) =
                context.prepare_signing(space, [self.requests[serial].submissions[0].key])
        {
            self.merge_successors(serial, context.config.max_events_per_request, digests);
            self.resend_request(context, space, time, serial, digests);
            self.requests[serial].was_throttled = true;
        }
        self.requests.get_first_throttled().is_some()
    }

    /// Moves the following requests of the same state into `serial`, so they share a signature.
    fn merge_successors(
        &mut self,
        serial: RequestSerial,
        max_event_count: usize,
        digests: &mut DigestIndex,
    ) {
        if self.has_deadline_inversion && self.requests[serial].get_options().is_chained {
            return;
        }
        let mut byte_count =
            REQUEST_OVERHEAD_BYTES + count_event_bytes(&self.requests[serial].submissions);
        while let (request, Some((next_serial, next))) =
            (&self.requests[serial], { self.requests.range(serial + 1..).next() })
            && next.state == request.state
            && !(request.has_stopped_submission() || next.has_stopped_submission())
            && (next.state == RequestState::Throttled || !next.needs_budget())
            && next.submissions[0].can_share_request(&request.submissions[0])
            && request.submissions.len() + next.submissions.len() <= max_event_count
            && byte_count + count_event_bytes(&next.submissions) <= MAX_REQUEST_BYTES
        {
            byte_count += count_event_bytes(&next.submissions);
            let next = self.requests.merge_requests(serial, next_serial);
            digests.remove(next.signed.digest(), next.signed.shard);
            let request = &mut self.requests[serial];
            request.max_expires_at = request.max_expires_at.max(next.max_expires_at);
        }
    }

    fn resend_request(
        &mut self,
        context: &mut Context,
        space: NumberSpace,
        shard_time: Timestamp,
        serial: RequestSerial,
        digests: &mut DigestIndex,
    ) {
        if self.requests[serial].has_stopped_submission() {
            return;
        }
        let after = self.find_predecessor(&self.requests[serial].submissions[0], serial);
        let is_chained = self.requests[serial].get_options().is_chained;
        let predecessor = self.find_chained_key(serial).filter(|_| is_chained);
        let request = &mut self.requests[serial];
        let draft = create_request(context, space, shard_time, &request.submissions, after);
        let Submission { key, options, .. } = request.submissions[0];
        let is_sealed = must_seal(context, space, &draft);
        let job = SigningJob::new(context, [draft], key, options.recipients, is_sealed);
        job.set_predecessor(|| predecessor);
        let signed = SignedPart {
            request: job.send_request(context),
            has_copy: job.has_copy(),
            shard: space.shard,
            after: after.map(|predecessor| predecessor.number),
        };
        digests.remove(request.signed.digest(), space.shard);
        digests.insert(signed.digest(), space, serial);
        *request = InFlightRequest {
            max_expires_at: request.max_expires_at.max(signed.expires_at),
            earlier_expires_at: Some(request.max_expires_at),
            last_refusal: request.last_refusal,
            was_retried: true,
            first_sent_at: request.first_sent_at,
            ..InFlightRequest::new(std::mem::take(&mut request.submissions), signed, context.now)
        };
        self.requests.set_state(serial, RequestState::Sent);
        context.statistics.retry_count += 1;
    }
}
