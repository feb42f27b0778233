//! Tests of the oracle itself: the matcher against worked examples, and the checker against
//! records with one planted fault each.

mod checker;
mod matcher;

use qcx_protocol::event::{Action, Order, Side, TimeInForce};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::*;

const SHARD: ShardId = ShardId(0);
const PAIR: PairId = PairId(0);
const QUOTE: AssetId = AssetId(0);
const BASE: AssetId = AssetId(1);
const A: AccountId = AccountId(1);
const B: AccountId = AccountId(2);
const C: AccountId = AccountId(3);

fn create_order(side: Side, quantity: u64, price: u64) -> Order {
    Order {
        pair: PAIR,
        side,
        price: Some(Price(price)),
        quantity: Quantity(quantity),
        time_in_force: TimeInForce::Gtc,
        self_trade: Default::default(),
    }
}

/// Registers `account` and gives it 2,000 of quote and 100 of base.
fn list_setup_actions(account: AccountId) -> [Action; 3] {
    [
        Action::Register { owner_key: derive_test_key("account", account.0).public_key() },
        Action::Deposit { asset: QUOTE, amount: Amount::from_integer(2000) },
        Action::Deposit { asset: BASE, amount: Amount::from_integer(100) },
    ]
}
