//! Funded orders and totals with amounts in transit, missing scopes and calls that make no progress.

use crate::fixture::*;
use crate::one_balance::*;
use futures_util::FutureExt;
use qcx_protocol::funds::RECENT_TRANSFER_COUNT;

const REGISTRY: ShardId = ShardId::REGISTRY;

fn create_registry_buy(fixture: &Fixture, number: u64, price: &str) -> Event {
    let order = fixture.pair.create_limit_order(Side::Buy, price, "1").unwrap();
    Event::new(OrderNumber(number), Action::Place(order))
}

fn debit_registry(account: &Account, amount: u64) {
    let amount = Amount::from_integer(amount);
    let debit = Action::TransferOut { destination: SHARD, asset: USD, amount };
    let outcome = wait_for_outcome(account.submit_action(REGISTRY, debit));
    assert!(matches!(outcome, Outcome::TransferredOut { .. }), "{outcome:?}");
}

#[test]
fn transfer_that_empties_its_source_pays_for_an_order_in_either_shard() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    debit_registry(&trader, INITIAL_BALANCE);
    assert_placed(trader.submit_funded_event(SHARD, create_buy(&fixture, 1, "100")).wait());
    let amount = Amount::from_integer(INITIAL_BALANCE - 100);
    let debit = Action::TransferOut { destination: REGISTRY, asset: USD, amount };
    wait_for_outcome(trader.submit_action(SHARD, debit));
    assert_placed(trader.submit_funded_event(SHARD, create_buy(&fixture, 2, "100")).wait());
    assert_eq!(read_usd_totals(&trader), ["200", "0"]);
}

#[test]
fn transfer_that_cannot_be_credited_fails_no_payable_order() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    // The shard then rejects a credit above 200 USD.
    let amount = Amount(u128::MAX - Amount::from_integer(INITIAL_BALANCE + 200).0);
    let deposit = vec![Action::Deposit { asset: USD, amount }];
    assert_eq!(fixture.execute_approved(AccountId(1), SHARD, deposit), [Outcome::Applied]);
    debit_registry(&trader, 500);
    assert_placed(trader.submit_funded_event(SHARD, create_buy(&fixture, 1, "100")).wait());
    assert_eq!(read_usd_totals(&trader), ["100", "500"]);
}

#[test]
fn order_is_not_judged_by_reads_from_before_its_call() {
    let fixture = Fixture::start();
    let account = &fixture.taker;
    account.enter_shard(SHARD).wait().unwrap();
    let (unpayable, payable) =
        (create_buy(&fixture, 1, "20000000"), create_buy(&fixture, 2, "6000000"));
    let wait_for_reads =
        || [REGISTRY, SHARD].map(|shard| account.get_summary(shard).wait().unwrap());
    for step_count in 2..6 {
        let bid = fixture.place_order(account, Side::Buy, "9000000", "1").wait().unwrap();
        let mut first = account.fund_event(SHARD, &unpayable).boxed_local();
        let has_ended = (0..step_count).any(|_| {
            let has_ended = (&mut first).now_or_never().is_some();
            wait_for_reads();
            has_ended
        });
        wait_for_outcome(account.cancel_order(&fixture.pair, bid.event().number));
        if has_ended {
            break;
        }
        let mut second = account.fund_event(SHARD, &payable).boxed_local();
        for _ in 0..3 {
            assert!((&mut second).now_or_never().is_none());
            wait_for_reads();
        }
        futures_util::future::try_join(first, second).wait().unwrap();
        let (number, amount) = (fixture.client.allocate_number(), Amount::from_integer(6_000_000));
        let transfer =
            Transfer { number, source: SHARD, destination: REGISTRY, asset: USD, amount };
        account.transfer_escrow(transfer).wait().expect("the payable order has its funds");
    }
}

#[test]
fn grant_reaches_a_later_registration_and_a_denied_shard_is_not_empty() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    let register = Action::Register { owner_key: derive_test_key("account", 2).public_key() };
    let deposit = Action::Deposit { asset: USD, amount: Amount::from_integer(500) };
    fixture.execute_approved(trader.id(), SHARD, vec![register, deposit]);
    let order = create_registry_buy(&fixture, 1, "10000100");
    assert_placed(trader.submit_funded_event(REGISTRY, order).wait());

    fixture.taker.revoke_api_key(SHARD, get_api_key().public_key()).wait().unwrap();
    let result = trader.submit_funded_event(REGISTRY, create_registry_buy(&fixture, 2, "1")).wait();
    assert!(matches!(result, Err(ClientError::Query(QueryError::Unauthorized))), "{result:?}");
}

