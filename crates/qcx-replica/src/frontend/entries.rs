//! Identifies the sender of an entry by its proof, because the group may not know the account yet.

use qcx_protocol::entry::EntryProof;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::hash::HashDomain;
use qcx_protocol::request::Request;
use qcx_protocol::{Committee, CommitteeChain, RequestClass, SignedRequest};

const ENTRY_DOMAIN: HashDomain = HashDomain::new("qcx/1/admission-entry");
const REVOCATION_DOMAIN: HashDomain = HashDomain::new("qcx/1/admission-revocation");

fn get_proof<'a>(
    request: &'a Request,
    committees: &'a CommitteeChain,
) -> Option<(&'a EntryProof, &'a Committee)> {
    let [Event { action: Action::EnterShard(proof), .. }] = &request.events[..] else {
        return None;
    };
    let signers = committees.get_committee(proof.signer_epoch).ok()?;
    proof.keys.has_signer(&request.key).then_some((proof, signers))
}

/// Names the rate limit of a request that is one entry by a key of its proof. An account's grants
/// share one limit. Its owner key has another, so that no grant can delay its own revocation.
pub(super) fn hash_entry(request: &SignedRequest, committees: &CommitteeChain) -> Option<u64> {
    if request.class() != RequestClass::Authenticated
        || request.part_count() != 1
        || request.event_count() != 1
    {
        return None;
    }
    let part = request.decode_part(0);
    let owner_key = Some(get_proof(&part, committees)?.0.keys.owner_key);
    let sender = (part.account, owner_key.filter(|key| *key == part.key));
    Some(ENTRY_DOMAIN.hash_value(&sender).get_prefix())
}

/// Names the signing key's own rate limit, if the request has only the steps of revocations.
/// Without `has_result_limits`, only the account's limit bounds the size of the entries' results.
pub(super) fn hash_revocation(request: &SignedRequest, has_result_limits: bool) -> Option<u64> {
    let is_step = |event: &Event| match event.action {
        Action::RevokeKey { .. } => true,
        Action::AuthorizeEntry(_) | Action::EnterShard(_) => has_result_limits,
        _ => false,
    };
    let is_revocation = request.lowers_risk()
        && request.is_readable()
        && request.decode_parts().all(|part| part.events.iter().all(is_step));
    let sender = (request.account, request.key);
    is_revocation.then(|| REVOCATION_DOMAIN.hash_value(&sender).get_prefix())
}

pub(super) fn verify_entry(request: &SignedRequest, committees: &CommitteeChain) -> bool {
    let part = request.decode_part(0);
    get_proof(&part, committees)
        .is_some_and(|(proof, signers)| proof.verify(part.account, part.shard, signers))
}
