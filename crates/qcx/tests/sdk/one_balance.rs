//! Grants, entries, funded orders and totals. The taker is registered in shard 0 only.

use crate::fixture::*;
use futures_util::future::join_all;
use qcx_protocol::entry::EntryProof;
use std::collections::BTreeMap;

pub const SHARD: ShardId = ShardId(1);
pub const TRADE_SCOPES: Scopes = Scopes { read: true, trade: true, withdraw: false };

pub fn get_api_key() -> SecretKey {
    derive_test_key("api", 0)
}

pub fn grant_trading_key(fixture: &Fixture) -> Account {
    fixture.taker.grant_api_key(get_api_key().public_key(), TRADE_SCOPES).wait().unwrap();
    fixture.client.open_account(fixture.taker.id(), get_api_key())
}

pub fn create_buy(fixture: &Fixture, number: u64, price: &str) -> Event {
    let pair = fixture.client.find_pair("a1-usd").wait().unwrap();
    let order = pair.create_limit_order(Side::Buy, price, "1").unwrap();
    Event::new(OrderNumber(number), Action::Place(order))
}

fn create_replacement(fixture: &Fixture, target: u64) -> Action {
    let Action::Place(order) = create_buy(fixture, 0, "100").action else { unreachable!() };
    Action::Replace { target: OrderNumber(target), order }
}

/// Returns the reserved amount and the amount in transit, and asserts that the total is unchanged.
#[track_caller]
pub fn read_usd_totals(account: &Account) -> [String; 2] {
    let totals = account.get_total_balances().wait().unwrap();
    let usd = totals.iter().find(|total| total.asset.eq_ignore_ascii_case("usd")).unwrap();
    assert_eq!(usd.total, Amount::from_integer(INITIAL_BALANCE).into());
    [usd.reserved.to_string(), usd.in_transit.to_string()]
}

#[test]
fn granted_trading_key_funds_each_order_once_and_cannot_withdraw() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    for _attempt in 0..2 {
        let events = Vec::from_iter((1..=3).map(|number| create_buy(&fixture, number, "100")));
        let orders = events.into_iter().map(|event| trader.submit_funded_event(SHARD, event));
        for execution in join_all(orders).wait() {
            assert!(matches!(execution.unwrap().outcome(), Outcome::Placed { .. }));
        }
        assert_eq!(read_usd_totals(&trader), ["300", "0"]);
    }
    let available = get_available_usd(&trader, ShardId(0));
    let excessive = trader.submit_funded_event(SHARD, create_buy(&fixture, 4, "10000000"));
    assert_eq!(
        *excessive.wait().unwrap().outcome(),
        Outcome::Rejected(RejectReason::InsufficientEscrow)
    );
    assert_eq!(get_available_usd(&trader, ShardId(0)), available);

    let number = fixture.client.allocate_number();
    let withdrawal = trader.withdraw_funds(number, ShardId(0), USD, Amount::ONE, "x".into());
    assert!(matches!(
        withdrawal.wait(),
        Err(ClientError::Submission { failure: SubmissionFailure::Unauthorized, .. })
    ));
}

#[test]
fn funded_order_completes_an_interrupted_move_instead_of_repeating_it() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    let amount = Amount::from_integer(100);
    let debit = Action::TransferOut { destination: SHARD, asset: USD, amount };
    wait_for_outcome(trader.submit_action(ShardId(0), debit.clone()));
    assert_eq!(read_usd_totals(&trader), ["0", "100"]);
    trader.submit_funded_event(SHARD, create_buy(&fixture, 1, "100")).wait().unwrap();
    assert_eq!(read_usd_totals(&trader), ["100", "0"]);
    assert_eq!(get_available_usd(&trader, SHARD), Amount::ZERO);

    wait_for_outcome(trader.submit_action(ShardId(0), debit));
    trader.complete_transfers().wait().unwrap();
    assert_eq!(get_available_usd(&trader, SHARD), amount);
}

