//! The driver of the stages: starts and stops processes, runs stages and routes their effects.

use crate::node::{Input, Process, START_TIME};
use crate::scheduler::Task;
use crate::*;
use qcx_protocol::{OperatorId, Timestamp, codec};
use qcx_replica::Stage;
use qcx_replica::frontend::{Frontend, FrontendConfig, FrontendContext, FrontendInput};
use qcx_replica::ordering::OrderingInput;
use qcx_replica::ordering::ProposalCompactor;
use qcx_replica::stage::{Lane, StageReport};
use qcx_replica::{Effect, Outbox, PeerMessage, Replica, ReplicaInput, SharedCommittees};
use rand::RngExt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// How long a supervisor takes to restart a node that stopped on an I/O error.
const RESTART_DELAY: Duration = Duration::from_millis(100);

impl Simulation {
    pub(crate) fn start_node(&mut self, index: NodeIndex) {
        let (now, node) = (self.now(), &mut self.nodes[index]);
        if node.process.is_some() || now < node.stopped_until {
            return;
        }
        tracing::info!("starting node {index}");
        node.expire_disk_limit(now);
        node.initial_wall_clock_lead = node.wall_clock_lead;
        let skew = self.config.max_clock_skew.mul_f64(self.rng.random());
        node.clock_origin = START_TIME + node.wall_clock_lead + skew;
        node.context.committees =
            SharedCommittees::new(node.configured_committees.clone(), node.context.operator);
        let key = &node.context.signing_key;
        node.stored_sealing_seeds.insert(key.public_key(), key.derive_sealing_seed());
        for (&signing_key, &seed) in node.sealing_seeds.iter().chain(&node.stored_sealing_seeds) {
            node.context.committees.add_retired_sealing_seed(signing_key, seed);
        }
        let mut config = self.config.replica.clone();
        config.ordering.lost_peer = node.lost_peer.take();
        let (context, disk) = (node.context.clone(), Arc::new(node.disk.clone()));
        let replica = match Replica::open(context, config, disk, self.rng.random()) {
            Ok(replica) => replica,
            Err(error) => return self.halt_node(index, &error.to_string()),
        };
        let peer_rules = qcx_replica::frontend::PeerRules::default();
        for peer in node.context.operator.peers() {
            let latest = qcx_protocol::rules::RulesVersion::LATEST.into();
            peer_rules.record_report(&[node.context.group], peer, latest);
        }
        let frontend_context = FrontendContext {
            peer_rules,
            follower: None,
            genesis: node.context.genesis.clone(),
            cluster_id: node.context.cluster_id,
            operator: node.context.operator,
            groups: vec![node.context.group],
            definitions: Vec::from_iter(node.context.definition.clone()),
            committees: node.context.committees.clone(),
        };
        let mut frontend =
            Frontend::new(frontend_context, FrontendConfig::default(), self.rng.random());
        let topology = crate::shard_move::create_topology(&self.config.added_groups).to_served();
        let input = qcx_replica::frontend::FrontendInput::Topology {
            served: Arc::new(topology),
            retired_groups: Default::default(),
        };
        frontend.handle(input, Timestamp::ZERO, &mut Outbox::new());
        let mut stages = NodeStages { replica, frontend: Box::new(frontend) };
        if let Some(Adversary::Wrapped(operator, wrap_stages)) = &mut self.adversary
            && *operator == node.context.operator
        {
            stages = wrap_stages(&node.context, stages);
        }
        let min_entry_count = self.config.replica.ordering.min_compact_entry_count;
        stages.replica.ordering = Box::new(ProposalCompactor::new(
            stages.replica.ordering,
            &node.context,
            min_entry_count,
        ));
        let group_count = self.config.active_group_counts[node.context.operator.index()];
        let input = OrderingInput::ActiveGroupCount(group_count);
        stages.replica.ordering.handle(input, Timestamp::ZERO, &mut Outbox::new());
        node.process = Some(Process::new(stages));
        for stage in StageKind::ALL {
            self.schedule_stage(index, stage, now);
        }
        self.schedule_link_reports(index, true);
        self.connect_to_sources(index);
    }

    pub(crate) fn stop_node(&mut self, index: NodeIndex, downtime: Duration) {
        let (now, node) = (self.now(), &mut self.nodes[index]);
        node.stopped_until = node.stopped_until.max(now + downtime);
        self.scheduler.schedule_task(node.stopped_until, Task::StartNode(index));
        let Some(process) = node.process.take() else { return };
        for (_, task) in process.queues.iter().filter_map(|queue| queue.next_run) {
            self.scheduler.cancel_task(task);
        }
        let (group, operator) = (node.context.group, node.context.operator);
        self.get_checker_mut(group).record_stop(operator);
        self.statistics.add_count("node stops", 1);
        self.close_node_connections(index, Duration::ZERO);
        // Peers see a killed process close its sockets, but not a machine that loses power.
        if self.rng.random() {
            self.schedule_link_reports(index, false);
        }
    }

