//! FIX 4.4 order entry. The `fixer` engine runs the session layer: logon, heartbeats, sequence
//! checks and resend requests. `message_store` keeps what must survive a restart.

mod connection;
mod framing;
mod message_store;
mod reports;
mod requests;
mod resend;
mod session;
mod tags;

use crate::gateway::{Services, Tasks};
use crate::listener::Listener;
use crate::{FixSection, GatewayError};
use fixer::acceptor::Acceptor;
use fixer::application::Application;
use fixer::errors::MessageRejectErrorResult;
use fixer::log::null_log::NullLogFactory;
use fixer::message::Message;
use fixer::session::session_id::SessionID;
use fixer::session::settings::SessionSettings;
use fixer::settings::Settings;
use fixer::store::MemoryStoreFactory;
use fixer::{BEGIN_STRING_FIX44, config};
use requests::Instruction;
use session::Session;
use simple_error::SimpleResult;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

struct Sessions {
    /// One session for each client, by the client's name.
    by_name: HashMap<String, Arc<Session>>,
    /// False while `Session::restore_inbound_number` runs, whose messages must not be recorded.
    is_restored: AtomicBool,
}

impl Sessions {
    fn find_restored(&self, id: &SessionID) -> Option<&Arc<Session>> {
        self.by_name.get(&id.target_comp_id).filter(|_| self.is_restored.load(Ordering::Acquire))
    }
}

fn to_engine_error(error: impl ToString) -> GatewayError {
    GatewayError::Fix(error.to_string())
}

fn create_settings(entries: &[(&str, &str)]) -> SessionSettings {
    let mut settings = SessionSettings::new();
    entries.iter().for_each(|&(name, value)| settings.set(name.to_owned(), value.to_owned()));
    settings
}

pub async fn start_acceptor(
    services: &Arc<Services>,
    section: &FixSection,
    listener: Listener,
    tasks: &mut Tasks,
) -> Result<(), GatewayError> {
    let global_settings = create_settings(&[
        (config::BEGIN_STRING, BEGIN_STRING_FIX44),
        (config::SENDER_COMP_ID, &section.comp_id),
        (config::PERSIST_MESSAGES, "N"),
        (config::SOCKET_ACCEPT_PORT, "0"),
    ]);
    let mut settings = Settings::new();
    settings.overlay_global_settings(&global_settings).await;
    let (mut sessions, mut reporters) = (HashMap::new(), Vec::new());
    for principal in services.clients.iter_principals() {
        let session_settings = create_settings(&[(config::TARGET_COMP_ID, &principal.name)]);
        let id = settings.add_session(session_settings).await.map_err(to_engine_error)?;
        let (session, replies) = Session::new(services, principal, id)?;
        let reports = services.orders.resume_fix_reports(principal)?;
        reporters.push(session.clone().send_reports(reports, replies));
        sessions.insert(principal.name.to_string(), session);
    }
    let sessions = Arc::new(Sessions { by_name: sessions, is_restored: false.into() });
    let store = MemoryStoreFactory::new();
    let acceptor = Acceptor::new(sessions.clone(), store, settings, NullLogFactory::new());
    let mut acceptor = acceptor.await.map_err(to_engine_error)?;
    start_sessions(&mut acceptor).await?;
    for session in sessions.by_name.values() {
        session.restore_inbound_number().await?;
    }
    sessions.is_restored.store(true, Ordering::Release);
    tasks.extend(reporters);
    let services = services.clone();
    tasks.spawn(async move {
        let _acceptor = acceptor;
        connection::accept_connections(listener, services, sessions).await
    });
    Ok(())
}

/// The engine's own listener has no size limit and ignores partial writes, so `connection` feeds
/// the sessions instead. `Acceptor::start` spawns the sessions before it asks for a listener.
async fn start_sessions(acceptor: &mut Acceptor) -> Result<(), GatewayError> {
    const NO_LISTENER: &str = "the gateway owns the listener";
    acceptor.set_new_listener_callback(Box::new(|_| Box::pin(async { Err(NO_LISTENER.into()) })));
    match acceptor.start().await {
        Err(error) if error.as_str() != NO_LISTENER => Err(to_engine_error(error)),
        _ => Ok(()),
    }
}

impl Application for Sessions {
    fn on_create(&self, _: &Arc<SessionID>) {}

    fn on_logon(&self, id: &Arc<SessionID>) {
        let Some(session) = self.find_restored(id) else { return };
        tracing::info!(client = id.target_comp_id, "FIX logon");
        session.is_logged_on.send_replace(true);
    }

    fn on_logout(&self, id: &Arc<SessionID>) {
        let Some(session) = self.find_restored(id) else { return };
        tracing::info!(client = id.target_comp_id, "FIX logout");
        session.is_logged_on.send_replace(false);
    }

    fn to_admin(&self, message: &mut Message, id: &Arc<SessionID>) {
        if let Some(session) = self.find_restored(id) {
            session.store.record_outbound(message, false);
        }
    }

    fn to_app(&self, message: &mut Message, id: &Arc<SessionID>) -> SimpleResult<()> {
        self.by_name[&id.target_comp_id].store.record_outbound(message, true);
        Ok(())
    }

    /// `connection` has authenticated the Logon.
    fn from_admin(&self, message: &Message, id: &Arc<SessionID>) -> MessageRejectErrorResult {
        if let Some(session) = self.find_restored(id) {
            session.store.record_inbound(message);
        }
        Ok(())
    }

    /// After a crash, the client resends the messages that were not recorded.
    fn from_app(&self, message: &Message, id: &Arc<SessionID>) -> MessageRejectErrorResult {
        let session = &self.by_name[&id.target_comp_id];
        let request = requests::decode_request(message);
        // This request is not idempotent: a resent copy would cancel later orders.
        if matches!(request, Ok((_, Instruction::CancelAllPairs))) {
            session.store.record_inbound(message);
        }
        let result =
            request.map(|(echo, instruction)| session.execute_instruction(echo, instruction));
        session.store.record_inbound(message);
        result.map_err(|error| *error)
    }
}
