//! Anonymous subscribers of the `depth` channel, which measure the age of their data.

use anyhow::{Context, Result, ensure};
use futures_util::{SinkExt, StreamExt, TryStreamExt, stream};
use qcx_client::Pair;
use qcx_workload::driver::{LatencySummary, to_latency_us};
use serde_json::json;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Instant;
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

const MAX_CONCURRENT_HANDSHAKES: usize = 64;
const READ_BUFFER_BYTES: usize = 4096;
/// Each subscriber has its own loopback address, from this one on.
const FIRST_SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

type Socket = WebSocketStream<TcpStream>;

#[derive(clap::Args)]
#[command(next_help_heading = "Market data")]
pub struct SubscriberOptions {
    /// Instead of order latency, measure this many subscribers of one book each, while the SDK
    /// sends --rate events per second
    #[arg(long = "subscribers", value_name = "N")]
    pub subscriber_count: Option<NonZeroU32>,
    /// The subscriptions' interval_ms [default: every update]
    #[arg(long, requires = "subscriber_count")]
    interval_ms: Option<u32>,
    /// The subscriptions' limit on the levels of each side [default: all levels]
    #[arg(long = "levels", value_name = "N", requires = "subscriber_count")]
    level_count: Option<u32>,
}

#[derive(serde::Deserialize)]
struct DepthMessage {
    sequence: u64,
    previous_sequence: Option<u64>,
    time: Option<jiff::Timestamp>,
}

#[derive(Default)]
struct Ages {
    on_arrival_us: Vec<u32>,
    on_replacement_us: Vec<u32>,
}

pub struct AgeSummary {
    pub message_count: usize,
    /// From the matching of a message's last change until the message arrives.
    pub on_arrival: LatencySummary,
    /// From the same time until the next message arrives: the oldest that a subscriber's book gets.
    pub on_replacement: LatencySummary,
}

/// Returns once every subscriber has its snapshot, with the sequence of that snapshot.
pub async fn connect_subscribers(
    address: SocketAddr,
    pairs: &[Pair],
    options: &SubscriberOptions,
) -> Result<Vec<(Socket, u64)>> {
    let connect_subscriber = async |index: u32| {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::from_bits(FIRST_SOURCE_ADDRESS.to_bits() + index), 0).into())?;
        let (url, stream) = (format!("ws://{address}/v1/ws"), socket.connect(address).await?);
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
        let mut socket =
            tokio_tungstenite::client_async_with_config(url, stream, Some(config)).await?.0;
        let mut params =
            json!({"channel": "depth", "pair": pairs[index as usize % pairs.len()].name});
        for (name, value) in [("interval_ms", options.interval_ms), ("limit", options.level_count)]
        {
            value.into_iter().for_each(|value| params[name] = value.into());
        }
        socket.send(json!({"method": "subscribe", "params": params}).to_string().into()).await?;
        let answer = socket.next().await.context("the WebSocket closed")??;
        ensure!(answer.to_text()?.contains("\"result\""), "unexpected answer {answer}");
        let sequence = read_message(&mut socket).await?.sequence;
        Ok((socket, sequence))
    };
    let indexes = stream::iter(0..options.subscriber_count.map_or(0, NonZeroU32::get));
    let results = indexes.map(connect_subscriber);
    results.buffer_unordered(MAX_CONCURRENT_HANDSHAKES).try_collect().await
}

async fn read_message(socket: &mut Socket) -> Result<DepthMessage> {
    loop {
        let message = socket.next().await.context("the WebSocket closed")??;
        if message.is_text() {
            let result = serde_json::from_str(message.to_text()?);
            return result.with_context(|| format!("unexpected message {message}"));
        }
    }
}

async fn record_ages(
    mut socket: Socket,
    mut sequence: u64,
    window: Range<Instant>,
) -> Result<Ages> {
    let (mut ages, mut previous_time) = (Ages::default(), None);
    let read_messages = async {
        loop {
            let message = read_message(&mut socket).await?;
            let has_no_gap = message.previous_sequence.is_none_or(|previous| previous == sequence);
            ensure!(has_no_gap, "update {} does not continue {sequence}", message.sequence);
            sequence = message.sequence;
            let now = jiff::Timestamp::now();
            let to_age_us =
                |time| to_latency_us(now.duration_since(time).try_into().unwrap_or_default());
            if window.contains(&Instant::now()) {
                ages.on_arrival_us.extend(message.time.map(to_age_us));
                ages.on_replacement_us.extend(previous_time.map(to_age_us));
            }
            previous_time = message.time.or(previous_time);
        }
    };
    tokio::time::timeout_at(window.end.into(), read_messages).await.unwrap_or(Ok(()))?;
    ensure!(!ages.on_arrival_us.is_empty(), "a subscriber received no update");
    Ok(ages)
}

/// Reads all messages until `window` ends, and summarizes those that arrive in it.
pub async fn measure_ages(
    sockets: Vec<(Socket, u64)>,
    window: Range<Instant>,
) -> Result<AgeSummary> {
    let readers =
        sockets.into_iter().map(|(socket, sequence)| record_ages(socket, sequence, window.clone()));
    let results = JoinSet::from_iter(readers).join_all().await;
    let ages: Vec<_> = results.into_iter().collect::<Result<_>>()?;
    Ok(AgeSummary {
        message_count: ages.iter().map(|ages| ages.on_arrival_us.len()).sum(),
        on_arrival: ages.iter().flat_map(|ages| ages.on_arrival_us.iter().copied()).collect(),
        on_replacement: ages
            .iter()
            .flat_map(|ages| ages.on_replacement_us.iter().copied())
            .collect(),
    })
}
