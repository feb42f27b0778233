//! The table `operations`: every executed event that is not in the table `orders`.

use crate::ExportError;
use crate::batch::{AccountRecord, DecodedBatch};
use crate::orders::get_order_pair;
use crate::output::RowBuffer;
use crate::row::{define_row, get_variant_name};
use qcx_client::MarketDirectory;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::{Outcome, Record};
use qcx_protocol::transfer::REFUND_INDEX_OFFSET;
use qcx_protocol::{AccountId, Amount, OrderNumber, ShardId};

define_row! {
    #[derive(Default)]
    OperationRow<'a> {
        account: AccountId,
        event: String,
        event_id: OrderNumber,
        client_order_id: Option<&'a str>,
        authorizer: String,
        asset: Option<String>,
        credit: Amount,
        debit: Amount,
        transfer_id: Option<String>,
        reject_reason: Option<String>,
        raw_action: String,
    }
}

pub fn append_rows(batch: &DecodedBatch, rows: &mut RowBuffer) -> Result<(), ExportError> {
    for source in &batch.records {
        if let Record::Executed { event, outcome, .. } = &source.record
            && get_order_pair(&event.action).is_none()
        {
            let row = describe_operation(batch.markets, source, event, outcome);
            rows.push_row(&batch.get_origin(source), &row)?;
        }
    }
    Ok(())
}

fn format_transfer_id(
    source: ShardId,
    destination: ShardId,
    transfer_index: u64,
) -> Option<String> {
    Some(format!("X{source}-{destination}-{transfer_index}"))
}

fn describe_operation<'a>(
    markets: &MarketDirectory,
    source: &'a AccountRecord,
    event: &Event,
    outcome: &Outcome,
) -> OperationRow<'a> {
    let row = OperationRow {
        account: source.account,
        event: get_variant_name(&event.action),
        event_id: event.number,
        client_order_id: source.tag.as_deref(),
        authorizer: get_variant_name(&event.action.authorizer()),
        raw_action: serde_json::json!(event.action).to_string(),
        ..OperationRow::default()
    };
    let format_asset = |asset| Some(markets.format_asset(source.shard, asset));
    match (&event.action, outcome) {
        (_, Outcome::Rejected(reason)) => {
            OperationRow { reject_reason: Some(get_variant_name(reason)), ..row }
        }
        (&Action::Deposit { asset, amount }, _)
        | (&Action::CollectFees { asset }, &Outcome::FeesCollected { amount }) => {
            OperationRow { asset: format_asset(asset), credit: amount, ..row }
        }
        (
            &(Action::Withdraw { asset, amount, .. } | Action::ReverseDeposit { asset, amount }),
            _,
        ) => OperationRow { asset: format_asset(asset), debit: amount, ..row },
        (
            &Action::TransferOut { destination, asset, amount },
            &Outcome::TransferredOut { transfer_index, .. },
        ) => {
            let transfer_id = format_transfer_id(source.shard, destination, transfer_index);
            OperationRow { asset: format_asset(asset), debit: amount, transfer_id, ..row }
        }
        (Action::TransferIn(proof) | Action::ApprovedTransferIn(proof), _) => {
            let transfer_id = match proof.transfer_index.checked_sub(REFUND_INDEX_OFFSET) {
                Some(debit_sequence) => Some(format!("R{}-{debit_sequence}", source.shard)),
                None => format_transfer_id(proof.source, source.shard, proof.transfer_index),
            };
            OperationRow {
                asset: Some(proof.asset_name.clone()),
                credit: proof.amount,
                transfer_id,
                ..row
            }
        }
        _ => row,
    }
}
