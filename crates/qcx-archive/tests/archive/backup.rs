use super::*;
use std::io;
use std::path::PathBuf;

const OPEN_SEGMENT: &str = "00000000000011.open";
const FIRST_SEGMENT: &str = "00000000000001-00000000000011.history";

pub fn save_replica(source: &MemoryDisk, location: &ObjectDirectory) -> io::Result<CopySummary> {
    create_backup(source, None, None, 0, &Recoveries::new(), location, u64::MAX)
}

pub fn restore_backup(
    location: &ObjectDirectory,
    disk: &MemoryDisk,
    end_height: Option<u64>,
) -> io::Result<CopySummary> {
    Backup::open(location.clone())?.unwrap().restore_files(
        disk,
        None,
        &Recoveries::new(),
        end_height,
    )
}

fn create_replica(heights: Range<u64>) -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    write_replica(&disk, heights);
    disk
}

fn create_saved_replica(heights: Range<u64>) -> (Arc<MemoryDisk>, TempDir, ObjectDirectory) {
    let (source, directory) = (create_replica(heights), TempDir::new().unwrap());
    let location = open_objects(&directory);
    save_replica(&source, &location).unwrap();
    (source, directory, location)
}

fn assert_history(disk: &MemoryDisk, expected: Range<u64>) {
    let mut history = HistoryStore::open_read_only(Arc::new(disk.clone())).unwrap();
    assert_eq!(Vec::from_iter(history.stored_heights()), std::slice::from_ref(&expected));
    assert_readable(&mut history, expected);
}

fn assert_restored(
    location: &ObjectDirectory,
    end_height: Option<u64>,
    expected: Range<u64>,
) -> MemoryDisk {
    let disk = MemoryDisk::new();
    restore_backup(location, &disk, end_height).unwrap();
    assert_history(&disk, expected);
    disk
}

