//! The options and the first and last steps that `chaos` and `procedure` share.

use crate::options::{DriverOptions, WorkloadOptions};
use crate::report::{Observations, OutputOptions, Run};
use crate::testbed::{ClusterOptions, Testbed};
use anyhow::Result;
use qcx_workload::Workload;
use qcx_workload::driver::{LoadOptions, LoadResult};
use std::time::Duration;

#[derive(clap::Args)]
#[command(mut_group("source", |group| group.required(false)))]
#[command(mut_arg("profile", |profile| profile.help("A generated workload [default: small]")))]
pub struct LocalRunOptions {
    #[command(flatten)]
    pub source: WorkloadOptions,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    driver: DriverOptions,
    #[command(flatten)]
    output: OutputOptions,
}

impl LocalRunOptions {
    pub fn prepare_run(&self) -> Result<(Workload, LoadOptions)> {
        self.output.create_files()?;
        eprintln!("seed {}", self.source.seed);
        Ok((self.source.load_workload()?, self.driver.to_load_options(&self.source)))
    }

    /// Stops the cluster, checks `result` and prints the report. A node that exited is a failure.
    pub fn finish_run(
        &self,
        mut testbed: Testbed,
        workload: &Workload,
        result: &LoadResult,
        mut observations: Observations,
    ) -> Result<()> {
        observations.failures.extend(testbed.list_exited_nodes(None)?);
        let (source, genesis) = (&self.source, &testbed.cluster.genesis.clone());
        drop(testbed);
        let round_trip = self.cluster.get_conditions()?.round_trip;
        Run { source, workload, genesis, result, round_trip, clock_tolerance: Duration::ZERO }
            .check_and_report(&self.output, observations)
    }
}
