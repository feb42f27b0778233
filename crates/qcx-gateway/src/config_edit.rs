//! Adds a client to an existing `gateway.toml`.

use crate::clients::Clients;
use crate::config::{ClientSection, GatewayConfig};
use qcx_config::ConfigError;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

impl GatewayConfig {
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
            (fs::read_to_string(path)? + &section)
                .parse::<toml::Table>()
                .map_err(io::Error::other)?;
            File::options().append(true).open(path)?.write_all(section.as_bytes())
        };
        append_section().map_err(|cause| ConfigError::Write { path: path.into(), cause })
    }
}
