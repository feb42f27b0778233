//! Tests the Rust SDK against clusters of real node processes.

mod fixture;
mod listings;
mod repeats;
mod stalled_transfer;
mod trading;
mod venue;
