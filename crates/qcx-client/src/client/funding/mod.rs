//! Moves the escrow that an order lacks from the account's other shards.

mod queue;
mod requirement;
mod rounds;

pub use queue::FundingPosition;
pub(super) use queue::FundingTables;

use super::held_event::HeldEvent;
use super::{Account, Transfer};
use crate::{ClientError, Execution};
use futures_util::future::{BoxFuture, try_join};
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::query::{AccountQuery, OrderStatus, QueryResult};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::{OrderNumber, ShardId};
use queue::PricedOrder;
use rounds::Funding;
use std::sync::Arc;

/// An order has this many debit IDs in each source. It uses the next one only if a read after the
/// credit of the previous one still shows a shortfall.
const MAX_DEBIT_COUNT: u8 = 8;
/// The numbers of the debits that fund orders start here.
const MIN_FUNDING_NUMBER: u64 = 1 << 63;
/// It is below 2^63, and near no power of 2 or 10, so order numbers with prefixes do not collide.
const FUNDING_NUMBER_MODULUS: u128 = 8_539_734_222_673_567_063;

/// What funding needs to know about the identity of an order, which is a number in the SDK and a
/// client order ID in the gateway. `account` has the timeout of the order that is being funded.
pub trait FundedOrder: Send + Sync {
    /// It is equal for the repetitions of an order, and unique in its shard otherwise.
    fn get_id(&self) -> &str;

    /// Whether the order's ID is used, as of a time after the call.
    fn has_executed<'a>(&'a self, account: &'a Account)
    -> BoxFuture<'a, Result<bool, ClientError>>;

    /// Executes the debit of `transfer` under an ID that depends only on the order, the source and
    /// `debit_index`, instead of `transfer.number`.
    fn execute_debit<'a>(
        &'a self,
        account: &'a Account,
        transfer: Transfer,
        debit_index: u8,
    ) -> BoxFuture<'a, Result<DebitResult, ClientError>>;
}

pub enum DebitResult {
    /// This attempt or an earlier one has debited the source.
    Executed(Box<Receipt>),
    /// The source no longer has the amount, or an earlier attempt has debited another amount.
    Outdated,
    /// The source accepts no debit.
    Refused,
}

/// Keeps other funded orders from counting on an order's escrow. Drop it once the order has ended.
pub struct FundingClaim {
    _order: Arc<PricedOrder>,
}

/// An order's number is unique only in its shard, so the debit's number includes `destination`.
/// It grows with `order_number`, because a source refuses numbers below a rising floor.
fn derive_debit_number(
    order_number: OrderNumber,
    destination: ShardId,
    shard_count: usize,
    debit_index: u8,
) -> OrderNumber {
    let order_index = u128::from(order_number.0) * shard_count as u128 + u128::from(destination.0);
    let index = order_index * u128::from(MAX_DEBIT_COUNT) + u128::from(debit_index);
    OrderNumber(MIN_FUNDING_NUMBER + (index % FUNDING_NUMBER_MODULUS) as u64)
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

    fn execute_debit<'a>(
        &'a self,
        account: &'a Account,
        Transfer { source, destination, asset, amount, .. }: Transfer,
        debit_index: u8,
    ) -> BoxFuture<'a, Result<DebitResult, ClientError>> {
        let shard_count = account.client.iter_shards().count();
        let number = derive_debit_number(self.number, destination, shard_count, debit_index);
        let event = Event::new(number, Action::TransferOut { destination, asset, amount });
        Box::pin(async move {
            let debit = account.without_chaining().submit_event(source, event).await?;
            Ok(match debit.outcome() {
                Outcome::TransferredOut { .. } => DebitResult::Executed(debit.to_receipt().into()),
                Outcome::Rejected(RejectReason::InsufficientEscrow) => DebitResult::Outdated,
                // The cause of an earlier attempt's rejection may have ended.
                _ if debit.is_resubmission => DebitResult::Outdated,
                _ => DebitResult::Refused,
            })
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
        let held_order = HeldEvent::new(&account, shard, event.clone());
        let _claim = account.fund_event(shard, &event).await?;
        held_order.send_event().await
    }

    /// The first step of `submit_funded_event`.
    pub async fn fund_event(
        &self,
        shard: ShardId,
        event: &Event,
    ) -> Result<Option<FundingClaim>, ClientError> {
        let number = event.number;
        let order = NumberedOrder { shard, number, id: number.to_string() };
        (self.fund_order(self.reserve_funding_position(shard), &event.action, order).await)
            .map_err(|cause| ClientError::FundingIncomplete { number, cause: Box::new(cause) })
    }

    /// Call it in the order in which the orders were submitted to `shard`.
    pub fn reserve_funding_position(&self, shard: ShardId) -> FundingPosition {
        self.client.shared.funding.reserve_position(self.id(), shard)
    }

    /// Like `fund_event`, for an order with another kind of ID. It moves nothing if the account
    /// cannot pay for a limit order or a sell in full, and returns `None` if `action` spends nothing.
    pub async fn fund_order(
        &self,
        mut position: FundingPosition,
        action: &Action,
        order: impl FundedOrder + 'static,
    ) -> Result<Option<FundingClaim>, ClientError> {
        let (account, shard) = (self.start_timeout(), position.shard);
        let entry = async {
            match account.read_with_entry(shard, || account.get_summary(shard)).await {
                // The order itself gets the shard's answer.
                Err(error) if error.is_denial() => Ok(false),
                result => result.map(|_| true),
            }
        };
        let reads = try_join(entry, account.compute_requirement(shard, action)).await?;
        let (true, Some(requirement)) = reads else { return Ok(None) };
        let claims = self.client.shared.funding.get_claims(self.id(), &requirement.asset_name);
        let (identity, is_ready) = (Box::new(order), false.into());
        let order = Arc::new(PricedOrder { shard, requirement, identity, claims, is_ready });
        position.wait_for_turn(&order).await;
        if !order.is_ready() {
            Funding::new(&account, &order).run_rounds(&position).await?;
        }
        Ok(Some(FundingClaim { _order: order }))
    }
}
