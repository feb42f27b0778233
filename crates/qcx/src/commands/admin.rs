use crate::arguments::ShardArguments;
use crate::context::Context;
use crate::decimals::convert_price;
use crate::proposal_file::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context as _, Result, bail};
use qcx_protocol::event::Action;
use qcx_protocol::genesis::Market;
use qcx_protocol::rules::{MAX_FEE_PPM, MarketRules, MarketStatus, PriceBand, RulesVersion};
use qcx_protocol::*;
use serde_json::json;

/// Listings and rule changes take their IDs from this account's administrator number space.
const VENUE_ACCOUNT: AccountId = AccountId(0);
const LISTING_DOMAIN: hash::HashDomain = hash::HashDomain::new("qcx/1/listing-id");

/// List assets and pairs, set trading rules and collect fees, with the administrators' approval
#[derive(clap::Args)]
#[command(after_help = "Examples:
  qcx admin set-rules BTC-USD --maker-fee-ppm 100 --taker-fee-ppm 400
  qcx admin set-rules BTC-USD --status halted --propose halt.json
  qcx admin list-asset DOGE --shard 1
  qcx admin list-pair DOGE USD --shard 1 --tick-size 0.00001 --lot-size 1")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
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
    /// Switch shards to this release's execution rules, after all four operators have upgraded
    ///
    /// One proposal covers every shard, unless you select one. The switch cannot be reverted.
    ActivateRules {
        #[command(flatten)]
        shard: ShardArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Move a shard to the running nodes of its dedicated group, while it trades
    ///
    /// The dedicated group of shard N has the ID 10000 + N. The move cannot be reverted.
    MoveShard {
        /// The shard's ID
        shard: ShardId,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// List a new asset in a shard
    ListAsset(AssetArguments),
    /// List a new pair, named BASE-QUOTE, in a shard
    ListPair(PairArguments),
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

#[derive(clap::Args)]
struct AssetArguments {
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
struct PairArguments {
    /// The asset that is bought and sold
    base: String,
    /// The asset in which prices are stated
    quote: String,
    /// The shard that lists the pair
    #[arg(long)]
    shard: ShardId,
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

#[derive(clap::Args)]
struct RuleArguments {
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

fn parse_asset_name(text: &str) -> Result<String, String> {
    qcx_workload::check_name(text).map(|()| text.to_ascii_uppercase())
}

impl RuleArguments {
    fn apply_changes(&self, market: &Market, rules: MarketRules) -> Result<Box<MarketRules>> {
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

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    match arguments.command {
        Command::SetRules { pair, rules, proposal } => {
            let market = session.resolve_market(&pair)?;
            let listings = session.fetch_listings(&[market.shard])?.remove(0).listings;
            let listing = listings.iter().find(|listing| listing.market == *market);
            let listing =
                listing.with_context(|| format!("shard {} does not list {pair}", market.shard))?;
            let action = Action::SetRules {
                pair: market.pair,
                rules: rules.apply_changes(&market, listing.rules)?,
                expected_rules: Some(Box::new(listing.rules)),
            };
            proposal.propose_action(session, market.shard, VENUE_ACCOUNT, action)
        }
        Command::ActivateRules { shard, proposal } => {
            let action = Action::ActivateRules { version: RulesVersion::LATEST };
            proposal.propose_in_shards(
                session,
                &shard.resolve_shards(session)?,
                VENUE_ACCOUNT,
                action,
            )
        }
        Command::MoveShard { shard, proposal } => {
            session.connect_dedicated_group(shard)?;
            proposal.propose_action(session, shard, VENUE_ACCOUNT, Action::MoveShard)
        }
        Command::ListAsset(arguments) => propose_asset(session, arguments),
        Command::ListPair(arguments) => propose_pair(session, arguments),
        Command::Fees(shard) => show_fees(session, &shard),
        Command::CollectFees { asset, account, shard, proposal } => {
            let (shard, asset) = shard.resolve_asset(session, &asset)?;
            proposal.propose_action(session, shard, account, Action::CollectFees { asset })
        }
    }
}

/// Shards cannot see each other's listings, so this keeps names and IDs one-to-one across them.
/// A transfer identifies its asset only by ID. The next free number would give two pending
/// proposals the same ID, and a transfer could then convert one asset into the other.
fn select_id(name: &str, requested_id: Option<u32>, listed: &[(u32, &str)]) -> Result<u32> {
    let existing = listed.iter().find(|(_, listed_name)| listed_name.eq_ignore_ascii_case(name));
    let [first, second, third, fourth, ..] = LISTING_DOMAIN.hash_value(&name).0;
    let hashed_id = u32::from_le_bytes([first, second, third, fourth]);
    let id = requested_id.or(existing.map(|&(id, _)| id)).unwrap_or(hashed_id);
    match listed.iter().find(|(listed_id, listed_name)| {
        (*listed_id == id) != listed_name.eq_ignore_ascii_case(name)
    }) {
        Some((listed_id, listed_name)) => bail!(
            "cannot list {name} with ID {id}: the venue lists {listed_name:?} with ID {listed_id}"
        ),
        None => Ok(id),
    }
}

fn propose_asset(session: &Session, arguments: AssetArguments) -> Result<Report> {
    let AssetArguments { name, asset_id, shard, proposal } = arguments;
    let shard = shard.resolve_shard(session)?;
    let listings = session.fetch_listings(&session.list_shards())?;
    let assets = listings.iter().flat_map(|markets| &markets.assets);
    let listed: Vec<_> = assets.map(|asset| (asset.asset.0, &*asset.name)).collect();
    let asset = AssetId(select_id(&name, asset_id.map(|id| id.0), &listed)?);
    proposal.propose_action(session, shard, VENUE_ACCOUNT, Action::ListAsset { asset, name })
}

fn propose_pair(session: &Session, arguments: PairArguments) -> Result<Report> {
    let PairArguments { base, quote, shard, tick_size, lot_size, pair_id, rules, proposal } =
        arguments;
    session.check_shard(shard)?;
    session.fetch_listings(&session.list_shards())?;
    let name = format!("{base}-{quote}").to_ascii_uppercase();
    let directory = session.client.get_directory();
    let is_duplicate = |market: &&qcx_client::Pair| {
        market.shard != shard && market.name.eq_ignore_ascii_case(&name)
    };
    if let Some(market) = directory.iter_pairs().find(is_duplicate) {
        bail!("shard {} already lists {name}", market.shard);
    }
    let listed: Vec<_> =
        directory.iter_pairs().map(|market| (market.pair.0, &*market.name)).collect();
    let pair = PairId(select_id(&name, pair_id.map(|id| id.0), &listed)?);
    let (base, quote) =
        (session.resolve_asset(shard, &base)?, session.resolve_asset(shard, &quote)?);
    let market = Box::new(Market { pair, name, shard, base, quote, tick_size, lot_size });
    if market.tick_lot_value().is_none() {
        bail!(
            "--tick-size {tick_size} × --lot-size {lot_size} is not a positive amount with at most 18 decimal places"
        );
    }
    let rules = rules.apply_changes(&market, MarketRules::default())?;
    proposal.propose_action(session, shard, VENUE_ACCOUNT, Action::ListPair { market, rules })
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
