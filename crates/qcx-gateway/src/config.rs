//! `gateway.toml` and token files.

use crate::clients::Clients;
use axum::http::HeaderName;
use qcx_config::ConfigError;
use qcx_protocol::AccountId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU8, NonZeroU32};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

const MIN_TOKEN_LENGTH: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// Serves REST, WebSocket and the console.
    pub listen_address: SocketAddr,
    /// Permits addresses other than loopback without `tls`, for use behind a TLS proxy.
    pub allow_remote_plaintext: bool,
    pub data_directory: PathBuf,
    pub request_timeout_ms: u32,
    pub thread_count: u16,
    /// How long outcomes, closed orders, reports and sent FIX messages are kept.
    pub history_retention_s: u32,
    pub tls: Option<TlsSection>,
    pub fix: Option<FixSection>,
    pub public: Option<PublicSection>,
    pub clients: Vec<ClientSection>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FixSection {
    pub listen_address: SocketAddr,
    /// The `TargetCompID` that clients send.
    pub comp_id: String,
}

/// The listener for market data without a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PublicSection {
    pub listen_address: SocketAddr,
    /// For each address.
    pub max_requests_per_second: NonZeroU32,
    /// The default is a quarter of the hard limit on open files.
    pub max_connections: Option<NonZeroU32>,
    /// The default is 4,096, or half of `max_connections` if that is less.
    pub max_connections_per_address: Option<NonZeroU32>,
    /// The header to which a reverse proxy appends its client's address.
    pub address_header: Option<String>,
    pub thread_count: u16,
}

/// PEM files for all listeners.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsSection {
    /// The server's certificate, followed by any intermediate certificates.
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientSection {
    /// Also the client's FIX `SenderCompID`.
    pub name: String,
    pub account: AccountId,
    pub key_file: PathBuf,
    pub token_file: PathBuf,
    #[serde(default)]
    pub read_only: bool,
    /// The client's FIX session reports all orders of the account. It requires `read_only`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drop_copy: bool,
    /// Permits withdrawals.
    #[serde(default)]
    pub can_withdraw: bool,
    /// The client's dead-man switch then cancels only the orders of clients with this number.
    pub bot: Option<NonZeroU8>,
    /// Applies to cancellations, and separately to all other requests.
    #[serde(default = "ClientSection::get_default_rate_limit")]
    pub max_requests_per_second: NonZeroU32,
}

impl ClientSection {
    /// Returns the default settings, with files that are named after the client.
    pub fn new(name: String, account: AccountId) -> Result<Self, String> {
        check_name("name", &name)?;
        Ok(Self {
            key_file: format!("{name}.key").into(),
            token_file: format!("{name}.token").into(),
            name,
            account,
            read_only: false,
            drop_copy: false,
            can_withdraw: false,
            bot: None,
            max_requests_per_second: Self::get_default_rate_limit(),
        })
    }

    fn resolve_paths(&mut self, directory: &Path) {
        self.key_file = directory.join(&self.key_file);
        self.token_file = directory.join(&self.token_file);
    }

    fn get_default_rate_limit() -> NonZeroU32 {
        const { NonZeroU32::new(50_000).unwrap() }
    }
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, 8080).into(),
            allow_remote_plaintext: false,
            data_directory: "data".into(),
            request_timeout_ms: 10_000,
            thread_count: 4,
            history_retention_s: 3 * 24 * 3600,
            tls: None,
            fix: None,
            public: None,
            clients: Vec::new(),
        }
    }
}

impl Default for FixSection {
    fn default() -> Self {
        Self { listen_address: (Ipv4Addr::LOCALHOST, 9878).into(), comp_id: "QCX".to_owned() }
    }
}

impl Default for PublicSection {
    fn default() -> Self {
        let max_requests_per_second = const { NonZeroU32::new(500).unwrap() };
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, 8081).into(),
            max_requests_per_second,
            max_connections: None,
            max_connections_per_address: None,
            address_header: None,
            thread_count: 4,
        }
    }
}

