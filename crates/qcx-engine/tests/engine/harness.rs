//! A shard that checks, after every block, that:
//! - a replica restored from the preceding snapshot gives the same leaves, root and snapshot;
//! - every feed is numbered without gaps, and the market feed reproduces the books and statuses;
//! - balances and fees sum to what entered the shard minus what left it.
//!
//! Restoring rebuilds the state root from scratch and validates reserves against open orders.

pub use qcx_engine::*;
pub use qcx_protocol::condition::Condition;
pub use qcx_protocol::envelope::Instruction;
pub use qcx_protocol::event::*;
pub use qcx_protocol::fees::*;
pub use qcx_protocol::market_data::*;
pub use qcx_protocol::outcome::*;
pub use qcx_protocol::protection::*;
pub use qcx_protocol::query::*;
pub use qcx_protocol::request::{ApprovalStatement, Request};
pub use qcx_protocol::rules::*;
pub use qcx_protocol::stop::*;
pub use qcx_protocol::testing::{create_test_genesis, derive_test_key};
pub use qcx_protocol::*;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
pub use std::time::Duration;

pub const A: AccountId = AccountId(1);
pub const B: AccountId = AccountId(2);
pub const C: AccountId = AccountId(3);
pub const PAIR: PairId = PairId(0);
pub const QUOTE: AssetId = AssetId(0);
pub const BASE: AssetId = AssetId(1);

/// The engine does not verify a request's own signature, so this needs no private key.
pub fn get_owner_key(account: AccountId) -> PublicKey {
    PublicKey([account.0 as u8 ^ 0x40; 32])
}

pub fn encode_request(request: &Request) -> RequestPart {
    qcx_protocol::testing::create_unsigned_request(request).decode_part(0)
}

pub fn create_order(side: Side, quantity: u64, price: u64) -> Order {
    Order {
        pair: PAIR,
        side,
        price: Some(Price(price)),
        quantity: Quantity(quantity),
        time_in_force: TimeInForce::Gtc,
        self_trade: SelfTradePrevention::CancelMaker,
    }
}

pub fn create_buy(quantity: u64, price: u64) -> Order {
    create_order(Side::Buy, quantity, price)
}

pub fn create_sell(quantity: u64, price: u64) -> Order {
    create_order(Side::Sell, quantity, price)
}

/// `fills` holds `(quantity, price)` values without a fee.
pub fn create_placed(fills: &[(u64, u64)], open: u64, cancelled: u64) -> Outcome {
    let create_fill = |&(quantity, price)| Fill {
        price: Price(price),
        quantity: Quantity(quantity),
        fee: Amount::ZERO,
    };
    Outcome::Placed {
        fills: fills.iter().map(create_fill).collect(),
        open_quantity: Quantity(open),
        cancelled_quantity: Quantity(cancelled),
    }
}

/// Three shards in which one lot, and one lot at one tick, are both `Amount(1)`.
pub static GENESIS: LazyLock<Genesis> = LazyLock::new(|| {
    let mut genesis = create_test_genesis(3, 1);
    genesis.markets.iter_mut().for_each(|market| market.lot_size = Amount(1));
    genesis
});

pub struct TestShard {
    pub venue: Arc<Venue>,
    pub cluster_id: Digest,
    pub engine: ShardEngine,
    pub tree: StateTree,
    pub time: Timestamp,
    pub last_number: OrderNumber,
    /// The output of the latest block.
    pub leaves: LeafBuffer,
    pub updates: Vec<AccountUpdate>,
    pub committees: Arc<[Committee]>,
    supplies: BTreeMap<AssetId, u128>,
    feed_indexes: BTreeMap<AccountId, u64>,
    market_feed_index: u64,
    /// The market feed has no IDs of the trades up to this event.
    last_version_1_sequence: Sequence,
    feed_book: BTreeMap<(PairId, Side, Price, Sequence), u64>,
    /// The statuses in the market feed of the latest block.
    pub statuses: Vec<PairStatus>,
    feed_statuses: BTreeMap<PairId, PairStatus>,
}

