//! Assembles a running node from its configuration.

use crate::acceptor::{bind_client_listener, bind_listener};
use crate::approvals::check_approvals_are_applied;
use crate::clients::FrontendCommand;
use crate::clients::{ClientCapacity, run_client_acceptor, run_frontend_thread};
use crate::committee_watcher::run_committee_watcher;
use crate::data_directory::{lock_data_directory, open_replicas};
use crate::group_record::record_added_groups;
use crate::identity::NodeIdentity;
use crate::mailbox::{Inbox, WakeList};
use crate::monitoring::disk_probe::run_disk_probe;
use crate::monitoring::server::run_status_server;
use crate::monitoring::status::{NodeStatus, collect_status};
use crate::ordering_thread::run_ordering_thread;
use crate::peers::{Lane, LinkCommand, run_bulk_thread, run_follower_thread, run_peer_acceptor};
use crate::pool::StageRunner;
use crate::scheduling::Priority::{self, Background, Batch, CommitPath, Device};
use crate::sealing_seeds::load_sealing_seeds;
use crate::shared::{ChannelInboxes, GroupIndex, Shared};
use crate::shared_log::split_shared_log;
use crate::source_thread::{SourceCommand, run_source_thread};
use crate::wal_thread::run_wal_thread;
use crate::{NodeConfig, NodeError};
use qcx_protocol::topology::Topology;
use qcx_replica::channel::divide_into_channels;
use qcx_replica::frontend::{Frontend, FrontendContext, FrontendInput};
use qcx_replica::ordering::ProposalCompactor;
use qcx_replica::wal_writer::WalInput;
use qcx_replica::{Replica, ReplicaContext, Stage};
use qcx_storage::DirectoryDisk;
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// How long a stopping node keeps voting after its last read from a client, so that the requests
/// that it admitted commit and their results are delivered.
const DRAIN_DURATION: Duration = Duration::from_millis(300);
/// These threads mostly wait for the disk, so their number does not follow the core count.
const MAX_HISTORY_THREAD_COUNT: usize = 8;
const MAX_CHECKPOINT_THREAD_COUNT: usize = 4;

pub type BoxedFrontend = Box<dyn Stage<Input = FrontendInput>>;

/// Lets a test harness replace or decorate stages before their threads start.
pub trait StageWrapper {
    fn wrap_replica(&mut self, _context: &ReplicaContext, replica: Replica) -> Replica {
        replica
    }

    fn wrap_frontend(&mut self, _context: &FrontendContext, stage: BoxedFrontend) -> BoxedFrontend {
        stage
    }
}

/// Leaves every stage unchanged.
impl StageWrapper for () {}

/// A node that runs on its own threads. Dropping it stops them without draining.
pub struct Node {
    pub(crate) shared: Arc<Shared>,
    _directory_lock: DirectoryDisk,
}

impl Node {
    /// Returns once the node listens. It is ready later, when its replicas have caught up.
    pub fn start(config: NodeConfig) -> Result<Self, NodeError> {
        Self::start_with_wrapper(config, &mut ())
    }

