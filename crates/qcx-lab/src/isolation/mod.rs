//! Measures how long two probe accounts wait while another client sends expensive but legal input.

mod case;
mod faulty_peer;
mod flood;
mod http;
mod reconnects;

pub use case::Case;
pub use faulty_peer::FaultyPeer;

use crate::report::OutputOptions;
use crate::testbed::resources::ResourceMonitor;
use crate::testbed::{ClusterOptions, Testbed};
use anyhow::{Context, Result, ensure};
use case::PROBES;
use http::HttpReport;
use qcx_cluster::Node;
use qcx_protocol::OperatorId;
use qcx_workload::Workload;
use qcx_workload::driver::{LatencySummary, LoadOptions, LoadResult, Phase};
use reconnects::ReconnectingClients;
use serde::Serialize;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

const FAULTY_OPERATOR: OperatorId = OperatorId::ALL[3];
/// Longer than the age of a report in `/status`.
const STATUS_DELAY: Duration = Duration::from_millis(300);
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(next_help_heading = "Isolation")]
pub struct IsolationOptions {
    /// Instead of a workload, send one client's expensive input and time two probe accounts
    #[arg(long, value_name = "NAME", group = "source")]
    #[arg(conflicts_with_all = ["fault", "ordered", "fills", "outcomes", "rate", "seconds"])]
    pub case: Option<Case>,
    /// Multiplies the size of --case
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with_all = ["workload", "profile"])]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=10))]
    pub scale: u64,
}

#[derive(Serialize)]
struct ProbeReport {
    max_order_wait_ms: f64,
    max_read_wait_ms: f64,
    events_refused: usize,
}

#[derive(Serialize)]
struct IsolationReport {
    case: Case,
    scale: u64,
    same_shard: ProbeReport,
    other_shard: ProbeReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    http: Option<HttpReport>,
    /// The requests that an honest node still holds after the run.
    pending_request_count: u64,
    node_memory_bytes: u64,
    restart_seconds: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    reconnect_seconds: Option<f64>,
}

fn summarize_probes(workload: &Workload, result: &LoadResult) -> [ProbeReport; 2] {
    PROBES.map(|(account, pair)| {
        let samples = (result.samples.iter())
            .filter(|sample| workload.rows[sample.row_index as usize].account == account);
        let waits: LatencySummary =
            samples.clone().map(|sample| sample.receipt_latency_us).collect();
        let shard = workload.listing.markets[pair.0 as usize].shard;
        // After a stall, a read may still be unanswered.
        let read_wait =
            result.max_read_latencies.get(&shard).filter(|_| result.stalled_phase.is_none());
        ProbeReport {
            max_order_wait_ms: waits.max,
            max_read_wait_ms: read_wait.map_or(f64::INFINITY, |wait| 1000.0 * wait.as_secs_f64()),
            events_refused: samples.filter(|sample| sample.is_refused).count(),
        }
    })
}

