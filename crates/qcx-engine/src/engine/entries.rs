//! Grants, and the entry of an account into a shard. `journal/one-balance.md` has the argument.

use super::{ActionResult, ShardEngine, reject_if};
use crate::account::{Account, AccountIndex};
use crate::grants::GrantState;
use crate::metering::SIGNATURE_WORK;
use qcx_protocol::capability::Capability;
use qcx_protocol::entry::{AccountGrants, EntryProof, Grant, MAX_FIRST_PROOF_AGE, RegistryKeys};
use qcx_protocol::event::{Action, ApiKey, Event, MAX_API_KEYS, MIN_CLOCK_NUMBER, Scopes};
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::request::Request;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{AccountId, PublicKey, ShardId, Timestamp};

impl Account {
    fn grants(&self) -> Option<&GrantState> {
        self.settings.grants.as_deref()
    }

    fn grants_mut(&mut self) -> &mut GrantState {
        self.settings_mut().grants.get_or_insert_default()
    }

    fn is_granted(&self, key: &PublicKey) -> bool {
        self.grants().is_some_and(|grants| grants.by_key.contains_key(key))
    }

    /// Whether `key` may sign `event`, which is a transfer or a step of an entry. The low numbers
    /// are reserved for keys that can withdraw, because any user of them can raise their floor.
    pub(super) fn may_cross_shards(&self, key: &PublicKey, event: &Event) -> bool {
        let (scopes, is_granted) = (self.get_scopes(key), self.is_granted(key));
        let is_entry = matches!(event.action, Action::AuthorizeEntry(_) | Action::EnterShard(_));
        self.is_owner(key)
            || (scopes.withdraw && (is_granted || !is_entry))
            || (scopes.trade && is_granted && event.number.0 >= MIN_CLOCK_NUMBER)
    }

    /// A trading grant can move the funds of all shards here, so a local scope does not suffice for it.
    pub(super) fn may_withdraw(&self, key: &PublicKey, rules: RulesVersion) -> bool {
        let grant = self.grants().and_then(|grants| grants.by_key.get(key));
        let is_limited = rules.has_capability(Capability::GrantLimitsWithdrawal)
            && grant.is_some_and(|it| it.api_key.scopes.trade && !it.api_key.scopes.withdraw);
        self.get_scopes(key).withdraw && !is_limited
    }

    /// Whether the owner key has changed after the registry's last change in `keys`, and neither a
    /// recorded replacement nor an entry tells whether that has revoked the grants.
    fn has_untracked_change(&self, keys: &RegistryKeys) -> bool {
        let controls = self.settings.controls.as_ref();
        self.grants().is_none_or(|it| it.owner_replacement.is_none() && it.entry_sequence == 0)
            && controls.is_some_and(|it| it.owner_key_proposal.get_time() > keys.owner_proposed_at)
    }

    /// Whether an entry has copied a registration of `owner_key` that was proposed at `proposed_at`.
    pub(super) fn has_entered_as(&self, owner_key: PublicKey, proposed_at: Timestamp) -> bool {
        let proposal = self.settings.controls.as_ref().map(|controls| controls.owner_key_proposal);
        self.is_owner(&owner_key)
            && self.grants().is_some_and(|grants| grants.entry_sequence > 0)
            && proposal.is_some_and(|it| !it.is_unset() && it.get_time() == proposed_at)
    }

    pub(super) fn describe_grants(&self) -> AccountGrants {
        self.grants().map_or_else(AccountGrants::default, |grants| AccountGrants {
            granted_keys: grants.by_key.keys().copied().collect(),
            entered_shards: grants.entered_shards.iter().copied().collect(),
        })
    }

    /// Whether this shard has replaced the owner key in an event that the registry may have lacked
    /// when it issued `keys`. That event has revoked all grants.
    fn has_later_replacement(&self, keys: &RegistryKeys, rules: RulesVersion) -> bool {
        let replacement = self.grants().and_then(|state| state.owner_replacement);
        replacement.is_some_and(|proposed_at| {
            let is_superseded = rules.has_capability(Capability::OwnerReplacementOrder)
                && keys.owner_proposed_at >= proposed_at.max(Timestamp(1));
            keys.owner_replacement != replacement && !is_superseded
        })
    }

