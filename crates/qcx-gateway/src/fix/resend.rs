//! Replaces the engine's answer to a ResendRequest, a gap fill over the whole range, with the
//! stored messages and the gap fills between them.

use super::message_store::{MessageStore, get_number};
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

fn parse_message(bytes: &[u8]) -> Result<Message, GatewayError> {
    let mut message = Message::new();
    message.parse_message(bytes).map_err(to_engine_error)?;
    Ok(message)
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
        let gap_fill = parse_message(bytes)?;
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
                Some(bytes) if sequence == start => {
                    self.remaining.start = start + 1;
                    return mark_as_duplicate(&bytes).map(Some);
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
}

fn mark_as_duplicate(bytes: &[u8]) -> Result<Vec<u8>, GatewayError> {
    let mut message = parse_message(bytes)?;
    let original_time = message.header.get_string(SENDING_TIME).map_err(to_engine_error)?;
    message.header.set_string(ORIG_SENDING_TIME, &original_time);
    message.header.set_bool(POSS_DUP_FLAG, true);
    set_sending_time(&mut message);
    Ok(message.build())
}
