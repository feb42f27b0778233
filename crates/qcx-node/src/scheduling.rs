//! The scheduling policy of a node's threads; see journal/thread-placement.md.

use std::io;

/// Decides which of two runnable threads runs first. None needs privileges. Since Linux 6.12, a
/// waking thread preempts one with a longer time slice.
#[derive(Clone, Copy)]
pub enum Priority {
    /// Runs for microseconds between waits for a device.
    Device,
    /// Handles messages that a receipt waits for.
    CommitPath,
    /// Preempts no thread, but gets its full share of a saturated machine.
    Batch,
    /// Gets a third of that share.
    Background,
}

impl Priority {
    /// Keeps an inherited policy other than the default. Threads spawned later inherit the result.
    #[expect(unsafe_code)]
    pub fn apply_to_current_thread(self) -> io::Result<()> {
        let check_result =
            |result| (result == 0).then_some(()).ok_or_else(io::Error::last_os_error);
        let size = size_of::<libc::sched_attr>();
        // SAFETY: all zeros is a valid `sched_attr`.
        let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
        // SAFETY: the call writes at most `size` bytes to `attributes`.
        check_result(unsafe {
            libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0)
        })?;
        if attributes.sched_policy != libc::SCHED_OTHER.cast_unsigned() {
            return Ok(());
        }
        attributes.sched_runtime = 0;
        match self {
            Self::Device => attributes.sched_runtime = 100_000,
            Self::CommitPath => attributes.sched_runtime = 400_000,
            Self::Batch => attributes.sched_policy = libc::SCHED_BATCH.cast_unsigned(),
            Self::Background => attributes.sched_nice += 5,
        }
        // SAFETY: the call only reads `attributes`, whose `size` the previous call has set.
        check_result(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) })
    }
}
