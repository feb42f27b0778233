//! Counts the verifications of four replicas whose jobs finish long after the commits.

use crate::execution_harness::*;
use crate::fixture::*;
use qcx_protocol::event::Action;
use qcx_protocol::*;
use qcx_replica::execution::{Execution, ExecutionConfig, ExecutionInput};
use qcx_replica::verification::{QueuedBatch, Verification, VerificationInput, select_verifiers};
use qcx_replica::{Effect, Outbox, PeerMessage, ReplicaInput, Stage};
use std::collections::VecDeque;
use std::time::Duration;

const BLOCK_COUNT: usize = 12;
const BLOCK_SIZE: usize = 60;
const REQUEST_COUNT: usize = BLOCK_COUNT * BLOCK_SIZE;

/// The first `replica_count` replicas run, and each has one job for its share of each block.
struct Burst {
    harness: ExecutionHarness,
    blocks: Vec<Vec<SignedRequest>>,
    jobs: Vec<VecDeque<QueuedBatch>>,
    /// Of the jobs that have run.
    verified_count: usize,
}

impl Burst {
    fn new(replica_count: usize) -> Self {
        let mut harness = ExecutionHarness::new();
        let key = derive_account_key(1);
        let requests = Vec::from_iter((1..=REQUEST_COUNT as u64).map(|number| {
            let request = create_request(0, 1, number, [Action::CancelAll { pair: PairId(0) }]);
            harness.venue.sign_request(request, &key)
        }));
        let blocks = Vec::from_iter(requests.chunks(BLOCK_SIZE).map(<[_]>::to_vec));
        for index in 0..replica_count {
            let verification_time = Duration::from_micros(200);
            let config = ExecutionConfig { verification_time, ..Default::default() };
            let context = harness.venue.create_replica_context(index);
            harness.replicas[index].stage = Execution::new(context, config, None).unwrap();
            harness.handle_input(index, ExecutionInput::SetReady(true));
        }
        let jobs = Vec::from_iter((0..replica_count).map(|_| VecDeque::new()));
        Self { harness, blocks, jobs, verified_count: 0 }
    }

    /// The first `available_count` operators can be selected as verifiers.
    fn queue_jobs(&mut self, available_count: usize) {
        for (index, jobs) in self.jobs.iter_mut().enumerate() {
            for requests in &self.blocks {
                let share = requests.iter().filter(|request| {
                    select_verifiers(request, |id| id.index() < available_count)
                        .any(|id| id.index() == index)
                });
                let (batch, notice) =
                    QueuedBatch::create_with_notice(share.cloned().collect(), START_TIME);
                self.harness.handle_input(index, ExecutionInput::JobQueued(notice));
                jobs.push_back(batch);
            }
        }
    }

    fn commit_blocks(&mut self) {
        let indexes = Vec::from_iter(0..self.jobs.len());
        for (height, requests) in (1..).zip(self.blocks.clone()) {
            self.harness.execute_block(&indexes, &create_block(height, requests));
        }
    }

    fn run_job(&mut self, index: usize) {
        let Some(batch) = self.jobs[index].pop_front() else { return };
        let mut stage = Verification::new(&self.harness.venue.create_replica_context(index));
        let mut outbox = Outbox::new();
        stage.handle(VerificationInput::Attest(batch), START_TIME, &mut outbox);
        poll_until_idle(&mut stage, START_TIME, &mut outbox, |input| {
            let ReplicaInput::Verification(input) = input else { panic!("{input:?}") };
            input
        });
        for effect in outbox {
            match effect {
                Effect::Broadcast(_, PeerMessage::Execution(message)) => {
                    for peer in (0..self.jobs.len()).filter(|&peer| peer != index) {
                        let input = ExecutionInput::Peer(OperatorId::ALL[index], message.clone());
                        self.harness.handle_input(peer, input);
                    }
                }
                Effect::Deliver(_, ReplicaInput::Execution(ExecutionInput::Verdicts(verdicts))) => {
                    self.verified_count += verdicts.iter().count();
                    self.harness.handle_input(index, ExecutionInput::Verdicts(verdicts));
                }
                effect => panic!("{effect:?}"),
            }
        }
    }

    /// Each replica finishes a job in its `job_durations_ms`. Returns the time in ms until all have
    /// executed all blocks, and the number of verifications once the remaining jobs have run.
    fn run_to_end(&mut self, job_durations_ms: &[u64]) -> (u64, usize) {
        let indexes = 0..self.jobs.len();
        let get_status =
            |burst: &Self, index: usize| burst.harness.replicas[index].stage.get_status();
        let elapsed_ms = (1..2000).find(|elapsed_ms| {
            self.harness.advance_time(1);
            for index in indexes.clone().filter(|&index| elapsed_ms % job_durations_ms[index] == 0)
            {
                self.run_job(index);
            }
            let mut heights = indexes.clone().map(|index| get_status(self, index).executed_height);
            heights.all(|height| height == BLOCK_COUNT as Height)
        });
        indexes.clone().for_each(|index| (0..BLOCK_COUNT).for_each(|_| self.run_job(index)));
        let late_counts = indexes.map(|index| get_status(self, index).late_verification_count);
        (
            elapsed_ms.expect("the blocks execute"),
            self.verified_count + late_counts.sum::<u64>() as usize,
        )
    }
}

fn run_burst(job_durations_ms: &[u64], available_count: usize) -> (u64, usize) {
    let mut burst = Burst::new(job_durations_ms.len());
    burst.queue_jobs(available_count);
    burst.commit_blocks();
    burst.run_to_end(job_durations_ms)
}

#[test]
fn backlog_of_jobs_is_verified_twice() {
    assert_eq!(run_burst(&[30, 30, 31, 32], 4), (12 * 32, 2 * REQUEST_COUNT));
}

#[test]
fn nobody_waits_for_a_dead_operator() {
    assert_eq!(run_burst(&[30, 30, 30], 3), (12 * 30, 2 * REQUEST_COUNT));
}

#[test]
fn one_replica_replaces_each_withheld_attestation_after_a_bounded_wait() {
    let (elapsed_ms, verified_count) = run_burst(&[30, 30, 30], 4);
    assert_eq!(verified_count, 2 * REQUEST_COUNT);
    assert!(elapsed_ms <= 12 * 30 + 51, "{elapsed_ms}");
}

#[test]
fn slow_replica_keeps_up_and_drops_the_jobs_that_its_peers_have_repeated() {
    let (elapsed_ms, verified_count) = run_burst(&[10, 10, 10, 500], 4);
    assert_eq!(verified_count, 2 * REQUEST_COUNT);
    assert!(elapsed_ms <= 12 * 10 + 51, "{elapsed_ms}");
}

#[test]
fn verdicts_outlast_a_stall() {
    let mut burst = Burst::new(4);
    burst.queue_jobs(4);
    for _ in 0..BLOCK_COUNT {
        (0..4).for_each(|index| burst.run_job(index));
        burst.harness.advance_time(600);
    }
    burst.commit_blocks();
    assert_eq!(burst.run_to_end(&[1; 4]), (1, 2 * REQUEST_COUNT));
}

#[test]
fn verifiers_attest_at_once_the_requests_that_they_read_after_the_commit() {
    let mut burst = Burst::new(4);
    burst.blocks = vec![burst.blocks.concat()];
    burst.blocks.resize(BLOCK_COUNT, Vec::new());
    burst.commit_blocks();
    assert_eq!(burst.run_to_end(&[1; 4]), (1, 2 * REQUEST_COUNT));
}
