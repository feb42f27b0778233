//! What the clients do. Escrow is small and prices are close, so that orders cross and get rejected.

use crate::node::START_TIME;
use crate::{Simulation, Submission, Violation};
use qcx_client::{FeedStart, OperatorSet, SubmitOptions};
use qcx_protocol::event::*;
use qcx_protocol::message::ClientMessage;
use qcx_protocol::query::{AccountQuery, Query};
use qcx_protocol::request::{ApprovalStatement, Request};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::*;
use qcx_reference::SendInterval;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

const QUOTE_DEPOSIT: Amount = Amount(3000 * Amount::ONE.0);
const BASE_DEPOSIT: Amount = Amount(30 * Amount::ONE.0);

pub(crate) fn choose_value<T: Copy>(rng: &mut ChaCha8Rng, values: &[T]) -> T {
    values[rng.random_range(0..values.len())]
}

pub(crate) fn derive_approver_keys(authorizer: Authorizer, change_count: u64) -> [SecretKey; 2] {
    let role = if authorizer == Authorizer::Custodians { "custodian" } else { "administrator" };
    [0, 1].map(|index| derive_test_key(role, change_count + index))
}

pub(crate) fn draw_order(rng: &mut ChaCha8Rng, shard: ShardId) -> Order {
    use {SelfTradePrevention::*, TimeInForce::*};
    Order {
        pair: PairId(shard.0.into()),
        side: choose_value(rng, &[Side::Buy, Side::Sell]),
        price: Some(Price(rng.random_range(97..=103))).filter(|_| rng.random_bool(0.9)),
        quantity: Quantity(rng.random_range(1..=12)),
        time_in_force: choose_value(rng, &[Gtc, Gtc, Gtc, Gtc, Ioc, Fok, PostOnly]),
        self_trade: choose_value(rng, &[CancelMaker, CancelTaker, CancelBoth]),
    }
}

fn draw_action(rng: &mut ChaCha8Rng, shard: ShardId, last_number: u64) -> Action {
    let order = draw_order(rng, shard);
    let (pair, target) =
        (order.pair, OrderNumber(last_number.saturating_sub(rng.random_range(0..6))));
    match rng.random_range(0..20) {
        0..=2 => Action::Cancel { pair, target },
        3 => Action::Reduce { pair, target, quantity: Quantity(2) },
        4 | 5 => Action::Replace { target, order },
        6 => Action::CancelAll { pair },
        _ => Action::Place(order),
    }
}

impl Simulation {
    /// Each trading client's index with each shard.
    pub(crate) fn list_feeds(&self) -> Vec<(usize, ShardId)> {
        let shards = (0..self.config.shard_count).map(ShardId);
        shards
            .flat_map(|shard| (0..self.config.client_count).map(move |client| (client, shard)))
            .collect()
    }

    pub(crate) fn create_accounts(&mut self) -> Result<(), Violation> {
        for index in 0..self.config.client_count {
            self.add_client(AccountId(index as u64));
        }
        for (client, shard) in self.list_feeds() {
            self.submit_registration(client, shard);
        }
        self.wait_for_clients()?;
        for (client, shard) in self.list_feeds() {
            self.subscribe_feed(client, shard);
        }
        Ok(())
    }

    fn submit_registration(&mut self, client: usize, shard: ShardId) {
        let actions = [
            Action::Register { owner_key: self.clients[client].public_key },
            Action::Deposit { asset: AssetId(0), amount: QUOTE_DEPOSIT },
            Action::Deposit { asset: AssetId(u32::from(shard.0) + 1), amount: BASE_DEPOSIT },
        ];
        let events: Vec<_> = (1..)
            .map(OrderNumber)
            .zip(actions)
            .map(|(number, action)| Event::new(number, action))
            .collect();
        self.submit_approved(client, shard, events, Timestamp::MAX);
    }

    /// Submits `events` with the approvals of the first one's authority.
    pub(crate) fn submit_approved(
        &mut self,
        client: usize,
        shard: ShardId,
        events: Vec<Event>,
        expires_at: Timestamp,
    ) {
        let authorizer = events[0].action.authorizer();
        let change_counts = &self.venue_clients.authority_change_counts;
        let change_count = change_counts.get(&(shard, authorizer)).copied().unwrap_or(0);
        let (origin, options) = (self.clients[client].get_origin(shard), SubmitOptions::default());
        let core = &mut self.clients[client].core;
        let statement =
            ApprovalStatement { shard, account: origin.account, events: &events, expires_at };
        let cluster_id = core.committee().cluster_id;
        let approvals = derive_approver_keys(authorizer, change_count)
            .map(|key| statement.sign(&cluster_id, &key));
        core.submit_approved(origin, events.clone(), approvals.into(), options)
            .expect("the events are valid");
        for event in events {
            let Submission { index, .. } = self.record_submission(client, shard, event, options);
            self.clients[client].submissions[index].may_be_unauthorized =
                expires_at < Timestamp::MAX || change_count > 0;
        }
    }

