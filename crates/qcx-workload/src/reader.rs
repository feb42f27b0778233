//! Reads a workload directory.

use crate::listing::parse_shard;
use crate::table::{Field, WorkloadError, read_table};
use crate::*;
use qcx_protocol::event::Side;
use qcx_protocol::genesis::Market;
use qcx_protocol::*;
use std::path::Path;

const ACTIONS: &[(&str, RowAction)] = &[
    ("place", RowAction::Place),
    ("cancel", RowAction::Cancel),
    ("reduce", RowAction::Reduce),
    ("replace", RowAction::Replace),
    ("cancel_all", RowAction::CancelAll),
    ("stop_market", RowAction::StopMarket),
];
const SIDES: &[(&str, Side)] = &[("buy", Side::Buy), ("sell", Side::Sell)];
const TIMES_IN_FORCE: &[(&str, RowTimeInForce)] = &[
    ("gtc", RowTimeInForce::Gtc),
    ("ioc", RowTimeInForce::Ioc),
    ("fok", RowTimeInForce::Fok),
    ("post_only", RowTimeInForce::PostOnly),
];
const ORDER_COLUMNS: [&str; 10] = [
    "time_us",
    "account",
    "pair",
    "action",
    "order_id",
    "side",
    "price",
    "quantity",
    "time_in_force",
    "target_id",
];

impl Workload {
    /// Reads `markets.csv`, `deposits.csv` and `orders.csv` from `directory`.
    pub fn read(directory: &Path) -> Result<Self, WorkloadError> {
        let listing = Listing::read(&directory.join("markets.csv"))?;
        let deposits = read_deposits(&directory.join("deposits.csv"), &listing)?;
        let rows = read_orders(&directory.join("orders.csv"), &listing)?;
        let mut workload = Self { listing, deposits, rows };
        workload.update_expected_loads();
        Ok(workload)
    }
}

/// Finds the index of a name of `markets.csv`, ignoring ASCII case.
struct NameIndex(foldhash::HashMap<Vec<u8>, usize>);

impl NameIndex {
    fn new<'a>(names: impl Iterator<Item = &'a String>) -> Self {
        let entries = names.enumerate().flat_map(|(index, name)| {
            [name.clone(), name.to_ascii_uppercase()].map(|name| (name.into_bytes(), index))
        });
        Self(entries.collect())
    }

    fn find_index(&self, field: Field<'_>) -> Result<usize, String> {
        (self.0.get(field.bytes).or_else(|| self.0.get(&field.bytes.to_ascii_uppercase())))
            .copied()
            .ok_or_else(|| field.describe_error("not listed in markets.csv"))
    }
}

fn read_deposits(path: &Path, listing: &Listing) -> Result<Vec<Deposit>, WorkloadError> {
    let assets = NameIndex::new(listing.assets.iter());
    let shard_count = listing.count_shards();
    let mut deposits = Vec::new();
    let columns = ["account", "shard", "asset", "amount"];
    read_table(path, columns, columns.len(), |[account, shard, asset, amount]| {
        let deposit = Deposit {
            account: AccountId(account.parse_unsigned()?),
            shard: parse_shard(shard)?,
            asset: AssetId(assets.find_index(asset)? as u32),
            amount: amount.parse_amount()?,
        };
        if usize::from(deposit.shard.0) >= shard_count {
            let cause = format!("the highest shard in markets.csv is {}", shard_count - 1);
            return Err(shard.describe_error(cause));
        }
        deposits.push(deposit);
        Ok(())
    })?;
    Ok(deposits)
}

fn read_orders(path: &Path, listing: &Listing) -> Result<Vec<Row>, WorkloadError> {
    let pairs = NameIndex::new(listing.markets.iter().map(|market| &market.name));
    let mut rows = Vec::<Row>::new();
    read_table(path, ORDER_COLUMNS, ORDER_COLUMNS.len(), |fields| {
        let [time_us, _, pair, ..] = fields;
        let row = parse_order(fields, &listing.markets[pairs.find_index(pair)?])?;
        if let Some(previous) = rows.last().filter(|previous| previous.time_us > row.time_us) {
            let cause =
                format!("less than the previous row's {}; sort by time_us", previous.time_us);
            return Err(time_us.describe_error(cause));
        }
        rows.push(row);
        Ok(())
    })?;
    rows.shrink_to_fit();
    Ok(rows)
}

fn parse_order(fields: [Field<'_>; 10], market: &Market) -> Result<Row, String> {
    use RowAction::*;
    let [time_us, account, _, action, number, side, price, quantity, time_in_force, target] =
        fields;
    let mut row = Row::new(
        parse_time(time_us)?,
        AccountId(account.parse_unsigned()?),
        market.pair,
        action.parse_keyword(ACTIONS)?,
        OrderNumber(number.parse_unsigned()?),
    );
    if matches!(row.action, Place | Replace | StopMarket) {
        row.side = side.parse_keyword(SIDES)?;
        if !price.is_empty() || row.action == StopMarket {
            row.price = Price(price.parse_steps(market.tick_size, "tick_size")?);
        }
        if !time_in_force.is_empty() {
            row.time_in_force = time_in_force.parse_keyword(TIMES_IN_FORCE)?;
        }
    }
    if matches!(row.action, Place | Replace | StopMarket | Reduce) {
        row.quantity = Quantity(quantity.parse_steps(market.lot_size, "lot_size")?);
    }
    if matches!(row.action, Cancel | Replace | Reduce) {
        row.target = OrderNumber(target.parse_unsigned()?);
    }
    Ok(row)
}

fn parse_time(field: Field<'_>) -> Result<i64, String> {
    if matches!(field.bytes, b"-1" | b"-1.0") {
        return Ok(PRELOAD_TIME_US);
    }
    // The load driver holds send times in nanoseconds.
    let time_us = field.parse_unsigned().ok().filter(|&time_us| time_us <= i64::MAX as u64 / 1000);
    time_us.map(|time_us| time_us as i64).ok_or_else(|| {
        field.describe_error("expected whole microseconds from the start, or -1 for a preload row")
    })
}
