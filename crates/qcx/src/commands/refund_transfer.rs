use super::transfer::{describe_credit, resolve_shard};
use crate::arguments::AccountArguments;
use crate::context::Context;
use crate::failure::{Failure, FailureKind};
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context as _, Result};
use qcx_client::{ClientError, SubmissionFailure, Wait};
use qcx_protocol::OrderNumber;
use qcx_protocol::event::Authorizer;

/// Undo a transfer that its destination has not credited
///
/// The destination returns the transfer, and the source credits the amount, exactly once. The
/// destination needs neither the account nor the asset. An interrupted command can be repeated.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  qcx refund-transfer 17 --from BTC-USD --account 1")]
pub struct Arguments {
    /// The ID of the transfer's debit
    id: OrderNumber,
    /// The transfer's source: a shard number, or a pair that the shard lists
    #[arg(long = "from", value_name = "SHARD")]
    source: String,
    #[command(flatten)]
    account: AccountArguments,
}

pub fn run(context: &Context, Arguments { id, source, account }: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let (source, account) = (resolve_shard(session, &source)?, account.open_account(session)?);
    let debit = session
        .read_shard(source, || account.get_outcome(source, Authorizer::AccountManagement, id))?
        .with_context(|| format!("shard {source} has no transfer with ID {id}"))?;
    match account.refund_transfer(&debit.to_receipt()).wait() {
        Err(error)
            if error.is_outcome_unknown() || matches!(error, ClientError::ReadTimeout(_)) =>
        {
            let message = "the refund is not confirmed; repeat the command";
            Err(Failure::new(FailureKind::UnknownOutcome, message).into())
        }
        Err(error @ ClientError::TransferRejected { .. }) => {
            Err(Failure::new(FailureKind::Rejected, error).into())
        }
        Err(ClientError::Submission {
            failure: failure @ (SubmissionFailure::Expired { .. } | SubmissionFailure::NotSent),
            ..
        }) => {
            let message = format!("the refund is not complete: {failure}; repeat the command");
            Err(Failure::new(FailureKind::UnknownOutcome, message).into())
        }
        result => Ok(describe_credit(session, &result?)),
    }
}
