//! The parameters that stay fixed during a run.

use crate::{NetworkConditions, NodeStages};
use qcx_protocol::OperatorId;
use qcx_protocol::genesis::GENESIS_FORMAT_VERSION;
use qcx_replica::{ReplicaConfig, ReplicaContext};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct SimulationConfig {
    pub seed: u64,
    pub shard_count: u16,
    /// Nodes 4 to 7 host the first, and nodes 8 to 11 the second. They exclude `Adversary::Twins`.
    pub added_groups: Vec<qcx_protocol::topology::AddedGroup>,
    pub client_count: usize,
    pub checkpoint_interval: u64,
    /// The rules version with which the venue starts.
    pub genesis_format_version: u32,
    /// Whether the operators of the genesis have sealing keys.
    pub is_sealed: bool,
    pub replica: ReplicaConfig,
    /// Per operator: how many active groups its node reports to the replica.
    pub active_group_counts: [usize; qcx_protocol::OPERATOR_COUNT],
    /// The conditions of the stable network.
    pub network: NetworkConditions,
    /// Upper bound of the time from a stage's input to its run.
    pub max_stage_delay: Duration,
    /// Replaces `max_stage_delay` for the stages that write to disk.
    pub max_sync_delay: Duration,
    /// Each start of a node sets its clock ahead of true time by up to this value.
    pub max_clock_skew: Duration,
}

impl SimulationConfig {
    /// A local network, with sizes small enough that a short run rotates every kind of file.
    pub fn new(seed: u64) -> Self {
        let mut replica = ReplicaConfig::default();
        replica.execution.min_events_per_thread = 1;
        replica.history.segment_bytes = 128 << 10;
        replica.history.memtable_entry_count = 64;
        replica.history.min_free_bytes = 256 << 10;
        replica.checkpoints.min_free_bytes = 128 << 10;
        Self {
            seed,
            shard_count: 1,
            added_groups: Vec::new(),
            client_count: 2,
            checkpoint_interval: 1000,
            genesis_format_version: GENESIS_FORMAT_VERSION,
            is_sealed: true,
            replica,
            active_group_counts: [1; _],
            network: NetworkConditions::with_delay(Duration::from_micros(500)),
            max_stage_delay: Duration::from_micros(100),
            max_sync_delay: Duration::from_millis(1),
            max_clock_skew: Duration::ZERO,
        }
    }
}

/// Whether a random scenario seals. The modulus is coprime to those of the other choices by seed.
pub(crate) fn is_sealed_seed(seed: u64) -> bool {
    !seed.is_multiple_of(7)
}

/// Replaces or wraps a node's stages, at each start of the node.
pub type StageWrapper = Box<dyn FnMut(&ReplicaContext, NodeStages) -> NodeStages>;

/// The one Byzantine operator. The checks apply to the other three and to the clients.
pub enum Adversary {
    Wrapped(OperatorId, StageWrapper),
    /// Node 4 is a second unmodified node with this operator's key. Odd clients connect to it.
    Twins(OperatorId),
}

impl Adversary {
    pub fn operator(&self) -> OperatorId {
        let (Self::Wrapped(operator, _) | Self::Twins(operator)) = self;
        *operator
    }
}
