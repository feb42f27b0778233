//! The connections of a listener that have presented no token. A full listener closes one of the
//! address that has the most. A fixed limit would instead refuse the clients behind a load balancer.

use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// A client has this long for its handshake and its token.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(1);
/// One IPv6 host usually controls a whole /64 network.
const IPV6_NETWORK_MASK: u128 = u128::MAX << 64;

/// When a connection was accepted, and a number that makes the key unique.
type ConnectionKey = (Instant, u64);
type Connections = BTreeMap<ConnectionKey, oneshot::Sender<()>>;

/// Returns the same value for all addresses of a host.
pub fn to_host_network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & IPV6_NETWORK_MASK).into(),
        address => address,
    }
}

#[derive(Default)]
pub struct AnonymousConnections {
    networks: Arc<Mutex<HashMap<IpAddr, Connections>>>,
    accepted_count: u64,
}

/// A connection can be evicted until this is dropped or ended.
pub struct Registration {
    networks: Arc<Mutex<HashMap<IpAddr, Connections>>>,
    network: IpAddr,
    key: ConnectionKey,
}

impl AnonymousConnections {
    /// The receiver gets a value if the connection must close.
    pub fn register_connection(
        &mut self,
        address: IpAddr,
        now: Instant,
    ) -> (Registration, oneshot::Receiver<()>) {
        self.accepted_count += 1;
        let (network, key) = (to_host_network(address), (now, self.accepted_count));
        let (sender, eviction) = oneshot::channel();
        self.networks.lock().entry(network).or_default().insert(key, sender);
        (Registration { networks: self.networks.clone(), network, key }, eviction)
    }

    pub fn evict_connection(&self, now: Instant) {
        if let Some(connections) = self.networks.lock().values_mut().max_by_key(|it| it.len())
            && let Some(oldest) = connections.first_entry()
            && now - oldest.key().0 >= MIN_EVICTION_AGE
        {
            // The connection may be closing already.
            let _ = oldest.remove().send(());
        }
    }
}

impl Registration {
    pub fn end_registration(&self) {
        let mut networks = self.networks.lock();
        if let Some(connections) = networks.get_mut(&self.network) {
            connections.remove(&self.key);
            if connections.is_empty() {
                networks.remove(&self.network);
            }
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.end_registration();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_selects_the_oldest_anonymous_connection_of_the_largest_address() {
        let (mut table, start) = (AnonymousConnections::default(), Instant::now());
        let mut connections = [1, 2, 2, 2]
            .map(|host| table.register_connection(IpAddr::from([192, 0, 2, host]), start));
        connections[1].0.end_registration();
        for (now, expected) in
            [(start, [false; 4]), (start + MIN_EVICTION_AGE, [false, false, true, false])]
        {
            table.evict_connection(now);
            let actual = connections.each_mut().map(|(_, eviction)| eviction.try_recv().is_ok());
            assert_eq!(actual, expected);
        }
        drop(connections);
        assert!(table.networks.lock().is_empty());
    }
}
