//! The isolation cases, and the rows that each sends through the SDK.

use crate::generator::{Profile, ProfileName, create_listing};
use qcx_protocol::event::Side;
use qcx_protocol::*;
use qcx_workload::*;
use serde::Serialize;
use std::time::Duration;

pub const SENDER: AccountId = AccountId(1);
/// The pair that `SENDER` uses, and its shard.
pub const PAIR: PairId = PairId(0);
pub const SHARD: ShardId = ShardId(0);
pub const PRICE: Price = Price(1);
/// The account and pair of the probe in `SHARD`, then of the probe in the other shard.
pub const PROBES: [(AccountId, PairId); 2] =
    [(AccountId(1001), PairId(2)), (AccountId(1002), PairId(1))];
/// The account and pair of the probe that trades through the gateway.
pub const GATEWAY_PROBE: (AccountId, PairId) = (AccountId(1003), PairId(1));
const FIRST_COLLUDER: AccountId = AccountId(2000);
/// When the expensive input begins.
const START_TIME: Duration = Duration::from_secs(3);
const MIN_DURATION_US: i64 = 8_000_000;
/// For each further multiple of the clients.
const RECONNECT_DURATION_US: i64 = 4_000_000;
/// Includes the start of the gateway.
const GATEWAY_DURATION_US: i64 = 10_000_000;
const PROBE_INTERVAL_US: usize = 5_000;
/// A larger preload is divided among accounts, which keeps each below the open-order limit.
const ORDERS_PER_ACCOUNT: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// 10,000 fok orders against the sender's own 30,000 orders
    SelfCrossingFok,
    /// 2,560 oversized fok orders against 270,000 levels
    OversizedFok,
    /// 100 accounts each send 4 fok orders that fail at the last of 270,000 levels
    ColludingFok,
    /// One account places 5,000,000 orders at 250,000/s
    OpenOrders,
    /// 4,096 book_orders reads whose cursor is the end of a level of 500,000 orders
    BookReads,
    /// 4,096 depth reads of 10,000 levels each
    DepthReads,
    /// 16 connections each send 4,096 reads with the largest min_height, and close
    WaitingReads,
    /// 32 connections each send 256 lookups of the market feed of 1,000,000 orders
    Lookups,
    /// 400 connections to each status server each request /metrics 100 times, and do not read
    StatusConnections,
    /// 16 connections each send 100,000 pings
    Pings,
    /// 16 connections each log in 1,000 new keys
    Logins,
    /// 16 connections each send 5,000 requests without a login
    AnonymousRequests,
    /// A cancel_all of 100,000 orders, whose key is logged in on 100 connections per node
    SharedKey,
    /// An operator sends compact proposals of 2,000,000 and of 8,192 unknown digests
    IncompleteProposal,
    /// An operator relays 1,200 requests at the expiry limit, and then lowers its clock
    ExpiryLimit,
    /// 40 requests to a gateway for a list of 100,000 open orders
    GatewayOrderLists,
    /// 40 requests to a gateway for a whole book of 270,000 levels
    GatewayBooks,
    /// 500 subscriptions to the orders of a book of 100,000 orders
    GatewaySubscriptions,
    /// 100 replays of an account feed of 100,000 orders
    GatewayReplays,
    /// One token opens 1,500 WebSockets, which is more than the gateway's listener holds
    GatewayConnections,
    /// A cancel_all of 100,000 orders, with 1,000 subscribers per node that do not read
    MassCancel,
    /// 14,000 clients reconnect to a restarted node
    Reconnects,
}

fn create_order(time_us: i64, account: AccountId, pair: PairId, number: u64) -> Row {
    let row = Row::new(time_us, account, pair, RowAction::Place, OrderNumber(number));
    Row { side: Side::Sell, price: PRICE, quantity: Quantity(1), ..row }
}

impl Case {
    pub fn has_faulty_peer(self) -> bool {
        matches!(self, Self::IncompleteProposal | Self::ExpiryLimit)
    }

    pub fn has_gateway(self) -> bool {
        use Case::*;
        matches!(
            self,
            GatewayOrderLists
                | GatewayBooks
                | GatewaySubscriptions
                | GatewayReplays
                | GatewayConnections
        )
    }

