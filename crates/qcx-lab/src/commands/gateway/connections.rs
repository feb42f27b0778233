//! A minimal client for each interface. Any answer other than a certified outcome is an error.

use super::fixture::{Fixture, PAIR_NAME};
use super::load::{AnswerLog, EventQueue, Operation};
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, SinkExt, StreamExt};
use qcx_client::{Account, Client, Pair};
use qcx_protocol::event::{Action, Event, Order, Side};
use qcx_protocol::{AccountId, Amount, OrderNumber, Price, Quantity};
use serde_json::{Value, json};
use std::net::SocketAddr;
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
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
    fixture: &Fixture,
    sdk: &Client,
    interface: Interface,
    account: AccountId,
    queue: EventQueue,
) -> Result<BoxFuture<'static, Result<()>>> {
    let (addresses, read_token) = (&fixture.addresses, || fixture.read_token(account));
    Ok(match interface {
        Interface::Sdk => {
            let pair = sdk.find_pair(PAIR_NAME).await?;
            send_by_sdk(fixture.open_account(sdk, account)?, pair, queue).boxed()
        }
        Interface::Python => send_by_python(start_python(fixture, account).await?, queue).boxed(),
        Interface::Rest => send_by_rest(addresses.http_address, read_token()?, queue).boxed(),
        Interface::Websocket => {
            send_by_websocket(connect_socket(addresses.http_address).await?, read_token()?, queue)
                .boxed()
        }
        Interface::Fix => {
            send_by_fix(connect_socket(addresses.fix_address).await?, account, read_token()?, queue)
                .boxed()
        }
    })
}

async fn connect_socket(address: SocketAddr) -> Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

async fn send_by_sdk(account: Account, pair: Pair, mut queue: EventQueue) -> Result<()> {
    let mut results = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some((id, operation)) = queue.events.recv() => {
                let event = Event::new(OrderNumber(id), create_action(&pair, operation)?);
                results.push(account.submit_event(pair.shard, event));
            }
            Some(result) = results.next() => queue.answers.record_answer(result?.event().number.0)?,
            else => return Ok(()),
        }
    }
}

fn create_action(pair: &Pair, operation: Operation) -> Result<Action> {
    Ok(match operation {
        Operation::Place { side, price } => Action::Place(Order {
            pair: pair.pair,
            side,
            price: Some(Price(price * Amount::ONE.count_steps(pair.tick_size)?)),
            quantity: Quantity(Amount::ONE.count_steps(pair.lot_size)?),
            time_in_force: Default::default(),
            self_trade: Default::default(),
        }),
        Operation::Cancel { target, .. } => {
            Action::Cancel { pair: pair.pair, target: OrderNumber(target) }
        }
    })
}

/// Returns once the adapter has connected to the venue.
async fn start_python(fixture: &Fixture, account: AccountId) -> Result<Child> {
    let mut command = Command::new("python3");
    command.args(["-c", PYTHON_ADAPTER, PAIR_NAME, &account.to_string()]);
    command.arg(&fixture.cluster_directory).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.kill_on_drop(true).spawn().context("cannot start python3")?;
    let output = child.stdout.as_mut().context("stdout is not a pipe")?;
    output.read_u8().await.context("the Python client has exited")?;
    Ok(child)
}

async fn send_by_python(mut child: Child, mut queue: EventQueue) -> Result<()> {
    let mut input = child.stdin.take().context("stdin is not a pipe")?;
    let mut lines = BufReader::new(child.stdout.take().context("stdout is not a pipe")?).lines();
    let write_events = async {
        while let Some((id, operation)) = queue.events.recv().await {
            let line = match operation {
                Operation::Place { side, price } => format!("{id} {side:?} {price}\n"),
                Operation::Cancel { target, .. } => format!("{id} Cancel {target}\n"),
            };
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

fn describe_order(id: u64, side: Side, price: u64) -> Value {
    let (id, price) = (id.to_string(), price.to_string());
    json!({"client_order_id": id, "pair": PAIR_NAME, "side": side, "price": price, "quantity": "1"})
}

/// HTTP/1.1 has one request in flight per connection, so the pool grows with the latency.
async fn send_by_rest(address: SocketAddr, token: String, mut queue: EventQueue) -> Result<()> {
    let headers = &format!("HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n");
    let send_request = |idle_socket: Option<BufReader<TcpStream>>, id, operation| async move {
        let mut socket = match idle_socket {
            Some(socket) => socket,
            None => BufReader::new(connect_socket(address).await?),
        };
        let request = match operation {
            Operation::Place { side, price } => {
                let body = describe_order(id, side, price).to_string();
                format!("POST /v1/orders {headers}Content-Length: {}\r\n\r\n{body}", body.len())
            }
            Operation::Cancel { target, .. } => {
                format!("DELETE /v1/orders/client:{target} {headers}\r\n")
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
        Ok((id, socket))
    };
    let (mut idle_sockets, mut responses) = (Vec::new(), FuturesUnordered::new());
    loop {
        tokio::select! {
            Some((id, operation)) = queue.events.recv() => {
                responses.push(send_request(idle_sockets.pop(), id, operation));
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

async fn send_by_websocket(socket: TcpStream, token: String, mut queue: EventQueue) -> Result<()> {
    let url = format!("ws://{}/v1/ws", socket.peer_addr()?);
    let (mut sink, mut source) = tokio_tungstenite::client_async(url, socket).await?.0.split();
    let write_calls = async {
        let mut call = json!({"method": "authenticate", "params": {"token": token}});
        loop {
            sink.send(call.to_string().into()).await?;
            call = match queue.events.recv().await {
                Some((id, Operation::Place { side, price })) => {
                    let params = describe_order(id, side, price);
                    json!({"id": id, "method": "place_order", "params": params})
                }
                Some((id, Operation::Cancel { target, .. })) => {
                    json!({"id": id, "method": "cancel_order", "order": format!("client:{target}")})
                }
                None => return Ok(()),
            };
        }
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
    mut queue: EventQueue,
) -> Result<()> {
    let (reader, mut writer) = socket.into_split();
    let encode_side = |side| if side == Side::Buy { 1 } else { 2 };
    let write_requests = async {
        let (mut message_type, mut fields) = ('A', format!("98=0|108=3600|141=Y|554={token}"));
        for sequence in 1u64.. {
            let time = jiff::Timestamp::now().strftime("%Y%m%d-%H:%M:%S").to_string();
            let header = format!("35={message_type}|34={sequence}|49=account-{account}|52={time}");
            writer
                .write_all(encode_fix_message(&format!("{header}|56=QCX|{fields}|")).as_bytes())
                .await?;
            (message_type, fields) = match queue.events.recv().await {
                Some((id, Operation::Place { side, price })) => {
                    let side = encode_side(side);
                    ('D', format!("11={id}|55={PAIR_NAME}|54={side}|40=2|44={price}|38=1"))
                }
                Some((id, Operation::Cancel { target, side })) => {
                    ('F', format!("11={id}|41={target}|55={PAIR_NAME}|54={}", encode_side(side)))
                }
                None => break,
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
