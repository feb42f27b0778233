//! A simulated machine: its disk and clock, and the process that runs its stages.

use crate::scheduler::TaskId;
use qcx_protocol::{CommitteeChain, OperatorId, PublicKey, Timestamp};
use qcx_replica::checkpoints::CheckpointStatus;
use qcx_replica::execution::ExecutionStatus;
use qcx_replica::frontend::FrontendInput;
use qcx_replica::history::HistoryStatus;
use qcx_replica::ordering::{OrderingInput, OrderingStatus};
use qcx_replica::stage::Lane;
use qcx_replica::{Effect, Job, Outbox, Replica, ReplicaContext, ReplicaInput, Stage};
use qcx_storage::MemoryDisk;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use std::collections::BTreeMap;
use std::time::Duration;

/// The wall time at which every run starts.
pub(crate) const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000_000);

/// Node `i` belongs to operator `i`. Further nodes are a twin or of added groups.
pub type NodeIndex = usize;

pub struct NodeStages {
    pub replica: Replica,
    pub frontend: Box<dyn Stage<Input = FrontendInput>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StageKind {
    Frontend,
    Ordering,
    Log,
    Execution,
    History,
    Checkpoints,
    Verification,
    Lookups,
    /// Not a stage: the threads that run the stages' jobs.
    Jobs,
}

impl StageKind {
    pub const ALL: [Self; 9] = [
        Self::Frontend,
        Self::Ordering,
        Self::Log,
        Self::Execution,
        Self::History,
        Self::Checkpoints,
        Self::Verification,
        Self::Lookups,
        Self::Jobs,
    ];

    pub(crate) fn get_lane(self) -> Lane {
        if matches!(self, Self::History | Self::Checkpoints) { Lane::Bulk } else { Lane::Consensus }
    }
}

/// The latest reports of a running node.
#[derive(Clone, Debug, Default)]
pub struct NodeStatus {
    pub ordering: OrderingStatus,
    pub execution: ExecutionStatus,
    pub history: HistoryStatus,
    pub checkpoints: CheckpointStatus,
    pub frontend: qcx_replica::frontend::FrontendStatus,
}

#[derive(Debug)]
pub(crate) enum Input {
    /// With the local time at which it was read, unless the process was paused.
    Frontend(FrontendInput, Option<Timestamp>),
    Replica(ReplicaInput),
    Job(Job),
}

impl Input {
    pub fn get_stage(&self) -> StageKind {
        match self {
            Self::Frontend(..) => StageKind::Frontend,
            Self::Job(_) => StageKind::Jobs,
            Self::Replica(ReplicaInput::Ordering(_)) => StageKind::Ordering,
            Self::Replica(ReplicaInput::Wal(_)) => StageKind::Log,
            Self::Replica(ReplicaInput::Verification(_)) => StageKind::Verification,
            Self::Replica(ReplicaInput::Execution(_)) => StageKind::Execution,
            Self::Replica(ReplicaInput::History(_)) => StageKind::History,
            Self::Replica(ReplicaInput::Lookup(_)) => StageKind::Lookups,
            Self::Replica(ReplicaInput::Checkpoint(_)) => StageKind::Checkpoints,
        }
    }
}

#[derive(Default)]
pub(crate) struct StageQueue {
    pub inputs: Vec<Input>,
    /// When the stage has work, and the task that runs it after its delay.
    pub next_run: Option<(Duration, TaskId)>,
    pub extra_delay: Duration,
    pub slow_until: Duration,
}

pub(crate) struct Process {
    stages: NodeStages,
    pub queues: [StageQueue; StageKind::ALL.len()],
    pub paused_until: Duration,
    pub status: NodeStatus,
}

impl Process {
    pub fn new(stages: NodeStages) -> Self {
        let (queues, paused_until, status) = Default::default();
        Self { stages, queues, paused_until, status }
    }

    /// Handles the stage's queued inputs and polls it. Returns the deadline of the poll.
    pub fn run_stage(
        &mut self,
        stage: StageKind,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        for input in std::mem::take(&mut self.queues[stage as usize].inputs) {
            tracing::trace!("{input:?}");
            self.handle_input(input, now, outbox);
        }
        let watermark = self.get_intake_watermark(now);
        let NodeStages { replica, frontend } = &mut self.stages;
        match stage {
            StageKind::Frontend => frontend.poll(now, outbox),
            StageKind::Ordering => {
                replica.ordering.handle(OrderingInput::IntakeWatermark(watermark), now, outbox);
                replica.ordering.poll(now, outbox)
            }
            StageKind::Verification => replica.verification.poll(now, outbox),
            StageKind::Log => replica.log.poll(now, outbox),
            StageKind::Execution => replica.execution.poll(now, outbox),
            StageKind::History => replica.history.poll(now, outbox),
            StageKind::Lookups => replica.lookups.poll(now, outbox),
            StageKind::Checkpoints => replica.checkpoints.poll(now, outbox),
            StageKind::Jobs => unreachable!("jobs run in run_jobs"),
        }
    }