    /// When the case opens its connections, or starts its gateway.
    pub fn get_connect_time(self) -> Duration {
        let is_early = self.has_gateway() || matches!(self, Self::MassCancel | Self::SharedKey);
        if is_early { Duration::ZERO } else { START_TIME }
    }

    fn create_rows(self, scale: u64) -> Vec<Row> {
        let start_us = START_TIME.as_micros() as i64;
        let preload_count = match self {
            Self::SelfCrossingFok => 30_000,
            Self::OversizedFok | Self::ColludingFok | Self::DepthReads | Self::GatewayBooks => {
                270_000
            }
            Self::BookReads => 500_000,
            Self::Lookups => 1_000_000,
            Self::SharedKey
            | Self::GatewayOrderLists
            | Self::GatewaySubscriptions
            | Self::GatewayReplays => ORDERS_PER_ACCOUNT,
            Self::MassCancel => ORDERS_PER_ACCOUNT * scale,
            _ => 0,
        };
        let mut rows = Vec::from_iter((0..preload_count).map(|index| {
            let account = SENDER.0 + index / ORDERS_PER_ACCOUNT;
            let row = create_order(PRELOAD_TIME_US, AccountId(account), PAIR, index);
            match self {
                Self::OversizedFok | Self::ColludingFok | Self::DepthReads | Self::GatewayBooks => {
                    Row { account: AccountId(account + 1), price: Price(PRICE.0 + index), ..row }
                }
                _ => row,
            }
        }));
        match self {
            Self::ColludingFok => rows.extend((0..400 * scale).map(|index| Row {
                side: Side::Buy,
                price: Price(preload_count - 1),
                quantity: Quantity(preload_count),
                time_in_force: RowTimeInForce::Fok,
                ..create_order(start_us, AccountId(FIRST_COLLUDER.0 + index / 4), PAIR, index)
            })),
            Self::OpenOrders => rows.extend(
                (0..5_000_000 * scale)
                    .map(|index| create_order(start_us + 4 * index as i64, SENDER, PAIR, index)),
            ),
            Self::MassCancel | Self::SharedKey => {
                rows.extend((0..preload_count / ORDERS_PER_ACCOUNT).map(|index| {
                    let (account, number) =
                        (AccountId(SENDER.0 + index), OrderNumber(preload_count));
                    Row::new(start_us, account, PAIR, RowAction::CancelAll, number)
                }))
            }
            _ => {}
        }
        rows
    }

    pub fn create_workload(self, scale: u64) -> Workload {
        let listing =
            create_listing(&Profile { shard_count: 2, pair_count: 3, ..ProfileName::Small.into() });
        let mut rows = self.create_rows(scale);
        let min_end_us = match self {
            Self::Reconnects => MIN_DURATION_US + RECONNECT_DURATION_US * (scale as i64 - 1),
            _ if self.has_gateway() => GATEWAY_DURATION_US,
            _ => MIN_DURATION_US,
        };
        let end_us = rows.last().map_or(0, |row| row.time_us).max(min_end_us);
        for (time_us, number) in (0..end_us).step_by(PROBE_INTERVAL_US).zip(0..) {
            rows.extend(PROBES.map(|(account, pair)| Row {
                time_in_force: RowTimeInForce::Ioc,
                ..create_order(time_us, account, pair, number)
            }));
        }
        rows.sort_by_key(|row| row.time_us);
        let mut traders = std::collections::BTreeSet::from([(SENDER, PAIR), GATEWAY_PROBE]);
        traders.extend(rows.iter().map(|row| (row.account, row.pair)));
        let deposits = traders.into_iter().flat_map(|(account, pair)| {
            let (market, amount) =
                (&listing.markets[pair.0 as usize], Amount::from_integer(1 << 30));
            [market.base, market.quote].map(|asset| Deposit {
                account,
                shard: market.shard,
                asset,
                amount,
            })
        });
        let mut workload = Workload { deposits: deposits.collect(), listing, rows };
        workload.update_expected_loads();
        workload
    }
}