    fn halt_node(&mut self, index: NodeIndex, cause: &str) {
        tracing::info!("node {index} halted: {cause}");
        let node = &mut self.nodes[index];
        if !node.has_disk_fault && self.checker.is_honest(node.context.operator) {
            self.checker.report_violation(Check::UnexpectedHalt, format!("node {index}: {cause}"));
        }
        node.disk.lose_power(self.rng.random());
        node.has_disk_fault = node.disk_full_until.is_some();
        self.statistics.add_count("halts on I/O errors", 1);
        self.stop_node(index, RESTART_DELAY);
    }

    fn schedule_link_reports(&mut self, index: NodeIndex, is_connected: bool) {
        let group = self.nodes[index].context.group;
        let peers = Vec::from_iter(
            (0..self.nodes.len()).filter(|&peer| self.nodes[peer].context.group == group),
        );
        for (node, peer) in list_links_between(&[index], &peers) {
            let time = self.network.draw_arrival(self.now(), &mut self.rng);
            self.scheduler.schedule_task(time, Task::ReportLink { node, peer, is_connected });
        }
    }

    pub(crate) fn report_link(&mut self, node: NodeIndex, peer: NodeIndex, is_connected: bool) {
        let is_connected = is_connected && self.nodes[peer].process.is_some();
        let peer = self.nodes[peer].context.operator;
        if peer != self.nodes[node].context.operator {
            let input = ReplicaInput::Ordering(OrderingInput::PeerLink { peer, is_connected });
            self.enqueue_input(node, Input::Replica(input));
        }
    }

    pub(crate) fn enqueue_input(&mut self, index: NodeIndex, input: Input) {
        let Some(process) = &mut self.nodes[index].process else { return };
        let stage = input.get_stage();
        process.queues[stage as usize].inputs.push(input);
        self.schedule_stage(index, stage, self.now());
    }

    pub(crate) fn enqueue_frontend_input(&mut self, index: NodeIndex, input: FrontendInput) {
        let (now, node) = (self.now(), &self.nodes[index]);
        let is_reading = node.process.as_ref().is_some_and(|process| {
            let latest = process.queues[StageKind::Frontend as usize].inputs.last();
            process.paused_until <= now && !matches!(latest, Some(Input::Frontend(_, None)))
        });
        let read_at = is_reading.then_some(node.clock_origin + now);
        self.enqueue_input(index, Input::Frontend(input, read_at));
    }

    /// Runs the stage at `ready_at` plus a random delay, unless it has earlier work.
    fn schedule_stage(&mut self, index: NodeIndex, stage: StageKind, ready_at: Duration) {
        let Some(process) = &mut self.nodes[index].process else { return };
        let ready_at = ready_at.max(process.paused_until);
        let queue = &mut process.queues[stage as usize];
        if queue.next_run.is_some_and(|(scheduled, _)| scheduled <= ready_at) {
            return;
        }
        let max_delay = match stage {
            StageKind::Log | StageKind::History | StageKind::Checkpoints => {
                self.config.max_sync_delay
            }
            _ => self.config.max_stage_delay,
        };
        let extra_delay = queue.extra_delay.min(queue.slow_until.saturating_sub(ready_at));
        let time = ready_at + max_delay.mul_f64(self.rng.random_range(0.1..1.0)) + extra_delay;
        let task = self.scheduler.schedule_task(time, Task::RunStage(index, stage));
        if let Some((_, replaced)) = queue.next_run.replace((ready_at, task)) {
            self.scheduler.cancel_task(replaced);
        }
    }

    pub(crate) fn run_stage(&mut self, index: NodeIndex, stage: StageKind) {
        let _span = tracing::info_span!("run", node = index, ?stage).entered();
        let (now, node) = (self.now(), &mut self.nodes[index]);
        node.expire_disk_limit(now);
        let process = node.process.as_mut().expect("stop_node cancels the node's tasks");
        process.queues[stage as usize].next_run = None;
        if now < process.paused_until {
            return self.schedule_stage(index, stage, now);
        }
        let (local_time, mut outbox) = (node.clock_origin + now, Outbox::new());
        let mut deadline = None;
        (self.stage_runner)(&mut || {
            deadline = match stage {
                StageKind::Jobs => process.run_jobs(local_time, &mut self.rng, &mut outbox),
                _ => process.run_stage(stage, local_time, &mut outbox),
            }
        });
        self.statistics.add_count("stage runs", 1);
        if let Some(deadline) = deadline.filter(|&deadline| deadline != Timestamp::MAX) {
            self.schedule_stage(index, stage, now + (deadline - local_time));
        }
        for effect in outbox {
            let node = &self.nodes[index];
            if node.process.is_some() {
                tracing::debug!("{effect:?}");
                let (group, operator, disk) =
                    (node.context.group, node.context.operator, node.disk.clone());
                let checker = self.get_checker_mut(group);
                let previous_height = checker.get_executed_height();
                checker.observe_effect(operator, &disk, &effect);
                let heights = previous_height + 1..=checker.get_executed_height();
                self.execution_order.extend(heights.map(|height| (group, height)));
                self.dispatch_effect(index, stage.get_lane(), effect);
            }
        }
    }

