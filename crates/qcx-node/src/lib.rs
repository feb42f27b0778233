//! One operator's process: the threads, sockets, disks and metrics around the replica stages.

mod config;

pub use config::{NetworkConfig, NodeConfig, ThreadConfig};
