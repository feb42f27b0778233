//! The state of a run and its event loop.

use crate::checker::Checker;
use crate::client::Client;
use crate::connections::Connection;
use crate::network::Network;
use crate::node::Node;
use crate::scheduler::{Scheduler, Task};
use crate::venue_workload::VenueClients;
use crate::*;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::testing::{add_test_sealing_keys, create_test_genesis, derive_test_key};
use qcx_protocol::*;
use qcx_reference::ClientLog;
use qcx_replica::{ConnectionId, PeerMessage, ReplicaContext};
use qcx_storage::MemoryDisk;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Groups share no state, so a simulation has only this one, unless a shard moves.
pub const GROUP: GroupId = GroupId(0);

/// What a run exercised.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub counters: BTreeMap<&'static str, u64>,
    /// Covers every frame and its send time. Equal seeds give equal values.
    pub traffic_hash: u64,
    /// The time that `check_liveness` needed, which `LIVENESS_LIMIT` bounds.
    pub recovery_time: Duration,
}

impl Statistics {
    pub fn add_count(&mut self, name: &'static str, count: u64) {
        *self.counters.entry(name).or_default() += count;
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }
}

type MessageFilter = Box<dyn FnMut(NodeIndex, NodeIndex, &PeerMessage) -> bool>;
type StageRunner = Box<dyn FnMut(&mut dyn FnMut())>;

pub struct Simulation {
    pub(crate) config: SimulationConfig,
    pub(crate) adversary: Option<Adversary>,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) scheduler: Scheduler,
    pub(crate) network: Network,
    pub(crate) message_filter: MessageFilter,
    pub(crate) stage_runner: StageRunner,
    pub(crate) nodes: Vec<Node>,
    pub(crate) clients: Vec<Client>,
    pub(crate) venue_clients: VenueClients,
    pub(crate) connections: BTreeMap<ConnectionId, Connection>,
    pub(crate) connection_count: u64,
    /// Those of two seats, for each epoch for which `seal_request` has run.
    pub(crate) master_keys: BTreeMap<Epoch, [sealing::MasterKeys; 2]>,
    pub(crate) checker: Checker,
    pub(crate) added_checkers: BTreeMap<GroupId, Checker>,
    pub(crate) moves: crate::shard_move::MoveProgress,
    /// The blocks of all groups, in the order of their first execution, which is causal.
    pub(crate) execution_order: Vec<(GroupId, Height)>,
    pub(crate) client_log: ClientLog,
    pub(crate) statistics: Statistics,
    /// The thread's count of each `RarePath` before this simulation began.
    initial_path_counts: Vec<u64>,
}

impl Simulation {
    /// Starts the nodes, and runs until every client's account is registered and funded.
    pub fn start(
        config: SimulationConfig,
        adversary: Option<Adversary>,
    ) -> Result<Self, Violation> {
        let mut genesis = create_test_genesis(config.shard_count, 1);
        if config.is_sealed {
            genesis = add_test_sealing_keys(genesis);
        }
        genesis.format_version = config.genesis_format_version;
        genesis.checkpoint_interval = config.checkpoint_interval;
        let (committee, genesis) = (Committee::from_genesis(&genesis), Arc::new(genesis));
        let mut operators = OperatorId::ALL.to_vec();
        if let Some(Adversary::Twins(operator)) = adversary {
            operators.push(operator);
        }
        let definitions = (crate::shard_move::create_topology(&config.added_groups))
            .define_groups(&genesis)
            .expect("added_groups is valid");
        let create_node = |(group, operator): (GroupId, OperatorId)| {
            let signing_key = derive_test_key("operator", operator.index() as u64);
            let definition = definitions.iter().find(|definition| definition.group == group);
            Node::new(ReplicaContext {
                definition: definition.cloned().map(Arc::new),
                ..ReplicaContext::new(genesis.clone(), group, operator, signing_key)
            })
        };
        let mut replicas = Vec::from_iter(operators.into_iter().map(|operator| (GROUP, operator)));
        for added in &definitions {
            replicas.extend(OperatorId::ALL.map(|operator| (added.group, operator)));
        }
        let checker =
            Checker::new(committee.cluster_id, adversary.as_ref().map(Adversary::operator));
        let mut simulation = Self {
            rng: ChaCha8Rng::seed_from_u64(config.seed),
            scheduler: Scheduler::default(),
            network: Network::new(config.network),
            message_filter: Box::new(|_, _, _| true),
            stage_runner: Box::new(|run_stage| run_stage()),
            nodes: replicas.into_iter().map(create_node).collect(),
            clients: Vec::new(),
            venue_clients: VenueClients::default(),
            connections: BTreeMap::new(),
            connection_count: 0,
            added_checkers: (definitions.iter())
                .map(|added| (added.group, checker.create_for_added_group()))
                .collect(),
            master_keys: BTreeMap::new(),
            moves: Default::default(),
            checker,
            execution_order: Vec::new(),
            client_log: ClientLog::default(),
            statistics: Statistics::default(),
            initial_path_counts: RarePath::ALL.iter().map(|path| path.get_count()).collect(),
            config,
            adversary,
        };
        (0..simulation.nodes.len()).for_each(|node| simulation.start_node(node));
        simulation.create_accounts()?;
        Ok(simulation)
    }

