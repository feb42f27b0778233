//! Prometheus metrics. Any token can read them, so no label names a client or an account.

use crate::clients::Protocol;
use crate::error::ErrorCode;
use crate::values::format_variant;
use prometheus::core::Collector;
use prometheus::*;
use std::sync::LazyLock;
use std::time::Duration;

pub static METRICS: LazyLock<Metrics> =
    LazyLock::new(|| Metrics::new().expect("the names and buckets are valid constants"));

pub struct Metrics {
    registry: Registry,
    request_durations: [Histogram; Protocol::ALL.len()],
    error_counts: IntCounterVec,
    pub connection_counts: IntGaugeVec,
    pub is_config_applied: IntGauge,
    /// This and the following gauges are set at each scrape.
    pub followed_account_count: IntGauge,
    pub pending_request_count: IntGauge,
    pub shard_availability: IntGaugeVec,
    pub connected_operator_counts: IntGaugeVec,
}

fn register_metric<M: Collector + Clone + 'static>(registry: &Registry, metric: M) -> Result<M> {
    registry.register(Box::new(metric.clone())).map(|()| metric)
}

impl Metrics {
    fn new() -> Result<Self> {
        let registry = Registry::new_custom(Some("qcx_gateway".to_owned()), None)?;
        let add_gauge =
            |name: &str, help: &str| register_metric(&registry, IntGauge::new(name, help)?);
        let add_gauges = |name: &str, label, help: &str| {
            register_metric(&registry, IntGaugeVec::new(Opts::new(name, help), &[label])?)
        };
        let options =
            HistogramOpts::new("request_seconds", "Time until a trading request's answer");
        let options = options.buckets(exponential_buckets(0.0005, 2.0, 16)?);
        let durations = register_metric(&registry, HistogramVec::new(options, &["protocol"])?)?;
        let options = Opts::new("request_errors_total", "Trading requests answered with an error");
        let error_counts = IntCounterVec::new(options, &["protocol", "code"])?;
        Ok(Self {
            request_durations: Protocol::ALL
                .map(|protocol| durations.with_label_values(&[format_variant(protocol)])),
            error_counts: register_metric(&registry, error_counts)?,
            connection_counts: add_gauges("connections", "listener", "Open client connections")?,
            is_config_applied: add_gauge("config_applied", "0 if the configuration was refused")?,
            followed_account_count: add_gauge(
                "followed_accounts",
                "Accounts used since the start",
            )?,
            pending_request_count: add_gauge("pending_requests", "Requests without an outcome")?,
            shard_availability: add_gauges("shard_available", "shard", "0 during an outage")?,
            connected_operator_counts: add_gauges(
                "connected_operators",
                "shard",
                "Operators with a connected node",
            )?,
            registry,
        })
    }

    pub fn record_request(&self, protocol: Protocol, error: Option<ErrorCode>, duration: Duration) {
        self.request_durations[protocol as usize].observe(duration.as_secs_f64());
        if let Some(code) = error {
            self.error_counts
                .with_label_values(&[format_variant(protocol), format_variant(code)])
                .inc();
        }
    }

    pub fn encode_text(&self) -> String {
        TextEncoder.encode_to_string(&self.registry.gather()).expect("gather omits empty families")
    }
}
