//! The assets and markets of a venue, and `markets.csv`.

use crate::table::{Field, WorkloadError, read_table};
use foldhash::{HashMap, HashSet};
use qcx_protocol::genesis::Market;
use qcx_protocol::protection::{InitialBands, MAX_BAND_PPM, PairBand};
use qcx_protocol::*;
use std::path::Path;

const MAX_SHARD: u16 = 4095;
const MAX_NAME_BYTES: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    /// Asset names, indexed by `AssetId`.
    pub assets: Vec<String>,
    /// `Listing::read` numbers pairs by their index here. A running venue may number them otherwise.
    pub markets: Vec<Market>,
    /// The relative event rate of each element of `markets`, for balancing shards over groups.
    pub expected_loads: Vec<u64>,
    /// The dynamic bands that the file states.
    pub bands: Vec<PairBand>,
}

impl Listing {
    /// Reads a `markets.csv` file.
    pub fn read(path: &Path) -> Result<Self, WorkloadError> {
        let mut listing = Self::default();
        let mut asset_ids = HashMap::default();
        let mut pair_names = HashSet::default();
        let columns = [
            "pair",
            "base",
            "quote",
            "tick_size",
            "lot_size",
            "shard",
            "expected_load",
            "band_percent",
        ];
        read_table(
            path,
            columns,
            6,
            |[pair, base, quote, tick_size, lot_size, shard, load, band]| {
                let name = parse_name(pair)?;
                if !pair_names.insert(name.to_ascii_uppercase()) {
                    return Err(pair.describe_error("the pair occurs more than once"));
                }
                let mut intern_asset = |name: &str| {
                    *asset_ids.entry(name.to_ascii_uppercase()).or_insert_with_key(|name| {
                        listing.assets.push(name.clone());
                        AssetId(listing.assets.len() as u32 - 1)
                    })
                };
                let market = Market {
                    pair: PairId(listing.markets.len() as u32),
                    name: name.to_owned(),
                    shard: parse_shard(shard)?,
                    base: intern_asset(parse_name(base)?),
                    quote: intern_asset(parse_name(quote)?),
                    tick_size: tick_size.parse_amount()?,
                    lot_size: lot_size.parse_amount()?,
                };
                if market.base == market.quote {
                    return Err(quote.describe_error("base and quote are the same asset"));
                }
                if market.tick_lot_value().is_none() {
                    return Err(format!(
                        "tick_size {} × lot_size {} overflows or has more than 18 decimal places",
                        market.tick_size, market.lot_size
                    ));
                }
                if !band.is_empty() {
                    let band_ppm = convert_band_percent(band.parse_amount_or_zero()?);
                    let band_ppm = band_ppm.map_err(|cause| band.describe_error(cause))?;
                    listing.bands.push(PairBand { pair: market.pair, band_ppm });
                }
                listing.markets.push(market);
                listing.expected_loads.push(if load.is_empty() {
                    1
                } else {
                    load.parse_unsigned()?
                });
                Ok(())
            },
        )?;
        if listing.markets.is_empty() {
            return Err(WorkloadError::NoMarkets { path: path.to_owned() });
        }
        Ok(listing)
    }

    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self {
            assets: genesis.assets.clone(),
            markets: genesis.markets.clone(),
            expected_loads: vec![1; genesis.markets.len()],
            bands: Vec::new(),
        }
    }

    /// Returns `Genesis::dynamic_bands`. A pair without a stated band gets `default_ppm`.
    pub fn to_initial_bands(&self, default_ppm: u32) -> Option<InitialBands> {
        let exceptions = self.bands.iter().copied().filter(|band| band.band_ppm != default_ppm);
        let bands = InitialBands { default_ppm, exceptions: exceptions.collect() };
        (default_ppm > 0 || !bands.exceptions.is_empty()).then_some(bands)
    }

    /// Returns one more than the highest shard that lists a market.
    pub fn count_shards(&self) -> usize {
        self.markets.iter().map(|market| usize::from(market.shard.0) + 1).max().unwrap_or(0)
    }

    /// Returns the sum of `expected_loads` per shard, indexed by `ShardId`.
    pub fn compute_shard_loads(&self) -> Vec<u64> {
        let mut shard_loads = vec![0u64; self.count_shards()];
        for (market, &load) in self.markets.iter().zip(&self.expected_loads) {
            let shard_load = &mut shard_loads[usize::from(market.shard.0)];
            *shard_load = shard_load.saturating_add(load);
        }
        shard_loads
    }
}

pub fn convert_band_percent(percent: Amount) -> Result<u32, &'static str> {
    const PERCENT_PER_PPM: u128 = Amount::ONE.0 / 10_000;
    (u32::try_from(percent.0 / PERCENT_PER_PPM).ok())
        .filter(|&ppm| ppm <= MAX_BAND_PPM && percent.0.is_multiple_of(PERCENT_PER_PPM))
        .ok_or("expected a percentage from 0 to 100 with at most 4 decimal places")
}

pub fn parse_shard(field: Field<'_>) -> Result<ShardId, String> {
    match u16::try_from(field.parse_unsigned()?) {
        Ok(shard @ ..=MAX_SHARD) => Ok(ShardId(shard)),
        _ => Err(field.describe_error(format_args!("the highest shard is {MAX_SHARD}"))),
    }
}

fn parse_name(field: Field<'_>) -> Result<&str, String> {
    let name = field.require_text()?;
    check_name(name).map(|()| name).map_err(|cause| field.describe_error(cause))
}

/// Names reach terminals, URLs and spreadsheets, so they exclude control and formula characters.
pub fn check_name(name: &str) -> Result<(), String> {
    let is_alphanumeric = |character: char| character.is_ascii_alphanumeric();
    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.starts_with(is_alphanumeric)
        && name.ends_with(is_alphanumeric)
        && name.chars().all(|character| is_alphanumeric(character) || "-_./".contains(character));
    is_valid.then_some(()).ok_or_else(|| {
        format!("a name has 1 to {MAX_NAME_BYTES} ASCII letters and digits, with \"-_./\" only between them")
    })
}
