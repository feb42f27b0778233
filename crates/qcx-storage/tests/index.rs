//! Compares the index with an in-memory map.

use qcx_storage::index::Direction::{Ascending, Descending};
use qcx_storage::names::FileName;
use qcx_storage::{Disk, HistoryIndex, MemoryDisk};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const END_HEIGHT: u64 = 3000;

/// Uniform hashes, a narrow cluster, and three hashes that fill many pages.
fn create_hashes(height: u64) -> Vec<u64> {
    let mut rng = ChaCha8Rng::seed_from_u64(height);
    let mut hashes: Vec<u64> = (0..rng.random_range(0..20)).map(|_| rng.random()).collect();
    hashes.extend([(1 << 62) + (height << 12), 0, 1 << 63, u64::MAX]);
    if (1000..1100).contains(&height) { Vec::new() } else { hashes }
}

fn insert_heights(
    index: &mut HistoryIndex,
    heights: impl IntoIterator<Item = u64>,
) -> std::io::Result<()> {
    heights.into_iter().try_for_each(|height| {
        index.insert_keys(height, &create_hashes(height))?;
        index.write_step(0)
    })
}

fn assert_matches_model(index: &mut HistoryIndex) {
    let mut model = BTreeMap::<u64, BTreeSet<u64>>::from([(1 << 40, BTreeSet::new())]);
    for height in 1..END_HEIGHT {
        for hash in create_hashes(height) {
            model.entry(hash).or_default().insert(height);
        }
    }
    for (hash, expected) in model.into_iter().filter(|(hash, set)| set.len() != 1 || hash % 97 == 0)
    {
        for (direction, mut height, end_height) in
            [(Ascending, 1, END_HEIGHT), (Descending, END_HEIGHT - 1, 0)]
        {
            let mut actual = BTreeSet::new();
            while let Some(result) =
                index.create_reader().search_key(hash, height, direction).unwrap()
            {
                actual.extend(result.candidates);
                height = result.next_height;
            }
            assert_eq!((&actual, height), (&expected, end_height), "hash {hash}");
        }
    }
}

#[test]
fn merges_keep_every_key_and_bound_the_run_count() {
    let disk = Arc::new(MemoryDisk::new());
    let mut index = HistoryIndex::open(disk.clone(), 100, 1 << 20).unwrap();
    let interleaved_heights = (1..1500).flat_map(|height| [height + 1500, height]);
    insert_heights(&mut index, interleaved_heights.chain([1500])).unwrap();
    assert_matches_model(&mut index);
    let names = disk.list_files().unwrap();
    assert!(names.len() < 50, "{disk:?}");
}

#[test]
fn power_loss_and_corruption_only_shrink_the_indexed_heights() {
    for seed in 0..10 {
        let (disk, mut rng) = (Arc::new(MemoryDisk::new()), ChaCha8Rng::seed_from_u64(seed));
        let mut index = loop {
            let mut index = HistoryIndex::open(disk.clone(), 200, 2000).unwrap();
            disk.fail_syncs_after(rng.random_range(0..100));
            if insert_heights(&mut index, 1..END_HEIGHT).is_ok() {
                break index;
            }
            disk.lose_power(rng.random());
        };
        disk.clear_faults();
        assert_matches_model(&mut index);
        disk.corrupt_byte(&FileName::list_files(&*disk).unwrap()[0].to_string(), 20);
        assert_eq!(index.create_reader().search_key(0, 1, Ascending).unwrap(), None);
        insert_heights(&mut index, 1..END_HEIGHT).unwrap();
        assert_matches_model(&mut index);
    }
}

#[test]
fn a_key_is_found_during_a_flush_and_then_in_one_read() {
    let (disk, mut rng) = (Arc::new(MemoryDisk::new()), ChaCha8Rng::seed_from_u64(1));
    let mut index = HistoryIndex::open(disk.clone(), 100_000, 1 << 20).unwrap();
    let (reader, mut samples) = (index.create_reader(), Vec::new());
    let find_height = |hash, mut height| loop {
        let result = reader.search_key(hash, height, Descending).unwrap().unwrap();
        match result.candidates[..] {
            [] => height = result.next_height,
            [candidate, ..] => break candidate,
        }
    };
    for height in 1..=40 {
        let hashes = Vec::from_iter((0..10_000).map(|_| rng.random::<u64>()));
        index.insert_keys(height, &hashes).unwrap();
        samples.push((hashes[0], height));
        assert!(samples.iter().all(|&(hash, expected)| find_height(hash, height) == expected));
    }
    assert_eq!(index.run_count(), 3);
    while index.has_pending_writes() {
        index.write_step(0).unwrap();
    }
    let initial_bytes = disk.get_read_bytes();
    assert!(samples.iter().all(|&(hash, expected)| find_height(hash, 40) == expected));
    assert!((40..48).contains(&((disk.get_read_bytes() - initial_bytes) / 4096)));
}
