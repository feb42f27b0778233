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
    pub fn is_denial(&self) -> bool {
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
        self.execute_entry(shard).await.map(drop)
    }

    /// Like `enter_shard`, but only if the custodians have registered the account's owner in `shard`.
    /// That installs no grant, so a grant's first event there is unauthorized. Returns whether it did.
    pub async fn enter_registered_shard(&self, shard: ShardId) -> Result<bool, ClientError> {
        let account = self.start_timeout();
        let is_registered = shard != ShardId::REGISTRY
            && account.client.get_registrations(shard, &[self.id()]).await? == [true]
            && account.has_registry_owner(shard).await?;
        if is_registered {
            account.enter_shard(shard).await?;
        }
        Ok(is_registered)
    }

    async fn execute_entry(&self, shard: ShardId) -> Result<Execution, ClientError> {
        let account = self.start_timeout();
        let action = Action::AuthorizeEntry(shard);
        let receipt = account.change_keys(ShardId::REGISTRY, action, None).await?.to_receipt();
        let proof = EntryProof::from_receipt(&receipt).ok_or(ClientError::UnexpectedAnswer)?;
        let (epoch, action) = (proof.signer_epoch, Action::EnterShard(proof.into()));
        // A group that lacks the signers' committee cannot tell the proof from a forged one.
        while epoch > 0 && account.client.read_epoch(shard).await? < epoch {
            if !account.wait_for_epoch_retry().await {
                return Err(ClientError::PendingCommitteeChange(shard));
            }
        }
        account.change_keys(shard, action, Some(RejectReason::AlreadyEntered)).await
    }

    /// Whether `shard` has the registry's owner key or none. The registry would record an entry into
    /// another owner's shard, which never completes.
    async fn has_registry_owner(&self, shard: ShardId) -> Result<bool, ClientError> {
        let id = [self.id()];
        let get_owners = |shard| self.client.get_owner_keys(shard, &id);
        let (registry_owners, owners) =
            try_join(get_owners(ShardId::REGISTRY), get_owners(shard)).await?;
        Ok(owners == [None] || owners == registry_owners)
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
        if !self.has_registry_owner(shard).await? {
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
        account.prepare_grant().await;
        account
            .change_keys(ShardId::REGISTRY, Action::GrantKey(ApiKey { key, scopes }), None)
            .await?;
        account.distribute_grants().await.map(drop)
    }

    /// Call it before an `Action::GrantKey`. The first entry into a shard whose owner key was replaced
    /// separately installs no grant, so it must precede the new one.
    pub async fn prepare_grant(&self) {
        // `distribute_grants` reports a shard that fails.
        _ = self.limit_timeout(self.client.get_remaining_timeout() / 3).distribute_grants().await;
    }

    /// Gives the current grants to every shard that has the account, and returns the entries. It
    /// completes an `Action::GrantKey`, and a repetition restores no key.
    pub async fn distribute_grants(&self) -> Result<Vec<Execution>, ClientError> {
        let account = self.start_timeout();
        let entered_shards = account.get_grants(ShardId::REGISTRY).await?.value.entered_shards;
        let update_shard = async |shard| {
            if !entered_shards.contains(&shard) {
                // The custodians can have registered the account there.
                let owners = account.client.get_owner_keys(shard, &[self.id()]).await?;
                if owners != [Some(self.key.public_key())] {
                    return Ok(None);
                }
            }
            account.execute_entry(shard).await.map(Some)
        };
        let entries = update_shards(self.client.iter_shards().skip(1), update_shard).await?;
        Ok(entries.into_iter().flatten().collect())
    }

    /// Call it before a `SetKey` of `key` with `scopes`, or a `RevokeKey` for `None`, in one shard.
    /// If `key` is a grant, it gives `shard` that grant, so that no later entry undoes the change.
    /// Returns whether it is one. It uses a third of the timeout.
    pub async fn prepare_local_change(
        &self,
        shard: ShardId,
        key: PublicKey,
        scopes: Option<Scopes>,
    ) -> Result<bool, ClientError> {
        let (account, registry) =
            (self.limit_timeout(self.client.get_remaining_timeout() / 3), ShardId::REGISTRY);
        let (grants, settings) =
            match try_join(account.get_grants(registry), account.get_settings(registry)).await {
                // The registry lacks the account, or has another owner.
                Err(ClientError::Query(QueryError::Unauthorized)) => return Ok(false),
                result => result?,
            };
        let granted = (settings.value.api_keys.iter())
            .find(|api_key| api_key.key == key && grants.value.granted_keys.contains(&key));
        let Some(&ApiKey { scopes: granted, .. }) = granted else { return Ok(false) };
        // In the registry, the change also takes the trade scope from the grant if it omits it.
        let can_collect_funds =
            |scopes: Scopes| granted.trade && (scopes.trade || shard != registry);
        if scopes.is_some_and(|it| it.withdraw && !granted.withdraw && can_collect_funds(it)) {
            return Err(ClientError::WidenedGrant(shard));
        }
        if shard != registry {
            match account.has_registry_owner(shard).await? {
                true => account.enter_shard(shard).await?,
                false => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Adds an API key in one shard, or replaces its scopes. It needs the owner key.
    pub async fn set_api_key(
        &self,
        shard: ShardId,
        key: PublicKey,
        scopes: Scopes,
    ) -> Result<Execution, ClientError> {
        self.change_local_key(shard, key, Some(scopes)).await
    }

    /// Revokes an API key in one shard. `revoke_granted_key` covers all shards.
    pub async fn revoke_api_key(
        &self,
        shard: ShardId,
        key: PublicKey,
    ) -> Result<Execution, ClientError> {
        self.change_local_key(shard, key, None).await
    }

    /// Without an answer of the registry, it only takes scopes away, and reports the change as pending.
    async fn change_local_key(
        &self,
        shard: ShardId,
        key: PublicKey,
        scopes: Option<Scopes>,
    ) -> Result<Execution, ClientError> {
        let account = self.start_timeout();
        let preparation = match account.prepare_local_change(shard, key, scopes).await {
            Err(error) if scopes.is_some_and(|scopes| scopes.withdraw) => return Err(error),
            result => result,
        };
        let action = scopes
            .map_or(Action::RevokeKey { key }, |scopes| Action::SetKey(ApiKey { key, scopes }));
        let execution = account.submit_action(shard, action).await?;
        let to_pending =
            |error: ClientError| ClientError::KeyChangePending([(shard, error.to_string())].into());
        if preparation.map_err(to_pending)? && shard == ShardId::REGISTRY {
            account.update_entered_shards().await?;
        }
        Ok(execution)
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
            (first, second) => first.and(second.map(drop)),
        }
    }

    /// Gives every shard that the account has entered, or holds a proof for, the current grants.
    /// No earlier proof is valid there afterwards, so this completes a change of a key in shard 0.
    pub async fn update_entered_shards(&self) -> Result<(), ClientError> {
        let account = self.start_timeout();
        let shards = account.get_grants(ShardId::REGISTRY).await?.value.entered_shards;
        update_shards(shards, |shard| account.enter_shard(shard)).await.map(drop)
    }
}

/// Updates the shards concurrently, so that an unavailable one delays no other.
async fn update_shards<T, F: Future<Output = Result<T, ClientError>>>(
    shards: impl IntoIterator<Item = ShardId>,
    update: impl Fn(ShardId) -> F,
) -> Result<Vec<T>, ClientError> {
    let shards = Vec::from_iter(shards);
    let results = join_all(shards.iter().copied().map(update)).await;
    let (mut values, mut causes) = (Vec::new(), std::collections::BTreeMap::new());
    for (shard, result) in shards.into_iter().zip(results) {
        match result {
            Ok(value) => values.push(value),
            Err(error) => _ = causes.insert(shard, error.to_string()),
        }
    }
    if causes.is_empty() { Ok(values) } else { Err(ClientError::KeyChangePending(causes)) }
}
