//! CPU affinity for an event loop's thread.

use rustix::thread::{CpuSet, sched_setaffinity};

/// `cpu` must be below `CpuSet::MAX_CPU`.
pub fn pin_current_thread(cpu: usize) -> std::io::Result<()> {
    let mut cpus = CpuSet::new();
    cpus.set(cpu);
    Ok(sched_setaffinity(None, &cpus)?)
}
