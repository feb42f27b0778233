//! A gateway's real state machine, with a model of its SDK and of its reads.

use super::super::command::Request;
use super::super::database::Database;
use super::super::dispatch::Dispatcher;
use super::super::entry::ShardFeed;
use super::super::environment::{Environment, PendingResult};
use super::super::gaps::UntrackedAction;
use super::super::report::Completion;
use super::super::state::State;
use super::super::synchronization::ReadTarget;
use super::venue::{ACCOUNT, SHARDS, Venue};
use crate::error::{ApiError, ApiResult};
use crate::values::{ReceiptId, Time};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use qcx_client::{ClientError, MarketDirectory, SubmissionFailure};
use qcx_protocol::capability::Capability;
use qcx_protocol::event::Event;
use qcx_protocol::message::RefusalCause;
use qcx_protocol::outcome::{AccountUpdate, Record, SkipCause};
use qcx_protocol::query::{self, Query, QueryResult, ReadAnswer};
use qcx_protocol::{Genesis, OrderNumber, ShardId};
use std::cell::{Cell, RefCell};
use std::sync::{Arc, LazyLock};
use std::task::Waker;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

pub const REQUEST_TIMEOUT_MS: u64 = 10_000;
const RETRY_INTERVAL_MS: u64 = 1000;
static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

pub struct Submission {
    pub shard: ShardId,
    pub event: Event,
    pub deadline_ms: u64,
    /// When the event is sent next.
    pub send_time_ms: u64,
    /// Equal for the events that share a request.
    pub batch_number: OrderNumber,
    result: oneshot::Sender<Result<u64, SubmissionFailure>>,
}

struct Read {
    target: ReadTarget,
    started_at: Instant,
    /// The length of each feed when the venue answered.
    feed_lengths: Option<[usize; 2]>,
}

pub struct SimulatedEnvironment {
    genesis: Genesis,
    feeds: [ShardFeed; 2],
    pub time_ms: u64,
    pub timeout_ms: u64,
    last_number: Cell<u64>,
    pub submissions: RefCell<Vec<Submission>>,
    reads: RefCell<Vec<Read>>,
}

impl Environment for SimulatedEnvironment {
    fn read_clock(&self) -> Instant {
        *START_TIME + Duration::from_millis(self.time_ms)
    }

    fn get_request_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }

    fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    fn get_feed(&self, shard: ShardId) -> &ShardFeed {
        &self.feeds[usize::from(shard.0)]
    }

    fn is_started(&self) -> bool {
        true
    }

    /// Two gateways get equal numbers in the same step.
    fn allocate_number(&self) -> OrderNumber {
        self.last_number.update(|last| last.max(1000 * self.time_ms) + 1);
        OrderNumber(self.last_number.get())
    }

    fn submit_events(
        &self,
        shard: ShardId,
        events: Vec<Event>,
        deadline: Instant,
        _: bool,
    ) -> Vec<PendingResult> {
        let (deadline_ms, batch_number) =
            ((deadline - *START_TIME).as_millis() as u64, events[0].number);
        let submit_event = |event: Event| {
            let ((result, receiver), number) = (oneshot::channel(), event.number);
            let submission =
                Submission { shard, event, deadline_ms, send_time_ms: 0, batch_number, result };
            self.submissions.borrow_mut().push(submission);
            let to_error = move |failure| ClientError::Submission { number, failure };
            receiver.map(move |result| result.unwrap().map_err(to_error)).boxed()
        };
        events.into_iter().map(submit_event).collect()
    }

    fn execute_untracked(
        &self,
        _: ShardId,
        _: UntrackedAction,
        _: Instant,
    ) -> BoxFuture<'static, ApiResult<Completion>> {
        unreachable!("the simulated venue prunes no feed")
    }

    fn fetch_old_outcome(
        &self,
        _: Request,
        _: ReceiptId,
        _: ApiError,
    ) -> BoxFuture<'static, ApiResult<Completion>> {
        unreachable!("the simulated cache is never pruned")
    }

    /// Abandoned events must be harmless, so the model retries them until their deadline.
    fn abandon_dropped_events(&self) {}

    fn activate_feed(&self, _: ShardId) {}

    fn start_read(&self, target: ReadTarget) {
        self.reads.borrow_mut().push(Read {
            target,
            started_at: self.read_clock(),
            feed_lengths: None,
        });
    }

    fn start_task(&self, task: BoxFuture<'static, ()>) {
        task.now_or_never().expect("a simulated task is ready");
    }

    /// Each step of the simulation advances the queues.
    fn create_waker(&self) -> Waker {
        Waker::noop().clone()
    }
}

fn describe_full_disk(shard: ShardId) -> SubmissionFailure {
    let (min_height, min_time, epoch, height, time, sequence) = Default::default();
    let read = query::Read { shard, min_height, min_time, query: Query::Markets };
    let result = Ok(QueryResult::FeedIndexes(Vec::new()));
    let answer = Box::new(ReadAnswer { epoch, read, height, time, sequence, result });
    SubmissionFailure::Expired { answer, last_refusal: Some(RefusalCause::DiskFull) }
}

pub struct Gateway {
    pub environment: SimulatedEnvironment,
    state: State,
    directory: Arc<MarketDirectory>,
    /// Until this time, it exchanges nothing with the venue.
    pub reconnection_time_ms: u64,
    pub start_count: usize,
}

