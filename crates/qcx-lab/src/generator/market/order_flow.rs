//! The rows of one shard. An account places when a pool of its orders is below its target size and
//! cancels when it is above, so the book returns to its size after fills and mass cancels.

use super::book::{Book, OpenOrder};
use super::dormant::DormantAccounts;
use super::scenario::{OrderMix, Scenario, Slot};
use super::traders::{PoolKind, Trader, create_traders};
use crate::generator::schedule::SLOT_MICROSECONDS;
use crate::generator::*;
use qcx_protocol::event::Side;
use qcx_workload::{PRELOAD_TIME_US, RowAction, RowTimeInForce};
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The fraction of each pair's bids that a price shock fills.
const SHOCK_DEPTH_FRACTION: f64 = 0.14;
const DORMANT_TAKER_PROBABILITY: f64 = 0.15;
const SURGE_BATCH_PROBABILITY: f64 = 0.02;
/// Exceeds the deposit of both the base and the quote asset.
const UNFUNDED_QUANTITY: Quantity = Quantity(10_000_000_000_000);

struct Pair {
    id: PairId,
    base: AssetId,
    /// A random walk around which orders are placed. Takers move the book towards it.
    fair_price: u64,
}

pub struct OrderFlow {
    shard: ShardId,
    scenario: Scenario,
    mix: OrderMix,
    batch_probability: f64,
    random: ChaCha8Rng,
    /// This shard's fraction of the events outside the focus pair's own flow.
    share: f64,
    pairs: Vec<Pair>,
    pair_distribution: WeightedIndex<f64>,
    focus_pair_index: Option<usize>,
    /// The dormant accounts follow the others.
    traders: Vec<Trader>,
    dormant_count: usize,
    book: Book,
    time_us: i64,
    rows: Vec<Row>,
}

