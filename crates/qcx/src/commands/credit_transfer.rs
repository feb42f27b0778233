use super::transfer::resolve_shard;
use crate::context::Context;
use crate::json_file::read_json;
use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context as _, Result, ensure};
use qcx_client::{Account, ClientError};
use qcx_config::KeyFile;
use qcx_protocol::condition::Condition;
use qcx_protocol::custody::{AccountDebits, DebitId, TransferState};
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::Action;
use qcx_protocol::funds::{RecentDebit, TransferId};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::{AccountId, OrderNumber, SecretKey, ShardId, compute_recovery_epoch};
use std::path::{Path, PathBuf};

/// Keeps a query far below the size limit of a client's frame.
const MAX_DEBITS_PER_QUERY: usize = 256;

/// Credit a transfer whose signers have been retired, with the custodians' approval
///
/// Retired keys could have forged the receipt. Before approving, each custodian must confirm the
/// debit in the source shard's history. If the receipt or that history is gone, --from takes the
/// account's oldest transfer in transit from the shard's state, and refunds it if it has been
/// returned. That needs rules version 6.
#[derive(clap::Args)]
pub struct Arguments {
    /// The debit's receipt, saved with `qcx transfer --receipt`
    #[arg(value_name = "RECEIPT", required_unless_present = "source", conflicts_with = "source")]
    debit_path: Option<PathBuf>,
    /// Instead of RECEIPT, the transfer's source: a shard number, or a pair that the shard lists
    #[arg(long = "from", value_name = "SHARD", requires_all = ["account", "key_path"])]
    source: Option<String>,
    /// With --from, the account number
    #[arg(long, short, conflicts_with = "debit_path")]
    account: Option<AccountId>,
    /// With --from, a custodian's key, which only reads the debits
    #[arg(long = "key", value_name = "FILE", conflicts_with = "debit_path")]
    key_path: Option<PathBuf>,
    /// With --from, the ID of the debit [default: the oldest in transit]
    #[arg(long = "debit", value_name = "ID", conflicts_with = "debit_path")]
    debit_number: Option<OrderNumber>,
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

/// `account` has a custodian's key.
pub fn fetch_debits(session: &Session, account: &Account, shard: ShardId) -> Result<AccountDebits> {
    let debits = session.read_shard(shard, || account.list_debits(shard)).with_context(|| {
        format!(
            "cannot read the debits in the state of shard {shard}, which needs a custodian's key \
             and nodes that have rules version 6"
        )
    })?;
    Ok(debits.value)
}

/// Returns the credit or refund of the oldest debit in transit from `source` that has `number`, or
/// any number for `None`, after the shard that executes it.
fn find_credit_in_state(
    session: &Session,
    account: &Account,
    source: ShardId,
    number: Option<OrderNumber>,
) -> Result<Option<(ShardId, TransferProof)>> {
    let mut debits = fetch_debits(session, account, source)?.transfers;
    debits.retain(|debit| number.is_none_or(|number| debit.number == number));
    let runs = debits.chunk_by(|left, right| left.destination == right.destination);
    for debits in runs.flat_map(|run| run.chunks(MAX_DEBITS_PER_QUERY)) {
        let to_id = |&RecentDebit { transfer_index, sequence, .. }| DebitId {
            transfer: TransferId { source, transfer_index },
            sequence,
        };
        let destination = debits[0].destination;
        let read = || account.get_transfer_states(destination, debits.iter().map(to_id).collect());
        let mut pairs = debits.iter().zip(session.read_shard(destination, read)?.value);
        let Some((debit, state)) = pairs.find(|&(_, state)| state != TransferState::Credited)
        else {
            continue;
        };
        session.fetch_listings(&[source])?;
        let directory = session.client.get_directory();
        let asset_name = (directory.get_asset_name(source, debit.asset))
            .with_context(|| format!("shard {source} does not list asset {}", debit.asset))?;
        let credit = TransferProof::from_listed_debit(source, debit, asset_name.to_owned());
        return Ok(Some(match state {
            TransferState::Returned => (source, credit.into_listed_refund(destination)),
            _ => (destination, credit),
        }));
    }
    Ok(None)
}

/// Fails unless the source shard has debited the transfer of `proof`. `key` is a custodian's.
pub fn confirm_debit(
    session: &Session,
    destination: ShardId,
    account: AccountId,
    proof: &TransferProof,
    key: &SecretKey,
) -> Result<()> {
    let source = proof.source;
    if proof.is_from_state() {
        let debit_shard = if proof.is_refund() { destination } else { source };
        let account = session.client.open_account(account, key.clone());
        let expected = find_credit_in_state(session, &account, debit_shard, Some(proof.number))?;
        ensure!(
            expected.is_some_and(|(shard, expected)| (shard, &expected) == (destination, proof)),
            "the state of shard {debit_shard} has no such transfer in transit; the proposal is \
             forged or outdated"
        );
        return Ok(());
    }
    // A later recovery relies on the proof's header, which only the history can confirm.
    let debit =
        session.fetch_debit(source, account, proof.number, key.clone()).map_err(|error| {
            if !error.downcast_ref().is_some_and(ClientError::is_pruned) {
                return error;
            }
            let debit_shard = if proof.is_refund() { destination } else { source };
            error.context(format!(
            "the receipt's batch is pruned; propose the credit from the state instead, with `qcx \
             credit-transfer --from {debit_shard} --account {account} --key FILE`"
        ))
        })?;
    // The destination checks that the proof's fields lead to this header.
    ensure!(
        debit.is_some_and(|debit| debit.certificate.header == proof.certificate.header),
        "the history of shard {source} does not have this debit; its receipt is forged"
    );
    Ok(())
}

fn read_credit(path: &Path) -> Result<(AccountId, (ShardId, TransferProof))> {
    let describe_error = || format!("{} is not the receipt of a transfer's debit", path.display());
    let receipt: Receipt = read_json(path)?.with_context(describe_error)?;
    let credit = TransferProof::from_receipt(&receipt).with_context(describe_error)?;
    Ok((receipt.update.account, credit))
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let Arguments { debit_path, source, account, key_path, debit_number, proposal } = arguments;
    let saved_credit = debit_path.as_deref().map(read_credit).transpose()?;
    let session = &Session::open(context)?;
    let (account, (shard, proof)) = match (saved_credit, source, account, key_path) {
        (Some(credit), ..) => credit,
        (None, Some(source), Some(id), Some(key_path)) => {
            let source = resolve_shard(session, &source)?;
            let key = KeyFile::load(&key_path)?.to_secret_key();
            let account = session.client.open_account(id, key);
            let credit = find_credit_in_state(session, &account, source, debit_number)?;
            let filter = debit_number.map(|id| format!(" with ID {id}")).unwrap_or_default();
            let describe_error =
                || format!("shard {source} lists no transfer in transit{filter} for account {id}");
            (id, credit.with_context(describe_error)?)
        }
        _ => unreachable!("clap requires RECEIPT, or --from with --account and --key"),
    };
    let action = create_credit(session, shard, Box::new(proof))?;
    proposal.propose_action(session, shard, account, action)
}
