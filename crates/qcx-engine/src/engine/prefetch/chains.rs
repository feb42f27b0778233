//! Follows the chains of dependent loads of many events in rounds.
//!
//! An event has several chains of up to ten loads, and a cache miss costs 40 times as much alone as
//! among independent ones. Each round advances every chain by one load, and reads only what an
//! earlier round has prefetched. Each kind of step has its own list, so that its loop is predictable.

use super::FILLS_PER_TAKER;
use super::sweep::Sweep;
use crate::ShardEngine;
use crate::account::Account;
use crate::book::{AccountMaps, Level, LevelKey, NO_SLOT, OrderSlot, RestingOrder, Slot};
use crate::collections::{Descent, PrefetchQueue, Probe};
use crate::ledger::Owner;
use crate::market::MarketIndex;
use qcx_protocol::action_properties::Operands;
use qcx_protocol::event::{Action, Order, Side, TimeInForce};
use qcx_protocol::{AccountId, AssetId, OrderNumber, RequestPart};
use smallvec::SmallVec;
use std::cell::Cell;

/// A cancellation refills the free list, so a batch rarely takes more old entries than this.
const VACANT_SLOT_COUNT: u8 = 4;

type StepList<'a, T> = Vec<(&'a ShardEngine, T)>;

/// The next steps of the chains. The memory that a step refers to is in the prefetch queue.
#[derive(Default)]
struct Steps<'a> {
    account_buckets: StepList<'a, (Probe<'a>, &'a RequestPart)>,
    requests: StepList<'a, (&'a AccountMaps, &'a RequestPart)>,
    accounts: StepList<'a, (&'a Account, &'a AccountMaps, &'a RequestPart)>,
    account_contents: Vec<&'a Account>,
    /// The orders that may cross the book.
    takers: StepList<'a, (AccountId, MarketIndex, &'a Order)>,
    maker_accounts: StepList<'a, (&'a Account, &'a AccountMaps, &'a RestingOrder)>,
    makers: StepList<'a, (&'a AccountMaps, &'a RestingOrder)>,
    /// Searches of an account's orders for one that will be removed.
    target_searches: StepList<'a, Descent<'a>>,
    /// Searches that end once their leaf is loaded.
    branch_searches: Vec<Descent<'a>>,
    targets: StepList<'a, &'a Slot>,
    /// With the number of further vacant slots to load.
    vacant_slots: StepList<'a, (&'a Slot, u8)>,
    balance_buckets: StepList<'a, Probe<'a>>,
    /// The buckets of the levels to which an order will be appended.
    tail_buckets: StepList<'a, (Probe<'a>, LevelKey)>,
    tail_levels: StepList<'a, &'a Level>,
    level_buckets: StepList<'a, Probe<'a>>,
}

thread_local! {
    /// Empty lists, whose memory is in the cache, unlike that of new ones.
    static SPARE_STEPS: Cell<Steps<'static>> = Cell::default();
}

impl Steps<'_> {
    /// Returns the memory of the lists, which are empty, without their lifetime.
    fn recycle_lists(self) -> Steps<'static> {
        /// `collect` reuses the allocation, because both types have the same layout.
        fn recycle_list<T, U>(steps: Vec<T>) -> Vec<U> {
            steps.into_iter().map(|_| unreachable!("the list is empty")).collect()
        }
        Steps {
            account_buckets: recycle_list(self.account_buckets),
            requests: recycle_list(self.requests),
            accounts: recycle_list(self.accounts),
            account_contents: recycle_list(self.account_contents),
            takers: recycle_list(self.takers),
            maker_accounts: recycle_list(self.maker_accounts),
            makers: recycle_list(self.makers),
            target_searches: recycle_list(self.target_searches),
            branch_searches: recycle_list(self.branch_searches),
            targets: recycle_list(self.targets),
            vacant_slots: recycle_list(self.vacant_slots),
            balance_buckets: recycle_list(self.balance_buckets),
            tail_buckets: recycle_list(self.tail_buckets),
            tail_levels: recycle_list(self.tail_levels),
            level_buckets: recycle_list(self.level_buckets),
        }
    }
}