fn assert_error(result: io::Result<CopySummary>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

fn find_object(directory: &TempDir, prefix: &str) -> PathBuf {
    let mut entries = directory.path().join("group").read_dir().unwrap().map(Result::unwrap);
    entries.find(|entry| entry.file_name().to_string_lossy().starts_with(prefix)).unwrap().path()
}

/// The layout of an archive, and of a backup of releases 0.1.0 and 0.2.0.
pub fn store_by_name(source: &MemoryDisk) -> TempDir {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("group");
    std::fs::create_dir(&path).unwrap();
    for name in source.list_files().unwrap() {
        std::fs::write(path.join(&name), source.read_file(&name).unwrap()).unwrap();
    }
    directory
}

#[test]
fn damaged_source_does_not_replace_the_previous_backup() {
    for (name, expected) in [(OPEN_SEGMENT, "is damaged"), (FIRST_SEGMENT, "height 2 is missing")] {
        let (source, _directory, location) = create_saved_replica(1..16);
        source.corrupt_byte(name, 150_000);
        assert_error(save_replica(&source, &location), expected);
        // A restart seals the intact prefix of an open segment.
        HistoryStore::open(source.clone(), SEGMENT_BYTES).unwrap();
        assert_error(save_replica(&source, &location), "previous backup");
        assert_restored(&location, None, 1..16);
        let mut history = HistoryStore::open(source.clone(), SEGMENT_BYTES).unwrap();
        for height in 1..18 {
            history.read_record(height).unwrap();
            history.append_record(height, &create_record(height)).unwrap();
        }
        history.sync_data().unwrap();
        save_replica(&source, &location).unwrap();
        assert_restored(&location, None, 1..18);
    }
}

#[test]
fn smaller_segment_of_the_same_name_is_copied() {
    let directory = TempDir::new().unwrap();
    let location = open_objects(&directory);
    for (last_height, records_per_sync) in [(4, 1), (6, 6)] {
        let source = Arc::new(MemoryDisk::new());
        let mut history = HistoryStore::open(source.clone(), SEGMENT_BYTES).unwrap();
        for height in 1..=last_height {
            history.append_record(height, b"record").unwrap();
            if height % records_per_sync == 0 {
                history.sync_data().unwrap();
            }
        }
        save_replica(&source, &location).unwrap();
    }
    let disk = Arc::new(MemoryDisk::new());
    restore_backup(&location, &disk, None).unwrap();
    assert_eq!(HistoryStore::open_read_only(disk).unwrap().get_last_height(), 6);
}

#[test]
fn damaged_batch_of_the_replay_fails_a_restore_and_is_repaired_by_the_next_backup() {
    let (source, directory, location) = create_saved_replica(1..26);
    corrupt_object(&directory, "00000000000011-", 600_000);
    assert_error(restore_backup(&location, &MemoryDisk::new(), None), "--below-height 16");
    assert_restored(&location, Some(16), 1..16);
    assert_eq!(save_replica(&source, &location).unwrap().file_count, 1);
    assert_restored(&location, None, 1..26);
}

#[test]
fn objects_without_a_manifest_are_no_backup() {
    let (_, directory, location) = create_saved_replica(1..16);
    let (_, interrupted, interrupted_location) = create_saved_replica(1..36);
    std::fs::remove_file(find_object(&interrupted, "00000000000001.manifest")).unwrap();
    assert!(Backup::open(interrupted_location.clone()).unwrap().is_none());
    for name in interrupted_location.list_files().unwrap().keys() {
        let [source, target] =
            [&interrupted, &directory].map(|root| root.path().join("group").join(name));
        std::fs::copy(source, target).unwrap();
    }
    assert_restored(&location, None, 1..16);
}

#[test]
fn backup_of_an_earlier_release_restores_unless_it_has_a_gap() {
    let source = create_replica(1..36);
    let directory = store_by_name(&source);
    let location = open_objects(&directory);
    let restored = assert_restored(&location, None, 1..36);
    assert_eq!(restored.list_files().unwrap(), source.list_files().unwrap());
    std::fs::remove_file(find_object(&directory, "00000000000011-")).unwrap();
    assert_error(restore_backup(&location, &MemoryDisk::new(), None), "--below-height 11");
    assert_restored(&location, Some(11), 1..11);
}

#[test]
fn restore_omits_the_chain_that_a_recovery_has_abandoned() {
    use qcx_storage::final_state::{read_final_state_file, write_final_state_file};
    let (abandoned, _directory, location) = create_saved_replica(1..36);
    write_final_state_file(&*abandoned, b"first").unwrap();
    create_backup(
        &*abandoned,
        None,
        Some("log".into()),
        0,
        &Recoveries::new(),
        &location,
        u64::MAX,
    )
    .unwrap();
    let recoveries = Recoveries::from([(4, 14)]);
    let restore_files = || {
        let (backup, disk) = (Backup::open(location.clone()).unwrap().unwrap(), MemoryDisk::new());
        backup.restore_files(&disk, None, &recoveries, None).unwrap();
        disk
    };
    let expected = [FIRST_SEGMENT, "00000000000011-00000000000014.history"];
    assert_eq!(restore_files().list_files().unwrap()[1..], expected);

    let current = create_replica(1..18);
    write_final_state_file(&*current, b"later").unwrap();
    create_backup(&*current, None, None, 4, &recoveries, &location, u64::MAX).unwrap();
    let restored = restore_files();
    assert_eq!(restored.list_files().unwrap(), current.list_files().unwrap());
    assert_eq!(read_final_state_file(&restored).unwrap().unwrap(), b"later");
}

#[test]
fn restore_takes_the_batches_of_its_replay_from_the_archive() {
    let (source, archive_directory) = (create_replica(1..46), TempDir::new().unwrap());
    let archived_disk = start_disk(&source, &archive_directory, 0);
    wait_until(|| count_local_segments(&source) == 2);
    drop(archived_disk);
    let (_, _directory, location) = create_saved_replica(1..6);
    let assert_restored = |end_height, expected| {
        let (backup, disk) = (Backup::open(location.clone()).unwrap().unwrap(), MemoryDisk::new());
        let archive = open_objects(&archive_directory);
        backup.restore_files(&disk, Some(&archive), &Recoveries::new(), end_height).unwrap();
        assert_history(&disk, expected);
    };
    assert_restored(None, 1..21);
    save_replica(&source, &location).unwrap();
    assert_restored(None, 21..46);
    assert_restored(Some(15), 1..15);
}

#[test]
fn backup_omits_an_index_above_its_history() {
    let (source, _directory, location) = create_saved_replica(1..4);
    let mut index = HistoryIndex::open(source.clone(), 1, 0).unwrap();
    (1..7).for_each(|height| index.insert_keys(height, &[height << 60]).unwrap());
    save_replica(&source, &location).unwrap();
    let index = HistoryIndex::open(Arc::new(assert_restored(&location, None, 1..4)), 1, 0).unwrap();
    assert_eq!(index.indexed_heights().last(), Some(&(1..4)));
}

#[test]
fn stopped_replica_has_no_archived_file_above_its_local_history() {
    let directory = store_by_name(&create_replica(1..46));
    let disk = ArchivedDisk::open_read_only(create_replica(11..16), open_objects(&directory));
    let disk = Arc::new(disk.unwrap().limit_to_local_heights().unwrap());
    let history = HistoryStore::open_read_only(disk).unwrap();
    assert_eq!(history.stored_heights().last(), Some(&(1..16)));
}

#[test]
fn restore_leaves_old_segments_in_the_archive() {
    let (source, _directory, location) = create_saved_replica(1..46);
    let (archive_directory, disk) = (store_by_name(&source), MemoryDisk::new());
    let (backup, archive) =
        (Backup::open(location).unwrap().unwrap(), open_objects(&archive_directory));
    backup.restore_files(&disk, Some(&archive), &Recoveries::new(), None).unwrap();
    assert_history(&disk, 21..46);
}

#[test]
fn damaged_segment_does_not_replace_the_archived_one() {
    let source = create_replica(1..46);
    let (directory, expected) = (store_by_name(&source), source.read_file(FIRST_SEGMENT).unwrap());
    source.corrupt_byte(FIRST_SEGMENT, 100);
    let _disk = start_disk(&source, &directory, 0);
    wait_until(|| count_local_segments(&source) < 4);
    assert!(std::fs::read(find_object(&directory, FIRST_SEGMENT)).unwrap() == expected);
}

fn corrupt_object(directory: &TempDir, prefix: &str, offset: usize) {
    let path = find_object(directory, prefix);
    let mut contents = std::fs::read(&path).unwrap();
    contents[offset] ^= 1;
    std::fs::write(path, contents).unwrap();
}

fn restore_with_archive(
    location: &ObjectDirectory,
    archive_directory: &TempDir,
    disk: &MemoryDisk,
) -> io::Result<CopySummary> {
    let (backup, archive) =
        (Backup::open(location.clone())?.unwrap(), open_objects(archive_directory));
    backup.restore_files(disk, Some(&archive), &Recoveries::new(), None)
}

#[test]
fn segment_with_an_archived_repair_does_not_replace_the_intact_object() {
    let (source, _directory, location) = create_saved_replica(1..26);
    source.corrupt_byte(FIRST_SEGMENT, 100);
    source.open_writer("00000000000001-00000000000002.history.archived-118784").unwrap();
    save_replica(&source, &location).unwrap();
    assert_restored(&location, None, 1..26);
    let new_directory = TempDir::new().unwrap();
    save_replica(&source, &open_objects(&new_directory)).unwrap();
    assert_restored(&open_objects(&new_directory), None, 2..26);
}

#[test]
fn backup_of_an_earlier_release_is_not_extended() {
    let directory = store_by_name(&create_replica(1..26));
    assert_error(save_replica(&create_replica(1..46), &open_objects(&directory)), "a new location");
    assert_restored(&open_objects(&directory), None, 1..26);
}

#[test]
fn restore_replaces_damaged_archived_segments() {
    let (source, directory, location) = create_saved_replica(1..26);
    let (archive_directory, disk) = (store_by_name(&source), MemoryDisk::new());
    for prefix in [FIRST_SEGMENT, "00000000000011-"] {
        corrupt_object(&archive_directory, prefix, 600_000);
    }
    restore_with_archive(&location, &archive_directory, &disk).unwrap();
    assert_history(&disk, 1..26);
    // Each copy supplies the batch that the other lacks.
    corrupt_object(&directory, "00000000000011-", 800_000);
    let disk = MemoryDisk::new();
    restore_with_archive(&location, &archive_directory, &disk).unwrap();
    assert_history(&disk, 1..26);
    corrupt_object(&archive_directory, "00000000000011-", 800_000);
    assert_error(
        restore_with_archive(&location, &archive_directory, &MemoryDisk::new()),
        "height 18",
    );
}

#[test]
fn missing_object_does_not_hide_the_archived_segment() {
    let (source, directory, location) = create_saved_replica(1..26);
    std::fs::remove_file(find_object(&directory, FIRST_SEGMENT)).unwrap();
    let disk = MemoryDisk::new();
    restore_with_archive(&location, &store_by_name(&source), &disk).unwrap();
    assert_history(&disk, 11..26);
}

#[test]
fn archive_that_is_mounted_late_is_imported_by_the_next_start() {
    let (local, mount_point) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    replace_markers(local.clone(), &open_objects(&mount_point)).unwrap();
    drop(start_disk(&local, &mount_point, 0));
    let volume = store_by_name(&create_replica(1..21));
    std::fs::rename(volume.path().join("group"), mount_point.path().join("group")).unwrap();
    assert_readable(&mut start_archive(&local, &mount_point, 0), 1..21);
}

#[test]
fn backup_accepts_only_an_old_gap_that_no_peer_can_fill() {
    let (_, _directory, location) = create_saved_replica(1..6);
    let source = create_replica(1..26);
    source.remove_file(FIRST_SEGMENT).unwrap();
    let mut markers = qcx_storage::gap_markers::GapMarkers::open(&*source).unwrap();
    let gaps = [1..11, 11..21];
    markers.update_markers(&*source, &gaps, false).unwrap();
    assert_error(save_replica(&source, &location), "height 1 is missing");
    markers.update_markers(&*source, &gaps, true).unwrap();
    assert_eq!(save_replica(&source, &location).unwrap().missing_batch_count, 10);
    let disk = Arc::new(MemoryDisk::new());
    restore_backup(&location, &disk, None).unwrap();
    let history = HistoryStore::open(disk, SEGMENT_BYTES).unwrap();
    assert_eq!(Vec::from_iter(history.stored_heights()), [1..6, 11..26]);

    source.remove_file("00000000000011-00000000000021.history").unwrap();
    assert_error(save_replica(&source, &location), "height 11 is missing");
    markers.update_markers(&*source, &[], true).unwrap();
    markers.update_markers(&*source, &gaps, true).unwrap();
    assert_error(save_replica(&source, &location), "height 1 is missing");
}

#[test]
fn damaged_or_deleted_archived_batches_become_gaps_without_a_read() {
    let directory = store_by_name(&create_replica(1..11));
    corrupt_object(&directory, FIRST_SEGMENT, 150_000);
    let disk = start_disk(&Arc::new(MemoryDisk::new()), &directory, 0);
    let mut history = HistoryStore::open(disk.clone(), SEGMENT_BYTES).unwrap();
    let wait_for_heights = |history: &HistoryStore, expected: &[Range<u64>]| {
        wait_until(|| {
            for change in disk.take_segment_changes().unwrap_or_default() {
                history.catalog().lock().apply_change(&change).unwrap();
            }
            Vec::from_iter(history.stored_heights()) == expected
        })
    };
    wait_for_heights(&history, &[1..2, 3..11]);
    assert_readable(&mut history, 3..11);
    history.append_record(2, &create_record(2)).unwrap();
    std::fs::remove_file(find_object(&directory, FIRST_SEGMENT)).unwrap();
    wait_for_heights(&history, std::slice::from_ref(&(2..3)));
}

#[test]
fn backup_of_an_abandoned_chain_continues_with_the_archive() {
    let (_, _directory, location) = create_saved_replica(1..36);
    let current = Arc::new(MemoryDisk::new());
    let mut history = HistoryStore::open(current.clone(), SEGMENT_BYTES).unwrap();
    (14..24).for_each(|height| history.append_record(height, &create_record(!height)).unwrap());
    history.sync_data().unwrap();
    let archive_directory = store_by_name(&current);
    let (backup, archive) =
        (Backup::open(location).unwrap().unwrap(), open_objects(&archive_directory));
    for (limit, end_height) in [(None, 24), (Some(18), 18), (Some(14), 14)] {
        let disk = Arc::new(MemoryDisk::new());
        backup.restore_files(&*disk, Some(&archive), &Recoveries::from([(4, 14)]), limit).unwrap();
        let mut history = HistoryStore::open_read_only(disk).unwrap();
        assert_eq!(history.get_last_height(), end_height - 1);
        assert_readable(&mut history, 1..14);
        for height in 14..end_height {
            assert!(history.read_record(height).unwrap().unwrap() == create_record(!height));
        }
    }
}

#[test]
fn restore_fails_if_the_backup_ends_below_its_height_limit() {
    let (_, _directory, location) = create_saved_replica(1..16);
    assert_error(restore_backup(&location, &MemoryDisk::new(), Some(17)), "pass --below-height 16");
    assert_restored(&location, Some(16), 1..16);
}

#[test]
fn archived_segment_is_replaced_only_if_its_records_differ() {
    let padded = Arc::new(MemoryDisk::new());
    let mut history = HistoryStore::open(padded.clone(), SEGMENT_BYTES).unwrap();
    for height in 1..21 {
        history.append_record(height, &create_record(height.min(15))).unwrap();
        history.sync_data().unwrap();
    }
    let (local, directory) = (create_replica(1..46), store_by_name(&padded));
    assert!(local.read_file(FIRST_SEGMENT).unwrap() != padded.read_file(FIRST_SEGMENT).unwrap());
    let auditor =
        ArchivedDisk::open_read_only(Arc::new(MemoryDisk::new()), open_objects(&directory));
    let mut audited_history = HistoryStore::open_read_only(Arc::new(auditor.unwrap())).unwrap();
    let mut history = start_archive(&local, &directory, 0);
    wait_until(|| count_local_segments(&local) == 3);
    assert_readable(&mut audited_history, 1..11);
    assert_readable(&mut history, 1..46);
}

#[test]
fn restore_continues_above_an_archive_gap_from_a_retained_checkpoint() {
    use qcx_storage::names::FileName;
    let directory = store_by_name(&create_replica(11..41));
    let archive = open_objects(&directory);
    let checkpoint = FileName::Checkpoint { height: 26, record_count: 1 }.to_string();
    let retained = FileName::RetainedCheckpoint { height: 26, record_count: 1 }.to_string();
    let path = find_object(&directory, &checkpoint);
    std::fs::rename(&path, path.with_file_name(retained)).unwrap();
    let disk = MemoryDisk::new();
    restore_with_archive(&archive, &directory, &disk).unwrap();
    assert_history(&disk, 21..41);

    let (_, _directory, location) = create_saved_replica(1..6);
    let backup = Backup::open(location).unwrap().unwrap();
    for (end_height, expected) in [(None, 40), (Some(30), 29), (Some(6), 5)] {
        let disk = Arc::new(MemoryDisk::new());
        backup.restore_files(&*disk, Some(&archive), &Recoveries::new(), end_height).unwrap();
        assert_eq!(HistoryStore::open_read_only(disk).unwrap().get_last_height(), expected);
    }
    let result =
        backup.restore_files(&MemoryDisk::new(), Some(&archive), &Recoveries::new(), Some(20));
    assert_error(result, "pass --below-height 6");
}

#[test]
fn backup_during_a_recovery_ends_before_a_torn_record() {
    let (source, directory) = (create_replica(1..16), TempDir::new().unwrap());
    let (location, mut contents) =
        (open_objects(&directory), source.read_file(OPEN_SEGMENT).unwrap());
    let offset = contents.len() - create_record(15).len() / 2;
    contents[offset] ^= 1;
    source.replace_file(OPEN_SEGMENT, contents);
    assert_error(save_replica(&source, &location), "is damaged");
    write_join_marker(&*source, 15).unwrap();
    assert_error(save_replica(&source, &location), "height 15 is missing or corrupt");
    write_join_marker(&*source, 14).unwrap();
    save_replica(&source, &location).unwrap();
    assert_restored(&location, None, 1..15);
}

#[test]
fn backup_during_a_recovery_omits_the_records_behind_a_torn_one() {
    for has_restarted in [false, true] {
        let (source, directory) = (create_replica(1..16), TempDir::new().unwrap());
        source.corrupt_byte(OPEN_SEGMENT, 150_000);
        if has_restarted {
            HistoryStore::open(source.clone(), SEGMENT_BYTES).unwrap();
        }
        let location = open_objects(&directory);
        write_join_marker(&*source, 15).unwrap();
        assert_error(save_replica(&source, &location), "height 12 is missing or corrupt");
        write_join_marker(&*source, 11).unwrap();
        save_replica(&source, &location).unwrap();
        assert_restored(&location, None, 1..12);
    }
}

#[test]
fn backup_during_a_recovery_needs_the_batch_of_its_checkpoint_only_as_the_tip() {
    // The checkpoints are at heights 11, 10 and 9, and the first segment ends with height 10.
    for (end_height, is_complete) in [(22, true), (20, true), (18, false)] {
        let (source, directory) = (create_replica(1..end_height), TempDir::new().unwrap());
        source.remove_file(FIRST_SEGMENT).unwrap();
        write_join_marker(&*source, end_height - 1).unwrap();
        let location = open_objects(&directory);
        assert_eq!(save_replica(&source, &location).is_ok(), is_complete, "{end_height}");
        if is_complete {
            assert_restored(&location, None, 11..end_height);
        }
    }
    let (source, directory) = (create_replica(1..20), TempDir::new().unwrap());
    [FIRST_SEGMENT, OPEN_SEGMENT].iter().for_each(|name| source.remove_file(name).unwrap());
    write_join_marker(&*source, 10).unwrap();
    assert_error(save_replica(&source, &open_objects(&directory)), "is missing");
}

#[test]
fn backup_during_a_recovery_refuses_damage_that_the_join_has_not_seen() {
    // The first copy is damaged directly above the joined height, and the second one later.
    for damaged_offset in [350_000, 600_000] {
        let (source, directory) = (create_replica(1..14), TempDir::new().unwrap());
        write_join_marker(&*source, 13).unwrap();
        source.replace_file(OPEN_SEGMENT, create_replica(1..20).read_file(OPEN_SEGMENT).unwrap());
        source.corrupt_byte(OPEN_SEGMENT, damaged_offset);
        assert_error(save_replica(&source, &open_objects(&directory)), "is damaged");
    }
}

#[test]
fn restore_suggests_a_height_limit_that_succeeds() {
    // A limit of 18 omits the checkpoint of height 18, so the replay also needs height 4.
    let (source, directory) = (create_replica(1..36), TempDir::new().unwrap());
    source.corrupt_byte(FIRST_SEGMENT, 350_000);
    write_join_marker(&*source, 35).unwrap();
    let location = open_objects(&directory);
    save_replica(&source, &location).unwrap();
    corrupt_object(&directory, "00000000000011-", 800_000);
    assert_error(restore_backup(&location, &MemoryDisk::new(), Some(50)), "--below-height 36");
    for end_height in [Some(18), Some(19)] {
        let message = restore_backup(&location, &MemoryDisk::new(), end_height).unwrap_err();
        assert!(message.to_string().ends_with("--below-height 4"), "{message}");
    }
    assert_restored(&location, Some(4), 1..4);
}

#[test]
fn next_upload_removes_the_partial_files_of_an_interrupted_one() {
    let (source, directory, location) = create_saved_replica(1..46);
    let archive_directory = store_by_name(&MemoryDisk::new());
    let [backup_path, archive_path] = [&directory, &archive_directory]
        .map(|root| root.path().join("group").join(format!("{FIRST_SEGMENT}#1")));
    [&backup_path, &archive_path].iter().for_each(|path| std::fs::write(path, "partial").unwrap());
    save_replica(&source, &location).unwrap();
    assert!(!backup_path.exists());
    let _disk = start_disk(&source, &archive_directory, 0);
    wait_until(|| count_local_segments(&source) == 2);
    assert!(!archive_path.exists());
}

#[test]
fn repeated_backup_reads_the_changed_files_and_verifies_the_others_in_rotation() {
    let (source_directory, directory) =
        (store_by_name(&create_replica(1..41)), TempDir::new().unwrap());
    let source_path = source_directory.path().join("group");
    let source = qcx_storage::DirectoryDisk::open_unlocked(&source_path).unwrap();
    let location = open_objects(&directory);
    let save_files = |reverified_bytes| {
        create_backup(&source, None, None, 0, &Recoveries::new(), &location, reverified_bytes)
    };
    let damage_file = |path: PathBuf| {
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[100] ^= 1;
        std::fs::write(path, bytes).unwrap();
    };
    // A file counts as unchanged once it is two seconds older than the previous backup.
    std::thread::sleep(Duration::from_secs(2));
    save_files(0).unwrap();
    damage_file(find_object(&directory, "00000000000011-"));
    let copied_counts = [0, 1, 1, 1].map(|byte_count| save_files(byte_count).unwrap().file_count);
    assert_eq!(copied_counts, [0, 0, 1, 0]);
    assert_restored(&location, None, 1..41);
    damage_file(source_path.join(FIRST_SEGMENT));
    assert_error(save_files(0), "missing or corrupt");
}

#[test]
fn prune_keeps_both_versions_of_a_file_and_gives_its_name_to_an_intact_one() {
    let intact = create_replica(1..16).read_file(FIRST_SEGMENT).unwrap();
    let (mut flipped, truncated) = (intact.clone(), intact[..8192].to_vec());
    flipped[150_000] ^= 1;
    let versions = [&intact, &flipped, &truncated];
    for (old, new) in versions.into_iter().flat_map(|old| versions.map(|new| (old, new))) {
        let (local, directory) = (MemoryDisk::new(), TempDir::new().unwrap());
        qcx_storage::retention::write_retention_height(&local, 11).unwrap();
        let conflict_counts = [old, new].map(|contents| {
            local.replace_file(FIRST_SEGMENT, contents.clone());
            let disposal = Disposal::MoveTo(open_objects(&directory));
            prune_files(&local, None, &disposal).unwrap().conflict_count
        });
        assert_eq!(conflict_counts, [0, u64::from(old != new)]);
        let read_object = |name: &str| std::fs::read(directory.path().join("group").join(name));
        let names = open_objects(&directory).list_files().unwrap().into_keys();
        let objects = Vec::from_iter(names.map(|name| read_object(&name).unwrap()));
        assert!(objects.contains(old) && objects.contains(new));
        assert_eq!(read_object(FIRST_SEGMENT).unwrap() == intact, [old, new].contains(&&intact));
    }
}

/// The heights 11 to 30 are kept, with retained checkpoints at 13 and 18, and a recent one at 24.
fn create_pruned_replica() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    let mut history = HistoryStore::open(disk.clone(), 8192).unwrap();
    (11..31).for_each(|height| history.append_record(height, &[1; 1000]).unwrap());
    history.sync_data().unwrap();
    HistoryStore::open(disk.clone(), 0).unwrap();
    let mut checkpoints = CheckpointStore::open(disk.clone()).unwrap();
    for height in [13, 18] {
        checkpoints.write_retained(height, [&[1; 1000][..]].into_iter()).unwrap();
    }
    let mut writer = checkpoints.create_checkpoint().unwrap();
    writer.append_record(&[1; 1000]).unwrap();
    checkpoints.publish_checkpoint(writer, 24).unwrap();
    qcx_storage::retention::write_retention_height(&*disk, 11).unwrap();
    disk
}

