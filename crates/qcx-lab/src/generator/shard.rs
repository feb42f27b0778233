//! The order flow of one shard around a fixed price.
//!
//! Each account has two pools of orders: short-lived quotes near the mid price, and long-lived
//! orders deeper in the book. It places when a pool is below its target size and cancels when it is
//! above, so the book size is steady. The generator does not match, so an account sometimes cancels
//! an order that has traded, as a real trader does.

use super::schedule::SLOT_MICROSECONDS;
use super::*;
use qcx_protocol::event::Side;
use qcx_workload::{PRELOAD_TIME_US, RowAction, RowTimeInForce};
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Gives account 1 a fifth of all events.
const MARKET_MAKER_SHARE: f64 = 0.67;
const MASS_CANCEL_ORDER_COUNT: u64 = 100_000;
const CASCADE_STOP_COUNT: u64 = 100_000;

#[derive(Clone, Copy)]
enum PoolKind {
    Quotes,
    Deep,
}

#[derive(Clone, Copy)]
struct PlacedOrder {
    number: OrderNumber,
    pair: PairId,
    side: Side,
}

struct Pool {
    orders: Vec<PlacedOrder>,
    target_size: usize,
}

struct Trader {
    account: AccountId,
    latest_number: u64,
    /// Indexed by `PoolKind`.
    pools: [Pool; 2],
}

#[derive(Clone, Copy)]
enum LargeEvent {
    Sweep,
    MassCancel,
    StopCascade,
}

pub struct ShardGenerator {
    shard: ShardId,
    random: ChaCha8Rng,
    batch_probability: f64,
    has_stops: bool,
    /// This shard's fraction of the venue's events.
    share: f64,
    assets: Vec<AssetId>,
    pairs: Vec<PairId>,
    pair_distribution: WeightedIndex<f64>,
    traders: Vec<Trader>,
    trader_distribution: WeightedIndex<f64>,
    /// Each has a pair with no other traffic, so that its size is exact, and a send time.
    large_events: Vec<(LargeEvent, PairId, i64)>,
    /// Events that the schedule has called for and that are not generated yet.
    event_budget: f64,
    time_us: i64,
    rows: Vec<Row>,
}

/// Returns the shard's traders and their shares of its events.
fn create_traders(profile: &Profile, shard: ShardId, order_count: f64) -> (Vec<Trader>, Vec<f64>) {
    let (shard, shard_count) = (u64::from(shard.0), u64::from(profile.shard_count));
    let accounts: Vec<_> = (1..=profile.account_count)
        .filter(|&account| {
            let shards = [account, account + account / shard_count].map(|key| key % shard_count);
            account <= MARKET_MAKER_COUNT || shards.contains(&shard)
        })
        .collect();
    let maker_count = accounts.len().min(MARKET_MAKER_COUNT as usize);
    let weights: Vec<_> = compute_zipf_weights(maker_count, MARKET_MAKER_SHARE)
        .chain(compute_zipf_weights(accounts.len() - maker_count, 1.0 - MARKET_MAKER_SHARE))
        .collect();
    let deep_size = order_count * (1.0 - QUOTE_FRACTION) / accounts.len() as f64;
    let mut remainder = 0.5;
    let mut create_pool = |size: f64| {
        let target_size = (size + remainder) as usize;
        remainder += size - target_size as f64;
        Pool { orders: Vec::new(), target_size }
    };
    let traders = accounts.iter().zip(&weights).map(|(&account, weight)| Trader {
        account: AccountId(account),
        latest_number: 0,
        pools: [order_count * QUOTE_FRACTION * weight, deep_size].map(&mut create_pool),
    });
    (traders.collect(), weights)
}

impl ShardGenerator {
    pub fn new(profile: &Profile, listing: &Listing, shard: ShardId, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(u64::from(shard.0) + 1);
        let duration_us = i64::from(profile.seconds) * 1_000_000;
        let mut schedule = Vec::new();
        if profile.has_extreme_bursts {
            schedule.push((LargeEvent::Sweep, duration_us / 4));
            schedule.push((LargeEvent::MassCancel, duration_us * 2 / 5));
        }
        schedule.extend(profile.has_stops.then_some((LargeEvent::StopCascade, duration_us / 2)));
        let (markets, reserved) = listing.markets.split_at(listing.markets.len() - schedule.len());
        let (pairs, pair_weights): (Vec<_>, Vec<_>) =
            (markets.iter().zip(compute_zipf_weights(markets.len(), 1.0)))
                .filter(|(market, _)| market.shard == shard)
                .map(|(market, weight)| (market.pair, weight))
                .unzip();
        let large_events = (reserved.iter())
            .zip(schedule)
            .filter(|(market, _)| market.shard == shard)
            .map(|(market, (event, time_us))| (event, market.pair, time_us))
            .collect();
        let share: f64 = pair_weights.iter().sum();
        let (traders, trader_weights) =
            create_traders(profile, shard, share * profile.resting_order_count as f64);
        let local_markets = listing.markets.iter().filter(|market| market.shard == shard);
        Self {
            shard,
            random,
            batch_probability: profile.batch_probability,
            has_stops: profile.has_stops,
            share,
            assets: local_markets.map(|market| market.base).chain([QUOTE_ASSET]).collect(),
            pairs,
            pair_distribution: WeightedIndex::new(pair_weights).expect("each shard has a pair"),
            traders,
            trader_distribution: WeightedIndex::new(trader_weights).expect("account 1 exists"),
            large_events,
            event_budget: 0.0,
            time_us: PRELOAD_TIME_US,
            rows: Vec::new(),
        }
    }

