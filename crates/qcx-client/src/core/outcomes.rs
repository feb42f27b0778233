//! Decides how each submission ends: from certified records, history or an expiry check.

use super::ClientCore;
use super::certificate::CertifiedUpdate;
use super::context::Context;
use super::lookups::{LookupTarget, MissReports};
use super::pipeline::{ApprovedEvents, SentSubmission, Submission};
use super::reads::{ReadPurpose, ReadResult};
use super::types::*;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::event::{Authorizer, Event};
use qcx_protocol::header::Header;
use qcx_protocol::message::{Lookup, RefusalCause};
use qcx_protocol::outcome::{AccountUpdate, Record, SkipCause};
use qcx_protocol::query::{AccountQuery, OrderStatus, Query, QueryResult, Read};
use qcx_protocol::*;
use std::sync::Arc;
use std::time::Duration;

/// How far the estimate of shard time is assumed to exceed consensus time at most.
pub(super) const MAX_CLOCK_SKEW: Duration = Duration::from_millis(500);

/// Why a submission is no longer retried.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DetachCause {
    /// A certificate shows that the number is used or below the floor.
    Duplicate,
    /// Like `Duplicate`, with only two signatures.
    StalledDuplicate,
    /// Two operators show that the number has executed.
    Used,
    Deadline,
    /// Like `Deadline`, but no request carried the event.
    NotSent,
    /// The latest version was skipped as unauthorized, but an earlier one may have executed.
    Unauthorized,
    /// Like `Unauthorized`, for a refusal of the event's tag.
    TagRefused(SkipCause),
    /// Created by `look_up_outcome`.
    LookupOnly,
}

/// A submission that is no longer retried and has no result yet.
pub(super) struct DetachedSubmission {
    id: SubmissionId,
    key: KeyId,
    /// `None` for `DetachCause::LookupOnly`.
    event: Option<Event>,
    approved: Option<Arc<ApprovedEvents>>,
    last_refusal: Option<RefusalCause>,
    was_retried: bool,
    /// The estimated shard time at which the event was first sent, unless its number is new.
    first_sent_time: Option<Timestamp>,
    /// Whether a verified read shows the number below the floor.
    is_below_floor: bool,
    cause: DetachCause,
    timeout_at: Timestamp,
}

impl DetachedSubmission {
    fn new(
        context: &Context,
        shard: ShardId,
        sent: SentSubmission,
        cause: DetachCause,
        timeout_at: Timestamp,
    ) -> Self {
        let SentSubmission {
            submission: Submission { id, key, event, approved, options, .. },
            first_sent_at,
            last_refusal,
            was_retried,
            ..
        } = sent;
        let shard_time = context.sessions.estimate_time(context.now, shard);
        let first_sent_time = shard_time
            .filter(|_| !options.is_number_new)
            .map(|time| time - (context.now - first_sent_at));
        Self {
            id,
            key,
            event: Some(event),
            approved,
            last_refusal,
            was_retried,
            first_sent_time,
            is_below_floor: false,
            cause,
            timeout_at,
        }
    }

    /// Whether an execution of the number at consensus time `time` came from another submission.
    fn is_resubmission(&self, time: Timestamp) -> bool {
        use DetachCause::{Duplicate, NotSent, StalledDuplicate};
        // After a retry, the duplicate may be a later version of the same submission.
        (matches!(self.cause, Duplicate | StalledDuplicate | NotSent) && !self.was_retried)
            || self.first_sent_time.is_some_and(|sent_time| time + MAX_CLOCK_SKEW < sent_time)
    }
}

fn identify_event(update: &AccountUpdate, event: &Event) -> EventId {
    let authorizer = event.action.authorizer();
    let space = NumberSpace { shard: update.shard, account: update.account, authorizer };
    EventId { space, number: event.number }
}

fn create_execution(
    certified: &Arc<CertifiedUpdate>,
    record_index: usize,
    submitted: Option<&Event>,
) -> Execution {
    let mut execution = Execution {
        update: certified.clone(),
        record_index,
        is_resubmission: false,
        sent_at: None,
        first_sent_at: None,
    };
    execution.is_resubmission = submitted.is_some_and(|event| execution.differs_from(event));
    execution
}

