//! The unit of signing, admission and ordering: one account's events for one or more shards.

use crate::codec::{self, DecodeError};
use crate::event::{Action, Event};
use crate::hash::HashDomain;
use crate::prefetch::{PrefetchQueue, prefetch};
use crate::request::{Approval, MAX_EVENTS_PER_REQUEST, MAX_REQUEST_BYTES, Request};
use crate::signature::{SignatureDomain, SignedBytes};
use crate::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::RefCell;
use triomphe::{Arc, HeaderSlice};

const REQUEST_DOMAIN: HashDomain = HashDomain::new("qcx/1/request");
const SIGNATURE_BYTES: usize = size_of::<Signature>();
const MAX_PREFETCHED_BYTES: usize = 256;
const PREFETCHED_PART_BYTES: usize = 128;

thread_local! {
    /// Assembles the content of a `SignedRequest`, whose size is known only after parsing.
    static CONTENT_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("request has {0} bytes; the range is 64 to {MAX_REQUEST_BYTES}")]
    InvalidSize(usize),
    #[error("request has {0} events; the range is 1 to {MAX_EVENTS_PER_REQUEST}")]
    InvalidEventCount(usize),
    #[error(
        "the parts of a request must have increasing shards, no approvals, and the same account, \
         key and expires_at"
    )]
    InconsistentParts,
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// The fields that all parts of a `SignedRequest` share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

/// What one shard executes of a `SignedRequest`. It does not depend on the other parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestPart {
    request: Request,
    digest: Digest,
}

impl RequestPart {
    /// The digest of the whole `SignedRequest`.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Returns a copy that has only the events for which `is_kept` holds.
    #[must_use]
    pub fn filter_events(&self, is_kept: impl FnMut(&Event) -> bool) -> Self {
        let mut part = self.clone();
        part.request.events.retain(is_kept);
        part
    }
}

impl std::ops::Deref for RequestPart {
    type Target = Request;

    fn deref(&self) -> &Request {
        &self.request
    }
}

/// Decoded parts, whose memory is reused after `clear`.
#[derive(Default)]
pub struct PartBuffer {
    parts: Vec<RequestPart>,
    part_count: usize,
}

impl PartBuffer {
    pub fn clear(&mut self) {
        self.part_count = 0;
    }

    /// Prefetches the memory of the first events of `part_count` parts.
    pub fn prefetch_events(&self, part_count: usize, queue: &mut PrefetchQueue) {
        self.parts.iter().take(part_count).for_each(|part| queue.push_end(&part.events[..0], 2));
    }

    /// Appends `request.decode_part(part_index)`.
    pub fn push_part(&mut self, request: &SignedRequest, part_index: usize) {
        match self.parts.get_mut(self.part_count) {
            Some(part) => {
                *part =
                    request.decode_part_into(part_index, std::mem::take(&mut part.request.events));
            }
            None => self.parts.push(request.decode_part(part_index)),
        }
        self.part_count += 1;
    }
}

impl std::ops::Deref for PartBuffer {
    type Target = [RequestPart];

    fn deref(&self) -> &[RequestPart] {
        &self.parts[..self.part_count]
    }
}

/// What is known about a part without decoding it.
#[derive(Clone, Copy, Debug)]
pub struct PartSummary {
    pub shard: ShardId,
    pub event_count: u16,
    /// Of the part's `after` field in the request's bytes.
    offset: u16,
}

impl PartSummary {
    const ENCODED_BYTES: usize = 6;

    fn encode_into(self, buffer: &mut Vec<u8>) {
        let fields = [self.shard.0, self.event_count, self.offset];
        buffer.extend_from_slice(fields.map(u16::to_ne_bytes).as_flattened());
    }

    #[inline]
    fn decode(bytes: &[u8; Self::ENCODED_BYTES]) -> Self {
        let [shard, event_count, offset] =
            std::array::from_fn(|index| u16::from_ne_bytes(bytes.as_chunks().0[index]));
        Self { shard: ShardId(shard), event_count, offset }
    }
}