    /// Returns a counter of `Statistics` before the end of the run.
    pub fn get_count(&self, name: &str) -> u64 {
        self.statistics.get_count(name)
    }

    /// Simulated time since the start.
    pub fn now(&self) -> Duration {
        self.scheduler.now()
    }

    pub fn genesis(&self) -> &Genesis {
        &self.nodes[0].context.genesis
    }

    pub fn get_context(&self, node: NodeIndex) -> &ReplicaContext {
        &self.nodes[node].context
    }

    pub fn get_disk(&self, node: NodeIndex) -> &MemoryDisk {
        &self.nodes[node].disk
    }

    /// `None` while the node is stopped.
    pub fn get_status(&self, node: NodeIndex) -> Option<&NodeStatus> {
        self.nodes[node].process.as_ref().map(|process| &process.status)
    }

    /// Returns how often the nodes and clients have reached `path` since the start.
    pub fn get_path_count(&self, path: RarePath) -> u64 {
        path.get_count() - self.initial_path_counts[path as usize]
    }

    /// Returns the counters so far. `finish` adds those of the whole record.
    pub fn get_statistics(&self) -> &Statistics {
        &self.statistics
    }

    /// Drops each later message for which `filter(sender, recipient, message)` is false.
    pub fn set_message_filter(
        &mut self,
        filter: impl FnMut(NodeIndex, NodeIndex, &PeerMessage) -> bool + 'static,
    ) {
        self.message_filter = Box::new(filter);
    }

    /// Passes each later run of a node's stage to `runner`, which must call it once. A test can
    /// thus measure the nodes' code apart from the simulator's and the clients'.
    pub fn set_stage_runner(&mut self, runner: impl FnMut(&mut dyn FnMut()) + 'static) {
        self.stage_runner = Box::new(runner);
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Returns whether `condition` became true within `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.now() + timeout;
        loop {
            self.checker.take_violation()?;
            self.added_checkers.values_mut().try_for_each(Checker::take_violation)?;
            if condition(self) {
                return Ok(true);
            }
            let Some(task) = self.scheduler.pop_task(deadline) else { return Ok(false) };
            let _span = tracing::info_span!("at", time = ?self.now()).entered();
            self.run_task(task);
        }
    }

    fn run_task(&mut self, task: Task) {
        match task {
            Task::StartNode(node) => self.start_node(node),
            Task::RunStage(node, stage) => self.run_stage(node, stage),
            Task::DeliverToPeer { sender, recipient, frame } => {
                self.receive_peer_frame(sender, recipient, &frame)
            }
            Task::ReportLink { node, peer, is_connected } => {
                self.report_link(node, peer, is_connected)
            }
            Task::Connect { client, node } => self.open_connection(client, node),
            Task::ConnectToSource(node) => self.connect_to_sources(node),
            Task::Disconnect(connection) => self.close_connection(connection, Duration::ZERO),
            Task::DeliverToFrontend(connection, frame) => {
                self.receive_client_frame(connection, &frame)
            }
            Task::DeliverToClient(connection, frame) => self.receive_node_frame(connection, &frame),
            Task::FlushClient(client) => self.flush_client(client),
        }
    }
}
