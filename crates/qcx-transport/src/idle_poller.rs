//! Keeps dedicated CPUs from halting while their process is busy; see journal/thread-placement.md.
//!
//! A halted virtual CPU must be scheduled by its host before it can run a woken thread. On a busy
//! host, that adds up to milliseconds to each of the wake-ups on a receipt's path. On a quiet host,
//! polling raises the latency instead, so it waits for steal time.

use crate::steal_monitor::{StealMonitor, read_steal_time};
use crate::{Clock, SchedulingClass, pin_current_thread};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

const STEAL_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// One thread per CPU, which every other thread preempts. Dropping the value joins them.
pub struct IdlePoller {
    state: Arc<PollState>,
    duration: Duration,
    threads: Vec<JoinHandle<()>>,
    monitor_thread: Option<JoinHandle<()>>,
}

struct PollState {
    clock: Clock,
    deadline: AtomicU64,
    is_host_contended: AtomicBool,
    is_stopped: AtomicBool,
}

impl IdlePoller {
    pub const THREAD_NAME: &str = "idle-poll";
    /// Longer than a request usually takes to get its receipt.
    pub const DEFAULT_DURATION: Duration = Duration::from_millis(20);

    /// Starts no thread if `duration` is zero. Each of `cpus` is below `CpuSet::MAX_CPU`.
    pub fn start(cpus: &[usize], duration: Duration, clock: Clock) -> io::Result<Self> {
        let state = Arc::new(PollState {
            clock,
            deadline: 0.into(),
            is_host_contended: false.into(),
            is_stopped: false.into(),
        });
        let mut poller = Self { state, duration, threads: Vec::new(), monitor_thread: None };
        for &cpu in cpus.iter().filter(|_| !duration.is_zero()) {
            let (state, (sender, receiver)) = (poller.state.clone(), mpsc::channel());
            let builder = thread::Builder::new().name(Self::THREAD_NAME.to_owned());
            poller.threads.push(builder.spawn(move || {
                let result = pin_current_thread(cpu);
                _ = sender
                    .send(result.and_then(|()| SchedulingClass::Idle.apply_to_current_thread()));
                state.poll_until_stopped();
            })?);
            receiver.recv().map_err(io::Error::other)?.map_err(|error| {
                io::Error::new(error.kind(), format!("cannot poll on CPU {cpu}: {error}"))
            })?;
        }
        if !poller.threads.is_empty() {
            let (state, builder) =
                (poller.state.clone(), thread::Builder::new().name("steal-monitor".into()));
            poller.monitor_thread = Some(builder.spawn(move || state.monitor_steal_time())?);
        }
        Ok(poller)
    }

    /// Makes the threads poll for `duration` from now, if the host is contended.
    pub fn record_activity(&self) {
        if !self.state.is_host_contended.load(Relaxed) {
            return;
        }
        self.state.deadline.store((self.state.clock.now() + self.duration).0, Relaxed);
        self.threads.iter().for_each(|handle| handle.thread().unpark());
    }
}

impl PollState {
    fn monitor_steal_time(&self) {
        let mut monitor = StealMonitor::default();
        while !self.is_stopped.load(Relaxed) {
            if let Some(steal_time) = read_steal_time() {
                self.is_host_contended
                    .store(monitor.record_sample(steal_time, self.clock.now()), Relaxed);
            }
            thread::park_timeout(STEAL_SAMPLE_INTERVAL);
        }
    }

    fn poll_until_stopped(&self) {
        while !self.is_stopped.load(Relaxed) {
            if self.clock.now().0 < self.deadline.load(Relaxed) {
                // A hypervisor may deschedule a virtual CPU that repeats `spin_loop`.
                thread::yield_now();
            } else {
                thread::park();
            }
        }
    }
}

impl Drop for IdlePoller {
    fn drop(&mut self) {
        self.state.is_stopped.store(true, Relaxed);
        for handle in self.threads.drain(..).chain(self.monitor_thread.take()) {
            handle.thread().unpark();
            handle.join().expect("a polling thread does not panic");
        }
    }
}
