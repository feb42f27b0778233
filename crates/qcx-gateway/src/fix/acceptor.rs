//! Authenticates a TCP connection and then passes it to its client's task. A connection without
//! the token therefore changes no sequence number and does not block the client.

use super::builder::{Builder, Header, SessionId, format_time};
use super::connection::{Connection, read_input};
use super::framing::{Decoder, FIX_VERSION, MAX_BODY_LENGTH};
use super::message::Message;
use super::tags::*;
use crate::clients::Clients;
use crate::listener::Socket;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

const LOGON_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a Logon waits for the end of the client's previous connection.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

type AcceptResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

struct Route {
    id: SessionId,
    connections: mpsc::Sender<Connection>,
    /// Has one permit, which the current connection holds.
    exclusive_access: Arc<Semaphore>,
}

pub struct Acceptor {
    clients: Clients,
    /// By SenderCompID.
    routes: HashMap<String, Route>,
}

impl Acceptor {
    pub fn new(clients: Clients) -> Self {
        Self { clients, routes: HashMap::new() }
    }

    /// Returns the queue of the session's authenticated connections.
    pub fn add_session(&mut self, id: SessionId) -> mpsc::Receiver<Connection> {
        let (connections, receiver) = mpsc::channel(1);
        let exclusive_access = Arc::new(Semaphore::new(1));
        self.routes.insert(id.client.clone(), Route { id, connections, exclusive_access });
        receiver
    }

    pub async fn accept_connection(&self, mut socket: Socket) -> AcceptResult<()> {
        let mut decoder = Decoder::default();
        let logon = timeout(LOGON_TIMEOUT, read_first_message(&mut socket, &mut decoder)).await;
        let Some(logon) = logon.map_err(|_| "no Logon arrived")?? else { return Ok(()) };
        // The specification forbids an answer if the session is unknown or already connected.
        let route = self.find_route(&logon)?;
        if let Err(cause) = self.authenticate_logon(&logon, &route.id) {
            socket.write_all(&encode_refusal(&route.id, cause)).await?;
            socket.shutdown().await?;
            return Err(cause.into());
        }
        let permit =
            timeout(HANDOVER_TIMEOUT, route.exclusive_access.clone().acquire_owned()).await;
        let permit =
            permit.map_err(|_| format!("client {:?} is already connected", route.id.client))??;
        let result = route.connections.send(Connection { socket, decoder, logon, permit }).await;
        Ok(result.map_err(|_| "the gateway is stopping")?)
    }

    fn find_route(&self, logon: &Message) -> Result<&Route, String> {
        let [version, sender, target] = [BEGIN_STRING, SENDER_COMP_ID, TARGET_COMP_ID]
            .map(|tag| logon.find_text(tag).unwrap_or_default());
        match self.routes.get(sender) {
            _ if version != FIX_VERSION => {
                Err(format!("BeginString(8) {version:?} is not {FIX_VERSION}"))
            }
            None => Err(format!("SenderCompID(49) {sender:?} is not the name of a client")),
            Some(route) if route.id.gateway == target => Ok(route),
            Some(_) => Err(format!("TargetCompID(56) {target:?} is not fix.comp_id")),
        }
    }

    fn authenticate_logon(&self, logon: &Message, id: &SessionId) -> Result<(), &'static str> {
        if logon.get_type() != LOGON {
            return Err("the first message must be a Logon");
        }
        match self.clients.authenticate_token(logon.find_bytes(PASSWORD).unwrap_or_default()) {
            Ok(principal) if *principal.name == id.client => Ok(()),
            _ => Err("Password(554) is not the token of the client named by SenderCompID(49)"),
        }
    }
}

/// Returns `None` if the connection closes first.
async fn read_first_message(
    socket: &mut Socket,
    decoder: &mut Decoder,
) -> AcceptResult<Option<Message>> {
    while read_input(socket, decoder).await {
        if let Some(message) = decoder.decode_message()? {
            return Ok(Some(message));
        }
        if decoder.has_oversized_message() {
            return Err(format!("BodyLength(9) exceeds {MAX_BODY_LENGTH}").into());
        }
    }
    Ok(None)
}

/// Returns a Logout that uses none of the session's sequence numbers.
fn encode_refusal(id: &SessionId, cause: &str) -> Vec<u8> {
    let header = Header {
        id,
        message_type: LOGOUT,
        sequence: 1,
        sending_time: &format_time(jiff::Timestamp::now()),
        original_sending_time: None,
        is_possible_resend: false,
    };
    let mut output = Vec::new();
    header.encode_message(&Builder::new(LOGOUT).add_field(TEXT, cause).into_bytes(), &mut output);
    output
}
