//! Encodes outbound messages.

use super::framing::{FIX_VERSION, compute_checksum};
use super::message::SEPARATOR;
use super::tags::*;
use std::fmt::Display;
use std::io::Write;

const TYPICAL_FIELD_COUNT: usize = 24;
const TYPICAL_BODY_BYTES: usize = 256;

/// The type and the body of a message.
pub struct Builder {
    pub message_type: &'static str,
    bytes: Vec<u8>,
    /// The tag and the encoded size of each field in `bytes`.
    field_sizes: Vec<(Tag, usize)>,
}

impl Builder {
    pub fn new(message_type: &'static str) -> Self {
        let bytes = Vec::with_capacity(TYPICAL_BODY_BYTES);
        Self { message_type, bytes, field_sizes: Vec::with_capacity(TYPICAL_FIELD_COUNT) }
    }

    /// Replaces any earlier value. A separator in `value` cannot start another field.
    pub fn add_field(mut self, tag: Tag, value: impl Display) -> Self {
        if let Some(index) = self.field_sizes.iter().position(|field| field.0 == tag) {
            let start: usize = self.field_sizes[..index].iter().map(|field| field.1).sum();
            self.bytes.drain(start..start + self.field_sizes.remove(index).1);
        }
        let start = self.bytes.len();
        encode_field(&mut self.bytes, tag, value);
        self.field_sizes.push((tag, self.bytes.len() - start));
        self
    }

    pub fn add_optional(self, tag: Tag, value: Option<impl Display>) -> Self {
        value.into_iter().fold(self, |builder, value| builder.add_field(tag, value))
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}

fn encode_field(output: &mut Vec<u8>, tag: Tag, value: impl Display) {
    let start = output.len();
    write!(output, "{tag}={value}").expect("writing to a Vec cannot fail");
    output[start..].iter_mut().filter(|byte| byte.is_ascii_control()).for_each(|byte| *byte = b' ');
    output.push(SEPARATOR);
}

pub fn format_time(time: jiff::Timestamp) -> String {
    time.strftime("%Y%m%d-%H:%M:%S%.3f").to_string()
}

/// The CompIDs of a session's two sides.
#[derive(Clone)]
pub struct SessionId {
    pub gateway: String,
    pub client: String,
}

pub struct Header<'a> {
    pub id: &'a SessionId,
    pub message_type: &'a str,
    pub sequence: u64,
    pub sending_time: &'a str,
    /// Set in the answer to a ResendRequest.
    pub original_sending_time: Option<&'a str>,
    pub is_possible_resend: bool,
}

impl Header<'_> {
    /// Appends the message with this header and `body` to `output`.
    pub fn encode_message(&self, body: &[u8], output: &mut Vec<u8>) {
        let mut header = Vec::with_capacity(TYPICAL_BODY_BYTES);
        encode_field(&mut header, MSG_TYPE, self.message_type);
        encode_field(&mut header, MSG_SEQ_NUM, self.sequence);
        encode_field(&mut header, SENDER_COMP_ID, &self.id.gateway);
        encode_field(&mut header, SENDING_TIME, self.sending_time);
        encode_field(&mut header, TARGET_COMP_ID, &self.id.client);
        if let Some(time) = self.original_sending_time {
            encode_field(&mut header, POSS_DUP_FLAG, 'Y');
            encode_field(&mut header, ORIG_SENDING_TIME, time);
        }
        if self.is_possible_resend {
            encode_field(&mut header, POSS_RESEND, 'Y');
        }
        let start = output.len();
        encode_field(output, BEGIN_STRING, FIX_VERSION);
        encode_field(output, BODY_LENGTH, header.len() + body.len());
        output.extend_from_slice(&header);
        output.extend_from_slice(body);
        let checksum = compute_checksum(&output[start..]);
        encode_field(output, CHECK_SUM, format_args!("{checksum:03}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separator_in_a_value_stays_in_its_field() {
        assert_eq!(Builder::new("8").add_field(TEXT, "a\x0139=2").into_bytes(), b"58=a 39=2\x01");
    }

    #[test]
    fn later_value_replaces_an_earlier_one() {
        let builder = Builder::new("8").add_field(1, "a").add_field(2, "b").add_field(3, "c");
        assert_eq!(builder.add_field(2, "d").into_bytes(), b"1=a\x013=c\x012=d\x01");
    }
}
