//! A minimal client for each interface. Any answer other than a certified outcome is an error.

use super::fixture::Fixture;
use super::load::{AnswerLog, EventQueue, Operation, OperationKind};
use super::venue::Venue;
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, SinkExt, StreamExt};
use qcx_client::{Account, Client, Pair};
use qcx_protocol::event::{Order, Side};
use qcx_protocol::{AccountId, Amount, Price, Quantity};
use serde_json::{Value, json};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::process::{Child, Command};

const PYTHON_ADAPTER: &str = include_str!("adapter.py");

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Interface {
    Sdk,
    Rest,
    Websocket,
    Fix,
    /// One process per account; `python3` must be able to import the `qcx` package
    Python,
}

/// Returns a future that sends the queue's events until the queue closes.
pub async fn open_connection(
    venue: &Venue,
    fixture: &Fixture,
    sdk: &Client,
    interface: Interface,
    account: AccountId,
    queue: EventQueue,
) -> Result<BoxFuture<'static, Result<()>>> {
    let (addresses, read_token) = (&fixture.addresses, || fixture.read_token(account));
    let pairs = venue.pairs.clone();
    Ok(match interface {
        Interface::Sdk => send_by_sdk(venue.open_account(sdk, account)?, pairs, queue).boxed(),
        Interface::Python => {
            send_by_python(start_python(venue, account).await?, pairs, queue).boxed()
        }
        Interface::Rest => {
            send_by_rest(addresses.http_address, read_token()?, pairs, queue).boxed()
        }
        Interface::Websocket => {
            let socket = connect_socket(addresses.http_address).await?;
            send_by_websocket(socket, read_token()?, pairs, queue).boxed()
        }
        Interface::Fix => {
            let socket = connect_socket(addresses.fix_address).await?;
            send_by_fix(socket, account, read_token()?, pairs, queue).boxed()
        }
    })
}

async fn connect_socket(address: SocketAddr) -> Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// The SDK allocates the numbers, so no event waits for the receipt of an earlier one.
async fn send_by_sdk(account: Account, pairs: Vec<Pair>, mut queue: EventQueue) -> Result<()> {
    let (mut results, mut numbers) = (FuturesUnordered::new(), HashMap::new());
    loop {
        tokio::select! {
            Some(Operation { id, pair_index, side, kind }) = queue.events.recv() => {
                let pair = &pairs[pair_index];
                let pending = match kind {
                    OperationKind::Place { price } => {
                        account.place_order(pair, create_order(pair, side, price)?)
                    }
                    OperationKind::Cancel { target } => account.cancel_order(pair, numbers[&target]),
                    OperationKind::Replace { target, price } => {
                        let order = create_order(pair, side, price)?;
                        account.replace_order(pair, numbers[&target], order)
                    }
                };
                numbers.insert(id, pending.number());
                results.push(pending.map(move |result| result.map(|_| id)));
            }
            Some(result) = results.next() => queue.answers.record_answer(result?)?,
            else => return Ok(()),
        }
    }
}

pub fn create_order(pair: &Pair, side: Side, price: u64) -> Result<Order> {
    Ok(Order {
        pair: pair.pair,
        side,
        price: Some(Price(price * Amount::ONE.count_steps(pair.tick_size)?)),
        quantity: Quantity(Amount::ONE.count_steps(pair.lot_size)?),
        time_in_force: Default::default(),
        self_trade: Default::default(),
    })
}

/// Returns once the adapter has connected to the venue.
async fn start_python(venue: &Venue, account: AccountId) -> Result<Child> {
    let mut command = Command::new("python3");
    command.args(["-c", PYTHON_ADAPTER, &venue.pairs[0].name, &account.to_string()]);
    command.arg(&venue.directory).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.kill_on_drop(true).spawn().context("cannot start python3")?;
    let output = child.stdout.as_mut().context("stdout is not a pipe")?;
    output.read_u8().await.context("the Python client has exited")?;
    Ok(child)
}

