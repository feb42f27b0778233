//! Operators that follow `docs/recovery.md` with the real steps, and take the remedy of each refusal.

use super::node_files::{NodeFiles, StoppedNode, find_abandoned_height, read_tip, restore_disk};
use crate::{Check, NodeIndex, Simulation, Violation};
use qcx_operations::recovery::*;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::{GroupId, Height, OperatorId, QUORUM};
use qcx_storage::MemoryDisk;
use rand::RngExt;
use rand::seq::IndexedRandom;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

/// The nodes stay stopped until the operators start them.
const INDEFINITE_DOWNTIME: Duration = Duration::from_secs(1_000_000);
const MAX_PLAN_COUNT: usize = 20;

/// The files of all nodes, and what their operators have agreed on for the current recovery.
#[derive(Default)]
pub(crate) struct Operators {
    files: Vec<Rc<RefCell<NodeFiles>>>,
    plan_count: u64,
    pub seats: Vec<OperatorId>,
    /// Groups that count as lost even with three live logs.
    pub lost_groups: BTreeSet<GroupId>,
    pub receipt_headers: Vec<SignedHeader>,
    /// Of each step on each node.
    pub crash_probability: f64,
    /// The number of operators that apply the first approved plan, which the others then abandon.
    pub partial_application_count: Option<usize>,
    /// It alters the plan that it passes on.
    pub faulty_operator: Option<OperatorId>,
}

fn describe_refusal(error: &RecoveryError) -> Violation {
    Violation { check: Check::Liveness, description: format!("the recovery is refused: {error}") }
}

impl Simulation {
    /// Stops all clients and nodes.
    pub(crate) fn stop_venue(&mut self) {
        (0..self.clients.len()).for_each(|client| self.crash_client(client));
        (0..self.nodes.len()).for_each(|node| self.stop_node(node, INDEFINITE_DOWNTIME));
    }

    pub(crate) fn stop_until_recovery(&mut self, node: NodeIndex) {
        self.stop_node(node, INDEFINITE_DOWNTIME);
    }
}

impl Operators {
    pub fn new(simulation: &Simulation) -> Self {
        let files = simulation.nodes.iter().map(|_| Rc::default()).collect();
        Self { files, seats: OperatorId::ALL.into(), ..Self::default() }
    }

    /// Returns the nodes of `seats`, with those of group 0 last.
    fn list_nodes(simulation: &Simulation, seats: &[OperatorId]) -> Vec<NodeIndex> {
        let nodes = (0..simulation.nodes.len()).rev();
        nodes.filter(|&node| seats.contains(&simulation.nodes[node].context.operator)).collect()
    }

    /// Returns the first height of `backup` that `node` knows to be abandoned.
    pub fn find_abandoned_height(
        &self,
        simulation: &Simulation,
        node: NodeIndex,
        backup: &MemoryDisk,
    ) -> Option<Height> {
        let (recoveries, node) = (&self.files[node].borrow().recoveries, &simulation.nodes[node]);
        find_abandoned_height(recoveries, node.context.group, read_tip(node, backup)?.get_rank().0)
    }

    /// Restores `backup` on `node`, without the heights that the node knows to be abandoned.
    pub fn restore_backup(
        &self,
        simulation: &mut Simulation,
        node: NodeIndex,
        backup: &MemoryDisk,
        end_height: Option<Height>,
    ) {
        let abandoned_height = self.find_abandoned_height(simulation, node, backup);
        let node = &mut simulation.nodes[node];
        let disk = restore_disk(backup, true, end_height.into_iter().chain(abandoned_height).min());
        node.disk = if read_tip(node, backup).and(read_tip(node, &disk)).is_some() {
            disk
        } else {
            MemoryDisk::new()
        };
    }

    /// Repeats `step` until it does not crash. A crashed step leaves `plan` unchanged.
    fn run_step<T>(
        &self,
        simulation: &mut Simulation,
        index: NodeIndex,
        plan: &mut Plan,
        step: impl Fn(&mut Recovery) -> Result<T, RecoveryError>,
    ) -> Result<T, RecoveryError> {
        let topology = crate::shard_move::create_topology(&simulation.config.added_groups);
        let Simulation { nodes, rng, statistics, .. } = simulation;
        loop {
            let (node, may_crash) = (&mut nodes[index], rng.random_bool(self.crash_probability));
            let write_count = if may_crash { rng.random_range(0..8) } else { u32::MAX };
            if may_crash {
                node.disk.fail_syncs_after(rng.random_range(0..8));
            }
            let (genesis, chain) =
                (node.context.genesis.clone(), node.configured_committees.clone());
            let options = RecoveryOptions {
                lost_groups: self.lost_groups.clone(),
                receipt_headers: self.receipt_headers.clone(),
                faulty_operator: None,
            };
            let stopped = StoppedNode::new(node, self.files[index].clone(), plan.id, write_count);
            let result = Recovery::new(&genesis, &topology, chain, &stopped, options, plan.clone())
                .and_then(|mut recovery| Ok((step(&mut recovery)?, recovery.plan)));
            drop(stopped);
            nodes[index].disk.clear_faults();
            match result {
                Err(RecoveryError::Node(_) | RecoveryError::Disk { .. }) if may_crash => {
                    statistics.add_count("crashed recovery steps", 1);
                    nodes[index].disk.lose_power(rng.random());
                }
                result => return result.map(|(value, next)| (value, *plan = next).0),
            }
        }
    }

