//! Gives a node's busiest threads a CPU each; see journal/thread-placement.md.

use qcx_protocol::GroupId;
use qcx_transport::pin_current_thread;
use std::io;

/// The default leaves every thread to the scheduler.
#[derive(Default)]
pub(crate) struct ThreadPlacement {
    /// Thread names with their CPUs.
    assignments: Vec<(String, usize)>,
}

impl ThreadPlacement {
    /// Each of `cpus` is below `CpuSet::MAX_CPU`.
    pub fn new(cpus: &[usize], groups: &[GroupId], frontend_count: usize) -> Self {
        let list_stages = |stage| groups.iter().map(move |group| format!("{stage}-{group}"));
        let names = (list_stages("ordering").chain(list_stages("execution")))
            .chain((0..frontend_count).map(|index| format!("frontend-{index}")))
            .chain(list_stages("verification"));
        Self { assignments: names.zip(cpus.iter().copied()).collect() }
    }

    fn find_cpu(&self, thread_name: &str) -> Option<usize> {
        // Ordering mostly waits while the log writer runs, and a local wake-up is the fastest.
        let owner = thread_name.replace("log-", "ordering-");
        self.assignments.iter().find(|(name, _)| *name == owner).map(|&(_, cpu)| cpu)
    }

    pub fn place_current_thread(&self, thread_name: &str) -> io::Result<()> {
        // History must keep up with execution, so it cannot wait for idle time.
        let is_deferrable = thread_name.starts_with("checkpoint-");
        match self.find_cpu(thread_name) {
            Some(cpu) => pin_current_thread(cpu),
            None if is_deferrable && !self.assignments.is_empty() => use_idle_policy(),
            None => Ok(()),
        }
    }
}

/// A pinned thread cannot move away from a background thread, so it must preempt it at once.
#[expect(unsafe_code)]
fn use_idle_policy() -> io::Result<()> {
    // SAFETY: all zeros is a valid `sched_param`, and the call only reads it.
    let result = unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_beyond_the_cpus_are_not_pinned() {
        let placement = ThreadPlacement::new(&[4, 5, 9], &[GroupId(2)], 2);
        let names = ["ordering-2", "log-2", "execution-2", "frontend-0", "frontend-1", "history-2"];
        let expected = [Some(4), Some(4), Some(5), Some(9), None, None];
        assert_eq!(names.map(|name| placement.find_cpu(name)), expected);
    }
}
