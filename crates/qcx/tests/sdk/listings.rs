//! Names and subscriptions while the listings change.

use crate::fixture::*;
use qcx_protocol::genesis::Market;

#[test]
fn names_and_feeds_follow_a_new_tick_size() {
    let fixture = Fixture::start();
    let Fixture { client, maker, pair: old_pair, .. } = &fixture;
    let subscriber = connect_client(&fixture.cluster);
    let mut book = subscriber.subscribe_book(old_pair).wait().unwrap();
    let (successor, tick_size) = (PairId(50), "0.5".parse().unwrap());
    let action = Action::ChangeTickSize { pair: old_pair.pair, successor, tick_size };
    assert_eq!(
        fixture.execute_approved(maker.id(), old_pair.shard, vec![action]),
        [Outcome::Applied]
    );

    let pair = client.find_pair(&old_pair.name).wait().unwrap();
    assert_eq!((pair.pair, pair.tick_size), (successor, tick_size));
    maker
        .place_order(&pair, pair.create_limit_order(Side::Buy, "2.5", "1").unwrap())
        .wait()
        .unwrap();
    assert!(matches!(book.next_update().wait(), Err(ClientError::PairReplaced(_))));
    assert!(matches!(client.subscribe_book(old_pair).wait(), Err(ClientError::PairReplaced(_))));
    assert_eq!(client.subscribe_current_book(old_pair).wait().unwrap().0.pair, successor);
    let changes = client.subscribe_pair(old_pair, 1).next_update().wait().unwrap();
    assert_eq!((changes[0].0.pair, changes[0].0.price), (successor, Price(5)));
}

#[test]
fn pair_listed_after_genesis_needs_only_its_own_group() {
    let mut fixture = Fixture::start();
    let (pair, name) = (PairId(50), "NEW-USD".to_owned());
    let market = Box::new(Market { pair, name, ..fixture.pair.market.clone() });
    let action = Action::ListPair { market, rules: Box::default() };
    assert_eq!(
        fixture.execute_approved(AccountId(1), ShardId(0), vec![action]),
        [Outcome::Applied]
    );
    fixture.disconnect_group(GroupId(1));
    let started_at = std::time::Instant::now();
    assert_eq!(connect_client(&fixture.cluster).find_pair("NEW-USD").wait().unwrap().pair, pair);
    assert!(started_at.elapsed() < TIMEOUT);
}
