//! Tests the Rust SDK against clusters of real node processes.

mod fixture;
mod listings;
mod repeats;
mod trading;
mod venue;
