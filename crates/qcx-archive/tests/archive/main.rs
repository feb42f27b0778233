//! Tests of archives and backups in a temporary directory.

mod backup;
mod long_history;
mod recoveries;

use backup::{restore_backup, save_replica};
use qcx_archive::*;
use qcx_storage::index::Direction;
use qcx_storage::listing::{Listing, ListingKind};
use qcx_storage::names::FileName;
use qcx_storage::{CheckpointStore, Disk, HistoryIndex, HistoryStore, MemoryDisk, WriteAheadLog};
use std::io::ErrorKind;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tempfile::TempDir;

const SEGMENT_BYTES: u64 = 1 << 20;

fn create_record(height: u64) -> Vec<u8> {
    height.to_le_bytes().repeat(14_000)
}

/// Appends `heights`, ten to a segment, and publishes a checkpoint at their midpoint.
fn write_replica(disk: &Arc<MemoryDisk>, heights: Range<u64>) {
    let mut history = HistoryStore::open(disk.clone(), SEGMENT_BYTES).unwrap();
    heights
        .clone()
        .for_each(|height| history.append_record(height, &create_record(height)).unwrap());
    history.sync_data().unwrap();
    let mut checkpoints = CheckpointStore::open(disk.clone()).unwrap();
    let mut writer = checkpoints.create_checkpoint().unwrap();
    writer.append_record(&vec![1; 9 << 20]).unwrap();
    checkpoints.publish_checkpoint(writer, heights.start.midpoint(heights.end)).unwrap();
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn assert_readable(history: &mut HistoryStore, heights: Range<u64>) {
    for height in heights {
        wait_until(|| match history.read_record(height) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => false,
            result => {
                assert!(result.unwrap().unwrap() == create_record(height));
                true
            }
        });
    }
}

/// Closes the files between reads, as the history stage does.
fn wait_for_gap(history: &mut HistoryStore, height: u64) {
    wait_until(|| {
        history.close_files();
        matches!(history.read_record(height), Ok(None))
    });
}

fn open_objects(directory: &TempDir) -> ObjectDirectory {
    ObjectDirectory::open(&StorageLocation::Directory(directory.path().into()), "group").unwrap()
}

fn start_archive(
    local: &Arc<MemoryDisk>,
    directory: &TempDir,
    retained_local_bytes: u64,
) -> HistoryStore {
    HistoryStore::open(start_disk(local, directory, retained_local_bytes), SEGMENT_BYTES).unwrap()
}

fn start_disk(
    local: &Arc<MemoryDisk>,
    directory: &TempDir,
    retained_local_bytes: u64,
) -> Arc<ArchivedDisk> {
    let location = StorageLocation::Directory(directory.path().into());
    let config = ArchiveConfig {
        final_index_page_count: None,
        location,
        retained_local_bytes,
        upload_bytes_per_second: NonZeroU64::MAX,
    };
    Arc::new(
        ArchivedDisk::start(
            local.clone(),
            open_objects(directory),
            config,
            Default::default(),
            || {},
        )
        .unwrap(),
    )
}

fn count_local_segments(disk: &MemoryDisk) -> usize {
    disk.list_files().unwrap().iter().filter(|name| name.ends_with(".history")).count()
}

#[test]
fn old_history_moves_to_the_archive_and_stays_readable() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 1..201);
    let auditor = ArchivedDisk::open_read_only(local.clone(), open_objects(&directory)).unwrap();
    let audited_history = HistoryStore::open_read_only(Arc::new(auditor)).unwrap();
    // The ten segments above the checkpoint stay local whatever the limit is.
    for (retained_bytes, expected_count) in [(16_500_000, 14), (0, 10)] {
        let mut history = start_archive(&local, &directory, retained_bytes);
        wait_until(|| count_local_segments(&local) == expected_count);
        assert_eq!(history.read_record(1).unwrap_err().kind(), ErrorKind::WouldBlock);
        assert_readable(&mut history, 1..201);
        assert_eq!(count_local_segments(&local), expected_count);
    }
    assert!(audited_history.read_record(1).unwrap().unwrap() == create_record(1));
    let replacement = Arc::new(MemoryDisk::new());
    assert_readable(&mut start_archive(&replacement, &directory, 0), 1..101);
}

#[test]
fn an_unavailable_archive_loses_nothing() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 1..41);
    let blocking_file = directory.path().join("group");
    std::fs::write(&blocking_file, "").unwrap();
    assert_readable(&mut start_archive(&local, &directory, 0), 1..41);
    assert_eq!(count_local_segments(&local), 4);
    std::fs::remove_file(blocking_file).unwrap();
    let mut history = start_archive(&local, &directory, 0);
    wait_until(|| count_local_segments(&local) == 2);
    assert_readable(&mut history, 1..41);
}

