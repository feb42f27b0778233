//! Registration and API keys.

use super::{ActionResult, ShardEngine, reject_if};
use crate::KeyChange;
use crate::account::AccountIndex;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::{ApiKey, MAX_API_KEYS, Scopes};
use qcx_protocol::outcome::{Outcome, RejectReason, RemovalCause};
use qcx_protocol::{PublicKey, Timestamp};

fn can_sign(api_key: &ApiKey) -> bool {
    api_key.scopes.can_sign()
}

impl ShardEngine {
    /// Lists the changes from no keys to the current ones. `LeafBuffer` reports later changes.
    pub fn list_keys(&self) -> impl Iterator<Item = KeyChange> {
        let account_keys = self.accounts.iter().flat_map(|account| {
            account.list_keys().filter(can_sign).map(|ApiKey { key, .. }| KeyChange::Account {
                account: account.id,
                key,
                is_added: true,
            })
        });
        let rules = KeyChange::Rules { shard: self.shard, version: self.rules_version() };
        account_keys.chain([self.describe_authorities(), rules])
    }

    /// Supersedes every `Action::SetOwnerKey` that was proposed before `proposed_at`.
    pub(super) fn register_account(
        &mut self,
        index: AccountIndex,
        owner_key: PublicKey,
        proposed_at: Option<Timestamp>,
    ) -> ActionResult {
        reject_if(self.accounts[index].owner_key.is_some(), RejectReason::AlreadyRegistered)?;
        reject_if(owner_key.has_small_order(), RejectReason::InvalidKey)?;
        self.accounts[index].owner_key = Some(owner_key);
        if let Some(proposed_at) = proposed_at {
            let controls = self.accounts[index].settings_mut().controls.get_or_insert_default();
            controls.owner_key_proposal.record_change(proposed_at, self.time);
        }
        self.report_key_change(index, owner_key, true);
        Ok(Outcome::Applied)
    }

    /// The previous key may be in other hands, so nothing that it has set up remains.
    /// It registers an unregistered account, so that a pending registration cannot restore that key.
    pub(super) fn set_owner_key(
        &mut self,
        index: AccountIndex,
        owner_key: PublicKey,
        proposed_at: Timestamp,
        is_for_existing_account: bool,
    ) -> ActionResult {
        let may_precede_registration = !is_for_existing_account
            && self.accounts[index].owner_key.is_some()
            && self.has_capability(Capability::UntimedRegistrationPrecedence);
        let account = &mut self.accounts[index];
        reject_if(owner_key.has_small_order(), RejectReason::InvalidKey)?;
        let controls = account.settings_mut().controls.get_or_insert_default();
        // A registration without a time cannot be ordered, so it counts as the later decision.
        reject_if(
            may_precede_registration && controls.owner_key_proposal.is_unset(),
            RejectReason::Superseded,
        )?;
        controls.owner_key_proposal.check_order(proposed_at)?;
        controls.owner_key_proposal.record_change(proposed_at, self.time);
        let revoked_keys = Vec::from_iter(account.list_keys().filter(can_sign));
        let deadlines = Vec::from_iter(account.list_deadlines());
        let previous_key = account.owner_key.replace(owner_key);
        account.api_keys_mut().clear();
        self.record_owner_replacement(index, proposed_at);
        for ApiKey { key, .. } in revoked_keys {
            self.report_key_change(index, key, false);
        }
        self.report_key_change(index, owner_key, true);
        if let Some(previous_key) = previous_key {
            self.output.retire_owner_key(index, previous_key);
        }
        for (bot, _) in deadlines {
            self.set_dead_man_switch(index, bot, None);
        }
        self.remove_account_orders(index, RemovalCause::OwnerKeyReplaced);
        Ok(Outcome::Applied)
    }

    pub(super) fn set_key(&mut self, index: AccountIndex, api_key: ApiKey) -> ActionResult {
        let account = &mut self.accounts[index];
        let is_invalid = account.is_owner(&api_key.key) || api_key.scopes == Scopes::default();
        reject_if(is_invalid || api_key.key.has_small_order(), RejectReason::InvalidKey)?;
        let could_sign = match account.find_key(&api_key.key) {
            Ok(key_index) => {
                can_sign(&std::mem::replace(&mut account.api_keys_mut()[key_index], api_key))
            }
            Err(key_index) => {
                reject_if(account.api_keys().len() >= MAX_API_KEYS, RejectReason::TooManyKeys)?;
                account.api_keys_mut().insert(key_index, api_key);
                false
            }
        };
        if can_sign(&api_key) != could_sign {
            self.report_key_change(index, api_key.key, !could_sign);
        }
        self.narrow_grant(index, api_key);
        Ok(Outcome::Applied)
    }

    pub(super) fn revoke_key(&mut self, index: AccountIndex, key: PublicKey) -> ActionResult {
        let account = &mut self.accounts[index];
        reject_if(account.is_owner(&key), RejectReason::InvalidKey)?;
        let key_index = account.find_key(&key).map_err(|_| RejectReason::UnknownKey)?;
        if can_sign(&account.api_keys_mut().remove(key_index)) {
            self.report_key_change(index, key, false);
        }
        self.remove_grant(index, key);
        Ok(Outcome::Applied)
    }

    fn report_key_change(&mut self, index: AccountIndex, key: PublicKey, is_added: bool) {
        let account = self.accounts[index].id;
        self.output.key_changes.push(KeyChange::Account { account, key, is_added });
    }
}
