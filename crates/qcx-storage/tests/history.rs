//! Tests that damage to a segment is told from its end.

use qcx_storage::{Disk, HistoryStore, MemoryDisk};
use std::ops::Range;
use std::sync::Arc;

const OPEN_SEGMENT: &str = "00000000000001.open";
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

/// Heights 1 to 12, with padding after every fifth and the last.
fn create_long_segment(create_record: impl Fn(u64) -> Vec<u8>) -> Vec<u8> {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = HistoryStore::open(disk.clone(), 1 << 20).unwrap();
    for height in 1..=12 {
        store.append_record(height, &create_record(height)).unwrap();
        if height % 5 == 0 || height == 12 {
            store.sync_data().unwrap();
        }
    }
    disk.read_file(OPEN_SEGMENT).unwrap()
}

fn create_record(height: u64) -> Vec<u8> {
    vec![height as u8; 300]
}

fn create_disk(segment: &[u8]) -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    disk.replace_file(OPEN_SEGMENT, segment.to_vec());
    disk
}

/// Requires every stored height to have its record.
fn list_missing_heights(store: &HistoryStore) -> Vec<u64> {
    for height in store.stored_heights().into_iter().flatten() {
        let record = store.read_record(height).unwrap().expect("a stored height has a record");
        assert!(record.starts_with(&create_record(height)), "height {height}");
    }
    (1..=12).filter(|&height| !store.contains_height(height)).collect()
}

/// Requires the same result before and after a restart.
fn find_lost_heights(segment: &[u8]) -> Vec<u64> {
    let disk = create_disk(segment);
    let heights = list_missing_heights(&HistoryStore::open_read_only(disk.clone()).unwrap());
    assert_eq!(list_missing_heights(&HistoryStore::open(disk, 1 << 20).unwrap()), heights);
    heights
}

/// Returns the offsets of each frame of `create_long_segment(create_record)`.
fn list_frame_ranges() -> impl Iterator<Item = (u64, Range<usize>)> {
    let starts = (0..12).map(|index| index / 5 * 4096 + index % 5 * 316);
    (1..).zip(starts.map(|start| start..start + 316))
}

#[test]
fn damaged_byte_of_an_open_segment_loses_only_its_own_record() {
    let segment = create_long_segment(create_record);
    for (height, offsets) in list_frame_ranges() {
        for offset in offsets.clone().take(17).chain([offsets.end - 1]) {
            let mut copy = segment.clone();
            copy[offset] ^= 0x10;
            assert_eq!(find_lost_heights(&copy), [height], "offset {offset}");
        }
    }
}

#[test]
fn overwritten_sector_or_page_of_an_open_segment_loses_only_its_own_records() {
    let segment = create_long_segment(create_record);
    for (size, byte) in [(512, 0), (512, 0xff), (4096, 0), (4096, 0xff), (8192, 0)] {
        for start in (0..8192).step_by(size) {
            let mut copy = segment.clone();
            copy[start..start + size].fill(byte);
            let damaged = list_frame_ranges()
                .filter(|(_, offsets)| offsets.start < start + size && start < offsets.end);
            let expected = Vec::from_iter(damaged.map(|(height, _)| height));
            assert_eq!(find_lost_heights(&copy), expected, "{size} bytes {byte} at {start}");
        }
    }
}

#[test]
fn several_damaged_records_and_an_unfinished_write_lose_no_other_record() {
    let mut segment = create_long_segment(create_record);
    [100, 4200].into_iter().for_each(|offset| segment[offset] ^= 1);
    segment.truncate(8192 + 400);
    assert_eq!(find_lost_heights(&segment), [1, 6, 12]);
}

#[test]
fn frame_inside_a_damaged_record_is_not_taken_for_a_record() {
    let forged_frames = create_long_segment(|_| vec![0xee; 4])[20..100].to_vec();
    let mut segment = create_long_segment(|height| match height {
        1 => [create_record(1), forged_frames.clone(), create_record(1)].concat(),
        _ => create_record(height),
    });
    segment[..16].fill(0);
    assert_eq!(find_lost_heights(&segment), [1]);
}

#[test]
fn frame_at_the_end_of_an_unfinished_write_is_not_taken_for_a_record() {
    let forged_frames = create_long_segment(|_| vec![0xee; 4])[20..100].to_vec();
    let segment =
        create_long_segment(|_| [vec![1; 4000], forged_frames.clone(), create_record(1)].concat());
    assert_eq!(find_lost_heights(&segment[..4096]), Vec::from_iter(1..=12));
}

#[test]
fn damage_from_a_size_field_into_the_next_record_is_not_taken_for_the_end() {
    let mut segment = create_long_segment(create_record);
    segment[8..512].fill(0xa5);
    assert_eq!(find_lost_heights(&segment), [1, 2]);
}

#[test]
fn interrupted_restart_keeps_the_records_behind_damage() {
    for (sync_count, damaged_offset) in (0..16).flat_map(|count| [(count, 9), (count, 325)]) {
        let mut segment = create_long_segment(create_record);
        segment[damaged_offset] ^= 0x10;
        let disk = create_disk(&segment);
        disk.fail_syncs_after(sync_count);
        _ = HistoryStore::open(disk.clone(), 1 << 20);
        disk.lose_power(sync_count);
        let store = HistoryStore::open(disk, 1 << 20).unwrap();
        assert_eq!(list_missing_heights(&store), [damaged_offset as u64 / 316 + 1]);
    }
}

#[test]
fn restart_keeps_a_damaged_file_whose_records_it_cannot_locate() {
    let mut segment = create_long_segment(create_record);
    segment[..16].fill(0);
    segment.truncate(8192 + 400);
    let disk = create_disk(&segment);
    HistoryStore::open(disk.clone(), 1 << 20).unwrap();
    assert_eq!(disk.read_file(&format!("{OPEN_SEGMENT}.damaged")).unwrap(), segment);
}
