//! The operations beyond plain trading: funds, API keys, venue rules, listings and timers.

use crate::node::START_TIME;
use crate::workload::{choose_value, draw_order};
use crate::{Simulation, Submission};
use qcx_client::SubmitOptions;
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::*;
use qcx_protocol::fees::{FeeRates, FeeTierChange};
use qcx_protocol::genesis::Market;
use qcx_protocol::protection::{ProtectionChange, TradingMode};
use qcx_protocol::query::{AccountQuery, Query};
use qcx_protocol::rules::{MarketRules, MarketStatus, PriceBand, RulesVersion};
use qcx_protocol::stop::ReplaceTarget;
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::*;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::time::Duration;

const QUOTE_ASSET: AssetId = AssetId(0);
const LISTED_ASSET: AssetId = AssetId(100);
/// Above the numbers of an account's registration and first deposits.
const FIRST_APPROVED_NUMBER: u64 = 10;

/// The clients that act for an account beside its trading client, by that client's index.
#[derive(Default)]
pub(crate) struct VenueClients {
    api_key_clients: BTreeMap<usize, usize>,
    transfer_clients: BTreeMap<usize, usize>,
    /// The submitted replacements of each authority. After `n`, the keys `n` and `n + 1` approve.
    pub authority_change_counts: BTreeMap<(ShardId, Authorizer), u64>,
}

pub(crate) fn get_listed_pair(shard: ShardId) -> PairId {
    PairId(100 + u32::from(shard.0))
}

pub(crate) fn draw_pair(rng: &mut ChaCha8Rng, shard: ShardId) -> PairId {
    if rng.random_bool(0.7) { PairId(shard.0.into()) } else { get_listed_pair(shard) }
}

pub(crate) fn draw_funds(rng: &mut ChaCha8Rng, shard: ShardId) -> (AssetId, Amount) {
    let base_asset = AssetId(u32::from(shard.0) + 1);
    let (asset, max_units) =
        choose_value(rng, &[(QUOTE_ASSET, 1000), (base_asset, 15), (LISTED_ASSET, 30)]);
    (asset, Amount(rng.random_range(0..max_units * Amount::ONE.0)))
}

fn draw_rules(rng: &mut ChaCha8Rng) -> MarketRules {
    use MarketStatus::*;
    let fee_rates = [0, 1, 333, 100_000];
    MarketRules {
        status: choose_value(rng, &[Open, Open, Open, Open, Open, CancelOnly, Halted]),
        maker_fee_ppm: choose_value(rng, &fee_rates),
        taker_fee_ppm: choose_value(rng, &fee_rates),
        price_band: rng.random_bool(0.4).then_some(PriceBand { min: Price(98), max: Price(102) }),
        min_notional: Amount::from_integer(choose_value(rng, &[0, 0, 300])),
        max_open_orders: choose_value(rng, &[None, None, Some(1), Some(3)]),
    }
}

fn draw_protection(rng: &mut ChaCha8Rng, shard: ShardId) -> Action {
    use TradingMode::*;
    Action::SetProtection(Box::new(ProtectionChange {
        pair: draw_pair(rng, shard),
        mode: Some(choose_value(rng, &[Normal, Normal, Normal, LimitOnly, PostOnly])),
        band_ppm: choose_value(rng, &[None, Some(0), Some(10_000), Some(20_000)]),
        band_window_s: choose_value(rng, &[None, Some(1), Some(3)]),
        proposed_at: Timestamp::MAX,
    }))
}

fn draw_stop(rng: &mut ChaCha8Rng, order: Order, target: OrderNumber) -> Action {
    let direction = if order.side == Side::Buy { 1 } else { -1 };
    let [stop_price, take_profit_price] = [direction, -direction]
        .map(|sign| Price(100u64.strict_add_signed(sign * rng.random_range(0..=2))));
    let order = Order { price: order.price.filter(|_| rng.random()), ..order };
    let take_profit_price = rng.random_bool(0.3).then_some(take_profit_price);
    let target =
        rng.random_bool(0.1).then_some(ReplaceTarget { number: target, open_quantity: None });
    Action::new_placement(order, Some((stop_price, take_profit_price)), target)
}

