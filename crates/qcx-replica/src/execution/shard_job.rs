//! Executes one block in some shards, on any thread. No result depends on which shards share a job.

use super::routing::{LaneIndex, RoutedBlock};
use super::shard_output::{HashedLeaves, OutputSummary, ShardOutput};
use bytes::Bytes;
use qcx_engine::{BatchOutput, EVENTS_PER_WINDOW, LeafBuffer, ShardEngine, StateHasher};
use qcx_protocol::capability::Capability;
use qcx_protocol::{PartBuffer, Timestamp};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

/// Scratch buffers are freed after a job whose leaves exceed this size.
const MAX_RETAINED_LEAF_BYTES: usize = 4 * 1024 * 1024;

thread_local! {
    static SCRATCH: RefCell<MatchedShards> = RefCell::default();
    static BUFFERS: RefCell<(PartBuffer, BatchOutput)> = RefCell::default();
}

/// An engine has several kilobytes, so it moves in a box.
pub(super) type LaneEngine = (LaneIndex, Box<ShardEngine>);

/// Owns the engines of its shards until `GroupState::finish_job` takes them back. A clone runs the
/// shards that the original has not reached or not finished, while a long operation occupies it.
#[derive(Clone)]
pub struct ShardJob(Arc<SharedJob>);

struct SharedJob {
    generation: u64,
    block: Arc<RoutedBlock>,
    engines: Mutex<JobEngines>,
}

struct JobEngines {
    unmatched: VecDeque<LaneEngine>,
    matched: MatchedShards,
}

/// The shards that have finished their batch, with their results before hashing.
#[derive(Default)]
struct MatchedShards {
    engines: Vec<LaneEngine>,
    /// For each of `engines`, its range in `leaves`.
    leaf_ranges: Vec<Range<usize>>,
    leaves: LeafBuffer,
    hasher: StateHasher,
}

pub struct FinishedJob {
    /// Identifies the state that the engines belong to, which a checkpoint may have replaced.
    pub(super) generation: u64,
    pub(super) engines: Vec<LaneEngine>,
    /// One for each of `engines`.
    pub(super) outputs: Vec<ShardOutput>,
}

impl std::fmt::Debug for FinishedJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.outputs.iter().map(|output| output.summary)).finish()
    }
}

impl ShardJob {
    pub(super) fn new(generation: u64, block: Arc<RoutedBlock>, engines: Vec<LaneEngine>) -> Self {
        let matched = MatchedShards::default();
        let engines = JobEngines { unmatched: engines.into(), matched }.into();
        Self(Arc::new(SharedJob { generation, block, engines }))
    }

    pub fn run(self) -> FinishedJob {
        let mut matched =
            BUFFERS.with_borrow_mut(|(parts, output)| self.match_requests(parts, output));
        let outputs = matched.hash_results(&self.0.block);
        let engines = matched.engines.drain(..).collect();
        if matched.leaves.as_bytes().len() <= MAX_RETAINED_LEAF_BYTES {
            matched.leaves.clear();
            SCRATCH.set(matched);
        }
        FinishedJob { generation: self.0.generation, engines, outputs }
    }

    /// Holds only one engine outside the lock at a time.
    fn match_requests(&self, parts: &mut PartBuffer, output: &mut BatchOutput) -> MatchedShards {
        let (block, mut engines) = (&self.0.block, self.lock_engines());
        if engines.matched.engines.is_empty() {
            engines.matched = SCRATCH.take();
        }
        let mut window = Vec::new();
        while let Some(&(lane, _)) = engines.unmatched.front() {
            let find_range = |window: &[(LaneIndex, Range<usize>)]| {
                window.iter().find(|entry| entry.0 == lane).map(|entry| entry.1.clone())
            };
            let part_range = find_range(&window).or_else(|| {
                window = engines.prepare_window(block, parts);
                find_range(&window)
            });
            let (_, mut engine) = engines.unmatched.pop_front().expect("the lock is held");
            drop(engines);
            engine.swap_output(output);
            if block.skips_lost_sequences {
                engine.skip_lost_sequences();
            }
            engine.advance_time(block.time);
            if let Some(range) = part_range {
                engine.execute_parts(parts[range].iter(), block.time);
            } else {
                let event_count = block.routes.event_counts[lane] as usize;
                for indexes in qcx_engine::split_into_windows(block.list_parts(lane), event_count) {
                    block.decode_parts(indexes.iter(), parts);
                    qcx_engine::prefetch_requests(std::iter::once((&*engine, &parts[..])));
                    engine.execute_parts(parts.iter(), block.time);
                }
            }
            engines = self.lock_engines();
            engines.matched.finish_batch((lane, engine), block.time, output);
        }
        std::mem::take(&mut engines.matched)
    }