impl ClientCore {
    pub(super) fn on_certified_records(
        &mut self,
        certified: &Arc<CertifiedUpdate>,
        is_outcome_lookup: bool,
    ) {
        if let Some(has_streams) =
            self.context.has_streams.get_mut(usize::from(certified.update.shard.0))
        {
            *has_streams |= certified.proves_streams();
        }
        for (record_index, record) in certified.update.records.iter().enumerate() {
            let Record::Executed { event, .. } = record else {
                self.on_tagged_record(&certified.update, record);
                self.on_skipped_record(&certified.update, record, Some(certified.header()));
                continue;
            };
            let id = identify_event(&certified.update, event);
            self.complete_detached(id, certified, record_index);
            // A leaf that was fetched for another number may be older than a submission in flight.
            // Only that submission's own record shows whether it is a duplicate.
            if !is_outcome_lookup
                && let Some(first) =
                    self.submissions.take_used(&self.context, id, Some(&event.action))
            {
                let repetitions = self.submissions.take_repetitions(id, &first);
                let mut has_original = false;
                for SentSubmission { submission, first_sent_at, sent_at, .. } in
                    std::iter::once(first).chain(repetitions)
                {
                    self.recent_outcomes.record_update(id.space, submission.key, certified);
                    let mut execution =
                        create_execution(certified, record_index, Some(&submission.event));
                    execution.is_resubmission |= has_original;
                    has_original |= !execution.is_resubmission;
                    (execution.first_sent_at, execution.sent_at) =
                        (Some(first_sent_at), Some(sent_at));
                    self.complete_after_bot_check(&submission, execution);
                }
            }
        }
    }

    /// The record at `record_index` is the execution of `id`.
    fn complete_detached(
        &mut self,
        id: EventId,
        certified: &Arc<CertifiedUpdate>,
        record_index: usize,
    ) {
        for detached in self.take_detached(id, |_| true) {
            let mut execution = create_execution(certified, record_index, detached.event.as_ref());
            execution.is_resubmission |= detached.is_resubmission(certified.header().time);
            self.context.complete_submission(id.space.shard, detached.id, Ok(execution));
        }
    }

    /// Obtains the outcome of a number without submitting anything. It completes like a submission,
    /// with `SubmissionFailure::Expired` if the number is unused at the current shard time.
    pub fn look_up_outcome(
        &mut self,
        Origin { shard, account, key }: Origin,
        authorizer: Authorizer,
        number: OrderNumber,
        deadline: Timestamp,
    ) -> Result<SubmissionId, InputError> {
        self.admit_request(Origin { shard, account, key }, 1, 0)?;
        let id = self.allocate_submission(shard);
        let detached = DetachedSubmission {
            id,
            key,
            event: None,
            approved: None,
            last_refusal: None,
            was_retried: false,
            first_sent_time: None,
            is_below_floor: false,
            cause: DetachCause::LookupOnly,
            timeout_at: deadline,
        };
        let event_id = EventId { space: NumberSpace { shard, account, authorizer }, number };
        self.start_status_read(event_id, detached, Timestamp::ZERO);
        Ok(id)
    }

    /// Handles a committed update that has only two signatures. Returns the events that it has
    /// executed and whose submissions it has detached. They have no lookup yet.
    pub(super) fn on_stalled_records(&mut self, update: &AccountUpdate) -> Vec<EventId> {
        let mut events = Vec::new();
        for record in &update.records {
            match record {
                Record::Executed { event, .. } => {
                    let id = identify_event(update, event);
                    events.extend(self.detach_used(id, DetachCause::Used).map(|_| id));
                }
                _ => self.on_skipped_record(update, record, None),
            }
        }
        events
    }

    /// Completes the submission of a standalone tag, which has no other record.
    fn on_tagged_record(&mut self, update: &AccountUpdate, record: &Record) {
        let &AccountUpdate { shard, account, feed_index, .. } = update;
        let space = NumberSpace { shard, account, authorizer: Authorizer::Account };
        if let Record::Tagged { number, ref event_tag, .. } = *record
            && let Some(feed_index) = feed_index
            && let Some(digest) =
                self.submissions.find_standalone_tag(EventId { space, number }, event_tag)
            && let Some(sent) =
                self.submissions.take_denied(&self.context, EventId { space, number }, None, digest)
        {
            let result = Err(SubmissionFailure::TagRecorded { feed_index });
            self.context.complete_submission(shard, sent.submission.id, result);
        }
    }

