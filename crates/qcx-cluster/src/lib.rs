//! Creates and controls a cluster of real `qcx node` processes on one machine.
//!
//! A cluster directory holds every private key of its venue, so it is for development, tests and
//! benchmarks only:
//!
//! ```text
//! genesis.toml, topology.toml    what a client needs
//! cluster.toml                   the nodes and their addresses
//! keys/                          operator, custodian and administrator keys
//! nodes/node-<index>/            node.toml, node.log, node.pid, data/
//! ```

mod cluster;
mod directory;
mod error;
mod node;
mod placement;
mod ports;
mod process;

pub use cluster::Cluster;
pub use directory::{AuthorityRole, ClusterSpec, is_local_cluster, list_authority_key_paths};
pub use error::ClusterError;
pub use node::{Node, NodeCommand, NodeInfo, fetch_endpoint, find_qcx_executable};
pub use placement::{DEFAULT_GROUP_COUNT, balance_shards};
pub use ports::{PortReservation, reserve_ports};
pub use process::ProcessMode;
