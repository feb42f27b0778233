//! The open-loop load driver: sends a workload through the SDK and measures each event's latency
//! from its scheduled send time to its verified receipt.

mod latency;
mod on_demand_logins;
mod onboarding;
mod origins;
mod pending;
mod phases;
mod plan;
mod results;
mod types;
mod worker;

pub use latency::{LatencySummary, to_latency_us};
pub use types::*;

use crate::{AccountKeys, Workload};
use foldhash::HashMap;
use qcx_client::{Clock, VerificationCache};
use qcx_protocol::*;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use worker::Worker;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// Time for the threads to start before the first scheduled row.
const START_DELAY: Duration = Duration::from_millis(20);
/// The preload runs at saturation, and leaves a backlog of history and checkpoints.
const START_DELAY_PER_PRELOAD_ROW: Duration = Duration::from_nanos(500);

/// What all threads of a run share.
struct RunContext<'a> {
    workload: &'a Workload,
    target: &'a LoadTarget<'a>,
    options: &'a LoadOptions,
    shards: HashMap<PairId, ShardId>,
    cluster_id: Digest,
    account_keys: AccountKeys,
    clock: Clock,
    cache: VerificationCache,
}

/// What all threads share during one phase.
#[derive(Default)]
struct PhaseState {
    started_at: Timestamp,
    completed_count: AtomicU64,
    unfinished_thread_count: AtomicUsize,
    is_cancelled: AtomicBool,
}

/// Registers and funds the accounts of `workload`, preloads the books and sends the timed rows.
pub fn run_load(
    workload: &Workload,
    target: &LoadTarget,
    options: &LoadOptions,
    mut on_progress: impl FnMut(&Progress),
) -> Result<LoadResult, LoadError> {
    let context = RunContext::new(workload, target, options)?;
    let mut workers = (plan::plan_threads(workload, &context.shards, target, options).into_iter())
        .map(|plan| Worker::new(&context, plan))
        .collect::<Result<Vec<_>, _>>()?;
    let mut phases = vec![Phase::Connect, Phase::Fund, Phase::Preload];
    phases.extend(options.logs_in_on_demand.then_some(Phase::Reconnect));
    phases.push(Phase::Timed);
    if options.is_recording {
        phases.extend(options.share.map(|_| Phase::Settle));
        phases.push(Phase::Verify);
    }
    let mut result = LoadResult::default();
    for phase in phases {
        match context.run_phase(phase, &mut workers, &mut on_progress) {
            Err(LoadError::Stalled {
                phase: Phase::Timed | Phase::Settle | Phase::Verify, ..
            }) => {
                result.stalled_phase = Some(phase);
                break;
            }
            outcome => outcome?,
        }
    }
    workers.into_iter().for_each(|worker| result.merge(worker.into_result()));
    Ok(result)
}

impl<'a> RunContext<'a> {
    fn new(
        workload: &'a Workload,
        target: &'a LoadTarget,
        options: &'a LoadOptions,
    ) -> Result<Self, LoadError> {
        let (expected, actual) = (target.genesis.custodians.threshold, target.custodian_keys.len());
        if actual < usize::from(expected).max(1) {
            return Err(LoadError::TooFewCustodians { expected, actual });
        }
        if u32::try_from(workload.rows.len()).is_err() {
            return Err(LoadError::TooManyRows(workload.rows.len()));
        }
        let cluster_id = target.genesis.compute_cluster_id();
        let clock = Clock::start();
        let markets = workload.listing.markets.iter();
        Ok(Self {
            workload,
            target,
            options,
            shards: markets.map(|market| (market.pair, market.shard)).collect(),
            cluster_id,
            account_keys: AccountKeys::new(&cluster_id, &target.custodian_keys[0]),
            clock,
            cache: VerificationCache::default(),
        })
    }

    fn derive_account_key(&self, account: AccountId) -> SecretKey {
        SecretKey::from_seed(&self.account_keys.derive_seed(account))
    }

    fn choose_start_time(&self, phase: Phase) -> Result<Timestamp, LoadError> {
        let now = self.clock.now();
        match (phase, self.options.share) {
            (Phase::Timed, None) => {
                let preload_row_count = self.workload.count_preload_rows() as u32;
                Ok(now + START_DELAY + START_DELAY_PER_PRELOAD_ROW * preload_row_count)
            }
            (Phase::Timed, Some(share)) if share.start_at >= now => Ok(share.start_at),
            (Phase::Timed, Some(share)) => Err(LoadError::LateStart(now - share.start_at)),
            _ => Ok(now),
        }
    }

    fn run_phase(
        &self,
        phase: Phase,
        workers: &mut [Worker],
        on_progress: &mut impl FnMut(&Progress),
    ) -> Result<(), LoadError> {
        let initial = Progress {
            phase,
            completed_count: 0,
            total_count: workers.iter().map(|worker| worker.count_tasks(phase) as u64).sum(),
            elapsed: Duration::ZERO,
            is_phase_finished: false,
        };
        on_progress(&initial);
        let state = PhaseState {
            started_at: self.choose_start_time(phase)?,
            unfinished_thread_count: workers.len().into(),
            ..PhaseState::default()
        };
        std::thread::scope(|scope| {
            let threads = workers
                .iter_mut()
                .map(|worker| {
                    let state = &state;
                    let builder = std::thread::Builder::new().name("load".to_owned());
                    builder.spawn_scoped(scope, move || worker.run_phase(phase, state))
                })
                .collect::<Result<Vec<_>, _>>()
                .inspect_err(|_| state.is_cancelled.store(true, Relaxed))?;
            let mut is_phase_finished = false;
            while !is_phase_finished {
                std::thread::sleep(PROGRESS_INTERVAL);
                is_phase_finished = threads.iter().any(|thread| thread.is_finished());
                let completed_count = state.completed_count.load(Relaxed);
                let elapsed = self.clock.now() - state.started_at;
                on_progress(&Progress { completed_count, elapsed, is_phase_finished, ..initial });
            }
            // A thread returns before the others have finished only if it fails or panics.
            state.is_cancelled.store(true, Relaxed);
            threads.into_iter().try_for_each(|thread| {
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
        })
    }
}
