//! Workloads: markets, deposits and timed order events. `docs/workloads.md` defines the files.

mod account_keys;
pub mod driver;
mod listing;
mod reader;
mod table;
mod workload;

pub use account_keys::AccountKeys;
pub use listing::{Listing, check_name, convert_band_percent, parse_shard};
pub use table::{Field, WorkloadError, read_table};
pub use workload::{Deposit, PRELOAD_TIME_US, Row, RowAction, RowTimeInForce, Workload};
