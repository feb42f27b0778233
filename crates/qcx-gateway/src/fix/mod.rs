//! FIX 4.4 order entry. The `fixer` engine runs the session layer: sequence numbers, heartbeats,
//! resend, gap fill and the message store.

mod connection;
mod framing;
mod reports;
mod requests;
mod session;
mod tags;

use crate::gateway::{Services, Tasks};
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
use fixer::store::file_store::FileStoreFactory;
use fixer::{BEGIN_STRING_FIX44, config};
use session::Session;
use simple_error::SimpleResult;
use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use tokio::net::TcpListener;

/// One session for each client, by the client's name.
struct Sessions(HashMap<String, Arc<Session>>);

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
    store_directory: &Path,
    listener: TcpListener,
    tasks: &mut Tasks,
) -> Result<(), GatewayError> {
    let store_path = (store_directory.to_str())
        .ok_or_else(|| to_engine_error("data_directory is not a UTF-8 path"))?;
    let global_settings = create_settings(&[
        (config::BEGIN_STRING, BEGIN_STRING_FIX44),
        (config::SENDER_COMP_ID, &section.comp_id),
        (config::FILE_STORE_PATH, store_path),
        (config::FILE_STORE_SYNC, "Y"),
        (config::SOCKET_ACCEPT_PORT, "0"),
    ]);
    // The acceptor and the store each need their own `Settings`, which cannot be cloned.
    let (mut settings, mut store_settings) = (Settings::new(), Settings::new());
    settings.overlay_global_settings(&global_settings).await;
    store_settings.overlay_global_settings(&global_settings).await;
    let (mut sessions, mut reporters) = (HashMap::new(), Vec::new());
    for principal in services.clients.iter_principals() {
        let session_settings = create_settings(&[(config::TARGET_COMP_ID, &principal.name)]);
        store_settings.add_session(session_settings.clone()).await.map_err(to_engine_error)?;
        let id = settings.add_session(session_settings).await.map_err(to_engine_error)?;
        let (session, replies) = Session::new(services, principal, id);
        let reports = services.orders.resume_fix_reports(principal)?;
        reporters.push(session.clone().send_reports(reports, replies));
        sessions.insert(principal.name.to_string(), session);
    }
    let sessions = Arc::new(Sessions(sessions));
    let store = if section.in_memory_sessions {
        MemoryStoreFactory::new()
    } else {
        FileStoreFactory::new(Arc::new(store_settings.into()))
    };
    let acceptor = Acceptor::new(sessions.clone(), store, settings, NullLogFactory::new());
    let mut acceptor = acceptor.await.map_err(to_engine_error)?;
    start_sessions(&mut acceptor).await?;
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
        tracing::info!(client = id.target_comp_id, "FIX logon");
        self.0[&id.target_comp_id].is_logged_on.send_replace(true);
    }

    fn on_logout(&self, id: &Arc<SessionID>) {
        tracing::info!(client = id.target_comp_id, "FIX logout");
        self.0[&id.target_comp_id].is_logged_on.send_replace(false);
    }

    fn to_admin(&self, _: &mut Message, _: &Arc<SessionID>) {}

    fn to_app(&self, _: &mut Message, _: &Arc<SessionID>) -> SimpleResult<()> {
        Ok(())
    }

    /// `connection` has authenticated the Logon.
    fn from_admin(&self, _: &Message, _: &Arc<SessionID>) -> MessageRejectErrorResult {
        Ok(())
    }

    fn from_app(&self, message: &Message, id: &Arc<SessionID>) -> MessageRejectErrorResult {
        let (echo, instruction) = requests::decode_request(message).map_err(|error| *error)?;
        self.0[&id.target_comp_id].execute_instruction(echo, instruction);
        Ok(())
    }
}
