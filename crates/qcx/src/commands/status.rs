use super::orders::describe_open_order;
use crate::arguments::AccountArguments;
use crate::context::Context;
use crate::report::Report;
use crate::session::Session;
use crate::submission::describe_receipt;
use anyhow::Result;
use qcx_client::{Account, ClientError, Execution, ReadTimeout, SubmissionFailure};
use qcx_protocol::event::Authorizer;
use qcx_protocol::query::OrderStatus;
use qcx_protocol::{OrderNumber, ShardId};
use serde_json::json;

/// Show whether an order is open, and the outcome of its placement
#[derive(clap::Args)]
#[command(after_help = "Example:\n  qcx status 17 BTC-USD --account 2")]
pub struct Arguments {
    /// ID of an order, or of a cancellation or reduction
    #[arg(value_name = "ORDER_ID")]
    id: OrderNumber,
    /// The order's pair
    pair: String,
    #[command(flatten)]
    account: AccountArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let (id, shard) = (arguments.id, session.resolve_market(&arguments.pair)?.shard);
    let account = arguments.account.open_account(session)?;
    let status = session.read_shard(shard, || account.get_order_status(shard, id))?.value;
    let execution = match status {
        OrderStatus::Unused => None,
        _ => session.read_shard(shard, || fetch_outcome(&account, shard, id))?,
    };
    let (state, text, order) = match status {
        OrderStatus::Open(order) => session.format_values(shard, |formatter| {
            let quantity = formatter.format_quantity(order.pair, order.open_quantity);
            (
                "open",
                format!("is open with quantity {quantity}"),
                Some(describe_open_order(formatter, &order)),
            )
        })?,
        OrderStatus::Unused => ("unused", "has not executed yet".to_owned(), None),
        OrderStatus::BelowFloor if execution.is_none() => {
            ("unusable", "has not executed, and is too low to execute now".to_owned(), None)
        }
        OrderStatus::Closed | OrderStatus::BelowFloor => ("closed", "is closed".to_owned(), None),
    };
    let report =
        Report::new(format!("ID {id} {text}"), json!({"id": id, "state": state, "order": order}));
    let Some(execution) = execution else { return Ok(report) };
    let Report { text, json, .. } = describe_receipt(session, &execution);
    Ok(report.merge(". Its original outcome:\n", Report::new(text, json!({"outcome": json}))))
}

/// The SDK reports a lookup's failures as those of a submission.
async fn fetch_outcome(
    account: &Account,
    shard: ShardId,
    id: OrderNumber,
) -> Result<Option<Execution>, ClientError> {
    use SubmissionFailure::{BelowFloor, Unknown};
    match account.get_outcome(shard, Authorizer::Account, id).await {
        Err(ClientError::Submission { failure: BelowFloor, .. }) => Ok(None),
        Err(ClientError::Submission { failure: Unknown { last_refusal }, .. }) => {
            Err(ReadTimeout { last_refusal }.into())
        }
        result => result,
    }
}
