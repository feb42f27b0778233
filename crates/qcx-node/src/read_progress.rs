//! Keeps the intake watermark below the data that a late frontend has not read, so that this data
//! can keep the kernel's receive time. It only narrows the fairness window; `Intake` keeps the
//! watermark's promise without it.

use mio::Registry;
use qcx_protocol::Timestamp;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

/// A frontend that reads within this time timestamps at the read, and holds no watermark back.
const MAX_READ_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
#[repr(align(128))]
pub(crate) struct ReadProgress {
    /// Of the frontend's poller. Unset without `network.kernel_timestamps`.
    registry: OnceLock<Registry>,
    read_until: AtomicU64,
    /// The frontend has consumed no event since it last read its sockets.
    is_idle: AtomicBool,
}

impl ReadProgress {
    pub fn enable_tracking(&self, registry: Registry) {
        self.registry.get_or_init(|| registry);
    }

    /// The frontend has read all data that arrived before `time`.
    pub fn record_read(&self, time: Timestamp) {
        self.read_until.store(time.0, SeqCst);
    }

    pub fn set_idle(&self, is_idle: bool) {
        self.is_idle.store(is_idle, SeqCst);
    }

    /// A read after this time is late.
    pub fn get_deadline(&self) -> Timestamp {
        let deadline = Timestamp(self.read_until.load(SeqCst)) + MAX_READ_DELAY;
        self.registry.get().map_or(Timestamp::MAX, |_| deadline)
    }

    /// Lowers `watermark` to the deadline, unless the frontend has nothing to read.
    pub fn limit_watermark(&self, watermark: Timestamp) -> Timestamp {
        let deadline = self.get_deadline();
        // The second load detects a frontend that has consumed its events since the first.
        let is_complete = watermark <= deadline
            || (self.is_idle.load(SeqCst)
                && !self.registry.get().is_some_and(qcx_transport::has_pending_events)
                && self.is_idle.load(SeqCst));
        if is_complete { watermark } else { deadline }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_transport::{Clock, Poller};

    #[test]
    fn only_a_late_frontend_that_may_have_unread_data_limits_the_watermark() {
        let (progress, poller) = (ReadProgress::default(), Poller::new(Clock::start()).unwrap());
        let (deadline, later) = (Timestamp(5) + MAX_READ_DELAY, Timestamp(1 << 40));
        progress.record_read(Timestamp(5));
        assert_eq!(progress.limit_watermark(later), later);
        progress.enable_tracking(poller.registry().try_clone().unwrap());
        assert_eq!(progress.limit_watermark(Timestamp(9)), Timestamp(9));
        assert_eq!(progress.limit_watermark(later), deadline);
        progress.set_idle(true);
        assert_eq!(progress.limit_watermark(later), later);
        poller.waker().wake().unwrap();
        assert_eq!(progress.limit_watermark(later), deadline);
    }
}
