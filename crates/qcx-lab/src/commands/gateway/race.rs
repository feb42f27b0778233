//! A maker moves its quote, and a taker then sends an immediate-or-cancel order at the old price.

use super::connections::create_order;
use super::load::{Load, Operation, OperationKind};
use anyhow::{Result, bail};
use qcx_client::{Account, Pair};
use qcx_protocol::event::{Order, Side, TimeInForce};
use qcx_protocol::outcome::Outcome;
use std::time::{Duration, UNIX_EPOCH};
use tokio::runtime::Handle;

pub const RACE_COUNT: usize = 20;
const STALE_PRICE: u64 = 1000;
/// Before each race, the maker sends other orders to the shard, which are then still in flight.
const OTHER_ORDER_COUNTS: std::ops::Range<usize> = 10..30;
const OTHER_ORDER_INTERVAL: Duration = Duration::from_millis(5);

/// Returns how many races the taker won. `maker` has one queue, and `pairs` have no sell orders at
/// or below `STALE_PRICE`. This function blocks its thread.
pub fn count_stale_fills(
    maker: &Load,
    taker: &Account,
    pairs: &[Pair],
    taker_delay: Duration,
) -> Result<usize> {
    let (mut id, mut stale_fill_count) = (UNIX_EPOCH.elapsed()?.as_micros() as u64, 0);
    for (pair_index, pair) in pairs.iter().enumerate().cycle().take(RACE_COUNT) {
        let mut send_operation = |side, kind| {
            id += 1;
            maker.send_operation(0, Operation { id, pair_index, side, kind }).map(|()| id)
        };
        let target = send_operation(Side::Sell, OperationKind::Place { price: STALE_PRICE })?;
        maker.receive_answer()?;
        let other_order_count = rand::random_range(OTHER_ORDER_COUNTS);
        for _ in 0..other_order_count {
            send_operation(Side::Buy, OperationKind::Place { price: 1 })?;
            std::thread::sleep(OTHER_ORDER_INTERVAL);
        }
        send_operation(Side::Sell, OperationKind::Replace { target, price: STALE_PRICE + 1 })?;
        std::thread::sleep(taker_delay);
        let order = create_order(pair, Side::Buy, STALE_PRICE)?;
        let pending = taker.place_order(pair, Order { time_in_force: TimeInForce::Ioc, ..order });
        match Handle::current().block_on(pending)?.outcome() {
            Outcome::Placed { fills, .. } => stale_fill_count += fills.len(),
            outcome => bail!("the taker's order has the outcome {outcome:?}"),
        }
        (0..=other_order_count).try_for_each(|_| maker.receive_answer().map(drop))?;
    }
    Ok(stale_fill_count)
}
