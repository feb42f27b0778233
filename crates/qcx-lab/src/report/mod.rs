//! Checks a run's record, and writes its report and result files.

mod hops;
mod overload;
mod performance;
mod row_index;
mod slow_event;
mod summary;
mod traffic;

pub use row_index::RowIndex;
pub use slow_event::SlowEvent;

use crate::export::{write_fills, write_outcomes};
use crate::options::WorkloadOptions;
use crate::testbed::fault::FaultReport;
use crate::testbed::nemesis::Episode;
use crate::testbed::resources::ResourceReport;
use crate::testbed::timelines::QuorumTimelines;
use anyhow::{Context, Result, ensure};
use hops::LatencyBudget;
use overload::OverloadReport;
use performance::Performance;
use qcx_protocol::Genesis;
use qcx_reference::{CheckOptions, CheckReport, Violation, ViolationKind, check_log};
use qcx_workload::Workload;
use qcx_workload::driver::LoadResult;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The fairness target: no event is overtaken by one sent this much, plus a round trip, later.
const FAIR_ORDER_MARGIN: Duration = Duration::from_millis(2);

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Results")]
pub struct OutputOptions {
    /// Write the measurements as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the fills of the verified receipts as CSV, in execution order per shard
    #[arg(long, value_name = "FILE")]
    fills: Option<PathBuf>,
    /// Write one CSV row per executed or rejected order ID
    #[arg(long, value_name = "FILE")]
    outcomes: Option<PathBuf>,
    /// Count an overtake by an event sent more than 2 ms plus a round trip later as a violation.
    /// An overloaded machine causes such overtakes too, so by default they are only reported
    #[arg(long)]
    strict_fair_order: bool,
}

impl OutputOptions {
    /// Creates the output files, so that a wrong path fails before the run.
    pub fn create_files(&self) -> Result<()> {
        [&self.report, &self.fills, &self.outcomes]
            .into_iter()
            .try_for_each(|path| write_file(path, |path| Ok(File::create(path).map(drop)?)))
    }

    pub fn write_report(&self, report: &impl Serialize) -> Result<()> {
        write_file(&self.report, |path| {
            Ok(std::fs::write(path, serde_json::to_vec_pretty(report)?)?)
        })
    }
}

pub fn list_load_failures(result: &LoadResult) -> impl Iterator<Item = String> {
    let stall = result.stalled_phase.map(|phase| format!("the {phase:?} phase stalled"));
    stall
        .into_iter()
        .chain(result.failure_counts.iter().map(|(cause, count)| format!("{count} × {cause}")))
}

fn write_file(path: &Option<PathBuf>, write: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    write(path).with_context(|| format!("cannot write {}", path.display()))
}

/// A finished run.
pub struct Run<'a> {
    pub source: &'a WorkloadOptions,
    pub workload: &'a Workload,
    pub genesis: &'a Genesis,
    pub result: &'a LoadResult,
    pub round_trip: Duration,
    pub clock_tolerance: Duration,
}

