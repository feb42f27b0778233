//! Exchanges decryption shares, and opens the sealed requests of each committed block before execution
//! sees it. journal/sealing-in-the-replica.md has the safety argument.
//!
//! Secrecy depends on one rule: a block's shares leave only with this replica's order vote for that
//! very block, or once the block is committed.

mod key_handover;
mod prepared_block;
mod reports;
#[cfg(test)]
mod tests;
mod verdict_proof;

pub use prepared_block::UnsealingResult;
pub use verdict_proof::VerdictProof;

use super::committed_chain::CommittedChain;
use super::environment::Environment;
use super::message::PeerError;
use super::peer_health::PeerHealth;
use super::request_store::RequestStore;
use super::{CertifiedBlock, OrderingMessage};
use crate::ReplicaContext;
use crate::execution::MAX_HEADERS_PER_MESSAGE;
use key_handover::{KeyHandover, is_sealing};
use prepared_block::PreparedBlock;
use qcx_consensus::{BlockId, BlockTree, QuorumCertificate, View};
use qcx_protocol::coverage::RarePath;
use qcx_protocol::sealing::{
    BlockContext, BlockOpener, BlockShares, MasterKeys, PairKey, RequestKeys,
};
use qcx_protocol::{Epoch, Height, OperatorId, SignedRequest, Timestamp, WEAK_QUORUM};
use reports::Reports;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// How many blocks above the root can have their shares computed.
const MAX_LOOKAHEAD_BLOCK_COUNT: usize = 16;
/// Exceeds that by the blocks of failed views.
const MAX_PREPARED_BLOCK_COUNT: usize = 2 * MAX_LOOKAHEAD_BLOCK_COUNT;
/// Exceeds the sealed requests of a reply to `FetchChain`.
const MAX_SERVED_KEY_COUNT: usize = 8192;
/// Reading a request's key costs about as much as sending this many bytes.
const SERVICE_BYTES_PER_KEY: usize = 64;

pub(super) struct Unsealer {
    keys: KeyHandover,
    reports: Reports,
    prepared: BTreeMap<BlockId, PreparedBlock>,
    /// The block of a vote or an order vote whose record is being synced.
    upcoming_block: Option<BlockId>,
    /// Of the last block that needs no more reports.
    delivered_view: View,
}

