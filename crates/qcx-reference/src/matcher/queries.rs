//! Reads of the reference state.

use super::ReferenceShard;
use qcx_protocol::controls::*;
use qcx_protocol::event::{ApiKey, Authorizer, Side};
use qcx_protocol::market_data::{BookOrder, BookOrders, Depth, DepthLevel};
use qcx_protocol::query::*;
use qcx_protocol::rules::Listing;
use qcx_protocol::*;

fn limit_rows(row_count: u32) -> usize {
    row_count.min(MAX_QUERY_ROWS) as usize
}

impl ReferenceShard {
    /// The reference has no feeds, so every `feed_index` is 0. Zero balances are omitted.
    pub fn answer_query(&self, query: &Query) -> Result<QueryResult, QueryError> {
        Ok(match *query {
            Query::Depth { pair, .. } | Query::BookOrders { pair, .. }
                if !self.listings.contains_key(&pair) =>
            {
                return Err(QueryError::UnknownPair);
            }
            Query::Depth { pair, max_levels } => QueryResult::Depth(Depth {
                feed_index: 0,
                bids: self.list_levels(pair, Side::Buy, limit_rows(max_levels)),
                asks: self.list_levels(pair, Side::Sell, limit_rows(max_levels)),
            }),
            Query::BookOrders { pair, side, after, max_count } => {
                let orders = self.book.iter_side(pair, side, after).take(limit_rows(max_count));
                let orders = orders.map(|(_, order)| BookOrder {
                    order_sequence: order.sequence,
                    price: order.price,
                    quantity: order.open_quantity,
                });
                QueryResult::BookOrders(BookOrders { feed_index: 0, orders: orders.collect() })
            }
            Query::Markets => QueryResult::Markets(self.describe_markets()),
            Query::Catalog => {
                let reserved_names = (self.reserved_names.clone().into_iter())
                    .map(|(name, shard)| pair_name::ReservedName { name, shard })
                    .collect();
                QueryResult::Catalog(ShardCatalog {
                    markets: self.describe_markets(),
                    reserved_names,
                    protections: (self.markets.iter())
                        .filter_map(|market| self.describe_protection(market.pair))
                        .collect(),
                    feed_index: 0,
                })
            }
            Query::OwnerKeys { ref key, .. }
                if !self.controls.authorities.custodians.keys.contains(key) =>
            {
                return Err(QueryError::Unauthorized);
            }
            Query::OwnerKeys { ref accounts, .. } | Query::AccountOwners(ref accounts) => {
                let get_owner = |id| self.accounts.get(id).map(|keys| keys.owner_key);
                QueryResult::OwnerKeys(accounts.iter().map(get_owner).collect())
            }
            Query::FeedIndexes(ref readers) => QueryResult::FeedIndexes(vec![0; readers.len()]),
            Query::Registrations(ref accounts) => QueryResult::Registrations(
                accounts.iter().map(|&id| self.is_registered(id)).collect(),
            ),
            Query::Controls => {
                let pairs = self.markets.iter().filter_map(|market| {
                    Some(PairControls {
                        pair: market.pair,
                        status: self.listings.get(&market.pair)?.rules.status,
                        is_delisted: self.controls.delisted_pairs.contains(&market.pair),
                    })
                });
                QueryResult::ShardControls(ShardControls {
                    venue_status: self.controls.venue_status,
                    authorities: self.controls.authorities.clone(),
                    pairs: pairs.collect(),
                })
            }
            Query::Account { account, key, ref query } => {
                if !self.can_read(account, &key, query) {
                    return Err(QueryError::Unauthorized);
                }
                self.answer_account_query(account, query)
            }
        })
    }

    fn can_read(&self, account: AccountId, key: &PublicKey, query: &AccountQuery) -> bool {
        let role = match *query {
            AccountQuery::Controls
            | AccountQuery::OrderStatus { authorizer: Authorizer::AccountManagement, .. } => {
                Authorizer::Custodians
            }
            AccountQuery::OrderStatus { authorizer, .. } => authorizer,
            AccountQuery::FeeTier => Authorizer::Administrators,
            AccountQuery::Debits | AccountQuery::TransferStates(_) => {
                return self.controls.authorities.custodians.keys.contains(key);
            }
            _ => Authorizer::Account,
        };
        let is_authority = (self.controls.authorities.get_authority(role))
            .is_some_and(|authority| authority.keys.contains(key));
        is_authority
            || (matches!(query, AccountQuery::Funds(_)) && !self.is_registered(account))
            || self.accounts.get(&account).is_some_and(|keys| {
                keys.owner_key == *key || keys.api_keys.get(key).is_some_and(|scopes| scopes.read)
            })
    }

