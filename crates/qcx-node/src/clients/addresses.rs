//! Counts the client connections of each IPv4 address and each IPv6 /64 prefix.

use crate::handshake_table::get_address_prefix;
use foldhash::HashMap;
use std::net::IpAddr;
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
        let permits = self.0.entry(get_address_prefix(address)).or_default();
        (permits.strong_count() < max_count).then(|| {
            let permit = permits.upgrade().unwrap_or_default();
            *permits = Arc::downgrade(&permit);
            permit
        })
    }
}
