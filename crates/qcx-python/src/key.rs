//! Private keys.

use pyo3::exceptions::{PyPermissionError, PyValueError};
use pyo3::prelude::*;
use qcx_config::{ConfigError, KeyFile};
use qcx_protocol::SecretKey;
use std::io;
use std::path::PathBuf;

/// An account's Ed25519 owner key or API key.
#[pyclass(frozen, module = "qcx")]
pub struct SigningKey(pub SecretKey);

#[pymethods]
impl SigningKey {
    #[new]
    fn new(secret_seed: &[u8]) -> PyResult<Self> {
        let length = secret_seed.len();
        let seed = secret_seed.try_into().map_err(|_| {
            PyValueError::new_err(format!("secret_seed has {length} bytes, expected 32"))
        })?;
        Ok(Self(SecretKey::from_seed(seed)))
    }

    /// Loads a key file written by `qcx keygen`. Raises `PermissionError` if the group or other
    /// users have any access to it.
    #[staticmethod]
    fn from_file(path: PathBuf) -> PyResult<Self> {
        let file = KeyFile::load(&path).map_err(|error| match &error {
            ConfigError::Read { cause, .. } => io::Error::new(cause.kind(), error).into(),
            ConfigError::InsecurePermissions { .. } => {
                PyPermissionError::new_err(error.to_string())
            }
            _ => PyValueError::new_err(format!("invalid key file {error}")),
        })?;
        Ok(Self(file.to_secret_key()))
    }

    #[getter]
    fn get_public_key(&self) -> [u8; 32] {
        self.0.public_key().0
    }
}
