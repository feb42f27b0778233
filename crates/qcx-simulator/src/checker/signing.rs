//! Checks that an honest operator never contradicts itself, across restarts and lost disks, and
//! sends a statement only after the state that records it is durable.

use super::{Violation, require};
use qcx_consensus::{BlockId, View, VoteStatement};
use qcx_protocol::codec;
use qcx_replica::ordering::{OrderingInput, OrderingMessage};
use qcx_replica::wal_writer::{VotingState, WalInput, WalRecord};
use qcx_replica::{Effect, PeerMessage, ReplicaInput};
use qcx_storage::{MemoryDisk, WriteAheadLog};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Every statement is compared with the log's acknowledgements. One in this many is also compared
/// with a copy of the disk after a power loss, which is slower.
const RECOVERY_SAMPLE_INTERVAL: u64 = 32;

#[derive(Default)]
pub(super) struct Signer {
    pub was_rolled_back: bool,
    votes: BTreeMap<View, VoteStatement>,
    proposals: BTreeMap<View, BlockId>,
    timeout_view: View,
    /// The highest QC that an order vote or a recovery obliges the operator to report.
    min_reported_view: View,
    /// The votes in these views no longer oblige the operator to report their parents' QCs.
    unlocked_views: BTreeSet<View>,
    unsynced: BTreeMap<u64, Option<VotingState>>,
    durable: Option<VotingState>,
    statement_count: u64,
}

fn recover_voting_state(disk: &MemoryDisk, seed: u64) -> Option<VotingState> {
    let copy = disk.copy_files(|name| name == qcx_storage::wal::WAL_FILE_NAME);
    copy.lose_power(seed);
    let (_, records) = WriteAheadLog::open(Arc::new(copy)).ok()?;
    codec::decode::<WalRecord>(&records.last()?.1).ok()?.voting
}

impl Signer {
    pub fn after_rollback() -> Self {
        Self { was_rolled_back: true, ..Self::default() }
    }

    pub fn get_highest_view(&self) -> View {
        self.votes.last_key_value().map_or(0, |(&view, _)| view).max(self.timeout_view)
    }

    /// The highest QC that the operator has promised to report.
    pub fn get_locked_view(&self) -> View {
        self.votes.values().map(|vote| vote.parent.view).fold(self.min_reported_view, View::max)
    }

    /// Replaces all locks above `view` with one on `view`.
    pub fn adopt_lock(&mut self, view: View) {
        let votes = self.votes.values().filter(|vote| vote.parent.view > view);
        self.unlocked_views.extend(votes.map(|vote| vote.block.view));
        self.min_reported_view = view;
    }

    pub fn check_effect(&mut self, disk: &MemoryDisk, effect: &Effect) -> Result<(), Violation> {
        match effect {
            Effect::Deliver(_, ReplicaInput::Wal(WalInput::Append { sequence, record })) => {
                self.unsynced.insert(*sequence, record.voting);
            }
            Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Durable { sequence })) => {
                self.durable = self.unsynced.remove(&sequence.get()).flatten();
                self.unsynced = self.unsynced.split_off(&sequence.get());
            }
            Effect::Broadcast(_, PeerMessage::Ordering(message))
            | Effect::SendToPeer(_, _, PeerMessage::Ordering(message)) => {
                self.check_message(disk, message)?
            }
            _ => {}
        }
        Ok(())
    }

    fn check_message(
        &mut self,
        disk: &MemoryDisk,
        message: &OrderingMessage,
    ) -> Result<(), Violation> {
        let get_voted_view = |state: VotingState| state.safety.last_voted_view();
        match message {
            OrderingMessage::Vote(vote) => {
                let (vote, view) = (vote.statement, vote.statement.block.view);
                let highest_view = self.get_highest_view();
                let previous = self.votes.insert(view, vote);
                let is_consistent = view > highest_view || previous == Some(vote);
                require!(
                    is_consistent,
                    Equivocation,
                    "{vote:?} follows a statement of view {highest_view}"
                );
                self.check_durable(disk, "vote", view, get_voted_view)
            }
            OrderingMessage::Timeout(timeout, _) => {
                let timeout = timeout.statement;
                let locked_view = self
                    .votes
                    .range(..=timeout.view)
                    .filter(|(view, _)| !self.unlocked_views.contains(view))
                    .map(|(_, vote)| vote.parent.view)
                    .max()
                    .max(Some(self.min_reported_view));
                require!(
                    Some(timeout.high_qc_view) >= locked_view,
                    Equivocation,
                    "{timeout:?} omits the QC of view {locked_view:?}"
                );
                self.timeout_view = self.timeout_view.max(timeout.view);
                self.check_durable(disk, "timeout", timeout.view, get_voted_view)
            }
            OrderingMessage::OrderVote { block, .. } => {
                require!(
                    block.view > self.timeout_view,
                    Equivocation,
                    "an order vote for {block:?} follows a timeout of view {}",
                    self.timeout_view
                );
                self.min_reported_view = self.min_reported_view.max(block.view);
                self.check_durable(disk, "order vote", block.view, |state| {
                    state.safety.one_chain_view()
                })
            }
            OrderingMessage::Proposal(proposal) => {
                self.check_proposal(disk, proposal.block.compute_id())
            }
            OrderingMessage::CompactProposal(compact) => {
                self.check_proposal(disk, compact.compute_block_id())
            }
            _ => Ok(()),
        }
    }

    fn check_proposal(&mut self, disk: &MemoryDisk, id: BlockId) -> Result<(), Violation> {
        let first = *self.proposals.entry(id.view).or_insert(id);
        require!(first == id, Equivocation, "proposed {first:?} and {id:?}");
        self.check_durable(disk, "proposal", id.view, |state| state.max_proposal_view)
    }

    fn check_durable(
        &mut self,
        disk: &MemoryDisk,
        kind: &str,
        view: View,
        get_view: fn(VotingState) -> View,
    ) -> Result<(), Violation> {
        self.statement_count += 1;
        let mut durable_view = self.durable.map(get_view);
        if self.statement_count.is_multiple_of(RECOVERY_SAMPLE_INTERVAL) {
            durable_view = durable_view.min(recover_voting_state(disk, view).map(get_view));
        }
        require!(
            durable_view >= Some(view),
            SentBeforeDurable,
            "{kind} of view {view}; the durable view is {durable_view:?}"
        );
        Ok(())
    }
}
