//! Crash and corruption tests of the write-ahead log.

use qcx_storage::disk::PAGE_SIZE;
use qcx_storage::wal::{RecordLog, SharedLog, WAL_FILE_NAME};
use qcx_storage::{DirectoryDisk, Disk, LogError, MemoryDisk, WriteAheadLog};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;

type Records = Vec<(u64, Vec<u8>)>;

fn open_log(disk: &MemoryDisk) -> Result<(WriteAheadLog, Records), LogError> {
    let (log, records) = WriteAheadLog::open(Arc::new(disk.clone()))?;
    Ok((log, records.into_iter().map(|(sequence, bytes)| (sequence, bytes.to_vec())).collect()))
}

fn write_records(log: &mut WriteAheadLog, records: &[(u64, Vec<u8>)]) -> Result<(), LogError> {
    records.iter().for_each(|(sequence, bytes)| log.queue_record(*sequence, bytes.clone()));
    log.sync_records()
}

fn list_page_offsets(disk: &MemoryDisk) -> Vec<u64> {
    (0..disk.get_used_bytes()).step_by(PAGE_SIZE).collect()
}

/// Returns a copy of `disk` in which the bytes at `offsets` are inverted.
fn copy_with_damage(disk: &MemoryDisk, offsets: &[u64]) -> MemoryDisk {
    let copy = disk.copy_contents();
    offsets.iter().for_each(|&offset| copy.corrupt_byte(WAL_FILE_NAME, offset));
    copy
}

/// Returns a log without an end marker, and its records. Each record is a group.
fn create_log(record_sizes: &[usize]) -> (MemoryDisk, WriteAheadLog, Records) {
    let disk = MemoryDisk::new();
    let (mut log, _) = open_log(&disk).unwrap();
    let records = Vec::from_iter(
        (1..).zip(record_sizes).map(|(sequence, &size)| create_record(sequence, size)),
    );
    records.chunks(1).for_each(|group| write_records(&mut log, group).unwrap());
    (disk, log, records)
}

fn create_record(sequence: u64, size: usize) -> (u64, Vec<u8>) {
    (sequence, (0..size).map(|index| (index as u64 % 251 + sequence) as u8).collect())
}

#[test]
fn a_group_takes_one_fsync_and_its_end_marker_another() {
    let (disk, mut log, _) = create_log(&[100]);
    let start_count = disk.get_sync_count();
    write_records(&mut log, &[create_record(2, 50_000)]).unwrap();
    assert_eq!(disk.get_sync_count(), start_count + 1);
    log.mark_end().unwrap();
    log.mark_end().unwrap();
    assert_eq!(disk.get_sync_count(), start_count + 2);
}

#[test]
fn any_damaged_byte_is_repaired() {
    let (disk, log, expected) = create_log(&[5000, 0, 9000]);
    for offset in 0..log.get_file_size() {
        let records = open_log(&copy_with_damage(&disk, &[offset])).unwrap().1;
        assert!(records == expected, "offset {offset}");
    }
}

/// The sizes put the end of the last group before, at and after a page boundary.
#[test]
fn a_repaired_log_survives_the_next_damaged_page() {
    for size in [0, 4035, 4036, 4037, 8088, 8089, 13_000] {
        let (disk, _, expected) = create_log(&[100, size]);
        for first_offset in list_page_offsets(&disk) {
            for offset_in_page in [10, 50] {
                let repaired = copy_with_damage(&disk, &[first_offset + offset_in_page]);
                assert!(open_log(&repaired).unwrap().1 == expected);
                repaired.lose_power(first_offset);
                for second_offset in list_page_offsets(&repaired) {
                    let copy = copy_with_damage(&repaired, &[second_offset + 50]);
                    assert!(open_log(&copy).unwrap().1 == expected, "{size} {first_offset}");
                }
            }
        }
    }
}

