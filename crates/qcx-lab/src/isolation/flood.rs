//! The messages that a case sends on connections of its own, without the SDK's pacing and retries.

use super::case::{Case, PAIR, PRICE, SENDER, SHARD};
use crate::testbed::Testbed;
use crate::testbed::raw_client::RawClient;
use anyhow::Result;
use qcx_protocol::event::Side;
use qcx_protocol::message::{ClientMessage, Lookup, NodeMessage};
use qcx_protocol::query::{MAX_QUERY_ROWS, Query, Read};
use qcx_protocol::request::{MAX_EVENTS_PER_REQUEST, Request};
use qcx_protocol::*;
use qcx_transport::Clock;
use qcx_workload::{Row, RowAction, RowTimeInForce};
use rayon::prelude::*;
use std::thread::JoinHandle;
use std::time::Duration;

const READ_COUNT: u64 = 4096;
const LOGIN_COUNT: u64 = 1000;
/// The real sender would have its own machine, so its threads yield to the nodes and probes.
const NICE_VALUE: i32 = 19;
const MAX_THREAD_COUNT: usize = 128;
/// Above the numbers of the preload.
const FIRST_NUMBER: u64 = 1 << 32;

fn create_reads(count: u64, min_height: Height, query: Query) -> Vec<ClientMessage> {
    let read = Read { shard: SHARD, min_height, min_time: Timestamp::ZERO, query };
    (0..count).map(|call| ClientMessage::Read { call, read: read.clone() }).collect()
}

fn create_lookup(first_index: u64) -> ClientMessage {
    let lookup = Lookup::MarketFeed { shard: SHARD, first_index };
    ClientMessage::Lookup { call: first_index, lookup }
}

/// Signs `count` market buys of `quantity`.
fn create_fok_orders(
    count: u64,
    quantity: Quantity,
    cluster_id: &Digest,
    key: &SecretKey,
) -> Result<Vec<ClientMessage>> {
    let events = Vec::from_iter((0..count).map(|index| {
        let row = Row::new(0, SENDER, PAIR, RowAction::Place, OrderNumber(FIRST_NUMBER + index));
        Row { quantity, time_in_force: RowTimeInForce::Fok, ..row }.to_event()
    }));
    let expires_at = Clock::start().now() + Duration::from_secs(9);
    let messages = events.chunks(MAX_EVENTS_PER_REQUEST).map(|events| {
        let request = Request {
            shard: SHARD,
            account: SENDER,
            key: key.public_key(),
            after: None,
            expires_at,
            events: events.to_vec(),
            approvals: Vec::new(),
        };
        Ok(ClientMessage::Submit(SignedRequest::sign(request, cluster_id, key)?))
    });
    messages.collect()
}

/// The thread returns the connections that stay open.
pub fn start_flood(
    testbed: &Testbed,
    case: Case,
    scale: u64,
) -> Result<JoinHandle<Result<Vec<RawClient>>>> {
    let (genesis, topology) = (testbed.cluster.genesis.clone(), testbed.client_topology.clone());
    let (cluster_id, key) = (genesis.compute_cluster_id(), testbed.derive_account_key(SENDER)?);
    let after = Some((PRICE, Sequence::MAX));
    let last_page = Query::BookOrders { pair: PAIR, side: Side::Sell, after, max_count: 1 };
    let depth = Query::Depth { pair: PAIR, max_levels: MAX_QUERY_ROWS };
    let (connection_count, mut messages) = match case {
        Case::SelfCrossingFok => {
            (1, create_fok_orders(10_000 * scale, Quantity(1), &cluster_id, &key)?)
        }
        Case::OversizedFok => {
            (1, create_fok_orders(2_560 * scale, Quantity(1 << 30), &cluster_id, &key)?)
        }
        Case::BookReads => (1, create_reads(READ_COUNT * scale, 0, last_page)),
        Case::DepthReads => (1, create_reads(READ_COUNT * scale, 0, depth)),
        Case::WaitingReads => (16 * scale, create_reads(READ_COUNT, Height::MAX, Query::Markets)),
        Case::MassCancel => {
            (1000, vec![ClientMessage::SubscribeMarket { shard: SHARD, is_enabled: true }])
        }
        Case::Lookups => (32 * scale, (1..=256).map(create_lookup).collect()),
        Case::Pings => (16 * scale, vec![ClientMessage::Ping { call: 1 }; 100_000]),
        Case::Logins => (16 * scale, Vec::new()),
        Case::AnonymousRequests => {
            let request = create_fok_orders(1, Quantity(1), &cluster_id, &key)?.remove(0);
            (16 * scale, vec![request; 5000])
        }
        Case::SharedKey => (100 * scale, Vec::new()),
        _ => (0, Vec::new()),
    };
    let needs_login = matches!(case, Case::SelfCrossingFok | Case::OversizedFok | Case::SharedKey);
    messages.push(ClientMessage::Ping { call: 0 });
    Ok(std::thread::spawn(move || {
        let frames = Vec::from_iter(messages.iter().map(codec::encode));
        let nodes = Vec::from_iter((0..connection_count).flat_map(|_| &topology.nodes));
        // Each thread waits for one connection's answers.
        let thread_count = nodes.len().clamp(1, MAX_THREAD_COUNT);
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .start_handler(|_| _ = rustix::process::nice(NICE_VALUE))
            .build()?;
        let clients = nodes.into_par_iter().map(|node| {
            let mut client = RawClient::connect(&genesis, node)?;
            if needs_login {
                client.queue_login(&cluster_id, &key)?;
            }
            for _ in 0..if case == Case::Logins { LOGIN_COUNT } else { 0 } {
                client.queue_login(&cluster_id, &SecretKey::from_seed(&rand::random()))?;
            }
            frames.iter().try_for_each(|frame| client.connection.queue_frame(frame))?;
            // A node may answer a flood by closing the connection, so an error only ends the wait.
            while client
                .receive_message()
                .is_ok_and(|reply| !matches!(reply, NodeMessage::Pong { call: 0, .. }))
            {
            }
            Ok((case != Case::WaitingReads).then_some(client))
        });
        pool.install(|| clients.filter_map(Result::transpose).collect())
    }))
}
