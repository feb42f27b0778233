//! A client's events for one account and shard, and their approvals.

use crate::event::Event;
use crate::signature::{SignatureDomain, SignedBytes, Statement};
use crate::*;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Like `MAX_REQUEST_BYTES`, it applies to all parts of a `SignedRequest` together.
pub const MAX_EVENTS_PER_REQUEST: usize = 256;
pub const MAX_PARTS_PER_REQUEST: usize = 128;
pub const MAX_REQUEST_BYTES: usize = 32 * 1024;
/// How far `expires_at` may be ahead of a replica's clock at intake.
pub const MAX_REQUEST_LIFETIME: Duration = Duration::from_secs(10);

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
