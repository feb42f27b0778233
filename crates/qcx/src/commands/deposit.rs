use super::register::register_local_account;
use crate::arguments::ShardArguments;
use crate::context::Context;
use crate::proposal_arguments::ProposalArguments;
use crate::registry::OwnerKeys;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context as _, Result};
use qcx_protocol::condition::Condition;
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::{Action, Authorizer};
use qcx_protocol::{AccountId, Amount, AssetId, PublicKey};

/// Credit an account's escrow in a shard, with the custodians' approval
#[derive(clap::Args)]
#[command(after_help = "On a local cluster, which also registers the account:
  qcx deposit 100000 USD --pair BTC-USD --account 1

With independent custodians:
  qcx deposit 100000 USD --pair BTC-USD --account 1 --propose deposit.json
  qcx approve deposit.json --key custodian.key    (each custodian)
  qcx submit deposit.json --key custodian.key")]
pub struct Arguments {
    /// A decimal amount
    amount: Amount,
    /// Asset name, such as USD
    asset: String,
    /// Account number
    #[arg(long, short, env = "QCX_ACCOUNT")]
    account: AccountId,
    /// The recipient. The shard rejects the deposit if the account has another owner key
    /// [default: the key that the account has now]
    #[arg(long, value_name = "PUBLIC_KEY")]
    owner_key: Option<PublicKey>,
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    proposal: ProposalArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let Arguments { amount, asset, account, owner_key, shard, proposal } = arguments;
    let session = &Session::open(context)?;
    let (shard, asset) = shard.resolve_asset(session, &asset)?;
    proposal.check_destination(session)?;
    if proposal.proposal_path.is_none() && owner_key.is_none() && amount != Amount::ZERO {
        register_local_account(session, shard, account)?;
    }
    let deposit = Action::Deposit { asset, amount };
    let action = match owner_key {
        Some(owner_key) => create_deposit(asset, amount, owner_key),
        // A deposit of 0 only revokes the approvals of its ID.
        None if amount == Amount::ZERO => deposit.into(),
        // The shard returns the original outcome, whoever owns the account now.
        None if proposal
            .fetch_executed_action(session, Authorizer::Custodians, shard, account)?
            .is_some() =>
        {
            deposit.into()
        }
        None => {
            let owners = OwnerKeys::fetch(session, &[(shard, account)]);
            let owner_key = owners.find_recipient(shard, account);
            create_deposit(asset, amount, owner_key.context("name the recipient with --owner-key")?)
        }
    };
    proposal.propose_action(session, shard, account, action)
}

pub fn create_deposit(asset: AssetId, amount: Amount, owner_key: PublicKey) -> Instruction {
    Action::Deposit { asset, amount }.with_condition(Condition::OwnerKey(owner_key))
}
