//! Holds a call back until its funding has ended, and funds it again after the shard has skipped it.

use super::command::{Command, OrderReference};
use super::dispatch::Dispatcher;
use super::queue::{Call, ShardQueue};
use crate::error::ApiResult;
use crate::values::OrderId;
use futures_util::future::BoxFuture;
use qcx_client::{FundingClaim, FundingPosition};
use std::sync::{Arc, OnceLock};

/// Each step looks up the target of each change that a cancellation could pass.
const MAX_CHANGE_COUNT: usize = 256;

pub type FundingResult = ApiResult<Option<FundingClaim>>;
type FundingTask = dyn Fn(Option<FundingPosition>) -> BoxFuture<'static, FundingResult> + Send;

/// Until it ends, its call and the client's later calls in that shard wait, except for
/// cancellations of other orders. Dropping it ends the order's claim.
pub struct Preparation {
    create_task: Box<FundingTask>,
    position: Option<FundingPosition>,
    result: Arc<OnceLock<FundingResult>>,
}

impl Preparation {
    pub fn new(
        position: Option<FundingPosition>,
        create_task: impl Fn(Option<FundingPosition>) -> BoxFuture<'static, FundingResult>
        + Send
        + 'static,
    ) -> Self {
        Self { create_task: Box::new(create_task), position, result: Arc::default() }
    }
}

impl Call {
    pub fn is_preparing(&self) -> bool {
        self.preparation.as_ref().is_some_and(|preparation| preparation.result.get().is_none())
    }

    pub fn get_claim(&self) -> ApiResult<Option<&FundingClaim>> {
        match self.preparation.as_ref().and_then(|preparation| preparation.result.get()) {
            Some(result) => result.as_ref().map(Option::as_ref).map_err(Clone::clone),
            None => Ok(None),
        }
    }
}

impl Dispatcher<'_> {
    pub fn start_preparation(&self, call: &mut Call) {
        let Some(preparation) = &mut call.preparation else { return };
        let task = (preparation.create_task)(preparation.position.take());
        let slot = preparation.result.clone();
        self.environment.start_task(Box::pin(async move {
            let result = task.await;
            slot.get_or_init(|| result);
        }));
    }

    /// Funds the sent orders of `queue` again. All get their positions first, so they share a move.
    pub fn restart_preparations(&self, queue: &mut ShardQueue) {
        let claimants = queue.sent.iter_mut().filter_map(|sent| {
            let position = sent.call.get_claim().ok()??.restore_position();
            let preparation = sent.call.preparation.as_mut()?;
            (preparation.position, preparation.result) = (Some(position), Arc::default());
            Some(&mut sent.call)
        });
        Vec::from_iter(claimants).into_iter().for_each(|call| self.start_preparation(call));
    }
}

impl ShardQueue {
    /// If the first waiting call is being prepared, moves before it the first cancellation whose
    /// target no earlier waiting call can create or change. `resolve_target` returns `None` for an
    /// order that the cache lacks.
    pub fn promote_cancellation(
        &mut self,
        mut resolve_target: impl FnMut(&OrderReference) -> Option<OrderId>,
    ) {
        if !self.may_have_targets || !self.waiting.front().is_some_and(Call::is_preparing) {
            return;
        }
        let (mut earlier_ids, mut has_targets) = (foldhash::HashSet::default(), false);
        // The targets of the earlier replaces and reductions, which can name an order in another way.
        let mut changed_orders = Vec::new();
        for (index, Call { request, .. }) in self.waiting.iter().enumerate() {
            let is_cancellation =
                matches!(request.command, Command::Cancel(_) | Command::CancelMatching { .. });
            if let Some(target) = request.command.get_target() {
                let is_waiting =
                    matches!(target, OrderReference::ClientOrderId(id) if earlier_ids.contains(id));
                if !is_cancellation {
                    let order = resolve_target(target);
                    if (order.is_none() && !is_waiting) || changed_orders.len() == MAX_CHANGE_COUNT
                    {
                        return;
                    }
                    changed_orders.push(order);
                } else if !is_waiting
                    && (changed_orders.is_empty()
                        || resolve_target(target)
                            .is_some_and(|id| !changed_orders.contains(&Some(id))))
                {
                    self.waiting.make_contiguous()[..=index].rotate_right(1);
                    return;
                }
                has_targets |= is_cancellation;
            }
            earlier_ids.extend(&request.client_order_id);
        }
        self.may_have_targets = has_targets;
    }
}