    fn join_plan(&mut self, simulation: &mut Simulation) -> Result<Plan, RecoveryError> {
        let nodes = Self::list_nodes(simulation, &self.seats);
        self.plan_count += 1;
        let mut plan =
            Plan::new(&simulation.nodes[nodes[0]].configured_committees, self.plan_count);
        for &index in &nodes {
            if read_tip(&simulation.nodes[index], &simulation.nodes[index].disk).is_none() {
                simulation.statistics.add_count("unreadable disks", 1);
                simulation.nodes[index].disk = MemoryDisk::new();
            }
        }
        // In the second pass, each holder adds the blocks that a later participant lacks.
        for &node in nodes.iter().chain(&nodes) {
            self.run_step(simulation, node, &mut plan, |recovery| recovery.join_plan())?;
        }
        // In the third, the newest disk has every log.
        if !plan.merged_logs.is_empty() {
            simulation.statistics.add_count("plans with merged logs", 1);
            for &node in &nodes {
                self.run_step(simulation, node, &mut plan, |recovery| recovery.join_plan())?;
            }
        }
        Ok(plan)
    }

    /// The faulty operator drops the receipts, or another participant. Either may make `approve` refuse.
    fn alter_plan(&mut self, simulation: &mut Simulation, plan: &mut Plan) {
        let Some(faulty) = self.faulty_operator.take() else { return };
        simulation.statistics.add_count("altered plans", 1);
        plan.receipt_headers.clear();
        if self.seats.len() > QUORUM && simulation.rng.random() {
            let removed =
                *faulty.peers().choose(&mut simulation.rng).expect("an operator has peers");
            plan.participants.remove(&removed);
            self.seats.retain(|&seat| seat != removed);
        }
    }

    /// The operators other than `applied_seats` complete only the rotation.
    fn abandon_plan(
        &self,
        simulation: &mut Simulation,
        plan: &mut Plan,
        applied_seats: &[OperatorId],
    ) -> Result<(), RecoveryError> {
        simulation.statistics.add_count("abandoned plans", 1);
        let seats = OperatorId::ALL.into_iter().filter(|seat| !applied_seats.contains(seat));
        let nodes = Self::list_nodes(simulation, &Vec::from_iter(seats));
        for &node in &nodes {
            self.run_step(simulation, node, plan, |recovery| recovery.sign_abandonment())?;
        }
        (nodes.iter()).try_for_each(|&node| {
            self.run_step(simulation, node, plan, |recovery| recovery.abandon_plan())
        })
    }

    /// Returns the plan that all participants have applied, or `None` if they have abandoned it.
    fn try_plan(&mut self, simulation: &mut Simulation) -> Result<Option<Plan>, RecoveryError> {
        let mut plan = self.join_plan(simulation)?;
        self.alter_plan(simulation, &mut plan);
        let nodes = Self::list_nodes(simulation, &self.seats);
        for &node in &nodes {
            if let Err(error) =
                self.run_step(simulation, node, &mut plan, |recovery| recovery.approve_plan())
            {
                if !plan.change_signatures.is_empty() {
                    self.abandon_plan(simulation, &mut plan, &[])?;
                }
                return Err(error);
            }
        }
        let partial_count = self.partial_application_count.take();
        let seats = &self.seats[..partial_count.unwrap_or(self.seats.len())];
        for node in Self::list_nodes(simulation, seats) {
            self.run_step(simulation, node, &mut plan, |recovery| recovery.apply_plan())?;
        }
        if partial_count.is_some() {
            return self.abandon_plan(simulation, &mut plan, seats).map(|()| None);
        }
        Ok(Some(plan))
    }

    fn find_node(simulation: &Simulation, group: GroupId, seat: OperatorId) -> NodeIndex {
        let mut contexts = simulation.nodes.iter().map(|node| &node.context);
        contexts
            .position(|context| (context.group, context.operator) == (group, seat))
            .expect("each seat hosts each group")
    }

