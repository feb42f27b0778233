//! `qcx-lab procedure long-history`: a venue with the file count of a long history, in small files.

use super::procedures::*;
use crate::proxy::{LinkConditions, Proxy};
use anyhow::{Context, Result, ensure};
use qcx_client::Wait;
use qcx_cluster::{Cluster, Node};
use qcx_protocol::Timestamp;
use qcx_replica::history::HistoryConfig;
use qcx_storage::names::FileName;
use qcx_workload::Workload;
use qcx_workload::driver::LoadResult;
use std::fs;
use std::net::ToSocketAddrs;
use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

const BUCKET_ROUND_TRIP: Duration = Duration::from_millis(20);
const MAX_LOOKUP_TIME: Duration = Duration::from_millis(500);
/// A restart may take a fifth longer than that of the young venue, and this for the archive's sample.
const RESTART_MARGIN: Duration = Duration::from_secs(1);
const LOOKUP_COUNT: usize = 40;
const LATENCY_WINDOW: Duration = Duration::from_secs(5);
/// At 1,000 events/s, these give about 30 files a second. Each costs several fsyncs and an upload.
const SMALL_MEMTABLE_ENTRY_COUNT: usize = 128;
const SMALL_SEGMENT_BYTES: u64 = 64 << 10;

#[derive(clap::Args)]
pub struct LongHistory {
    /// For long-history, s3://bucket/prefix on the server at $AWS_ENDPOINT, which gets a round trip
    /// of 20 ms [default: a directory]
    #[arg(long = "archive", value_name = "URL")]
    bucket_url: Option<String>,
    /// For long-history, the final index files of the first group; a year at peak has 40,000
    #[arg(long = "index-files", value_name = "COUNT", default_value_t = 1100)]
    index_file_count: u64,
    /// Of the young and of the old venue.
    #[arg(skip)]
    measurements: Vec<Measurement>,
    /// The running nodes use it until the end.
    #[arg(skip)]
    proxy: Option<Proxy>,
}

struct Measurement {
    restart_time: Duration,
    /// After the restart, and after the lookups have filled the caches.
    resident_kib: [u64; 2],
    /// In ascending order.
    lookup_times: Vec<Duration>,
    backup_time: Duration,
    audit_time: Duration,
    latency_window: Range<Timestamp>,
}

fn measure_time(operation: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let started_at = Instant::now();
    operation().map(|()| started_at.elapsed())
}

