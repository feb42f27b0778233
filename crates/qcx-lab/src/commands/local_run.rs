//! The options and the first and last steps that `bench`, `chaos` and `procedure` share.

use crate::options::{DriverOptions, WorkloadOptions};
use crate::report::{Observations, OutputOptions, Run};
use crate::testbed::{ClusterOptions, Testbed};
use anyhow::Result;
use qcx_workload::Workload;
use qcx_workload::driver::{LoadOptions, LoadResult};
use std::time::Duration;

#[derive(clap::Args)]
pub struct LocalRunOptions {
    #[command(flatten)]
    pub source: WorkloadOptions,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub driver: DriverOptions,
    #[command(flatten)]
    pub output: OutputOptions,
}

impl LocalRunOptions {
    /// Reports invalid options before the slow generation of the workload.
    pub fn prepare_run(&self) -> Result<(Workload, LoadOptions)> {
        self.cluster.get_conditions()?;
        self.output.create_files()?;
        eprintln!("seed {}", self.source.seed);
        Ok((self.source.load_workload()?, self.driver.to_load_options(&self.source)))
    }

    /// Stops the cluster, checks `result` and prints the report. A node that exited is a failure,
    /// unless the run's fault killed it.
    pub fn finish_run(
        &self,
        mut testbed: Testbed,
        workload: &Workload,
        result: &LoadResult,
        mut observations: Observations,
    ) -> Result<()> {
        let killed_operator = observations.fault.and_then(|fault| fault.killed_operator);
        observations.failures.extend(testbed.list_exited_nodes(killed_operator)?);
        let (source, genesis) = (&self.source, &testbed.cluster.genesis.clone());
        drop(testbed);
        let round_trip = self.cluster.get_conditions()?.round_trip;
        Run { source, workload, genesis, result, round_trip, clock_tolerance: Duration::ZERO }
            .check_and_report(&self.output, observations)
    }
}