    fn dispatch_effect(&mut self, index: NodeIndex, lane: Lane, effect: Effect) {
        match effect {
            Effect::Deliver(_, input) => self.enqueue_input(index, Input::Replica(input)),
            Effect::DeliverAfterWrite(.., input) => {
                self.enqueue_input(index, Input::Replica(*input))
            }
            Effect::Spawn(_, job) => self.enqueue_input(index, Input::Job(job)),
            Effect::NotifyFrontends(group, notice) => {
                self.enqueue_frontend_input(index, FrontendInput::Notice(group, notice))
            }
            Effect::SendToPeer(_, peer, message) => {
                self.send_on_lane(index, lane, &[peer], &message)
            }
            Effect::Broadcast(_, message) => self.send_on_lane(
                index,
                lane,
                &self.nodes[index].context.operator.peers(),
                &message,
            ),
            Effect::SendToClient(connection, message) => self.send_to_client(connection, &message),
            Effect::SendToClients(connections, message) => {
                connections.into_iter().for_each(|id| self.send_to_client(id, &message));
            }
            Effect::SendToFollower(..) => unreachable!("the simulator has no follower"),
            Effect::SendToSource { source, message, .. } => {
                self.send_to_source(index, source, &message)
            }
            Effect::DisconnectClient(connection) => self.close_after_queued_frames(connection),
            Effect::MarkAccountClient(_) | Effect::StartRound { .. } => {}
            Effect::Halt(cause) => self.halt_node(index, &cause),
            Effect::Report(_, report) => self.record_report(index, report),
        }
    }

    fn record_report(&mut self, index: NodeIndex, report: StageReport) {
        let Some(Process { status, .. }) = &mut self.nodes[index].process else { return };
        let mut add_increase =
            |name, new: u64, old| self.statistics.add_count(name, new.saturating_sub(old));
        match report {
            StageReport::Ordering(new) => {
                add_increase(
                    "view timeouts",
                    new.view_timeout_count,
                    status.ordering.view_timeout_count,
                );
                add_increase(
                    "relayed requests",
                    new.relayed_request_count,
                    status.ordering.relayed_request_count,
                );
                status.ordering = *new;
            }
            StageReport::Execution(new) => status.execution = *new,
            StageReport::History(new) => {
                add_increase(
                    "backfilled batches",
                    new.backfilled_batch_count,
                    status.history.backfilled_batch_count,
                );
                status.history = *new;
            }
            StageReport::Checkpoint(new) => {
                add_increase(
                    "written checkpoints",
                    new.written_count,
                    status.checkpoints.written_count,
                );
                add_increase(
                    "installed checkpoints",
                    new.installed_count,
                    status.checkpoints.installed_count,
                );
                status.checkpoints = *new;
            }
            StageReport::Frontend(new) => status.frontend = *new,
            StageReport::AwaitingMove(_) => {}
        }
    }

    /// Sends `message` over the links of node `sender`. It bypasses the checks of honest nodes.
    pub fn send_peer_message(
        &mut self,
        sender: NodeIndex,
        operators: &[OperatorId],
        message: &PeerMessage,
    ) {
        self.send_on_lane(sender, Lane::Consensus, operators, message);
    }

    fn send_on_lane(
        &mut self,
        sender: NodeIndex,
        lane: Lane,
        operators: &[OperatorId],
        message: &PeerMessage,
    ) {
        let lane = if lane == Lane::Bulk { lane } else { message.select_lane() };
        let frame: Rc<[u8]> = codec::encode(message).into();
        self.hash_frame(&frame);
        let now = self.now();
        for (recipient, node) in self.nodes.iter().enumerate() {
            if operators.contains(&node.context.operator)
                && node.context.group == self.nodes[sender].context.group
                && (self.message_filter)(sender, recipient, message)
            {
                self.statistics.add_count("peer messages", 1);
                self.statistics.add_count("peer bytes", frame.len() as u64);
                let link = (sender, recipient);
                for time in self.network.route_message(link, lane, &frame, now, &mut self.rng) {
                    let frame = frame.clone();
                    self.scheduler
                        .schedule_task(time, Task::DeliverToPeer { sender, recipient, frame });
                }
            }
        }
    }

    pub(crate) fn receive_peer_frame(
        &mut self,
        sender: NodeIndex,
        recipient: NodeIndex,
        frame: &[u8],
    ) {
        if !self.can_authenticate(sender, recipient) {
            return;
        }
        let operator = self.nodes[sender].context.operator;
        match codec::decode::<PeerMessage>(frame) {
            Ok(message) => {
                self.enqueue_input(recipient, Input::Replica(message.into_input(operator)))
            }
            Err(error) => {
                assert!(!self.checker.is_honest(operator), "frame of node {sender}: {error}")
            }
        }
    }

    pub(crate) fn hash_frame(&mut self, frame: &[u8]) {
        let mut hasher = DefaultHasher::new();
        (self.statistics.traffic_hash, self.now(), frame).hash(&mut hasher);
        self.statistics.traffic_hash = hasher.finish();
    }
}
