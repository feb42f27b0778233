//! Ends the retries of events whose callers no longer wait, without letting later calls pass them.

use super::*;
use crate::core::outcomes::MAX_CLOCK_SKEW;

impl Submission {
    fn stop_at(&mut self, time: Timestamp) {
        self.was_expired_early = true;
        self.send_deadline = self.send_deadline.min(time);
        self.options.deadline = Some(self.send_deadline);
    }
}

impl InFlightRequest {
    /// Such a request is not signed again until that submission has left it.
    pub(super) fn has_stopped_submission(&self) -> bool {
        self.submissions.iter().any(|submission| submission.was_expired_early)
    }
}

impl Pipeline {
    /// Makes each matching submission overdue once no request can execute it.
    pub fn stop_submissions(&mut self, context: &Context, is_match: impl Fn(SubmissionId) -> bool) {
        let has_match = |request: &InFlightRequest| {
            request.submissions.iter().any(|submission| is_match(submission.id))
        };
        for serial in self.requests.list_serials(has_match) {
            // This also ends the retransmissions of the signed request.
            self.mark_for_retry(serial);
            let request = &mut self.requests[serial];
            let expiry = request.sent_at + context.config.request_lifetime + MAX_CLOCK_SKEW;
            let matches = request.submissions.iter_mut().filter(|sent| is_match(sent.id));
            matches.for_each(|sent| sent.stop_at(expiry));
        }
        let queued = self.chained_queue.iter_mut().chain(self.unchained_queue.iter_mut());
        for submission in queued.filter(|submission| is_match(submission.id)) {
            submission.stop_at(context.now);
        }
        self.next_scan_at = Timestamp::ZERO;
    }
}