#[test]
fn two_damaged_pages_before_an_end_marker_are_never_taken_for_the_end() {
    let (disk, mut log, expected) = create_log(&[5000, 0, 9000]);
    log.mark_end().unwrap();
    let (offsets, mut corrupt_count) = (list_page_offsets(&disk), 0);
    for (index, first_offset) in offsets.iter().enumerate() {
        for second_offset in &offsets[..index] {
            match open_log(&copy_with_damage(&disk, &[first_offset + 10, second_offset + 10])) {
                Ok((_, records)) => assert!(records == expected),
                Err(LogError::Corrupt(_)) => corrupt_count += 1,
                Err(error) => panic!("offsets {first_offset} and {second_offset}: {error}"),
            }
        }
    }
    // These are the pairs within the groups of three, two and four pages.
    assert_eq!(corrupt_count, 3 + 1 + 6);
}

/// Each page of an interrupted write is old, new, or new in only its first or only its other sectors.
#[test]
fn every_torn_write_with_any_damaged_page_keeps_the_confirmed_records() {
    for has_end_marker in [false, true] {
        let (disk, mut log, mut records) = create_log(&[20_000, 5000]);
        log.discard_before(2);
        records.push(create_record(3, 5000));
        write_records(&mut log, &records[2..]).unwrap();
        if has_end_marker {
            log.mark_end().unwrap();
        }
        let old_contents = disk.read_file(WAL_FILE_NAME).unwrap();
        records.push(create_record(4, 6000));
        write_records(&mut log, &records[3..]).unwrap();
        let new_contents = disk.read_file(WAL_FILE_NAME).unwrap();
        assert_eq!(old_contents.len(), new_contents.len());
        let page_offsets = (0..new_contents.len()).step_by(PAGE_SIZE);
        let written_offsets = Vec::from_iter(page_offsets.filter(|&offset| {
            old_contents[offset..][..PAGE_SIZE] != new_contents[offset..][..PAGE_SIZE]
        }));
        assert_eq!(written_offsets.len(), 3);
        for combination in 0..1 << (2 * written_offsets.len()) {
            let mut contents = old_contents.clone();
            for (index, offset) in written_offsets.iter().enumerate() {
                let (start, end) = [(0, 0), (0, 512), (512, PAGE_SIZE), (0, PAGE_SIZE)]
                    [combination >> (2 * index) & 3];
                let range = offset + start..offset + end;
                contents[range.clone()].copy_from_slice(&new_contents[range]);
            }
            disk.replace_file(WAL_FILE_NAME, contents);
            for offset in
                list_page_offsets(&disk).into_iter().flat_map(|page| [page + 10, page + 50])
            {
                let copy = copy_with_damage(&disk, &[offset]);
                let (mut log, mut recovered) = open_log(&copy).unwrap();
                assert!(recovered == records[1..3] || recovered == records[1..], "{combination}");
                // No page of the torn write may become part of its replacement.
                recovered.push(create_record(5, 6000));
                write_records(&mut log, &recovered[recovered.len() - 1..]).unwrap();
                assert!(open_log(&copy_with_damage(&copy, &[offset])).unwrap().1 == recovered);
            }
        }
    }
}

#[test]
fn a_tail_cut_at_any_byte_is_truncated_and_a_shorter_file_is_corrupt() {
    let disk = MemoryDisk::new();
    let (mut log, _) = open_log(&disk).unwrap();
    let expected = [create_record(1, 100), create_record(2, 5000)];
    write_records(&mut log, &expected[..1]).unwrap();
    let old_contents = disk.read_file(WAL_FILE_NAME).unwrap();
    write_records(&mut log, &expected[1..]).unwrap();
    let new_contents = disk.read_file(WAL_FILE_NAME).unwrap();
    for cut in 2 * PAGE_SIZE..=new_contents.len() {
        let old_suffix = old_contents.get(cut..).unwrap_or_default();
        disk.replace_file(WAL_FILE_NAME, [&new_contents[..cut], old_suffix].concat());
        let (mut log, mut records) = open_log(&disk).unwrap();
        assert!(records == expected || (cut < 4 * PAGE_SIZE && records == expected[..1]));
        records.push(create_record(3, 10));
        write_records(&mut log, &records[records.len() - 1..]).unwrap();
        assert_eq!(open_log(&disk).unwrap().1, records);
    }
    disk.replace_file(WAL_FILE_NAME, new_contents[..2 * PAGE_SIZE + 100].to_vec());
    assert!(matches!(open_log(&disk), Err(LogError::Corrupt(_))));
    WriteAheadLog::reset(Arc::new(disk.clone())).unwrap();
    assert_eq!(open_log(&disk).unwrap().1, []);
}