impl GatewayConfig {
    /// Relative paths in the file are relative to its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = qcx_config::load_toml(path)?;
        config.validate().map_err(|cause| ConfigError::new_invalid(path, cause))?;
        let directory = path.parent().unwrap_or(path);
        config.data_directory = directory.join(&config.data_directory);
        if let Some(tls) = &mut config.tls {
            tls.certificate_file = directory.join(&tls.certificate_file);
            tls.key_file = directory.join(&tls.key_file);
        }
        config.clients.iter_mut().for_each(|client| client.resolve_paths(directory));
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.validate().map_err(|cause| ConfigError::new_invalid(path, cause))?;
        qcx_config::save_toml(path, self)
    }

    /// Keeps the file's text. It changes nothing if a gateway would refuse the result.
    pub fn append_client(path: &Path, client: &ClientSection) -> Result<(), ConfigError> {
        let to_invalid = |cause: String| ConfigError::new_invalid(path, cause);
        let mut config = Self::load(path)?;
        config.clients.push_mut(client.clone()).resolve_paths(path.parent().unwrap_or(path));
        config.validate().map_err(to_invalid)?;
        Clients::default().load_successor(&config.clients, 0)?;
        let section = toml::to_string(&BTreeMap::from([("clients", [client])]));
        let section = format!("\n{}", section.map_err(|cause| to_invalid(cause.to_string()))?);
        let append_section = || {
            // An inline array of clients cannot be extended.
            (fs::read_to_string(path)? + section.as_str())
                .parse::<toml::Table>()
                .map_err(io::Error::other)?;
            File::options().append(true).open(path)?.write_all(section.as_bytes())
        };
        append_section().map_err(|cause| ConfigError::Write { path: path.into(), cause })
    }

    fn validate(&self) -> Result<(), String> {
        let fix_address = self.fix.as_ref().map(|fix| fix.listen_address);
        let public_address = self.public.as_ref().map(|public| public.listen_address);
        for address in fix_address.into_iter().chain(public_address).chain([self.listen_address]) {
            if !address.ip().is_loopback() && self.tls.is_none() && !self.allow_remote_plaintext {
                return Err(format!(
                    "listen_address {address} is not a loopback address, so it needs a [tls] \
                     section, or allow_remote_plaintext = true behind a TLS proxy"
                ));
            }
        }
        if !(100..=600_000).contains(&self.request_timeout_ms) {
            let value = self.request_timeout_ms;
            return Err(format!("request_timeout_ms {value} is not from 100 to 600000"));
        }
        check_thread_count("thread_count", self.thread_count)?;
        if let Some(PublicSection { thread_count, address_header, .. }) = &self.public {
            check_thread_count("public.thread_count", *thread_count)?;
            if let Some(name) =
                address_header.as_ref().filter(|name| HeaderName::try_from(*name).is_err())
            {
                return Err(format!("public.address_header {name:?} is not the name of a header"));
            }
        }
        if self.history_retention_s == 0 {
            return Err("history_retention_s must be at least 1".to_owned());
        }
        if self.clients.is_empty() {
            return Err("at least one [[clients]] section is required".to_owned());
        }
        check_path("data_directory", &self.data_directory)?;
        self.fix.iter().try_for_each(|fix| check_name("fix.comp_id", &fix.comp_id))?;
        let mut names = BTreeSet::new();
        for client in &self.clients {
            check_name("clients.name", &client.name)?;
            check_path("clients.key_file", &client.key_file)?;
            check_path("clients.token_file", &client.token_file)?;
            if client.read_only && client.can_withdraw {
                return Err(format!(
                    "client {:?} has both read_only and can_withdraw",
                    client.name
                ));
            }
            if client.drop_copy && !client.read_only {
                return Err(format!("client {:?} has drop_copy without read_only", client.name));
            }
            if !names.insert(&client.name) {
                return Err(format!("clients.name {:?} occurs more than once", client.name));
            }
        }
        Ok(())
    }
}

/// Names become parts of file names and FIX fields.
fn check_name(field: &str, name: &str) -> Result<(), String> {
    let is_valid = (1..=32).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    let describe = || format!("{field} {name:?} is not 1 to 32 ASCII letters, digits, '-' or '_'");
    is_valid.then_some(()).ok_or_else(describe)
}

fn check_thread_count(field: &str, count: u16) -> Result<(), String> {
    (1..=256)
        .contains(&count)
        .then_some(())
        .ok_or_else(|| format!("{field} {count} is not from 1 to 256"))
}

fn check_path(field: &str, path: &Path) -> Result<(), String> {
    if path.as_os_str().is_empty() { Err(format!("{field} is empty")) } else { Ok(()) }
}

/// Writes a random token to a new file with mode 0600, and returns the token.
pub fn create_token_file(path: &Path) -> Result<String, ConfigError> {
    let token = hex::encode(rand::random::<[u8; 32]>());
    let write_token = || {
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{token}")?;
        file.sync_all()
    };
    write_token().map_err(|cause| ConfigError::Write { path: path.into(), cause })?;
    Ok(token)
}

/// Refuses a file that other users can access. Removes a byte order mark and outer whitespace.
pub(crate) fn read_secret_file(path: &Path) -> Result<String, ConfigError> {
    let to_error = |cause| ConfigError::Read { path: path.into(), cause };
    let text = fs::read_to_string(path).map_err(to_error)?;
    let mode = fs::metadata(path).map_err(to_error)?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(ConfigError::InsecurePermissions { path: path.into(), mode });
    }
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}

pub fn read_token_file(path: &Path) -> Result<String, ConfigError> {
    let token = read_secret_file(path)?;
    if token.len() < MIN_TOKEN_LENGTH || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
        let cause =
            format!("a token must have at least {MIN_TOKEN_LENGTH} ASCII characters and no spaces");
        return Err(ConfigError::new_invalid(path, cause));
    }
    Ok(token)
}