    fn answer_account_query(&self, account: AccountId, query: &AccountQuery) -> QueryResult {
        match *query {
            AccountQuery::Summary => QueryResult::Summary(AccountSummary {
                balances: self.list_balances(account),
                feed_index: 0,
                highest_number: self.get_highest_number(account),
                open_order_count: self.book.count_account_orders(account),
            }),
            AccountQuery::OpenOrders { first, max_count } => QueryResult::OpenOrders(
                self.iter_open_orders(account, first).take(limit_rows(max_count)).collect(),
            ),
            AccountQuery::DetailedOrders { first, max_count } => {
                let orders = self.iter_open_orders(account, first).map(|order| {
                    let resting = self.book.get_resting_order((account, order.number));
                    let stop_order = resting.and_then(|resting| Some(resting.trigger?.terms));
                    stop::DetailedOrder { order, stop_order }
                });
                QueryResult::DetailedOrders(orders.take(limit_rows(max_count)).collect())
            }
            AccountQuery::OrderStatus { authorizer, number } => {
                QueryResult::OrderStatus(self.get_order_status(account, authorizer, number))
            }
            AccountQuery::Controls => {
                let switches = self.dead_man_deadlines.iter().filter(|(id, _)| id.0 == account);
                QueryResult::AccountControls(AccountControls {
                    owner_key: self.accounts.get(&account).map(|keys| keys.owner_key),
                    is_frozen: self.check_not_frozen(account).is_err(),
                    bot_deadlines: switches
                        .filter_map(|(id, &deadline)| Some(BotDeadline { bot: id.1?, deadline }))
                        .collect(),
                })
            }
            AccountQuery::FeeTier => QueryResult::FeeTier(self.fee_tiers.get(&account).copied()),
            AccountQuery::Debits => QueryResult::Debits(self.describe_debits(account)),
            AccountQuery::TransferStates(ref debits) => QueryResult::TransferStates(
                debits.iter().map(|&debit| self.get_transfer_state(debit)).collect(),
            ),
            AccountQuery::Grants => QueryResult::Grants(self.describe_grants(account)),
            AccountQuery::Funds(ref ids) => QueryResult::Funds(self.describe_funds(account, ids)),
            AccountQuery::Settings => {
                let keys = &self.accounts[&account];
                let api_keys = keys.api_keys.iter().map(|(&key, &scopes)| ApiKey { key, scopes });
                QueryResult::Settings(AccountSettings {
                    owner_key: keys.owner_key,
                    api_keys: api_keys.collect(),
                    dead_man_deadline: self.dead_man_deadlines.get(&(account, None)).copied(),
                })
            }
        }
    }

    fn describe_markets(&self) -> ShardMarkets {
        let assets = self.assets.iter().map(|(&asset, name)| ListedAsset {
            asset,
            name: name.clone(),
            accrued_fees: Amount(self.ledger.get_fees(asset)),
        });
        let listings = self.markets.iter().filter_map(|market| {
            let rules = self.apply_venue_status(*self.listings.get(&market.pair)?).rules;
            Some(Listing { market: market.clone(), rules })
        });
        ShardMarkets { assets: assets.collect(), listings: listings.collect() }
    }

    /// Returns the sequence number of the latest executed event.
    pub fn get_sequence(&self) -> Sequence {
        self.sequence
    }

    pub fn is_registered(&self, account: AccountId) -> bool {
        self.accounts.contains_key(&account)
    }

    /// The sum of all balances and accrued fees of each listed asset.
    pub fn sum_holdings(&self) -> Vec<(AssetId, Amount)> {
        let sum_asset = |&asset| {
            let balances = self.accounts.keys().flat_map(|&account| self.list_balances(account));
            let amounts = (balances.filter(|balance| balance.asset == asset))
                .map(|balance| balance.available.0 + balance.reserved.0);
            (asset, Amount(amounts.sum::<u128>() + self.ledger.get_fees(asset)))
        };
        self.assets.keys().map(sum_asset).collect()
    }

    pub fn count_resting_orders(&self) -> usize {
        self.book.count_orders()
    }

    /// Lists the non-zero balances of `account` in asset order.
    pub fn list_balances(&self, account: AccountId) -> Vec<Balance> {
        self.ledger.list_balances(account)
    }

    /// Iterates over the open orders of `account` from the number `first`, in number order.
    pub fn iter_open_orders(
        &self,
        account: AccountId,
        first: OrderNumber,
    ) -> impl Iterator<Item = OpenOrder> {
        self.book.iter_account(account, first)
    }

    /// Lists up to `max_levels` price levels of one side of `pair`, best first.
    pub fn list_levels(&self, pair: PairId, side: Side, max_levels: usize) -> Vec<DepthLevel> {
        self.book.list_levels(pair, side, max_levels)
    }

    /// Returns the largest event number that the account's own keys have used.
    pub fn get_highest_number(&self, account: AccountId) -> Option<OrderNumber> {
        self.used_numbers.get(&(account, Authorizer::Account))?.last().copied()
    }

    /// Never returns `OrderStatus::BelowFloor`.
    pub fn get_order_status(
        &self,
        account: AccountId,
        authorizer: Authorizer,
        number: OrderNumber,
    ) -> OrderStatus {
        let used_numbers = self.used_numbers.get(&(account, authorizer));
        match self.book.get_order((account, number)) {
            Some(order) if authorizer == Authorizer::Account => OrderStatus::Open(order),
            _ if used_numbers.is_some_and(|used| used.contains(&number)) => OrderStatus::Closed,
            _ => OrderStatus::Unused,
        }
    }
}
