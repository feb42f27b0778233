//! FIX 4.4 order entry. `docs/fix.md` is the manual.
//!
//! `acceptor` authenticates a connection and passes it to its client's task in `connection`.
//! Input goes through `framing`, the state machine in `session`, and `requests` to `application`,
//! which submits it to order entry. Outcomes return through `reports`. `message_store` keeps what
//! must survive a restart.

mod acceptor;
mod application;
mod builder;
mod connection;
mod delivery;
mod dictionary;
mod disconnect;
mod framing;
mod message;
mod message_store;
mod order_fields;
mod pauses;
mod refusals;
mod rejection;
mod reports;
mod requests;
mod resend;
mod session;
mod session_store;
mod tags;
mod unanswered_orders;
mod validation;

use crate::config::FixSection;
use crate::listener::{HANDSHAKE_TIMEOUT, Listener, PendingSocket};
use crate::services::Services;
use crate::tasks::Tasks;
use acceptor::Acceptor;
use std::sync::Arc;

const MAX_LOGGED_ERROR_LENGTH: usize = 256;

pub fn start_acceptor(
    services: Arc<Services>,
    section: &FixSection,
    listener: Listener,
    tasks: &mut Tasks,
) {
    let acceptor = Arc::new(Acceptor::new(services.clone(), section.comp_id.clone()));
    tasks.spawn(acceptor.clone().start_sessions());
    let serve = |socket: PendingSocket, address| async move {
        let Some(socket) = socket.establish_connection(HANDSHAKE_TIMEOUT).await else { return };
        if let Err(error) = acceptor.accept_connection(socket).await {
            // The error can quote a field of the unauthenticated message.
            let error = format!("{:.MAX_LOGGED_ERROR_LENGTH$}", error.to_string());
            tracing::warn!(%address, %error, "refused a FIX connection");
        }
    };
    tasks.spawn(
        async move { services.shutdown.run_listener(listener.serve_connections(serve)).await },
    );
}
