//! Options that every command accepts.

use anyhow::{Result, ensure};
use qcx_cluster::{Cluster, ProcessMode};
use qcx_protocol::{CommitteeChain, Genesis};
use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct Context {
    /// Directory that holds genesis.toml and topology.toml
    #[arg(long = "cluster", short = 'C', value_name = "DIR", global = true)]
    #[arg(env = "QCX_CLUSTER", default_value = "qcx-local")]
    pub cluster_directory: PathBuf,

    /// Print each result or error as one line of JSON on standard output
    #[arg(long = "json", global = true)]
    pub is_json: bool,

    /// Time to wait for each answer from the cluster, such as 500ms or 1m
    #[arg(long, value_name = "DURATION", global = true, value_parser = humantime::parse_duration)]
    #[arg(env = "QCX_TIMEOUT", default_value = "10s")]
    pub timeout: Duration,
}

impl Context {
    pub fn load_genesis(&self) -> Result<Genesis> {
        let path = self.cluster_directory.join("genesis.toml");
        ensure!(
            path.exists(),
            "{} does not exist; pass the venue's directory as --cluster, or start a local cluster \
             with `qcx cluster up`",
            path.display()
        );
        Ok(qcx_config::load_genesis(&path)?)
    }

    pub fn get_committee_path(&self) -> PathBuf {
        qcx_config::get_committee_path(&self.cluster_directory.join("genesis.toml"))
    }

    pub fn load_committees(&self, genesis: &Genesis) -> Result<CommitteeChain> {
        Ok(qcx_config::load_committees(&self.get_committee_path(), genesis)?)
    }

    pub fn get_topology_path(&self) -> PathBuf {
        self.cluster_directory.join("topology.toml")
    }

    pub fn load_topology(&self) -> Result<qcx_protocol::topology::Topology> {
        Ok(qcx_config::load_topology(&self.get_topology_path())?)
    }

    pub fn is_local_cluster(&self) -> bool {
        qcx_cluster::is_local_cluster(&self.cluster_directory)
    }

    pub fn open_local_cluster(&self) -> Result<Cluster> {
        let directory = &self.cluster_directory;
        ensure!(
            self.is_local_cluster(),
            "{} is not a local cluster; `qcx cluster up` creates one",
            directory.display()
        );
        Ok(Cluster::open(directory, &std::env::current_exe()?, ProcessMode::Detached)?)
    }

    pub fn is_stopped_local_cluster(&self) -> bool {
        self.open_local_cluster().is_ok_and(|mut cluster| {
            cluster.nodes.iter_mut().all(|node| matches!(node.find_pid(), Ok(None)))
        })
    }
}
