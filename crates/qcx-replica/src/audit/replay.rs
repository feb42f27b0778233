//! Orders and executes verified batches again, and compares the results with the certified ones.

use super::conservation::Supplies;
use super::{AuditError, AuditReport, CertifiedHistory, Violation};
use crate::checkpoints::Snapshot;
use crate::execution::{CertifiedBatch, GroupState, JobResult};
use crate::history::BatchError;
use crate::ordering::{BlockSummary, CheckpointPlanner, OrderingSnapshot};
use crate::verification::VerifiedBlock;
use parking_lot::Mutex;
use qcx_engine::{ShardSnapshot, Venue};
use qcx_protocol::event::{Action, Authorizer};
use qcx_protocol::header::Header;
use qcx_protocol::outcome::{Leaf, Outcome, Record};
use qcx_protocol::salt::skip_salts;
use qcx_protocol::sealing::SealState;
use qcx_protocol::{CommitteeChain, Digest, Height, Sequence, ShardId, codec};
use qcx_sequencer::RequestKey;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Summing all balances is too slow for every batch.
const EVENTS_PER_CONSERVATION_CHECK: u64 = 1_000_000;
const MAX_QUEUED_BLOCK_COUNT: usize = 256;
const MAX_QUEUED_REQUEST_COUNT: usize = 8192;
const MIN_EVENTS_PER_JOB: usize = 48;

/// The result of the checks that need no state, and therefore run on all cores.
struct PreparedBatch {
    header: Header,
    block: VerifiedBlock,
    fill_count: u64,
    /// The successful actions other than trading, in each shard's execution order.
    actions: BTreeMap<(ShardId, Sequence), Action>,
}

impl PreparedBatch {
    fn new(cluster_id: &Digest, batch: CertifiedBatch) -> Result<Self, BatchError> {
        let (mut fill_count, mut actions) = (0, BTreeMap::new());
        for leaf in skip_salts(&batch.leaves) {
            let Leaf::Account(update) = codec::decode(leaf)? else { continue };
            for record in update.records {
                if let Some(Outcome::Placed { fills, .. }) = record.get_outcome() {
                    fill_count += fills.len() as u64;
                }
                let Record::Executed { sequence, event, outcome } = record else { continue };
                match outcome {
                    Outcome::Rejected(_) => {}
                    _ if event.action.authorizer() == Authorizer::Account => {}
                    _ => _ = actions.insert((update.shard, sequence), event.action),
                }
            }
        }
        let block = VerifiedBlock::verify(cluster_id, batch.block);
        Ok(Self { header: batch.certificate.header, block, fill_count, actions })
    }
}

/// Checks every certificate, request signature, result and state root, the fair order, and the
/// conservation of assets.
pub struct Audit {
    venue: Arc<Venue>,
    /// The state after the last queued block.
    ordering: OrderingSnapshot,
    checkpoint_interval: u64,
    /// Of the latest `replay_to_checkpoint`.
    checkpoint_height: Height,
    state: GroupState,
    supplies: Supplies,
    unchecked_event_count: u64,
    report: AuditReport,
}

impl Audit {
    /// Starts from the newest certified checkpoint at or below `max_height`, or from height 0.
    pub fn start(history: &mut CertifiedHistory, max_height: Height) -> Result<Self, AuditError> {
        let (ordering, state) = history.load_state(max_height)?;
        let (group, start_height) = (history.group, state.height());
        let supplies = Supplies::from_holdings(state.iter_engines());
        Ok(Self {
            venue: Venue::new(history.genesis),
            ordering,
            checkpoint_interval: history.genesis.checkpoint_interval,
            checkpoint_height: 0,
            supplies: supplies.map_err(|violation| violation.into_error(start_height))?,
            state,
            unchecked_event_count: 0,
            report: AuditReport { group, start_height, ..AuditReport::default() },
        })
    }

    pub fn state(&self) -> &GroupState {
        &self.state
    }

    /// Replays up to `height`, which must not be 0, and returns a replica's checkpoint of it, or `None`
    /// if a shard lags. Idle shards execute such a block too, so a plain replay has other bytes.
    pub(crate) fn replay_to_checkpoint(
        &mut self,
        history: &mut CertifiedHistory,
        height: Height,
    ) -> Result<Option<Snapshot>, AuditError> {
        self.checkpoint_height = height;
        self.replay_until(history, height, |_| {})?;
        let execution = match height == self.report.start_height {
            true => Some(self.state.create_snapshot()),
            false => std::iter::from_fn(|| self.state.take_snapshot()).last(),
        };
        let execution = execution.filter(|it| it.height == height && !it.has_lagging_shard());
        Ok(execution.map(|execution| Snapshot { ordering: self.ordering.clone(), execution }))
    }

    /// Replays the batches up to and including `last_height`. It may be called again after any
    /// error except a violation.
    pub fn replay_until(
        &mut self,
        history: &mut CertifiedHistory,
        last_height: Height,
        mut report_progress: impl FnMut(Height),
    ) -> Result<(), AuditError> {
        let committees = history.committees.clone();
        let prepare_batch = |batch: CertifiedBatch| {
            let height = batch.certificate.header.height;
            PreparedBatch::new(&committees.latest().cluster_id, batch)
                .map_err(|error| Violation::from(error).into_error(height))
        };
        let (heights, mut request_count) = (self.state.height() + 1..=last_height, 0);
        let mut queued = Vec::new();
        let result = history.process_batches(heights, prepare_batch, |batch| {
            let height = batch.header.height;
            self.queue_block(&batch, &committees)
                .map_err(|violation| violation.into_error(height))?;
            request_count += batch.block.certified().requests.len();
            queued.push(batch);
            if queued.len() >= MAX_QUEUED_BLOCK_COUNT || request_count >= MAX_QUEUED_REQUEST_COUNT {
                request_count = 0;
                self.execute_batches(std::mem::take(&mut queued))?;
                report_progress(height);
            }
            Ok(())
        });
        self.execute_batches(queued).and(result)
    }

