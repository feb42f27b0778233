//! Sends application messages again when their sequence numbers may no longer deliver them.
//!
//! A reset discards the numbers, and engines count a Logout as the next expected message whatever
//! its MsgSeqNum. After either, the messages that the client has not confirmed get new numbers and
//! PossResend(97)=Y. A client confirms messages by answering a later TestRequest.

use super::message::Message;
use super::reports::ORDER_STATUS;
use super::resend::MAX_LOOKUPS_PER_STEP;
use super::session_store::{Delivery, SessionStore, StoredMessage};
use super::tags::*;
use crate::error::StoreError;
use std::ops::Range;

/// Makes the next accepted Logon repeat the unconfirmed messages.
pub fn schedule_repetition(store: &mut impl SessionStore) {
    let mut delivery = store.get_delivery();
    // The messages after a scheduled end are copies from an interrupted repetition.
    delivery.repetition_end.get_or_insert(store.get_next_index());
    store.set_delivery(delivery);
}

pub fn confirm_messages(store: &mut impl SessionStore, end: u64) {
    if let Delivery { first_unconfirmed, repetition_end: None } = store.get_delivery()
        && (first_unconfirmed..store.get_next_index()).contains(&end)
    {
        store.set_delivery(Delivery { first_unconfirmed: end, repetition_end: None });
    }
}

/// One connection's pass over the messages to repeat. An interrupted pass starts again.
pub struct Repetition {
    remaining: Range<u64>,
    first_copy: u64,
}

impl Repetition {
    /// Returns `None` if none is scheduled.
    pub fn start(store: &impl SessionStore) -> Option<Self> {
        let Delivery { first_unconfirmed, repetition_end } = store.get_delivery();
        let remaining = first_unconfirmed..repetition_end?;
        Some(Self { remaining, first_copy: store.get_next_index() })
    }

    pub fn load_step(
        &mut self,
        store: &impl SessionStore,
    ) -> Result<Vec<StoredMessage>, StoreError> {
        self.remaining.start = self.remaining.start.max(store.get_pruned_index()? + 1);
        let mut messages = Vec::new();
        for index in self.remaining.by_ref().take(MAX_LOOKUPS_PER_STEP as usize) {
            messages.extend(store.load_message(index)?.filter(is_repeatable));
        }
        Ok(messages)
    }

    /// Call this after sending a step's copies. Returns whether it was the last step.
    pub fn finish_step(&self, store: &mut impl SessionStore) -> bool {
        if self.remaining.is_empty() {
            store.set_delivery(Delivery {
                first_unconfirmed: self.first_copy,
                repetition_end: None,
            });
        }
        self.remaining.is_empty()
    }
}

/// A status has no ExecID by which a client could tell that it is old, and a RefSeqNum would name
/// another message after a reset.
fn is_repeatable(message: &StoredMessage) -> bool {
    let body = Message::parse(&message.body);
    body.find_bytes(EXEC_TYPE) != Some(&[ORDER_STATUS as u8])
        && body.find_bytes(REF_SEQ_NUM).is_none()
}
