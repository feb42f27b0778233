//! What a node tells its operator: status, readiness and Prometheus metrics.

pub(crate) mod disk_probe;
pub(crate) mod metrics;
pub(crate) mod server;
pub(crate) mod status;
mod status_metrics;
pub(crate) mod timeline;
