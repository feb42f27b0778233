//! The client's side: signs and encrypts a request.

use super::Subkey;
use super::cipher::*;
use super::format::*;
use crate::codec::{self, Reader};
use crate::request::{MAX_REQUEST_BYTES, Request};
use crate::request_format::{
    ACCOUNT_INDEX, PART_COUNT_INDEX, PartSummaries, SIGNATURE_BYTES, check_event_count,
    encode_request, parse_header,
};
use crate::signature::SignatureDomain;
use crate::*;
use std::cell::RefCell;
use zerocopy::IntoBytes;

thread_local! {
    static SCRATCH_BUFFERS: RefCell<[Vec<u8>; 2]> = RefCell::default();
}

#[derive(Clone, Copy, Debug)]
pub struct SealParameters<'a> {
    pub group: GroupId,
    pub epoch: Epoch,
    /// By the seat that lacks the master key.
    pub subkeys: &'a [Subkey; OPERATOR_COUNT],
    /// Secret, and different for each request.
    pub salt: [u8; SALT_BYTES],
    /// The header's shard, unless that is declared. It must be in `group`, and independent of the parts.
    pub routing_shard: ShardId,
    /// Shows admission the class, and whether the request lowers risk.
    pub is_declared: bool,
    /// Shows the shard of a single part. The SDK never does.
    pub is_shard_declared: bool,
    /// Lets the replicas detect a false subkey before they decrypt, at a cost of 64 bytes.
    pub has_key_checks: bool,
    /// See `SignedRequest::get_predecessor`. It costs 40 bytes.
    pub predecessor: Option<RequestKey>,
    /// The part table and the payloads are padded to at least this size, within `MAX_PLAINTEXT_BYTES`.
    pub min_padded_bytes: usize,
}

impl SignedRequest {
    /// Like `sign_parts`, and encrypts the parts. Their encoding must fit in `MAX_PLAINTEXT_BYTES`.
    pub fn seal_parts(
        parts: &[Request],
        cluster_id: &Digest,
        key: &SecretKey,
        parameters: &SealParameters<'_>,
    ) -> Result<Self, RequestError> {
        SCRATCH_BUFFERS.with_borrow_mut(|[bytes, plaintext]| {
            encode_request(parts, bytes, plaintext)?;
            if bytes.len() > MAX_REQUEST_BYTES {
                return Err(RequestError::InvalidSize(bytes.len()));
            }
            if parse_header(bytes, &mut PartSummaries::new())?.flags.class()
                > RequestClass::Ordinary
            {
                return Err(RequestError::NotSealable);
            }
            let commitment = move_content(bytes, plaintext, parameters)?;
            append_visible_fields(parts, parameters, bytes)?;
            codec::encode_into(&((plaintext.len() / KEYSTREAM_BLOCK_BYTES) as u16), bytes);
            bytes.extend_from_slice(parameters.predecessor.as_slice().as_bytes());
            let partial_keys =
                derive_partial_keys(parameters.subkeys.iter().map(|key| (key, &commitment.0)));
            let append_tags = |body_hash, bytes: &mut Vec<u8>| {
                let tags = compute_tags(partial_keys.iter().map(|&key| (key, body_hash)));
                bytes.extend(tags.into_iter().flat_map(Word::to_le_bytes));
            };
            if parameters.has_key_checks {
                append_tags(Digest::ZERO, bytes);
            }
            bytes.extend(commitment.0);
            let (signature, message) = bytes.split_at_mut(SIGNATURE_BYTES);
            signature
                .copy_from_slice(&key.sign_bytes(SignatureDomain::Request, cluster_id, message).0);
            let request_key = partial_keys.iter().fold(0, |sum, key| sum ^ key);
            let input = (request_key, &commitment.0, plaintext.len());
            apply_keystreams(std::iter::once(input), plaintext);
            bytes.push(SEALED_FORM);
            bytes.extend_from_slice(plaintext);
            append_tags(BODY_DOMAIN.hash_padded_bytes(bytes), bytes);
            Self::from_bytes(bytes)
        })
    }
}

/// Moves all that follows the account from the unsealed `bytes` to `plaintext`. Returns the commitment.
fn move_content(
    bytes: &mut Vec<u8>,
    plaintext: &mut Vec<u8>,
    parameters: &SealParameters<'_>,
) -> Result<Digest, RequestError> {
    let mut reader = Reader(&bytes[ACCOUNT_INDEX..]);
    let _: AccountId = reader.read_value()?;
    plaintext.clear();
    plaintext.extend(parameters.salt);
    plaintext.push(bytes[PART_COUNT_INDEX]);
    plaintext.extend_from_slice(reader.0);
    if plaintext.len() >= MAX_PLAINTEXT_BYTES {
        return Err(RequestError::InvalidSize(bytes.len()));
    }
    bytes.truncate(bytes.len() - reader.0.len());
    let commitment = COMMITMENT_DOMAIN.hash_padded_bytes(plaintext);
    plaintext.push(PADDING_MARKER);
    let min_size = parameters.min_padded_bytes.saturating_add(SALT_BYTES + 2);
    let size = min_size.clamp(plaintext.len(), MAX_PLAINTEXT_BYTES);
    plaintext.resize(size.next_multiple_of(KEYSTREAM_BLOCK_BYTES), 0);
    Ok(commitment)
}

/// `bytes` end with the account, and have the flags of the unsealed request.
fn append_visible_fields(
    parts: &[Request],
    parameters: &SealParameters<'_>,
    bytes: &mut Vec<u8>,
) -> Result<(), RequestError> {
    let &SealParameters { group, epoch, routing_shard, is_declared, has_key_checks, .. } =
        parameters;
    let is_shard_declared = parameters.is_shard_declared && parts.len() == 1;
    let declarations =
        if is_declared { bytes[SIGNATURE_BYTES] } else { RequestClass::Ordinary as u8 };
    bytes[SIGNATURE_BYTES] = declarations
        | SEALED_FLAG
        | if is_shard_declared { SHARD_FLAG } else { 0 }
        | if has_key_checks { KEY_CHECKS_FLAG } else { 0 }
        | if parameters.predecessor.is_some() { PREDECESSOR_FLAG } else { 0 };
    bytes[PART_COUNT_INDEX] = 0;
    let shard = if is_shard_declared { parts[0].shard } else { routing_shard };
    let event_count = check_event_count(parts.iter().map(|part| part.events.len()).sum())?;
    codec::encode_into(&(shard, (event_count - 1) as u8, group, epoch), bytes);
    Ok(())
}
