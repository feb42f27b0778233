//! `qcx-lab procedure`

use super::chaos::MAX_WAIT_WITH_QUORUM_MS;
use super::local_run::LocalRunOptions;
use crate::report::Observations;
use crate::testbed::Testbed;
use crate::testbed::long_history::LongHistory;
use crate::testbed::procedures::{Procedure, WARM_UP_EVENT_COUNT, audit_nodes};
use crate::testbed::rolling_upgrade::RollingUpgrade;
use anyhow::{Context, Result, ensure};
use qcx_workload::driver::{LoadOptions, Phase};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

#[derive(clap::Args)]
#[command(mut_group("source", |group| group.required(false)))]
#[command(mut_arg("profile", |profile| profile.help("A generated workload [default: small]")))]
#[command(mut_arg("seconds", |seconds| seconds.default_value("300").help("Longest length of the timed phase")))]
#[command(mut_arg("probes_per_second", |probes| probes.default_value("100")))]
#[command(mut_arg("checkpoint_interval", |interval| interval.default_value("50000")))]
#[command(mut_arg("groups", |groups| groups.default_value("2").help("Number of consensus groups")))]
pub struct Arguments {
    procedure: Procedure,
    /// For rolling-upgrade, a `qcx` that was built with `--features next-rules`
    #[arg(long, value_name = "FILE", required_if_eq("procedure", "rolling-upgrade"))]
    next_executable: Option<PathBuf>,
    /// For lost-disk-and-crash and long-history, check no time limit, as on a busy machine
    #[arg(long)]
    no_liveness_check: bool,
    #[command(flatten)]
    long_history: LongHistory,
    #[command(flatten)]
    common: LocalRunOptions,
}

/// The load runs for `WARM_UP_EVENT_COUNT` events before the procedure, and as many after it.
pub fn run(
    Arguments { procedure, next_executable, no_liveness_check, mut long_history, common }: Arguments,
) -> Result<()> {
    ensure!(
        common.cluster.get_conditions()? == Default::default(),
        "procedures do not support --rtt-ms and --loss-percent"
    );
    ensure!(
        next_executable.is_none() || procedure == Procedure::RollingUpgrade,
        "--next-executable applies only to rolling-upgrade"
    );
    let next_executable = (next_executable.map(|path| {
        path.canonicalize().with_context(|| format!("--next-executable {}", path.display()))
    }))
    .transpose()?;
    let (workload, options) = common.prepare_run()?;
    let upgrade =
        next_executable.as_ref().map(|path| RollingUpgrade::new(&workload, path)).transpose()?;
    let mut testbed = Testbed::create(&common.cluster, &workload.listing, |_| false)?;
    procedure.configure_nodes(&testbed.cluster)?;
    if procedure == Procedure::LongHistory {
        long_history.configure_nodes(&testbed.cluster)?;
    }
    // In add-cell, the clients follow the topology that the nodes serve.
    let topology_file =
        (procedure != Procedure::AddCell).then(|| testbed.cluster.directory.join("topology.toml"));
    let options = LoadOptions { topology_file, ..options };
    let (mut has_run, mut final_count) = (false, None);
    let mut procedure_log = qcx_reference::ClientLog::default();
    let mut result = testbed.run_workload(&workload, &options, |testbed, progress| {
        let completed_count = progress.completed_count;
        if progress.phase != Phase::Timed || completed_count < WARM_UP_EVENT_COUNT {
            return Ok(());
        }
        if !std::mem::replace(&mut has_run, true) {
            let started_at = Instant::now();
            let outcome = match procedure {
                Procedure::LongHistory => long_history
                    .run_steps(&mut testbed.cluster, &workload)
                    .map(|()| qcx_reference::ClientLog::default()),
                _ => procedure.run_steps(&mut testbed.cluster, &workload, upgrade.as_ref()),
            };
            options.is_stop_requested.store(outcome.is_err(), Relaxed);
            eprintln!("{procedure:?} took {:.1?}", started_at.elapsed());
            return outcome.map(|log| procedure_log = log);
        }
        let final_count = *final_count.get_or_insert(completed_count + WARM_UP_EVENT_COUNT);
        options.is_stop_requested.store(completed_count >= final_count, Relaxed);
        Ok(())
    })?;

    result.log.merge(procedure_log);
    let mut failures = Vec::new();
    if !options.is_stop_requested.load(Relaxed) {
        failures.push("the load ended before the procedure; raise --seconds".to_owned());
    }
    failures
        .extend(long_history.print_measurements(&workload, &result).filter(|_| !no_liveness_check));
    let refused_count = result.count_samples(|sample| sample.is_refused);
    if refused_count > 0 && procedure != Procedure::TwoLostDisks {
        failures.push(format!("{refused_count} events were refused"));
    }
    let certified_samples = result.samples.iter().filter(|sample| sample.is_certified());
    let max_wait_ms =
        f64::from(certified_samples.map(|sample| sample.receipt_latency_us).max().unwrap_or(0))
            / 1e3;
    if procedure == Procedure::LostDiskAndCrash
        && !no_liveness_check
        && max_wait_ms > MAX_WAIT_WITH_QUORUM_MS
    {
        failures.push(format!(
            "an event waited {max_wait_ms:.0} ms; the limit is {MAX_WAIT_WITH_QUORUM_MS} ms"
        ));
    }
    let final_results = [
        upgrade.map_or(Ok(()), |upgrade| upgrade.execute_new_action(&testbed.cluster)),
        audit_nodes(&testbed.cluster),
    ];
    let errors = final_results.into_iter().filter_map(Result::err);
    failures.extend(errors.map(|error| format!("{error:#}")));
    let observations = Observations { failures, ..Observations::default() };
    common.finish_run(testbed, &workload, &result, observations)
}
