//! The handshakes in progress, indexed so that a flood from one address evicts only its own.

use foldhash::HashMap;
use mio::Token;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};

/// Limits apply to each IPv4 address and each IPv6 /64 prefix.
pub(crate) fn get_address_prefix(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// A lower token belongs to an older handshake.
pub(crate) struct HandshakeTable<T> {
    handshakes: BTreeMap<Token, (IpAddr, T)>,
    tokens_by_prefix: HashMap<IpAddr, BTreeSet<Token>>,
    /// Each prefix's handshake count and oldest token.
    eviction_order: BTreeSet<(Reverse<usize>, Token)>,
}

impl<T> HandshakeTable<T> {
    pub fn new() -> Self {
        let (handshakes, tokens_by_prefix, eviction_order) = Default::default();
        Self { handshakes, tokens_by_prefix, eviction_order }
    }

    pub fn len(&self) -> usize {
        self.handshakes.len()
    }

    pub fn insert(&mut self, token: Token, address: IpAddr, handshake: T) {
        let prefix = get_address_prefix(address);
        self.update_tokens(prefix, |tokens| tokens.insert(token));
        self.handshakes.insert(token, (prefix, handshake));
    }

    pub fn remove(&mut self, token: Token) -> Option<T> {
        let (prefix, handshake) = self.handshakes.remove(&token)?;
        self.update_tokens(prefix, |tokens| tokens.remove(&token));
        Some(handshake)
    }

    pub fn get_oldest(&self) -> Option<(Token, &T)> {
        self.handshakes.first_key_value().map(|(&token, (_, handshake))| (token, handshake))
    }

    /// Removes the oldest handshake among the prefixes that have the most.
    pub fn evict_handshake(&mut self) -> Option<T> {
        self.remove(self.eviction_order.first()?.1)
    }

    fn update_tokens(&mut self, prefix: IpAddr, update: impl FnOnce(&mut BTreeSet<Token>) -> bool) {
        let tokens = self.tokens_by_prefix.entry(prefix).or_default();
        if let Some(&oldest) = tokens.first() {
            self.eviction_order.remove(&(Reverse(tokens.len()), oldest));
        }
        update(tokens);
        if let Some(&oldest) = tokens.first() {
            self.eviction_order.insert((Reverse(tokens.len()), oldest));
        } else {
            self.tokens_by_prefix.remove(&prefix);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_prefix_is_evicted_first_and_ties_by_age() {
        let mut table = HandshakeTable::new();
        let addresses = ["192.0.2.1", "2001:db8::1", "2001:db8::2", "2001:db8::3", "192.0.2.2"];
        for (index, address) in addresses.into_iter().enumerate() {
            table.insert(Token(index), address.parse().unwrap(), index);
        }
        let evicted = Vec::from_iter(std::iter::from_fn(|| table.evict_handshake()));
        assert_eq!(evicted, [1, 2, 0, 3, 4]);
        assert!(table.tokens_by_prefix.is_empty());
    }
}
