use crate::fixture::*;
use qcx_protocol::genesis::Market;
use qcx_protocol::rules::{MarketRules, MarketStatus};

#[test]
fn withdrawal_and_transfer_take_effect_once_across_client_restarts() {
    let fixture = Fixture::start();
    let (source, destination, amount) = (ShardId(0), ShardId(1), Amount::from_integer(100));
    let transfer = Transfer { number: OrderNumber(1), source, destination, asset: USD, amount };
    // The first client stops between the debit and the credit.
    let action = Action::TransferOut { destination, asset: USD, amount };
    fixture.maker.submit_event(source, Event::new(transfer.number, action)).wait().unwrap();
    for expected in [Outcome::Applied, Outcome::Rejected(RejectReason::TransferAlreadyCredited)] {
        let account = open_test_account(&connect_client(&fixture.cluster), 1);
        assert_eq!(*account.transfer_escrow(transfer).wait().unwrap().1.outcome(), expected);
        let withdrawal =
            account.withdraw_funds(OrderNumber(2), source, USD, amount, "bank".to_owned());
        fixture.assert_verifies(withdrawal.wait().unwrap().update());
        assert_eq!(
            get_available_usd(&account, source),
            Amount::from_integer(INITIAL_BALANCE - 200)
        );
        assert_eq!(
            get_available_usd(&account, destination),
            Amount::from_integer(INITIAL_BALANCE + 100)
        );
    }
    let result = fixture.maker.transfer_escrow(Transfer { amount: Amount::ONE, ..transfer }).wait();
    assert!(matches!(result, Err(ClientError::NumberConflict(OrderNumber(1)))));
}

#[test]
fn api_key_is_limited_to_its_scopes_until_revoked() {
    let fixture = Fixture::start();
    let (owner, shard, key) = (&fixture.maker, fixture.pair.shard, derive_test_key("api", 0));
    let api_key =
        ApiKey { key: key.public_key(), scopes: Scopes { trade: true, ..Scopes::default() } };
    assert_eq!(
        *owner.set_api_key(shard, api_key.key, api_key.scopes).wait().unwrap().outcome(),
        Outcome::Applied
    );
    assert_eq!(owner.get_settings(shard).wait().unwrap().value.api_keys, [api_key]);

    let delegate = fixture.client.open_account(owner.id(), key);
    let assert_unauthorized = |pending: PendingEvent| {
        // A slow machine can cause a retry, after which the SDK cannot rule out an execution.
        use SubmissionFailure::{OutcomeInaccessible, Unauthorized};
        assert!(matches!(
            pending.wait(),
            Err(ClientError::Submission { failure: Unauthorized | OutcomeInaccessible, .. })
        ));
    };
    assert!(matches!(
        wait_for_outcome(fixture.place_order(&delegate, Side::Buy, "5", "1")),
        Outcome::Placed { .. }
    ));
    assert_unauthorized(delegate.withdraw_funds(
        fixture.client.allocate_number(),
        shard,
        USD,
        Amount::ONE,
        "bank".to_owned(),
    ));
    assert!(matches!(
        delegate.subscribe_feed(shard, None).wait(),
        Err(ClientError::Query(QueryError::Unauthorized))
    ));

    let revocation = owner.revoke_api_key(shard, api_key.key).wait().unwrap();
    assert_eq!(*revocation.outcome(), Outcome::Applied);
    assert_unauthorized(delegate.cancel_all_orders(&fixture.pair));
    assert_eq!(get_available_usd(owner, shard), Amount::from_integer(INITIAL_BALANCE - 5));
}

