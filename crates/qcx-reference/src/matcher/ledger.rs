//! The escrow balances of one shard.

use foldhash::HashMap;
use qcx_protocol::query::Balance;
use qcx_protocol::*;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default)]
pub struct Ledger {
    balances: HashMap<AccountId, BTreeMap<AssetId, Balance>>,
    /// The sum of each asset's balances and fees. It fits in 128 bits, so no transfer overflows.
    supplies: HashMap<AssetId, u128>,
    fees: HashMap<AssetId, u128>,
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

    pub fn can_credit(&self, asset: AssetId, amount: u128) -> bool {
        self.supplies.get(&asset).is_none_or(|supply| supply.checked_add(amount).is_some())
    }

    pub fn credit(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        *self.supplies.entry(asset).or_default() += amount;
        self.get_balance_mut(account, asset).available.0 += amount;
    }

    pub fn debit(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        *self.supplies.entry(asset).or_default() -= amount;
        self.get_balance_mut(account, asset).available.0 -= amount;
    }

    pub fn get_fees(&self, asset: AssetId) -> u128 {
        self.fees.get(&asset).copied().unwrap_or(0)
    }

    pub fn charge_fee(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        self.get_balance_mut(account, asset).available.0 -= amount;
        *self.fees.entry(asset).or_default() += amount;
    }

    pub fn pay_from_fees(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        *self.fees.entry(asset).or_default() -= amount;
        self.get_balance_mut(account, asset).available.0 += amount;
    }

    pub fn collect_fees(&mut self, account: AccountId, asset: AssetId) -> u128 {
        let amount = self.fees.remove(&asset).unwrap_or(0);
        self.get_balance_mut(account, asset).available.0 += amount;
        amount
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