#[test]
fn total_is_constant_during_more_transfers_than_a_shard_lists() {
    let fixture = Fixture::start();
    let (account, client) = (&fixture.taker, &fixture.client);
    let execute_transfer = |source| {
        let (number, destination) = (client.allocate_number(), ShardId(1 - source));
        let transfer = Transfer {
            number,
            source: ShardId(source),
            destination,
            asset: USD,
            amount: Amount::ONE,
        };
        account.transfer_escrow(transfer)
    };
    std::thread::scope(|scope| {
        let sender = scope.spawn(|| {
            for source in [0, 0, 1, 0, 1, 0, 0, 1] {
                for result in join_all((0..30).map(|_| execute_transfer(source))).wait() {
                    result.unwrap();
                }
            }
        });
        while !sender.is_finished() {
            read_usd_totals(account);
        }
    });
    assert_eq!(read_usd_totals(account), ["0", "0"]);
}

#[test]
fn revocation_names_a_pending_shard_and_then_invalidates_an_unused_proof() {
    let mut fixture = Fixture::start();
    let (trader, key) = (grant_trading_key(&fixture), get_api_key().public_key());
    let authorization = trader.submit_action(ShardId(0), Action::AuthorizeEntry(SHARD));
    let proof = EntryProof::from_receipt(&authorization.wait().unwrap().to_receipt()).unwrap();

    fixture.disconnect_group(GroupId(1));
    let client = connect_client(&fixture.cluster).with_timeout(Duration::from_secs(5));
    match open_test_account(&client, 2).revoke_granted_key(key).wait() {
        Err(ClientError::KeyChangePending(shards)) => assert!(shards.keys().eq([&SHARD])),
        result => panic!("expected a pending shard, got {result:?}"),
    }
    fixture.taker.revoke_granted_key(key).wait().unwrap();

    let entry = trader.submit_action(SHARD, Action::EnterShard(proof.into())).wait();
    assert!(matches!(
        entry,
        Err(ClientError::Submission { failure: SubmissionFailure::Unauthorized, .. })
    ));
    assert!(trader.enter_shard(SHARD).wait().is_err());
    assert_eq!(fixture.taker.get_settings(SHARD).wait().unwrap().value.api_keys, []);
}

#[track_caller]
pub fn assert_placed(result: Result<Execution, ClientError>) {
    let outcome = result.unwrap().outcome().clone();
    assert!(matches!(outcome, Outcome::Placed { .. }), "the order ended as {outcome:?}");
}

#[test]
fn repetition_of_a_funded_order_replaces_only_the_funds_that_others_have_spent() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    for spender_number in [2, 3] {
        for _attempt in 0..2 {
            drop(trader.fund_event(SHARD, &create_buy(&fixture, 1, "100")).wait().unwrap());
        }
        assert_eq!(get_available_usd(&trader, SHARD), Amount::from_integer(100));
        assert_placed(
            trader.submit_event(SHARD, create_buy(&fixture, spender_number, "100")).wait(),
        );
    }
    assert_placed(trader.submit_funded_event(SHARD, create_buy(&fixture, 1, "100")).wait());
    assert_eq!(read_usd_totals(&trader), ["300", "0"]);
    assert_eq!(get_available_usd(&trader, SHARD), Amount::ZERO);
}

#[test]
fn executed_order_whose_claim_remains_is_not_paid_for_twice() {
    let fixture = Fixture::start();
    let (trader, order) = (grant_trading_key(&fixture), create_buy(&fixture, 1, "100"));
    let _claim = trader.fund_event(SHARD, &order).wait().unwrap();
    let _repeated_claim = trader.fund_event(SHARD, &order).wait().unwrap();
    assert_placed(trader.submit_event(SHARD, order).wait());
    assert_placed(trader.submit_funded_event(SHARD, create_buy(&fixture, 2, "100")).wait());
    assert_eq!(get_available_usd(&trader, SHARD), Amount::ZERO);
}

