//! Reads of committed state. An answer is verified when two replicas sign it alike.

use crate::controls::{AccountControls, ShardControls};
use crate::custody::{AccountDebits, DebitId, TransferState};
use crate::entry::AccountGrants;
use crate::event::{ApiKey, Authorizer, Side};
use crate::fees::FeeRates;
use crate::funds::{ShardFunds, TransferId};
use crate::market_data::{BookOrders, Depth};
use crate::message::FeedReader;
use crate::open_enum::impl_open_unit_enum;
use crate::pair_name::ReservedName;
use crate::protection::PairProtection;
use crate::rules::Listing;
use crate::signature::{SignatureDomain, Statement};
use crate::stop::DetailedOrder;
use crate::*;
use serde::{Deserialize, Serialize};

/// Upper bound that replicas apply to `max_levels` and `max_count`.
pub const MAX_QUERY_ROWS: u32 = 10_000;

/// A replica answers from the first state that satisfies `min_height` and `min_time`.
///
/// On a busy shard, a `min_time` of the current time makes all replicas answer at the same height.
/// An idle shard commits an empty batch to reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub shard: ShardId,
    pub min_height: Height,
    pub min_time: Timestamp,
    pub query: Query,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Query {
    Depth {
        pair: PairId,
        max_levels: u32,
    },
    /// `key` must be logged in on the connection and authorized for `account`.
    Account {
        account: AccountId,
        key: PublicKey,
        query: AccountQuery,
    },
    /// The shard's assets, and its pairs with their rules.
    Markets,
    /// Up to `max_count` resting orders of one side in priority order, starting behind the
    /// position `after`: the price and sequence number of the previous page's last order.
    BookOrders {
        pair: PairId,
        side: Side,
        after: Option<(Price, Sequence)>,
        max_count: u32,
    },
    /// The venue's status, the current authorities and the delisted pairs.
    Controls,
    /// The index of each account's latest update, or 0 if the key may not read the account.
    /// Every key must be logged in on the connection.
    FeedIndexes(Vec<FeedReader>),
    /// Like `AccountOwners`, for the `qcx` of release 0.3.0. `key` must be a custodian's, and logged in.
    OwnerKeys {
        key: PublicKey,
        accounts: Vec<AccountId>,
    },
    /// Whether each account is registered in the shard. It needs no key.
    Registrations(Vec<AccountId>),
    /// The owner key of each account. It needs no key, so that anyone can propose a deposit.
    AccountOwners(Vec<AccountId>),
    /// The answer to `Markets`, the pairs' protections, and the names reserved for other shards.
    Catalog,
}

impl Query {
    /// The number of accounts and transfers that the query names, by which a node meters it.
    pub fn count_accounts(&self) -> usize {
        match self {
            Self::OwnerKeys { accounts, .. }
            | Self::AccountOwners(accounts)
            | Self::Registrations(accounts) => accounts.len(),
            Self::Account { query: AccountQuery::Funds(transfers), .. } => 1 + transfers.len(),
            Self::Account { query: AccountQuery::TransferStates(debits), .. } => 1 + debits.len(),
            _ => self.iter_keys().count(),
        }
    }

