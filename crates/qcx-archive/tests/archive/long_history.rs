//! Searches of an index with as many files as a long history has, at a reduced size.

use super::*;
use qcx_storage::index::IndexReader;
use std::hash::{DefaultHasher, Hash, Hasher};

const KEYS_PER_RUN: u64 = 300;
/// The waits between attempts grow by this, so that they outlast a fetch even on a busy machine.
/// Each attempt then stands for a round trip.
const ROUND_TRIP: Duration = Duration::from_millis(20);

fn compute_hash(height: u64, index: u64) -> u64 {
    let mut hasher = DefaultHasher::new();
    (height, index).hash(&mut hasher);
    hasher.finish()
}

/// Each height fills a final run of one page.
fn open_index(disk: Arc<dyn Disk>) -> HistoryIndex {
    HistoryIndex::open(disk, 1, 0).unwrap().with_final_run_page_count(NonZeroU64::MIN)
}

fn insert_heights(index: &mut HistoryIndex, heights: Range<u64>) {
    for height in heights {
        let hashes = Vec::from_iter((0..KEYS_PER_RUN).map(|index| compute_hash(height, index)));
        index.insert_keys(height, &hashes).unwrap();
    }
}

fn finish_writes(index: &mut HistoryIndex) {
    let deadline = Instant::now() + Duration::from_secs(600);
    while index.has_pending_writes() {
        assert!(Instant::now() < deadline, "the index still writes after 600 s");
        index.write_step(0).unwrap();
    }
}

/// Returns the heights that hold `hash`, and the numbers of files and of round trips.
fn search_history(reader: &IndexReader, hash: u64, mut height: u64) -> (Vec<u64>, usize, usize) {
    let (mut heights, mut file_count, mut round_trip_count) = (Vec::new(), 0, 0);
    while height > 0 {
        match reader.search_key(hash, height, Direction::Descending) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                round_trip_count += 1;
                std::thread::sleep(ROUND_TRIP * round_trip_count as u32);
            }
            result => {
                let result = result.unwrap().expect("every height is indexed");
                heights.extend(result.candidates);
                (height, file_count) = (result.next_height, file_count + 1);
            }
        }
    }
    (heights, file_count, round_trip_count)
}

/// Checks a key of every seventh height and an unused key. Returns the most files that one reads.
fn check_searches(index: &HistoryIndex, last_height: u64) -> usize {
    let reader = index.create_reader();
    let file_counts = (0..=last_height).step_by(7).map(|height| {
        let hash = compute_hash(height, height % KEYS_PER_RUN);
        let (heights, file_count, _) = search_history(&reader, hash, last_height);
        assert_eq!(heights, Vec::from_iter((height > 0).then_some(height)));
        file_count
    });
    file_counts.max().unwrap()
}

fn list_names(disk: &dyn Disk, extension: &str) -> Vec<String> {
    disk.list_files().unwrap().into_iter().filter(|name| name.ends_with(extension)).collect()
}

/// Moves every index file to the archive. The mover would take only those of the full size.
fn archive_files(local: &MemoryDisk, directory: &TempDir) {
    let archive = directory.path().join("group");
    std::fs::create_dir_all(&archive).unwrap();
    for name in
        [".index", ".partition"].into_iter().flat_map(|extension| list_names(local, extension))
    {
        let contents = local.read_file(&name).unwrap();
        std::fs::write(archive.join(&name), &contents).unwrap();
        local.open_writer(&format!("{name}.archived-{}", contents.len())).unwrap();
        local.remove_file(&name).unwrap();
    }
}

#[test]
fn files_that_a_search_reads_grow_only_with_the_logarithm_of_the_history() {
    let disk = Arc::new(MemoryDisk::new());
    let mut index = open_index(disk.clone());
    // A backfill indexes the first heights last.
    for heights in [1000..2100, 1..1000] {
        insert_heights(&mut index, heights);
        finish_writes(&mut index);
    }
    assert!(check_searches(&index, 2099) <= 2 * 31 + 2);
    assert!(check_searches(&open_index(disk), 2099) <= 2 * 31 + 2);
}

#[test]
fn lost_or_damaged_partition_changes_no_answer_and_is_written_again() {
    let disk = Arc::new(MemoryDisk::new());
    for seed in 0.. {
        let mut index = open_index(disk.clone());
        insert_heights(&mut index, 1..70);
        check_searches(&index, 69);
        if (0..5).all(|_| index.write_step(0).is_ok() && index.has_pending_writes()) {
            disk.lose_power(seed);
        } else {
            break;
        }
    }
    let names = list_names(&*disk, ".partition");
    assert_eq!(names.len(), 8);
    let mut index = open_index(disk.clone());
    disk.remove_file(&names[0]).unwrap();
    for name in &names[1..] {
        let size = disk.read_file(name).unwrap().len();
        (20..size).step_by(4096).for_each(|offset| disk.corrupt_byte(name, offset as u64));
    }
    for hash in (0..4).map(|quarter| quarter << 62) {
        assert_eq!(search_history(&index.create_reader(), hash, 69), (Vec::new(), 69, 0));
    }
    check_searches(&index, 69);
    finish_writes(&mut index);
    assert_eq!((list_names(&*disk, ".partition"), check_searches(&index, 69)), (names, 7));
}

/// Returns the most files and round trips of a search for an old or an unused key.
fn measure_archived_searches(last_height: u64) -> (usize, usize) {
    let (local, directory) = (Arc::new(MemoryDisk::new()), TempDir::new().unwrap());
    // As after an upgrade, the first partitions are merged from runs that are only in the archive.
    insert_heights(&mut open_index(local.clone()), 1..65);
    archive_files(&local, &directory);
    finish_writes(&mut open_index(start_disk(&local, &directory, u64::MAX)));
    assert_eq!(list_names(&*local, ".partition").len(), 8);
    let mut index = open_index(start_disk(&local, &directory, u64::MAX));
    insert_heights(&mut index, 65..last_height + 1);
    finish_writes(&mut index);
    drop(index);
    archive_files(&local, &directory);
    let counts = [0, 1, last_height / 2].map(|height| {
        let started_at = Instant::now();
        let reader = open_index(start_disk(&local, &directory, u64::MAX)).create_reader();
        let opened_at = Instant::now();
        let (heights, file_count, round_trip_count) =
            search_history(&reader, compute_hash(height, 0), last_height);
        println!(
            "{file_count} files, {round_trip_count} round trips, {:?}; opened in {:?}",
            opened_at.elapsed(),
            opened_at - started_at
        );
        assert_eq!(heights, Vec::from_iter((height > 0).then_some(height)));
        (file_count, round_trip_count)
    });
    counts.into_iter().max().unwrap()
}

#[test]
fn archived_files_are_searched_in_parallel() {
    let (file_count, round_trip_count) = measure_archived_searches(31 * 32 + 31);
    assert_eq!(file_count, 62);
    assert!(round_trip_count < file_count / 2, "{round_trip_count} round trips");
}

#[test]
#[ignore = "takes minutes; it has the 40,000 runs of a year at 5 billion events a day"]
fn search_of_a_year_of_history_reads_few_files() {
    assert!(measure_archived_searches(39_935).0 <= 3 * 31 + 1);
}
