//! `qcx-lab bench`

use super::local_run::LocalRunOptions;
use crate::isolation::{IsolationOptions, run_case};
use crate::report::Observations;
use crate::testbed::Testbed;
use crate::testbed::fault::{FaultInjector, FaultOptions};
use crate::testbed::resources::ResourceMonitor;
use crate::testbed::timelines::fetch_timelines;
use anyhow::Result;
use qcx_workload::Workload;
use qcx_workload::driver::{LoadOptions, Phase};
use std::num::NonZeroUsize;

#[derive(clap::Args)]
pub struct Arguments {
    /// Ignore the send times and make each shard execute its rows in file order
    #[arg(long)]
    ordered: bool,
    /// Count the nodes' system calls with `perf`, which makes each call slightly slower
    #[arg(long)]
    count_system_calls: bool,
    #[command(flatten)]
    common: LocalRunOptions,
    #[command(flatten)]
    fault: FaultOptions,
    #[command(flatten)]
    isolation: IsolationOptions,
}

/// Sizes the load generator so that it is not the bottleneck.
fn choose_thread_count(workload: &Workload, options: &LoadOptions) -> NonZeroUsize {
    let rows = &workload.rows[workload.count_preload_rows()..];
    let seconds = rows.last().map_or(0.0, |row| row.time_us as f64 / 1e6).max(1.0);
    let rate_per_thread = if options.max_events_per_request == 1 { 24_000.0 } else { 64_000.0 };
    let needed_count = (rows.len() as f64 / seconds / rate_per_thread) as usize;
    let min_count = options.thread_count.get();
    options.thread_count.saturating_add(needed_count.saturating_sub(min_count).min(min_count))
}

pub fn run(arguments: Arguments) -> Result<()> {
    qcx_node::start_heap_reserve(super::MAX_HEAP_RESERVE_BYTES)?;
    let Arguments { ordered: is_ordered, count_system_calls, common, fault, isolation } = arguments;
    if let Some(case) = isolation.case {
        return run_case(case, isolation.scale, &common.cluster, &common.output);
    }
    let (workload, mut options) = common.prepare_run()?;
    options.is_ordered = is_ordered;
    if common.driver.threads.is_none() {
        options.thread_count = choose_thread_count(&workload, &options);
    }
    let mut testbed = Testbed::create(&common.cluster, &workload.listing, |route| {
        fault.is_route_affected(route)
    })?;
    fault.install_adversary(&mut testbed)?;

    let schedule = (!is_ordered).then(|| &workload.rows[workload.count_preload_rows()..]);
    let mut injector =
        FaultInjector { options: &fault, schedule, report: None, flood_thread: None };
    let (mut running_monitor, mut resources) = (None, None);
    let result = testbed.run_workload(&workload, &options, |testbed, progress| {
        if progress.phase != Phase::Timed {
            return Ok(());
        }
        let mut monitor = match running_monitor.take() {
            Some(monitor) => monitor,
            None => {
                ResourceMonitor::start(testbed, fault.get_healthy_operator(), count_system_calls)?
            }
        };
        if progress.elapsed.is_zero() {
            monitor.restart_cpu_accounting(&mut testbed.cluster);
        }
        if progress.is_phase_finished {
            resources = Some(monitor.finish(testbed, progress.completed_count)?);
        } else {
            monitor.take_sample_if_due(&mut testbed.cluster);
            running_monitor = Some(monitor);
        }
        injector.on_progress(testbed, progress)
    })?;

    // An ordered run has no schedule to measure from.
    let timelines = if is_ordered { Default::default() } else { fetch_timelines(&testbed.cluster) };
    let observations =
        Observations { resources, fault: injector.report, timelines, ..Default::default() };
    common.finish_run(testbed, &workload, &result, observations)
}