impl TestShard {
    pub fn new(genesis: &Genesis, shard: u16) -> Self {
        let venue = Venue::new(genesis);
        let engine = ShardEngine::new(&venue, ShardId(shard));
        Self {
            tree: StateTree::new(&engine),
            engine,
            venue,
            cluster_id: genesis.compute_cluster_id(),
            time: Timestamp(1_000_000_000),
            last_number: OrderNumber(0),
            leaves: LeafBuffer::default(),
            updates: Vec::new(),
            committees: Arc::new([Committee::from_genesis(genesis)]),
            supplies: BTreeMap::new(),
            feed_indexes: BTreeMap::new(),
            market_feed_index: 0,
            last_version_1_sequence: if genesis.format_version == 1 { Sequence::MAX } else { 0 },
            feed_book: BTreeMap::new(),
            statuses: Vec::new(),
            feed_statuses: BTreeMap::new(),
        }
    }

    /// Shard 0 of `GENESIS`, in which A, B and C each have `amount` of both assets.
    pub fn with_escrow(amount: u128) -> Self {
        let mut shard = Self::new(&GENESIS, 0);
        for account in [A, B, C] {
            shard.register_account(account, &[(QUOTE, amount), (BASE, amount)]);
        }
        shard
    }

    pub fn register_account(&mut self, account: AccountId, deposits: &[(AssetId, u128)]) {
        let deposits = deposits
            .iter()
            .map(|&(asset, amount)| Action::Deposit { asset, amount: Amount(amount) });
        let register = Action::Register { owner_key: get_owner_key(account) };
        let request = self.create_request(account, [register].into_iter().chain(deposits));
        assert!(
            self.execute_block(&[request]).iter().all(|result| *result == Ok(Outcome::Applied))
        );
    }

    /// Numbers the actions consecutively and adds the approvals that the first one needs.
    pub fn create_request(
        &mut self,
        account: AccountId,
        actions: impl IntoIterator<Item = impl Into<Instruction>>,
    ) -> Request {
        let events = actions.into_iter().map(|action| {
            self.last_number.0 += 1;
            Event::new(self.last_number, action)
        });
        let events = events.collect();
        self.wrap_events(account, events)
    }

    pub fn wrap_events(&self, account: AccountId, events: Vec<Event>) -> Request {
        let (shard, key) = (self.engine.shard(), get_owner_key(account));
        let statement =
            ApprovalStatement { shard, account, events: &events, expires_at: Timestamp::MAX };
        let sign_as = |role| {
            (0..2)
                .map(|index| statement.sign(&self.cluster_id, &derive_test_key(role, index)))
                .collect()
        };
        let approvals = match events[0].action.authorizer() {
            Authorizer::Custodians => sign_as("custodian"),
            Authorizer::Administrators => sign_as("administrator"),
            Authorizer::Account | Authorizer::AccountManagement => Vec::new(),
        };
        Request { shard, account, key, after: None, expires_at: Timestamp::MAX, events, approvals }
    }

    pub fn execute_action(
        &mut self,
        account: AccountId,
        action: impl Into<Instruction>,
    ) -> Outcome {
        self.execute_with_key(account, get_owner_key(account), action).unwrap()
    }

    pub fn execute_with_key(
        &mut self,
        account: AccountId,
        key: PublicKey,
        action: impl Into<Instruction>,
    ) -> Result<Outcome, SkipCause> {
        let request = Request { key, ..self.create_request(account, [action]) };
        self.execute_block(&[request]).remove(0)
    }

    pub fn place_order(&mut self, account: AccountId, order: Order) -> Outcome {
        self.execute_action(account, Action::Place(order))
    }

    /// Places an order that must rest completely, and returns its number.
    #[track_caller]
    pub fn rest_order(&mut self, account: AccountId, order: Order) -> OrderNumber {
        assert_eq!(self.place_order(account, order), create_placed(&[], order.quantity.0, 0));
        self.last_number
    }

