//! `qcx._native`, the private extension module of the Python package in `clients/python`.
//!
//! Protocol values cross the boundary in their wire encoding, so a new variant needs no change
//! here. The event loop's thread polls the SDK's futures, and no Rust thread ever calls Python.
//! `clients/python/src/qcx/_native.pyi` declares the module's types.

mod client;
mod directory;
mod error;
mod key;
mod operation;
mod ready_queue;
mod values;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        client::Client, client::read_clock, directory::Directory, error::NativeError,
        key::SigningKey, values::Update, values::format_trade_id,
    };
}
