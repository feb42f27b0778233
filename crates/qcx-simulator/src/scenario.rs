//! Draws a run from a seed. Each seed enables its own subset of the fault kinds (swarm testing),
//! because some bugs need one kind many times and others need a rare combination.

use crate::workload::choose_value;
use crate::*;
use qcx_protocol::OPERATOR_COUNT;
use qcx_protocol::genesis::GENESIS_FORMAT_VERSION;
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

/// Marks the rare runs whose load is high enough to fill the replicas' bounded buffers.
const HEAVY_CLIENT_COUNT: usize = 8;
/// A downtime that outlasts any run.
const PERMANENT: Duration = Duration::from_secs(1_000_000);

#[derive(Clone, Debug)]
pub enum Step {
    Fault(Fault, Duration),
    /// See `Simulation::start_random_operation`.
    Operation,
    /// See `Simulation::start_venue_operation`.
    VenueOperation,
    /// See `Simulation::start_control_operation`.
    ControlOperation,
    /// See `Simulation::start_rules_activation`.
    RulesActivation,
    /// See `Simulation::announce_shard_move`.
    MoveNotice,
    /// See `Simulation::start_shard_move`.
    ShardMove,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub config: SimulationConfig,
    /// In time order. Times count from the creation of the accounts.
    pub steps: Vec<(Duration, Step)>,
    /// Every fault of `steps` has ended at this time.
    pub heal_time: Duration,
    /// Stops for good at `heal_time`, so that progress needs each of the other three.
    pub failed_node: Option<NodeIndex>,
    /// Whether all nodes lose power at the moment that a client obtains its last receipt.
    pub has_final_power_loss: bool,
    /// Receives no old blocks before `heal_time`, so that it catches up by checkpoints.
    pub checkpoint_only_node: Option<NodeIndex>,
}

/// One seed in nine starts under older rules, and activates the latest at one of its steps.
pub fn run_seed(seed: u64) -> Result<Statistics, Violation> {
    let mut scenario = Scenario::generate(seed);
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(5);
    if rng.random_ratio(1, 9) {
        let (activation_time, _) = scenario.steps[rng.random_range(0..scenario.steps.len())];
        let rules_version = rng.random_range(1..GENESIS_FORMAT_VERSION);
        scenario = scenario.with_rules_activation(rules_version, activation_time);
    }
    scenario.run(None)
}

pub(crate) fn catch_panic(
    run: impl FnOnce() -> Result<Statistics, Violation>,
) -> Result<Statistics, Violation> {
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|payload| {
        let literal = payload.downcast_ref::<&str>().map(|&text| text.to_owned());
        let description = payload.downcast_ref().cloned().or(literal).unwrap_or_default();
        Err(Violation { check: Check::Panic, description })
    })
}

impl Scenario {
    /// An odd seed adds a second shard and venue operations to the run of `generate_trading`.
    pub fn generate(seed: u64) -> Self {
        let mut scenario = Self::generate_trading(seed);
        if seed.is_multiple_of(2) {
            return scenario;
        }
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(3);
        scenario.config.shard_count = 2;
        let step_times: Vec<_> = scenario.steps.iter().map(|&(time, _)| time).collect();
        for _ in 0..choose_value(&mut rng, &[10, 40, 120]) {
            let lead_time = scenario.heal_time.mul_f64(rng.random::<f64>().powi(4));
            let time = choose_value(&mut rng, &step_times).saturating_sub(lead_time);
            scenario.steps.push((time, Step::VenueOperation));
        }
        scenario.steps.sort_by_key(|&(time, _)| time);
        scenario
    }

