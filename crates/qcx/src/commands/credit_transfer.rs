use crate::context::Context;
use crate::json_file::read_json;
use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context as _, Result, ensure};
use qcx_client::{ClientError, Wait};
use qcx_protocol::condition::Condition;
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::Action;
use qcx_protocol::funds::RECENT_TRANSFER_COUNT;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::{AccountId, SecretKey, ShardId, compute_recovery_epoch};
use std::path::PathBuf;

/// Credit a transfer whose signers have been retired, with the custodians' approval
///
/// Retired keys could have forged the receipt. Before approving, each custodian must confirm the
/// debit in the source shard's history.
#[derive(clap::Args)]
pub struct Arguments {
    /// The debit's receipt, saved with `qcx transfer --receipt`
    #[arg(value_name = "RECEIPT")]
    debit_path: PathBuf,
    #[command(flatten)]
    proposal: ProposalArguments,
}

/// Returns the credit of `proof` that `shard` accepts until its next disaster recovery.
pub fn create_credit(
    session: &Session,
    shard: ShardId,
    proof: Box<TransferProof>,
) -> Result<Instruction> {
    let sequence = session.read_shard(shard, || session.client.get_controls(shard))?.sequence;
    let action = Action::ApprovedTransferIn(proof);
    Ok(match compute_recovery_epoch(sequence) {
        0 => action.into(),
        epoch => action.with_condition(Condition::RecoveryEpoch(epoch)),
    })
}

/// Fails unless the source shard has debited the transfer of `proof`. `key` is a custodian's.
pub fn confirm_debit(
    session: &Session,
    destination: ShardId,
    account: AccountId,
    proof: &TransferProof,
    key: &SecretKey,
) -> Result<()> {
    let (source, header) = (proof.source, proof.certificate.header);
    let error = match session.fetch_debit(source, account, proof.number, key.clone()) {
        Ok(debit) => {
            // The destination checks that the proof's fields lead to this header.
            ensure!(
                debit.is_some_and(|debit| debit.certificate.header == header),
                "the history of shard {source} does not have this debit; its receipt is forged"
            );
            return Ok(());
        }
        Err(error) => error,
    };
    // A recovery can lose the batches before a move. The moved state then still has their debits.
    let is_pruned = error.downcast_ref().is_some_and(ClientError::is_pruned);
    let groups = session.client.get_status().wait()?.shard_groups;
    if !is_pruned || groups.get(usize::from(source.0)) == Some(&header.group) {
        return Err(error);
    }
    let account = session.client.open_account(account, key.clone());
    let is_listed = session.read_shard(source, || account.has_recent_debit(destination, proof)).context(
        "the debit's batch is pruned, and confirming it in the shard's state needs rules version 6",
    )?;
    ensure!(
        is_listed,
        "the debit's batch is pruned, and the state of shard {source} does not list it; its receipt \
         is forged, or it is a return, or refunded, or not among the account's last {RECENT_TRANSFER_COUNT} debits"
    );
    Ok(())
}

pub fn run(context: &Context, Arguments { debit_path, proposal }: Arguments) -> Result<Report> {
    let describe_error =
        || format!("{} is not the receipt of a transfer's debit", debit_path.display());
    let receipt: Receipt = read_json(&debit_path)?.with_context(describe_error)?;
    let (shard, proof) = TransferProof::from_receipt(&receipt).with_context(describe_error)?;
    let session = &Session::open(context)?;
    let action = create_credit(session, shard, Box::new(proof))?;
    proposal.propose_action(session, shard, receipt.update.account, action)
}
