//! Follows a shard to its dedicated group.
//!
//! The client connects and logs in there as soon as its topology lists the group. It switches when
//! two of those nodes have announced the move, because one of them is honest.

use super::{ClientCore, NodeIndex};
use qcx_protocol::{GroupId, ShardId};

impl ClientCore {
    /// The group to which the client sends each shard's requests, indexed by `ShardId`.
    pub fn list_shard_groups(&self) -> Vec<GroupId> {
        let sessions = &self.context.sessions;
        sessions.iter_shards().map(|shard| sessions.get_group(shard)).collect()
    }

    pub(super) fn on_shard_moved(&mut self, node: NodeIndex, shard: ShardId) {
        if !self.context.sessions.record_move_announcement(self.context.now, node, shard) {
            return;
        }
        // The deduplication state has moved too, so no event executes twice.
        self.submissions.retry_group(&self.context, shard.to_dedicated_group());
        self.submissions.reset_backoffs(shard);
        self.reads.restart_reads(shard);
        self.feeds.on_shard_moved(&mut self.context, &mut self.lookups, shard);
        self.context.sessions.resample_clocks(self.context.now);
        self.next_tick_at = self.context.now;
    }
}