#[test]
fn a_deleted_object_becomes_a_gap() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 1..21);
    let mut history = start_archive(&local, &directory, 0);
    wait_until(|| count_local_segments(&local) == 1);
    std::fs::remove_dir_all(directory.path().join("group")).unwrap();
    wait_for_gap(&mut history, 5);
    assert_eq!(history.stored_heights().first(), Some(&(11..21)));
}

#[test]
fn a_backup_is_incremental_and_restores_without_a_log() {
    let (source, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    let backup = open_objects(&directory);
    WriteAheadLog::open(source.clone()).unwrap().0.write_group(&[(1, b"vote")]).unwrap();
    for heights in [1..16, 16..31, 31..46] {
        write_replica(&source, heights);
        assert!(save_replica(&source, &backup).unwrap().file_count <= 4);
    }
    assert_eq!(save_replica(&source, &backup).unwrap(), CopySummary::default());
    save_replica(&MemoryDisk::new(), &backup).unwrap_err();

    let restored = Arc::new(MemoryDisk::new());
    restored.fail_syncs_after(6);
    restore_backup(&backup, &restored, None).unwrap_err();
    restored.lose_power(1);
    restore_backup(&backup, &restored, None).unwrap();
    let mut expected_names = source.list_files().unwrap();
    assert_eq!(expected_names.pop().unwrap(), qcx_storage::wal::WAL_FILE_NAME);
    assert_eq!(restored.list_files().unwrap(), expected_names);
    for name in expected_names {
        assert!(restored.read_file(&name).unwrap() == source.read_file(&name).unwrap());
    }
}

#[test]
fn locations_are_directories_or_buckets() {
    let expected = StorageLocation::S3 { bucket: "venue".into(), prefix: "a/b".into() };
    assert_eq!("s3://venue/a/b".parse(), Ok(expected));
    assert_eq!("a/b".parse(), Ok(StorageLocation::Directory("a/b".into())));
    for text in ["", "s3://", "gs://venue"] {
        assert!(text.parse::<StorageLocation>().unwrap_err().contains("s3://bucket/prefix"));
    }
}

#[test]
fn failed_upload_is_reported_and_keeps_the_local_file() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 1..41);
    let segment_count = count_local_segments(&local);
    std::fs::write(directory.path().join("group"), "not a directory").unwrap();
    let location = StorageLocation::Directory(directory.path().into());
    let config = ArchiveConfig {
        final_index_page_count: None,
        location,
        retained_local_bytes: 0,
        upload_bytes_per_second: NonZeroU64::MAX,
    };
    let (sender, failures) = std::sync::mpsc::channel();
    let report_failure = move || sender.send(()).unwrap();
    let _disk = ArchivedDisk::start(
        local.clone(),
        open_objects(&directory),
        config,
        Default::default(),
        report_failure,
    )
    .unwrap();
    wait_until(|| failures.try_recv().is_ok());
    assert_eq!(count_local_segments(&local), segment_count);
}

#[test]
fn listings_replace_old_markers_and_a_damaged_one_becomes_a_gap() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    let mut history = HistoryStore::open(local.clone(), 1).unwrap();
    (1..=1100).for_each(|height| history.append_record(height, &height.to_le_bytes()).unwrap());
    write_replica(&local, 1101..1103);
    let history = start_archive(&local, &directory, 0);
    wait_until(|| local.list_files().unwrap().len() < 100);
    drop(history);
    for disk in [local, Arc::new(MemoryDisk::new())] {
        drop(start_archive(&disk, &directory, 0));
        for (directory, is_node_archive) in [(&directory, true), (&TempDir::new().unwrap(), false)]
        {
            let disk = ArchivedDisk::open_with_node_listings(disk.clone(), open_objects(directory));
            let disk = Arc::new(disk.unwrap());
            assert_eq!(!disk.get_listings().is_empty(), is_node_archive);
            let record = HistoryStore::open_read_only(disk).unwrap().read_record(600).unwrap();
            assert_eq!(record.is_some(), is_node_archive);
        }
        let history = start_archive(&disk, &directory, 0);
        assert!(disk.list_files().unwrap().len() < 100);
        assert_eq!(history.stored_heights().gaps(&(1..1101)).next(), None);
        disk.remove_file("00000000000513-00000000001025.history-listing").unwrap();
        for height in [1u64, 512, 1025, 1100] {
            wait_until(|| {
                history
                    .read_record(height)
                    .is_ok_and(|record| record.unwrap() == height.to_le_bytes()[..])
            });
        }
        assert_eq!(history.read_record(600).unwrap(), None);
        assert_eq!(history.stored_heights().gaps(&(1..1101)).next(), Some(513..1025));
        drop(history);
        let history = start_archive(&disk, &directory, 0);
        assert_eq!(history.stored_heights().gaps(&(1..1101)).next(), None);
    }
}