#[test]
fn restore_succeeds_whenever_an_intact_checkpoint_precedes_intact_batches() {
    let source = create_pruned_replica();
    let mut files = FileName::list_files(&*source).unwrap();
    files.retain(|file| !matches!(file, FileName::RetentionHeight { .. }));
    for damage_mask in 0..1 << files.len() {
        let directory = TempDir::new().unwrap();
        let location = open_objects(&directory);
        save_replica(&source, &location).unwrap();
        let (mut start_heights, mut lost_heights) = (Vec::new(), Vec::new());
        for (index, file) in files.iter().enumerate() {
            let is_damaged = damage_mask >> index & 1 == 1;
            if is_damaged {
                corrupt_object(&directory, &file.to_string(), 100);
            }
            match *file {
                FileName::Checkpoint { height, .. }
                | FileName::RetainedCheckpoint { height, .. } => {
                    start_heights.extend((!is_damaged).then_some(height))
                }
                _ => lost_heights.extend(file.get_first_batch_height().filter(|_| is_damaged)),
            }
        }
        for end_height in [17, 23, 31] {
            let lost_heights = lost_heights.iter().filter(|&&height| height < end_height);
            let start_height = start_heights.iter().copied().filter(|&it| it < end_height).max();
            let is_possible =
                start_height.is_some() && start_height >= lost_heights.clone().max().copied();
            let disk = MemoryDisk::new();
            match restore_backup(&location, &disk, Some(end_height)) {
                Ok(summary) => {
                    assert!(is_possible, "{damage_mask:b} {end_height}");
                    assert_eq!(
                        FileName::list_checkpoint_heights(&disk).unwrap().pop(),
                        start_height
                    );
                    assert_eq!(summary.missing_batch_count, lost_heights.count() as u64);
                }
                Err(error) => {
                    assert!(!is_possible, "{damage_mask:b} {end_height}: {error}");
                    assert!(!error.to_string().ends_with("--below-height 1"), "{error}");
                }
            }
        }
    }
}

