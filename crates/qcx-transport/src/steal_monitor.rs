//! Detects a host that is slow to run this machine's virtual CPUs.

use procfs::{CpuTime, CurrentSI, KernelStats};
use qcx_protocol::Timestamp;
use std::time::Duration;

/// A quiet host withholds under 1% of the CPU time, and a busy one 5 to 20%.
const MIN_STEAL_SHARE: f64 = 0.03;
/// Polling removes most steal time, so only its end shows whether the host is still busy.
const CONTENTION_DURATION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct StealMonitor {
    last_sample: Option<(Timestamp, Duration)>,
    contended_until: Timestamp,
}

/// Returns the mean steal time of the machine's CPUs since it started.
pub(crate) fn read_steal_time() -> Option<Duration> {
    let KernelStats { total, cpu_time, .. } = KernelStats::current().ok()?;
    CpuTime::steal_duration(&total)?.checked_div(cpu_time.len() as u32)
}

impl StealMonitor {
    /// Returns whether the host counts as contended.
    pub fn record_sample(&mut self, steal_time: Duration, now: Timestamp) -> bool {
        if let Some((sampled_at, previous_time)) = self.last_sample.replace((now, steal_time))
            && steal_time > previous_time + (now - sampled_at).mul_f64(MIN_STEAL_SHARE)
        {
            self.contended_until = now + CONTENTION_DURATION;
        }
        now < self.contended_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contention_starts_with_new_steal_time_and_outlasts_it() {
        let mut monitor = StealMonitor::default();
        let samples = [(0, 9_000), (1, 9_010), (2, 9_110), (121, 9_110), (122, 9_110)];
        let results = samples.map(|(seconds, steal_ms)| {
            let now = Timestamp::ZERO + Duration::from_secs(seconds);
            monitor.record_sample(Duration::from_millis(steal_ms), now)
        });
        assert_eq!(results, [false, false, true, true, false]);
    }
}
