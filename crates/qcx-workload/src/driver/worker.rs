//! One load thread: its clients, its event loop and the submission of rows.

use super::origins::{OriginId, OriginIndex, OriginState, OriginTable};
use super::pending::PendingTable;
use super::phases::{self, TaskSource};
use super::plan::ThreadPlan;
use super::*;
use qcx_client::*;
use qcx_config::FileWatcher;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::query::{AccountQuery, Query};
use qcx_reference::SendInterval;
use qcx_reference::log::ClientId;
use rustix::time::{ClockId, clock_gettime};

/// The longest wait of the event loop, which bounds the delay at the end of a phase.
const MAX_WAIT: Duration = Duration::from_millis(10);

pub struct PendingRow {
    pub sample: EventSample,
    pub scheduled_at: Timestamp,
    /// The first flush after the submission.
    pub flush_index: u32,
    pub origin_index: OriginIndex,
    pub is_preload: bool,
    pub refusers: OperatorSet,
}

pub enum PendingSubmission {
    Funding(OriginId),
    Row(PendingRow),
    Probe,
    /// The registration or the deposit of a new account.
    Onboarding {
        origin: OriginId,
        is_deposit: bool,
    },
}

/// A poll that sent recorded rows.
struct Flush {
    started_at: Timestamp,
    completed_at: Timestamp,
    /// The length of `Worker::submitted_rows` at that time.
    row_count: usize,
}

pub struct Worker<'a> {
    pub context: &'a RunContext<'a>,
    pub plan: ThreadPlan,
    pub driver: Driver,
    topology_watcher: Option<FileWatcher>,
    pub origins: OriginTable,
    /// The origin of each of `ThreadPlan::timed_rows`.
    pub timed_origins: Vec<OriginIndex>,
    pub submissions: PendingTable<PendingSubmission>,
    /// The rows that the SDK did not accept.
    unsent_rows: foldhash::HashSet<(OriginId, OrderNumber)>,
    /// The start time of each pending read.
    pub reads: HashMap<(CoreIndex, ReadId), Timestamp>,
    /// The scheduled time of each new account that has not completed its read.
    pub onboardings: HashMap<OriginId, Timestamp>,
    /// The latest feed index and sequence numbers that reads have shown.
    pub feed_ends: HashMap<OriginId, u64>,
    pub sequences: HashMap<ShardId, Sequence>,
    /// The recorded rows, and whether the SDK sent each without delay. They enter the log at the end.
    submitted_rows: Vec<(u32, bool)>,
    flushes: Vec<Flush>,
    /// Completed tasks that `PhaseState::completed_count` does not include yet.
    pub unreported_count: u64,
    pub last_completion_at: Timestamp,
    pub last_error: Option<String>,
    pub result: LoadResult,
}

