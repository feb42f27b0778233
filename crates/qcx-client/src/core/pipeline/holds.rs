//! Keeps the position of a queued event until its caller decides whether to send it.

use super::*;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HoldState {
    /// Neither the event nor a later one of its queue is sent. Deadlines still apply.
    Held,
    Released,
    /// The event fails as `NotSent`.
    Cancelled,
}

impl Pipeline {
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
