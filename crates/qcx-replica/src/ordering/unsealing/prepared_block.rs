//! One block's shares and its decryption. For a large block both run as jobs, because they would
//! otherwise take a quarter of the ordering thread. See journal/sealing-cost.md.

use crate::ordering::environment::Environment;
use crate::ordering::{OrderingInput, OrderingMessage};
use crate::{Effect, Job, ReplicaInput};
use qcx_consensus::BlockId;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::sealing::{BlockContext, BlockOpener, BlockShares, MasterKeys, PeerReport};
use qcx_protocol::{Epoch, OPERATOR_COUNT, SignedRequest};

/// In the order of the peers. Each is empty if the block has no sealed request.
type PeerShares = [BlockShares; OPERATOR_COUNT - 1];
pub(super) type PeerReports<'a> = [PeerReport<'a>; OPERATOR_COUNT - 1];

enum Progress {
    /// A job computes the shares or decrypts the requests.
    Running,
    /// With the requests as their clients sent them, if a job is to decrypt them.
    Deciding(BlockOpener, Option<Vec<SignedRequest>>),
    Opened(Vec<SignedRequest>),
}

/// What a job has computed for a block.
pub struct UnsealingResult {
    pub(super) block: BlockId,
    epoch: Epoch,
    progress: Progress,
    shares: Option<PeerShares>,
}

impl std::fmt::Debug for UnsealingResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("UnsealingResult").field(&self.block).finish()
    }
}

pub(super) struct PreparedBlock {
    block: BlockId,
    /// Of its `BlockContext`.
    pub epoch: Epoch,
    progress: Progress,
    shares: Option<PeerShares>,
    /// Whether the shares may leave.
    is_released: bool,
    /// Whether no peer has reported anything since the verdict rule last found the block incomplete.
    pub is_waiting: bool,
    /// The same for `decrypt_early`, which applies no request keys, and so must not block `try_open`.
    pub has_failed_early: bool,
}

fn spawn_job(env: &mut Environment, compute: impl FnOnce() -> UnsealingResult + Send + 'static) {
    let job =
        Job::new_urgent(|_| ReplicaInput::Ordering(OrderingInput::Unsealing(compute().into())));
    env.push_effect(Effect::Spawn(env.group, job));
}

impl PreparedBlock {
    pub fn new(
        env: &mut Environment,
        (block, context): (BlockId, BlockContext),
        epoch_keys: Vec<MasterKeys>,
        requests: &[&SignedRequest],
    ) -> Self {
        let (seat, mut progress, mut shares) = (env.operator, Progress::Running, None);
        let epoch = context.epoch;
        if requests.len() < env.config.min_unsealing_job_requests
            || requests.iter().all(|request| request.seal_state().is_none())
        {
            let (opener, computed) = BlockOpener::new(seat, &context, &epoch_keys, requests);
            (progress, shares) = (Progress::Deciding(opener, None), Some(computed));
        } else {
            let requests = Vec::from_iter(requests.iter().copied().cloned());
            spawn_job(env, move || {
                let (opener, shares) =
                    BlockOpener::new(seat, &context, &epoch_keys, &Vec::from_iter(&requests));
                let progress = Progress::Deciding(opener, Some(requests));
                UnsealingResult { block, epoch, progress, shares: Some(shares) }
            });
        }
        Self {
            block,
            epoch,
            progress,
            shares,
            is_released: false,
            is_waiting: false,
            has_failed_early: false,
        }
    }

    /// Whether it needs nothing but its own job.
    pub fn is_running(&self) -> bool {
        matches!(self.progress, Progress::Running)
    }

    pub fn apply_result(&mut self, env: &mut Environment, result: UnsealingResult) {
        // An evicted block that was prepared again gets the results of two jobs.
        if self.is_running()
            && self.epoch == result.epoch
            && self.shares.is_some() != result.shares.is_some()
        {
            (self.progress, self.is_waiting) = (result.progress, false);
            if result.shares.is_some() {
                self.shares = result.shares;
                self.send_shares(env);
            }
        }
    }

    /// The block must be committed, or have this replica's durable order vote.
    pub fn release_shares(&mut self, env: &mut Environment) {
        if !std::mem::replace(&mut self.is_released, true) {
            self.send_shares(env);
        }
    }

    pub fn is_released(&self) -> bool {
        self.is_released
    }

    pub fn get_released_shares(&self) -> Option<&PeerShares> {
        self.shares.as_ref().filter(|shares| self.is_released && !shares[0].0.is_empty())
    }

    fn send_shares(&self, env: &mut Environment) {
        let shares = self.get_released_shares().into_iter().flatten();
        for (peer, shares) in env.operator.peers().into_iter().zip(shares) {
            env.send_hedged_message(peer, OrderingMessage::Shares(self.block, shares.clone()));
        }
    }

    /// Whether `decrypt_early` may have an effect.
    pub fn is_awaiting_job(&self) -> bool {
        !(self.is_waiting || self.has_failed_early)
            && matches!(self.progress, Progress::Deciding(_, Some(_)))
    }

    /// The block need not be committed.
    pub fn decrypt_early(&mut self, env: &mut Environment, reports: &PeerReports<'_>) {
        self.has_failed_early = !self.start_decryption(env, reports);
    }

    /// Starts the job that decrypts a large block, if `reports` decide all its verdicts.
    /// Returns false if they do not.
    fn start_decryption(&mut self, env: &mut Environment, reports: &PeerReports<'_>) -> bool {
        let Progress::Deciding(opener, Some(requests)) = &mut self.progress else { return true };
        let is_decided = decide_verdicts(opener, requests, reports);
        if is_decided
            && let Progress::Deciding(opener, Some(mut requests)) =
                std::mem::replace(&mut self.progress, Progress::Running)
        {
            let Self { block, epoch, .. } = *self;
            spawn_job(env, move || {
                opener.open_requests(&mut requests);
                UnsealingResult { block, epoch, progress: Progress::Opened(requests), shares: None }
            });
        }
        is_decided
    }

    /// Returns whether it has opened `requests`, which are as their clients sent them. The block must
    /// be committed, and this value must be dropped after a result of true.
    pub fn try_open(
        &mut self,
        env: &mut Environment,
        reports: &PeerReports<'_>,
        requests: &mut Vec<SignedRequest>,
    ) -> bool {
        match &mut self.progress {
            Progress::Opened(opened) => {
                *requests = std::mem::take(opened);
                true
            }
            Progress::Deciding(opener, None) => {
                self.is_waiting = !decide_verdicts(opener, requests, reports);
                if !self.is_waiting {
                    opener.open_requests(requests);
                }
                !self.is_waiting
            }
            Progress::Deciding(_, Some(_)) | Progress::Running => {
                self.is_waiting = !self.start_decryption(env, reports);
                false
            }
        }
    }
}

fn decide_verdicts(
    opener: &mut BlockOpener,
    requests: &[SignedRequest],
    reports: &PeerReports<'_>,
) -> bool {
    let is_decided = opener.decide_verdicts(requests, reports);
    let has_served_key = reports.iter().any(|report| !report.requests.is_empty());
    RarePath::BlockOpenedWithServedKeys.record_if(is_decided && has_served_key);
    is_decided
}
