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

/// Returns when `submission` stops waiting for a held event whose authorizer is `holder`. It keeps
/// half of its time for sending. Only an order behind a funded order waits that long to trade.
fn compute_hold_deadline(submission: &Submission, holder: Authorizer) -> Timestamp {
    let (action, queued_at) = (&submission.event.action, submission.queued_at);
    let delay = (submission.send_deadline - queued_at) / 2;
    let is_urgent = action.authorizer() == Authorizer::Account
        && (holder != Authorizer::Account || action.is_cancellation());
    queued_at + if is_urgent { delay.min(MAX_TRADING_DELAY) } else { delay }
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

    /// Returns the last queued event that could be sent and whose hold deadline has passed.
    pub fn find_last_delayed_id(&self, now: Timestamp, holder: Authorizer) -> Option<SubmissionId> {
        let queued =
            self.chained_queue.iter().filter(|item| !item.is_held && now < item.send_deadline);
        queued.filter(|item| compute_hold_deadline(item, holder) <= now).map(|item| item.id).max()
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