fn create_context(
    env: &Environment,
    block: BlockId,
    epoch: Epoch,
    time: Timestamp,
) -> BlockContext {
    BlockContext { group: env.group, digest: block.digest, epoch, time }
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

    /// Makes `poll` compute the shares of `block` while a vote or an order vote for it is being synced.
    pub fn schedule_preparation(&mut self, block: BlockId) {
        self.upcoming_block = Some(block);
    }

    pub fn poll(
        &mut self,
        env: &mut Environment,
        chain: &CommittedChain,
        store: &RequestStore,
        tree: &BlockTree,
    ) {
        if let Some(block) = self.upcoming_block.take() {
            // The blocks of failed views must not evict one that can commit.
            self.prepared.retain(|&other, prepared| {
                prepared.is_released() || tree.get_certificate(other).is_some()
            });
            self.prepare_from_pool(env, chain, store, tree, block);
        }
        self.start_decryptions(env);
        self.keys.poll(env);
    }

    /// Decrypts each block as soon as it has its shares, even while an earlier one is not delivered.
    fn start_decryptions(&mut self, env: &mut Environment) {
        for (&block, prepared) in &mut self.prepared {
            if prepared.is_released() && prepared.is_awaiting_job() {
                let reports = env.operator.peers().map(|peer| self.reports.get_report(peer, block));
                if reports.iter().filter(|report| report.shares.is_some()).count() >= WEAK_QUORUM {
                    prepared.decrypt_early(env, &reports);
                }
            }
        }
    }

    /// Sends the shares of `blocks`, each of which is committed or has this replica's durable order vote.
    /// A block with a missing request gets them from `try_open_block`.
    pub fn send_shares(
        &mut self,
        env: &mut Environment,
        chain: &CommittedChain,
        store: &RequestStore,
        tree: &BlockTree,
        blocks: impl Iterator<Item = BlockId>,
    ) {
        let blocks = blocks.take(MAX_LOOKAHEAD_BLOCK_COUNT);
        for block in blocks.filter(|&block| tree.get_certificate(block).is_some()) {
            self.prepare_from_pool(env, chain, store, tree, block);
            self.release_shares(env, block);
        }
    }

    /// Also merges a block without sealed requests, which takes that work out of its commit.
    fn prepare_from_pool(
        &mut self,
        env: &mut Environment,
        chain: &CommittedChain,
        store: &RequestStore,
        tree: &BlockTree,
        block: BlockId,
    ) {
        let qc = tree.get_certificate(block).inspect(|qc| self.discard_wrong_epoch(qc));
        let epoch = qc.map_or(env.committees().epoch(), |qc| qc.statement.epoch);
        if !self.prepared.contains_key(&block)
            && tree.find_path(block).is_some_and(|path| path.len() <= MAX_LOOKAHEAD_BLOCK_COUNT)
            && let Some(preview) = tree.preview_block(chain.sequencer(), block)
            && env.committees().latest().is_sealing()
            && let Some(requests) =
                preview.keys().iter().map(|key| store.get_request(key)).collect::<Option<Vec<_>>>()
        {
            let context = create_context(env, block, epoch, preview.horizon());
            self.prepare_block(env, (block, context), &requests);
        }
    }

    /// A block is first prepared for the epoch of this replica's vote, and its QC can have another. This
    /// must precede the release of its shares, on which every use of a `PreparedBlock` depends.
    fn discard_wrong_epoch(&mut self, qc: &QuorumCertificate) {
        if self.prepared.get(&qc.block()).is_some_and(|it| it.epoch != qc.statement.epoch) {
            self.prepared.remove(&qc.block());
        }
    }

    /// Returns the master keys that `requests` need, unless one is missing.
    fn find_epoch_keys(
        &mut self,
        env: &Environment,
        context: &BlockContext,
        requests: &[&SignedRequest],
    ) -> Option<Vec<MasterKeys>> {
        // Reading each request's epoch would cost this thread a cache miss.
        if let Some(epoch_keys) = self.keys.list_accepted_keys(env, context.epoch) {
            return Some(epoch_keys);
        }
        let mut epochs = BTreeSet::new();
        epochs.extend(requests.iter().filter_map(|request| context.find_key_epoch(request)));
        let epochs = epochs.into_iter().filter(|&epoch| is_sealing(env, epoch));
        let epoch_keys = Vec::from_iter(epochs.map(|epoch| self.keys.find_master_keys(env, epoch)));
        epoch_keys.into_iter().collect()
    }

    fn prepare_block(
        &mut self,
        env: &mut Environment,
        (block, context): (BlockId, BlockContext),
        requests: &[&SignedRequest],
    ) {
        let Some(epoch_keys) = self.find_epoch_keys(env, &context, requests) else { return };
        if self.prepared.len() == MAX_PREPARED_BLOCK_COUNT {
            self.prepared.pop_first();
        }
        self.prepared
            .insert(block, PreparedBlock::new(env, (block, context), epoch_keys, requests));
    }

    fn release_shares(&mut self, env: &mut Environment, block: BlockId) {
        self.prepared.get_mut(&block).into_iter().for_each(|prepared| prepared.release_shares(env));
    }

    pub fn apply_result(&mut self, env: &mut Environment, result: UnsealingResult) {
        if let Some(prepared) = self.prepared.get_mut(&result.block) {
            prepared.apply_result(env, result);
        }
    }

    /// Whether `block` waits for a job of this replica, which no fetch can speed up.
    pub fn is_running(&self, block: BlockId) -> bool {
        self.prepared.get(&block).is_some_and(PreparedBlock::is_running)
    }

    /// Answers with the request keys of the delivered blocks that memory holds, and repeats the released
    /// shares of the next ones.
    pub fn serve_verdicts(
        &mut self,
        env: &mut Environment,
        health: &mut PeerHealth,
        chain: &CommittedChain,
        (peer, first_height): (OperatorId, Height),
    ) {
        if !health[peer].has_service_budget(env.now) {
            return;
        }
        let Some(blocks) = chain.list_blocks_above(first_height.saturating_sub(1)) else {
            return env.send_message(peer, OrderingMessage::VerdictsInHistory(first_height));
        };
        let mut request_count = 0;
        let blocks = blocks.take(MAX_HEADERS_PER_MESSAGE).take_while(|certified| {
            let has_room = request_count < MAX_SERVED_KEY_COUNT;
            request_count += certified.requests.len();
            has_room
        });
        if let Some(message) = OrderingMessage::create_request_keys(blocks) {
            env.send_message(peer, message);
        }
        let mut byte_count = request_count * SERVICE_BYTES_PER_KEY;
        let peer_index = peer.index() - usize::from(peer > env.operator);
        // A void form counts as an objection. If the tags are right and the plaintext is not, the third
        // replica may have sent shares instead, and then only a second share decides.
        if let Some((CertifiedBlock { certificate, requests, .. }, time)) =
            chain.find_recent_block(first_height)
            && !requests.iter().all(SignedRequest::is_readable)
        {
            let originals =
                Vec::from_iter(requests.iter().cloned().map(SignedRequest::into_original));
            let context =
                create_context(env, certificate.block(), certificate.statement.epoch, time);
            byte_count += originals.iter().map(|request| request.as_bytes().len()).sum::<usize>();
            let originals = Vec::from_iter(&originals);
            if let Some(epoch_keys) = self.find_epoch_keys(env, &context, &originals) {
                let (_, shares) = BlockOpener::new(env.operator, &context, &epoch_keys, &originals);
                let shares = shares[peer_index].clone();
                env.send_message(peer, OrderingMessage::Shares(certificate.block(), shares));
            }
        }
        for (&block, prepared) in
            self.prepared.iter().filter(|_| request_count < MAX_SERVED_KEY_COUNT)
        {
            if let Some(shares) = prepared.get_released_shares() {
                byte_count += shares[peer_index].0.len();
                env.send_message(peer, OrderingMessage::Shares(block, shares[peer_index].clone()));
            }
        }
        health[peer].charge_service(byte_count, env.now);
    }

    pub fn receive_request_keys(&mut self, peer: OperatorId, lists: Vec<(BlockId, RequestKeys)>) {
        for (block, keys) in lists {
            if block.view > self.delivered_view
                && self.reports.insert_request_keys(peer, block, keys)
            {
                self.resume_block(block);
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

    pub fn receive_proof(&mut self, peer: OperatorId, proof: VerdictProof) {
        self.reports.insert_proof(peer, proof);
    }

    fn resume_block(&mut self, block: BlockId) {
        if let Some(prepared) = self.prepared.get_mut(&block) {
            (prepared.is_waiting, prepared.has_failed_early) = (false, false);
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
    /// committed block of `qc` at `height`, in any form, and `time` is the horizon after that block.
    pub fn try_open_block(
        &mut self,
        env: &mut Environment,
        height: Height,
        (qc, time): (&QuorumCertificate, Timestamp),
        requests: &mut Vec<SignedRequest>,
    ) -> bool {
        let block = qc.block();
        self.discard_wrong_epoch(qc);
        if self.prepared.get(&block).is_some_and(|it| it.is_waiting || it.is_running()) {
            self.release_shares(env, block);
            return false;
        }
        let context = (block, create_context(env, block, qc.statement.epoch, time));
        let is_open = requests.iter().all(|request| request.seal_state().is_none())
            || self.adopt_verdicts(env, (height, block), requests)
            || {
                for request in requests.iter_mut().filter(|request| request.has_seal_verdict()) {
                    *request = request.clone().into_original();
                }
                // Each peer's request keys cost a decryption of the block, so the shares come first.
                (self.prepared.contains_key(&block) && self.try_decrypt(env, context, requests))
                    || (!self.is_running(block)
                        && self.try_request_keys(env, height, context, requests))
            };
        if is_open {
            self.forget_blocks(block.view);
        }
        is_open
    }

    /// Takes verdicts that an honest replica is known to have reached. This needs no master key.
    fn adopt_verdicts(
        &self,
        env: &Environment,
        (height, block): (Height, BlockId),
        requests: &mut Vec<SignedRequest>,
    ) -> bool {
        let proven = self.reports.find_proven_requests(env.committees(), (height, block));
        RarePath::BlockOpenedWithHeader.record_if(proven.is_some());
        proven.map(|proven| proven.clone_into(requests)).is_some()
            || self.reports.adopt_verdicts(env.operator, block, requests)
    }

    fn try_request_keys(
        &mut self,
        env: &mut Environment,
        height: Height,
        context @ (block, _): (BlockId, BlockContext),
        requests: &mut Vec<SignedRequest>,
    ) -> bool {
        if self.reports.apply_request_keys(block, requests) {
            self.adopt_verdicts(env, (height, block), requests)
                || self.try_decrypt(env, context, requests)
        } else {
            !self.prepared.contains_key(&block) && self.try_decrypt(env, context, requests)
        }
    }

    /// `requests` are as their clients sent them.
    fn try_decrypt(
        &mut self,
        env: &mut Environment,
        context @ (block, _): (BlockId, BlockContext),
        requests: &mut Vec<SignedRequest>,
    ) -> bool {
        if !self.prepared.contains_key(&block) {
            self.prepare_block(env, context, &Vec::from_iter(&*requests));
        }
        self.release_shares(env, block);
        let reports = env.operator.peers().map(|peer| self.reports.get_report(peer, block));
        self.prepared
            .get_mut(&block)
            .is_some_and(|prepared| prepared.try_open(env, &reports, requests))
    }

    /// Drops all that concerns the blocks up to `view`, which execution has or no longer needs.
    pub fn forget_blocks(&mut self, view: View) {
        self.delivered_view = view;
        self.reports.remove_up_to_view(view);
        self.prepared.retain(|block, _| block.view > view);
    }
}
