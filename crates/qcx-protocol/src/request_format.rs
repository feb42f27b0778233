//! The bytes of a signed request: a header that every stage reads, and one payload for each part,
//! which only execution decodes. `docs/protocol.md` specifies them.
//!
//! Whether bytes are a request depends only on the header and on the seal, if the flags announce one.
//! So every release orders, relays and stores the same requests, whatever they contain.

use crate::codec::{self, Reader};
use crate::event::{Action, Event};
use crate::outcome::SkipCause;
use crate::request::{MAX_EVENTS_PER_REQUEST, MAX_PARTS_PER_REQUEST, MAX_REQUEST_BYTES, Request};
use crate::sealing::SealState;
use crate::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub(crate) const SIGNATURE_BYTES: usize = size_of::<Signature>();
const FORMAT_VERSION: u8 = 2;

const CLASS_MASK: u8 = 0b11;
const LOWERS_RISK_FLAG: u8 = 0b100;
/// Bits 0 to 2, which `Flags` keeps.
pub(crate) const DECLARATION_MASK: u8 = CLASS_MASK | LOWERS_RISK_FLAG;
const SEAL_STATE_SHIFT: u32 = 3;
const UNSUPPORTED_FLAG: u8 = 0x80;
/// The index of `last_part_index` in a request's bytes.
pub(crate) const PART_COUNT_INDEX: usize = SIGNATURE_BYTES + 1;
/// The start of the account, which is the first field of variable size.
pub(crate) const ACCOUNT_INDEX: usize = SIGNATURE_BYTES + 3 + 8 + 32;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("request has {0} bytes; the range is 64 to {MAX_REQUEST_BYTES}")]
    InvalidSize(usize),
    #[error("request has {0} events; the range is 1 to {MAX_EVENTS_PER_REQUEST}")]
    InvalidEventCount(usize),
    #[error(
        "a request has at most {MAX_PARTS_PER_REQUEST} parts, which must have increasing shards, \
         no approvals, and the same account, key and expires_at"
    )]
    InconsistentParts,
    #[error("the declared sizes of the parts exceed the request's {0} bytes")]
    InvalidPartSize(usize),
    #[error("the request has the flag of a sealed request, but its seal is malformed")]
    MalformedSeal,
    #[error("a request with approvals or transfer proofs cannot be sealed")]
    NotSealable,
    #[error(transparent)]
    Decode(#[from] codec::DecodeError),
}

/// The fields that all parts of a `SignedRequest` share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct RequestHeader {
    pub expires_at: Timestamp,
    pub account: AccountId,
    pub key: PublicKey,
}

impl From<&Request> for RequestHeader {
    fn from(&Request { account, key, expires_at, .. }: &Request) -> Self {
        Self { expires_at, account, key }
    }
}

/// What a request declares to admission about its events. A shard skips an event whose class is
/// greater than its request's, so a sender can only overstate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestClass {
    /// Every event satisfies `Action::is_cancellation`.
    Cancellation,
    Ordinary,
    /// It can have approvals and transfer proofs, whose signatures execution verifies.
    Authenticated,
}

impl RequestClass {
    #[inline]
    pub fn from_action(action: &Action) -> Self {
        match action {
            _ if action.has_transfer_proof() => Self::Authenticated,
            _ if action.is_cancellation() => Self::Cancellation,
            _ => Self::Ordinary,
        }
    }
}

/// What the header's first byte declares, and the state of the seal. The values of that byte that
/// this release does not define are for later rules versions.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub(crate) struct Flags(u8);

impl Flags {
    #[inline]
    fn from_byte(byte: u8) -> Self {
        let is_supported = byte & !LOWERS_RISK_FLAG < CLASS_MASK;
        Self(byte & DECLARATION_MASK | if is_supported { 0 } else { UNSUPPORTED_FLAG })
    }