#[test]
fn index_searches_a_listed_run() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    let mut index = HistoryIndex::open(local.clone(), 1, 0).unwrap();
    (1..4).for_each(|height| index.insert_keys(height, &[height << 60]).unwrap());
    std::fs::create_dir(directory.path().join("group")).unwrap();
    let files = local.list_files().unwrap().into_iter().map(|name| {
        let contents = local.read_file(&name).unwrap();
        std::fs::write(directory.path().join("group").join(&name), &contents).unwrap();
        local.remove_file(&name).unwrap();
        (name, contents.len() as u64)
    });
    let listing = Listing { kind: ListingKind::IndexRuns, heights: 1..4 };
    listing.write_entries(&*local, &Vec::from_iter(files)).unwrap();
    local.open_writer("archive.imported").unwrap();
    let disk = start_disk(&local, &directory, 0);
    wait_until(|| disk.take_segment_changes().is_some());
    drop(disk);
    let index = HistoryIndex::open(start_disk(&local, &directory, 0), 1, 0).unwrap();
    assert_eq!((index.indexed_heights().first(), index.run_count()), (Some(&(1..4)), 0));
    wait_until(|| {
        index
            .create_reader()
            .search_key(2 << 60, 2, Direction::Ascending)
            .is_ok_and(|result| result.unwrap().candidates == [2])
    });
    assert_eq!((index.indexed_heights().first(), index.run_count()), (Some(&(1..4)), 3));
}

#[test]
fn objects_that_were_temporarily_missing_are_found_by_the_next_start() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 1..21);
    let mut history = start_archive(&local, &directory, 0);
    wait_until(|| count_local_segments(&local) == 1);
    let [mounted_path, unmounted_path] = ["group", "other"].map(|name| directory.path().join(name));
    std::fs::rename(&mounted_path, &unmounted_path).unwrap();
    wait_for_gap(&mut history, 5);
    drop(history);
    drop(start_archive(&local, &directory, 0));
    std::fs::rename(unmounted_path, mounted_path).unwrap();
    assert_readable(&mut start_archive(&local, &directory, 0), 1..21);
}

#[test]
fn absent_archive_directory_is_an_outage_and_is_not_created() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 1..41);
    let opened_before = open_objects(&directory);
    std::fs::remove_dir(directory.path()).unwrap();
    for objects in [opened_before, open_objects(&directory)] {
        let location = StorageLocation::Directory(directory.path().into());
        let config = ArchiveConfig {
            final_index_page_count: None,
            location,
            retained_local_bytes: 0,
            upload_bytes_per_second: NonZeroU64::MAX,
        };
        let (sender, failures) = std::sync::mpsc::channel();
        let _disk =
            ArchivedDisk::start(local.clone(), objects, config, Default::default(), move || {
                _ = sender.send(())
            })
            .unwrap();
        wait_until(|| failures.try_recv().is_ok());
        assert!(!directory.path().exists() && count_local_segments(&local) == 4);
    }
}

#[test]
fn lost_newest_object_does_not_block_uploads() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 1..41);
    let _disk = start_disk(&local, &directory, 0);
    wait_until(|| count_local_segments(&local) == 2);
    let newest_name = open_objects(&directory).list_files().unwrap().pop_last().unwrap().0;
    std::fs::remove_file(directory.path().join("group").join(newest_name)).unwrap();
    // The third segment is selected for an upload once the oldest checkpoint is above it.
    let [old_name, new_name] =
        [21, 31].map(|height| FileName::Checkpoint { height, record_count: 1 }.to_string());
    local.rename_file(&old_name, &new_name).unwrap();
    wait_until(|| count_local_segments(&local) == 1);
}

#[test]
fn history_returns_when_its_volume_is_mounted_again() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 1..21);
    let disk = start_disk(&local, &directory, 0);
    let mut history = HistoryStore::open(disk.clone(), SEGMENT_BYTES).unwrap();
    wait_until(|| count_local_segments(&local) == 1);
    let [mounted, unmounted] = ["group", "unmounted"].map(|name| directory.path().join(name));
    std::fs::rename(&mounted, &unmounted).unwrap();
    wait_until(|| {
        !history.read_record(5).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    });
    assert!(history.contains_height(5), "one failed read has made height 5 a gap");
    wait_for_gap(&mut history, 5);
    std::fs::rename(unmounted, mounted).unwrap();
    wait_until(|| {
        for change in disk.take_segment_changes().unwrap() {
            history.catalog().lock().apply_change(&change).unwrap();
        }
        history.contains_height(5)
    });
    // The cache can still hold the error of a fetch from before the mount.
    wait_until(|| history.read_record(5).is_ok());
    assert_readable(&mut history, 1..21);
}

