//! The nodes' use of CPU, memory and disk during the timed phase, as the kernel reports it.

use super::Testbed;
use super::host_counters::{ClientSockets, StealSample, SystemCallCounter};
use super::stages::{StageHistograms, StageLatency, fetch_verification_count};
use anyhow::Result;
use procfs::process::Process;
use qcx_cluster::Cluster;
use qcx_protocol::{OPERATOR_COUNT, OperatorId};
use serde::Serialize;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use walkdir::WalkDir;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize)]
pub struct ResourceReport {
    pub node_process_count: usize,
    pub group_count: usize,
    /// The sum over all nodes.
    pub node_cpu_cores: f64,
    /// The sum over all nodes by thread name, without the name's numeric suffix.
    pub node_cpu_cores_by_thread: BTreeMap<String, f64>,
    /// The mean number of threads that were runnable and waited for a CPU.
    pub node_run_queue_length_by_thread: BTreeMap<String, f64>,
    pub node_cpu_us_per_event: f64,
    pub node_cpu_us_per_event_by_thread: BTreeMap<String, f64>,
    pub node_context_switches_per_event: f64,
    pub node_system_calls_per_event: Option<f64>,
    pub client_sent_bytes_per_event: Option<f64>,
    pub client_received_bytes_per_event: Option<f64>,
    /// The part of the machine's CPU time that the hypervisor withheld.
    pub steal_percent: Option<f64>,
    /// A last interval below half a second is omitted, because one clock tick would dominate it.
    pub steal_percent_by_second: Vec<f64>,
    /// The request signatures that the nodes verified. A node that no longer answers adds nothing.
    pub request_verification_count: Option<u64>,
    pub busiest_node_thread: (String, f64),
    pub proxy_cpu_cores: f64,
    /// The peak resident memory of one operator.
    pub node_memory_bytes: u64,
    pub node_memory_bytes_by_second: Vec<u64>,
    /// The growth of one operator's data directories, and all of its writes.
    pub disk_bytes_per_event: f64,
    pub disk_written_bytes_per_event: f64,
    /// The latency histograms of one operator.
    pub stage_latencies: BTreeMap<String, StageLatency>,
}

#[derive(Clone, Copy, Default)]
struct ThreadCounters {
    ticks: u64,
    switch_count: u64,
    run_queue_ns: u64,
}

struct ThreadUsage {
    name: String,
    initial: ThreadCounters,
    latest: ThreadCounters,
}

impl ThreadUsage {
    fn compute_increase(&self, get_counter: fn(ThreadCounters) -> u64) -> u64 {
        get_counter(self.latest).saturating_sub(get_counter(self.initial))
    }
}

/// The cumulative counters of the observed operator.
struct OperatorCounters {
    retained_bytes: u64,
    written_bytes: u64,
    histograms: StageHistograms,
}

pub struct ResourceMonitor {
    started_at: Instant,
    observed_operator: OperatorId,
    initial_counters: OperatorCounters,
    initial_verification_counts: Vec<Option<u64>>,
    initial_sockets: Option<ClientSockets>,
    system_call_counter: Option<SystemCallCounter>,
    /// By thread ID. A thread that has exited keeps its last sample.
    node_threads: BTreeMap<i32, ThreadUsage>,
    own_threads: BTreeMap<i32, ThreadUsage>,
    memory_samples: Vec<u64>,
    steal_samples: Vec<StealSample>,
}

fn open_process(node: &mut qcx_cluster::Node) -> Option<Process> {
    Process::new(node.find_pid().ok()??.try_into().ok()?).ok()
}

pub fn measure_directory_bytes(directory: &Path) -> u64 {
    let entries = WalkDir::new(directory).into_iter().flatten();
    entries.flat_map(|entry| entry.metadata()).map(|file| file.blocks() * 512).sum()
}