    /// Returns the flags of a sealed request whose header starts with `byte`.
    #[inline]
    pub fn from_seal(byte: u8, state: SealState) -> Self {
        let unsupported_flag = if state == SealState::Opened { 0 } else { UNSUPPORTED_FLAG };
        Self(byte & DECLARATION_MASK | (state as u8) << SEAL_STATE_SHIFT | unsupported_flag)
    }

    #[inline]
    pub fn seal_state(self) -> Option<SealState> {
        [None, Some(SealState::Sealed), Some(SealState::Opened), Some(SealState::Void)]
            [usize::from(self.0 >> SEAL_STATE_SHIFT & 0b11)]
    }

    #[inline]
    pub fn class(self) -> RequestClass {
        match self.0 & CLASS_MASK {
            0 => RequestClass::Cancellation,
            2 => RequestClass::Authenticated,
            _ => RequestClass::Ordinary,
        }
    }

    #[inline]
    pub fn lowers_risk(self) -> bool {
        self.0 & LOWERS_RISK_FLAG != 0
    }

    #[inline]
    fn is_supported(self) -> bool {
        self.0 & UNSUPPORTED_FLAG == 0
    }

    pub fn raise_class(&mut self, class: RequestClass) {
        self.0 = self.0 & !CLASS_MASK | self.class().max(class) as u8;
    }

    /// Extends the declarations so that they hold for `action` too.
    #[inline]
    pub fn declare_action(&mut self, action: &Action) {
        self.raise_class(RequestClass::from_action(action));
        self.0 |= if action.lowers_risk() { LOWERS_RISK_FLAG } else { 0 };
    }
}

/// What is known about a part without decoding it.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct PartSummary {
    pub shard: ShardId,
    pub event_count: u16,
    /// The start of the part's payload in the request's bytes.
    pub(crate) offset: u16,
}

pub(crate) type PartSummaries = smallvec::SmallVec<[PartSummary; 8]>;

/// What the parser of either format returns besides the `PartSummary` values.
pub(crate) struct ParsedHeader {
    pub flags: Flags,
    pub header: RequestHeader,
}

/// Format 1 continues after the signature with a shard, an account and the key's length of 32. These
/// three bytes would be a key length of 2, so no request has both formats.
#[inline]
pub(crate) fn has_current_format(bytes: &[u8]) -> bool {
    matches!(bytes.get(SIGNATURE_BYTES..), Some([..0x80, ..0x80, FORMAT_VERSION, ..]))
}

/// Parses the header of `bytes`, which satisfy `has_current_format` and `MAX_REQUEST_BYTES`.
#[inline]
pub(crate) fn parse_header(
    bytes: &[u8],
    summaries: &mut PartSummaries,
) -> Result<ParsedHeader, RequestError> {
    let mut reader = Reader(&bytes[SIGNATURE_BYTES..]);
    let [flags, last_part_index, _] = reader.read_array()?;
    let expires_at = Timestamp(u64::from_le_bytes(reader.read_array()?));
    let key = PublicKey(reader.read_array()?);
    let header = RequestHeader { expires_at, account: reader.read_value()?, key };
    parse_part_table(bytes, reader, last_part_index, summaries)?;
    Ok(ParsedHeader { flags: Flags::from_byte(flags), header })
}

/// `reader` is at the table's first entry, and ends with `bytes`.
#[inline]
pub(crate) fn parse_part_table(
    bytes: &[u8],
    mut reader: Reader<'_>,
    last_part_index: u8,
    summaries: &mut PartSummaries,
) -> Result<(), RequestError> {
    let mut offset = 0;
    for part_index in 0..=last_part_index {
        let (shard, last_event_index): (ShardId, u8) = reader.read_value()?;
        let event_count = u16::from(last_event_index) + 1;
        summaries.push(PartSummary { shard, event_count, offset });
        if part_index < last_part_index {
            offset = offset.saturating_add(reader.read_value()?);
        }
    }
    if usize::from(offset) > reader.0.len() {
        return Err(RequestError::InvalidPartSize(bytes.len()));
    }
    if !summaries.is_sorted_by(|first, second| first.shard < second.shard) {
        return Err(RequestError::InconsistentParts);
    }
    let header_size = (bytes.len() - reader.0.len()) as u16;
    summaries.iter_mut().for_each(|summary| summary.offset += header_size);
    Ok(())
}