/// A well-formed request with a signature that is not necessarily valid. Cloning is cheap.
///
/// Its bytes are the signature, the first part as a `Request`, and `(shard, after, events)` for
/// each further part. The digest covers all of them.
///
/// It is one allocation without pointers: the metadata, each `PartSummary`, and the bytes. Decoded
/// events are five times larger, so only the thread that executes a part decodes and holds them.
#[derive(Clone)]
pub struct SignedRequest(Arc<HeaderSlice<Metadata, [u8]>>);

/// The fields that every stage reads share a cache line with the reference count.
#[repr(C)]
struct Metadata {
    first_signature_byte: u8,
    class: RequestClass,
    event_count: u16,
    part_count: u16,
    digest: Digest,
    header: RequestHeader,
}

/// What admission must know about a request's events. The greatest class of any event applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestClass {
    /// Every event satisfies `Action::is_cancellation`.
    Cancellation,
    Ordinary,
    /// It has approvals or transfer proofs, whose signatures execution verifies.
    Authenticated,
}

/// A cursor in postcard bytes.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let (value, remainder) = postcard::take_from_bytes(self.0)?;
        self.0 = remainder;
        Ok(value)
    }
}

impl SignedRequest {
    pub fn sign(
        request: Request,
        cluster_id: &Digest,
        key: &SecretKey,
    ) -> Result<Self, RequestError> {
        Self::sign_parts([request], cluster_id, key)
    }

    /// A node admits the result only if all shards of `parts` are in one group.
    pub fn sign_parts(
        parts: impl IntoIterator<Item = Request>,
        cluster_id: &Digest,
        key: &SecretKey,
    ) -> Result<Self, RequestError> {
        let mut parts = parts.into_iter();
        let first = parts.next().ok_or(RequestError::InvalidEventCount(0))?;
        let mut bytes = Vec::with_capacity(192 + 64 * parts.size_hint().0);
        bytes.resize(SIGNATURE_BYTES, 0);
        codec::encode_into(&first, &mut bytes);
        for part in parts {
            if RequestHeader::from(&part) != RequestHeader::from(&first)
                || !part.approvals.is_empty()
            {
                return Err(RequestError::InconsistentParts);
            }
            codec::encode_into(&(part.shard, part.after, &part.events), &mut bytes);
        }
        let (signature, message) = bytes.split_at_mut(SIGNATURE_BYTES);
        signature.copy_from_slice(&key.sign_bytes(SignatureDomain::Request, cluster_id, message).0);
        Self::from_bytes(&bytes)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, RequestError> {
        Ok(UnhashedRequest::from_bytes(bytes)?.with_digest(REQUEST_DOMAIN.hash_bytes(bytes)))
    }

    #[inline]
    pub fn digest(&self) -> Digest {
        self.0.header.digest
    }

    #[inline]
    pub fn class(&self) -> RequestClass {
        self.0.header.class
    }

    #[inline]
    pub fn event_count(&self) -> usize {
        self.0.header.event_count.into()
    }

    /// At least 1, and exactly 1 if the request has approvals.
    #[inline]
    pub fn part_count(&self) -> usize {
        self.0.header.part_count.into()
    }

    #[inline]
    pub fn first_shard(&self) -> ShardId {
        PartSummary::decode(&split_content(&self.0).0[0]).shard
    }

    /// In increasing shard order.
    #[inline]
    pub fn iter_part_summaries(&self) -> impl Iterator<Item = PartSummary> {
        split_content(&self.0).0.iter().map(PartSummary::decode)
    }

    pub fn decode_parts(&self) -> impl Iterator<Item = RequestPart> {
        (0..self.part_count()).map(|part_index| self.decode_part(part_index))
    }

    /// `part_index` must be less than `part_count`.
    pub fn decode_part(&self, part_index: usize) -> RequestPart {
        self.decode_part_into(part_index, Vec::new())
    }

    /// The result uses the memory of `events`.
    fn decode_part_into(&self, part_index: usize, mut events: Vec<Event>) -> RequestPart {
        const MESSAGE: &str = "parse_request has decoded the same bytes";
        let (summaries, bytes) = split_content(&self.0);
        let PartSummary { shard, event_count, offset } =
            PartSummary::decode(&summaries[part_index]);
        let mut reader = Reader(&bytes[offset.into()..]);
        let after = reader.read_value().expect(MESSAGE);
        if part_index == 0 {
            reader.read_value::<Timestamp>().expect(MESSAGE);
        }
        events.clear();
        events.reserve_exact(reader.read_value().expect(MESSAGE));
        events.extend((0..event_count).map(|_| reader.read_value::<Event>().expect(MESSAGE)));
        let approvals =
            if part_index == 0 { reader.read_value().expect(MESSAGE) } else { Vec::new() };
        let RequestHeader { account, key, expires_at } = **self;
        let request = Request { shard, account, key, after, expires_at, events, approvals };
        RequestPart { request, digest: self.digest() }
    }

    pub fn is_for_group(&self, genesis: &Genesis, group: GroupId) -> bool {
        self.iter_part_summaries().all(|part| genesis.is_group_of_shard(group, part.shard))
    }

    #[inline]
    pub fn first_signature_byte(&self) -> u8 {
        self.0.header.first_signature_byte
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        split_content(&self.0).1
    }

    /// The input of signature verification under `SignatureDomain::Request`.
    pub fn as_signed_bytes(&self) -> SignedBytes<'_> {
        let (signature, message) = self.as_bytes().split_first_chunk().expect("size was checked");
        SignedBytes { key: self.key, message, signature: Signature(*signature) }
    }