pub(crate) fn draw_timeout_ms(rng: &mut ChaCha8Rng) -> u32 {
    choose_value(rng, &[0, 5, 50, 500, 3000])
}

fn draw_account_action(
    rng: &mut ChaCha8Rng,
    shard: ShardId,
    time: Timestamp,
    key: PublicKey,
    last_number: u64,
) -> Action {
    let order = Order { pair: draw_pair(rng, shard), ..draw_order(rng, shard) };
    let (asset, amount) = draw_funds(rng, shard);
    match rng.random_range(0..22) {
        0..=2 => Action::Place(order),
        3 => Action::BuyWithQuote { pair: order.pair, amount, self_trade: order.self_trade },
        4..=7 => {
            let expiry = time + Duration::from_millis(draw_timeout_ms(rng).into());
            Action::Place(Order { time_in_force: TimeInForce::GoodTillTime(expiry), ..order })
        }
        8 | 9 => Action::SetDeadManSwitch {
            timeout_ms: rng.random_bool(0.8).then(|| draw_timeout_ms(rng)),
        },
        10 | 11 => Action::Withdraw { asset, amount, address: "address".to_owned() },
        12 => Action::RevokeKey { key },
        13..=18 => draw_stop(rng, order, OrderNumber(last_number)),
        _ => {
            let [read, trade, withdraw] = [(); 3].map(|()| rng.random_bool(0.6));
            Action::SetKey(ApiKey { key, scopes: Scopes { read, trade, withdraw } })
        }
    }
}

fn draw_approved_actions(rng: &mut ChaCha8Rng, shard: ShardId) -> Vec<Action> {
    let (rules, (asset, amount)) = (Box::new(draw_rules(rng)), draw_funds(rng, shard));
    match rng.random_range(0..16) {
        0 | 1 => vec![Action::Deposit { asset, amount }],
        2 => vec![Action::CollectFees { asset: QUOTE_ASSET }],
        3 | 4 => {
            let market = Market {
                pair: get_listed_pair(shard),
                name: format!("NEW-USD-{shard}"),
                shard,
                base: LISTED_ASSET,
                quote: QUOTE_ASSET,
                // Makes fees round.
                tick_size: Amount(Amount::ONE.0 + 7),
                lot_size: Amount::ONE,
            };
            let listing = Action::ListAsset { asset: LISTED_ASSET, name: "NEW".to_owned() };
            vec![listing, Action::ListPair { market: Box::new(market), rules }]
        }
        5..=7 => vec![draw_protection(rng, shard)],
        8..=10 => {
            let [taker_fee_ppm, maker_rebate_ppm] = [(); 2].map(|()| rng.random_range(0..3_000));
            let tier = FeeRates { maker_fee_ppm: 0, taker_fee_ppm, maker_rebate_ppm };
            let (tier, proposed_at) = (rng.random_bool(0.9).then_some(tier), Timestamp::MAX);
            vec![Action::SetFeeTier(FeeTierChange { tier, proposed_at })]
        }
        _ => vec![Action::SetRules { pair: draw_pair(rng, shard), rules, expected_rules: None }],
    }
}

impl Simulation {
    /// Makes an account's owner, its API key, the custodians or the administrators act or read.
    pub fn start_venue_operation(&mut self) {
        let owner = self.rng.random_range(0..self.config.client_count);
        let shard = ShardId(self.rng.random_range(0..self.config.shard_count));
        let (account, time) = (self.clients[owner].account, self.estimate_shard_time(owner, shard));
        let api_key = derive_test_key("api", account.0);
        let (key, last_number) = (api_key.public_key(), self.clients[owner].last_number);
        let action = draw_account_action(&mut self.rng, shard, time, key, last_number);
        match self.rng.random_range(0..20) {
            0..=7 => drop(self.submit_for_account(owner, shard, action)),
            8..=11 => {
                let known = self.venue_clients.api_key_clients.get(&owner).copied();
                let client = known.unwrap_or_else(|| self.add_client_with_key(account, api_key));
                self.venue_clients.api_key_clients.insert(owner, client);
                let Submission { index, .. } = self.submit_for_account(client, shard, action);
                self.clients[client].submissions[index].may_be_unauthorized = true;
                let key = self.clients[client].public_key;
                self.start_read(
                    client,
                    shard,
                    Query::Account { account, key, query: AccountQuery::Settings },
                );
            }
            12..=15 => {
                let actions = draw_approved_actions(&mut self.rng, shard);
                let lifetime = Duration::from_millis(draw_timeout_ms(&mut self.rng).into());
                let expires_at =
                    if self.rng.random_bool(0.2) { time + lifetime } else { Timestamp::MAX };
                self.submit_approved_actions(owner, shard, actions, expires_at);
            }
            16..=18 => self.start_transfer(owner, shard),
            _ => drop(self.start_read(owner, shard, Query::Markets)),
        }
    }

