//! The life cycle of one node of a local cluster.

use crate::directory::merge_tables;
use crate::process::NodeProcess;
use crate::{ClusterError, ProcessMode};
use qcx_protocol::topology::{NodeAddress, Topology};
use qcx_protocol::{GroupId, OperatorId};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const HTTP_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_BYTES: u64 = 2000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    pub operator: OperatorId,
    pub groups: Vec<GroupId>,
    pub client_address: SocketAddr,
    pub peer_address: SocketAddr,
    /// Serves `/health`, `/ready`, `/status` and `/metrics`.
    pub status_address: SocketAddr,
}

impl NodeInfo {
    pub fn to_address(&self) -> NodeAddress {
        NodeAddress {
            operator: self.operator,
            groups: self.groups.clone(),
            client_address: self.client_address.to_string(),
            peer_address: self.peer_address.to_string(),
        }
    }
}

/// A node runs as `executable arguments… --config FILE`.
#[derive(Clone, Debug)]
pub struct NodeCommand {
    pub executable: PathBuf,
    pub arguments: Vec<OsString>,
    /// Added to the inherited variables.
    pub environment: Vec<(String, String)>,
}

#[derive(Debug)]
pub struct Node {
    pub info: NodeInfo,
    pub directory: PathBuf,
    /// Applies from the next start.
    pub command: NodeCommand,
    pub(crate) mode: ProcessMode,
    process: NodeProcess,
}

impl Node {
    pub(crate) fn new(
        info: NodeInfo,
        directory: PathBuf,
        executable: &Path,
        mode: ProcessMode,
    ) -> Self {
        let command = NodeCommand {
            executable: executable.into(),
            arguments: vec!["node".into()],
            environment: Vec::new(),
        };
        Self {
            info,
            command,
            mode,
            process: NodeProcess::new(directory.join("node.pid")),
            directory,
        }
    }

    pub fn name(&self) -> String {
        self.directory.file_name().unwrap_or_default().display().to_string()
    }

    pub fn config_path(&self) -> PathBuf {
        self.directory.join("node.toml")
    }