fn read_wall_time() -> Timestamp {
    Timestamp::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn read_resident_kib(node: &mut Node) -> Result<u64> {
    let pid = node.find_pid()?.context("the node has stopped")?;
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    Ok(line.context("no VmRSS")?.trim_end_matches("kB").trim().parse()?)
}

fn count_unarchived_files(node: &Node) -> Result<usize> {
    let entries = node.data_directory().join("group-0").read_dir()?.flatten();
    let files = entries.filter_map(|entry| FileName::parse(entry.file_name().to_str()?));
    Ok(files.filter(|file| file.get_end_height().is_some()).count())
}

fn set_file_sizes(cluster: &mut Cluster, segment_bytes: u64, entry_count: usize) -> Result<()> {
    let settings = format!(
        "replica.history = {{segment_bytes = {segment_bytes}, memtable_entry_count = {entry_count}}}"
    );
    cluster
        .nodes
        .iter()
        .try_for_each(|node| anyhow::Ok(node.override_config(&settings.parse()?)?))?;
    // With small files, a busy machine can index too slowly for a node to become ready.
    cluster.nodes.iter_mut().try_for_each(|node| {
        node.restart()?;
        wait_until(node, "serving", || Ok(is_serving(node)))
    })
}

/// Repeats rows that are spread over the first `row_count` timed ones, one at a time.
fn measure_lookups(
    cluster: &Cluster,
    workload: &Workload,
    row_count: usize,
) -> Result<Vec<Duration>> {
    let open_account = connect_workload_accounts(cluster)?;
    let rows = workload.rows.iter().filter(|row| row.time_us >= 0).take(row_count);
    let times = rows.step_by(row_count.div_ceil(LOOKUP_COUNT)).map(|row| {
        let (account, shard) = open_account(row)?;
        measure_time(|| {
            let execution = account.submit_event(shard, row.to_event()).wait()?;
            ensure!(execution.is_resubmission, "is_resubmission is false for {row:?}");
            Ok(())
        })
    });
    let mut times = times.collect::<Result<Vec<_>>>()?;
    times.sort();
    Ok(times)
}

fn measure_venue(
    cluster: &mut Cluster,
    workload: &Workload,
    row_count: usize,
) -> Result<Measurement> {
    let mut restart_times = Vec::new();
    for node in &mut cluster.nodes {
        node.stop()?;
        restart_times.push(measure_time(|| {
            Ok(node.start().and_then(|()| node.wait_until_ready(STEP_TIMEOUT))?)
        })?);
    }
    restart_times.sort();
    let initial_kib = read_resident_kib(&mut cluster.nodes[0])?;
    let lookup_times = measure_lookups(cluster, workload, row_count)?;
    let window_start = read_wall_time();
    std::thread::sleep(LATENCY_WINDOW);
    let node = &mut cluster.nodes[0];
    run_command(node, "backup backups")?;
    Ok(Measurement {
        restart_time: restart_times[restart_times.len() / 2],
        resident_kib: [initial_kib, read_resident_kib(node)?],
        lookup_times,
        backup_time: measure_time(|| run_command(node, "backup backups"))?,
        audit_time: measure_time(|| run_command(node, "audit --from-checkpoint"))?,
        latency_window: window_start..window_start + LATENCY_WINDOW,
    })
}

impl LongHistory {
    pub fn configure_nodes(&self, cluster: &Cluster) -> Result<()> {
        let location = self.bucket_url.as_deref().unwrap_or("archive");
        for node in &cluster.nodes {
            fs::create_dir(node.directory.join("archive"))?;
            node.override_config(&toml::toml! {
                archive = { location = location, retained_local_bytes = 0 }
                replica = { history = { final_index_page_count = 1 } }
            })?;
        }
        Ok(())
    }

    /// Sends the requests of later processes to the bucket through the proxy, or directly.
    fn set_bucket_delay(&self, cluster: &mut Cluster, is_delayed: bool) {
        let proxy = self.proxy.as_ref().filter(|_| is_delayed);
        let variable =
            proxy.map(|proxy| ("AWS_ENDPOINT".into(), format!("http://{}", proxy.address)));
        cluster
            .nodes
            .iter_mut()
            .for_each(|node| node.command.environment = Vec::from_iter(variable.clone()));
    }

    pub fn run_steps(&mut self, cluster: &mut Cluster, workload: &Workload) -> Result<()> {
        if self.bucket_url.is_some() {
            let endpoint = std::env::var("AWS_ENDPOINT").unwrap_or_default();
            let authority = endpoint
                .strip_prefix("http://")
                .context("AWS_ENDPOINT must be http://HOST:PORT")?;
            let address =
                authority.to_socket_addrs()?.next().context("AWS_ENDPOINT has no address")?;
            let conditions =
                LinkConditions { round_trip: BUCKET_ROUND_TRIP, loss_probability: 0.0 };
            self.proxy = Some(Proxy::start(address, conditions)?);
        }
        let (started_at, warm_up_count) = (Instant::now(), WARM_UP_EVENT_COUNT as usize / 2);
        self.set_bucket_delay(cluster, true);
        self.measurements.push(measure_venue(cluster, workload, warm_up_count)?);

        self.set_bucket_delay(cluster, false);
        set_file_sizes(cluster, SMALL_SEGMENT_BYTES, SMALL_MEMTABLE_ENTRY_COUNT)?;
        let node = &cluster.nodes[0];
        let count_runs = || anyhow::Ok(fetch_groups(node)?[0].history.index_run_count);
        while let count = count_runs()?
            && count < self.index_file_count
        {
            wait_until(node, "writing index files", || Ok(count_runs()? > count))?;
        }
        let elapsed_us = started_at.elapsed().as_micros() as i64;
        let timed_rows = workload.rows.iter().filter(|row| (0..elapsed_us).contains(&row.time_us));
        let HistoryConfig { segment_bytes, memtable_entry_count, .. } = HistoryConfig::default();
        set_file_sizes(cluster, segment_bytes, memtable_entry_count)?;
        for node in &mut cluster.nodes {
            node.wait_until_ready(STEP_TIMEOUT)?;
            while let count @ 3.. = count_unarchived_files(node)? {
                wait_until(node, "archiving", || Ok(count_unarchived_files(node)? != count))?;
            }
        }
        self.set_bucket_delay(cluster, true);
        self.measurements.push(measure_venue(cluster, workload, timed_rows.count())?);
        // The final audits read every small segment.
        self.set_bucket_delay(cluster, false);
        Ok(())
    }

    /// Returns the limit that the old venue exceeds.
    pub fn print_measurements(&self, workload: &Workload, result: &LoadResult) -> Option<String> {
        let [young, old] = &self.measurements[..] else { return None };
        for (name, measurement) in [("young", young), ("old", old)] {
            let Measurement { restart_time, lookup_times, backup_time, audit_time, .. } =
                measurement;
            let samples = result.samples.iter().filter(|sample| {
                let time_us = workload.rows[sample.row_index as usize].time_us.max(0) as u64;
                (measurement.latency_window)
                    .contains(&(result.started_at + Duration::from_micros(time_us)))
            });
            let mut latencies_us = Vec::from_iter(samples.map(|sample| sample.receipt_latency_us));
            latencies_us.sort();
            let [p50, p99] = [50, 99].map(|percent| {
                let latency_us = latencies_us.get(latencies_us.len() * percent / 100);
                Duration::from_micros(latency_us.map_or(0, |&latency_us| latency_us.into()))
            });
            eprintln!(
                "The {name} venue: ready {restart_time:.2?} after a start, with {} MiB, and {} after the lookups; lookup p50 {:.0?}, \
                 max {:.0?}; order p50 {p50:.1?}, p99 {p99:.1?}; repeated backup {backup_time:.2?}; \
                 audit from a checkpoint {audit_time:.2?}",
                measurement.resident_kib[0] >> 10,
                measurement.resident_kib[1] >> 10,
                lookup_times[lookup_times.len() / 2],
                lookup_times.last()?,
            );
        }
        let max_restart_time = young.restart_time.mul_f64(1.2) + RESTART_MARGIN;
        let limits = [
            ("a lookup", *old.lookup_times.last()?, MAX_LOOKUP_TIME),
            ("a restart", old.restart_time, max_restart_time),
        ];
        let (name, time, limit) = limits.into_iter().find(|(_, time, limit)| time > limit)?;
        Some(format!("{name} of the old venue took {time:.0?}; the limit is {limit:.0?}"))
    }
}
