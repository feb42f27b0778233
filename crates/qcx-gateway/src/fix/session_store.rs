//! What a session keeps across connections and restarts.

use crate::error::StoreError;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A sent message, without the header fields that a resend sets again.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoredMessage {
    pub message_type: String,
    pub sending_time: String,
    pub is_possible_resend: bool,
    pub body: Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// An administrative message, which a resend replaces with a gap fill.
    Session,
    /// The periodic TestRequest that asks to confirm reports. It answers no message of the client, so
    /// it and the reports behind it need not wait for the disk. A resend replaces it with a gap fill.
    Confirmation,
    /// An answer that exists nowhere else.
    Reply,
    /// A report that can be derived again from the account's feed.
    Feed { is_possible_resend: bool },
    /// A copy of an unconfirmed message, which a resend also replaces with a gap fill.
    Repetition,
}

/// A message's index is its sequence number plus an offset, which a reset raises.
pub trait SessionStore {
    fn get_next_inbound(&self) -> u64;

    fn set_next_inbound(&mut self, sequence: u64);

    fn get_next_outbound(&self) -> u64;

    fn get_index_offset(&self) -> u64;

    fn get_next_index(&self) -> u64 {
        self.get_index_offset() + self.get_next_outbound()
    }

    /// Returns the index of the first message that the client has not confirmed.
    fn get_first_unconfirmed(&self) -> u64;

    fn set_first_unconfirmed(&mut self, index: u64);

    /// From now on, pruning keeps the unconfirmed messages. Returns true only the first time, when
    /// any stored messages are from release 0.2.0 or earlier, which recorded no confirmations.
    fn start_confirmations(&mut self) -> bool;

    /// Restarts both directions at 1.
    fn reset_numbers(&mut self);

    /// Returns the sequence number of `message`.
    fn append_message(&mut self, message: &StoredMessage, origin: Origin) -> u64;

    /// No message up to the returned index is stored any more.
    fn get_pruned_index(&self) -> Result<u64, StoreError>;

    fn load_message(&self, index: u64) -> Result<Option<StoredMessage>, StoreError>;
}
