use crate::venue::*;

const ACCOUNT_FEED: FeedId = FeedId::Account(SHARD, TRADER);
const MARKET_FEED: FeedId = FeedId::Market(SHARD);

/// The trader has a large resting buy and follows both feeds.
fn create_subscribed_venue() -> Venue {
    let mut venue = Venue::new();
    venue.core.subscribe_account(venue.origin, FeedStart::Upcoming(2)).unwrap();
    venue.core.subscribe_market(SHARD, FeedStart::Live).unwrap();
    venue.submit_event(create_order(1, Side::Buy, 10, 1000));
    venue.run_milliseconds(5);
    venue
}

fn sell_to_trader(venue: &mut Venue, numbers: std::ops::Range<u64>) {
    for number in numbers {
        venue.inject_event(COUNTERPARTY, create_order(number, Side::Sell, 10, 1));
        venue.run_milliseconds(5);
    }
}

#[track_caller]
fn assert_feeds_complete(venue: &Venue) {
    venue.assert_feed_complete(ACCOUNT_FEED, 2);
    venue.assert_feed_complete(MARKET_FEED, 1);
}

#[test]
fn maker_fills_arrive_without_lookups_while_one_operator_withholds_them() {
    let mut venue = create_subscribed_venue();
    venue.replicas[0].withhold_batches();
    sell_to_trader(&mut venue, 1..10);
    assert_feeds_complete(&venue);
    assert_eq!(venue.core.get_next_feed_index(ACCOUNT_FEED), Some(12));
    assert_eq!(venue.core.statistics().lookup_count, 0);
}

#[test]
fn gap_is_filled_from_history() {
    let mut venue = create_subscribed_venue();
    venue.update_replicas(Replica::withhold_batches);
    sell_to_trader(&mut venue, 1..20);
    venue.update_replicas(|replica| replica.set_filter(Some));
    sell_to_trader(&mut venue, 20..40);
    assert_feeds_complete(&venue);
}

#[test]
fn updates_during_an_outage_are_fetched_after_reconnecting() {
    let mut venue = create_subscribed_venue();
    venue.update_replicas(|replica| replica.is_unreachable = true);
    sell_to_trader(&mut venue, 1..10);
    venue.update_replicas(|replica| replica.is_unreachable = false);
    venue.run_milliseconds(100);
    assert_feeds_complete(&venue);
    sell_to_trader(&mut venue, 10..11);
    assert_feeds_complete(&venue);
}

#[test]
fn last_update_is_found_with_two_signatures_or_with_none() {
    for (withholder_count, duration_ms) in [(2, 500), (4, 4500)] {
        let mut venue = create_subscribed_venue();
        venue.replicas[..withholder_count].iter_mut().for_each(Replica::withhold_batches);
        sell_to_trader(&mut venue, 1..2);
        venue.run_milliseconds(duration_ms);
        assert_feeds_complete(&venue);
    }
}

#[test]
fn one_lookup_certifies_every_leaf_of_a_batch_with_two_signatures() {
    let mut venue = Venue::new();
    venue.core.subscribe_market(SHARD, FeedStart::Live).unwrap();
    let has_replied = std::rc::Rc::new(std::cell::Cell::new(false));
    for (node, replica) in venue.replicas.iter_mut().enumerate() {
        let has_replied = has_replied.clone();
        replica.set_filter(move |message| match &message {
            batch if is_batch(batch) && node < 2 => None,
            NodeMessage::LookupReply { batches, .. }
                if batches.is_empty() || has_replied.replace(true) =>
            {
                None
            }
            _ => Some(message),
        });
    }
    let submission = venue.submit_event(create_buy(1));
    venue.run_milliseconds(500);
    venue.get_execution(submission);
    venue.assert_feed_complete(MARKET_FEED, 1);
}

#[test]
fn subscription_resumes_from_an_index() {
    let mut venue = create_subscribed_venue();
    venue.core.unsubscribe_feed(ACCOUNT_FEED).unwrap();
    venue.core.unsubscribe_feed(MARKET_FEED).unwrap();
    venue.events.clear();
    sell_to_trader(&mut venue, 1..30);
    assert!(venue.events.is_empty());
    venue.core.subscribe_account(venue.origin, FeedStart::Resume(5)).unwrap();
    venue.core.subscribe_market(SHARD, FeedStart::Resume(9)).unwrap();
    venue.run_milliseconds(100);
    venue.assert_feed_complete(ACCOUNT_FEED, 5);
    venue.assert_feed_complete(MARKET_FEED, 9);
}

#[test]
fn feed_of_another_account_is_unauthorized() {
    let mut venue = Venue::new();
    let origin = Origin { account: COUNTERPARTY, ..venue.origin };
    venue.core.subscribe_account(origin, FeedStart::Resume(1)).unwrap();
    venue.run_milliseconds(100);
    assert!(matches!(
        venue.events[..],
        [ClientEvent::FeedUnauthorized(FeedId::Account(SHARD, COUNTERPARTY))]
    ));
}

#[test]
fn subscription_waits_for_the_registration_of_its_account() {
    let mut venue = Venue::new();
    let (account, key) = (AccountId(3), derive_account_key(TRADER));
    venue
        .core
        .subscribe_account(Origin { account, ..venue.origin }, FeedStart::Upcoming(1))
        .unwrap();
    venue.run_milliseconds(5000);
    let action = Action::Register { owner_key: key.public_key() };
    let events = vec![Event::new(OrderNumber(1), action)];
    venue.inject_request(account, &key, venue.approve_events(account, &events), events);
    venue.run_milliseconds(5);
    venue.assert_feed_complete(FeedId::Account(SHARD, account), 1);
}

