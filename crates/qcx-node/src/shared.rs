//! The state that all threads of a node share.

use crate::NodeConfig;
use crate::clients::FrontendCommand;
use crate::identity::NodeIdentity;
use crate::intake::Intake;
use crate::lifecycle::Lifecycle;
use crate::mailbox::{Inbox, Mailbox, WakeList};
use crate::monitoring::metrics::{ClientMetrics, LinkMetrics, Metrics};
use crate::monitoring::status::{GroupReports, Latest};
use crate::monitoring::timeline::Timeline;
use crate::ordering_thread::OrderingCommand;
use crate::peers::{FollowerCommand, Lane, LinkCommand, QueueQuota};
use crate::pool::Pool;
use crate::router::Delivery;
use crate::source_thread::{SourceCommand, SourceLinkId};
use prometheus::Histogram;
use qcx_config::AuthorizedFollower;
use qcx_protocol::{GroupId, OPERATOR_COUNT, OperatorId, PublicKey, Timestamp};
use qcx_replica::checkpoints::CheckpointInput;
use qcx_replica::execution::ExecutionInput;
use qcx_replica::frontend::FrontendStatus;
use qcx_replica::history::{HistoryInput, LookupInput};
use qcx_replica::verification::VerificationInput;
use qcx_replica::wal_writer::WalInput;
use qcx_transport::Clock;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Instant;

/// An index into `Shared::groups`.
pub(crate) type GroupIndex = usize;

type NodeInboxes = (Inbox<(GroupIndex, WalInput)>, Inbox<FollowerCommand>);

pub(crate) struct Shared {
    pub config: NodeConfig,
    pub identity: NodeIdentity,
    pub clock: Clock,
    pub lifecycle: Arc<Lifecycle>,
    pub workers: Arc<Pool>,
    /// Runs the lookup stages, and the jobs that wait for the disk.
    pub readers: Arc<Pool>,
    pub history_pool: Arc<Pool>,
    pub checkpoint_pool: Arc<Pool>,
    pub log: Arc<Mailbox<(GroupIndex, WalInput)>>,
    pub followers: Arc<Mailbox<FollowerCommand>>,
    pub authorized_followers: Latest<Vec<AuthorizedFollower>>,
    /// Their names.
    pub connected_followers: Latest<BTreeSet<String>>,
    pub intake: Intake,
    /// When a write to each of the file systems last completed.
    pub disk_probed_at: Latest<Option<Instant>>,
    pub metrics: Metrics,
    pub client_metrics: ClientMetrics,
    /// In the order of `identity.groups`.
    pub groups: Vec<GroupHandle>,
    pub channels: Vec<ChannelHandle>,
    pub frontends: Vec<FrontendHandle>,
    pub sources: BTreeMap<SourceLinkId, Arc<Mailbox<SourceCommand>>>,
}

pub(crate) struct GroupHandle {
    pub group: GroupId,
    pub index: GroupIndex,
    pub channel_index: usize,
    pub index_in_channel: usize,
    pub verification: Arc<Mailbox<Delivery<VerificationInput>>>,
    pub execution: Arc<Mailbox<Delivery<ExecutionInput>>>,
    pub history: Arc<Mailbox<Delivery<HistoryInput>>>,
    pub lookups: Arc<Mailbox<Delivery<LookupInput>>>,
    pub checkpoints: Arc<Mailbox<Delivery<CheckpointInput>>>,
    /// The latest heights that ordering and execution have sent each other.
    pub committed_height: AtomicU64,
    pub executed_height: AtomicU64,
    pub reports: GroupReports,
    pub timeline: Arc<Timeline>,
    pub committed_batch_age: Histogram,
    pub executed_batch_age: Histogram,
    /// Indexed by `Lane` and operator. This node's operator has none.
    accounting: [[Option<PeerAccounting>; OPERATOR_COUNT]; 2],
}

/// Of one group, lane and peer. It outlasts connections.
pub(crate) struct PeerAccounting {
    pub metrics: LinkMetrics,
    pub quota: QueueQuota,
}

/// The groups that share an ordering thread, a bulk thread and their connections.
pub(crate) struct ChannelHandle {
    /// In ascending order.
    pub groups: Vec<GroupId>,
    pub ordering: Arc<Mailbox<OrderingCommand>>,
    pub bulk: Arc<Mailbox<LinkCommand>>,
    pub active_group_count: AtomicUsize,
}

pub(crate) struct ChannelInboxes {
    pub ordering: Inbox<OrderingCommand>,
    pub bulk: Inbox<LinkCommand>,
}

pub(crate) struct FrontendHandle {
    pub mailbox: Arc<Mailbox<FrontendCommand>>,
    /// Includes the connections that are still in the mailbox.
    pub client_count: AtomicUsize,
    pub report: Latest<FrontendStatus>,
}

impl Shared {
    /// The caller then adds each channel and each frontend.
    pub fn new(
        config: NodeConfig,
        identity: NodeIdentity,
        frontend_count: usize,
        channel_count: usize,
    ) -> io::Result<(Self, NodeInboxes)> {
        let (clock, metrics) = (Clock::start(), Metrics::default());
        let wal_inbox = Inbox::new(clock, metrics.register_thread("log", 0))?;
        let follower_inbox = Inbox::new(clock, metrics.register_thread("followers", 0))?;
        let shared = Self {
            followers: follower_inbox.mailbox.clone(),
            authorized_followers: Latest::default(),
            connected_followers: Latest::default(),
            log: wal_inbox.mailbox.clone(),
            history_pool: Pool::new(clock)?,
            checkpoint_pool: Pool::new(clock)?,
            workers: Pool::new(clock)?,
            readers: Pool::new(clock)?,
            intake: Intake::new(frontend_count, channel_count),
            client_metrics: metrics.register_clients(),
            config,
            identity,
            clock,
            lifecycle: Arc::default(),
            disk_probed_at: Latest::default(),
            metrics,
            groups: Vec::new(),
            channels: Vec::new(),
            frontends: Vec::new(),
            sources: BTreeMap::new(),
        };
        shared.lifecycle.wake_on_stop(follower_inbox.poller.waker());
        Ok((shared, (wal_inbox, follower_inbox)))
    }

