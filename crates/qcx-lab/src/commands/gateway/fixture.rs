//! A gateway process.

use anyhow::{Context, Result, ensure};
use qcx_cluster::find_qcx_executable;
use qcx_protocol::AccountId;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

#[derive(serde::Deserialize)]
pub struct GatewayAddresses {
    pub http_address: SocketAddr,
    pub fix_address: SocketAddr,
    pub public_address: Option<SocketAddr>,
}

pub struct Fixture {
    pub addresses: GatewayAddresses,
    gateway: Child,
    directory: tempfile::TempDir,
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
    /// `overrides` are merged into `gateway.toml`. Their table `clients` applies to each client.
    pub async fn start(
        cluster: &Path,
        gateway_accounts: &[AccountId],
        overrides: &[toml::Table],
    ) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let mut init = "gateway init --listen 127.0.0.1:0 --fix-listen 127.0.0.1:0".to_owned();
        init.extend(gateway_accounts.iter().map(|account| format!(" --account {account}")));
        let config_path = directory.path().join("gateway/gateway.toml");
        run_command(create_command(cluster, &init)?.arg("--config").arg(&config_path)).await?;
        let mut config: toml::Table = qcx_config::load_toml(&config_path)?;
        for (key, value) in overrides.iter().flat_map(Clone::clone) {
            match (config.get_mut(&key), value) {
                (Some(toml::Value::Table(table)), toml::Value::Table(new)) => table.extend(new),
                (Some(toml::Value::Array(clients)), toml::Value::Table(new)) => {
                    let tables = clients.iter_mut().filter_map(toml::Value::as_table_mut);
                    tables.for_each(|table| table.extend(new.clone()));
                }
                (_, value) => drop(config.insert(key, value)),
            }
        }
        qcx_config::save_toml(&config_path, &config)?;

        let mut gateway = create_command(cluster, "gateway")?
            .arg("--config")
            .arg(&config_path)
            .stdout(Stdio::piped())
            .spawn()?;
        let output = BufReader::new(gateway.stdout.take().context("stdout is not a pipe")?);
        let line = output.lines().next_line().await?.unwrap_or_default();
        let addresses =
            serde_json::from_str(&line).with_context(|| format!("qcx gateway: {line}"))?;
        Ok(Self { addresses, gateway, directory })
    }

    pub fn read_token(&self, account: AccountId) -> Result<String> {
        let path = self.directory.path().join(format!("gateway/account-{account}.token"));
        Ok(std::fs::read_to_string(path)?.trim().to_owned())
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
