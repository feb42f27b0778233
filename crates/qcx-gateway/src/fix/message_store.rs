//! One session's sequence numbers and sent messages, in the order store.
//!
//! A report from the feed is sent without waiting for the disk: its sequence number was reserved
//! in the write-ahead log, and if a crash loses the message, the feed position is lost with it and
//! the report is derived again. Every answer waits for a group commit that includes the
//! inbound number. Otherwise a rejected order could be resent after a crash, and then execute.

use super::session_store::{Origin, SessionStore, StoredMessage};
use crate::clients::Principal;
use crate::error::StoreError;
use crate::orders::{Key, OrderEntry};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A restart skips up to this many outbound sequence numbers.
const RESERVED_COUNT: u64 = 10_000;

#[derive(Serialize, Deserialize)]
struct StoredNumbers {
    next_inbound: u64,
    /// Above every outbound number used.
    outbound_limit: u64,
    /// A message's index in the store is its sequence number plus this offset.
    index_offset: u64,
}

/// The index of the first unconfirmed message. The second member is unused.
type StoredDelivery = (u64, Option<u64>);

pub struct MessageStore {
    orders: Arc<OrderEntry>,
    principal: Arc<Principal>,
    numbers: StoredNumbers,
    first_unconfirmed: u64,
    has_delivery_record: bool,
    has_unlogged_numbers: bool,
    next_outbound: u64,
    /// The log record that must be durable before the messages numbered so far are sent.
    required_wal_sequence: u64,
    /// The first sequence number of a reservation that was logged in advance, and its log record.
    next_reservation: Option<(u64, u64)>,
}

impl MessageStore {
    pub fn open(orders: Arc<OrderEntry>, principal: Arc<Principal>) -> Result<Self, StoreError> {
        let initial = StoredNumbers { next_inbound: 1, outbound_limit: 1, index_offset: 0 };
        let key = Key::FixSession(principal.account, &principal.name);
        let numbers = orders.read_record(principal.account, key)?.unwrap_or(initial);
        let key = Key::FixDelivery(principal.account, &principal.name);
        let delivery: Option<StoredDelivery> = orders.read_record(principal.account, key)?;
        let first_unconfirmed = delivery.map_or(numbers.index_offset + 1, |record| record.0);
        Ok(Self {
            first_unconfirmed,
            has_delivery_record: delivery.is_some(),
            next_outbound: numbers.outbound_limit,
            orders,
            principal,
            numbers,
            has_unlogged_numbers: false,
            required_wal_sequence: 0,
            next_reservation: None,
        })
    }

    /// Logs all changes. Pass the result to `wait_until_logged` before sending the messages.
    pub fn flush_changes(&mut self) -> u64 {
        if self.has_unlogged_numbers {
            self.log_numbers();
        }
        self.required_wal_sequence
    }

    fn log_numbers(&mut self) -> u64 {
        self.has_unlogged_numbers = false;
        let Principal { account, name, .. } = &*self.principal;
        self.orders.log_record(*account, Key::FixSession(*account, name), &self.numbers)
    }

    fn to_message_key(&self, index: u64) -> Key<'_> {
        let Principal { account, name, .. } = &*self.principal;
        Key::FixMessage(*account, name, index)
    }
}

impl SessionStore for MessageStore {
    fn get_next_inbound(&self) -> u64 {
        self.numbers.next_inbound
    }

    fn set_next_inbound(&mut self, sequence: u64) {
        (self.numbers.next_inbound, self.has_unlogged_numbers) = (sequence, true);
    }

    fn get_next_outbound(&self) -> u64 {
        self.next_outbound
    }

    fn get_index_offset(&self) -> u64 {
        self.numbers.index_offset
    }

    fn get_first_unconfirmed(&self) -> u64 {
        self.first_unconfirmed
    }

    fn set_first_unconfirmed(&mut self, index: u64) {
        let Principal { account, name, .. } = &*self.principal;
        let record: StoredDelivery = (index, None);
        self.orders.write_record(*account, Key::FixDelivery(*account, name), &record);
        self.first_unconfirmed = index;
    }

    fn start_confirmations(&mut self) -> bool {
        let is_first_call = !std::mem::replace(&mut self.has_delivery_record, true);
        if is_first_call {
            let Principal { account, name, .. } = &*self.principal;
            let record: StoredDelivery = (self.first_unconfirmed, None);
            // This must be durable before a reset is, because its default depends on `index_offset`.
            self.orders.log_record(*account, Key::FixDelivery(*account, name), &record);
        }
        is_first_call
    }

    fn reset_numbers(&mut self) {
        let index_offset = self.numbers.index_offset + self.numbers.outbound_limit;
        self.numbers = StoredNumbers { next_inbound: 1, outbound_limit: 1, index_offset };
        (self.next_outbound, self.has_unlogged_numbers) = (1, true);
    }

    fn append_message(&mut self, message: &StoredMessage, origin: Origin) -> u64 {
        let (account, sequence) = (self.principal.account, self.next_outbound);
        self.next_outbound += 1;
        if let Some((_, record)) = self.next_reservation.take_if(|(first, _)| sequence >= *first) {
            self.required_wal_sequence = self.required_wal_sequence.max(record);
        }
        if matches!(origin, Origin::Session | Origin::Reply)
            || sequence >= self.numbers.outbound_limit
        {
            self.numbers.outbound_limit = sequence + RESERVED_COUNT;
            self.required_wal_sequence = self.log_numbers();
        } else if sequence + RESERVED_COUNT / 2 >= self.numbers.outbound_limit {
            // An ordinary commit makes this durable before a report has to wait for it.
            let first =
                std::mem::replace(&mut self.numbers.outbound_limit, sequence + RESERVED_COUNT);
            self.next_reservation = Some((first, self.log_numbers()));
        }
        let key = self.to_message_key(self.numbers.index_offset + sequence);
        match origin {
            Origin::Session | Origin::Confirmation | Origin::Repetition => {}
            Origin::Reply => {
                self.required_wal_sequence = self.orders.log_record(account, key, message);
            }
            Origin::Feed { .. } => self.orders.write_record(account, key, message),
        }
        sequence
    }

    fn get_pruned_index(&self) -> Result<u64, StoreError> {
        let key = Key::PrunedFixIndex(self.principal.account, &self.principal.name);
        Ok(self.orders.read_record(self.principal.account, key)?.unwrap_or(0))
    }

    fn load_message(&self, index: u64) -> Result<Option<StoredMessage>, StoreError> {
        self.orders.read_record(self.principal.account, self.to_message_key(index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::codec;

    #[test]
    fn records_keep_the_encoding_of_release_0_1_0() {
        let numbers: StoredNumbers = codec::decode(&[3, 0x92, 0x4e, 7]).unwrap();
        assert_eq!(
            (numbers.next_inbound, numbers.outbound_limit, numbers.index_offset),
            (3, 10_002, 7)
        );
        let message: StoredMessage = codec::decode(b"\x018\x04time\x01\x0511=a\x01").unwrap();
        assert_eq!((&*message.message_type, &*message.sending_time), ("8", "time"));
        assert_eq!((message.is_possible_resend, &*message.body), (true, &b"11=a\x01"[..]));
    }
}
