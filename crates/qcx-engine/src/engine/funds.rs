//! Each account's recent transfers, from which a client finds the amounts in transit.

use super::ShardEngine;
use crate::account::AccountIndex;
use qcx_protocol::capability::Capability;
use qcx_protocol::funds::*;
use qcx_protocol::transfer::{REFUND_INDEX_OFFSET, TransferProof};
use qcx_protocol::{AccountId, AssetId};

fn push_recent<T>(list: &mut Vec<T>, value: T) {
    if list.len() >= RECENT_TRANSFER_COUNT {
        list.remove(0);
    }
    list.push(value);
}

impl ShardEngine {
    /// Returns `None` under rules whose snapshots lack the lists.
    fn get_recent_transfers_mut(&mut self, index: AccountIndex) -> Option<&mut RecentTransfers> {
        if !self.has_capability(Capability::Grants) {
            return None;
        }
        Some(self.accounts[index].settings_mut().recent_transfers.get_or_insert_default())
    }

    pub(super) fn record_debit(&mut self, index: AccountIndex, debit: RecentDebit) {
        if let Some(transfers) = self.get_recent_transfers_mut(index) {
            push_recent(&mut transfers.debits, debit);
        }
    }

    pub(super) fn record_credit(
        &mut self,
        index: AccountIndex,
        asset: AssetId,
        proof: &TransferProof,
    ) {
        let Some(transfers) = self.get_recent_transfers_mut(index) else { return };
        let TransferProof { source, sequence: debit_sequence, amount, .. } = *proof;
        match proof.transfer_index.checked_sub(REFUND_INDEX_OFFSET) {
            Some(refunded) => transfers.debits.retain(|debit| debit.sequence != refunded),
            None => push_recent(
                &mut transfers.credits,
                RecentCredit { source, debit_sequence, asset, amount },
            ),
        }
    }

    pub(super) fn get_funds(&self, id: AccountId, transfers: &[TransferId]) -> ShardFunds {
        let account = self.find_account(id).map(|index| &self.accounts[index]);
        let recent = account.and_then(|account| account.settings.recent_transfers.as_deref());
        let is_registered = self.is_registered(id);
        let flags = transfers.iter().map(|&transfer| is_registered && self.is_credited(transfer));
        ShardFunds {
            balances: self.ledger.list_balances(id),
            transfers: recent.cloned().unwrap_or_default(),
            credited_flags: flags.collect(),
        }
    }
}
