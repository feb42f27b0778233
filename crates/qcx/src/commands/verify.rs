use super::credit_transfer::fetch_debits;
use crate::context::Context;
use crate::decimals::ShardFormatter;
use crate::describe::{describe_certificate, describe_update};
use crate::failure::{Failure, FailureKind};
use crate::json_file::read_json;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Result, ensure};
use qcx_client::{ClientError, Wait};
use qcx_config::KeyFile;
use qcx_protocol::custody::{MAX_LISTED_WITHDRAWALS, compute_withdrawal_digest};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::{AccountUpdate, Outcome, Record};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::{Committee, CommitteeChain, Digest, Epoch, OrderNumber};
use serde_json::json;
use std::path::PathBuf;

/// Verify a saved receipt offline, from the genesis file alone
///
/// A committee.toml beside the genesis file, or --online, exposes a forked chain of committees and
/// retired signers. A valid receipt may certify a rejection. Before paying a withdrawal, use
/// --withdrawal.
#[derive(clap::Args)]
pub struct Arguments {
    /// A file saved with --receipt
    #[arg(value_name = "RECEIPT")]
    receipt_path: PathBuf,
    /// The trusted genesis file [default: <cluster>/genesis.toml]
    #[arg(long = "genesis", value_name = "FILE")]
    genesis_path: Option<PathBuf>,
    /// Fail unless the receipt certifies an executed withdrawal, and print its unique ID
    #[arg(long = "withdrawal", requires = "confirmation")]
    is_withdrawal: bool,
    /// A custodian's key, with which the withdrawal is confirmed in the venue's history
    #[arg(long = "key", value_name = "FILE", group = "confirmation", requires = "is_withdrawal")]
    key_path: Option<PathBuf>,
    /// Instead of --key, trust that committee.toml is current, and fail if the signers are retired
    #[arg(long = "offline", group = "confirmation", requires = "is_withdrawal")]
    is_offline: bool,
    /// Ask the nodes of --cluster for the current committee, instead of trusting the local files
    #[arg(long = "online", conflicts_with = "is_offline")]
    is_online: bool,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let (genesis, committee_path) = match &arguments.genesis_path {
        Some(path) => (qcx_config::load_genesis(path)?, qcx_config::get_committee_path(path)),
        None => (context.load_genesis()?, context.get_committee_path()),
    };
    let chain = qcx_config::load_committees(&committee_path, &genesis)?;
    let path = &arguments.receipt_path;
    let to_failure = |cause: String| {
        Failure::new(FailureKind::InvalidReceipt, format!("{} {cause}", path.display()))
    };
    let receipt: Receipt =
        read_json(path)?.map_err(|error| to_failure(format!("is not a receipt: {error}")))?;
    let cluster_id = chain.latest().cluster_id;
    let is_online = arguments.is_online || arguments.key_path.is_some();
    let session = is_online.then(|| Session::open(context)).transpose()?;
    let current = match &session {
        Some(session) => fetch_committee(session, &receipt, cluster_id)?,
        None => chain.latest().clone(),
    };
    let has_current_signers = verify_signers(&receipt, chain, &current)
        .map_err(|error| to_failure(format!("is not valid for cluster {cluster_id}: {error}")))?;

