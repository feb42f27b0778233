//! Freezes a shard in its source group, and resumes it in its dedicated group.

use super::{ActionResult, ShardEngine, reject_if};
use crate::account::{Account, AccountIndex, Accounts};
use qcx_protocol::event::Authorizer;
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{AccountId, OrderNumber, Timestamp};
use std::collections::BTreeMap;

impl ShardEngine {
    pub(super) fn move_shard(&mut self) -> ActionResult {
        reject_if(self.has_moved, RejectReason::ShardNotMovable)?;
        self.has_moved = true;
        Ok(Outcome::Applied)
    }

    /// Holds from the end of the batch of an `Action::MoveShard`, and after each later `restore`.
    /// A frozen engine ignores requests and consensus time.
    pub fn is_frozen(&self) -> bool {
        self.is_frozen
    }

    /// The consensus time of the latest batch that the engine did not ignore.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// Only the shard's dedicated group may call this.
    pub fn resume_after_move(&mut self) {
        (self.is_frozen, self.is_in_dedicated_group) = (false, true);
    }

    pub fn get_history_extent(&self) -> HistoryExtent {
        let ids = self.accounts.iter().map(|account| account.id);
        HistoryExtent {
            accounts: self.accounts.clone(),
            account_indexes: ids.zip(0..).collect(),
            market_feed_index: self.market_feed_index,
            rules_version: self.rules_version(),
        }
    }
}

/// The outcomes and updates that a shard had produced at one moment.
pub struct HistoryExtent {
    accounts: Accounts,
    account_indexes: BTreeMap<AccountId, AccountIndex>,
    market_feed_index: u64,
    rules_version: RulesVersion,
}

impl HistoryExtent {
    fn find_account(&self, id: AccountId) -> Option<&Account> {
        self.account_indexes.get(&id).map(|&index| &self.accounts[index])
    }

    /// Whether `number` had executed or was below the deduplication floor.
    pub fn is_number_used(
        &self,
        account: AccountId,
        authorizer: Authorizer,
        number: OrderNumber,
    ) -> bool {
        self.find_account(account).is_some_and(|account| {
            account.get_used_numbers(authorizer, number, self.rules_version).contains(number.0)
        })
    }

    /// Returns the last index of the feed of `account`, or of the market feed.
    pub fn get_feed_index(&self, account: Option<AccountId>) -> u64 {
        let Some(id) = account else { return self.market_feed_index };
        self.find_account(id).map_or(0, |account| account.feed_index)
    }
}
