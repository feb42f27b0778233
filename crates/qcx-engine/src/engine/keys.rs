//! Registration and API keys.

use super::{ActionResult, ShardEngine, reject_if};
use crate::KeyChange;
use crate::account::AccountIndex;
use qcx_protocol::event::{ApiKey, MAX_API_KEYS, Scopes};
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::{AccountId, PublicKey};

fn can_sign(api_key: &ApiKey) -> bool {
    api_key.scopes.trade || api_key.scopes.withdraw
}

impl ShardEngine {
    /// Lists the keys that may sign events. `LeafBuffer::key_changes` reports later changes.
    pub fn list_keys(&self) -> impl Iterator<Item = (AccountId, PublicKey)> {
        let accounts = self.accounts.iter();
        accounts.flat_map(|account| {
            account.list_keys().filter(can_sign).map(|api_key| (account.id, api_key.key))
        })
    }

    pub(super) fn register_account(
        &mut self,
        index: AccountIndex,
        owner_key: PublicKey,
    ) -> ActionResult {
        reject_if(self.accounts[index].owner_key.is_some(), RejectReason::AlreadyRegistered)?;
        reject_if(owner_key.has_small_order(), RejectReason::InvalidKey)?;
        self.accounts[index].owner_key = Some(owner_key);
        self.report_key_change(index, owner_key, true);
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
        Ok(Outcome::Applied)
    }

    pub(super) fn revoke_key(&mut self, index: AccountIndex, key: PublicKey) -> ActionResult {
        let account = &mut self.accounts[index];
        reject_if(account.is_owner(&key), RejectReason::InvalidKey)?;
        let key_index = account.find_key(&key).map_err(|_| RejectReason::UnknownKey)?;
        if can_sign(&account.api_keys_mut().remove(key_index)) {
            self.report_key_change(index, key, false);
        }
        Ok(Outcome::Applied)
    }

    fn report_key_change(&mut self, index: AccountIndex, key: PublicKey, is_added: bool) {
        let account = self.accounts[index].id;
        self.output.key_changes.push(KeyChange { shard: self.shard, account, key, is_added });
    }
}
