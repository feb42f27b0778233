//! `qcx-lab load`

use crate::options::{DriverOptions, WorkloadOptions, print_finished_phase};
use anyhow::{Context, Result, ensure};
use qcx_config::KeyFile;
use qcx_protocol::*;
use qcx_workload::Workload;
use qcx_workload::driver::*;
use serde::{Deserialize, Serialize};
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
#[command(mut_arg("profile", |profile| profile.requires("seed")))]
pub struct Arguments {
    /// The genesis file of a cluster that has executed no event yet
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The cluster's topology file
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    /// A custodian's key file. Repeat it up to the threshold, in the same order on all machines
    #[arg(long = "custodian-key", value_name = "FILE", required = true)]
    custodian_keys: Vec<PathBuf>,
    /// Send only this group's part of the workload. Its shares are numbered and checked apart from
    /// other groups', so that the records of a large venue need not fit one machine's memory
    #[arg(long, value_name = "N")]
    group: Option<u16>,
    /// This machine's index among the load generators, from 0
    #[arg(long, value_name = "N", default_value_t = 0)]
    share_index: usize,
    /// The number of load generators
    #[arg(long, value_name = "N", default_value_t = NonZeroUsize::MIN)]
    share_count: NonZeroUsize,
    /// The Unix time, in seconds, at which all load generators start the timed phase
    #[arg(long, value_name = "SECONDS")]
    start_at: u64,
    /// Where to save the record for `qcx-lab check`
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
    #[command(flatten)]
    source: WorkloadOptions,
    #[command(flatten)]
    driver: DriverOptions,
}

/// What all shares of a run have in common.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct RunIdentity {
    #[serde(with = "nested_genesis")]
    pub genesis: Genesis,
    pub source: WorkloadOptions,
    pub group: Option<GroupId>,
    pub share_count: NonZeroUsize,
}

impl RunIdentity {
    pub fn load_workload(&self) -> Result<Workload> {
        let is_selected =
            |shard| self.group.is_none() || self.genesis.get_group(shard) == self.group;
        let mut workload = self.source.load_shards(is_selected)?.map_to_genesis(&self.genesis)?;
        if let Some(group) = self.group {
            workload.retain_shards(is_selected);
            ensure!(!workload.rows.is_empty(), "--group {group} has no event of the workload");
        }
        Ok(workload)
    }
}

/// The encoding of a genesis ends before absent fields, so it needs a length prefix in a struct.
mod nested_genesis {
    use qcx_protocol::{Genesis, codec};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer>(genesis: &Genesis, serializer: S) -> Result<S::Ok, S::Error> {
        codec::encode(genesis).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Genesis, D::Error> {
        codec::decode(&Vec::<u8>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

/// A temporary file that only the same build of `qcx-lab check` reads.
#[derive(Serialize, Deserialize)]
pub struct ShareRecord {
    pub identity: RunIdentity,
    pub share_index: usize,
    pub result: LoadResult,
}

pub fn run(arguments: Arguments) -> Result<()> {
    qcx_node::start_heap_reserve(super::MAX_HEAP_RESERVE_BYTES)?;
    let Arguments { share_index, share_count, mut source, record: path, .. } = arguments;
    ensure!(
        share_index < share_count.get(),
        "--share-index {share_index} is not below --share-count {share_count}"
    );
    let genesis = qcx_config::load_genesis(&arguments.genesis)?;
    let topology = qcx_config::load_topology(&arguments.topology)?;
    let custodian_keys = (arguments.custodian_keys.iter())
        .map(|path| Ok(KeyFile::load(path)?.to_secret_key()))
        .collect::<Result<Vec<_>>>()?;
    let describe_failure = || format!("cannot write {}", path.display());
    let mut file = std::fs::File::create(&path).with_context(describe_failure)?;
    if source.workload.is_some() {
        // The seed is unused, and its random default differs between the machines.
        source.seed = 0;
    }
    let identity =
        RunIdentity { genesis, source, group: arguments.group.map(GroupId), share_count };
    let workload = identity.load_workload()?;

    let start_at = Timestamp::ZERO + Duration::from_secs(arguments.start_at);
    let share = Some(LoadShare { index: share_index, count: share_count, start_at });
    let options = LoadOptions { share, ..arguments.driver.to_load_options(&identity.source) };
    let target = LoadTarget {
        genesis: &identity.genesis,
        topology: &topology,
        committee_changes: &[],
        custodian_keys: &custodian_keys,
    };
    let result = run_load(&workload, &target, &options, print_finished_phase)?;
    let (rate, latency) = (result.compute_events_per_second(), result.summarize_latency());
    println!("share {share_index}, unchecked: {rate:.0} events/s, {latency}");
    let record = ShareRecord { identity, share_index, result };
    file.write_all(&codec::encode(&record)).with_context(describe_failure)
}