async fn send_by_python(mut child: Child, pairs: Vec<Pair>, mut queue: EventQueue) -> Result<()> {
    let mut input = child.stdin.take().context("stdin is not a pipe")?;
    let mut lines = BufReader::new(child.stdout.take().context("stdout is not a pipe")?).lines();
    let write_events = async {
        while let Some(Operation { id, pair_index, side, kind }) = queue.events.recv().await {
            let (target, price) = match kind {
                OperationKind::Place { price } => (0, price),
                OperationKind::Cancel { target } => (target, 0),
                OperationKind::Replace { target, price } => (target, price),
            };
            let line = format!("{id} {} {side:?} {target} {price}\n", pairs[pair_index].name);
            input.write_all(line.as_bytes()).await?;
        }
        Ok(())
    };
    let read_answers = async {
        loop {
            let line = lines.next_line().await?.context("the Python client has exited")?;
            queue.answers.record_answer(line.parse()?)?;
        }
    };
    tokio::select! { result = write_events => result, result = read_answers => result }
}

/// Returns the REST body, which is also the `params` of a WebSocket call.
fn encode_parameters(
    Operation { id, pair_index, side, kind }: Operation,
    pairs: &[Pair],
) -> String {
    let (pair, side) = (&pairs[pair_index].name, if side == Side::Buy { "buy" } else { "sell" });
    let fields = format!(r#""client_order_id":"{id}","pair":"{pair}","quantity":"1""#);
    match kind {
        OperationKind::Place { price } => {
            format!(r#"{{{fields},"price":"{price}","side":"{side}"}}"#)
        }
        OperationKind::Cancel { .. } => format!(r#"{{"pair":"{pair}"}}"#),
        OperationKind::Replace { price, .. } => format!(r#"{{{fields},"price":"{price}"}}"#),
    }
}

/// HTTP/1.1 has one request in flight per connection, so the pool grows with the latency.
async fn send_by_rest(
    address: SocketAddr,
    token: String,
    pairs: Vec<Pair>,
    mut queue: EventQueue,
) -> Result<()> {
    let headers = &format!("HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n");
    let pairs = &pairs;
    let send_request = |idle_socket: Option<BufReader<TcpStream>>, operation: Operation| async move {
        let mut socket = match idle_socket {
            Some(socket) => socket,
            None => BufReader::new(connect_socket(address).await?),
        };
        let encode_post = |path: &str| {
            let body = encode_parameters(operation, pairs);
            format!("POST /v1/orders{path} {headers}Content-Length: {}\r\n\r\n{body}", body.len())
        };
        let request = match operation.kind {
            OperationKind::Place { .. } => encode_post(""),
            OperationKind::Cancel { target } => {
                let pair = &pairs[operation.pair_index].name;
                format!("DELETE /v1/orders/client:{target}?pair={pair} {headers}\r\n")
            }
            OperationKind::Replace { target, .. } => {
                encode_post(&format!("/client:{target}/replace"))
            }
        };
        socket.write_all(request.as_bytes()).await?;
        // The body is one line of JSON.
        let mut line = String::new();
        while !line.starts_with('{') {
            line.clear();
            ensure!(socket.read_line(&mut line).await? > 0, "the HTTP connection closed");
        }
        ensure!(line.contains("\"receipt_id\""), "unexpected answer {line}");
        Ok((operation.id, socket))
    };
    let (mut idle_sockets, mut responses) = (Vec::new(), FuturesUnordered::new());
    loop {
        tokio::select! {
            Some(operation) = queue.events.recv() => {
                responses.push(send_request(idle_sockets.pop(), operation));
            }
            Some(response) = responses.next() => {
                let (id, socket) = response?;
                queue.answers.record_answer(id)?;
                idle_sockets.push(socket);
            }
            else => return Ok(()),
        }
    }
}

#[derive(serde::Deserialize)]
struct WebsocketAnswer {
    id: Option<u64>,
    error: Option<Value>,
}

async fn send_by_websocket(
    socket: TcpStream,
    token: String,
    pairs: Vec<Pair>,
    mut queue: EventQueue,
) -> Result<()> {
    let url = format!("ws://{}/v1/ws", socket.peer_addr()?);
    let (mut sink, mut source) = tokio_tungstenite::client_async(url, socket).await?.0.split();
    let write_calls = async {
        let call = json!({"method": "authenticate", "params": {"token": token}});
        sink.send(call.to_string().into()).await?;
        while let Some(operation) = queue.events.recv().await {
            let method = match operation.kind {
                OperationKind::Place { .. } => r#""place_order""#.to_owned(),
                OperationKind::Cancel { target } => {
                    format!(r#""cancel_order","order":"client:{target}""#)
                }
                OperationKind::Replace { target, .. } => {
                    format!(r#""replace_order","order":"client:{target}""#)
                }
            };
            let (id, params) = (operation.id, encode_parameters(operation, &pairs));
            sink.feed(format!(r#"{{"id":{id},"method":{method},"params":{params}}}"#).into())
                .await?;
            if queue.events.is_empty() {
                sink.flush().await?;
            }
        }
        Ok(())
    };
    let read_answers = async {
        loop {
            let message = source.next().await.context("the WebSocket closed")??;
            if message.is_text() {
                let WebsocketAnswer { id, error } = serde_json::from_str(message.to_text()?)?;
                let is_certified = error.is_none_or(|error| error["code"] == "rejected");
                ensure!(is_certified, "unexpected answer {message}");
                id.into_iter().try_for_each(|id| queue.answers.record_answer(id))?;
            }
        }
    };
    tokio::select! { result = write_calls => result, result = read_answers => result }
}

async fn send_by_fix(
    socket: TcpStream,
    account: AccountId,
    token: String,
    pairs: Vec<Pair>,
    mut queue: EventQueue,
) -> Result<()> {
    let (reader, writer) = socket.into_split();
    let mut writer = BufWriter::new(writer);
    let write_requests = async {
        let (mut message_type, mut fields) = ('A', format!("98=0|108=3600|141=Y|554={token}"));
        for sequence in 1u64.. {
            let time = jiff::Timestamp::now().strftime("%Y%m%d-%H:%M:%S").to_string();
            let header = format!("35={message_type}|34={sequence}|49=account-{account}|52={time}");
            writer
                .write_all(encode_fix_message(&format!("{header}|56=QCX|{fields}|")).as_bytes())
                .await?;
            if queue.events.is_empty() {
                writer.flush().await?;
            }
            let Some(Operation { id, pair_index, side, kind }) = queue.events.recv().await else {
                break;
            };
            let (pair, side) = (&pairs[pair_index].name, if side == Side::Buy { 1 } else { 2 });
            let order = format!("11={id}|55={pair}|54={side}");
            (message_type, fields) = match kind {
                OperationKind::Place { price } => ('D', format!("{order}|40=2|44={price}|38=1")),
                OperationKind::Cancel { target } => ('F', format!("{order}|41={target}")),
                OperationKind::Replace { target, price } => {
                    ('G', format!("{order}|41={target}|40=2|44={price}|38=1"))
                }
            };
        }
        Ok(())
    };
    let read_answers = read_fix_answers(BufReader::new(reader), &queue.answers);
    tokio::select! { result = write_requests => result, result = read_answers => result }
}

fn encode_fix_message(body: &str) -> String {
    let message = format!("8=FIX.4.4|9={}|{body}", body.len()).replace('|', "\x01");
    format!("{message}10={:03}\x01", message.bytes().fold(0, u8::wrapping_add))
}

async fn read_fix_answers(mut reader: BufReader<OwnedReadHalf>, answers: &AnswerLog) -> Result<()> {
    let mut bytes = Vec::new();
    loop {
        let field_start = bytes.len();
        ensure!(reader.read_until(1, &mut bytes).await? > 0, "the FIX connection closed");
        if !bytes[field_start..].starts_with(b"10=") {
            continue;
        }
        let message = str::from_utf8(&bytes)?;
        let [message_type, exec_type, id, transact_time] = ["35=", "150=", "11=", "60="]
            .map(|prefix| message.split('\x01').find_map(|field| field.strip_prefix(prefix)));
        match (message_type, exec_type, id, transact_time) {
            // A TestRequest only asks to confirm reports.
            (Some("A" | "1"), ..) | (_, Some("F"), ..) => {}
            // Self-trade prevention removed a resting order.
            (_, Some("4"), ..) if !message.contains("\x0141=") => {}
            // Only a certified outcome has a TransactTime.
            (_, _, Some(id), Some(_)) => answers.record_answer(id.parse()?)?,
            _ => bail!("unexpected answer {}", message.replace('\x01', "|")),
        }
        bytes.clear();
    }
}
