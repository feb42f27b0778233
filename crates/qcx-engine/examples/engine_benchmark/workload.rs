//! A seeded generator of requests. It tracks the orders that it placed, but not their fills.

use qcx_protocol::event::*;
use qcx_protocol::request::{ApprovalStatement, Request};
use qcx_protocol::testing::{create_test_genesis, derive_test_key};
use qcx_protocol::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const PAIR_COUNT: u32 = 400;
pub const MID_PRICE: u64 = 100_000;
const ACCOUNT_COUNT: u64 = 30_000;
const KEY: PublicKey = PublicKey([1; 32]);

pub fn create_genesis(shard_count: u16) -> Genesis {
    let mut genesis = create_test_genesis(PAIR_COUNT as u16, 1);
    genesis.shard_groups.truncate(shard_count.into());
    genesis.markets.iter_mut().for_each(|market| market.shard.0 %= shard_count);
    genesis.custodians.threshold = 1;
    genesis
}

/// One account in one shard.
pub struct Trader {
    pub shard: ShardId,
    account: AccountId,
    pub pair: PairId,
    last_number: u64,
    open_orders: Vec<OrderNumber>,
}

impl Trader {
    pub fn new(genesis: &Genesis, account: u64, pair: u32) -> Self {
        let shard = genesis.markets[pair as usize].shard;
        Self {
            shard,
            account: AccountId(account),
            pair: PairId(pair),
            last_number: 0,
            open_orders: Vec::new(),
        }
    }

    /// Numbers are never consecutive, which is the expensive case for deduplication.
    pub fn create_event(&mut self, action: Action) -> Event {
        self.last_number += 1_000;
        Event::new(OrderNumber(self.last_number), action)
    }

    pub fn create_order(&self, side: Side, price: u64, quantity: u64) -> Order {
        Order {
            pair: self.pair,
            side,
            price: Some(Price(price)),
            quantity: Quantity(quantity),
            time_in_force: TimeInForce::Gtc,
            self_trade: SelfTradePrevention::CancelMaker,
        }
    }

    /// The engine does not verify a request's own signature, so it is left zero.
    pub fn create_request(
        &self,
        events: Vec<Event>,
        approvals: Vec<request::Approval>,
    ) -> SignedRequest {
        let Self { shard, account, .. } = *self;
        let request = Request {
            shard,
            account,
            key: KEY,
            after: None,
            expires_at: Timestamp::MAX,
            events,
            approvals,
        };
        qcx_protocol::testing::create_unsigned_request(&request)
    }

    pub fn create_registration(&mut self, cluster_id: &Digest) -> SignedRequest {
        let deposit = |asset| Action::Deposit {
            asset: AssetId(asset),
            amount: Amount::from_integer(1 << 44),
        };
        let actions = [Action::Register { owner_key: KEY }, deposit(0), deposit(self.pair.0 + 1)];
        let events = actions.map(|action| self.create_event(action));
        let statement = ApprovalStatement {
            shard: self.shard,
            account: self.account,
            events: &events,
            expires_at: Timestamp::MAX,
        };
        let approval = statement.sign(cluster_id, &derive_test_key("custodian", 0));
        self.create_request(events.into(), vec![approval])
    }
}

/// Draws from `0..count` with a probability of about 1 / (index + 1).
fn draw_zipf(rng: &mut ChaCha8Rng, count: usize) -> usize {
    (((count + 1) as f64).powf(rng.random()) as usize - 1).min(count - 1)
}

pub struct Workload {
    rng: ChaCha8Rng,
    pub traders: Vec<Trader>,
}

impl Workload {
    /// Each account trades in up to 7 shards.
    pub fn new(genesis: &Genesis, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut traders = Vec::new();
        for account in 0..ACCOUNT_COUNT {
            let first_pair = rng.random_range(0..PAIR_COUNT);
            let pairs = (first_pair..).take(genesis.shard_groups.len().min(7));
            traders.extend(pairs.map(|pair| Trader::new(genesis, account, pair % PAIR_COUNT)));
        }
        rand::seq::SliceRandom::shuffle(&mut traders[..], &mut rng);
        Self { rng, traders }
    }

    /// The mix is 35% place, 30% cancel, 30% replace and 5% marketable `ioc`.
    pub fn generate_request(&mut self, is_uniform: bool, is_preload: bool) -> SignedRequest {
        let (rng, count) = (&mut self.rng, self.traders.len());
        let index = if is_uniform { rng.random_range(0..count) } else { draw_zipf(rng, count) };
        let trader = &mut self.traders[index];
        let distance = 1 + draw_zipf(rng, 1_000) as u64;
        let (side, price) = if rng.random() {
            (Side::Buy, MID_PRICE - distance)
        } else {
            (Side::Sell, MID_PRICE + distance)
        };
        let order = trader.create_order(side, price, rng.random_range(1..=100));
        let percentile =
            if is_preload || trader.open_orders.is_empty() { 0 } else { rng.random_range(0..100) };
        let mut take_target =
            || trader.open_orders.swap_remove(rng.random_range(0..trader.open_orders.len()));
        let action = match percentile {
            0..35 => Action::Place(order),
            35..65 => Action::Replace { target: take_target(), order },
            65..95 => Action::Cancel { pair: order.pair, target: take_target() },
            _ => Action::Place(Order {
                side: side.opposite(),
                time_in_force: TimeInForce::Ioc,
                ..order
            }),
        };
        let event = trader.create_event(action);
        if percentile < 65 {
            trader.open_orders.push(event.number);
        }
        trader.create_request(vec![event], Vec::new())
    }
}
