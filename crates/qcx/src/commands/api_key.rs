use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::describe::list_scopes;
use crate::failure::{Failure, FailureKind};
use crate::report::{Report, print_notice};
use crate::session::Session;
use crate::submission::{SenderArguments, submit_to_shards};
use anyhow::{Result, bail, ensure};
use qcx_client::{Account, ClientError, SubmissionFailure, Wait};
use qcx_protocol::event::Action;
use qcx_protocol::event::{ApiKey, Scopes};
use qcx_protocol::query::QueryError;
use qcx_protocol::{PublicKey, ShardId};
use serde_json::json;

/// Add, revoke or list an account's API keys
///
/// Without --pair or --shard, a key is a grant: it is valid in every shard that the account has or
/// enters later. Only the owner key may change keys.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  qcx api-key add $(qcx keygen bot.key) --scopes read,trade --account 1"
)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add a key, or replace its scopes
    Add {
        #[command(flatten)]
        change: ChangeArguments,
        /// What the key may do, separated by commas
        #[arg(long, required = true, value_delimiter = ',', ignore_case = true)]
        scopes: Vec<Scope>,
    },
    /// Revoke a key. Its open orders remain
    Revoke(ChangeArguments),
    /// List the owner key and the API keys
    List {
        #[command(flatten)]
        shard: ShardArguments,
        #[command(flatten)]
        account: AccountArguments,
    },
}

#[derive(clap::Args)]
struct ChangeArguments {
    /// The API key, as printed by `qcx keygen`
    public_key: PublicKey,
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    sender: SenderArguments,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Scope {
    /// Balances, orders, history and the account feed
    Read,
    /// Orders, cancellations and the dead-man switch. For a grant, also transfers
    Trade,
    /// Withdrawals and transfers
    Withdraw,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    match arguments.command {
        Command::Add { change, scopes } => {
            let [read, trade, withdraw] =
                [Scope::Read, Scope::Trade, Scope::Withdraw].map(|scope| scopes.contains(&scope));
            let api_key =
                ApiKey { key: change.public_key, scopes: Scopes { read, trade, withdraw } };
            change_key(session, &change, Action::SetKey(api_key))
        }
        Command::Revoke(change) => {
            change_key(session, &change, Action::RevokeKey { key: change.public_key })
        }
        Command::List { shard, account } => {
            let mut rows = Vec::new();
            for (shard, settings) in account.read_shards(session, &shard, Account::get_settings)? {
                rows.push(json!({"shard": shard, "key": settings.owner_key, "scopes": ["owner"]}));
                for ApiKey { key, scopes } in settings.api_keys {
                    rows.push(json!({"shard": shard, "key": key, "scopes": list_scopes(scopes)}));
                }
            }
            Ok(Report::from_rows("keys", &["shard", "key", "scopes"], rows))
        }
    }
}

fn change_key(session: &Session, change: &ChangeArguments, action: Action) -> Result<Report> {
    let ChangeArguments { public_key, shard, sender } = change;
    let account = sender.account.open_account(session)?;
    let is_affected = |shard| {
        let settings =
            session.read_shard(shard, async || match account.get_settings(shard).await {
                Err(ClientError::Query(QueryError::Unauthorized)) => Ok(None),
                result => result.map(Some),
            })?;
        let Some(settings) = settings else { return Ok(false) };
        anyhow::Ok(
            matches!(action, Action::SetKey(_))
                || settings.value.api_keys.iter().any(|api_key| api_key.key == *public_key)
                || sender.is_repetition(session, shard, action.authorizer())?,
        )
    };
    let shards = shard.resolve_shards(session)?;
    if sender.event.receipt_path.is_some() {
        let counts = shards.iter().map(|&shard| is_affected(shard).map(usize::from));
        let count = counts.sum::<Result<usize>>()?;
        ensure!(
            count <= 1,
            "--receipt needs one shard, but the change applies to {count}; pass --pair or --shard"
        );
    }
    let reports = submit_to_shards(&shards, |shard| {
        is_affected(shard)?
            .then(|| sender.submit_action(session, shard, action.clone()))
            .transpose()
    });
    // A failure in one shard must not keep the change from the others.
    let grant_result = match shards.first() {
        Some(&ShardId::REGISTRY) if session.list_shards().len() > 1 => {
            update_grant(&account, &action, shards.len() > 1).wait()
        }
        _ => Ok(()),
    };
    let reports = reports?;
    grant_result.map_err(|error| Failure::new(FailureKind::UnknownOutcome, error))?;
    if reports.is_empty() {
        sender.account.read_shards(session, shard, Account::get_settings)?;
        bail!("{public_key} is not an API key of account {}", sender.account.account);
    }
    Ok(Report::join("results", reports))
}

/// Extends the result of `action` in the registry to the shards that the account enters.
async fn update_grant(
    account: &Account,
    action: &Action,
    is_for_all_shards: bool,
) -> Result<(), ClientError> {
    let settings = match account.get_settings(ShardId::REGISTRY).await {
        Err(ClientError::Query(QueryError::Unauthorized)) => return Ok(()),
        result => result?.value,
    };
    match *action {
        // A repeated command must not restore a key that was changed since.
        Action::SetKey(api_key) if is_for_all_shards && settings.api_keys.contains(&api_key) => {
            match account.grant_api_key(api_key.key, api_key.scopes).await {
                Err(ClientError::Submission {
                    failure: SubmissionFailure::TagRefused(_), ..
                }) => {
                    print_notice("Before rules version 5, the key is valid only in these shards");
                    Ok(())
                }
                result => result,
            }
        }
        _ => account.update_entered_shards().await,
    }
}
