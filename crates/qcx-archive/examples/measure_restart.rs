//! Measures the part of a restart that depends on the number of archived history segments.

use qcx_archive::{ArchiveConfig, ArchivedDisk, ObjectDirectory, StorageLocation};
use qcx_storage::names::FileName;
use qcx_storage::{CheckpointStore, DirectoryDisk, HistoryIndex, HistoryStore};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Instant;

fn main() -> std::io::Result<()> {
    for segment_count in [100, 10_000, 300_000] {
        let (local_directory, archive_directory) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let group_directory = archive_directory.path().join("group");
        std::fs::create_dir(&group_directory)?;
        for index in 0..segment_count {
            let name = FileName::SealedSegment { heights: index * 4000..(index + 1) * 4000 };
            std::fs::File::create(group_directory.join(name.to_string()))?;
        }
        for label in ["first start", "restart", "restart", "restart"] {
            let location = StorageLocation::Directory(archive_directory.path().into());
            let archive = ObjectDirectory::open(&location, "group")?;
            let config = ArchiveConfig {
                final_index_page_count: None,
                location,
                retained_local_bytes: 0,
                upload_bytes_per_second: NonZeroU64::MAX,
            };
            let started_at = Instant::now();
            let local = Arc::new(DirectoryDisk::open(&local_directory)?);
            let disk =
                Arc::new(ArchivedDisk::start(local, archive, config, Default::default(), || {})?);
            CheckpointStore::open(disk.clone())?;
            HistoryStore::open(disk.clone(), 1 << 28)?;
            HistoryIndex::open(disk.clone(), 1 << 18, 0)?;
            println!("{segment_count} segments, {label}: {:.1?}", started_at.elapsed());
        }
    }
    Ok(())
}