    /// `header` is `None` if the update has only two signatures.
    fn on_skipped_record(
        &mut self,
        update: &AccountUpdate,
        record: &Record,
        header: Option<&Header>,
    ) {
        let Record::Skipped { event, cause, request } = record else { return };
        let id = identify_event(update, event);
        let time = header.map_or(Timestamp::ZERO, |header| header.time);
        match cause {
            SkipCause::FundsChanged | SkipCause::PredecessorSkipped
                if self.submissions.hold_skipped_event(&self.context, id, *request, time) => {}
            // This holds for the number forever, whichever request it was reported for.
            SkipCause::Duplicate => match header {
                Some(header) => self.on_number_used(id, DetachCause::Duplicate, Some(header.epoch)),
                None => self.on_number_used(id, DetachCause::StalledDuplicate, None),
            },
            SkipCause::PredecessorMissing
            | SkipCause::TooManyWaiting
            | SkipCause::TooManyFutureNumbers => {
                self.submissions.schedule_retry(&self.context, id.space, *request);
            }
            SkipCause::DuplicateTag
            | SkipCause::StaleTagCount
            | SkipCause::PredecessorSkipped
            | SkipCause::InvalidTag
            | SkipCause::InvalidBot
            | SkipCause::UnsupportedTag
            | SkipCause::UnsupportedEvent
            | SkipCause::MalformedPayload
            | SkipCause::WrongClass
            | SkipCause::FundsChanged
            | SkipCause::TooManyUnsettledDebits
            | SkipCause::Unrecognized(_) => {
                let is_permanent = matches!(
                    cause,
                    SkipCause::DuplicateTag
                        | SkipCause::StaleTagCount
                        | SkipCause::PredecessorSkipped
                );
                match self.submissions.take_denied(&self.context, id, Some(&event.action), *request)
                {
                    Some(sent) if sent.was_retried && !is_permanent => {
                        self.start_expiry_check(id, sent, DetachCause::TagRefused(*cause));
                    }
                    Some(sent) => {
                        let result = Err(SubmissionFailure::TagRefused(*cause));
                        self.context.complete_submission(
                            id.space.shard,
                            sent.submission.id,
                            result,
                        );
                    }
                    None => {}
                }
            }
            SkipCause::Unauthorized => {
                match self.submissions.take_denied(&self.context, id, Some(&event.action), *request)
                {
                    Some(sent) if sent.was_retried => {
                        self.start_expiry_check(id, sent, DetachCause::Unauthorized);
                    }
                    Some(sent) => {
                        let (denial, approved) =
                            (SubmissionFailure::Unauthorized, sent.submission.approved.as_deref());
                        let result =
                            Err(self.context.confirm_denial(denial, approved, id.space, time));
                        self.context.complete_submission(
                            id.space.shard,
                            sent.submission.id,
                            result,
                        );
                    }
                    None => {}
                }
            }
        }
    }

    /// `epoch` is that of the certificate that shows the use, if there is one.
    fn on_number_used(&mut self, id: EventId, cause: DetachCause, epoch: Option<Epoch>) {
        let Some(key) = self.detach_used(id, cause) else { return };
        match epoch.and_then(|epoch| self.recent_outcomes.find_outcome(id, key, epoch)) {
            Some((certified, record_index)) => self.complete_detached(id, &certified, record_index),
            None => self.start_outcome_lookup(id, key),
        }
    }

    /// Ends the retries of the sent submissions of `id`, and returns the key of the first.
    fn detach_used(&mut self, id: EventId, mut cause: DetachCause) -> Option<KeyId> {
        let first = self.submissions.take_used(&self.context, id, None)?;
        let (key, repetitions) =
            (first.submission.key, self.submissions.take_repetitions(id, &first));
        for sent in std::iter::once(first).chain(repetitions) {
            let deadline = sent.submission.options.deadline.unwrap_or(Timestamp::MAX);
            let timeout_at = deadline + self.context.config.expiry_check_timeout;
            let detached =
                DetachedSubmission::new(&self.context, id.space.shard, sent, cause, timeout_at);
            self.detached.entry(id).or_default().push(detached);
            if cause == DetachCause::Used {
                cause = DetachCause::StalledDuplicate;
            }
        }
        Some(key)
    }

