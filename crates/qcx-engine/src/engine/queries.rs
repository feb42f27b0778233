//! Reads of the state between two batches.

use super::ShardEngine;
use crate::account::AccountIndex;
use crate::book::OrderSlot;
use crate::market::MarketIndex;
use qcx_protocol::controls::{AccountControls, BotDeadline, PairControls, ShardControls};
use qcx_protocol::event::{Authorizer, Side};
use qcx_protocol::market_data::{BookOrder, BookOrders, Depth, DepthLevel};
use qcx_protocol::message::FeedReader;
use qcx_protocol::pair_name::ReservedName;
use qcx_protocol::query::*;
use qcx_protocol::stop::DetailedOrder;
use qcx_protocol::{
    AccountId, Amount, OrderNumber, Price, PublicKey, Quantity, Sequence, Timestamp,
};

fn limit_row_count(max_count: u32) -> usize {
    max_count.min(MAX_QUERY_ROWS) as usize
}

impl ShardEngine {
    /// Whether `key` may read the balances, orders and history of `account`.
    pub fn can_read(&self, account: AccountId, key: &PublicKey) -> bool {
        let index = self.find_account(account);
        index.is_some_and(|index| self.accounts[index].get_scopes(key).read)
    }

    pub(super) fn is_registered(&self, account: AccountId) -> bool {
        self.find_account(account).is_some_and(|index| self.accounts[index].owner_key.is_some())
    }

    /// The index of the latest update in the account's feed, or in the market feed for `None`.
    pub fn get_feed_index(&self, account: Option<AccountId>) -> u64 {
        account.map_or(self.market_feed_index, |account| {
            self.find_account(account).map_or(0, |index| self.accounts[index].feed_index)
        })
    }

    /// Whether `key` may read the status and outcome of the account's events under `authorizer`.
    /// Custodians and administrators may read the events of their own kind in any account.
    /// Custodians may also read account management, to confirm withdrawals and transfers.
    pub fn can_read_outcome(
        &self,
        account: AccountId,
        key: &PublicKey,
        authorizer: Authorizer,
    ) -> bool {
        let is_approver = match authorizer {
            Authorizer::Custodians | Authorizer::AccountManagement => {
                self.authorities().custodians.keys.contains(key)
            }
            Authorizer::Administrators => self.authorities().administrators.keys.contains(key),
            Authorizer::Account => false,
        };
        is_approver || self.can_read(account, key)
    }

    /// Answers at the time of the shard's latest event.
    pub fn answer_query(&self, query: &Query) -> Result<QueryResult, QueryError> {
        self.answer_query_at(query, self.time)
    }

    /// The caller has checked that the client holds the key that an account query names. A dynamic
    /// band moves with the consensus `time` even if the shard has no event.
    pub fn answer_query_at(
        &self,
        query: &Query,
        time: Timestamp,
    ) -> Result<QueryResult, QueryError> {
        let find_market = |pair| self.markets.find_pair(pair).ok_or(QueryError::UnknownPair);
        match *query {
            Query::Depth { pair, max_levels } => {
                Ok(QueryResult::Depth(self.get_depth(find_market(pair)?, max_levels)))
            }
            Query::BookOrders { pair, side, after, max_count } => {
                let orders = self.list_book_orders(find_market(pair)?, side, after, max_count);
                Ok(QueryResult::BookOrders(BookOrders {
                    feed_index: self.market_feed_index,
                    orders,
                }))
            }
            Query::Markets => Ok(QueryResult::Markets(self.get_markets())),
            Query::Catalog => Ok(QueryResult::Catalog(self.get_catalog(time.max(self.time)))),
            Query::Controls => Ok(QueryResult::ShardControls(self.get_controls())),
            Query::FeedIndexes(ref readers) => {
                let get_index = |&FeedReader { account, ref key }| {
                    if self.can_read(account, key) { self.get_feed_index(Some(account)) } else { 0 }
                };
                Ok(QueryResult::FeedIndexes(readers.iter().map(get_index).collect()))
            }
            Query::Registrations(ref accounts) => {
                let flags = accounts.iter().map(|&id| self.is_registered(id));
                Ok(QueryResult::Registrations(flags.collect()))
            }
            Query::OwnerKeys { ref key, .. }
                if !self.authorities().custodians.keys.contains(key) =>
            {
                Err(QueryError::Unauthorized)
            }
            Query::OwnerKeys { ref accounts, .. } | Query::AccountOwners(ref accounts) => {
                let get_owner = |&id| self.accounts[self.find_account(id)?].owner_key;
                Ok(QueryResult::OwnerKeys(accounts.iter().map(get_owner).collect()))
            }
            Query::Account { account, ref key, ref query } => {
                self.answer_account_query(account, key, query)
            }
        }
    }

