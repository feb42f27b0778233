use super::orders::describe_open_order;
use crate::arguments::AccountArguments;
use crate::context::Context;
use crate::report::{Report, print_notice};
use crate::session::Session;
use crate::submission::describe_receipt;
use anyhow::{Result, ensure};
use qcx_client::{Account, ClientError, Execution};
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
    let (status, execution, has_outcome) =
        fetch_status(session, &account, shard, Authorizer::Account, id)?;
    ensure!(
        has_outcome
            || !fetch_status(session, &account, shard, Authorizer::AccountManagement, id)?.2,
        "ID {id} is ambiguous: no order has used it, but a withdrawal, transfer or key change has; \
         repeat that command with --id {id} to get its outcome"
    );
    let detailed = match status {
        OrderStatus::Open(_) => {
            session.read_shard(shard, || account.find_open_order(shard, id))?.value
        }
        _ => None,
    };
    let (state, text, order) = match status {
        _ if let Some(detailed) = detailed => session.format_values(shard, |formatter| {
            let order = detailed.order;
            let trigger = detailed.stop_order.map_or("", |_| ", and waits for its stop price");
            let quantity = formatter.format_quantity(order.pair, order.open_quantity);
            (
                "open",
                format!("is open with quantity {quantity}{trigger}"),
                Some(describe_open_order(formatter, &detailed)),
            )
        })?,
        OrderStatus::Unused => ("unused", "has not executed yet".to_owned(), None),
        OrderStatus::BelowFloor => {
            ("unusable", "has not executed, and is too low to execute now".to_owned(), None)
        }
        OrderStatus::Open(_) | OrderStatus::Closed => ("closed", "is closed".to_owned(), None),
    };
    let report =
        Report::new(format!("ID {id} {text}"), json!({"id": id, "state": state, "order": order}));
    let Some(execution) = execution else { return Ok(report) };
    let Report { text, json, .. } = describe_receipt(session, &execution);
    Ok(report.merge(". Its original outcome:\n", Report::new(text, json!({"outcome": json}))))
}

/// The last value says whether the ID has an outcome, which may be pruned.
fn fetch_status(
    session: &Session,
    account: &Account,
    shard: ShardId,
    authorizer: Authorizer,
    id: OrderNumber,
) -> Result<(OrderStatus, Option<Execution>, bool)> {
    match session.read_shard(shard, || account.get_event_status(shard, authorizer, id))?.value {
        status @ (OrderStatus::Unused | OrderStatus::BelowFloor) => Ok((status, None, false)),
        status => match session.fetch_outcome(account, shard, authorizer, id) {
            Err(error) if error.downcast_ref().is_some_and(ClientError::is_pruned) => {
                print_notice(format_args!("warning: the original outcome of ID {id} is pruned"));
                Ok((status, None, true))
            }
            result => result.map(|execution| {
                let has_outcome = execution.is_some();
                (status, execution, has_outcome)
            }),
        },
    }
}