pub(super) struct Prefetcher<'a, 'queue> {
    queue: &'queue mut PrefetchQueue,
    steps: Steps<'a>,
    sweeps: SmallVec<[Sweep<'a>; 16]>,
}

/// Runs `$body` for each step of one list, to which `$body` does not add. Evaluates to their number.
macro_rules! run_steps {
    ($self:ident.$list:ident, |$step:pat_param| $body:expr) => {{
        let step_count = $self.steps.$list.len();
        for index in 0..step_count {
            let $step = $self.steps.$list[index];
            $body;
        }
        $self.steps.$list.clear();
        step_count
    }};
}

impl<'a, 'queue> Prefetcher<'a, 'queue> {
    pub fn new(queue: &'queue mut PrefetchQueue) -> Self {
        Self { queue, steps: SPARE_STEPS.take(), sweeps: SmallVec::new() }
    }

    /// Follows all chains to their ends.
    pub fn finish(mut self) {
        self.run_rounds();
        let sweeps = std::mem::take(&mut self.sweeps);
        if !sweeps.is_empty() {
            Sweep::prefetch_queues(&sweeps, self.queue);
            for sweep in &sweeps {
                sweep.visit_makers(|maker| self.load_maker(sweep.engine, maker));
            }
            self.run_rounds();
        }
        SPARE_STEPS.set(self.steps.recycle_lists());
    }

    fn run_rounds(&mut self) {
        self.queue.flush();
        while self.run_round() > 0 {
            self.queue.flush();
        }
    }

    /// Returns the number of steps. A list precedes those that add to it, so its new steps wait for
    /// the next round.
    fn run_round(&mut self) -> usize {
        let mut count = self.advance_searches_and_vacancies();
        count += run_steps!(self.level_buckets, |(engine, probe)| {
            engine.books.levels.prefetch_candidate(probe, self.queue)
        });
        count += run_steps!(self.balance_buckets, |(engine, probe)| {
            probe.find_candidate().map(|slot| engine.ledger.entries.prefetch_leaf(slot, self.queue))
        });
        count +=
            run_steps!(self.tail_levels, |(engine, level)| self.load_order(engine, level.last));
        count += run_steps!(self.tail_buckets, |(engine, (probe, key))| {
            match engine.books.levels.prefetch_candidate(probe, self.queue) {
                Some(level) => self.steps.tail_levels.push((engine, level)),
                None => self.load_priority(engine, key),
            }
        });
        count += run_steps!(self.targets, |(engine, contents)| {
            contents.as_order().inspect(|order| self.load_removal(engine, order))
        });
        count += self.advance_target_searches();
        count += run_steps!(self.makers, |(engine, (maps, maker))| {
            self.load_order_leaf(engine, maps, maker.market, maker.number)
        });
        count += run_steps!(self.maker_accounts, |(engine, (account, maps, maker))| {
            maps.prefetch_entries(self.queue);
            self.steps.makers.push((engine, (maps, maker)));
            let units = engine.markets.get_units(maker.market);
            let credited_asset = units.get_funding_asset(maker.side.opposite());
            self.load_balance(engine, Some(account.id), credited_asset)
        });
        count += run_steps!(self.takers, |(engine, (account, market, order))| {
            self.load_taker(engine, account, market, order)
        });
        count += run_steps!(self.account_contents, |account| {
            account.prefetch_nested_contents(self.queue)
        });
        count += run_steps!(self.requests, |(engine, (maps, request))| {
            self.load_events(engine, maps, request)
        });
        count += run_steps!(self.accounts, |(engine, (account, maps, request))| {
            if account.prefetch_contents(self.queue) {
                self.steps.account_contents.push(account);
            }
            maps.prefetch_entries(self.queue);
            self.steps.requests.push((engine, (maps, request)))
        });
        count += run_steps!(self.account_buckets, |(engine, (probe, request))| {
            let Some(index) = probe.find_candidate() else { continue };
            let account = engine.accounts.prefetch(index, self.queue);
            let maps = engine.books.by_account.prefetch_account(index, self.queue);
            self.steps.accounts.push((engine, (account, maps, request)))
        });
        count
    }

