//! Keeps the position of a queued event until its caller decides whether to send it.
//!
//! A guarded event is held again if the shard skips it. No later call may pass it then, so a request
//! of guarded events has no other event and no successor in flight, and each depends on the previous.

use super::*;
use futures_channel::oneshot;
use qcx_protocol::event::Authorizer;
use qcx_protocol::funds::FundsGuard;

/// Leaves an order that has waited for a held event the time to commit within 2 s.
const MAX_TRADING_DELAY: Duration = Duration::from_secs(1);

/// An upper bound on the encoding of a guard and a predecessor in an event.
const GUARD_BYTES: usize = 56;

/// Whether a chained event that is still queued may be sent.
pub enum HoldState {
    /// Neither the event nor a later one of its queue is sent. Deadlines still apply.
    Held,
    Released,
    /// The event is sent with this guard. The channel gets a message if it is held again.
    Guarded(FundsGuard, oneshot::Sender<()>),
    /// The event fails as `NotSent`.
    Cancelled,
}

/// Returns when `submission` stops waiting for a held event. It keeps half of its time for sending.
fn compute_hold_deadline(submission: &Submission, is_urgent: bool) -> Timestamp {
    let delay = (submission.send_deadline - submission.queued_at) / 2;
    submission.queued_at + if is_urgent { delay.min(MAX_TRADING_DELAY) } else { delay }
}

/// Makes each event of a guarded request depend on the previous one.
pub(super) fn add_predecessors(submissions: &VecDeque<Submission>, events: &mut [Event]) {
    if submissions[0].is_guarded() {
        for (previous, event) in submissions.iter().zip(&mut events[1..]) {
            event.envelope.predecessor = Some(previous.event.number);
        }
    }
}

impl Submission {
    pub(super) fn is_guarded(&self) -> bool {
        self.skip_sender.is_some()
    }
}

impl Pipeline {
    pub(super) fn has_guarded_request(&self) -> bool {
        let last = self.find_chained_request(RequestSerial::MAX);
        last.is_some_and(|request| request.submissions[0].is_guarded())
    }

    /// Handles the skip of `number` in request `serial` by a batch at `time`, unless the event is
    /// not guarded. While another version of the request can execute, the next one decides.
    pub fn hold_skipped_event(
        &mut self,
        serial: RequestSerial,
        number: OrderNumber,
        time: Timestamp,
        digests: &mut DigestIndex,
    ) -> Option<()> {
        let request = &self.requests[serial];
        let index = request.find_submission(number)?;
        request.submissions[index].skip_sender.as_ref()?;
        if !request.signed.has_copy && request.earlier_expires_at.is_none_or(|end| end < time) {
            let mut submission = self.remove_submission(serial, index, digests).submission;
            self.overtaking.record_addition(&submission);
            (submission.is_held, submission.event.envelope.guard) = (true, None);
            submission.event_byte_count -= GUARD_BYTES;
            // The send fails if the caller has dropped its future.
            let is_abandoned = submission.skip_sender.take()?.send(()).is_err();
            let id = submission.id;
            self.chained_queue.insert_submission(submission);
            if is_abandoned {
                self.set_hold_state(Timestamp::ZERO, id, HoldState::Cancelled);
            }
        }
        Some(())
    }

    pub fn is_held(&self) -> bool {
        self.chained_queue.iter().next().is_some_and(|submission| submission.is_held)
    }

    fn iter_waiting(&self, now: Timestamp) -> impl Iterator<Item = &Submission> {
        self.chained_queue.iter().filter(move |item| !item.is_held && now < item.send_deadline)
    }

    /// Returns the last queued event that could be sent and whose hold deadline has passed. Behind a
    /// funded order, only a cancellation that can concern a resting order is urgent.
    pub fn find_last_delayed_id(&self, now: Timestamp, holder: Authorizer) -> Option<SubmissionId> {
        let get_target = |item: &Submission| item.event.action.get_operands()?.target;
        let queued = self.chained_queue.iter().filter(|item| get_target(item).is_none());
        let unsent_numbers = foldhash::HashSet::from_iter(queued.map(|item| item.event.number));
        let is_urgent = |item: &Submission| {
            let concerns_book = item.event.action.is_cancellation()
                && get_target(item).is_none_or(|target| !unsent_numbers.contains(&target));
            item.event.action.authorizer() == Authorizer::Account
                && (holder != Authorizer::Account || concerns_book)
        };
        let is_delayed = |item: &&Submission| compute_hold_deadline(item, is_urgent(item)) <= now;
        self.iter_waiting(now).filter(is_delayed).map(|item| item.id).max()
    }

    /// Cancels each held order whose own cancellation has waited for `MAX_TRADING_DELAY`.
    pub fn cancel_targeted_holds(&mut self, now: Timestamp) {
        let delayed = self.iter_waiting(now).filter(|it| compute_hold_deadline(it, true) <= now);
        let cancellation_ids =
            foldhash::HashMap::from_iter(delayed.filter_map(|item| match item.event.action {
                Action::Cancel { target, .. } => Some((target, item.id)),
                _ => None,
            }));
        let targets = self.chained_queue.iter().filter(|item| {
            item.is_held && cancellation_ids.get(&item.event.number).is_some_and(|&id| item.id < id)
        });
        for id in Vec::from_iter(targets.map(|item| item.id)) {
            self.set_hold_state(now, id, HoldState::Cancelled);
        }
    }

    pub fn cancel_holds_before(&mut self, now: Timestamp, end_id: SubmissionId) {
        let held = self.chained_queue.iter().filter(|item| item.is_held && item.id < end_id);
        for id in Vec::from_iter(held.map(|item| item.id)) {
            self.set_hold_state(now, id, HoldState::Cancelled);
        }
    }

    /// Has no effect unless `id` is in the chained queue.
    pub fn set_hold_state(&mut self, now: Timestamp, id: SubmissionId, state: HoldState) {
        let Some(submission) = self.chained_queue.find_submission(id) else { return };
        submission.is_held = matches!(state, HoldState::Held | HoldState::Cancelled);
        match state {
            HoldState::Held | HoldState::Released => {}
            HoldState::Guarded(guard, sender) => {
                (submission.event.envelope.guard, submission.skip_sender) =
                    (Some(guard), Some(sender));
                submission.event_byte_count += GUARD_BYTES;
            }
            HoldState::Cancelled => {
                (submission.options.deadline, submission.send_deadline) = (Some(now), now);
                self.next_scan_at = Timestamp::ZERO;
            }
        }
    }
}