impl Gateway {
    /// The gateway never commits to `database`, so its cache is empty.
    pub fn new(venue: &Venue, database: &Arc<Database>, time_ms: u64) -> Self {
        let (feeds, last_number, submissions, reads): ([ShardFeed; 2], _, _, _) =
            Default::default();
        for (feed, shard) in feeds.iter().zip(&venue.shards) {
            feed.set_start_index(shard.feed.len() as u64);
            if venue.genesis.get_initial_rules().has_capability(Capability::Streams) {
                feed.enable_streams();
            }
        }
        let genesis = venue.genesis.clone();
        Self {
            directory: Arc::new(MarketDirectory::from_genesis(&genesis)),
            environment: SimulatedEnvironment {
                genesis,
                feeds,
                time_ms,
                timeout_ms: REQUEST_TIMEOUT_MS,
                last_number,
                submissions,
                reads,
            },
            state: State::open_committed(database, ACCOUNT),
            reconnection_time_ms: 0,
            start_count: 0,
        }
    }

    /// Drops all calls. The requests that are on their way can still execute.
    pub fn restart(&mut self, venue: &Venue, database: &Arc<Database>, keeps_cache: bool) {
        let mut successor = Self::new(venue, database, self.environment.time_ms);
        successor.environment.timeout_ms = self.environment.timeout_ms;
        let previous =
            std::mem::replace(self, Self { start_count: self.start_count + 1, ..successor });
        if keeps_cache {
            (self.state.store, self.state.open_orders) =
                (previous.state.store, previous.state.open_orders);
            for shard in SHARDS {
                self.environment
                    .get_feed(shard)
                    .set_index(previous.environment.get_feed(shard).get_index());
            }
        }
    }

    pub fn run_step(&mut self, update: impl FnOnce(&mut Dispatcher)) {
        let answers = Dispatcher::run_step(
            &self.environment,
            &mut self.state,
            self.directory.clone(),
            update,
        );
        answers.into_iter().for_each(|(reply, result)| reply(result));
    }

    /// Applies up to `max_count` further updates of `shard`.
    pub fn receive_updates(&mut self, venue: &Venue, shard: ShardId, max_count: usize) {
        let applied_count = self.environment.get_feed(shard).get_index() as usize;
        for update in
            venue.shards[usize::from(shard.0)].feed[applied_count..].iter().take(max_count)
        {
            let (feed, id) = (
                self.environment.get_feed(shard),
                ReceiptId::new(shard, update.feed_index.unwrap()),
            );
            let times = (Time::default(), Time::default());
            let applied =
                self.state.apply_records(&self.directory, feed, id, times, &update.records);
            applied.unwrap().send_answers();
            self.run_step(|_| ());
        }
    }

    /// Lets the venue answer the new reads, and ends those whose updates have all been applied.
    pub fn advance_reads(&mut self, venue: &Venue) {
        for mut read in self.environment.reads.take() {
            let is_applied = |(shard, length): (ShardId, usize)| {
                matches!(read.target, ReadTarget::Feed(other) if other != shard)
                    || self.environment.get_feed(shard).get_index() >= length as u64
            };
            if read
                .feed_lengths
                .is_some_and(|lengths| SHARDS.into_iter().zip(lengths).all(is_applied))
            {
                self.run_step(|dispatcher| {
                    dispatcher.finish_read(read.target, read.started_at, Ok(()))
                });
            } else {
                read.feed_lengths.get_or_insert([0, 1].map(|index| venue.shards[index].feed.len()));
                self.environment.reads.get_mut().push(read);
            }
        }
    }

    /// Returns the submissions that are due, by request.
    pub fn take_due_requests(&mut self) -> Vec<(ShardId, Vec<Event>, u64)> {
        let time_ms = self.environment.time_ms;
        let submissions = self.environment.submissions.get_mut();
        let batches =
            submissions.chunk_by_mut(|left, right| left.batch_number == right.batch_number);
        let take_request = |batch: &mut [Submission]| {
            batch
                .iter_mut()
                .for_each(|submission| submission.send_time_ms = time_ms + RETRY_INTERVAL_MS);
            let events = batch.iter().map(|submission| submission.event.clone()).collect();
            (batch[0].shard, events, batch[0].deadline_ms)
        };
        batches.filter(|batch| batch[0].send_time_ms <= time_ms).map(take_request).collect()
    }

    /// Ends the submissions that `updates` or their deadline decide, as the SDK does.
    pub fn complete_submissions(&mut self, venue: &Venue, updates: &[AccountUpdate]) {
        let find_result = |Submission { shard, event: sent, deadline_ms, .. }: &Submission| {
            let updates = updates.iter().filter(|update| update.shard == *shard);
            let mut records = updates
                .flat_map(|update| update.records.iter().map(|record| (update.feed_index, record)));
            let result = records.find_map(|(feed_index, record)| match record {
                Record::Tagged { number, event_tag, .. }
                    if *number == sent.number
                        && sent
                            .get_standalone_tag()
                            .is_some_and(|tagged| tagged.tag == *event_tag) =>
                {
                    feed_index.map(Ok)
                }
                Record::Skipped { event, cause, .. }
                    if event == sent
                        && !matches!(
                            cause,
                            SkipCause::Duplicate | SkipCause::PredecessorMissing
                        ) =>
                {
                    Some(Err(SubmissionFailure::TagRefused(*cause)))
                }
                _ => None,
            });
            let used_index = venue.shards[usize::from(shard.0)].number_indexes.get(&sent.number);
            let timeout = (*deadline_ms < self.environment.time_ms).then(|| {
                Err(match venue.admits_events(std::slice::from_ref(sent)) {
                    true => SubmissionFailure::Unknown { last_refusal: None },
                    false => describe_full_disk(*shard),
                })
            });
            result.or(used_index.copied().map(Ok)).or(timeout)
        };
        for submission in self.environment.submissions.take() {
            match find_result(&submission) {
                // The gateway drops the results that it does not need.
                Some(result) => drop(submission.result.send(result)),
                None => self.environment.submissions.borrow_mut().push(submission),
            }
        }
    }
}