pub(crate) fn check_event_count(count: usize) -> Result<u16, RequestError> {
    let is_valid = (1..=MAX_EVENTS_PER_REQUEST).contains(&count);
    is_valid.then_some(count as u16).ok_or(RequestError::InvalidEventCount(count))
}

/// Fills in the `events`, `after` and `approvals` of `request`, which are empty.
#[inline]
pub(crate) fn decode_payload(
    flags: Flags,
    event_count: u16,
    payload: &[u8],
    request: &mut Request,
) -> Result<(), SkipCause> {
    if !flags.is_supported() {
        return Err(SkipCause::UnsupportedEvent);
    }
    let mut reader = Reader(payload);
    let mut read_fields = || {
        if flags.class() == RequestClass::Authenticated {
            request.approvals = reader.read_value()?;
        }
        for _ in 0..event_count {
            request.events.push(reader.read_value::<Event>()?);
        }
        if !reader.0.is_empty() {
            let distance: u64 = codec::decode(reader.0)?;
            request.after = Some(OrderNumber(request.events[0].number.0.wrapping_sub(distance)));
        }
        Ok(())
    };
    read_fields().map_err(|_: codec::DecodeError| SkipCause::MalformedPayload)
}

/// Replaces `bytes` with the request of `parts`, whose signature is all zeros. `payloads` is scratch
/// memory. `parse_header` checks the order of the shards and the total number of events.
pub(crate) fn encode_request(
    parts: &[Request],
    bytes: &mut Vec<u8>,
    payloads: &mut Vec<u8>,
) -> Result<(), RequestError> {
    let first = parts.first().ok_or(RequestError::InvalidEventCount(0))?;
    let header = RequestHeader::from(first);
    let is_joinable = |part: &Request| header == part.into() && part.approvals.is_empty();
    if parts.len() > MAX_PARTS_PER_REQUEST || (parts.len() > 1 && !parts.iter().all(is_joinable)) {
        return Err(RequestError::InconsistentParts);
    }
    let mut flags = Flags::default();
    if !first.approvals.is_empty() {
        flags.raise_class(RequestClass::Authenticated);
    }
    let events = parts.iter().flat_map(|part| &part.events);
    events.for_each(|event| flags.declare_action(&event.action));

    bytes.clear();
    bytes.resize(SIGNATURE_BYTES, 0);
    bytes.extend([flags.0, (parts.len() - 1) as u8, FORMAT_VERSION]);
    bytes.extend(header.expires_at.0.to_le_bytes());
    bytes.extend(header.key.0);
    codec::encode_into(&header.account, bytes);
    payloads.clear();
    for (part_index, part) in parts.iter().enumerate() {
        let last_event_index = (check_event_count(part.events.len())? - 1) as u8;
        codec::encode_into(&(part.shard, last_event_index), bytes);
        let start = payloads.len();
        encode_payload(flags, part, payloads);
        if part_index + 1 < parts.len() {
            codec::encode_into(&(payloads.len() - start), bytes);
        }
    }
    bytes.extend_from_slice(payloads);
    Ok(())
}

fn encode_payload(flags: Flags, part: &Request, payload: &mut Vec<u8>) {
    if flags.class() == RequestClass::Authenticated {
        codec::encode_into(&part.approvals, payload);
    }
    part.events.iter().for_each(|event| codec::encode_into(event, payload));
    // Numbers are usually times in microseconds, whose distance is several bytes shorter.
    if let Some(after) = part.after {
        codec::encode_into(&part.events[0].number.0.wrapping_sub(after.0), payload);
    }
}
