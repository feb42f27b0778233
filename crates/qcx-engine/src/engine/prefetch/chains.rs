//! Follows the chains of dependent loads of many events in rounds.
//!
//! An event has several chains of up to a dozen loads, and a cache miss costs 40 times as much
//! alone as among independent ones. Each round advances every chain by one load, and reads only
//! what an earlier round has prefetched.

use super::{EVENTS_PER_WINDOW, FILLS_PER_TAKER};
use crate::ShardEngine;
use crate::account::{Account, AccountIndex};
use crate::book::{
    LevelKey, NO_SLOT, OrderDescent, OrderSlot, PriorityDescent, RestingOrder, Slot,
};
use crate::collections::{PrefetchQueue, Probe};
use crate::ledger::{BalanceSlot, Owner};
use crate::market::MarketIndex;
use qcx_protocol::action_properties::Operands;
use qcx_protocol::event::{Action, Order, Side, TimeInForce};
use qcx_protocol::{AccountId, AssetId, OrderNumber, RequestPart};
use smallvec::SmallVec;

/// A cancellation refills the free list, so a batch rarely takes more old entries than this.
const VACANT_SLOT_COUNT: u8 = 3;

/// The next step of a chain. The memory that a variant names is in the prefetch queue.
#[derive(Clone, Copy)]
enum Step<'a> {
    AccountBucket(Probe<'a>, &'a RequestPart),
    AccountPage(AccountIndex, &'a RequestPart),
    Account(&'a Account),
    AccountContents(&'a Account),
    /// A node of an account's order index, above an order that will be removed.
    TargetNode(OrderDescent<'a>),
    OrderNode(OrderDescent<'a>),
    TargetPage(OrderSlot),
    Target(&'a Slot),
    /// With the number of further vacant slots to load.
    VacantPage(OrderSlot, u8),
    Vacant(&'a Slot, u8),
    OrderPage(OrderSlot),
    BalanceBucket(Probe<'a>),
    BalancePage(BalanceSlot),
    /// The bucket of a level to which an order will be appended.
    TailBucket(Probe<'a>, MarketIndex, &'a Order),
    TailLevel(u32),
    /// The bucket of a level whose first order will be filled.
    HeadBucket(Probe<'a>),
    HeadLevel(u32),
    LevelBucket(Probe<'a>),
    PriorityNode(PriorityDescent<'a>),
    BestPrice(AccountId, MarketIndex, &'a Order),
    MakerAccountPage(&'a RestingOrder),
    MakerAccount(&'a RestingOrder),
}

/// The estimated fills against one side of one pair.
pub(super) struct Sweep<'a> {
    engine: &'a ShardEngine,
    market: MarketIndex,
    maker_side: Side,
    last_level: LevelKey,
    lot_count: u64,
    fill_count: usize,
}

impl<'a> Sweep<'a> {
    pub fn new(
        engine: &'a ShardEngine,
        market: MarketIndex,
        order: &Order,
        fill_count: usize,
    ) -> Self {
        let maker_side = order.side.opposite();
        let unlimited_price = if order.side == Side::Buy { u64::MAX } else { 0 };
        let worst_price = order.price.map_or(unlimited_price, |price| price.0);
        let last_level = LevelKey::new(market, maker_side, worst_price);
        Self { engine, market, maker_side, last_level, lot_count: order.quantity.0, fill_count }
    }

    fn crosses_book(&self) -> bool {
        let best = self.engine.books.levels.get_best_price(self.market, self.maker_side);
        best.is_some_and(|price| {
            LevelKey::new(self.market, self.maker_side, price) <= self.last_level
        })
    }

    fn list_levels(&self) -> impl Iterator<Item = LevelKey> {
        let keys = self.engine.books.levels.iter_keys(self.market, self.maker_side);
        keys.take(self.fill_count).take_while(|&key| key <= self.last_level)
    }

    /// Reads no order after the last one, which would be a cache miss.
    fn list_makers(&self) -> impl Iterator<Item = &'a RestingOrder> {
        let books = &self.engine.books;
        let mut orders =
            self.list_levels().flat_map(|key| books.iter_queue(books.get_first_order(key)));
        let mut lot_count = self.lot_count;
        let makers = std::iter::from_fn(move || {
            let maker = (lot_count > 0).then(|| orders.next())??;
            lot_count = lot_count.saturating_sub(maker.quantity);
            Some(maker)
        });
        makers.take(self.fill_count)
    }
}

pub(super) struct Prefetcher<'a, 'queue> {
    queue: &'queue mut PrefetchQueue,
    /// Those of the next round.
    steps: Vec<(&'a ShardEngine, Step<'a>)>,
    /// The memory of the previous round's steps.
    spare_steps: Vec<(&'a ShardEngine, Step<'a>)>,
    sweeps: SmallVec<[Sweep<'a>; 16]>,
}

impl<'a, 'queue> Prefetcher<'a, 'queue> {
    pub fn new(queue: &'queue mut PrefetchQueue) -> Self {
        let [steps, spare_steps] = [(); _].map(|()| Vec::with_capacity(8 * EVENTS_PER_WINDOW));
        Self { queue, steps, spare_steps, sweeps: SmallVec::new() }
    }

    /// Follows all chains to their ends.
    pub fn finish(mut self) {
        self.run_rounds();
        let sweeps = std::mem::take(&mut self.sweeps);
        for sweep in &sweeps {
            for key in sweep.list_levels() {
                let probe = sweep.engine.books.levels.index.start_probe(key, self.queue);
                self.steps.push((sweep.engine, Step::HeadBucket(probe)));
            }
        }
        self.run_rounds();
        for sweep in &sweeps {
            sweep.list_makers().for_each(|maker| self.load_maker(sweep.engine, maker));
        }
        self.run_rounds();
    }

    fn run_rounds(&mut self) {
        let mut steps = std::mem::take(&mut self.spare_steps);
        self.queue.flush();
        while !self.steps.is_empty() {
            std::mem::swap(&mut steps, &mut self.steps);
            steps.drain(..).for_each(|(engine, step)| self.run_step(engine, step));
            self.queue.flush();
        }
        self.spare_steps = steps;
    }

    pub fn load_request(&mut self, engine: &'a ShardEngine, request: &'a RequestPart) {
        let probe = engine.account_indexes.start_probe(request.account, self.queue);
        self.steps.push((engine, Step::AccountBucket(probe, request)));
    }

    pub fn load_vacancies(&mut self, engine: &'a ShardEngine) {
        engine.books.levels.prefetch_vacant_slots(self.queue);
        self.load_vacant_slots(engine, engine.books.first_vacant(), VACANT_SLOT_COUNT);
    }

    pub fn load_target(&mut self, engine: &'a ShardEngine, slot: OrderSlot) {
        engine.books.slots.prefetch_page_pointer(slot, self.queue);
        self.steps.push((engine, Step::TargetPage(slot)));
    }

    /// The sweeps of one engine must be added consecutively.
    pub fn add_sweep(&mut self, sweep: Sweep<'a>) {
        let Sweep { engine, market, maker_side, .. } = sweep;
        let mut others =
            self.sweeps.iter_mut().rev().take_while(|other| std::ptr::eq(other.engine, engine));
        if let Some(other) =
            others.find(|other| (other.market, other.maker_side) == (market, maker_side))
        {
            other.last_level = other.last_level.max(sweep.last_level);
            other.lot_count = other.lot_count.saturating_add(sweep.lot_count);
            other.fill_count += sweep.fill_count;
        } else if let Some(price) = engine.books.levels.get_best_price(market, maker_side) {
            self.sweeps.push(sweep);
            self.load_priority(engine, LevelKey::new(market, maker_side, price));
            let quote = engine.markets.get_units(market).get_funding_asset(Side::Buy);
            self.load_balance(engine, None, quote);
        }
    }

    fn load_vacant_slots(&mut self, engine: &'a ShardEngine, first: OrderSlot, count: u8) {
        let slots = &engine.books.slots;
        if count > 0 && slots.len() > 0 {
            // Without a vacant slot, the next order follows the last one.
            let slot = first.min(slots.len() - 1);
            slots.prefetch_page_pointer(slot, self.queue);
            self.steps.push((engine, Step::VacantPage(slot, count - 1)));
        }
    }

    #[inline]
    fn load_order(&mut self, engine: &'a ShardEngine, slot: OrderSlot) {
        if slot != NO_SLOT {
            engine.books.slots.prefetch_page_pointer(slot, self.queue);
            self.steps.push((engine, Step::OrderPage(slot)));
        }
    }

    #[inline]
    fn load_balance(&mut self, engine: &'a ShardEngine, owner: Owner, asset: AssetId) {
        let probe = engine.ledger.index.start_probe((owner, asset), self.queue);
        self.steps.push((engine, Step::BalanceBucket(probe)));
    }

    #[inline]
    fn load_balance_slot(&mut self, engine: &'a ShardEngine, slot: BalanceSlot) {
        engine.ledger.entries.prefetch_page_pointer(slot, self.queue);
        self.steps.push((engine, Step::BalancePage(slot)));
    }

    #[inline]
    fn load_priority(&mut self, engine: &'a ShardEngine, key: LevelKey) {
        if let Some(descent) = engine.books.levels.start_descent(key, self.queue) {
            self.steps.push((engine, Step::PriorityNode(descent)));
        }
    }

    fn load_events(
        &mut self,
        engine: &'a ShardEngine,
        account: AccountIndex,
        request: &'a RequestPart,
    ) {
        let ShardEngine { books, markets, .. } = engine;
        books.prefetch_account_root(account, self.queue);
        let mut previous_market = None;
        for event in &request.events {
            let Some(Operands { pair, order, mut target }) = event.action.get_trading_operands()
            else {
                continue;
            };
            if let Action::CancelAll { .. } = event.action {
                target = Some(OrderNumber(0));
            }
            let Some(market) = markets.find_pair(pair) else { continue };
            if previous_market.replace(market) != Some(market) {
                markets.prefetch_market(market, self.queue);
                books.levels.prefetch_sides(market, self.queue);
            }
            if let Some(target) = target
                && let Some(descent) = books.start_descent(account, market, target)
            {
                self.steps.push((engine, Step::TargetNode(descent)));
            }
            let Some(order) = order else { continue };
            let asset = markets.get_units(market).get_funding_asset(order.side);
            self.load_balance(engine, Some(request.account), asset);
            if order.time_in_force != TimeInForce::PostOnly {
                self.steps.push((engine, Step::BestPrice(request.account, market, order)));
            }
            let Some(price) = order.price else { continue };
            let key = LevelKey::new(market, order.side, price.0);
            let probe = books.levels.index.start_probe(key, self.queue);
            self.steps.push((engine, Step::TailBucket(probe, market, order)));
            if let Some(descent) = books.start_descent(account, market, event.number) {
                self.steps.push((engine, Step::OrderNode(descent)));
            }
        }
    }

    /// Loads what the removal of `order` changes, apart from its account's order index.
    #[inline]
    fn load_removal(&mut self, engine: &'a ShardEngine, order: &RestingOrder) {
        self.load_balance_slot(engine, order.funding_slot);
        let probe = engine.books.levels.index.start_probe(order.level_key(), self.queue);
        self.steps.push((engine, Step::LevelBucket(probe)));
        match order.list_neighbours() {
            [NO_SLOT, NO_SLOT] => self.load_priority(engine, order.level_key()),
            neighbours => neighbours.into_iter().for_each(|slot| self.load_order(engine, slot)),
        }
    }

    fn load_maker(&mut self, engine: &'a ShardEngine, maker: &'a RestingOrder) {
        self.load_removal(engine, maker);
        engine.accounts.prefetch_page_pointer(maker.account, self.queue);
        engine.books.prefetch_account(maker.account, self.queue);
        self.steps.push((engine, Step::MakerAccountPage(maker)));
    }

    #[inline]
    fn run_step(&mut self, engine: &'a ShardEngine, step: Step<'a>) {
        let ShardEngine { accounts, books, ledger, markets, .. } = engine;
        match step {
            Step::AccountBucket(probe, request) => {
                let Some(account) = probe.find_candidate() else { return };
                accounts.prefetch_page_pointer(account, self.queue);
                books.prefetch_account(account, self.queue);
                self.steps.push((engine, Step::AccountPage(account, request)));
            }
            Step::AccountPage(account, request) => {
                self.steps.push((engine, Step::Account(accounts.prefetch(account, self.queue))));
                self.load_events(engine, account, request);
            }
            Step::Account(account) => {
                account.prefetch_contents(self.queue);
                self.steps.push((engine, Step::AccountContents(account)));
            }
            Step::AccountContents(account) => account.prefetch_nested_contents(self.queue),
            Step::TargetNode(mut descent) => {
                if descent.prefetch_child(self.queue) {
                    self.steps.push((engine, Step::TargetNode(descent)));
                } else if let Some(slot) = descent.find_value() {
                    self.load_target(engine, slot);
                }
            }
            Step::OrderNode(mut descent) => {
                if descent.prefetch_child(self.queue) && !descent.is_at_leaf() {
                    self.steps.push((engine, Step::OrderNode(descent)));
                }
            }
            Step::TargetPage(slot) => {
                self.steps
                    .push((engine, Step::Target(books.slots.prefetch_leaf(slot, self.queue))));
            }
            Step::Target(contents) => {
                contents.as_order().inspect(|order| self.load_removal(engine, order));
            }
            Step::VacantPage(slot, count) => {
                let contents = books.slots.prefetch_leaf(slot, self.queue);
                self.steps.push((engine, Step::Vacant(contents, count)));
            }
            Step::Vacant(contents, count) => {
                if let Slot::Vacant { next_vacant } = *contents {
                    self.load_vacant_slots(engine, next_vacant, count);
                }
            }
            Step::OrderPage(slot) => _ = books.slots.prefetch(slot, self.queue),
            Step::BalanceBucket(probe) => {
                probe.find_candidate().inspect(|&slot| self.load_balance_slot(engine, slot));
            }
            Step::BalancePage(slot) => _ = ledger.entries.prefetch_leaf(slot, self.queue),
            Step::TailBucket(probe, market, order) => {
                if let Some(slot) = probe.find_candidate() {
                    books.levels.slots.prefetch(slot, self.queue);
                    self.steps.push((engine, Step::TailLevel(slot)));
                } else {
                    let price = order.price.unwrap_or_default();
                    self.load_priority(engine, LevelKey::new(market, order.side, price.0));
                }
            }
            Step::TailLevel(slot) => self.load_order(engine, books.levels.slots[slot].last),
            Step::HeadBucket(probe) => {
                let Some(slot) = probe.find_candidate() else { return };
                books.levels.slots.prefetch(slot, self.queue);
                self.steps.push((engine, Step::HeadLevel(slot)));
            }
            Step::HeadLevel(slot) => self.load_order(engine, books.levels.slots[slot].first),
            Step::LevelBucket(probe) => {
                probe
                    .find_candidate()
                    .inspect(|&slot| books.levels.slots.prefetch(slot, self.queue));
            }
            Step::PriorityNode(mut descent) => {
                if descent.prefetch_child(self.queue) && !descent.is_at_leaf() {
                    self.steps.push((engine, Step::PriorityNode(descent)));
                }
            }
            Step::BestPrice(account, market, order) => {
                let sweep = Sweep::new(engine, market, order, FILLS_PER_TAKER);
                if sweep.crosses_book() {
                    let credited_asset =
                        markets.get_units(market).get_funding_asset(sweep.maker_side);
                    self.load_balance(engine, Some(account), credited_asset);
                    self.add_sweep(sweep);
                }
            }
            Step::MakerAccountPage(maker @ &RestingOrder { account, market, number, .. }) => {
                accounts.prefetch(account, self.queue);
                books.prefetch_account_root(account, self.queue);
                self.steps.push((engine, Step::MakerAccount(maker)));
                if let Some(descent) = books.start_descent(account, market, number) {
                    self.steps.push((engine, Step::OrderNode(descent)));
                }
            }
            Step::MakerAccount(maker) => {
                let credited_asset =
                    markets.get_units(maker.market).get_funding_asset(maker.side.opposite());
                self.load_balance(engine, Some(accounts[maker.account].id), credited_asset);
            }
        }
    }
}
