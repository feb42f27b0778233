//! Seeded runs in which a venue loses disks under load, and its operators recover it.
//!
//! An odd seed has two groups, because it first moves a shard. The clients trade, withdraw and
//! transfer. Nodes crash during each step of the procedure and during their first start.

mod node_files;
mod procedure;
mod record;

use crate::scenario::catch_panic;
use crate::workload::{choose_value, draw_order};
use crate::*;
use node_files::{read_tip, restore_disk};
use procedure::Operators;
use qcx_protocol::event::Action;
use qcx_protocol::*;
use qcx_storage::MemoryDisk;
use rand::RngExt;
use rand::seq::SliceRandom;
use record::ReceiptRecord;
use std::time::Duration;

const RECOVERY_COUNT: usize = 2;
/// No message of the lost chain is in transit after this time.
const DISASTER_DOWNTIME: Duration = Duration::from_secs(1);
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DiskKind {
    Intact,
    /// A backup from the stop of the node.
    LastBackup,
    /// A backup of a node that ran on.
    OldBackup,
    Empty,
}

struct Disaster {
    simulation: Simulation,
    operators: Operators,
    record: ReceiptRecord,
    /// By node: a copy of its disk at an earlier time.
    snapshots: Vec<MemoryDisk>,
    /// Whether a plan has reported batches that no disk has. The nodes then cannot converge.
    has_history_gap: bool,
}

pub fn run_disaster_seed(seed: u64) -> Result<Statistics, Violation> {
    catch_panic(|| {
        let mut disaster = Disaster::start(seed)?;
        for _ in 0..RECOVERY_COUNT {
            disaster.crash_under_load()?;
            disaster.recover_venue(true)?;
            if disaster.simulation.rng.random_bool(0.25) {
                disaster.simulation.statistics.add_count("recoveries during a first start", 1);
                disaster.simulation.stop_venue();
                disaster.recover_venue(false)?;
            }
            if disaster.has_history_gap {
                disaster.simulation.statistics.add_count("histories without a complete copy", 1);
                disaster.check_trading()?;
                break;
            }
            disaster.check_venue()?;
        }
        Ok(disaster.simulation.statistics)
    })
}

impl Simulation {
    /// Replaces the disk of node 0 by `backup` and erases the others. Three operators then recover the
    /// lost group. Receipts can be lost, so the clients crash. Returns a new client of the first account.
    pub fn recover_from_backup(&mut self, backup: MemoryDisk) -> Result<usize, Violation> {
        self.recover_with_seats(backup, &OperatorId::ALL[..QUORUM], &[0])
    }

    /// Like `recover_from_backup`, with `seats` as the participants, and `backup` on each of `holders`.
    pub fn recover_with_seats(
        &mut self,
        backup: MemoryDisk,
        seats: &[OperatorId],
        holders: &[NodeIndex],
    ) -> Result<usize, Violation> {
        self.stop_venue();
        self.run_for(DISASTER_DOWNTIME)?;
        self.nodes.iter_mut().for_each(|node| node.disk = MemoryDisk::new());
        holders.iter().for_each(|&node| self.nodes[node].disk = restore_disk(&backup, true, None));
        let mut operators = Operators::new(self);
        operators.seats = seats.into();
        operators.recover_venue(self)?;
        self.heal_faults();
        Ok(self.add_client(self.clients[0].account))
    }
}

impl Disaster {
    fn start(seed: u64) -> Result<Self, Violation> {
        let mut config = SimulationConfig::new(seed);
        (config.shard_count, config.genesis_format_version) = (2, genesis::GENESIS_FORMAT_VERSION);
        if seed % 2 == 1 {
            config.added_groups = crate::define_added_groups(&[&[1]]);
        }
        config.is_sealed = crate::config::is_sealed_seed(seed);
        config.checkpoint_interval = [1000, 1000, 200, 1_000_000][(seed / 2 % 4) as usize];
        config.max_sync_delay = Duration::from_millis([1, 1, 5][(seed % 3) as usize]);
        let mut simulation = Simulation::start(config, None)?;
        if !simulation.config.added_groups.is_empty() {
            simulation.start_shard_move();
            simulation.wait_for_clients()?;
        }
        let operators = Operators::new(&simulation);
        let mut disaster = Self {
            simulation,
            operators,
            record: ReceiptRecord::default(),
            snapshots: Vec::new(),
            has_history_gap: false,
        };
        disaster.check_venue()?;
        disaster.snapshots =
            disaster.simulation.nodes.iter().map(|node| node.disk.copy_contents()).collect();
        Ok(disaster)
    }

