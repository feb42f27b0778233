//! The faults that a run can inject.

use crate::node::Input;
use crate::scheduler::Task;
use crate::{LinkFailure, NetworkConditions, NodeIndex, Simulation, StageKind};
use qcx_replica::ordering::OrderingInput;
use qcx_replica::{ClockOffset, ReplicaInput};
use qcx_storage::MemoryDisk;
use qcx_storage::disk::PAGE_SIZE;
use qcx_storage::wal::WAL_FILE_NAME;
use rand::RngExt;
use std::time::Duration;

/// Loss of durable data. The fault model allows it on one operator at a time, with no adversary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskDamage {
    Wipe,
    CorruptByte,
    /// Restores the latest `Fault::BackUpDisk`, or else the initialized disk.
    Rollback,
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// Blocks each `(sender, recipient)` link.
    Partition(Vec<(NodeIndex, NodeIndex)>, LinkFailure),
    DegradeNetwork(NetworkConditions),
    /// Drops every message of a random share of the (link, message kind) pairs.
    DropMessageKinds {
        probability: f64,
    },
    DisconnectClients(NodeIndex),
    /// A frozen clock, as in a suspended virtual machine, is behind afterwards.
    Pause {
        node: NodeIndex,
        is_clock_frozen: bool,
    },
    SlowStage {
        node: NodeIndex,
        stage: StageKind,
        extra_delay: Duration,
    },
    /// Lasts until the node restarts.
    AdvanceClock(NodeIndex, Duration),
    /// Steps the wall clock to this far ahead of true time. That lasts through restarts.
    SetWallClockLead(NodeIndex, Duration),
    /// Ends the process. Its unsynced writes stay in the page cache.
    Kill(NodeIndex),
    LosePower(Vec<NodeIndex>),
    /// Fails a later fsync. The node must halt, and then loses power, which tears that write.
    FailSync {
        node: NodeIndex,
        successful_count: u64,
    },
    FillDisk {
        node: NodeIndex,
        available_bytes: u64,
    },
    BackUpDisk(NodeIndex),
    /// Stops the node and damages its disk.
    DamageDisk(NodeIndex, DiskDamage),
}

impl Simulation {
    /// Starts `fault` now. It ends, or the stopped nodes restart, after `duration`.
    pub fn inject_fault(&mut self, fault: Fault, duration: Duration) {
        tracing::info!("at {:?}, for {duration:?}: {fault:?}", self.now());
        self.statistics.add_count("faults", 1);
        let (now, end) = (self.now(), self.now() + duration);
        match fault {
            Fault::Partition(links, failure) => self.block_links(&links, failure, end),
            Fault::DegradeNetwork(conditions) => self.network.degrade_until(conditions, end),
            Fault::DropMessageKinds { probability } => {
                self.network.drop_kinds_until(probability, end)
            }
            Fault::DisconnectClients(node) => self.close_node_connections(node, duration),
            Fault::Pause { node, is_clock_frozen } => {
                let node = &mut self.nodes[node];
                let Some(process) = &mut node.process else { return };
                if is_clock_frozen {
                    node.clock_origin =
                        node.clock_origin - end.saturating_sub(process.paused_until.max(now));
                }
                process.paused_until = process.paused_until.max(end);
            }
            Fault::SlowStage { node, stage, extra_delay } => {
                let Some(process) = &mut self.nodes[node].process else { return };
                let queue = &mut process.queues[stage as usize];
                (queue.extra_delay, queue.slow_until) = (extra_delay, end);
            }
            Fault::AdvanceClock(node, step) => {
                self.nodes[node].clock_origin = self.nodes[node].clock_origin + step
            }
            Fault::SetWallClockLead(index, lead) => {
                let node = &mut self.nodes[index];
                node.wall_clock_lead = lead;
                let offset = ClockOffset::from(lead) - node.initial_wall_clock_lead.into();
                let input = ReplicaInput::Ordering(OrderingInput::WallClockOffset(offset));
                self.enqueue_input(index, Input::Replica(input));
            }
            Fault::Kill(node) => self.stop_node(node, duration),
            Fault::LosePower(nodes) => {
                for node in nodes {
                    self.stop_node(node, duration);
                    self.nodes[node].disk.lose_power(self.rng.random());
                }
            }
            Fault::FailSync { node, successful_count } => {
                self.nodes[node].has_disk_fault = true;
                self.nodes[node].disk.fail_syncs_after(successful_count);
            }
            Fault::FillDisk { node, available_bytes } => {
                let node = &mut self.nodes[node];
                (node.has_disk_fault, node.disk_full_until) = (true, Some(end));
                node.disk.set_capacity(Some(node.disk.get_used_bytes() + available_bytes));
            }
            Fault::BackUpDisk(node) => {
                self.nodes[node].backup = self.nodes[node].disk.copy_contents()
            }
            Fault::DamageDisk(node, damage) => {
                self.stop_node(node, duration);
                self.damage_disk(node, damage);
            }
        }
    }

    /// Ends the network faults and pending I/O errors, and starts the stopped nodes.
    pub fn heal_faults(&mut self) {
        tracing::info!("at {:?}: healing", self.now());
        self.network.clear_faults();
        self.set_message_filter(|_, _, _| true);
        for node in 0..self.nodes.len() {
            self.nodes[node].disk.clear_faults();
            self.nodes[node].stopped_until = Duration::ZERO;
            self.start_node(node);
        }
    }

    fn block_links(
        &mut self,
        links: &[(NodeIndex, NodeIndex)],
        failure: LinkFailure,
        end: Duration,
    ) {
        for &(node, peer) in links {
            self.network.block_link((node, peer), failure, end);
            if failure == LinkFailure::Disconnect {
                for (time, is_connected) in [(self.now(), false), (end, true)] {
                    self.scheduler
                        .schedule_task(time, Task::ReportLink { node, peer, is_connected });
                }
            }
        }
    }

    fn damage_disk(&mut self, index: NodeIndex, damage: DiskDamage) {
        self.statistics.add_count("damaged disks", 1);
        let node = &mut self.nodes[index];
        let may_be_undetectable = match damage {
            DiskDamage::Wipe => {
                node.disk = MemoryDisk::new();
                node.stored_sealing_seeds.clear();
                false
            }
            // The log repairs one page, so half of its damage also hits the preceding page. In the
            // last group, that can look like a torn write, and so is a rollback.
            DiskDamage::CorruptByte => {
                let position = node.disk.corrupt_random_byte(self.rng.random());
                tracing::info!("corrupted {position:?}");
                let second_offset = position
                    .filter(|(file_name, offset)| file_name == WAL_FILE_NAME && offset % 2 == 1)
                    .and_then(|(_, offset)| offset.checked_sub(PAGE_SIZE as u64));
                second_offset
                    .inspect(|&offset| node.disk.corrupt_byte(WAL_FILE_NAME, offset))
                    .is_some()
            }
            DiskDamage::Rollback => {
                node.disk = node.backup.copy_contents();
                true
            }
        };
        if may_be_undetectable {
            let (group, operator) = (node.context.group, node.context.operator);
            self.get_checker_mut(group).record_rollback(operator);
        }
    }
}