#[test]
fn dead_man_switch_cancels_orders_on_an_idle_shard() {
    let fixture = Fixture::start();
    let (maker, shard) = (&fixture.maker, fixture.pair.shard);
    fixture.place_order(maker, Side::Buy, "5", "1").wait().unwrap();
    let armed = maker.set_dead_man_switch(shard, Some(300)).wait().unwrap();
    let next_index = armed.update().update.feed_index.map(|index| index + 1);
    let removal =
        maker.subscribe_feed(shard, next_index).wait().unwrap().next_update().wait().unwrap();
    assert!(matches!(
        removal.update.records[..],
        [Record::OrderRemoved { cause: RemovalCause::DeadManSwitch, .. }]
    ));
    assert_eq!(maker.list_open_orders(shard).wait().unwrap().value, []);
}

#[test]
fn pair_listed_while_running_trades_with_fees_until_halted() {
    let fixture = Fixture::start();
    let Fixture { client, maker, taker, .. } = &fixture;
    assert!(matches!(client.find_pair("NEW-USD").wait(), Err(ClientError::UnknownPair(_))));
    let (shard, asset) = (fixture.pair.shard, AssetId(50));
    let market = Box::new(Market {
        pair: PairId(50),
        name: "NEW-USD".to_owned(),
        base: asset,
        tick_size: "0.25".parse().unwrap(),
        ..fixture.pair.market.clone()
    });
    let rules = Box::new(MarketRules { taker_fee_ppm: 10_000, ..MarketRules::default() });
    let listings = vec![
        Action::ListAsset { asset, name: "NEW".to_owned() },
        Action::ListPair { market, rules },
    ];
    assert_eq!(fixture.execute_approved(maker.id(), shard, listings), vec![Outcome::Applied; 2]);
    fixture.execute_approved(
        maker.id(),
        shard,
        vec![Action::Deposit { asset, amount: Amount::from_integer(40) }],
    );

    let pair = client.find_pair("new-usd").wait().unwrap();
    assert_eq!(client.find_asset(shard, &pair.base_name).wait().unwrap(), asset);
    maker
        .place_order(&pair, pair.create_limit_order(Side::Sell, "2.5", "40").unwrap())
        .wait()
        .unwrap();
    let buy = pair.create_market_order(Side::Buy, "40").unwrap();
    taker.place_order(&pair, buy).wait().unwrap();
    let rules = Box::new(MarketRules { status: MarketStatus::Halted, ..MarketRules::default() });
    let actions = vec![
        Action::CollectFees { asset: USD },
        Action::SetRules { pair: pair.pair, rules, expected_rules: None },
    ];
    let outcomes = fixture.execute_approved(maker.id(), shard, actions);
    assert_eq!(outcomes, [Outcome::FeesCollected { amount: Amount::ONE }, Outcome::Applied]);
    assert_eq!(
        wait_for_outcome(taker.place_order(&pair, buy)),
        Outcome::Rejected(RejectReason::MarketHalted)
    );
}

#[test]
fn deposit_is_denied_only_after_its_approvals_have_expired() {
    let mut fixture = Fixture::start();
    fixture.cluster.nodes[0].kill().unwrap();
    let keys = fixture.cluster.load_authority_keys(qcx_cluster::AuthorityRole::Custodian).unwrap();
    let (shard, custodian) =
        (ShardId(0), fixture.client.open_account(AccountId(2), keys[0].clone()));
    let unreachable = (custodian.with_timeout(Duration::from_secs(1)))
        .with_recipients(OperatorSet::from_iter([OperatorId::ALL[0]]));
    let submit_deposit = |account: &Account, number, expires_at| {
        let action = Action::Deposit { asset: USD, amount: Amount::ONE };
        let events = vec![Event::new(OrderNumber(number), action)];
        let sign = |key| custodian.sign_approval(shard, &events, expires_at, key);
        let approvals = keys.iter().map(sign).collect();
        account.submit_approved(shard, events.clone(), approvals).remove(0).wait()
    };
    let error = submit_deposit(&unreachable, 10, Timestamp::MAX).unwrap_err();
    assert!(error.is_outcome_unknown(), "{error}");
    assert_eq!(
        *submit_deposit(&custodian, 10, Timestamp::MAX).unwrap().outcome(),
        Outcome::Applied
    );
    let error = submit_deposit(&custodian, 11, Timestamp(1)).unwrap_err();
    assert!(!error.is_outcome_unknown(), "{error}");
}

