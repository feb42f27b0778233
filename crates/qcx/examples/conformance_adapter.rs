//! The Rust SDK's adapter for the suite in `conformance/`. It reads one JSON call per line, runs
//! the calls concurrently, and prints each answer with its call's `id`.

use anyhow::Result;
use clap::Parser;
use qcx_client::*;
use qcx_config::{KeyFile, load_genesis, load_topology};
use qcx_protocol::event::{Action, Event, Order, Side, TimeInForce};
use qcx_protocol::outcome::Outcome;
use qcx_protocol::{AccountId, OrderNumber, Quantity};
use serde::Deserialize;
use serde_json::{Value, json};
use std::path::PathBuf;
use std::time::Duration;

#[derive(Parser)]
struct Arguments {
    cluster_directory: PathBuf,
    account: u64,
    timeout_s: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Place,
    Replace,
    Cancel,
    Withdraw,
    Transfer,
    Read,
}

#[derive(Deserialize)]
struct Call {
    id: u64,
    kind: Kind,
    number: OrderNumber,
    target: OrderNumber,
    pair: String,
    destination_pair: String,
    side: Side,
    price: String,
    quantity: String,
    time_in_force: TimeInForce,
    stop_price: Option<String>,
    take_profit_price: Option<String>,
}

fn execute_call(client: &Client, account: &Account, call: &Call) -> Result<Value> {
    let Call { number, target, time_in_force, .. } = *call;
    let pair = client.find_pair(&call.pair).wait()?;
    let (shard, amount) = (pair.shard, call.quantity.parse()?);
    let asset = client.find_asset(shard, "USD").wait()?;
    let order = pair.create_limit_order(call.side, &call.price, &call.quantity)?;
    let order = Order { time_in_force, ..order };
    let action = match call.kind {
        Kind::Place => {
            let parse = |price: &Option<String>| {
                price.as_ref().map(|text| pair.parse_price(text)).transpose()
            };
            let stop_prices = parse(&call.stop_price)?.zip(Some(parse(&call.take_profit_price)?));
            Action::new_placement(order, stop_prices, None)
        }
        Kind::Replace => Action::Replace { target, order },
        Kind::Cancel => Action::Cancel { pair: pair.pair, target },
        Kind::Withdraw => {
            let pending = account.withdraw_funds(number, shard, asset, amount, "address".into());
            return Ok(describe_execution(&pair, &pending.wait()?));
        }
        Kind::Transfer => {
            let destination = client.find_pair(&call.destination_pair).wait()?.shard;
            let transfer = Transfer { number, source: shard, destination, asset, amount };
            return Ok(describe_execution(&pair, &account.transfer_escrow(transfer).wait()?.0));
        }
        Kind::Read => {
            let orders = account.list_open_orders(shard).wait()?.value;
            let order = orders.iter().find(|order| order.number == target);
            let quantity = order.map_or(Quantity(0), |order| order.open_quantity);
            let values = json!({"open_quantity": pair.format_quantity(quantity)});
            return Ok(json!({"status": "final", "values": values}));
        }
    };
    let event = Event::new(number, action);
    let execution = account.submit_event(shard, event.clone()).wait()?;
    if *execution.event() != event {
        return Ok(json!({"status": "conflict"}));
    }
    Ok(describe_execution(&pair, &execution))
}

fn describe_execution(pair: &Pair, execution: &Execution) -> Value {
    let mut values = json!({"sequence": execution.sequence(), "reason": null});
    match execution.outcome() {
        Outcome::Rejected(reason) => values["reason"] = json!(reason),
        Outcome::Placed { fills, open_quantity, .. } => {
            let fills = fills
                .iter()
                .map(|fill| [pair.format_price(fill.price), pair.format_quantity(fill.quantity)]);
            values["fills"] = fills.collect();
            values["cause"] = json!(execution.get_remainder_cause());
            values["open_quantity"] = pair.format_quantity(*open_quantity).into();
        }
        _ => {}
    }
    json!({"status": "final", "values": values})
}

fn describe_error(error: anyhow::Error) -> Value {
    use SubmissionFailure::{Expired, NotSent};
    let status = match error.downcast_ref::<ClientError>() {
        Some(error) if error.is_outcome_unknown() => "unknown",
        Some(ClientError::Submission { failure: Expired { .. }, .. }) => "not_executed",
        Some(ClientError::Submission { failure: NotSent, .. } | ClientError::ReadTimeout(_)) => {
            "unavailable"
        }
        _ => "error",
    };
    json!({"status": status, "message": error.to_string()})
}

fn main() -> Result<()> {
    let Arguments { cluster_directory, account, timeout_s } = Arguments::parse();
    let genesis = load_genesis(&cluster_directory.join("genesis.toml"))?;
    let topology = load_topology(&cluster_directory.join("topology.toml"))?;
    let key = KeyFile::load(&cluster_directory.join(format!("keys/account-{account}.key")))?;
    let client = Client::new(&genesis, &topology, ClientConfig::default())?;
    let client = client.with_timeout(Duration::from_secs(timeout_s));
    let account = client.open_account(AccountId(account), key.to_secret_key());
    for line in std::io::stdin().lines() {
        let call: Call = serde_json::from_str(&line?)?;
        let (client, account) = (client.clone(), account.clone());
        std::thread::spawn(move || {
            let mut answer = execute_call(&client, &account, &call).unwrap_or_else(describe_error);
            answer["id"] = call.id.into();
            println!("{answer}");
        });
    }
    Ok(())
}
