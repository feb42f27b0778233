//! Converts the stage reports of a `NodeStatus` to Prometheus series, at each scrape.

use super::metrics::{MetricScope, Metrics};
use super::status::{GroupStatus, NodeStatus};
use prometheus::core::{AtomicF64, AtomicU64};
use qcx_protocol::OperatorId;
use qcx_replica::frontend::FrontendStatus;
use qcx_replica::verification::VERIFICATION_COUNT;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

/// A name, a help text and a value. A name that ends in `_total` is a counter.
type Sample = (&'static str, &'static str, u64);

fn add_samples(scope: &MetricScope, samples: &[Sample]) {
    for &(name, help, value) in samples {
        if name.ends_with("_total") {
            scope.add_counter::<AtomicU64>(name, help).inc_by(value);
        } else {
            scope.add_gauge::<AtomicU64>(name, help).set(value);
        }
    }
}

/// An unknown difference of two clocks counts as 0, so that the series always exists.
fn add_lead(scope: &MetricScope, name: &str, help: &str, lead_ms: Option<i64>) {
    scope.add_gauge::<AtomicF64>(name, help).set(lead_ms.unwrap_or(0) as f64 / 1e3);
}

pub(super) fn convert_status(status: &NodeStatus) -> Metrics {
    let metrics = Metrics::default();
    add_process_metrics(&metrics, status);
    for group in &status.groups {
        let scope = metrics.create_scope(&[("group", group.group.to_string())]);
        add_samples(&scope, &list_commit_samples(group));
        add_samples(&scope, &list_storage_samples(group));
        let clock = &group.ordering.clock;
        let help = "How far this machine's wall clock is ahead of the median wall clock.";
        add_lead(&scope, "clock_skew_seconds", help, clock.skews_ms[status.operator.index()]);
        let help = "How far the replica's timestamps are ahead of the median wall clock.";
        add_lead(&scope, "log_clock_lead_seconds", help, clock.log_clock_lead_ms);
        for operator in OperatorId::ALL {
            add_operator_metrics(&metrics, group, operator);
        }
    }
    for (index, frontend) in status.frontends.iter().enumerate() {
        add_frontend_metrics(&metrics, index, frontend);
    }
    metrics
}

fn add_process_metrics(metrics: &Metrics, status: &NodeStatus) {
    let identity = [
        ("version", status.version.clone()),
        ("cluster_id", status.cluster_id.to_string()),
        ("operator", if status.is_follower { "none".into() } else { status.operator.to_string() }),
    ];
    add_samples(&metrics.create_scope(&identity), &[("node_info", "The node's identity.", 1)]);
    let scope = metrics.create_scope(&[]);
    let samples = [
        ("ready", "1 if /ready answers 200.", status.is_ready.into()),
        (
            "connected_followers",
            "Followers that copy from this node.",
            status.connected_followers.len() as u64,
        ),
        ("uptime_seconds", "Time since the node started.", status.uptime_seconds as u64),
        ("resident_memory_bytes", "Resident set size.", status.memory_bytes),
        ("clients", "Open client connections.", status.client_count as u64),
        (
            "request_verifications_total",
            "Request signatures verified after intake, including repetitions.",
            VERIFICATION_COUNT.load(Ordering::Relaxed),
        ),
    ];
    add_samples(&scope, &samples);
    if let Some((free, headroom)) = status.disk_free_bytes.zip(status.disk_headroom_bytes) {
        let samples = [
            ("disk_free_bytes", "Free space in the data directory.", free),
            ("disk_headroom_bytes", "Space that remains until requests are refused.", headroom),
        ];
        add_samples(&scope, &samples);
    }
    let help = "User and system time.";
    scope.add_counter::<AtomicF64>("cpu_seconds_total", help).inc_by(status.cpu_seconds);
    let mut cpu_seconds_by_name = BTreeMap::new();
    for thread in &status.threads {
        *cpu_seconds_by_name.entry(thread.name.clone()).or_insert(0.0) += thread.cpu_seconds;
    }
    for (name, cpu_seconds) in cpu_seconds_by_name {
        let scope = metrics.create_scope(&[("thread", name)]);
        scope.add_counter::<AtomicF64>("thread_cpu_seconds_total", help).inc_by(cpu_seconds);
    }
}

fn list_commit_samples(
    GroupStatus { is_serving, ordering, execution, .. }: &GroupStatus,
) -> Vec<Sample> {
    vec![
        ("group_ready", "1 if the replica votes and answers.", (*is_serving).into()),
        ("voting", "1 if the replica votes.", ordering.is_voting.into()),
        ("view", "The current consensus view.", ordering.view),
        ("view_timeouts_total", "Views that timed out.", ordering.view_timeout_count),
        ("pending_requests", "Admitted, uncommitted requests.", ordering.pending_request_count),
        ("relayed_requests_total", "Requests fetched from peers.", ordering.relayed_request_count),
        ("committed_height", "The last committed block.", ordering.committed_height),
        ("executed_height", "The last executed block.", execution.executed_height),
        ("certified_height", "The last header with a quorum.", execution.certified_height),
        ("executed_events_total", "Executed events.", execution.executed_event_count),
        ("reads_total", "Answered reads.", execution.answered_read_count),
        ("waiting_reads", "Reads that wait for a later block.", execution.waiting_read_count),
        ("diverged", "1 if two peers signed a different header.", execution.has_diverged.into()),
    ]
}

