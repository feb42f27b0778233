//! Threads that sign a burst's requests while the driver sends those that are signed.
//!
//! Signing is half of a driver's time per request. The driver proceeds from the first request and
//! the signers from the last, and the driver never waits for them. See journal/parallel-signing.md.

use crate::core::SigningJob;
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

/// The time to wake a thread is about that of four signatures, and its cost that of one.
const JOBS_PER_THREAD: usize = 24;
/// More would be faster than the driver can send.
pub(super) static MAX_SIGNER_COUNT: LazyLock<usize> = LazyLock::new(|| {
    std::thread::available_parallelism().map_or(0, |count| 3.min(count.get() - 1))
});

type Jobs = Arc<Vec<SigningJob>>;

/// The jobs of one poll.
struct Burst {
    /// Each core's jobs, with the number of those that signers have taken from the end.
    rounds: Vec<(Jobs, AtomicUsize)>,
}

impl Burst {
    /// Returns at the first job that the driver has reached.
    fn sign_from_end(&self) {
        for (jobs, taken_count) in self.rounds.iter().rev() {
            while let Some(job) = jobs.iter().nth_back(taken_count.fetch_add(1, Relaxed)) {
                if !job.try_sign() {
                    return;
                }
            }
        }
    }
}

/// The driver never waits for a signer, so a signer need not take time from any other thread.
#[expect(unsafe_code)]
fn use_only_idle_processors() {
    // SAFETY: all zeros is a valid `sched_param`, which the call only reads.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) } != 0 {
        let error = std::io::Error::last_os_error();
        tracing::debug!(%error, "a signing thread keeps its scheduling policy");
    }
}

/// A thread starts with the first burst that needs it, and ends with this value.
#[derive(Default)]
pub(super) struct Signers {
    senders: Vec<SyncSender<Arc<Burst>>>,
    cpu_nanoseconds: Arc<AtomicU64>,
}

impl Signers {
    pub fn sum_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.cpu_nanoseconds.load(Relaxed))
    }

    pub fn share_jobs<'a>(&mut self, rounds: impl Iterator<Item = &'a Jobs> + Clone) {
        let job_count: usize = rounds.clone().map(|jobs| jobs.len()).sum();
        let signer_count @ 1.. = (job_count / JOBS_PER_THREAD).saturating_sub(1) else { return };
        let rounds = rounds.map(|jobs| (jobs.clone(), AtomicUsize::new(0))).collect();
        let burst = Arc::new(Burst { rounds });
        for index in 0..signer_count.min(*MAX_SIGNER_COUNT) {
            if index == self.senders.len() {
                self.spawn_signer();
            }
            // The driver signs instead of a thread that is behind, or that could not start.
            let _ = self.senders[index].try_send(burst.clone());
        }
    }

    fn spawn_signer(&mut self) {
        let (sender, bursts) = sync_channel::<Arc<Burst>>(1);
        let cpu_nanoseconds = self.cpu_nanoseconds.clone();
        let sign_bursts = move || {
            use_only_idle_processors();
            let mut reported_time = Duration::ZERO;
            for burst in bursts {
                burst.sign_from_end();
                let time = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
                let elapsed = time - std::mem::replace(&mut reported_time, time);
                cpu_nanoseconds.fetch_add(elapsed.as_nanos() as u64, Relaxed);
            }
        };
        if let Err(error) = std::thread::Builder::new().name("qcx-signer".into()).spawn(sign_bursts)
        {
            tracing::warn!(%error, "cannot start a signing thread");
        }
        self.senders.push(sender);
    }
}
