//! One operator's process: the threads, sockets, disks and metrics around the replica stages.
//!
//! | threads | job |
//! | --- | --- |
//! | `accept-clients`, `accept-peers` | TLS handshakes |
//! | `frontend-N` | client sockets and a frontend stage |
//! | `ordering-N` | the ordering stages of one channel's groups, and their consensus sockets |
//! | `bulk-N` | the channel's second set of peer sockets, for history and checkpoints |
//! | `log-0` | the write-ahead log of all groups |
//! | `worker-N` | the verification and execution stages of all groups, and their jobs |
//! | `history-N`, `checkpoint-N` | those stages of all groups |
//! | `source-N` | an added group's connection to the node of one of its source groups |
//! | `followers-0` | the connections of followers |
//! | `status` | HTTP endpoints |

mod abandoned_history;
mod acceptor;
mod approvals;
mod backup;
mod clients;
mod committee_watcher;
mod config;
mod data_directory;
mod error;
mod group_record;
mod handshake_table;
mod heap;
mod identity;
mod intake;
mod job_queue;
mod legacy;
mod lifecycle;
mod mailbox;
pub mod maintenance;
mod monitoring;
mod node;
mod ordering_thread;
mod peers;
mod pool;
mod process;
mod pruning;
mod read_progress;
mod router;
pub mod salvage;
mod scheduling;
mod sealing_seeds;
mod shared;
mod shared_log;
mod source_thread;
mod wal_thread;

pub use config::{FollowerConfig, LogFormat, NetworkConfig, NodeConfig, ThreadConfig};
pub use data_directory::{initialize, initialize_added_groups};
pub use error::NodeError;
pub use heap::start_heap_reserve;
pub use monitoring::status::{GroupStatus, NodeStatus, ReplicaState, ThreadStatus};
pub use monitoring::timeline::BlockTimes;
pub use node::{BoxedFrontend, Node, StageWrapper};
pub use process::{load_config, run, run_with_wrapper};
pub use scheduling::Priority;
