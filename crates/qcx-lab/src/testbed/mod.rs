//! A temporary local cluster whose network can be delayed and partitioned.

mod add_cell;
pub mod fault;
mod host_counters;
pub mod long_history;
pub mod nemesis;
pub mod procedures;
pub mod raw_client;
mod recovery_deadline;
pub mod resources;
pub mod rolling_upgrade;
mod signature_flood;
pub mod stages;
pub mod timelines;

use crate::proxy::{LinkConditions, Proxy};
use anyhow::{Context, Result, ensure};
use qcx_cluster::*;
use qcx_config::KeyFile;
use qcx_protocol::genesis::DEFAULT_CHECKPOINT_INTERVAL;
use qcx_protocol::topology::Topology;
use qcx_protocol::*;
use qcx_workload::driver::{LoadOptions, LoadResult, LoadTarget, Progress, run_load};
use qcx_workload::{AccountKeys, Listing, Workload};
use std::path::PathBuf;
use std::time::Duration;
use tempfile::TempDir;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// Round-trip time added to every link, between nodes and to clients
    #[arg(long, value_name = "X", default_value_t = 0.0)]
    rtt_ms: f64,
    /// Packet loss on every link, in each direction
    #[arg(long, value_name = "X", default_value_t = 0.0)]
    loss_percent: f64,
    /// Number of consensus groups [default: the launcher's, or one per shard with
    /// --process-per-replica]
    #[arg(long, value_name = "N")]
    groups: Option<u16>,
    /// Run each replica as its own process
    #[arg(long)]
    process_per_replica: bool,
    /// The genesis file's checkpoint_interval
    #[arg(long, value_name = "N", default_value_t = DEFAULT_CHECKPOINT_INTERVAL)]
    checkpoint_interval: u64,
    /// Give the operators sealing keys, so that clients seal their orders [default]
    #[arg(long, conflicts_with = "unsealed")]
    sealed: bool,
    /// Give the operators no sealing keys
    #[arg(long)]
    unsealed: bool,
    /// Override a node setting, such as threads.frontend_count=2. Repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<String>,
    /// Parent of the cluster's temporary directory. It determines the disk under test
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// The nodes' `qcx` executable [default: $QCX_EXECUTABLE, beside qcx-lab, or on PATH]
    #[arg(long, value_name = "FILE")]
    node_executable: Option<PathBuf>,
    /// Keep the cluster's directory, with its logs and data
    #[arg(long)]
    keep: bool,
}

impl ClusterOptions {
    pub fn get_conditions(&self) -> Result<LinkConditions> {
        let Self { rtt_ms, loss_percent, .. } = *self;
        ensure!((0.0..=10_000.0).contains(&rtt_ms), "--rtt-ms {rtt_ms} is not from 0 to 10000");
        ensure!(
            (0.0..100.0).contains(&loss_percent),
            "--loss-percent {loss_percent} is not at least 0 and below 100"
        );
        let round_trip = Duration::from_secs_f64(rtt_ms / 1000.0);
        Ok(LinkConditions { round_trip, loss_probability: loss_percent / 100.0 })
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed || !self.unsealed
    }

    fn create_spec(&self, listing: &Listing) -> Result<ClusterSpec> {
        let base = ClusterSpec::new(listing.assets.clone(), listing.markets.clone());
        let cell_count = if self.process_per_replica { u16::MAX } else { 1 };
        Ok(ClusterSpec {
            shard_loads: listing.compute_shard_loads(),
            group_count: self.groups.unwrap_or(base.group_count.max(cell_count)),
            cell_count,
            checkpoint_interval: self.checkpoint_interval,
            is_sealed: self.is_sealed(),
            config_overrides: self.overrides.join("\n").parse().context("invalid --set")?,
            ..base
        })
    }
}

/// The connections that one party opens to one operator. A `source` of `None` is the clients.
#[derive(Clone, Copy)]
pub struct Route {
    pub source: Option<OperatorId>,
    pub destination: OperatorId,
}

impl Route {
    pub fn has_endpoint(self, operator: OperatorId) -> bool {
        self.source == Some(operator) || self.destination == operator
    }
}

pub struct Testbed {
    pub cluster: Cluster,
    pub client_topology: Topology,
    proxies: Vec<(Route, Proxy)>,
    /// Declared last, so that it is deleted after the nodes are killed.
    _directory: TempDir,
}

fn find_executable() -> Result<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let mut candidates = std::env::split_paths(&path).map(|directory| directory.join("qcx"));
    Ok(find_qcx_executable()
        .or_else(|error| candidates.find(|path| path.is_file()).ok_or(error))?)
}

