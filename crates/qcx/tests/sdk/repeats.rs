//! Calls that are repeated with their number.

use crate::fixture::*;
use std::num::NonZeroU8;

#[test]
fn bot_of_an_earlier_event_is_found_whichever_key_signed_it() {
    let fixture = Fixture::start();
    let (owner, shard, key) = (&fixture.maker, fixture.pair.shard, derive_test_key("api", 0));
    let scopes = Scopes { trade: true, ..Scopes::default() };
    owner.set_api_key(shard, key.public_key(), scopes).wait().unwrap();
    for signer in [owner.clone(), fixture.client.open_account(owner.id(), key)] {
        for bot in [None, NonZeroU8::new(1)] {
            let account = bot.map_or(signer.clone(), |bot| signer.with_bot(bot));
            // The removal of this order lies between the next one's bot and its outcome.
            fixture.place_order(owner, Side::Sell, "5", "1").wait().unwrap();
            let original = fixture.place_order(&account, Side::Buy, "5", "1").wait().unwrap();
            let repeat = owner.submit_event(shard, original.event().clone()).wait().unwrap();
            assert_eq!(owner.get_bot(&repeat).wait().unwrap(), bot);
        }
    }
}

#[test]
fn repeated_transfer_finds_its_debit_without_the_destination() {
    let mut fixture = Fixture::start();
    let (source, destination, amount) = (ShardId(0), ShardId(1), Amount::from_integer(100));
    let transfer = Transfer { number: OrderNumber(1), source, destination, asset: USD, amount };
    fixture.maker.transfer_escrow(transfer).wait().unwrap();
    fixture.disconnect_group(GroupId(1));
    let (account, started_at) =
        (open_test_account(&connect_client(&fixture.cluster), 1), std::time::Instant::now());
    let result = account.transfer_escrow(Transfer { amount: Amount::ONE, ..transfer }).wait();
    assert!(matches!(result, Err(ClientError::NumberConflict(_))));
    assert!(started_at.elapsed() < TIMEOUT);
}
