//! Gives a node's threads their CPUs and scheduling classes; see journal/thread-placement.md.

use qcx_protocol::GroupId;
use qcx_transport::{SchedulingClass, pin_current_thread};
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

    fn find_class(&self, thread_name: &str) -> Option<SchedulingClass> {
        match thread_name.split('-').next()? {
            "log" => Some(SchedulingClass::Device),
            "ordering" | "frontend" | "worker" => Some(SchedulingClass::EventLoop),
            // A pinned thread cannot move away from a background thread, so it must preempt it.
            "checkpoint" if !self.assignments.is_empty() => Some(SchedulingClass::Idle),
            // History must keep up with execution, so it cannot wait for idle time.
            "checkpoint" | "history" => Some(SchedulingClass::Batch),
            _ => None,
        }
    }

    pub fn place_current_thread(&self, thread_name: &str) -> io::Result<()> {
        self.find_cpu(thread_name).map_or(Ok(()), pin_current_thread)?;
        self.find_class(thread_name).map_or(Ok(()), SchedulingClass::apply_to_current_thread)
    }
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
