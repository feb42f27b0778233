//! The single fault of a benchmark run.

use super::{Route, Testbed};
use anyhow::{Context, Result};
use clap::ValueEnum;
use qcx_cluster::{Node, NodeCommand};
use qcx_protocol::OperatorId;
use qcx_workload::Row;
use qcx_workload::driver::Progress;
use serde::Serialize;
use std::thread::JoinHandle;

const TRIGGER_FILE: &str = "adversary-trigger";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL
    Kill,
    /// SIGSTOP
    Pause,
    /// No traffic to or from the operator
    Partition,
    /// SIGKILL and an immediate restart with an empty disk
    Wipe,
    /// No operator is faulty. A busy account floods all nodes with invalid signatures
    InvalidSignatures,
    SlowLeader,
    Reorder,
    Censor,
    Equivocate,
    Forge,
    WithholdQuorum,
    Flood,
    InflateBlocks,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Fault")]
pub struct FaultOptions {
    /// A fault of one operator
    #[arg(long, value_name = "NAME")]
    fault: Option<Fault>,
    /// The time of the fault in the timed phase [default: a third of its length]
    #[arg(long, value_name = "N", requires = "fault", conflicts_with = "ordered")]
    fault_at_seconds: Option<u32>,
    /// The faulty operator
    #[arg(long, value_name = "INDEX", default_value = "3", value_parser = parse_operator)]
    fault_operator: OperatorId,
    /// With `--fault wipe`, kill another operator as soon as the wiped one votes again
    #[arg(long, requires = "fault")]
    kill_after_recovery: bool,
    /// With `--fault wipe`, kill another operator this long after it, even if the wiped one does not vote yet
    #[arg(long, value_name = "N", requires = "fault", conflicts_with = "kill_after_recovery")]
    kill_after_seconds: Option<u32>,
}

fn parse_operator(text: &str) -> Result<OperatorId> {
    Ok(text.parse::<u8>()?.try_into()?)
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct FaultReport {
    pub name: Fault,
    pub operator: OperatorId,
    pub at_seconds: f64,
    /// Events that were due and had no receipt when the fault began. 0 with `--ordered`.
    pub events_in_flight: u64,
    /// From a wipe until all of the operator's replicas voted again, if they did during the load.
    pub recovery_seconds: Option<f64>,
    pub killed_operator: Option<OperatorId>,
}

impl FaultOptions {
    pub fn is_route_affected(&self, route: Route) -> bool {
        self.fault == Some(Fault::Partition) && route.has_endpoint(self.fault_operator)
    }

    /// An operator that no fault affects.
    pub fn get_healthy_operator(&self) -> OperatorId {
        self.fault_operator.peers()[0]
    }

    /// For a Byzantine fault, makes the operator's nodes run the adversary, dormant until triggered.
    pub fn install_adversary(&self, testbed: &mut Testbed) -> Result<()> {
        use Fault::*;
        let adversary = self
            .fault
            .filter(|fault| !matches!(fault, Kill | Pause | Partition | Wipe | InvalidSignatures));
        let Some(name) = adversary.and_then(|fault| fault.to_possible_value()) else {
            return Ok(());
        };
        testbed.install_adversary(self.fault_operator, name.get_name())
    }
}

impl Testbed {
    /// Makes the operator's nodes run the adversary `name`, dormant until `trigger_adversary`.
    pub fn install_adversary(&mut self, operator: OperatorId, name: &str) -> Result<()> {
        let mut arguments =
            ["node", "--adversary", name, "--trigger-file"].map(Into::into).to_vec();
        arguments.push(self.cluster.directory.join(TRIGGER_FILE).into());
        let command = NodeCommand {
            executable: std::env::current_exe()?,
            arguments,
            environment: Vec::new(),
        };
        for node in self.cluster.iter_operator_nodes(operator) {
            node.command = command.clone();
        }
        Ok(())
    }

    pub fn trigger_adversary(&self) -> Result<()> {
        Ok(std::fs::write(self.cluster.directory.join(TRIGGER_FILE), "")?)
    }
}

pub struct FaultInjector<'a> {
    pub options: &'a FaultOptions,
    /// The timed rows, or `None` if their send times are ignored.
    pub schedule: Option<&'a [Row]>,
    pub report: Option<FaultReport>,
    pub flood_thread: Option<JoinHandle<Result<()>>>,
}

impl FaultInjector<'_> {
    /// `progress` is of the timed phase.
    pub fn on_progress(&mut self, testbed: &mut Testbed, progress: &Progress) -> Result<()> {
        let Some(name) = self.options.fault else { return Ok(()) };
        let (operator, seconds) = (self.options.fault_operator, progress.elapsed.as_secs_f64());
        if let Some(thread) = self.flood_thread.take_if(|thread| thread.is_finished()) {
            thread
                .join()
                .expect("the flood does not panic")
                .context("the signature flood ended")?;
        }
        if let Some(report) = &mut self.report {
            let is_recovering = name == Fault::Wipe && report.recovery_seconds.is_none();
            if is_recovering && testbed.is_operator_serving(operator) {
                report.recovery_seconds = Some(seconds - report.at_seconds);
            }
            let is_kill_due = match self.options.kill_after_seconds {
                Some(delay) => seconds >= report.at_seconds + f64::from(delay),
                None => self.options.kill_after_recovery && report.recovery_seconds.is_some(),
            };
            if is_kill_due && report.killed_operator.is_none() {
                let killed = *report.killed_operator.insert(operator.peers()[2]);
                testbed.control_operator(killed, Node::kill)?;
            }
        } else if let Some(events_in_flight) = self.count_in_flight_if_due(progress) {
            self.inject_fault(testbed, name)?;
            self.report = Some(FaultReport {
                name,
                operator,
                at_seconds: seconds,
                events_in_flight,
                recovery_seconds: None,
                killed_operator: (name == Fault::Kill).then_some(operator),
            });
        }
        Ok(())
    }

    fn count_in_flight_if_due(&self, progress: &Progress) -> Option<u64> {
        let Some(rows) = self.schedule else {
            return (progress.completed_count >= progress.total_count / 3).then_some(0);
        };
        let elapsed_us = progress.elapsed.as_micros() as i64;
        let due_count = rows.partition_point(|row| row.time_us <= elapsed_us) as u64;
        let fault_at_us =
            self.options.fault_at_seconds.map(|seconds| i64::from(seconds) * 1_000_000);
        let is_due = elapsed_us > fault_at_us.unwrap_or(rows.last()?.time_us / 3);
        is_due.then_some(due_count.saturating_sub(progress.completed_count))
    }

    fn inject_fault(&mut self, testbed: &mut Testbed, fault: Fault) -> Result<()> {
        let operator = self.options.fault_operator;
        match fault {
            Fault::Kill => testbed.control_operator(operator, Node::kill),
            Fault::Pause => testbed.control_operator(operator, Node::pause),
            Fault::Partition => testbed.block_routes(|route| route.has_endpoint(operator)),
            Fault::Wipe => {
                testbed.control_operator(operator, Node::wipe)?;
                testbed.control_operator(operator, Node::start)
            }
            Fault::InvalidSignatures => {
                testbed.start_signature_flood().map(|thread| self.flood_thread = Some(thread))
            }
            Fault::SlowLeader
            | Fault::Reorder
            | Fault::Censor
            | Fault::Equivocate
            | Fault::Forge
            | Fault::WithholdQuorum
            | Fault::Flood
            | Fault::InflateBlocks => testbed.trigger_adversary(),
        }
    }
}