/// Returns the seconds from SIGKILL until the operator votes, or infinity after `RESTART_TIMEOUT`.
fn measure_restart(testbed: &mut Testbed, operator: OperatorId) -> Result<f64> {
    let started_at = Instant::now();
    testbed.control_operator(operator, Node::kill)?;
    testbed.control_operator(operator, Node::start)?;
    while !testbed.is_operator_serving(operator) {
        if started_at.elapsed() > RESTART_TIMEOUT {
            return Ok(f64::INFINITY);
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(started_at.elapsed().as_secs_f64())
}

fn install_faulty_peer(testbed: &mut Testbed, case: Case, scale: u64) -> Result<()> {
    testbed.install_adversary(FAULTY_OPERATOR, "honest")?;
    let case = clap::ValueEnum::to_possible_value(&case).expect("no variant is skipped");
    let arguments = ["--case", case.get_name(), "--scale", &scale.to_string()].map(Into::into);
    for node in testbed.cluster.iter_operator_nodes(FAULTY_OPERATOR) {
        node.command.arguments.extend_from_slice(&arguments);
    }
    Ok(())
}

fn count_pending_requests(testbed: &mut Testbed, operator: OperatorId) -> Result<u64> {
    let mut request_count = 0;
    for node in testbed.cluster.iter_operator_nodes(operator) {
        let text = qcx_cluster::fetch_endpoint(&node.info.status_address.to_string(), "/status")?;
        let groups = serde_json::from_str::<qcx_node::NodeStatus>(&text)?.groups;
        request_count +=
            groups.iter().map(|group| group.ordering.pending_request_count).sum::<u64>();
    }
    Ok(request_count)
}

pub fn run_case(
    case: Case,
    scale: u64,
    cluster: &ClusterOptions,
    output: &OutputOptions,
) -> Result<()> {
    output.create_files()?;
    let (workload, operator) = (case.create_workload(scale), OperatorId::ALL[0]);
    let mut cluster = cluster.clone();
    if case == Case::Reconnects {
        // All clients of the testbed have one address.
        let limit = 2 * reconnects::CLIENT_COUNT;
        cluster.overrides.push(format!("network.max_clients_per_address={limit}"));
    }
    let mut reconnecting_clients = None;
    let mut testbed = Testbed::create(&cluster, &workload.listing, |_| false)?;
    if case.has_faulty_peer() {
        install_faulty_peer(&mut testbed, case, scale)?;
    }
    let options = LoadOptions {
        has_client_per_account: true,
        thread_count: const { NonZeroUsize::new(3).unwrap() },
        probes_per_second: 200,
        ..LoadOptions::default()
    };
    let (mut monitor, mut flood_thread, mut http_thread) = (None, None, None);
    let result = testbed.run_workload(&workload, &options, |testbed, progress| {
        match &mut monitor {
            _ if progress.phase != Phase::Timed => return Ok(()),
            None => monitor = Some(ResourceMonitor::start(testbed, operator, false)?),
            Some(monitor) => monitor.take_sample_if_due(&mut testbed.cluster),
        }
        match &mut reconnecting_clients {
            None if case != Case::Reconnects => {}
            None => {
                reconnecting_clients = Some(ReconnectingClients::start(testbed, operator, scale)?)
            }
            Some(clients) => clients.poll_progress(testbed)?,
        }
        if flood_thread.is_some()
            || http_thread.is_some()
            || progress.elapsed < case.get_connect_time()
        {
            return Ok(());
        }
        if case.has_gateway() || case == Case::StatusConnections {
            http_thread = Some(http::start_http_flood(testbed, case, scale)?);
        } else {
            testbed.trigger_adversary()?;
            flood_thread = Some(flood::start_flood(testbed, case, scale)?);
        }
        Ok(())
    })?;
    let reconnect_seconds = reconnecting_clients.map(ReconnectingClients::finish).transpose()?;
    let resources = monitor.context("the timed phase did not start")?.finish(&mut testbed, 1)?;
    if let Some(thread) = flood_thread {
        thread.join().expect("the flood does not panic")?;
    }
    let http =
        http_thread.map(|thread| thread.join().expect("the flood does not panic")).transpose()?;
    std::thread::sleep(STATUS_DELAY);
    let pending_request_count = count_pending_requests(&mut testbed, operator)?;
    let mut failures = testbed.list_exited_nodes(None)?;
    failures.extend(crate::report::list_load_failures(&result));
    let [same_shard, other_shard] = summarize_probes(&workload, &result);
    let restart_seconds = measure_restart(&mut testbed, operator)?;
    let node_memory_bytes = resources.node_memory_bytes;
    print!("summary: {case:?} x{scale}:");
    for (name, probe) in [("same", &same_shard), ("other", &other_shard)] {
        let ProbeReport { max_order_wait_ms: order, max_read_wait_ms: read, events_refused } =
            probe;
        print!(" {name} shard order {order:.0} ms, read {read:.0} ms, {events_refused} refused;");
    }
    if let Some(seconds) = reconnect_seconds {
        print!(" reconnects {seconds:.2} s;");
    }
    if let Some(HttpReport { max_probe_wait_ms, received_bytes, gateway_memory_bytes }) = &http {
        print!(" HTTP probe {max_probe_wait_ms:.0} ms;");
        if let Some(memory_bytes) = gateway_memory_bytes {
            print!(" gateway {} MiB, sent {} MiB;", memory_bytes >> 20, received_bytes >> 20);
        }
    }
    print!(" {pending_request_count} pending;");
    println!(" {} MiB; restart {restart_seconds:.1} s", node_memory_bytes >> 20);
    output.write_report(&IsolationReport {
        case,
        scale,
        same_shard,
        other_shard,
        http,
        pending_request_count,
        node_memory_bytes,
        restart_seconds,
        reconnect_seconds,
    })?;
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}
