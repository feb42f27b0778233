//! Holds committed blocks until each of their requests has a verdict; see
//! journal/two-verifications-per-request.md.
//!
//! Verifiers lag when CPU is short, which is the worst time to repeat their work. All replicas have
//! equal shares of a block, so the wait for the peers starts when this replica has finished its own.
//! That wait is proportional to the cost of the missing verdicts, so a peer that withholds
//! attestations gains little.

use crate::ordering::CommittedBlock;
use crate::verification::{
    MIN_JOB_DURATION, VerdictState, VerdictTable, VerifiedBlock, find_verifier_rank,
};
use qcx_protocol::{Digest, OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp, WEAK_QUORUM};
use std::collections::VecDeque;
use std::time::Duration;

/// Missing verdicts are awaited for at least this many times as long as their verification would take,
/// up to `MAX_BASE_WAIT`.
const MIN_WAIT_FACTOR: u32 = 2;
const MAX_BASE_WAIT: Duration = Duration::from_millis(20);
/// While this replica's own jobs take longer than that, so does the wait, up to this factor.
const MAX_WAIT_FACTOR: u32 = 16;
const MAX_WAIT: Duration = Duration::from_millis(50);
/// A shorter wait is skipped, because its wake-up would cost more than the verification.
const MIN_WAIT: Duration = Duration::from_micros(250);
/// Fewer requests are faster to verify than the signatures of a header.
const MIN_REQUESTS_PER_CONFIRMATION: usize = 4;
/// Later blocks keep waiting, because their verdicts may arrive before their turn.
const MAX_VERIFYING_BLOCKS: usize = 4;

struct WaitingBlock {
    block: CommittedBlock,
    queued_at: Timestamp,
    /// The latest verdict of this replica's own share, or `queued_at` if that is later.
    wait_started_at: Timestamp,
    /// Set once the block is overdue: when this replica also verifies the requests for which it has
    /// the last rank. Until then, the late attestation of the preceding rank can replace that work.
    final_deadline: Option<Timestamp>,
    /// One pass collects them, which overlaps the cache misses of the requests.
    digests: Vec<Digest>,
    unknown_indexes: Vec<u32>,
    invalid_indexes: Vec<u32>,
    /// Whether every request that this replica is selected to verify has a job or a verdict.
    is_own_share_queued: bool,
}

/// A request that has no verdict and no job.
struct MissingVerdict {
    index: usize,
    has_attestation: bool,
}

#[derive(Default)]
struct Unresolved {
    missing: Vec<MissingVerdict>,
    /// Whether a request waits for a job of this replica's own share.
    has_queued_job: bool,
}

impl WaitingBlock {
    fn apply_verdicts(
        &mut self,
        verdicts: &mut VerdictTable,
        attested_count: &mut u64,
    ) -> Unresolved {
        let mut unresolved = Unresolved::default();
        self.unknown_indexes.retain(|&index| {
            let state = verdicts.find_state(&self.digests[index as usize]);
            match state {
                VerdictState::Attested => *attested_count += 1,
                VerdictState::Verified { is_valid, finished_at } => {
                    self.invalid_indexes.extend((!is_valid).then_some(index));
                    self.wait_started_at = self.wait_started_at.max(finished_at);
                }
                VerdictState::Queued => unresolved.has_queued_job = true,
                VerdictState::Late => {}
                VerdictState::Missing { has_attestation } => unresolved
                    .missing
                    .push(MissingVerdict { index: index as usize, has_attestation }),
            }
            !matches!(state, VerdictState::Attested | VerdictState::Verified { .. })
        });
        unresolved
    }

    /// How long to wait for verdicts that would take `cost` to compute. The peers' jobs vary by about
    /// as much as this replica's are delayed: after this commit, and by `job_latency` in all.
    fn compute_wait(&self, cost: Duration, job_latency: Duration) -> Duration {
        let mut wait = MAX_BASE_WAIT.min(cost * MIN_WAIT_FACTOR);
        if wait >= MIN_WAIT {
            wait = job_latency.clamp(wait, cost * MAX_WAIT_FACTOR);
        }
        MAX_WAIT.min(wait.max(self.wait_started_at - self.queued_at))
    }

    /// Removes from `missing` the requests that `operator` must verify at `now`. Its own share is due
    /// at once, because the peers wait for it. It has no job if it was read after the commit.
    fn take_due_requests(
        &mut self,
        missing: &mut Vec<MissingVerdict>,
        operator: OperatorId,
        now: Timestamp,
    ) -> Vec<SignedRequest> {
        if std::mem::replace(&mut self.is_own_share_queued, true) && self.final_deadline.is_none() {
            return Vec::new();
        }
        let requests = &self.block.certified.requests;
        let due = missing.extract_if(.., |missing| {
            let rank = find_verifier_rank(&requests[missing.index], operator);
            let is_replaceable = rank == OPERATOR_COUNT - 1 && missing.has_attestation;
            rank < WEAK_QUORUM
                || self.final_deadline.is_some_and(|deadline| !is_replaceable || deadline <= now)
        });
        due.map(|missing| requests[missing.index].clone()).collect()
    }
}