    pub(crate) fn subscribe_feed(&mut self, client: usize, shard: ShardId) {
        let origin = self.clients[client].get_origin(shard);
        self.clients[client]
            .core
            .subscribe_account(origin, FeedStart::Resume(1))
            .expect("the shard exists");
        self.schedule_flush(client);
    }

    /// Submits a random order to shard 0 that waits for no predecessor.
    pub fn submit_order(&mut self, client: usize, recipients: OperatorSet) -> Submission {
        let action = Action::Place(draw_order(&mut self.rng, ShardId(0)));
        let options = SubmitOptions { is_chained: false, recipients, ..SubmitOptions::default() };
        self.submit_action(client, ShardId(0), action, options)
    }

    /// Makes a random client submit events, resubmit an old number, read, or forge a request.
    pub fn start_random_operation(&mut self) {
        let client = self.rng.random_range(0..self.config.client_count);
        let shard = ShardId(self.rng.random_range(0..self.config.shard_count));
        match self.rng.random_range(0..40) {
            0..=4 => self.start_random_read(client, shard),
            5..=8 => self.resubmit_random_event(client),
            9 => self.send_forged_request(client, shard),
            10..=13 if self.config.is_sealed => self.send_random_sealed_request(client),
            _ => {
                let options = self.draw_options();
                for _ in 0..choose_value(&mut self.rng, &[1, 1, 1, 2, 8]) {
                    let action =
                        draw_action(&mut self.rng, shard, self.clients[client].last_number);
                    self.submit_action(client, shard, action, options);
                }
            }
        }
    }

    fn draw_options(&mut self) -> SubmitOptions {
        let timeout = Duration::from_millis(choose_value(&mut self.rng, &[5, 100, 1000]));
        let deadline = Some(START_TIME + self.now() + timeout);
        let operators = [(); 2].map(|()| choose_value(&mut self.rng, &OperatorId::ALL));
        let unchained = SubmitOptions { is_chained: false, ..SubmitOptions::default() };
        match self.rng.random_range(0..10) {
            0 | 1 => {
                SubmitOptions { deadline, recipients: operators.into_iter().collect(), ..unchained }
            }
            2 => SubmitOptions { deadline, ..unchained },
            3..=5 => unchained,
            _ => SubmitOptions::default(),
        }
    }

    fn resubmit_random_event(&mut self, client: usize) {
        let submissions = &self.clients[client].submissions;
        let record = &submissions[self.rng.random_range(0..submissions.len())];
        let (shard, mut event) = (record.shard, record.event.clone());
        if event.action.authorizer() != Authorizer::Account {
            return;
        }
        if self.rng.random() {
            event.action = Action::Place(draw_order(&mut self.rng, shard));
        }
        self.submit_event(
            client,
            shard,
            event,
            SubmitOptions { is_chained: false, ..SubmitOptions::default() },
        );
    }

    fn start_random_read(&mut self, client: usize, shard: ShardId) {
        let (account, key) = (self.clients[client].account, self.clients[client].public_key);
        let number = OrderNumber(self.clients[client].last_number);
        let create_query = |query| Query::Account { account, key, query };
        let query = match self.rng.random_range(0..4) {
            0 => Query::Depth { pair: PairId(shard.0.into()), max_levels: 10 },
            1 => create_query(AccountQuery::Summary),
            2 => create_query(AccountQuery::OpenOrders { first: OrderNumber(0), max_count: 100 }),
            _ => {
                create_query(AccountQuery::OrderStatus { authorizer: Authorizer::Account, number })
            }
        };
        self.start_read(client, shard, query);
    }

    /// Signs a request for shard 0 outside the SDK, for `send_client_message`.
    pub fn sign_request(
        &mut self,
        client: usize,
        event: Event,
        after: Option<OrderNumber>,
    ) -> SignedRequest {
        let account = self.clients[client].account;
        let interval = SendInterval { started_at: START_TIME + self.now(), completed_at: None };
        self.client_log.record_send(interval, ShardId(0), account, &event);
        self.sign_with_key(client, ShardId(0), event, after, &derive_test_key("account", account.0))
    }

    fn sign_with_key(
        &self,
        client: usize,
        shard: ShardId,
        event: Event,
        after: Option<OrderNumber>,
        key: &SecretKey,
    ) -> SignedRequest {
        let sender = &self.clients[client];
        let request = Request {
            shard,
            account: sender.account,
            key: sender.public_key,
            after,
            expires_at: self.estimate_shard_time(client, shard) + Duration::from_secs(3),
            events: vec![event],
            approvals: Vec::new(),
        };
        SignedRequest::sign(request, &sender.core.committee().cluster_id, key)
            .expect("the request is well-formed")
    }

    /// Sends a request that names the account's key but is signed by another.
    fn send_forged_request(&mut self, client: usize, shard: ShardId) {
        let action = Action::Place(draw_order(&mut self.rng, shard));
        let event = Event::new(OrderNumber(self.rng.random()), action);
        let request = self.sign_with_key(client, shard, event, None, &derive_test_key("forger", 0));
        let message = ClientMessage::Submit(request);
        for operator_index in 0..OPERATOR_COUNT {
            self.send_client_message(client, operator_index, &message);
        }
    }
}
