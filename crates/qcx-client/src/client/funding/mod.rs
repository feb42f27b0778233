//! Moves the escrow that an order lacks from the account's other shards.
//!
//! Each debit and each order has a `FundsGuard`, so the shard skips it if the read from which it
//! was derived is outdated. Claims only keep one client's orders from causing such skips.

mod moves;
mod plan;
mod queue;
mod requirement;
mod rounds;

pub use queue::FundingPosition;
pub(super) use queue::FundingTables;

use super::Account;
use super::held_event::HeldEvent;
use super::snapshot::iter_debits;
use super::totals::FAST_READ_TIMEOUT;
use crate::{ClientError, Execution, SubmissionFailure};
use futures_util::future::{BoxFuture, join, join_all, try_join};
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::funds::FundsGuard;
use qcx_protocol::query::{AccountQuery, OrderStatus, QueryError, QueryResult};
use qcx_protocol::{OrderNumber, ShardId};
use queue::{PricedOrder, Verdict};
use rounds::Funding;
use std::sync::{Arc, OnceLock};

/// What funding needs to know about the identity of an order, which is a number in the SDK and a
/// client order ID in the gateway. `account` has the timeout of the order that is being funded.
pub trait FundedOrder: Send + Sync {
    /// It is equal for the repetitions of an order, and unique in its shard otherwise.
    fn get_id(&self) -> &str;

    /// Whether the order's ID is used, as of a time after the call.
    fn has_executed<'a>(&'a self, account: &'a Account)
    -> BoxFuture<'a, Result<bool, ClientError>>;
}

/// Keeps this client's other funded orders from counting on an order's escrow. Drop it once the
/// order has ended.
pub struct FundingClaim {
    order: Arc<PricedOrder>,
    guard: FundsGuard,
}

impl FundingClaim {
    /// The order must be sent with it, because other programs can spend the escrow.
    pub fn get_guard(&self) -> FundsGuard {
        self.guard
    }

    /// Returns the order's former position, from which it is funded again after a skip.
    pub fn restore_position(&self) -> FundingPosition {
        FundingPosition::new(self.order.shard, self.order.queue.clone(), self.order.index)
    }
}

struct NumberedOrder {
    shard: ShardId,
    number: OrderNumber,
    id: String,
}

impl FundedOrder for NumberedOrder {
    fn get_id(&self) -> &str {
        &self.id
    }

    fn has_executed<'a>(
        &'a self,
        account: &'a Account,
    ) -> BoxFuture<'a, Result<bool, ClientError>> {
        let query =
            AccountQuery::OrderStatus { authorizer: Authorizer::Account, number: self.number };
        Box::pin(async move {
            let status = account.read_state(self.shard, query).await?.value;
            Ok(status != QueryResult::OrderStatus(OrderStatus::Unused))
        })
    }
}

impl Account {
    /// Like `submit_event` for a `Place` or a `BuyWithQuote`, but first enters `shard` and moves
    /// there what the order lacks. The order has its position in call order from the first poll.
    ///
    /// After an error, call it again with the same number. That completes an interrupted move, and
    /// moves funds again only if other orders have spent them.
    pub async fn submit_funded_event(
        &self,
        shard: ShardId,
        mut event: Event,
    ) -> Result<Execution, ClientError> {
        let account = self.start_timeout();
        if let Some(bot) = self.bot {
            event = event.with_bot(bot);
        }
        let (number, tables) = (event.number, &self.client.shared.funding);
        let may_be_repetition =
            !self.options.is_number_new && !self.client.lock_numbers().is_unsubmitted(number);
        let mut held_order = HeldEvent::new(&account, shard, event.clone());
        let position = account.reserve_funding_position(shard);
        let (queue, index) = (position.queue.clone(), position.index);
        let mut claim = account.fund_numbered_order(position, &event).await?;
        let execution = async {
            while let Some(current) = claim {
                if let Some(result) = held_order.send_guarded_event(current.guard).await {
                    return result;
                }
                let position = current.restore_position();
                drop(current);
                claim = account.fund_numbered_order(position, &event).await?;
            }
            held_order.send_event().await
        };
        // An earlier attempt can have left a debit that this one did not need.
        let completion = async {
            if may_be_repetition && tables.start_search(&queue, index) {
                account.complete_moves(shard).await;
            }
        };
        match join(execution, completion).await.0 {
            Err(ClientError::Submission { failure: SubmissionFailure::NotSent, .. })
                if !account.client.get_remaining_timeout().is_zero() =>
            {
                let cause = Box::new(ClientError::FundingAborted);
                Err(ClientError::FundingIncomplete { number, cause })
            }
            result => result,
        }
    }

