use super::deposit::create_deposit;
use super::register::create_registration;
use crate::arguments::ShardArguments;
use crate::context::Context;
use crate::proposal_arguments::{ProposalArguments, ProposedAction};
use crate::proposal_file::ProposalFile;
use crate::registry::OwnerKeys;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context as _, Result, ensure};
use qcx_protocol::{AccountId, Amount, AssetId, PublicKey, ShardId};
use qcx_workload::{Field, parse_shard, read_table};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Keeps the approved proposal within `MAX_PROPOSAL_BYTES`.
const MAX_ROW_COUNT: usize = 50_000;
const COLUMNS: [&str; 6] = ["account", "owner_key", "asset", "amount", "shard", "pair"];

/// Register and fund many accounts from a CSV file, with one round of the custodians' approvals
///
/// An account with an owner_key is registered in shard 0 and in every shard that its rows name. If
/// that is rejected, it gets no deposit there. Leave owner_key empty to fund a registered account.
///
/// The events' IDs come from the clock, so repeat an onboarding with `qcx submit FILE`. --id is
/// accepted only if each account has one event in a shard.
#[derive(clap::Args)]
#[command(after_help = "The file, in which a `pair` column can replace `shard`:
  account,owner_key,shard,asset,amount
  7,PUBLIC_KEY,0,USD,100000
  7,,0,BTC,2

Example:
  qcx onboard accounts.csv --propose onboard.json")]
pub struct Arguments {
    #[arg(value_name = "CSV_FILE", required_unless_present = "renewed_path")]
    table_path: Option<PathBuf>,
    /// Propose the events of an expired proposal again. Each keeps its ID, so it executes only once
    #[arg(long = "renew", value_name = "PROPOSAL", conflicts_with_all = ["table_path", "id"])]
    renewed_path: Option<PathBuf>,
    #[command(flatten)]
    proposal: ProposalArguments,
}

#[derive(Default)]
struct AccountPlan {
    owner_key: Option<PublicKey>,
    deposits: BTreeMap<ShardId, BTreeMap<AssetId, Amount>>,
}

fn resolve_shard(session: &Session, shard: Field<'_>, pair: Field<'_>) -> Result<ShardId, String> {
    let selection = ShardArguments {
        pair: (!pair.is_empty()).then(|| pair.require_text().map(str::to_owned)).transpose()?,
        shard: (!shard.is_empty()).then(|| parse_shard(shard)).transpose()?,
    };
    match selection.resolve_shards(session).map_err(|error| format!("{error:#}"))?[..] {
        [selected] if selection.shard.is_none_or(|shard| shard == selected) => Ok(selected),
        [selected] => Err(shard.describe_error(format_args!("the pair is in shard {selected}"))),
        _ => Err("escrow is held per shard, so the row needs a shard or a pair".to_owned()),
    }
}

impl AccountPlan {
    fn add_row(&mut self, session: &Session, fields: [Field<'_>; 6]) -> Result<(), String> {
        let [_, owner_key, asset, amount, shard, pair] = fields;
        if !owner_key.is_empty() {
            let key: PublicKey = owner_key
                .require_text()?
                .parse()
                .map_err(|error| owner_key.describe_error(error))?;
            if *self.owner_key.get_or_insert(key) != key {
                return Err(
                    owner_key.describe_error("an earlier row gives the account another key")
                );
            }
        }
        let shard = resolve_shard(session, shard, pair)?;
        let deposits = self.deposits.entry(shard).or_default();
        if asset.is_empty() && amount.is_empty() {
            return Ok(());
        }
        let asset_id = (session.resolve_asset(shard, asset.require_text()?))
            .map_err(|error| format!("{error:#}"))?;
        match deposits.insert(asset_id, amount.parse_amount()?) {
            Some(_) => {
                Err(asset.describe_error("an earlier row has the same account, shard and asset"))
            }
            None => Ok(()),
        }
    }
}

fn read_actions(session: &Session, table_path: &Path) -> Result<Vec<ProposedAction>> {
    let (mut plans, mut row_count) = (BTreeMap::<AccountId, AccountPlan>::new(), 0);
    read_table(table_path, COLUMNS, 4, |fields| {
        row_count += 1;
        if row_count > MAX_ROW_COUNT {
            return Err(format!(
                "the file has more than {MAX_ROW_COUNT} rows; split it by account"
            ));
        }
        plans.entry(AccountId(fields[0].parse_unsigned()?)).or_default().add_row(session, fields)
    })?;
    let funded_plans = plans.iter().filter(|(_, plan)| plan.owner_key.is_none());
    let targets = funded_plans
        .flat_map(|(&account, plan)| plan.deposits.keys().map(move |&shard| (shard, account)));
    let owners = OwnerKeys::fetch(session, &Vec::from_iter(targets));
    let (mut actions, path) = (Vec::new(), table_path.display());
    for (account, AccountPlan { owner_key, deposits }) in plans {
        for (shard, amounts) in deposits {
            ensure!(
                owner_key.is_some() || !amounts.is_empty(),
                "{path}: account {account} has no owner_key, and no deposit in shard {shard}"
            );
            let recipient = owner_key.map_or_else(|| owners.find_recipient(shard, account), Ok);
            let recipient = recipient.with_context(|| {
                format!("{path}: cannot name the recipient of the rows without owner_key")
            })?;
            let registration = owner_key.map(create_registration);
            let deposits =
                amounts.into_iter().map(|(asset, amount)| create_deposit(asset, amount, recipient));
            actions.extend(
                registration.into_iter().chain(deposits).map(|action| (shard, account, action)),
            );
        }
    }
    ensure!(!actions.is_empty(), "{path} has no data row");
    Ok(actions)
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let Arguments { table_path, renewed_path, proposal } = arguments;
    let session = &Session::open(context)?;
    if let Some(path) = renewed_path {
        return proposal.renew_file(session, ProposalFile::load(&path, session.genesis())?);
    }
    let table_path = table_path.expect("clap requires CSV_FILE without --renew");
    proposal.propose_actions(session, read_actions(session, &table_path)?)
}