    /// Returns whether `id` still has a detached submission.
    pub(super) fn start_detached_lookup(&mut self, id: EventId) -> bool {
        let key = self.detached.get(&id).and_then(|list| Some(list.last()?.key));
        key.inspect(|&key| self.start_outcome_lookup(id, key)).is_some()
    }

    fn start_outcome_lookup(&mut self, id: EventId, key: KeyId) {
        let EventId { space: NumberSpace { shard, account, authorizer }, number } = id;
        let key = self.context.sessions.get_key(key).public_key();
        let lookup = Lookup::Outcome { shard, account, key, authorizer, number };
        self.lookups.start_lookup(&mut self.context, LookupTarget::Outcome(id), Some(lookup));
    }

    pub(super) fn on_outcome_missing(&mut self, id: EventId, reports: MissReports) {
        if reports.unauthorized.len() >= QUORUM {
            self.fail_detached(id, |_| true, |_| SubmissionFailure::OutcomeInaccessible);
        } else if reports.absent.len() >= QUORUM {
            // The number can no longer execute, and the three include an honest signer of
            // every certified batch in which it could have.
            let is_final = |detached: &DetachedSubmission| {
                detached.cause == DetachCause::Duplicate || detached.is_below_floor
            };
            self.fail_detached(id, is_final, |_| SubmissionFailure::BelowFloor);
        } else if reports.is_pruned {
            self.fail_detached(id, |_| true, |_| SubmissionFailure::Pruned);
        }
    }

    /// Fails `submission` at its deadline, which can be later than its `send_deadline`.
    pub(super) fn detach_unsent(&mut self, space: NumberSpace, submission: Submission) {
        let Submission { id, key, event, approved, options, .. } = submission;
        let event_id = EventId { space, number: event.number };
        self.detached.entry(event_id).or_default().push(DetachedSubmission {
            id,
            key,
            event: Some(event),
            approved,
            last_refusal: None,
            was_retried: false,
            first_sent_time: None,
            is_below_floor: false,
            cause: DetachCause::NotSent,
            timeout_at: options.deadline.unwrap_or(self.context.now),
        });
    }

    /// Reads the number's status at a time when no version of the request can execute any more.
    pub(super) fn start_expiry_check(
        &mut self,
        id: EventId,
        sent: SentSubmission,
        cause: DetachCause,
    ) {
        // Nobody awaits the answer, and the read would delay others until the request expires.
        if sent.submission.was_expired_early {
            let result = Err(SubmissionFailure::Unknown { last_refusal: sent.last_refusal });
            return self.context.complete_submission(id.space.shard, sent.submission.id, result);
        }
        let (now, mut min_time) = (self.context.now, sent.expires_at + Duration::from_nanos(1));
        let shard_time = self.context.sessions.estimate_time(now, id.space.shard);
        // The answer is no older than the caller's deadline, even if `send_deadline` is earlier.
        if let (DetachCause::Deadline, Some(time), Some(deadline)) =
            (cause, shard_time, sent.submission.options.deadline)
            && deadline > now
        {
            min_time = min_time.max(time + (deadline - now));
        }
        // The limit binds only if the replicas' clocks have stepped back.
        let remaining_lifetime =
            (min_time - shard_time.unwrap_or(min_time)).min(self.context.config.request_lifetime);
        let timeout = self.context.config.expiry_check_timeout;
        let timeout_at = if timeout.is_zero() { now } else { now + remaining_lifetime + timeout };
        // After `DetachCause::Unauthorized`, the caller's deadline can be later.
        let deadline = sent.submission.options.deadline.unwrap_or(Timestamp::MAX);
        RarePath::ExpiryCheckExtended.record_if(timeout_at < deadline);
        let timeout_at = timeout_at.clamp(deadline, deadline + timeout);
        let detached =
            DetachedSubmission::new(&self.context, id.space.shard, sent, cause, timeout_at);
        self.start_status_read(id, detached, min_time);
    }

