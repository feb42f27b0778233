//! The CSV files of fills and outcomes.

use crate::report::RowIndex;
use anyhow::{Context, Result};
use foldhash::HashMap;
use qcx_protocol::event::Authorizer;
use qcx_protocol::outcome::Outcome;
use qcx_reference::checker::{ExecutedEvent, Trade};
use qcx_workload::Listing;
use std::path::Path;

pub fn write_fills(path: &Path, listing: &Listing, trades: &[Trade]) -> Result<()> {
    let markets: HashMap<_, _> =
        listing.markets.iter().map(|market| (market.pair, market)).collect();
    let mut writer = csv::Writer::from_path(path)?;
    let columns = "pair,taker_account,taker_order_id,maker_account,maker_order_id,price,quantity";
    writer.write_record(columns.split(','))?;
    for Trade { pair, taker, maker, price, quantity, .. } in trades {
        let market = markets.get(pair).with_context(|| format!("pair {pair} is not listed"))?;
        let price = market.tick_size.checked_scale(price.0);
        let quantity = market.lot_size.checked_scale(quantity.0);
        writer.serialize((&market.name, taker.0, taker.1, maker.0, maker.1, price, quantity))?;
    }
    Ok(writer.flush()?)
}

pub fn write_outcomes(path: &Path, rows: &RowIndex, events: &[ExecutedEvent]) -> Result<()> {
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(["shard", "sequence", "account", "order_id", "row", "status"])?;
    for ExecutedEvent { shard, sequence, account, event, outcome, .. } in events {
        if event.action.authorizer() == Authorizer::Account {
            let mut candidates = rows.find_rows(*shard, *account, event.number);
            let row_index =
                candidates.find(|(_, row)| row.to_event() == *event).map(|(index, _)| index);
            let status =
                if matches!(outcome, Outcome::Rejected(_)) { "rejected" } else { "executed" };
            writer.serialize((shard, sequence, account, event.number, row_index, status))?;
        }
    }
    Ok(writer.flush()?)
}
