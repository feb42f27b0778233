//! Computes `OrderingInput::IntakeWatermark`: a time up to which every request that a frontend has
//! timestamped is already in an ordering mailbox. Fair order depends on it.
//!
//! ```text
//! frontend                              ordering
//! 1. store its lower bound              1. raise `promised` to the current time
//! 2. load `promised`                    2. load every lower bound
//! 3. timestamp requests above both      3. drain its mailbox
//! 4. push them to the mailboxes         4. use a watermark below every lower bound
//! 5. clear its lower bound
//! ```
//!
//! All accesses are sequentially consistent, so of two concurrent steps 2, at least one sees the
//! other side's step 1. The argument does not depend on how clock reads are ordered across cores.

use crate::read_progress::ReadProgress;
use qcx_protocol::Timestamp;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

const TICK: Duration = Duration::from_nanos(1);

/// A timestamp on its own cache line.
#[repr(align(128))]
struct SharedTime(AtomicU64);

impl SharedTime {
    fn new(time: Timestamp) -> Self {
        Self(AtomicU64::new(time.0))
    }

    fn load(&self) -> Timestamp {
        Timestamp(self.0.load(SeqCst))
    }

    fn store(&self, time: Timestamp) {
        self.0.store(time.0, SeqCst);
    }
}

pub(crate) struct Intake {
    /// Per frontend.
    pub read_progress: Box<[ReadProgress]>,
    /// No watermark exceeds this time.
    promised: SharedTime,
    /// Per frontend: undelivered requests have later timestamps. `Timestamp::MAX` if it has none.
    lower_bounds: Box<[SharedTime]>,
    /// Per channel: the watermark that its ordering thread waits to exceed, or `Timestamp::MAX`.
    stalled_watermarks: Box<[SharedTime]>,
}

impl Intake {
    pub fn new(frontend_count: usize, channel_count: usize) -> Self {
        let create_slots = |count| (0..count).map(|_| SharedTime::new(Timestamp::MAX)).collect();
        Self {
            read_progress: (0..frontend_count).map(|_| ReadProgress::default()).collect(),
            promised: SharedTime::new(Timestamp::ZERO),
            lower_bounds: create_slots(frontend_count),
            stalled_watermarks: create_slots(channel_count),
        }
    }

    /// Returns the smallest timestamp that the frontend may assign until `finish_batch`.
    pub fn begin_batch(&self, frontend_index: usize, now: Timestamp) -> Timestamp {
        let lower_bound = now.min(self.read_progress[frontend_index].get_deadline());
        self.lower_bounds[frontend_index].store(lower_bound);
        self.promised.load().max(lower_bound) + TICK
    }

    /// Call after pushing the batch. Returns the indexes of the channels whose thread to wake.
    pub fn finish_batch(&self, frontend_index: usize) -> impl Iterator<Item = usize> {
        self.lower_bounds[frontend_index].store(Timestamp::MAX);
        let lower_bound = self.load_lower_bound();
        let indexes = 0..self.stalled_watermarks.len();
        indexes.filter(move |&index| self.stalled_watermarks[index].load() < lower_bound)
    }

    /// The result holds once the caller has drained its mailbox after this call. It may be below
    /// an earlier result, which stays valid.
    pub fn compute_watermark(&self, now: Timestamp) -> Timestamp {
        let watermark = self.limit_watermark(now);
        self.promised.0.fetch_max(watermark.0, SeqCst);
        self.load_lower_bound().min(watermark)
    }

    /// Requests a wake-up for when the watermark can exceed `watermark`; `None` cancels the
    /// request. Returns whether it already can, in which case the caller must not sleep.
    pub fn watch_watermark(&self, channel_index: usize, watermark: Option<Timestamp>) -> bool {
        self.stalled_watermarks[channel_index].store(watermark.unwrap_or(Timestamp::MAX));
        watermark.is_some_and(|watermark| {
            watermark < self.load_lower_bound().min(self.limit_watermark(watermark + TICK))
        })
    }

    fn limit_watermark(&self, watermark: Timestamp) -> Timestamp {
        self.read_progress.iter().fold(watermark, |limit, progress| progress.limit_watermark(limit))
    }

    fn load_lower_bound(&self) -> Timestamp {
        self.lower_bounds.iter().map(SharedTime::load).fold(Timestamp::MAX, Timestamp::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_transport::Clock;
    use std::sync::mpsc;

    #[test]
    fn watermark_stays_below_an_open_batch_and_its_end_wakes_the_stalled_group() {
        let intake = Intake::new(2, 2);
        assert_eq!(intake.compute_watermark(Timestamp(5)), Timestamp(5));
        assert_eq!(intake.begin_batch(0, Timestamp(10)), Timestamp(11));
        intake.begin_batch(1, Timestamp(20));
        assert_eq!(intake.compute_watermark(Timestamp(30)), Timestamp(10));
        assert!(!intake.watch_watermark(1, Some(Timestamp(10))));
        assert_eq!(intake.finish_batch(1).count(), 0);
        assert_eq!(intake.finish_batch(0).collect::<Vec<_>>(), [1]);
        assert!(intake.watch_watermark(1, Some(Timestamp(10))));
    }

    #[test]
    fn frontend_preempted_after_its_clock_read_timestamps_above_the_watermark() {
        let intake = Intake::new(1, 1);
        let watermark = intake.compute_watermark(Timestamp(100));
        assert!(intake.begin_batch(0, Timestamp(40)) > watermark);
    }

    #[test]
    fn no_concurrent_request_arrives_at_or_below_an_earlier_watermark() {
        let (intake, clock) = (&Intake::new(3, 1), Clock::start());
        let (sender, receiver) = mpsc::channel();
        std::thread::scope(|scope| {
            for index in 0..3 {
                let sender = sender.clone();
                scope.spawn(move || {
                    for _ in 0..100_000 {
                        sender.send(intake.begin_batch(index, clock.now())).unwrap();
                        intake.finish_batch(index).for_each(drop);
                    }
                });
            }
            let (mut watermark, mut request_count) = (Timestamp::ZERO, 0);
            while request_count < 300_000 {
                let next_watermark = intake.compute_watermark(clock.now());
                for received_at in receiver.try_iter() {
                    assert!(received_at > watermark);
                    request_count += 1;
                }
                watermark = watermark.max(next_watermark);
            }
        });
    }
}
