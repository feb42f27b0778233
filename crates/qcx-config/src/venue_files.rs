//! `genesis.toml` and `topology.toml`, validated when loaded and when saved.

use crate::{ConfigError, load_toml, save_toml};
use qcx_protocol::Genesis;
use qcx_protocol::topology::Topology;
use std::collections::BTreeSet;
use std::num::NonZeroU16;
use std::path::Path;

pub fn load_genesis(path: &Path) -> Result<Genesis, ConfigError> {
    let genesis: Genesis = load_toml(path)?;
    genesis.validate().map_err(|error| ConfigError::new_invalid(path, error))?;
    Ok(genesis)
}

pub fn save_genesis(path: &Path, genesis: &Genesis) -> Result<(), ConfigError> {
    genesis.validate().map_err(|error| ConfigError::new_invalid(path, error))?;
    save_toml(path, genesis)
}

pub fn load_topology(path: &Path) -> Result<Topology, ConfigError> {
    let topology = load_toml(path)?;
    validate_topology(&topology).map_err(|cause| ConfigError::new_invalid(path, cause))?;
    Ok(topology)
}

pub fn save_topology(path: &Path, topology: &Topology) -> Result<(), ConfigError> {
    validate_topology(topology).map_err(|cause| ConfigError::new_invalid(path, cause))?;
    save_toml(path, topology)
}

fn validate_topology(topology: &Topology) -> Result<(), String> {
    let mut replicas = BTreeSet::new();
    for node in &topology.nodes {
        let operator = node.operator;
        for address in [&node.client_address, &node.peer_address] {
            if split_address(address).is_none() {
                return Err(format!("address {address:?} of operator {operator} is not host:port"));
            }
        }
        if let Some(group) = node.groups.iter().find(|&group| !replicas.insert((operator, group))) {
            return Err(format!("operator {operator} hosts group {group} more than once"));
        }
    }
    let mut addresses = topology.followers.iter().map(|follower| &follower.client_address);
    if let Some(address) = addresses.find(|address| split_address(address).is_none()) {
        return Err(format!("address {address:?} of a follower is not host:port"));
    }
    Ok(())
}

/// Returns `None` unless `address` has the form `host:port`.
pub fn split_address(address: &str) -> Option<(&str, NonZeroU16)> {
    let (host, port) = address.rsplit_once(':')?;
    (!host.is_empty() && !host.contains([' ', '/'])).then_some((host, port.parse().ok()?))
}