    pub fn add_channel(&mut self, groups: Vec<GroupId>) -> io::Result<ChannelInboxes> {
        let channel_index = self.channels.len();
        for (index_in_channel, &group) in groups.iter().enumerate() {
            self.groups.push(self.create_group_handle(group, channel_index, index_in_channel));
        }
        self.groups.sort_by_key(|handle| handle.index);
        let inboxes = ChannelInboxes {
            ordering: self.create_inbox("ordering", channel_index)?,
            bulk: self.create_inbox("bulk", channel_index)?,
        };
        self.channels.push(ChannelHandle {
            groups,
            ordering: inboxes.ordering.mailbox.clone(),
            bulk: inboxes.bulk.mailbox.clone(),
            active_group_count: AtomicUsize::new(0),
        });
        Ok(inboxes)
    }

    fn create_group_handle(
        &self,
        group: GroupId,
        channel_index: usize,
        index_in_channel: usize,
    ) -> GroupHandle {
        let register_stage = |stage| self.metrics.register_thread(stage, group.0.into());
        let create_accounting = |lane, peer| {
            let metrics = self.metrics.register_link(group, lane, peer);
            // The size of one peer's messages that may wait in the mailboxes of other threads.
            let max_queued_bytes = if lane == Lane::Bulk { 64 << 20 } else { 8 << 20 };
            let quota = QueueQuota::new(max_queued_bytes, metrics.dropped_count.clone());
            PeerAccounting { metrics, quota }
        };
        GroupHandle {
            group,
            index: self.identity.groups.partition_point(|&other| other < group),
            channel_index,
            index_in_channel,
            verification: Mailbox::new(register_stage("verification")),
            execution: Mailbox::new(register_stage("execution")),
            history: Mailbox::new(register_stage("history")),
            lookups: Mailbox::new(register_stage("lookup")),
            checkpoints: Mailbox::new(register_stage("checkpoint")),
            committed_height: AtomicU64::new(0),
            executed_height: AtomicU64::new(0),
            reports: GroupReports::default(),
            timeline: Timeline::new(self.clock, self.identity.groups.len()),
            committed_batch_age: self.metrics.register_batch_age("ordering", group.0.into()),
            executed_batch_age: self.metrics.register_batch_age("execution", group.0.into()),
            accounting: Lane::ALL.map(|lane| {
                OperatorId::ALL.map(|peer| {
                    (peer != self.identity.operator).then(|| create_accounting(lane, peer))
                })
            }),
        }
    }

    pub fn add_frontend(&mut self) -> io::Result<Inbox<FrontendCommand>> {
        let inbox = self.create_inbox("frontend", self.frontends.len())?;
        let (mailbox, client_count) = (inbox.mailbox.clone(), AtomicUsize::new(0));
        self.frontends.push(FrontendHandle { mailbox, client_count, report: Latest::default() });
        Ok(inbox)
    }

    pub fn add_sources(&mut self) -> io::Result<Vec<(SourceLinkId, Inbox<SourceCommand>)>> {
        let mut inboxes = Vec::new();
        for link in self.identity.list_source_groups() {
            let inbox = self.create_inbox("source", inboxes.len())?;
            self.sources.insert(link, inbox.mailbox.clone());
            inboxes.push((link, inbox));
        }
        Ok(inboxes)
    }

    fn create_inbox<T>(&self, stage: &str, index: usize) -> io::Result<Inbox<T>> {
        let inbox = Inbox::new(self.clock, self.metrics.register_thread(stage, index))?;
        self.lifecycle.wake_on_stop(inbox.poller.waker());
        Ok(inbox)
    }

    /// The groups that have recently received a request. If there are several, they are paced.
    pub fn count_active_groups(&self) -> usize {
        self.channels.iter().map(|channel| channel.active_group_count.load(Relaxed)).sum()
    }

    pub fn count_clients(&self) -> usize {
        self.frontends.iter().map(|frontend| frontend.client_count.load(Relaxed)).sum()
    }

    pub fn find_follower(&self, tls_key: PublicKey) -> Option<AuthorizedFollower> {
        self.authorized_followers.load().into_iter().find(|follower| follower.tls_key == tls_key)
    }

    pub fn find_group(&self, group: GroupId) -> Option<&GroupHandle> {
        self.identity.groups.binary_search(&group).ok().map(|index| &self.groups[index])
    }

    pub fn get_group(&self, group: GroupId) -> &GroupHandle {
        self.find_group(group).expect("stages and links address only the hosted groups")
    }
}

impl GroupHandle {
    pub fn get_accounting(&self, lane: Lane, peer: OperatorId) -> &PeerAccounting {
        self.accounting[lane as usize][peer.index()].as_ref().expect("a node is not its own peer")
    }
}

impl ChannelHandle {
    pub fn send_link_command(&self, lane: Lane, command: LinkCommand, wake_list: &mut WakeList) {
        let deadline = if let LinkCommand::Send(.., Some(deadline)) = command {
            deadline
        } else {
            Timestamp::ZERO
        };
        match lane {
            Lane::Consensus => self.ordering.push_with_deadline(
                OrderingCommand::Link(command),
                deadline,
                wake_list,
            ),
            Lane::Bulk => self.bulk.push(command, wake_list),
        }
    }
}
