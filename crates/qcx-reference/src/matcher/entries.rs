//! Grants, entries into a shard, and the lists of recent transfers.

use super::ReferenceShard;
use super::controls::Setting;
use super::venue::{AccountKeys, require_that};
use qcx_protocol::custody::{AccountDebits, DebitId, MAX_LISTED_WITHDRAWALS, TransferState};
use qcx_protocol::entry::{AccountGrants, EntryProof, Grant, MAX_FIRST_PROOF_AGE, RegistryKeys};
use qcx_protocol::event::{ApiKey, MAX_API_KEYS};
use qcx_protocol::funds::*;
use qcx_protocol::outcome::RejectReason::{self, *};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::transfer::{REFUND_INDEX_OFFSET, TransferProof};
use qcx_protocol::*;
use std::collections::BTreeSet;

/// What survives a replacement of the owner key.
#[derive(Clone, Debug, Default)]
pub struct EntryHistory {
    pub owner_replacement: Option<Timestamp>,
    destinations: BTreeSet<ShardId>,
    last_proof_sequence: Sequence,
    pub(super) transfers: RecentTransfers,
    withdrawals: Vec<Digest>,
}

impl ReferenceShard {
    fn get_history(&self, account: AccountId) -> EntryHistory {
        self.entry_histories.get(&account).cloned().unwrap_or_default()
    }

    /// Returns `None` under the rules that keep no history.
    pub(super) fn get_history_mut(&mut self, account: AccountId) -> Option<&mut EntryHistory> {
        (self.rules_version >= RulesVersion::V5)
            .then(|| self.entry_histories.entry(account).or_default())
    }

    pub(super) fn grant_key(
        &mut self,
        account: AccountId,
        api_key: ApiKey,
    ) -> Result<(), RejectReason> {
        require_that(self.shard.0 == 0, NotRegistry)?;
        self.set_key(account, api_key)?;
        let keys = self.accounts.get_mut(&account).ok_or(UnknownAccount)?;
        keys.grants.insert(api_key.key, (api_key.scopes, self.sequence));
        Ok(())
    }

    pub(super) fn authorize_entry(
        &mut self,
        account: AccountId,
        destination: ShardId,
    ) -> Result<RegistryKeys, RejectReason> {
        require_that(self.shard.0 == 0, NotRegistry)?;
        let other_shards = 1..self.shard_groups.len();
        require_that(other_shards.contains(&destination.0.into()), InvalidDestination)?;
        let keys = self.accounts.get(&account).ok_or(UnknownAccount)?;
        let history = self.entry_histories.entry(account).or_default();
        history.destinations.insert(destination);
        let grants = (keys.grants.iter())
            .map(|(&key, &(scopes, version))| Grant { api_key: ApiKey { key, scopes }, version });
        Ok(RegistryKeys {
            owner_key: keys.owner_key,
            owner_proposed_at: self.controls.find_latest_change(Setting::OwnerKey(account)),
            owner_replacement: history.owner_replacement,
            grants: grants.collect(),
        })
    }

    /// Whether `proof` may precede the last replacement of the owner key in this shard.
    pub(super) fn may_precede_replacement(&self, account: AccountId, proof: &EntryProof) -> bool {
        let RegistryKeys { owner_proposed_at, owner_replacement, .. } = proof.keys;
        match self.get_history(account).owner_replacement {
            None => false,
            own if own == owner_replacement => false,
            Some(_) if self.rules_version < RulesVersion::V6 || owner_proposed_at.0 == 0 => true,
            Some(proposed_at) => owner_proposed_at < proposed_at,
        }
    }

    /// Applies to an activation of version 6 or later from a version that records no replacement.
    pub(super) fn assume_owner_replacements(&mut self) {
        for &account in self.accounts.keys() {
            let time = self.controls.find_latest_change(Setting::OwnerKey(account));
            self.entry_histories.entry(account).or_default().owner_replacement =
                (time.0 > 0).then_some(time);
        }
    }

    pub(super) fn has_entered_as(
        &self,
        account: AccountId,
        owner_key: PublicKey,
        proposed_at: Timestamp,
    ) -> bool {
        self.rules_version >= RulesVersion::V6
            && self.get_history(account).last_proof_sequence > 0
            && self.accounts[&account].owner_key == owner_key
            && proposed_at.0 > 0
            && self.controls.find_latest_change(Setting::OwnerKey(account)) == proposed_at
    }