    fn queue_block(
        &mut self,
        batch: &PreparedBatch,
        committees: &CommitteeChain,
    ) -> Result<(), Violation> {
        let (block, ordering) = (batch.block.certified(), &mut self.ordering);
        if block.block.parent != std::mem::replace(&mut ordering.block, block.certificate.block()) {
            return Err(Violation::BrokenChain);
        }
        let fair_order = block.block.apply_to_sequencer(&mut ordering.sequencer);
        if !block.requests.iter().map(RequestKey::from).eq(fair_order) {
            return Err(Violation::UnfairOrder);
        }
        let committees = committees
            .list_committees(batch.header.epoch)
            .map_err(BatchError::HeaderCertificate)?;
        let summary = BlockSummary {
            time: ordering.sequencer.horizon(),
            epoch: block.certificate.statement.epoch,
            request_count: block.requests.len() as u64,
            event_count: block.requests.iter().map(|request| request.event_count() as u64).sum(),
        };
        let mut planner = CheckpointPlanner::new(ordering.schedule, self.checkpoint_interval);
        planner.record_block(self.checkpoint_interval, summary, None);
        (ordering.height, ordering.epoch) = (batch.header.height, summary.epoch);
        (ordering.cut, ordering.schedule) =
            (block.block.compute_cut(&ordering.cut), planner.schedule);
        let is_checkpoint = batch.header.height == self.checkpoint_height;
        self.state.push_block(batch.block.clone(), committees, summary.time, is_checkpoint);
        Ok(())
    }

    /// `batches` are those of all queued blocks.
    fn execute_batches(&mut self, batches: Vec<PreparedBatch>) -> Result<(), AuditError> {
        let state = Mutex::new(&mut self.state);
        rayon::scope(|scope| spawn_jobs(scope, &state, None));
        self.state.check_rules()?;
        batches.into_iter().try_for_each(|batch| {
            let height = batch.header.height;
            self.check_batch(batch).map_err(|violation| violation.into_error(height))
        })?;
        if self.unchecked_event_count >= EVENTS_PER_CONSERVATION_CHECK {
            self.unchecked_event_count = 0;
            self.check_conservation()
                .map_err(|violation| violation.into_error(self.state.height()))?;
        }
        Ok(())
    }

    fn check_batch(&mut self, batch: PreparedBatch) -> Result<(), Violation> {
        let certified = batch.header;
        let executed = self.state.take_batch().expect("every shard has executed the block");
        if executed.header != certified {
            let (certified, replayed) = (Box::new(certified), Box::new(executed.header));
            return Err(Violation::WrongHeader { certified, replayed });
        }
        for ((shard, _), action) in batch.actions {
            let engine = self.state.find_latest_engine(shard).expect("an engine produced the leaf");
            self.supplies.record_action(engine, &action)?;
        }
        for request in &batch.block.certified().requests {
            self.report.request_count += 1;
            self.report.opened_count += u64::from(request.seal_state() == Some(SealState::Opened));
            self.report.void_count += u64::from(!request.is_readable());
        }
        self.report.event_count += executed.event_count;
        self.report.fill_count += batch.fill_count;
        self.unchecked_event_count += executed.event_count;
        Ok(())
    }

    /// Omits a lagging shard, whose balances are ahead of its certified leaves.
    fn check_conservation(&self) -> Result<(), Violation> {
        let engines = self.state.iter_engines();
        self.supplies
            .check_balances(engines.filter_map(|engine| self.state.find_engine(engine.shard())))
    }

    /// Checks conservation and the engines' invariants, such as that escrow covers each open order.
    pub fn check_state(&self) -> Result<(), AuditError> {
        let snapshots =
            Vec::from_iter(self.state.iter_engines().map(|engine| engine.create_snapshot()));
        let venue = &self.venue;
        let validation = (snapshots.into_par_iter())
            .try_for_each(|snapshot| ShardSnapshot::decode(venue, &snapshot.encode()).map(drop));
        (self.check_conservation().and(validation.map_err(Violation::from)))
            .map_err(|violation| violation.into_error(self.state.height()))
    }

    pub fn create_report(&self) -> AuditReport {
        AuditReport {
            height: self.state.height(),
            header_digest: self.state.header().map(Header::compute_digest),
            supplies: self.supplies.list_supplies(),
            ..self.report
        }
    }
}

/// Each shard passes through all queued blocks without waiting for the shards of other jobs.
fn spawn_jobs<'a>(
    scope: &rayon::Scope<'a>,
    state: &'a Mutex<&mut GroupState>,
    result: Option<JobResult>,
) {
    let jobs = {
        let mut state = state.lock();
        result.into_iter().for_each(|result| state.apply_result(result));
        state.take_jobs(MIN_EVENTS_PER_JOB, |_| false)
    };
    for job in jobs {
        scope.spawn(move |scope| {
            let apply_result = |result| spawn_jobs(scope, state, Some(result));
            apply_result(job.run(apply_result))
        });
    }
}
