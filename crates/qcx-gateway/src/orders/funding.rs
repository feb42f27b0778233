//! Connects an order with `auto_fund` to the SDK's funding.

use super::command::{Command, Request};
use super::entry::OrderEntry;
use super::preparation::{FundingResult, Preparation};
use crate::error::{ApiError, ErrorCode};
use crate::values::iter_shards;
use futures_util::future::BoxFuture;
use qcx_client::{Account, ClientError, FundedOrder, FundingPosition, Pair, ReadTimeout};
use qcx_protocol::event::Action;
use qcx_protocol::query::QueryError;
use qcx_protocol::{AccountId, ShardId};
use std::sync::Arc;
use std::time::Instant;

struct TaggedOrder {
    orders: Arc<OrderEntry>,
    request: Request,
    shard: ShardId,
}

/// The SDK only has to stop. The order's own submission gives the client its answer.
fn to_timeout(_: ApiError) -> ClientError {
    ReadTimeout::default().into()
}

impl FundedOrder for TaggedOrder {
    fn get_id(&self) -> &str {
        self.request.client_order_id.as_deref().unwrap_or_default()
    }

    fn has_executed<'a>(
        &'a self,
        account: &'a Account,
    ) -> BoxFuture<'a, Result<bool, ClientError>> {
        let Self { orders, request, shard, .. } = self;
        Box::pin(async move {
            orders.synchronize_shard(account.id(), *shard).await.map_err(to_timeout)?;
            let (directory, mut state) =
                (orders.sdk.get_directory(), orders.lock_state(account.id()));
            Ok(state.find_original_result(&directory, request).is_some()
                || state.check_other_shards(self.get_id(), *shard, &request.command).is_err())
        })
    }
}

fn create_action(command: &Command, pair: &Pair) -> Option<Action> {
    match *command {
        Command::Place(ref terms) => terms.to_action(pair).ok(),
        Command::BuyWithQuote { amount, self_trade, .. } => {
            Some(Action::BuyWithQuote { pair: pair.pair, amount, self_trade })
        }
        _ => None,
    }
}

impl OrderEntry {
    /// Reserves the position of an order with `auto_fund`, because the tasks start in any order.
    pub(super) fn prepare_funding(
        self: &Arc<Self>,
        id: AccountId,
        request: &Request,
    ) -> Preparation {
        let (orders, request) = (self.clone(), request.clone());
        let (deadline, directory) = (Instant::now() + self.timeout, self.sdk.get_directory());
        let listing = directory.find_pair(request.get_pair().unwrap_or_default()).ok();
        let position =
            listing.map(|pair| self.get_account(id).reserve_funding_position(pair.shard));
        Preparation::new(position, move |position| {
            let account = orders.create_sender(id, deadline);
            Box::pin(orders.clone().fund_order(account, request.clone(), position))
        })
    }

    /// An invalid order moves nothing.
    async fn fund_order(
        self: Arc<Self>,
        account: Account,
        request: Request,
        position: Option<FundingPosition>,
    ) -> FundingResult {
        let describe_failure = |error| {
            ErrorCode::NotExecuted.with_message(format!("the order was not funded: {error}"))
        };
        let pair = match self.sdk.find_pair(request.get_pair().unwrap_or_default()).await {
            Err(ClientError::UnknownPair(_)) => return Ok(None),
            result => result.map_err(describe_failure)?,
        };
        let Some(action) = create_action(&request.command, &pair) else { return Ok(None) };
        let position = position.filter(|position| position.get_shard() == pair.shard);
        let position = position.unwrap_or_else(|| account.reserve_funding_position(pair.shard));
        let order = TaggedOrder { orders: self.clone(), request, shard: pair.shard };
        match account.fund_order(position, &action, order).await {
            // No later attempt of this key could move the funds.
            Err(
                error @ (ClientError::MissingWithdrawScope(_)
                | ClientError::Query(QueryError::Unauthorized)),
            ) => {
                Err(ErrorCode::Forbidden.with_message(format!("the order was not funded: {error}")))
            }
            Err(error @ ClientError::UnreadFunds(_)) => Err(describe_failure(error)),
            Err(error) => {
                tokio::spawn(async move {
                    let shards = Vec::from_iter(iter_shards(&self.sdk));
                    self.retry_transfers(account.id(), &shards).await;
                });
                Err(describe_failure(error))
            }
            Ok(claim) => Ok(claim),
        }
    }
}
