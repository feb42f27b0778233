//! Finds what ties a group's surviving chain to other groups: credited transfers and shard moves.

use super::stored_chain::list_applied_actions;
use super::{ChainTip, StoredChain, TransferRange, TransferSet, decode_lost_moves};
use crate::execution::MAX_LAG;
use crate::history::decode_batch;
use crate::ordering::CertifiedBlock;
use qcx_protocol::event::Action;
use qcx_protocol::request::Request;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::{CommitteeChain, GroupId, Height, ShardId, SignedRequest};
use qcx_sequencer::RequestKey;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// A request can wait for the event that its `after` names, and then execute in a lagging shard.
pub const MAX_OUTCOME_DELAY: Duration = MAX_LAG.saturating_add(qcx_engine::WAIT_TIMEOUT);

/// A credited transfer whose debit is not known to survive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnbackedCredit {
    /// The tip of the source group does not include the debit.
    Lost { height: Height, source: GroupId, source_height: Height },
    /// Fewer than two operators report the debit, and the search for the credit has reached a gap.
    Unconfirmed { source_shard: ShardId, missing_height: Height },
    /// The credit names no header, and fewer than two operators report its debit.
    Unreported { height: Height, source_shard: ShardId },
}

impl UnbackedCredit {
    fn get_height(self) -> Height {
        match self {
            Self::Lost { height, .. } | Self::Unreported { height, .. } => height,
            Self::Unconfirmed { missing_height, .. } => missing_height,
        }
    }
}

fn is_reported(proof: &TransferProof, destination: ShardId, reports: &[TransferSet]) -> bool {
    let (mut unreported, indexes) =
        (TransferSet::default(), proof.transfer_index..=proof.transfer_index);
    unreported.insert_range(TransferRange { source: proof.source, destination, indexes });
    unreported.remove_common(reports);
    unreported.is_empty()
}

/// Only its approvals show that a client has not invented such an action.
fn needs_approval_check(action: &Action) -> bool {
    matches!(action, Action::SetCustodians { .. })
        || matches!(action, Action::ApprovedTransferIn(proof) if proof.is_from_state())
}

/// A stored chain together with the verified blocks that lead to the surviving tip.
pub struct SurvivingChain<'a> {
    stored: &'a StoredChain,
    /// The requested credits and moves whose outcomes may be in no stored batch.
    requested_actions: Vec<(Height, ShardId, Action)>,
    /// The requests with an action of `needs_approval_check`, until `add_approved_actions` takes them.
    unchecked_requests: Vec<(Height, Request)>,
    /// The shards that an earlier anchor has frozen, whose last credits the chain lacks.
    pub lost_moves: BTreeSet<ShardId>,
}

impl StoredChain {
    /// Returns the blocks from the last stored header to `tip`, or `None` unless the write-ahead log or
    /// the untrusted `blocks` hold each with all its requests. `tip` must be verified. Their QCs are not.
    pub fn find_path_to_tip(
        &self,
        tip: &ChainTip,
        blocks: &[Arc<CertifiedBlock>],
    ) -> Option<Vec<Arc<CertifiedBlock>>> {
        let blocks = blocks.iter().chain(&self.log_blocks);
        let blocks =
            BTreeMap::from_iter(blocks.map(|block| (block.block.compute_id().digest, block)));
        let (mut path, mut digest) = (Vec::new(), tip.certificate.block().digest);
        while digest != self.tip.stored_certificate.block().digest {
            let certified = *blocks.get(&digest)?;
            path.push(certified.clone());
            digest = certified.block.parent.digest;
        }
        path.reverse();
        let mut sequencer = self.sequencer.clone();
        let has_requests = path.iter().all(|certified| {
            let keys = certified.block.apply_to_sequencer(&mut sequencer);
            certified.requests.iter().map(RequestKey::from).eq(keys)
        });
        has_requests.then_some(path)
    }

    /// Returns `None` if `find_path_to_tip` does.
    pub fn extend_to_tip(
        &self,
        tip: &ChainTip,
        blocks: &[Arc<CertifiedBlock>],
    ) -> io::Result<Option<SurvivingChain<'_>>> {
        let Some(path) = self.find_path_to_tip(tip, blocks) else { return Ok(None) };
        let lost_moves = self.transfers.lost_moves.clone();
        let mut chain = SurvivingChain {
            stored: self,
            requested_actions: Vec::new(),
            unchecked_requests: Vec::new(),
            lost_moves,
        };
        let stored_height = self.tip.get_stored_height();
        for (certified, height) in path.iter().zip(stored_height + 1..) {
            chain.add_requests(height, &certified.requests);
            chain.lost_moves.extend(decode_lost_moves(&certified.block).into_keys());
        }
        // The replica can propose these again after the anchor.
        for record in &self.records {
            chain.add_requests(stored_height + 1, &record.requests);
        }
        // The outcome of a recent request may be in no stored batch.
        for height in (1..=stored_height).rev() {
            let Some(record) = self.store.read_record(height)? else {
                // `replay_history` has read every batch above the checkpoint. Of the requests up to it,
                // the executed credits are in `transfers.credits`, even those of a lagging shard.
                for request in &self.transfers.waiting_requests {
                    chain.add_request(height, request);
                }
                break;
            };
            let batch = decode_batch(&record)?;
            if batch.certificate.header.time + MAX_OUTCOME_DELAY <= self.tip.get_time() {
                break;
            }
            chain.add_requests(height, &batch.block.requests);
        }
        chain.add_approved_actions();
        Ok(Some(chain))
    }
}