#[test]
fn gaps_of_two_feeds_share_one_lookup() {
    let mut venue = create_subscribed_venue();
    venue.update_replicas(Replica::withhold_batches);
    sell_to_trader(&mut venue, 1..2);
    venue.update_replicas(|replica| replica.set_filter(Some));
    sell_to_trader(&mut venue, 2..10);
    assert_feeds_complete(&venue);
    assert_eq!(venue.core.statistics().lookup_count, 1);
}

#[test]
fn lost_lookup_is_not_repeated_after_a_live_update() {
    let mut venue = create_subscribed_venue();
    let is_reply = |message: &NodeMessage| matches!(message, NodeMessage::LookupReply { .. });
    venue.update_replicas(|replica| {
        replica.set_filter(move |message| (!is_reply(&message)).then_some(message))
    });
    venue.core.synchronize_feed(ACCOUNT_FEED);
    sell_to_trader(&mut venue, 1..10);
    venue.update_replicas(|replica| {
        replica.set_filter(|message| {
            if let NodeMessage::LookupReply { batches, .. } = &message {
                assert_eq!(batches.len(), 0);
            }
            Some(message)
        })
    });
    venue.run_milliseconds(500);
    assert_eq!(venue.core.statistics().lookup_count, 1);
    assert_feeds_complete(&venue);
}

#[test]
fn revocation_ends_a_feed_within_ten_seconds_among_many_others() {
    assert_revocation_ends_feed(100);
}

#[test]
fn revocation_ends_a_feed_within_ten_seconds_beyond_the_concurrent_polls() {
    assert_revocation_ends_feed(2500);
}

fn assert_revocation_ends_feed(other_feed_count: u64) {
    let mut venue = Venue::new();
    for account in (100..100 + other_feed_count).map(AccountId) {
        venue
            .core
            .subscribe_account(Origin { account, ..venue.origin }, FeedStart::Upcoming(1))
            .unwrap();
    }
    let api_key = derive_test_key("api", 0);
    let key = api_key.public_key();
    let action = Action::SetKey(ApiKey { key, scopes: Scopes::ALL });
    venue.inject_event(TRADER, Event::new(OrderNumber(1), action));
    venue.run_milliseconds(5);
    let origin = Origin { key: venue.core.add_key(api_key), ..venue.origin };
    venue.core.subscribe_account(origin, FeedStart::Resume(1)).unwrap();
    venue.run_milliseconds(3000);
    venue.inject_event(TRADER, Event::new(OrderNumber(2), Action::RevokeKey { key }));
    venue.run_milliseconds(10_000);
    assert!(matches!(
        venue.events.last(),
        Some(ClientEvent::FeedUnauthorized(FeedId::Account(_, TRADER)))
    ));
}

/// Subscribes to a feed whose one update `change_leaf` has rewritten before its certification.
fn read_changed_feed(change_leaf: impl Fn(&[u8]) -> Vec<u8>) -> Venue {
    let mut venue = Venue::new();
    venue.inject_event(TRADER, create_buy(1));
    venue.run_milliseconds(20);
    let mut history = std::mem::take(&mut venue.history);
    for (_, ProvenLeaves { header, leaves }) in &mut history {
        let bytes = change_leaf(&leaves[0].bytes);
        let tree = MerkleTree::new([hash_leaf(&bytes)]);
        leaves[0] = ProvenLeaf { bytes: bytes.into(), proof: tree.prove_leaf(0) };
        header.header.outcomes_root = tree.root();
        header.signatures =
            Vec::from_iter((0..3).map(|node| venue.sign_as_operator(node, &header.header)));
    }
    (venue.history, venue.events) = (history, Vec::new());
    venue.core.subscribe_account(venue.origin, FeedStart::Resume(1)).unwrap();
    venue.run_milliseconds(15_000);
    venue
}

#[test]
fn feed_delivers_the_records_around_one_of_a_later_release() {
    let later_record: Record = codec::decode(&[99, 3, 1, 2, 3]).unwrap();
    let venue = read_changed_feed(|bytes| {
        let mut leaf = codec::decode(bytes).unwrap();
        if let Leaf::Account(update) = &mut leaf {
            update.records.insert(0, later_record.clone());
        }
        codec::encode(&leaf)
    });
    let Some(ClientEvent::AccountUpdate(certified)) = venue.events.first() else { panic!() };
    assert!(matches!(
        certified.update.records[..],
        [Record::Unrecognized(_), Record::Executed { .. }, ..]
    ));
    assert_eq!(certified.to_receipt().verify(venue.core.committee()), Ok(()));
}

#[test]
fn feed_ends_with_an_error_at_a_leaf_that_does_not_decode() {
    let venue = read_changed_feed(|bytes| [bytes, &[u8::MAX]].concat());
    assert!(
        matches!(
            venue.events[..],
            [ClientEvent::UnsupportedUpdate(FeedId::Account(SHARD, TRADER), 1)]
        ),
        "{:?}",
        venue.events
    );
}

#[test]
fn feed_that_grows_in_each_round_trip_ends_its_lookup() {
    let mut venue = create_subscribed_venue();
    (venue.request_latency, venue.reply_latency) =
        (Duration::from_millis(10), Duration::from_millis(10));
    venue.core.unsubscribe_feed(ACCOUNT_FEED).unwrap();
    venue.core.subscribe_account(venue.origin, FeedStart::Resume(3)).unwrap();
    sell_to_trader(&mut venue, 1..200);
    let lookup_count = venue.core.statistics().lookup_count;
    assert!(lookup_count <= 8, "{lookup_count} lookups in 50 round trips");
    venue.run_milliseconds(100);
    assert_feeds_complete(&venue);
}