    /// The steps of these lists add only to their own list.
    fn advance_searches_and_vacancies(&mut self) -> usize {
        let Steps { branch_searches, vacant_slots, .. } = &mut self.steps;
        let step_count = branch_searches.len() + vacant_slots.len();
        branch_searches.retain_mut(|descent| {
            descent.prefetch_child(self.queue);
            !descent.is_at_leaf()
        });
        vacant_slots.retain_mut(|(engine, (contents, count))| match **contents {
            Slot::Vacant { next_vacant } if next_vacant != NO_SLOT => {
                *contents = engine.books.slots.prefetch_leaf(next_vacant, self.queue);
                *count -= 1;
                *count > 0
            }
            _ => false,
        });
        step_count
    }

    fn advance_target_searches(&mut self) -> usize {
        let Steps { target_searches, targets, .. } = &mut self.steps;
        let step_count = target_searches.len();
        target_searches.retain_mut(|(engine, descent)| {
            if !descent.is_at_leaf() {
                descent.prefetch_child(self.queue);
                return true;
            }
            if let Some(slot) = descent.find_value() {
                targets.push((engine, engine.books.slots.prefetch_leaf(slot, self.queue)));
            }
            false
        });
        step_count
    }

    pub fn load_request(&mut self, engine: &'a ShardEngine, request: &'a RequestPart) {
        let probe = engine.account_indexes.start_probe(request.account, self.queue);
        self.steps.account_buckets.push((engine, (probe, request)));
    }

    pub fn load_vacancies(&mut self, engine: &'a ShardEngine) {
        let books = &engine.books;
        books.levels.prefetch_vacant_slots(self.queue);
        // Without a vacant slot, the next order follows the last one.
        if let Some(last) = books.slots.len().checked_sub(1) {
            let contents = books.slots.prefetch_leaf(books.first_vacant().min(last), self.queue);
            self.steps.vacant_slots.push((engine, (contents, VACANT_SLOT_COUNT - 1)));
        }
    }

    pub fn load_target(&mut self, engine: &'a ShardEngine, slot: OrderSlot) {
        self.steps.targets.push((engine, engine.books.slots.prefetch_leaf(slot, self.queue)));
    }

    /// The sweeps of one engine must be added consecutively.
    pub fn add_sweep(&mut self, sweep: Sweep<'a>) {
        let engine = sweep.engine;
        let mut others =
            self.sweeps.iter_mut().rev().take_while(|other| std::ptr::eq(other.engine, engine));
        if !others.any(|other| other.try_merge(&sweep))
            && let Some(key) = sweep.get_best_level()
        {
            self.load_priority(engine, key);
            let quote = engine.markets.get_units(sweep.market).get_funding_asset(Side::Buy);
            self.load_balance(engine, None, quote);
            self.sweeps.push(sweep);
        }
    }

    #[inline]
    fn load_order(&mut self, engine: &'a ShardEngine, slot: OrderSlot) {
        if slot != NO_SLOT {
            engine.books.slots.prefetch(slot, self.queue);
        }
    }

    #[inline]
    fn load_balance(&mut self, engine: &'a ShardEngine, owner: Owner, asset: AssetId) {
        let probe = engine.ledger.start_probe(owner, asset, self.queue);
        self.steps.balance_buckets.push((engine, probe));
    }