    /// Sends an event about every half millisecond.
    fn run_load(&mut self, clients: &[usize], event_count: usize) -> Result<(), Violation> {
        let simulation = &mut self.simulation;
        for _ in 0..event_count {
            let (client, shard) =
                (choose_value(&mut simulation.rng, clients), simulation.rng.random_range(0..2));
            let (asset, amount) = (AssetId(0), Amount::ONE);
            let action = match simulation.rng.random_range(0..6) {
                0 => Action::TransferOut { destination: ShardId(1 - shard), asset, amount },
                1 => Action::Withdraw { asset, amount, address: "bank".to_owned() },
                _ => Action::Place(draw_order(&mut simulation.rng, ShardId(shard))),
            };
            simulation.submit_for_account(client, ShardId(shard), action);
            let delay = Duration::from_micros(simulation.rng.random_range(0..1000));
            simulation.run_for(delay)?;
        }
        Ok(())
    }

    /// Takes snapshots, lets one node lag, and stops the nodes at different times.
    fn crash_under_load(&mut self) -> Result<(), Violation> {
        let clients = [0, 1].map(|account| self.simulation.add_client(AccountId(account)));
        let mut nodes = Vec::from_iter(0..self.simulation.nodes.len());
        for &node in &nodes {
            let event_count = self.simulation.rng.random_range(0..30);
            self.run_load(&clients, event_count)?;
            if self.simulation.rng.random_bool(0.7) {
                self.snapshots[node] = self.simulation.nodes[node].disk.copy_contents();
            }
        }
        nodes.shuffle(&mut self.simulation.rng);
        if self.simulation.rng.random() {
            let peers = &nodes[1..self.simulation.rng.random_range(2..=nodes.len())];
            let fault = Fault::Partition(list_links_between(&nodes[..1], peers), LinkFailure::Drop);
            self.simulation.inject_fault(fault, DISASTER_DOWNTIME);
        }
        nodes.shuffle(&mut self.simulation.rng);
        for node in nodes {
            let event_count = choose_value(&mut self.simulation.rng, &[0, 0, 0, 1, 3, 40]);
            self.run_load(&clients, event_count)?;
            self.simulation.stop_until_recovery(node);
            if self.simulation.rng.random() {
                self.simulation.nodes[node].disk.lose_power(self.simulation.rng.random());
            }
        }
        // The last receipts reach their clients.
        self.simulation.run_for(Duration::from_millis(10))?;
        self.simulation.stop_venue();
        Ok(())
    }

    /// Unless `may_lose_data` is set, the disks lose at most their live logs.
    fn prepare_disks(&mut self, may_lose_data: bool) {
        use DiskKind::*;
        let Self { simulation, operators, snapshots, .. } = self;
        for group in simulation.list_groups() {
            let kinds: &[_] = match simulation.rng.random_range(0..3) {
                0 => &[Intact],
                _ if !may_lose_data => &[Intact, Intact, LastBackup],
                1 => &[Intact, Intact, Intact, Intact, LastBackup, OldBackup, Empty],
                _ => &[Intact, LastBackup, OldBackup, OldBackup, Empty, Empty],
            };
            for node in (0..snapshots.len())
                .filter(|&node| simulation.nodes[node].context.group == group)
                .collect::<Vec<_>>()
            {
                let (seat, mut kind) = (
                    simulation.nodes[node].context.operator,
                    choose_value(&mut simulation.rng, kinds),
                );
                // The accounts and the move survive on one honest participant's disk.
                if kind == Empty && seat == operators.seats[0] {
                    kind = OldBackup;
                }
                tracing::info!("node {node}: {kind:?}");
                let backup = match kind {
                    Intact => continue,
                    LastBackup => simulation.nodes[node].disk.clone(),
                    OldBackup => restore_disk(&snapshots[node], simulation.rng.random(), None),
                    Empty => MemoryDisk::new(),
                };
                operators.restore_backup(simulation, node, &backup, None);
            }
        }
    }

    /// Makes the faulty operator present old snapshots as its live disks, and so vote for too little.
    /// `join` would refuse a snapshot from before a recovery by its files, which no simulated disk has.
    fn roll_back_disks(&mut self, seat: OperatorId) {
        let Self { simulation, operators, snapshots, .. } = self;
        for (index, snapshot) in snapshots.iter().enumerate() {
            let node = &simulation.nodes[index];
            if node.context.operator == seat && read_tip(node, snapshot).is_some() {
                let abandoned_height = operators.find_abandoned_height(simulation, index, snapshot);
                tracing::info!("node {index}: rollback; abandoned from {abandoned_height:?}");
                if abandoned_height.is_none() {
                    simulation.nodes[index].disk = snapshot.copy_contents();
                }
            }
        }
    }

