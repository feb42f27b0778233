//! The trading mode and the dynamic band of a pair.

use super::VENUE_ACCOUNT;
use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context, Result, anyhow};
use qcx_protocol::Timestamp;
use qcx_protocol::event::Action;
use qcx_protocol::protection::{BAND_WINDOW_RANGE_S, ProtectionChange, TradingMode};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("setting").required(true).multiple(true))]
pub struct ProtectionArguments {
    /// Pair name, such as BTC-USD
    pair: String,
    /// Which new orders the pair accepts while its status is open
    #[arg(long, ignore_case = true, group = "setting")]
    mode: Option<ModeName>,
    /// How far from the mean price an order may trade. 0 disables the dynamic band
    #[arg(long = "band-percent", value_name = "PERCENT", value_parser = parse_band, group = "setting")]
    band_ppm: Option<u32>,
    /// The period of the mean price, from 1s to 24h. A pair starts with 5m
    #[arg(long = "band-window", value_name = "DURATION", value_parser = parse_window, group = "setting")]
    band_window_s: Option<u32>,
    #[command(flatten)]
    proposal: ProposalArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ModeName {
    /// Accept every order
    Normal,
    /// Reject market orders
    #[value(alias = "limit_only")]
    LimitOnly,
    /// Accept only limit orders that rest without a trade
    #[value(alias = "post_only")]
    PostOnly,
}

fn parse_band(text: &str) -> Result<u32> {
    qcx_workload::convert_band_percent(text.parse()?).map_err(|cause| anyhow!(cause))
}

fn parse_window(text: &str) -> Result<u32> {
    let window = humantime::parse_duration(text)?;
    (u32::try_from(window.as_secs()).ok())
        .filter(|seconds| BAND_WINDOW_RANGE_S.contains(seconds) && window.subsec_nanos() == 0)
        .context("expected whole seconds from 1s to 24h")
}

pub fn propose_protection(session: &Session, arguments: ProtectionArguments) -> Result<Report> {
    let ProtectionArguments { pair, mode, band_ppm, band_window_s, proposal } = arguments;
    let market = session.resolve_market(&pair)?;
    let mode = mode.map(|mode| match mode {
        ModeName::Normal => TradingMode::Normal,
        ModeName::LimitOnly => TradingMode::LimitOnly,
        ModeName::PostOnly => TradingMode::PostOnly,
    });
    let (pair, proposed_at) = (market.pair, Timestamp::ZERO);
    let change = Box::new(ProtectionChange { pair, mode, band_ppm, band_window_s, proposed_at });
    proposal.propose_action(session, market.shard, VENUE_ACCOUNT, Action::SetProtection(change))
}
