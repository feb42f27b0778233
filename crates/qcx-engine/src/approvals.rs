//! Verification of the approvals of custodians and administrators.

use crate::ShardEngine;
use qcx_protocol::RequestPart;
use qcx_protocol::event::Authorizer;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::request::{Approval, Request};
use qcx_protocol::signature::{SignatureDomain, SignedBytes, verify_batch};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

const COEFFICIENT_DOMAIN: HashDomain = HashDomain::new("qcx/1/approval-coefficients");

/// An authority between two changes. An earlier event of the same block can replace it, so a
/// verdict on approvals names the version to which it applies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct AuthorityVersion {
    authorizer: Authorizer,
    change_count: u64,
}

impl AuthorityVersion {
    pub fn from_engine(engine: &ShardEngine, authorizer: Authorizer) -> Self {
        Self { authorizer, change_count: engine.controls.authority_change_count }
    }
}

/// The unverified approvals of the first `threshold` distinct keys of an authority. Ignoring the
/// others bounds the verifications that a request from any key can cause.
struct SelectedApprovals {
    /// Each with its encoded statement.
    approvals: Vec<(Approval, Vec<u8>)>,
}

impl SelectedApprovals {
    fn new(engine: &ShardEngine, authorizer: Authorizer, request: &Request) -> Option<Self> {
        let authority = engine.authorities().get_authority(authorizer)?;
        let mut approvals: Vec<(Approval, _)> = Vec::new();
        for &approval in &request.approvals {
            let is_repeated = approvals.iter().any(|(other, _)| other.key == approval.key);
            if is_repeated || !authority.keys.contains(&approval.key) {
                continue;
            }
            approvals.push((approval, approval.encode_statement(request)));
            if approvals.len() == usize::from(authority.threshold) {
                return Some(Self { approvals });
            }
        }
        None
    }

    fn list_signatures(&self) -> impl Iterator<Item = SignedBytes<'_>> {
        self.approvals.iter().map(|(approval, message)| approval.to_signed_bytes(message))
    }
}

pub(crate) fn is_approved(engine: &ShardEngine, authorizer: Authorizer, request: &Request) -> bool {
    let cluster_id = &engine.venue.genesis_committee.cluster_id;
    SelectedApprovals::new(engine, authorizer, request).is_some_and(|selected| {
        selected.list_signatures().all(|item| item.verify(SignatureDomain::Approval, cluster_id))
    })
}

/// Verifies the approvals for the first event of each request in one batch. For each request,
/// returns an authority for which `is_approved` holds, or `None` if none is known.
pub(crate) fn verify_approval_batch(
    engine: &ShardEngine,
    requests: &[&RequestPart],
) -> Vec<Option<AuthorityVersion>> {
    let mut authorizers = vec![None; requests.len()];
    let (mut selections, mut digests) = (Vec::new(), Vec::new());
    for (index, request) in
        requests.iter().enumerate().filter(|(_, request)| !request.approvals.is_empty())
    {
        let authorizer = request.events[0].get_authorizer();
        if let Some(selected) = SelectedApprovals::new(engine, authorizer, request) {
            authorizers[index] = Some(AuthorityVersion::from_engine(engine, authorizer));
            selections.push(selected);
            digests.push(request.digest());
        }
    }
    if !selections.is_empty() {
        let items: Vec<_> =
            selections.iter().flat_map(SelectedApprovals::list_signatures).collect();
        // Fiat-Shamir: the digests cover every item, so no signer can predict the coefficients.
        let mut rng = ChaCha20Rng::from_seed(COEFFICIENT_DOMAIN.hash_value(&digests).0);
        let cluster_id = &engine.venue.genesis_committee.cluster_id;
        if !verify_batch(SignatureDomain::Approval, cluster_id, &items, &mut rng) {
            authorizers.fill(None);
        }
    }
    authorizers
}