impl OrderFlow {
    pub fn new(
        profile: &Profile,
        scenario: Scenario,
        listing: &Listing,
        dormant: &DormantAccounts,
        shard: ShardId,
        seed: u64,
    ) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(u64::from(shard.0) + 1);
        // A new pair and a pair with one long queue have no flow but their own.
        let has_reserved_pair = matches!(scenario, Scenario::Listing | Scenario::Timers);
        let ordinary_count = listing.markets.len() - usize::from(has_reserved_pair);
        let focus_pair = PairId(if has_reserved_pair { ordinary_count as u32 } else { 0 });
        let (pairs, weights): (Vec<_>, Vec<_>) = (listing.markets.iter())
            .zip(compute_zipf_weights(ordinary_count, 1.0).chain([0.0]))
            .filter(|(market, _)| market.shard == shard)
            .map(|(market, weight)| {
                (Pair { id: market.pair, base: market.base, fair_price: MID_PRICE }, weight)
            })
            .unzip();
        let share = match scenario {
            Scenario::Retail => 1.0 / f64::from(profile.shard_count),
            _ => weights.iter().sum(),
        };
        let focus_pair_index = pairs.iter().position(|pair| pair.id == focus_pair);
        let has_all_accounts =
            focus_pair_index.is_some() && matches!(scenario, Scenario::Crash | Scenario::Listing);
        let (mix, order_count) = (scenario.get_order_mix(), profile.resting_order_count as f64);
        let mut traders =
            create_traders(profile, &mix, shard, share * order_count, has_all_accounts);
        let active_count = traders.len();
        traders.extend(dormant.create_traders(&Vec::from_iter(pairs.iter().map(|pair| pair.id))));
        Self {
            shard,
            scenario,
            mix,
            batch_probability: profile.batch_probability,
            random,
            share,
            book: Book::new(pairs.len(), traders.len() * PoolKind::ALL.len()),
            pairs,
            pair_distribution: WeightedIndex::new(weights).expect("each shard has a pair"),
            focus_pair_index,
            dormant_count: traders.len() - active_count,
            traders,
            time_us: PRELOAD_TIME_US,
            rows: Vec::new(),
        }
    }

    pub fn list_deposits(&self) -> Vec<Deposit> {
        let (shard, amount) = (self.shard, Amount::from_integer(DEPOSIT_UNITS));
        let deposits =
            self.traders.iter().flat_map(|&Trader { account, weight, home_pair_index, .. }| {
                let only_pair_index = home_pair_index.or(self.focus_pair_index);
                (self.pairs.iter().enumerate())
                    .filter(move |(index, _)| weight > 0.0 || Some(*index) == only_pair_index)
                    .map(|(_, pair)| pair.base)
                    .chain([QUOTE_ASSET])
                    .map(move |asset| Deposit { account, shard, asset, amount })
            });
        deposits.collect()
    }

    /// Returns the preload and this shard's part of `slots`.
    pub fn generate_rows(mut self, slots: &[Slot]) -> Vec<Row> {
        self.generate_preload();
        let [distribution, focus_distribution] = [false, true].map(|is_focus| {
            let traders = self.traders.iter();
            let weights =
                traders.map(|trader| if is_focus { trader.focus_weight } else { trader.weight });
            WeightedIndex::new(weights).expect("account 1 trades in every shard")
        });
        let (mut event_budget, mut dormant_budget, mut batches) = (0.0, 0.0, Vec::new());
        for (slot_index, slot) in (0..).zip(slots) {
            let start_us = slot_index * SLOT_MICROSECONDS;
            self.time_us = start_us;
            self.move_prices(slot);
            let focus_share = self.focus_pair_index.map_or(0.0, |_| slot.focus_share);
            let share = self.share * (1.0 - slot.focus_share) + focus_share;
            let dormant_share = if self.dormant_count > 0 { slot.dormant_share } else { 0.0 };
            event_budget += slot.event_count * share * (1.0 - dormant_share);
            dormant_budget += slot.event_count * share * dormant_share;
            let batch_probability =
                if slot.is_surge { SURGE_BATCH_PROBABILITY } else { self.batch_probability };
            while event_budget > 0.0 {
                let event_count = sample_batch_size(&mut self.random, batch_probability);
                event_budget -= f64::from(event_count);
                batches.push((self.random.random_range(0..SLOT_MICROSECONDS), event_count, false));
            }
            while dormant_budget > 0.0 {
                dormant_budget -= 1.0;
                batches.push((self.random.random_range(0..SLOT_MICROSECONDS), 1, true));
            }
            batches.sort_unstable();
            for (offset_us, event_count, is_dormant) in batches.drain(..) {
                self.time_us = start_us + offset_us;
                if is_dormant {
                    self.generate_dormant_event(slot);
                    continue;
                }
                let is_focus = self.random.random_bool(focus_share / share);
                let trader_index =
                    self.random.sample(if is_focus { &focus_distribution } else { &distribution });
                (0..event_count).for_each(|_| self.generate_event(trader_index, is_focus));
            }
        }
        self.rows
    }

    fn generate_preload(&mut self) {
        let has_queue = self.scenario == Scenario::Timers && self.focus_pair_index.is_some();
        for trader_index in 0..self.traders.len() {
            let counts = self.traders[trader_index].target_order_counts;
            for (kind, count) in PoolKind::ALL.into_iter().zip(counts) {
                if kind != PoolKind::Focus || has_queue {
                    (0..count).for_each(|_| self.place_resting_order(trader_index, kind, None));
                }
            }
        }
    }

    fn move_prices(&mut self, slot: &Slot) {
        let maker_count = self.traders.len().min(MARKET_MAKER_COUNT as usize);
        let step_probability = if matches!(self.scenario, Scenario::Requoting | Scenario::Dormant) {
            0.05
        } else {
            0.5
        };
        for pair_index in 0..self.pairs.len() {
            let mut price = self.pairs[pair_index].fair_price;
            if self.random.random_bool(step_probability) {
                price = if self.random.random() { price + 1 } else { price - 1 };
            }
            if slot.has_price_shock {
                let bid_count = self.book.iter_side(pair_index, Side::Buy).len();
                let fill_count = (bid_count as f64 * SHOCK_DEPTH_FRACTION) as usize;
                let bids = self.book.iter_side(pair_index, Side::Buy);
                let swept = bids.take(fill_count.min(SWEEP_FILL_COUNT as usize));
                let quantity = swept.map(|order| order.quantity).sum::<u64>().max(1);
                let seller_index = self.traders.partition_point(|trader| trader.weight > 0.0) - 1;
                price = self.take_liquidity(seller_index, pair_index, Side::Sell, quantity).price.0;
                for maker_index in 0..maker_count {
                    if self.random.random_bool(0.3) {
                        self.cancel_all(maker_index, pair_index);
                    }
                }
            }
            self.pairs[pair_index].fair_price = price.max(2 * MAX_DEEP_DISTANCE);
        }
    }

    fn generate_event(&mut self, trader_index: usize, is_focus: bool) {
        if self.random.random_bool(self.mix.resubmission_probability) && !self.rows.is_empty() {
            return self.resubmit_row();
        }
        let kind = match is_focus {
            true => PoolKind::Focus,
            false if self.random.random_bool(0.8) => PoolKind::Quotes,
            false => PoolKind::Deep,
        };
        if self.random.random_bool(self.mix.unfunded_probability) {
            let (pair_index, side) = self.sample_pair_and_side(trader_index, kind);
            let price = Price(self.pairs[pair_index].fair_price);
            let row = self.push_row(trader_index, pair_index, RowAction::Place);
            (row.side, row.price, row.quantity) = (side, price, UNFUNDED_QUANTITY);
        } else if self.random.random_bool(self.mix.taker_probability) {
            self.generate_taker(trader_index, kind);
        } else {
            self.change_pool(trader_index, kind);
        }
    }

    fn generate_dormant_event(&mut self, slot: &Slot) {
        let rank = slot.cohort.sample_member(self.dormant_count, &mut self.random);
        let trader_index = self.traders.len() - 1 - rank;
        if self.random.random_bool(DORMANT_TAKER_PROBABILITY) {
            self.generate_taker(trader_index, PoolKind::Deep);
        } else {
            self.change_pool(trader_index, PoolKind::Deep);
        }
    }

    fn change_pool(&mut self, trader_index: usize, kind: PoolKind) {
        let pool = self.book.get_pool(kind.get_pool_index(trader_index));
        let target_count = self.traders[trader_index].target_order_counts[kind as usize];
        let is_below_target = pool.len() < target_count + usize::from(self.random.random::<bool>());
        let handle = pool.get(self.random.random_range(0..pool.len().max(1))).copied();
        let (handle, action, quantity) = match (self.random.random_range(0..100), handle) {
            (..2, Some(handle)) => (handle, RowAction::Reduce, Some(10)),
            (2..30, Some(handle)) => {
                let target = self.book.reduce_order(handle, u64::MAX);
                return self.place_resting_order(trader_index, kind, Some(target));
            }
            (_, Some(handle)) if !is_below_target => (handle, RowAction::Cancel, None),
            _ => return self.place_resting_order(trader_index, kind, None),
        };
        let target = self.book.reduce_order(handle, quantity.unwrap_or(u64::MAX));
        let row = self.push_row(trader_index, target.pair_index, action);
        (row.target, row.quantity) = (target.number, Quantity(quantity.unwrap_or(0)));
    }

    /// Half of the ages are uniform over all rows, and half are log-uniform.
    fn resubmit_row(&mut self) {
        let row_count = self.rows.len();
        let age = match self.random.random() {
            true => self.random.random_range(1..=row_count),
            false => (row_count as f64).powf(self.random.random()) as usize,
        };
        self.rows.push(Row { time_us: self.time_us + 1, ..self.rows[row_count - age] });
    }

    fn cancel_all(&mut self, trader_index: usize, pair_index: usize) {
        for kind in PoolKind::ALL {
            self.book.cancel_orders(kind.get_pool_index(trader_index), pair_index);
        }
        self.push_row(trader_index, pair_index, RowAction::CancelAll);
    }

    fn sample_pair_and_side(&mut self, trader_index: usize, kind: PoolKind) -> (usize, Side) {
        let pair_index = (self.focus_pair_index.filter(|_| kind == PoolKind::Focus))
            .or(self.traders[trader_index].home_pair_index)
            .unwrap_or_else(|| self.random.sample(&self.pair_distribution));
        (pair_index, if self.random.random() { Side::Buy } else { Side::Sell })
    }

    fn find_best_price(&self, pair_index: usize, side: Side) -> Option<u64> {
        self.book.iter_side(pair_index, side).next().map(|order| order.price)
    }

    /// Returns a price that does not cross the book.
    fn sample_resting_price(&mut self, pair_index: usize, side: Side, kind: PoolKind) -> u64 {
        let distance = sample_distance(&mut self.random, kind == PoolKind::Deep);
        let fair_price = self.pairs[pair_index].fair_price;
        let opposite_price =
            self.find_best_price(pair_index, side.opposite()).unwrap_or(fair_price);
        match side {
            Side::Buy => fair_price.min(opposite_price).saturating_sub(distance).max(1),
            Side::Sell => fair_price.max(opposite_price) + distance,
        }
    }

    fn place_resting_order(
        &mut self,
        trader_index: usize,
        kind: PoolKind,
        replaced: Option<OpenOrder>,
    ) {
        let (pair_index, side) = match replaced {
            Some(target) => (target.pair_index, target.side),
            None => self.sample_pair_and_side(trader_index, kind),
        };
        let (side, price) = match (self.scenario, kind) {
            (Scenario::Timers, PoolKind::Focus) => (Side::Buy, MID_PRICE),
            _ => (side, self.sample_resting_price(pair_index, side, kind)),
        };
        let (quantity, row_index) = (self.random.random_range(100..=1000), self.rows.len());
        let is_post_only = self.random.random_bool(0.3);
        let action = replaced.map_or(RowAction::Place, |_| RowAction::Replace);
        let row = self.push_row(trader_index, pair_index, action);
        (row.side, row.price, row.quantity) = (side, Price(price), Quantity(quantity));
        row.target = replaced.map_or(row.target, |target| target.number);
        if is_post_only {
            row.time_in_force = RowTimeInForce::PostOnly;
        }
        let (number, pool_index) = (row.number, kind.get_pool_index(trader_index));
        self.book.insert_order(OpenOrder {
            trader_index,
            pool_index,
            pair_index,
            number,
            side,
            price,
            quantity,
            row_index,
        });
    }

    fn generate_taker(&mut self, trader_index: usize, kind: PoolKind) {
        let (pair_index, random_side) = self.sample_pair_and_side(trader_index, kind);
        let fair_price = self.pairs[pair_index].fair_price;
        let side = match [Side::Buy, Side::Sell].map(|side| self.find_best_price(pair_index, side))
        {
            [_, Some(ask)] if ask < fair_price => Side::Buy,
            [Some(bid), ask] if bid > fair_price || ask.is_none() => Side::Sell,
            _ => random_side,
        };
        let style = self.random.random_range(0..100);
        let quantity = self.random.random_range(1..=if style < 2 { 30_000 } else { 400 });
        let row = self.take_liquidity(trader_index, pair_index, side, quantity);
        match style {
            2..15 => row.price = Price(0),
            15..25 if row.quantity.0 == quantity => row.time_in_force = RowTimeInForce::Fok,
            _ => {}
        }
    }

    /// Adds an `ioc` order for as much of `max_quantity` as other accounts offer, and at least one
    /// lot. Its limit is the price of its last fill.
    fn take_liquidity(
        &mut self,
        trader_index: usize,
        pair_index: usize,
        side: Side,
        max_quantity: u64,
    ) -> &mut Row {
        let (mut quantity, mut limit) = (0, self.pairs[pair_index].fair_price);
        let orders = self.book.iter_side(pair_index, side.opposite());
        for order in orders.filter(|order| order.trader_index != trader_index) {
            (quantity, limit) = (max_quantity.min(quantity + order.quantity), order.price);
            if quantity == max_quantity {
                break;
            }
        }
        self.book.fill_orders(trader_index, pair_index, side.opposite(), quantity);
        let row = self.push_row(trader_index, pair_index, RowAction::Place);
        (row.side, row.price, row.quantity) = (side, Price(limit), Quantity(quantity.max(1)));
        // Without liquidity, a rejection keeps the account's own orders open.
        row.time_in_force = if quantity == 0 { RowTimeInForce::Fok } else { RowTimeInForce::Ioc };
        row
    }

    fn push_row(&mut self, trader_index: usize, pair_index: usize, action: RowAction) -> &mut Row {
        let trader = &mut self.traders[trader_index];
        let number = trader.allocate_number(self.time_us, &mut self.random);
        let pair = self.pairs[pair_index].id;
        self.rows.push_mut(Row::new(self.time_us, trader.account, pair, action, number))
    }
}
