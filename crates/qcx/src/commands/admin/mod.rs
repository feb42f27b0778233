mod controls;
mod fee_tier;
mod listings;
mod moves;
mod protection;
mod retention;
mod rules;

use crate::arguments::ShardArguments;
use crate::context::Context;
use crate::failure::{Failure, FailureKind};
use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use listings::{AssetArguments, PairArguments, propose_asset, propose_pair};
use qcx_protocol::event::Action;
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::{AccountId, Amount};
use rules::{RuleArguments, propose_rules};
use serde_json::json;

/// Listings and rule changes take their IDs from this account's administrator number space.
const VENUE_ACCOUNT: AccountId = AccountId(0);
const LATEST_RULES_VERSION: u32 = RulesVersion::LATEST.to_number();

/// Halt the venue, manage pairs, rules and fees, and replace approvers, with approvals
#[derive(clap::Args)]
#[command(after_help = "Examples:
  qcx admin halt --propose halt.json --valid-for 1year
  qcx admin set-rules BTC-USD --maker-fee-ppm 100 --taker-fee-ppm 400
  qcx admin set-rules BTC-USD --status halted --propose rules.json
  qcx admin set-protection BTC-USD --mode limit-only --band-percent 5
  qcx admin set-fee-tier --account 7 --maker-rebate-ppm 50 --taker-fee-ppm 200
  qcx admin list-asset DOGE --shard 1
  qcx admin list-pair DOGE USD --shard 1 --tick-size 0.00001 --lot-size 1")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Control(controls::Command),
    /// Change a pair's status, fees or limits
    ///
    /// The event holds all rules. Those not given keep the values that they have now. It is
    /// rejected if another change of the pair's rules executes first.
    SetRules {
        /// Pair name, such as BTC-USD
        pair: String,
        #[command(flatten)]
        rules: RuleArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Change a pair's trading mode or dynamic price band
    ///
    /// The settings that are not given keep their values.
    SetProtection(protection::ProtectionArguments),
    /// Lower an account's fees, or give it a maker rebate
    ///
    /// One proposal covers every shard, unless you select one. Resting orders keep their rates.
    SetFeeTier(fee_tier::FeeTierArguments),
    /// Switch shards to this release's execution rules, after all four operators have upgraded
    ///
    /// One proposal covers every shard, unless you select one. The switch cannot be reverted, so
    /// it is sent only while every node of those shards is reachable and reports the version.
    ActivateRules {
        /// The version to activate. Every shard rejects version 1, which only uses up --id
        #[arg(long, value_name = "N", default_value_t = LATEST_RULES_VERSION)]
        #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(LATEST_RULES_VERSION)))]
        rules_version: u32,
        /// For a revocation with version 1: the account of the revoked event, as `qcx approve` shows it
        #[arg(long, short)]
        account: Option<AccountId>,
        #[command(flatten)]
        shard: ShardArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Move shards to the added groups of topology.toml, while they trade
    ///
    /// One proposal covers all groups that have not started. It holds three operators' signatures
    /// that each is ready, so their nodes must have the state `awaiting_shard`.
    MoveShards {
        /// Start only this group; can be repeated
        #[arg(long = "group", value_name = "ID")]
        groups: Vec<qcx_protocol::GroupId>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Let the operators move a group's old history to cold storage, or delete it
    ///
    /// This cannot be reverted. Outcomes, receipts and feed updates below the height may then be
    /// unavailable, and a gateway with an empty disk needs a node that still has them.
    PruneHistory {
        /// The group's ID
        group: qcx_protocol::GroupId,
        /// The first height to keep; `qcx prune --height-at TIME` finds it
        #[arg(long = "below-height", value_name = "HEIGHT")]
        end_height: qcx_protocol::Height,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// List a new asset in a shard
    ListAsset(AssetArguments),
    /// List a new pair in a shard
    ListPair(PairArguments),
    /// Record the shard of a pair that was listed before rules version 5
    ///
    /// Clients then find the pair without an answer from unrelated shards.
    ReserveName {
        /// Pair name, such as BTC-USD
        pair: String,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Cancel all orders in a pair and close it. `list-pair` can list its name again
    Delist {
        /// Pair name, such as BTC-USD
        pair: String,
        /// The shard of the listing, if the name belongs to another shard
        #[arg(long)]
        shard: Option<qcx_protocol::ShardId>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Change a pair's tick size, which cancels all of its orders
    ///
    /// The pair keeps its name and rules, and gets a new numeric ID. An order that was priced for
    /// the old tick size is rejected.
    SetTickSize {
        /// Pair name, such as BTC-USD
        pair: String,
        /// The new price increment
        tick_size: Amount,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Show each shard's assets, their IDs and the uncollected fees
    Fees(ShardArguments),
    /// Credit a shard's uncollected fees in one asset to a registered account
    CollectFees {
        /// Asset name, such as USD
        asset: String,
        /// The account that receives the fees
        #[arg(long, short)]
        account: AccountId,
        #[command(flatten)]
        shard: ShardArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    match arguments.command {
        Command::SetRules { pair, rules, proposal } => {
            propose_rules(session, &pair, &rules, &proposal)
        }
        Command::ActivateRules { rules_version, account, shard, proposal } => {
            if rules_version == 1 && proposal.event.id.is_some() && account.is_none() {
                let message = "a revocation needs --account, because each account has its own IDs. \
                    It is 0, except for set-fee-tier and collect-fees";
                return Err(Failure::new(FailureKind::Usage, message).into());
            }
            let action = Action::ActivateRules { version: RulesNumber(rules_version) };
            proposal.propose_in_shards(
                session,
                &shard.resolve_shards(session)?,
                account.unwrap_or(VENUE_ACCOUNT),
                action,
            )
        }
        Command::MoveShards { groups, proposal } => {
            moves::propose_move(session, &groups, &proposal)
        }
        Command::SetProtection(arguments) => protection::propose_protection(session, arguments),
        Command::PruneHistory { group, end_height, proposal } => {
            retention::propose_pruning(session, group, end_height, &proposal)
        }
        Command::SetFeeTier(arguments) => fee_tier::propose_fee_tier(session, arguments),
        Command::ListAsset(arguments) => propose_asset(session, arguments),
        Command::ListPair(arguments) => propose_pair(session, arguments),
        Command::ReserveName { pair, proposal } => {
            listings::propose_reservation(session, &pair, &proposal)
        }
        Command::Control(command) => controls::run(session, command),
        Command::Delist { pair, shard, proposal } => {
            let market = match shard {
                Some(shard) => listings::fetch_market(session, shard, &pair)?,
                None => session.resolve_market(&pair)?.market,
            };
            let action = Action::DelistPair { pair: market.pair };
            proposal.propose_action(session, market.shard, VENUE_ACCOUNT, action)
        }
        Command::SetTickSize { pair, tick_size, proposal } => {
            listings::propose_tick_size(session, &pair, tick_size, &proposal)
        }
        Command::Fees(shard) => show_fees(session, &shard),
        Command::CollectFees { asset, account, shard, proposal } => {
            let (shard, asset) = shard.resolve_asset(session, &asset)?;
            proposal.propose_action(session, shard, account, Action::CollectFees { asset })
        }
    }
}

fn show_fees(session: &Session, shard: &ShardArguments) -> Result<Report> {
    let shards = shard.resolve_shards(session)?;
    let mut rows = Vec::new();
    for (shard, markets) in shards.iter().zip(session.fetch_listings(&shards)?) {
        for asset in markets.assets {
            rows.push(json!({
                "shard": shard,
                "asset": asset.name,
                "asset_id": asset.asset,
                "accrued_fees": asset.accrued_fees,
            }));
        }
    }
    Ok(Report::from_rows("assets", &["shard", "asset", "asset_id", "accrued_fees"], rows))
}
