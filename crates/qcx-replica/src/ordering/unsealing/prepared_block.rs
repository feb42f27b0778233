//! One block's shares and its decryption. For a large block both run as jobs, because they would
//! otherwise take a quarter of the ordering thread. See journal/sealing-cost.md.

use crate::ordering::environment::Environment;
use crate::ordering::{OrderingInput, OrderingMessage};
use crate::{Effect, Job, ReplicaInput};
use qcx_consensus::BlockId;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::sealing::{BlockContext, BlockOpener, BlockShares, MasterKeys, PeerReport};
use qcx_protocol::{OPERATOR_COUNT, SignedRequest};

/// In the order of the peers. Each is empty if the block has no sealed request.
type PeerShares = [BlockShares; OPERATOR_COUNT - 1];

enum Progress {
    /// A job computes the shares or decrypts the requests.
    Running,
    Deciding(BlockOpener),
    Opened(Vec<SignedRequest>),
}

/// What a job has computed for a block.
pub struct UnsealingResult {
    pub(super) block: BlockId,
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
    progress: Progress,
    shares: Option<PeerShares>,
    /// Whether the shares may leave.
    is_released: bool,
    /// Whether no peer has reported anything since the verdict rule last found the block incomplete.
    pub is_waiting: bool,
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
        if epoch_keys.is_empty() || requests.len() < env.config.min_unsealing_job_requests {
            let (opener, computed) = BlockOpener::new(seat, &context, &epoch_keys, requests);
            (progress, shares) = (Progress::Deciding(opener), Some(computed));
        } else {
            let requests = Vec::from_iter(requests.iter().copied().cloned());
            spawn_job(env, move || {
                let requests = Vec::from_iter(&requests);
                let (opener, shares) = BlockOpener::new(seat, &context, &epoch_keys, &requests);
                UnsealingResult {
                    block,
                    progress: Progress::Deciding(opener),
                    shares: Some(shares),
                }
            });
        }
        Self { block, progress, shares, is_released: false, is_waiting: false }
    }

    /// Whether it needs nothing but its own job.
    pub fn is_running(&self) -> bool {
        matches!(self.progress, Progress::Running)
    }

    pub fn apply_result(&mut self, env: &mut Environment, result: UnsealingResult) {
        // An evicted block that was prepared again gets the results of two jobs.
        if self.is_running() && self.shares.is_some() != result.shares.is_some() {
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

    pub fn get_released_shares(&self) -> Option<&PeerShares> {
        self.shares.as_ref().filter(|shares| self.is_released && !shares[0].0.is_empty())
    }

    fn send_shares(&self, env: &mut Environment) {
        let shares = self.get_released_shares().into_iter().flatten();
        for (peer, shares) in env.operator.peers().into_iter().zip(shares) {
            env.send_hedged_message(peer, OrderingMessage::Shares(self.block, shares.clone()));
        }
    }

    /// Returns whether it has opened `requests`, which are as their clients sent them.
    pub fn try_open(
        &mut self,
        env: &mut Environment,
        reports: &[PeerReport<'_>; OPERATOR_COUNT - 1],
        requests: &mut Vec<SignedRequest>,
    ) -> bool {
        match std::mem::replace(&mut self.progress, Progress::Running) {
            Progress::Running => {}
            Progress::Opened(opened) => {
                *requests = opened;
                return true;
            }
            Progress::Deciding(mut opener) => {
                if !opener.decide_verdicts(requests, reports) {
                    (self.progress, self.is_waiting) = (Progress::Deciding(opener), true);
                    return false;
                }
                self.is_waiting = false;
                let has_served_key = reports.iter().any(|report| !report.requests.is_empty());
                RarePath::BlockOpenedWithServedKeys.record_if(has_served_key);
                if requests.len() < env.config.min_unsealing_job_requests {
                    opener.open_requests(requests);
                    return true;
                }
                let (block, mut requests) = (self.block, requests.clone());
                spawn_job(env, move || {
                    opener.open_requests(&mut requests);
                    UnsealingResult { block, progress: Progress::Opened(requests), shares: None }
                });
            }
        }
        false
    }
}
