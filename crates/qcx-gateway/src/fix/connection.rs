//! Authenticates a TCP connection and then attaches it to its session. A connection without the
//! token therefore changes no sequence number and does not block the client.

use super::framing::{check_fields, find_message_size};
use super::message_store::MessageStore;
use super::reports::{Builder, set_sending_time};
use super::resend::Resend;
use super::session::{QUEUE_CAPACITY, Session};
use super::{Sessions, tags};
use crate::gateway::Services;
use crate::listener::{Listener, Socket};
use bytes::{Bytes, BytesMut};
use fixer::message::Message;
use fixer::session::FixIn;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter, ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::time::timeout;

const LOGON_TIMEOUT: Duration = Duration::from_secs(10);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const LOGOUT_TIMEOUT: Duration = Duration::from_secs(1);
const READ_BUFFER_BYTES: usize = 16 * 1024;

type ConnectionResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

struct MessageReader {
    socket: ReadHalf<Socket>,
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
    listener: Listener,
    services: Arc<Services>,
    sessions: Arc<Sessions>,
) -> ! {
    let serve = |socket, address| async move {
        if let Err(error) = serve_connection(socket, &services, &sessions).await {
            tracing::warn!(%address, %error, "closed a FIX connection");
        }
    };
    listener.serve_connections(serve).await
}

async fn serve_connection(
    socket: Socket,
    services: &Services,
    sessions: &Sessions,
) -> ConnectionResult<()> {
    let (socket, mut writer) = tokio::io::split(socket);
    let mut reader = MessageReader { socket, buffer: BytesMut::new() };
    let logon = timeout(LOGON_TIMEOUT, reader.read_message()).await;
    let Some(logon_bytes) = logon.map_err(|_| "no Logon arrived")?? else { return Ok(()) };
    let mut logon = Message::new();
    logon.parse_message(&logon_bytes).map_err(|_| "the first message is malformed")?;
    let session = match authenticate_logon(&logon, services, sessions) {
        Ok(session) => session,
        Err(cause) => {
            writer.write_all(&encode_refusal(&logon, cause)).await?;
            writer.shutdown().await?;
            return Err(cause.into());
        }
    };

    let (inbound, outbound) = session.connect_engine().await?;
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
    let mut forward_output = std::pin::pin!(write_messages(writer, outbound, &session.store));
    tokio::select! {
        result = forward_input => result.and(forward_output.await),
        result = &mut forward_output => result,
    }
}

async fn write_messages(
    socket: WriteHalf<Socket>,
    mut outbound: mpsc::Receiver<Vec<u8>>,
    store: &MessageStore,
) -> ConnectionResult<()> {
    let (mut socket, mut messages) = (BufWriter::new(socket), Vec::new());
    while outbound.recv_many(&mut messages, QUEUE_CAPACITY).await > 0 {
        store.wait_until_durable().await;
        for message in messages.drain(..) {
            let Some(mut resend) = Resend::from_message(store, &message)? else {
                timeout(WRITE_TIMEOUT, socket.write_all(&message)).await??;
                continue;
            };
            while let Some(message) = resend.next_message().await? {
                timeout(WRITE_TIMEOUT, socket.write_all(&message)).await??;
            }
        }
        timeout(WRITE_TIMEOUT, socket.flush()).await??;
    }
    // This fails if the client has already closed the connection.
    let _ = timeout(LOGOUT_TIMEOUT, socket.shutdown()).await;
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
    let session = &*sessions.by_name[&*principal.name];
    let is_addressed = has_header(tags::TARGET_COMP_ID, &session.id.sender_comp_id);
    is_addressed.then_some(session).ok_or("TargetCompID(56) is not the gateway's fix.comp_id")
}

/// Returns a Logout that belongs to no session.
fn encode_refusal(logon: &Message, cause: &str) -> Vec<u8> {
    let mut logout = logon.reverse_route();
    logout.header.set_string(tags::BEGIN_STRING, fixer::BEGIN_STRING_FIX44);
    logout.header.set_string(tags::MSG_TYPE, "5");
    logout.header.set_int(tags::MSG_SEQ_NUM, 1);
    set_sending_time(&mut logout);
    logout.body.set_string(tags::TEXT, cause);
    logout.build()
}
