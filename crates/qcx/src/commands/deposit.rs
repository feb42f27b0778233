use super::register::register_local_account;
use crate::arguments::ShardArguments;
use crate::context::Context;
use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use qcx_protocol::condition::Condition;
use qcx_protocol::event::Action;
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
    /// Reject the deposit unless the account has this owner key in the shard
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
    if proposal.proposal_path.is_none() && owner_key.is_none() && context.is_local_cluster() {
        register_local_account(session, shard, account)?;
    }
    proposal.propose_action(session, shard, account, create_deposit(asset, amount, owner_key))
}

pub fn create_deposit(asset: AssetId, amount: Amount, owner_key: Option<PublicKey>) -> Action {
    let deposit = Action::Deposit { asset, amount };
    match owner_key {
        Some(key) => deposit.with_condition(Condition::OwnerKey(key)),
        None => deposit,
    }
}
