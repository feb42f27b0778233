//! The state that all threads of a node share.

use crate::NodeConfig;
use crate::clients::FrontendCommand;
use crate::identity::NodeIdentity;
use crate::intake::Intake;
use crate::lifecycle::Lifecycle;
use crate::mailbox::{Inbox, Mailbox, WakeList};
use crate::monitoring::metrics::{ClientMetrics, LaneMetrics, Metrics};
use crate::monitoring::status::{GroupReports, Latest};
use crate::ordering_thread::OrderingCommand;
use crate::peers::{Lane, LinkCommand};
use crate::pool::Pool;
use crate::router::Delivery;
use prometheus::Histogram;
use qcx_protocol::GroupId;
use qcx_replica::checkpoints::CheckpointInput;
use qcx_replica::execution::ExecutionInput;
use qcx_replica::frontend::FrontendStatus;
use qcx_replica::history::HistoryInput;
use qcx_replica::log_writer::LogInput;
use qcx_replica::verification::VerificationInput;
use qcx_transport::Clock;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

pub(crate) struct Shared {
    pub config: NodeConfig,
    pub identity: NodeIdentity,
    pub clock: Clock,
    pub lifecycle: Arc<Lifecycle>,
    pub workers: Arc<Pool>,
    pub intake: Intake,
    pub metrics: Metrics,
    pub client_metrics: ClientMetrics,
    /// In the order of `identity.groups`.
    pub groups: Vec<GroupHandle>,
    pub frontends: Vec<FrontendHandle>,
}

pub(crate) struct GroupHandle {
    pub group: GroupId,
    pub ordering: Arc<Mailbox<OrderingCommand>>,
    pub bulk: Arc<Mailbox<LinkCommand>>,
    pub log: Arc<Mailbox<Delivery<LogInput>>>,
    pub verification: Arc<Mailbox<Delivery<VerificationInput>>>,
    pub execution: Arc<Mailbox<Delivery<ExecutionInput>>>,
    pub history: Arc<Mailbox<Delivery<HistoryInput>>>,
    pub checkpoints: Arc<Mailbox<Delivery<CheckpointInput>>>,
    pub reports: GroupReports,
    pub committed_batch_age: Histogram,
    pub executed_batch_age: Histogram,
    /// Indexed by `Lane`.
    pub lane_metrics: [LaneMetrics; 2],
}

pub(crate) struct GroupInboxes {
    pub ordering: Inbox<OrderingCommand>,
    pub bulk: Inbox<LinkCommand>,
    pub log: Inbox<Delivery<LogInput>>,
    pub history: Inbox<Delivery<HistoryInput>>,
    pub checkpoints: Inbox<Delivery<CheckpointInput>>,
}

pub(crate) struct FrontendHandle {
    pub mailbox: Arc<Mailbox<FrontendCommand>>,
    /// Includes the connections that are still in the mailbox.
    pub client_count: AtomicUsize,
    pub report: Latest<FrontendStatus>,
}

impl Shared {
    /// The caller then adds each group and each frontend.
    pub fn new(
        config: NodeConfig,
        identity: NodeIdentity,
        frontend_count: usize,
    ) -> io::Result<Self> {
        let (clock, metrics) = (Clock::start(), Metrics::default());
        Ok(Self {
            workers: Pool::new(clock)?,
            intake: Intake::new(frontend_count, identity.groups.len()),
            client_metrics: metrics.register_clients(),
            config,
            identity,
            clock,
            lifecycle: Arc::default(),
            metrics,
            groups: Vec::new(),
            frontends: Vec::new(),
        })
    }

    pub fn add_group(&mut self, group: GroupId) -> io::Result<GroupInboxes> {
        let index = group.0.into();
        let inboxes = GroupInboxes {
            ordering: self.create_inbox("ordering", index)?,
            bulk: self.create_inbox("bulk", index)?,
            log: self.create_inbox("log", index)?,
            history: self.create_inbox("history", index)?,
            checkpoints: self.create_inbox("checkpoint", index)?,
        };
        let peers = self.identity.operator.peers();
        self.groups.push(GroupHandle {
            group,
            ordering: inboxes.ordering.mailbox.clone(),
            bulk: inboxes.bulk.mailbox.clone(),
            log: inboxes.log.mailbox.clone(),
            verification: Mailbox::new(self.metrics.register_thread("verification", index)),
            execution: Mailbox::new(self.metrics.register_thread("execution", index)),
            history: inboxes.history.mailbox.clone(),
            checkpoints: inboxes.checkpoints.mailbox.clone(),
            reports: GroupReports::default(),
            committed_batch_age: self.metrics.register_batch_age("ordering", index),
            executed_batch_age: self.metrics.register_batch_age("execution", index),
            lane_metrics: [Lane::Consensus, Lane::Bulk]
                .map(|lane| peers.map(|peer| self.metrics.register_link(group, lane, peer))),
        });
        Ok(inboxes)
    }

    pub fn add_frontend(&mut self) -> io::Result<Inbox<FrontendCommand>> {
        let inbox = self.create_inbox("frontend", self.frontends.len())?;
        let (mailbox, client_count) = (inbox.mailbox.clone(), AtomicUsize::new(0));
        self.frontends.push(FrontendHandle { mailbox, client_count, report: Latest::default() });
        Ok(inbox)
    }

    fn create_inbox<T>(&self, stage: &str, index: usize) -> io::Result<Inbox<T>> {
        let inbox = Inbox::new(self.clock, self.metrics.register_thread(stage, index))?;
        self.lifecycle.wake_on_stop(inbox.poller.waker());
        Ok(inbox)
    }

    pub fn count_clients(&self) -> usize {
        self.frontends.iter().map(|frontend| frontend.client_count.load(Relaxed)).sum()
    }

    pub fn find_group(&self, group: GroupId) -> Option<&GroupHandle> {
        self.identity.groups.binary_search(&group).ok().map(|index| &self.groups[index])
    }
}

impl GroupHandle {
    pub fn send_link_command(&self, lane: Lane, command: LinkCommand, wake_list: &mut WakeList) {
        match lane {
            Lane::Consensus => self.ordering.push(OrderingCommand::Link(command), wake_list),
            Lane::Bulk => self.bulk.push(command, wake_list),
        }
    }
}
