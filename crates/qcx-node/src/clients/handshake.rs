//! Limits the number of clients, and assigns each to the frontend that has the fewest.

use super::FrontendCommand;
use super::addresses::{AddressCounts, AddressPermit};
use crate::NodeError;
use crate::acceptor::{
    AcceptorSettings, HandshakeError, HandshakePermits, HandshakePolicy, run_acceptor,
};
use crate::mailbox::WakeList;
use crate::peers::get_max_peer_handshake_count;
use crate::shared::Shared;
use mio::net::TcpListener;
use qcx_protocol::message::{MAX_CLIENT_FRAME_BYTES, NodeMessage};
use qcx_transport::{Connection, ConnectionLimits, TlsAcceptor};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

const RESERVED_FILES_PER_NODE: usize = 256;
const RESERVED_FILES_PER_GROUP: usize = 192;
const MIN_CLIENT_FILES: usize = 256;
const MAX_HANDSHAKE_COUNT: usize = 16_384;

/// Keeps clients from using the descriptors that storage and peers need.
#[derive(Clone)]
pub(crate) struct ClientCapacity {
    /// Handshakes are the largest cost when all clients reconnect to a restarted node.
    pub acceptor_count: usize,
    failure_count: prometheus::IntCounter,
    addresses: Arc<Mutex<AddressCounts>>,
    max_client_count: usize,
    /// For clients and handshakes together.
    descriptor_count: usize,
    reserved_handshake_count: usize,
    permits: HandshakePermits,
}

impl ClientCapacity {
    /// Raises the process's open file limit to its hard limit, and divides it.
    pub fn reserve_descriptors(shared: &Shared) -> Result<Self, NodeError> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
            .map_err(std::io::Error::from)?;
        let limit = maximum.map_or(usize::MAX, |limit| limit as usize);
        let reserved_count = RESERVED_FILES_PER_NODE
            + RESERVED_FILES_PER_GROUP * shared.identity.groups.len()
            + get_max_peer_handshake_count(shared.identity.groups.len());
        let required = reserved_count + MIN_CLIENT_FILES;
        if limit < required {
            return Err(NodeError::FileLimit { limit, required });
        }
        let max_handshake_count = MAX_HANDSHAKE_COUNT.min((limit - reserved_count) / 4);
        let configured_count = shared.config.network.max_client_count;
        let max_client_count = configured_count.min(limit - reserved_count - max_handshake_count);
        if max_client_count < configured_count {
            tracing::warn!(limit, max_client_count, "the open file limit reduces max_client_count");
        }
        let acceptor_count = 2 * shared.config.threads.get_frontend_count();
        Ok(Self {
            acceptor_count,
            failure_count: shared.metrics.register_listener("client"),
            addresses: Arc::default(),
            max_client_count,
            descriptor_count: limit - reserved_count,
            reserved_handshake_count: (max_handshake_count / acceptor_count).max(1),
            permits: HandshakePermits::default(),
        })
    }
}

pub(crate) fn run_client_acceptor(
    shared: &Shared,
    listener: TcpListener,
    capacity: ClientCapacity,
) -> Result<(), NodeError> {
    // Accepted sockets inherit it. Small messages are faster than with BBR; see
    // journal/many-clients.md.
    rustix::net::sockopt::set_tcp_congestion(&listener, "reno").map_err(std::io::Error::from)?;
    let network = &shared.config.network;
    let settings = AcceptorSettings {
        listener_name: "client",
        failure_count: capacity.failure_count.clone(),
        tls: TlsAcceptor::for_clients(&shared.identity.tls),
        limits: ConnectionLimits {
            max_frame_bytes: MAX_CLIENT_FRAME_BYTES,
            max_unsent_bytes: network.max_client_unsent_bytes,
        },
        handshake_timeout: Duration::from_millis(network.client_handshake_timeout_ms),
        reserved_handshake_count: capacity.reserved_handshake_count,
        permits: capacity.permits.clone(),
    };
    let policy = ClientPolicy { shared, capacity };
    run_acceptor(shared, listener, settings, policy)
}

struct ClientPolicy<'a> {
    shared: &'a Shared,
    capacity: ClientCapacity,
}

impl HandshakePolicy for ClientPolicy<'_> {
    type Destination = AddressPermit;

    fn select_destination(
        &mut self,
        connection: &mut Connection,
        address: SocketAddr,
    ) -> Result<Option<Self::Destination>, HandshakeError> {
        let address_limit = self.shared.config.network.max_clients_per_address;
        let mut addresses = self.capacity.addresses.lock().unwrap_or_else(PoisonError::into_inner);
        let description = if addresses.count_permits() >= self.capacity.max_client_count {
            format!("the node is at its limit of {} clients", self.capacity.max_client_count)
        } else if let Some(permit) = addresses.acquire_permit(address.ip(), address_limit) {
            return Ok(Some(permit));
        } else {
            format!("{} is at its limit of {address_limit} connections", address.ip())
        };
        drop(addresses);
        connection.queue_message(&NodeMessage::Error { description: description.clone() })?;
        connection.flush()?;
        Err(HandshakeError::Refused(description))
    }

    fn get_handshake_limit(&self) -> Option<usize> {
        let free_count = self.capacity.descriptor_count.saturating_sub(self.shared.count_clients());
        Some(free_count.min(MAX_HANDSHAKE_COUNT))
    }

    fn transfer_connection(&self, connection: Connection, permit: Self::Destination) {
        // Without the lock, two acceptors could select a frontend from the same counts.
        let guard = self.capacity.addresses.lock().unwrap_or_else(PoisonError::into_inner);
        let frontend = (self.shared.frontends.iter())
            .min_by_key(|frontend| frontend.client_count.load(Relaxed))
            .expect("frontend_count is not 0");
        frontend.client_count.fetch_add(1, Relaxed);
        drop(guard);
        frontend.mailbox.push(FrontendCommand::Adopt(connection, permit), &mut WakeList::default());
    }
}
