//! The node's configuration file.

use qcx_archive::{ArchiveConfig, StorageLocation};
use qcx_config::ConfigError;
use qcx_protocol::{GroupId, OperatorId, WEAK_QUORUM};
use qcx_replica::ReplicaConfig;
use qcx_replica::frontend::FrontendConfig;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub genesis_file: PathBuf,
    pub topology_file: PathBuf,
    /// Determines the node's operator seat. A follower does not read it.
    #[serde(default = "get_default_signing_key_file")]
    pub signing_key_file: PathBuf,
    pub tls_key_file: PathBuf,
    pub data_directory: PathBuf,
    /// The groups that this node hosts. Empty means all groups of the genesis.
    #[serde(default)]
    pub groups: Vec<GroupId>,
    pub client_listen_address: SocketAddr,
    /// A follower does not listen on it.
    pub peer_listen_address: SocketAddr,
    /// Serves `/health`, `/ready`, `/status` and `/metrics` over unauthenticated HTTP.
    pub status_listen_address: SocketAddr,
    #[serde(default)]
    pub log_format: LogFormat,
    #[serde(default)]
    pub threads: ThreadConfig,
    #[serde(default)]
    pub network: NetworkConfig,
    #[serde(default)]
    pub frontend: FrontendConfig,
    #[serde(default)]
    pub replica: ReplicaConfig,
    /// Without an archive, all history stays on the local disk.
    pub archive: Option<ArchiveConfig>,
    /// Makes the node a follower, which has no seat.
    pub follower: Option<FollowerConfig>,
}

