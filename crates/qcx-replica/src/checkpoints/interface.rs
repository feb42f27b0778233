//! What the checkpoint stage receives.

use crate::execution::ExecutionSnapshot;
use crate::ordering::OrderingSnapshot;
use qcx_protocol::{Height, OperatorId};
use serde::{Deserialize, Serialize};

#[derive(Debug)]
pub enum CheckpointInput {
    /// From execution, at each checkpoint height.
    Store(Box<Snapshot>),
    /// From ordering, repeated while it is far behind: install a peer's checkpoint above
    /// `committed_height`, if one exists.
    Fetch {
        committed_height: Height,
    },
    Peer(OperatorId, CheckpointMessage),
}

/// All replicated state of a group at one height.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub ordering: OrderingSnapshot,
    pub execution: ExecutionSnapshot,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CheckpointMessage {}