#[test]
fn restore_from_an_archive_tries_each_retained_checkpoint() {
    let source = create_pruned_replica();
    source.remove_file(&FileName::Checkpoint { height: 24, record_count: 1 }.to_string()).unwrap();
    let (directory, disk) = (store_by_name(&source), MemoryDisk::new());
    corrupt_object(&directory, "00000000000018-1.retained", 100);
    restore_with_archive(&open_objects(&directory), &directory, &disk).unwrap();
    assert_eq!(FileName::list_checkpoint_heights(&disk).unwrap(), [13]);
    assert_eq!(HistoryStore::open_read_only(Arc::new(disk)).unwrap().get_last_height(), 30);
}

#[test]
fn backup_keeps_and_reports_a_damaged_object_that_the_node_no_longer_has() {
    let source = create_pruned_replica();
    let mut files = FileName::list_files(&*source).unwrap();
    files.retain(|file| file.is_prunable(24));
    assert!(files.len() > 2);
    for name in files.iter().map(FileName::to_string) {
        let (source, directory) = (create_pruned_replica(), TempDir::new().unwrap());
        let location = open_objects(&directory);
        save_replica(&source, &location).unwrap();
        qcx_storage::retention::write_retention_height(&*source, 24).unwrap();
        prune_files(&*source, None, &Disposal::Delete).unwrap();
        corrupt_object(&directory, &name, 100);
        let expected = std::fs::read(find_object(&directory, &name)).unwrap();
        for _ in 0..2 {
            assert_eq!(save_replica(&source, &location).unwrap().damaged_file_count, 1);
            assert!(std::fs::read(find_object(&directory, &name)).unwrap() == expected);
        }
        let summary = restore_backup(&location, &MemoryDisk::new(), None).unwrap();
        assert_eq!(summary.missing_batch_count, 0);
    }
}

