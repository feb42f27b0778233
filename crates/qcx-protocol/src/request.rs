//! A client's signed batch of events for one account and shard.

use crate::codec::{self, DecodeError};
use crate::event::Event;
use crate::hash::HashDomain;
use crate::merkle::{MerkleProof, MerkleTree, hash_leaf};
use crate::signature::{SignatureDomain, SignedBytes, Statement};
use crate::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub const MAX_EVENTS_PER_REQUEST: usize = 256;
pub const MAX_REQUESTS_PER_SIGNATURE: usize = 16;
/// The size of the longest path from a request to the root that a shared signature covers.
pub const MAX_SIGNATURE_PATH_BYTES: usize = 1 + 32 * MAX_REQUESTS_PER_SIGNATURE.ilog2() as usize;
pub const MAX_REQUEST_BYTES: usize = 32 * 1024;
/// How far `expires_at` may be ahead of a replica's clock at intake.
pub const MAX_REQUEST_LIFETIME: Duration = Duration::from_secs(10);
const REQUEST_DOMAIN: HashDomain = HashDomain::new("qcx/1/request");

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub shard: ShardId,
    pub account: AccountId,
    /// Signs this request. Execution decides whether it may act for `account`.
    pub key: PublicKey,
    /// The request waits until this number is used, in the number space of its first event.
    pub after: Option<OrderNumber>,
    /// The request never executes after a batch whose time exceeds this value.
    pub expires_at: Timestamp,
    pub events: Vec<Event>,
    /// Signatures over `ApprovalStatement`, for events that the account cannot authorize.
    pub approvals: Vec<Approval>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    pub key: PublicKey,
    pub expires_at: Timestamp,
    pub signature: Signature,
}

/// What custodians and administrators sign. It outlives a request, so it survives resubmission.
#[derive(Serialize)]
pub struct ApprovalStatement<'a> {
    pub shard: ShardId,
    pub account: AccountId,
    pub events: &'a [Event],
    /// The events do not execute after this consensus time.
    pub expires_at: Timestamp,
}

impl Statement for ApprovalStatement<'_> {
    const DOMAIN: SignatureDomain = SignatureDomain::Approval;
}

impl ApprovalStatement<'_> {
    pub fn sign(&self, cluster_id: &Digest, key: &SecretKey) -> Approval {
        Approval {
            key: key.public_key(),
            expires_at: self.expires_at,
            signature: key.sign(cluster_id, self),
        }
    }
}

impl Approval {
    /// Encodes the `ApprovalStatement` that this approval must sign in order to approve `request`.
    pub fn encode_statement(&self, request: &Request) -> Vec<u8> {
        let Request { shard, account, ref events, .. } = *request;
        codec::encode(&ApprovalStatement { shard, account, events, expires_at: self.expires_at })
    }

    /// `message` is the result of `encode_statement`.
    pub fn to_signed_bytes(self, message: &[u8]) -> SignedBytes<'_> {
        SignedBytes { key: self.key, message, signature: self.signature }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("request has {0} bytes; the range is 64 to {MAX_REQUEST_BYTES}")]
    InvalidSize(usize),
    #[error("request has {0} events; the range is 1 to {MAX_EVENTS_PER_REQUEST}")]
    InvalidEventCount(usize),
    #[error("the {0} bytes after the request are not a valid signature path")]
    InvalidSignaturePath(usize),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// A well-formed request with a signature that is not necessarily valid. Cloning is cheap.
///
/// Its bytes are `signature ‖ encoded request ‖ path`, and its digest covers all three. The path is
/// empty, or `leaf_index ‖ siblings` if the signature covers the Merkle root of several requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedRequest(Arc<ParsedRequest>);

