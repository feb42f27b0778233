//! `qcx-lab soak`

use super::local_run::LocalRunOptions;
use crate::testbed::Testbed;
use crate::testbed::procedures::{audit_nodes, fetch_status, run_command};
use crate::testbed::resources::measure_directory_bytes;
use anyhow::{Result, ensure};
use qcx_cluster::Cluster;
use qcx_protocol::{GroupId, Height};
use qcx_workload::Workload;
use qcx_workload::driver::{EventSample, LatencySummary, LoadOptions, LoadResult, Phase, Progress};
use std::time::Duration;

const ARCHIVE_DIRECTORY: &str = "archive";

#[derive(clap::Args)]
#[command(mut_group("source", |group| group.required(false)))]
#[command(mut_arg("profile", |profile| profile.help("A generated workload [default: small]")))]
#[command(mut_arg("seconds", |seconds| seconds.default_value("3600").help("Length of the timed phase")))]
pub struct Arguments {
    /// Time between two measurements. After each, the history before the previous one is released
    #[arg(long, value_name = "N", default_value_t = 30)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    interval_seconds: u64,
    #[command(flatten)]
    common: LocalRunOptions,
}

/// The state of the cluster before a prune. Sizes are those of the largest node.
struct Measurement {
    elapsed: Duration,
    event_count: u64,
    /// The sum over all nodes, since their start.
    cpu_seconds: f64,
    memory_bytes: u64,
    local_bytes: u64,
    archive_bytes: u64,
    heights: Vec<(GroupId, Height)>,
}

fn measure_cluster(cluster: &Cluster, progress: &Progress) -> Result<Measurement> {
    let statuses = cluster.nodes.iter().map(fetch_status).collect::<Result<Vec<_>>>()?;
    let measure_largest = |name: &str| {
        let directories = cluster.nodes.iter().map(|node| node.directory.join(name));
        directories.map(|directory| measure_directory_bytes(&directory)).max().unwrap_or(0)
    };
    let groups = statuses[0].groups.iter();
    Ok(Measurement {
        elapsed: progress.elapsed,
        event_count: progress.completed_count,
        cpu_seconds: statuses.iter().map(|status| status.cpu_seconds).sum(),
        memory_bytes: statuses.iter().map(|status| status.memory_bytes).max().unwrap_or(0),
        local_bytes: measure_largest("data"),
        archive_bytes: measure_largest(ARCHIVE_DIRECTORY),
        heights: groups.map(|group| (group.group, group.ordering.committed_height)).collect(),
    })
}

/// Approves `heights`, and deletes the files below the heights that the nodes have adopted.
fn prune_cluster(cluster: &Cluster, heights: &[(GroupId, Height)]) -> Result<()> {
    for (group, height) in heights {
        let command =
            format!("admin prune-history {group} --below-height {height} --cluster ../..");
        run_command(&cluster.nodes[0], &command)?;
    }
    cluster.nodes.iter().try_for_each(|node| run_command(node, "prune --delete"))
}

/// Prints one CSV row for the interval that each measurement but the first ends.
fn print_intervals(measurements: &[Measurement], workload: &Workload, result: &LoadResult) {
    let mut latencies_us = vec![Vec::new(); measurements.len() + 1];
    for sample in &result.samples {
        let time_us = workload.rows[sample.row_index as usize].time_us;
        let index = measurements.partition_point(|end| end.elapsed.as_micros() as i64 <= time_us);
        latencies_us[index].push(sample.get_latency_us());
    }
    println!(
        "seconds,events,memory_mib,local_mib,archive_mib,cpu_us_per_event,p50_ms,p99_ms,max_ms"
    );
    for ([start, end], latencies_us) in measurements.array_windows().zip(&latencies_us[1..]) {
        let event_count = end.event_count - start.event_count;
        let cpu_us = 1e6 * (end.cpu_seconds - start.cpu_seconds) / event_count.max(1) as f64;
        let LatencySummary { p50, p99, max, .. } = latencies_us.iter().copied().collect();
        let [memory, local, archive] =
            [end.memory_bytes, end.local_bytes, end.archive_bytes].map(|bytes| bytes >> 20);
        let seconds = end.elapsed.as_secs();
        println!(
            "{seconds},{event_count},{memory},{local},{archive},{cpu_us:.1},{p50:.1},{p99:.1},{max:.1}"
        );
    }
}

/// The clients keep no record, which would grow with the run, so the audits check the results.
pub fn run(Arguments { interval_seconds, common }: Arguments) -> Result<()> {
    let (workload, options) = common.prepare_run()?;
    let options = LoadOptions { is_recording: false, ..options };
    let interval = Duration::from_secs(interval_seconds);
    let mut testbed = Testbed::create(&common.cluster, &workload.listing, |_| false)?;
    for node in &testbed.cluster.nodes {
        std::fs::create_dir(node.directory.join(ARCHIVE_DIRECTORY))?;
        let interval_ms = interval.as_millis() as i64;
        node.override_config(&toml::toml! {
            archive = { location = ARCHIVE_DIRECTORY, retained_local_bytes = 0 }
            replica = { checkpoints = { retention_interval_ms = interval_ms } }
        })?;
    }
    let mut measurements = Vec::<Measurement>::new();
    let result = testbed.run_workload(&workload, &options, |testbed, progress| {
        if progress.phase != Phase::Timed || progress.elapsed < interval * measurements.len() as u32
        {
            return Ok(());
        }
        let outcome = measure_cluster(&testbed.cluster, progress).and_then(|measurement| {
            let Measurement { elapsed, memory_bytes, local_bytes, archive_bytes, .. } = measurement;
            let (memory, disk) = (memory_bytes >> 20, (local_bytes + archive_bytes) >> 20);
            eprintln!("{elapsed:.0?}: {memory} MiB of memory and {disk} MiB of files");
            measurements.push(measurement);
            let previous = measurements.iter().nth_back(1);
            previous.map_or(Ok(()), |previous| prune_cluster(&testbed.cluster, &previous.heights))
        });
        options.is_stop_requested.store(outcome.is_err(), std::sync::atomic::Ordering::Relaxed);
        outcome
    })?;

    print_intervals(&measurements, &workload, &result);
    let expected_count = (workload.rows.len() - workload.count_preload_rows()) as u64;
    let certified_count = result.count_samples(EventSample::is_certified);
    let refused_count = result.count_samples(|sample| sample.is_refused);
    eprintln!("{certified_count} of {expected_count} events certified, {refused_count} refused");
    ensure!(certified_count == expected_count, "failures: {:?}", result.failure_counts);
    audit_nodes(&testbed.cluster)
}
