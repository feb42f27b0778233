//! Opens connections to one address, with capped exponential backoff and without blocking.

use crate::{Connection, ConnectionLimits, TlsConnector, TransportError};
use qcx_protocol::Timestamp;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};
use std::time::Duration;

const MIN_BACKOFF: Duration = Duration::from_millis(10);
/// Small enough that orders commit within 2 s of the end of a partition of any length.
const MAX_BACKOFF: Duration = Duration::from_millis(200);
const LOOKUP_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The owner calls `poll_connect` while it has no connection, enforces its own handshake timeout,
/// and calls `reset_backoff` once a connection has proven useful.
pub struct Dialer {
    address: String,
    connector: TlsConnector,
    limits: ConnectionLimits,
    congestion_control: Option<&'static str>,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
    lookup_count: usize,
    backoff: Duration,
    next_attempt_at: Timestamp,
}

impl Dialer {
    /// `address` has the form `host:port`. A host name is resolved for each attempt.
    pub fn new(address: String, connector: TlsConnector, limits: ConnectionLimits) -> Self {
        let (backoff, next_attempt_at) = (MIN_BACKOFF, Timestamp::ZERO);
        Self {
            address,
            connector,
            limits,
            congestion_control: None,
            lookup: None,
            lookup_count: 0,
            backoff,
            next_attempt_at,
        }
    }

    /// Sends with Reno, which every Linux kernel permits. A stalled reader's kernel delays its
    /// acknowledgements, and BBR's small window then holds requests back, so that they get late
    /// timestamps; see journal/fairness-by-send-times.md.
    pub fn with_reno(self) -> Self {
        Self { congestion_control: Some("reno"), ..self }
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    /// When `poll_connect` can next make progress.
    pub fn next_attempt_at(&self) -> Timestamp {
        self.next_attempt_at
    }

    pub fn reset_backoff(&mut self) {
        self.backoff = MIN_BACKOFF;
    }

    /// Returns a new, unregistered connection if an attempt is due, and schedules the next one.
    pub fn poll_connect(&mut self, now: Timestamp) -> Result<Option<Connection>, TransportError> {
        if now < self.next_attempt_at {
            return Ok(None);
        }
        let Some(address) = self.poll_address().transpose() else {
            self.next_attempt_at = now + LOOKUP_POLL_INTERVAL;
            return Ok(None);
        };
        self.next_attempt_at = now + self.backoff;
        self.backoff = MAX_BACKOFF.min(2 * self.backoff);
        Connection::connect_with(address?, &self.connector, self.limits, self.congestion_control)
            .map(Some)
    }

    /// Resolves a host name on a temporary thread. Attempts rotate through its addresses.
    fn poll_address(&mut self) -> io::Result<Option<SocketAddr>> {
        if let Ok(address) = self.address.parse() {
            return Ok(Some(address));
        }
        if self.lookup.is_none() {
            let address = self.address.clone();
            let resolve = move || address.to_socket_addrs().map(Vec::from_iter);
            self.lookup = Some(thread::Builder::new().name("resolver".into()).spawn(resolve)?);
        }
        let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) else {
            return Ok(None);
        };
        let addresses = lookup.join().expect("name resolution does not panic")?;
        self.lookup_count += 1;
        let index = (self.lookup_count - 1).checked_rem(addresses.len());
        Ok(Some(addresses[index.ok_or(io::ErrorKind::AddrNotAvailable)?]))
    }
}
