use crate::context::Context;
use crate::json_file::read_json;
use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context as _, Result};
use qcx_protocol::condition::Condition;
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::Action;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::{ShardId, compute_recovery_epoch};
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

pub fn run(context: &Context, Arguments { debit_path, proposal }: Arguments) -> Result<Report> {
    let describe_error =
        || format!("{} is not the receipt of a transfer's debit", debit_path.display());
    let receipt: Receipt = read_json(&debit_path)?.with_context(describe_error)?;
    let (shard, proof) = TransferProof::from_receipt(&receipt).with_context(describe_error)?;
    let session = &Session::open(context)?;
    let action = create_credit(session, shard, Box::new(proof))?;
    proposal.propose_action(session, shard, receipt.update.account, action)
}
