//! Commits a block one round of messages after its QC, without waiting for the next proposal.
//!
//! An order vote says that its sender will report the QC in every timeout. It needs no signature,
//! because the following blocks still give the transferable proof of the commit.

use super::message::PeerError;
use super::{Ordering, OrderingMessage};
use qcx_consensus::BlockId;
use qcx_protocol::{Epoch, OPERATOR_COUNT, OperatorId, QUORUM};

#[derive(Default)]
pub(super) struct OrderVotes {
    /// The highest block that order votes have committed.
    pub commit_target: Option<BlockId>,
    latest: [Option<(Epoch, BlockId)>; OPERATOR_COUNT],
}

impl OrderVotes {
    /// A restarted peer may have lost its order vote with its disk, and nobody can prove it to it.
    pub fn remove_vote(&mut self, voter: OperatorId) {
        self.latest[voter.index()] = None;
    }
}

impl Ordering {
    /// Returns whether it sent an order vote to the write-ahead log.
    pub(super) fn try_order_vote(&mut self) -> bool {
        let (qc, epoch) = (self.pacemaker.high_qc(), self.committees.epoch());
        let block = qc.block();
        let is_useful = self.config.order_votes
            && qc.statement.epoch == epoch
            && block.view > self.recovery.last_skipped_view
            && self.tree.get_block(block).is_some_and(|stored| {
                !stored.block.is_empty() || self.chain.sequencer.is_awaiting_block()
            });
        let is_permitted = is_useful && self.safety.record_order_vote(block.view).is_ok();
        if is_permitted {
            self.publish_when_durable(OrderingMessage::OrderVote { epoch, block }, block);
        }
        is_permitted
    }

    pub(super) fn handle_order_vote(
        &mut self,
        voter: OperatorId,
        epoch: Epoch,
        block: BlockId,
    ) -> Result<(), PeerError> {
        let OrderVotes { latest, commit_target } = &mut self.order_votes;
        if epoch == self.committees.epoch() {
            latest[voter.index()] = Some((epoch, block));
            if latest.iter().filter(|&&vote| vote == Some((epoch, block))).count() >= QUORUM {
                *commit_target = Some(block).max(*commit_target);
            }
        }
        Ok(())
    }
}
