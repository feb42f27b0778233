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
    /// An answer that exists nowhere else.
    Reply,
    /// A report that can be derived again from the account's feed.
    Feed { is_possible_resend: bool },
}

pub trait SessionStore {
    fn get_next_inbound(&self) -> u64;

    fn set_next_inbound(&mut self, sequence: u64);

    fn get_next_outbound(&self) -> u64;

    /// Restarts both directions at 1, and forgets the sent messages.
    fn reset_numbers(&mut self);

    /// Returns the sequence number of `message`.
    fn append_message(&mut self, message: &StoredMessage, origin: Origin) -> u64;

    /// No message up to the returned sequence number is stored any more.
    fn get_pruned_sequence(&self) -> Result<u64, StoreError>;

    fn load_message(&self, sequence: u64) -> Result<Option<StoredMessage>, StoreError>;
}
