//! The keys of the accounts that a workload or a local cluster registers.

use qcx_protocol::hash::HashDomain;
use qcx_protocol::request::ApprovalStatement;
use qcx_protocol::{AccountId, Digest, SecretKey, ShardId, Signature, Timestamp};

const ACCOUNT_KEY_DOMAIN: HashDomain = HashDomain::new("qcx/1/load-account-key");

/// A custodian's signature that is never sent. The accounts' keys derive from it, so they are
/// secret, and equal in every run and process that has the custodian's key.
pub struct AccountKeys(Signature);

impl AccountKeys {
    pub fn new(cluster_id: &Digest, custodian_key: &SecretKey) -> Self {
        let statement = ApprovalStatement {
            shard: ShardId(0),
            account: AccountId(0),
            events: &[],
            expires_at: Timestamp::ZERO,
        };
        Self(statement.sign(cluster_id, custodian_key).signature)
    }

    pub fn derive_seed(&self, account: AccountId) -> [u8; 32] {
        ACCOUNT_KEY_DOMAIN.hash_value(&(self.0, account)).0
    }
}