#[test]
fn transfer_to_an_unregistered_shard_is_never_denied_after_its_debit() {
    let fixture = Fixture::start();
    let (source, destination, amount) = (ShardId(0), ShardId(1), Amount::from_integer(100));
    let transfer = Transfer { number: OrderNumber(1), source, destination, asset: USD, amount };
    // A local key cannot enter the destination.
    let key = derive_test_key("api", 0);
    fixture.taker.set_api_key(source, key.public_key(), Scopes::ALL).wait().unwrap();
    let account = &fixture.client.open_account(fixture.taker.id(), key.clone());
    let error = account.transfer_escrow(transfer).wait().unwrap_err();
    assert!(!error.is_outcome_unknown(), "{error}");
    assert_eq!(get_available_usd(account, source), Amount::from_integer(INITIAL_BALANCE));

    let action = Action::TransferOut { destination, asset: USD, amount };
    account.submit_event(source, Event::new(transfer.number, action)).wait().unwrap();
    let error = account.transfer_escrow(transfer).wait().unwrap_err();
    assert!(error.is_outcome_unknown(), "{error}");

    let owner_key = derive_test_key("account", 2).public_key();
    fixture.execute_approved(account.id(), destination, vec![Action::Register { owner_key }]);
    fixture.taker.set_api_key(destination, key.public_key(), Scopes::ALL).wait().unwrap();
    account.transfer_escrow(transfer).wait().unwrap();
    assert_eq!(get_available_usd(account, destination), amount);
}

#[test]
fn key_that_cannot_check_the_destination_debits_nothing() {
    for read in [false, true] {
        assert_transfer_refused(Scopes { read, withdraw: true, trade: false }, None);
    }
}

#[test]
fn key_that_cannot_read_the_source_debits_nothing() {
    assert_transfer_refused(Scopes { withdraw: true, ..Scopes::default() }, Some(Scopes::ALL));
}

fn assert_transfer_refused(source_scopes: Scopes, destination_scopes: Option<Scopes>) {
    let fixture = Fixture::start();
    let (source, destination, amount) = (ShardId(0), ShardId(1), Amount::from_integer(100));
    let key = derive_test_key("api", 0);
    fixture.taker.set_api_key(source, key.public_key(), source_scopes).wait().unwrap();
    if let Some(scopes) = destination_scopes {
        let registration =
            Action::Register { owner_key: derive_test_key("account", 2).public_key() };
        fixture.execute_approved(fixture.taker.id(), destination, vec![registration]);
        fixture.taker.set_api_key(destination, key.public_key(), scopes).wait().unwrap();
    }
    let transfer = Transfer { number: OrderNumber(1), source, destination, asset: USD, amount };
    let delegate = fixture.client.open_account(fixture.taker.id(), key);
    let error = delegate.transfer_escrow(transfer).wait().unwrap_err();
    // A key that cannot read the source cannot rule out an earlier debit.
    assert_eq!(error.is_outcome_unknown(), !source_scopes.read, "{error}");
    assert_eq!(get_available_usd(&fixture.taker, source), Amount::from_integer(INITIAL_BALANCE));
}

