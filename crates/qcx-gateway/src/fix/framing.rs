//! Splits a byte stream into messages, and skips garbled input.

use super::message::{Message, SEPARATOR, parse_number};
use super::rejection::Reason;
use super::tags::*;
use bytes::{Buf, BytesMut};

pub const FIX_VERSION: &str = "FIX.4.4";
pub const MAX_BODY_LENGTH: usize = 4096;
pub const REQUIRED_HEADER_TAGS: [Tag; 4] =
    [MSG_SEQ_NUM, SENDER_COMP_ID, TARGET_COMP_ID, SENDING_TIME];
const MESSAGE_START: &[u8] = b"8=FIX";
/// Bounds BeginString and BodyLength together.
const MAX_PREFIX_SIZE: usize = 32;
const TRAILER_SIZE: usize = b"10=000\x01".len();

/// The cause for which input was skipped. Garbled input has no sequence number.
#[derive(Debug, thiserror::Error)]
#[error("garbled input: {0}")]
pub struct Garbled(&'static str);

#[derive(Default)]
pub struct Decoder {
    /// The caller appends the received bytes.
    pub buffer: BytesMut,
    /// How many bytes of the stream belong to input that has already been decoded.
    skip_count: usize,
}

pub fn compute_checksum(bytes: &[u8]) -> u8 {
    bytes.iter().copied().fold(0, u8::wrapping_add)
}

impl Decoder {
    /// Returns `None` if `buffer` needs more bytes. Decoding can continue after an error.
    pub fn decode_message(&mut self) -> Result<Option<Message>, Garbled> {
        let skipped_count = self.skip_count.min(self.buffer.len());
        self.buffer.advance(skipped_count);
        self.skip_count -= skipped_count;
        let prefix = self.parse_prefix().inspect_err(|_| self.skip_to_next_message())?;
        let Some((body_start, body_length)) = prefix else { return Ok(None) };
        let body_end = body_start + body_length.min(MAX_BODY_LENGTH);
        let Some(trailer) = self.buffer.get(body_end - 1..body_end + TRAILER_SIZE) else {
            return Ok(None);
        };
        let bytes = &self.buffer[..body_end];
        self.skip_count = body_length.saturating_add(body_start + TRAILER_SIZE);
        let mut message = Message::parse(bytes);
        if body_length > MAX_BODY_LENGTH {
            // The message needs a Reject, or the client would resend it forever.
            let cause = format!("exceeds {MAX_BODY_LENGTH}");
            message.parse_error = Some(Reason::IncorrectValue.with_tag(BODY_LENGTH, cause));
        } else if let [SEPARATOR, b'1', b'0', b'=', checksum @ .., SEPARATOR] = trailer {
            if parse_number(checksum) != Some(compute_checksum(bytes).into()) {
                return Err(Garbled("CheckSum(10) is incorrect"));
            }
        } else {
            self.skip_count = body_end;
            return Err(Garbled("CheckSum(10) is not at the offset given by BodyLength(9)"));
        }
        check_header(&message)?;
        Ok(Some(message))
    }

    /// Whether the incomplete message in `buffer` exceeds `MAX_BODY_LENGTH`.
    pub fn has_oversized_message(&self) -> bool {
        matches!(self.parse_prefix(), Ok(Some((_, length))) if length > MAX_BODY_LENGTH)
    }

    /// Returns the offset and the length of the first message's body.
    fn parse_prefix(&self) -> Result<Option<(usize, usize)>, Garbled> {
        const ERROR: Garbled = Garbled("expected BeginString(8) and BodyLength(9)");
        let prefix = &self.buffer[..self.buffer.len().min(MAX_PREFIX_SIZE)];
        if !can_start_message(prefix) {
            return Err(ERROR);
        }
        let mut fields = prefix.splitn(3, |&byte| byte == SEPARATOR);
        let (Some(length_field), Some(remainder)) = (fields.nth(1), fields.next()) else {
            return if prefix.len() < MAX_PREFIX_SIZE { Ok(None) } else { Err(ERROR) };
        };
        let length = length_field.strip_prefix(b"9=").and_then(parse_number).ok_or(ERROR)?;
        Ok(Some((prefix.len() - remainder.len(), length.try_into().map_err(|_| ERROR)?)))
    }

    fn skip_to_next_message(&mut self) {
        let start = (1..self.buffer.len()).find(|&index| can_start_message(&self.buffer[index..]));
        self.skip_count = start.unwrap_or(self.buffer.len());
    }
}

fn can_start_message(bytes: &[u8]) -> bool {
    bytes.starts_with(MESSAGE_START) || MESSAGE_START.starts_with(bytes)
}

fn check_header(message: &Message) -> Result<(), Garbled> {
    if message.iter_fields().nth(2).is_none_or(|(tag, _)| tag != MSG_TYPE) {
        return Err(Garbled("MsgType(35) is not the third field"));
    }
    let is_missing = |&tag: &Tag| message.find_bytes(tag).is_none();
    if message.parse_error.is_some() && REQUIRED_HEADER_TAGS.iter().any(is_missing) {
        return Err(Garbled("the header has a malformed field"));
    }
    Ok(())
}