    pub fn list_deposits(&self) -> impl Iterator<Item = Deposit> {
        let (shard, amount) = (self.shard, Amount::from_integer(DEPOSIT_UNITS));
        self.traders.iter().flat_map(move |&Trader { account, .. }| {
            self.assets.iter().map(move |&asset| Deposit { account, shard, asset, amount })
        })
    }

    pub fn generate_preload(&mut self) -> Vec<Row> {
        for trader in 0..self.traders.len() {
            for kind in [PoolKind::Quotes, PoolKind::Deep] {
                for _ in 0..self.traders[trader].pools[kind as usize].target_size {
                    self.place_resting_order(trader, kind, None);
                }
            }
        }
        for (event, pair, _) in self.large_events.clone() {
            let (order_count, trader_count) = match event {
                LargeEvent::Sweep => (SWEEP_FILL_COUNT, self.traders.len() as u64 - 1),
                LargeEvent::MassCancel => (MASS_CANCEL_ORDER_COUNT, 1),
                LargeEvent::StopCascade => {
                    self.preload_cascade(pair);
                    continue;
                }
            };
            for index in 0..order_count {
                let trader = (index * trader_count / order_count) as usize;
                let row = self.push_row(trader, pair, RowAction::Place);
                (row.side, row.quantity) = (Side::Sell, Quantity(1));
                row.price = Price(MID_PRICE + index % MAX_DEEP_DISTANCE);
            }
        }
        std::mem::take(&mut self.rows)
    }

    /// The stops at each price sell one lot more than its bids buy, which triggers the next price.
    fn preload_cascade(&mut self, pair: PairId) {
        let seller_count = self.traders.len() as u64 - 1;
        for index in 0..=CASCADE_STOP_COUNT {
            let seller = 1 + (index * seller_count / CASCADE_STOP_COUNT) as usize;
            let orders =
                [(0, RowAction::Place, Side::Buy), (seller, RowAction::StopMarket, Side::Sell)];
            for (trader, action, side) in
                orders.into_iter().take(1 + usize::from(index < CASCADE_STOP_COUNT))
            {
                let row = self.push_row(trader, pair, action);
                (row.side, row.quantity) = (side, Quantity(1));
                row.price =
                    compute_price(Side::Buy, index * MAX_DEEP_DISTANCE / CASCADE_STOP_COUNT);
            }
        }
    }

    /// Generates this shard's share of `slot_rates`, the venue's event counts from `first_slot` on.
    pub fn generate_slots(&mut self, first_slot: usize, slot_rates: &[f64]) -> Vec<Row> {
        let mut batches = Vec::new();
        for (slot, rate) in (first_slot as i64..).zip(slot_rates) {
            self.time_us = slot * SLOT_MICROSECONDS;
            self.generate_due_large_events();
            self.event_budget += rate * self.share;
            while self.event_budget > 0.0 {
                let event_count = sample_batch_size(&mut self.random, self.batch_probability);
                self.event_budget -= f64::from(event_count);
                batches.push((self.random.random_range(0..SLOT_MICROSECONDS), event_count));
            }
            batches.sort_unstable();
            for (offset_us, event_count) in batches.drain(..) {
                self.time_us = slot * SLOT_MICROSECONDS + offset_us;
                let trader = self.random.sample(&self.trader_distribution);
                (0..event_count).for_each(|_| self.generate_event(trader));
            }
        }
        std::mem::take(&mut self.rows)
    }

    fn generate_due_large_events(&mut self) {
        let now_us = self.time_us;
        let due: Vec<_> = self.large_events.extract_if(.., |event| event.2 <= now_us).collect();
        for (event, pair, _) in due {
            match event {
                LargeEvent::Sweep => {
                    let row = self.push_row(self.traders.len() - 1, pair, RowAction::Place);
                    (row.side, row.quantity) = (Side::Buy, Quantity(SWEEP_FILL_COUNT));
                    row.time_in_force = RowTimeInForce::Ioc;
                }
                LargeEvent::StopCascade => {
                    let row = self.push_row(self.traders.len() - 1, pair, RowAction::Place);
                    (row.side, row.quantity) = (Side::Sell, Quantity(1));
                }
                LargeEvent::MassCancel => {
                    self.push_row(0, pair, RowAction::CancelAll);
                }
            }
        }
    }

