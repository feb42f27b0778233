//! The cases whose input goes to an HTTP server: a gateway, or the nodes' status servers.

use super::case::{Case, GATEWAY_PROBE, PAIR, SENDER};
use crate::commands::gateway::fixture::Fixture;
use crate::testbed::Testbed;
use anyhow::{Result, ensure};
use futures_util::{SinkExt, StreamExt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use serde_json::{Value, json};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const FLOOD_DURATION: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);
/// The open files that this process needs besides the connections of a case.
const RESERVED_FILE_COUNT: u64 = 1024;

#[derive(Serialize)]
pub struct HttpReport {
    /// The longest wait of another client of the server, which connects for each request.
    pub max_probe_wait_ms: f64,
    /// What the expensive client has read.
    pub received_bytes: u64,
    pub gateway_memory_bytes: Option<u64>,
}

#[derive(Clone)]
struct HttpClient {
    address: SocketAddr,
    token: String,
    received_bytes: Arc<AtomicU64>,
}

impl HttpClient {
    fn new(address: SocketAddr, token: String) -> Self {
        Self { address, token, received_bytes: Arc::default() }
    }

    /// Reads the whole response, and returns whether its status is a success.
    async fn send_request(&self, method_and_path: &str, body: &str) -> Result<bool> {
        let (Self { address, token, .. }, size) = (self, body.len());
        let request = format!(
            "{method_and_path} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n\
             Connection: close\r\nContent-Length: {size}\r\n\r\n{body}"
        );
        let (mut socket, mut prefix) = (TcpStream::connect(address).await?, [0; 10]);
        socket.write_all(request.as_bytes()).await?;
        socket.read_exact(&mut prefix).await?;
        let size = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await?;
        self.received_bytes.fetch_add(size, Relaxed);
        Ok(&prefix == b"HTTP/1.1 2")
    }

    /// Asks for the whole list, which the gateway refuses, and then for as many pages as it fills.
    async fn list_orders(&self) -> Result<()> {
        self.send_request("GET /v1/orders", "").await?;
        for _ in 0..10 {
            self.send_request("GET /v1/orders?limit=10000", "").await?;
        }
        Ok(())
    }

    /// Opens a WebSocket, subscribes with `params` and reads until the gateway closes it.
    async fn read_channel(&self, params: Value) -> Result<()> {
        let url = format!("ws://{}/v1/ws", self.address);
        let socket = TcpStream::connect(self.address).await?;
        let mut socket = tokio_tungstenite::client_async(url, socket).await?.0;
        for call in [
            json!({"method": "authenticate", "params": {"token": self.token}}),
            json!({"method": "subscribe", "params": params}),
        ] {
            socket.send(call.to_string().into()).await?;
        }
        while let Some(message) = socket.next().await {
            self.received_bytes.fetch_add(message?.len() as u64, Relaxed);
        }
        Ok(())
    }

    /// Returns the milliseconds until a request succeeds, or infinity after `PROBE_TIMEOUT`.
    async fn measure_wait(&self, method_and_path: &str, body: &str) -> f64 {
        let started_at = Instant::now();
        let attempts = async {
            while !self.send_request(method_and_path, body).await.unwrap_or(false) {
                sleep(PROBE_INTERVAL).await;
            }
            1000.0 * started_at.elapsed().as_secs_f64()
        };
        timeout(PROBE_TIMEOUT, attempts).await.unwrap_or(f64::INFINITY)
    }

    /// Returns the longest wait during `FLOOD_DURATION`. Requests are numbered from 1.
    async fn run_probe(&self, method_and_path: &str, create_body: impl Fn(u64) -> String) -> f64 {
        let (started_at, mut max_wait_ms) = (Instant::now(), 0.0_f64);
        for number in (1..).take_while(|_| started_at.elapsed() < FLOOD_DURATION) {
            let wait_ms = self.measure_wait(method_and_path, &create_body(number)).await;
            max_wait_ms = max_wait_ms.max(wait_ms);
            sleep(PROBE_INTERVAL).await;
        }
        max_wait_ms
    }
}

fn set_open_file_limit(limit: Option<u64>) -> Result<()> {
    Ok(setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })?)
}

