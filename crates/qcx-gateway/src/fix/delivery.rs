//! After each Logon, sends copies of the application messages that the client has not confirmed, with
//! new numbers and PossResend(97)=Y.
//!
//! Sequence numbers do not prove delivery: a reset discards them, engines count a Logout or a message
//! that they reject, and a client may continue the numbers of another gateway. A client confirms a
//! message only by answering a TestRequest that followed it on the same connection.

use super::message::Message;
use super::order_fields::{PENDING_CANCEL, PENDING_NEW, PENDING_REPLACE};
use super::refusals::find_refused_type;
use super::reports::ORDER_STATUS;
use super::resend::MAX_LOOKUPS_PER_STEP;
use super::session_store::{SessionStore, StoredMessage};
use super::tags::*;
use crate::error::StoreError;
use std::ops::Range;

/// `id` is a TestReqID: the TestRequest's own index, and after a period the end of the messages
/// that it confirms, if that is lower. An index below `min_index` confirms nothing.
pub fn confirm_messages(store: &mut impl SessionStore, id: &str, min_index: u64) {
    let (index, end) = id.split_once('.').unwrap_or((id, id));
    if let (Ok(index), Ok(end)) = (index.parse(), end.parse())
        && (min_index..store.get_next_index()).contains(&index)
        && (store.get_first_unconfirmed()..=index).contains(&end)
    {
        store.set_first_unconfirmed(end);
    }
}

/// One connection's pass over the messages to repeat. Copies are not stored, so that reconnections
/// do not add to a slow client's backlog.
#[derive(Default)]
pub struct Repetition {
    remaining: Range<u64>,
    /// Includes the indexes of all copies.
    copies: Range<u64>,
}

impl Repetition {
    pub fn start(store: &impl SessionStore) -> Self {
        let (first, end) = (store.get_first_unconfirmed(), store.get_next_index());
        Self { remaining: first..end, copies: end..end }
    }

    /// Returns the index of the next message to repeat, or `None` at the end.
    pub fn get_next_index(&self) -> Option<u64> {
        self.remaining.clone().next()
    }

    /// The caller sends the copies at once.
    pub fn load_step(
        &mut self,
        store: &impl SessionStore,
    ) -> Result<Vec<StoredMessage>, StoreError> {
        self.remaining.start = self.remaining.start.max(store.get_pruned_index()? + 1);
        let mut messages = Vec::new();
        for index in self.remaining.by_ref().take(MAX_LOOKUPS_PER_STEP as usize) {
            messages.extend(store.load_message(index)?.filter(is_repeatable));
        }
        if !messages.is_empty() {
            self.copies.end = store.get_next_index() + messages.len() as u64;
        }
        Ok(messages)
    }

    /// A resend of `indexes` delivers the originals among them, and replaces the copies with a gap fill.
    pub fn apply_resend(&mut self, store: &impl SessionStore, indexes: Range<u64>) {
        if indexes.end >= self.remaining.end {
            self.remaining.end = self.remaining.end.min(indexes.start);
        }
        if indexes.start.max(self.copies.start) < indexes.end.min(self.copies.end) {
            self.remaining.start = store.get_first_unconfirmed();
        }
    }
}

/// A client cannot tell that a status or a Pending report is older than another gateway's reports,
/// or that a refusal or a reject concerns an earlier attempt.
fn is_repeatable(message: &StoredMessage) -> bool {
    let body = Message::parse(&message.body);
    let exec_type = body.find_text(EXEC_TYPE).unwrap_or_default();
    !exec_type.starts_with([ORDER_STATUS, PENDING_NEW, PENDING_CANCEL, PENDING_REPLACE])
        && !matches!(&*message.message_type, REJECT | BUSINESS_MESSAGE_REJECT)
        && find_refused_type(&message.message_type, &body).is_none()
}