fn get_default_signing_key_file() -> PathBuf {
    "signing.key".into()
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FollowerConfig {
    /// The seats from whose nodes it copies. With `seat`, the default is the other three.
    pub sources: BTreeSet<OperatorId>,
    /// The seat that this node will take. Its data directory and archive then carry over.
    pub seat: Option<OperatorId>,
}

impl FollowerConfig {
    /// Returns `ReplicaContext::operator` and `ReplicaContext::follower_sources`.
    pub(crate) fn select_seats(&self) -> Result<(OperatorId, Vec<OperatorId>), &'static str> {
        let sources = Vec::from_iter(self.sources.iter().copied());
        let unused_seat = OperatorId::ALL.into_iter().find(|seat| !sources.contains(seat));
        match (self.seat, unused_seat) {
            (Some(seat), _) if sources.is_empty() => Ok((seat, seat.peers().into())),
            // A voter must not start from a checkpoint that only one operator has signed.
            (Some(seat), _) if sources.len() < WEAK_QUORUM || sources.contains(&seat) => Err(
                "with follower.seat, follower.sources must list two or three of the other seats",
            ),
            (Some(seat), _) => Ok((seat, sources)),
            (None, Some(seat)) if !sources.is_empty() => Ok((seat, sources)),
            (None, _) => Err("follower.sources must list one to three seats"),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// An absent count is derived from `core_count`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ThreadConfig {
    /// This node's share of the machine. The default is every core that the process may use.
    pub core_count: Option<NonZeroU16>,
    pub frontend_count: Option<NonZeroU16>,
    /// Threads that verify signatures and execute blocks, for all groups.
    pub worker_count: Option<NonZeroU16>,
    /// Ignored, like `idle_poll_ms`. Release 0.1.0 wrote both to the files that it generated.
    #[serde(skip_serializing)]
    pub cpus: IgnoredAny,
    #[serde(skip_serializing)]
    pub idle_poll_ms: IgnoredAny,
}

impl ThreadConfig {
    fn get_core_count(&self) -> usize {
        let available_count = || std::thread::available_parallelism().map_or(1, usize::from);
        self.core_count.map_or_else(available_count, |count| count.get().into())
    }

    /// One per four cores: each further frontend adds wake-ups and makes socket reads smaller.
    pub(crate) fn get_frontend_count(&self) -> usize {
        let derived_count = || self.get_core_count().div_ceil(4).min(16);
        self.frontend_count.map_or_else(derived_count, |count| count.get().into())
    }

    pub(crate) fn get_worker_count(&self) -> usize {
        self.worker_count.map_or_else(|| self.get_core_count().max(2), |count| count.get().into())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    pub max_client_count: usize,
    /// Applies to each IPv4 address and each IPv6 /64 prefix.
    pub max_clients_per_address: usize,
    /// A connection without a complete handshake is closed after this time. Beyond 16,384
    /// handshakes or the free descriptors, the address with the most loses its oldest.
    pub client_handshake_timeout_ms: u64,
    /// A client that sends nothing for this long, not even a ping, is disconnected.
    pub client_idle_timeout_ms: u64,
    /// A busy frontend reads its clients at this interval, so that senders need not wake it. An idle
    /// one reads at once. `ReadSchedule` adapts the interval to a paced group's rounds.
    pub client_read_interval_us: u64,
    /// Whether a request that is read over 1 ms late gets the kernel's receive time as its
    /// timestamp; see journal/fairness-by-send-times.md.
    pub kernel_timestamps: bool,
    /// A client with this much unsent data is disconnected.
    pub max_client_unsent_bytes: usize,
    /// Above this sum over all clients, those with the most unsent data are disconnected.
    pub max_total_client_unsent_bytes: usize,
    /// A peer connection that receives nothing for this long, heartbeats included, is replaced.
    pub peer_timeout_ms: u64,
    /// A peer connection with this much unsent data, for each group that it carries, is replaced.
    pub max_peer_unsent_bytes: usize,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            max_client_count: 100_000,
            max_clients_per_address: 10_000,
            client_handshake_timeout_ms: 10_000,
            client_idle_timeout_ms: 60_000,
            client_read_interval_us: 500,
            kernel_timestamps: true,
            max_client_unsent_bytes: 128 << 20,
            max_total_client_unsent_bytes: 1 << 30,
            peer_timeout_ms: 1_000,
            max_peer_unsent_bytes: 64 << 20,
        }
    }
}

impl NetworkConfig {
    fn validate(&self) -> Result<(), String> {
        let minimums = [
            ("max_client_count", self.max_client_count as u64, 1),
            ("max_clients_per_address", self.max_clients_per_address as u64, 1),
            ("client_idle_timeout_ms", self.client_idle_timeout_ms, 1000),
            ("client_handshake_timeout_ms", self.client_handshake_timeout_ms, 100),
            ("max_client_unsent_bytes", self.max_client_unsent_bytes as u64, 1 << 16),
            ("max_total_client_unsent_bytes", self.max_total_client_unsent_bytes as u64, 1 << 16),
            ("peer_timeout_ms", self.peer_timeout_ms, 100),
            ("max_peer_unsent_bytes", self.max_peer_unsent_bytes as u64, 1 << 20),
        ];
        match minimums.into_iter().find(|(_, value, minimum)| value < minimum) {
            Some((name, value, minimum)) => {
                Err(format!("network.{name} is {value}; the minimum is {minimum}"))
            }
            None => Ok(()),
        }
    }
}

impl NodeConfig {
    /// A configuration with the conventional file names, beside the configuration file.
    pub fn new(
        client_listen_address: SocketAddr,
        peer_listen_address: SocketAddr,
        status_listen_address: SocketAddr,
    ) -> Self {
        Self {
            genesis_file: "genesis.toml".into(),
            topology_file: "topology.toml".into(),
            signing_key_file: get_default_signing_key_file(),
            tls_key_file: "tls.key".into(),
            data_directory: "data".into(),
            groups: Vec::new(),
            client_listen_address,
            peer_listen_address,
            status_listen_address,
            log_format: LogFormat::default(),
            threads: ThreadConfig::default(),
            network: NetworkConfig::default(),
            frontend: FrontendConfig::default(),
            replica: ReplicaConfig::default(),
            archive: None,
            follower: None,
        }
    }

    /// Reads the file and resolves its relative paths against the file's directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = qcx_config::load_toml(path)?;
        config.network.validate().map_err(|cause| ConfigError::new_invalid(path, cause))?;
        let directory = path.parent().unwrap_or(path);
        for (name, field) in [
            ("genesis_file", &mut config.genesis_file),
            ("topology_file", &mut config.topology_file),
            ("signing_key_file", &mut config.signing_key_file),
            ("tls_key_file", &mut config.tls_key_file),
            ("data_directory", &mut config.data_directory),
        ] {
            if field.as_os_str().is_empty() {
                return Err(ConfigError::new_invalid(path, format!("{name} is empty")));
            }
            *field = directory.join(&field);
        }
        if let Some(ArchiveConfig { location: StorageLocation::Directory(path), .. }) =
            &mut config.archive
        {
            *path = directory.join(&path);
        }
        Ok(config)
    }

    pub(crate) fn create_frontend_config(&self) -> FrontendConfig {
        FrontendConfig { requires_ready_destination: true, ..self.frontend.clone() }
    }

    /// The directory of one replica's log, checkpoints and history.
    pub fn get_group_directory(&self, group: GroupId) -> PathBuf {
        crate::data_directory::join_group_directory(&self.data_directory, group)
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        qcx_config::save_toml(path, self)
    }
}