#[test]
fn empty_mount_point_receives_no_upload() {
    for is_listed in [false, true] {
        let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
        write_replica(&local, 1..41);
        let location = StorageLocation::Directory(directory.path().into());
        let config = ArchiveConfig {
            final_index_page_count: None,
            location,
            retained_local_bytes: 0,
            upload_bytes_per_second: NonZeroU64::MAX,
        };
        let (sender, failures) = std::sync::mpsc::channel();
        let disk = ArchivedDisk::start(
            local.clone(),
            open_objects(&directory),
            config,
            Default::default(),
            move || _ = sender.send(()),
        );
        let mut history = HistoryStore::open(Arc::new(disk.unwrap()), SEGMENT_BYTES).unwrap();
        wait_until(|| count_local_segments(&local) == 2);
        let [mounted, unmounted] = ["group", "unmounted"].map(|name| directory.path().join(name));
        std::fs::rename(&mounted, &unmounted).unwrap();
        if is_listed {
            wait_for_gap(&mut history, 5);
        }
        let [old_name, new_name] =
            [21, 31].map(|height| FileName::Checkpoint { height, record_count: 1 }.to_string());
        local.rename_file(&old_name, &new_name).unwrap();
        wait_until(|| failures.try_recv().is_ok() || mounted.exists());
        assert!(!mounted.exists() && count_local_segments(&local) == 2);
        std::fs::rename(unmounted, mounted).unwrap();
        wait_until(|| count_local_segments(&local) == 1);
    }
}

#[test]
fn mount_point_that_is_empty_at_the_start_receives_no_upload() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 11..41);
    local.open_writer("00000000000001-00000000000011.history.archived-4096").unwrap();
    let location = StorageLocation::Directory(directory.path().into());
    let config = ArchiveConfig {
        final_index_page_count: None,
        location,
        retained_local_bytes: 0,
        upload_bytes_per_second: NonZeroU64::MAX,
    };
    let (segment_count, (sender, failures)) =
        (count_local_segments(&local), std::sync::mpsc::channel());
    let report_failure = move || _ = sender.send(());
    let _disk = ArchivedDisk::start(
        local.clone(),
        open_objects(&directory),
        config,
        Default::default(),
        report_failure,
    )
    .unwrap();
    wait_until(|| failures.try_recv().is_ok() || count_local_segments(&local) < segment_count);
    assert!(!directory.path().join("group").exists());
}

#[test]
fn released_segments_leave_and_return_like_any_other() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 1..41);
    qcx_storage::retention::write_retention_height(&*local, 11).unwrap();
    let disk = start_disk(&local, &directory, 0);
    wait_until(|| count_local_segments(&local) == 2);
    drop(disk);
    let [mounted, unmounted] = ["group", "unmounted"].map(|name| directory.path().join(name));
    std::fs::rename(&mounted, &unmounted).unwrap();
    let disk = start_disk(&local, &directory, 0);
    let mut history = HistoryStore::open(disk.clone(), SEGMENT_BYTES).unwrap();
    let wait_for_first_height = |expected| {
        wait_until(|| {
            for change in disk.take_segment_changes().unwrap_or_default() {
                history.catalog().lock().apply_change(&change).unwrap();
            }
            history.stored_heights().first() == Some(&(expected..41))
        })
    };
    wait_for_first_height(21);
    std::fs::rename(unmounted, mounted).unwrap();
    wait_for_first_height(1);
    assert_readable(&mut history, 1..41);
}

#[test]
fn history_is_unverified_while_its_archive_is_unreachable() {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    write_replica(&local, 1..21);
    let disk = start_disk(&local, &directory, 0);
    // The upload follows the first listing, which must not overlap the rename.
    wait_until(|| count_local_segments(&local) == 1);
    assert!(disk.take_segment_changes().is_some());
    let other_directory = TempDir::new().unwrap();
    let unmounted = other_directory.path().join("unmounted");
    std::fs::rename(&directory, &unmounted).unwrap();
    wait_until(|| disk.take_segment_changes().is_none());
    std::fs::rename(unmounted, &directory).unwrap();
    wait_until(|| disk.take_segment_changes().is_some());
}
