//! Tests the Rust SDK against clusters of real node processes.

mod fixture;
mod trading;
mod venue;
