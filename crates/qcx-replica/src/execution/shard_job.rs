//! The work that lanes hand to any thread. No result depends on how it is divided into jobs.
//!
//! Usually one job matches and hashes one block in several shards. A shard with a backlog or a large
//! batch uses two threads instead: one job matches block after block, and others hash what it reports.

use super::matched_block::{MatchedBatch, MatchedBlock, match_parts};
use super::routing::{LaneIndex, RoutedBlock};
use super::shard_output::ShardOutput;
use qcx_engine::{BatchOutput, EVENTS_PER_WINDOW, ShardEngine, StateTree};
use qcx_protocol::PartBuffer;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

thread_local! {
    static BUFFERS: RefCell<(PartBuffer, BatchOutput)> = RefCell::default();
}

/// An engine has several kilobytes, so it moves in a box.
pub(super) type LaneEngine = (LaneIndex, Box<ShardEngine>);
pub(super) type LaneTree = (LaneIndex, Box<StateTree>);

/// Owns engines and state trees until `GroupState::apply_result` takes them back.
pub struct ShardJob {
    pub(super) generation: u64,
    pub(super) task: ShardTask,
    pub(super) is_critical: bool,
}

pub(super) enum ShardTask {
    Execute(Arc<SharedExecution>),
    /// The blocks are consecutive, and there is at least one.
    Match(LaneEngine, Vec<Arc<RoutedBlock>>),
    Hash(LaneTree, Vec<MatchedBlock>),
}

/// One block in some shards. A second job with the same value runs the shards that the first has
/// not reached or not finished, while a long operation occupies it.
pub(super) struct SharedExecution {
    block: Arc<RoutedBlock>,
    progress: Mutex<ExecutionProgress>,
}

struct ExecutionProgress {
    unmatched: VecDeque<(LaneEngine, Box<StateTree>)>,
    matched: MatchedShards,
}

#[derive(Default)]
struct MatchedShards {
    engines: Vec<LaneEngine>,
    trees: Vec<LaneTree>,
    results: MatchedBlock,
}

#[derive(Default)]
pub struct JobResult {
    /// Identifies the state that the results belong to, which a checkpoint may have replaced.
    pub(super) generation: u64,
    /// The batches that this result reports for the first time.
    pub(super) batches: Vec<MatchedBatch>,
    /// The results of the only one of `batches`, if another job must hash them.
    pub(super) unhashed: Option<Box<MatchedBlock>>,
    pub(super) outputs: Vec<(LaneIndex, ShardOutput)>,
    pub(super) engines: Vec<LaneEngine>,
    pub(super) trees: Vec<LaneTree>,
}

impl std::fmt::Debug for JobResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let summaries = self.outputs.iter().map(|(_, output)| output.summary);
        formatter.debug_list().entries(&self.batches).entries(summaries).finish()
    }
}

impl ShardJob {
    /// Whether it is a step of a shard that has more than one thread's share of the group's events.
    pub fn is_critical(&self) -> bool {
        self.is_critical
    }

    /// Returns the last result. `GroupState::apply_result` needs all results of one job in order.
    pub fn run(self, mut report_early_result: impl FnMut(JobResult)) -> JobResult {
        let Self { generation, task, .. } = self;
        let result = match task {
            ShardTask::Execute(execution) => execution.execute_block(),
            ShardTask::Match((lane, mut engine), blocks) => {
                let (last_block, earlier_blocks) = blocks.split_last().expect("a job has a block");
                for block in earlier_blocks {
                    let result = match_block(block, lane, &mut engine);
                    report_early_result(JobResult { generation, ..result });
                }
                let result = match_block(last_block, lane, &mut engine);
                JobResult { engines: vec![(lane, engine)], ..result }
            }
            ShardTask::Hash(tree, blocks) => {
                let (mut trees, mut outputs) = (vec![tree], Vec::new());
                for block in blocks {
                    if !outputs.is_empty() {
                        report_early_result(JobResult {
                            generation,
                            outputs,
                            ..JobResult::default()
                        });
                    }
                    outputs = block.hash_results(&mut trees).collect();
                }
                JobResult { outputs, trees, ..JobResult::default() }
            }
        };
        JobResult { generation, ..result }
    }
}

