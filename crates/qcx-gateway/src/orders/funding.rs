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
    ClientError, FundedOrder, FundingClaim, FundingPosition, Pair, ReadTimeout, Transfer,
};
use qcx_protocol::ShardId;
use qcx_protocol::event::Action;
use qcx_protocol::receipt::Receipt;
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
    async fn has_executed(&self) -> Result<bool, ClientError> {
        let (orders, account) = (&self.orders, self.principal.account);
        orders.synchronize_shard(account, self.shard).await.map_err(to_timeout)?;
        let directory = orders.sdk.get_directory();
        Ok(orders.lock_state(account).find_original_result(&directory, &self.request).is_some())
    }

    async fn execute_debit(&self, transfer: Transfer) -> Result<Option<Receipt>, ClientError> {
        let Transfer { source, destination, asset, amount, .. } = transfer;
        let order_id = self.request.client_order_id.as_deref().unwrap_or_default();
        // No pair name has a control character, so no part of a mass cancel has this ID.
        let id = derive_part_id(order_id, &format!("\0{source} {destination}"));
        let asset = self.orders.sdk.get_directory().format_asset(source, asset);
        let request =
            Request::new(Some(id), Command::Transfer { source, destination, asset, amount });
        // The order has passed the rate limit.
        let (received_at, admission) = (Some(self.received_at), Some(Ok(())));
        let options = RequestOptions { received_at, admission, ..Default::default() };
        match self.orders.execute_request(&self.principal, Protocol::Rest, request, options).await {
            Ok(debit) => {
                let receipt = self.orders.get_receipt(self.principal.account, debit.receipt_id);
                receipt.await.map(Some).map_err(to_timeout)
            }
            Err(error) if matches!(error.code, ErrorCode::Rejected | ErrorCode::Forbidden) => {
                Ok(None)
            }
            Err(error) => Err(to_timeout(error)),
        }
    }
}

fn create_action(command: &Command, pair: &Pair) -> Option<Action> {
    match *command {
        Command::Place(ref terms) => terms.to_order(pair).ok().map(Action::Place),
        Command::BuyWithQuote { amount, self_trade, .. } => {
            Some(Action::BuyWithQuote { pair: pair.pair, amount, self_trade })
        }
        _ => None,
    }
}

impl TaggedOrder {
    async fn fund_order(self, position: FundingPosition, action: Action, slot: ClaimSlot) {
        let account = self.orders.get_account(self.principal.account);
        // A second attempt credits a debit that another gateway made concurrently with another amount.
        for _ in 0..2 {
            let timeout = self.orders.timeout.saturating_sub(self.received_at.elapsed());
            match account.with_timeout(timeout).fund_order(&position, &action, &self).await {
                Ok(claim) => return claim.into_iter().for_each(|claim| _ = slot.set(claim)),
                Err(error) => {
                    tracing::debug!(account = %account.id(), %error, "cannot fund an order")
                }
            }
        }
        tokio::spawn(async move {
            let shards = Vec::from_iter(iter_shards(&self.orders.sdk));
            self.orders.retry_transfers(account.id(), &shards).await;
        });
    }
}

impl OrderEntry {
    /// Returns the preparation of an order with `auto_fund`. An invalid order moves nothing.
    pub(super) fn prepare_funding(
        self: &Arc<Self>,
        principal: &Arc<Principal>,
        request: &Request,
        slot: ClaimSlot,
    ) -> BoxFuture<'static, ()> {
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
                return;
            };
            if let Some(action) = create_action(&request.command, &pair) {
                let position = match position {
                    Some((shard, position)) if shard == pair.shard => position,
                    _ => account.reserve_funding_position(pair.shard),
                };
                let order =
                    TaggedOrder { orders, principal, request, shard: pair.shard, received_at };
                order.fund_order(position, action, slot).await;
            }
        })
    }
}
