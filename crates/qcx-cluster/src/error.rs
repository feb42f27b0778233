//! Failures to create or control a local cluster.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Config(#[from] qcx_config::ConfigError),
    #[error(transparent)]
    Genesis(#[from] qcx_protocol::genesis::GenesisError),
    #[error("{0} is not empty; a new cluster needs an empty or missing directory")]
    DirectoryNotEmpty(PathBuf),
    #[error("cannot reserve {count} loopback ports: {cause}")]
    NoFreePorts { count: usize, cause: io::Error },
    #[error(
        "the qcx executable is not at {0}; build it with `cargo build -p qcx`, or set QCX_EXECUTABLE"
    )]
    ExecutableNotFound(PathBuf),
    #[error("{node} is already running")]
    AlreadyRunning { node: String },
    #[error("{node} is not running")]
    NotRunning { node: String },
    #[error("`qcx init` failed for {node}: {output}")]
    InitializationFailed { node: String, output: String },
    #[error("{node} exited; the end of {log_path}:\n{log_tail}")]
    Exited { node: String, log_path: PathBuf, log_tail: String },
    #[error("{node} is not {state} after {timeout:?}; the end of {log_path}:\n{log_tail}")]
    Timeout {
        node: String,
        state: &'static str,
        timeout: Duration,
        log_path: PathBuf,
        log_tail: String,
    },
}

impl ClusterError {
    pub(crate) fn from_io(operation: &'static str, path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io { operation, path: path.to_owned(), cause }
    }
}
