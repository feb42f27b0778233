//! The document that `/status` serves: the latest report of every stage, and resource use.

use super::disk_probe::is_disk_responsive;
use crate::peers::Lane;
use crate::shared::{GroupHandle, Shared};
use procfs::process::{Process, Stat};
use qcx_protocol::committee::CertifiedCommitteeChange;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{Digest, GroupId, Height, OperatorId, QUORUM};
use qcx_replica::checkpoints::CheckpointStatus;
use qcx_replica::execution::ExecutionStatus;
use qcx_replica::frontend::FrontendStatus;
use qcx_replica::history::HistoryStatus;
use qcx_replica::ordering::OrderingStatus;
use qcx_replica::stage::StageReport;
use qcx_storage::{DirectoryDisk, Disk};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

/// Stage reports are up to 100 ms old.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub version: String,
    /// The latest rules version that the release has. Nodes of release 0.3.0 do not report it.
    pub latest_rules_version: Option<u32>,
    pub cluster_id: Digest,
    /// A follower has no seat, so its `operator` and `operator_name` mean nothing.
    #[serde(default)]
    pub is_follower: bool,
    /// The names of the followers that copy from this node.
    #[serde(default)]
    pub connected_followers: BTreeSet<String>,
    pub operator: OperatorId,
    pub operator_name: String,
    /// Of all seats.
    pub operator_names: Vec<String>,
    /// All changes since genesis. They prove the keys that signed the groups' evidence.
    pub committee_changes: Vec<CertifiedCommitteeChange>,
    pub process_id: u32,
    /// `state` is `Ready`.
    pub is_ready: bool,
    pub state: ReplicaState,
    pub uptime_seconds: f64,
    /// User and system time of the process.
    pub cpu_seconds: f64,
    /// The resident set size.
    pub memory_bytes: u64,
    /// The space that history can still use before a group refuses requests. `None` if it is unknown.
    pub disk_headroom_bytes: Option<u64>,
    /// The smallest free space among the file systems of the groups' directories.
    pub disk_free_bytes: Option<u64>,
    /// False if a write has been pending for 5 s.
    #[serde(default)]
    pub is_disk_responsive: bool,
    pub client_count: usize,
    pub groups: Vec<GroupStatus>,
    pub frontends: Vec<FrontendStatus>,
    pub threads: Vec<ThreadStatus>,
}

impl NodeStatus {
    /// Whether every replica votes and answers clients, even if it still backfills history.
    pub fn is_serving(&self) -> bool {
        self.groups.iter().all(|group| group.is_serving)
    }
}

