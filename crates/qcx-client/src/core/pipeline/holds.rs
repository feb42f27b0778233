//! Keeps the position of a queued event until its caller decides whether to send it.

use super::*;
use qcx_protocol::event::Authorizer;

/// Leaves an order that has waited for a held event the time to commit within 2 s.
const MAX_TRADING_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HoldState {
    /// Neither the event nor a later one of its queue is sent. Deadlines still apply.
    Held,
    Released,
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

impl Pipeline {
    pub fn is_held(&self) -> bool {
        self.chained_queue.iter().next().is_some_and(|submission| submission.is_held)
    }

    /// Returns the last queued event that could be sent and whose hold deadline has passed.
    pub fn find_last_delayed_id(&self, now: Timestamp, holder: Authorizer) -> Option<SubmissionId> {
        let queued = self.chained_queue.iter().filter(|item| !item.is_held);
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
        submission.is_held = state != HoldState::Released;
        if state == HoldState::Cancelled {
            (submission.options.deadline, submission.send_deadline) = (Some(now), now);
            self.next_scan_at = Timestamp::ZERO;
        }
    }
}
