//! Receipt and proposal files.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

const MAX_FILE_BYTES: u64 = 256 << 20;

/// The outer error is a failure to read the file, and the inner error is invalid content.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<serde_json::Result<T>> {
    Ok(serde_json::from_slice(&read_text_bytes(path, MAX_FILE_BYTES)?))
}

/// Returns the file's text as UTF-8.
pub fn read_text_bytes(path: &Path, max_size: u64) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| {
            encoding_rs_io::DecodeReaderBytes::new(file).take(max_size + 1).read_to_end(&mut bytes)
        })
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(bytes.len() as u64 <= max_size, "{} exceeds {max_size} bytes", path.display());
    Ok(bytes)
}

/// A file that is known to be writable before its content exists, and appears atomically.
pub struct PendingFile {
    pub path: PathBuf,
    directory: File,
    temporary_file: tempfile::NamedTempFile,
}

impl PendingFile {
    pub fn create(path: &Path) -> Result<Self> {
        let create = || -> std::io::Result<Self> {
            let mut directory = std::path::absolute(path)?;
            directory.pop();
            let temporary_file = tempfile::NamedTempFile::new_in(&directory);
            Ok(Self {
                path: path.to_owned(),
                directory: File::open(directory)?,
                temporary_file: temporary_file?,
            })
        };
        create().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn write_json(mut self, value: &impl Serialize) -> Result<()> {
        let write = || -> std::io::Result<()> {
            writeln!(self.temporary_file, "{}", serde_json::to_string_pretty(value)?)?;
            self.temporary_file.as_file().sync_all()?;
            self.temporary_file.persist(&self.path)?;
            self.directory.sync_all()
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }
}