    #[track_caller]
    pub fn assert_applied(&mut self, account: AccountId, action: impl Into<Instruction>) {
        assert_eq!(self.execute_action(account, action), Outcome::Applied);
    }

    /// Also asserts that no book and none of the account's balances change.
    #[track_caller]
    pub fn assert_rejected(
        &mut self,
        account: AccountId,
        action: impl Into<Instruction>,
        reason: RejectReason,
    ) {
        let before = (self.list_balances(account), self.market_feed_index);
        assert_eq!(self.execute_action(account, action), Outcome::Rejected(reason));
        assert_eq!((self.list_balances(account), self.market_feed_index), before);
    }

    pub fn restore_engine(&self) -> ShardEngine {
        let bytes = self.engine.create_snapshot().encode();
        ShardEngine::restore(&self.venue, ShardSnapshot::decode(&self.venue, &bytes).unwrap())
    }

    pub fn advance_time(&mut self, duration: Duration) -> Vec<Result<Outcome, SkipCause>> {
        self.time = self.time + duration;
        self.execute_block(&[])
    }

    /// Returns the outcomes in execution order, followed by the causes of the skipped events.
    pub fn execute_block(&mut self, requests: &[Request]) -> Vec<Result<Outcome, SkipCause>> {
        let requests: Vec<_> = requests.iter().map(encode_request).collect();
        let (mut restored, mut restored_leaves) = (self.restore_engine(), LeafBuffer::default());
        restored.set_committees(self.committees.clone());
        self.engine.set_committees(self.committees.clone());
        requests.iter().for_each(|request| restored.execute_request(request, self.time));
        restored.finish_batch(self.time, &mut restored_leaves);

        if self.feed_statuses.is_empty() {
            self.feed_statuses = self.read_statuses();
        }
        let has_status_feed = self.engine.rules_version() >= RulesVersion::V5;
        self.leaves.clear();
        let engines = std::slice::from_mut(&mut self.engine);
        execute_requests(engines, requests.iter().map(|request| (0, request)), self.time);
        self.engine.finish_batch(self.time, &mut self.leaves);
        let mut changes = StateChanges::default();
        changes.collect_changes(&mut self.engine);
        changes.update_trees([&mut self.tree]);

        assert_eq!(self.leaves, restored_leaves);
        assert_eq!(self.tree.root(), restored.compute_state_root());
        assert_eq!(self.tree.root(), self.restore_engine().compute_state_root());
        assert_eq!(self.engine.next_deadline(), restored.next_deadline());
        assert_eq!(self.engine.create_snapshot().encode(), restored.create_snapshot().encode());
        self.consume_leaves();
        self.assert_conservation();
        self.assert_books_match_feed();
        for status in &self.statuses {
            assert_ne!(self.feed_statuses.insert(status.pair, *status), Some(*status));
        }
        if has_status_feed {
            assert_eq!(self.feed_statuses, self.read_statuses());
        } else {
            self.feed_statuses.clear();
        }

        let results = self.list_records().filter_map(|(_, record)| match record.clone() {
            Record::Executed { sequence, outcome, .. } => Some((sequence, Ok(outcome))),
            Record::Skipped { cause, .. } => Some((Sequence::MAX, Err(cause))),
            _ => None,
        });
        let mut results: Vec<_> = results.collect();
        results.sort_by_key(|&(sequence, _)| sequence);
        results.into_iter().map(|(_, result)| result).collect()
    }