/// The first condition of readiness that a replica fails. A node has the least state of its replicas,
/// not counting added groups that await their move beside other groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// The replica does not vote, does not answer clients or is over a second behind, or its node is stopping.
    NotReady,
    /// The replica lacks batches, or a moved shard's final state.
    Backfilling,
    /// Fewer than two of its peers vote.
    NoQuorum,
    /// No batch is known to be missing, but the replica has not read, listed or indexed all yet.
    VerifyingHistory,
    /// The added group could run its shards, which have not all arrived.
    AwaitingShard,
    /// The replica refuses orders, because its own disk or those of two peers are nearly full.
    DiskFull,
    Ready,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupStatus {
    pub group: GroupId,
    /// The replica votes, answers clients, and has a responsive disk and a quorum of connections.
    pub is_serving: bool,
    /// The replica admits orders, a quorum votes, and the replica holds the whole history, so another operator may replace its disk.
    pub is_ready: bool,
    pub state: ReplicaState,
    /// The added group lacks its shards, and they are not known to be trading in their source groups.
    #[serde(default)]
    pub is_shard_missing: bool,
    pub connected_peers: Vec<OperatorId>,
    /// The operators against whose current keys `ordering.evidence` has a proof, once per proof.
    #[serde(default)]
    pub equivocators: Vec<OperatorId>,
    pub ordering: OrderingStatus,
    pub execution: ExecutionStatus,
    pub history: HistoryStatus,
    pub checkpoints: CheckpointStatus,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThreadStatus {
    pub name: String,
    pub cpu_seconds: f64,
}

/// The most recent value that a stage has reported.
#[derive(Default)]
pub(crate) struct Latest<T>(Mutex<T>);

impl<T: Clone> Latest<T> {
    pub fn store(&self, value: T) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = value;
    }

    pub fn load(&self) -> T {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

#[derive(Default)]
pub(crate) struct GroupReports {
    ordering: Latest<OrderingStatus>,
    execution: Latest<ExecutionStatus>,
    history: Latest<HistoryStatus>,
    checkpoints: Latest<CheckpointStatus>,
    has_execution: Latest<bool>,
    is_awaiting_move: Latest<bool>,
    /// The executed height when the replica last began to answer clients.
    catch_up_height: Latest<Height>,
}

impl GroupReports {
    pub fn store(&self, report: StageReport) {
        match report {
            StageReport::Ordering(status) => self.ordering.store(*status),
            StageReport::Execution(status) => {
                if !self.execution.load().is_ready {
                    self.catch_up_height.store(status.executed_height);
                }
                self.execution.store(*status);
                self.has_execution.store(true);
            }
            StageReport::AwaitingMove(is_awaiting) => self.is_awaiting_move.store(is_awaiting),
            StageReport::History(status) => self.history.store(*status),
            StageReport::Checkpoint(status) => self.checkpoints.store(*status),
            StageReport::Frontend(_) => unreachable!("a frontend thread stores its own report"),
        }
    }
}

pub(crate) fn compute_node_state(shared: &Shared) -> ReplicaState {
    let is_running = !shared.lifecycle.is_draining() && !shared.lifecycle.is_stopped();
    // No order depends on a group that awaits its move, so it counts only in a node without others.
    let states = shared.groups.iter().map(|handle| {
        (handle.reports.is_awaiting_move.load(), collect_group_status(shared, handle).state)
    });
    states.min().filter(|_| is_running).map_or(ReplicaState::NotReady, |(_, state)| state)
}

/// Whether the hosted added `group` lacks its shards, and could run them.
pub(crate) fn is_awaiting_shard(shared: &Shared, group: GroupId) -> bool {
    let mut handles = shared.groups.iter().filter(|handle| handle.group == group);
    handles.any(|handle| collect_group_status(shared, handle).state == ReplicaState::AwaitingShard)
}

pub(crate) fn is_group_serving(shared: &Shared, group: GroupId) -> bool {
    collect_group_status(shared, shared.get_group(group)).is_serving
}

fn collect_group_status(shared: &Shared, handle: &GroupHandle) -> GroupStatus {
    let is_follower = shared.identity.follower.is_some();
    let lane = if is_follower { Lane::Bulk } else { Lane::Consensus };
    let connected_peers: Vec<_> = (shared.identity.operator.peers().into_iter())
        .filter(|&peer| handle.get_accounting(lane, peer).metrics.is_connected.get() == 1)
        .collect();
    let (ordering, execution) = (handle.reports.ordering.load(), handle.reports.execution.load());
    let is_participating = is_disk_responsive(shared)
        && (ordering.is_following || ordering.is_voting && connected_peers.len() + 1 >= QUORUM);
    let is_serving = is_participating && execution.is_ready && !execution.has_diverged;
    let history = handle.reports.history.load();
    // A connected peer that has lost its disk does not vote.
    let voter_count = ordering.operators.iter().filter(|operator| operator.is_responsive).count();
    // An added group's execution sends no report before it has a state.
    let lacks_shard = handle.group.is_added() && !handle.reports.has_execution.load();
    let state = if lacks_shard
        && is_participating
        && voter_count >= QUORUM
        && !history.is_refusing_orders()
    {
        ReplicaState::AwaitingShard
    } else if !is_serving || ordering.operators[shared.identity.operator.index()].is_lagging {
        ReplicaState::NotReady
    } else if history.missing_batch_count > 0
        || execution.is_final_state_missing
        || history.is_audit_base_missing
    {
        ReplicaState::Backfilling
    } else if voter_count < QUORUM && !is_follower {
        ReplicaState::NoQuorum
    } else if history.is_archive_unverified
        || history.is_first_scrub_pending
        || history.is_reindexing
        // A report below `catch_up_height` may precede a checkpoint's installation and omit its gap.
        || history.stored_height < handle.reports.catch_up_height.load()
    {
        ReplicaState::VerifyingHistory
    } else if history.is_refusing_orders() {
        ReplicaState::DiskFull
    } else {
        ReplicaState::Ready
    };
    let committees = shared.identity.committees.get_chain();
    // Evidence against a former key of the seat does not verify.
    let proofs =
        ordering.evidence.iter().filter(|evidence| evidence.verify(committees.latest()).is_ok());
    GroupStatus {
        group: handle.group,
        is_serving,
        is_ready: state == ReplicaState::Ready,
        state,
        is_shard_missing: state == ReplicaState::AwaitingShard
            && !handle.reports.is_awaiting_move.load(),
        connected_peers,
        equivocators: proofs.map(|evidence| evidence.operator).collect(),
        ordering,
        execution,
        history,
        checkpoints: handle.reports.checkpoints.load(),
    }
}

/// Resource figures are zero if `/proc` is not readable.
pub(crate) fn collect_status(shared: &Shared) -> NodeStatus {
    let process = Process::myself().ok();
    let process_stat = process.as_ref().and_then(|process| process.stat().ok());
    // A program that embeds the node can have thousands of other threads.
    let tasks = (shared.lifecycle.list_thread_ids().into_iter())
        .filter_map(|id| process.as_ref()?.task_from_tid(id.as_raw_pid()).ok());
    let threads = (tasks.flat_map(|task| task.stat()))
        .map(|stat| ThreadStatus { cpu_seconds: compute_cpu_seconds(&stat), name: stat.comm });
    let (identity, state) = (&shared.identity, compute_node_state(shared));
    let disk_free_bytes = read_free_bytes(shared);
    let min_free_bytes = shared.config.replica.history.min_free_bytes;
    let committees = identity.committees.get_chain();
    let operator_names =
        Vec::from_iter(committees.latest().operators.iter().map(|operator| operator.name.clone()));
    NodeStatus {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        latest_rules_version: Some(RulesVersion::LATEST.to_number()),
        cluster_id: identity.cluster_id,
        is_follower: identity.follower.is_some(),
        connected_followers: shared.connected_followers.load(),
        operator: identity.operator,
        operator_name: operator_names[identity.operator.index()].clone(),
        operator_names,
        committee_changes: committees.changes().to_vec(),
        process_id: std::process::id(),
        is_ready: state == ReplicaState::Ready,
        state,
        uptime_seconds: shared.clock.elapsed().as_secs_f64(),
        cpu_seconds: process_stat.as_ref().map_or(0.0, compute_cpu_seconds),
        memory_bytes: process_stat.map_or(0, |stat| stat.rss * procfs::page_size()),
        disk_headroom_bytes: disk_free_bytes.map(|free| free.saturating_sub(min_free_bytes)),
        disk_free_bytes,
        is_disk_responsive: is_disk_responsive(shared),
        client_count: shared.count_clients(),
        groups: shared.groups.iter().map(|handle| collect_group_status(shared, handle)).collect(),
        frontends: shared.frontends.iter().map(|frontend| frontend.report.load()).collect(),
        threads: threads.collect(),
    }
}

fn read_free_bytes(shared: &Shared) -> Option<u64> {
    let sizes = shared.groups.iter().filter_map(|handle| {
        let disk = DirectoryDisk::open_unlocked(shared.config.get_group_directory(handle.group));
        disk.and_then(|disk| disk.get_available_bytes()).ok()
    });
    sizes.min()
}

fn compute_cpu_seconds(stat: &Stat) -> f64 {
    (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64
}
