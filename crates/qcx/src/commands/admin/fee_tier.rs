//! The fee tier of an account.

use crate::arguments::ShardArguments;
use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use qcx_protocol::event::Action;
use qcx_protocol::fees::{FeeRates, FeeTierChange};
use qcx_protocol::rules::MAX_FEE_PPM;
use qcx_protocol::{AccountId, Timestamp};

fn create_rate_parser() -> clap::builder::RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(..=i64::from(MAX_FEE_PPM))
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("maker").args(["maker_fee_ppm", "maker_rebate_ppm", "is_removal"]).required(true))]
pub struct FeeTierArguments {
    /// The account that gets the tier
    #[arg(long, short)]
    account: AccountId,
    /// The most that it pays as a maker, in millionths of a trade's value
    #[arg(long, value_name = "PPM", value_parser = create_rate_parser())]
    maker_fee_ppm: Option<u32>,
    /// What it receives as a maker instead, up to the taker's fee
    #[arg(long, value_name = "PPM", value_parser = create_rate_parser())]
    maker_rebate_ppm: Option<u32>,
    /// The most that it pays as a taker
    #[arg(long, value_name = "PPM", value_parser = create_rate_parser())]
    #[arg(required_unless_present = "is_removal", conflicts_with = "is_removal")]
    taker_fee_ppm: Option<u32>,
    /// Make the account pay each pair's own rates again
    #[arg(long = "remove")]
    is_removal: bool,
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    proposal: ProposalArguments,
}

pub fn propose_fee_tier(session: &Session, arguments: FeeTierArguments) -> Result<Report> {
    let tier = arguments.taker_fee_ppm.map(|taker_fee_ppm| FeeRates {
        maker_fee_ppm: arguments.maker_fee_ppm.unwrap_or(0),
        taker_fee_ppm,
        maker_rebate_ppm: arguments.maker_rebate_ppm.unwrap_or(0),
    });
    let action = Action::SetFeeTier(FeeTierChange { tier, proposed_at: Timestamp::ZERO });
    let shards = arguments.shard.resolve_shards(session)?;
    arguments.proposal.propose_in_shards(session, &shards, arguments.account, action)
}
