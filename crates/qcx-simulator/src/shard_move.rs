//! A run in which shards move to added groups, on nodes 4 and up.

use crate::checker::Checker;
use crate::{Fault, GROUP, NodeIndex, Scenario, Simulation, Step};
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::event::Action;
use qcx_protocol::shard_move::{DEFINED_GROUP_IDS, MovePlan, ReadinessCertificate};
use qcx_protocol::topology::{AddedGroup, NodeAddress, Topology};
use qcx_protocol::{GroupId, OPERATOR_COUNT, OperatorId, QUORUM, ShardId, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Default)]
pub(crate) struct MoveProgress {
    /// An index into `SimulationConfig::added_groups`.
    next_group_index: usize,
    /// The events of the latest plan that have no result.
    pending_count: usize,
}

/// Returns a value for `SimulationConfig::added_groups` from each group's shards.
pub fn define_added_groups(group_shards: &[&[u16]]) -> Vec<AddedGroup> {
    let groups = DEFINED_GROUP_IDS.map(GroupId).zip(group_shards).map(|(group, shards)| {
        AddedGroup { group, shards: shards.iter().copied().map(ShardId).collect() }
    });
    groups.collect()
}

/// A dedicated group among `added_groups` has only its nodes, as in a real topology.
pub(crate) fn create_topology(added_groups: &[AddedGroup]) -> Topology {
    let groups = [GROUP].into_iter().chain(added_groups.iter().map(|added| added.group));
    let nodes = groups.flat_map(|group| {
        OperatorId::ALL.map(|operator| NodeAddress {
            operator,
            groups: vec![group],
            client_address: String::new(),
            peer_address: String::new(),
        })
    });
    let defined = added_groups.iter().filter(|added| added.group.get_dedicated_shard().is_none());
    Topology {
        version: added_groups.len() as u64,
        added_groups: defined.cloned().collect(),
        ..Topology::new(nodes.collect())
    }
}

impl Simulation {
    /// Makes the administrators start each of `SimulationConfig::added_groups` in turn.
    pub fn start_shard_move(&mut self) {
        self.moves.next_group_index = 0;
        self.submit_next_plan();
    }

    /// Makes an administrator announce each added group's plan, as `qcx submit` does before it.
    pub fn announce_shard_move(&mut self) {
        let key = qcx_protocol::testing::derive_test_key("administrator", 0);
        let core = &mut self.clients[0].core;
        let key = core.add_key(key);
        for added in &self.config.added_groups {
            core.announce_move(key, added.group).expect("the key was added");
        }
        self.schedule_flush(0);
    }

    /// Submits the action with which releases up to 0.3.0 moved `shard` to its dedicated group.
    pub fn start_dedicated_move(&mut self, shard: ShardId) {
        self.submit_approved_actions(0, shard, vec![Action::MoveShard], Timestamp::MAX);
    }

    pub(crate) fn continue_shard_moves(&mut self) {
        self.moves.pending_count -= 1;
        if self.moves.pending_count == 0 {
            self.submit_next_plan();
        }
    }

    fn submit_next_plan(&mut self) {
        self.moves.next_group_index += 1;
        let mut nodes = self.nodes.chunks(OPERATOR_COUNT).skip(self.moves.next_group_index);
        let Some(nodes) = nodes.next() else { return };
        let definition = nodes[0].context.definition.clone().expect("the group is an added one");
        let signatures = nodes[..QUORUM].iter().map(|node| OperatorSignature {
            operator: node.context.operator,
            signature: node.context.sign(&*definition),
        });
        let certificate = ReadinessCertificate {
            definition: (*definition).clone(),
            signer_epoch: nodes[0].context.committees.get_epoch(),
            signatures: signatures.collect(),
        };
        let action = Action::MoveShards(Box::new(MovePlan { groups: vec![certificate] }));
        for shard in definition.iter_shards() {
            self.moves.pending_count += 1;
            self.submit_approved_actions(0, shard, vec![action.clone()], Timestamp::MAX);
        }
    }

    pub(crate) fn get_checker_mut(&mut self, group: GroupId) -> &mut Checker {
        self.added_checkers.get_mut(&group).unwrap_or(&mut self.checker)
    }

    pub(crate) fn list_groups(&self) -> Vec<GroupId> {
        [GROUP].into_iter().chain(self.added_checkers.keys().copied()).collect()
    }

    pub(crate) fn find_node(&self, group: GroupId, operator: OperatorId) -> NodeIndex {
        let mut contexts = self.nodes.iter().map(|node| &node.context);
        let index = contexts.position(|other| (other.group, other.operator) == (group, operator));
        index.expect("each operator has a node of each group")
    }

    /// The node's index in the clients' topology, which a twin shares with its sibling.
    pub(crate) fn get_topology_index(&self, node: NodeIndex) -> usize {
        let context = &self.nodes[node].context;
        if context.group == GROUP { context.operator.index() } else { node }
    }
}

impl Scenario {
    /// Adds moves to a run with venue operations: one shard, both, or one and then both, which merges
    /// two groups. The added groups get the faults of another seed. They, and a burst of load, are
    /// concentrated on the steps of the moves.
    pub fn generate_shard_move(seed: u64) -> Self {
        let (mut scenario, other) =
            (Self::generate(2 * seed + 1), Self::generate_trading(2 * seed));
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(4);
        let (config, heal_time) = (&mut scenario.config, scenario.heal_time);
        let (single, all) =
            ([rng.random_range(0..config.shard_count)], Vec::from_iter(0..config.shard_count));
        config.added_groups = match seed % 3 {
            0 => define_added_groups(&[&single]),
            1 => define_added_groups(&[&all]),
            _ => define_added_groups(&[&single, &all]),
        };
        let group_count = config.added_groups.len();
        // A replica of an added group needs its operator's source nodes in order to converge.
        scenario.failed_node = None;
        let move_time = heal_time.mul_f64(rng.random());
        let move_duration = group_count as u32
            * (20 * (config.network.min_delay + config.max_sync_delay)
                + 40 * config.max_stage_delay);
        if rng.random_bool(0.8) {
            let notice_delay = move_duration.mul_f64(rng.random());
            scenario.steps.push((move_time.saturating_sub(notice_delay), Step::MoveNotice));
        }
        scenario.steps.push((move_time, Step::ShardMove));
        for (time, step) in other.steps {
            let Step::Fault(fault, duration) = step else { continue };
            let start = (move_time + move_duration.mul_f64(time.div_duration_f64(other.heal_time)))
                .min(heal_time);
            let fault = shift_to_added_group(fault, rng.random_range(1..=group_count));
            scenario.steps.push((start, Step::Fault(fault, duration.min(heal_time - start))));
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

fn shift_to_added_group(mut fault: Fault, group_index: usize) -> Fault {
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
    nodes.into_iter().for_each(|node| *node += group_index * OPERATOR_COUNT);
    fault
}
