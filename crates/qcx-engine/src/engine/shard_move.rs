//! Freezes a shard in its source group, and resumes it in its dedicated group.

use super::{ActionResult, ShardEngine, reject_if};
use qcx_protocol::event::Authorizer;
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{AccountId, OrderNumber, Timestamp};

impl ShardEngine {
    pub(super) fn move_shard(&mut self) -> ActionResult {
        let is_movable = self.rules_version() >= RulesVersion::V2 && !self.extension.has_moved;
        reject_if(!is_movable, RejectReason::ShardNotMovable)?;
        self.extension.has_moved = true;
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

    /// Whether `number` has executed or is below the deduplication floor.
    pub fn is_number_used(
        &self,
        account: AccountId,
        authorizer: Authorizer,
        number: OrderNumber,
    ) -> bool {
        self.find_account(account).is_some_and(|index| {
            self.accounts[index]
                .get_used_numbers(authorizer, number, self.rules_version())
                .contains(number.0)
        })
    }
}