#[test]
fn repeated_power_loss_keeps_every_confirmed_record() {
    for seed in 0..200 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let disk = MemoryDisk::new();
        let (mut log, mut confirmed) = open_log(&disk).unwrap();
        let mut first_required_index = 0;
        for sequence in (0..200).step_by(2) {
            let group = [0, 1].map(|i| create_record(sequence + i, rng.random_range(0..6000)));
            if rng.random_bool(0.3) && !confirmed.is_empty() {
                first_required_index = rng.random_range(first_required_index..confirmed.len());
                log.discard_before(confirmed[first_required_index].0);
            }
            if rng.random_bool(0.6) {
                write_records(&mut log, &group).unwrap();
                confirmed.extend(group);
                continue;
            }
            disk.fail_syncs_after(0);
            write_records(&mut log, &group).unwrap_err();
            disk.lose_power(rng.random());
            // A second power loss interrupts the recovery.
            disk.fail_syncs_after(1 + seed % 2);
            assert!(matches!(open_log(&disk), Err(LogError::Io(_))));
            disk.lose_power(rng.random());
            let records;
            (log, records) = open_log(&disk).unwrap();
            if records.ends_with(&group) {
                confirmed.extend(group);
            }
            assert!(confirmed.ends_with(&records), "seed {seed}");
            assert!(records.ends_with(&confirmed[first_required_index..]), "seed {seed}");
        }
    }
}

#[test]
fn a_failed_fsync_or_a_full_disk_poisons_the_log() {
    let faults: [fn(&MemoryDisk); 2] =
        [|disk| disk.fail_syncs_after(0), |disk| disk.set_capacity(Some(0))];
    for inject_fault in faults {
        let disk = MemoryDisk::new();
        let (mut log, _) = open_log(&disk).unwrap();
        inject_fault(&disk);
        assert!(matches!(log.write_group(&[(1, b"vote")]), Err(LogError::Io(_))));
        disk.clear_faults();
        assert!(matches!(log.write_group(&[(1, b"vote")]), Err(LogError::Poisoned)));
        assert!(matches!(log.write_group(&[]), Err(LogError::Poisoned)));
    }
}

#[test]
fn discarding_bounds_the_file_and_keeps_the_latest_record() {
    let disk = MemoryDisk::new();
    let (mut log, _) = open_log(&disk).unwrap();
    for sequence in 0..1000 {
        write_records(&mut log, &[create_record(sequence, 10_000)]).unwrap();
        log.discard_before(u64::MAX);
    }
    assert!(disk.get_used_bytes() < 100_000);
    let (mut log, records) = open_log(&disk).unwrap();
    assert_eq!(records.last(), Some(&create_record(999, 10_000)));
    let result = log.write_group(&[(999, b"")]);
    assert!(matches!(result, Err(LogError::SequenceNotIncreasing { previous: 999, .. })));
}

#[test]
fn a_directory_stores_large_records_and_has_one_owner() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node/group-0");
    let disk = Arc::new(DirectoryDisk::open(&path).unwrap());
    assert!(DirectoryDisk::open(&path).unwrap_err().to_string().contains("locked"));
    let expected = [create_record(1, 10), create_record(2, 20 << 20)];
    write_records(&mut WriteAheadLog::open(disk.clone()).unwrap().0, &expected).unwrap();
    let (_, records) = WriteAheadLog::open(disk).unwrap();
    assert!(records == expected.map(|(sequence, bytes)| (sequence, bytes.into())));
}