#[test]
fn burst_of_funded_orders_shares_its_moves_and_skips_those_that_cannot_be_paid() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    let get_price = |number| if number % 100 == 1 { "20000000" } else { "10" };
    let events =
        Vec::from_iter((1..=300).map(|number| create_buy(&fixture, number, get_price(number))));
    let orders = events.into_iter().map(|event| trader.submit_funded_event(SHARD, event));
    for (number, result) in (1..).zip(join_all(orders).wait()) {
        if number % 100 == 1 {
            assert_eq!(
                *result.unwrap().outcome(),
                Outcome::Rejected(RejectReason::InsufficientEscrow)
            );
        } else {
            assert_placed(result);
        }
    }
    assert_eq!(read_usd_totals(&trader), ["2970", "0"]);
    assert_eq!(get_available_usd(&trader, SHARD), Amount::ZERO);
    let debit = Action::TransferOut { destination: SHARD, asset: USD, amount: Amount::ONE };
    let outcome = wait_for_outcome(trader.submit_action(ShardId(0), debit));
    assert!(matches!(outcome, Outcome::TransferredOut { transfer_index: ..30, .. }), "{outcome:?}");
}

#[test]
fn later_order_waits_for_a_slow_funding_and_another_cancellation_passes_it() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    let first_order = create_buy(&fixture, 1, "100");
    let pair = first_order.action.get_trading_operands().unwrap().pair;
    assert_placed(trader.submit_funded_event(SHARD, first_order).wait());
    // No later order is funded while this position exists.
    let position = trader.reserve_funding_position(SHARD);
    let (order, later_order) = (create_buy(&fixture, 2, "100"), create_buy(&fixture, 3, "100"));
    let mut funded_order = Box::pin(trader.submit_funded_event(SHARD, order));
    assert!(futures_util::FutureExt::now_or_never(&mut funded_order).is_none());
    let later_call = trader.submit_event(SHARD, later_order);
    let cancellation = Action::Cancel { pair, target: OrderNumber(1) };
    let outcome = wait_for_outcome(trader.submit_action(SHARD, cancellation));
    assert!(!matches!(outcome, Outcome::Rejected(_)), "{outcome:?}");
    std::thread::sleep(Duration::from_secs(5));
    drop(position);
    assert_placed(funded_order.wait());
    // The funded order has executed first, and spent the escrow of the cancelled one.
    assert_eq!(wait_for_outcome(later_call), Outcome::Rejected(RejectReason::InsufficientEscrow));
}

#[test]
fn order_whose_funds_another_client_has_spent_is_funded_again_before_later_calls() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    let other_client = connect_client(&fixture.cluster);
    let other_trader = other_client.open_account(fixture.taker.id(), get_api_key());
    assert_placed(trader.submit_funded_event(SHARD, create_buy(&fixture, 1, "100")).wait());
    let mut order = Box::pin(trader.submit_funded_event(SHARD, create_buy(&fixture, 2, "100")));
    let mut advance_order = || {
        assert!(futures_util::FutureExt::now_or_never(&mut order).is_none());
        std::thread::sleep(Duration::from_secs(1));
    };
    while get_available_usd(&other_trader, SHARD) == Amount::ZERO {
        advance_order();
    }
    // This client now has the credit too, so the next step is the read that releases the order.
    get_available_usd(&trader, SHARD);
    advance_order();
    get_available_usd(&trader, SHARD);
    other_trader.submit_funded_event(SHARD, create_buy(&fixture, 3, "100")).wait().unwrap();
    let replacement = trader.submit_action(SHARD, create_replacement(&fixture, 2));
    assert_placed(order.wait());
    assert_placed(replacement.wait());
    assert_eq!(read_usd_totals(&trader), ["300", "0"]);
}

/// Each of three clients sends buys at `price`, of which it shares half with the next client.
/// Returns the outcome of each number, and checks the call order.
fn race_three_clients(fixture: &Fixture, price: &str) -> BTreeMap<u64, Outcome> {
    let traders = [(); 3]
        .map(|()| connect_client(&fixture.cluster).open_account(fixture.taker.id(), get_api_key()));
    traders[0].enter_shard(SHARD).wait().unwrap();
    let bursts = traders.iter().zip(0..).map(|(trader, index)| {
        let events = (1..=20).map(|number| create_buy(fixture, 10 * index + number, price));
        let events = Vec::from_iter(events).into_iter();
        Vec::from_iter(events.map(|event| trader.submit_funded_event(SHARD, event)))
    });
    let mut outcomes = BTreeMap::new();
    // `join_all` polls a short list in order.
    for results in join_all(Vec::from_iter(bursts).into_iter().map(join_all)).wait() {
        let executions = Vec::from_iter(results.into_iter().map(Result::unwrap));
        let own_executions =
            executions.iter().filter(|it| !(11..=30).contains(&it.event().number.0));
        assert!(own_executions.map(Execution::sequence).is_sorted());
        let entries = executions.iter().map(|it| (it.event().number.0, it.outcome().clone()));
        outcomes.extend(entries);
    }
    outcomes
}

