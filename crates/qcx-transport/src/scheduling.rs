//! A thread's CPU affinity and scheduling policy; see journal/thread-placement.md.

use rustix::thread::{CpuSet, sched_setaffinity};
use std::io;

/// `cpu` must be below `CpuSet::MAX_CPU`.
pub fn pin_current_thread(cpu: usize) -> io::Result<()> {
    let mut cpus = CpuSet::new();
    cpus.set(cpu);
    Ok(sched_setaffinity(None, &cpus)?)
}

/// Decides which of two runnable threads runs first. No class needs privileges or gets more CPU
/// time. Since Linux 6.12, a waking thread preempts one with a longer time slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SchedulingClass {
    /// Runs for microseconds between waits for a device.
    Device,
    /// Handles messages that a receipt waits for.
    EventLoop,
    /// Preempts no thread.
    Batch,
    /// Runs only on a CPU that has no other work.
    Idle,
}

impl SchedulingClass {
    /// Keeps the nice level. Only `Idle` replaces an inherited policy other than the default.
    #[expect(unsafe_code)]
    pub fn apply_to_current_thread(self) -> io::Result<()> {
        let check_result = |result| nix::errno::Errno::result(result).map(drop);
        let size = size_of::<libc::sched_attr>();
        // SAFETY: all zeros is a valid `sched_attr`.
        let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
        // SAFETY: the call writes at most `size` bytes to `attributes`.
        check_result(unsafe {
            libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0)
        })?;
        if self != Self::Idle && attributes.sched_policy != libc::SCHED_OTHER.cast_unsigned() {
            return Ok(());
        }
        let (policy, slice_us) = match self {
            Self::Device => (libc::SCHED_OTHER, 100),
            Self::EventLoop => (libc::SCHED_OTHER, 400),
            Self::Batch => (libc::SCHED_BATCH, 0),
            Self::Idle => (libc::SCHED_IDLE, 0),
        };
        attributes.sched_policy = policy.cast_unsigned();
        attributes.sched_runtime = 1000 * slice_us;
        // SAFETY: the call only reads `attributes`, whose `size` the previous call has set.
        Ok(check_result(unsafe {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0)
        })?)
    }
}
