//! The state from which the custodians confirm a debit whose batch is pruned or lost.

use super::ShardEngine;
use crate::account::AccountIndex;
use qcx_protocol::capability::Capability;
use qcx_protocol::custody::*;
use qcx_protocol::query::QueryResult;
use qcx_protocol::{AccountId, Digest};
use triomphe::Arc;

impl ShardEngine {
    pub(super) fn record_withdrawal(&mut self, index: AccountIndex, digest: Digest) {
        if !self.has_capability(Capability::CustodyFromState) {
            return;
        }
        let withdrawals = self.accounts[index].settings_mut().withdrawals.get_or_insert_default();
        let digests = Arc::make_mut(withdrawals);
        if digests.len() >= MAX_LISTED_WITHDRAWALS {
            digests.pop_front();
        }
        digests.push_back(digest);
    }

    pub(super) fn list_debits(&self, id: AccountId) -> AccountDebits {
        let Some(index) = self.find_account(id) else { return AccountDebits::default() };
        let settings = &self.accounts[index].settings;
        let transfers = settings.recent_transfers.iter().flat_map(|transfers| &transfers.debits);
        let withdrawals = settings.withdrawals.iter().flat_map(|digests| digests.iter());
        AccountDebits {
            transfers: transfers.copied().collect(),
            withdrawals: withdrawals.copied().collect(),
        }
    }

    pub(super) fn list_transfer_states(&self, debits: &[DebitId]) -> QueryResult {
        QueryResult::TransferStates(debits.iter().map(|&id| self.get_transfer_state(id)).collect())
    }

    fn get_transfer_state(&self, debit: DebitId) -> TransferState {
        if self.is_credited(debit.transfer) {
            TransferState::Credited
        } else if self.returned_debits.contains(&(debit.transfer.source, debit.sequence)) {
            TransferState::Returned
        } else {
            TransferState::Pending
        }
    }
}