    #[inline]
    fn load_priority(&mut self, engine: &'a ShardEngine, key: LevelKey) {
        let descent = engine.books.levels.start_descent(key, self.queue);
        self.steps.branch_searches.extend(descent.filter(|descent| !descent.is_at_leaf()));
    }

    /// Loads the leaf of the account's index that holds or will hold `number`.
    #[inline]
    fn load_order_leaf(
        &mut self,
        engine: &'a ShardEngine,
        maps: &AccountMaps,
        market: MarketIndex,
        number: OrderNumber,
    ) {
        let descent = engine.books.by_account.start_descent(maps, market, number, self.queue);
        self.steps.branch_searches.extend(descent.filter(|descent| !descent.is_at_leaf()));
    }

    fn load_events(
        &mut self,
        engine: &'a ShardEngine,
        maps: &AccountMaps,
        request: &'a RequestPart,
    ) {
        let ShardEngine { books, markets, .. } = engine;
        // The orders of one request usually share their balances and their leaf of the account's index.
        let (mut previous_market, mut loaded_sides) = (None, [false; 2]);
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
                self.queue.push_value(&engine.get_protection(market).protection);
                books.levels.prefetch_sides(market, self.queue);
                loaded_sides = [false; 2];
            }
            if let Some(target) = target
                && let Some(descent) =
                    books.by_account.start_descent(maps, market, target, self.queue)
            {
                self.steps.target_searches.push((engine, descent));
            }
            let Some(order) = order else { continue };
            if loaded_sides == [false; 2] {
                self.load_order_leaf(engine, maps, market, event.number);
            }
            // A replace usually spends the balance of its target.
            if !std::mem::replace(&mut loaded_sides[order.side as usize], true) && target.is_none()
            {
                let asset = markets.get_units(market).get_funding_asset(order.side);
                self.load_balance(engine, Some(request.account), asset);
            }
            if order.time_in_force != TimeInForce::PostOnly {
                self.steps.takers.push((engine, (request.account, market, order)));
            }
            if let Some(price) = order.price {
                let key = LevelKey::new(market, order.side, price.0);
                let probe = books.levels.start_probe(key, self.queue);
                self.steps.tail_buckets.push((engine, (probe, key)));
            }
        }
    }

    fn load_taker(
        &mut self,
        engine: &'a ShardEngine,
        account: AccountId,
        market: MarketIndex,
        order: &Order,
    ) {
        let sweep = Sweep::new(engine, market, order, FILLS_PER_TAKER);
        if sweep.get_best_level().is_some() {
            let units = engine.markets.get_units(market);
            self.load_balance(
                engine,
                Some(account),
                units.get_funding_asset(order.side.opposite()),
            );
            self.add_sweep(sweep);
        }
    }

    /// Loads what the removal of `order` changes, apart from its account's order index.
    #[inline]
    fn load_removal(&mut self, engine: &'a ShardEngine, order: &RestingOrder) {
        engine.ledger.entries.prefetch_leaf(order.funding_slot, self.queue);
        let probe = engine.books.levels.start_probe(order.level_key(), self.queue);
        self.steps.level_buckets.push((engine, probe));
        match order.list_neighbours() {
            [NO_SLOT, NO_SLOT] => self.load_priority(engine, order.level_key()),
            neighbours => neighbours.into_iter().for_each(|slot| self.load_order(engine, slot)),
        }
    }

    /// `Sweep::prefetch_queues` or a `Lookahead` has loaded the maker's level.
    pub fn load_maker(&mut self, engine: &'a ShardEngine, maker: &'a RestingOrder) {
        engine.ledger.entries.prefetch_leaf(maker.funding_slot, self.queue);
        self.load_order(engine, maker.list_neighbours()[1]);
        let account = engine.accounts.prefetch(maker.account, self.queue);
        let maps = engine.books.by_account.prefetch_account(maker.account, self.queue);
        self.steps.maker_accounts.push((engine, (account, maps, maker)));
    }
}
