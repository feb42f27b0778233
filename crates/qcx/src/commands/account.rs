use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::failure::{Failure, FailureKind};
use crate::proposal_arguments::ProposalArguments;
use crate::registry::fetch_registration;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use futures_util::stream::{FuturesUnordered, StreamExt};
use qcx_client::{Account, Wait};
use qcx_protocol::condition::Condition;
use qcx_protocol::controls::AccountControls;
use qcx_protocol::event::Action;
use qcx_protocol::{AccountId, Amount, PublicKey, ShardId, Timestamp};
use serde_json::json;

/// Freeze an account, replace its owner key or reverse a deposit, with the custodians' approval
#[derive(clap::Args)]
#[command(after_help = "Examples:
  qcx account freeze --account 7 --propose freeze.json
  qcx account set-owner-key PUBLIC_KEY --account 7 --propose owner.json
  qcx account reverse-deposit 900 USD --pair BTC-USD --account 7 --propose reversal.json")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Cancel the account's orders, and reject its orders, withdrawals and transfers
    ///
    /// It applies to every shard, unless you select one.
    Freeze(TargetArguments),
    /// End a freeze that was proposed earlier
    Unfreeze(TargetArguments),
    /// Replace a lost, stolen or wrongly registered owner key
    ///
    /// It also revokes all API keys and cancels all orders. It applies to every shard, unless you
    /// select one, and registers the account where it is not registered.
    SetOwnerKey {
        /// The new public key, as printed by `qcx keygen`
        owner_key: PublicKey,
        #[command(flatten)]
        target: TargetArguments,
    },
    /// Debit escrow that was deposited in error
    ///
    /// The amount must be available. If orders reserve it, freeze the account first.
    ReverseDeposit {
        /// A decimal amount
        amount: Amount,
        /// Asset name, such as USD
        asset: String,
        #[command(flatten)]
        target: TargetArguments,
    },
    /// Show the owner key in each shard, and whether the account is frozen
    #[command(mut_arg("key_path", |argument| argument.help("A key of the account or of a custodian")))]
    Status {
        #[command(flatten)]
        account: AccountArguments,
        #[command(flatten)]
        shard: ShardArguments,
    },
}

#[derive(clap::Args)]
struct TargetArguments {
    /// Account number
    #[arg(long, short)]
    account: AccountId,
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    proposal: ProposalArguments,
}

/// Returns at the first shard that has `account`, so that an unavailable one delays no replacement.
fn has_registration(session: &Session, account: AccountId) -> Result<bool, Failure> {
    let shards = session.list_shards().into_iter();
    let mut reads = FuturesUnordered::from_iter(
        shards.map(|shard| fetch_registration(session, shard, account)),
    );
    let mut result = Ok(false);
    while let Some(answer) = reads.next().wait() {
        match answer {
            Ok(true) => return Ok(true),
            Ok(false) => {}
            Err(error) => {
                let message = format!("cannot read whether account {account} exists: {error}");
                result = Err(Failure::new(FailureKind::Unavailable, message));
            }
        }
    }
    result
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let (session, proposed_at) = (&Session::open(context)?, Timestamp::ZERO);
    let (TargetArguments { account, shard, proposal }, action) = match arguments.command {
        Command::Freeze(target) => {
            (target, Action::SetFrozen { is_frozen: true, proposed_at }.into())
        }
        Command::Unfreeze(target) => {
            (target, Action::SetFrozen { is_frozen: false, proposed_at }.into())
        }
        Command::SetOwnerKey { owner_key, target } => {
            let action = Action::SetOwnerKey { owner_key, proposed_at };
            if has_registration(session, target.account)? {
                (target, action.with_condition(Condition::ExistingAccount))
            } else {
                // The event registers an unused number. The registry must order that, and every
                // shard must follow if the event replaces a concurrent registration there.
                let mut shards = target.shard.resolve_shards(session)?;
                if shards != [ShardId::REGISTRY] {
                    shards = session.list_shards();
                }
                return target.proposal.propose_in_shards(session, &shards, target.account, action);
            }
        }
        Command::ReverseDeposit { amount, asset, target } => {
            let (shard, asset) = target.shard.resolve_asset(session, &asset)?;
            let action = Action::ReverseDeposit { asset, amount };
            return target.proposal.propose_action(session, shard, target.account, action);
        }
        Command::Status { account, shard } => {
            let mut rows = Vec::new();
            for (shard, controls) in account.read_shards(session, &shard, Account::get_controls)? {
                let AccountControls { owner_key, is_frozen, .. } = controls;
                rows.push(json!({"shard": shard, "is_frozen": is_frozen, "owner_key": owner_key}));
            }
            return Ok(Report::from_rows("shards", &["shard", "is_frozen", "owner_key"], rows));
        }
    };
    proposal.propose_in_shards(session, &shard.resolve_shards(session)?, account, action)
}
