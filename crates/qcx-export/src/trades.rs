//! The table `trades`: each maker's fill, joined with its taker's.

use crate::ExportError;
use crate::batch::{AccountRecord, DecodedBatch};
use crate::output::RowBuffer;
use crate::row::{define_row, get_variant_name};
use qcx_protocol::event::Side;
use qcx_protocol::outcome::{Outcome, Record};
use qcx_protocol::trade::TradeId;
use qcx_protocol::{AccountId, Amount, OrderNumber};

define_row! {
    TradeRow<'a> {
        trade_id: TradeId,
        pair: &'a str,
        base_asset: &'a str,
        quote_asset: &'a str,
        price: Amount,
        quantity: Amount,
        value: Amount,
        taker_side: String,
        buyer_account: AccountId,
        buyer_order_id: OrderNumber,
        buyer_fee: Amount,
        seller_account: AccountId,
        seller_order_id: OrderNumber,
        seller_fee: Amount,
    }
}

pub fn append_rows(batch: &DecodedBatch, rows: &mut RowBuffer) -> Result<(), ExportError> {
    let get_event = |record: &AccountRecord| (record.shard, record.sequence);
    for records in batch.records.chunk_by(|left, right| get_event(left) == get_event(right)) {
        for maker in records {
            if let Record::MakerFill { pair, .. } = maker.record {
                let row = join_fills(batch, &records[0], maker)
                    .ok_or(ExportError::IncompleteTrade { shard: maker.shard, pair })?;
                rows.push_row(&batch.get_position(maker), &row)?;
            }
        }
    }
    Ok(())
}

fn join_fills<'a>(
    batch: &DecodedBatch<'a>,
    taker: &AccountRecord,
    maker: &AccountRecord,
) -> Option<TradeRow<'a>> {
    let Record::MakerFill { pair, order, side, .. } = maker.record else { return None };
    let Record::Executed { event, outcome: Outcome::Placed { fills, .. }, .. } = &taker.record
    else {
        return None;
    };
    let pair = batch.markets.get_pair(maker.shard, pair)?;
    let (trade_id, fill) = maker.record.iter_fills(maker.shard).next()?;
    let taker = (taker.account, event.number, fills.get(trade_id.fill_index as usize)?.fee);
    let maker = (maker.account, order, fill.fee);
    let ((buyer_account, buyer_order_id, buyer_fee), (seller_account, seller_order_id, seller_fee)) =
        if side == Side::Buy { (maker, taker) } else { (taker, maker) };
    Some(TradeRow {
        trade_id,
        pair: &pair.name,
        base_asset: &pair.base_name,
        quote_asset: &pair.quote_name,
        price: pair.tick_size.checked_scale(fill.price.0)?,
        quantity: pair.lot_size.checked_scale(fill.quantity.0)?,
        value: pair
            .tick_lot_value()?
            .checked_scale(fill.price.0)?
            .checked_scale(fill.quantity.0)?,
        taker_side: get_variant_name(&side.opposite()),
        buyer_account,
        buyer_order_id,
        buyer_fee,
        seller_account,
        seller_order_id,
        seller_fee,
    })
}