    fn get_depth(&self, market: MarketIndex, max_levels: u32) -> Depth {
        let [bids, asks] = [Side::Buy, Side::Sell].map(|side| {
            let levels = self.books.list_levels(market, side).take(limit_row_count(max_levels));
            levels.map(|(price, lot_count)| DepthLevel { price: Price(price), lot_count }).collect()
        });
        Depth { feed_index: self.market_feed_index, bids, asks }
    }

    fn list_book_orders(
        &self,
        market: MarketIndex,
        side: Side,
        after: Option<(Price, Sequence)>,
        max_count: u32,
    ) -> Vec<BookOrder> {
        (self.books.list_orders(market, side, after.map(|(price, sequence)| (price.0, sequence))))
            .skip_while(|order| {
                after.is_some_and(|(price, sequence)| {
                    order.price == price.0 && order.sequence <= sequence
                })
            })
            .take(limit_row_count(max_count))
            .map(|order| BookOrder {
                order_sequence: order.sequence,
                price: Price(order.price),
                quantity: Quantity(order.quantity),
            })
            .collect()
    }

    fn get_markets(&self) -> ShardMarkets {
        let catalog = self.markets.catalog();
        let assets = catalog.list_assets(&self.venue).map(|(asset, name)| ListedAsset {
            asset,
            name: name.clone(),
            accrued_fees: Amount(self.ledger.get_available(None, asset)),
        });
        let mut listings = catalog.listings.clone();
        for (listing, market) in listings.iter_mut().zip(self.markets.list_indexes()) {
            listing.rules.status = self.get_status(market);
        }
        ShardMarkets { assets: assets.collect(), listings }
    }

    fn get_catalog(&self, time: Timestamp) -> ShardCatalog {
        let reserved_names = (self.reserved_names.iter())
            .map(|(name, &shard)| ReservedName { name: name.clone(), shard });
        let markets = self.markets.list_indexes();
        ShardCatalog {
            markets: self.get_markets(),
            reserved_names: reserved_names.collect(),
            protections: markets.map(|market| self.describe_protection(market, time)).collect(),
            feed_index: self.market_feed_index,
        }
    }

    fn get_controls(&self) -> ShardControls {
        let controls = &self.controls;
        let pairs = self.markets.catalog().listings.iter().map(|listing| PairControls {
            pair: listing.market.pair,
            status: listing.rules.status,
            is_delisted: controls.delisted_pairs.contains(&listing.market.pair),
        });
        ShardControls {
            venue_status: controls.venue_status,
            authorities: self.authorities().clone(),
            pairs: pairs.collect(),
        }
    }