    pub fn data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub fn log_path(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    /// Merges `overrides` into the configuration file, which applies from the next start.
    pub fn override_config(&self, overrides: &toml::Table) -> Result<(), ClusterError> {
        let mut config = qcx_config::load_toml(&self.config_path())?;
        merge_tables(&mut config, overrides);
        Ok(qcx_config::save_toml(&self.config_path(), &config)?)
    }

    /// Makes the node dial the addresses of `topology`, such as proxies, from the next start. It
    /// keeps listening on the addresses of `info`.
    pub fn override_topology(&self, topology: &Topology) -> Result<(), ClusterError> {
        qcx_config::save_topology(&self.directory.join("topology.toml"), topology)?;
        self.override_config(&toml::toml!(topology_file = "topology.toml"))
    }

    pub(crate) fn initialize(&self) -> Result<(), ClusterError> {
        let executable = &self.command.executable;
        let output =
            Command::new(executable).args(["init", "--config"]).arg(self.config_path()).output();
        let output = output.map_err(ClusterError::from_io("run", executable))?;
        output.status.success().then_some(()).ok_or_else(|| ClusterError::InitializationFailed {
            node: self.name(),
            output: String::from_utf8_lossy(&output.stderr).trim().to_owned(),
        })
    }

    /// Starts the process without waiting until it is ready.
    pub fn start(&mut self) -> Result<(), ClusterError> {
        if self.find_pid()?.is_some() {
            return Err(ClusterError::AlreadyRunning { node: self.name() });
        }
        let log_path = self.log_path();
        let open_log = || {
            File::options()
                .append(true)
                .create(true)
                .open(&log_path)
                .map_err(ClusterError::from_io("open", &log_path))
        };
        let NodeCommand { executable, arguments, environment } = &self.command;
        let mut command = Command::new(executable);
        command.envs(environment.clone()).args(arguments).arg("--config").arg(self.config_path());
        command.stdout(open_log()?).stderr(open_log()?);
        self.process.spawn(command, self.mode).map_err(ClusterError::from_io("start", executable))
    }

    /// Returns the process ID, or `None` if the node is not running.
    pub fn find_pid(&mut self) -> Result<Option<u32>, ClusterError> {
        self.process.find_pid().map_err(ClusterError::from_io("read", &self.process.pid_path))
    }

    pub fn is_ready(&self) -> bool {
        fetch_endpoint(&self.info.status_address.to_string(), "/ready").is_ok()
    }

    /// Whether the node would be ready but for a full disk, which no wait cures.
    fn is_disk_full(&self) -> bool {
        let body = fetch_endpoint(&self.info.status_address.to_string(), "/status");
        let status = body.ok().and_then(|body| body.parse::<serde_json::Value>().ok());
        status.is_some_and(|status| status["state"] == "disk_full")
    }

    /// Fails at once if the process exits. Accepts a full disk, with which a node still serves.
    pub fn wait_until_ready(&mut self, timeout: Duration) -> Result<(), ClusterError> {
        let is_ready = wait_until(timeout, || match self.find_pid()? {
            Some(_) => Ok(self.is_ready() || self.is_disk_full()),
            None => Err(ClusterError::Exited {
                node: self.name(),
                log_path: self.log_path(),
                log_tail: self.read_log_tail(),
            }),
        })?;
        is_ready.then_some(()).ok_or_else(|| self.create_timeout_error("ready", timeout))
    }

    /// Sends SIGKILL and waits for the exit. Does nothing if the node is not running.
    pub fn kill(&mut self) -> Result<(), ClusterError> {
        self.send_signal(Signal::KILL)?;
        self.wait_for_exit()
    }

    /// Shuts the node down gracefully, even if it is paused. Does nothing if it is not running.
    pub fn stop(&mut self) -> Result<(), ClusterError> {
        self.request_stop()?;
        self.wait_for_exit()
    }

    /// Stops the node if it is running and starts it, without waiting until it is ready.
    pub fn restart(&mut self) -> Result<(), ClusterError> {
        self.stop()?;
        self.start()
    }

    /// Makes the node read its topology file again.
    pub fn reload_topology(&mut self) -> Result<(), ClusterError> {
        self.signal_running_node(Signal::HUP)
    }

    /// Sends SIGSTOP. If this process started the node, waits until all its threads have stopped.
    pub fn pause(&mut self) -> Result<(), ClusterError> {
        self.signal_running_node(Signal::STOP)?;
        (self.process.wait_until_stopped())
            .map_err(ClusterError::from_io("wait for the process of", &self.process.pid_path))
    }

    pub fn resume(&mut self) -> Result<(), ClusterError> {
        self.signal_running_node(Signal::CONT)
    }

    /// Kills the node and empties its data directory, as if its disk were replaced.
    pub fn wipe(&mut self) -> Result<(), ClusterError> {
        self.kill()?;
        let path = self.data_directory();
        fs::remove_dir_all(&path)
            .and_then(|()| fs::create_dir(&path))
            .map_err(ClusterError::from_io("empty", &path))
    }

    /// Returns the last complete lines of the log, for error messages.
    pub fn read_log_tail(&self) -> String {
        let read = || -> io::Result<String> {
            let mut file = File::open(self.log_path())?;
            let offset =
                file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let text = String::from_utf8_lossy(&bytes);
            Ok(text.lines().skip(usize::from(offset > 0)).collect::<Vec<_>>().join("\n"))
        };
        read().unwrap_or_else(|error| format!("(cannot read the log: {error})"))
    }

    pub(crate) fn request_stop(&mut self) -> Result<(), ClusterError> {
        self.send_signal(Signal::TERM)?;
        self.send_signal(Signal::CONT).map(drop)
    }

    pub(crate) fn wait_for_exit(&mut self) -> Result<(), ClusterError> {
        let has_exited = wait_until(EXIT_TIMEOUT, || self.find_pid().map(|pid| pid.is_none()))?;
        has_exited.then_some(()).ok_or_else(|| self.create_timeout_error("stopped", EXIT_TIMEOUT))
    }

    fn send_signal(&mut self, signal: Signal) -> Result<bool, ClusterError> {
        let result = self.process.send_signal(signal);
        result.map_err(ClusterError::from_io("signal the process of", &self.process.pid_path))
    }

    fn signal_running_node(&mut self, signal: Signal) -> Result<(), ClusterError> {
        self.send_signal(signal)?
            .then_some(())
            .ok_or_else(|| ClusterError::NotRunning { node: self.name() })
    }

    fn create_timeout_error(&self, state: &'static str, timeout: Duration) -> ClusterError {
        let (node, log_path, log_tail) = (self.name(), self.log_path(), self.read_log_tail());
        ClusterError::Timeout { node, state, timeout, log_path, log_tail }
    }
}

/// Returns the body of `GET path` on a node's status address. A status other than 2xx is an error.
pub fn fetch_endpoint(status_address: &str, path: &str) -> io::Result<String> {
    let config = ureq::Agent::config_builder().proxy(None).max_redirects(0);
    let agent = config.timeout_global(Some(HTTP_TIMEOUT)).build().new_agent();
    (agent.get(format!("http://{status_address}{path}")).call())
        .and_then(|mut response| response.body_mut().read_to_string())
        .map_err(ureq::Error::into_io)
}

/// Returns `$QCX_EXECUTABLE`, or the `qcx` beside the running program or Cargo test.
pub fn find_qcx_executable() -> Result<PathBuf, ClusterError> {
    let path = std::env::var_os("QCX_EXECUTABLE").map(PathBuf::from).unwrap_or_else(|| {
        let mut directory = std::env::current_exe().unwrap_or_default();
        directory.pop();
        if directory.ends_with("deps") || directory.ends_with("examples") {
            directory.pop();
        }
        directory.join("qcx")
    });
    if path.is_file() { Ok(path) } else { Err(ClusterError::ExecutableNotFound(path)) }
}

/// Returns whether `condition` held before the timeout.
pub(crate) fn wait_until<E>(
    timeout: Duration,
    mut condition: impl FnMut() -> Result<bool, E>,
) -> Result<bool, E> {
    let start = Instant::now();
    while !condition()? {
        if start.elapsed() >= timeout {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}