/// What the harness observed of a local cluster.
#[derive(Debug, Default, Serialize)]
pub struct Observations {
    #[serde(flatten)]
    pub resources: Option<ResourceReport>,
    pub fault: Option<FaultReport>,
    pub chaos: Option<ChaosReport>,
    #[serde(skip)]
    pub timelines: QuorumTimelines,
    /// Why the run failed, apart from violations.
    pub failures: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct ChaosReport {
    pub episodes: Vec<Episode>,
    /// The longest wait for a receipt, counted from the end of any fault that prevented a quorum.
    pub max_wait_with_quorum_ms: f64,
    pub longest_waiting_event: Option<SlowEvent>,
}

/// What the checker covered. It includes the set-up and the preload.
#[derive(Debug, Serialize)]
struct Coverage {
    events: u64,
    fills: u64,
    reads: u64,
    headers: u64,
    resubmissions: u64,
    final_resting_orders: u64,
}

#[derive(Debug, Serialize)]
struct FairOrder {
    window_ms: f64,
    overtakes_beyond_window: u64,
    max_overtake_gap_ms: f64,
    overtakes_by_max_gap_us: BTreeMap<u64, u64>,
}

#[derive(Debug, Serialize)]
struct Report {
    workload: WorkloadOptions,
    #[serde(flatten)]
    performance: Performance,
    latency_budget: Option<LatencyBudget>,
    /// Present if an event was refused or the profile is `overload`.
    overload: Option<OverloadReport>,
    /// The sum over all nodes. Two are needed.
    verifications_per_request: Option<f64>,
    violations: u64,
    violation_examples: Vec<Violation>,
    checked: Coverage,
    fair_order: FairOrder,
    #[serde(flatten)]
    observations: Observations,
}

impl Run<'_> {
    /// Returns an error, after writing everything, if an answer is wrong or missing.
    pub fn check_and_report(
        &self,
        options: &OutputOptions,
        mut observations: Observations,
    ) -> Result<()> {
        let ((check, fair_order), index) =
            rayon::join(|| self.check_record(options), || RowIndex::new(self.workload));
        write_file(&options.fills, |path| {
            write_fills(path, &self.workload.listing, &check.trades)
        })?;
        write_file(&options.outcomes, |path| write_outcomes(path, &index, &check.events))?;
        observations.failures.extend(list_load_failures(self.result));
        let performance = Performance::compute(self.workload, self.result, &index, &check.trades);
        let (timelines, latency) = (&observations.timelines, performance.latency_with_retries_ms);
        let report = Report {
            workload: self.source.clone(),
            performance,
            latency_budget: LatencyBudget::compute(
                self.genesis,
                self.result,
                &index,
                timelines,
                latency,
            ),
            overload: self.report_overload(&index),
            verifications_per_request: (observations.resources.as_ref())
                .and_then(|usage| usage.request_verification_count)
                .map(|count| count as f64 / self.result.signature_count.max(1) as f64),
            violations: check.count_violations(),
            checked: Coverage {
                events: check.event_count,
                fills: check.fill_count,
                reads: check.read_count,
                headers: check.header_count,
                resubmissions: self.result.resubmission_count,
                final_resting_orders: check.resting_order_count,
            },
            violation_examples: check.violations,
            fair_order,
            observations,
        };
        options.write_report(&report)?;
        report.violation_examples.iter().for_each(|violation| eprintln!("{violation}"));
        print!("{report}");
        ensure!(report.violations == 0, "wrong answers: {:?}", check.violation_counts);
        let failures = report.observations.failures;
        ensure!(failures.is_empty(), "{}", failures.join("\n"));
        Ok(())
    }

    fn report_overload(&self, index: &RowIndex) -> Option<OverloadReport> {
        let (profile, samples) = (self.source.create_profile(), &self.result.samples);
        let end_us = match profile.has_recovery_period {
            true => i64::from(profile.seconds) * 1_000_000,
            false => index.rows.last()?.time_us.max(1),
        };
        (profile.has_recovery_period || samples.iter().any(|sample| sample.is_refused))
            .then(|| OverloadReport::compute(samples, index, end_us))
    }

    fn check_record(&self, options: &OutputOptions) -> (CheckReport, FairOrder) {
        let window = self.round_trip + FAIR_ORDER_MARGIN;
        let check_options = CheckOptions {
            fair_order_window: Some(window),
            clock_tolerance: self.clock_tolerance,
            max_shard_lag: qcx_replica::execution::MAX_LAG,
            collect_trades: true,
            collect_events: options.outcomes.is_some(),
            is_parallel: true,
        };
        let mut check = check_log(self.genesis, &self.result.log, &check_options);
        let fair_order = FairOrder {
            window_ms: window.as_secs_f64() * 1000.0,
            overtakes_beyond_window: check
                .violation_counts
                .get(&ViolationKind::FairOrder)
                .copied()
                .unwrap_or(0),
            max_overtake_gap_ms: check.max_overtake_gap.as_secs_f64() * 1000.0,
            overtakes_by_max_gap_us: check.overtakes.clone(),
        };
        if !options.strict_fair_order {
            check.violation_counts.remove(&ViolationKind::FairOrder);
            check.violations.retain(|violation| violation.kind != ViolationKind::FairOrder);
        }
        (check, fair_order)
    }
}
