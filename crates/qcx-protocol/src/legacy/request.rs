//! Request format 1, which clients of releases up to 0.3.0 sign, and which their history holds.
//!
//! After the signature come the first part as a `Request`, and `(shard, after, events)` for each
//! further part. No part has a size, so the parser decodes every event.

use crate::codec::Reader;
use crate::event::Event;
use crate::request::{Approval, Request};
use crate::request_format::{
    Flags, ParsedHeader, PartSummaries, SIGNATURE_BYTES, check_event_count,
};
use crate::*;

/// Validates `bytes`, whose size is in range. The flags are derived from the events.
pub fn parse_request(
    bytes: &[u8],
    summaries: &mut PartSummaries,
) -> Result<ParsedHeader, RequestError> {
    let mut reader = Reader(&bytes[SIGNATURE_BYTES..]);
    let get_offset = |reader: &Reader| (bytes.len() - reader.0.len()) as u16;
    let (mut shard, account, key) = reader.read_value()?;
    let mut offset = get_offset(&reader);
    let (_, expires_at) = reader.read_value::<(Option<OrderNumber>, _)>()?;
    let (mut flags, mut total_event_count) = (Flags::default(), 0);
    loop {
        let event_count = check_event_count(reader.read_value()?)?;
        total_event_count = check_event_count((total_event_count + event_count).into())?;
        for _ in 0..event_count {
            flags.declare_action(&reader.read_value::<Event>()?.action);
        }
        summaries.push(PartSummary { shard, event_count, offset });
        let has_approvals =
            summaries.len() == 1 && !reader.read_value::<Vec<Approval>>()?.is_empty();
        if has_approvals {
            flags.raise_class(RequestClass::Authenticated);
        }
        if reader.0.is_empty() {
            return Ok(ParsedHeader { flags, header: RequestHeader { expires_at, account, key } });
        }
        let previous_shard = std::mem::replace(&mut shard, reader.read_value()?);
        offset = get_offset(&reader);
        reader.read_value::<Option<OrderNumber>>()?;
        if has_approvals || shard <= previous_shard {
            return Err(RequestError::InconsistentParts);
        }
    }
}

/// Fills in the `after`, `events` and `approvals` of `request`. `bytes` start at the part's offset.
pub fn decode_part(bytes: &[u8], part_index: usize, request: &mut Request) {
    const MESSAGE: &str = "parse_request has decoded the same bytes";
    let mut reader = Reader(bytes);
    request.after = reader.read_value().expect(MESSAGE);
    if part_index == 0 {
        reader.read_value::<Timestamp>().expect(MESSAGE);
    }
    let event_count: usize = reader.read_value().expect(MESSAGE);
    request.events.extend((0..event_count).map(|_| reader.read_value::<Event>().expect(MESSAGE)));
    if part_index == 0 {
        request.approvals = reader.read_value().expect(MESSAGE);
    }
}