    /// The bytes of this value and of its allocation.
    pub fn memory_size(&self) -> usize {
        size_of::<(Self, usize)>() + size_of_val(&*self.0)
    }

    /// Starts to load the request into the cache, or the beginning of a large one.
    #[inline]
    pub fn prefetch(&self) {
        let HeaderSlice { header, slice } = &*self.0;
        prefetch(header);
        prefetch(&slice[..slice.len().min(MAX_PREFETCHED_BYTES)]);
    }

    /// Prefetches what `prefetch_part` reads.
    #[inline]
    pub fn prefetch_part_summary(&self, part_index: usize, queue: &mut PrefetchQueue) {
        queue.push_value(&self.0.header);
        queue.push_value(&self.0.slice.as_chunks::<{ PartSummary::ENCODED_BYTES }>().0[part_index]);
    }

    /// Prefetches the first events of a part.
    #[inline]
    pub fn prefetch_part(&self, part_index: usize, queue: &mut PrefetchQueue) {
        let (summaries, bytes) = split_content(&self.0);
        let offset = PartSummary::decode(&summaries[part_index]).offset;
        queue.push_end(&bytes[..offset.into()], PREFETCHED_PART_BYTES);
    }
}

/// A `SignedRequest` that lacks its digest. Hashing many together takes half the time.
pub struct UnhashedRequest(Arc<HeaderSlice<Metadata, [u8]>>);

