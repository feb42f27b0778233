//! Limits the rate of a stage's status reports.

use qcx_protocol::Timestamp;
use std::time::Duration;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct StatusReporter<Status> {
    reported: Option<Status>,
    next_report_time: Timestamp,
}

impl<Status: Clone + PartialEq> StatusReporter<Status> {
    /// Calls `emit` if `status` has changed and the previous report is old enough. Returns the
    /// time at which to call again if a change remains unreported.
    pub fn report_status(
        &mut self,
        status: Status,
        now: Timestamp,
        emit: impl FnOnce(Status),
    ) -> Option<Timestamp> {
        if self.reported.as_ref() == Some(&status) {
            return None;
        }
        if now < self.next_report_time {
            return Some(self.next_report_time);
        }
        self.next_report_time = now + REPORT_INTERVAL;
        self.reported = Some(status.clone());
        emit(status);
        None
    }
}
