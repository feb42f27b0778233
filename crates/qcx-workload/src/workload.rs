//! The in-memory form of a workload.

use crate::{Listing, WorkloadError};
use qcx_protocol::event::{Action, Event, Order, SelfTradePrevention, Side, TimeInForce};
use qcx_protocol::*;

/// The `Row::time_us` of rows that fill the books before the timed phase.
pub const PRELOAD_TIME_US: i64 = -1;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Workload {
    pub listing: Listing,
    pub deposits: Vec<Deposit>,
    /// In file order, with non-decreasing `time_us`. The index is the zero-based data row.
    pub rows: Vec<Row>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deposit {
    pub account: AccountId,
    pub shard: ShardId,
    pub asset: AssetId,
    pub amount: Amount,
}

/// One order event. Fields that `action` does not use are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    /// Scheduled send time from the start of the timed phase, or `PRELOAD_TIME_US`.
    pub time_us: i64,
    pub account: AccountId,
    pub pair: PairId,
    pub action: RowAction,
    pub number: OrderNumber,
    pub side: Side,
    /// `Price(0)` makes a market order.
    pub price: Price,
    pub quantity: Quantity,
    pub time_in_force: RowTimeInForce,
    pub target: OrderNumber,
}

// A minute at 1,000,000 events/s must fit in memory beside a cluster.
const _: () = assert!(size_of::<Row>() == 56);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowAction {
    Place,
    Cancel,
    Reduce,
    Replace,
    CancelAll,
    /// `Row::price` is its stop price.
    StopMarket,
}

/// The values of `TimeInForce` that a workload can hold, in one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowTimeInForce {
    Gtc,
    Ioc,
    Fok,
    PostOnly,
}

impl From<RowTimeInForce> for TimeInForce {
    fn from(time_in_force: RowTimeInForce) -> Self {
        match time_in_force {
            RowTimeInForce::Gtc => Self::Gtc,
            RowTimeInForce::Ioc => Self::Ioc,
            RowTimeInForce::Fok => Self::Fok,
            RowTimeInForce::PostOnly => Self::PostOnly,
        }
    }
}

impl Row {
    /// Returns a row with neutral values in the fields that depend on `action`.
    pub fn new(
        time_us: i64,
        account: AccountId,
        pair: PairId,
        action: RowAction,
        number: OrderNumber,
    ) -> Self {
        Self {
            time_us,
            account,
            pair,
            action,
            number,
            side: Side::Buy,
            price: Price(0),
            quantity: Quantity(0),
            time_in_force: RowTimeInForce::Gtc,
            target: OrderNumber(0),
        }
    }

    pub fn is_preload(&self) -> bool {
        self.time_us == PRELOAD_TIME_US
    }

    pub fn to_event(&self) -> Event {
        let Self { pair, target, quantity, .. } = *self;
        let order = Order {
            pair,
            side: self.side,
            price: (self.price.0 > 0).then_some(self.price),
            quantity,
            time_in_force: self.time_in_force.into(),
            self_trade: SelfTradePrevention::default(),
        };
        let action = match self.action {
            RowAction::Place => Action::Place(order),
            RowAction::StopMarket => Action::new_placement(
                Order { price: None, ..order },
                Some((self.price, None)),
                None,
            ),
            RowAction::Cancel => Action::Cancel { pair, target },
            RowAction::Reduce => Action::Reduce { pair, target, quantity },
            RowAction::Replace => Action::Replace { target, order },
            RowAction::CancelAll => Action::CancelAll { pair },
        };
        Event::new(self.number, action)
    }
}

impl Workload {
    /// Returns the number of preload rows, which is also the index of the first timed row.
    pub fn count_preload_rows(&self) -> usize {
        self.rows.partition_point(Row::is_preload)
    }

    /// Gives pairs and assets the IDs that their names have in `genesis`.
    pub fn map_to_genesis(mut self, genesis: &Genesis) -> Result<Self, WorkloadError> {
        let mut pair_ids = foldhash::HashMap::default();
        let mut asset_ids = foldhash::HashMap::default();
        for market in &self.listing.markets {
            let create_error =
                |cause| WorkloadError::MarketMismatch { pair: market.name.clone(), cause };
            let listed = genesis
                .find_market(&market.name)
                .ok_or_else(|| create_error("is not in the genesis file"))?;
            let map_asset =
                |asset: AssetId| genesis.find_asset(&self.listing.assets[asset.0 as usize]);
            if [market.base, market.quote].map(map_asset) != [listed.base, listed.quote].map(Some) {
                return Err(create_error("has another base or quote in the genesis file"));
            }
            if (market.shard, market.tick_size, market.lot_size)
                != (listed.shard, listed.tick_size, listed.lot_size)
            {
                return Err(create_error(
                    "has another shard, tick_size or lot_size in the cluster",
                ));
            }
            pair_ids.insert(market.pair, listed.pair);
            asset_ids.extend([(market.base, listed.base), (market.quote, listed.quote)]);
        }
        self.rows.iter_mut().for_each(|row| row.pair = pair_ids[&row.pair]);
        self.deposits.iter_mut().for_each(|deposit| deposit.asset = asset_ids[&deposit.asset]);
        Ok(Self { listing: Listing::from_genesis(genesis), ..self })
    }

    /// Keeps the markets, deposits and rows of the selected shards.
    pub fn retain_shards(&mut self, is_selected: impl Fn(ShardId) -> bool) {
        self.listing.markets.retain(|market| is_selected(market.shard));
        let pairs =
            foldhash::HashSet::from_iter(self.listing.markets.iter().map(|market| market.pair));
        self.deposits.retain(|deposit| is_selected(deposit.shard));
        self.rows.retain(|row| pairs.contains(&row.pair));
        self.rows.shrink_to_fit();
        self.update_expected_loads();
    }

    /// Sets `Listing::expected_loads` to each market's number of timed rows.
    pub fn update_expected_loads(&mut self) {
        let mut row_counts = foldhash::HashMap::<PairId, u64>::default();
        for row in &self.rows[self.count_preload_rows()..] {
            *row_counts.entry(row.pair).or_default() += 1;
        }
        self.listing.expected_loads = (self.listing.markets.iter())
            .map(|market| row_counts.get(&market.pair).copied().unwrap_or(0))
            .collect();
    }
}