    pub fn start_with_wrapper(
        config: NodeConfig,
        wrapper: &mut dyn StageWrapper,
    ) -> Result<Self, NodeError> {
        let mut identity = NodeIdentity::load(&config)?;
        identity.define_groups(&config.topology_file)?;
        let topology = identity.load_topology(&config.topology_file)?;
        identity.check_group_selection(&config, &topology)?;
        let directory_lock = lock_data_directory(&config, &identity)?;
        check_approvals_are_applied(&config, identity.cluster_id)?;
        load_sealing_seeds(&config, &identity)?;
        let client_listener =
            bind_client_listener(config.client_listen_address, config.network.kernel_timestamps)?;
        let is_voter = identity.follower.is_none();
        let peer_listener =
            is_voter.then(|| bind_listener(config.peer_listen_address)).transpose()?;
        let status_listener = bind_listener(config.status_listen_address)?;

        let (groups, frontend_count) =
            (identity.groups.clone(), config.threads.get_frontend_count());
        let channels = divide_into_channels(&groups);
        let (mut shared, (wal_inbox, follower_inbox)) =
            Shared::new(config, identity, frontend_count, channels.len())?;
        let channel_inboxes: Vec<_> = channels
            .into_iter()
            .map(|groups| shared.add_channel(groups))
            .collect::<io::Result<_>>()?;
        let capacity = ClientCapacity::reserve_descriptors(&shared)?;
        let frontend_inboxes: Vec<_> =
            (0..frontend_count).map(|_| shared.add_frontend()).collect::<io::Result<_>>()?;
        let source_inboxes = shared.add_sources()?;
        let mut replicas = Vec::new();
        for (group, replica) in groups.into_iter().zip(open_replicas(
            &shared.config,
            &shared.identity,
            &shared.metrics,
        )?) {
            let context = shared.identity.create_replica_context(group);
            let replica = shared.get_group(group).timeline.observe_replica(replica);
            let mut replica = wrapper.wrap_replica(&context, replica);
            let min_entry_count = shared.config.replica.ordering.min_compact_entry_count;
            if is_voter {
                replica.ordering =
                    Box::new(ProposalCompactor::new(replica.ordering, &context, min_entry_count));
            }
            replicas.push(replica);
        }

        let node = Self { shared: Arc::new(shared), _directory_lock: directory_lock };
        node.apply_topology(topology)?;
        node.spawn_replicas(replicas, channel_inboxes, wal_inbox)?;
        let context = node.shared.identity.create_frontend_context();
        for (inbox, index) in frontend_inboxes.into_iter().zip(0..) {
            let config = node.shared.config.create_frontend_config();
            let stage = Box::new(Frontend::new(context.clone(), config, rand::random()));
            let stage = wrapper.wrap_frontend(&context, stage);
            node.spawn_thread(inbox.get_thread_name(), CommitPath, move |shared| {
                run_frontend_thread(shared, index, stage, inbox)
            })?;
        }
        for (link, inbox) in source_inboxes {
            node.spawn_thread(inbox.get_thread_name(), Batch, move |shared| {
                run_source_thread(shared, link, inbox)
            })?;
        }
        // A follower reads committee.toml only at its start, when it also checks for abandoned batches.
        if let Some(peer_listener) = peer_listener {
            node.spawn_thread("accept-peers".into(), CommitPath, |shared| {
                run_peer_acceptor(shared, peer_listener)
            })?;
            node.spawn_thread(follower_inbox.get_thread_name(), Batch, |shared| {
                run_follower_thread(shared, follower_inbox)
            })?;
            node.spawn_thread("committee".into(), Background, |shared| {
                run_committee_watcher(shared)
            })?;
        }
        let client_listener = std::net::TcpListener::from(client_listener);
        for _ in 0..capacity.acceptor_count {
            let (listener, capacity) = (client_listener.try_clone()?, capacity.clone());
            node.spawn_thread("accept-clients".into(), Background, move |shared| {
                run_client_acceptor(shared, mio::net::TcpListener::from_std(listener), capacity)
            })?;
        }
        node.spawn_thread("disk-probe".into(), Batch, |shared| run_disk_probe(shared))?;
        node.spawn_thread("status".into(), Background, |shared| {
            run_status_server(shared, status_listener.into())
        })?;
        Ok(node)
    }

