//! The terms of the stop orders that wait for their trigger. `Books` holds the orders themselves.

use crate::book::{BookSide, FeeRate, OrderSlot, RestingOrder};
use crate::market::MarketIndex;
use qcx_protocol::Sequence;
use qcx_protocol::event::Side;
use qcx_protocol::stop::StopOrder;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use triomphe::Arc;

/// A change after a snapshot copies one partition.
const PARTITION_COUNT: u64 = 1021;

/// Snapshots embed it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stop {
    pub slot: OrderSlot,
    pub terms: StopOrder,
    /// The rate for which a buy reserves escrow.
    pub escrow_fee_ppm: u32,
}

impl Stop {
    /// Returns the limit order that reserves as much escrow as `order`, which has this stop.
    pub fn to_funded_order(self, order: &RestingOrder) -> RestingOrder {
        let price =
            if order.side == Side::Buy { self.terms.get_escrow_price().0 } else { order.price };
        RestingOrder {
            price,
            fee_rate: FeeRate::from_signed(self.escrow_fee_ppm.try_into().unwrap_or(i32::MAX)),
            ..*order
        }
    }
}

/// Stops by `RestingOrder::sequence`. A clone shares its memory.
#[derive(Clone, Default)]
pub(crate) struct StopTable(BTreeMap<u64, Arc<BTreeMap<Sequence, Stop>>>);

impl StopTable {
    pub fn find_stop(&self, sequence: Sequence) -> Option<&Stop> {
        self.0.get(&(sequence % PARTITION_COUNT))?.get(&sequence)
    }

    fn get_partition_mut(&mut self, sequence: Sequence) -> &mut BTreeMap<Sequence, Stop> {
        Arc::make_mut(self.0.entry(sequence % PARTITION_COUNT).or_default())
    }

    pub fn insert_stop(&mut self, sequence: Sequence, stop: Stop) {
        self.get_partition_mut(sequence).insert(sequence, stop);
    }

    /// The order depends only on the contents.
    pub fn iter_stops(&self) -> impl Iterator<Item = (Sequence, &Stop)> {
        let entries = self.0.values().flat_map(|partition| partition.iter());
        entries.map(|(&sequence, stop)| (sequence, stop))
    }
}

/// The lowest and the highest price of a pair's trades since the start of the current event.
#[derive(Clone, Copy)]
pub(crate) struct TradedRange {
    pub market: MarketIndex,
    pub min_price: u64,
    pub max_price: u64,
}

/// A lower rank is reached by a smaller move of the price.
fn compute_rank(side: Side, stop_price: u64) -> u64 {
    if side == Side::Buy { stop_price } else { !stop_price }
}

type TriggerKey = (BookSide, u64, Sequence);

fn create_key(order: &RestingOrder, stop: &Stop) -> TriggerKey {
    ((order.market, order.side), compute_rank(order.side, stop.terms.stop_price.0), order.sequence)
}

/// The table with its index in trigger order.
pub(crate) struct Stops {
    table: StopTable,
    by_trigger: BTreeMap<TriggerKey, OrderSlot>,
}

impl Stops {
    pub fn new<'a>(table: StopTable, get_order: impl Fn(OrderSlot) -> &'a RestingOrder) -> Self {
        let entries = (table.iter_stops())
            .map(|(_, stop)| (create_key(get_order(stop.slot), stop), stop.slot));
        Self { by_trigger: entries.collect(), table }
    }

    pub fn table(&self) -> &StopTable {
        &self.table
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_trigger.is_empty()
    }

    pub fn get_stop(&self, order: &RestingOrder) -> &Stop {
        self.table.find_stop(order.sequence).expect("the order's kind implies a stop")
    }

    pub fn insert_stop(&mut self, order: &RestingOrder, stop: Stop) {
        self.by_trigger.insert(create_key(order, &stop), stop.slot);
        self.table.insert_stop(order.sequence, stop);
    }

    pub fn remove_stop(&mut self, order: &RestingOrder) {
        let stop = self.table.get_partition_mut(order.sequence).remove(&order.sequence);
        self.by_trigger.remove(&create_key(order, &stop.expect("the order's kind implies a stop")));
    }

    /// Returns the first stop of `side` that a trade at `price` triggers, with its sequence number.
    pub fn find_first(&self, side: BookSide, price: u64) -> Option<(Sequence, OrderSlot)> {
        let keys = (side, 0, 0)..=(side, compute_rank(side.1, price), Sequence::MAX);
        self.by_trigger.range(keys).next().map(|(&(.., sequence), &slot)| (sequence, slot))
    }

    /// Returns the older of the first triggered buy and the first triggered sell.
    pub fn find_next_triggered(&self, range: TradedRange) -> Option<OrderSlot> {
        let candidates = [(Side::Buy, range.max_price), (Side::Sell, range.min_price)]
            .map(|(side, price)| self.find_first((range.market, side), price));
        candidates.into_iter().flatten().min().map(|(_, slot)| slot)
    }
}