#[test]
fn missing_scope_is_final_and_moves_nothing() {
    let fixture = Fixture::start();
    let (owner, key) = (&fixture.taker, get_api_key().public_key());
    let account = fixture.client.open_account(owner.id(), get_api_key());
    owner.enter_shard(SHARD).wait().unwrap();
    let assert_denial = || {
        let error = account.submit_funded_event(SHARD, create_buy(&fixture, 1, "100")).wait();
        let error = error.unwrap_err();
        assert!(!error.is_outcome_unknown(), "{error}");
        assert_eq!(get_available_usd(owner, REGISTRY), Amount::from_integer(INITIAL_BALANCE));
    };
    for (source_scopes, scopes) in [(TRADE_SCOPES, TRADE_SCOPES), (TRADE_SCOPES, Scopes::ALL)] {
        owner.set_api_key(REGISTRY, key, source_scopes).wait().unwrap();
        owner.set_api_key(SHARD, key, scopes).wait().unwrap();
        assert_denial();
    }
    for scopes in [Scopes { trade: false, ..Scopes::ALL }, Scopes { read: false, ..Scopes::ALL }] {
        owner.grant_api_key(key, scopes).wait().unwrap();
        assert_denial();
    }
}

#[test]
fn repetition_completes_a_move_that_it_does_not_need() {
    let fixture = Fixture::start();
    debit_registry(&fixture.maker, 100);
    let repetition = || fixture.maker.submit_funded_event(SHARD, create_buy(&fixture, 1, "100"));
    // On a loaded host, the source can miss the short timeout of the search.
    for _attempt in 0..20 {
        assert_placed(repetition().wait());
        let totals = fixture.maker.get_total_balances().wait().unwrap();
        if totals.iter().all(|total| total.in_transit == WideAmount::ZERO) {
            return;
        }
    }
    panic!("the debit is still in transit");
}

#[test]
fn order_waits_for_no_funding_of_another_shard_and_leaves_it_its_funds() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    let mut stalled_order =
        Box::pin(trader.submit_funded_event(SHARD, create_buy(&fixture, 1, "100")));
    let initial_balance = Amount::from_integer(INITIAL_BALANCE);
    while get_available_usd(&trader, REGISTRY) == initial_balance {
        assert!((&mut stalled_order).now_or_never().is_none());
    }
    // Nothing polls the first order meanwhile.
    let order = create_registry_buy(&fixture, 2, "9999900");
    assert_placed(trader.submit_funded_event(REGISTRY, order).wait());
    assert_placed(stalled_order.wait());
    assert_eq!(read_usd_totals(&trader), ["10000000", "0"]);
}

#[test]
fn concurrent_orders_of_two_shards_are_rejected_only_when_the_account_is_exhausted() {
    let fixture = Fixture::start();
    let trader = grant_trading_key(&fixture);
    let events = Vec::from_iter((1..=14).map(|number| match number % 2 {
        0 => (REGISTRY, create_registry_buy(&fixture, number, "1000000")),
        _ => (SHARD, create_buy(&fixture, number, "1000000")),
    }));
    let orders = events.into_iter().map(|(shard, event)| trader.submit_funded_event(shard, event));
    let executions = futures_util::future::try_join_all(orders).wait().unwrap();
    let rejection = Outcome::Rejected(RejectReason::InsufficientEscrow);
    assert_eq!(executions.iter().filter(|it| *it.outcome() == rejection).count(), 4);
    assert_eq!(read_usd_totals(&trader), ["10000000", "0"]);
}

#[test]
fn wait_for_an_earlier_order_ends_at_the_timeout() {
    let fixture = Fixture::start();
    let _position = fixture.maker.reserve_funding_position(SHARD);
    let account = fixture.maker.with_timeout(Duration::from_secs(1));
    let result = account.submit_funded_event(SHARD, create_buy(&fixture, 1, "100")).wait();
    assert!(matches!(result, Err(ClientError::FundingIncomplete { .. })), "{result:?}");
}

#[test]
fn interrupted_transfer_is_completed_before_its_source_stops_listing_it() {
    let fixture = Fixture::start();
    debit_registry(&fixture.taker, 500);
    let execute_transfer = |_| {
        let (number, amount) = (fixture.client.allocate_number(), Amount::ONE);
        let transfer =
            Transfer { number, source: REGISTRY, destination: SHARD, asset: USD, amount };
        fixture.taker.transfer_escrow(transfer)
    };
    for _ in 0..RECENT_TRANSFER_COUNT / 4 {
        futures_util::future::try_join_all((0..4).map(execute_transfer)).wait().unwrap();
    }
    assert_eq!(read_usd_totals(&fixture.taker), ["0", "0"]);
}