    fn answer_account_query(
        &self,
        id: AccountId,
        key: &PublicKey,
        query: &AccountQuery,
    ) -> Result<QueryResult, QueryError> {
        let is_authorized = match *query {
            AccountQuery::OrderStatus { authorizer, .. } => {
                self.can_read_outcome(id, key, authorizer)
            }
            AccountQuery::Controls => self.can_read_outcome(id, key, Authorizer::Custodians),
            AccountQuery::FeeTier => self.can_read_outcome(id, key, Authorizer::Administrators),
            AccountQuery::Funds(_) => self.can_read(id, key) || !self.is_registered(id),
            AccountQuery::Debits | AccountQuery::TransferStates(_) => {
                self.authorities().custodians.keys.contains(key)
            }
            _ => self.can_read(id, key),
        };
        if !is_authorized {
            return Err(QueryError::Unauthorized);
        }
        let Some(index) = self.find_account(id) else {
            return Ok(match query {
                AccountQuery::Controls => QueryResult::AccountControls(AccountControls::default()),
                AccountQuery::Funds(transfers) => QueryResult::Funds(self.get_funds(id, transfers)),
                AccountQuery::FeeTier => QueryResult::FeeTier(None),
                AccountQuery::Debits => QueryResult::Debits(self.list_debits(id)),
                AccountQuery::TransferStates(debits) => self.list_transfer_states(debits),
                // No other query is authorized for an account that does not exist.
                _ => QueryResult::OrderStatus(OrderStatus::Unused),
            });
        };
        let account = &self.accounts[index];
        Ok(match *query {
            AccountQuery::Summary => QueryResult::Summary(AccountSummary {
                balances: self.ledger.list_balances(account.id),
                feed_index: account.feed_index,
                highest_number: account.get_highest_order_number(),
                open_order_count: self.books.count_account_orders(index) as u64,
            }),
            AccountQuery::OpenOrders { first, max_count } => QueryResult::OpenOrders(
                self.list_order_slots(index, first)
                    .map(|slot| self.describe_order(slot))
                    .take(limit_row_count(max_count))
                    .collect(),
            ),
            AccountQuery::DetailedOrders { first, max_count } => {
                let orders = self.list_order_slots(index, first).map(|slot| {
                    let order = self.describe_order(slot);
                    let stop = self.stops.table().find_stop(order.sequence);
                    DetailedOrder { order, stop_order: stop.map(|stop| stop.terms) }
                });
                QueryResult::DetailedOrders(orders.take(limit_row_count(max_count)).collect())
            }
            AccountQuery::OrderStatus { authorizer, number } => {
                QueryResult::OrderStatus(self.get_order_status(index, authorizer, number))
            }
            AccountQuery::Controls => QueryResult::AccountControls(AccountControls {
                owner_key: account.owner_key,
                is_frozen: account.is_frozen,
                bot_deadlines: (account.settings.bot_deadlines.iter())
                    .map(|(&bot, &deadline)| BotDeadline { bot, deadline })
                    .collect(),
            }),
            AccountQuery::FeeTier => QueryResult::FeeTier(account.get_fee_tier()),
            AccountQuery::Debits => QueryResult::Debits(self.list_debits(id)),
            AccountQuery::TransferStates(ref debits) => self.list_transfer_states(debits),
            AccountQuery::Grants => QueryResult::Grants(account.describe_grants()),
            AccountQuery::Funds(ref transfers) => QueryResult::Funds(self.get_funds(id, transfers)),
            AccountQuery::Settings => QueryResult::Settings(AccountSettings {
                owner_key: account.owner_key.ok_or(QueryError::Unauthorized)?,
                api_keys: account.api_keys().to_vec(),
                dead_man_deadline: account.settings.dead_man_deadline,
            }),
        })
    }

    /// Lists the account's orders with a number of at least `first`, in number order.
    pub(super) fn list_order_slots(
        &self,
        account: AccountIndex,
        first: OrderNumber,
    ) -> impl Iterator<Item = OrderSlot> {
        let by_market = (self.markets.list_indexes())
            .map(|market| self.books.list_account_orders(account, market, first));
        itertools::kmerge(by_market).map(|(_, slot)| slot)
    }

    fn describe_order(&self, slot: OrderSlot) -> OpenOrder {
        let order = self.books.get_order(slot);
        OpenOrder {
            number: order.number,
            pair: self.markets.get_pair(order.market),
            side: order.side,
            price: Price(order.price),
            open_quantity: Quantity(order.quantity),
            sequence: order.sequence,
        }
    }

    /// Whether no event of `authorizer` has used `number`, so that history has no outcome for it.
    pub fn is_number_unused(
        &self,
        account: AccountId,
        authorizer: Authorizer,
        number: OrderNumber,
    ) -> bool {
        self.find_account(account).is_none_or(|index| {
            self.get_order_status(index, authorizer, number) == OrderStatus::Unused
        })
    }

    fn get_order_status(
        &self,
        account: AccountIndex,
        authorizer: Authorizer,
        number: OrderNumber,
    ) -> OrderStatus {
        let used_numbers =
            self.accounts[account].get_used_numbers(authorizer, number, self.rules_version());
        if authorizer == Authorizer::Account
            && let Some(slot) = self.list_order_slots(account, number).next()
            && self.books.get_order(slot).number == number
        {
            OrderStatus::Open(self.describe_order(slot))
        } else if number.0 < used_numbers.floor() {
            OrderStatus::BelowFloor
        } else if used_numbers.contains(number.0) {
            OrderStatus::Closed
        } else {
            OrderStatus::Unused
        }
    }
}