    fn start_status_read(
        &mut self,
        id: EventId,
        detached: DetachedSubmission,
        min_time: Timestamp,
    ) {
        let EventId { space: NumberSpace { shard, account, authorizer }, number } = id;
        let sessions = &mut self.context.sessions;
        let key = sessions.get_key(detached.key).public_key();
        let query = Query::Account {
            account,
            key,
            query: AccountQuery::OrderStatus { authorizer, number },
        };
        let read = Read { shard, min_height: 0, min_time, query };
        let purpose = ReadPurpose::ExpiryCheck(id, detached.id);
        self.reads.start_read(
            sessions.get_group(shard),
            sessions.allocate_call(),
            purpose,
            read,
            detached.timeout_at,
        );
        self.detached.entry(id).or_default().push(detached);
    }

    pub(super) fn on_expiry_checked(
        &mut self,
        id: EventId,
        submission: SubmissionId,
        result: ReadResult,
    ) {
        let is_checked = |detached: &DetachedSubmission| detached.id == submission;
        let mut candidates = self.detached.get_mut(&id).into_iter().flatten();
        let (Some(detached), Ok(answer)) = (candidates.find(|item| is_checked(item)), result)
        else {
            return;
        };
        let last_refusal = detached.last_refusal;
        let failure = match answer.result {
            Ok(QueryResult::OrderStatus(OrderStatus::Unused)) => {
                let time = answer.time;
                let denial = match detached.cause {
                    DetachCause::TagRefused(cause) => SubmissionFailure::TagRefused(cause),
                    DetachCause::Unauthorized => SubmissionFailure::Unauthorized,
                    _ => SubmissionFailure::Expired { answer, last_refusal },
                };
                self.context.confirm_denial(denial, detached.approved.as_deref(), id.space, time)
            }
            Ok(status) => {
                detached.is_below_floor =
                    status == QueryResult::OrderStatus(OrderStatus::BelowFloor);
                let key = detached.key;
                return self.start_outcome_lookup(id, key);
            }
            Err(_) => SubmissionFailure::OutcomeInaccessible,
        };
        self.fail_detached(id, is_checked, |_| failure.clone());
    }

    pub(super) fn time_out_detached(&mut self) {
        let now = self.context.now;
        let is_overdue = |detached: &DetachedSubmission| detached.timeout_at <= now;
        let overdue = self.detached.iter().filter(|(_, list)| list.iter().any(is_overdue));
        for id in overdue.map(|(&id, _)| id).collect::<Vec<_>>() {
            for detached in self.take_detached(id, is_overdue) {
                let failure = match detached.cause {
                    // The approvers hold copies of approvals that this client never sent.
                    DetachCause::NotSent => self.context.confirm_denial(
                        SubmissionFailure::NotSent,
                        detached.approved.as_deref(),
                        id.space,
                        Timestamp::ZERO,
                    ),
                    _ => SubmissionFailure::Unknown { last_refusal: detached.last_refusal },
                };
                self.context.complete_submission(id.space.shard, detached.id, Err(failure));
            }
        }
    }

    fn fail_detached(
        &mut self,
        id: EventId,
        predicate: impl Fn(&DetachedSubmission) -> bool,
        create_failure: impl Fn(&DetachedSubmission) -> SubmissionFailure,
    ) {
        for detached in self.take_detached(id, predicate) {
            self.context.complete_submission(
                id.space.shard,
                detached.id,
                Err(create_failure(&detached)),
            );
        }
    }

    fn take_detached(
        &mut self,
        id: EventId,
        predicate: impl Fn(&DetachedSubmission) -> bool,
    ) -> Vec<DetachedSubmission> {
        let Some(list) = self.detached.get_mut(&id) else { return Vec::new() };
        let taken = list.extract_if(.., |detached| predicate(detached)).collect();
        if list.is_empty() {
            self.detached.remove(&id);
            self.lookups.cancel_lookup(LookupTarget::Outcome(id));
        }
        taken
    }
}
