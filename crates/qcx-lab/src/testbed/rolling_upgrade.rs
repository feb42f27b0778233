//! The procedure that upgrades one operator at a time to a `qcx` with the feature `next-rules`.
//!
//! The load keeps the SDK of this release throughout, as the clients of a real venue do.

use super::procedures::{
    STEP_TIMEOUT, approve_proposal, connect_workload_accounts, record_receipt, run_command,
};
use anyhow::{Context, Result, bail, ensure};
use qcx_client::{ClientError, Execution, SubmissionFailure, Wait};
use qcx_cluster::Cluster;
use qcx_protocol::OrderNumber;
use qcx_protocol::event::Event;
use qcx_protocol::outcome::SkipCause;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::testing::{create_echo_action, create_echo_outcome};
use qcx_reference::ClientLog;
use qcx_workload::Workload;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

const ECHO_VALUE: u64 = 6;
/// Each step installs the next release (`true`) or this one on a node. Operator 1 rolls back while
/// its data directory holds what the next release wrote.
const STEPS: [(usize, bool); 6] =
    [(0, true), (1, true), (2, true), (1, false), (3, true), (1, true)];
/// The least time for which each mix of releases carries the load.
const TRADING_DURATION: Duration = Duration::from_secs(1);

pub struct RollingUpgrade<'a> {
    workload: &'a Workload,
    next_executable: &'a Path,
    /// All attempts of the new action share it, so the last one shows that none used it.
    echo_number: OrderNumber,
}

impl<'a> RollingUpgrade<'a> {
    pub fn new(workload: &'a Workload, next_executable: &'a Path) -> Result<Self> {
        let echo_number = OrderNumber(UNIX_EPOCH.elapsed()?.as_micros().try_into()?);
        Ok(Self { workload, next_executable, echo_number })
    }

    /// Returns the record of the activation's events, which no client of the workload receives.
    pub fn run_steps(&self, cluster: &mut Cluster) -> Result<ClientLog> {
        let own_executable = cluster.nodes[0].command.executable.clone();
        let mut submission = None;
        for (index, is_upgrade) in STEPS {
            let node = &mut cluster.nodes[index];
            node.command.executable =
                if is_upgrade { self.next_executable.into() } else { own_executable.clone() };
            node.restart()?;
            node.wait_until_ready(STEP_TIMEOUT)?;
            eprintln!("{} runs {}", node.name(), node.command.executable.display());
            std::thread::sleep(TRADING_DURATION);
            // The administrators use node 0's `qcx`, which is the next release from the first step.
            let submission = match &submission {
                Some(submission) => submission,
                None => submission.insert(approve_proposal(cluster, "admin activate-rules")?),
            };
            self.check_refusal(cluster, submission)?;
            match self.submit_echo(cluster)? {
                Err(ClientError::Submission {
                    failure: SubmissionFailure::TagRefused(SkipCause::UnsupportedEvent),
                    ..
                }) => {}
                result => bail!("the new action gave {result:?}; expected unsupported_event"),
            }
        }
        let submission = submission.expect("STEPS is not empty");
        run_command(&cluster.nodes[0], &format!("{submission} --receipt receipts/"))?;
        eprintln!("rules version {} is active", RulesVersion::LATEST.to_number() + 1);
        std::thread::sleep(TRADING_DURATION);
        let mut log = ClientLog::default();
        for entry in cluster.nodes[0].directory.join("receipts").read_dir()? {
            record_receipt(&mut log, &entry?.path())?;
        }
        Ok(log)
    }

    /// Must follow the load, because this release's reference matcher cannot replay the new action.
    pub fn execute_new_action(&self, cluster: &Cluster) -> Result<()> {
        let execution = self.submit_echo(cluster)?.context("the new action did not execute")?;
        ensure!(!execution.is_resubmission, "the new action executed before the activation");
        let (outcome, expected) = (execution.outcome(), create_echo_outcome(ECHO_VALUE));
        ensure!(*outcome == expected, "the new action gave {outcome:?}; expected {expected:?}");
        eprintln!("the new action has executed");
        Ok(())
    }

    /// Checks that `submission` fails while a node runs this release, and names exactly those nodes.
    fn check_refusal(&self, cluster: &Cluster, submission: &str) -> Result<()> {
        let nodes = cluster.nodes.iter();
        let expected = Vec::from_iter(
            nodes.clone().map(|node| node.command.executable != self.next_executable),
        );
        if !expected.contains(&true) {
            return Ok(());
        }
        let Err(error) = run_command(&cluster.nodes[0], submission) else {
            bail!("the activation was sent before the upgrade of every node");
        };
        let message = error.to_string();
        let is_named =
            nodes.map(|node| message.contains(&format!("{} has rules", node.info.client_address)));
        ensure!(is_named.eq(expected), "the refusal names other nodes than expected: {message}");
        Ok(())
    }

    fn submit_echo(&self, cluster: &Cluster) -> Result<Result<Execution, ClientError>> {
        let row = self.workload.rows.first().context("the workload has no row")?;
        let (account, shard) = connect_workload_accounts(cluster)?(row)?;
        let event = Event::new(self.echo_number, create_echo_action(ECHO_VALUE));
        Ok(account.submit_event(shard, event).wait())
    }
}
