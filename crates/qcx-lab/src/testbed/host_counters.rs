//! Counters that no single process's `/proc` directory has: steal time, socket bytes, system calls.

use anyhow::{Context, Result};
use procfs::{CurrentSI, KernelStats};
use qcx_protocol::topology::Topology;
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

pub struct StealSample {
    pub taken_at: Instant,
    /// The time that the hypervisor has withheld since boot, per CPU.
    seconds: f64,
}

impl StealSample {
    pub fn read_current() -> Option<Self> {
        let statistics = KernelStats::current().ok()?;
        let seconds = statistics.total.steal_duration()?.as_secs_f64();
        Some(Self { taken_at: Instant::now(), seconds: seconds / statistics.cpu_time.len() as f64 })
    }

    pub fn compute_percent_since(&self, earlier: &Self) -> f64 {
        100.0 * (self.seconds - earlier.seconds) / (self.taken_at - earlier.taken_at).as_secs_f64()
    }
}

/// The bytes sent and received on each open client connection, TLS included, by its two addresses.
pub struct ClientSockets(BTreeMap<String, [u64; 2]>);

impl ClientSockets {
    /// Returns `None` if `ss`, of iproute2, is not installed.
    pub fn read_counters(topology: &Topology) -> Option<Self> {
        let filters = topology.nodes.iter().map(|node| format!("dst {}", node.client_address));
        let filter = Vec::from_iter(filters).join(" or ");
        let output = Command::new("ss").args(["-tinHO", &filter]).output().ok()?;
        let parse_line = |line: &str| {
            let fields = Vec::from_iter(line.split_whitespace());
            let counts = ["bytes_acked:", "bytes_received:"].map(|key| {
                fields.iter().find_map(|field| field.strip_prefix(key)?.parse().ok()).unwrap_or(0)
            });
            Some((fields.get(3..5)?.join(" "), counts))
        };
        let text = String::from_utf8(output.stdout).ok().filter(|_| output.status.success())?;
        Some(Self(text.lines().filter_map(parse_line).collect()))
    }

    /// Returns the bytes sent and received since `initial` on the connections that are still open.
    pub fn count_bytes_since(&self, initial: &Self) -> [u64; 2] {
        [0, 1].map(|direction| {
            let differences = self.0.iter().map(|(addresses, counts)| {
                let initial_count = initial.0.get(addresses).map_or(0, |counts| counts[direction]);
                counts[direction].saturating_sub(initial_count)
            });
            differences.sum()
        })
    }
}

/// A `perf stat` process. It also ends when the observed processes do.
pub struct SystemCallCounter(Child);

impl SystemCallCounter {
    pub fn start(process_ids: impl Iterator<Item = i32>) -> Result<Self> {
        let process_ids = Vec::from_iter(process_ids.map(|id| id.to_string())).join(",");
        let mut command = Command::new("perf");
        command.args(["stat", "-x,", "-e", "raw_syscalls:sys_enter", "-p", &process_ids]);
        let child = command.stderr(Stdio::piped()).spawn();
        Ok(Self(child.context("--count-system-calls cannot run perf")?))
    }

    pub fn finish(self) -> Result<u64> {
        kill_process(Pid::from_child(&self.0), Signal::INT)?;
        let output = String::from_utf8(self.0.wait_with_output()?.stderr)?;
        (output.lines().find_map(|line| line.split_once(',')?.0.parse().ok()))
            .with_context(|| format!("perf counted no system calls: {output}"))
    }
}