    pub fn generate_trading(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1);
        let config = draw_config(seed, &mut rng);
        let view_time =
            3 * config.network.min_delay + config.max_sync_delay + 2 * config.max_stage_delay;
        let heal_time =
            choose_milliseconds(&mut rng, &[50, 300, 1000, 1000, 4000]) + 10 * view_time;
        let mut kinds = FAULT_GENERATORS.to_vec();
        kinds.shuffle(&mut rng);
        kinds.truncate(choose_value(&mut rng, &[1, 2, 3, 4, 6, FAULT_GENERATORS.len()]));
        let damaged_node = rng.random_range(0..OPERATOR_COUNT);
        let mut steps = Vec::new();
        let mut transition_times = Vec::new();
        for _ in 0..choose_value(&mut rng, &[2, 4, 8, 16]) {
            let start = heal_time.mul_f64(rng.random());
            let duration = heal_time.mul_f64(rng.random::<f64>().powi(3)).min(heal_time - start);
            let mut fault =
                choose_value(&mut rng, &kinds)(rng.random_range(0..OPERATOR_COUNT), &mut rng);
            if let Fault::DamageDisk(node, _) = &mut fault {
                *node = damaged_node;
                steps.push((
                    start.mul_f64(rng.random()),
                    Step::Fault(Fault::BackUpDisk(*node), Duration::ZERO),
                ));
            }
            steps.push((start, Step::Fault(fault, duration)));
            transition_times.extend([start, start, start + duration]);
        }
        // Signatures dominate the cost of a run, so the load comes in bursts around the moments at
        // which faults start and end. The shard is idle at the others.
        for _ in 0..choose_value(&mut rng, &[0, 3, 10, 20]) {
            let start = choose_value(&mut rng, &transition_times).saturating_sub(6 * view_time);
            for _ in 0..rng.random_range(1..=16) {
                let time = start + (8 * view_time).mul_f64(rng.random());
                steps.push((time.min(heal_time), Step::Operation));
            }
        }
        // A steady load makes a stopped node lag far enough to need a checkpoint.
        let is_heavy = config.client_count == HEAVY_CLIENT_COUNT;
        for _ in 0..if is_heavy { 5000 } else { choose_value(&mut rng, &[0, 0, 20, 200]) } {
            steps.push((heal_time.mul_f64(rng.random()), Step::Operation));
        }
        steps.sort_by_key(|&(time, _)| time);
        let has_damage = steps.iter().any(|(_, step)| is_disk_damage(step));
        let failed_node = (!has_damage && rng.random_bool(0.3)).then_some(damaged_node);
        Self {
            config,
            steps,
            heal_time,
            failed_node,
            has_final_power_loss: rng.random(),
            checkpoint_only_node: rng.random_bool(0.25).then_some(damaged_node),
        }
    }

    /// Starts under the older `rules_version`, and activates the latest rules at `activation_time`.
    pub fn with_rules_activation(mut self, rules_version: u32, activation_time: Duration) -> Self {
        self.config.genesis_format_version = rules_version;
        self.steps.push((activation_time, Step::RulesActivation));
        self.steps.sort_by_key(|&(time, _)| time);
        self
    }

    /// An adversary is the one fault, so with it no disk is damaged and no node stops for good.
    pub fn run(self, adversary: Option<Adversary>) -> Result<Statistics, Violation> {
        self.run_with(adversary, Simulation::start_random_operation)
    }

    /// Like `run`, and calls `start_operation` for each `Step::Operation`.
    pub fn run_with(
        mut self,
        adversary: Option<Adversary>,
        mut start_operation: impl FnMut(&mut Simulation),
    ) -> Result<Statistics, Violation> {
        if adversary.is_some() {
            self.steps.retain(|(_, step)| !is_disk_damage(step));
            self.failed_node = None;
        }
        catch_panic(|| {
            tracing::info!(?self.checkpoint_only_node, ?self.config);
            let mut simulation = Simulation::start(self.config, adversary)?;
            simulation.set_message_filter(move |_, recipient, message| {
                let is_chain =
                    matches!(message, PeerMessage::Ordering(OrderingMessage::Chain { .. }));
                !is_chain || Some(recipient) != self.checkpoint_only_node
            });
            let start = simulation.now();
            for (time, step) in self.steps {
                simulation.run_for(start + time - simulation.now())?;
                match step {
                    Step::Fault(fault, duration) => simulation.inject_fault(fault, duration),
                    Step::Operation => start_operation(&mut simulation),
                    Step::ControlOperation => simulation.start_control_operation(),
                    Step::RulesActivation => simulation.start_rules_activation(),
                    Step::MoveNotice => simulation.announce_shard_move(),
                    Step::ShardMove => simulation.start_shard_move(),
                    Step::VenueOperation => simulation.start_venue_operation(),
                }
            }
            simulation.run_for(start + self.heal_time - simulation.now())?;
            simulation.heal_faults();
            if let Some(node) = self.failed_node {
                simulation.inject_fault(Fault::Kill(node), PERMANENT);
            }
            simulation.check_liveness()?;
            if self.has_final_power_loss {
                simulation.wait_for_clients()?;
                let nodes = (0..simulation.nodes.len()).collect();
                simulation.inject_fault(Fault::LosePower(nodes), Duration::ZERO);
            }
            simulation.finish()
        })
    }
}

fn is_disk_damage(step: &Step) -> bool {
    matches!(step, Step::Fault(Fault::DamageDisk(..), _))
}

fn choose_milliseconds(rng: &mut ChaCha8Rng, values: &[u64]) -> Duration {
    Duration::from_millis(choose_value(rng, values))
}

fn choose_microseconds(rng: &mut ChaCha8Rng, values: &[u64]) -> Duration {
    Duration::from_micros(choose_value(rng, values))
}