/// Gives each node its own topology, and returns that of the clients. A route has a proxy if
/// `conditions` add delay or loss, or if `is_blockable` selects it.
pub fn insert_proxies(
    cluster: &Cluster,
    conditions: LinkConditions,
    is_blockable: impl Fn(Route) -> bool,
) -> Result<(Topology, Vec<(Route, Proxy)>)> {
    let mut proxies = Vec::new();
    let mut create_topology = |source: Option<OperatorId>| -> Result<Topology> {
        let mut topology = cluster.topology.clone();
        for node in topology.nodes.iter_mut().filter(|node| Some(node.operator) != source) {
            let route = Route { source, destination: node.operator };
            if conditions != LinkConditions::default() || is_blockable(route) {
                let address = match source {
                    Some(_) => &mut node.peer_address,
                    None => &mut node.client_address,
                };
                let proxy = Proxy::start(address.parse()?, conditions)?;
                *address = proxy.address.to_string();
                proxies.push((route, proxy));
            }
        }
        Ok(topology)
    };
    for operator in OperatorId::ALL {
        let topology = create_topology(Some(operator))?;
        let mut nodes = cluster.nodes.iter().filter(|node| node.info.operator == operator);
        nodes.try_for_each(|node| node.override_topology(&topology))?;
    }
    Ok((create_topology(None)?, proxies))
}

impl Testbed {
    /// Writes the cluster's files and starts no node. A route has a proxy if `options` adds delay or
    /// loss, or if `is_blockable` selects it.
    pub fn create(
        options: &ClusterOptions,
        listing: &Listing,
        is_blockable: impl Fn(Route) -> bool,
    ) -> Result<Self> {
        let (conditions, spec) = (options.get_conditions()?, options.create_spec(listing)?);
        let directory = (tempfile::Builder::new().prefix("qcx-lab-"))
            .disable_cleanup(options.keep)
            .tempdir_in(&options.directory)?;
        let path = directory.path().to_owned();
        let executable = match &options.node_executable {
            Some(path) => (path.canonicalize())
                .with_context(|| format!("--node-executable {}", path.display()))?,
            None => find_executable()?,
        };
        let cluster = Cluster::create(&path, &spec, &executable, ProcessMode::Attached)?;
        if options.keep {
            eprintln!("cluster directory: {}", path.display());
        } else {
            ctrlc::set_handler(move || {
                let _ = std::fs::remove_dir_all(&path);
                std::process::exit(130);
            })?;
        }
        let (client_topology, proxies) = insert_proxies(&cluster, conditions, is_blockable)?;
        Ok(Self { cluster, client_topology, proxies, _directory: directory })
    }

    /// Starts the nodes and sends `workload`. `on_progress` may inject faults.
    pub fn run_workload(
        &mut self,
        workload: &Workload,
        options: &LoadOptions,
        mut on_progress: impl FnMut(&mut Self, &Progress) -> Result<()>,
    ) -> Result<LoadResult> {
        self.cluster.start()?;
        let (genesis, topology) = (&self.cluster.genesis.clone(), &self.client_topology.clone());
        let custodian_keys = &self.cluster.load_authority_keys(AuthorityRole::Custodian)?;
        let target = LoadTarget { genesis, topology, committee_changes: &[], custodian_keys };
        let mut callback_result = Ok(());
        // Otherwise the nodes' threads would always preempt the load threads.
        qcx_node::Priority::CommitPath.apply_to_current_thread()?;
        let result = run_load(workload, &target, options, |progress| {
            crate::options::print_finished_phase(progress);
            if callback_result.is_ok() {
                callback_result = on_progress(self, progress);
            }
        });
        callback_result?;
        if result.is_err() {
            self.list_exited_nodes(None)?.iter().for_each(|failure| eprintln!("{failure}"));
        }
        Ok(result?)
    }

    /// Describes each node that is not running, except those of the operator `killed`.
    pub fn list_exited_nodes(&mut self, killed: Option<OperatorId>) -> Result<Vec<String>> {
        let mut failures = Vec::new();
        for node in &mut self.cluster.nodes {
            if Some(node.info.operator) != killed && node.find_pid()?.is_none() {
                failures.push(format!("{} exited:\n{}", node.name(), node.read_log_tail()));
            }
        }
        Ok(failures)
    }

    /// Returns the key with which `run_workload` registers `account`.
    pub fn derive_account_key(&self, account: AccountId) -> Result<SecretKey> {
        Ok(self.derive_key_file(account)?.to_secret_key())
    }

    pub fn derive_key_file(&self, account: AccountId) -> Result<KeyFile> {
        let custodian_keys = self.cluster.load_authority_keys(AuthorityRole::Custodian)?;
        let keys = AccountKeys::new(&self.cluster.genesis.compute_cluster_id(), &custodian_keys[0]);
        Ok(KeyFile::from_seed(keys.derive_seed(account)))
    }

    /// Replaces the current partition.
    pub fn block_routes(&self, is_blocked: impl Fn(Route) -> bool) -> Result<()> {
        let mut proxies = self.proxies.iter();
        Ok(proxies.try_for_each(|(route, proxy)| proxy.set_blocked(is_blocked(*route)))?)
    }

    pub fn control_operator(
        &mut self,
        operator: OperatorId,
        action: impl FnMut(&mut Node) -> Result<(), ClusterError>,
    ) -> Result<()> {
        Ok(self.cluster.iter_operator_nodes(operator).try_for_each(action)?)
    }

    /// Whether all of the operator's replicas have caught up and vote.
    pub fn is_operator_serving(&mut self, operator: OperatorId) -> bool {
        self.cluster.iter_operator_nodes(operator).all(|node| procedures::is_serving(node))
    }
}
