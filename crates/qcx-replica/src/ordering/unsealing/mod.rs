//! Exchanges decryption shares, and opens the sealed requests of each committed block before execution
//! sees it. journal/sealing-in-the-replica.md has the safety argument.
//!
//! Secrecy depends on one rule: a block's shares leave only with this replica's order vote for that
//! very block, or once the block is committed. Only `Unsealer::release_shares` permits them to leave.

mod key_handover;
mod reports;

use super::committed_chain::CommittedChain;
use super::environment::Environment;
use super::message::PeerError;
use super::peer_health::PeerHealth;
use super::request_store::RequestStore;
use super::{CertifiedBlock, OrderingMessage};
use crate::ReplicaContext;
use key_handover::{KeyHandover, is_sealing};
use qcx_consensus::{BlockId, BlockTree, QuorumCertificate, View};
use qcx_protocol::coverage::RarePath;
use qcx_protocol::sealing::{BlockContext, BlockOpener, BlockShares, PairKey};
use qcx_protocol::{Epoch, OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use reports::Reports;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// How many blocks above the root can have their shares computed.
const MAX_LOOKAHEAD_BLOCK_COUNT: usize = 16;
/// Exceeds that by the blocks of failed views.
const MAX_PREPARED_BLOCK_COUNT: usize = 2 * MAX_LOOKAHEAD_BLOCK_COUNT;

struct PreparedBlock {
    opener: BlockOpener,
    /// In the order of the peers. Empty if the block has no sealed request.
    shares: [BlockShares; OPERATOR_COUNT - 1],
    is_released: bool,
    /// Whether no peer has reported anything since the verdict rule last found the block incomplete.
    is_waiting: bool,
}

pub(super) struct Unsealer {
    keys: KeyHandover,
    reports: Reports,
    prepared: BTreeMap<BlockId, PreparedBlock>,
    /// The block of an order vote whose record is being synced.
    upcoming_block: Option<BlockId>,
    /// Of the last block that needs no more reports.
    delivered_view: View,
}

fn create_context(env: &Environment, qc: &QuorumCertificate, time: Timestamp) -> BlockContext {
    BlockContext { group: env.group, digest: qc.block().digest, epoch: qc.statement.epoch, time }
}

impl Unsealer {
    pub fn new(context: &ReplicaContext, env: &Environment) -> Self {
        let (reports, prepared, upcoming_block, delivered_view) = Default::default();
        let mut keys = KeyHandover::new(context);
        keys.prepare_current_keys(env);
        Self { keys, reports, prepared, upcoming_block, delivered_view }
    }

    /// `env` must have the change that retires the key of `seat`.
    pub fn reset_seat(&mut self, env: &Environment, seat: OperatorId) {
        self.reports.reset_seat(seat);
        self.keys.prepare_current_keys(env);
    }

    /// Makes `poll` compute the shares of `block` while its order vote is being synced.
    pub fn expect_order_vote(&mut self, block: BlockId) {
        self.upcoming_block = Some(block);
    }

    pub fn poll(
        &mut self,
        env: &mut Environment,
        chain: &mut CommittedChain,
        store: &RequestStore,
        tree: &BlockTree,
    ) {
        if let Some(block) = self.upcoming_block.take() {
            self.prepare_from_pool(env, chain, store, tree, block);
        }
        self.keys.poll(env);
    }

    /// Sends the shares of `blocks`, each of which is committed or has this replica's durable order vote.
    /// A block with a missing request gets them from `try_open_block`.
    pub fn send_shares(
        &mut self,
        env: &mut Environment,
        chain: &mut CommittedChain,
        store: &RequestStore,
        tree: &BlockTree,
        blocks: impl Iterator<Item = BlockId>,
    ) {
        for block in blocks.take(MAX_LOOKAHEAD_BLOCK_COUNT) {
            self.prepare_from_pool(env, chain, store, tree, block);
            self.release_shares(env, block);
        }
    }

    fn prepare_from_pool(
        &mut self,
        env: &Environment,
        chain: &mut CommittedChain,
        store: &RequestStore,
        tree: &BlockTree,
        block: BlockId,
    ) {
        if env.committees().latest().is_sealing()
            && !self.prepared.contains_key(&block)
            && let Some(qc) = tree.get_certificate(block)
            && let Some(path) = tree.find_path(block)
            && path.len() <= MAX_LOOKAHEAD_BLOCK_COUNT
            && let Some(preview) = chain.preview_blocks(tree, &path)
            && let Some(requests) =
                preview.keys().iter().map(|key| store.get_request(key)).collect::<Option<Vec<_>>>()
        {
            self.prepare_block(env, block, &create_context(env, qc, preview.horizon()), &requests);
        }
    }

    /// Does nothing if it lacks master keys.
    fn prepare_block(
        &mut self,
        env: &Environment,
        block: BlockId,
        context: &BlockContext,
        requests: &[&SignedRequest],
    ) {
        let mut epochs = BTreeSet::new();
        epochs.extend(requests.iter().filter_map(|request| context.find_key_epoch(request)));
        let epochs = epochs.into_iter().filter(|&epoch| is_sealing(env, epoch));
        let epoch_keys = Vec::from_iter(epochs.map(|epoch| self.keys.find_master_keys(env, epoch)));
        let Some(epoch_keys) = epoch_keys.into_iter().collect::<Option<Vec<_>>>() else { return };
        let (opener, shares) = BlockOpener::new(env.operator, context, &epoch_keys, requests);
        if self.prepared.len() == MAX_PREPARED_BLOCK_COUNT {
            self.prepared.pop_first();
        }
        let prepared = PreparedBlock { opener, shares, is_released: false, is_waiting: false };
        self.prepared.insert(block, prepared);
    }

    fn release_shares(&mut self, env: &mut Environment, block: BlockId) {
        if let Some(prepared) = self.prepared.get_mut(&block)
            && !std::mem::replace(&mut prepared.is_released, true)
            && !prepared.shares[0].0.is_empty()
        {
            for (peer, shares) in env.operator.peers().into_iter().zip(&prepared.shares) {
                env.send_hedged_message(peer, OrderingMessage::Shares(block, shares.clone()));
            }
        }
    }

    /// Repeats the released shares of the undelivered blocks, which `peer` fetches in vain.
    pub fn resend_shares(&self, env: &mut Environment, health: &mut PeerHealth, peer: OperatorId) {
        for (&block, prepared) in self.prepared.iter().filter(|(_, block)| block.is_released) {
            let shares = &prepared.shares[peer.index() - usize::from(peer > env.operator)];
            if !shares.0.is_empty() && health[peer].has_service_budget(env.now) {
                health[peer].charge_service(shares.0.len(), env.now);
                env.send_message(peer, OrderingMessage::Shares(block, shares.clone()));
            }
        }
    }

    pub fn receive_shares(&mut self, peer: OperatorId, block: BlockId, shares: BlockShares) {
        if block.view > self.delivered_view && self.reports.insert_shares(peer, block, shares) {
            self.resume_block(block);
        }
    }

    /// Records the verdicts in `blocks`, whose QCs are verified. `sender` is this replica for its history.
    pub fn record_blocks(&mut self, sender: OperatorId, blocks: &[Arc<CertifiedBlock>]) {
        for certified in blocks {
            if certified.block.view > self.delivered_view {
                self.reports.insert_block(sender, certified);
                self.resume_block(certified.certificate.block());
            }
        }
    }

    fn resume_block(&mut self, block: BlockId) {
        if let Some(prepared) = self.prepared.get_mut(&block) {
            prepared.is_waiting = false;
        }
    }

    pub fn serve_pair_key(&self, env: &mut Environment, peer: OperatorId, epoch: Epoch) {
        self.keys.serve_pair_key(env, peer, epoch);
    }

    pub fn receive_pair_key(
        &self,
        env: &Environment,
        peer: OperatorId,
        key: (Epoch, PairKey),
    ) -> Result<(), PeerError> {
        self.keys.receive_pair_key(env, peer, key)
    }

    /// Returns whether it has given each sealed one of `requests` its verdict. They are those of the
    /// committed block of `qc`, in any form, and `time` is the horizon after that block.
    pub fn try_open_block(
        &mut self,
        env: &mut Environment,
        (qc, time): (&QuorumCertificate, Timestamp),
        requests: &mut Vec<SignedRequest>,
    ) -> bool {
        let block = qc.block();
        let is_open = !self.prepared.get(&block).is_some_and(|prepared| prepared.is_waiting)
            && (requests.iter().all(|request| request.seal_state().is_none())
                || self.reports.adopt_verdicts(env.operator, block, requests)
                || self.try_decrypt(env, block, &create_context(env, qc, time), requests));
        if is_open {
            self.forget_blocks(block.view);
        }
        is_open
    }

    fn try_decrypt(
        &mut self,
        env: &mut Environment,
        block: BlockId,
        context: &BlockContext,
        requests: &mut [SignedRequest],
    ) -> bool {
        let mut is_fetched = false;
        for request in requests.iter_mut().filter(|request| request.has_seal_verdict()) {
            (*request, is_fetched) = (request.clone().into_original(), true);
        }
        if !self.prepared.contains_key(&block) {
            self.prepare_block(env, block, context, &Vec::from_iter(&*requests));
        }
        let Some(prepared) = self.prepared.get_mut(&block) else { return false };
        let reports = env.operator.peers().map(|peer| self.reports.get_report(peer, block));
        let is_decided = prepared.opener.decide_verdicts(requests, &reports);
        prepared.is_waiting = !is_decided;
        if is_decided {
            prepared.opener.open_requests(requests);
            let has_served_key = reports.iter().any(|report| !report.requests.is_empty());
            RarePath::BlockOpenedWithServedKeys.record_if(has_served_key);
        }
        // The peers are past a block that this replica catches up on.
        if !(is_decided && is_fetched) {
            self.release_shares(env, block);
        }
        is_decided
    }

    /// Drops all that concerns the blocks up to `view`, which execution has or no longer needs.
    pub fn forget_blocks(&mut self, view: View) {
        self.delivered_view = view;
        self.reports.remove_up_to_view(view);
        self.prepared.retain(|block, _| block.view > view);
    }
}