fn read_counters(cluster: &mut Cluster, operator: OperatorId) -> OperatorCounters {
    let (mut retained_bytes, mut written_bytes, mut histograms) =
        (0, 0, StageHistograms::default());
    for node in cluster.iter_operator_nodes(operator) {
        retained_bytes += measure_directory_bytes(&node.data_directory());
        written_bytes +=
            open_process(node).and_then(|process| process.io().ok()).map_or(0, |io| io.write_bytes);
        histograms.add_node(node);
    }
    OperatorCounters { retained_bytes, written_bytes, histograms }
}

fn fetch_verification_counts(cluster: &Cluster) -> Vec<Option<u64>> {
    cluster.nodes.iter().map(fetch_verification_count).collect()
}

fn sample_threads(process: &Process, threads: &mut BTreeMap<i32, ThreadUsage>, is_initial: bool) {
    for task in process.tasks().into_iter().flatten().flatten() {
        let (Ok(stat), Ok(status)) = (task.stat(), task.status()) else { continue };
        let ticks = stat.utime + stat.stime;
        let switch_count = status.voluntary_ctxt_switches.unwrap_or(0)
            + status.nonvoluntary_ctxt_switches.unwrap_or(0);
        let run_queue_ns = task.schedstat().map_or(0, |statistics| statistics.run_delay);
        let latest = ThreadCounters { ticks, switch_count, run_queue_ns };
        let initial = if is_initial { latest } else { ThreadCounters::default() };
        threads
            .entry(stat.pid)
            .or_insert(ThreadUsage { name: stat.comm, initial, latest })
            .latest = latest;
    }
}

impl ResourceMonitor {
    pub fn start(
        testbed: &mut Testbed,
        observed_operator: OperatorId,
        counts_system_calls: bool,
    ) -> Result<Self> {
        let cluster = &mut testbed.cluster;
        let process_ids = cluster.nodes.iter_mut().filter_map(open_process).map(|node| node.pid);
        let system_call_counter =
            counts_system_calls.then(|| SystemCallCounter::start(process_ids)).transpose()?;
        let mut monitor = Self {
            system_call_counter,
            initial_sockets: ClientSockets::read_counters(&testbed.client_topology),
            initial_verification_counts: fetch_verification_counts(cluster),
            observed_operator,
            initial_counters: read_counters(cluster, observed_operator),
            started_at: Instant::now(),
            node_threads: BTreeMap::new(),
            own_threads: BTreeMap::new(),
            memory_samples: Vec::new(),
            steal_samples: Vec::new(),
        };
        monitor.take_sample(cluster);
        Ok(monitor)
    }

    /// Excludes the time so far, in which the load generator waits for its first send time.
    pub fn restart_cpu_accounting(&mut self, cluster: &mut Cluster) {
        (self.node_threads, self.own_threads, self.memory_samples) = Default::default();
        (self.started_at, self.steal_samples) = (Instant::now(), Vec::new());
        self.take_sample(cluster);
    }

    pub fn take_sample_if_due(&mut self, cluster: &mut Cluster) {
        if self.started_at.elapsed() >= SAMPLE_INTERVAL * self.memory_samples.len() as u32 {
            self.take_sample(cluster);
        }
    }

    fn take_sample(&mut self, cluster: &mut Cluster) {
        let is_initial = self.memory_samples.is_empty();
        self.steal_samples.extend(StealSample::read_current());
        let mut resident_pages = [0; OPERATOR_COUNT];
        for node in &mut cluster.nodes {
            if let Some(process) = open_process(node) {
                sample_threads(&process, &mut self.node_threads, is_initial);
                resident_pages[node.info.operator.index()] +=
                    process.statm().map_or(0, |memory| memory.resident);
            }
        }
        if let Ok(process) = Process::myself() {
            sample_threads(&process, &mut self.own_threads, is_initial);
        }
        self.memory_samples
            .extend(resident_pages.iter().max().map(|pages| pages * procfs::page_size()));
    }

