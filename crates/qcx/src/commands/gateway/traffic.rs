//! The demo's simulated traders: a maker that quotes around a random walk, and a taker.

use crate::arguments::AccountArguments;
use crate::context::Context;
use crate::session::Session;
use anyhow::Result;
use qcx_client::{Account, Pair};
use qcx_protocol::event::{Order, Side, TimeInForce};
use qcx_protocol::{AccountId, Price, Quantity, Timestamp};
use rand::{random_bool, random_range};
use std::time::{Duration, UNIX_EPOCH};

pub const MAKER: AccountId = AccountId(2);
pub const TAKER: AccountId = AccountId(3);
const INITIAL_PRICES: [(&str, &str); 3] =
    [("BTC-USD", "64000"), ("ETH-USD", "3200"), ("SOL-USD", "150")];
const STEP_INTERVAL: Duration = Duration::from_millis(50);
const INITIAL_STEP_COUNT: usize = 40;
const QUOTE_LIFETIME: Duration = Duration::from_secs(6);
const TRADE_PROBABILITY: f64 = 0.4;
const MAX_LOT_COUNT: f64 = 20_000.0;
/// Fractions of the price.
const MAX_PRICE_STEP: f64 = 0.000_1;
const MAX_QUOTE_DISTANCE: f64 = 0.002;

struct SimulatedMarket {
    pair: Pair,
    /// In ticks.
    fair_price: f64,
}

/// The traders run until the process exits.
pub fn start_traffic(context: &Context) -> Result<()> {
    let session = Session::open(context)?;
    let maker = AccountArguments::new(MAKER).open_account(&session)?;
    let taker = AccountArguments::new(TAKER).open_account(&session)?;
    let mut markets = Vec::new();
    for (name, price) in INITIAL_PRICES {
        let pair = session.resolve_market(name)?;
        markets.push(SimulatedMarket { fair_price: pair.parse_price(price)?.0 as f64, pair });
    }
    std::thread::spawn(move || {
        for step_index in 0.. {
            markets.iter_mut().for_each(|market| market.run_step(&maker, &taker));
            if step_index >= INITIAL_STEP_COUNT {
                std::thread::sleep(STEP_INTERVAL);
            }
        }
    });
    Ok(())
}

impl SimulatedMarket {
    fn run_step(&mut self, maker: &Account, taker: &Account) {
        self.fair_price *= 1.0 + random_range(-MAX_PRICE_STEP..MAX_PRICE_STEP);
        let expiry = Timestamp::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default() + QUOTE_LIFETIME;
        for (side, direction) in [(Side::Buy, -1.0), (Side::Sell, 1.0)] {
            let price = self.fair_price * (1.0 + direction * random_range(0.0..MAX_QUOTE_DISTANCE));
            let time_in_force = TimeInForce::GoodTillTime(expiry);
            self.place_order(maker, side, Some(Price(price as u64)), time_in_force);
        }
        if random_bool(TRADE_PROBABILITY) {
            let side = if rand::random() { Side::Buy } else { Side::Sell };
            self.place_order(taker, side, None, TimeInForce::Ioc);
        }
    }

    fn place_order(
        &self,
        account: &Account,
        side: Side,
        price: Option<Price>,
        time_in_force: TimeInForce,
    ) {
        let quantity = Quantity((MAX_LOT_COUNT * random_range(0.1..1.0f64).powi(3)) as u64);
        let (pair, self_trade) = (self.pair.pair, Default::default());
        let order = Order { pair, side, price, quantity, time_in_force, self_trade };
        drop(account.place_order(&self.pair, order));
    }
}
