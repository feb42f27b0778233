//! Accepts connections and completes their TLS handshakes, so that neither the cost of a handshake
//! nor an unauthenticated socket reaches a thread on the commit path.

use crate::NodeError;
use crate::handshake_table::HandshakeTable;
use crate::shared::Shared;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Token};
use qcx_protocol::Timestamp;
use qcx_transport::{Connection, ConnectionLimits, Poller, TlsAcceptor, TransportError};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

const LISTENER_TOKEN: Token = Token(0);
const LISTEN_BACKLOG: i32 = 65_535;
/// Accepting is cheap and goes first: the kernel limits the backlog to `net.core.somaxconn`, and a
/// client that finds it full tries again only after a second.
const MAX_ACCEPTS_PER_ITERATION: usize = 128;
const MAX_HANDSHAKE_STEPS_PER_ITERATION: usize = 16;
/// The pause in which another acceptor, with more handshakes, evicts one.
const CAPACITY_RETRY_DELAY: Duration = Duration::from_millis(1);
/// The pause after `accept` fails, as when the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_HANDSHAKE_BYTES: usize = 64 * 1024;

#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("the handshake timed out")]
    TimedOut,
    #[error("the handshake exceeds {MAX_HANDSHAKE_BYTES} bytes")]
    TooLarge,
    #[error("too many handshakes are in progress")]
    Evicted,
    #[error("{0}")]
    Refused(String),
}

/// What distinguishes the client listener from the peer listener.
pub(crate) trait HandshakePolicy {
    type Destination;

    /// Called once TLS is established. Returns `None` to wait for more data.
    fn select_destination(
        &mut self,
        connection: &mut Connection,
        address: SocketAddr,
    ) -> Result<Option<Self::Destination>, HandshakeError>;

    fn transfer_connection(&self, connection: Connection, destination: Self::Destination);

    /// Called before each handshake, so that the accepted keys can change.
    fn update_tls(&mut self, _tls: &mut TlsAcceptor) {}

    /// The current limit for all acceptors of the listener, if it exceeds `reserved_handshake_count`.
    fn get_handshake_limit(&self) -> Option<usize> {
        None
    }
}

/// Counts the handshakes of a listener's acceptors. Each holds a clone of the inner `Arc`.
#[derive(Clone, Default)]
#[expect(clippy::redundant_allocation)]
pub(crate) struct HandshakePermits(Arc<Arc<()>>);

pub(crate) struct AcceptorSettings {
    pub listener_name: &'static str,
    pub failure_count: prometheus::IntCounter,
    pub tls: TlsAcceptor,
    pub limits: ConnectionLimits,
    pub handshake_timeout: Duration,
    /// If the listener is at its limit and this acceptor has this many handshakes, a new connection
    /// evicts one of the address that has the most.
    pub reserved_handshake_count: usize,
    pub permits: HandshakePermits,
}

struct Handshake {
    connection: Connection,
    address: SocketAddr,
    deadline: Timestamp,
    remaining_bytes: usize,
    _permit: Arc<()>,
}

struct Acceptor<'a, P> {
    shared: &'a Shared,
    settings: AcceptorSettings,
    policy: P,
    handshakes: HandshakeTable<Handshake>,
    last_token: Token,
    next_warning_at: Timestamp,
}

pub(crate) fn bind_listener(address: SocketAddr) -> Result<TcpListener, NodeError> {
    let bind = || -> io::Result<TcpListener> {
        let listener = TcpListener::bind(address)?;
        rustix::net::listen(&listener, LISTEN_BACKLOG)?;
        Ok(listener)
    };
    bind().map_err(|cause| NodeError::Listen { address, cause })
}

/// Accepted sockets inherit the limit. Without it, the kernel takes 4 MiB for each client that does
/// not read, and the node computes and encrypts all of it.
pub(crate) fn bind_client_listener(
    address: SocketAddr,
    has_kernel_timestamps: bool,
) -> Result<TcpListener, NodeError> {
    const MAX_UNSENT_SOCKET_BYTES: u32 = 128 << 10;
    let listener = bind_listener(address)?;
    if has_kernel_timestamps {
        qcx_transport::enable_timestamps(&listener)?;
    }
    socket2::SockRef::from(&listener).set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)?;
    Ok(listener)
}

pub(crate) fn run_acceptor(
    shared: &Shared,
    mut listener: TcpListener,
    settings: AcceptorSettings,
    policy: impl HandshakePolicy,
) -> Result<(), NodeError> {
    let mut poller = Poller::new(shared.clock)?;
    shared.lifecycle.wake_on_stop(poller.waker());
    poller.registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
    let mut acceptor = Acceptor {
        shared,
        settings,
        policy,
        handshakes: HandshakeTable::new(),
        last_token: LISTENER_TOKEN,
        next_warning_at: Timestamp::ZERO,
    };
    while !shared.lifecycle.is_stopped() {
        let accept_deadline = acceptor.accept_connections(&listener, &poller);
        poller.wait(accept_deadline.into_iter().chain(acceptor.expire_handshakes()).min())?;
        for (event, event_count) in poller.events().zip(1..) {
            if event_count % MAX_HANDSHAKE_STEPS_PER_ITERATION == 0 {
                acceptor.accept_connections(&listener, &poller);
            }
            if let Some(mut handshake) = acceptor.handshakes.remove(event.token()) {
                let address = handshake.address;
                handshake.connection.handle_event(event);
                // After a long wait in the backlog, the remote side has often timed out. A key
                // exchange for it would delay the next connection until that one times out too.
                if event.is_read_closed() && handshake.remaining_bytes == MAX_HANDSHAKE_BYTES {
                    acceptor.record_failure(address, &TransportError::Closed.into());
                } else if let Err(error) =
                    acceptor.advance_handshake(event.token(), handshake, &poller)
                {
                    acceptor.record_failure(address, &error);
                }
            }
        }
    }
    Ok(())
}

