//! Limits one client's retries of the requests that a group refused, over all its accounts.
//!
//! A retry costs one credit, and one that obtains a result earns two. So retries stay at 50 per
//! second while none succeeds, and double with each round trip once the overload ends.

use super::types::NumberSpace;
use qcx_protocol::message::RefusalCause;
use std::collections::VecDeque;

const CREDITS_PER_SUCCESS: usize = 2;
/// Replaces that after a cause whose end restores the whole capacity.
const CREDITS_PER_RECOVERY: usize = 64;
const MAX_IDLE_CREDITS: usize = 64;

pub(super) struct RetryBudget {
    credit_count: usize,
    /// Whether the latest refusal that caused a retry may come from a lack of capacity.
    is_overloaded: bool,
    /// The pipelines with a throttled request, served round-robin.
    pub queue: VecDeque<NumberSpace>,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { credit_count: MAX_IDLE_CREDITS, is_overloaded: true, queue: VecDeque::new() }
    }
}

impl RetryBudget {
    pub fn record_refusal(&mut self, cause: RefusalCause) {
        use RefusalCause::{DiskFull, InvalidSeal, TooFarAhead, Unavailable, UnknownShard};
        self.is_overloaded =
            !matches!(cause, Unavailable | DiskFull | UnknownShard | InvalidSeal | TooFarAhead);
    }

    pub fn record_success(&mut self) {
        self.credit_count +=
            if self.is_overloaded { CREDITS_PER_SUCCESS } else { CREDITS_PER_RECOVERY };
    }

    /// Adds one tick's credit, and spends all credits. `resume_pipeline` returns whether it sent a
    /// request, and whether the pipeline has another throttled one.
    pub fn spend_credits(&mut self, mut resume_pipeline: impl FnMut(NumberSpace) -> (bool, bool)) {
        self.credit_count += 1;
        // The bound ends the loop if no request can be sent, as without a shard time.
        for _ in 0..self.credit_count + self.queue.len() {
            let Some(space) = self.queue.pop_front_if(|_| self.credit_count > 0) else { break };
            let (has_sent, is_throttled) = resume_pipeline(space);
            self.credit_count -= usize::from(has_sent);
            self.queue.extend(is_throttled.then_some(space));
        }
        self.credit_count = self.credit_count.min(MAX_IDLE_CREDITS);
    }
}
