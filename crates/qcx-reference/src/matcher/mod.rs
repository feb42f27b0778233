//! A plain matcher for one shard. Authorization is the caller's concern: every event that reaches
//! [`ReferenceShard::execute_event`] is taken to be authorized.

mod book;
mod ledger;
mod listing;
mod placement;

pub(crate) use ledger::is_nonzero;

use book::{Book, OrderId};
use foldhash::HashMap;
use ledger::Ledger;
use listing::Listing;
use qcx_protocol::event::{Action, Authorizer, Event, Side};
use qcx_protocol::market_data::DepthLevel;
use qcx_protocol::outcome::{Outcome, Record, RejectReason, RemovalCause};
use qcx_protocol::query::{Balance, OpenOrder, OrderStatus};
use qcx_protocol::*;
use std::collections::BTreeSet;

/// The result of one event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Execution {
    pub sequence: Sequence,
    pub outcome: Outcome,
    /// The `MakerFill` and `OrderRemoved` records that the event caused, in execution order.
    pub notifications: Vec<(AccountId, Record)>,
}

#[derive(Clone, Debug, Default)]
pub struct ReferenceShard {
    asset_count: usize,
    listings: HashMap<PairId, Listing>,
    book: Book,
    ledger: Ledger,
    registered_accounts: BTreeSet<AccountId>,
    /// Unbounded, unlike the engine's window, so the reference has no deduplication floor.
    used_numbers: HashMap<(AccountId, Authorizer), BTreeSet<OrderNumber>>,
    sequence: Sequence,
    notifications: Vec<(AccountId, Record)>,
}

impl ReferenceShard {
    pub fn new(genesis: &Genesis, shard: ShardId) -> Self {
        let listings = (genesis.markets.iter())
            .filter(|market| market.shard == shard)
            .filter_map(|market| Some((market.pair, Listing::from_market(market)?)))
            .collect();
        Self { asset_count: genesis.assets.len(), listings, ..Self::default() }
    }

    /// Executes `event`. Returns `None`, and changes nothing, if its number is already used.
    pub fn execute_event(&mut self, account: AccountId, event: &Event) -> Option<Execution> {
        let used_numbers = self.used_numbers.entry((account, event.action.authorizer()));
        if !used_numbers.or_default().insert(event.number) {
            return None;
        }
        self.sequence += 1;
        let outcome = self.apply_action(account, event).unwrap_or_else(Outcome::Rejected);
        let notifications = std::mem::take(&mut self.notifications);
        Some(Execution { sequence: self.sequence, outcome, notifications })
    }

    fn apply_action(&mut self, account: AccountId, event: &Event) -> Result<Outcome, RejectReason> {
        match event.action {
            Action::Place(order) => self.place_order((account, event.number), order, None),
            Action::Replace { target, order } => {
                let target = self.find_target(account, order.pair, target)?;
                self.place_order((account, event.number), order, Some(target))
            }
            Action::Cancel { pair, target } => {
                self.reduce_target(account, pair, target, Quantity(u64::MAX))
            }
            Action::Reduce { pair, target, quantity } => {
                self.reduce_target(account, pair, target, quantity)
            }
            Action::CancelAll { pair } => {
                self.find_listing(pair)?;
                let orders = self.book.list_orders_in_pair(account, pair);
                for order in &orders {
                    self.release_quantity((account, order.number), order.open_quantity);
                }
                Ok(Outcome::CancelledAll { order_count: orders.len() as u64 })
            }
            Action::Register { .. } => match self.registered_accounts.insert(account) {
                true => Ok(Outcome::Applied),
                false => Err(RejectReason::AlreadyRegistered),
            },
            Action::Deposit { asset, amount } => {
                if asset.0 as usize >= self.asset_count {
                    return Err(RejectReason::UnknownAsset);
                }
                self.ledger.deposit(account, asset, amount.0).map(|()| Outcome::Applied)
            }
        }
    }