impl<P: HandshakePolicy> Acceptor<'_, P> {
    fn is_at_limit(&self) -> bool {
        let limit =
            self.policy.get_handshake_limit().unwrap_or(self.settings.reserved_handshake_count);
        Arc::strong_count(&*self.settings.permits.0) > limit
    }

    fn can_evict(&self) -> bool {
        self.handshakes.len() >= self.settings.reserved_handshake_count
    }

    /// Returns when to call again, unless the backlog is empty.
    fn accept_connections(&mut self, listener: &TcpListener, poller: &Poller) -> Option<Timestamp> {
        for _ in 0..MAX_ACCEPTS_PER_ITERATION {
            if self.is_at_limit() && !self.can_evict() {
                return Some(self.shared.clock.now() + CAPACITY_RETRY_DELAY);
            }
            match listener.accept() {
                Ok((socket, address)) => {
                    if let Err(error) = self.begin_handshake(socket, address, poller) {
                        self.record_failure(address, &error.into());
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(listener = self.settings.listener_name, %error, "accept failed");
                    return Some(self.shared.clock.now() + ACCEPT_RETRY_DELAY);
                }
            }
        }
        Some(Timestamp::ZERO)
    }

    fn begin_handshake(
        &mut self,
        socket: TcpStream,
        address: SocketAddr,
        poller: &Poller,
    ) -> Result<(), TransportError> {
        if self.is_at_limit()
            && self.can_evict()
            && let Some(evicted) = self.handshakes.evict_handshake()
        {
            self.record_failure(evicted.address, &HandshakeError::Evicted);
        }
        self.policy.update_tls(&mut self.settings.tls);
        let mut connection = Connection::accept(socket, &self.settings.tls, self.settings.limits)?;
        self.last_token.0 += 1;
        connection.register(poller.registry(), self.last_token)?;
        let deadline = self.shared.clock.now() + self.settings.handshake_timeout;
        let remaining_bytes = MAX_HANDSHAKE_BYTES;
        let _permit = Arc::clone(&*self.settings.permits.0);
        let handshake = Handshake { connection, address, deadline, remaining_bytes, _permit };
        self.handshakes.insert(self.last_token, address.ip(), handshake);
        Ok(())
    }

    fn advance_handshake(
        &mut self,
        token: Token,
        mut handshake: Handshake,
        poller: &Poller,
    ) -> Result<(), HandshakeError> {
        handshake.remaining_bytes -= handshake.connection.receive(handshake.remaining_bytes)?;
        handshake.connection.flush()?;
        if handshake.connection.is_established()
            && let Some(destination) =
                self.policy.select_destination(&mut handshake.connection, handshake.address)?
        {
            let connection = handshake.connection.deregister(poller.registry());
            self.policy.transfer_connection(connection.map_err(TransportError::Io)?, destination);
            return Ok(());
        }
        if handshake.remaining_bytes == 0 {
            return Err(HandshakeError::TooLarge);
        }
        // With budget left, a connection stays readable only at the end of its stream.
        if handshake.connection.is_readable() {
            return Err(TransportError::Closed.into());
        }
        self.handshakes.insert(token, handshake.address.ip(), handshake);
        Ok(())
    }

    /// Returns the earliest remaining deadline.
    fn expire_handshakes(&mut self) -> Option<Timestamp> {
        loop {
            let (token, &Handshake { address, deadline, .. }) = self.handshakes.get_oldest()?;
            if deadline > self.shared.clock.now() {
                return Some(deadline);
            }
            self.handshakes.remove(token);
            self.record_failure(address, &HandshakeError::TimedOut);
        }
    }

    /// Logs at most one failure per second, because anyone can cause them.
    fn record_failure(&mut self, address: SocketAddr, error: &HandshakeError) {
        self.settings.failure_count.inc();
        let (now, listener) = (self.shared.clock.now(), self.settings.listener_name);
        if now >= self.next_warning_at {
            self.next_warning_at = now + Duration::from_secs(1);
            tracing::warn!(listener, %address, %error, "handshake failed");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nix::sys::socket::{getsockopt, sockopt};
    use std::io::Write;

    #[test]
    fn kernel_timestamps_are_enabled_without_a_connection() {
        for expected in [false, true] {
            let listener = bind_client_listener(([127, 0, 0, 1], 0).into(), expected).unwrap();
            assert_eq!(getsockopt(&listener, sockopt::ReceiveTimestampns), Ok(expected));
        }
    }

    #[test]
    fn socket_of_a_client_that_does_not_read_accepts_few_bytes() {
        let listener = bind_client_listener(([127, 0, 0, 1], 0).into(), false).unwrap();
        let listener = std::net::TcpListener::from(listener);
        listener.set_nonblocking(false).unwrap();
        let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket2::SockRef::from(&client).set_recv_buffer_size(64 << 10).unwrap();
        let mut socket = listener.accept().unwrap().0;
        socket.set_nonblocking(true).unwrap();
        let byte_count: usize = std::iter::from_fn(|| socket.write(&[0; 1 << 16]).ok()).sum();
        assert!(byte_count < 512 << 10, "the kernel accepted {byte_count} bytes");
    }
}
