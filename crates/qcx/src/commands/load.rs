use crate::context::Context;
use crate::describe::get_variant_name;
use crate::failure::FailureKind;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use qcx_cluster::AuthorityRole;
use qcx_config::KeyFile;
use qcx_protocol::{Genesis, SecretKey};
use qcx_workload::Workload;
use qcx_workload::driver::{EventSample, LoadOptions, LoadResult, LoadTarget, run_load};
use serde_json::json;
use std::num::NonZeroUsize;
use std::path::PathBuf;

const PROGRESS_TEMPLATE: &str = "{msg:8} {wide_bar} {human_pos}/{human_len} {elapsed}";

/// Send a workload to the cluster and report its throughput and latency
///
/// It registers and funds the workload's accounts, preloads the books, and sends each timed row at
/// its scheduled time. Latency runs from that time to the verified receipt. An order ID executes at
/// most once, so use a new cluster for each measurement.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  qcx cluster up --markets DIR/markets.csv\n  qcx load --workload DIR"
)]
pub struct Arguments {
    /// Directory with markets.csv, deposits.csv and orders.csv
    #[arg(long = "workload", value_name = "DIR")]
    workload_directory: PathBuf,
    /// Ignore the send times, and make each shard execute its rows in file order
    #[arg(long = "ordered")]
    is_ordered: bool,
    /// SDK clients, each with its own connections
    #[arg(long = "clients", value_name = "COUNT")]
    #[arg(default_value_t = LoadOptions::default().client_count)]
    client_count: NonZeroUsize,
    /// Sending threads
    #[arg(long = "threads", value_name = "COUNT")]
    #[arg(default_value_t = LoadOptions::default().thread_count)]
    thread_count: NonZeroUsize,
    /// A key that approves the deposits; repeat up to the threshold [default: the local cluster's]
    #[arg(long = "custodian-key", value_name = "FILE")]
    custodian_key_paths: Vec<PathBuf>,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = Session::open(context)?;
    let custodian_keys = load_custodian_keys(context, &arguments.custodian_key_paths)?;
    let workload = Workload::read(&arguments.workload_directory)?;
    let workload = workload.map_to_genesis(&fetch_current_markets(&session)?).map_err(|error| {
        anyhow::anyhow!("{error}; create a cluster for it with `qcx cluster up --markets FILE`")
    })?;
    session.list_shards().into_iter().try_for_each(|shard| session.connect_shard(shard))?;

    let Arguments { is_ordered, client_count, thread_count, .. } = arguments;
    let options = LoadOptions {
        topology_file: Some(context.get_topology_path()),
        is_ordered,
        client_count,
        thread_count,
        ..LoadOptions::default()
    };
    let committees = context.load_committees(session.genesis())?;
    let target = LoadTarget {
        genesis: session.genesis(),
        topology: &context.load_topology()?,
        committee_changes: committees.changes(),
        custodian_keys: &custodian_keys,
    };
    // The bar is drawn only if standard error is a terminal.
    let bar = ProgressBar::new(0)
        .with_style(ProgressStyle::with_template(PROGRESS_TEMPLATE)?)
        .with_finish(ProgressFinish::AndClear);
    let result = run_load(&workload, &target, &options, |progress| {
        bar.set_message(get_variant_name(&progress.phase));
        bar.set_length(progress.total_count);
        bar.set_position(progress.completed_count);
    })?;
    Ok(describe_result(&result))
}

/// Returns the genesis with each pair's latest listing. A new tick size has another pair ID.
fn fetch_current_markets(session: &Session) -> Result<Genesis> {
    session.fetch_listings(&session.list_shards())?;
    let (mut genesis, directory) = (session.genesis().clone(), session.client.get_directory());
    for market in &mut genesis.markets {
        *market = directory.find_pair(&market.name)?.market.clone();
    }
    Ok(genesis)
}

fn describe_result(result: &LoadResult) -> Report {
    let offered_count = result.samples.len() as u64;
    let certified_count = result.count_samples(EventSample::is_certified);
    let rejected_count = result.count_samples(|sample| sample.is_rejected);
    let resubmitted_count = result.count_samples(|sample| sample.is_resubmission);
    let refused_count = result.count_samples(|sample| sample.is_refused);
    let (rate, latency) = (result.compute_events_per_second(), result.summarize_latency());
    let mut text = format!(
        "Certified    {certified_count} of {offered_count} timed events in {:.2?} ({rate:.0}/s)\n\
         Rejected     {rejected_count}\n\
         Resubmitted  {resubmitted_count}\n\
         Refused      {refused_count}\n\
         Latency      {latency}",
        result.duration
    );
    if let count @ 1.. = result.failed_preload_count {
        text += &format!("\n{count} preload rows were rejected or have no receipt");
    }
    for (cause, count) in &result.refusal_counts {
        text += &format!("\n{count} refusals, each by one node or the SDK: {cause}");
    }
    for (cause, count) in &result.failure_counts {
        text += &format!("\n{count} failures: {cause}");
    }
    let json = json!({
        "events_offered": offered_count,
        "events_certified": certified_count,
        "events_rejected": rejected_count,
        "events_resubmitted": resubmitted_count,
        "events_refused": refused_count,
        "preload_rows_failed": result.failed_preload_count,
        "events_per_second": rate,
        "latency_ms": latency,
        "refusals": result.refusal_counts,
        "failures": result.failure_counts,
    });
    let failure = (certified_count < offered_count).then_some(FailureKind::UnknownOutcome);
    Report { text, json, failure }
}

fn load_custodian_keys(context: &Context, paths: &[PathBuf]) -> Result<Vec<SecretKey>> {
    if paths.is_empty() {
        ensure!(context.is_local_cluster(), "this is not a local cluster; pass --custodian-key");
        return Ok(context.open_local_cluster()?.load_authority_keys(AuthorityRole::Custodian)?);
    }
    paths.iter().map(|path| Ok(KeyFile::load(path)?.to_secret_key())).collect()
}