    fn recover_venue(&mut self, may_lose_data: bool) -> Result<(), Violation> {
        self.simulation.run_for(DISASTER_DOWNTIME)?;
        let Self { simulation, operators, .. } = self;
        let rng = &mut simulation.rng;
        operators.seats = OperatorId::ALL.into();
        operators.seats.shuffle(rng);
        if may_lose_data {
            operators.seats.truncate(rng.random_range(QUORUM..=OPERATOR_COUNT));
        }
        operators.lost_groups.clear();
        operators.crash_probability = choose_value(rng, &[0.0, 0.3]);
        operators.partial_application_count =
            rng.random_bool(0.3).then(|| rng.random_range(0..QUORUM));
        operators.faulty_operator =
            (may_lose_data && rng.random_bool(0.3)).then(|| operators.seats[1]);
        let (has_receipts, faulty_operator) = (rng.random::<bool>(), operators.faulty_operator);
        let headers = simulation.list_receipts().map(|receipt| receipt.certificate);
        let mut headers = Vec::from_iter(headers.filter(|_| has_receipts));
        headers.sort_by_key(|signed| {
            (signed.header.group, std::cmp::Reverse((signed.header.epoch, signed.header.height)))
        });
        headers.dedup_by_key(|signed| signed.header.group);
        operators.receipt_headers = headers;
        self.prepare_disks(may_lose_data);
        faulty_operator.into_iter().for_each(|seat| self.roll_back_disks(seat));
        let plan = self.operators.recover_venue(&mut self.simulation)?;
        self.record.record_plan(&self.simulation, &plan);
        for group in self.simulation.list_groups() {
            self.has_history_gap |= plan.find_missing_heights(group).is_some();
            let is_lost = plan.lost_groups.contains(&group);
            self.simulation
                .statistics
                .add_count(if is_lost { "lost groups" } else { "intact groups" }, 1);
        }
        self.crash_first_start()
    }

    /// Crashes nodes around their first vote, when they may not have stored the blocks that they fetched.
    fn crash_first_start(&mut self) -> Result<(), Violation> {
        let simulation = &mut self.simulation;
        simulation.heal_faults();
        let node_count = simulation.nodes.len();
        for node in 0..node_count {
            if simulation.rng.random() {
                let extra_delay = Duration::from_millis(simulation.rng.random_range(0..200));
                let fault = Fault::SlowStage { node, stage: StageKind::History, extra_delay };
                simulation.inject_fault(fault, DISASTER_DOWNTIME);
            }
        }
        for _ in 0..simulation.rng.random_range(0..4) {
            let node = simulation.rng.random_range(0..node_count);
            if simulation.rng.random_bool(0.7) {
                let is_voting = |other: &Simulation| {
                    other.get_status(node).is_some_and(|status| status.ordering.is_voting)
                };
                simulation.run_until(DISASTER_DOWNTIME, is_voting)?;
            }
            let delay =
                Duration::from_micros(choose_value(&mut simulation.rng, &[2_000, 20_000, 200_000]));
            let delay = delay.mul_f64(simulation.rng.random());
            simulation.run_for(delay)?;
            let nodes =
                (0..node_count).filter(|&other| other == node || simulation.rng.random_bool(0.3));
            let fault = Fault::LosePower(nodes.collect());
            simulation.inject_fault(fault, Duration::from_millis(1));
            simulation.statistics.add_count("crashes during a first start", 1);
        }
        Ok(())
    }

    fn check_trading(&mut self) -> Result<(), Violation> {
        let client = self.simulation.add_client(AccountId(0));
        for shard in [0, 1].map(ShardId) {
            let action = Action::Place(draw_order(&mut self.simulation.rng, shard));
            let submission = self.simulation.submit_for_account(client, shard, action);
            self.simulation.wait_for_receipt(submission, RESUMPTION_TIMEOUT)?;
        }
        Ok(())
    }

    /// Requires that each shard trades, that all nodes converge, and that history keeps the promises.
    fn check_venue(&mut self) -> Result<(), Violation> {
        self.check_trading()?;
        self.simulation.wait_for_convergence()?;
        self.record.check_history(&mut self.simulation)
    }
}