    /// Restores `group` on each node other than `holders`, from the most complete one of their disks.
    /// Without `holders`, each node restores its own disk.
    fn restore_group(
        &self,
        simulation: &mut Simulation,
        group: GroupId,
        holders: &[OperatorId],
        end_height: Option<Height>,
    ) {
        let get_node = |seat| &simulation.nodes[Self::find_node(simulation, group, seat)];
        let holder = holders.iter().copied().min_by_key(|&seat| {
            read_tip(get_node(seat), &get_node(seat).disk).map(|tip| tip.last_missing_height)
        });
        for seat in self.seats.iter().copied().filter(|seat| !holders.contains(seat)) {
            let backup = simulation.nodes
                [Self::find_node(simulation, group, holder.unwrap_or(seat))]
            .disk
            .clone();
            self.restore_backup(
                simulation,
                Self::find_node(simulation, group, seat),
                &backup,
                end_height,
            );
        }
    }

    /// Gives every node the entries of all `recoveries.toml` files.
    fn share_recoveries(&self) {
        let entries =
            Vec::from_iter(self.files.iter().flat_map(|files| files.borrow().recoveries.clone()));
        self.files.iter().for_each(|files| files.borrow_mut().recoveries.extend(entries.clone()));
    }

    fn apply_remedy(
        &mut self,
        simulation: &mut Simulation,
        error: RecoveryError,
    ) -> Result<(), Violation> {
        tracing::info!("refused: {error}");
        let counter_name = match error {
            RecoveryError::TooFewLiveLogs { group, .. } => {
                self.lost_groups.insert(group);
                "groups without live logs"
            }
            RecoveryError::UndeclaredLoss { group, .. } => {
                // The group still counts as intact, so only an earlier plan can justify the loss.
                self.receipt_headers.retain(|signed| signed.header.group != group);
                "receipts of abandoned chains"
            }
            RecoveryError::UnexecutableBlock { group } => {
                self.lost_groups.insert(group);
                "live logs above every tip"
            }
            RecoveryError::UnbackedCredit { group, height, .. } => {
                self.restore_group(simulation, group, &[], Some(height));
                self.lost_groups.insert(group);
                "credits without a debit"
            }
            RecoveryError::RetiredCommittee { remedy, .. }
            | RecoveryError::HistoryGap { remedy, .. }
            | RecoveryError::MissingBlocks { remedy, .. } => {
                self.restore_group(simulation, remedy.group, &remedy.holders, remedy.below_height);
                "copied disks"
            }
            RecoveryError::ForkedDisk { seat, group, .. } => {
                let node = Self::find_node(simulation, group, seat);
                simulation.nodes[node].disk = MemoryDisk::new();
                "forked disks"
            }
            RecoveryError::AbandonedParent { group, .. } => {
                self.share_recoveries();
                self.restore_group(simulation, group, &[], None);
                "abandoned parents"
            }
            RecoveryError::LostMove { source_group: group, .. }
            | RecoveryError::UnbackedFinalState { source_group: group, .. } => {
                let get_height = |&seat: &OperatorId| {
                    let node = &simulation.nodes[Self::find_node(simulation, group, seat)];
                    read_tip(node, &node.disk).map(|tip| tip.get_rank())
                };
                let holder = self.seats.iter().copied().max_by_key(get_height);
                self.restore_group(simulation, group, holder.as_slice(), None);
                "copied disks"
            }
            // The next plan is unaltered.
            RecoveryError::OwnBlockOmitted { .. } => "omitted blocks",
            error => return Err(describe_refusal(&error)),
        };
        simulation.statistics.add_count(counter_name, 1);
        Ok(())
    }

    /// Returns the applied plan. The other operator gets its files and an empty disk. No node starts.
    pub fn recover_venue(&mut self, simulation: &mut Simulation) -> Result<Plan, Violation> {
        for _ in 0..MAX_PLAN_COUNT {
            match self.try_plan(simulation) {
                Ok(Some(plan)) => {
                    self.publish_plan(simulation, &plan);
                    return Ok(plan);
                }
                Ok(None) => {}
                Err(error) => self.apply_remedy(simulation, error)?,
            }
        }
        Err(Violation {
            check: Check::Liveness,
            description: format!("{MAX_PLAN_COUNT} plans were refused"),
        })
    }

    fn publish_plan(&self, simulation: &mut Simulation, plan: &Plan) {
        self.share_recoveries();
        // The procedure must not depend on these, because any data directory may be new.
        simulation.nodes.iter_mut().for_each(|node| node.stored_sealing_seeds.clear());
        let chain = simulation.nodes[self.seats[0].index()].configured_committees.clone();
        for node in
            simulation.nodes.iter_mut().filter(|node| !self.seats.contains(&node.context.operator))
        {
            (node.disk, node.configured_committees) = (MemoryDisk::new(), chain.clone());
        }
        for group in simulation.list_groups() {
            let proposal = plan.propose_anchor(group).expect("an applied plan has every group");
            tracing::info!("group {group} continues from {proposal:?}");
            // The checker then requires the new chain to have the same blocks up to this height.
            let height =
                if proposal.may_lose_receipts { proposal.surviving_height } else { Height::MAX };
            simulation.get_checker_mut(group).record_disaster(height);
        }
    }
}
