//! Keeps a replica's files in a directory or in S3-compatible storage.
//!
//! An archive holds the operator's only copy of old history, and is read through
//! `ArchivedDisk`. A backup is a second copy of what remains on the local disk.

mod archived_disk;
mod backup;
mod catalog;
mod legacy;
mod mover;
mod object_directory;
mod pruning;
mod read_cache;
mod recoveries;
mod scrub;

pub use archived_disk::{ArchiveConfig, ArchivedDisk};
pub use backup::{
    Backup, CopySummary, JOIN_MARKER, Recoveries, create_backup, find_abandoned_height,
    holds_backup, write_join_marker,
};
pub use catalog::{
    detect_other_volume, is_archive_imported, list_archived_heights, remove_markers,
    replace_markers,
};
pub use object_directory::{ObjectDirectory, StorageLocation};
pub use pruning::{Disposal, PruneSummary, prune_files};
pub use recoveries::ArchiveRecoveries;
