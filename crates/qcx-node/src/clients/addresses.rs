//! Counts the client connections of each IPv4 address and each IPv6 /64 prefix.

use foldhash::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Weak};

/// Counts as one connection until it is dropped.
pub(crate) type AddressPermit = Arc<()>;

#[derive(Default)]
pub(super) struct AddressCounts(HashMap<IpAddr, Weak<()>>);

impl AddressCounts {
    pub fn acquire_permit(&mut self, address: IpAddr, max_count: usize) -> Option<AddressPermit> {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, permits| permits.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        let prefix = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let permits = self.0.entry(prefix).or_default();
        (permits.strong_count() < max_count).then(|| {
            let permit = permits.upgrade().unwrap_or_default();
            *permits = Arc::downgrade(&permit);
            permit
        })
    }
}