    fn consume_leaves(&mut self) {
        self.updates.clear();
        self.statuses.clear();
        let mut public_trades = Vec::new();
        let expected_time =
            (self.engine.rules_version() >= RulesVersion::V5).then(|| self.engine.time());
        for encoded in self.leaves.iter() {
            let leaf: Leaf = codec::decode(encoded.bytes).unwrap();
            assert_eq!(codec::encode(&leaf), encoded.bytes);
            match leaf {
                Leaf::Account(update) => {
                    assert!(!update.records[0].is_annotation());
                    let is_skipped = |record| matches!(record, &Record::Skipped { .. });
                    assert!(
                        update
                            .records
                            .iter()
                            .all(|record| is_skipped(record) == update.feed_index.is_none())
                    );
                    let is_untimed = update.feed_index.is_none()
                        || matches!(&update.records[..], [Record::Executed { event, .. }]
                            if event.get_authorizer() == Authorizer::AccountManagement);
                    assert_eq!(update.time, expected_time.filter(|_| !is_untimed));
                    if let Some(index) = update.feed_index {
                        assert_eq!(
                            self.feed_indexes.insert(update.account, index).unwrap_or(0) + 1,
                            index
                        );
                    }
                    self.updates.push(update);
                }
                Leaf::Market(update) => {
                    self.market_feed_index += 1;
                    assert_eq!(update.feed_index, self.market_feed_index);
                    assert_eq!(encoded.recipients, Recipients::MarketSubscribers);
                    assert_eq!(update.time, expected_time);
                    self.statuses.extend(&update.statuses);
                    public_trades.extend(update.iter_trades(self.time));
                    for BookChange { kind, pair, order_sequence, side, price, quantity } in
                        update.changes
                    {
                        let open =
                            self.feed_book.entry((pair, side, price, order_sequence)).or_default();
                        *open = if kind == BookChangeKind::Added {
                            quantity.0
                        } else {
                            *open - quantity.0
                        };
                    }
                }
            }
        }
        self.feed_book.retain(|_, quantity| *quantity > 0);
        for record in self.updates.iter().flat_map(|update| &update.records) {
            if let Record::Executed { sequence, event, outcome: Outcome::Applied } = record
                && matches!(event.action, Action::ActivateRules { .. })
            {
                self.last_version_1_sequence = self.last_version_1_sequence.min(*sequence);
            }
        }
        self.assert_trades_match(public_trades);
    }

    /// Each trade is in the market feed once, and in the accounts' feeds twice.
    fn assert_trades_match(&self, public_trades: Vec<trade::Trade>) {
        let records = self.updates.iter().flat_map(|update| &update.records);
        let sides = records.flat_map(|record| record.iter_trades(self.engine.shard(), self.time));
        let mut expected = Vec::from_iter(sides.map(|side| side.trade));
        expected.retain(|trade| trade.id.sequence > self.last_version_1_sequence);
        expected.sort_by_key(|trade| trade.id);
        assert_eq!(
            Vec::from_iter(public_trades.into_iter().flat_map(|trade| [trade; 2])),
            expected
        );
    }

    fn assert_conservation(&mut self) {
        for record in self.updates.iter().flat_map(|update| &update.records) {
            let Record::Executed { event, outcome, .. } = record else { continue };
            // Records are grouped by account, so a partial sum can wrap although the total cannot.
            let (asset, change) = match event.action {
                _ if matches!(outcome, Outcome::Rejected(_)) => continue,
                Action::Deposit { asset, amount } => (asset, amount.0),
                Action::TransferIn(ref proof) | Action::ApprovedTransferIn(ref proof) => {
                    (self.engine.find_asset(&proof.asset_name).unwrap(), proof.amount.0)
                }
                Action::Withdraw { asset, amount, .. }
                | Action::ReverseDeposit { asset, amount }
                | Action::TransferOut { asset, amount, .. } => (asset, amount.0.wrapping_neg()),
                _ => continue,
            };
            let supply = self.supplies.entry(asset).or_default();
            *supply = supply.wrapping_add(change);
        }
        for ListedAsset { asset, accrued_fees, .. } in self.get_markets().assets {
            let balances =
                self.feed_indexes.keys().map(|&account| self.get_balance(account, asset));
            let total: u128 = balances.map(|(available, reserved)| available + reserved).sum();
            assert_eq!(total + accrued_fees.0, *self.supplies.get(&asset).unwrap_or(&0));
        }
    }

