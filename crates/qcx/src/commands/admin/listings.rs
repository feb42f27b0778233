//! New assets, pairs and tick sizes.

use super::VENUE_ACCOUNT;
use super::rules::RuleArguments;
use crate::arguments::ShardArguments;
use crate::listing_names::hash_listing_id;
use crate::name_reservation::check_assigned_shard;
use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context, Result, bail, ensure};
use qcx_protocol::event::Action;
use qcx_protocol::genesis::Market;
use qcx_protocol::rules::MarketRules;
use qcx_protocol::*;

#[derive(clap::Args)]
pub struct AssetArguments {
    /// Asset name, such as DOGE
    #[arg(value_parser = parse_asset_name)]
    name: String,
    /// Numeric ID [default: the asset's ID in other shards, or a hash of its name]
    #[arg(long)]
    asset_id: Option<AssetId>,
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    proposal: ProposalArguments,
}

#[derive(clap::Args)]
pub struct PairArguments {
    /// The asset that is bought and sold
    base: String,
    /// The asset in which prices are stated
    quote: String,
    /// The pair's name, such as that of a delisted pair [default: BASE-QUOTE]
    #[arg(long, value_parser = parse_asset_name)]
    name: Option<String>,
    /// The shard that lists the pair [default: the shard that its name determines]. With another
    /// shard, a client's first use of the name needs an answer from both
    #[arg(long)]
    shard: Option<ShardId>,
    /// The price increment
    #[arg(long)]
    tick_size: Amount,
    /// The quantity increment
    #[arg(long)]
    lot_size: Amount,
    /// Numeric ID [default: a hash of the pair's name]
    #[arg(long)]
    pair_id: Option<PairId>,
    #[command(flatten)]
    rules: RuleArguments,
    #[command(flatten)]
    proposal: ProposalArguments,
}

fn parse_asset_name(text: &str) -> Result<String, String> {
    qcx_workload::check_name(text).map(|()| text.to_ascii_uppercase())
}

/// Shards cannot see each other's listings, so this keeps names and IDs one-to-one across them.
/// A transfer identifies its asset only by ID. The next free number would give two pending
/// proposals the same ID, and a transfer could then convert one asset into the other.
fn select_id(name: &str, requested_id: Option<u32>, listed: &[(u32, &str)]) -> Result<u32> {
    let existing = listed.iter().find(|(_, listed_name)| listed_name.eq_ignore_ascii_case(name));
    let id = requested_id.or(existing.map(|&(id, _)| id)).unwrap_or(hash_listing_id(&name));
    match listed.iter().find(|(listed_id, listed_name)| {
        (*listed_id == id) != listed_name.eq_ignore_ascii_case(name)
    }) {
        Some((listed_id, listed_name)) => bail!(
            "cannot list {name} with ID {id}: the venue lists {listed_name:?} with ID {listed_id}"
        ),
        None => Ok(id),
    }
}

pub fn propose_asset(session: &Session, arguments: AssetArguments) -> Result<Report> {
    let AssetArguments { name, asset_id, shard, proposal } = arguments;
    let shard = shard.resolve_shard(session)?;
    let listings = session.fetch_listings(&session.list_shards())?;
    let assets = listings.iter().flat_map(|markets| &markets.assets);
    let listed: Vec<_> = assets.map(|asset| (asset.asset.0, &*asset.name)).collect();
    let asset = AssetId(select_id(&name, asset_id.map(|id| id.0), &listed)?);
    proposal.propose_action(session, shard, VENUE_ACCOUNT, Action::ListAsset { asset, name })
}

pub fn propose_pair(session: &Session, arguments: PairArguments) -> Result<Report> {
    let PairArguments { base, quote, name, shard, tick_size, lot_size, pair_id, rules, proposal } =
        arguments;
    session.fetch_listings(&session.list_shards())?;
    let name = name.unwrap_or_else(|| format!("{base}-{quote}").to_ascii_uppercase());
    let directory = session.client.get_directory();
    let assigned_shard = directory.get_assigned_shard(&name);
    let default_shard = assigned_shard.unwrap_or(session.genesis().get_name_shard(&name));
    let shard = session.check_shard(shard.unwrap_or(default_shard))?;
    check_assigned_shard(&name, assigned_shard, shard)?;
    let controls = session.fetch_controls(&[shard])?.remove(0);
    let predecessor = directory.find_pair(&name).ok().filter(|market| {
        controls.pairs.iter().any(|pair| pair.pair == market.pair && pair.is_delisted)
    });
    let name = predecessor.map_or(name, |market| market.name.clone());
    let others = directory.iter_pairs().filter(|&market| Some(market) != predecessor);
    let listed: Vec<_> = others.map(|market| (market.pair.0, &*market.name)).collect();
    let pair_id = pair_id.or(predecessor.map(|market| compute_successor(market)));
    let pair = PairId(select_id(&name, pair_id.map(|id| id.0), &listed)?);
    let (base, quote) =
        (session.resolve_asset(shard, &base)?, session.resolve_asset(shard, &quote)?);
    let market = Box::new(Market { pair, name, shard, base, quote, tick_size, lot_size });
    check_increments(&market)?;
    let rules = rules.apply_changes(&market, MarketRules::default())?;
    proposal.propose_action(session, shard, VENUE_ACCOUNT, Action::ListPair { market, rules })
}

/// Proposes the reservation of a name that a shard listed before rules version 5.
pub fn propose_reservation(
    session: &Session,
    pair: &str,
    proposal: &ProposalArguments,
) -> Result<Report> {
    let market = Box::new(session.resolve_market(pair)?.market);
    let name_shard = session.genesis().get_name_shard(pair);
    ensure!(market.shard != name_shard, "{pair} is in its name shard, so it needs no reservation");
    let action = Action::ListPair { market, rules: Box::default() };
    proposal.propose_action(session, name_shard, VENUE_ACCOUNT, action)
}

/// Returns the latest listing of `name` in `shard`.
pub fn fetch_market(session: &Session, shard: ShardId, name: &str) -> Result<Market> {
    session.fetch_listings(&[shard])?;
    let listing = session.client.get_directory().find_listing(shard, name).cloned();
    Ok(listing.with_context(|| format!("shard {shard} does not list the pair {name:?}"))?.market)
}

fn check_increments(market: &Market) -> Result<()> {
    let Market { tick_size, lot_size, .. } = market;
    ensure!(
        market.tick_lot_value().is_some(),
        "tick size {tick_size} × lot size {lot_size} is not a positive amount with at most 18 decimal places"
    );
    Ok(())
}

/// The ID under which the name of `market` is listed next.
fn compute_successor(market: &Market) -> PairId {
    PairId(hash_listing_id(&(&market.name, market.pair)))
}

pub fn propose_tick_size(
    session: &Session,
    pair: &str,
    tick_size: Amount,
    proposal: &ProposalArguments,
) -> Result<Report> {
    let market = Market { tick_size, ..session.resolve_market(pair)?.market };
    check_increments(&market)?;
    let action = Action::ChangeTickSize {
        pair: market.pair,
        successor: compute_successor(&market),
        tick_size,
    };
    proposal.propose_action(session, market.shard, VENUE_ACCOUNT, action)
}
