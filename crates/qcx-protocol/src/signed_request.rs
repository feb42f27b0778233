//! The unit of signing, admission and ordering: one account's events for one or more shards.

use crate::event::Event;
use crate::hash::HashDomain;
use crate::prefetch::{PrefetchQueue, prefetch};
use crate::request::{MAX_REQUEST_BYTES, Request};
use crate::request_format::{self, Flags, ParsedHeader, SIGNATURE_BYTES, check_event_count};
use crate::signature::{SignatureDomain, SignedBytes};
use crate::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use std::cell::RefCell;
use triomphe::{Arc, HeaderSlice};

const REQUEST_DOMAIN: HashDomain = HashDomain::new("qcx/1/request");
const MAX_PREFETCHED_BYTES: usize = 256;
const PREFETCHED_PART_BYTES: usize = 128;

thread_local! {
    /// Assembles the content of a `SignedRequest`, whose size is known only after parsing.
    static PARSE_BUFFERS: RefCell<(Vec<PartSummary>, Vec<u8>)> = RefCell::default();
    static ENCODE_BUFFERS: RefCell<(Vec<u8>, Vec<u8>)> = RefCell::default();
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

/// A request with a well-formed header. Neither its signature nor its payloads are necessarily
/// valid. The digest covers all of its bytes. Cloning is cheap.
///
/// It is one allocation without pointers: the metadata, each `PartSummary`, and the bytes. Decoded
/// events are five times larger, so only the thread that executes a part decodes and holds them.
#[derive(Clone)]
pub struct SignedRequest(Arc<HeaderSlice<Metadata, [u8]>>);

/// The fields that every stage reads share a cache line with the reference count.
#[repr(C)]
struct Metadata {
    flags: Flags,
    has_legacy_format: bool,
    event_count: u16,
    part_count: u16,
    digest: Digest,
    header: RequestHeader,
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
        let parts = SmallVec::<[Request; 8]>::from_iter(parts);
        Self::encode_parts(&parts, |message| {
            key.sign_bytes(SignatureDomain::Request, cluster_id, message)
        })
    }

    pub(crate) fn encode_parts(
        parts: &[Request],
        sign_message: impl FnOnce(&[u8]) -> Signature,
    ) -> Result<Self, RequestError> {
        ENCODE_BUFFERS.with_borrow_mut(|(bytes, payloads)| {
            request_format::encode_request(parts, bytes, payloads)?;
            let (signature, message) = bytes.split_at_mut(SIGNATURE_BYTES);
            signature.copy_from_slice(&sign_message(message).0);
            Self::from_bytes(bytes)
        })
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
        self.0.header.flags.class()
    }

    /// Whether the request declares an event for which `Action::lowers_risk` holds. No shard checks
    /// this, because a sender can add such an event to any request.
    #[inline]
    pub fn lowers_risk(&self) -> bool {
        self.0.header.flags.lowers_risk()
    }

    /// Whether the request has the format of client protocol 1.
    #[inline]
    pub fn has_legacy_format(&self) -> bool {
        self.0.header.has_legacy_format
    }

    #[inline]
    pub fn event_count(&self) -> usize {
        self.0.header.event_count.into()
    }

    /// At least 1.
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
    pub(crate) fn decode_part_into(
        &self,
        part_index: usize,
        mut events: Vec<Event>,
    ) -> RequestPart {
        let (summaries, bytes) = split_content(&self.0);
        let PartSummary { shard, event_count, offset } =
            PartSummary::decode(&summaries[part_index]);
        events.clear();
        events.reserve_exact(event_count.into());
        let RequestHeader { account, key, expires_at } = **self;
        let mut request =
            Request { shard, account, key, after: None, expires_at, events, approvals: Vec::new() };
        let mut decode_failure = None;
        if self.has_legacy_format() {
            legacy::request::decode_part(&bytes[offset.into()..], part_index, &mut request);
        } else {
            let next = summaries.get(part_index + 1).map(PartSummary::decode);
            let payload =
                &bytes[offset.into()..next.map_or(bytes.len(), |next| next.offset.into())];
            let flags = self.0.header.flags;
            if let Err(cause) =
                request_format::decode_payload(flags, event_count, payload, &mut request)
            {
                request.events.clear();
                request.approvals.clear();
                decode_failure = Some(cause);
            }
        }
        RequestPart { request, digest: self.digest(), declared_class: self.class(), decode_failure }
    }

    pub fn is_for_group(&self, genesis: &Genesis, group: GroupId) -> bool {
        self.iter_part_summaries().all(|part| genesis.is_group_of_shard(group, part.shard))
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
        PARSE_BUFFERS.with_borrow_mut(|(summaries, content)| {
            summaries.clear();
            let has_legacy_format = !request_format::has_current_format(bytes);
            let ParsedHeader { flags, header } = if has_legacy_format {
                legacy::request::parse_request(bytes, summaries)?
            } else {
                request_format::parse_header(bytes, summaries)?
            };
            let event_counts = summaries.iter().map(|summary| usize::from(summary.event_count));
            let metadata = Metadata {
                flags,
                has_legacy_format,
                event_count: check_event_count(event_counts.sum())?,
                part_count: summaries.len() as u16,
                digest: Digest::ZERO,
                header,
            };
            content.clear();
            summaries.iter().for_each(|summary| summary.encode_into(content));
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
