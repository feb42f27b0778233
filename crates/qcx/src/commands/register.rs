use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::proposal_arguments::ProposalArguments;
use crate::registry::fetch_registration;
use crate::report::{Report, print_notice};
use crate::session::Session;
use crate::submission::EventArguments;
use anyhow::Result;
use qcx_protocol::condition::Condition;
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::Action;
use qcx_protocol::{AccountId, OrderNumber, PublicKey, ShardId, Timestamp};

/// `qcx load` sends the same event, so either command may come first.
const LOCAL_REGISTRATION_ID: OrderNumber = OrderNumber(0);

/// Register an account in a shard, with the custodians' approval
///
/// The proposal also registers the account in shard 0, which decides who owns the number.
/// On a local cluster, `qcx deposit` and `qcx transfer` register the account when necessary.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  qcx register PUBLIC_KEY --account 7 --pair BTC-USD --propose register.json"
)]
pub struct Arguments {
    /// The public key of the account's owner, as printed by `qcx keygen`
    owner_key: PublicKey,
    /// Account number
    #[arg(long, short)]
    account: AccountId,
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    proposal: ProposalArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let shard = arguments.shard.resolve_shard(session)?;
    let action = create_registration(arguments.owner_key);
    arguments.proposal.propose_action(session, shard, arguments.account, action)
}

pub fn create_registration(owner_key: PublicKey) -> Instruction {
    Action::Register { owner_key }.with_condition(Condition::ProposedAt(Timestamp::ZERO))
}

/// Registers an account of a local cluster under its default key, unless `shard` has it.
pub fn register_local_account(session: &Session, shard: ShardId, account: AccountId) -> Result<()> {
    if session.read_shard(shard, || fetch_registration(session, shard, account))? {
        return Ok(());
    }
    if shard != ShardId::REGISTRY {
        register_local_account(session, ShardId::REGISTRY, account)?;
    }
    let arguments = AccountArguments::new(account);
    let key_path = arguments.get_default_key_path(&session.context);
    let key = arguments.load_key(session)?;
    let owner_key = key.public_key();
    // A rejection means that a concurrent `qcx register` registered the account under another key.
    let event = EventArguments { id: Some(LOCAL_REGISTRATION_ID), receipt_path: None };
    let proposal = ProposalArguments {
        lifetime: std::time::Duration::from_hours(1),
        proposal_path: None,
        event,
    };
    let report =
        proposal.propose_action(session, shard, account, create_registration(owner_key))?;
    if report.failure.is_none() {
        // The second check covers a concurrent command that registered the account in another shard.
        if !key_path.exists()
            && let Err(error) = key.save(&key_path)
            && !key_path.exists()
        {
            return Err(error.into());
        }
        print_notice(format_args!(
            "Registered account {account} in shard {shard} with the key {}",
            key_path.display()
        ));
    }
    Ok(())
}
