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
mod dictionary;
mod framing;
mod message;
mod message_store;
mod rejection;
mod reports;
mod requests;
mod resend;
mod session;
mod session_store;
mod tags;
mod validation;

use crate::clients::Clients;
use crate::config::FixSection;
use crate::error::GatewayError;
use crate::listener::Listener;
use crate::orders::OrderEntry;
use acceptor::Acceptor;
use application::Application;
use builder::SessionId;
use message_store::MessageStore;
use qcx_client::Client;
use std::sync::Arc;
use tokio::task::JoinSet;

pub fn start_acceptor(
    sdk: &Client,
    orders: &Arc<OrderEntry>,
    clients: &Clients,
    section: &FixSection,
    listener: Listener,
    tasks: &mut JoinSet<Result<(), GatewayError>>,
) -> Result<(), GatewayError> {
    let mut acceptor = Acceptor::new(clients.clone());
    for principal in clients.iter_principals() {
        let id = SessionId { gateway: section.comp_id.clone(), client: principal.name.to_string() };
        let store = MessageStore::open(orders.clone(), principal.clone())?;
        let application = Application::new(sdk.clone(), orders.clone(), principal.clone())?;
        let connections = acceptor.add_session(id.clone());
        tasks.spawn(connection::serve_client(id, store, application, connections));
    }
    let acceptor = Arc::new(acceptor);
    let serve = |socket, address| async move {
        if let Err(error) = acceptor.accept_connection(socket).await {
            tracing::warn!(%address, %error, "refused a FIX connection");
        }
    };
    tasks.spawn(async move { listener.serve_connections(serve).await });
    Ok(())
}
