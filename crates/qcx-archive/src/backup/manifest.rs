//! The list of one backup's files: a line with the BLAKE3 hash of the rest, then JSON.

use super::{Recoveries, create_data_error};
use crate::ObjectDirectory;
use crate::object_directory::read_parts;
use bytes::Bytes;
use qcx_storage::disk::FileReader;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;

pub const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub format_version: u32,
    /// Where in its location the backup was written, which names the replica.
    pub subdirectory: String,
    /// The epoch that the chain had reached. A recovery of a later epoch may abandon a part of it.
    pub epoch: u64,
    /// The height after the last batch.
    pub end_height: u64,
    /// The BLAKE3 hash of each file, by name.
    pub files: BTreeMap<String, String>,
    /// The Unix time in seconds before the backup read its first file.
    #[serde(default)]
    pub start_time: u64,
    /// The next backup verifies the unchanged files from this name on.
    #[serde(default)]
    pub next_verified_name: String,
}

pub fn compute_hash(file: &dyn FileReader) -> io::Result<String> {
    let mut hasher = blake3::Hasher::new();
    for part in read_parts(file)? {
        hasher.update(&part?);
    }
    Ok(hasher.finalize().to_string())
}

pub fn format_object_name(name: &str, hash: &str) -> String {
    format!("{name}.{hash}")
}

pub fn is_object_name(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, hash)| blake3::Hash::from_hex(hash).is_ok())
}

pub fn format_manifest_name(generation: u64) -> String {
    format!("{generation:014}.manifest")
}

/// Returns the numbers of the manifests among `objects`, in ascending order.
pub fn list_generations(objects: &BTreeMap<String, u64>) -> Vec<u64> {
    objects.keys().filter_map(|name| name.strip_suffix(".manifest")?.parse().ok()).collect()
}

/// Returns the first height that a recovery after `epoch` has abandoned.
pub fn find_abandoned_height(recoveries: &Recoveries, epoch: u64) -> Option<u64> {
    recoveries.range(epoch + 1..).map(|(_, &height)| height).min()
}

impl Manifest {
    pub fn read(location: &ObjectDirectory, generation: u64) -> io::Result<Self> {
        let name = format_manifest_name(generation);
        let contents = location.read_file(&name)?;
        let text = String::from_utf8_lossy(&contents);
        let (_, json) = (text.split_once('\n'))
            .filter(|(hash, json)| *hash == blake3::hash(json.as_bytes()).to_string())
            .ok_or_else(|| create_data_error(format!("the backup's {name} is damaged")))?;
        match serde_json::from_str(json) {
            Ok(manifest @ Self { format_version: FORMAT_VERSION, .. }) => Ok(manifest),
            _ => Err(io::Error::new(
                io::ErrorKind::Unsupported,
                format!("the backup's {name} does not have format version {FORMAT_VERSION}"),
            )),
        }
    }

    pub fn write(&self, location: &ObjectDirectory, generation: u64) -> io::Result<()> {
        let json = serde_json::to_string_pretty(self)?;
        let contents = Bytes::from(format!("{}\n{json}", blake3::hash(json.as_bytes())));
        location.upload_file(&format_manifest_name(generation), &contents, |_| Ok(()))?;
        Self::read(location, generation).map(drop)
    }

    pub fn list_object_names(&self) -> impl Iterator<Item = String> {
        self.files.iter().map(|(name, hash)| format_object_name(name, hash))
    }
}
