//! Writes snapshots, certifies their roots, serves them to peers and downloads them from peers.

mod interface;

pub use interface::*;