    fn find_listing(&self, pair: PairId) -> Result<Listing, RejectReason> {
        self.listings.get(&pair).copied().ok_or(RejectReason::UnknownPair)
    }

    fn find_target(
        &self,
        account: AccountId,
        pair: PairId,
        target: OrderNumber,
    ) -> Result<OpenOrder, RejectReason> {
        self.find_listing(pair)?;
        let order = self.book.get_order((account, target));
        order.filter(|order| order.pair == pair).ok_or(RejectReason::UnknownTarget)
    }

    fn reduce_target(
        &mut self,
        account: AccountId,
        pair: PairId,
        target: OrderNumber,
        quantity: Quantity,
    ) -> Result<Outcome, RejectReason> {
        let order = self.find_target(account, pair, target)?;
        if quantity.0 == 0 {
            return Err(RejectReason::InvalidQuantity);
        }
        let cancelled_quantity = quantity.min(order.open_quantity);
        let open_quantity = self.release_quantity((account, target), cancelled_quantity);
        Ok(Outcome::Reduced { cancelled_quantity, open_quantity })
    }

    /// Removes `quantity` from an open order, releases its escrow, and returns the open quantity.
    fn release_quantity(&mut self, id: OrderId, quantity: Quantity) -> Quantity {
        let order = self.book.reduce_order(id, quantity);
        let listing = self.listings[&order.pair];
        let escrow = listing.compute_escrow(order.side, order.price, quantity);
        self.ledger.release(id.0, listing.get_escrow_asset(order.side), escrow);
        order.open_quantity
    }

    /// Cancels an open order on the shard's initiative and notifies `account`.
    fn remove_order(&mut self, account: AccountId, order: OpenOrder, cause: RemovalCause) {
        let OpenOrder { number, pair, open_quantity: quantity, .. } = order;
        self.release_quantity((account, number), quantity);
        let sequence = self.sequence;
        let record = Record::OrderRemoved { sequence, pair, order: number, quantity, cause };
        self.notifications.push((account, record));
    }

    /// Returns the sequence number of the latest executed event.
    pub fn get_sequence(&self) -> Sequence {
        self.sequence
    }

    pub fn has_pair(&self, pair: PairId) -> bool {
        self.listings.contains_key(&pair)
    }

    pub fn is_registered(&self, account: AccountId) -> bool {
        self.registered_accounts.contains(&account)
    }

    pub fn count_resting_orders(&self) -> usize {
        self.book.count_orders()
    }

    /// Lists the non-zero balances of `account` in asset order.
    pub fn list_balances(&self, account: AccountId) -> Vec<Balance> {
        self.ledger.list_balances(account)
    }

    /// Iterates over the open orders of `account` from the number `first`, in number order.
    pub fn iter_open_orders(
        &self,
        account: AccountId,
        first: OrderNumber,
    ) -> impl Iterator<Item = OpenOrder> {
        self.book.iter_account(account, first)
    }

    /// Lists up to `max_levels` price levels of one side of `pair`, best first.
    pub fn list_levels(&self, pair: PairId, side: Side, max_levels: usize) -> Vec<DepthLevel> {
        self.book.list_levels(pair, side, max_levels)
    }

    /// Returns the largest event number that the account's own keys have used.
    pub fn get_highest_number(&self, account: AccountId) -> Option<OrderNumber> {
        self.used_numbers.get(&(account, Authorizer::Account))?.last().copied()
    }

    /// Never returns `OrderStatus::BelowFloor`.
    pub fn get_order_status(
        &self,
        account: AccountId,
        authorizer: Authorizer,
        number: OrderNumber,
    ) -> OrderStatus {
        let used_numbers = self.used_numbers.get(&(account, authorizer));
        match self.book.get_order((account, number)) {
            Some(order) if authorizer == Authorizer::Account => OrderStatus::Open(order),
            _ if used_numbers.is_some_and(|used| used.contains(&number)) => OrderStatus::Closed,
            _ => OrderStatus::Unused,
        }
    }
}
