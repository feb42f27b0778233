//! REST endpoints that move escrow: withdrawals, and transfers between shards.

use super::account::execute_request;
use super::extractors::{Authenticated, Json, SharedServices};
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::orders::{Command, Request};
use crate::services::Services;
use crate::values::ReceiptId;
use qcx_protocol::outcome::Outcome;
use qcx_protocol::{AccountId, Amount, ShardId};
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Withdrawal {
    client_order_id: Arc<str>,
    shard: ShardId,
    asset: String,
    amount: Amount,
    address: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    client_order_id: Arc<str>,
    source_shard: ShardId,
    destination_shard: ShardId,
    asset: String,
    amount: Amount,
}

pub async fn withdraw_funds(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Json(Withdrawal { client_order_id, shard, asset, amount, address }): Json<Withdrawal>,
) -> ApiResult<Json<Value>> {
    principal.check_withdrawal_permission()?;
    let check_asset = async { Ok(services.sdk.find_asset(shard, &asset).await.map(drop)?) };
    services
        .orders
        .confirm_refusal(principal.account, shard, &client_order_id, check_asset)
        .await?;
    let command = Command::Withdraw { shard, asset, amount, address };
    let request = Request { client_order_id: Some(client_order_id), command };
    let Json(debit) = execute_request(&services, &principal, request).await?;
    Ok(Json(json!({"receipt_id": debit.receipt_id, "duplicate": debit.duplicate})))
}

pub async fn transfer_escrow(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Json(transfer): Json<Transfer>,
) -> ApiResult<Json<Value>> {
    let Transfer {
        client_order_id,
        source_shard: source,
        destination_shard: destination,
        asset,
        amount,
    } = transfer;
    principal.check_withdrawal_permission()?;
    let account = principal.account;
    let check_shards = async {
        for shard in [source, destination] {
            services.sdk.find_asset(shard, &asset).await?;
        }
        check_withdraw_scope(&services, account, destination).await
    };
    services.orders.confirm_refusal(account, source, &client_order_id, check_shards).await?;
    let command = Command::Transfer { source, destination, asset, amount };
    let request = Request { client_order_id: Some(client_order_id), command };
    let result = execute_request(&services, &principal, request).await;
    if let Err(ApiError { code: ErrorCode::Expired, receipt_id: Some(id), .. }) = result
        && let Err(error) = credit_transfer(&services, account, id).await
    {
        tracing::warn!(%account, receipt_id = %id, error.message, "cannot credit a pruned request");
    }
    let Json(debit) = result?;
    let credit = credit_transfer(&services, principal.account, debit.receipt_id).await;
    let credit_receipt_id = credit.map_err(|ApiError { message, .. }| ApiError {
        receipt_id: Some(debit.receipt_id),
        ..ErrorCode::Unknown.with_message(format!(
            "the debit is final, but the credit is not ({message}); repeat the request with the \
             same client_order_id"
        ))
    })?;
    Ok(Json(json!({
        "receipt_id": debit.receipt_id,
        "credit_receipt_id": credit_receipt_id,
        "duplicate": debit.duplicate,
    })))
}

/// Refuses a transfer whose credit would be unauthorized, before its debit.
async fn check_withdraw_scope(
    services: &Services,
    account: AccountId,
    shard: ShardId,
) -> ApiResult<()> {
    let key = services.orders.get_key(account).public_key();
    let is_authorized = match services
        .orders
        .get_account(account)
        .get_settings(shard)
        .await
        .map_err(ApiError::from)
    {
        Ok(qcx_client::Verified { value: settings, .. }) => {
            settings.owner_key == key
                || settings.api_keys.iter().any(|entry| entry.key == key && entry.scopes.withdraw)
        }
        Err(error) if error.code == ErrorCode::Forbidden => false,
        Err(error) => return Err(error),
    };
    is_authorized.then_some(()).ok_or_else(|| {
        ErrorCode::Forbidden.with_message(format!(
            "account {account} is not registered in shard {shard}, or its key lacks the read and \
             withdraw scopes there"
        ))
    })
}

/// Returns the credit's receipt ID, or `None` if an earlier attempt has credited the transfer.
async fn credit_transfer(
    services: &Services,
    account: AccountId,
    debit_id: ReceiptId,
) -> ApiResult<Option<ReceiptId>> {
    let receipt = services.receipts.get_receipt(&services.orders, account, debit_id).await?;
    let credit = services.orders.get_account(account).credit_transfer(&receipt).await?;
    let update = &credit.update().update;
    let feed_index =
        update.feed_index.filter(|_| !matches!(credit.outcome(), Outcome::Rejected(_)));
    Ok(feed_index.map(|feed_index| ReceiptId { shard: update.shard, feed_index }))
}
