//! Authenticates a TCP connection and then attaches it to its session. A connection without the
//! token therefore changes no sequence number and does not block the client.

use super::framing::{check_fields, find_message_size};
use super::reports::Builder;
use super::session::Session;
use super::{Sessions, tags};
use crate::gateway::Services;
use axum::serve::Listener;
use bytes::{Bytes, BytesMut};
use fixer::fix_utc_timestamp::FIXUTCTimestamp;
use fixer::message::Message;
use fixer::session::{AdminEnum, Connect, FixIn};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::timeout;

const LOGON_TIMEOUT: Duration = Duration::from_secs(10);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const LOGOUT_TIMEOUT: Duration = Duration::from_secs(1);
const QUEUE_CAPACITY: usize = 1024;
const READ_BUFFER_BYTES: usize = 16 * 1024;

type ConnectionResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

struct MessageReader {
    socket: OwnedReadHalf,
    buffer: BytesMut,
}

impl MessageReader {
    /// Returns `None` once the connection is closed.
    async fn read_message(&mut self) -> Result<Option<Bytes>, String> {
        loop {
            if let Some(size) = find_message_size(&self.buffer)? {
                check_fields(&self.buffer[..size])?;
                return Ok(Some(self.buffer.split_to(size).freeze()));
            }
            self.buffer.reserve(READ_BUFFER_BYTES);
            if self.socket.read_buf(&mut self.buffer).await.unwrap_or(0) == 0 {
                return Ok(None);
            }
        }
    }
}

pub(super) async fn accept_connections(
    mut listener: TcpListener,
    services: Arc<Services>,
    sessions: Arc<Sessions>,
) -> ! {
    loop {
        // This method retries after errors such as a lack of file descriptors.
        let (socket, address) = Listener::accept(&mut listener).await;
        let (services, sessions) = (services.clone(), sessions.clone());
        tokio::spawn(async move {
            if let Err(error) = serve_connection(socket, &services, &sessions).await {
                tracing::warn!(%address, %error, "closed a FIX connection");
            }
        });
    }
}

async fn serve_connection(
    socket: TcpStream,
    services: &Services,
    sessions: &Sessions,
) -> ConnectionResult<()> {
    let (socket, mut writer) = socket.into_split();
    let mut reader = MessageReader { socket, buffer: BytesMut::new() };
    let logon = timeout(LOGON_TIMEOUT, reader.read_message()).await;
    let Some(logon_bytes) = logon.map_err(|_| "no Logon arrived")?? else { return Ok(()) };
    let mut logon = Message::new();
    logon.parse_message(&logon_bytes).map_err(|_| "the first message is malformed")?;
    let session = match authenticate_logon(&logon, services, sessions) {
        Ok(session) => session,
        Err(cause) => {
            writer.write_all(&encode_refusal(&logon, cause)).await?;
            return Err(cause.into());
        }
    };

    let (inbound, message_in) = mpsc::channel(QUEUE_CAPACITY);
    let (message_out, outbound) = mpsc::channel(QUEUE_CAPACITY);
    let (err, mut errors) = mpsc::unbounded_channel();
    session.send_command(AdminEnum::Connect(Connect { message_out, message_in, err }))?;
    errors.recv().await.transpose()?;
    let forward_input = async move {
        let mut next = Ok(Some(logon_bytes));
        while let Ok(Some(bytes)) = next {
            let message = FixIn { bytes, receive_time: jiff::Timestamp::now() };
            if inbound.send(message).await.is_err() {
                return Ok(());
            }
            next = reader.read_message().await;
        }
        if let Err(cause) = &next {
            // The Logout must follow the answers to the messages that are still queued.
            drop(inbound.reserve_many(QUEUE_CAPACITY).await);
            session.send_messages([Builder::new("5").add_field(tags::TEXT, cause)]).await?;
            tokio::time::sleep(LOGOUT_TIMEOUT).await;
        }
        ConnectionResult::Ok(next.map(drop)?)
    };
    // The session closes `outbound` once it has ended or has processed all of `inbound`.
    let mut forward_output = std::pin::pin!(write_messages(writer, outbound));
    tokio::select! {
        result = forward_input => result.and(forward_output.await),
        result = &mut forward_output => result,
    }
}

async fn write_messages(
    mut socket: OwnedWriteHalf,
    mut outbound: mpsc::Receiver<Vec<u8>>,
) -> ConnectionResult<()> {
    let mut messages = Vec::new();
    while outbound.recv_many(&mut messages, QUEUE_CAPACITY).await > 0 {
        timeout(WRITE_TIMEOUT, socket.write_all(&messages.concat())).await??;
        messages.clear();
    }
    Ok(())
}

fn authenticate_logon<'a>(
    logon: &Message,
    services: &Services,
    sessions: &'a Sessions,
) -> Result<&'a Session, &'static str> {
    if !logon.is_msg_type_of("A") {
        return Err("the first message must be a Logon");
    }
    let has_header = |tag, value: &str| logon.header.get_bytes(tag).ok() == Some(value.as_bytes());
    let token = logon.body.get_bytes(tags::PASSWORD).unwrap_or_default();
    let principal = (services.clients.authenticate_token(token).ok())
        .filter(|principal| has_header(tags::SENDER_COMP_ID, &principal.name))
        .ok_or("Password(554) is not the token of the client named by SenderCompID(49)")?;
    let session = &*sessions.0[&*principal.name];
    let is_addressed = has_header(tags::TARGET_COMP_ID, &session.id.sender_comp_id);
    is_addressed.then_some(session).ok_or("TargetCompID(56) is not the gateway's fix.comp_id")
}

/// Returns a Logout that belongs to no session.
fn encode_refusal(logon: &Message, cause: &str) -> Vec<u8> {
    let time = FIXUTCTimestamp { time: jiff::Timestamp::now(), precision: Default::default() };
    let mut logout = logon.reverse_route();
    logout.header.set_string(tags::BEGIN_STRING, fixer::BEGIN_STRING_FIX44);
    logout.header.set_string(tags::MSG_TYPE, "5");
    logout.header.set_int(tags::MSG_SEQ_NUM, 1);
    logout.header.set_field(tags::SENDING_TIME, time);
    logout.body.set_string(tags::TEXT, cause);
    logout.build()
}