fn match_block(block: &RoutedBlock, lane: LaneIndex, engine: &mut ShardEngine) -> JobResult {
    let matched = BUFFERS
        .with_borrow_mut(|(parts, _)| MatchedBlock::match_shard(block, (lane, engine), parts));
    let batches = matched.iter_batches().collect();
    JobResult { batches, unhashed: Some(Box::new(matched)), ..JobResult::default() }
}

impl SharedExecution {
    pub fn new(
        block: Arc<RoutedBlock>,
        unmatched: VecDeque<(LaneEngine, Box<StateTree>)>,
    ) -> Arc<Self> {
        let progress = ExecutionProgress { unmatched, matched: MatchedShards::default() }.into();
        Arc::new(Self { block, progress })
    }

    fn execute_block(&self) -> JobResult {
        let MatchedShards { engines, mut trees, results } =
            BUFFERS.with_borrow_mut(|(parts, output)| self.match_shards(parts, output));
        let batches = results.iter_batches().collect();
        let outputs = results.hash_results(&mut trees).collect();
        JobResult { batches, outputs, engines, trees, ..JobResult::default() }
    }

    /// Holds only one engine outside the lock at a time.
    fn match_shards(&self, parts: &mut PartBuffer, output: &mut BatchOutput) -> MatchedShards {
        let (block, mut progress) = (&self.block, self.lock_progress());
        if progress.matched.engines.is_empty() {
            progress.allocate_results(block);
        }
        let mut window = Vec::new();
        while let Some(&((lane, _), _)) = progress.unmatched.front() {
            let find_range = |window: &[(LaneIndex, Range<usize>)]| {
                window.iter().find(|entry| entry.0 == lane).map(|entry| entry.1.clone())
            };
            let decoded_range = find_range(&window).or_else(|| {
                window = progress.prepare_window(block, parts);
                find_range(&window)
            });
            let ((_, mut engine), tree) = progress.unmatched.pop_front().expect("the lock is held");
            drop(progress);
            let batch = match_parts(block, (lane, &mut engine), (parts, output), decoded_range);
            progress = self.lock_progress();
            let MatchedShards { engines, trees, results } = &mut progress.matched;
            results.finish_batch(block, (batch, &mut engine), output);
            engines.push((lane, engine));
            trees.push((lane, tree));
        }
        std::mem::take(&mut progress.matched)
    }

    fn lock_progress(&self) -> MutexGuard<'_, ExecutionProgress> {
        self.progress.lock().expect("a job that panicked has stopped the node")
    }
}

impl ExecutionProgress {
    fn allocate_results(&mut self, block: &RoutedBlock) {
        let lanes = self.unmatched.iter().map(|&((lane, _), _)| lane);
        let event_count = lanes.map(|lane| block.routes.event_counts[lane] as usize).sum();
        let shard_count = self.unmatched.len();
        self.matched = MatchedShards {
            engines: Vec::with_capacity(shard_count),
            trees: Vec::with_capacity(shard_count),
            results: MatchedBlock::with_capacity(shard_count, event_count),
        };
    }

    /// Shards with few events share a prefetch window, so that their cache misses overlap.
    /// Decodes their parts, and returns each one's range in `parts`.
    fn prepare_window(
        &self,
        block: &RoutedBlock,
        parts: &mut PartBuffer,
    ) -> Vec<(LaneIndex, Range<usize>)> {
        let (mut event_count, mut part_count) = (0, 0);
        let ranges = Vec::from_iter(self.unmatched.iter().map_while(|&((lane, _), _)| {
            event_count += block.routes.event_counts[lane] as usize;
            let start = part_count;
            part_count += block.list_parts(lane).len();
            (event_count <= EVENTS_PER_WINDOW).then_some((lane, start..part_count))
        }));
        block.decode_parts(ranges.iter().flat_map(|&(lane, _)| block.list_parts(lane)), parts);
        let window = self.unmatched.iter().zip(&ranges);
        qcx_engine::prefetch_engines(window.clone().map(|(((lane, engine), _), _)| {
            (&**engine, block.routes.event_counts[*lane] as usize)
        }));
        qcx_engine::prefetch_requests(
            window.map(|(((_, engine), _), (_, range))| (&**engine, &parts[range.clone()])),
        );
        ranges
    }
}