    pub fn finish(mut self, testbed: &mut Testbed, event_count: u64) -> Result<ResourceReport> {
        let (cluster, seconds) = (&mut testbed.cluster, self.started_at.elapsed().as_secs_f64());
        let ticks_per_core = seconds * procfs::ticks_per_second() as f64;
        self.take_sample(cluster);
        let compute_cores = |usage: &ThreadUsage| {
            usage.compute_increase(|counters| counters.ticks) as f64 / ticks_per_core
        };
        let mut cores_by_thread = BTreeMap::<String, f64>::new();
        let mut run_queue_lengths = BTreeMap::<String, f64>::new();
        let mut busiest_node_thread = (String::new(), 0.0);
        for usage in self.node_threads.values() {
            let name = usage.name.trim_end_matches(|character: char| !character.is_alphabetic());
            *cores_by_thread.entry(name.to_owned()).or_default() += compute_cores(usage);
            *run_queue_lengths.entry(name.to_owned()).or_default() +=
                usage.compute_increase(|counters| counters.run_queue_ns) as f64 / 1e9 / seconds;
            if compute_cores(usage) > busiest_node_thread.1 {
                busiest_node_thread = (usage.name.clone(), compute_cores(usage));
            }
        }
        let proxies =
            self.own_threads.values().filter(|usage| usage.name == crate::proxy::THREAD_NAME);
        let (initial, current) =
            (&self.initial_counters, read_counters(cluster, self.observed_operator));
        let compute_per_event = |current: u64, initial: u64| {
            (current as f64 - initial as f64) / event_count.max(1) as f64
        };
        let to_per_event = |count: u64| compute_per_event(count, 0);
        let us_by_thread: BTreeMap<_, _> = (cores_by_thread.iter())
            .map(|(name, cores)| (name.clone(), to_per_event((cores * seconds * 1e6) as u64)))
            .collect();
        let switch_counts = (self.node_threads.values())
            .map(|usage| usage.compute_increase(|counters| counters.switch_count));
        let system_call_count =
            self.system_call_counter.map(SystemCallCounter::finish).transpose()?;
        let client_bytes = (ClientSockets::read_counters(&testbed.client_topology))
            .zip(self.initial_sockets)
            .map(|(current, initial)| current.count_bytes_since(&initial).map(to_per_event));
        let verification_counts = (fetch_verification_counts(cluster).into_iter())
            .zip(self.initial_verification_counts)
            .filter_map(|(current, initial)| Some(current?.saturating_sub(initial?)));
        let steal_intervals = (self.steal_samples.windows(2))
            .filter(|pair| pair[1].taken_at - pair[0].taken_at >= SAMPLE_INTERVAL / 2);
        Ok(ResourceReport {
            request_verification_count: verification_counts.reduce(|sum, count| sum + count),
            node_cpu_us_per_event: us_by_thread.values().sum(),
            node_cpu_us_per_event_by_thread: us_by_thread,
            node_context_switches_per_event: to_per_event(switch_counts.sum()),
            node_system_calls_per_event: system_call_count.map(to_per_event),
            client_sent_bytes_per_event: client_bytes.map(|[sent, _]| sent),
            client_received_bytes_per_event: client_bytes.map(|[_, received]| received),
            steal_percent: (self.steal_samples.last().zip(self.steal_samples.first()))
                .map(|(last, first)| last.compute_percent_since(first)),
            steal_percent_by_second: steal_intervals
                .map(|pair| pair[1].compute_percent_since(&pair[0]))
                .collect(),
            node_process_count: cluster.nodes.len(),
            group_count: cluster.genesis.list_groups().len(),
            node_cpu_cores: cores_by_thread.values().sum(),
            node_cpu_cores_by_thread: cores_by_thread,
            node_run_queue_length_by_thread: run_queue_lengths,
            busiest_node_thread,
            proxy_cpu_cores: proxies.map(compute_cores).fold(0.0, |sum, cores| sum + cores),
            node_memory_bytes: self.memory_samples.iter().copied().max().unwrap_or(0),
            node_memory_bytes_by_second: self.memory_samples,
            disk_bytes_per_event: compute_per_event(current.retained_bytes, initial.retained_bytes),
            disk_written_bytes_per_event: compute_per_event(
                current.written_bytes,
                initial.written_bytes,
            ),
            stage_latencies: current.histograms.summarize_since(&initial.histograms),
        })
    }
}