    /// Finishes some of the queued jobs, in any order. Returns `now` if others remain.
    pub fn run_jobs(
        &mut self,
        now: Timestamp,
        rng: &mut impl Rng,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        let jobs = &mut self.queues[StageKind::Jobs as usize].inputs;
        jobs.shuffle(rng);
        for input in jobs.split_off(rng.random_range(0..=jobs.len() / 2)) {
            let Input::Job(job) = input else { unreachable!("the queue holds only jobs") };
            let last = job.run(|input| outbox.push(Effect::Deliver(crate::GROUP, input)));
            outbox.push(Effect::Deliver(crate::GROUP, last));
        }
        (!jobs.is_empty()).then_some(now)
    }

    fn handle_input(&mut self, input: Input, now: Timestamp, outbox: &mut Outbox) {
        let NodeStages { replica, frontend } = &mut self.stages;
        match input {
            Input::Frontend(input, read_at) => {
                frontend.handle(input, read_at.unwrap_or(now), outbox)
            }
            Input::Job(_) => unreachable!("jobs run in run_jobs"),
            Input::Replica(input) => match input {
                ReplicaInput::Ordering(input) => replica.ordering.handle(input, now, outbox),
                ReplicaInput::Verification(input) => {
                    replica.verification.handle(input, now, outbox)
                }
                ReplicaInput::Wal(input) => replica.log.handle(input, now, outbox),
                ReplicaInput::Execution(input) => replica.execution.handle(input, now, outbox),
                ReplicaInput::History(input) => replica.history.handle(input, now, outbox),
                ReplicaInput::Lookup(input) => replica.lookups.handle(input, now, outbox),
                ReplicaInput::Checkpoint(input) => replica.checkpoints.handle(input, now, outbox),
            },
        }
    }

    fn get_intake_watermark(&self, now: Timestamp) -> Timestamp {
        match self.queues[StageKind::Frontend as usize].inputs.first() {
            Some(Input::Frontend(_, Some(read_at))) => *read_at - Duration::from_nanos(1),
            _ => now,
        }
    }
}

pub(crate) struct Node {
    pub context: ReplicaContext,
    /// The content of `committee.toml`.
    pub configured_committees: CommitteeChain,
    /// Those that disaster recoveries have kept, each with its retired signing key.
    pub sealing_seeds: BTreeMap<PublicKey, [u8; 32]>,
    /// The same for the keys with which the node has started. A wipe of the disk erases them.
    pub stored_sealing_seeds: BTreeMap<PublicKey, [u8; 32]>,
    /// Applies to the next start only.
    pub lost_peer: Option<OperatorId>,
    pub disk: MemoryDisk,
    /// What `DiskDamage::Rollback` restores.
    pub backup: MemoryDisk,
    /// Whether an injected I/O error may stop the current process.
    pub has_disk_fault: bool,
    pub disk_full_until: Option<Duration>,
    /// The local clock's value at simulated time zero.
    pub clock_origin: Timestamp,
    /// Of the latest `Fault::SetWallClockLead`, and of the latest one before the process started.
    pub wall_clock_lead: Duration,
    pub initial_wall_clock_lead: Duration,
    pub stopped_until: Duration,
    pub process: Option<Process>,
}

impl Node {
    pub fn new(context: ReplicaContext) -> Self {
        let disk = MemoryDisk::new();
        Replica::initialize(std::sync::Arc::new(disk.clone()), &context)
            .expect("the disk is empty");
        Self {
            configured_committees: CommitteeChain::from_genesis(&context.genesis),
            sealing_seeds: BTreeMap::new(),
            stored_sealing_seeds: BTreeMap::new(),
            lost_peer: None,
            context,
            backup: disk.copy_contents(),
            disk,
            has_disk_fault: false,
            disk_full_until: None,
            clock_origin: START_TIME,
            wall_clock_lead: Duration::ZERO,
            initial_wall_clock_lead: Duration::ZERO,
            stopped_until: Duration::ZERO,
            process: None,
        }
    }

    pub fn expire_disk_limit(&mut self, now: Duration) {
        if self.disk_full_until.take_if(|end| *end <= now).is_some() {
            self.disk.set_capacity(None);
        }
    }
}
