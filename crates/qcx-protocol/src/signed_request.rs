//! The unit of signing, admission and ordering: one account's events for one or more shards.

use crate::event::Event;
use crate::prefetch::{PrefetchQueue, prefetch};
use crate::request::Request;
use crate::request_buffer::RequestSlot;
use crate::request_format::{self, SIGNATURE_BYTES};
use crate::signature::{SignatureDomain, SignedBytes};
use crate::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use std::cell::RefCell;
use zerocopy::{FromBytes, Immutable, IntoBytes};

const PREFETCHED_PART_BYTES: usize = 128;

thread_local! {
    static ENCODE_BUFFERS: RefCell<(Vec<u8>, Vec<u8>)> = RefCell::default();
}

/// A request with a well-formed header. Neither its signature nor its payloads are necessarily
/// valid. The digest covers all of its bytes, or those of its sealed form. Cloning is cheap.
///
/// It may share its memory with other requests; see `compact_requests`. Decoded events are five times
/// larger, so only the thread that executes a part decodes and holds them.
#[derive(Clone)]
pub struct SignedRequest(pub(crate) RequestSlot);

/// Identifies a request in the logs. A false `expires_at` makes a different key.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
)]
#[repr(C)]
pub struct RequestKey {
    pub digest: Digest,
    pub expires_at: Timestamp,
}

impl From<&SignedRequest> for RequestKey {
    #[inline]
    fn from(request: &SignedRequest) -> Self {
        Self { digest: request.digest(), expires_at: request.expires_at }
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
        Self::sign_borrowed_parts(&SmallVec::<[Request; 8]>::from_iter(parts), cluster_id, key)
    }

    pub fn sign_borrowed_parts(
        parts: &[Request],
        cluster_id: &Digest,
        key: &SecretKey,
    ) -> Result<Self, RequestError> {
        Self::encode_parts(parts, |message| {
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
        UnhashedRequest::from_bytes(bytes).map(UnhashedRequest::into_request)
    }

    #[inline]
    pub fn digest(&self) -> Digest {
        self.0.get_metadata().digest
    }

    #[inline]
    pub fn class(&self) -> RequestClass {
        self.0.get_metadata().flags.class()
    }

    /// Whether the request declares an event for which `Action::lowers_risk` holds. No shard checks
    /// this, because a sender can add such an event to any request.
    #[inline]
    pub fn lowers_risk(&self) -> bool {
        self.0.get_metadata().flags.lowers_risk()
    }

    /// Whether the request has the format of client protocol 1.
    #[inline]
    pub fn has_legacy_format(&self) -> bool {
        !request_format::has_current_format(self.as_bytes())
    }

    #[inline]
    pub fn event_count(&self) -> usize {
        self.0.get_metadata().event_count.into()
    }

    /// At least 1.
    #[inline]
    pub fn part_count(&self) -> usize {
        usize::from(self.0.get_metadata().last_part_index) + 1
    }

    #[inline]
    pub fn first_shard(&self) -> ShardId {
        self.0.get_summaries()[0].shard
    }

    /// In increasing shard order.
    #[inline]
    pub fn iter_part_summaries(&self) -> impl Iterator<Item = PartSummary> {
        self.0.get_summaries().iter().copied()
    }

    /// Yields nothing unless `is_readable`.
    pub fn decode_parts(&self) -> impl Iterator<Item = RequestPart> {
        let part_count = if self.is_readable() { self.part_count() } else { 0 };
        (0..part_count).map(|part_index| self.decode_part(part_index))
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
        let (summaries, bytes) = (self.0.get_summaries(), self.as_bytes());
        let PartSummary { shard, event_count, offset } = summaries[part_index];
        events.clear();
        events.reserve_exact(event_count.into());
        let RequestHeader { account, key, expires_at } = **self;
        let mut request =
            Request { shard, account, key, after: None, expires_at, events, approvals: Vec::new() };
        let mut decode_failure = None;
        if self.has_legacy_format() {
            legacy::request::decode_part(&bytes[offset.into()..], part_index, &mut request);
        } else {
            let next = summaries.get(part_index + 1);
            let payload =
                &bytes[offset.into()..next.map_or(bytes.len(), |next| next.offset.into())];
            let flags = self.0.get_metadata().flags;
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
        self.iter_part_summaries().all(|part| genesis.can_host_shard(group, part.shard))
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        self.0.get_bytes()
    }

    /// The input of signature verification under `SignatureDomain::Request`.
    pub fn as_signed_bytes(&self) -> SignedBytes<'_> {
        let bytes = self.get_seal_prefix().unwrap_or(self.as_bytes());
        let (signature, message) = bytes.split_first_chunk().expect("size was checked");
        SignedBytes { key: self.key, message, signature: Signature(*signature) }
    }

    /// The bytes of this value and of the allocation that it retains.
    pub fn memory_size(&self) -> usize {
        size_of::<(Self, [usize; 2])>() + self.0.count_buffer_bytes()
    }

    /// Starts to load everything except the request's bytes into the cache.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.0.get_descriptor_prefix());
    }

    /// Prefetches what `prefetch_part` reads.
    #[inline]
    pub fn prefetch_descriptor(&self, queue: &mut PrefetchQueue) {
        queue.push_value(self.0.get_descriptor_prefix());
    }

    /// Prefetches the format's marker and the first events of a part.
    #[inline]
    pub fn prefetch_part(&self, part_index: usize, queue: &mut PrefetchQueue) {
        let (bytes, offset) = (self.as_bytes(), self.0.get_summaries()[part_index].offset);
        queue.push_value(&bytes[SIGNATURE_BYTES]);
        queue.push_end(&bytes[..offset.into()], PREFETCHED_PART_BYTES);
    }
}

impl std::ops::Deref for SignedRequest {
    type Target = RequestHeader;

    #[inline]
    fn deref(&self) -> &RequestHeader {
        &self.0.get_metadata().header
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
        match self.get_seal().filter(|_| !self.is_readable()) {
            Some(seal) => (self.digest(), **self, seal).fmt(formatter),
            None => formatter.debug_list().entries(self.decode_parts()).finish(),
        }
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