    fn assert_books_match_feed(&self) {
        let mut books = BTreeMap::new();
        for pair in self.get_markets().listings.iter().map(|listing| listing.market.pair) {
            for side in [Side::Buy, Side::Sell] {
                let mut after = None;
                while let Ok(QueryResult::BookOrders(page)) =
                    self.engine.answer_query(&Query::BookOrders {
                        pair,
                        side,
                        after,
                        max_count: 3 + books.len() as u32,
                    })
                    && !page.orders.is_empty()
                {
                    for BookOrder { order_sequence, price, quantity } in page.orders {
                        assert_eq!(
                            books.insert((pair, side, price, order_sequence), quantity.0),
                            None
                        );
                        after = Some((price, order_sequence));
                    }
                }
            }
        }
        assert_eq!(books, self.feed_book);
    }

    /// Lists the records of the latest block.
    pub fn list_records(&self) -> impl Iterator<Item = (AccountId, &Record)> {
        self.updates
            .iter()
            .flat_map(|update| update.records.iter().map(|record| (update.account, record)))
    }

    /// Lists the account and quantity of each maker fill of the latest block.
    pub fn list_maker_fills(&self) -> Vec<(AccountId, u64)> {
        let fills = self.list_records().filter_map(|(account, record)| match record {
            Record::MakerFill { fill, .. } => Some((account, fill.quantity.0)),
            _ => None,
        });
        fills.collect()
    }

    pub fn list_removals(&self) -> Vec<(OrderNumber, RemovalCause)> {
        let removals = self.list_records().filter_map(|(_, record)| match *record {
            Record::OrderRemoved { order, cause, .. } => Some((order, cause)),
            _ => None,
        });
        removals.collect()
    }

    pub fn list_recipients(&self) -> Vec<&[PublicKey]> {
        let recipients = self.leaves.iter().filter_map(|leaf| match leaf.recipients {
            Recipients::Keys(keys) => Some(keys),
            Recipients::MarketSubscribers => None,
        });
        recipients.collect()
    }

    pub fn query_account(
        &self,
        account: AccountId,
        query: AccountQuery,
    ) -> Result<QueryResult, QueryError> {
        self.engine.answer_query(&Query::Account { account, key: get_owner_key(account), query })
    }

    pub fn list_balances(&self, account: AccountId) -> Vec<Balance> {
        match self.query_account(account, AccountQuery::Summary) {
            Ok(QueryResult::Summary(summary)) => summary.balances,
            _ => Vec::new(),
        }
    }

    /// Returns the available and the reserved amount.
    pub fn get_balance(&self, account: AccountId, asset: AssetId) -> (u128, u128) {
        let balance =
            self.list_balances(account).into_iter().find(|balance| balance.asset == asset);
        balance.map_or((0, 0), |balance| (balance.available.0, balance.reserved.0))
    }

    pub fn get_catalog(&self) -> ShardCatalog {
        let Ok(QueryResult::Catalog(catalog)) = self.engine.answer_query(&Query::Catalog) else {
            panic!("expected QueryResult::Catalog")
        };
        catalog
    }

    fn read_statuses(&self) -> BTreeMap<PairId, PairStatus> {
        let ShardCatalog { markets, protections, .. } = self.get_catalog();
        let statuses = markets.listings.iter().zip(protections).map(|(listing, state)| {
            let (pair, status) = (listing.market.pair, listing.rules.status);
            (pair, PairStatus { pair, status, mode: state.protection.mode })
        });
        statuses.collect()
    }

    pub fn get_markets(&self) -> ShardMarkets {
        let Ok(QueryResult::Markets(markets)) = self.engine.answer_query(&Query::Markets) else {
            panic!("expected QueryResult::Markets")
        };
        markets
    }

    /// Lists the `(quantity, price)` of each level of one side of `PAIR`.
    pub fn list_levels(&self, side: Side) -> Vec<(u128, u64)> {
        let result = self.engine.answer_query(&Query::Depth { pair: PAIR, max_levels: u32::MAX });
        let Ok(QueryResult::Depth(depth)) = result else { panic!("expected QueryResult::Depth") };
        let levels = if side == Side::Buy { depth.bids } else { depth.asks };
        levels.iter().map(|level| (level.lot_count, level.price.0)).collect()
    }
}
