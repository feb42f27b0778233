//! Keys that serve all shards, and the entry of an account into a shard.

use super::{Account, Verified, extract_result};
use crate::{ClientError, Execution, SubmissionFailure};
use futures_util::future::{join, join_all, try_join};
use qcx_protocol::entry::{AccountGrants, EntryProof};
use qcx_protocol::event::{Action, ApiKey, Scopes};
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::query::{AccountQuery, QueryError, QueryResult};
use qcx_protocol::{PublicKey, ShardId};

impl ClientError {
    /// Whether a shard has answered that the key, or its rules version, does not permit the call.
    pub(super) fn is_denial(&self) -> bool {
        use SubmissionFailure::{OutcomeInaccessible, TagRefused, Unauthorized};
        matches!(
            self,
            Self::Query(QueryError::Unauthorized)
                | Self::MissingWithdrawScope(_)
                | Self::KeysRejected { .. }
                | Self::Submission {
                    failure: Unauthorized | OutcomeInaccessible | TagRefused(_),
                    ..
                }
        )
    }
}

impl Account {
    /// Reads which API keys of the shard are grants. Shard 0 also lists the entered shards.
    pub async fn get_grants(&self, shard: ShardId) -> Result<Verified<AccountGrants>, ClientError> {
        extract_result!(self.read_state(shard, AccountQuery::Grants).await?, Grants)
    }

    /// Submits `action`. A rejection is an error, unless it is `tolerated_reason`.
    async fn change_keys(
        &self,
        shard: ShardId,
        action: Action,
        tolerated_reason: Option<RejectReason>,
    ) -> Result<Execution, ClientError> {
        let execution = self.without_chaining().submit_action(shard, action).await?;
        match *execution.outcome() {
            Outcome::Rejected(reason) if Some(reason) != tolerated_reason => {
                Err(ClientError::KeysRejected { shard, reason })
            }
            _ => Ok(execution),
        }
    }

    /// Registers the account in `shard` if necessary, and gives that shard the grants of shard 0.
    /// It needs the owner key, or a granted key that can trade or withdraw. Transfers and funded
    /// orders call it themselves.
    pub async fn enter_shard(&self, shard: ShardId) -> Result<(), ClientError> {
        let account = self.start_timeout();
        let action = Action::AuthorizeEntry(shard);
        let receipt = account.change_keys(ShardId::REGISTRY, action, None).await?.to_receipt();
        let proof = EntryProof::from_receipt(&receipt).ok_or(ClientError::UnexpectedAnswer)?;
        let action = Action::EnterShard(proof.into());
        account.change_keys(shard, action, Some(RejectReason::AlreadyEntered)).await.map(drop)
    }

    /// Calls `read`. If `shard` denies it and this key can enter the shard, calls it once more.
    pub(super) async fn read_with_entry<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        shard: ShardId,
        read: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        let denial = match read().await {
            Err(error) if error.is_denial() && shard != ShardId::REGISTRY => error,
            result => return result,
        };
        // The registry would record the entry into another owner's shard, which never completes.
        let id = [self.id()];
        let get_owners = |shard| self.client.get_owner_keys(shard, &id);
        let (registry_owners, owners) =
            try_join(get_owners(ShardId::REGISTRY), get_owners(shard)).await?;
        if owners != [None] && owners != registry_owners {
            return Err(denial);
        }
        match self.enter_shard(shard).await {
            Ok(()) => read().await,
            Err(error) if error.is_denial() => Err(denial),
            // The caller's own event has not been sent, so its outcome is not unknown.
            Err(ClientError::Submission { .. }) => Err(crate::ReadTimeout::default().into()),
            Err(error) => Err(error),
        }
    }

    /// Makes `key` valid with `scopes` in all shards, also in those that the account enters later.
    /// It needs the owner key. After `ClientError::KeyChangePending`, call it again.
    pub async fn grant_api_key(&self, key: PublicKey, scopes: Scopes) -> Result<(), ClientError> {
        let account = self.start_timeout();
        account
            .change_keys(ShardId::REGISTRY, Action::GrantKey(ApiKey { key, scopes }), None)
            .await?;
        let entered_shards = account.get_grants(ShardId::REGISTRY).await?.value.entered_shards;
        let update_shard = async |shard| {
            if !entered_shards.contains(&shard) {
                // The custodians can have registered the account there.
                let owners = account.client.get_owner_keys(shard, &[self.id()]).await?;
                if owners != [Some(self.key.public_key())] {
                    return Ok(());
                }
            }
            account.enter_shard(shard).await
        };
        update_shards(self.client.iter_shards().skip(1), update_shard).await
    }

    /// Revokes `key` in every shard, whether it is a grant or a local key. It needs the owner key.
    /// A success proves that no shard accepts the key, now or after any entry. Otherwise the key is
    /// revoked in the shards that answered, and `ClientError::KeyChangePending` names the others.
    pub async fn revoke_granted_key(&self, key: PublicKey) -> Result<(), ClientError> {
        let account = &self.start_timeout();
        let revoke_key = |shard| {
            account.change_keys(shard, Action::RevokeKey { key }, Some(RejectReason::UnknownKey))
        };
        let revoke_local_key = async |shard| {
            if account.client.get_registrations(shard, &[self.id()]).await? == [true] {
                revoke_key(shard).await?;
            }
            Ok(())
        };
        let revoke_grant = async {
            revoke_key(ShardId::REGISTRY).await?;
            account.update_entered_shards().await
        };
        let local_revocations = update_shards(self.client.iter_shards().skip(1), revoke_local_key);
        match join(revoke_grant, local_revocations).await {
            (
                Err(ClientError::KeyChangePending(mut shards)),
                Err(ClientError::KeyChangePending(others)),
            ) => {
                shards.extend(others);
                Err(ClientError::KeyChangePending(shards))
            }
            (first, second) => first.and(second),
        }
    }

    /// Gives every shard that the account has entered, or holds a proof for, the current grants.
    /// No earlier proof is valid there afterwards, so this completes a change of a key in shard 0.
    pub async fn update_entered_shards(&self) -> Result<(), ClientError> {
        let account = self.start_timeout();
        let shards = account.get_grants(ShardId::REGISTRY).await?.value.entered_shards;
        update_shards(shards, |shard| account.enter_shard(shard)).await
    }
}

/// Updates the shards concurrently, so that an unavailable one delays no other.
async fn update_shards<F: Future<Output = Result<(), ClientError>>>(
    shards: impl IntoIterator<Item = ShardId>,
    update: impl Fn(ShardId) -> F,
) -> Result<(), ClientError> {
    let shards = Vec::from_iter(shards);
    let results = join_all(shards.iter().copied().map(update)).await;
    let failures = shards.into_iter().zip(results);
    let failures = failures.filter_map(|(shard, result)| Some((shard, result.err()?.to_string())));
    let causes = std::collections::BTreeMap::from_iter(failures);
    if causes.is_empty() { Ok(()) } else { Err(ClientError::KeyChangePending(causes)) }
}