/// Partition 0 stays idle, partition 1 retains 50 records, and partition 2 only its latest.
#[test]
fn shared_log_stays_small_and_keeps_every_synced_record_of_each_partition() {
    let disk = MemoryDisk::new();
    let shared_log = SharedLog::create(Arc::new(disk.clone()), "marker".into()).unwrap();
    let mut partitions = [0, 1, 2].map(|id| {
        let records = [(0, create_record(0, 9000).1.into())];
        shared_log.import_log(id, &MemoryDisk::new(), &records).unwrap()
    });
    for sequence in 1..1200 {
        for (partition, retained_count) in partitions[1..].iter_mut().zip([50, 0]) {
            partition.queue_record(sequence, create_record(sequence, 9000).1);
            partition.discard_records((sequence + 1).saturating_sub(retained_count));
        }
        if sequence % 100 == 0 {
            let copy = disk.copy_contents();
            copy.lose_power(sequence);
            let recovered = SharedLog::read_partitions(&copy).unwrap();
            for (id, expected) in (0..).zip([0..1, sequence - 50..sequence, sequence - 1..sequence])
            {
                let first_sequence = expected.start.min(*recovered[&id].keys().next().unwrap());
                let records = recovered[&id].iter().map(|(&key, bytes)| (key, bytes.to_vec()));
                assert!(
                    records.eq((first_sequence..expected.end).map(|key| create_record(key, 9000)))
                );
            }
        }
        partitions[1].sync_records().unwrap();
    }
    assert!(disk.get_used_bytes() < 8 << 20, "{} bytes", disk.get_used_bytes());
}

#[test]
fn failed_fsync_of_the_shared_log_fails_every_partition() {
    let disk = MemoryDisk::new();
    let shared_log = SharedLog::create(Arc::new(disk.clone()), "marker".into()).unwrap();
    let mut partitions =
        [0, 1].map(|id| shared_log.import_log(id, &MemoryDisk::new(), &[]).unwrap());
    partitions.iter_mut().for_each(|partition| partition.queue_record(1, vec![1]));
    disk.fail_syncs_after(0);
    assert!(matches!(partitions[0].sync_records(), Err(LogError::Io(_))));
    disk.clear_faults();
    assert!(matches!(partitions[1].sync_records(), Err(LogError::Poisoned)));
}

#[test]
fn only_the_partition_that_synced_last_marks_the_end_of_the_shared_log() {
    let disk = MemoryDisk::new();
    let shared_log = SharedLog::create(Arc::new(disk.clone()), "marker".into()).unwrap();
    let mut partitions =
        [0, 1].map(|id| shared_log.import_log(id, &MemoryDisk::new(), &[]).unwrap());
    for partition in &mut partitions {
        partition.queue_record(1, vec![1]);
        partition.sync_records().unwrap();
    }
    let start_count = disk.get_sync_count();
    for (marker_count, partition) in (0..).zip(&mut partitions) {
        partition.mark_end().unwrap();
        assert_eq!(disk.get_sync_count(), start_count + marker_count);
    }
}

#[test]
fn damage_after_a_power_loss_is_not_taken_for_a_torn_write() {
    for seed in 0..50 {
        let (disk, mut log, expected) = create_log(&[1000]);
        if seed % 2 == 0 {
            disk.fail_syncs_after(0);
            write_records(&mut log, &[create_record(2, 6000)]).unwrap_err();
        }
        disk.lose_power(seed);
        for offset in [10, 500, PAGE_SIZE as u64 + 10, PAGE_SIZE as u64 + 500] {
            let records = open_log(&copy_with_damage(&disk, &[offset])).unwrap().1;
            assert!(records.starts_with(&expected), "seed {seed}");
        }
    }
}
