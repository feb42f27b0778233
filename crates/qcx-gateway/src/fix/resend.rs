//! Answers a ResendRequest in bounded steps, with the stored messages and gap fills between them.

use super::builder::{Builder, Header, SessionId};
use super::refusals::replace_refusal;
use super::session_store::SessionStore;
use super::tags::*;
use crate::error::StoreError;
use std::ops::Range;

pub const MAX_LOOKUPS_PER_STEP: u64 = 256;

#[derive(Default)]
pub struct Resend {
    /// The sequence numbers that the client has not been sent yet.
    remaining: Range<u64>,
    /// The numbers of `remaining` below this one have no stored message.
    next_lookup: u64,
}

impl Resend {
    pub fn is_active(&self) -> bool {
        !self.remaining.is_empty()
    }

    /// Concurrent requests merge into one range. The client ignores the surplus duplicates.
    pub fn add_range(&mut self, mut range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        if self.is_active() {
            range = range.start.min(self.remaining.start)..range.end.max(self.remaining.end);
        }
        *self = Self { next_lookup: range.start, remaining: range };
    }

    /// The messages below `first_own_index` are those of earlier connections.
    pub fn encode_step(
        &mut self,
        store: &impl SessionStore,
        first_own_index: u64,
        id: &SessionId,
        sending_time: &str,
        output: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        let (end, offset) = (self.remaining.end, store.get_index_offset());
        let first_lookup =
            self.next_lookup.max(store.get_pruned_index()?.saturating_sub(offset) + 1);
        self.next_lookup = end.min(first_lookup + MAX_LOOKUPS_PER_STEP);
        for sequence in first_lookup..self.next_lookup {
            let Some(mut message) = store.load_message(offset + sequence)? else { continue };
            if offset + sequence < first_own_index {
                message = replace_refusal(message);
            }
            encode_gap_fill(self.remaining.start..sequence, id, sending_time, output);
            let header = Header {
                id,
                message_type: &message.message_type,
                sequence,
                sending_time,
                original_sending_time: Some(&message.sending_time),
                is_possible_resend: message.is_possible_resend,
            };
            header.encode_message(&message.body, output);
            self.remaining.start = sequence + 1;
        }
        if self.next_lookup == end {
            encode_gap_fill(std::mem::take(&mut self.remaining), id, sending_time, output);
        }
        Ok(())
    }
}

fn encode_gap_fill(gap: Range<u64>, id: &SessionId, sending_time: &str, output: &mut Vec<u8>) {
    if gap.is_empty() {
        return;
    }
    let header = Header {
        id,
        message_type: SEQUENCE_RESET,
        sequence: gap.start,
        sending_time,
        original_sending_time: Some(sending_time),
        is_possible_resend: false,
    };
    let body = Builder::new(SEQUENCE_RESET).add_field(NEW_SEQ_NO, gap.end);
    header.encode_message(&body.add_field(GAP_FILL_FLAG, 'Y').into_bytes(), output);
}
