use crate::venue::*;
use qcx_protocol::market_data::{BookOrders, MarketUpdate};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn names_and_decimals_convert_exactly() {
    let mut genesis = create_test_genesis(1, 1);
    genesis.markets[0].tick_size = "0.05".parse().unwrap();
    genesis.markets[0].lot_size = "0.001".parse().unwrap();
    let directory = MarketDirectory::from_genesis(&genesis);
    let pair = directory.find_pair("a0-usd").unwrap();
    assert_eq!((pair.base_name.as_str(), pair.quote_name.as_str()), ("A0", "USD"));
    assert_eq!(directory.find_asset(SHARD, "a0").unwrap(), pair.base);
    let order = pair.create_limit_order(Side::Buy, "42.50", "1.5").unwrap();
    assert_eq!(order, pair.create_limit_order(Side::Buy, "42.5", "1.500").unwrap());
    assert_eq!((order.price, order.quantity), (Some(Price(850)), Quantity(1500)));
    assert_eq!(
        [pair.format_price(Price(850)), pair.format_quantity(order.quantity)],
        ["42.5", "1.5"]
    );
    assert_eq!(pair.format_lot_count(u128::MAX), "340282366920938463463374607431768211.455");
    let error = pair.create_limit_order(Side::Buy, "42.51", "1").unwrap_err();
    assert_eq!(error.to_string(), "invalid price: 42.51 is not a positive multiple of 0.05");
    assert_eq!(directory.find_pair("A9").unwrap_err().to_string(), "pair \"A9\" is not listed");
}

/// Shard 0 is the name shard of "X", which shards 1 and 2 list.
#[test]
fn name_resolves_to_one_shard_in_any_order_of_answers() {
    for (format_version, reserved_shard, expected) in
        [(4, None, Some(1)), (4, Some(2), Some(2)), (5, Some(2), Some(2)), (5, None, None)]
    {
        let genesis = Genesis { format_version, ..create_test_genesis(3, 1) };
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let mut directory = MarketDirectory::from_genesis(&genesis);
            let mut resolved_shard = None;
            for shard in order.map(ShardId) {
                let (pair, name) = (PairId(50), "x".into());
                let market = genesis::Market { pair, name, shard, ..genesis.markets[0].clone() };
                let markets = query::ShardMarkets { assets: vec![], listings: vec![] };
                let mut catalog = query::ShardCatalog {
                    markets,
                    reserved_names: vec![],
                    protections: vec![],
                    feed_index: 0,
                };
                if shard == ShardId(0) {
                    catalog.reserved_names.extend(reserved_shard.map(|shard| {
                        pair_name::ReservedName { name: "X".into(), shard: ShardId(shard) }
                    }));
                } else {
                    catalog
                        .markets
                        .listings
                        .push(rules::Listing { market, rules: Default::default() });
                }
                directory.add_catalog(shard, &catalog);
                resolved_shard =
                    resolved_shard.or(directory.find_pair("X").ok().map(|pair| pair.shard.0));
            }
            assert_eq!(resolved_shard, expected, "format {format_version}, order {order:?}");
            let listings = directory.iter_pairs().filter(|pair| pair.name == "x");
            assert_eq!(Vec::from_iter(listings.map(|pair| pair.shard.0)), Vec::from_iter(expected));
        }
    }
}

fn read_book_page(
    venue: &Venue,
    side: Side,
    previous: Option<&BookOrders>,
    max_count: u32,
) -> BookOrders {
    let last_order = previous.and_then(|page| page.orders.last());
    let after = last_order.map(|order| (order.price, order.order_sequence));
    match venue.engine.answer_query(&Query::BookOrders { pair: PAIR, side, after, max_count }) {
        Ok(QueryResult::BookOrders(page)) => page,
        result => panic!("unexpected result {result:?}"),
    }
}

fn execute_random_events(venue: &mut Venue, rng: &mut ChaCha8Rng, event_count: usize) {
    for _ in 0..event_count {
        let number = venue.engine.sequence();
        let (side, prices) =
            if rng.random() { (Side::Buy, 80..103) } else { (Side::Sell, 98..120) };
        let mut event =
            create_order(number, side, rng.random_range(prices), rng.random_range(1..9));
        if rng.random_bool(0.4) {
            let target = OrderNumber(rng.random_range(0..number));
            event.action = Action::Reduce { pair: PAIR, target, quantity: Quantity(4) };
        }
        venue.inject_event(if rng.random() { TRADER } else { COUNTERPARTY }, event);
        venue.run_milliseconds(5);
    }
}

#[test]
fn book_from_pages_of_different_ages_converges_to_the_engine() {
    for seed in 0..10 {
        let (mut venue, mut rng) = (Venue::new(), ChaCha8Rng::seed_from_u64(seed));
        execute_random_events(&mut venue, &mut rng, 100);
        let [bid_pages, ask_pages] = [Side::Buy, Side::Sell].map(|side| {
            let mut pages: Vec<BookOrders> = Vec::new();
            while pages.last().is_none_or(|page| page.orders.len() == 4) {
                pages.push(read_book_page(&venue, side, pages.last(), 4));
                execute_random_events(&mut venue, &mut rng, 8);
            }
            pages
        });
        let mut book = LocalBook::from_pages(PAIR, &bid_pages, &ask_pages);
        assert!(!book.is_consistent());
        for (leaf, _) in &venue.history {
            match leaf {
                Leaf::Market(update) if update.feed_index > book.feed_index() => {
                    book.apply_update(update).unwrap()
                }
                _ => {}
            }
        }
        assert!(book.is_consistent());
        for side in [Side::Buy, Side::Sell] {
            assert!(book.iter_orders(side).eq(&read_book_page(&venue, side, None, 1000).orders));
        }
        let expected = venue.engine.answer_query(&Query::Depth { pair: PAIR, max_levels: 5 });
        assert_eq!(Ok(QueryResult::Depth(book.get_depth(5))), expected);
        let skipping =
            MarketUpdate { shard: SHARD, feed_index: book.feed_index() + 2, ..Default::default() };
        assert!(matches!(book.apply_update(&skipping), Err(ClientError::InconsistentBook(_))));
    }
}
