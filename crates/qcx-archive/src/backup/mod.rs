//! Verified, incremental backups of a running replica.
//!
//! A backup is a manifest and the objects that it lists. An object's name has the hash of its
//! contents, and the manifest is written last, so a failed backup leaves the previous one unchanged.
//!
//! A restored directory has no write-ahead log. An old log would let a replica contradict its later votes,
//! whereas a replica without a log rejoins as one that may have forgotten them.

mod create;
mod manifest;
mod restore;

pub use create::{JOIN_MARKER, create_backup, write_join_marker};
pub use manifest::find_abandoned_height;
pub(crate) use manifest::{compute_hash, format_object_name};
pub use restore::Backup;

use serde::Serialize;
use std::collections::BTreeMap;

/// The disaster recoveries of one group: the first abandoned height by the recovery's new epoch.
pub type Recoveries = BTreeMap<u64, u64>;

/// The files that were copied. Those that the destination already had are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CopySummary {
    pub file_count: u64,
    pub byte_count: u64,
    /// In a backup, the batches that the node lacks and cannot fetch from a peer. In a restore, the
    /// damaged ones from the retention height on.
    pub missing_batch_count: u64,
    /// The damaged or absent objects of a backup that the node has no local file for.
    pub damaged_file_count: u64,
}

impl CopySummary {
    fn count_file(&mut self, size: u64) {
        self.file_count += 1;
        self.byte_count += size;
    }
}

/// Whether the directory `disk` has an object of a backup, complete or not.
pub fn holds_backup(disk: &dyn qcx_storage::Disk) -> std::io::Result<bool> {
    Ok(disk.list_files()?.iter().any(|name| manifest::is_object_name(name)))
}

fn create_data_error(message: String) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, message)
}
