//! The trading rules of a pair.

use super::VENUE_ACCOUNT;
use crate::decimals::convert_price;
use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context, Result, bail};
use qcx_protocol::condition::Condition;
use qcx_protocol::event::{Action, Authorizer};
use qcx_protocol::genesis::Market;
use qcx_protocol::rules::{MAX_FEE_PPM, MarketRules, MarketStatus, PriceBand};
use qcx_protocol::*;

#[derive(clap::Args)]
pub struct RuleArguments {
    #[arg(long, ignore_case = true)]
    status: Option<StatusName>,
    /// The maker's fee, in millionths of the traded value
    #[arg(long, value_name = "PPM", value_parser = clap::value_parser!(u32).range(..=i64::from(MAX_FEE_PPM)))]
    maker_fee_ppm: Option<u32>,
    /// The taker's fee, in millionths of the traded value
    #[arg(long, value_name = "PPM", value_parser = clap::value_parser!(u32).range(..=i64::from(MAX_FEE_PPM)))]
    taker_fee_ppm: Option<u32>,
    /// The smallest price × quantity of a limit order
    #[arg(long, value_name = "AMOUNT")]
    min_notional: Option<Amount>,
    /// The inclusive range of limit prices
    #[arg(long, num_args = 2, value_names = ["MIN", "MAX"], action = clap::ArgAction::Set)]
    price_band: Vec<Amount>,
    /// Remove the price band
    #[arg(long, conflicts_with = "price_band")]
    no_price_band: bool,
    /// The limit on an account's open orders in the shard
    #[arg(long, value_name = "COUNT")]
    max_open_orders: Option<u32>,
    /// Restore the default limit on open orders
    #[arg(long, conflicts_with = "max_open_orders")]
    no_max_open_orders: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum StatusName {
    /// Accept every order event
    Open,
    /// Reject new orders and replacements
    #[value(alias = "cancel_only")]
    CancelOnly,
    /// Reject every order event
    Halted,
}

impl RuleArguments {
    pub fn apply_changes(&self, market: &Market, rules: MarketRules) -> Result<Box<MarketRules>> {
        Ok(Box::new(MarketRules {
            status: match self.status {
                None => rules.status,
                Some(StatusName::Open) => MarketStatus::Open,
                Some(StatusName::CancelOnly) => MarketStatus::CancelOnly,
                Some(StatusName::Halted) => MarketStatus::Halted,
            },
            maker_fee_ppm: self.maker_fee_ppm.unwrap_or(rules.maker_fee_ppm),
            taker_fee_ppm: self.taker_fee_ppm.unwrap_or(rules.taker_fee_ppm),
            min_notional: self.min_notional.unwrap_or(rules.min_notional),
            price_band: match self.price_band[..] {
                [min, max] if min > max => {
                    bail!("--price-band minimum {min} exceeds its maximum {max}")
                }
                [min, max] => Some(PriceBand {
                    min: convert_price(market, min)?,
                    max: convert_price(market, max)?,
                }),
                _ => rules.price_band.filter(|_| !self.no_price_band),
            },
            max_open_orders: self
                .max_open_orders
                .or(rules.max_open_orders)
                .filter(|_| !self.no_max_open_orders),
        }))
    }
}

pub fn propose_rules(
    session: &Session,
    pair: &str,
    rules: &RuleArguments,
    proposal: &ProposalArguments,
) -> Result<Report> {
    let market = session.resolve_market(pair)?;
    let listings = session.fetch_listings(&[market.shard])?.remove(0).listings;
    let controls = session.fetch_controls(&[market.shard])?.remove(0);
    let found = listings.iter().zip(controls.pairs).find(|(listing, _)| listing.market == *market);
    let (listing, controls) =
        found.with_context(|| format!("shard {} does not list {pair}", market.shard))?;
    // The listing's status includes a halt of the venue.
    let current_rules = MarketRules { status: controls.status, ..listing.rules };
    let create_action = |market: &Market, base: MarketRules| -> Result<_> {
        let rules = rules.apply_changes(market, base)?;
        Ok(Action::SetRules { pair: market.pair, rules, expected_rules: Some(Box::new(base)) })
    };
    // The prices of a repeated command need only fit the listing for which it has executed.
    let action = create_action(&market, current_rules).or_else(|error| {
        if let Some(Action::SetRules { pair, expected_rules: Some(base), .. }) = proposal
            .fetch_executed_action(
                session,
                Authorizer::Administrators,
                market.shard,
                VENUE_ACCOUNT,
            )?
            && let Some(listing) = listings.iter().find(|listing| listing.market.pair == pair)
            && listing.market.name.eq_ignore_ascii_case(&market.name)
        {
            return create_action(&listing.market, *base);
        }
        Err(error)
    })?;
    let action = action.with_condition(Condition::ProposedAt(Timestamp::ZERO));
    proposal.propose_action(session, market.shard, VENUE_ACCOUNT, action)
}
