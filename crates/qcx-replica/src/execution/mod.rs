//! Executes committed blocks, signs and certifies their headers, and answers reads.

mod block_queue;
mod certifier;
mod group_state;
mod interface;
mod lag;
mod lane;
mod lookups;
mod matched_block;
mod partial_snapshot;
mod reads;
mod replay;
mod retention;
mod retransmission;
mod routing;
mod shard_job;
mod shard_output;
mod snapshot;
mod stage;

pub use certifier::Divergence;
pub use group_state::{GroupState, MissingRules};
pub use interface::*;
pub use lag::MAX_LAG;
pub(crate) use retention::ApprovedHeights;
pub use shard_job::{JobResult, ShardJob};
pub use snapshot::{ExecutionSnapshot, SnapshotError};
pub use stage::{Execution, ExecutionError};