fn draw_config(seed: u64, rng: &mut ChaCha8Rng) -> SimulationConfig {
    let mut config = SimulationConfig {
        shard_count: choose_value(rng, &[1, 1, 2]),
        client_count: if rng.random_bool(0.01) { HEAVY_CLIENT_COUNT } else { 2 },
        checkpoint_interval: choose_value(rng, &[200, 600, 2000]),
        network: NetworkConditions::with_delay(choose_microseconds(rng, &[50, 500, 3000, 15_000])),
        max_stage_delay: choose_microseconds(rng, &[20, 200, 1000]),
        max_sync_delay: choose_microseconds(rng, &[200, 2000, 10_000]),
        max_clock_skew: choose_milliseconds(rng, &[0, 0, 2, 100, 1500, 60_000]),
        is_sealed: crate::config::is_sealed_seed(seed),
        ..SimulationConfig::new(seed)
    };
    config.network.is_reordering = rng.random_bool(0.3);
    config.replica.ordering.min_compact_entry_count = [0, 0, 128][(config.seed % 3) as usize];
    config.replica.ordering.min_unsealing_job_requests =
        [1, 2, 256][(config.seed / 7 % 3) as usize];
    config.replica.ordering.order_votes = !config.seed.is_multiple_of(5);
    config.replica.history.segment_bytes = choose_value(rng, &[32 << 10, 128 << 10, 1 << 20]);
    config.replica.history.min_stream_batch_count = [4, 16, 256, 4][(config.seed % 4) as usize];
    config.replica.history.memtable_entry_count = choose_value(rng, &[8, 64, 4096]);
    config
}

fn draw_partition(node: NodeIndex, rng: &mut ChaCha8Rng) -> Fault {
    let mut others: Vec<_> = (0..OPERATOR_COUNT).filter(|&other| other != node).collect();
    others.shuffle(rng);
    let mut links = match rng.random_range(0..3) {
        0 => list_links_between(&[node], &others),
        1 => list_links_between(&[node, others[0]], &others[1..]),
        _ => list_links_between(&[node], &others[1..]),
    };
    match rng.random_range(0..5) {
        // Even elements lead from the first set to the second, and odd ones back.
        direction @ (0 | 1) => links = links.into_iter().skip(direction).step_by(2).collect(),
        2 => links.retain(|_| rng.random()),
        _ => {}
    }
    Fault::Partition(
        links,
        choose_value(rng, &[LinkFailure::Drop, LinkFailure::Disconnect, LinkFailure::Buffer]),
    )
}

fn draw_degradation(_: NodeIndex, rng: &mut ChaCha8Rng) -> Fault {
    Fault::DegradeNetwork(NetworkConditions {
        retransmission_probability: 0.0,
        min_delay: choose_microseconds(rng, &[100, 2000, 50_000]),
        max_jitter: choose_milliseconds(rng, &[1, 20, 300]),
        bytes_per_second: None,
        loss_probability: choose_value(rng, &[0.0, 0.02, 0.2, 0.5]),
        duplicate_probability: choose_value(rng, &[0.0, 0.3]),
        is_reordering: rng.random(),
    })
}

fn draw_disk_damage(node: NodeIndex, rng: &mut ChaCha8Rng) -> Fault {
    Fault::DamageDisk(
        node,
        choose_value(rng, &[DiskDamage::Wipe, DiskDamage::CorruptByte, DiskDamage::Rollback]),
    )
}

const FAULT_GENERATORS: [fn(NodeIndex, &mut ChaCha8Rng) -> Fault; 13] = [
    draw_partition,
    draw_degradation,
    draw_disk_damage,
    |node, _| Fault::DisconnectClients(node),
    |node, rng| Fault::Pause { node, is_clock_frozen: rng.random_bool(0.3) },
    |node, rng| Fault::SlowStage {
        node,
        stage: choose_value(rng, &StageKind::ALL),
        extra_delay: choose_milliseconds(rng, &[5, 50, 1000]),
    },
    |node, rng| Fault::AdvanceClock(node, choose_milliseconds(rng, &[10, 500, 5000, 3_600_000])),
    |node, _| Fault::Kill(node),
    |_, rng| Fault::DropMessageKinds { probability: choose_value(rng, &[0.1, 0.3, 0.5]) },
    |node, _| Fault::LosePower(vec![node]),
    |_, _| Fault::LosePower((0..OPERATOR_COUNT).collect()),
    |node, rng| Fault::FailSync { node, successful_count: rng.random_range(0..8) },
    |node, rng| Fault::FillDisk {
        node,
        available_bytes: choose_value(rng, &[0, 16 << 10, 200 << 10]),
    },
];
