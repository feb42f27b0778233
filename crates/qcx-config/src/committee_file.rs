//! `committee.toml`: the certified committee changes since genesis. It needs no trust.

use crate::{ConfigError, load_toml, save_toml};
use qcx_protocol::committee::CertifiedCommitteeChange;
use qcx_protocol::{CommitteeChain, Genesis};
use serde::{Deserialize, Serialize};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CommitteeFile {
    changes: Vec<CertifiedCommitteeChange>,
}

/// The committee file is in the directory of the genesis file.
pub fn get_committee_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_file_name("committee.toml")
}

/// Verifies the file against `genesis`. An absent file holds no change.
pub fn load_committees(path: &Path, genesis: &Genesis) -> Result<CommitteeChain, ConfigError> {
    let mut chain = CommitteeChain::from_genesis(genesis);
    let file: CommitteeFile = match load_toml(path) {
        Err(ConfigError::Read { cause, .. }) if cause.kind() == ErrorKind::NotFound => {
            return Ok(chain);
        }
        result => result?,
    };
    chain.apply_changes(&file.changes).map_err(|error| {
        ConfigError::new_invalid(path, format!("change to epoch {}: {error}", chain.epoch() + 1))
    })?;
    Ok(chain)
}

pub fn save_committees(path: &Path, chain: &CommitteeChain) -> Result<(), ConfigError> {
    save_toml(path, &CommitteeFile { changes: chain.changes().to_vec() })
}
