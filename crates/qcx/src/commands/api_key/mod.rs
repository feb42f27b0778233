mod change;

use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::describe::list_scopes;
use crate::report::Report;
use crate::session::Session;
use crate::submission::SenderArguments;
use anyhow::Result;
use change::KeyChange;
use qcx_client::Account;
use qcx_protocol::PublicKey;
use qcx_protocol::event::{ApiKey, Scopes};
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
            KeyChange::new(session, &change, Some(Scopes { read, trade, withdraw }))?.execute()
        }
        Command::Revoke(change) => KeyChange::new(session, &change, None)?.execute(),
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
