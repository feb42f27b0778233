//! Cancel on disconnect.

use crate::clients::{Principal, Protocol};
use crate::error::ErrorCode;
use crate::orders::{Command, OrderEntry, OrderState, Request, create_mass_cancel_id};
use crate::shutdown::ShutdownSignal;
use futures_util::future::join_all;
use qcx_protocol::ShardId;
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::rules::MarketStatus;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const HALT_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Queues a mass cancel behind the session's requests. The future repeats it until it is final, and
/// delays a shutdown during the first attempt.
pub fn cancel_account_orders(
    orders: Arc<OrderEntry>,
    principal: Arc<Principal>,
    shutdown: ShutdownSignal,
) -> impl Future<Output = ()> {
    let (client, mut id) = (principal.name.clone(), Some(create_mass_cancel_id()));
    let disconnected_at = jiff::Timestamp::now();
    let first_attempt = orders.execute_mass_cancel(principal.clone(), Protocol::Fix, id.clone());
    async move {
        let mut result = first_attempt.await;
        drop(shutdown);
        while let Err(error) = result {
            tracing::warn!(%client, error = error.message, "cancel on disconnect is incomplete");
            match error.code {
                ErrorCode::Unknown => tokio::time::sleep(RETRY_INTERVAL).await,
                ErrorCode::Rejected => {
                    return cancel_remaining_pairs(&orders, &principal, disconnected_at).await;
                }
                ErrorCode::Pruned if id.is_some() => id = None,
                _ => return,
            }
            result = orders.execute_mass_cancel(principal.clone(), Protocol::Fix, id.clone()).await;
        }
    }
}

/// A halt rejects cancellations. Another mass cancel would also reach the orders that the account's
/// other clients place during the halt, so only the pairs with remaining orders are cancelled.
async fn cancel_remaining_pairs(
    orders: &Arc<OrderEntry>,
    principal: &Arc<Principal>,
    disconnected_at: jiff::Timestamp,
) {
    let is_remaining = |order: &OrderState| {
        order.created_at.to_utc() <= disconnected_at
            || order.source.as_ref().is_some_and(|source| source.client == principal.name)
    };
    let mut pairs = BTreeMap::<ShardId, BTreeSet<String>>::new();
    for order in orders.list_open_orders(principal.account, None, usize::MAX, is_remaining) {
        pairs.entry(order.order_id.shard).or_default().insert(order.pair.to_string());
    }
    let cancel_in_shard = |(shard, mut names): (ShardId, BTreeSet<String>)| async move {
        while !names.is_empty() {
            if let Ok(markets) = orders.sdk.get_markets(shard).await {
                let halted = (markets.value.listings.iter())
                    .filter(|listing| listing.rules.status == MarketStatus::Halted);
                let halted = BTreeSet::from_iter(halted.map(|listing| listing.market.name.clone()));
                let attempts = names
                    .difference(&halted)
                    .map(|name| cancel_pair(orders, principal, name.clone()));
                for name in join_all(attempts).await.into_iter().flatten() {
                    names.remove(&name);
                }
            }
            tokio::time::sleep(HALT_POLL_INTERVAL).await;
        }
    };
    join_all(pairs.into_iter().map(cancel_in_shard)).await;
}

/// Returns `pair` unless a further attempt is needed.
async fn cancel_pair(
    orders: &Arc<OrderEntry>,
    principal: &Arc<Principal>,
    pair: String,
) -> Option<String> {
    use ErrorCode::{NotExecuted, Overloaded, Unknown};
    let request =
        Request::new(Some(create_mass_cancel_id()), Command::CancelAll { pair: pair.clone() });
    let result =
        orders.execute_request(principal, Protocol::Fix, request, Default::default()).await;
    let is_transient = result.is_err_and(|error| {
        matches!(error.code, Unknown | NotExecuted | Overloaded)
            || error.reason == Some(RejectReason::MarketHalted)
    });
    (!is_transient).then_some(pair)
}
