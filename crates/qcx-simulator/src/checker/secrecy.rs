//! Checks that no operator can decrypt a block that does not commit. It needs the shares of two others.

use super::{Violation, require};
use qcx_consensus::{BlockId, View};
use qcx_protocol::{OperatorId, WEAK_QUORUM};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Secrecy {
    /// The honest senders of each block's shares, unless the block has committed.
    senders: BTreeMap<BlockId, BTreeSet<OperatorId>>,
    committed_blocks: BTreeSet<BlockId>,
}

impl Secrecy {
    pub fn from_chain(committed_blocks: impl Iterator<Item = BlockId>) -> Self {
        Self { senders: BTreeMap::new(), committed_blocks: committed_blocks.collect() }
    }

    pub fn record_shares(&mut self, sender: OperatorId, block: BlockId) -> Result<(), Violation> {
        if !self.committed_blocks.contains(&block) {
            self.senders.entry(block).or_default().insert(sender);
        }
        self.check_abandoned_blocks()
    }

    pub fn record_commit(&mut self, block: BlockId) -> Result<(), Violation> {
        self.senders.remove(&block);
        self.committed_blocks.insert(block);
        self.check_abandoned_blocks()
    }

    /// Forgets the shares of an operator that may contradict its order votes, which is the one fault.
    pub fn forget_sender(&mut self, sender: OperatorId) {
        self.senders.values_mut().for_each(|senders| _ = senders.remove(&sender));
    }

    fn check_abandoned_blocks(&self) -> Result<(), Violation> {
        let committed_view: View = self.committed_blocks.last().map_or(0, |block| block.view);
        for (block, senders) in self.senders.iter().take_while(|(id, _)| id.view <= committed_view)
        {
            require!(
                senders.len() < WEAK_QUORUM,
                Secrecy,
                "{senders:?} sent shares of {block:?}, which is abandoned"
            );
        }
        Ok(())
    }
}
