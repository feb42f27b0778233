//! Executes the history of a real run again, checks every header, and times the last events.
//! As in a node, each timed job starts with cold caches.
//!
//! `cargo run --release -p qcx-replica --example measure_execution -- GENESIS_FILE
//! DATA_DIRECTORY/group-0 [TIMED_EVENTS]`

use qcx_protocol::{Committee, Genesis, GroupId};
use qcx_replica::execution::{CertifiedBatch, GroupState};
use qcx_replica::history::decode_batch;
use qcx_replica::verification::VerifiedBlock;
use qcx_storage::{DirectoryDisk, HistoryStore};
use rustix::time::{ClockId, clock_gettime};
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Several times the size of a level 2 cache.
const EVICTION_BYTES: usize = 4 << 20;
/// The default of `replica.execution.min_events_per_thread`.
const MIN_EVENTS_PER_JOB: usize = 192;

fn count_events(batch: &CertifiedBatch) -> usize {
    batch.block.requests.iter().map(|request| request.event_count()).sum()
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn to_verified_block(batch: &CertifiedBatch) -> VerifiedBlock {
    VerifiedBlock::from_verdicts(batch.block.clone(), batch.invalid_indexes.clone())
}

#[inline(never)]
fn evict_caches(buffer: &mut [u8]) {
    buffer.iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
}

/// Executes `batches` on this thread, and returns the CPU time of each job.
fn measure_jobs(
    state: &mut GroupState,
    committees: &[Committee],
    batches: &[CertifiedBatch],
) -> Vec<Duration> {
    let (mut durations, mut eviction_buffer) = (Vec::new(), vec![0; EVICTION_BYTES]);
    for batch in batches {
        let expected = batch.certificate.header;
        state.push_block(to_verified_block(batch), committees, expected.time, false);
        for job in state.take_jobs(MIN_EVENTS_PER_JOB, |_| false) {
            evict_caches(std::hint::black_box(&mut eviction_buffer));
            let start = read_thread_cpu_time();
            let finished = job.run();
            durations.push(read_thread_cpu_time() - start);
            state.finish_job(finished);
        }
        assert_eq!(state.take_batch().map(|batch| batch.header), Some(expected));
    }
    durations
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

    let committees = [Committee::from_genesis(&genesis)];
    let (mut state, start) = (GroupState::new(&genesis, GroupId(0)), Instant::now());
    for batch in untimed {
        let expected = batch.certificate.header;
        let executed = state.execute_block(to_verified_block(batch), &committees, expected.time);
        assert_eq!(executed.header, expected);
    }
    println!("earlier events: {:.1?}", start.elapsed());
    // The thread's name lets a profiler select the timed events.
    let thread = std::thread::Builder::new().name("timed".into());
    let mut durations = std::thread::scope(|scope| {
        let handle = thread.spawn_scoped(scope, || measure_jobs(&mut state, &committees, timed));
        handle.map(|handle| handle.join().expect("every header is the expected one"))
    })?;
    let event_nanos = durations.iter().sum::<Duration>().as_nanos() / event_count as u128;
    durations.sort_unstable();
    let [median, p99, max] =
        [50, 99, 100].map(|rank| durations[(durations.len() - 1) * rank / 100]);
    println!(
        "{event_count} events in {} blocks: {event_nanos} ns/event; \
         job p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}",
        timed.len()
    );
    Ok(())
}