    /// Returns the keys that `account` has after the entry.
    pub(super) fn compute_entered_keys(
        &self,
        account: AccountId,
        proof: &EntryProof,
    ) -> Result<AccountKeys, RejectReason> {
        let signers = self.find_signers(ShardId(0), &proof.certificate, proof.signer_epoch);
        let signers = signers.map_err(|_| InvalidEntryProof)?;
        require_that(proof.verify(account, self.shard, signers), InvalidEntryProof)?;
        let signer_count = self.count_current_signers(&proof.certificate, signers);
        require_that(signer_count >= WEAK_QUORUM, InvalidEntryProof)?;
        let history = self.get_history(account);
        let may_be_stale = self.initial_rules < RulesVersion::V5
            && self.rules_version >= RulesVersion::V6
            && (history.owner_replacement, history.last_proof_sequence) == (None, 0)
            && self.controls.find_latest_change(Setting::OwnerKey(account))
                > proof.keys.owner_proposed_at
            && proof.certificate.header.time + MAX_FIRST_PROOF_AGE < self.time;
        require_that(!may_be_stale, InvalidEntryProof)?;
        require_that(proof.sequence > history.last_proof_sequence, AlreadyEntered)?;
        let RegistryKeys { owner_key, ref grants, .. } = proof.keys;
        let mut keys = self.accounts.get(&account).cloned().unwrap_or(AccountKeys::new(owner_key));
        require_that(keys.owner_key == owner_key, WrongOwner)?;
        let may_be_outdated = self.may_precede_replacement(account, proof);
        require_that(!may_be_outdated || self.rules_version >= RulesVersion::V6, WrongOwner)?;
        for (key, (known_scopes, version)) in std::mem::take(&mut keys.grants) {
            let mut scopes = keys.api_keys.remove(&key).unwrap_or_default();
            let Some(grant) = grants.iter().find(|grant| grant.api_key.key == key) else {
                continue;
            };
            let granted = grant.api_key.scopes;
            if granted != known_scopes {
                scopes.read &= granted.read;
                scopes.trade &= granted.trade;
                scopes.withdraw &= granted.withdraw;
            }
            if scopes.read || scopes.trade || scopes.withdraw {
                keys.api_keys.insert(key, scopes);
                keys.grants.insert(key, (granted, version));
            }
        }
        let new_grants = grants.iter().filter(|grant| grant.version > history.last_proof_sequence);
        for grant in new_grants.filter(|_| !may_be_outdated) {
            keys.api_keys.insert(grant.api_key.key, grant.api_key.scopes);
            keys.grants.insert(grant.api_key.key, (grant.api_key.scopes, grant.version));
        }
        require_that(keys.api_keys.len() <= MAX_API_KEYS, TooManyKeys).map(|()| keys)
    }

    pub(super) fn enter_shard(
        &mut self,
        account: AccountId,
        proof: &EntryProof,
    ) -> Result<(), RejectReason> {
        let keys = self.compute_entered_keys(account, proof)?;
        if self.accounts.insert(account, keys).is_none() && proof.keys.owner_proposed_at.0 > 0 {
            self.record_change(Setting::OwnerKey(account), proof.keys.owner_proposed_at);
        }
        let may_be_outdated = self.may_precede_replacement(account, proof);
        let history = self.entry_histories.entry(account).or_default();
        history.last_proof_sequence = proof.sequence;
        if may_be_outdated {
            history.owner_replacement = proof.keys.owner_replacement;
        }
        Ok(())
    }

    pub(super) fn record_debit(&mut self, account: AccountId, debit: RecentDebit) {
        let drops_old_debits = self.rules_version < RulesVersion::V6;
        if let Some(history) = self.get_history_mut(account) {
            let debits = &mut history.transfers.debits;
            debits.push(debit);
            if drops_old_debits {
                debits.drain(..debits.len().saturating_sub(RECENT_TRANSFER_COUNT));
            }
        }
    }

    pub(super) fn count_listed_debits(&self, account: AccountId) -> usize {
        self.entry_histories.get(&account).map_or(0, |history| history.transfers.debits.len())
    }

    pub(super) fn settle_debits(&mut self, account: AccountId, range: DebitRange) {
        let debits = &mut self.entry_histories.entry(account).or_default().transfers.debits;
        let latest = debits.split_off(debits.len().saturating_sub(RECENT_TRANSFER_COUNT));
        debits.retain(|it| !(range.first_sequence..=range.last_sequence).contains(&it.sequence));
        debits.extend(latest);
    }

    pub(super) fn record_credit(
        &mut self,
        account: AccountId,
        asset: AssetId,
        proof: &TransferProof,
    ) {
        let Some(history) = self.get_history_mut(account) else { return };
        let RecentTransfers { debits, credits } = &mut history.transfers;
        if proof.is_refund() {
            debits.retain(|debit| REFUND_INDEX_OFFSET + debit.sequence != proof.transfer_index);
        } else {
            let (source, debit_sequence, amount) = (proof.source, proof.sequence, proof.amount);
            credits.push(RecentCredit { source, debit_sequence, asset, amount });
            credits.drain(..credits.len().saturating_sub(RECENT_TRANSFER_COUNT));
        }
    }

    pub(super) fn describe_grants(&self, account: AccountId) -> AccountGrants {
        AccountGrants {
            granted_keys: self.accounts[&account].grants.keys().copied().collect(),
            entered_shards: self.get_history(account).destinations.into_iter().collect(),
        }
    }

    pub(super) fn record_withdrawal(&mut self, account: AccountId, digest: Digest) {
        if self.rules_version >= RulesVersion::V6 {
            let digests = &mut self.entry_histories.entry(account).or_default().withdrawals;
            digests.push(digest);
            digests.drain(..digests.len().saturating_sub(MAX_LISTED_WITHDRAWALS));
        }
    }

    pub(super) fn describe_debits(&self, account: AccountId) -> AccountDebits {
        let EntryHistory { transfers, withdrawals, .. } = self.get_history(account);
        AccountDebits { transfers: transfers.debits, withdrawals }
    }

    pub(super) fn get_transfer_state(&self, debit: DebitId) -> TransferState {
        let TransferId { source, transfer_index } = debit.transfer;
        if self.received_transfers.contains(&(source, transfer_index)) {
            return TransferState::Credited;
        }
        match self.returned_debits.contains(&(source, debit.sequence)) {
            true => TransferState::Returned,
            false => TransferState::Pending,
        }
    }

    pub(super) fn describe_funds(&self, account: AccountId, ids: &[TransferId]) -> ShardFunds {
        let is_credited = |id: &TransferId| {
            self.is_registered(account)
                && self.received_transfers.contains(&(id.source, id.transfer_index))
        };
        ShardFunds {
            balances: self.list_balances(account),
            transfers: self.get_history(account).transfers,
            credited_flags: ids.iter().map(is_credited).collect(),
        }
    }
}
