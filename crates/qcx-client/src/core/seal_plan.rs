//! How one request is sealed, and what it shows.

use super::context::Context;
use super::subkeys::SubkeySet;
use super::types::{KeyId, NumberSpace};
use qcx_protocol::event::Authorizer;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::request::Request;
use qcx_protocol::sealing::SealParameters;
use qcx_protocol::*;
use smallvec::SmallVec;

/// What a sealed request reserves for the fields of one part and the excess of one large event, and for
/// each kind of event.
const PADDED_PART_BYTES: usize = 46;
const PLAIN_EVENT_BYTES: usize = 32;
const ENVELOPED_EVENT_BYTES: usize = 64;
const TAGGED_EVENT_BYTES: usize = 288;
const SALT_DOMAIN: HashDomain = HashDomain::new("qcx/1/seal-salt");

/// Only trading events are sealed. Admission must read approvals and transfer proofs.
pub(super) fn must_seal(context: &Context, space: NumberSpace, request: &Request) -> bool {
    space.authorizer == Authorizer::Account
        && request.approvals.is_empty()
        && context.sealing.is_required(&context.sessions, space.shard)
}

/// Returns a size that does not depend on the actions, and that few requests exceed.
fn compute_padded_size(parts: &[Request], pads_for_tags: bool) -> usize {
    let sizes = parts.iter().flat_map(|part| &part.events).map(|event| match &event.envelope {
        _ if pads_for_tags => TAGGED_EVENT_BYTES,
        envelope if envelope.is_empty() => PLAIN_EVENT_BYTES,
        envelope if envelope.tag.is_none() => ENVELOPED_EVENT_BYTES,
        _ => TAGGED_EVENT_BYTES,
    });
    sizes.sum::<usize>() + PADDED_PART_BYTES
}

pub(super) struct SealPlan {
    group: GroupId,
    routing_shard: ShardId,
    /// Each may be the true one. Never empty.
    sets: SmallVec<[SubkeySet; 1]>,
    is_unconfirmed: bool,
    is_declared: bool,
    pads_for_tags: bool,
    /// Differs for each request of a key, also between processes.
    salt_input: [u64; 4],
}

impl SealPlan {
    /// `must_seal` and `Context::prepare_signing` must have succeeded for `part` since the last input.
    pub fn new(context: &mut Context, part: &Request, key: KeyId) -> Self {
        let Context { sealing, sessions, statistics, config, now, .. } = context;
        let group = sessions.get_group(part.shard);
        let is_declared = sealing.is_declared(*now, group, part.account);
        let (sets, is_unconfirmed) = sealing.get_subkey_sets(sessions, key, part.shard);
        Self {
            group,
            routing_shard: sessions.get_first_shard_of_group(part.shard),
            sets: SmallVec::from_slice(sets),
            is_unconfirmed,
            is_declared,
            pads_for_tags: config.pads_for_tags,
            salt_input: [part.expires_at.0, statistics.signed_request_count, now.0, config.seed],
        }
    }

    /// For the group to which the request's shards are about to move. Subkeys do not depend on the group.
    pub fn create_copy(&self, context: &Context, group: GroupId) -> Self {
        let first_shard = context.sessions.find_first_arriving_shard(group);
        let mut salt_input = self.salt_input;
        salt_input[0] = !salt_input[0];
        let routing_shard = first_shard.expect("a shard moves to the group");
        Self { group, routing_shard, sets: self.sets.clone(), salt_input, ..*self }
    }

    /// Returns one version for each set of subkeys. At most one of them opens. While the nodes shed the
    /// account's requests, it omits `predecessor`, because a shed one would delay those of other shards.
    pub fn seal_parts(
        &self,
        parts: &[Request],
        predecessor: Option<RequestKey>,
        cluster_id: &Digest,
        key: &SecretKey,
    ) -> Result<SmallVec<[SignedRequest; 1]>, RequestError> {
        let salt = key.derive_secret(&SALT_DOMAIN, self.salt_input).0.as_chunks().0[0];
        let seal_version = |SubkeySet { epoch, subkeys }: &SubkeySet| {
            let parameters = SealParameters {
                group: self.group,
                epoch: *epoch,
                subkeys,
                salt,
                routing_shard: self.routing_shard,
                is_declared: self.is_declared,
                is_shard_declared: false,
                has_key_checks: self.is_unconfirmed,
                predecessor: predecessor.filter(|_| !self.is_declared),
                min_padded_bytes: compute_padded_size(parts, self.pads_for_tags),
            };
            SignedRequest::seal_parts(parts, cluster_id, key, &parameters)
        };
        self.sets.iter().map(seal_version).collect()
    }
}
