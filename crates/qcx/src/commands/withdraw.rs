use crate::arguments::ShardArguments;
use crate::context::Context;
use crate::report::Report;
use crate::report::print_notice;
use crate::session::Session;
use crate::submission::SenderArguments;
use anyhow::Result;
use qcx_protocol::Amount;
use qcx_protocol::event::Action;

/// Debit escrow and save the receipt against which the custodians pay
///
/// A custodian checks it with `qcx verify --withdrawal`. The default receipt file is
/// withdrawal-<ACCOUNT>-<SHARD>-<ID>.json.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  qcx withdraw 0.5 BTC --to bc1qexample --account 1")]
pub struct Arguments {
    /// A decimal amount
    amount: Amount,
    /// Asset name, such as BTC
    asset: String,
    /// The address that the custodians pay, up to 128 bytes
    #[arg(long = "to")]
    address: String,
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    sender: SenderArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let Arguments { amount, asset, address, shard, sender } = arguments;
    let session = &Session::open(context)?;
    let (shard, asset) = shard.resolve_asset(session, &asset)?;
    let submission =
        sender.create_submission(session, shard, Action::Withdraw { asset, amount, address })?;
    let (account, id) = (submission.account.id(), submission.event.number);
    let default_path = format!("withdrawal-{account}-{shard}-{id}.json");
    let receipt_path = sender.event.receipt_path.unwrap_or(default_path.into());
    print_notice(format_args!("If this command is interrupted, repeat it with --id {id}"));
    Ok(submission.execute(session, Some(&receipt_path))?.0)
}
