//! Workloads: markets, deposits and timed order events. `docs/workloads.md` defines the files.

pub mod driver;
mod listing;
mod reader;
mod table;
mod workload;

pub use listing::Listing;
pub use table::WorkloadError;
pub use workload::{Deposit, PRELOAD_TIME_US, Row, RowAction, RowTimeInForce, Workload};
