//! `followers.toml`, beside the genesis file: who may copy all history from this operator's nodes.

use crate::{ConfigError, load_toml};
use qcx_protocol::PublicKey;
use serde::Deserialize;
use std::path::Path;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuthorizedFollower {
    pub name: String,
    pub tls_key: PublicKey,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FollowerFile {
    #[serde(default)]
    followers: Vec<AuthorizedFollower>,
}

/// An absent file lists nobody.
pub fn load_followers(genesis_path: &Path) -> Result<Vec<AuthorizedFollower>, ConfigError> {
    let path = genesis_path.with_file_name("followers.toml");
    if !path.exists() {
        return Ok(Vec::new());
    }
    load_toml(&path).map(|file: FollowerFile| file.followers)
}
