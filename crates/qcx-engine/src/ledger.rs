//! Escrow balances and the venue's accrued fees.
//!
//! Only `deposit` and `withdraw` change an asset's supply in the shard. Every other operation moves
//! an amount between two fields, and the supply fits 128 bits, so no credit can overflow. A debit
//! that exceeds its field is a broken invariant and stops the replica in every build profile.

use crate::collections::{PrefetchQueue, Probe, SlotIndex};
use crate::state_root::{MerkleRecord, MerkleVec, RecordBytes, RecordVec};
use qcx_protocol::query::Balance;
use qcx_protocol::{AccountId, Amount, AssetId};
use std::collections::BTreeMap;

/// A position in `Ledger::entries`. Entries are never removed.
pub(crate) type BalanceSlot = u32;
/// `None` is the venue's fee balance.
pub(crate) type Owner = Option<AccountId>;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(crate) struct BalanceEntry {
    pub owner: Owner,
    pub asset: AssetId,
    pub available: u128,
    pub reserved: u128,
}

impl MerkleRecord for BalanceEntry {
    fn write_record(&self, bytes: &mut RecordBytes) {
        bytes[..16].copy_from_slice(&self.available.to_le_bytes());
        bytes[16..32].copy_from_slice(&self.reserved.to_le_bytes());
        bytes[32..40].copy_from_slice(&self.owner.unwrap_or_default().0.to_le_bytes());
        bytes[40..44].copy_from_slice(&self.asset.0.to_le_bytes());
        bytes[44] = self.owner.is_some().into();
    }
}

pub(crate) struct Ledger {
    pub entries: MerkleVec<BalanceEntry>,
    index: SlotIndex<u128>,
    /// The contents of `index` in key order, for queries.
    slots: BTreeMap<(Owner, AssetId), BalanceSlot>,
    supplies: BTreeMap<AssetId, u128>,
}

/// One integer takes one multiplication to hash.
#[inline]
fn pack_key(owner: Owner, asset: AssetId) -> u128 {
    let high = u64::from(asset.0) << 1 | u64::from(owner.is_some());
    u128::from(high) << 64 | u128::from(owner.unwrap_or_default().0)
}

fn debit_field(field: &mut u128, amount: u128) {
    *field = field.checked_sub(amount).expect("escrow invariant: a debit exceeds its balance");
}

impl Ledger {
    /// The sum of `entries` must fit 128 bits for each asset.
    pub fn new(entries: RecordVec<BalanceEntry>) -> Self {
        let mut ledger = Self {
            entries: MerkleVec::new(entries),
            index: SlotIndex::default(),
            slots: BTreeMap::new(),
            supplies: BTreeMap::new(),
        };
        (0..ledger.entries.len()).for_each(|slot| ledger.index_entry(slot));
        ledger
    }

    fn index_entry(&mut self, slot: BalanceSlot) {
        let BalanceEntry { owner, asset, available, reserved } = self.entries[slot];
        self.slots.insert((owner, asset), slot);
        self.index.insert(pack_key(owner, asset), slot);
        *self.supplies.entry(asset).or_default() += available + reserved;
    }

    pub fn prefetch_tables(&self, event_count: usize, queue: &mut PrefetchQueue) {
        self.index.prefetch_table(queue);
        self.entries.prefetch_tables(event_count, queue);
    }

    #[inline]
    pub fn start_probe(
        &self,
        owner: Owner,
        asset: AssetId,
        queue: &mut PrefetchQueue,
    ) -> Probe<'_> {
        self.index.start_probe(pack_key(owner, asset), queue)
    }

    #[inline]
    pub fn find_slot(&self, owner: Owner, asset: AssetId) -> Option<BalanceSlot> {
        self.index.find(pack_key(owner, asset), |slot| {
            let entry = &self.entries[slot];
            (entry.owner, entry.asset) == (owner, asset)
        })
    }

    pub fn find_or_create_slot(&mut self, owner: Owner, asset: AssetId) -> BalanceSlot {
        self.find_slot(owner, asset).unwrap_or_else(|| {
            let slot = self.entries.push(BalanceEntry { owner, asset, available: 0, reserved: 0 });
            self.index_entry(slot);
            slot
        })
    }

    pub fn get_available(&self, owner: Owner, asset: AssetId) -> u128 {
        self.find_slot(owner, asset).map_or(0, |slot| self.entries[slot].available)
    }

    /// Lists the non-zero balances of `account` in asset order.
    pub fn list_balances(&self, account: AccountId) -> Vec<Balance> {
        let owner = Some(account);
        (self.slots.range((owner, AssetId(0))..=(owner, AssetId(u32::MAX))))
            .map(|(_, &slot)| &self.entries[slot])
            .filter(|entry| entry.available > 0 || entry.reserved > 0)
            .map(|entry| Balance {
                asset: entry.asset,
                available: Amount(entry.available),
                reserved: Amount(entry.reserved),
            })
            .collect()
    }

    /// Whether the supply of `asset` still fits 128 bits with `amount` added.
    pub fn can_deposit(&self, asset: AssetId, amount: u128) -> bool {
        self.supplies.get(&asset).is_none_or(|supply| supply.checked_add(amount).is_some())
    }

    pub fn deposit(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        assert!(self.can_deposit(asset, amount), "the supply of asset {asset} overflows");
        *self.supplies.entry(asset).or_default() += amount;
        let slot = self.find_or_create_slot(Some(account), asset);
        self.entries.get_mut(slot).available += amount;
    }

    pub fn withdraw(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        let slot = self.find_or_create_slot(Some(account), asset);
        debit_field(&mut self.entries.get_mut(slot).available, amount);
        debit_field(self.supplies.entry(asset).or_default(), amount);
    }

    pub fn reserve(&mut self, slot: BalanceSlot, amount: u128) {
        let entry = self.entries.get_mut(slot);
        debit_field(&mut entry.available, amount);
        entry.reserved += amount;
    }

    pub fn release(&mut self, slot: BalanceSlot, amount: u128) {
        let entry = self.entries.get_mut(slot);
        debit_field(&mut entry.reserved, amount);
        entry.available += amount;
    }

    /// Moves an available `amount` from `source` to the balance of `recipient` in the same asset.
    pub fn transfer(&mut self, source: BalanceSlot, recipient: Owner, amount: u128) {
        if amount == 0 {
            return;
        }
        let entry = self.entries.get_mut(source);
        debit_field(&mut entry.available, amount);
        let asset = entry.asset;
        let destination = self.find_or_create_slot(recipient, asset);
        self.entries.get_mut(destination).available += amount;
    }
}