    /// `replicas` is in the order of `shared.groups`.
    fn spawn_replicas(
        &self,
        replicas: Vec<Replica>,
        channel_inboxes: Vec<ChannelInboxes>,
        wal_inbox: Inbox<(GroupIndex, WalInput)>,
    ) -> Result<(), NodeError> {
        let shared = &self.shared;
        let mut ordering_stages = Vec::from_iter(shared.channels.iter().map(|_| Vec::new()));
        let mut wal_writers = Vec::new();
        let [mut worker_stages, mut history_stages, mut lookup_stages, mut checkpoint_stages] =
            [const { Vec::new() }; 4];
        for (replica, handle) in replicas.into_iter().zip(&shared.groups) {
            let Replica { ordering, log, verification, execution, history, lookups, checkpoints } =
                replica;
            ordering_stages[handle.channel_index].push(ordering);
            wal_writers.push(log);
            worker_stages.extend([
                StageRunner::create_boxed(verification, &handle.verification, Lane::Consensus),
                StageRunner::create_boxed(execution, &handle.execution, Lane::Consensus),
            ]);
            history_stages.push(StageRunner::create_boxed(history, &handle.history, Lane::Bulk));
            lookup_stages.push(StageRunner::create_boxed(lookups, &handle.lookups, Lane::Bulk));
            checkpoint_stages.push(StageRunner::create_boxed(
                checkpoints,
                &handle.checkpoints,
                Lane::Bulk,
            ));
        }
        let threads = ("worker", shared.config.threads.get_worker_count(), CommitPath);
        shared.workers.start_threads(shared, threads, worker_stages)?;
        // At a lower priority, history falls behind on a saturated machine.
        let threads = ("history", shared.groups.len().min(MAX_HISTORY_THREAD_COUNT), Batch);
        shared.history_pool.start_threads(shared, threads, history_stages)?;
        let threads = ("lookup", qcx_replica::history::MAX_LOOKUP_JOB_COUNT, CommitPath);
        shared.readers.start_threads(shared, threads, lookup_stages)?;
        let threads =
            ("checkpoint", shared.groups.len().min(MAX_CHECKPOINT_THREAD_COUNT), Background);
        shared.checkpoint_pool.start_threads(shared, threads, checkpoint_stages)?;
        self.spawn_thread(wal_inbox.get_thread_name(), Device, |shared| {
            run_wal_thread(shared, wal_writers, wal_inbox)
        })?;
        for (index, (stages, inboxes)) in
            ordering_stages.into_iter().zip(channel_inboxes).enumerate()
        {
            self.spawn_thread(inboxes.bulk.get_thread_name(), Background, move |shared| {
                run_bulk_thread(shared, index, inboxes.bulk)
            })?;
            self.spawn_thread(inboxes.ordering.get_thread_name(), CommitPath, move |shared| {
                run_ordering_thread(shared, index, stages, inboxes.ordering)
            })?;
        }
        Ok(())
    }

    fn spawn_thread(
        &self,
        name: String,
        priority: Priority,
        body: impl FnOnce(&Arc<Shared>) -> Result<(), NodeError> + Send + 'static,
    ) -> Result<(), NodeError> {
        let shared = self.shared.clone();
        self.shared.lifecycle.spawn_thread(name, priority, move || body(&shared))
    }

    /// Reads the topology file again, and reconnects to the peers whose address changed. After an
    /// error, the previous topology stays in effect.
    pub fn reload_topology(&self) -> Result<(), NodeError> {
        self.apply_topology(self.shared.identity.load_topology(&self.shared.config.topology_file)?)
    }

    fn apply_topology(&self, topology: Topology) -> Result<(), NodeError> {
        let Shared { config, identity, .. } = &*self.shared;
        let definitions = topology.define_groups(&identity.genesis).expect("load_topology did so");
        let retired_groups = record_added_groups(&config.data_directory, definitions)?;
        let (topology, mut wake_list) = (Arc::new(topology), WakeList::default());
        for (&(_, source), mailbox) in &self.shared.sources {
            let node = topology.find_node(source, self.shared.identity.operator);
            let address = node.expect("load_topology requires it").client_address.clone();
            mailbox.push(SourceCommand::SetAddress(address), &mut wake_list);
        }
        let served = Arc::new(topology.to_served());
        for frontend in &self.shared.frontends {
            let command = FrontendCommand::SetTopology(served.clone(), retired_groups.clone());
            frontend.mailbox.push(command, &mut wake_list);
        }
        for channel in &self.shared.channels {
            for lane in [Lane::Consensus, Lane::Bulk] {
                let command = LinkCommand::SetTopology(topology.clone());
                channel.send_link_command(lane, command, &mut wake_list);
            }
        }
        Ok(())
    }

    pub fn get_status(&self) -> NodeStatus {
        collect_status(&self.shared)
    }

    /// Whether a stage has halted or panicked. `stop` returns the cause.
    pub fn has_failed(&self) -> bool {
        self.shared.lifecycle.is_stopped()
    }

    /// Drains the node and joins its threads. If it has failed, returns the cause without joining,
    /// because a thread may be blocked on the failed disk.
    pub fn stop(self) -> Result<(), NodeError> {
        let Shared { lifecycle, config, .. } = &*self.shared;
        if self.has_failed() {
            drop(lifecycle.take_threads());
            return lifecycle.take_result();
        }
        lifecycle.begin_draining();
        std::thread::sleep(DRAIN_DURATION);
        self.join_threads();
        lifecycle.take_result()?;
        split_shared_log(&config.data_directory)
    }

    fn join_threads(&self) {
        self.shared.lifecycle.request_stop();
        for thread in self.shared.lifecycle.take_threads() {
            thread.join().expect("threads catch their panics");
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.join_threads();
    }
}
