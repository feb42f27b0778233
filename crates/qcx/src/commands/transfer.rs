use super::register::register_local_account;
use crate::context::Context;
use crate::failure::{Failure, FailureKind};
use crate::report::Report;
use crate::report::print_notice;
use crate::session::Session;
use crate::submission::{SenderArguments, describe_receipt};
use anyhow::{Result, bail, ensure};
use qcx_client::{Account, ClientError, Execution, SubmissionFailure, Transfer, Wait};
use qcx_protocol::event::Action;
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::{Amount, ShardId};
use serde_json::json;

/// Move an account's escrow from one shard to another
///
/// The source shard debits the amount, and its receipt makes the destination credit it, exactly
/// once. Repeating an interrupted transfer with its --id completes it. An API key needs the read scope,
/// and the withdraw scope unless it is a grant with the trade scope.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  qcx transfer 5000 USD --from BTC-USD --to SOL-USD --account 1")]
pub struct Arguments {
    /// A decimal amount
    amount: Amount,
    /// Asset name, such as USD
    asset: String,
    /// The source: a shard number, or a pair that the shard lists
    #[arg(long = "from", value_name = "SHARD")]
    source: String,
    /// The destination: a shard number, or a pair that the shard lists
    #[arg(long = "to", value_name = "SHARD")]
    destination: String,
    #[command(flatten)]
    sender: SenderArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let Arguments { amount, asset: asset_name, source, destination, sender } = arguments;
    let session = &Session::open(context)?;
    let (source, destination) =
        (resolve_shard(session, &source)?, resolve_shard(session, &destination)?);
    ensure!(
        source != destination,
        "--from and --to both select shard {source}, whose pairs share escrow"
    );
    let asset = session.resolve_asset(source, &asset_name)?;
    if session.context.is_local_cluster() && sender.account.key_path.is_none() {
        register_local_account(session, destination, sender.account.account)?;
    }

    let debit = sender.create_submission(
        session,
        source,
        Action::TransferOut { destination, asset, amount },
    )?;
    let id = debit.event.number;
    let transfer = Transfer { number: id, source, destination, asset, amount };
    session.connect_shard(source)?;
    match debit.account.prepare_transfer(&transfer).wait() {
        Ok(Some(_)) => {}
        Ok(None) => ensure!(
            session.resolve_asset(destination, &asset_name)? == asset,
            "shards {source} and {destination} list {asset_name} under different asset IDs"
        ),
        Err(error) => bail!(convert_check_error(error, &transfer, sender.event.id.is_some())),
    }
    print_notice(format_args!("If this command is interrupted, repeat it with --id {id}"));
    let (report, receipt) = debit.execute(session, sender.event.receipt_path.as_deref())?;
    if report.failure.is_some() {
        return Ok(report);
    }
    let credit = credit_transfer(session, &debit.account, &receipt).map_err(|error| match error
        .downcast_ref()
    {
        Some(ClientError::TransferRejected { reason: RejectReason::TransferReturned, .. }) => {
            Failure::new(
                FailureKind::Rejected,
                format!("{error}; `qcx refund-transfer {id}` completes the refund"),
            )
        }
        _ => Failure {
            kind: FailureKind::UnknownOutcome,
            message: format!(
                "shard {source} debited the amount, but the credit in shard {destination} is not \
             confirmed: {error:#}. Complete the transfer by repeating the command with --id {id}, \
             or undo it with `qcx refund-transfer {id}`"
            ),
            id: Some(id),
        },
    })?;
    Ok(report.merge("\n", Report::new(credit.text, json!({"credit": credit.json}))))
}

fn convert_check_error(error: ClientError, transfer: &Transfer, may_be_repeated: bool) -> Failure {
    let Transfer { source, destination, .. } = transfer;
    match error {
        ClientError::Submission { failure: SubmissionFailure::OutcomeInaccessible, .. } => {
            Failure::new(
                if may_be_repeated { FailureKind::UnknownOutcome } else { FailureKind::Error },
                format!(
                    "this run sent nothing: the key needs the read scope in shard {source} to resume a transfer"
                ),
            )
        }
        ClientError::ReadTimeout(cause) => Failure::new(
            FailureKind::Unavailable,
            format!("cannot read shard {destination} or shard {source}: {cause}"),
        ),
        _ if error.is_pruned() => Failure::new(FailureKind::UnknownOutcome, error),
        _ if error.is_outcome_unknown() => Failure::new(
            FailureKind::Unavailable,
            format!("shard {source} did not answer the lookup of the transfer's ID"),
        ),
        _ => Failure::new(
            FailureKind::Error,
            format!("cannot transfer to shard {destination}: {error}"),
        ),
    }
}

pub(super) fn resolve_shard(session: &Session, text: &str) -> Result<ShardId> {
    match text.parse() {
        Ok(shard) => session.check_shard(shard),
        Err(_) => session.resolve_pair_shard(text),
    }
}

/// The credit's own ID stays out of errors: repeating the command with it would debit again.
fn credit_transfer(session: &Session, account: &Account, receipt: &Receipt) -> Result<Report> {
    let credit = match account.credit_transfer(receipt).wait() {
        Err(error) if error.is_outcome_unknown() => bail!("no receipt arrived in time"),
        Err(ClientError::Submission { failure, .. }) => bail!(failure),
        result => result?,
    };
    Ok(describe_credit(session, &credit))
}

pub(super) fn describe_credit(session: &Session, credit: &Execution) -> Report {
    let shard = credit.update().update.shard;
    match credit.outcome() {
        Outcome::Rejected(RejectReason::TransferAlreadyCredited) => Report::new(
            format!("Shard {shard} has already credited the transfer"),
            json!({"shard": shard, "status": "already_credited"}),
        ),
        _ => describe_receipt(session, credit),
    }
}
