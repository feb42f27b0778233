//! Freezes a shard in its source group, and resumes it in an added group.

use super::{ActionResult, ShardEngine, reject_if};
use crate::account::{Account, Accounts};
use crate::collections::SlotIndex;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::Authorizer;
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::shard_move::{GroupDefinition, MovePlan};
use qcx_protocol::{AccountId, GroupId, Height, OrderNumber, Timestamp};
use std::collections::BTreeMap;

impl ShardEngine {
    pub(super) fn move_to_dedicated_group(&mut self) -> ActionResult {
        let is_refused = self.destination.is_some() || self.has_capability(Capability::MovePlans);
        reject_if(is_refused, RejectReason::ShardNotMovable)?;
        let definition = self.venue.genesis.define_dedicated_group(self.shard.to_dedicated_group());
        self.destination = definition.map(triomphe::Arc::new);
        Ok(Outcome::Applied)
    }

    /// Group IDs increase along a shard's moves, so the highest group that has started is its current one.
    pub(super) fn move_by_plan(&mut self, plan: &MovePlan) -> ActionResult {
        let certificate = plan.find_destination(self.shard, self.host_group).filter(|ready| {
            let group = ready.definition.group;
            !self.has_left_host_group()
                && group > self.host_group
                && self.venue.genesis.can_host_shard(group, self.shard)
                && ready.is_valid(&self.committees)
        });
        let definition = &certificate.ok_or(RejectReason::ShardNotMovable)?.definition;
        self.destination = Some(triomphe::Arc::new(definition.clone()));
        Ok(Outcome::Applied)
    }

    pub(super) fn has_left_host_group(&self) -> bool {
        self.destination.as_ref().is_some_and(|destination| destination.group != self.host_group)
    }

    /// The group of the shard's latest move.
    pub fn get_destination(&self) -> Option<&GroupDefinition> {
        self.destination.as_deref()
    }

    /// Holds from the end of the batch of a move, in every group but its destination. A frozen
    /// engine ignores requests and consensus time.
    pub fn is_frozen(&self) -> bool {
        self.is_frozen
    }

    /// The consensus time of the latest batch that the engine did not ignore.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// Names the group that runs the engine. A restored engine is in the group of the genesis.
    pub fn set_host_group(&mut self, group: GroupId) {
        self.host_group = group;
        self.is_frozen = self.has_left_host_group();
    }

    /// Sets the latest `time` of the group's engines, at its start or at any later block. An added
    /// group commits blocks while it waits for its shards, so only those blocks have an earlier time.
    pub fn set_group_time(&mut self, time: Timestamp) {
        self.group_time = time;
    }

    /// It is fast after `share_snapshot`.
    pub fn get_history_extent(&self) -> HistoryExtent {
        HistoryExtent {
            accounts: self.accounts.clone(),
            account_indexes: self.account_indexes.clone(),
            market_feed_index: self.market_feed_index,
            rules_version: self.rules_version(),
            retention_heights: self.controls.retention_heights.clone(),
        }
    }
}

/// The outcomes, updates and retention heights that a shard had produced at one moment.
pub struct HistoryExtent {
    accounts: Accounts,
    account_indexes: SlotIndex<AccountId>,
    market_feed_index: u64,
    rules_version: RulesVersion,
    retention_heights: triomphe::Arc<BTreeMap<GroupId, Height>>,
}

impl HistoryExtent {
    fn find_account(&self, id: AccountId) -> Option<&Account> {
        let index = self.account_indexes.find(id, |index| self.accounts[index].id == id)?;
        Some(&self.accounts[index])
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

    /// Returns 0 without an approval.
    pub fn get_retention_height(&self, group: GroupId) -> Height {
        self.retention_heights.get(&group).copied().unwrap_or(0)
    }

    /// Returns the last index of the feed of `account`, or of the market feed.
    pub fn get_feed_index(&self, account: Option<AccountId>) -> u64 {
        let Some(id) = account else { return self.market_feed_index };
        self.find_account(id).map_or(0, |account| account.feed_index)
    }
}
