//! The quotas of the public listener's clients, one for each address.

use super::extractors::to_invalid_request;
use crate::anonymous_connections::to_host_network;
use crate::clients::Reader;
use crate::config::PublicSection;
use crate::error::ApiResult;
use crate::quota::{Quota, SharedQuota};
use axum::http::HeaderMap;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// An unused quota has its whole burst again after this time, so it equals a new one.
const QUOTA_RETENTION: Duration = Duration::from_secs(1);

pub struct Visitors {
    /// The quota of each address, and when it was last looked up.
    quotas: Mutex<HashMap<IpAddr, (Arc<Quota>, Instant)>>,
    shared_quota: Arc<SharedQuota>,
    section: PublicSection,
    listener_capacity: usize,
}

impl Visitors {
    pub fn new(section: &PublicSection, listener_capacity: usize) -> Self {
        let (quotas, shared_quota) = Default::default();
        Self { quotas, shared_quota, section: section.clone(), listener_capacity }
    }

    /// Whether a proxy connects for the visitors, so that a connection's address is not theirs.
    pub fn has_proxy(&self) -> bool {
        self.section.address_header.is_some()
    }

    /// Returns the reader of a request from `peer`. A request without the header counts for `peer`.
    pub fn identify_reader(&self, peer: IpAddr, headers: &HeaderMap) -> ApiResult<Reader> {
        let name = self.section.address_header.as_deref();
        // The client controls all values before the one that the proxy has appended.
        let Some((name, value)) =
            name.and_then(|name| Some((name, headers.get_all(name).iter().next_back()?)))
        else {
            return Ok(self.get_reader(peer));
        };
        let last_value = value.to_str().ok().and_then(|list| list.rsplit(',').next());
        let address = last_value.and_then(|text| text.trim().parse().ok());
        let address = address.ok_or_else(|| {
            to_invalid_request(format!("the header {name} does not end with an IP address"))
        })?;
        Ok(self.get_reader(address))
    }

    pub fn get_reader(&self, address: IpAddr) -> Reader {
        let network = to_host_network(address);
        let (mut quotas, now) = (self.quotas.lock(), Instant::now());
        if quotas.len() == quotas.capacity() {
            quotas.retain(|_, (quota, used_at)| {
                Arc::strong_count(quota) > 1 || now - *used_at < QUOTA_RETENTION
            });
            let retained_count = quotas.len();
            quotas.reserve(retained_count);
        }
        let (quota, used_at) = quotas.entry(network).or_insert_with(|| (self.create_quota(), now));
        *used_at = now;
        Reader { quota: quota.clone(), is_anonymous: true }
    }

    fn create_quota(&self) -> Arc<Quota> {
        let PublicSection { max_requests_per_second, max_connections_per_address, .. } =
            self.section;
        let max_connection_count =
            max_connections_per_address.map(NonZeroU32::get).map(|count| count as usize);
        let quota = Quota::new(self.listener_capacity, max_requests_per_second);
        Arc::new(quota.into_visitor(self.shared_quota.clone(), max_connection_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_of_one_host_share_a_quota_while_it_is_in_use() {
        let visitors = Visitors::new(&PublicSection::default(), 100);
        let get_quota = |text: &str| visitors.get_reader(text.parse().unwrap()).quota;
        for (first, second, expected) in [
            ("192.0.2.1", "::ffff:192.0.2.1", true),
            ("192.0.2.1", "192.0.2.2", false),
            ("2001:db8::1", "2001:db8::2", true),
            ("2001:db8::1", "2001:db8:0:1::1", false),
        ] {
            let quota = get_quota(first);
            (0..=255).for_each(|index| drop(get_quota(&format!("198.51.100.{index}"))));
            assert_eq!(Arc::ptr_eq(&quota, &get_quota(second)), expected, "{first} {second}");
        }
    }
}