/// The fields that every stage reads share a cache line with the reference count.
#[derive(Debug)]
#[repr(C)]
struct ParsedRequest {
    /// 0 if unknown, 1 if the signature is invalid and 2 if it is valid.
    verdict: AtomicU8,
    first_signature_byte: u8,
    digest: Digest,
    request: Request,
    bytes: Box<[u8]>,
    shared_root: Option<Digest>,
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
        let message = codec::encode(&request);
        let signature = key.sign_bytes(SignatureDomain::Request, cluster_id, &message);
        Self::new(request, [&signature.0[..], &message].concat().into(), None)
    }

    /// Signs up to `MAX_REQUESTS_PER_SIGNATURE` requests of one key with one signature. Each result
    /// verifies by itself, and adjacent ones cost a replica one verification.
    pub fn sign_together(
        requests: Vec<Request>,
        cluster_id: &Digest,
        key: &SecretKey,
    ) -> Result<Vec<Self>, RequestError> {
        if requests.len() <= 1 {
            return requests
                .into_iter()
                .map(|request| Self::sign(request, cluster_id, key))
                .collect();
        }
        let messages: Vec<_> = requests.iter().map(codec::encode).collect();
        let tree = MerkleTree::new(messages.iter().map(|message| hash_leaf(message)));
        let signature = key.sign_bytes(SignatureDomain::Request, cluster_id, &tree.root().0);
        let signed =
            requests.into_iter().zip(messages).zip(0..).map(|((request, message), index)| {
                let mut path = vec![index as u8];
                path.extend(tree.prove_leaf(index).siblings.iter().flat_map(|sibling| sibling.0));
                if path.len() > MAX_SIGNATURE_PATH_BYTES {
                    return Err(RequestError::InvalidSignaturePath(path.len()));
                }
                Self::new(
                    request,
                    [&signature.0[..], &message, &path].concat().into(),
                    Some(tree.root()),
                )
            });
        signed.collect()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, RequestError> {
        check_size(bytes)?;
        let body = &bytes[size_of::<Signature>()..];
        let (request, path) = postcard::take_from_bytes(body).map_err(DecodeError::from)?;
        let shared_root = compute_shared_root(&body[..body.len() - path.len()], path)?;
        Self::new(request, bytes.into(), shared_root)
    }

    fn new(
        request: Request,
        bytes: Box<[u8]>,
        shared_root: Option<Digest>,
    ) -> Result<Self, RequestError> {
        if !(1..=MAX_EVENTS_PER_REQUEST).contains(&request.events.len()) {
            return Err(RequestError::InvalidEventCount(request.events.len()));
        }
        check_size(&bytes)?;
        let digest = REQUEST_DOMAIN.hash_bytes(&bytes);
        let (verdict, first_signature_byte) = (AtomicU8::new(0), bytes[0]);
        Ok(Self(Arc::new(ParsedRequest {
            verdict,
            first_signature_byte,
            digest,
            request,
            bytes,
            shared_root,
        })))
    }

    pub fn digest(&self) -> Digest {
        self.0.digest
    }

    pub fn first_signature_byte(&self) -> u8 {
        self.0.first_signature_byte
    }

    /// Whether the signature is valid, if that is known. Clones share it, and it is never encoded.
    #[inline]
    pub fn verdict(&self) -> Option<bool> {
        self.0.verdict.load(Relaxed).checked_sub(1).map(|is_valid| is_valid == 1)
    }

    #[inline]
    pub fn set_verdict(&self, is_valid: bool) {
        self.0.verdict.store(1 + u8::from(is_valid), Relaxed);
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// The input of signature verification under `SignatureDomain::Request`.
    pub fn as_signed_bytes(&self) -> SignedBytes<'_> {
        let (signature, message) = self.0.bytes.split_first_chunk().expect("size was checked");
        let message = self.0.shared_root.as_ref().map_or(message, |root| &root.0);
        SignedBytes { key: self.key, message, signature: Signature(*signature) }
    }
}

/// An encoded request is longer than a root, so a signature never verifies as both.
fn compute_shared_root(message: &[u8], path: &[u8]) -> Result<Option<Digest>, RequestError> {
    let Some((&leaf_index, siblings)) = path.split_first() else { return Ok(None) };
    let root = match siblings.as_chunks() {
        (siblings @ [_, ..], []) if path.len() <= MAX_SIGNATURE_PATH_BYTES => {
            let siblings = siblings.iter().copied().map(Digest).collect();
            MerkleProof { leaf_index: leaf_index.into(), siblings }.compute_root(message)
        }
        _ => None,
    };
    root.map(Some).ok_or(RequestError::InvalidSignaturePath(path.len()))
}

fn check_size(bytes: &[u8]) -> Result<(), RequestError> {
    let is_valid = (size_of::<Signature>()..=MAX_REQUEST_BYTES).contains(&bytes.len());
    is_valid.then_some(()).ok_or(RequestError::InvalidSize(bytes.len()))
}

impl std::ops::Deref for SignedRequest {
    type Target = Request;

    fn deref(&self) -> &Request {
        &self.0.request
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
        let size = size_of::<ParsedRequest>() + size_of_val(request.events.as_slice());
        if decode_limit::charge_memory(size) {
            Ok(request)
        } else {
            Err(Error::custom("the decode limit is exceeded"))
        }
    }
}
