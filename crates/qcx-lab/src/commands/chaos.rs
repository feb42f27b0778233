//! `qcx-lab chaos`

use super::local_run::LocalRunOptions;
use crate::report::{ChaosReport, Observations, SlowEvent};
use crate::testbed::Testbed;
use crate::testbed::nemesis::{ChaosFault, Episode, Nemesis};
use anyhow::Result;
use clap::ValueEnum;
use qcx_workload::Workload;
use qcx_workload::driver::{EventSample, LoadOptions, LoadResult, Phase};
use std::time::{Duration, Instant};

/// The bound of the liveness promise.
pub(super) const MAX_WAIT_WITH_QUORUM_MS: f64 = 2000.0;

#[derive(clap::Args)]
#[command(mut_group("source", |group| group.required(false)))]
#[command(mut_arg("profile", |profile| profile.help("A generated workload [default: small]")))]
#[command(mut_arg("seconds", |seconds| seconds.default_value("60").help("Length of the timed phase")))]
#[command(mut_arg("probes_per_second", |probes| probes.default_value("300")))]
pub struct Arguments {
    /// The faults to draw from, separated by commas
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    #[arg(value_enum, default_values_t = ChaosFault::value_variants().to_vec())]
    faults: Vec<ChaosFault>,
    /// Longest duration of one fault
    #[arg(long, value_name = "N", default_value_t = 4000)]
    max_fault_ms: u32,
    /// Do not fail if an event waits over 2 s while a quorum is possible, as on a busy machine
    #[arg(long)]
    no_liveness_check: bool,
    #[command(flatten)]
    common: LocalRunOptions,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { faults, max_fault_ms, no_liveness_check, common } = arguments;
    let (workload, options) = common.prepare_run()?;
    let end_us = workload.rows.last().map_or(0, |row| row.time_us);
    let mut testbed = Testbed::create(&common.cluster, &workload.listing, |_| true)?;

    let max_fault_duration = Duration::from_millis(max_fault_ms.into());
    let mut nemesis = Nemesis::new(faults, max_fault_duration, common.source.seed);
    let options =
        LoadOptions { stall_timeout: options.stall_timeout + max_fault_duration, ..options };
    let mut started_at = Instant::now();
    let result = testbed.run_workload(&workload, &options, |testbed, progress| {
        if progress.phase == Phase::Timed {
            started_at = Instant::now() - progress.elapsed;
        }
        let may_inject =
            progress.phase == Phase::Timed && (progress.elapsed.as_micros() as i64) < end_us;
        nemesis.advance_time(testbed, started_at.elapsed().as_secs_f64(), may_inject)
    })?;
    while !nemesis.is_healthy() {
        std::thread::sleep(Duration::from_millis(20));
        nemesis.advance_time(&mut testbed, started_at.elapsed().as_secs_f64(), false)?;
    }

    let mut failures = Vec::new();
    let longest_wait = find_longest_wait(&workload, &result, &nemesis.episodes);
    let max_wait_with_quorum_ms = longest_wait.map_or(0.0, |(seconds, _)| 1000.0 * seconds);
    let longest_waiting_event = longest_wait.and_then(|(_, sample)| {
        let row = &workload.rows[sample.row_index as usize];
        let market = workload.listing.markets.iter().find(|market| market.pair == row.pair)?;
        Some(SlowEvent::new(sample, row, market.shard))
    });
    if max_wait_with_quorum_ms > MAX_WAIT_WITH_QUORUM_MS
        && !no_liveness_check
        && let Some(event) = &longest_waiting_event
    {
        failures.push(format!(
            "an event waited {max_wait_with_quorum_ms:.0} ms while a quorum was possible; the \
             limit is {MAX_WAIT_WITH_QUORUM_MS} ms ({event})"
        ));
    }
    let chaos = Some(ChaosReport {
        episodes: nemesis.episodes,
        max_wait_with_quorum_ms,
        longest_waiting_event,
    });
    let observations = Observations { chaos, failures, ..Observations::default() };
    common.finish_run(testbed, &workload, &result, observations)
}

/// Returns the longest time, in seconds, for which an event waited while a quorum was possible
/// without interruption, and that event.
fn find_longest_wait<'a>(
    workload: &Workload,
    result: &'a LoadResult,
    episodes: &[Episode],
) -> Option<(f64, &'a EventSample)> {
    let outages: Vec<_> =
        episodes.iter().filter(|episode| episode.fault.prevents_quorum()).collect();
    let waits = result.samples.iter().filter(|sample| sample.is_certified()).map(|sample| {
        let mut max_wait = 0.0;
        let mut waiting_since = workload.rows[sample.row_index as usize].time_us as f64 / 1e6;
        let received_at = waiting_since + f64::from(sample.receipt_latency_us) / 1e6;
        let first = outages.partition_point(|outage| outage.healed_at <= waiting_since);
        for outage in outages[first..].iter().take_while(|outage| outage.started_at < received_at) {
            max_wait = f64::max(max_wait, outage.started_at - waiting_since);
            waiting_since = outage.healed_at;
        }
        (f64::max(max_wait, received_at - waiting_since), sample)
    });
    waits.max_by(|left, right| left.0.total_cmp(&right.0))
}