fn list_storage_samples(GroupStatus { history, checkpoints, .. }: &GroupStatus) -> Vec<Sample> {
    let invalid_count = history.invalid_response_count + checkpoints.invalid_response_count;
    vec![
        ("archived_height", "The last batch that is durable in history.", history.stored_height),
        (
            "history_retention_height",
            "The first batch that the replica must keep.",
            history.retention_height,
        ),
        ("history_missing_batches", "Batches to backfill.", history.missing_batch_count),
        ("history_backfilled_total", "Batches from peers.", history.backfilled_batch_count),
        ("history_written_bytes_total", "Bytes appended to history.", history.appended_bytes),
        ("history_lookups_total", "Answered lookups.", history.lookup_count),
        ("history_queued_lookups", "Lookups that wait.", history.queued_lookup_count),
        ("disk_full", "1 if requests are refused for lack of space.", history.is_disk_full.into()),
        ("checkpoint_height", "The newest local checkpoint.", checkpoints.height),
        ("checkpoint_size_bytes", "Size of the newest checkpoint.", checkpoints.size_bytes),
        ("checkpoints_written_total", "Checkpoints written.", checkpoints.written_count),
        ("checkpoints_skipped_total", "Checkpoints abandoned.", checkpoints.skipped_count),
        ("checkpoints_installed_total", "Checkpoints from peers.", checkpoints.installed_count),
        ("checkpoint_downloading", "1 during a download.", checkpoints.is_downloading.into()),
        ("invalid_transfers_total", "Peers' responses that failed verification.", invalid_count),
    ]
}

fn add_operator_metrics(metrics: &Metrics, group: &GroupStatus, operator: OperatorId) {
    let GroupStatus { ordering, execution, .. } = group;
    let labels = [("group", group.group.to_string()), ("operator", operator.to_string())];
    let (scope, status) = (metrics.create_scope(&labels), &ordering.operators[operator.index()]);
    let is_excluded = ordering.excluded == Some(operator);
    let proofs = group.equivocators.iter().filter(|&&equivocator| equivocator == operator);
    let invalid_count = execution.invalid_signature_counts[operator.index()]
        + execution.conflicting_header_counts[operator.index()];
    let samples = [
        ("operator_responsive", "1 if the operator responds.", status.is_responsive.into()),
        (
            "operator_history_complete",
            "1 if it holds all history, verified.",
            status.has_complete_history.into(),
        ),
        ("operator_committed_height", "The height that it reports.", status.committed_height),
        ("operator_complaints", "Replicas that complain about it.", status.complaint_count.into()),
        ("operator_excluded", "1 if it is out of the leader rotation.", is_excluded.into()),
        ("operator_equivocations", "Proofs against its current key.", proofs.count() as u64),
        ("operator_invalid_headers_total", "Its conflicting or forged headers.", invalid_count),
    ];
    add_samples(&scope, &samples);
    let help = "How far its wall clock is ahead of the median wall clock.";
    add_lead(
        &scope,
        "operator_clock_skew_seconds",
        help,
        ordering.clock.skews_ms[operator.index()],
    );
    let help = "Smoothed duration of the views that it leads.";
    let leader_delay = scope.add_gauge::<AtomicF64>("operator_leader_delay_seconds", help);
    leader_delay.set(status.leader_delay_us as f64 / 1e6);
}

fn add_frontend_metrics(metrics: &Metrics, index: usize, status: &FrontendStatus) {
    let label = ("frontend", index.to_string());
    let samples = [
        ("logins", "Logged-in keys, summed over connections.", status.login_count),
        ("admitted_requests_total", "Admitted requests.", status.admitted_request_count),
        ("admitted_events_total", "Events in admitted requests.", status.admitted_event_count),
        (
            "intake_verifications_total",
            "Requests whose signature the frontend verified itself.",
            status.verified_request_count,
        ),
        ("delivered_leaves_total", "Results sent to clients.", status.delivered_leaf_count),
        ("client_evictions_total", "Clients closed by admission.", status.evicted_connection_count),
    ];
    add_samples(&metrics.create_scope(std::slice::from_ref(&label)), &samples);
    let causes = [
        ("overloaded", status.overloaded_request_count),
        ("rate_limited", status.rate_limited_request_count),
        ("invalid_signature", status.invalid_signature_count),
    ];
    let other_count = causes
        .iter()
        .map(|&(_, count)| count)
        .fold(status.refused_request_count, u64::saturating_sub);
    for (cause, count) in causes.into_iter().chain([("other", other_count)]) {
        let scope = metrics.create_scope(&[label.clone(), ("cause", cause.into())]);
        add_samples(&scope, &[("refused_requests_total", "Requests refused at intake.", count)]);
    }
}
