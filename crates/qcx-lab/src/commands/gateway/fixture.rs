//! A cluster with new, funded accounts and a gateway process.

use anyhow::{Context, Result, ensure};
use qcx_client::{Account, Client, ClientConfig};
use qcx_cluster::{Cluster, ClusterSpec, ProcessMode, find_qcx_executable};
use qcx_config::KeyFile;
use qcx_protocol::genesis::Market;
use qcx_protocol::*;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

pub const PAIR_NAME: &str = "BTC-USD";

#[derive(serde::Deserialize)]
pub struct GatewayAddresses {
    pub http_address: SocketAddr,
    pub fix_address: SocketAddr,
}

pub struct Fixture {
    pub addresses: GatewayAddresses,
    pub cluster_directory: PathBuf,
    gateway: Child,
    _temporary_cluster: Option<Cluster>,
    directory: tempfile::TempDir,
}

fn start_cluster(directory: &Path) -> Result<Cluster> {
    let market = Market {
        pair: PairId(0),
        name: PAIR_NAME.to_owned(),
        shard: ShardId(0),
        base: AssetId(0),
        quote: AssetId(1),
        tick_size: Amount::ONE,
        lot_size: Amount::ONE,
    };
    let spec = ClusterSpec::new(PAIR_NAME.split('-').map(String::from).collect(), vec![market]);
    let mut cluster =
        Cluster::create(directory, &spec, &find_qcx_executable()?, ProcessMode::Attached)?;
    cluster.start()?;
    Ok(cluster)
}

fn create_command(cluster_directory: &Path, arguments: &str) -> Result<Command> {
    let mut command = Command::new(find_qcx_executable()?);
    command.args(arguments.split_whitespace()).args(["--json", "--cluster"]).arg(cluster_directory);
    command.env_remove("QCX_KEY").kill_on_drop(true);
    Ok(command)
}

async fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().await?;
    ensure!(
        output.status.success(),
        "{:?}: {}",
        command.as_std(),
        String::from_utf8_lossy(&output.stdout)
    );
    Ok(())
}

impl Fixture {
    pub async fn start(
        running_cluster: Option<&Path>,
        accounts: &[AccountId],
        gateway_accounts: &[AccountId],
        overrides: &[toml::Table],
    ) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let cluster = running_cluster.unwrap_or(directory.path()).to_owned();
        let temporary_cluster =
            running_cluster.is_none().then(|| start_cluster(&cluster)).transpose()?;
        for account in accounts {
            for asset in PAIR_NAME.split('-') {
                let deposit =
                    format!("deposit 1000000000000 {asset} --pair {PAIR_NAME} -a {account}");
                run_command(&mut create_command(&cluster, &deposit)?).await?;
            }
        }
        let mut init = "gateway init --listen 127.0.0.1:0 --fix-listen 127.0.0.1:0".to_owned();
        init.extend(gateway_accounts.iter().map(|account| format!(" --account {account}")));
        let config_path = directory.path().join("gateway/gateway.toml");
        run_command(create_command(&cluster, &init)?.arg("--config").arg(&config_path)).await?;
        let mut config: toml::Table = qcx_config::load_toml(&config_path)?;
        for (key, value) in overrides.iter().flat_map(Clone::clone) {
            match (config.get_mut(&key), value) {
                (Some(toml::Value::Table(table)), toml::Value::Table(new)) => table.extend(new),
                (_, value) => drop(config.insert(key, value)),
            }
        }
        qcx_config::save_toml(&config_path, &config)?;

        let mut gateway = create_command(&cluster, "gateway")?
            .arg("--config")
            .arg(&config_path)
            .stdout(Stdio::piped())
            .spawn()?;
        let output = BufReader::new(gateway.stdout.take().context("stdout is not a pipe")?);
        let line = output.lines().next_line().await?.unwrap_or_default();
        let addresses =
            serde_json::from_str(&line).with_context(|| format!("qcx gateway: {line}"))?;
        Ok(Self {
            addresses,
            cluster_directory: cluster,
            gateway,
            _temporary_cluster: temporary_cluster,
            directory,
        })
    }

    pub fn connect_sdk(&self) -> Result<Client> {
        let config = ClientConfig { seed: rand::random(), ..ClientConfig::default() };
        let genesis = qcx_config::load_genesis(&self.cluster_directory.join("genesis.toml"))?;
        let topology = qcx_config::load_topology(&self.cluster_directory.join("topology.toml"))?;
        Ok(Client::new(&genesis, &topology, config)?)
    }

    pub fn open_account(&self, sdk: &Client, account: AccountId) -> Result<Account> {
        let path = self.cluster_directory.join(format!("keys/account-{account}.key"));
        Ok(sdk.open_account(account, KeyFile::load(&path)?.to_secret_key()))
    }

    pub fn read_token(&self, account: AccountId) -> Result<String> {
        let path = self.directory.path().join(format!("gateway/account-{account}.token"));
        Ok(std::fs::read_to_string(path)?.trim().to_owned())
    }

    /// The number of events that the shard has executed.
    pub async fn read_sequence(&self) -> Result<Sequence> {
        let sdk = self.connect_sdk()?;
        Ok(sdk.get_markets(sdk.find_pair(PAIR_NAME).await?.shard).await?.sequence)
    }

    fn open_process(&self) -> Result<procfs::process::Process> {
        let pid = self.gateway.id().context("the gateway has exited")?;
        Ok(procfs::process::Process::new(pid as i32)?)
    }

    /// The largest resident size of the gateway process so far, in bytes.
    pub fn read_peak_memory(&self) -> Result<u64> {
        Ok(self.open_process()?.status()?.vmhwm.context("the gateway has exited")? << 10)
    }

    /// The CPU time of the gateway process.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        let stat = self.open_process()?.stat()?;
        Ok(Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32)
    }
}
