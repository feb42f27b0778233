//! A temporary cluster with one pair, funded accounts and a gateway process.

use anyhow::{Context, Result, ensure};
use qcx_client::{Account, Client, ClientConfig};
use qcx_cluster::{Cluster, ClusterSpec, ProcessMode, find_qcx_executable};
use qcx_config::KeyFile;
use qcx_protocol::genesis::Market;
use qcx_protocol::*;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

pub const PAIR_NAME: &str = "BTC-USD";
pub const PAIR: PairId = PairId(0);
pub const SHARD: ShardId = ShardId(0);

#[derive(serde::Deserialize)]
pub struct GatewayAddresses {
    pub http_address: SocketAddr,
    pub fix_address: SocketAddr,
}

pub struct Fixture {
    pub addresses: GatewayAddresses,
    gateway: Child,
    cluster: Cluster,
    _directory: tempfile::TempDir,
}

fn create_command(cluster: &Cluster, arguments: &str) -> Result<Command> {
    let mut command = Command::new(find_qcx_executable()?);
    command
        .args(arguments.split_whitespace())
        .args(["--json", "--cluster"])
        .arg(&cluster.directory);
    command.env_remove("QCX_KEY").kill_on_drop(true);
    Ok(command)
}

async fn run_command(cluster: &Cluster, arguments: &str) -> Result<()> {
    let output = create_command(cluster, arguments)?.output().await?;
    ensure!(
        output.status.success(),
        "qcx {arguments}: {}",
        String::from_utf8_lossy(&output.stdout)
    );
    Ok(())
}

impl Fixture {
    pub async fn start(
        accounts: &[AccountId],
        gateway_accounts: &[AccountId],
        overrides: &[toml::Table],
    ) -> Result<Self> {
        let market = Market {
            pair: PAIR,
            name: PAIR_NAME.to_owned(),
            shard: SHARD,
            base: AssetId(0),
            quote: AssetId(1),
            tick_size: Amount::ONE,
            lot_size: Amount::ONE,
        };
        let spec = ClusterSpec::new(vec!["BTC".to_owned(), "USD".to_owned()], vec![market]);
        let (directory, executable) = (tempfile::tempdir()?, find_qcx_executable()?);
        let mut cluster =
            Cluster::create(directory.path(), &spec, &executable, ProcessMode::Attached)?;
        cluster.start()?;
        for account in accounts {
            for asset in &spec.assets {
                run_command(&cluster, &format!("deposit 1000000000000 {asset} -a {account}"))
                    .await?;
            }
        }
        let mut init = "gateway init --listen 127.0.0.1:0 --fix-listen 127.0.0.1:0".to_owned();
        init.extend(gateway_accounts.iter().map(|account| format!(" --account {account}")));
        run_command(&cluster, &init).await?;
        let config_path = directory.path().join("gateway/gateway.toml");
        let mut config: toml::Table = qcx_config::load_toml(&config_path)?;
        for (key, value) in overrides.iter().flat_map(Clone::clone) {
            match (config.get_mut(&key), value) {
                (Some(toml::Value::Table(table)), toml::Value::Table(new)) => table.extend(new),
                (_, value) => drop(config.insert(key, value)),
            }
        }
        qcx_config::save_toml(&config_path, &config)?;

        let mut gateway = create_command(&cluster, "gateway")?.stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(gateway.stdout.take().context("stdout is not a pipe")?);
        let line = output.lines().next_line().await?.unwrap_or_default();
        let addresses =
            serde_json::from_str(&line).with_context(|| format!("qcx gateway: {line}"))?;
        Ok(Self { addresses, gateway, cluster, _directory: directory })
    }

    pub fn connect_sdk(&self) -> Result<Client> {
        let config = ClientConfig { seed: rand::random(), ..ClientConfig::default() };
        Ok(Client::new(&self.cluster.genesis, &self.cluster.topology, config)?)
    }

    pub fn open_account(&self, sdk: &Client, account: AccountId) -> Result<Account> {
        let path = self.cluster.directory.join(format!("keys/account-{account}.key"));
        Ok(sdk.open_account(account, KeyFile::load(&path)?.to_secret_key()))
    }

    pub fn read_token(&self, account: AccountId) -> Result<String> {
        let path = self.cluster.directory.join(format!("gateway/account-{account}.token"));
        Ok(std::fs::read_to_string(path)?.trim().to_owned())
    }

    /// The number of events that the shard has executed.
    pub async fn read_sequence(&self) -> Result<Sequence> {
        Ok(self.connect_sdk()?.get_markets(SHARD).await?.sequence)
    }

    /// The CPU time of the gateway process.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        let pid = self.gateway.id().context("the gateway has exited")?;
        let stat = procfs::process::Process::new(pid as i32)?.stat()?;
        Ok(Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32)
    }
}
