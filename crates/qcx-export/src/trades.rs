//! The table `trades`: the two sides of each trade, joined by its ID.

use crate::ExportError;
use crate::batch::{AccountRecord, DecodedBatch};
use crate::output::RowBuffer;
use crate::row::{define_row, get_variant_name};
use qcx_protocol::trade::{AccountTrade, TradeId};
use qcx_protocol::{AccountId, Amount, OrderNumber, WideAmount};

define_row! {
    TradeRow<'a> {
        trade_id: TradeId,
        pair: &'a str,
        base_asset: &'a str,
        quote_asset: &'a str,
        price: WideAmount,
        quantity: Amount,
        value: Amount,
        taker_side: String,
        buyer_account: AccountId,
        buyer_order_id: OrderNumber,
        buyer_fee: Amount,
        seller_account: AccountId,
        seller_order_id: OrderNumber,
        seller_fee: Amount,
        buyer_rebate: Amount,
        seller_rebate: Amount,
    }
}

/// One side of a trade, with the record that holds it.
type Party<'a> = (&'a AccountRecord, AccountTrade);

pub fn append_rows(batch: &DecodedBatch, rows: &mut RowBuffer) -> Result<(), ExportError> {
    let list_parties =
        |source| AccountRecord::iter_trades(source).map(move |trade| (source, trade));
    let mut parties: Vec<Party> = batch.records.iter().flat_map(list_parties).collect();
    parties.sort_by_key(|(_, party)| (party.trade.id, party.side));
    for parties in parties.chunk_by(|left, right| left.1.trade.id == right.1.trade.id) {
        let (source, AccountTrade { trade, .. }) = parties[0];
        let row = join_parties(batch, parties)
            .ok_or(ExportError::IncompleteTrade { shard: source.shard, pair: trade.pair })?;
        rows.push_row(&batch.get_origin(source), &row)?;
    }
    Ok(())
}

fn join_parties<'a>(batch: &DecodedBatch<'a>, parties: &[Party]) -> Option<TradeRow<'a>> {
    let &[(buyer, buy), (seller, sell)] = parties else { return None };
    let trade = buy.trade;
    let pair = batch.markets.get_pair(trade.id.shard, trade.pair)?;
    Some(TradeRow {
        trade_id: trade.id,
        pair: &pair.name,
        base_asset: &pair.base_name,
        quote_asset: &pair.quote_name,
        price: WideAmount::from_steps(pair.tick_size, trade.price.0),
        quantity: pair.lot_size.checked_scale(trade.quantity.0)?,
        value: pair
            .tick_lot_value()?
            .checked_scale(trade.price.0)?
            .checked_scale(trade.quantity.0)?,
        taker_side: get_variant_name(&trade.taker_side),
        buyer_account: buyer.account,
        buyer_order_id: buy.order,
        buyer_fee: buy.fee,
        seller_account: seller.account,
        seller_order_id: sell.order,
        seller_fee: sell.fee,
        buyer_rebate: buy.rebate,
        seller_rebate: sell.rebate,
    })
}