    /// Rules without `Capability::Grants` record only the time of the owner key's last change, which
    /// can be a registration or a replacement.
    pub(super) fn assume_owner_replacement(&mut self) {
        let proposal = self.settings.controls.as_ref().map(|controls| controls.owner_key_proposal);
        if let Some(proposal) = proposal.filter(|proposal| !proposal.is_unset()) {
            self.grants_mut().owner_replacement = Some(proposal.get_time());
        }
    }

    /// Returns the keys to revoke, and each changed grant with the key's scopes in this shard. A
    /// grant from before the last entry can only lose scopes, so a local revocation stays in effect.
    /// After a later replacement, that holds for every grant of `proof`.
    fn compare_grants(
        &self,
        proof: &EntryProof,
        rules: RulesVersion,
    ) -> (Vec<PublicKey>, Vec<(Grant, Scopes)>) {
        let grants = &proof.keys.grants;
        let mut revoked_keys = self.describe_grants().granted_keys;
        revoked_keys.retain(|key| grants.iter().all(|grant| grant.api_key.key != *key));
        let entry_sequence = match self.has_later_replacement(&proof.keys, rules) {
            true => proof.sequence,
            false => self.grants().map_or(0, |state| state.entry_sequence),
        };
        let mut changes = Vec::new();
        for &grant in grants {
            let ApiKey { key, scopes } = grant.api_key;
            let known_grant = self.grants().and_then(|state| state.by_key.get(&key));
            if grant.version > entry_sequence {
                changes.push((grant, scopes));
            } else if known_grant.is_some_and(|known| *known != grant) {
                match intersect_scopes(self.get_scopes(&key), scopes) {
                    scopes if scopes == Scopes::default() => revoked_keys.push(key),
                    scopes => changes.push((grant, scopes)),
                }
            }
        }
        (revoked_keys, changes)
    }
}

fn intersect_scopes(left: Scopes, right: Scopes) -> Scopes {
    Scopes {
        read: left.read && right.read,
        trade: left.trade && right.trade,
        withdraw: left.withdraw && right.withdraw,
    }
}

impl ShardEngine {
    pub(super) fn grant_key(&mut self, index: AccountIndex, api_key: ApiKey) -> ActionResult {
        reject_if(self.shard != ShardId::REGISTRY, RejectReason::NotRegistry)?;
        self.set_key(index, api_key)?;
        let grant = Grant { api_key, version: self.sequence };
        self.accounts[index].grants_mut().by_key.insert(api_key.key, grant);
        Ok(Outcome::Applied)
    }

    /// A `SetKey` in the registry takes from a grant the scopes that it omits, and adds none.
    /// The version stays, or the next entry would restore the key in a shard that has revoked it.
    pub(super) fn narrow_grant(&mut self, index: AccountIndex, ApiKey { key, scopes }: ApiKey) {
        let grant = self.accounts[index].grants().and_then(|grants| grants.by_key.get(&key));
        let Some(&Grant { api_key: granted, version }) = grant else { return };
        let scopes = intersect_scopes(granted.scopes, scopes);
        if self.shard != ShardId::REGISTRY || scopes == granted.scopes {
            return;
        }
        if scopes == Scopes::default() {
            return self.remove_grant(index, key);
        }
        let grant = Grant { api_key: ApiKey { key, scopes }, version };
        self.accounts[index].grants_mut().by_key.insert(key, grant);
    }

    pub(super) fn remove_grant(&mut self, index: AccountIndex, key: PublicKey) {
        if self.accounts[index].is_granted(&key) {
            self.accounts[index].grants_mut().by_key.remove(&key);
        }
    }

    /// Invalidates the proofs from before the replacement, even if it keeps the owner key.
    pub(super) fn record_owner_replacement(&mut self, index: AccountIndex, proposed_at: Timestamp) {
        if self.has_capability(Capability::Grants) {
            let grants = self.accounts[index].grants_mut();
            grants.by_key.clear();
            grants.owner_replacement = Some(proposed_at);
        }
    }

    pub(super) fn authorize_entry(
        &mut self,
        index: AccountIndex,
        destination: ShardId,
    ) -> ActionResult {
        reject_if(self.shard != ShardId::REGISTRY, RejectReason::NotRegistry)?;
        self.check_destination(destination)?;
        let account = &mut self.accounts[index];
        let owner_key = account.owner_key.ok_or(RejectReason::UnknownAccount)?;
        let state = account.grants_mut();
        state.entered_shards.insert(destination);
        let (grants, owner_replacement) =
            (state.by_key.values().copied().collect(), state.owner_replacement);
        let controls = account.settings.controls.as_ref();
        let owner_proposed_at =
            controls.map_or(Timestamp::ZERO, |controls| controls.owner_key_proposal.get_time());
        let keys = RegistryKeys { owner_key, owner_proposed_at, owner_replacement, grants };
        Ok(Outcome::EntryAuthorized(keys.into()))
    }

