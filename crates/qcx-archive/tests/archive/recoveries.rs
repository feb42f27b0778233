use super::*;

/// The recovery of epoch 4 abandons the heights from 4 on. A record is its epoch.
fn create_recoveries() -> ArchiveRecoveries {
    let recoveries = Recoveries::from([(4, 4)]);
    ArchiveRecoveries { recoveries, read_epoch: |record, _, _| Ok(record[0].into()) }
}

fn write_segment(disk: &Arc<MemoryDisk>, heights: Range<u64>, epoch: u8) {
    let segment = Arc::new(MemoryDisk::new());
    let mut history = HistoryStore::open(segment.clone(), SEGMENT_BYTES).unwrap();
    for height in heights {
        history.append_record(height, &[if height < 4 { 0 } else { epoch }]).unwrap();
    }
    history.sync_data().unwrap();
    HistoryStore::open(segment.clone(), 0).unwrap();
    let name = &segment.list_files().unwrap()[0];
    disk.replace_file(name, segment.read_file(name).unwrap());
}

fn list_segment_heights(directory: &TempDir, subdirectory: &str) -> Vec<Range<u64>> {
    let location = StorageLocation::Directory(directory.path().into());
    let names = ObjectDirectory::open(&location, subdirectory).unwrap().list_files().unwrap();
    names.keys().filter_map(|name| FileName::parse(name)?.get_heights().cloned()).collect()
}

fn start_recovered_disk(local: &Arc<MemoryDisk>, directory: &TempDir) -> ArchivedDisk {
    let config = ArchiveConfig {
        final_index_page_count: None,
        location: StorageLocation::Directory(directory.path().into()),
        retained_local_bytes: 0,
        upload_bytes_per_second: NonZeroU64::MAX,
    };
    ArchivedDisk::start(local.clone(), open_objects(directory), config, create_recoveries(), || {})
        .unwrap()
}

#[test]
fn each_segment_of_an_archive_is_judged_by_its_own_epoch() {
    let segments = [2..6, 6..9, 9..12];
    for abandoned_mask in 0..1 << segments.len() {
        let files = Arc::new(MemoryDisk::new());
        let (mut current, mut abandoned) = (Vec::new(), Vec::new());
        for (index, heights) in segments.iter().cloned().enumerate() {
            let is_abandoned = abandoned_mask >> index & 1 == 1;
            write_segment(&files, heights.clone(), if is_abandoned { 0 } else { 4 });
            current.extend((is_abandoned && index == 0).then_some(2..4));
            if is_abandoned { &mut abandoned } else { &mut current }.push(heights);
        }
        let retained = FileName::RetainedCheckpoint { height: 7, record_count: 1 }.to_string();
        files.replace_file(&retained, vec![0]);
        let (directory, local) = (backup::store_by_name(&files), Arc::new(MemoryDisk::new()));
        let check_segments =
            || create_recoveries().check_segments(&(local.clone() as _), &open_objects(&directory));
        assert_eq!(check_segments().is_ok(), abandoned.is_empty());
        let disk = start_recovered_disk(&local, &directory);
        assert_eq!(list_segment_heights(&directory, "group"), current);
        assert_eq!(list_segment_heights(&directory, "group/abandoned-4"), abandoned);
        assert_eq!(disk.open_reader(&retained).is_ok(), abandoned.is_empty());
        check_segments().unwrap();
    }
}

#[test]
fn volume_that_replaces_an_imported_one_loses_its_abandoned_files_before_an_upload() {
    let (local, mount_point) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    local.replace_file(&FileName::Checkpoint { height: 20, record_count: 1 }.to_string(), vec![0]);
    drop(start_recovered_disk(&local, &mount_point));
    assert!(!mount_point.path().join("group").exists());
    let archive_segment = |directory, heights| {
        write_segment(&local, heights, 4);
        let _disk = start_recovered_disk(&local, directory);
        wait_until(|| count_local_segments(&local) == 0);
    };
    archive_segment(&mount_point, 1..8);
    drop(start_recovered_disk(&local, &mount_point));
    assert!(is_archive_imported(&*local));

    let files = Arc::new(MemoryDisk::new());
    [1..4, 4..7, 7..10].into_iter().for_each(|heights| write_segment(&files, heights, 0));
    let volume = backup::store_by_name(&files);
    // The first start finds that this volume lacks a file, so the second one imports it.
    let disk = start_recovered_disk(&local, &volume);
    wait_until(|| disk.take_segment_changes().is_some());
    assert_eq!(list_segment_heights(&volume, "group/abandoned-4"), [4..7, 7..10]);
    drop(disk);
    archive_segment(&volume, 8..12);
    assert_eq!(Vec::from_iter(list_archived_heights(&*local).unwrap()), [1..4, 8..12]);
}

#[test]
fn first_start_with_another_volume_imports_its_files() {
    let local = Arc::new(MemoryDisk::new());
    let create_volume = |heights, epoch| {
        let files = Arc::new(MemoryDisk::new());
        write_segment(&files, heights, epoch);
        backup::store_by_name(&files)
    };
    let (mount_point, volume) = (create_volume(4..8, 4), create_volume(1..6, 0));
    drop(start_recovered_disk(&local, &mount_point));
    for (directory, is_other) in
        [(&mount_point, false), (&TempDir::new().unwrap(), false), (&volume, true)]
    {
        qcx_archive::detect_other_volume(&*local, &open_objects(directory)).unwrap();
        assert_eq!(is_archive_imported(&*local), !is_other);
    }
    let disk = start_recovered_disk(&local, &volume);
    wait_until(|| disk.take_segment_changes().is_some());
    assert_eq!(Vec::from_iter(list_archived_heights(&*local).unwrap()).pop(), Some(1..4));
}

#[test]
fn abandoned_files_that_return_from_cold_storage_are_not_imported() {
    for is_disk_new in [false, true] {
        let files = Arc::new(MemoryDisk::new());
        [1..4, 4..8, 8..12, 12..16]
            .into_iter()
            .for_each(|heights| write_segment(&files, heights, 4));
        let [own_base, cold_base] = [9, 6]
            .map(|height| FileName::RetainedCheckpoint { height, record_count: 1 }.to_string());
        files.replace_file(&own_base, vec![0]);
        let (directory, mut local) = (backup::store_by_name(&files), Arc::new(MemoryDisk::new()));
        drop(start_recovered_disk(&local, &directory));
        let cold = Arc::new(MemoryDisk::new());
        [4..7, 7..10, 10..11].into_iter().for_each(|heights| write_segment(&cold, heights, 0));
        cold.replace_file(&cold_base, vec![0]);
        for name in cold.list_files().unwrap() {
            let path = directory.path().join("group").join(&name);
            std::fs::write(path, cold.read_file(&name).unwrap()).unwrap();
        }
        local.remove_file("archive.imported").unwrap();
        if is_disk_new {
            local = Arc::new(MemoryDisk::new());
        }
        let disk = start_recovered_disk(&local, &directory);
        assert_eq!(list_segment_heights(&directory, "group"), [1..4, 4..8, 8..12, 12..16]);
        assert!(disk.open_reader(&cold_base).is_err());
        assert_eq!(disk.open_reader(&own_base).is_ok(), !is_disk_new);
    }
}