#[test]
fn backup_keeps_its_checkpoint_while_the_node_has_no_intact_one() {
    let (source, _directory, location) = create_saved_replica(1..16);
    source.corrupt_byte(&FileName::Checkpoint { height: 8, record_count: 1 }.to_string(), 100);
    save_replica(&source, &location).unwrap();
    let disk = assert_restored(&location, None, 1..16);
    assert_eq!(FileName::list_checkpoint_heights(&disk).unwrap(), [8]);
}

#[test]
fn backup_that_the_archive_has_overtaken_restores_without_it() {
    let (source, _directory, location) = create_saved_replica(1..6);
    write_replica(&source, 6..56);
    let archive_directory = TempDir::new().unwrap();
    let disk = start_disk(&source, &archive_directory, 0);
    // The backup has read the checkpoint of height 31, and the node has moved on to height 50.
    let [first, copied, later] =
        [3, 31, 50].map(|height| FileName::Checkpoint { height, record_count: 1 }.to_string());
    source.remove_file(&first).unwrap();
    source.rename_file(&copied, &later).unwrap();
    wait_until(|| count_local_segments(&source) == 1);
    drop(disk);
    source.rename_file(&later, &copied).unwrap();
    assert_error(save_replica(&source, &location), "height 32");
    assert_restored(&location, None, 1..6);
    let archive = open_objects(&archive_directory);
    create_backup(&*source, Some(&archive), None, 0, &Recoveries::new(), &location, 0).unwrap();
    let restored = Arc::new(MemoryDisk::new());
    restore_backup(&location, &restored, None).unwrap();
    assert_readable(&mut HistoryStore::open_read_only(restored).unwrap(), 31..56);
}