impl SurvivingChain<'_> {
    fn add_requests(&mut self, height: Height, requests: &[SignedRequest]) {
        for part in requests.iter().flat_map(SignedRequest::decode_parts) {
            self.add_request(height, &part);
        }
    }

    fn add_request(&mut self, height: Height, request: &Request) {
        let actions = request.events.iter().map(|event| &event.action);
        if actions.clone().any(needs_approval_check) {
            self.unchecked_requests.push((height, request.clone()));
        }
        for action in actions.filter(|action| !needs_approval_check(action)) {
            if action.has_transfer_proof()
                || action.find_move_destination(request.shard, self.get_group()).is_some()
            {
                self.requested_actions.push((height, request.shard, action.clone()));
            }
        }
    }

    /// A request may wait for the one that names its custodians, so their order does not matter.
    fn add_approved_actions(&mut self) {
        let (mut approvers, mut has_new_approvers) =
            (self.stored.transfers.approvers.clone(), true);
        while std::mem::take(&mut has_new_approvers) {
            let approved = (self.unchecked_requests)
                .extract_if(.., |(_, request)| approvers.is_approved(request));
            for (height, Request { shard, events, .. }) in Vec::from_iter(approved) {
                for event in events.into_iter().filter(|event| needs_approval_check(&event.action))
                {
                    has_new_approvers |= approvers.record_action(&event.action);
                    self.requested_actions.push((height, shard, event.action));
                }
            }
        }
    }

    fn get_group(&self) -> GroupId {
        self.stored.tip.certificate.statement.group
    }

    /// Whether the chain holds the move of `shard` to `group`, or a request for it whose outcome is unknown.
    pub fn may_include_move(&self, shard: ShardId, group: GroupId) -> bool {
        let StoredChain { tip, transfers, .. } = self.stored;
        [&tip.moved_shards, &transfers.moves].iter().any(|moves| moves.get(&shard) == Some(&group))
            || self.requested_actions.iter().any(|(_, other, action)| {
                *other == shard
                    && action.find_move_destination(shard, self.get_group()) == Some(group)
            })
    }

    /// Returns the first credit whose debit `tips` do not include. An absent group includes none.
    /// `reported_debits` has the surviving debits according to each operator. One of them may lie.
    /// A final state keeps all debits of each of `moved_shards` in the group beside it.
    pub fn find_unbacked_credit(
        &self,
        tips: &BTreeMap<GroupId, &ChainTip>,
        reported_debits: &[TransferSet],
        moved_shards: &BTreeSet<(GroupId, ShardId)>,
        committees: &CommitteeChain,
    ) -> io::Result<Option<UnbackedCredit>> {
        let StoredChain { tip, store, transfers, .. } = self.stored;
        let find_credit = |action: &Action, destination, height| {
            let (Action::TransferIn(proof) | Action::ApprovedTransferIn(proof)) = action else {
                return None;
            };
            if proof.is_from_state() {
                let is_approved = matches!(action, Action::ApprovedTransferIn(_));
                return (is_approved && !is_reported(proof, destination, reported_debits))
                    .then_some(UnbackedCredit::Unreported { height, source_shard: proof.source });
            }
            let (debit, signers) =
                (&proof.certificate, committees.get_committee(proof.signer_epoch));
            let (source, source_height) = (debit.header.group, debit.header.height);
            (!tips.get(&source).is_some_and(|tip| tip.includes_header(&debit.header))
                && !moved_shards.contains(&(source, proof.source))
                && debit.verify_quorum(signers.ok()?).is_ok())
            .then_some(UnbackedCredit::Lost { height, source, source_height })
        };
        let requested = self.requested_actions.iter();
        let mut credits = Vec::from_iter(
            requested.filter_map(|(height, shard, action)| find_credit(action, *shard, *height)),
        );
        let mut unchecked = transfers.credits.clone();
        unchecked.remove_common(reported_debits);
        for height in (1..=tip.get_stored_height()).rev() {
            if height <= transfers.height && unchecked.is_empty() {
                break;
            }
            let Some(record) = store.read_record(height)? else {
                // `replay_history` has read every batch above the checkpoint.
                let range = unchecked.iter_ranges().next().ok_or(io::ErrorKind::NotFound)?;
                let (source_shard, missing_height) = (range.source, height);
                return Ok(Some(UnbackedCredit::Unconfirmed { source_shard, missing_height }));
            };
            for (destination, action) in list_applied_actions(&decode_batch(&record)?) {
                let (Action::TransferIn(proof) | Action::ApprovedTransferIn(proof)) = &action
                else {
                    continue;
                };
                let credit = find_credit(&action, destination, height);
                // The earlier debits of a surviving one survive too. Refunds have no such order.
                let first_index =
                    if credit.is_some() || proof.is_refund() { proof.transfer_index } else { 1 };
                let indexes = first_index..=proof.transfer_index;
                unchecked.remove_range(TransferRange {
                    source: proof.source,
                    destination,
                    indexes,
                });
                credits.extend(credit);
            }
        }
        Ok(credits.into_iter().min_by_key(|credit| credit.get_height()))
    }
}
