//! One session's sequence numbers and sent messages, in the order store. The engine's own stores
//! are either volatile or sync each message separately, so it runs without one.
//!
//! A report from the feed is sent without waiting for the disk: its sequence number was reserved
//! in the write-ahead log, and if a crash loses the message, the feed position is lost with it and
//! the report is derived again. Every other message waits for a group commit.

use super::tags::*;
use crate::clients::Principal;
use crate::error::StoreError;
use crate::orders::{Key, OrderEntry};
use bytes::Bytes;
use fixer::message::Message;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A restart skips up to this many outbound sequence numbers.
const RESERVED_COUNT: u64 = 10_000;
const TYPICAL_BODY_BYTES: usize = 512;

#[derive(Serialize, Deserialize)]
struct StoredNumbers {
    next_inbound: u64,
    /// Above every outbound number used.
    outbound_limit: u64,
    /// A message's index in the store is its sequence number plus this offset.
    index_offset: u64,
}

/// An application message, without the header fields that a resend sets again.
#[derive(Serialize, Deserialize)]
pub struct StoredMessage {
    pub message_type: String,
    pub sending_time: String,
    pub is_possible_resend: bool,
    pub body: Bytes,
}

impl StoredMessage {
    fn new(Message { header, body, .. }: &mut Message) -> Self {
        let mut bytes = Vec::with_capacity(TYPICAL_BODY_BYTES);
        body.write(&mut bytes);
        Self {
            message_type: header.get_string(MSG_TYPE).unwrap_or_default(),
            sending_time: header.get_string(SENDING_TIME).unwrap_or_default(),
            is_possible_resend: header.has(POSS_RESEND),
            body: bytes.into(),
        }
    }
}

struct Numbers {
    stored: StoredNumbers,
    next_outbound: u64,
    /// The EndSeqNo of the last ResendRequest, or `None` for infinity.
    resend_end: Option<u64>,
    /// The log record that must be durable before the messages numbered so far are sent.
    required_log_sequence: u64,
}

pub struct MessageStore {
    orders: Arc<OrderEntry>,
    principal: Arc<Principal>,
    numbers: Mutex<Numbers>,
}

/// Returns 0 for a missing field. `framing` has checked the range of the others.
pub fn get_number(message: &Message, tag: Tag) -> u64 {
    message.header.get_int(tag).or_else(|_| message.body.get_int(tag)).unwrap_or(0) as u64
}

fn is_resetting_logon(message: &Message) -> bool {
    message.is_msg_type_of("A") && message.body.get_bool(RESET_SEQ_NUM_FLAG).unwrap_or(false)
}

impl MessageStore {
    pub fn open(orders: Arc<OrderEntry>, principal: Arc<Principal>) -> Result<Self, StoreError> {
        let initial = StoredNumbers { next_inbound: 1, outbound_limit: 1, index_offset: 0 };
        let key = Key::FixSession(principal.account, &principal.name);
        let stored = orders.read_record(principal.account, key)?.unwrap_or(initial);
        let next_outbound = stored.outbound_limit;
        let numbers = Numbers { stored, next_outbound, resend_end: None, required_log_sequence: 0 };
        Ok(Self { orders, principal, numbers: Mutex::new(numbers) })
    }

    pub fn get_next_inbound(&self) -> u64 {
        self.numbers.lock().stored.next_inbound
    }

    fn log_numbers(&self, numbers: &Numbers) -> u64 {
        let Principal { account, name, .. } = &*self.principal;
        self.orders.log_record(*account, Key::FixSession(*account, name), &numbers.stored)
    }

    fn to_message_key(&self, numbers: &Numbers, sequence: u64) -> Key<'_> {
        let Principal { account, name, .. } = &*self.principal;
        Key::FixMessage(*account, name, numbers.stored.index_offset + sequence)
    }

    /// Follows the engine's inbound sequence number for a message that it has accepted.
    pub fn record_inbound(&self, message: &Message) {
        let numbers = &mut *self.numbers.lock();
        if is_resetting_logon(message) {
            let index_offset = numbers.stored.index_offset + numbers.stored.outbound_limit;
            numbers.stored = StoredNumbers { next_inbound: 1, outbound_limit: 1, index_offset };
            numbers.next_outbound = 1;
        }
        let (sequence, expected) = (get_number(message, MSG_SEQ_NUM), numbers.stored.next_inbound);
        let message_type = message.header.get_bytes(MSG_TYPE).unwrap_or_default();
        if message_type == b"2" {
            numbers.resend_end = Some(get_number(message, END_SEQ_NO)).filter(|&end| end > 0);
        }
        numbers.stored.next_inbound = match message_type {
            b"4" => expected.max(get_number(message, NEW_SEQ_NO)),
            // Logon, ResendRequest and Logout are processed out of sequence too.
            b"A" | b"2" | b"5" if sequence != expected => expected,
            _ => sequence + 1,
        };
        self.log_numbers(numbers);
    }

    /// Assigns the sequence number, and stores an application message.
    pub fn record_outbound(&self, message: &mut Message, is_application: bool) {
        let numbers = &mut *self.numbers.lock();
        if message.is_msg_type_of("4") {
            // The engine answers a ResendRequest with one gap fill, which `resend` expands.
            let end = numbers.resend_end.map_or(u64::MAX, |end| end + 1);
            message.body.set_int(NEW_SEQ_NO, end.min(numbers.next_outbound) as isize);
            return;
        }
        // The engine passes this Logon twice.
        let sequence = if is_resetting_logon(message) { 1 } else { numbers.next_outbound };
        numbers.next_outbound = sequence + 1;
        message.header.set_int(MSG_SEQ_NUM, sequence as isize);
        let key = self.to_message_key(numbers, sequence);
        let is_from_feed = message.body.has(TRANSACT_TIME);
        if is_from_feed {
            self.orders.write_record(self.principal.account, key, &StoredMessage::new(message));
        } else if is_application {
            self.orders.log_record(self.principal.account, key, &StoredMessage::new(message));
        }
        if !is_from_feed || sequence >= numbers.stored.outbound_limit {
            numbers.stored.outbound_limit = sequence + RESERVED_COUNT;
            numbers.required_log_sequence = self.log_numbers(numbers);
        }
    }

    /// Returns once the messages passed to `record_outbound` may be sent.
    pub async fn wait_until_durable(&self) {
        let sequence = self.numbers.lock().required_log_sequence;
        self.orders.wait_until_logged(sequence).await;
    }

    /// No message up to the returned sequence number is stored any more.
    pub fn get_pruned_sequence(&self) -> Result<u64, StoreError> {
        let key = Key::PrunedFixIndex(self.principal.account, &self.principal.name);
        let index: u64 = self.orders.read_record(self.principal.account, key)?.unwrap_or(0);
        Ok(index.saturating_sub(self.numbers.lock().stored.index_offset))
    }

    pub fn load_message(&self, sequence: u64) -> Result<Option<StoredMessage>, StoreError> {
        let key = self.to_message_key(&self.numbers.lock(), sequence);
        self.orders.read_record(self.principal.account, key)
    }
}