    fn lock_engines(&self) -> MutexGuard<'_, JobEngines> {
        self.0.engines.lock().expect("a job that panicked has stopped the node")
    }
}

impl JobEngines {
    /// Shards with few events share a prefetch window, so that their cache misses overlap.
    /// Decodes their parts, and returns each one's range in `parts`.
    fn prepare_window(
        &self,
        block: &RoutedBlock,
        parts: &mut PartBuffer,
    ) -> Vec<(LaneIndex, Range<usize>)> {
        let (mut event_count, mut part_count) = (0, 0);
        let ranges = Vec::from_iter(self.unmatched.iter().map_while(|&(lane, _)| {
            event_count += block.routes.event_counts[lane] as usize;
            let start = part_count;
            part_count += block.list_parts(lane).len();
            (event_count <= EVENTS_PER_WINDOW).then_some((lane, start..part_count))
        }));
        block.decode_parts(ranges.iter().flat_map(|&(lane, _)| block.list_parts(lane)), parts);
        let window = self.unmatched.iter().zip(&ranges);
        qcx_engine::prefetch_requests(
            window.map(|((_, engine), (_, range))| (&**engine, &parts[range.clone()])),
        );
        ranges
    }
}

impl MatchedShards {
    /// Copies the results while the engine's changes are in the cache, and takes `output` back.
    fn finish_batch(
        &mut self,
        (lane, mut engine): LaneEngine,
        time: Timestamp,
        output: &mut BatchOutput,
    ) {
        let start = self.leaves.len();
        engine.finish_batch(time, &mut self.leaves);
        engine.swap_output(output);
        self.hasher.collect_changes(&mut engine);
        self.leaf_ranges.push(start..self.leaves.len());
        self.engines.push((lane, engine));
    }

    /// Hashes all engines together, which fills the SIMD lanes.
    fn hash_results(&mut self, block: &RoutedBlock) -> Vec<ShardOutput> {
        let Self { engines, leaf_ranges, leaves: buffer, hasher } = self;
        hasher.hash_changes(engines.iter_mut().map(|(_, engine)| &mut **engine));
        let entries = buffer.iter().map(|leaf| (leaf.bytes.len(), leaf.recipients));
        let leaves = Arc::new(HashedLeaves::new(
            Bytes::copy_from_slice(buffer.as_bytes()),
            entries,
            buffer.outcomes().into(),
        ));
        let outputs =
            engines.iter().zip(leaf_ranges.drain(..)).map(|((lane, engine), leaf_range)| {
                let can_lag = engine.has_capability(Capability::ShardLag);
                let duration =
                    can_lag.then(|| block.compute_duration(*lane, engine.last_batch_work()));
                ShardOutput {
                    summary: OutputSummary {
                        height: block.height,
                        time: block.time,
                        duration: duration.unwrap_or_default(),
                        state_root: engine.state_root(),
                    },
                    snapshot: block.is_checkpoint.then(|| Box::new(engine.create_snapshot())),
                    key_changes: buffer.list_key_changes(engine.shard()).collect(),
                    account_work: buffer.list_account_work(engine.shard()).collect(),
                    leaves: leaves.clone(),
                    leaf_range,
                }
            });
        outputs.collect()
    }
}
