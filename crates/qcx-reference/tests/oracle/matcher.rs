use crate::*;
use qcx_protocol::event::Side::{Buy, Sell};
use qcx_protocol::event::{Event, SelfTradePrevention};
use qcx_protocol::outcome::{Outcome, Record, RejectReason};
use qcx_protocol::testing::create_test_genesis;
use qcx_reference::{Execution, ReferenceShard};

/// A funded shard in which each event's number equals its sequence number.
struct Fixture(ReferenceShard);

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self(ReferenceShard::new(&create_test_genesis(1, 1), SHARD));
        for account in [A, B, C] {
            for action in list_setup_actions(account) {
                fixture.execute_action(account, action);
            }
        }
        fixture
    }

    fn execute_action(&mut self, account: AccountId, action: Action) -> Execution {
        let number = OrderNumber(self.0.get_sequence() + 1);
        self.0.execute_event(account, &Event::new(number, action)).unwrap()
    }

    fn place_order(&mut self, account: AccountId, order: Order) -> Execution {
        self.execute_action(account, Action::Place(order))
    }

    fn list_levels(&self, side: Side) -> Vec<(u64, u128)> {
        let levels = self.0.list_levels(PAIR, side, usize::MAX);
        levels.iter().map(|level| (level.price.0, level.lot_count)).collect()
    }

    /// Returns the available and the reserved quote of `account`.
    fn get_quote_balance(&self, account: AccountId) -> [u128; 2] {
        let balance = self.0.list_balances(account)[0];
        [balance.available, balance.reserved].map(|amount| amount.0 / Amount::ONE.0)
    }
}

fn list_maker_fills(execution: &Execution) -> Vec<(AccountId, u64)> {
    let get_fill = |(account, record): &(AccountId, Record)| match record {
        Record::MakerFill { fill, .. } => Some((*account, fill.quantity.0)),
        _ => None,
    };
    execution.notifications.iter().filter_map(get_fill).collect()
}

#[test]
fn partial_fill_and_reduce_keep_priority() {
    let mut fixture = Fixture::new();
    let target = OrderNumber(fixture.place_order(A, create_order(Sell, 11, 100)).sequence);
    fixture.place_order(B, create_order(Sell, 10, 100));
    fixture.execute_action(A, Action::Reduce { pair: PAIR, target, quantity: Quantity(1) });
    fixture.place_order(C, create_order(Buy, 4, 100));
    let execution = fixture.place_order(C, create_order(Buy, 8, 100));
    assert_eq!(list_maker_fills(&execution), [(A, 6), (B, 2)]);
}

#[test]
fn fill_or_kill_excludes_own_orders() {
    let mut fixture = Fixture::new();
    fixture.place_order(A, create_order(Sell, 5, 100));
    fixture.place_order(B, create_order(Sell, 5, 100));
    let order = Order { time_in_force: TimeInForce::Fok, ..create_order(Buy, 8, 100) };
    let outcome = fixture.place_order(A, order).outcome;
    assert_eq!(outcome, Outcome::Rejected(RejectReason::InsufficientLiquidity));
    assert_eq!(fixture.list_levels(Sell), [(100, 10)]);
}

#[test]
fn self_trade_prevention_cancels_the_selected_orders() {
    for (self_trade, asks, bids) in [
        (SelfTradePrevention::CancelMaker, vec![], vec![(100, 7)]),
        (SelfTradePrevention::CancelTaker, vec![(100, 3)], vec![]),
        (SelfTradePrevention::CancelBoth, vec![], vec![]),
    ] {
        let mut fixture = Fixture::new();
        fixture.place_order(B, create_order(Sell, 3, 100));
        fixture.place_order(A, create_order(Sell, 3, 100));
        let execution = fixture.place_order(A, Order { self_trade, ..create_order(Buy, 10, 100) });
        assert_eq!(list_maker_fills(&execution), [(B, 3)]);
        assert_eq!((fixture.list_levels(Sell), fixture.list_levels(Buy)), (asks, bids));
    }
}

#[test]
fn replace_reuses_escrow_and_loses_priority() {
    let mut fixture = Fixture::new();
    let target = OrderNumber(fixture.place_order(A, create_order(Buy, 19, 100)).sequence);
    fixture.place_order(B, create_order(Buy, 5, 100));
    let replace = |quantity| Action::Replace { target, order: create_order(Buy, quantity, 100) };
    let outcome = fixture.execute_action(A, replace(21)).outcome;
    assert_eq!(outcome, Outcome::Rejected(RejectReason::InsufficientEscrow));
    assert_eq!(fixture.get_quote_balance(A), [100, 1900]);
    fixture.execute_action(A, replace(20));
    let execution = fixture.place_order(C, create_order(Sell, 6, 100));
    assert_eq!(list_maker_fills(&execution), [(B, 5), (A, 1)]);
}

#[test]
fn price_improvement_is_released() {
    let mut fixture = Fixture::new();
    fixture.place_order(A, create_order(Sell, 4, 90));
    fixture.place_order(B, create_order(Buy, 10, 100));
    assert_eq!(fixture.get_quote_balance(B), [2000 - 360 - 600, 600]);
    assert_eq!(fixture.get_quote_balance(A), [2360, 0]);
}

#[test]
fn market_buy_takes_only_affordable_lots() {
    let mut fixture = Fixture::new();
    fixture.place_order(A, create_order(Sell, 10, 100));
    fixture.place_order(B, create_order(Sell, 10, 300));
    let execution = fixture.place_order(C, Order { price: None, ..create_order(Buy, 20, 0) });
    assert_eq!(list_maker_fills(&execution), [(A, 10), (B, 3)]);
    assert_eq!(fixture.get_quote_balance(C), [100, 0]);
    assert_eq!(fixture.list_levels(Buy), []);
}

#[test]
fn resubmission_with_other_content_changes_nothing() {
    let mut fixture = Fixture::new();
    let number = OrderNumber(fixture.place_order(A, create_order(Sell, 5, 100)).sequence);
    let event = Event::new(number, Action::CancelAll { pair: PAIR });
    assert_eq!(fixture.0.execute_event(A, &event), None);
    let outcome = fixture.execute_action(A, event.action).outcome;
    assert_eq!(outcome, Outcome::CancelledAll { order_count: 1 });
}
