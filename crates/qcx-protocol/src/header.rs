//! The statement that replicas sign after executing a committed block.

use crate::committee::{CertificateError, OperatorSignature};
use crate::hash::HashDomain;
use crate::sealing::SealState;
use crate::signature::{SignatureDomain, Statement};
use crate::*;
use serde::{Deserialize, Serialize};

const HEADER_DOMAIN: HashDomain = HashDomain::new("qcx/1/header");
const REQUESTS_DOMAIN: HashDomain = HashDomain::new("qcx/1/batch-requests");

/// Returns `Header::requests_digest` for the requests of a batch, in execution order.
/// Each comes with whether its signature is valid.
pub fn compute_requests_digest<'a>(
    requests: impl Iterator<Item = (&'a SignedRequest, bool)>,
) -> Digest {
    let encode_request = |(request, is_valid): (&SignedRequest, bool)| {
        let signature_mask = if is_valid { 0 } else { 0xff };
        let seal_mask = match request.seal_state() {
            None | Some(SealState::Opened) => 0,
            Some(SealState::Void) => 0x0f,
            Some(SealState::Sealed) => 0x33,
        };
        request.digest().0.map(|byte| byte ^ signature_mask ^ seal_mask)
    };
    let digests: Vec<[u8; 32]> = requests.map(encode_request).collect();
    REQUESTS_DOMAIN.hash_bytes(digests.as_flattened())
}

/// The result of one batch, for all shards of a group. Honest replicas compute equal headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub epoch: Epoch,
    pub group: GroupId,
    pub height: Height,
    /// Digest of the header at `height - 1`; `Digest::ZERO` at height 1.
    pub parent: Digest,
    /// Digest of the committed block, which covers the arrival logs.
    pub block: Digest,
    /// Hash of the concatenated digests of the requests that the block sequenced, in order. The
    /// digest of a request with an invalid signature has all bits inverted. That of a void one has the
    /// low four bits of each byte inverted.
    pub requests_digest: Digest,
    /// Consensus time. No request with an earlier `expires_at` executes in a later block.
    pub time: Timestamp,
    /// Merkle root over the batch's encoded `Leaf` values and their [salts](crate::salt).
    pub outcomes_root: Digest,
    /// Merkle root over the state roots of the group's shards: books, balances and markets.
    pub state_root: Digest,
}

impl Statement for Header {
    const DOMAIN: SignatureDomain = SignatureDomain::Header;
}

impl Header {
    pub fn compute_digest(&self) -> Digest {
        HEADER_DOMAIN.hash_value(self)
    }
}

/// A header with the signatures known so far. With a quorum of them, it is a certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedHeader {
    pub header: Header,
    pub signatures: Vec<OperatorSignature>,
}

impl SignedHeader {
    /// `committee` may be later than the header: a committee certifies the headers that its
    /// predecessor left without a quorum.
    pub fn verify_quorum(&self, committee: &Committee) -> Result<(), CertificateError> {
        if self.header.epoch > committee.epoch {
            let (expected, actual) = (committee.epoch, self.header.epoch);
            return Err(CertificateError::WrongEpoch { expected, actual });
        }
        committee.verify_quorum(&self.header, &self.signatures)
    }
}
