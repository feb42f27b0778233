//! Tests that damage to a segment is told from its end.

use qcx_storage::disk::PAGE_SIZE;
use qcx_storage::{Disk, HistoryStore, MemoryDisk, scan_payloads};
use std::sync::Arc;

const OPEN_SEGMENT: &str = "00000000000001.open";
const FRAME_HEADER_SIZE: usize = 16;
const RECORD: [u8; 1500] = [7; 1500];

/// Heights 1 to 4, with padding after heights 3 and 4.
fn create_open_segment() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = HistoryStore::open(disk.clone(), 1 << 20).unwrap();
    for height in 1..=4 {
        store.append_record(height, &RECORD).unwrap();
        if height >= 3 {
            store.sync_data().unwrap();
        }
    }
    disk
}

/// Returns the last height, or `None` if a record up to it is unreadable.
fn read_all_records(disk: MemoryDisk) -> Option<u64> {
    let store = HistoryStore::open_read_only(Arc::new(disk)).unwrap();
    let last_height = store.get_last_height();
    (1..=last_height)
        .all(|height| store.read_record(height).unwrap().is_some())
        .then_some(last_height)
}

#[test]
fn damage_at_any_byte_of_an_open_segment_is_not_taken_for_its_end() {
    let disk = create_open_segment();
    for offset in 0..disk.get_used_bytes() {
        let copy = disk.copy_contents();
        copy.corrupt_byte(OPEN_SEGMENT, offset);
        assert!(matches!(read_all_records(copy), None | Some(4)), "offset {offset}");
    }
}

#[test]
fn unfinished_write_of_a_record_or_the_table_is_no_damage() {
    let disk = create_open_segment();
    HistoryStore::open(disk.clone(), 1 << 20).unwrap();
    let contents = disk.read_file(&disk.list_files().unwrap()[0]).unwrap();
    for size in 0..=contents.len() {
        let copy = MemoryDisk::new();
        copy.replace_file(OPEN_SEGMENT, contents[..size].to_vec());
        assert!(read_all_records(copy).is_some(), "size {size}");
    }
}

#[test]
fn repair_that_is_longer_than_the_damaged_segments_is_read_after_a_restart() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = HistoryStore::open(disk.clone(), 1).unwrap();
    (1..=2).for_each(|height| store.append_record(height, &RECORD).unwrap());
    disk.list_files().unwrap().iter().for_each(|name| disk.corrupt_byte(name, 100));
    let mut store = HistoryStore::open(disk.clone(), 1 << 20).unwrap();
    (1..=2).for_each(|height| assert_eq!(store.read_record(height).unwrap(), None));
    (1..=2).for_each(|height| store.append_record(height, &RECORD).unwrap());
    store.sync_data().unwrap();
    HistoryStore::open(disk.clone(), 1 << 20).unwrap();
    assert_eq!(read_all_records(disk.copy_contents()), Some(2));
}

/// Heights 1 to 3. One bit of the first record is flipped.
fn create_disk_with_damaged_first_record() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = HistoryStore::open(disk.clone(), 1 << 20).unwrap();
    (1..=3).for_each(|height| store.append_record(height, &[height as u8; 300]).unwrap());
    store.sync_data().unwrap();
    disk.corrupt_byte(OPEN_SEGMENT, 100);
    disk
}

#[test]
fn restart_keeps_the_bytes_of_an_open_segment_whose_first_record_is_damaged() {
    let disk = create_disk_with_damaged_first_record();
    let segment = disk.read_file(OPEN_SEGMENT).unwrap();
    HistoryStore::open(disk.clone(), 1 << 20).unwrap();
    assert_eq!(disk.read_file(&format!("{OPEN_SEGMENT}.damaged")).unwrap(), segment);
}

#[test]
fn scan_finds_every_record_that_a_damaged_byte_leaves_intact() {
    let contents = create_open_segment().read_file(OPEN_SEGMENT).unwrap();
    let frame_size = FRAME_HEADER_SIZE + RECORD.len();
    let frame_offsets = [0, frame_size, 2 * frame_size, 2 * PAGE_SIZE];
    for offset in 0..contents.len() {
        let (mut damaged, mut record_count) = (contents.clone(), 0);
        damaged[offset] ^= 1;
        let count_record = |payload: &[u8]| {
            record_count += usize::from(payload == RECORD);
            Ok(payload == RECORD)
        };
        scan_payloads(&damaged, count_record).unwrap();
        // The scan does not need a frame's checksum.
        let is_record_damaged = frame_offsets
            .iter()
            .any(|start| (start + size_of::<u32>()..start + frame_size).contains(&offset));
        assert_eq!(record_count, 4 - usize::from(is_record_damaged), "offset {offset}");
    }
}
