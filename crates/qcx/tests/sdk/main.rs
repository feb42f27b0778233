//! Tests the Rust SDK against clusters of real node processes.

mod fixture;
mod funding;
mod listings;
mod one_balance;
mod repeats;
mod stalled_transfer;
mod trading;
mod venue;
