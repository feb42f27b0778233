use super::register::register_local_account;
use crate::arguments::ShardArguments;
use crate::context::Context;
use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use qcx_protocol::event::Action;
use qcx_protocol::{AccountId, Amount};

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
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    proposal: ProposalArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let Arguments { amount, asset, account, shard, proposal } = arguments;
    let session = &Session::open(context)?;
    let (shard, asset) = shard.resolve_asset(session, &asset)?;
    if proposal.proposal_path.is_none() && context.is_local_cluster() {
        register_local_account(session, shard, account)?;
    }
    proposal.propose_action(session, shard, account, Action::Deposit { asset, amount })
}
