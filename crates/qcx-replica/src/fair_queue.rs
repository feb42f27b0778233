//! Shares a resource equally among client addresses, and each address's share among its connections.

use foldhash::HashMap;
use std::collections::VecDeque;

/// Identifies an IPv4 address or an IPv6 /64 prefix while it has a connection to the node.
pub type AddressId = u32;

/// A round-robin queue of addresses, each with a FIFO queue of items.
pub struct FairQueue<T> {
    addresses: VecDeque<AddressId>,
    /// No queue is empty.
    queues: HashMap<AddressId, VecDeque<T>>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { addresses: VecDeque::new(), queues: HashMap::default() }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.addresses.is_empty()
    }

    pub fn push(&mut self, address_id: AddressId, item: T) {
        let queue = self.queues.entry(address_id).or_default();
        if queue.is_empty() {
            self.addresses.push_back(address_id);
        }
        queue.push_back(item);
    }

    pub fn peek(&self) -> Option<&T> {
        self.queues[self.addresses.front()?].front()
    }

    pub fn pop(&mut self) -> Option<T> {
        let address_id = self.addresses.pop_front()?;
        let queue = self.queues.get_mut(&address_id).expect("a scheduled address has a queue");
        let item = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&address_id);
        } else {
            self.addresses.push_back(address_id);
        }
        item
    }
}

/// How much of a bounded queue each address occupies.
#[derive(Default)]
pub struct AddressWeights {
    /// No weight is 0.
    weights: HashMap<AddressId, usize>,
    total_weight: usize,
}

impl AddressWeights {
    pub fn total_weight(&self) -> usize {
        self.total_weight
    }

    pub fn address_count(&self) -> usize {
        self.weights.len()
    }

    pub fn get_weight(&self, address_id: AddressId) -> usize {
        self.weights.get(&address_id).copied().unwrap_or(0)
    }

    /// Whether the address may add `weight`. It may hold as much as it leaves free for the others.
    pub fn has_room(&self, address_id: AddressId, weight: usize, capacity: usize) -> bool {
        self.get_weight(address_id) + self.total_weight + 2 * weight <= capacity
    }

    pub fn add_weight(&mut self, address_id: AddressId, weight: usize) {
        self.set_weight(address_id, self.get_weight(address_id) + weight);
    }

    pub fn remove_weight(&mut self, address_id: AddressId, weight: usize) {
        self.set_weight(address_id, self.get_weight(address_id) - weight);
    }

    pub fn set_weight(&mut self, address_id: AddressId, weight: usize) {
        let old_weight = match weight {
            0 => self.weights.remove(&address_id),
            _ => self.weights.insert(address_id, weight),
        };
        self.total_weight = self.total_weight - old_weight.unwrap_or(0) + weight;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_alternate_whatever_their_item_counts() {
        let mut queue = FairQueue::default();
        for item in [10, 11, 12, 13, 20, 21, 30] {
            queue.push(item / 10, item);
        }
        assert!(std::iter::from_fn(|| queue.pop()).eq([10, 20, 30, 11, 21, 12, 13]));
        assert!(queue.is_empty() && queue.queues.is_empty());
    }
}
