//! Executes the history of a real run again, checks every header, and times the last events.
//!
//! `cargo run --release -p qcx-replica --example measure_execution -- GENESIS_FILE
//! DATA_DIRECTORY/group-0 [TIMED_EVENTS [WORKER_THREADS [MIN_EVENTS_PER_THREAD]]]`

use qcx_protocol::{Committee, Genesis, GroupId};
use qcx_replica::execution::{CertifiedBatch, GroupState};
use qcx_replica::history::decode_batch;
use qcx_replica::verification::VerifiedBlock;
use qcx_storage::{DirectoryDisk, HistoryStore};
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn count_events(batch: &CertifiedBatch) -> usize {
    batch.block.requests.iter().map(|request| request.event_count()).sum()
}

/// Returns the CPU time of all threads of this process.
fn read_cpu_time() -> Result<Duration, Box<dyn Error>> {
    let mut total = Duration::ZERO;
    for task in std::fs::read_dir("/proc/self/task")? {
        let statistics = std::fs::read_to_string(task?.path().join("schedstat"))?;
        total += Duration::from_nanos(statistics.split(' ').next().unwrap_or_default().parse()?);
    }
    Ok(total)
}

fn measure_batch(
    state: &mut GroupState,
    committee: &Committee,
    batch: &CertifiedBatch,
) -> Duration {
    let block = VerifiedBlock::from_verdicts(batch.block.clone(), batch.invalid_indexes.clone());
    let (expected, start) = (batch.certificate.header, Instant::now());
    assert_eq!(
        state.execute_block(block, std::slice::from_ref(committee), expected.time).header,
        expected
    );
    start.elapsed()
}

fn main() -> Result<(), Box<dyn Error>> {
    let get_path =
        |index| std::env::args().nth(index).ok_or("expected a genesis file and a group directory");
    let parse_count = |index, default: usize| {
        std::env::args().nth(index).map_or(Ok(default), |text| text.parse())
    };
    let genesis: Genesis = toml::from_str(&std::fs::read_to_string(get_path(1)?)?)?;
    let disk = Arc::new(DirectoryDisk::open_unlocked(get_path(2)?)?);
    let source = HistoryStore::open_read_only(disk)?;
    let mut batches = Vec::new();
    for height in 1..=source.get_last_height() {
        batches.push(decode_batch(&source.read_record(height)?.ok_or("the history has a gap")?)?);
    }
    let (min_event_count, mut event_count) = (parse_count(3, 1_000_000)?, 0);
    let first_timed_index = batches.iter().rposition(|batch| {
        event_count += count_events(batch);
        event_count >= min_event_count
    });
    let (untimed, timed) = batches.split_at(first_timed_index.unwrap_or(0));

    let committee = Committee::from_genesis(&genesis);
    let mut state = GroupState::new(&genesis, GroupId(0));
    let setup: Duration =
        untimed.iter().map(|batch| measure_batch(&mut state, &committee, batch)).sum();
    println!("earlier events: {setup:.1?}");
    let initial_cpu_time = read_cpu_time()?;
    let mut durations: Vec<_> =
        timed.iter().map(|batch| measure_batch(&mut state, &committee, batch)).collect();
    let [cpu, wall] = [read_cpu_time()? - initial_cpu_time, durations.iter().sum()]
        .map(|total| total.as_nanos() / event_count as u128);
    durations.sort_unstable();
    let [median, p99, max] = [50, 99, 100].map(|rank| durations[(timed.len() - 1) * rank / 100]);
    println!(
        "{event_count} events in {} blocks: wall {wall} ns/event, CPU {cpu} ns/event; \
         block p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}",
        timed.len()
    );
    Ok(())
}
