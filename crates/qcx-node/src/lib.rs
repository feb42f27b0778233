//! One operator's process: the threads, sockets, disks and metrics around the replica stages.
//!
//! | threads | job |
//! | --- | --- |
//! | `accept-clients`, `accept-peers` | TLS handshakes |
//! | `frontend-N` | client sockets and a frontend stage |
//! | `ordering-G` | the ordering stage of group G and its consensus sockets |
//! | `bulk-G` | the group's second set of peer sockets, for history and checkpoints |
//! | `log-G`, `verification-G`, `execution-G`, `history-G`, `checkpoint-G` | one stage each |
//! | `status` | HTTP endpoints |

mod acceptor;
mod clients;
mod committee_watcher;
mod config;
mod data_directory;
mod error;
mod handshake_table;
mod heap;
mod identity;
mod intake;
mod lifecycle;
mod mailbox;
pub mod maintenance;
mod monitoring;
mod node;
mod ordering_thread;
mod peers;
mod pool;
mod process;
mod read_progress;
mod router;
mod scheduling;
mod shared;
mod stage_thread;

pub use config::{LogFormat, NetworkConfig, NodeConfig, ThreadConfig};
pub use data_directory::initialize;
pub use error::NodeError;
pub use heap::retain_freed_pages;
pub use monitoring::status::{GroupStatus, NodeStatus, ThreadStatus};
pub use node::{BoxedFrontend, Node, StageWrapper};
pub use process::{run, run_with_wrapper};
