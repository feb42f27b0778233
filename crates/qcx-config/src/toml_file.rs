//! Reads and writes one TOML file.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("{path}, line {line}: {cause}")]
    Parse { path: PathBuf, line: usize, cause: String },
    #[error("{path}: {cause}")]
    Invalid { path: PathBuf, cause: String },
    #[error("other users can access the key file {path} (mode {mode:03o}); run chmod 600 on it")]
    InsecurePermissions { path: PathBuf, mode: u32 },
}

impl ConfigError {
    pub fn new_invalid(path: &Path, cause: impl ToString) -> Self {
        Self::Invalid { path: path.into(), cause: cause.to_string() }
    }
}

pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = fs::read_to_string(path);
    parse_toml(path, &text.map_err(|cause| ConfigError::Read { path: path.into(), cause })?)
}

/// Creates or atomically replaces the file.
pub fn save_toml<T: Serialize>(path: &Path, value: &T) -> Result<(), ConfigError> {
    let text = toml::to_string(value).map_err(|error| ConfigError::new_invalid(path, error))?;
    write_file(path, &text, FileKind::Public)
}

/// The error omits the source line, which may hold a secret.
pub(crate) fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, ConfigError> {
    toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        ConfigError::Parse { path: path.into(), line, cause: error.message().to_owned() }
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FileKind {
    Public,
    /// Has mode 0600 from its creation, and never replaces a file.
    Secret,
}

pub(crate) fn write_file(path: &Path, text: &str, kind: FileKind) -> Result<(), ConfigError> {
    let write = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        fs::create_dir_all(directory)?;
        let mode = Permissions::from_mode(if kind == FileKind::Secret { 0o600 } else { 0o644 });
        let mut file = tempfile::Builder::new().permissions(mode).tempfile_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        match kind {
            FileKind::Public => file.persist(&path)?,
            FileKind::Secret => file.persist_noclobber(&path)?,
        };
        File::open(directory)?.sync_all()
    };
    write().map_err(|cause| ConfigError::Write { path: path.into(), cause })
}