    /// A key that the shard lacks is authorized only for an entry that succeeds, so an outdated
    /// proof cannot use the account's numbers. Only the owner passes a later replacement.
    pub(super) fn may_enter_shard(
        &self,
        request: &Request,
        event: &Event,
        proof: &EntryProof,
    ) -> bool {
        let account = self.find_account(request.account).map(|index| &self.accounts[index]);
        if let Some(account) = account
            && self.has_capability(Capability::OwnerReplacementOrder)
            && account.has_later_replacement(&proof.keys, self.rules_version)
        {
            return account.is_owner(&request.key);
        }
        account.is_some_and(|account| account.may_cross_shards(&request.key, event))
            || (event.number.0 >= MIN_CLOCK_NUMBER
                && proof.keys.has_signer(&request.key)
                && self.check_entry(request.account, proof).is_ok())
    }

    fn check_entry(&self, id: AccountId, proof: &EntryProof) -> Result<(), RejectReason> {
        let EntryProof { keys, certificate, signer_epoch, .. } = proof;
        let is_valid = (self.find_signers(ShardId::REGISTRY, certificate, *signer_epoch))
            .is_ok_and(|signers| {
                self.has_current_signers(certificate, signers)
                    && proof.verify(id, self.shard, signers)
            });
        reject_if(!is_valid, RejectReason::InvalidEntryProof)?;
        let Some(account) = self.find_account(id).map(|index| &self.accounts[index]) else {
            return Ok(());
        };
        let may_be_stale = self.has_capability(Capability::FirstEntryAge)
            && !self.venue.genesis.get_initial_rules().has_capability(Capability::Grants)
            && account.has_untracked_change(keys)
            && self.time - certificate.header.time > MAX_FIRST_PROOF_AGE;
        reject_if(may_be_stale, RejectReason::InvalidEntryProof)?;
        let entry_sequence = account.grants().map_or(0, |state| state.entry_sequence);
        reject_if(proof.sequence <= entry_sequence, RejectReason::AlreadyEntered)?;
        let has_other_owner = account.owner_key.is_some_and(|key| key != keys.owner_key)
            || (account.has_later_replacement(keys, self.rules_version)
                && !self.has_capability(Capability::OwnerReplacementOrder));
        reject_if(has_other_owner, RejectReason::WrongOwner)?;
        let (revoked_keys, changes) = account.compare_grants(proof, self.rules_version);
        let added =
            changes.iter().filter(|(grant, _)| account.find_key(&grant.api_key.key).is_err());
        let key_count = account.api_keys().len() + added.count();
        reject_if(key_count > MAX_API_KEYS + revoked_keys.len(), RejectReason::TooManyKeys)
    }

    pub(super) fn enter_shard(&mut self, index: AccountIndex, proof: &EntryProof) -> ActionResult {
        self.meter.add_work(proof.certificate.signatures.len() as u64 * SIGNATURE_WORK);
        self.check_entry(self.accounts[index].id, proof)?;
        if self.accounts[index].owner_key.is_none() {
            let RegistryKeys { owner_key, owner_proposed_at, .. } = proof.keys;
            self.register_account(index, owner_key, Some(owner_proposed_at))?;
        }
        // The registry has validated each key, and `check_entry` their count.
        let (revoked_keys, changes) =
            self.accounts[index].compare_grants(proof, self.rules_version);
        for key in revoked_keys {
            self.revoke_key(index, key)?;
        }
        for (grant, scopes) in changes {
            self.set_key(index, ApiKey { scopes, ..grant.api_key })?;
            self.accounts[index].grants_mut().by_key.insert(grant.api_key.key, grant);
        }
        let account = &mut self.accounts[index];
        if account.has_later_replacement(&proof.keys, self.rules_version) {
            account.grants_mut().owner_replacement = proof.keys.owner_replacement;
        }
        account.grants_mut().entry_sequence = proof.sequence;
        Ok(Outcome::Applied)
    }
}
