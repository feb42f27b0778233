//! Cancel on disconnect.
//!
//! The client may fail over at once, so only the first attempt cancels whole pairs, and it expires
//! soon. Further attempts name each order that precedes the disconnection.

use crate::clients::{Principal, Protocol};
use crate::error::{ApiResult, ErrorCode, StoreError};
use crate::orders::{
    Command, Completion, Cutoff, EarlierOrders, OrderEntry, OrderReference, Request, RequestOptions,
};
use crate::services::Services;
use crate::shutdown::ExitDelay;
use crate::values::{OrderId, iter_shards};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::rules::MarketStatus;
use qcx_protocol::{PairId, ShardId};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const FIRST_ATTEMPT_LIFETIME: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// During a halt, the orders are listed again at this interval, because a delisting removes them.
const MAX_HALT_WAIT: Duration = Duration::from_secs(5);
/// Keeps the cancellations of 64 shards within the account's limit on pending requests.
const MAX_PENDING_COUNT_PER_SHARD: usize = 1024;

type Attempt = BoxFuture<'static, ApiResult<Completion>>;

/// A client's cancel on disconnect. Dropping it leaves a running one to the next process or principal.
pub struct Canceller {
    services: Arc<Services>,
    principal: Arc<Principal>,
    task: JoinSet<()>,
}

impl Canceller {
    /// Resumes a cancellation that has not ended.
    pub fn open(services: Arc<Services>, principal: Arc<Principal>) -> Result<Self, StoreError> {
        let mut canceller = Self { services, principal, task: JoinSet::new() };
        if let Some(cutoff) = canceller.services.orders.load_cutoff(&canceller.principal)? {
            canceller.spawn_task(cutoff, None);
        }
        Ok(canceller)
    }

    /// Queues the first attempt behind the connection's requests. There is none if the connection
    /// may have ended at any time since `pause_start`.
    pub fn start_cancellation(&mut self, pause_start: Option<jiff::Timestamp>) {
        if self.principal.check_not_revoked().is_ok() && !self.principal.is_read_only {
            let deadline = jiff::Timestamp::now() + FIRST_ATTEMPT_LIFETIME;
            let cutoff = self.services.orders.create_cutoff(&self.principal, pause_start);
            self.spawn_task(cutoff, pause_start.is_none().then_some(deadline));
        }
    }

    pub async fn stop_cancellation(&mut self) {
        if !self.task.is_empty() {
            self.task.shutdown().await;
            self.services.orders.remove_cutoff(&self.principal);
        }
    }

    /// Without `deadline`, it makes no first attempt.
    fn spawn_task(&mut self, cutoff: Cutoff, deadline: Option<jiff::Timestamp>) {
        let (orders, principal) = (self.services.orders.clone(), self.principal.clone());
        let cancellation = Cancellation { orders, principal, cutoff };
        let start_shard = |shard| {
            let attempts = deadline.map(|deadline| cancellation.cancel_pairs(shard, deadline));
            (shard, attempts.unwrap_or_default(), self.services.shutdown.delay_exit())
        };
        let shards = Vec::from_iter(iter_shards(&self.services.sdk).map(start_shard));
        self.task.spawn(async move {
            let cancellation = &cancellation;
            let complete_shard = |(shard, attempts, exit_delay)| async move {
                join_all::<Vec<Attempt>>(attempts).await;
                cancellation.cancel_earlier_orders(shard, exit_delay).await;
            };
            join_all(shards.into_iter().map(complete_shard)).await;
            if cancellation.principal.check_not_revoked().is_ok() {
                cancellation.orders.remove_cutoff(&cancellation.principal);
            }
        });
    }
}

struct Cancellation {
    orders: Arc<OrderEntry>,
    principal: Arc<Principal>,
    cutoff: Cutoff,
}

impl Cancellation {
    /// Submits before the future is polled.
    fn submit_command(&self, command: Command, deadline: Option<jiff::Timestamp>) -> Attempt {
        let request = Request { deadline, ..Request::new(None, command) };
        let options = RequestOptions { admission: Some(Ok(())), ..Default::default() };
        self.orders.execute_request(&self.principal, Protocol::Fix, request, options).boxed()
    }

    fn cancel_pairs(&self, shard: ShardId, deadline: jiff::Timestamp) -> Vec<Attempt> {
        let may_have_orders = self.orders.may_have_orders(self.principal.account, shard);
        let directory = self.orders.sdk.get_directory();
        let pairs = directory.iter_pairs().filter(|pair| may_have_orders && pair.shard == shard);
        let commands = pairs.map(|pair| Command::CancelAll { pair: pair.name.clone() });
        commands.map(|command| self.submit_command(command, Some(deadline))).collect()
    }

    /// Returns once `shard` has no earlier order that this client could cancel.
    async fn cancel_earlier_orders(&self, shard: ShardId, exit_delay: ExitDelay) {
        let (mut exit_delay, mut failed_ids) = (Some(exit_delay), BTreeSet::new());
        let client = &*self.principal.name;
        loop {
            match self.run_round(shard, &mut failed_ids, &mut exit_delay).await {
                Ok(true) => return,
                Ok(false) => continue,
                Err(error) => {
                    tracing::warn!(client, %shard, error = error.message, "cancel on disconnect is incomplete");
                    if matches!(error.code, ErrorCode::Forbidden | ErrorCode::Unauthenticated) {
                        return;
                    }
                }
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns whether the cancellation in `shard` has ended. Adds to `failed_ids` the orders whose
    /// cancellation would fail again. A halt has no time limit, so waiting for it ends `exit_delay`.
    async fn run_round(
        &self,
        shard: ShardId,
        failed_ids: &mut BTreeSet<OrderId>,
        exit_delay: &mut Option<ExitDelay>,
    ) -> ApiResult<bool> {
        let EarlierOrders { mut orders, is_final } =
            self.orders.read_earlier_orders(&self.principal, shard, &self.cutoff).await?;
        orders.retain(|(id, _)| !failed_ids.contains(id));
        if orders.is_empty() && is_final {
            return Ok(true);
        }
        let halted_pairs = self.read_halted_pairs(shard).await?;
        orders.retain(|(_, pair)| !halted_pairs.contains(pair));
        if orders.is_empty() {
            tokio::time::sleep(RETRY_INTERVAL).await;
            exit_delay.take_if(|_| is_final);
            let end = Instant::now() + MAX_HALT_WAIT;
            while is_final
                && Instant::now() < end
                && self.read_halted_pairs(shard).await? == halted_pairs
            {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
        for chunk in orders.chunks(MAX_PENDING_COUNT_PER_SHARD) {
            let commands =
                chunk.iter().map(|&(id, _)| Command::Cancel(OrderReference::OrderId(id)));
            let results =
                join_all(commands.map(|command| self.submit_command(command, None))).await;
            for (&(id, _), result) in chunk.iter().zip(results) {
                let Err(error) = result else { continue };
                match (error.code, error.reason) {
                    (_, Some(RejectReason::MarketHalted)) => {}
                    (ErrorCode::Rejected | ErrorCode::Pruned, _) => _ = failed_ids.insert(id),
                    _ => return Err(error),
                }
            }
        }
        Ok(false)
    }

    async fn read_halted_pairs(&self, shard: ShardId) -> ApiResult<BTreeSet<PairId>> {
        let listings = self.orders.sdk.get_markets(shard).await?.value.listings;
        let halted = listings.iter().filter(|listing| listing.rules.status == MarketStatus::Halted);
        Ok(halted.map(|listing| listing.market.pair).collect())
    }
}
