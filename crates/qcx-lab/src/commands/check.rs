//! `qcx-lab check`

use super::load::{RunIdentity, ShareRecord};
use crate::report::{Observations, OutputOptions, Run};
use anyhow::{Context, Result, ensure};
use qcx_protocol::codec;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(clap::Args)]
pub struct Arguments {
    /// The record of every share of one run
    #[arg(value_name = "RECORD", required = true)]
    records: Vec<PathBuf>,
    /// The largest difference between the load generators' clocks
    #[arg(long, value_name = "N", default_value_t = 100)]
    clock_tolerance_ms: u32,
    /// The round-trip time between the operators, which widens the fair-order window
    #[arg(long, value_name = "N", default_value_t = 0)]
    rtt_ms: u32,
    #[command(flatten)]
    output: OutputOptions,
}

fn read_record(path: &Path) -> Result<ShareRecord> {
    let read = || anyhow::Ok(codec::decode(&std::fs::read(path)?)?);
    read().with_context(|| format!("cannot read the record {}", path.display()))
}

pub fn run(arguments: Arguments) -> Result<()> {
    arguments.output.create_files()?;
    let ShareRecord { identity, share_index, mut result } = read_record(&arguments.records[0])?;
    let mut indexes = vec![share_index];
    for path in &arguments.records[1..] {
        let record = read_record(path)?;
        ensure!(
            record.identity == identity,
            "{} has another genesis, workload, group or share count",
            path.display()
        );
        indexes.push(record.share_index);
        result.merge(record.result);
    }
    let RunIdentity { genesis, source, share_count, .. } = &identity;
    indexes.sort();
    ensure!(
        indexes.iter().copied().eq(0..share_count.get()),
        "the records have the share indexes {indexes:?}; expected each index below {share_count} once"
    );
    let workload = identity.load_workload()?;
    let run = Run {
        source,
        workload: &workload,
        genesis,
        result: &result,
        round_trip: Duration::from_millis(arguments.rtt_ms.into()),
        clock_tolerance: Duration::from_millis(arguments.clock_tolerance_ms.into()),
    };
    run.check_and_report(&arguments.output, Observations::default())
}
