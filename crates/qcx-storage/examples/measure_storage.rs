//! Times the write-ahead log and the history index in a temporary directory.
//!
//! `cargo run --release -p qcx-storage --example measure_storage`

use qcx_storage::index::Direction;
use qcx_storage::{DirectoryDisk, Disk, HistoryIndex, WriteAheadLog};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::error::Error;
use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

const KEYS_PER_HEIGHT: usize = 500;

fn describe_durations(mut durations: Vec<Duration>) -> String {
    durations.sort();
    let [p50, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    format!("p50 {p50:.2?}, p99 {p99:.2?}")
}

/// Alternates each group with an append and fdatasync of the same size, as the baseline.
fn measure_log(
    disk: &Arc<dyn Disk>,
    mut baseline: File,
    size: usize,
) -> Result<(), Box<dyn Error>> {
    let (mut log, record) = (WriteAheadLog::reset(disk.clone())?, vec![7; size]);
    let (mut log_durations, mut baseline_durations) = (Vec::new(), Vec::new());
    for sequence in 0..((512 << 20) / size as u64).min(1000) {
        let start = Instant::now();
        log.write_group(&[(sequence, &record)])?;
        log.discard_before(sequence.saturating_sub(100));
        log_durations.push(start.elapsed());
        let start = Instant::now();
        baseline.write_all(&record)?;
        baseline.sync_data()?;
        baseline_durations.push(start.elapsed());
    }
    assert!(WriteAheadLog::open(disk.clone())?.1.last().is_some_and(|last| last.1 == record));
    let [log, baseline] = [log_durations, baseline_durations].map(describe_durations);
    println!("{size} B groups: {log}; append and fdatasync: {baseline}");
    Ok(())
}

fn create_hashes(height: u64) -> Vec<u64> {
    ChaCha8Rng::seed_from_u64(height).random_iter().take(KEYS_PER_HEIGHT).collect()
}

fn measure_index(disk: Arc<dyn Disk>) -> Result<(), Box<dyn Error>> {
    let (mut index, mut elapsed) = (HistoryIndex::open(disk, 1 << 18, 32 << 20)?, Duration::ZERO);
    for heights in [1..20_000, 20_000..200_000] {
        for height in heights.clone() {
            let (hashes, start) = (create_hashes(height), Instant::now());
            index.insert_keys(height, &hashes)?;
            if index.has_pending_writes() {
                index.write_step(0)?;
            }
            elapsed += start.elapsed();
        }
        let mut durations = Vec::new();
        for expected in (1..heights.end).step_by(heights.end as usize / 200) {
            let (hash, start) = (create_hashes(expected)[0], Instant::now());
            let (mut height, mut is_found) = (1, false);
            while let Some(result) =
                index.create_reader().search_key(hash, height, Direction::Ascending)?
            {
                is_found |= result.candidates.contains(&expected);
                height = result.next_height;
            }
            assert!(is_found);
            durations.push(start.elapsed());
        }
        let key_count = heights.end as u32 * KEYS_PER_HEIGHT as u32;
        let (run_count, search) = (index.run_count(), describe_durations(durations));
        println!(
            "{key_count} keys: {:?} each; search of {run_count} runs: {search}",
            elapsed / key_count
        );
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir()?;
    let disk: Arc<dyn Disk> = Arc::new(DirectoryDisk::open(&directory)?);
    for size in [1000, 50_000, 500_000, 256 << 20] {
        measure_log(&disk, File::create(directory.path().join("baseline"))?, size)?;
    }
    measure_index(disk)
}