#[test]
fn concurrent_clients_move_exactly_what_their_orders_need() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    let outcomes = race_three_clients(&fixture, "100");
    assert!(outcomes.values().all(|outcome| matches!(outcome, Outcome::Placed { .. })));
    assert_eq!(read_usd_totals(&trader), ["4000", "0"]);
    assert_eq!(get_available_usd(&trader, SHARD), Amount::ZERO);
}

#[test]
fn concurrent_clients_get_rejections_only_when_the_account_is_exhausted() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    let outcomes = race_three_clients(&fixture, "400000");
    let rejection = Outcome::Rejected(RejectReason::InsufficientEscrow);
    assert_eq!(outcomes.values().filter(|outcome| **outcome == rejection).count(), 15);
    assert_eq!(read_usd_totals(&trader), ["10000000", "0"]);
}

#[test]
fn order_gets_the_funds_that_an_earlier_order_has_claimed_but_not_spent() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    let mut unfilled = create_buy(&fixture, 1, "6000000");
    let Action::Place(order) = &mut unfilled.action else { unreachable!() };
    order.time_in_force = TimeInForce::Ioc;
    // Its claim exists while the next order is funded.
    let claim = trader.fund_event(SHARD, &unfilled).wait().unwrap();
    let next_order = create_buy(&fixture, 2, "7000000");
    let guard = trader.fund_event(SHARD, &next_order).wait().unwrap().unwrap().get_guard();
    assert_placed(trader.submit_event(SHARD, unfilled).wait());
    drop(claim);
    let attempt = trader.submit_event(SHARD, next_order.clone().with_guard(guard)).wait();
    assert!(attempt.unwrap_err().is_guard_skip());
    assert_placed(trader.without_chaining().submit_funded_event(SHARD, next_order).wait());
}

#[test]
fn market_buy_is_not_priced_on_the_asks_of_its_own_account() {
    let fixture = Fixture::start();
    let (trader, pair) = (&fixture.taker, fixture.client.find_pair("a1-usd").wait().unwrap());
    trader.enter_shard(SHARD).wait().unwrap();
    for (account, price) in [(trader, "100"), (&fixture.maker, "200")] {
        let deposit = Action::Deposit { asset: pair.base, amount: Amount::ONE };
        fixture.execute_approved(account.id(), SHARD, vec![deposit]);
        let ask = pair.create_limit_order(Side::Sell, price, "1").unwrap();
        assert_placed(account.place_order(&pair, ask).wait());
    }
    let order = Action::Place(pair.create_market_order(Side::Buy, "1").unwrap());
    let execution = trader.submit_funded_event(SHARD, Event::new(OrderNumber(1), order)).wait();
    assert_eq!(execution.unwrap().iter_fills().count(), 1);
}

#[test]
fn order_is_not_rejected_while_its_source_does_not_answer() {
    let mut fixture = Fixture::start();
    let (trader, order) = (grant_trading_key(&fixture), create_buy(&fixture, 1, "100"));
    trader.enter_shard(SHARD).wait().unwrap();
    fixture.disconnect_group(GroupId(0));
    let client = connect_client(&fixture.cluster).with_timeout(Duration::from_secs(10));
    let result = open_test_account(&client, 2).submit_funded_event(SHARD, order.clone()).wait();
    assert!(matches!(result, Err(ClientError::FundingIncomplete { .. })), "{result:?}");
    assert_placed(trader.submit_funded_event(SHARD, order).wait());
}