    /// Completes the debits to `destination` of the shards that answer in time.
    async fn complete_moves(&self, destination: ShardId) {
        let reader = &self.limit_timeout(FAST_READ_TIMEOUT);
        let read =
            |shard| async move { Some((shard, reader.read_funds(shard, vec![]).await.ok()?)) };
        let shards = join_all(self.client.iter_shards().map(read)).await.into_iter().flatten();
        let debits = Vec::from_iter(iter_debits(&shards.collect()));
        self.try_complete_incoming(destination, &debits).await;
    }

    /// The first step of `submit_funded_event`.
    pub async fn fund_event(
        &self,
        shard: ShardId,
        event: &Event,
    ) -> Result<Option<FundingClaim>, ClientError> {
        self.fund_numbered_order(self.reserve_funding_position(shard), event).await
    }

    async fn fund_numbered_order(
        &self,
        position: FundingPosition,
        &Event { number, ref action, .. }: &Event,
    ) -> Result<Option<FundingClaim>, ClientError> {
        let order = NumberedOrder { shard: position.shard, number, id: number.to_string() };
        self.fund_order(position, action, order).await.map_err(|error| match error {
            ClientError::Query(QueryError::Unauthorized) | ClientError::MissingWithdrawScope(_) => {
                error
            }
            cause => ClientError::FundingIncomplete { number, cause: Box::new(cause) },
        })
    }

    /// Call it in the order in which the orders were submitted to `shard`.
    pub fn reserve_funding_position(&self, shard: ShardId) -> FundingPosition {
        self.client.shared.funding.reserve_position(self.id(), shard)
    }

    /// Like `fund_event`, for an order with another kind of ID. It moves nothing if the account
    /// cannot pay for a limit order or a sell in full, and returns `None` if the order needs no guard.
    /// After `QueryError::Unauthorized` or `MissingWithdrawScope`, this call has moved nothing.
    pub async fn fund_order(
        &self,
        position: FundingPosition,
        action: &Action,
        order: impl FundedOrder + 'static,
    ) -> Result<Option<FundingClaim>, ClientError> {
        let (account, shard) = (self.start_timeout(), position.shard);
        let reader = account.with_concealed_reads();
        let entry = account.read_with_entry(shard, || reader.check_trade_scope(shard));
        let reads = try_join(entry, reader.compute_requirement(shard, action)).await?;
        let ((), Some(requirement)) = reads else { return Ok(None) };
        let claims = self.client.shared.funding.get_claims(self.id(), &requirement.asset_name);
        let order = Arc::new(PricedOrder {
            shard,
            queue: position.queue.clone(),
            index: position.index,
            requirement,
            identity: Box::new(order),
            claims,
            verdict: OnceLock::new(),
        });
        position.set_order(&order);
        match Funding::new(&account, &order).run_rounds(&position).await? {
            Verdict::Guarded(guard) => Ok(Some(FundingClaim { order, guard })),
            Verdict::Unguarded => Ok(None),
            Verdict::Unproven(shard) => Err(ClientError::UnreadFunds(shard)),
        }
    }

    async fn check_trade_scope(&self, shard: ShardId) -> Result<(), ClientError> {
        let (key, settings) = (self.key.public_key(), self.get_settings(shard).await?.value);
        let may_trade = settings.owner_key == key
            || settings.api_keys.iter().any(|api_key| api_key.key == key && api_key.scopes.trade);
        if may_trade { Ok(()) } else { Err(QueryError::Unauthorized.into()) }
    }
}