#[test]
fn transfer_settles_the_credited_debits_and_the_totals_count_every_other() {
    let fixture = Fixture::start();
    let account = &fixture.taker;
    account.enter_shard(SHARD).wait().unwrap();
    let debit = Action::TransferOut { destination: SHARD, asset: USD, amount: Amount::ONE };
    let debits = (0..300).map(|_| account.submit_action(REGISTRY, debit.clone()));
    let debits = futures_util::future::try_join_all(debits).wait().unwrap();
    assert_eq!(read_usd_totals(account), ["0", "300"]);
    let credits =
        debits[1..].iter().map(async |it| account.credit_transfer(&it.to_receipt()).await);
    futures_util::future::try_join_all(credits).wait().unwrap();
    assert_eq!(read_usd_totals(account), ["0", "1"]);
    let keys = fixture.cluster.load_authority_keys(qcx_cluster::AuthorityRole::Custodian).unwrap();
    let custodian = fixture.client.open_account(account.id(), keys[0].clone());
    // A settlement is omitted if a read is slow.
    let deadline = std::time::Instant::now() + TIMEOUT;
    while custodian.list_debits(REGISTRY).wait().unwrap().value.transfers.len() >= debits.len() {
        assert!(std::time::Instant::now() < deadline, "no debit is settled");
        let (number, amount) = (fixture.client.allocate_number(), Amount::ONE);
        let transfer =
            Transfer { number, source: REGISTRY, destination: SHARD, asset: USD, amount };
        account.transfer_escrow(transfer).wait().unwrap();
    }
    account.complete_transfers().wait().unwrap();
    assert_eq!(read_usd_totals(account), ["0", "0"]);
}

/// Each order is payable alone. With this timing, no round lets either of them execute.
#[test]
#[should_panic(expected = "each client has moved the other's funds away")]
fn known_issue_two_clients_move_the_same_funds_back_and_forth() {
    let fixture = Fixture::start();
    let accounts = [fixture.taker.clone(), open_test_account(&fixture.client, 2)];
    let price = "6000000";
    let orders = [
        (SHARD, create_buy(&fixture, 1, price)),
        (REGISTRY, create_registry_buy(&fixture, 2, price)),
    ];
    let fund_order = |index: usize| {
        let (shard, event) = &orders[index];
        accounts[index].fund_event(*shard, event).wait().unwrap().unwrap().get_guard()
    };
    let mut guard = fund_order(0);
    let has_execution = [0, 1, 0].into_iter().any(|index| {
        let (shard, event) = orders[index].clone();
        let event = event.with_guard(std::mem::replace(&mut guard, fund_order(1 - index)));
        match accounts[index].submit_event(shard, event).wait() {
            Err(error) if error.is_guard_skip() => false,
            result => matches!(result.unwrap().outcome(), Outcome::Placed { .. }),
        }
    });
    assert!(has_execution, "each client has moved the other's funds away");
}

#[test]
fn no_entry_undoes_a_change_of_a_grant_in_one_shard_and_none_widens_it() {
    let fixture = Fixture::start();
    let (trader, owner, key) =
        (grant_trading_key(&fixture), &fixture.taker, get_api_key().public_key());
    for shard in [REGISTRY, SHARD] {
        let result = owner.set_api_key(shard, key, Scopes::ALL).wait();
        assert!(matches!(result, Err(ClientError::WidenedGrant(_))), "{result:?}");
    }
    for scopes in [Some(Scopes { trade: false, ..TRADE_SCOPES }), None] {
        // The shard misses this version of the grant.
        let grant = Action::GrantKey(ApiKey { key, scopes: TRADE_SCOPES });
        assert_eq!(wait_for_outcome(owner.submit_action(REGISTRY, grant)), Outcome::Applied);
        match scopes {
            Some(scopes) => owner.set_api_key(SHARD, key, scopes).wait().unwrap(),
            None => owner.revoke_api_key(SHARD, key).wait().unwrap(),
        };
        _ = trader.enter_shard(SHARD).wait();
        let api_keys = owner.get_settings(SHARD).wait().unwrap().value.api_keys;
        assert_eq!(api_keys.first().map(|api_key| api_key.scopes), scopes);
    }
}
