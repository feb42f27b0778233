use crate::context::Context;
use crate::decimals::ShardFormatter;
use crate::describe::{describe_certificate, describe_update};
use crate::failure::{Failure, FailureKind};
use crate::json_file::read_json;
use crate::report::Report;
use anyhow::Result;
use qcx_protocol::Committee;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::{AccountUpdate, Outcome, Record};
use qcx_protocol::receipt::Receipt;
use serde_json::json;
use std::path::PathBuf;

/// Verify a saved receipt offline, from the genesis file alone
///
/// A valid receipt may certify a rejection. Before paying a withdrawal, use --withdrawal.
#[derive(clap::Args)]
pub struct Arguments {
    /// A file saved with --receipt
    #[arg(value_name = "RECEIPT")]
    receipt_path: PathBuf,
    /// The trusted genesis file [default: <cluster>/genesis.toml]
    #[arg(long = "genesis", value_name = "FILE")]
    genesis_path: Option<PathBuf>,
    /// Fail unless the receipt certifies an executed withdrawal, and print its unique ID
    #[arg(long = "withdrawal")]
    is_withdrawal: bool,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let genesis = match &arguments.genesis_path {
        Some(path) => qcx_config::load_genesis(path)?,
        None => context.load_genesis()?,
    };
    let committee = Committee::from_genesis(&genesis);
    let path = &arguments.receipt_path;
    let to_failure = |cause: String| {
        Failure::new(FailureKind::InvalidReceipt, format!("{} {cause}", path.display()))
    };
    let receipt: Receipt =
        read_json(path)?.map_err(|error| to_failure(format!("is not a receipt: {error}")))?;
    let cluster_id = committee.cluster_id;
    receipt
        .verify(&committee)
        .map_err(|error| to_failure(format!("is not valid for cluster {cluster_id}: {error}")))?;

    let formatter = ShardFormatter::from_genesis(&genesis, receipt.update.shard);
    let report = Report::new("Valid receipt", json!({"is_valid": true, "cluster_id": cluster_id}))
        .merge("\n", describe_update(&formatter, &receipt.update))
        .merge("\n", describe_certificate(&genesis, &receipt));
    if !arguments.is_withdrawal {
        return Ok(report);
    }
    let withdrawal = describe_withdrawal(&formatter, &receipt.update).ok_or_else(|| {
        to_failure("does not certify an executed withdrawal; do not pay it".to_owned())
    })?;
    Ok(report.merge("\n", withdrawal))
}

/// A withdrawal is the only record of its update. Its ID is the same in every valid receipt of it,
/// whichever three operators signed.
fn describe_withdrawal(formatter: &ShardFormatter, update: &AccountUpdate) -> Option<Report> {
    let [Record::Executed { sequence, event: Event { action, .. }, outcome: Outcome::Applied }] =
        &update.records[..]
    else {
        return None;
    };
    let Action::Withdraw { asset, amount, address } = action else { return None };
    let (id, asset) = (format!("{}-{sequence}", update.shard), formatter.format_asset(*asset));
    Some(Report::new(
        format!(
            "Withdrawal {id}: pay {amount} {asset} to {address:?}, unless {id} is already paid"
        ),
        json!({"withdrawal": {"id": id, "amount": amount, "asset": asset, "address": address}}),
    ))
}
