//! A run in which a shard moves to its dedicated group, on nodes 4 to 7.

use crate::checker::Checker;
use crate::{Fault, GROUP, NodeIndex, Scenario, Simulation, Step};
use qcx_protocol::event::Action;
use qcx_protocol::{GroupId, OPERATOR_COUNT, ShardId, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

impl Simulation {
    /// Makes the administrators move `SimulationConfig::moved_shard`.
    pub fn start_shard_move(&mut self) {
        let shard = self.config.moved_shard.expect("the configuration has a moved_shard");
        self.submit_approved_actions(0, shard, vec![Action::MoveShard], Timestamp::MAX);
    }

    pub(crate) fn get_checker_mut(&mut self, group: GroupId) -> &mut Checker {
        if group == GROUP { &mut self.checker } else { &mut self.dedicated_checker }
    }

    pub(crate) fn list_groups(&self) -> Vec<GroupId> {
        [GROUP]
            .into_iter()
            .chain(self.config.moved_shard.map(ShardId::to_dedicated_group))
            .collect()
    }

    /// The node's index in the clients' topology, which a twin shares with its sibling.
    pub(crate) fn get_topology_index(&self, node: NodeIndex) -> usize {
        let context = &self.nodes[node].context;
        if context.group == GROUP { context.operator.index() } else { node }
    }
}

impl Scenario {
    /// Adds a move to a run with venue operations. The dedicated group gets the faults of another
    /// seed. They, and a burst of load, are concentrated on the steps of the move.
    pub fn generate_shard_move(seed: u64) -> Self {
        let (mut scenario, other) =
            (Self::generate(2 * seed + 1), Self::generate_trading(2 * seed));
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(4);
        let (config, heal_time) = (&mut scenario.config, scenario.heal_time);
        config.moved_shard = Some(ShardId(rng.random_range(0..config.shard_count)));
        // A replica of the dedicated group needs its operator's source node in order to converge.
        scenario.failed_node = None;
        let move_time = heal_time.mul_f64(rng.random());
        let move_duration =
            20 * (config.network.min_delay + config.max_sync_delay) + 40 * config.max_stage_delay;
        scenario.steps.push((move_time, Step::ShardMove));
        for (time, step) in other.steps {
            let Step::Fault(fault, duration) = step else { continue };
            let start = (move_time + move_duration.mul_f64(time.div_duration_f64(other.heal_time)))
                .min(heal_time);
            scenario.steps.push((
                start,
                Step::Fault(shift_to_dedicated_group(fault), duration.min(heal_time - start)),
            ));
        }
        for step in [Step::Operation, Step::Operation, Step::VenueOperation].iter().cycle().take(60)
        {
            let time = move_time.saturating_sub(move_duration / 4)
                + move_duration.mul_f64(2.0 * rng.random::<f64>());
            scenario.steps.push((time.min(heal_time), step.clone()));
        }
        scenario.steps.sort_by_key(|&(time, _)| time);
        scenario
    }
}

fn shift_to_dedicated_group(mut fault: Fault) -> Fault {
    let nodes = match &mut fault {
        Fault::Partition(links, _) => links.iter_mut().flat_map(|(from, to)| [from, to]).collect(),
        Fault::LosePower(nodes) => nodes.iter_mut().collect(),
        Fault::DegradeNetwork(_) | Fault::DropMessageKinds { .. } => Vec::new(),
        Fault::DisconnectClients(node)
        | Fault::Pause { node, .. }
        | Fault::SlowStage { node, .. }
        | Fault::AdvanceClock(node, _)
        | Fault::SetWallClockLead(node, _)
        | Fault::Kill(node)
        | Fault::FailSync { node, .. }
        | Fault::FillDisk { node, .. }
        | Fault::BackUpDisk(node)
        | Fault::DamageDisk(node, _) => vec![node],
    };
    nodes.into_iter().for_each(|node| *node += OPERATOR_COUNT);
    fault
}
