//! Executes committed blocks, signs and certifies their headers, and answers reads.

mod block_queue;
mod certifier;
mod group_state;
mod interface;
mod partition;
mod reads;
mod replay;
mod retransmission;
mod snapshot;
mod stage;

pub use certifier::Divergence;
pub use group_state::GroupState;
pub use interface::*;
pub use snapshot::{ExecutionSnapshot, SnapshotError};
pub use stage::{Execution, ExecutionError};