fn measure_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl<'a> Worker<'a> {
    pub fn new(context: &'a RunContext, plan: ThreadPlan) -> Result<Self, LoadError> {
        // Writing the buffer once takes its page faults out of the timed phase.
        let mut samples = Vec::from_iter(plan.timed_rows.iter().copied().map(EventSample::new));
        samples.clear();
        Ok(Self {
            context,
            driver: Driver::with_clock(context.clock)?,
            topology_watcher: context.options.topology_file.clone().map(FileWatcher::new),
            origins: OriginTable::default(),
            timed_origins: Vec::new(),
            submissions: PendingTable::new(plan.client_count),
            unsent_rows: Default::default(),
            reads: HashMap::default(),
            onboardings: HashMap::default(),
            feed_ends: HashMap::default(),
            sequences: HashMap::default(),
            submitted_rows: Vec::with_capacity(plan.preload_rows.len() + plan.timed_rows.len()),
            flushes: Vec::new(),
            unreported_count: 0,
            last_completion_at: Timestamp::ZERO,
            last_error: None,
            result: LoadResult {
                samples,
                client_count: plan.client_count as u64,
                shares_verification_cache: context.options.shares_verification_cache,
                ..LoadResult::default()
            },
            plan,
        })
    }

    /// Returns an ID that is unique across threads and processes.
    pub fn get_client_id(&self, client: CoreIndex) -> ClientId {
        let share = self.context.options.share;
        let (index, count) = share.map_or((0, 1), |share| (share.index, share.count.get()));
        ((self.plan.first_client + client) * count + index) as ClientId
    }

    pub fn create_clients(&mut self) -> Result<(), LoadError> {
        let RunContext { target, options, cache, .. } = self.context;
        for client in 0..self.plan.client_count {
            let config = ClientConfig {
                max_polled_feeds: 1,
                max_events_per_request: options.max_events_per_request,
                max_requests_in_flight: options.max_requests_in_flight,
                connects_on_demand: !options.logs_in_on_demand,
                committee_changes: target.committee_changes.to_vec(),
                seed: self.get_client_id(client).into(),
                ..ClientConfig::default()
            };
            let core = ClientCore::new(target.genesis, target.topology, config)?;
            self.driver.add_core(match options.shares_verification_cache {
                true => core.with_verification_cache(cache.clone()),
                false => core,
            });
        }
        Ok(())
    }

    pub fn add_accounts(&mut self) -> Result<(), LoadError> {
        for (plan, client) in self.plan.accounts.iter().zip((0..self.plan.client_count).cycle()) {
            let (core, key) =
                (self.driver.core_mut(client), self.context.derive_account_key(plan.account));
            self.origins.add_account(
                core,
                client,
                plan.account,
                key,
                plan.deposits.keys().copied(),
            )?;
        }
        let timed_rows = self.plan.timed_rows.iter();
        self.timed_origins =
            timed_rows.map(|&row_index| self.find_origin_index(row_index)).collect();
        Ok(())
    }

    pub fn count_pending(&self) -> usize {
        self.submissions.len() + self.reads.len()
    }

    pub fn run_phase(&mut self, phase: Phase, state: &PhaseState) -> Result<(), LoadError> {
        let mut source = phases::create_source(self, phase, state.started_at)?;
        if phase != Phase::Timed {
            return self.run_event_loop(phase, state, &mut *source);
        }
        self.result.refusal_counts.clear();
        let (initial_counts, initial_cpu_time) = (self.count_signed(), measure_thread_cpu_time());
        let initial_signer_time = self.driver.get_signer_cpu_time();
        let outcome = self.run_event_loop(phase, state, &mut *source);
        let counts = self.count_signed();
        self.result.signature_count = counts.0 - initial_counts.0;
        self.result.signed_event_count = counts.1 - initial_counts.1;
        self.result.thread_cpu_times.push(measure_thread_cpu_time() - initial_cpu_time);
        self.result.signer_cpu_time = self.driver.get_signer_cpu_time() - initial_signer_time;
        self.result.started_at = state.started_at;
        self.result.duration = self.last_completion_at - state.started_at;
        outcome
    }

    /// Returns the numbers of signatures and of their events.
    fn count_signed(&self) -> (u64, u64) {
        (0..self.plan.client_count).fold((0, 0), |counts, client| {
            let statistics = self.driver.core(client).statistics();
            (counts.0 + statistics.signed_request_count, counts.1 + statistics.signed_event_count)
        })
    }

    /// Runs until all threads have finished, because their rows can fill this thread's orders.
    fn run_event_loop(
        &mut self,
        phase: Phase,
        state: &PhaseState,
        source: &mut dyn TaskSource,
    ) -> Result<(), LoadError> {
        let RunContext { clock, options, .. } = self.context;
        let mut events = Vec::new();
        let mut pacer =
            ReadPacer::new(if options.is_ordered { Duration::ZERO } else { options.send_interval });
        let (mut is_finished, mut last_idle_at) = (false, clock.now());
        while state.unfinished_thread_count.load(Relaxed) > 0 && !state.is_cancelled.load(Relaxed) {
            let now = clock.now();
            self.update_topology()?;
            let was_idle = self.count_pending() == 0;
            let wake_at = if is_finished {
                None
            } else if now < pacer.next_read_at() {
                Some(pacer.next_read_at())
            } else {
                pacer.record_read(now);
                source.start_tasks(self, now)?.map(|due_at| due_at.max(pacer.next_read_at()))
            };
            if !is_finished && wake_at.is_none() && self.count_pending() == 0 {
                is_finished = true;
                state.unfinished_thread_count.fetch_sub(1, Relaxed);
            }
            if was_idle && wake_at != phases::AFTER_NEXT_EVENT {
                last_idle_at = now;
            } else if now - last_idle_at.max(self.last_completion_at) > options.stall_timeout {
                let cause = self.describe_last_error();
                return Err(LoadError::Stalled { phase, timeout: options.stall_timeout, cause });
            }
            // A poll that sends rows does not wait, so that its end bounds their send time closely.
            let row_count = self.submitted_rows.len();
            let has_rows = row_count > self.flushes.last().map_or(0, |flush| flush.row_count);
            let max_wait = if has_rows { Duration::ZERO } else { MAX_WAIT };
            let timeout = (wake_at.unwrap_or(Timestamp::MAX) - clock.now()).min(max_wait);
            self.driver.poll(timeout, |client, event| events.push((client, event, clock.now())))?;
            if has_rows {
                self.flushes.push(Flush { started_at: now, completed_at: clock.now(), row_count });
            }
            for (client, event, received_at) in events.drain(..) {
                self.on_client_event(client, event, received_at)?;
            }
            if self.unreported_count > 0 {
                state
                    .completed_count
                    .fetch_add(std::mem::take(&mut self.unreported_count), Relaxed);
            }
        }
        Ok(())
    }

    fn update_topology(&mut self) -> Result<(), LoadError> {
        if let Some(path) = self.topology_watcher.as_mut().and_then(FileWatcher::poll_change) {
            let topology = qcx_config::load_topology(path)?;
            for client in 0..self.plan.client_count {
                self.driver.set_topology(client, &topology)?;
            }
        }
        Ok(())
    }

    fn describe_last_error(&self) -> String {
        let mut nodes = self.driver.core(0).topology().nodes.iter().enumerate();
        let connection_error = nodes.find_map(|(index, node)| {
            let error = self.driver.get_connection_error(0, index)?;
            Some(format!("{}: {error}", node.client_address))
        });
        self.last_error.clone().or(connection_error).unwrap_or_else(|| "none".to_owned())
    }

    pub fn get_row_origin(&self, row_index: u32) -> OriginId {
        let row = &self.context.workload.rows[row_index as usize];
        (self.context.shards[&row.pair], row.account)
    }

    pub fn find_origin_index(&self, row_index: u32) -> OriginIndex {
        self.origins.indexes[&self.get_row_origin(row_index)]
    }

    pub fn submit_unscheduled_row(&mut self, row_index: u32, now: Timestamp) {
        self.submit_row(row_index, self.find_origin_index(row_index), now, now);
    }

    pub fn submit_row(
        &mut self,
        row_index: u32,
        origin_index: OriginIndex,
        scheduled_at: Timestamp,
        now: Timestamp,
    ) {
        let row = &self.context.workload.rows[row_index as usize];
        let event = row.to_event();
        self.resume_feed(origin_index);
        let max_requests_in_flight = self.context.options.max_requests_in_flight;
        let state = &mut self.origins.states[origin_index as usize];
        let is_repeated = state.highest_number >= Some(event.number);
        let is_sent_at_once = state.add_pending_row(event.number, max_requests_in_flight, now);
        let OriginState { client, origin, .. } = *state;
        let (origin_id, number) = ((origin.shard, origin.account), event.number);
        let has_unsent_target = matches!(event.action, Action::Cancel { target, .. } if self.unsent_rows.remove(&(origin_id, target)));
        let is_sent_at_once = is_sent_at_once
            && self.driver.core(client).list_connected_operators(origin.shard).len() >= QUORUM;
        let send_lag_us = to_latency_us(now - scheduled_at);
        let sample = EventSample { send_lag_us, ..EventSample::new(row_index) };
        let pending = PendingRow {
            sample,
            scheduled_at,
            flush_index: self.flushes.len() as u32,
            origin_index,
            is_preload: row.is_preload(),
            refusers: OperatorSet::EMPTY,
        };
        let refused = PendingRow { sample: EventSample { is_refused: true, ..sample }, ..pending };
        // No trader cancels an order that it could not submit.
        if has_unsent_target {
            self.count_refusal("TargetNotSent");
            return self.complete_row(refused);
        }
        let (is_chained, can_overtake) = (!is_repeated, !self.context.options.is_ordered);
        let options = SubmitOptions {
            is_chained,
            is_number_new: !is_repeated,
            can_overtake,
            ..SubmitOptions::default()
        };
        match self.driver.core_mut(client).submit_event(origin, event, options) {
            Ok(id) => {
                self.submissions.insert((client, id), PendingSubmission::Row(pending));
                if self.context.options.is_recording {
                    self.submitted_rows.push((row_index, is_sent_at_once));
                }
            }
            Err(InputError::TooManyPending(_)) => {
                self.count_refusal("TooManyPending");
                self.unsent_rows.insert((origin_id, number));
                self.complete_row(refused);
            }
            Err(error) => {
                self.count_failure(&error);
                self.complete_row(pending);
            }
        }
    }

    fn record_submitted_rows(&mut self) {
        let mut first_index = 0;
        for &Flush { started_at, completed_at, row_count } in &self.flushes {
            for &(row_index, is_sent) in &self.submitted_rows[first_index..row_count] {
                let (shard, account) = self.get_row_origin(row_index);
                let row = &self.context.workload.rows[row_index as usize];
                // The preload saturates the sockets, so its send times say nothing about arrival.
                let is_sent = is_sent && !row.is_preload();
                let interval =
                    SendInterval { started_at, completed_at: is_sent.then_some(completed_at) };
                self.result.log.record_send(interval, shard, account, &row.to_event());
            }
            first_index = row_count;
        }
    }

    /// Whether `sent_at` is after the end of the row's first flush.
    pub fn was_send_delayed(&self, row: &PendingRow, sent_at: Timestamp) -> bool {
        self.flushes.get(row.flush_index as usize).is_some_and(|flush| flush.completed_at < sent_at)
    }

    /// Records an event that is not a row. It is exempt from the fair-order check.
    pub fn record_send(&mut self, (shard, account): OriginId, event: &Event, now: Timestamp) {
        if self.context.options.is_recording {
            let interval = SendInterval { started_at: now, completed_at: None };
            self.result.log.record_send(interval, shard, account, event);
        }
    }

    pub fn start_read(
        &mut self,
        client: CoreIndex,
        shard: ShardId,
        query: Query,
    ) -> Result<(), LoadError> {
        let id = self.driver.core_mut(client).start_read(shard, query, None)?;
        self.reads.insert((client, id), self.context.clock.now());
        Ok(())
    }

    pub fn start_account_read(
        &mut self,
        origin @ (shard, account): OriginId,
        query: AccountQuery,
    ) -> Result<(), LoadError> {
        self.resume_feed(self.origins.indexes[&origin]);
        let OriginState { client, public_key: key, .. } = self.origins[&origin];
        self.start_read(client, shard, Query::Account { account, key, query })
    }

    pub fn into_result(mut self) -> LoadResult {
        self.record_submitted_rows();
        let unfinished = std::iter::repeat_n(INFINITE_LATENCY_US, self.onboardings.len());
        self.result.onboarding_latencies_us.extend(unfinished);
        for submission in
            std::mem::replace(&mut self.submissions, PendingTable::new(0)).into_values()
        {
            if let PendingSubmission::Row(pending) = submission {
                self.complete_row(pending);
            }
        }
        // After a stall, the rows that were never sent count as unanswered too.
        if self.result.samples.len() < self.plan.timed_rows.len() {
            let sent: foldhash::HashSet<_> =
                self.result.samples.iter().map(|sample| sample.row_index).collect();
            let unsent = self.plan.timed_rows.iter().filter(|row_index| !sent.contains(row_index));
            self.result.samples.extend(unsent.map(|&row_index| EventSample::new(row_index)));
        }
        self.result
    }
}