async fn flood_status_servers(addresses: &[SocketAddr], scale: u64) -> Result<HttpReport> {
    let mut connections = JoinSet::<Result<()>>::new();
    for &address in addresses {
        connections.spawn(async move {
            let requests = format!("GET /metrics HTTP/1.1\r\nHost: {address}\r\n\r\n").repeat(100);
            let mut sockets = Vec::new();
            for _ in 0..400 * scale {
                let mut socket = TcpStream::connect(address).await?;
                // The server may already have closed the connection.
                let _ = socket.write_all(requests.as_bytes()).await;
                sockets.push(socket);
            }
            std::future::pending().await
        });
    }
    let probe = HttpClient::new(addresses[0], String::new());
    let max_probe_wait_ms = probe.run_probe("GET /ready", |_| String::new()).await;
    connections.try_join_next().transpose()?.transpose()?;
    Ok(HttpReport { max_probe_wait_ms, received_bytes: 0, gateway_memory_bytes: None })
}

/// `pair_names` are those of `PAIR` and of the pair of `GATEWAY_PROBE`.
async fn flood_gateway(
    directory: &std::path::Path,
    [pair_name, probe_pair_name]: [String; 2],
    case: Case,
    scale: u64,
) -> Result<HttpReport> {
    let (connection_count, subscription) = match case {
        Case::GatewaySubscriptions => (500, Some(json!({"channel": "orders", "pair": pair_name}))),
        Case::GatewayReplays => (100, Some(json!({"channel": "account", "after": {"0": 0}}))),
        Case::GatewayConnections => (1500, Some(json!({"channel": "bbo", "pair": pair_name}))),
        _ => (40, None),
    };
    if case == Case::GatewayConnections {
        // The gateway inherits the limit, so its listener holds fewer connections than the case opens.
        set_open_file_limit(Some(connection_count * scale + RESERVED_FILE_COUNT))?;
    }
    let gateway = Fixture::start(directory, &[SENDER, GATEWAY_PROBE.0], &[]).await?;
    let address = gateway.addresses.http_address;
    let sender = HttpClient::new(address, gateway.read_token(SENDER)?);
    let probe = HttpClient::new(address, gateway.read_token(GATEWAY_PROBE.0)?);
    let create_order = |pair_name: &str, number: u64| {
        let order = json!({
            "client_order_id": number.to_string(), "pair": pair_name, "side": "sell",
            "price": "1", "quantity": "1", "time_in_force": "ioc",
        });
        order.to_string()
    };
    // The gateway answers an order once it has read the account's feed.
    for (client, pair_name) in [(&sender, &pair_name), (&probe, &probe_pair_name)] {
        let wait_ms = client.measure_wait("POST /v1/orders", &create_order(pair_name, 0)).await;
        ensure!(wait_ms.is_finite(), "the gateway accepted no order for {PROBE_TIMEOUT:?}");
    }
    // The gateway may refuse or close any of these connections, so their results are ignored.
    let mut connections = JoinSet::new();
    for _ in 0..connection_count * scale {
        let (client, subscription) = (sender.clone(), subscription.clone());
        let book_request = format!("GET /v1/markets/{pair_name}/book?limit=1000000");
        connections.spawn(async move {
            match subscription {
                Some(params) => client.read_channel(params).await,
                None if case == Case::GatewayBooks => {
                    client.send_request(&book_request, "").await.map(drop)
                }
                None => client.list_orders().await,
            }
        });
    }
    let create_body = |number| create_order(&probe_pair_name, number);
    Ok(HttpReport {
        max_probe_wait_ms: probe.run_probe("POST /v1/orders", create_body).await,
        received_bytes: sender.received_bytes.load(Relaxed),
        gateway_memory_bytes: Some(gateway.read_peak_memory()?),
    })
}

pub fn start_http_flood(
    testbed: &Testbed,
    case: Case,
    scale: u64,
) -> Result<JoinHandle<Result<HttpReport>>> {
    set_open_file_limit(getrlimit(Resource::Nofile).maximum)?;
    let (cluster, runtime) = (&testbed.cluster, tokio::runtime::Runtime::new()?);
    if case == Case::StatusConnections {
        let addresses = Vec::from_iter(cluster.nodes.iter().map(|node| node.info.status_address));
        let run_flood = move || runtime.block_on(flood_status_servers(&addresses, scale));
        return Ok(std::thread::spawn(run_flood));
    }
    let directory = cluster.directory.clone();
    for account in [SENDER, GATEWAY_PROBE.0] {
        let path = directory.join(format!("keys/account-{account}.key"));
        testbed.derive_key_file(account)?.save(&path)?;
    }
    let pair_names =
        [PAIR, GATEWAY_PROBE.1].map(|pair| cluster.genesis.markets[pair.0 as usize].name.clone());
    let run_flood = move || runtime.block_on(flood_gateway(&directory, pair_names, case, scale));
    Ok(std::thread::spawn(run_flood))
}