    fn generate_event(&mut self, trader: usize) {
        let kind = if self.random.random_bool(0.8) { PoolKind::Quotes } else { PoolKind::Deep };
        let is_market_maker = trader < MARKET_MAKER_COUNT as usize;
        let Pool { orders, target_size } = &mut self.traders[trader].pools[kind as usize];
        let index = self.random.random_range(0..orders.len().max(1));
        let is_below_target =
            orders.len() < *target_size + usize::from(self.random.random::<bool>());
        match (self.random.random_range(0..100_000), orders.get(index).copied()) {
            (..1_000, _) if self.has_stops => self.place_stop(trader),
            (..3_000, _) => self.take_liquidity(trader),
            (3_000..3_005, Some(order)) if !is_market_maker => self.cancel_all(trader, order.pair),
            (3_005..5_000, Some(order)) => {
                let row = self.push_row(trader, order.pair, RowAction::Reduce);
                (row.target, row.quantity) = (order.number, Quantity(10));
            }
            (5_000..30_000, Some(_)) => {
                let target = orders.swap_remove(index);
                self.place_resting_order(trader, kind, Some(target));
            }
            (_, Some(order)) if !is_below_target => {
                orders.swap_remove(index);
                self.push_row(trader, order.pair, RowAction::Cancel).target = order.number;
            }
            _ => self.place_resting_order(trader, kind, None),
        }
    }

    fn cancel_all(&mut self, trader: usize, pair: PairId) {
        for pool in &mut self.traders[trader].pools {
            pool.orders.retain(|order| order.pair != pair);
        }
        self.push_row(trader, pair, RowAction::CancelAll);
    }

    fn sample_pair_and_side(&mut self) -> (PairId, Side) {
        let pair = self.pairs[self.random.sample(&self.pair_distribution)];
        (pair, if self.random.random() { Side::Buy } else { Side::Sell })
    }

    fn place_resting_order(
        &mut self,
        trader: usize,
        kind: PoolKind,
        replaced: Option<PlacedOrder>,
    ) {
        let (pair, side) = match replaced {
            Some(target) => (target.pair, target.side),
            None => self.sample_pair_and_side(),
        };
        let distance = sample_distance(&mut self.random, matches!(kind, PoolKind::Deep));
        let quantity = Quantity(self.random.random_range(100..=1000));
        let is_post_only = self.random.random_bool(0.3);
        let row = self.push_row(trader, pair, RowAction::Place);
        if let Some(target) = replaced {
            (row.action, row.target) = (RowAction::Replace, target.number);
        }
        (row.side, row.price, row.quantity) = (side, compute_price(side, distance), quantity);
        if is_post_only {
            row.time_in_force = RowTimeInForce::PostOnly;
        }
        let order = PlacedOrder { number: row.number, pair, side };
        self.traders[trader].pools[kind as usize].orders.push(order);
    }

    fn place_stop(&mut self, trader: usize) {
        let (pair, side) = self.sample_pair_and_side();
        let distance = sample_distance(&mut self.random, false);
        let quantity = Quantity(self.random.random_range(1..=400));
        let row = self.push_row(trader, pair, RowAction::StopMarket);
        (row.side, row.price, row.quantity) =
            (side, compute_price(side.opposite(), distance), quantity);
    }

    fn take_liquidity(&mut self, trader: usize) {
        let (pair, side) = self.sample_pair_and_side();
        let limit = compute_price(side.opposite(), MAX_QUOTE_DISTANCE / 2);
        let (time_in_force, price, max_quantity) = match self.random.random_range(0..100) {
            ..2 => (RowTimeInForce::Ioc, compute_price(side.opposite(), 200), 30_000),
            2..15 => (RowTimeInForce::Ioc, Price(0), 400),
            15..25 => (RowTimeInForce::Fok, limit, 400),
            _ => (RowTimeInForce::Ioc, limit, 400),
        };
        let quantity = Quantity(self.random.random_range(1..=max_quantity));
        let row = self.push_row(trader, pair, RowAction::Place);
        (row.side, row.price, row.quantity, row.time_in_force) =
            (side, price, quantity, time_in_force);
    }

    fn push_row(&mut self, trader: usize, pair: PairId, action: RowAction) -> &mut Row {
        let trader = &mut self.traders[trader];
        trader.latest_number += 1;
        let number = OrderNumber(trader.latest_number);
        self.rows.push_mut(Row::new(self.time_us, trader.account, pair, action, number))
    }
}

/// Returns the price of a resting order on `side` that is `distance` ticks from the mid price.
fn compute_price(side: Side, distance: u64) -> Price {
    match side {
        Side::Buy => Price(MID_PRICE - distance),
        Side::Sell => Price(MID_PRICE + distance),
    }
}