impl UnhashedRequest {
    /// Returns `None` unless `frame` decodes as `ClientMessage::Submit`, which is variant 0.
    pub fn from_frame(frame: &[u8]) -> Option<Self> {
        let (0u32, bytes) = codec::decode(frame).ok()? else { return None };
        Self::from_bytes(bytes).ok()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, RequestError> {
        if !(SIGNATURE_BYTES..=MAX_REQUEST_BYTES).contains(&bytes.len()) {
            return Err(RequestError::InvalidSize(bytes.len()));
        }
        CONTENT_BUFFER.with_borrow_mut(|content| {
            content.clear();
            let metadata = parse_request(bytes, content)?;
            content.extend_from_slice(bytes);
            Ok(Self(Arc::from_header_and_slice(metadata, content)))
        })
    }

    /// Empties `requests`, and yields them in order.
    pub fn hash_requests(requests: &mut Vec<Self>) -> impl Iterator<Item = SignedRequest> {
        let inputs = Vec::from_iter(requests.iter().map(|request| split_content(&request.0).1));
        let digests = REQUEST_DOMAIN.hash_slices(&inputs);
        requests.drain(..).zip(digests).map(|(request, digest)| request.with_digest(digest))
    }

    fn with_digest(mut self, digest: Digest) -> SignedRequest {
        Arc::get_mut(&mut self.0).expect("this type is not Clone").header.digest = digest;
        SignedRequest(self.0)
    }
}

/// Returns the encoded summaries and the request's bytes.
#[inline]
fn split_content(
    content: &HeaderSlice<Metadata, [u8]>,
) -> (&[[u8; PartSummary::ENCODED_BYTES]], &[u8]) {
    let table_size = usize::from(content.header.part_count) * PartSummary::ENCODED_BYTES;
    let (summaries, bytes) = content.slice.split_at(table_size);
    (summaries.as_chunks().0, bytes)
}

/// Validates `bytes`, whose size is in range, and appends each `PartSummary` to `summaries`.
fn parse_request(bytes: &[u8], summaries: &mut Vec<u8>) -> Result<Metadata, RequestError> {
    let mut reader = Reader(&bytes[SIGNATURE_BYTES..]);
    let get_offset = |reader: &Reader| (bytes.len() - reader.0.len()) as u16;
    let (mut shard, account, key) = reader.read_value()?;
    let mut offset = get_offset(&reader);
    let (_, expires_at) = reader.read_value::<(Option<OrderNumber>, _)>()?;
    let (mut class, mut total_event_count, mut part_count) = (RequestClass::Cancellation, 0, 0);
    loop {
        let event_count = check_event_count(reader.read_value()?)?;
        total_event_count = check_event_count((total_event_count + event_count).into())?;
        for _ in 0..event_count {
            class = class.max(classify_action(&reader.read_value::<Event>()?.action));
        }
        PartSummary { shard, event_count, offset }.encode_into(summaries);
        part_count += 1;
        let has_approvals = part_count == 1 && !reader.read_value::<Vec<Approval>>()?.is_empty();
        if reader.0.is_empty() {
            return Ok(Metadata {
                first_signature_byte: bytes[0],
                class: if has_approvals { RequestClass::Authenticated } else { class },
                event_count: total_event_count,
                part_count,
                digest: Digest::ZERO,
                header: RequestHeader { expires_at, account, key },
            });
        }
        let previous_shard = std::mem::replace(&mut shard, reader.read_value()?);
        offset = get_offset(&reader);
        reader.read_value::<Option<OrderNumber>>()?;
        if has_approvals || shard <= previous_shard {
            return Err(RequestError::InconsistentParts);
        }
    }
}

fn classify_action(action: &Action) -> RequestClass {
    match action {
        _ if action.has_transfer_proof() => RequestClass::Authenticated,
        _ if action.is_cancellation() => RequestClass::Cancellation,
        _ => RequestClass::Ordinary,
    }
}

fn check_event_count(count: usize) -> Result<u16, RequestError> {
    let is_valid = (1..=MAX_EVENTS_PER_REQUEST).contains(&count);
    is_valid.then_some(count as u16).ok_or(RequestError::InvalidEventCount(count))
}

impl std::ops::Deref for SignedRequest {
    type Target = RequestHeader;

    #[inline]
    fn deref(&self) -> &RequestHeader {
        &self.0.header.header
    }
}

impl PartialEq for SignedRequest {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for SignedRequest {}

impl std::fmt::Debug for SignedRequest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.decode_parts()).finish()
    }
}

impl Serialize for SignedRequest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for SignedRequest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        use serde::de::Error;
        let request =
            Self::from_bytes(<&[u8]>::deserialize(deserializer)?).map_err(Error::custom)?;
        if decode_limit::charge_memory(request.memory_size() - request.as_bytes().len()) {
            Ok(request)
        } else {
            Err(Error::custom("the decode limit is exceeded"))
        }
    }
}
