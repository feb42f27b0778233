//! Private key files. Operators, TLS, authorities and accounts use the same format.

use crate::toml_file::{ConfigError, FileKind, parse_toml, write_file};
use qcx_protocol::{PublicKey, SecretKey};
use serde::Deserialize;
use std::fs::File;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use zeroize::Zeroizing;

/// An Ed25519 seed.
#[derive(Clone)]
pub struct KeyFile(Zeroizing<[u8; 32]>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFields {
    public_key: PublicKey,
    #[serde(with = "hex")]
    secret_seed: [u8; 32],
}

/// The file in `directory` that keeps the sealing seed of `signing_key`.
pub fn get_sealing_seed_path(directory: &Path, signing_key: &PublicKey) -> PathBuf {
    directory.join(format!("sealing-{signing_key:.16}.key"))
}

impl KeyFile {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Zeroizing::new(seed))
    }

    pub fn seed(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn to_secret_key(&self) -> SecretKey {
        SecretKey::from_seed(&self.0)
    }

    pub fn public_key(&self) -> PublicKey {
        self.to_secret_key().public_key()
    }

    /// Fails if the group or other users have any access to the file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let to_error = |cause| ConfigError::Read { path: path.into(), cause };
        let file = File::open(path).map_err(to_error)?;
        let text = Zeroizing::new(std::io::read_to_string(&file).map_err(to_error)?);
        let fields: KeyFields = parse_toml(path, &text)?;
        let mode = file.metadata().map_err(to_error)?.permissions().mode() & 0o777;
        if mode & 0o077 != 0 {
            return Err(ConfigError::InsecurePermissions { path: path.into(), mode });
        }
        let key = Self::from_seed(fields.secret_seed);
        if key.public_key() != fields.public_key {
            return Err(ConfigError::new_invalid(path, "secret_seed does not match public_key"));
        }
        Ok(key)
    }

    /// Creates the file with mode 0600. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let (public_key, seed) = (self.public_key(), Zeroizing::new(hex::encode(self.seed())));
        let text = format!("public_key = \"{public_key}\"\nsecret_seed = \"{}\"\n", *seed);
        write_file(path, &Zeroizing::new(text), FileKind::Secret)
    }
}

impl std::fmt::Debug for KeyFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "KeyFile(public_key: {:?})", self.public_key())
    }
}