#[test]
fn revoked_key_loses_a_feed_that_it_shares_with_the_owner() {
    let fixture = Fixture::start();
    let (owner, shard, key) = (&fixture.maker, fixture.pair.shard, derive_test_key("api", 0));
    owner.set_api_key(shard, key.public_key(), Scopes::ALL).wait().unwrap();
    let delegate = fixture.client.open_account(owner.id(), key.clone());
    let mut delegate_feed = delegate.subscribe_feed(shard, None).wait().unwrap();
    let order = fixture.place_order(owner, Side::Buy, "5", "1").wait().unwrap();
    delegate_feed.next_update().wait().unwrap();
    // The shared subscription takes the key of the subscriber that is furthest behind.
    let mut owner_feed = owner.subscribe_feed(shard, Some(1)).wait().unwrap();
    while owner_feed.next_update().wait().unwrap().update != order.update().update {}
    owner.submit_action(shard, Action::RevokeKey { key: key.public_key() }).wait().unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        sender.send(
            std::iter::repeat_with(|| delegate_feed.next_update().wait()).find_map(Result::err),
        )
    });
    let error = receiver.recv_timeout(std::time::Duration::from_secs(60)).unwrap();
    assert!(matches!(error, Some(ClientError::Query(_))), "{error:?}");
    let order = fixture.place_order(owner, Side::Buy, "5", "1").wait().unwrap();
    while owner_feed.next_update().wait().unwrap().update != order.update().update {}
}

#[test]
fn revoked_key_receives_no_update_of_a_shared_feed() {
    let fixture = Fixture::start();
    let shard = fixture.pair.shard;
    // A key rotation between the revocation and the order hides the bug in that attempt.
    for attempt in 0..10 {
        let (client, key) = (connect_client(&fixture.cluster), derive_test_key("api", attempt));
        let owner = open_test_account(&client, 1);
        owner.set_api_key(shard, key.public_key(), Scopes::ALL).wait().unwrap();
        let _owner_feed = owner.subscribe_feed(shard, None).wait().unwrap();
        let delegate = client.open_account(owner.id(), key.clone());
        let mut delegate_feed = delegate.subscribe_feed(shard, None).wait().unwrap();
        let revocation = owner.submit_action(shard, Action::RevokeKey { key: key.public_key() });
        assert_eq!(wait_for_outcome(revocation), Outcome::Applied);
        let order = fixture.place_order(&owner, Side::Buy, "5", "1").wait().unwrap();
        while let Ok(received) = delegate_feed.next_update().wait() {
            assert!(
                received.update != order.update().update,
                "the revoked key received a later order"
            );
        }
    }
}

#[test]
fn repeated_transfer_without_read_scopes_is_not_denied() {
    let fixture = Fixture::start();
    let (source, destination, amount) = (ShardId(0), ShardId(1), Amount::from_integer(100));
    let (owner, key) = (&fixture.taker, derive_test_key("api", 0));
    let registration = Action::Register { owner_key: derive_test_key("account", 2).public_key() };
    fixture.execute_approved(owner.id(), destination, vec![registration]);
    let transfer_with_scopes = |scopes: Scopes| {
        for shard in [source, destination] {
            owner.set_api_key(shard, key.public_key(), scopes).wait().unwrap();
        }
        let transfer = Transfer { number: OrderNumber(1), source, destination, asset: USD, amount };
        fixture.client.open_account(owner.id(), key.clone()).transfer_escrow(transfer).wait().err()
    };
    assert!(transfer_with_scopes(Scopes::ALL).is_none());
    if let Some(error) = transfer_with_scopes(Scopes { withdraw: true, ..Scopes::default() }) {
        assert!(error.is_outcome_unknown(), "an executed transfer is denied: {error}");
    }
}

#[test]
fn first_transfer_with_an_allocated_number_and_a_wrong_key_is_unauthorized() {
    let fixture = Fixture::start();
    let account = fixture.client.open_account(fixture.maker.id(), derive_test_key("api", 0));
    let (number, amount) = (fixture.client.allocate_number(), Amount::from_integer(1));
    let transfer =
        Transfer { number, source: ShardId(0), destination: ShardId(1), asset: USD, amount };
    let error = account.transfer_escrow(transfer).wait().unwrap_err();
    assert!(matches!(error, ClientError::Query(QueryError::Unauthorized)), "{error}");
}
