//! Splits an inbound message into fields, and parses their values.

use super::rejection::{Reason, Rejection};
use super::tags::*;
use jiff::{Timestamp, civil::DateTime, tz::Offset};
use std::ops::Range;

pub const SEPARATOR: u8 = 1;
const MAX_DIGIT_COUNT: usize = 18;
const TYPICAL_FIELD_COUNT: usize = 16;

/// Each FIX 4.4 field that may contain a separator, after the field that gives its length.
pub const DATA_FIELDS: [(Tag, Tag); 16] = [
    (90, 91),
    (93, 89),
    (95, 96),
    (212, 213),
    (348, 349),
    (350, 351),
    (352, 353),
    (354, 355),
    (356, 357),
    (358, 359),
    (360, 361),
    (362, 363),
    (364, 365),
    (445, 446),
    (618, 619),
    (621, 622),
];

/// A message without its CheckSum field.
pub struct Message {
    bytes: Box<[u8]>,
    fields: Vec<(Tag, Range<usize>)>,
    /// Why `fields` ends before the message does.
    pub parse_error: Option<Rejection>,
}

impl Message {
    pub fn parse(bytes: &[u8]) -> Self {
        let mut fields = Vec::with_capacity(TYPICAL_FIELD_COUNT);
        let parse_error = split_fields(bytes, &mut fields).err();
        Self { bytes: bytes.into(), fields, parse_error }
    }

    pub fn iter_fields(&self) -> impl Iterator<Item = (Tag, &[u8])> {
        self.fields.iter().map(|(tag, range)| (*tag, &self.bytes[range.clone()]))
    }

    pub fn iter_values(&self, tag: Tag) -> impl Iterator<Item = &[u8]> {
        let fields = self.fields.iter().filter(move |field| field.0 == tag);
        fields.map(|(_, range)| &self.bytes[range.clone()])
    }

    /// Returns the first value of `tag`, unless it is empty.
    pub fn find_bytes(&self, tag: Tag) -> Option<&[u8]> {
        self.iter_values(tag).next().filter(|value| !value.is_empty())
    }

    pub fn find_text(&self, tag: Tag) -> Option<&str> {
        str::from_utf8(self.find_bytes(tag)?).ok()
    }

    pub fn find_number(&self, tag: Tag) -> Option<u64> {
        parse_number(self.find_bytes(tag)?)
    }

    pub fn find_time(&self, tag: Tag) -> Option<Timestamp> {
        parse_time(self.find_bytes(tag)?)
    }

    pub fn has_flag(&self, tag: Tag) -> bool {
        self.find_bytes(tag) == Some(b"Y")
    }

    pub fn get_type(&self) -> &str {
        self.find_text(MSG_TYPE).unwrap_or_default()
    }
}

fn split_fields(bytes: &[u8], fields: &mut Vec<(Tag, Range<usize>)>) -> Result<(), Rejection> {
    let find_byte =
        |start: usize, byte| Some(start + bytes[start..].iter().position(|&other| other == byte)?);
    let mut start = 0;
    while let Some(mut end) = find_byte(start, SEPARATOR) {
        let previous = fields.last().cloned().unwrap_or_default();
        let parsed = find_byte(start, b'=').and_then(|index| {
            Some((str::from_utf8(&bytes[start..index]).ok()?.parse().ok()?, index + 1))
        });
        let Some((tag, value_start)) = parsed else {
            let cause = "is followed by a field without a numeric tag";
            return Err(Reason::SeparatorInValue.with_tag(previous.0, cause));
        };
        if let Some(&(length_tag, _)) = DATA_FIELDS.iter().find(|field| field.1 == tag) {
            if previous.0 != length_tag {
                let cause = format!("must directly precede tag {tag}");
                return Err(Reason::MissingTag.with_tag(length_tag, cause));
            }
            end = parse_number(&bytes[previous.1])
                .and_then(|length| value_start.checked_add(length.try_into().ok()?))
                .filter(|&end| bytes.get(end) == Some(&SEPARATOR))
                .ok_or_else(|| {
                    let cause = format!("is not the length of tag {tag}");
                    Reason::IncorrectValue.with_tag(length_tag, cause)
                })?;
        }
        fields.push((tag, value_start..end));
        start = end + 1;
    }
    Ok(())
}

pub fn parse_number(bytes: &[u8]) -> Option<u64> {
    let is_valid = bytes.len() <= MAX_DIGIT_COUNT && bytes.iter().all(u8::is_ascii_digit);
    str::from_utf8(bytes).ok().filter(|_| is_valid)?.parse().ok()
}

/// Parses `YYYYMMDD-HH:MM:SS` with an optional fraction. A leap second counts as second 59.
pub fn parse_time(bytes: &[u8]) -> Option<Timestamp> {
    // `strptime` also accepts numbers without padding.
    const PATTERN: &[u8] = b"00000000-00:00:00";
    let pattern = bytes.iter().map(|byte| if byte.is_ascii_digit() { &b'0' } else { byte });
    if !pattern.take(PATTERN.len()).eq(PATTERN) {
        return None;
    }
    Offset::UTC.to_timestamp(DateTime::strptime("%Y%m%d-%H:%M:%S%.f", bytes).ok()?).ok()
}
