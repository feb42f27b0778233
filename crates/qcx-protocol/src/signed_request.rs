//! The unit of signing, admission and ordering: one account's events for one or more shards.

use crate::codec::{self, DecodeError};
use crate::event::Event;
use crate::hash::HashDomain;
use crate::request::{MAX_EVENTS_PER_REQUEST, MAX_REQUEST_BYTES, Request};
use crate::signature::{SignatureDomain, SignedBytes};
use crate::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use std::sync::Arc;

const REQUEST_DOMAIN: HashDomain = HashDomain::new("qcx/1/request");
const SIGNATURE_BYTES: usize = size_of::<Signature>();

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
}

impl std::ops::Deref for RequestPart {
    type Target = Request;

    fn deref(&self) -> &Request {
        &self.request
    }
}

/// A well-formed request with a signature that is not necessarily valid. Cloning is cheap.
///
/// Its bytes are the signature, the first part as a `Request`, and `(shard, after, events)` for
/// each further part. The digest covers all of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedRequest(Arc<ParsedRequest>);

/// The fields that every stage reads share a cache line with the reference count.
#[derive(Debug)]
#[repr(C)]
struct ParsedRequest {
    first_signature_byte: u8,
    event_count: u16,
    digest: Digest,
    header: RequestHeader,
    bytes: Vec<u8>,
    parts: SmallVec<[RequestPart; 1]>,
}

impl PartialEq for ParsedRequest {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for ParsedRequest {}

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
        let parts: SmallVec<[_; 1]> = parts.into_iter().map(create_part).collect();
        let (first, others) = parts.split_first().ok_or(RequestError::InvalidEventCount(0))?;
        let mut bytes = Vec::with_capacity(192 + 64 * others.len());
        bytes.resize(SIGNATURE_BYTES, 0);
        codec::encode_into(&first.request, &mut bytes);
        for part in others {
            codec::encode_into(&(part.shard, part.after, &part.events), &mut bytes);
        }
        let (signature, message) = bytes.split_at_mut(SIGNATURE_BYTES);
        signature.copy_from_slice(&key.sign_bytes(SignatureDomain::Request, cluster_id, message).0);
        Self::new(parts, bytes)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, RequestError> {
        check_size(bytes)?;
        let (first, mut remainder) =
            postcard::take_from_bytes(&bytes[SIGNATURE_BYTES..]).map_err(DecodeError::from)?;
        let Request { account, key, expires_at, .. } = first;
        let mut parts = SmallVec::from_buf([create_part(first)]);
        while !remainder.is_empty() {
            let (shard, after, events): (_, _, Vec<Event>);
            ((shard, after, events), remainder) =
                postcard::take_from_bytes(remainder).map_err(DecodeError::from)?;
            check_event_count(events.len())?;
            check_event_count(parts.len() + 1)?;
            let approvals = Vec::new();
            let request = Request { shard, account, key, after, expires_at, events, approvals };
            parts.push(create_part(request));
        }
        Self::new(parts, bytes.into())
    }

    fn new(mut parts: SmallVec<[RequestPart; 1]>, bytes: Vec<u8>) -> Result<Self, RequestError> {
        let event_count = parts.iter().map(|part| part.events.len()).sum();
        parts.iter().try_for_each(|part| check_event_count(part.events.len()))?;
        check_event_count(event_count)?;
        check_size(&bytes)?;
        if !parts.array_windows().all(|[previous, next]| can_precede(previous, next)) {
            return Err(RequestError::InconsistentParts);
        }
        let digest = REQUEST_DOMAIN.hash_bytes(&bytes);
        parts.iter_mut().for_each(|part| part.digest = digest);
        Ok(Self(Arc::new(ParsedRequest {
            first_signature_byte: bytes[0],
            event_count: event_count as u16,
            digest,
            header: RequestHeader::from(&parts[0].request),
            bytes,
            parts,
        })))
    }

    pub fn digest(&self) -> Digest {
        self.0.digest
    }

    /// Never empty, and in increasing shard order.
    pub fn parts(&self) -> &[RequestPart] {
        &self.0.parts
    }

    /// The only part, if the request has approvals.
    pub fn first_part(&self) -> &RequestPart {
        &self.0.parts[0]
    }

    pub fn event_count(&self) -> usize {
        self.0.event_count.into()
    }

    pub fn iter_events(&self) -> impl Iterator<Item = &Event> {
        self.parts().iter().flat_map(|part| &part.events)
    }

    /// Returns `None` unless all shards exist and are in one group.
    pub fn find_group(&self, genesis: &Genesis) -> Option<GroupId> {
        let mut groups = self.parts().iter().map(|part| genesis.get_group(part.shard));
        groups.next()?.filter(|&first| groups.all(|group| group == Some(first)))
    }

    pub fn first_signature_byte(&self) -> u8 {
        self.0.first_signature_byte
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// The input of signature verification under `SignatureDomain::Request`.
    pub fn as_signed_bytes(&self) -> SignedBytes<'_> {
        let (signature, message) = self.0.bytes.split_first_chunk().expect("size was checked");
        SignedBytes { key: self.key, message, signature: Signature(*signature) }
    }
}

/// `SignedRequest::new` sets the digest.
fn create_part(request: Request) -> RequestPart {
    RequestPart { request, digest: Digest::ZERO }
}

fn can_precede(previous: &Request, next: &Request) -> bool {
    previous.shard < next.shard
        && RequestHeader::from(previous) == RequestHeader::from(next)
        && previous.approvals.is_empty()
        && next.approvals.is_empty()
}

fn check_size(bytes: &[u8]) -> Result<(), RequestError> {
    let is_valid = (SIGNATURE_BYTES..=MAX_REQUEST_BYTES).contains(&bytes.len());
    is_valid.then_some(()).ok_or(RequestError::InvalidSize(bytes.len()))
}

fn check_event_count(count: usize) -> Result<(), RequestError> {
    let is_valid = (1..=MAX_EVENTS_PER_REQUEST).contains(&count);
    is_valid.then_some(()).ok_or(RequestError::InvalidEventCount(count))
}

impl std::ops::Deref for SignedRequest {
    type Target = RequestHeader;

    fn deref(&self) -> &RequestHeader {
        &self.0.header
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
        let size = size_of::<ParsedRequest>()
            + size_of_val(&request.parts()[1..])
            + request.event_count() * size_of::<Event>();
        if decode_limit::charge_memory(size) {
            Ok(request)
        } else {
            Err(Error::custom("the decode limit is exceeded"))
        }
    }
}