    let formatter = match session.as_ref().filter(|_| arguments.key_path.is_some()) {
        // The custodian needs the name of an asset that was listed after genesis.
        Some(session) => {
            session.fetch_listings(&[receipt.update.shard])?;
            session.get_formatter(receipt.update.shard)
        }
        None => ShardFormatter::from_genesis(&genesis, receipt.update.shard),
    };
    let epoch = current.epoch.max(receipt.committee_changes.len() as Epoch);
    let title = match (has_current_signers, is_online) {
        (true, true) => "Valid receipt".to_owned(),
        (true, false) => format!(
            "Valid receipt (committee of epoch {epoch}; --online checks that it is not retired)"
        ),
        (false, _) => {
            "Valid receipt, unless the retired keys that signed it have leaked".to_owned()
        }
    };
    let verdict = json!({
        "is_valid": true,
        "cluster_id": cluster_id,
        "latest_known_epoch": epoch,
        // Offline, only a retirement can be proved.
        "has_current_signers": (is_online || !has_current_signers).then_some(has_current_signers),
    });
    let report = Report::new(title, verdict)
        .merge("\n", describe_update(&formatter, &receipt.update))
        .merge("\n", describe_certificate(&genesis, &receipt));
    if !arguments.is_withdrawal {
        return Ok(report);
    }
    let (update, refuse) = (&receipt.update, |cause| to_failure(format!("{cause}; do not pay it")));
    let (number, digest, withdrawal) = describe_withdrawal(&formatter, update)
        .ok_or_else(|| refuse("does not certify an executed withdrawal"))?;
    if let Some((key_path, session)) = arguments.key_path.zip(session) {
        let key = KeyFile::load(&key_path)?.to_secret_key();
        match session.fetch_debit(update.shard, update.account, number, key.clone()) {
            Err(error) if error.downcast_ref().is_some_and(ClientError::is_pruned) => {
                let account = session.client.open_account(update.account, key);
                let listed = fetch_debits(&session, &account, update.shard)?.withdrawals;
                ensure!(
                    listed.contains(&digest),
                    "the withdrawal's batch is pruned, and the state of shard {} does not list it. \
                     The receipt is forged, or precedes rules version 6 or the account's last \
                     {MAX_LISTED_WITHDRAWALS} withdrawals",
                    update.shard
                );
            }
            debit => {
                let is_confirmed = debit?.is_some_and(|debit| debit.update == *update);
                ensure!(is_confirmed, refuse("is not in the venue's history"));
            }
        }
    }
    ensure!(
        has_current_signers || !arguments.is_offline,
        refuse("has retired signers and needs --key")
    );
    Ok(report.merge("\n", withdrawal))
}

/// Each node sends its committee changes first, and a quorum of nodes includes an honest one.
fn fetch_committee(session: &Session, receipt: &Receipt, cluster_id: Digest) -> Result<Committee> {
    let actual_id = session.client.cluster_id();
    ensure!(actual_id == cluster_id, "--cluster has ID {actual_id}, and --genesis {cluster_id}");
    session.connect_shard(receipt.update.shard)?;
    Ok(session.client.get_status().wait()?.committee)
}

/// Verifies `receipt`, and returns whether two of its signers are in the latest known committee.
fn verify_signers(
    receipt: &Receipt,
    mut chain: CommitteeChain,
    current: &Committee,
) -> Result<bool> {
    receipt.verify(chain.get_committee(0)?)?;
    for (known, claimed) in chain.changes().iter().zip(&receipt.committee_changes) {
        let epoch = known.change.epoch;
        ensure!(
            known.change == claimed.change,
            "committee.toml has a different change for epoch {epoch}"
        );
    }
    chain.apply_changes(&receipt.committee_changes)?;
    let signers = chain.get_committee(receipt.committee_changes.len() as Epoch)?;
    let latest = match chain.get_committee(current.epoch) {
        Ok(known) => {
            ensure!(known == current, "the nodes have another committee in epoch {}", known.epoch);
            chain.latest()
        }
        Err(_) => current,
    };
    Ok(signers.has_current_signers(&receipt.certificate.signatures, latest))
}

/// A withdrawal is the only record of its update. Its ID is the same in every valid receipt of it,
/// whichever three operators signed.
fn describe_withdrawal(
    formatter: &ShardFormatter,
    update: &AccountUpdate,
) -> Option<(OrderNumber, Digest, Report)> {
    let [
        Record::Executed {
            sequence,
            event: Event { number, action, .. },
            outcome: Outcome::Applied,
        },
    ] = &update.records[..]
    else {
        return None;
    };
    let Action::Withdraw { asset, amount, address } = action else { return None };
    let digest = compute_withdrawal_digest(*sequence, *number, *asset, *amount, address);
    let (id, asset) = (format!("{}-{sequence}", update.shard), formatter.format_asset(*asset));
    Some((
        *number,
        digest,
        Report::new(
            format!(
                "Withdrawal {id}: pay {amount} {asset} to {address:?}, unless {id} is already paid"
            ),
            json!({"withdrawal": {"id": id, "amount": amount, "asset": asset, "address": address}}),
        ),
    ))
}
