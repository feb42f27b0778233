//! The escrow balances of one shard.

use foldhash::HashMap;
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::query::Balance;
use qcx_protocol::*;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default)]
pub struct Ledger {
    balances: HashMap<AccountId, BTreeMap<AssetId, Balance>>,
    /// The sum of all balances of each asset. It fits in 128 bits, so no transfer can overflow.
    supplies: HashMap<AssetId, u128>,
}

impl Ledger {
    fn get_balance_mut(&mut self, account: AccountId, asset: AssetId) -> &mut Balance {
        let zero = Balance { asset, available: Amount::ZERO, reserved: Amount::ZERO };
        self.balances.entry(account).or_default().entry(asset).or_insert(zero)
    }

    pub fn get_available(&self, account: AccountId, asset: AssetId) -> u128 {
        let balance = self.balances.get(&account).and_then(|balances| balances.get(&asset));
        balance.map_or(0, |balance| balance.available.0)
    }

    /// Lists the non-zero balances of `account` in asset order.
    pub fn list_balances(&self, account: AccountId) -> Vec<Balance> {
        let balances = self.balances.get(&account).into_iter().flat_map(BTreeMap::values);
        balances.copied().filter(is_nonzero).collect()
    }

    pub fn deposit(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: u128,
    ) -> Result<(), RejectReason> {
        let supply = self.supplies.entry(asset).or_default();
        *supply = supply.checked_add(amount).ok_or(RejectReason::Overflow)?;
        self.get_balance_mut(account, asset).available.0 += amount;
        Ok(())
    }

    pub fn reserve(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        let balance = self.get_balance_mut(account, asset);
        balance.available.0 -= amount;
        balance.reserved.0 += amount;
    }

    pub fn release(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        let balance = self.get_balance_mut(account, asset);
        balance.reserved.0 -= amount;
        balance.available.0 += amount;
    }

    pub fn transfer(&mut self, payer: AccountId, payee: AccountId, asset: AssetId, amount: u128) {
        self.get_balance_mut(payer, asset).available.0 -= amount;
        self.get_balance_mut(payee, asset).available.0 += amount;
    }
}

pub fn is_nonzero(balance: &Balance) -> bool {
    balance.available.0 > 0 || balance.reserved.0 > 0
}
