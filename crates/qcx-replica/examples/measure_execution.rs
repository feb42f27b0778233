//! Executes the history of a real run again, checks every header, and times the last events.
//! As in a node, each timed job starts with cold caches.
//!
//! `cargo run --release -p qcx-replica --example measure_execution -- GENESIS_FILE
//! DATA_DIRECTORY/group-0 [TIMED_EVENTS] [EVENTS_PER_BLOCK]`
//!
//! A run on a busy machine has larger blocks than one on a quiet machine. `EVENTS_PER_BLOCK` divides
//! the timed requests into new blocks. Their headers differ from the stored ones, so compare the
//! printed digest between builds instead.

use qcx_protocol::header::Header;
use qcx_protocol::{Committee, Genesis, GroupId};
use qcx_replica::execution::{CertifiedBatch, GroupState};
use qcx_replica::history::decode_batch;
use qcx_replica::ordering::CertifiedBlock;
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
const HEAP_RESERVE_BYTES: usize = 512 << 20;
/// The default of `replica.execution.min_events_per_thread`.
const MIN_EVENTS_PER_JOB: usize = 96;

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

/// Each new block has the time of the block that held its first request.
fn divide_into_blocks(batches: &[CertifiedBatch], min_event_count: usize) -> Vec<CertifiedBatch> {
    let (mut divided, mut requests, mut event_count) = (Vec::new(), Vec::new(), 0);
    let mut first_batch = None;
    for batch in batches {
        for (request, _) in to_verified_block(batch).iter_requests().filter(|entry| entry.1) {
            let CertifiedBatch { certificate, block, .. } = *first_batch.get_or_insert(batch);
            requests.push(request.clone());
            event_count += request.event_count();
            if event_count >= min_event_count {
                let block = CertifiedBlock {
                    block: block.block.clone(),
                    certificate: block.certificate.clone(),
                    requests: std::mem::take(&mut requests),
                };
                divided.push(CertifiedBatch {
                    certificate: certificate.clone(),
                    block: block.into(),
                    leaves: Vec::new(),
                    invalid_indexes: Vec::new(),
                    derived: None,
                });
                (first_batch, event_count) = (None, 0);
            }
        }
    }
    divided
}

/// The CPU times of one block.
struct BlockDurations {
    jobs: Duration,
    longest_job: Duration,
    stage: Duration,
    header: Header,
}

fn measure<T>(function: impl FnOnce() -> T) -> (T, Duration) {
    let start = read_thread_cpu_time();
    (function(), read_thread_cpu_time() - start)
}

/// Executes `batches` on this thread.
fn measure_blocks(
    state: &mut GroupState,
    committees: &[Committee],
    batches: &[CertifiedBatch],
) -> Vec<BlockDurations> {
    let mut eviction_buffer = vec![0; EVICTION_BYTES];
    let measure_block = |batch: &CertifiedBatch| {
        let (block, time) = (to_verified_block(batch), batch.certificate.header.time);
        let (mut jobs, routing) = measure(|| {
            state.push_block(block, committees, time, false);
            state.take_jobs(MIN_EVENTS_PER_JOB, |_| false)
        });
        let mut durations = Vec::new();
        while let Some(job) = jobs.pop() {
            evict_caches(std::hint::black_box(&mut eviction_buffer));
            let (result, duration) =
                measure(|| job.run(|_| unreachable!("one block is no backlog")));
            state.apply_result(result);
            jobs.extend(state.take_jobs(MIN_EVENTS_PER_JOB, |_| false));
            durations.push(duration);
        }
        let (header, assembly) =
            measure(|| state.take_batch().expect("every job has finished").header);
        let longest_job = durations.iter().max().copied().unwrap_or_default();
        let (jobs, stage) = (durations.into_iter().sum(), routing + assembly);
        BlockDurations { jobs, longest_job, stage, header }
    };
    batches.iter().map(measure_block).collect()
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
    let divided = match parse_count(4, 0)? {
        0 => None,
        events_per_block => Some(divide_into_blocks(timed, events_per_block)),
    };
    // A node also keeps free memory mapped.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    drop(std::hint::black_box(vec![vec![1u8; 8 << 20]; HEAP_RESERVE_BYTES >> 23]));
    // The thread's name lets a profiler select the timed events.
    let thread = std::thread::Builder::new().name("timed".into());
    let mut blocks = std::thread::scope(|scope| {
        let batches = divided.as_deref().unwrap_or(timed);
        let handle =
            thread.spawn_scoped(scope, || measure_blocks(&mut state, &committees, batches));
        handle.map(|handle| handle.join().expect("execution does not panic"))
    })?;
    let last_header = blocks.last().ok_or("the history has no timed block")?.header;
    if divided.is_none() {
        // A header holds the digest of its parent, so this compares all of them.
        assert_eq!(Some(last_header), timed.last().map(|batch| batch.certificate.header));
    }
    let compute_event_nanos = |select: fn(&BlockDurations) -> Duration| {
        blocks.iter().map(select).sum::<Duration>().as_nanos() / event_count as u128
    };
    println!(
        "{event_count} events in {} blocks; ns/event: jobs {}, each block's longest job {}, stage {}",
        blocks.len(),
        compute_event_nanos(|block| block.jobs),
        compute_event_nanos(|block| block.longest_job),
        compute_event_nanos(|block| block.stage),
    );
    blocks.sort_unstable_by_key(|block| block.longest_job);
    let [median, p99, max] =
        [50, 99, 100].map(|rank| blocks[(blocks.len() - 1) * rank / 100].longest_job);
    let digest = last_header.compute_digest();
    println!("longest job p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}; last header {digest:?}");
    Ok(())
}