    /// The keys that must be logged in.
    pub fn iter_keys(&self) -> impl Iterator<Item = &PublicKey> {
        let (key, readers) = match self {
            Self::Account { key, .. } | Self::OwnerKeys { key, .. } => (Some(key), &[][..]),
            Self::FeedIndexes(readers) => (None, &readers[..]),
            _ => (None, &[][..]),
        };
        key.into_iter().chain(readers.iter().map(|reader| &reader.key))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountQuery {
    Summary,
    /// Up to `max_count` open orders with a number of at least `first`, in number order.
    OpenOrders {
        first: OrderNumber,
        max_count: u32,
    },
    OrderStatus {
        authorizer: Authorizer,
        number: OrderNumber,
    },
    /// The account's keys and its dead-man switch.
    Settings,
    /// Custodians may also read this.
    Controls,
    Grants,
    /// The balances and recent transfers, and whether the shard has credited each of these
    /// transfers. Any key may read it for an account that is not registered in the shard.
    Funds(Vec<TransferId>),
    /// Like `OpenOrders`, with the terms of stop orders.
    DetailedOrders {
        first: OrderNumber,
        max_count: u32,
    },
    /// Administrators may also read this.
    FeeTier,
    /// Only custodians may read this.
    Debits,
    /// The state of each of these transfers to the shard. Only custodians may read this.
    TransferStates(Vec<DebitId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryResult {
    Depth(Depth),
    Summary(AccountSummary),
    OpenOrders(Vec<OpenOrder>),
    OrderStatus(OrderStatus),
    Markets(ShardMarkets),
    BookOrders(BookOrders),
    Settings(AccountSettings),
    ShardControls(ShardControls),
    AccountControls(AccountControls),
    FeedIndexes(Vec<u64>),
    /// `None` for an account that is not registered in the shard.
    OwnerKeys(Vec<Option<PublicKey>>),
    Registrations(Vec<bool>),
    Catalog(ShardCatalog),
    Grants(AccountGrants),
    Funds(ShardFunds),
    DetailedOrders(Vec<DetailedOrder>),
    FeeTier(Option<FeeRates>),
    Debits(AccountDebits),
    TransferStates(Vec<TransferState>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCatalog {
    pub markets: ShardMarkets,
    /// In name order.
    pub reserved_names: Vec<ReservedName>,
    /// One for each of `markets.listings`.
    pub protections: Vec<PairProtection>,
    /// The index of the shard's latest market update.
    pub feed_index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMarkets {
    /// In asset order.
    pub assets: Vec<ListedAsset>,
    /// In listing order. A delisted pair is included as halted, and a name means its last listing.
    pub listings: Vec<Listing>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedAsset {
    pub asset: AssetId,
    pub name: String,
    /// Fees that the venue has not collected from this shard.
    pub accrued_fees: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSettings {
    pub owner_key: PublicKey,
    /// In key order.
    pub api_keys: Vec<ApiKey>,
    pub dead_man_deadline: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum QueryError {
    #[error("the pair is not listed in this shard")]
    UnknownPair,
    #[error("the account is not registered in this shard, or the key may not read it")]
    Unauthorized,
    #[error("query error {0} of a later release")]
    #[serde(skip)]
    Unrecognized(u32),
}

impl_open_unit_enum!(QueryError);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSummary {
    /// In asset order.
    pub balances: Vec<Balance>,
    /// Index of the account's latest update in this shard.
    pub feed_index: u64,
    /// The largest event number that the account's own keys have used.
    pub highest_number: Option<OrderNumber>,
    pub open_order_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    pub asset: AssetId,
    pub available: Amount,
    /// Reserved by open orders.
    pub reserved: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenOrder {
    pub number: OrderNumber,
    pub pair: PairId,
    pub side: Side,
    /// For a stop order: its take-profit price, or else its limit price, or else its stop price.
    pub price: Price,
    pub open_quantity: Quantity,
    /// The sequence number of the event that placed the order: its time priority.
    pub sequence: Sequence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderStatus {
    /// The number has not executed.
    Unused,
    Open(OpenOrder),
    /// The number has executed and has no open order.
    Closed,
    /// The number can no longer execute. History tells whether it did.
    BelowFloor,
}

/// What a replica signs in answer to a read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadAnswer {
    pub epoch: Epoch,
    pub read: Read,
    pub height: Height,
    pub time: Timestamp,
    /// The shard's latest sequence number at `height`.
    pub sequence: Sequence,
    pub result: Result<QueryResult, QueryError>,
}

impl Statement for ReadAnswer {
    const DOMAIN: SignatureDomain = SignatureDomain::ReadAnswer;
}