pub struct BlockQueue {
    pub verdicts: VerdictTable,
    pub attested_count: u64,
    pub late_count: u64,
    operator: OperatorId,
    /// Of one signature.
    verification_time: Duration,
    blocks: VecDeque<WaitingBlock>,
    /// When the next request that `resolve_verdicts` left waiting becomes overdue.
    deadline: Option<Timestamp>,
}

impl BlockQueue {
    /// `verification_time` is that of one signature.
    pub fn new(operator: OperatorId, verification_time: Duration) -> Self {
        let (verdicts, attested_count, late_count, blocks, deadline) = Default::default();
        Self { verdicts, attested_count, late_count, operator, verification_time, blocks, deadline }
    }

    /// `stored_invalid_indexes` are the verdicts of a block that local history holds.
    pub fn push_block(
        &mut self,
        block: CommittedBlock,
        stored_invalid_indexes: Option<Vec<u32>>,
        now: Timestamp,
    ) {
        let unknown_count =
            if stored_invalid_indexes.is_some() { 0 } else { block.certified.requests.len() };
        self.blocks.push_back(WaitingBlock {
            digests: block.certified.requests.iter().map(SignedRequest::digest).collect(),
            block,
            queued_at: now,
            wait_started_at: now,
            final_deadline: None,
            unknown_indexes: (0..unknown_count as u32).collect(),
            invalid_indexes: stored_invalid_indexes.unwrap_or_default(),
            is_own_share_queued: false,
        });
    }

    pub fn clear(&mut self) {
        self.blocks.clear();
    }

    /// Applies the known verdicts to the first blocks, and returns the requests that have waited
    /// long enough at `now`, by block. The caller verifies those for `insert_own_verdicts`.
    /// `confirm_signatures` tells whether a signed header shows that all of a block's requests are
    /// valid.
    pub fn resolve_verdicts(
        &mut self,
        now: Timestamp,
        mut confirm_signatures: impl FnMut(&CommittedBlock) -> bool,
    ) -> Vec<Vec<SignedRequest>> {
        let mut overdue = Vec::new();
        self.deadline = None;
        let unresolved = self.blocks.iter_mut().filter(|block| !block.unknown_indexes.is_empty());
        let mut verifying_count = 0;
        for waiting in unresolved {
            let Unresolved { mut missing, has_queued_job } =
                waiting.apply_verdicts(&mut self.verdicts, &mut self.attested_count);
            let unknown_count = waiting.unknown_indexes.len();
            if unknown_count == 0 {
                continue;
            }
            if unknown_count >= MIN_REQUESTS_PER_CONFIRMATION && confirm_signatures(&waiting.block)
            {
                self.attested_count += unknown_count as u64;
                waiting.unknown_indexes.clear();
                continue;
            }

            let cost = self.verification_time * missing.len() as u32;
            let wait = waiting.compute_wait(cost, self.verdicts.get_job_latency());
            let deadline = waiting.wait_started_at + wait;
            if !has_queued_job && deadline - now < MIN_WAIT {
                let final_wait = if cost < MIN_JOB_DURATION { Duration::ZERO } else { wait };
                waiting.final_deadline.get_or_insert(now + final_wait);
            }
            let due = waiting.take_due_requests(&mut missing, self.operator, now);
            if !due.is_empty() {
                due.iter().for_each(|request| self.verdicts.mark_late(request.digest()));
                self.late_count += due.len() as u64;
                overdue.push(due);
            }
            if !missing.is_empty() {
                let deadline = waiting.final_deadline.or((!has_queued_job).then_some(deadline));
                self.deadline = self.deadline.into_iter().chain(deadline).min();
            }
            verifying_count += 1;
            let is_waiting =
                has_queued_job || (!missing.is_empty() && waiting.final_deadline.is_none());
            if is_waiting || verifying_count == MAX_VERIFYING_BLOCKS {
                break;
            }
        }
        overdue
    }

    /// Whether the peers wait for attestations of `request_count` requests even without a backlog.
    pub fn is_worth_attesting(&self, request_count: usize) -> bool {
        self.verification_time * request_count as u32 * MIN_WAIT_FACTOR >= MIN_WAIT
    }

    /// Returns the next block if all of its verdicts are known.
    pub fn pop_block(&mut self) -> Option<(CommittedBlock, VerifiedBlock)> {
        let WaitingBlock { block, digests, invalid_indexes, .. } =
            self.blocks.pop_front_if(|waiting| waiting.unknown_indexes.is_empty())?;
        self.verdicts.remove_block(&digests, block.time);
        let verified = VerifiedBlock::from_verdicts(block.certified.clone(), invalid_indexes);
        Some((block, verified))
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }
}
