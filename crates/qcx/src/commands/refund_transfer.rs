use super::transfer::{describe_credit, resolve_shard};
use crate::arguments::AccountArguments;
use crate::context::Context;
use crate::failure::{Failure, FailureKind};
use crate::json_file::PendingFile;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context as _, Result, bail, ensure};
use futures_util::stream::{self, StreamExt};
use qcx_client::{Account, ClientError, SubmissionFailure, Wait};
use qcx_protocol::OrderNumber;
use qcx_protocol::event::Authorizer;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::transfer::{REFUND_INDEX_OFFSET, TransferProof};
use std::path::PathBuf;

const MAX_PENDING_LOOKUPS: usize = 16;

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
    /// Only save the receipt of an earlier return, for `qcx credit-transfer`
    #[arg(long = "save-return", value_name = "FILE")]
    return_path: Option<PathBuf>,
    #[command(flatten)]
    account: AccountArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let is_read_only = arguments.return_path.is_some();
    execute_command(context, arguments).map_err(|mut error| {
        if let Some(failure @ Failure { kind: FailureKind::Unavailable, .. }) = error.downcast_mut()
            && !is_read_only
        {
            failure.kind = FailureKind::UnknownOutcome;
            failure.message +=
                "\nThis run sent nothing, but an earlier one may have executed; repeat the command";
        }
        error
    })
}

fn execute_command(
    context: &Context,
    Arguments { id, source, return_path, account }: Arguments,
) -> Result<Report> {
    let session = &Session::open(context)?;
    let (source, account) = (resolve_shard(session, &source)?, account.open_account(session)?);
    let debit = session
        .read_shard(source, || account.get_outcome(source, Authorizer::AccountManagement, id))?
        .with_context(|| format!("shard {source} has no transfer with ID {id}"))?;
    if let Some(path) = return_path {
        ensure!(!path.try_exists()?, "{} exists", path.display());
        PendingFile::create(&path)?.write_json(&find_return(&account, &debit.to_receipt())?)?;
        let text = format!("`qcx credit-transfer {}` completes the refund", path.display());
        return Ok(Report::new(text, serde_json::json!({"path": path.to_string_lossy()})));
    }
    match account.refund_transfer(&debit.to_receipt()).wait() {
        Err(error @ ClientError::RefundIncomplete(_)) => {
            let message = format!("{error}; repeat the command");
            Err(Failure::new(FailureKind::UnknownOutcome, message).into())
        }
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
        Err(ClientError::Submission {
            failure: failure @ SubmissionFailure::Unauthorized, ..
        }) => bail!(
            "{failure}. If a committee change has not reached the destination, repeat the command \
             afterwards. If the debit's signers have been retired, the custodians must run `qcx \
             credit-transfer` with the debit's receipt, or for a returned transfer with the one from --save-return"
        ),
        result => Ok(describe_credit(session, &result?)),
    }
}

/// Searches the destination's feed, because a debit with retired signers cannot be returned again.
/// It begins at the latest update, so that a recent return needs no old history.
fn find_return(account: &Account, debit: &Receipt) -> Result<Receipt> {
    let (shard, debit) =
        TransferProof::from_receipt(debit).ok_or(ClientError::InvalidTransferReceipt)?;
    let summary = account.get_summary(shard).wait().with_context(|| {
        format!("cannot read the account in shard {shard}, in which it must be registered")
    })?;
    let indexes = (1..=summary.value.feed_index).rev();
    let mut updates = stream::iter(indexes)
        .map(|index| account.get_update(shard, index))
        .buffered(MAX_PENDING_LOOKUPS);
    while let Some(update) = updates.next().wait() {
        let receipt = update.map(|update| update.to_receipt()).map_err(|error| {
            let message = format!("cannot read the account's history in shard {shard}: {error}");
            Failure::new(FailureKind::Unavailable, message)
        })?;
        if TransferProof::from_receipt(&receipt).is_some_and(|(source, proof)| {
            source == debit.source && proof.transfer_index == REFUND_INDEX_OFFSET + debit.sequence
        }) {
            return Ok(receipt);
        }
    }
    bail!("shard {shard} has not returned the transfer")
}
