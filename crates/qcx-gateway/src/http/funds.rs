//! REST endpoints that move escrow: withdrawals, and transfers between shards.

use super::extractors::{Authenticated, Json, SharedServices};
use crate::clients::Principal;
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::orders::{Command, Key, OrderEntry, Request, check_permissions};
use crate::services::Services;
use crate::values::ReceiptId;
use qcx_client::ClientError;
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::query::QueryError;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::{AccountId, Amount, OrderNumber, ShardId};
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Instant;
use tokio::time::timeout_at;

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
    let check_asset = async { Ok(services.sdk.find_asset(shard, &asset).await.map(drop)?) };
    let command = Command::Withdraw { shard, asset: asset.clone(), amount, address };
    let request = Request::new(Some(client_order_id), command);
    let debit = services.orders.execute_debit(&principal, request, check_asset).await?;
    Ok(Json(json!({"receipt_id": debit.receipt_id, "duplicate": debit.duplicate})))
}

pub async fn transfer_escrow(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Json(transfer): Json<Transfer>,
) -> ApiResult<Json<Value>> {
    // A closed connection drops this future, which must not separate the debit from its credit.
    let result = tokio::spawn(execute_transfer(services.0, principal, transfer)).await;
    result.unwrap_or_else(|error| Err(ErrorCode::Unknown.with_message(error)))
}

async fn execute_transfer(
    services: Arc<Services>,
    principal: Arc<Principal>,
    transfer: Transfer,
) -> ApiResult<Json<Value>> {
    let Transfer {
        client_order_id,
        source_shard: source,
        destination_shard: destination,
        asset,
        amount,
    } = transfer;
    let account = principal.account;
    let check_shards = async {
        services.sdk.find_asset(destination, &asset).await?;
        let asset = services.sdk.find_asset(source, &asset).await?;
        let transfer =
            qcx_client::Transfer { number: OrderNumber(0), source, destination, asset, amount };
        let result = services.orders.get_account(account).check_destination(&transfer).await;
        result.map_err(|error| describe_refusal(account, &transfer, error))
    };
    let answer_deadline = services.orders.compute_answer_deadline(Instant::now());
    let command = Command::Transfer { source, destination, asset: asset.clone(), amount };
    let request = Request::new(Some(client_order_id), command);
    let result = services.orders.execute_debit(&principal, request.clone(), check_shards).await;
    let (debit_id, duplicate) = match &result {
        Ok(debit) => (debit.receipt_id, debit.duplicate),
        &Err(ApiError { code: ErrorCode::Expired, receipt_id: Some(id), .. }) => (id, true),
        Err(error) => return Err(error.clone()),
    };
    let is_pruned = result.is_err();
    // The credit continues after the deadline.
    let credit = tokio::spawn(async move {
        let receipt = match services.orders.get_receipt(account, debit_id).await {
            Err(error) if is_pruned && error.code == ErrorCode::NotFound => return Ok(None),
            receipt => receipt?,
        };
        // The ID of a pruned request may belong to a different request.
        let is_same_transfer =
            TransferProof::from_receipt(&receipt).is_some_and(|(shard, proof)| {
                (proof.source, shard, proof.amount) == (source, destination, amount)
                    && proof.asset_name.eq_ignore_ascii_case(&asset)
            });
        if is_pruned && !is_same_transfer {
            return Ok(None);
        }
        check_permissions(&principal, &request)?;
        credit_transfer(&services, account, &receipt).await
    });
    let credit = match timeout_at(answer_deadline.into(), credit).await {
        Ok(Ok(result)) => result,
        _ => Err(ErrorCode::Unknown.with_message("no receipt arrived")),
    };
    let credit_receipt_id = credit.map_err(|mut error| {
        // After any other failure, a later credit can succeed.
        if error.reason != Some(RejectReason::TransferReturned) {
            let debit = if is_pruned { "the ID is used" } else { "the debit is final" };
            error = ErrorCode::Unknown.with_message(format!(
                "{debit}, but the credit is not confirmed ({}); repeat the request with the same \
                 client_order_id",
                error.message
            ));
        } else {
            error.message +=
                "; if `qcx refund-transfer` was interrupted, repeat it to complete the refund";
        }
        ApiError { receipt_id: Some(debit_id), duplicate, ..error }
    })?;
    let debit = result?;
    Ok(Json(json!({
        "receipt_id": debit.receipt_id,
        "credit_receipt_id": credit_receipt_id,
        "duplicate": debit.duplicate,
    })))
}

/// Describes the failure of a transfer's checks, which precede its debit.
fn describe_refusal(
    account: AccountId,
    transfer: &qcx_client::Transfer,
    error: ClientError,
) -> ApiError {
    let qcx_client::Transfer { source, destination, .. } = transfer;
    match error {
        ClientError::DifferentOwner(_) | ClientError::MissingWithdrawScope(_) => {
            ErrorCode::Forbidden.with_message(error)
        }
        ClientError::Query(QueryError::Unauthorized) => ErrorCode::Forbidden.with_message(format!(
            "account {account} is not registered in shard {destination} or {source}, or its key \
             lacks the read scope there"
        )),
        error => error.into(),
    }
}

/// Returns the credit's receipt ID, or `None` if an earlier attempt has credited the transfer.
async fn credit_transfer(
    services: &Services,
    account: AccountId,
    receipt: &Receipt,
) -> ApiResult<Option<ReceiptId>> {
    let credit = match services.orders.get_account(account).credit_transfer(receipt).await {
        // The destination checks the key, the asset and its supply before the return.
        Err(error)
            if !matches!(
                error,
                ClientError::TransferRejected { reason: RejectReason::TransferReturned, .. }
            ) && is_returned(&services.orders, account, receipt).await =>
        {
            return Err(RejectReason::TransferReturned.into());
        }
        result => result?,
    };
    let id = ReceiptId::from_update(&credit.update().update);
    Ok(id.filter(|_| !matches!(credit.outcome(), Outcome::Rejected(_))))
}

/// Whether a feed proves that the destination has returned the transfer of the debit's `receipt`.
async fn is_returned(orders: &OrderEntry, account: AccountId, receipt: &Receipt) -> bool {
    let Some((destination, proof)) = TransferProof::from_receipt(receipt) else { return false };
    let key = Key::ReturnedTransfer(account, proof.source, proof.sequence);
    for shard in [proof.source, destination] {
        // The other shard's feed can still have the proof.
        let _ = orders.synchronize_shard(account, shard).await;
        if let Ok(Some(())) = orders.read_record(account, key) {
            return true;
        }
    }
    false
}
