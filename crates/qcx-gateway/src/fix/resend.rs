//! Replaces the engine's answer to a ResendRequest, a gap fill over the whole range, with the
//! stored messages and the gap fills between them.

use super::message_store::{MessageStore, StoredMessage, get_number};
use super::reports::set_sending_time;
use super::tags::*;
use super::to_engine_error;
use crate::GatewayError;
use fixer::message::Message;
use std::ops::Range;

pub struct Resend<'a> {
    store: &'a MessageStore,
    gap_fill: Message,
    remaining: Range<u64>,
}

impl<'a> Resend<'a> {
    /// Returns `None` unless the outbound message `bytes` is a SequenceReset.
    pub fn from_message(
        store: &'a MessageStore,
        bytes: &[u8],
    ) -> Result<Option<Self>, GatewayError> {
        if bytes.split(|&byte| byte == super::framing::SEPARATOR).nth(2) != Some(b"35=4") {
            return Ok(None);
        }
        let mut gap_fill = Message::new();
        gap_fill.parse_message(bytes).map_err(to_engine_error)?;
        let remaining =
            get_number(&gap_fill, MSG_SEQ_NUM).max(1)..get_number(&gap_fill, NEW_SEQ_NO);
        Ok(Some(Self { store, gap_fill, remaining }))
    }

    pub async fn next_message(&mut self) -> Result<Option<Vec<u8>>, GatewayError> {
        let Range { start, end } = self.remaining;
        if start >= end {
            return Ok(None);
        }
        self.remaining.start = end;
        for sequence in start.max(self.store.get_pruned_sequence()? + 1)..end {
            tokio::task::coop::consume_budget().await;
            match self.store.load_message(sequence)? {
                Some(stored) if sequence == start => {
                    self.remaining.start = start + 1;
                    return Ok(Some(self.encode_duplicate(start, &stored)));
                }
                Some(_) => {
                    self.remaining.start = sequence;
                    break;
                }
                None => {}
            }
        }
        self.gap_fill.header.set_int(MSG_SEQ_NUM, start as isize);
        self.gap_fill.body.set_int(NEW_SEQ_NO, self.remaining.start as isize);
        set_sending_time(&mut self.gap_fill);
        Ok(Some(self.gap_fill.build()))
    }

    fn encode_duplicate(&self, sequence: u64, stored: &StoredMessage) -> Vec<u8> {
        let mut message = self.gap_fill.clone();
        message.header.set_string(MSG_TYPE, &stored.message_type);
        message.header.set_int(MSG_SEQ_NUM, sequence as isize);
        message.header.set_string(ORIG_SENDING_TIME, &stored.sending_time);
        if stored.is_possible_resend {
            message.header.set_bool(POSS_RESEND, true);
        }
        set_sending_time(&mut message);
        message.build_with_body_bytes(&stored.body)
    }
}
