//! How an account and its granted keys enter a shard.
//!
//! `ShardId::REGISTRY` holds the grants. An `Action::AuthorizeEntry` records the destination there
//! and certifies the current keys, and its receipt is the proof of an `Action::EnterShard`.
//! `journal/one-balance.md` has the safety argument.

use crate::event::{Action, ApiKey, Event};
use crate::header::SignedHeader;
use crate::merkle::MerkleProof;
use crate::outcome::{AccountUpdate, Leaf, Outcome, Record};
use crate::receipt::Receipt;
use crate::*;
use serde::{Deserialize, Serialize};

/// The limit of `Capability::FirstEntryAge`. A client sends a proof as soon as it has it.
pub const MAX_FIRST_PROOF_AGE: std::time::Duration = std::time::Duration::from_secs(60);

/// An API key that is valid in every shard that its account enters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub api_key: ApiKey,
    /// The registry's sequence number of the key's last `Action::GrantKey`.
    pub version: Sequence,
}

/// An account's keys in the registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegistryKeys {
    pub owner_key: PublicKey,
    /// An `Action::SetOwnerKey` that was proposed before this time is superseded.
    pub owner_proposed_at: Timestamp,
    /// The `proposed_at` of the last `Action::SetOwnerKey`, which identifies that replacement.
    pub owner_replacement: Option<Timestamp>,
    /// In key order.
    pub grants: Vec<Grant>,
}

/// The fields of the leaf of a successful `Action::AuthorizeEntry`, and that leaf's certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EntryProof {
    pub keys: RegistryKeys,
    pub number: OrderNumber,
    /// Orders the proofs of an account. A disaster recovery does not reuse it.
    pub sequence: Sequence,
    pub feed_index: u64,
    pub proof: MerkleProof,
    pub certificate: SignedHeader,
    /// The epoch of the committee that signed `certificate`.
    pub signer_epoch: Epoch,
}

/// What `AccountQuery::Grants` returns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountGrants {
    /// The API keys of this shard that are grants, in key order. The others are local to the shard.
    pub granted_keys: Vec<PublicKey>,
    /// In the registry: the destination of every entry that it has authorized, in shard order.
    pub entered_shards: Vec<ShardId>,
}

impl RegistryKeys {
    /// Whether `key` may sign an entry with these keys.
    pub fn has_signer(&self, key: &PublicKey) -> bool {
        let mut api_keys = self.grants.iter().map(|grant| grant.api_key);
        self.owner_key == *key
            || api_keys.any(|api_key| api_key.key == *key && api_key.scopes.can_sign())
    }
}

impl EntryProof {
    /// Returns `None` unless `receipt` is that of a successful `Action::AuthorizeEntry`.
    pub fn from_receipt(receipt: &Receipt) -> Option<Self> {
        let [Record::Executed { sequence, event, outcome: Outcome::EntryAuthorized(keys) }] =
            &receipt.update.records[..]
        else {
            return None;
        };
        Some(Self {
            keys: RegistryKeys::clone(keys),
            number: event.number,
            sequence: *sequence,
            feed_index: receipt.update.feed_index?,
            proof: receipt.proof.clone(),
            certificate: receipt.certificate.clone(),
            signer_epoch: receipt.committee_changes.len() as Epoch,
        })
    }

    /// Whether `signers` certified that the registry authorized `account` to enter `destination`.
    pub fn verify(&self, account: AccountId, destination: ShardId, signers: &Committee) -> bool {
        let record = Record::Executed {
            sequence: self.sequence,
            event: Event::new(self.number, Action::AuthorizeEntry(destination)),
            outcome: Outcome::EntryAuthorized(self.keys.clone().into()),
        };
        let position = (ShardId::REGISTRY, account, self.feed_index);
        verify_standalone_record(record, position, &self.proof, &self.certificate, signers)
    }
}

/// Whether `signers` certified a leaf that has only `record`, at `feed_index` of an account's feed.
pub(crate) fn verify_standalone_record(
    record: Record,
    (shard, account, feed_index): (ShardId, AccountId, u64),
    proof: &MerkleProof,
    certificate: &SignedHeader,
    signers: &Committee,
) -> bool {
    let (feed_index, records) = (Some(feed_index), vec![record]);
    let leaf = Leaf::Account(AccountUpdate { shard, account, feed_index, records, time: None });
    proof.verify(&codec::encode(&leaf), &certificate.header.outcomes_root)
        && certificate.verify_quorum(signers).is_ok()
}