    /// Makes the administrators activate the latest rules in every shard.
    pub fn start_rules_activation(&mut self) {
        for shard in (0..self.config.shard_count).map(ShardId) {
            let actions = vec![Action::ActivateRules { version: RulesVersion::LATEST.into() }];
            self.submit_approved_actions(0, shard, actions, Timestamp::MAX);
        }
    }

    pub fn estimate_shard_time(&self, client: usize, shard: ShardId) -> Timestamp {
        let now = START_TIME + self.now();
        self.clients[client].core.estimate_shard_time(now, shard).unwrap_or(now)
    }

    /// Submits `action` under the next number of the account's trading client.
    pub(crate) fn submit_for_account(
        &mut self,
        client: usize,
        shard: ShardId,
        action: impl Into<Instruction>,
    ) -> Submission {
        let number = self.reserve_number(self.clients[client].account.0 as usize);
        let options = SubmitOptions {
            is_chained: self.rng.random(),
            is_number_new: true,
            ..SubmitOptions::default()
        };
        self.submit_event(client, shard, Event::new(number, action), options)
    }

    pub(crate) fn submit_approved_actions(
        &mut self,
        owner: usize,
        shard: ShardId,
        actions: Vec<Action>,
        expires_at: Timestamp,
    ) {
        let create_event = |action| {
            Event::new(OrderNumber(FIRST_APPROVED_NUMBER + self.reserve_number(owner).0), action)
        };
        let events = actions.into_iter().map(create_event).collect();
        self.submit_approved(owner, shard, events, expires_at);
    }

    /// Starts a transfer, or crashes the client that makes the account's transfers. Its successor
    /// knows only the debit events, and repeats each transfer from the start.
    fn start_transfer(&mut self, owner: usize, source: ShardId) {
        let account = self.clients[owner].account;
        let known = self.venue_clients.transfer_clients.get(&owner).copied();
        let crashed = known.filter(|_| self.rng.random_bool(0.25));
        let client = known.xor(crashed).unwrap_or_else(|| self.add_client(account));
        self.venue_clients.transfer_clients.insert(owner, client);
        let Some(crashed) = crashed else {
            let destination = ShardId((source.0 + 1) % self.config.shard_count);
            let (asset, amount) = draw_funds(&mut self.rng, source);
            self.submit_for_account(
                client,
                source,
                Action::TransferOut { destination, asset, amount },
            );
            return;
        };
        self.crash_client(crashed);
        for record in self.clients[crashed].submissions.clone() {
            self.statistics.add_count("interrupted transfers", record.result.is_none().into());
            if matches!(record.event.action, Action::TransferOut { .. }) {
                self.submit_event(client, record.shard, record.event, record.options);
            }
        }
    }

    /// Submits the credit of a debit. Sometimes a second use of the proof competes with it.
    pub(crate) fn credit_transfer(&mut self, client: usize, shard: ShardId, proof: TransferProof) {
        let (owner, mut proof) = (self.clients[client].account.0 as usize, Box::new(proof));
        self.submit_for_account(client, shard, Action::TransferIn(proof.clone()));
        let (mut sender, mut shard) = (owner, shard);
        match self.rng.random_range(0..10) {
            0 => {}
            1 => sender = (owner + 1) % self.config.client_count,
            2 => shard = proof.source,
            3 => proof.transfer_index += 1,
            4 => {
                let actions = vec![Action::ApprovedTransferIn(proof)];
                return self.submit_approved_actions(owner, shard, actions, Timestamp::MAX);
            }
            _ => return,
        }
        self.submit_for_account(sender, shard, Action::TransferIn(proof));
    }
}
