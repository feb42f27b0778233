//! Connects an order with `auto_fund` to the SDK's funding, whose debits get derived IDs here.

use super::command::{Command, Request};
use super::entry::OrderEntry;
use super::label::derive_part_id;
use super::submission::RequestOptions;
use crate::clients::{Principal, Protocol};
use crate::error::{ApiError, ErrorCode};
use crate::values::iter_shards;
use futures_util::future::BoxFuture;
use qcx_client::{
    Account, ClientError, DebitResult, FundedOrder, FundingClaim, FundingPosition, Pair,
    ReadTimeout, Transfer,
};
use qcx_protocol::ShardId;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::RejectReason;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

/// The reply of the order holds it, so the claim ends with the order.
pub type ClaimSlot = Arc<OnceLock<FundingClaim>>;

struct TaggedOrder {
    orders: Arc<OrderEntry>,
    principal: Arc<Principal>,
    request: Request,
    shard: ShardId,
    received_at: Instant,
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

    fn execute_debit<'a>(
        &'a self,
        account: &'a Account,
        Transfer { source, destination, asset, amount, .. }: Transfer,
        debit_index: u8,
    ) -> BoxFuture<'a, Result<DebitResult, ClientError>> {
        // No pair name has a control character, so no part of a mass cancel has this ID.
        let id = derive_part_id(self.get_id(), &format!("\0{source} {destination} {debit_index}"));
        let asset = self.orders.sdk.get_directory().format_asset(source, asset);
        let request =
            Request::new(Some(id), Command::Transfer { source, destination, asset, amount });
        // The order has passed the rate limit.
        let (received_at, admission) = (Some(self.received_at), Some(Ok(())));
        let options = RequestOptions { received_at, admission, ..Default::default() };
        let debit = self.orders.execute_request(&self.principal, Protocol::Rest, request, options);
        Box::pin(async move {
            let error = match debit.await {
                Ok(debit) => {
                    let receipt = self.orders.get_receipt(account.id(), debit.receipt_id).await;
                    return Ok(DebitResult::Executed(receipt.map_err(to_timeout)?.into()));
                }
                Err(error) => error,
            };
            match error.code {
                ErrorCode::ClientOrderIdConflict => Ok(DebitResult::Outdated),
                ErrorCode::Rejected
                    if error.duplicate
                        || error.reason == Some(RejectReason::InsufficientEscrow) =>
                {
                    Ok(DebitResult::Outdated)
                }
                ErrorCode::Rejected | ErrorCode::Forbidden => Ok(DebitResult::Refused),
                _ => Err(to_timeout(error)),
            }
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

impl TaggedOrder {
    /// Returns whether the order may be sent. Without its funds it would get a final rejection.
    async fn fund_order(self, position: FundingPosition, action: Action, slot: ClaimSlot) -> bool {
        let orders = self.orders.clone();
        let timeout = orders.timeout.saturating_sub(self.received_at.elapsed());
        let account = orders.get_account(self.principal.account).with_timeout(timeout);
        match account.fund_order(position, &action, self).await {
            Ok(claim) => claim.into_iter().for_each(|claim| _ = slot.set(claim)),
            // No later attempt of this key could move the funds.
            Err(ClientError::MissingWithdrawScope(_) | ClientError::Query(_)) => {}
            Err(error) => {
                tracing::debug!(account = %account.id(), %error, "cannot fund an order");
                tokio::spawn(async move {
                    let shards = Vec::from_iter(iter_shards(&orders.sdk));
                    orders.retry_transfers(account.id(), &shards).await;
                });
                return false;
            }
        }
        true
    }
}

impl OrderEntry {
    /// Returns the preparation of an order with `auto_fund`. An invalid order moves nothing.
    pub(super) fn prepare_funding(
        self: &Arc<Self>,
        principal: &Arc<Principal>,
        request: &Request,
        slot: ClaimSlot,
    ) -> BoxFuture<'static, bool> {
        let (orders, principal, request) = (self.clone(), principal.clone(), request.clone());
        let received_at = Instant::now();
        let account = self.get_account(principal.account);
        // The tasks of the preparations start in any order.
        let directory = self.sdk.get_directory();
        let listing = directory.find_pair(request.get_pair().unwrap_or_default()).ok();
        let position =
            listing.map(|pair| (pair.shard, account.reserve_funding_position(pair.shard)));
        Box::pin(async move {
            let Ok(pair) = orders.sdk.find_pair(request.get_pair().unwrap_or_default()).await
            else {
                return true;
            };
            if let Some(action) = create_action(&request.command, &pair) {
                let position = match position {
                    Some((shard, position)) if shard == pair.shard => position,
                    _ => account.reserve_funding_position(pair.shard),
                };
                let order =
                    TaggedOrder { orders, principal, request, shard: pair.shard, received_at };
                return order.fund_order(position, action, slot).await;
            }
            true
        })
    }
}
