//! The metrics that the node's own threads update.

use crate::peers::Lane;
use prometheus::core::{Atomic, Collector, GenericCounter, GenericGauge};
use prometheus::proto::MetricFamily;
use prometheus::{Histogram, HistogramOpts, IntCounter, IntGauge, Opts, Registry};
use qcx_protocol::{GroupId, OperatorId};

const LATENCY_BUCKETS_SECONDS: [f64; 15] = [
    25e-6, 50e-6, 100e-6, 250e-6, 500e-6, 1e-3, 2.5e-3, 5e-3, 0.01, 0.025, 0.05, 0.1, 0.25, 1.0,
    5.0,
];

pub(super) type Labels = [(&'static str, String)];

#[derive(Default)]
pub(crate) struct Metrics(Registry);

/// Registers series that share their labels.
pub(super) struct MetricScope<'a> {
    registry: &'a Registry,
    labels: Vec<(&'static str, String)>,
}

pub(crate) struct ThreadMetrics {
    pub thread_name: String,
    pub iteration_seconds: Histogram,
    pub queue_delay_seconds: Histogram,
    pub queue_depth: IntGauge,
}

pub(crate) struct LinkMetrics {
    pub is_connected: IntGauge,
    pub disconnect_count: IntCounter,
    pub dropped_count: IntCounter,
    pub sent_bytes: IntCounter,
    pub received_bytes: IntCounter,
    pub unsent_bytes: IntGauge,
}

pub(crate) struct ClientMetrics {
    pub received_bytes: IntCounter,
    pub invalid_frame_count: IntCounter,
    pub slow_client_count: IntCounter,
}

impl Metrics {
    pub(super) fn create_scope(&self, labels: &Labels) -> MetricScope<'_> {
        MetricScope { registry: &self.0, labels: labels.to_vec() }
    }

    pub fn gather(&self) -> Vec<MetricFamily> {
        self.0.gather()
    }

    /// `index` is the group, or the index of the frontend or channel.
    pub fn register_thread(&self, stage: &str, index: usize) -> ThreadMetrics {
        let scope = self.create_scope(&[("stage", stage.into()), ("index", index.to_string())]);
        ThreadMetrics {
            thread_name: format!("{stage}-{index}"),
            iteration_seconds: scope.add_histogram(
                "stage_iteration_seconds",
                "Duration of one event loop iteration. The sum is the stage's busy time.",
            ),
            queue_delay_seconds: scope.add_histogram(
                "stage_queue_delay_seconds",
                "Time for which the oldest input of a batch waited in the mailbox.",
            ),
            queue_depth: scope.add_gauge("stage_queue_depth", "Inputs in the stage's mailbox."),
        }
    }

    pub fn register_batch_age(&self, stage: &str, index: usize) -> Histogram {
        self.create_scope(&[("stage", stage.into()), ("index", index.to_string())]).add_histogram(
            "stage_batch_age_seconds",
            "Local time minus a batch's consensus time when the batch leaves the stage.",
        )
    }

    pub fn register_link(&self, group: GroupId, lane: Lane, peer: OperatorId) -> LinkMetrics {
        let (group, lane, peer) = (group.to_string(), lane.name().into(), peer.to_string());
        let scope = self.create_scope(&[("group", group), ("lane", lane), ("peer", peer)]);
        LinkMetrics {
            is_connected: scope.add_gauge("peer_connected", "1 if the connection is open."),
            disconnect_count: scope.add_counter("peer_disconnects_total", "Lost connections."),
            dropped_count: scope
                .add_counter("peer_dropped_messages_total", "Messages above the queue quota."),
            sent_bytes: scope.add_counter("peer_sent_bytes_total", "Payload bytes queued."),
            received_bytes: scope.add_counter("peer_received_bytes_total", "Payload bytes read."),
            unsent_bytes: scope.add_gauge(
                "peer_unsent_bytes",
                "Bytes in the write buffer, under its first group.",
            ),
        }
    }

    pub fn register_clients(&self) -> ClientMetrics {
        let scope = self.create_scope(&[]);
        ClientMetrics {
            received_bytes: scope.add_counter("client_received_bytes_total", "TLS bytes read."),
            invalid_frame_count: scope
                .add_counter("client_invalid_frames_total", "Malformed or oversized frames."),
            slow_client_count: scope
                .add_counter("client_slow_disconnects_total", "Clients closed for not reading."),
        }
    }

    /// Returns the group's count of archive failures.
    pub fn register_followers(&self) -> IntCounter {
        let help = "Requests of followers above the queue quota.";
        self.create_scope(&[]).add_counter("follower_dropped_messages_total", help)
    }

    pub fn register_archive(&self, group: GroupId) -> IntCounter {
        let scope = self.create_scope(&[("group", group.to_string())]);
        scope.add_counter(
            "archive_failures_total",
            "Failed attempts to move history to the archive.",
        )
    }

    /// Returns the listener's count of failed handshakes.
    pub fn register_listener(&self, name: &str) -> IntCounter {
        let scope = self.create_scope(&[("listener", name.into())]);
        scope.add_counter("handshake_failures_total", "Connections that failed or were refused.")
    }
}

impl MetricScope<'_> {
    pub fn add_counter<P: Atomic + 'static>(&self, name: &str, help: &str) -> GenericCounter<P> {
        self.register_metric(GenericCounter::with_opts(self.create_options(name, help)))
    }

    pub fn add_gauge<P: Atomic + 'static>(&self, name: &str, help: &str) -> GenericGauge<P> {
        self.register_metric(GenericGauge::with_opts(self.create_options(name, help)))
    }

    fn add_histogram(&self, name: &str, help: &str) -> Histogram {
        let options = HistogramOpts::from(self.create_options(name, help));
        self.register_metric(Histogram::with_opts(options.buckets(LATENCY_BUCKETS_SECONDS.into())))
    }

    fn create_options(&self, name: &str, help: &str) -> Opts {
        let options = Opts::new(name, help).namespace("qcx");
        self.labels.iter().fold(options, |options, (name, value)| options.const_label(*name, value))
    }

    fn register_metric<M: Collector + Clone + 'static>(&self, metric: prometheus::Result<M>) -> M {
        let metric = metric.expect("metric and label names are valid");
        self.registry.register(Box::new(metric.clone())).expect("each series is registered once");
        metric
    }
}
