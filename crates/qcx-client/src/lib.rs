//! The Rust SDK of qcx.

mod core;
mod driver;

pub use crate::core::*;
pub use driver::{ConnectionError, CoreIndex, Driver};
pub use qcx_transport::Clock;
