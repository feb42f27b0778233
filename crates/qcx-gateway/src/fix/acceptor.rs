//! Authenticates a TCP connection and then passes it to its client's task. A connection without
//! the token therefore changes no sequence number and does not block the client.

use super::builder::SessionId;
use super::connection::{Connection, read_input, serve_client};
use super::framing::{Decoder, FIX_VERSION, MAX_BODY_LENGTH};
use super::message::Message;
use super::tags::*;
use crate::clients::Principal;
use crate::error::GatewayError;
use crate::listener::Socket;
use crate::services::Services;
use crate::tasks::Tasks;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

const LOGON_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a Logon waits for the end of the client's previous connection.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

type AcceptResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(Clone)]
struct Route {
    id: SessionId,
    connections: mpsc::Sender<Connection>,
    /// Has one permit, which the current connection holds.
    exclusive_access: Arc<Semaphore>,
}

pub struct Acceptor {
    services: Arc<Services>,
    comp_id: String,
    /// By SenderCompID. A removed client keeps its route and its task.
    routes: Mutex<HashMap<Arc<str>, Route>>,
}

impl Acceptor {
    pub fn new(services: Arc<Services>, comp_id: String) -> Self {
        Self { services, comp_id, routes: Mutex::default() }
    }

    /// Starts a task for each client. The future does so for later clients, until a task fails.
    pub fn start_sessions(self: Arc<Self>) -> impl Future<Output = Result<(), GatewayError>> {
        let (mut clients, mut sessions) = (self.services.clients.subscribe(), Tasks::new());
        self.add_sessions(&mut sessions);
        async move {
            loop {
                tokio::select! {
                    Some(result) = sessions.join_next() => return result?,
                    _ = clients.changed() => self.add_sessions(&mut sessions),
                }
            }
        }
    }

    fn add_sessions(&self, sessions: &mut Tasks) {
        for principal in self.services.clients.borrow().iter_principals() {
            self.routes.lock().entry(principal.name.clone()).or_insert_with(|| {
                let id =
                    SessionId { gateway: self.comp_id.clone(), client: principal.name.to_string() };
                let (connections, receiver) = mpsc::channel(1);
                sessions.spawn(serve_client(id.clone(), self.services.clone(), receiver));
                Route { id, connections, exclusive_access: Arc::new(Semaphore::new(1)) }
            });
        }
    }

    pub async fn accept_connection(&self, mut socket: Socket) -> AcceptResult<()> {
        let mut decoder = Decoder::default();
        let logon = timeout(LOGON_TIMEOUT, read_first_message(&mut socket, &mut decoder)).await;
        let Some(logon) = logon.map_err(|_| "no Logon arrived")?? else { return Ok(()) };
        // The specification forbids an answer if the session is unknown or already connected.
        let route = self.find_route(&logon)?;
        // A Logout would take one of the client's inbound numbers, and hide the message that has it.
        let principal = self.authenticate_logon(&logon, &route.id)?;
        socket.registration.end_registration();
        let permit =
            timeout(HANDOVER_TIMEOUT, route.exclusive_access.clone().acquire_owned()).await;
        let permit =
            permit.map_err(|_| format!("client {:?} is already connected", route.id.client))??;
        let shutdown = self.services.shutdown.subscribe();
        let connection = Connection { socket, decoder, logon, principal, permit, shutdown };
        let result = route.connections.send(connection).await;
        Ok(result.map_err(|_| "the gateway is stopping")?)
    }

    fn find_route(&self, logon: &Message) -> Result<Route, String> {
        let [version, sender, target] = [BEGIN_STRING, SENDER_COMP_ID, TARGET_COMP_ID]
            .map(|tag| logon.find_text(tag).unwrap_or_default());
        match self.routes.lock().get(sender).cloned() {
            _ if version != FIX_VERSION => {
                Err(format!("BeginString(8) {version:?} is not {FIX_VERSION}"))
            }
            None => Err(format!("SenderCompID(49) {sender:?} is not the name of a client")),
            Some(route) if route.id.gateway == target => Ok(route),
            Some(_) => Err(format!("TargetCompID(56) {target:?} is not fix.comp_id")),
        }
    }

    fn authenticate_logon(
        &self,
        logon: &Message,
        id: &SessionId,
    ) -> Result<Arc<Principal>, &'static str> {
        if logon.get_type() != LOGON {
            return Err("the first message must be a Logon");
        }
        let token = logon.find_bytes(PASSWORD).unwrap_or_default();
        match self.services.clients.borrow().authenticate_token(token) {
            Ok(principal) if *principal.name == id.client => Ok(principal),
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
