//! Counts the client connections of each IPv4 address and each IPv6 /64 prefix.

use crate::handshake_table::get_address_prefix;
use foldhash::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

/// Counts as one connection until it is dropped.
pub(crate) type AddressPermit = [Arc<()>; 2];

#[derive(Default)]
pub(super) struct AddressCounts {
    by_prefix: HashMap<IpAddr, Weak<()>>,
    total: Arc<()>,
}

impl AddressCounts {
    pub fn count_permits(&self) -> usize {
        Arc::strong_count(&self.total) - 1
    }

    pub fn acquire_permit(&mut self, address: IpAddr, max_count: usize) -> Option<AddressPermit> {
        if self.by_prefix.len() == self.by_prefix.capacity() {
            self.by_prefix.retain(|_, permits| permits.strong_count() > 0);
            self.by_prefix.reserve(self.by_prefix.len());
        }
        let permits = self.by_prefix.entry(get_address_prefix(address)).or_default();
        (permits.strong_count() < max_count).then(|| {
            let permit = permits.upgrade().unwrap_or_default();
            *permits = Arc::downgrade(&permit);
            [permit, self.total.clone()]
        })
    }
}
