//! Keeps the sealing seeds of the operator's former keys. The write-ahead log can hold sealed blocks of
//! their epochs, which nobody could open once three seats have changed their keys.
//!
//! A start stores its seed in the data directory, because a node may not write beside its keys. A
//! disaster recovery stores the former seed beside the keys, because it may replace the data directory.

use crate::NodeConfig;
use crate::identity::NodeIdentity;
use qcx_config::{ConfigError, KeyFile, get_sealing_seed_path};

/// Stores the current seed, and gives the replicas all earlier ones.
pub(crate) fn load_sealing_seeds(
    config: &NodeConfig,
    identity: &NodeIdentity,
) -> Result<(), ConfigError> {
    let (chain, seat) = (identity.committees.get_chain(), identity.operator.index());
    if identity.follower.is_some() || chain.latest().operators[seat].sealing_key.is_none() {
        return Ok(());
    }
    let current_key = identity.signing_key.public_key();
    let path = get_sealing_seed_path(&config.data_directory, &current_key);
    if !path.exists() {
        KeyFile::from_seed(identity.signing_key.derive_sealing_seed()).save(&path)?;
    }
    let committees = chain.list_committees(chain.epoch()).unwrap_or_default();
    let keys = committees.iter().map(|committee| committee.operators[seat].signing_key);
    for key in keys.filter(|&key| key != current_key) {
        for directory in [&config.data_directory, &config.signing_key_file.with_file_name("")] {
            let path = get_sealing_seed_path(directory, &key);
            match path.exists().then(|| KeyFile::load(&path)) {
                Some(Ok(file)) => identity.committees.add_retired_sealing_seed(key, *file.seed()),
                Some(Err(error)) => tracing::warn!(%error, "ignoring a retired sealing seed"),
                None => {}
            }
        }
    }
    Ok(())
}
