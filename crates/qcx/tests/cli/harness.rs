//! A temporary working directory, optionally with a running cluster at the default path.

use qcx_cluster::{Cluster, ClusterSpec, ProcessMode};
use qcx_workload::Listing;
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_qcx");
pub const MARKETS: &str = "pair,base,quote,tick_size,lot_size,shard
BTC-USD,BTC,USD,0.01,0.0001,0
SOL-USD,SOL,USD,0.01,0.01,1
";
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Workspace {
    pub cluster: Option<Cluster>,
    directory: tempfile::TempDir,
}

impl Workspace {
    pub fn new() -> Self {
        let workspace = Self { cluster: None, directory: tempfile::tempdir().unwrap() };
        workspace.write_file("markets.csv", MARKETS);
        workspace
    }

    pub fn start_cluster() -> Self {
        Self::start_custom_cluster(|_| {})
    }

    pub fn start_custom_cluster(configure: impl FnOnce(&mut ClusterSpec)) -> Self {
        Self::start_with_markets(MARKETS, configure)
    }

    pub fn start_cluster_with_three_shards() -> Self {
        Self::start_with_markets(&format!("{MARKETS}ETH-USD,ETH,USD,0.01,0.01,2\n"), |_| {})
    }

    pub fn start_with_markets(markets: &str, configure: impl FnOnce(&mut ClusterSpec)) -> Self {
        let mut workspace = Self::new();
        workspace.write_file("markets.csv", markets);
        let listing = Listing::read(&workspace.get_path("markets.csv")).unwrap();
        let mut spec = ClusterSpec::new(listing.assets, listing.markets);
        spec.config_overrides = "threads.core_count = 1".parse().unwrap();
        configure(&mut spec);
        let cluster = Cluster::create(
            &workspace.get_path("qcx-local"),
            &spec,
            EXECUTABLE.as_ref(),
            ProcessMode::Attached,
        );
        workspace.cluster.insert(cluster.unwrap()).start().unwrap();
        workspace
    }

    /// Account 1 has 2 BTC and account 2 has 100,000 USD, in shard 0.
    pub fn start_funded_cluster() -> Self {
        let workspace = Self::start_cluster();
        workspace.run_command("deposit 2 BTC -a 1");
        workspace.run_command("deposit 100000 usd --pair btc-usd -a 2");
        workspace
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), content).unwrap();
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        command.env_clear().env("QCX_TIMEOUT", format!("{TIMEOUT:?}")).stdin(Stdio::null());
        command
    }

    #[track_caller]
    pub fn capture_output(&self, arguments: &str, expected_code: i32) -> String {
        let output = self.create_command(arguments).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(output.status.code(), Some(expected_code), "qcx {arguments}\n{stdout}{stderr}");
        stdout
    }

    #[track_caller]
    pub fn run_expecting(&self, arguments: &str, expected_code: i32) -> Value {
        self.capture_output(&format!("{arguments} --json"), expected_code).parse().unwrap()
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> Value {
        self.run_expecting(arguments, 0)
    }

    #[track_caller]
    pub fn assert_result(&self, arguments: &str, expected: Value) {
        assert_includes(&self.run_command(arguments), expected);
    }

    #[track_caller]
    pub fn assert_rejection(&self, arguments: &str, expected_reason: &str) {
        assert_eq!(self.run_expecting(arguments, 3)["reason"], expected_reason);
    }

    #[track_caller]
    pub fn assert_error(&self, arguments: &str, expected_code: i32, expected_text: &str) {
        let message = self.run_expecting(arguments, expected_code)["error"]["message"].take();
        assert!(message.as_str().unwrap().contains(expected_text), "qcx {arguments}: {message}");
    }

    /// Returns the public key.
    pub fn generate_key(&self, name: &str) -> String {
        self.capture_output(&format!("keygen {name}"), 0).trim().to_owned()
    }

    pub fn start_stream(&self, arguments: &str) -> Stream {
        let mut command = self.create_command(&format!("{arguments} --json"));
        let mut process =
            ChildGuard(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
        let mut output = BufReader::new(process.0.stdout.take().unwrap()).lines();
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || output.try_for_each(|line| sender.send(line.unwrap())));
        Stream { process, lines }
    }
}

/// Kills the process when dropped.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct Stream {
    process: ChildGuard,
    lines: mpsc::Receiver<String>,
}

impl Stream {
    pub fn send_signal(&self, name: &str) {
        let command = format!("kill -s {name} {}", self.process.0.id());
        assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
    }

    /// Returns `None` while the process runs.
    pub fn poll_exit_code(&mut self) -> Option<i32> {
        self.process.0.try_wait().unwrap()?.code()
    }

    #[track_caller]
    pub fn read_next(&self) -> Value {
        self.lines.recv_timeout(TIMEOUT).unwrap().parse().unwrap()
    }

    #[track_caller]
    pub fn assert_next(&self, expected: Value) {
        assert_includes(&self.read_next(), expected);
    }
}

/// Asserts equality, except that objects in `actual` may have additional members.
#[track_caller]
pub fn assert_includes(actual: &Value, expected: Value) {
    assert!(includes_value(actual, &expected), "actual: {actual:#}\nexpected: {expected:#}");
}

fn includes_value(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => {
            expected.iter().all(|(name, expected)| {
                actual.get(name).is_some_and(|actual| includes_value(actual, expected))
            })
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual
                    .iter()
                    .zip(expected)
                    .all(|(actual, expected)| includes_value(actual, expected))
        }
        _ => actual == expected,
    }
}
